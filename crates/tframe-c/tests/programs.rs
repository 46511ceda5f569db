//! C and C++ programs, built against the installed library as `docs/c.md` says.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

const SOURCE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

/// Returns the standard output of a command that must succeed.
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}

struct Installation(TempDir);

impl Installation {
    fn new() -> Self {
        let prefix = TempDir::new().unwrap();
        let library = std::env::current_exe()
            .unwrap()
            .with_file_name("libtframe_c.so");
        let script = Path::new(SOURCE_DIRECTORY).join("install");
        run_command(Command::new("sh").args([&script, &library, prefix.path()]));
        Self(prefix)
    }

    fn compile_program(&self, compiler: &[&str], source: &str) -> PathBuf {
        let (prefix, program) = (self.0.path(), self.0.path().join(compiler[0]));
        let mut pkg_config = Command::new("pkg-config");
        pkg_config.env("PKG_CONFIG_PATH", prefix.join("lib/pkgconfig"));
        let package = concat!("tframe = ", env!("CARGO_PKG_VERSION"));
        let flags = run_command(pkg_config.args(["--cflags", "--libs", package]));
        run_command(
            Command::new(compiler[0])
                .args(&compiler[1..])
                .args(["-Wall", "-Wextra", "-Wpedantic", "-Werror", "-o"])
                .args([&program, &Path::new(SOURCE_DIRECTORY).join(source)])
                .args(flags.split_whitespace())
                .arg(format!("-Wl,-rpath,{}/lib", prefix.display())),
        );
        program
    }

    fn write_config(&self, name: &str) -> PathBuf {
        let path = self.0.path().join(name);
        fs::write(&path, format!("tcp_only = true\nname = \"{name}\"")).unwrap();
        path
    }
}

/// Ends the server of a test that fails.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn header_is_current() {
    let directory = Path::new(SOURCE_DIRECTORY);
    let bindings = cbindgen::Builder::new()
        .with_config(cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap())
        .with_src(directory.join("src/lib.rs"))
        .generate();
    let (mut expected, path) = (Vec::new(), directory.join("include/tframe.h"));
    bindings.unwrap().write(&mut expected);
    if std::env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, &expected).unwrap();
    }
    assert!(
        fs::read(path).unwrap() == expected,
        "tframe.h is outdated; run `UPDATE_HEADER=1 cargo test -p tframe-c`"
    );
}

#[test]
fn every_function_works_and_refuses_invalid_arguments() {
    let installation = Installation::new();
    let program = installation.compile_program(&["cc", "-std=c11"], "tests/interface.c");
    run_command(Command::new(program).arg(installation.write_config("self")));
}

#[test]
fn example_in_cpp_calls_the_example_in_c() {
    let installation = Installation::new();
    let [server, client] = [&["cc", "-std=c99"][..], &["c++", "-std=c++17", "-xc++"]]
        .map(|compiler| installation.compile_program(compiler, "examples/echo.c"));
    let create_command = |program: &Path, name| {
        let mut command = Command::new(program);
        command
            .arg(installation.write_config(name))
            .arg("127.0.0.1:0");
        command
    };
    let mut command = create_command(&server, "server");
    let mut server = Server(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(server.0.stdout.take().unwrap()).lines();
    let address = lines.next().unwrap().unwrap();
    for text in ["hello", "quit"] {
        let output = run_command(create_command(&client, text).args([&address, text]));
        assert_eq!(output, format!("{text}\n"));
    }
    assert!(server.0.wait().unwrap().success());
}
