//! Where files' times are whole seconds, as on Lustre, keeps a rank from reading a version that the next could pass for.
//!
//! An edit within the same second leaves all of a file's stamps as they were. So an open of another program's file returns only
//! once that second is over. Every later edit then shows, to reads through that descriptor and to redone work.

use super::super::kernel::{borrow, nap_ns};
use super::super::known;
use super::monotonic_ns;
use super::names::shielded;
use super::owners::is_known_as_written;
use crate::page::now_ns;
use cutline_undo::identity::Status;
use rustix::fd::RawFd;
use rustix::time::ClockId;
use std::io;

const SECOND_NS: u64 = 1_000_000_000;
/// By so much the clock of the machine that edits the file may lag.
const LAG_NS: u64 = SECOND_NS / 20;
/// A feed that grows all the time is never left alone for a second.
const WAIT_NS_MAX: u64 = SECOND_NS + 2 * LAG_NS;
const NAP_NS: u64 = SECOND_NS / 100;

/// How long a file whose time of change is `changed_ns` can still be edited without getting another.
fn remaining_ns(changed_ns: u64, now_ns: u64) -> u64 {
    let end_ns = changed_ns + SECOND_NS + LAG_NS;
    // A time far ahead is by another clock, which tells nothing.
    let is_current = changed_ns.is_multiple_of(SECOND_NS) && changed_ns <= now_ns + LAG_NS;
    if is_current { end_ns.saturating_sub(now_ns) } else { 0 }
}

/// Comes after an open for reading, and before its note. It sleeps without a shield, so that snapshots go on.
pub(super) fn wait_for_next(fd: RawFd) {
    let is_unsettled = || {
        let status = Status::cached(borrow(fd))?;
        if !status.is_regular() || remaining_ns(status.changed_ns(), now_ns(ClockId::RealtimeCoarse)) == 0 {
            return io::Result::Ok(false);
        }
        known::subject(fd)?.map_or(Ok(false), |it| Ok(!is_known_as_written(fd, it)?))
    };
    let mut end_ns = None;
    // The note meets the same error, and deals with it.
    while shielded(is_unsettled).unwrap_or(false)
        && monotonic_ns() < *end_ns.get_or_insert_with(|| monotonic_ns() + WAIT_NS_MAX)
    {
        nap_ns(NAP_NS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_time_in_whole_seconds_is_waited_for_and_only_until_its_second_is_over() {
        const MS: u64 = 1_000_000;
        for (changed_ms, now_ms, remaining_ms) in
            [(5000, 5200, 850), (5000, 4990, 1060), (5000, 6050, 0), (5001, 5002, 0), (9000, 5000, 0)]
        {
            assert_eq!(remaining_ns(changed_ms * MS, now_ms * MS), remaining_ms * MS);
        }
    }
}
