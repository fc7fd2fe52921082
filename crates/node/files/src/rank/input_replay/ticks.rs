//! Where files' times are whole seconds, as on Lustre, keeps a rank from reading a version that the next could pass for.
//!
//! An edit within the same second leaves all of a file's stamps as they were. So an open of another program's file returns only
//! once that second is over. Every later edit then shows, to reads through that descriptor and to redone work.

use super::super::kernel::{borrow, nap_ns};
use super::super::known;
use super::super::process::page;
use super::monotonic_ns;
use super::names::shielded;
use super::owners::is_known_as_written;
use crate::page::now_ns;
use cutline_undo::identity::Status;
use rustix::fd::RawFd;
use rustix::time::ClockId;
use std::cell::{Cell, OnceCell};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const SECOND_NS: u64 = 1_000_000_000;
/// By so much the clock of the machine that edits the file may lag, also beside that of another which edits too.
const LAG_NS: u64 = SECOND_NS / 20;
/// A feed that grows all the time is never left alone for a second.
const WAIT_NS_MAX: u64 = SECOND_NS + 2 * LAG_NS;
/// Kerberos, for one, accepts no more.
const SKEW_NS_MAX: u64 = 300 * SECOND_NS;
const NAP_NS: u64 = SECOND_NS / 100;

/// A cut makes the wait begin again, so often at most.
const WAITS_MAX: usize = 5;

/// A file that was written again during the wait, so that its stamps prove nothing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Restless {
    ByAnotherProgram,
    /// Around a cut, the writer may be a rank of which no record tells.
    DuringCut,
}

/// How long a file whose time of change is `changed_ns` can still be edited without getting another.
fn remaining_ns(changed_ns: u64, now_ns: u64) -> u64 {
    let end_ns = changed_ns + SECOND_NS + LAG_NS;
    // A time far ahead is by another clock, which tells nothing.
    let is_current = changed_ns.is_multiple_of(SECOND_NS) && changed_ns <= now_ns + LAG_NS;
    if is_current { end_ns.saturating_sub(now_ns) } else { 0 }
}

/// The clock that stamps files may differ from this machine's. So a recent time counts as current until the process has itself
/// waited for a second after meeting it or a later one, which is `outlasted_ns`.
fn may_be_current(changed_ns: u64, now_ns: u64, outlasted_ns: u64) -> bool {
    changed_ns.is_multiple_of(SECOND_NS) && changed_ns > outlasted_ns && now_ns < changed_ns + SKEW_NS_MAX
}

/// Comes after an open for reading, and before its note. It sleeps without a shield, so that snapshots go on.
/// It gives up on a file that is written in every second, and then says how.
pub(super) fn wait_for_next(fd: RawFd) -> Option<Restless> {
    let is_decided = |it: &Option<Restless>| *it != Some(Restless::DuringCut);
    (0..WAITS_MAX).map(|_| wait_once(fd)).find(is_decided).unwrap_or(Some(Restless::DuringCut))
}

fn wait_once(fd: RawFd) -> Option<Restless> {
    static OUTLASTED_NS: AtomicU64 = AtomicU64::new(0);
    let (first, last) = (OnceCell::new(), Cell::new(None));
    let is_unsettled = || {
        let (status, now_ns) = (Status::cached(borrow(fd))?, now_ns(ClockId::RealtimeCoarse));
        let changed_ns = status.changed_ns();
        first.get_or_init(|| (status, page().epoch(), page().is_snapshot_open()));
        last.set(Some((status, page().epoch())));
        let is_current = remaining_ns(changed_ns, now_ns) > 0
            || may_be_current(changed_ns, now_ns, OUTLASTED_NS.load(SeqCst));
        if !status.is_regular() || !is_current {
            return io::Result::Ok(false);
        }
        known::subject(fd)?.map_or(Ok(false), |it| Ok(!is_known_as_written(fd, it)?))
    };
    let mut end_ns = None;
    // The note meets the same error, and deals with it.
    while shielded(is_unsettled).unwrap_or(false) {
        if monotonic_ns() >= *end_ns.get_or_insert_with(|| monotonic_ns() + WAIT_NS_MAX) {
            let ((then, first_epoch, was_cutting), (now, epoch)) = (*first.get()?, last.get()?);
            OUTLASTED_NS.fetch_max(then.changed_ns(), SeqCst);
            let has_met_cut = epoch != first_epoch || was_cutting;
            let restless = if has_met_cut { Restless::DuringCut } else { Restless::ByAnotherProgram };
            return (now.modified_ns() != then.modified_ns()).then_some(restless);
        }
        nap_ns(NAP_NS);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recent_time_by_another_clock_is_waited_for_once() {
        for (changed_s, now_s, outlasted_s, is_current) in
            [(500, 560, 0, true), (560, 500, 499, true), (500, 560, 500, false), (500, 800, 0, false)]
        {
            assert_eq!(
                may_be_current(changed_s * SECOND_NS, now_s * SECOND_NS, outlasted_s * SECOND_NS),
                is_current
            );
        }
        assert!(!may_be_current(SECOND_NS + 1, SECOND_NS, 0));
    }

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
