/// With `CUTLINE_SYSROOT` set, links against the C library there, so that the result runs on one as old.
/// `scripts/conda-env.sh glibc-2.28` installs the one that releases use.
fn link_for_oldest_glibc() {
    println!("cargo::rerun-if-env-changed=CUTLINE_SYSROOT");
    if let Some(root) = std::env::var("CUTLINE_SYSROOT").ok().filter(|root| !root.is_empty()) {
        // The last two put its start files and libraries ahead of the compiler's own.
        for argument in [format!("--sysroot={root}"), format!("-B{root}/usr/lib64"), format!("-L{root}/usr/lib64")] {
            println!("cargo::rustc-link-arg={argument}");
        }
    }
}
