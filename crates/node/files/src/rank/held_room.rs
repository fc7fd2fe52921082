//! Files that the job has deleted or emptied keep their room until the next commit.
//!
//! If their successors will not fit, the job is going to wait for that commit in any case. But by then the disk is full, and
//! if `--dir` is on it too, no snapshot can be stored. So the rank asks for the snapshot now, and waits while there is room.
//!
//! Under `--interval off` no commit comes by itself, so there a rank asks only when it has run out of room, and does not
//! wait for ever.

use super::kernel::nap_ns;
use super::process::{hooks, is_rank, page, settings};
use crate::page::now_ns;
use crate::places::Domain;
use cutline_guest::CriticalSection;
use rustix::fd::BorrowedFd;
use rustix::time::ClockId;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// Less is not worth a question to the file server.
const STEP_BYTES: u64 = 16 << 20;
const LOOK_EVERY_NS: u64 = 10_000_000;
/// Ten seconds: for the snapshot to begin, and again for it to commit once it is sealed.
const LOOKS: u32 = 1000;
/// A longer gap between two failures for lack of room means that the rank has got on in between.
const GAP_NS: u64 = 5_000_000_000;

/// When the present wait for room began, and when its call last failed.
static WAIT_NS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
/// One more than the last epoch in which a full disk has made this process ask for a snapshot.
static ASKED_BEFORE: AtomicU64 = AtomicU64::new(0);
static IS_SHORT: AtomicBool = AtomicBool::new(false);
/// One wait in vain is enough: a job may delete thousands of files on a disk on which nothing can commit.
static HAS_GIVEN_UP: AtomicBool = AtomicBool::new(false);

/// For a file that the journal has just come to keep. `disk` is anything on its file system.
pub(super) fn note(size_bytes: u64, disk: BorrowedFd) {
    let epoch = page().epoch().0;
    if page().held_epoch.swap(epoch, SeqCst) != epoch {
        page().held_bytes.store(0, SeqCst);
    }
    let before = page().held_bytes.fetch_add(size_bytes, SeqCst);
    let held_bytes = before.saturating_add(size_bytes);
    let is_short = || rustix::fs::fstatvfs(disk).is_ok_and(|it| it.f_bavail * it.f_frsize < held_bytes);
    if held_bytes / STEP_BYTES > before / STEP_BYTES && may_ask() && is_short() {
        if is_rank() { &IS_SHORT } else { &page().is_short_of_room }.store(true, SeqCst);
    }
}

/// The files may get no successors, so they are no reason for a snapshot that the user has turned off.
fn may_ask() -> bool {
    !settings().is_unprotected && !HAS_GIVEN_UP.load(SeqCst)
}

fn holds_much() -> bool {
    page().held_epoch.load(SeqCst) == page().epoch().0 && page().held_bytes.load(SeqCst) >= STEP_BYTES
}

/// A call that changes `what` has failed for lack of room, and is going to be made again.
pub(super) fn note_full(what: impl Fn() -> String) {
    let (next_epoch, now_ns, [since_ns, last_ns]) =
        (page().epoch().0 + 1, now_ns(ClockId::Monotonic), &WAIT_NS);
    if is_rank() && holds_much() && ASKED_BEFORE.swap(next_epoch, SeqCst) != next_epoch {
        (hooks().snapshot_wanted)();
    }
    if now_ns.abs_diff(last_ns.swap(now_ns, SeqCst)) > GAP_NS {
        since_ns.store(now_ns, SeqCst);
    }
    let waited = std::time::Duration::from_nanos(now_ns.saturating_sub(since_ns.load(SeqCst)));
    if settings().is_unprotected && waited > settings().room_patience {
        (hooks().refuse)(&format!(
            "has waited {} s for room to change {}; make room on that disk, where deleted files stay until the next \
             snapshot, and give the command again",
            waited.as_secs(),
            what()
        ));
    }
}

/// The call that had been waiting for room is done.
pub(super) fn note_room() {
    WAIT_NS[1].store(0, SeqCst);
}

/// Other ranks may have deleted the files that fill the disk. A commit that has made no room is not asked for again.
pub(super) fn may_make_room_for_append() -> bool {
    is_rank()
        && (may_ask() || (holds_much() && !HAS_GIVEN_UP.load(SeqCst)))
        && (holds_much() || ASKED_BEFORE.load(SeqCst) == 0 || ASKED_BEFORE.load(SeqCst) < page().epoch().0)
}

/// Comes between two operations.
pub(super) fn make_room_for_append() {
    let shield = CriticalSection::raise();
    ASKED_BEFORE.store(page().epoch().0 + 1, SeqCst);
    drop(shield);
    wait();
}

/// A child has ended. Only the leader can ask for a snapshot.
pub(super) fn take_over_from_children() {
    if page().is_short_of_room.load(SeqCst) && is_rank() {
        page().is_short_of_room.store(false, SeqCst);
        IS_SHORT.store(may_ask(), SeqCst);
    }
}

/// Comes when the call is done, and holds nothing that a cut would wait for.
#[inline]
pub(super) fn await_commit() {
    if IS_SHORT.load(SeqCst) && IS_SHORT.swap(false, SeqCst) {
        wait();
    }
}

#[cold]
fn wait() {
    let shield = CriticalSection::raise();
    let (epoch, incarnation) = (page().epoch(), settings().incarnation);
    (hooks().snapshot_wanted)();
    drop(shield);
    let mut looks = 0;
    while looks < LOOKS {
        nap_ns(LOOK_EVERY_NS);
        let _shield = CriticalSection::raise();
        let mut journals = settings().layout.journals().filter(|(domain, _)| *domain != Domain::Local);
        if settings().incarnation != incarnation
            || page().tree.is_obstructed.load(SeqCst)
            || journals.any(|(_, it)| it.floor().is_ok_and(|it| it > epoch))
        {
            return;
        }
        let is_being_written = page().epoch() > epoch && page().prepared.load(SeqCst) == page().epoch().0;
        looks += u32::from(!is_being_written);
    }
    HAS_GIVEN_UP.store(true, SeqCst);
}
