//! What `/proc` says of a process, which may be gone.

use rustix::process::Pid;
use std::fs;

pub(crate) fn is_stopped(pid: Pid) -> bool {
    stat(pid, 0).is_some_and(|state| state == "T")
}

pub(crate) fn parent_of(pid: Pid) -> Option<Pid> {
    Pid::from_raw(stat(pid, 1)?.parse().ok()?)
}

pub(crate) fn session_of(pid: Pid) -> Option<Pid> {
    Pid::from_raw(stat(pid, 3)?.parse().ok()?)
}

/// Fields count from the process's state, which follows its name.
fn stat(pid: Pid, field: usize) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(field).map(String::from)
}
