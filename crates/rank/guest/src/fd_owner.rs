//! Tells the program's descriptors from those that our threads have open for a moment, under the lowest free number.
//!
//! Programs name numbers that they know to be free: bash closes each pipe twice, and probes a number before `dup2`.
//! And a forked child would keep ours for good, and could never be saved.
//! A descriptor is the program's if the program was given it, if it outlasts `exec`, or if it is open while our threads rest.

use crate::syscall::bare;
use rustix::fd::{OwnedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// Most of our descriptors are gone by then.
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// Long enough for several looks.
const REST_MIN: Duration = Duration::from_millis(1);

/// The checkpointer works for this long between two rests that it takes for somebody who waits.
const WORK_MIN: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq)]
pub enum OurThread {
    Checkpointer,
    StandIn,
}

// SAFETY: false is zero, and no reference leaves the function that took it.
crate::per_thread!(unsafe fn is_checkpointer() -> &Cell<bool> = "cutline_is_checkpointer");

/// When the checkpointer may next [give way](give_way). Only it uses this.
static REST_DUE: Mutex<Option<Instant>> = Mutex::new(None);
/// By [`OurThread`]. Odd while it works.
static TURNS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; _];
/// These count the calls of [`borrowing_numbers`].
static LOANS_BEGUN: AtomicU64 = AtomicU64::new(0);
static LOANS_ENDED: AtomicU64 = AtomicU64::new(0);
/// The threads that are in [`fork_at_rest`].
static FORKS: AtomicU64 = AtomicU64::new(0);
/// The process that has those threads, or 0. A child has descriptors of its own.
static PROCESS: AtomicI32 = AtomicI32::new(0);
static IS_REST_WANTED: AtomicBool = AtomicBool::new(false);
/// The numbers that are known to be the program's.
static GIVEN: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; _];

impl OurThread {
    /// Comes before the thread opens anything.
    pub fn work(self) {
        if PROCESS.swap(own_pid(), SeqCst) != own_pid() {
            // A forked child has its parent's list, and has not kept it up.
            GIVEN.iter().filter(|it| it.load(SeqCst)).for_each(|it| it.store(false, SeqCst));
        }
        is_checkpointer().set(self == Self::Checkpointer);
        TURNS[self as usize].fetch_or(1, SeqCst);
        await_forks();
    }

    /// All that it still has open is [private](crate::private), until it works again.
    pub fn rest(self) {
        self.end_turn();
        IS_REST_WANTED.swap(false, SeqCst).then(|| sleep(REST_MIN));
    }

    fn end_turn(self) {
        TURNS[self as usize].update(SeqCst, SeqCst, |turn| turn.next_multiple_of(2));
    }
}

/// Comes between the steps of a long task, so that a `fork` need not wait for its end. The caller has only private descriptors
/// open once it has `let_go`. This does nothing except in the checkpointer.
pub fn give_way(let_go: impl FnOnce()) {
    if is_checkpointer().get()
        && IS_REST_WANTED.load(SeqCst)
        && let Ok(mut due) = REST_DUE.try_lock()
        && due.is_none_or(|it| it <= Instant::now())
    {
        let_go();
        OurThread::Checkpointer.rest();
        OurThread::Checkpointer.work();
        *due = Some(Instant::now() + WORK_MIN);
    }
}

/// Likewise for the whole of a `wait`, which opens nothing.
pub fn resting<T>(wait: impl FnOnce() -> T) -> T {
    give_way(|| ());
    let is_ours = is_checkpointer().get();
    is_ours.then(|| OurThread::Checkpointer.end_turn());
    let result = wait();
    is_ours.then(|| OurThread::Checkpointer.work());
    result
}

/// Opens a file of `/proc` or `/sys` for reading.
pub fn open_briefly(path: impl rustix::path::Arg) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty())
}

fn is_all_at_rest() -> bool {
    let loans = LOANS_ENDED.load(SeqCst);
    let rests = |turn: &AtomicU64| turn.load(SeqCst).is_multiple_of(2);
    loans == LOANS_BEGUN.load(SeqCst) && (TURNS.iter().all(rests) || !has_our_threads())
}

/// Runs `fork`, unless a descriptor of ours may be open under a free number. None is opened meanwhile.
pub fn fork_at_rest(fork: impl FnOnce() -> libc::pid_t) -> Option<libc::pid_t> {
    FORKS.fetch_add(1, SeqCst);
    let child = is_all_at_rest().then(fork);
    FORKS.fetch_sub(1, SeqCst);
    child
}

/// Comes before each [`fork_at_rest`]. The caller must hold no lock of ours, and be ready for a cut.
pub fn await_rest() {
    while !is_all_at_rest() {
        IS_REST_WANTED.store(true, SeqCst);
        sleep(LOOK_EVERY);
    }
}

fn await_forks() {
    while FORKS.load(SeqCst) != 0 {
        sleep(LOOK_EVERY);
    }
}

