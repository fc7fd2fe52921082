//! Tells the program's descriptors from those that our threads have open for a moment, under the lowest free number.
//!
//! Programs name numbers that they know to be free: bash closes each pipe twice, and probes a number before `dup2`.
//! A descriptor is the program's if the program was given it, if it outlasts `exec`, or if it is open while our threads rest.

use crate::syscall::bare;
use rustix::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// Most of our descriptors are gone by then.
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// Long enough for several looks.
const REST_MIN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub enum OurThread {
    Checkpointer,
    StandIn,
}

/// By [`OurThread`]. Odd while it works.
static TURNS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; _];
/// The process that has those threads, or 0. A child of `vfork` has its memory, but other descriptors.
static PROCESS: AtomicI32 = AtomicI32::new(0);
static IS_REST_WANTED: AtomicBool = AtomicBool::new(false);
/// The numbers that are known to be the program's.
static GIVEN: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; _];

impl OurThread {
    pub fn work(self) {
        PROCESS.store(own_pid(), SeqCst);
        TURNS[self as usize].fetch_or(1, SeqCst);
    }

    /// All that it still has open is [private](crate::private), until it works again.
    pub fn rest(self) {
        TURNS[self as usize].update(SeqCst, SeqCst, |turn| turn.next_multiple_of(2));
        IS_REST_WANTED.swap(false, SeqCst).then(|| crate::background::sleep(REST_MIN));
    }
}

/// A forked child has none of our threads.
pub fn begin_in_child() {
    PROCESS.store(0, SeqCst);
    TURNS.iter().for_each(|turn| turn.store(0, SeqCst));
}

pub(crate) fn begin_new_life() {
    PROCESS.update(SeqCst, SeqCst, |pid| if pid == 0 { 0 } else { own_pid() });
}

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

fn has_our_threads() -> bool {
    let process = PROCESS.load(SeqCst);
    process != 0 && (!crate::vfork::has_happened() || process == own_pid())
}

/// Spares the program a wait when it next names `fd`.
pub fn note_given(fd: RawFd) {
    GIVEN.get(fd as usize).filter(|_| has_our_threads()).inspect(|it| it.store(true, SeqCst));
}

/// Comes before the program closes `fd`.
pub fn note_closing(fd: RawFd) {
    GIVEN.get(fd as usize).inspect(|it| it.store(false, SeqCst));
}

/// Whether `fd` is closed as far as the program knows, in a process whose other threads may take it at any moment.
pub fn is_unclaimed(fd: RawFd) -> bool {
    let is_given = GIVEN.get(fd as usize).is_some_and(|it| it.load(SeqCst));
    if is_given || fd < 0 || !has_our_threads() || crate::CriticalSection::is_raised() {
        return false;
    }
    let turns = || TURNS.each_ref().map(|turn| turn.load(SeqCst));
    while !crate::private::is_ours(fd) {
        let before = turns();
        // SAFETY: the call takes no pointer, and changes nothing.
        let flags = unsafe { bare(libc::SYS_fcntl, [fd as usize, libc::F_GETFD as usize]) };
        if flags <= 0 || (before.iter().all(|turn| turn % 2 == 0) && before == turns()) {
            return flags < 0;
        }
        IS_REST_WANTED.store(true, SeqCst);
        crate::background::sleep(LOOK_EVERY);
    }
    false
}
