//! Links the restorer alone, at its home, where no program's memory lies.

include!("src/home.rs");

fn main() {
    let base = format!("-Wl,--image-base={:#x}", HOME.start);
    for argument in ["-nostdlib", "-static", "-no-pie", "-Wl,--no-pie,--no-relax", &base] {
        println!("cargo::rustc-link-arg-bins={argument}");
    }
}