/// A forked child has none of our threads, nor one that is borrowing numbers.
pub fn begin_in_child() {
    PROCESS.store(0, SeqCst);
    TURNS.iter().chain([&LOANS_BEGUN, &LOANS_ENDED, &FORKS]).for_each(|it| it.store(0, SeqCst));
}

fn sleep(time: Duration) {
    // A signal may end it early, and the caller looks again.
    let _ = rustix::thread::nanosleep(&time.try_into().expect("it is short"));
}

pub(crate) fn begin_new_life() {
    // It was by another clock.
    REST_DUE.try_lock().into_iter().for_each(|mut due| *due = None);
    PROCESS.update(SeqCst, SeqCst, |pid| if pid == 0 { 0 } else { own_pid() });
}

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

fn has_our_threads() -> bool {
    PROCESS.load(SeqCst) == own_pid()
}

/// Spares the program a wait when it next names `fd`.
pub fn note_given(fd: RawFd) {
    GIVEN.get(fd as usize).filter(|_| has_our_threads()).inspect(|it| it.store(true, SeqCst));
}

/// Comes before the program closes `fd`.
pub fn note_closing(fd: RawFd) {
    // A child of `vfork` shares the list, and not the descriptors.
    GIVEN.get(fd as usize).filter(|_| has_our_threads()).inspect(|it| it.store(false, SeqCst));
}

/// For a thread of the program's, whose `work` takes free numbers for a moment.
pub fn borrowing_numbers<T>(work: impl FnOnce() -> T) -> T {
    let _shield = crate::CriticalSection::raise();
    LOANS_BEGUN.fetch_add(1, SeqCst);
    await_forks();
    let result = work();
    LOANS_ENDED.fetch_add(1, SeqCst);
    result
}

/// Whether `fd` is closed as far as the program knows, in a process whose other threads may take it at any moment.
pub fn is_unclaimed(fd: RawFd) -> bool {
    let is_given = GIVEN.get(fd as usize).is_some_and(|it| it.load(SeqCst));
    if is_given || fd < 0 || !has_our_threads() || crate::CriticalSection::is_raised() {
        return false;
    }
    let turns = || TURNS.each_ref().map(|turn| turn.load(SeqCst));
    while !crate::private::is_ours(fd) {
        let (before, loans) = (turns(), LOANS_ENDED.load(SeqCst));
        // SAFETY: the call takes no pointer, and changes nothing.
        let flags = unsafe { bare(libc::SYS_fcntl, [fd as usize, libc::F_GETFD as usize]) };
        let is_at_rest = before.iter().all(|turn| turn.is_multiple_of(2))
            && (before, loans) == (turns(), LOANS_BEGUN.load(SeqCst));
        if flags <= 0 || is_at_rest {
            (flags > 0).then(|| note_given(fd));
            return flags < 0;
        }
        IS_REST_WANTED.store(true, SeqCst);
        sleep(LOOK_EVERY);
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::AsRawFd;

    /// The tests share the statics.
    static TURN: std::sync::Mutex<()> = std::sync::Mutex::new(());

    #[test]
    fn no_child_is_forked_while_one_of_our_threads_works() {
        let _turn = TURN.lock();
        OurThread::Checkpointer.work();
        assert_eq!(fork_at_rest(|| 7), None);
        OurThread::Checkpointer.rest();
        assert_eq!(borrowing_numbers(|| fork_at_rest(|| 7)), None);
        assert_eq!(fork_at_rest(|| 7), Some(7));
    }

    #[test]
    fn a_fork_waits_neither_for_the_end_of_a_long_task_nor_for_a_sync() {
        let _turn = TURN.lock();
        OurThread::Checkpointer.work();
        let forking = std::thread::spawn(|| {
            // This is not the thread that works.
            assert_eq!(resting(|| fork_at_rest(|| 7)), None);
            while fork_at_rest(|| 7).is_none() {
                await_rest();
            }
        });
        while !forking.is_finished() {
            give_way(|| assert!(!is_all_at_rest()));
        }
        forking.join().unwrap();
        assert_eq!([resting(|| fork_at_rest(|| 7)), fork_at_rest(|| 7)], [Some(7), None]);
        OurThread::Checkpointer.rest();
    }

    #[test]
    fn a_descriptor_is_proved_once_and_a_childs_close_does_not_undo_that() {
        let _turn = TURN.lock();
        let file = std::fs::File::open("/dev/null").unwrap();
        let is_known = || GIVEN[file.as_raw_fd() as usize].load(SeqCst);
        OurThread::Checkpointer.work();
        OurThread::Checkpointer.rest();
        assert!(!is_unclaimed(file.as_raw_fd()) && is_known());
        // As a child of `vfork` sees it.
        PROCESS.store(own_pid() + 1, SeqCst);
        note_closing(file.as_raw_fd());
        assert!(is_known());
    }
}
