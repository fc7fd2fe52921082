//! Links the preloaded library so that the loader takes it for libfabric, which `cutline-mpi` stands in for.

use std::{env, fs, io};

include!("../../../packaging/sysroot.rs");

/// An MPI names the version that it was linked against, and the loader warns if a library lacks it.
const VERSIONS: std::ops::RangeInclusive<u32> = 0..=20;

/// Linked callers accept a symbol without a version, but Intel MPI looks these up by hand.
const VERSIONED_SYMBOLS: [(&str, &str); 10] = [
    ("fi_dupinfo", "1.3"),
    ("fi_freeinfo", "1.3"),
    ("fi_getinfo", "1.3"),
    ("fi_dupinfo", "1.1"),
    ("fi_fabric", "1.1"),
    ("fi_freeinfo", "1.1"),
    ("fi_getinfo", "1.1"),
    ("fi_strerror", "1.0"),
    ("fi_tostr", "1.0"),
    ("fi_version", "1.0"),
];

fn main() -> io::Result<()> {
    let script = format!("{}/fabric.versions", env::var("OUT_DIR").expect("cargo sets it"));
    fs::write(&script, VERSIONS.map(|minor| format!("FABRIC_1.{minor} {{}};\n")).collect::<String>())?;
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libfabric.so.1,--version-script={script}");
    // See src/startup_order.rs.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,initfirst");
    for (name, version) in VERSIONED_SYMBOLS {
        println!("cargo::rustc-link-arg-cdylib=-Wl,--defsym=\"{name}@FABRIC_{version}\"={name}");
    }
    link_for_oldest_glibc();
    Ok(())
}
