//! The harmless uses of calls that are otherwise refused.

use super::row::Exception;
use cutline_guest::identity;
use rustix::process::{getegid, geteuid, getgid, getuid};

pub(super) const NO_FLAGS: Exception =
    Exception { text: "it is given no flags", applies: |_, arguments| arguments[0] as u32 == 0 };

pub(super) const STAYS_DUMPABLE: Exception =
    Exception { text: "the rank stays dumpable", applies: |_, arguments| arguments[1] != 0 };

pub(super) const OWN_PROCESS: Exception = Exception {
    text: "the process is the rank itself",
    applies: |_, arguments| arguments[0] as i32 == identity::known_pid(),
};

pub(super) const SAME_IDS: Exception = Exception {
    text: "the ids stay as they are",
    applies: |number, arguments| {
        let (users, groups) =
            ([getuid(), geteuid()].map(|id| id.as_raw()), [getgid(), getegid()].map(|id| id.as_raw()));
        let (present, count) = match number {
            libc::SYS_setuid | libc::SYS_setfsuid => (users, 1),
            libc::SYS_setreuid => (users, 2),
            libc::SYS_setresuid => (users, 3),
            libc::SYS_setgid | libc::SYS_setfsgid => (groups, 1),
            libc::SYS_setregid => (groups, 2),
            _ => (groups, 3),
        };
        arguments[..count].iter().all(|&id| id as u32 == u32::MAX || present == [id as u32; 2])
    },
};

pub(super) const ONLY_READS_CLOCK: Exception = Exception {
    text: "it only reads the clock's state",
    applies: |number, arguments| {
        let settings = arguments[usize::from(number == libc::SYS_clock_adjtime)];
        // SAFETY: the structure can be read, and begins with the mask of what is to be set.
        !cutline_guest::pointers::is_readable(settings, 4)
            || settings == 0
            || unsafe { (settings as *const u32).read_unaligned() } == 0
    },
};
