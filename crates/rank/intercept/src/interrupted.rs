//! Refuses a change to a file by a signal handler that has interrupted cutline's own code.
//!
//! Other signals wait until our code is done, but a fault or `abort` cannot. The interrupted code may hold
//! the journal's locks, so the handler's change could not be journalled. It may still report to the standard
//! streams, and call `mprotect` to resolve a fault.

use crate::refusal::refuse;
use crate::table::{self, Group, Row, Rule};
use cutline_guest::detour::Arguments;
use libc::{MAP_ANONYMOUS, MAP_SHARED, O_ACCMODE, O_CREAT, O_TRUNC, c_long};
use rustix::fd::BorrowedFd;
use rustix::fs::FileType;
use rustix::io::Errno;

#[cold]
pub(crate) fn refuse_file_change(
    signal: i32,
    number: c_long,
    arguments: &Arguments,
    group: &Group,
    row: &Row,
) {
    if matches!(group.rule, Rule::Journalled) && may_change_file(number, arguments) {
        refuse(
            table::describe(number, arguments, row),
            &format!(
                "changes a file after a handler for signal {signal} has interrupted a file call or an MPI call, \
                 and no rollback could undo that"
            ),
            "mend the cause of the signal, or have the handler write to standard error",
        );
    }
}

fn may_change_file(number: c_long, arguments: &Arguments) -> bool {
    let [first, second, third, fourth, ..] = arguments.map(|argument| argument as i32);
    let opens_to_change = |flags| flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0;
    match number {
        libc::SYS_write | libc::SYS_writev => may_be_file(first),
        libc::SYS_open => opens_to_change(second),
        libc::SYS_openat => opens_to_change(third),
        libc::SYS_mmap => fourth & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED,
        libc::SYS_mprotect | libc::SYS_mremap => false,
        _ => true,
    }
}

fn may_be_file(fd: i32) -> bool {
    // SAFETY: the descriptor is only asked about.
    match (fd >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(fd) })) {
        None | Some(Err(Errno::BADF)) => false,
        Some(Err(_)) => true,
        Some(Ok(status)) => FileType::from_raw_mode(status.st_mode) == FileType::RegularFile,
    }
}
