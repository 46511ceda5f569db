//! Compiles `src/shim.c` and links DPDK's shared libraries.

fn main() {
    println!("cargo::rerun-if-changed=src/shim.c");
    #[cfg(feature = "dpdk")]
    compile_shim();
}

#[cfg(feature = "dpdk")]
fn compile_shim() {
    let mut query = pkg_config::Config::new();
    query.atleast_version("22.11").cargo_metadata(false);
    let Ok(library) = query.probe("libdpdk") else {
        println!(
            "cargo::error=the dpdk feature needs pkg-config and DPDK 22.11 or later; \
             on Debian, run `apt install libdpdk-dev pkg-config`"
        );
        return;
    };
    let mut build = cc::Build::new();
    // DPDK's headers use these instructions. Its own build requires them too.
    build.flag_if_supported("-msse4.2");
    build.includes(&library.include_paths).opt_level(3);
    build.file("src/shim.c").compile("tframe_dpdk_shim");
    for path in &library.link_paths {
        println!("cargo::rustc-link-search=native={}", path.display());
    }
    // The drivers are plug-ins, which the EAL loads.
    // `rte_log` left `rte_eal` in DPDK 23.11.
    let names = [
        "rte_ethdev",
        "rte_mbuf",
        "rte_mempool",
        "rte_eal",
        "rte_log",
    ];
    for name in library
        .libs
        .iter()
        .filter(|name| names.contains(&name.as_str()))
    {
        println!("cargo::rustc-link-lib={name}");
    }
}
