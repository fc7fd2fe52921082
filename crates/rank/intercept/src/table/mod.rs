//! The one table: a row for every system call of x86-64 Linux, and for every command of the calls that have many.
//!
//! `calls` has the system calls, and the other files the commands. `docs/system-calls.md` is generated from them, by
//! `REWRITE=1 cargo test -p cutline-intercept`. A row is a promise, so change it together with the code that keeps it.

mod calls;
mod exceptions;
mod fcntl;
mod futex;
mod ioctl;
mod madvise;
mod pointer;
mod prctl;
mod row;
mod socket_options;

pub use calls::CALLS;
pub use pointer::Pointer;
pub use row::{Action, Commands, Exception, Group, Handler, Row, Rule, Scope, UNKNOWN_CURE, UNKNOWN_REASON};

use cutline_guest::detour::Arguments;
use libc::c_long;

type Entry = (&'static Group, &'static Row);

/// Every system call of Linux has a smaller number.
pub(crate) const NUMBERS: usize = 512;

static BY_NUMBER: [Option<Entry>; NUMBERS] = {
    let (mut entries, mut groups) = ([None; NUMBERS], CALLS);
    while let [group, other_groups @ ..] = groups {
        let mut rows = group.rows;
        while let [row, other_rows @ ..] = rows {
            if (row.key as usize) < NUMBERS {
                assert!(entries[row.key as usize].replace((group, row)).is_none(), "a call has two rows");
            }
            rows = other_rows;
        }
        groups = other_groups;
    }
    entries
};

/// By number: whether [`dispatch`](crate::dispatch) would only hand the call to the kernel.
pub(crate) static NEEDS_NOTHING: [bool; NUMBERS] = {
    let (mut answers, mut number) = ([false; NUMBERS], 0);
    while number < NUMBERS {
        if let Some((group, row)) = BY_NUMBER[number] {
            answers[number] = !matches!(group.rule, Rule::Missing(_) | Rule::Refused { .. })
                && matches!(row.action, Action::Kernel)
                && row.pointers.is_empty()
                && cutline_guest::fence::is_repeatable(number as c_long);
        }
        number += 1;
    }
    answers
};

/// The row for a call, or for its command if it has commands.
#[inline]
pub fn look_up(number: c_long, arguments: &Arguments) -> Option<Entry> {
    let mut entry = BY_NUMBER.get(number as usize).map_or_else(|| look_up_foreign(number), |it| *it)?;
    while let Action::ByCommand(commands) = entry.1.action {
        entry = commands.look_up(arguments)?;
    }
    Some(entry)
}

/// For a number that Linux does not use.
#[cold]
fn look_up_foreign(number: c_long) -> Option<Entry> {
    CALLS
        .iter()
        .find_map(|group| Some((group, group.rows.iter().find(|row| c_long::from(row.key) == number)?)))
}

impl Commands {
    fn look_up(&self, arguments: &Arguments) -> Option<Entry> {
        let command = arguments[self.argument] as u32;
        self.groups
            .iter()
            .find_map(|group| Some((group, group.rows.iter().find(|row| command & row.mask == row.key)?)))
    }
}

impl Row {
    /// As the manual pages have it.
    pub fn plain_name(&self) -> &'static str {
        self.name.trim_start_matches("SYS_")
    }
}

/// Names a call for the user, as in "prctl with PR_SET_SECCOMP". `row` is what [`look_up`] has found for it.
pub(crate) fn describe(number: c_long, arguments: &Arguments, row: &Row) -> String {
    let mut step = BY_NUMBER[number as usize].map_or(row, |(_, call)| call);
    let (mut text, mut link) = (step.plain_name().to_owned(), "with");
    while let Action::ByCommand(commands) = step.action {
        step = commands.look_up(arguments).map_or(row, |(_, command)| command);
        text += &match step.mask {
            u32::MAX => format!(" {link} {}", step.name),
            _ => format!(" {link} {:#x}", arguments[commands.argument] as u32),
        };
        link = "and";
    }
    text
}

/// Whether the C library may make this call unseen. Its own futex deadlines are translated before it gets them.
pub(crate) fn may_go_unseen(number: u32) -> bool {
    c_long::from(number) == libc::SYS_futex || NEEDS_NOTHING.get(number as usize) == Some(&true)
}
