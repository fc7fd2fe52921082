//! More threads for the clone of a program that has several at work.
//!
//! Such a program writes faster than one core can copy, and all of its threads would wait for that core. So each of its cores
//! gets a *lane*. The first still runs the race, and hands stretches to the others, which therefore work in the same doses.

use crate::kernel::{self, File, call};
use crate::threads::bookmark::clone_onto;
use cutline_guest::background::{settle_on, sleep};
use rustix::fs::{Mode, OFlags, RawDir, openat};
use rustix::io::{self, Errno};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use rustix::thread::futex::{self, Flags};
use rustix::thread::{CpuSet, Pid, sched_getaffinity};
use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// Beside the first. Memory has no bandwidth for more.
const LANES_MAX: usize = 15;
const THREADS_MAX: usize = 256;
const STACK_BYTES: usize = 1 << 20;
/// A thread is at work if it has computed for this share of the time that the busiest has.
const BUSY_SHARE: usize = 4;

/// The states of a [`Lane`]. Only the first lane leaves `EMPTY`, and only the lane itself leaves the others.
const EMPTY: u32 = 0;
const FULL: u32 = 1;
const DISMISSED: u32 = 2;
const GONE: u32 = 3;

/// Saves all that it gets from [`Lane::take`].
type Work<'a> = &'a dyn Fn(&Lane) -> io::Result<()>;

pub(super) struct Lane<'a> {
    state: AtomicU32,
    /// The start of the stretch that is waiting for it.
    start: AtomicUsize,
    core: Option<usize>,
    work: Work<'a>,
}

pub(super) struct Lanes<'a>(&'a [Lane<'a>]);

impl Lane<'_> {
    /// The next stretch, if one is waiting.
    pub(super) fn take(&self) -> Option<usize> {
        let start = (self.state.load(SeqCst) == FULL).then(|| self.start.load(SeqCst))?;
        self.state.store(EMPTY, SeqCst);
        Some(start)
    }

    /// Returns when there may be one. False if no more will come.
    pub(super) fn wait(&self) -> bool {
        let _ = futex::wait(&self.state, Flags::PRIVATE, EMPTY, None);
        self.state.load(SeqCst) != DISMISSED
    }

    fn tell(&self, state: u32) {
        self.state.store(state, SeqCst);
        let _ = futex::wake(&self.state, Flags::PRIVATE, 1);
    }
}

impl Lanes<'_> {
    /// Runs `lead` while `work` runs on each of `cores`, and returns when all have ended. Any error ends the clone.
    pub(super) fn run(
        cores: &[usize],
        is_bound: bool,
        work: Work,
        lead: impl FnOnce(&Lanes) -> io::Result<()>,
    ) {
        let lanes: [Lane; LANES_MAX] = std::array::from_fn(|index| Lane {
            state: EMPTY.into(),
            start: 0.into(),
            core: cores.get(index).copied().filter(|_| is_bound),
            work,
        });
        // A machine that refuses a thread gets fewer.
        let count = lanes.iter().take(cores.len()).take_while(|lane| start(lane).is_ok()).count();
        exit_on_error(lead(&Lanes(&lanes[..count])));
        let await_state = |lane: &Lane, state| {
            while lane.state.load(SeqCst) != state {
                sleep(Duration::from_micros(100));
            }
        };
        for lane in &lanes[..count] {
            await_state(lane, EMPTY);
            lane.tell(DISMISSED);
        }
        lanes[..count].iter().for_each(|lane| await_state(lane, GONE));
    }

    pub(super) fn count(&self) -> usize {
        1 + self.0.len()
    }

    /// False if each has a stretch waiting for it already.
    pub(super) fn offer(&self, start: usize) -> bool {
        let Some(lane) = self.0.iter().find(|lane| lane.state.load(SeqCst) == EMPTY) else { return false };
        lane.start.store(start, SeqCst);
        lane.tell(FULL);
        true
    }
}

fn start(lane: &Lane) -> io::Result<()> {
    use libc::{CLONE_FILES, CLONE_FS, CLONE_SIGHAND, CLONE_THREAD, CLONE_VM};
    extern "C" fn run(lane: &Lane) -> ! {
        settle_on(lane.core);
        exit_on_error((lane.work)(lane));
        lane.state.store(GONE, SeqCst);
        loop {
            // SAFETY: this thread has nothing more to do.
            let _ = unsafe { call(libc::SYS_exit, [0]) };
        }
    }
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    let sharing = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    // SAFETY: the stack is fresh, and in none of the regions that are saved. The thread uses no thread-local storage, like all
    // of the clone, and `lane` lasts until it has said that it is gone.
    let id = unsafe {
        let stack = mmap_anonymous(std::ptr::null_mut(), STACK_BYTES, access, flags)? as usize;
        clone_onto(sharing as usize, stack + STACK_BYTES, 0, run as *const (), (&raw const *lane).cast())
    };
    if id < 0 { Err(Errno::from_raw_os_error(-id as i32)) } else { Ok(()) }
}

fn exit_on_error(outcome: io::Result<()>) {
    outcome.unwrap_or_else(|errno| kernel::exit(errno.raw_os_error()));
}

/// A core for each thread that is at work, but for the one on `first`. `tasks` is the program's folder of threads in `/proc`.
pub(super) fn other_cores(tasks: File, first: Option<usize>) -> ([usize; LANES_MAX], usize) {
    let (mut threads, mut room) = ([None; THREADS_MAX], [MaybeUninit::uninit(); 4096]);
    let mut entries = RawDir::new(&tasks, &mut room);
    for thread in &mut threads {
        let Some(Ok(entry)) = entries.next() else { break };
        *thread = Thread::read(&tasks, entry.file_name());
    }
    let most_ticks = threads.iter().flatten().map(|it| it.ticks).max().unwrap_or(0);
    let (mut cores, mut count, mut is_first_free) = ([0; LANES_MAX], 0, true);
    for thread in threads.iter().flatten().filter(|it| it.ticks * BUSY_SHARE >= most_ticks) {
        if first == Some(thread.core) && std::mem::take(&mut is_first_free) {
            continue;
        }
        // Threads that have just been woken may share a core for the moment.
        let allowed = sched_getaffinity(Some(thread.id)).unwrap_or_default();
        let is_free =
            |core: &usize| allowed.is_set(*core) && first != Some(*core) && !cores[..count].contains(core);
        if let Some(core) = (thread.core..CpuSet::MAX_CPU).chain(0..thread.core).find(is_free)
            && count < LANES_MAX
        {
            (cores[count], count) = (core, count + 1);
        }
    }
    (cores, count)
}

#[derive(Clone, Copy)]
struct Thread {
    id: Pid,
    /// Of computing.
    ticks: usize,
    core: usize,
}

impl Thread {
    fn read(tasks: &File, name: &CStr) -> Option<Self> {
        let open =
            |folder: &File, name| openat(folder, name, OFlags::CLOEXEC, Mode::empty()).map(kernel::own).ok();
        let (id, mut stat) = (Pid::from_raw(name.to_str().ok()?.parse().ok()?)?, [0; 1024]);
        let count = io::read(open(&open(tasks, name)?, c"stat")?, &mut stat).ok()?;
        let field = |number| kernel::stat_field(&stat[..count], number)?.parse().ok();
        Some(Self { id, ticks: field(14)?, core: field(39).filter(|&core| core < CpuSet::MAX_CPU)? })
    }
}
