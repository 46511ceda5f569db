//! The outside checker's `Endpoint` application, with the engines on their own threads.

mod common;
mod endpoint_application;

fn main() -> anyhow::Result<std::process::ExitCode> {
    endpoint_application::run_pipe(false)
}
