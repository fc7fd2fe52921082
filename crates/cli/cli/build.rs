//! Gives `--version` the commit. Only this crate is compiled again when that changes.

use std::path::Path;
use std::process::Command;

include!("../../../packaging/sysroot.rs");

/// `git archive` puts the commit here; see .gitattributes.
const ARCHIVED_COMMIT: &str = "$Format:%H$";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    link_for_oldest_glibc();
    // Each job stores the command, so identical functions are kept once.
    println!("cargo::rustc-link-arg-bins=-Wl,--icf=all");
    let branch = git(&["symbolic-ref", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        // Cargo takes a missing file for one that has always changed.
        if let Some(path) = git(&["rev-parse", "--git-path", name]).filter(|it| Path::new(it).exists()) {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    let archived = Some(ARCHIVED_COMMIT.to_owned()).filter(|it| !it.starts_with('$'));
    let commit = git(&["rev-parse", "HEAD"]).or(archived).map_or("unknown".into(), |it| format!("{it:.8}"));
    println!("cargo::rustc-env=VERSION_AND_COMMIT={} ({commit})", env!("CARGO_PKG_VERSION"));
}

/// A source tree without history may lie inside another repository.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../../.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
