//! Processor time, which the kernel counts from zero in each new process and the program must not.

use super::clocks::{self, SECOND_NS};
use super::ids;
use cutline_guest::CriticalSection;
use cutline_guest::detour::{Arguments, syscall};
use libc::{RUSAGE_CHILDREN, RUSAGE_SELF, RUSAGE_THREAD, rusage, timeval};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// `sysconf(_SC_CLK_TCK)` is 100 on x86-64, whatever the kernel's own rate.
const TICK_NS: i64 = SECOND_NS / 100;

#[derive(Clone, Copy, Default)]
pub(crate) struct Spent {
    pub(super) total_ns: i64,
    user_ns: i64,
    system_ns: i64,
}

/// What to add to the kernel's count. Without a lock, as a forked child may read it at any moment.
struct Before([AtomicI64; 3]);

static PROCESS: Before = Before([const { AtomicI64::new(0) }; 3]);
static CHILDREN: Before = Before([const { AtomicI64::new(0) }; 3]);

impl Before {
    fn get(&self) -> Spent {
        let [total_ns, user_ns, system_ns] = self.0.each_ref().map(|count| count.load(Relaxed));
        Spent { total_ns, user_ns, system_ns }
    }

    fn make_up(&self, now: Spent, then: Spent) {
        self.0[0].fetch_add(then.total_ns - now.total_ns, Relaxed);
        self.0[1].fetch_add(then.user_ns - now.user_ns, Relaxed);
        self.0[2].fetch_add(then.system_ns - now.system_ns, Relaxed);
    }
}

impl Spent {
    pub(crate) fn by(who: i32) -> Self {
        // SAFETY: all zeros are a valid `rusage`.
        let mut usage: rusage = unsafe { std::mem::zeroed() };
        // SAFETY: it is ours to fill in.
        unsafe { read(who, &mut usage) };
        let total_ns = match who {
            RUSAGE_SELF => clocks::now_ns(libc::CLOCK_PROCESS_CPUTIME_ID),
            RUSAGE_THREAD => clocks::now_ns(libc::CLOCK_THREAD_CPUTIME_ID),
            _ => 0,
        };
        Self { total_ns, user_ns: to_ns(usage.ru_utime), system_ns: to_ns(usage.ru_stime) }
    }
}

pub(crate) struct Usage {
    process: Spent,
    children: Spent,
}

impl Usage {
    pub(crate) fn note() -> Self {
        Self { process: Spent::by(RUSAGE_SELF), children: Spent::by(RUSAGE_CHILDREN) }
    }

    /// The time that restoring took is not the program's.
    pub(crate) fn put_back(&self) {
        PROCESS.make_up(Spent::by(RUSAGE_SELF), self.process);
        CHILDREN.make_up(Spent::by(RUSAGE_CHILDREN), self.children);
    }
}

/// A forked child starts from zero.
fn unless_child(before: &Before) -> Spent {
    if cutline_guest::identity::is_restored() { before.get() } else { Spent::default() }
}

pub(super) fn process_before() -> Spent {
    unless_child(&PROCESS)
}

pub(super) fn thread_before() -> Spent {
    ids::look_up(ids::gettid()).spent_before
}

fn to_ns(time: timeval) -> i64 {
    time.tv_sec * SECOND_NS + time.tv_usec * 1000
}

/// # Safety
/// The kernel must be free to fill in `usage`, if that is a usable address at all.
unsafe fn read(who: i32, usage: *mut rusage) -> isize {
    let _shield = CriticalSection::raise();
    // SAFETY: the caller's promise. After a success the address is a good one.
    let (result, usage) = match unsafe { syscall(libc::SYS_getrusage, [who as usize, usage as usize]) } {
        error @ ..0 => return error,
        // SAFETY: as above.
        result => (result, unsafe { &mut *usage }),
    };
    let before = match who {
        RUSAGE_SELF => process_before(),
        RUSAGE_THREAD => thread_before(),
        RUSAGE_CHILDREN => unless_child(&CHILDREN),
        _ => return result,
    };
    for (time, before_ns) in [(&mut usage.ru_utime, before.user_ns), (&mut usage.ru_stime, before.system_ns)]
    {
        let sum = clocks::from_ns(to_ns(*time) + before_ns);
        *time = timeval { tv_sec: sum.tv_sec, tv_usec: sum.tv_nsec / 1000 };
    }
    result
}

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn getrusage(_: libc::c_long, [who, usage, ..]: Arguments) -> isize {
    // SAFETY: the caller's promise.
    unsafe { read(who as i32, usage as _) }
}

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn times(_: libc::c_long, [ticks, ..]: Arguments) -> isize {
    // SAFETY: it is null or valid.
    if let Some(ticks) = unsafe { (ticks as *mut libc::tms).as_mut() } {
        let Usage { process, children } = Usage::note();
        *ticks = libc::tms {
            tms_utime: process.user_ns / TICK_NS,
            tms_stime: process.system_ns / TICK_NS,
            tms_cutime: children.user_ns / TICK_NS,
            tms_cstime: children.system_ns / TICK_NS,
        };
    }
    (clocks::now_ns(libc::CLOCK_MONOTONIC) / TICK_NS) as isize
}
