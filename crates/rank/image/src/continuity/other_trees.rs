//! Signals from one rank or script of the job to another. Each tree is cut by itself, and a signal must not cross a cut.
//!
//! No tree cuts until all are prepared. So such a signal waits from then until all have cut, and is in both images or in neither.

use super::notice;
use cutline_guest::{CriticalSection, JOURNAL_FD};
use libc::pid_t;
use rustix::fd::AsRawFd;
use rustix::fs::{Mode, OFlags};
use rustix::thread::{Timespec, nanosleep};
use std::sync::OnceLock;

const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
/// Ten seconds. The snapshot may be waiting for something that this very signal would end.
const NAPS_MAX: u32 = 5000;

/// Both are called behind a shield.
pub struct Hooks {
    /// Whether this tree is prepared for a snapshot for which not all are known to have cut.
    pub is_cut_under_way: fn() -> bool,
    /// Keeps that snapshot from committing.
    pub spoil_cut: fn(&str),
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

pub fn install(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
}

/// `target` gives the real id of the process to which `send` sends `signal`. Both are called behind one shield.
pub(super) fn between_cuts(
    signal: i32,
    target: impl Fn() -> Option<pid_t>,
    send: impl FnOnce() -> isize,
) -> isize {
    let Some(hooks) = HOOKS.get().filter(|_| signal != 0) else { return send() };
    let their_page = || page_of_other_tree(target()?);
    let would_cross = || (hooks.is_cut_under_way)() && their_page().is_some();
    let mut naps = if CriticalSection::is_raised() { NAPS_MAX } else { 0 };
    let _shield = loop {
        let shield = CriticalSection::raise();
        if naps == NAPS_MAX || !would_cross() {
            break shield;
        }
        drop(shield);
        let _ = nanosleep(&NAP);
        naps += 1;
    };
    let open = |path: String| rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok();
    if let Some(page) = notice::SIGNALS.contains(&signal).then(their_page).flatten().and_then(open) {
        notice::note_sender_in(page.as_raw_fd(), signal);
    }
    let result = send();
    if result == 0 && would_cross() {
        (hooks.spoil_cut)("sent a signal to another rank or script during the cut");
    }
    result
}

/// The path of the page that a process shares with its agent, unless it has none or has ours.
fn page_of_other_tree(pid: pid_t) -> Option<String> {
    let [ours, theirs] =
        ["thread-self".into(), pid.to_string()].map(|it| format!("/proc/{it}/fd/{JOURNAL_FD}"));
    let name = |path: &str| rustix::fs::readlink(path, Vec::new()).ok();
    let inode = |path: &str| rustix::fs::stat(path).ok().map(|it| it.st_ino);
    (name(&theirs)? == name(&ours)? && inode(&theirs)? != inode(&ours)?).then_some(theirs)
}
