//! Generates the test service with a compiler that is written in Rust, so no `protoc` is needed.

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["testing.proto"], ["proto"])?;
    let path = std::path::Path::new(&std::env::var("OUT_DIR")?).join("testing.descriptors");
    std::fs::write(path, descriptors.encode_to_vec())?;
    Ok(tonic_prost_build::configure()
        .bytes(".")
        .compile_fds(descriptors)?)
}
