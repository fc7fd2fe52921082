//! The right to make networks and mounts, which an ordinary user has inside a user namespace.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::Command;
use std::{env, thread};

const IS_INSIDE: &str = "TEST_HAS_NAMESPACES";

/// Runs the calling test again, where it may mount and make a [`crate::Lan`]. True in there, and false out here.
pub fn in_namespaces() -> bool {
    if env::var_os(IS_INSIDE).is_some() {
        return true;
    }
    let probe = unshared().arg("true").output().expect("util-linux is installed");
    if !probe.status.success() {
        return lacking("namespaces", String::from_utf8_lossy(&probe.stderr).trim());
    }
    let mut again = unshared();
    again.arg(env::current_exe().unwrap()).env(IS_INSIDE, "1");
    let output =
        again.args(["--include-ignored", "--exact", thread::current().name().unwrap()]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
    false
}

/// For what no user namespace allows.
pub fn as_root() -> bool {
    rustix::process::geteuid().is_root() || lacking("root", "the tests run as another user")
}

/// A developer's machine may be unfit for a test. The one that guards the main branch may not.
pub(crate) fn lacking(what: &str, why: impl Display) -> bool {
    // `CI=true` turns a skipped test into a failure; there is no gain to measure. Set it on a machine that is
    // fit for every test. No journal entry.
    assert!(env::var_os("CI").is_none_or(|ci| ci != "true"), "this test needs {what}: {why}");
    // Not `eprintln!`, whose words `cargo test` hides when the test passes.
    let _ = writeln!(io::stderr(), "SKIPPED, for want of {what}: {why}");
    false
}

fn unshared() -> Command {
    let mut unshare = Command::new("unshare");
    unshare.arg("--mount");
    if !rustix::process::geteuid().is_root() {
        // A thread can come home from a machine's network only if home belongs to the new user namespace too.
        unshare.args(["--map-current-user", "--keep-caps", "--net", "--uts"]);
        unshare.args(["sh", "-c", r#"PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@""#, "sh"]);
    }
    unshare
}
