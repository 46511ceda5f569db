//! The subcommands. Each module has an `Args` struct, whose doc comment is the command's help
//! text, and a `run` function.

mod bench;
mod bench_host;
mod daemon;
mod demo;
mod doctor;
mod faults;
mod fleet;
mod ping;
mod pipe;
mod plot;
mod proxy;
mod rate;
mod scenario;
mod sim;
mod stat;

/// Declares the subcommand enum and its dispatch from `Variant => module` pairs.
macro_rules! declare_commands {
    ($($(#[$attribute:meta])* $variant:ident => $module:ident,)*) => {
        /// A subcommand with its arguments.
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($(#[$attribute])* $variant(Box<$module::Args>),)*
        }

        impl Command {
            /// Runs the subcommand to completion.
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(*args),)*
                }
            }
        }
    };
}

declare_commands! {
    Demo => demo,
    Bench => bench,
    #[command(hide = true)]
    BenchHost => bench_host,
    Pipe => pipe,
    Daemon => daemon,
    Proxy => proxy,
    Ping => ping,
    Doctor => doctor,
    Stat => stat,
    Fleet => fleet,
    Rate => rate,
    Sim => sim,
    Faults => faults,
    Scenario => scenario,
    Plot => plot,
}
