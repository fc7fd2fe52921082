//! Keeps a thread of the agent from changing files after its lease, even if it is frozen between a check and a call.
//!
//! The work runs on a thread of its own, with a timer for the end of the lease. The kernel delivers the signal before
//! the thread runs another instruction. If the lease has been renewed, as it has when a call was merely slow, the work
//! goes on. Otherwise the handler cannot wait for ever, as a rank's does, since the thread holds locks that the next
//! restore needs. So it *fences* the thread with a seccomp filter, under which every change fails, and the work ends
//! with that error.
//!
//! That is why a rollback on the same machine need not end a frozen agent: it has no call in flight, and will make none.

use super::gate_pass::GatePass;
use crate::page::now_ns;
use rustix::time::{ClockId, Timespec};
use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_long};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::ScopedJoinHandle;

/// How long the handler waits for a late renewal. The thread may hold a lock that the renewal needs, such as the
/// allocator's, so this is well below the silence after which a node is given up.
const PATIENCE_NAPS: u32 = 400;
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };
const SECOND_NS: u64 = 1_000_000_000;

/// The lease of one incarnation, in a form that a signal handler can read.
#[derive(Default)]
pub(super) struct Lease {
    /// By `CLOCK_BOOTTIME`.
    pub end_ns: AtomicU64,
    pub is_superseded: AtomicBool,
}

impl Lease {
    pub(super) fn is_valid(&self) -> bool {
        self.end_ns.load(SeqCst) > now_ns(ClockId::Boottime)
    }
}

thread_local! {
    /// Only while the thread's timer exists.
    static TIMED: Cell<Option<(*const Lease, c_int)>> = const { Cell::new(None) };
    static IS_FENCED: Cell<bool> = const { Cell::new(false) };
    static PASS: RefCell<Option<GatePass>> = const { RefCell::new(None) };
}

/// Runs `work`, which has to call [`check`] before its first change. After an error it may have done any part.
pub(super) fn run<T: Send>(lease: &Arc<Lease>, work: impl FnOnce() -> T + Send) -> io::Result<T> {
    run_inside(lease, None, work)
}

/// Likewise for work on the job's files, which has to call [`enter_gates`] too. The gates are left by the calling
/// thread, since one that has been fenced could not give its tickets back.
pub(super) fn run_inside<T: Send>(
    lease: &Arc<Lease>,
    mut pass: Option<GatePass>,
    work: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    let mut work = Some(work);
    // Nothing is done without a thread and a timer, which the user's other processes may soon give back.
    for _ in 0..PATIENCE_NAPS {
        let timed = || {
            let _timer = Timer::start(lease)?;
            PASS.set(pass.take());
            let result = work.take().expect("it is run once")();
            pass = PASS.take();
            // It may have ignored an error, or have taken it to mean something else.
            Some(if IS_FENCED.get() { Err(failure(Unleased::Fenced)) } else { Ok(result) })
        };
        let finished = std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name("under-lease".into()).spawn_scoped(scope, timed);
            thread.ok()?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        match finished {
            Some(result) => return result,
            None => _ = rustix::thread::nanosleep(&NAP),
        }
    }
    Err(failure(Unleased::NoTimer))
}

/// For a thread inside [`run`]: has `each` called on up to `count` new threads, and waits for them. It does nothing
/// meanwhile, so it needs neither its timer nor its gates. It has to call [`enter_gates`] afterwards.
pub(super) fn wait_for_threads(count: usize, each: impl Fn() -> io::Result<()> + Sync) -> io::Result<()> {
    check(|| {
        leave_gates();
        std::thread::scope(|scope| {
            let start = |_| std::thread::Builder::new().spawn_scoped(scope, &each).ok();
            let join =
                |it: ScopedJoinHandle<_>| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            Vec::from_iter((0..count).filter_map(start)).into_iter().map(join).fold(Ok(()), Result::and)
        })
    })
}

/// `is_leased` succeeds when the node has a lease, and may wait for one. From then on the thread is under its timer.
pub(super) fn check<E>(is_leased: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
    let Some((lease, timer)) = TIMED.get().filter(|_| !IS_FENCED.get()) else { return is_leased() };
    // To wait here is safe for however long, so an outage of the ledger fences nobody who gets this far.
    set(timer, 0);
    let result = is_leased();
    // Also after a failure, which some callers ignore. A lease that has ended makes the timer fire at once.
    // SAFETY: `run` holds the lease for as long as the timer exists.
    set(timer, unsafe { &*lease }.end_ns.load(SeqCst).max(1));
    result
}

/// Comes after each [`check`] that has succeeded.
pub(super) fn enter_gates() -> io::Result<()> {
    PASS.with_borrow_mut(|pass| pass.as_mut().map_or(Ok(()), GatePass::enter))
}

/// Comes before a wait for the lease, which must hold up no other node's rollback.
pub(super) fn leave_gates() {
    if !IS_FENCED.get() {
        PASS.with_borrow_mut(|pass| pass.iter_mut().for_each(GatePass::leave));
    }
}

#[derive(Debug, thiserror::Error)]
enum Unleased {
    #[error("this node lost its lease in the middle of a change")]
    Fenced(#[source] io::Error),
    #[error("this node has waited in vain for a thread and a timer; raise `ulimit -u` and `ulimit -i`")]
    NoTimer(#[source] io::Error),
}

/// Whether `error` says only that [`run`] has fenced its work.
pub(super) fn is_fencing(error: &io::Error) -> bool {
    matches!(error.get_ref().and_then(|it| it.downcast_ref()), Some(Unleased::Fenced(_)))
}

/// Whether `error` is a disk's own, and not that of a call which a fenced thread has tried to make.
pub(super) fn is_real_failure(error: &io::Error) -> bool {
    let is_refusal = |it: &(dyn std::error::Error + 'static)| {
        it.downcast_ref().and_then(io::Error::raw_os_error) == Some(libc::ETIMEDOUT)
    };
    cutline_protocol::is_io_failure(error) && !cutline_protocol::causes(error).any(is_refusal)
}

/// It counts as a failure of the disk, which is cured by one more restore.
fn failure(kind: fn(io::Error) -> Unleased) -> io::Error {
    io::Error::other(kind(io::Error::from_raw_os_error(libc::ETIMEDOUT)))
}

struct Timer(c_int);

impl Timer {
    /// None if the kernel has no timer left for this user.
    fn start(lease: &Lease) -> Option<Self> {
        let mut id: c_int = 0;
        // SAFETY: all zeros are valid for these structures, which the calls only read, and the handler is fit to be one.
        let is_made = unsafe {
            let (mut action, mut event, mut only): (libc::sigaction, libc::sigevent, libc::sigset_t) =
                std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (on_timer as *const () as usize, libc::SA_RESTART);
            (event.sigev_signo, event.sigev_notify) = (libc::SIGRTMAX(), libc::SIGEV_THREAD_ID);
            event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
            libc::sigaddset(&mut only, event.sigev_signo);
            libc::sigaction(event.sigev_signo, &action, std::ptr::null_mut()) == 0
                && libc::pthread_sigmask(libc::SIG_UNBLOCK, &only, std::ptr::null_mut()) == 0
                && libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &event, &mut id) == 0
        };
        TIMED.set(is_made.then_some((lease, id)));
        is_made.then(|| Self(id))
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer is ours.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
        TIMED.set(None);
    }
}

/// An `end_ns` of 0 stops the timer.
fn set(timer: c_int, end_ns: u64) {
    let setting = [0, 0, end_ns / SECOND_NS, end_ns % SECOND_NS];
    // SAFETY: the kernel reads an `itimerspec`. It cannot fail for a timer that exists.
    unsafe { libc::syscall(libc::SYS_timer_settime, timer, libc::TIMER_ABSTIME, setting.as_ptr(), 0_usize) };
}

extern "C" fn on_timer(_: c_int) {
    let Some((lease, timer)) = TIMED.get() else { return };
    // SAFETY: `run` holds the lease for as long as the timer exists, and each thread has its own `errno`.
    let (lease, errno) = unsafe { (&*lease, *libc::__errno_location()) };
    let may_be_renewed = |_: &u32| !lease.is_valid() && !lease.is_superseded.load(SeqCst);
    (0..PATIENCE_NAPS).take_while(may_be_renewed).for_each(|_| _ = rustix::thread::nanosleep(&NAP));
    match lease.is_valid() {
        // If the lease ends before this returns, the signal is pending by then, and comes again.
        true => set(timer, lease.end_ns.load(SeqCst).max(1)),
        false => fence(),
    }
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}

/// What a fenced thread needs in order to let go of what it holds, and to end. Whatever else it calls fails.
const ALLOWED: [c_long; 22] = [
    libc::SYS_rt_sigreturn,
    libc::SYS_rt_sigprocmask,
    libc::SYS_sigaltstack,
    libc::SYS_close,
    libc::SYS_fcntl,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_nanosleep,
    libc::SYS_clock_nanosleep,
    libc::SYS_clock_gettime,
    libc::SYS_restart_syscall,
    libc::SYS_getrandom,
    libc::SYS_gettid,
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_mprotect,
    libc::SYS_madvise,
    libc::SYS_munmap,
    libc::SYS_timer_delete,
    libc::SYS_exit,
    libc::SYS_exit_group,
];

/// Affects the calling thread alone, and cannot be undone.
fn fence() {
    let step = |code: u32, jt: usize, k: u32| libc::sock_filter { code: code as u16, jt: jt as u8, jf: 0, k };
    let mut filter = [step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW); ALLOWED.len() + 3];
    // The call's number is the first word of what a filter is given.
    filter[0] = step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0);
    for (index, number) in ALLOWED.into_iter().enumerate() {
        filter[1 + index] = step(libc::BPF_JMP | libc::BPF_JEQ, ALLOWED.len() - index, number as u32);
    }
    filter[ALLOWED.len() + 1] = step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ETIMEDOUT as u32);
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    IS_FENCED.set(true);
    // SAFETY: the kernel only reads the program, and the other calls are safe in a handler.
    unsafe {
        if libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize) != 0
            || libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &program) != 0
        {
            let words = "cutline: this node lost its lease in the middle of changing the job's files, and ends, since \
                         the kernel has no seccomp filters with which to stop that; start it again\n";
            libc::write(libc::STDERR_FILENO, words.as_ptr().cast(), words.len());
            libc::raise(libc::SIGKILL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a lease that is about to end, lets `meanwhile` act on it, and makes a directory once it has ended.
    fn make_directory_late(meanwhile: impl Fn(&Lease) + Sync) -> (bool, bool) {
        let (directory, lease) = (tempfile::tempdir().unwrap(), Arc::new(Lease::default()));
        let (path, end_ns) = (directory.path().join("late"), now_ns(ClockId::Boottime) + 50_000_000);
        lease.end_ns.store(end_ns, SeqCst);
        let result = std::thread::scope(|scope| {
            scope.spawn(|| meanwhile(&lease));
            run(&lease, || {
                check(|| io::Result::Ok(())).unwrap();
                while now_ns(ClockId::Boottime) < end_ns + 150_000_000 {
                    std::thread::sleep(std::time::Duration::from_millis(10));
                }
                // Not even work that ignores its errors may pass for done.
                let _ = std::fs::create_dir(&path);
            })
        });
        (result.is_ok(), path.exists())
    }

    #[test]
    fn a_change_after_the_end_of_the_lease_fails() {
        assert_eq!(make_directory_late(|lease| lease.is_superseded.store(true, SeqCst)), (false, false));
        assert_eq!(make_directory_late(|_| ()), (false, false));
        assert!(cutline_protocol::is_io_failure(&failure(Unleased::Fenced)));
    }

    /// Makes these calls fail as they do at a limit, in this thread and in those that it starts.
    fn deny(calls: &[c_long]) {
        let step = |code: u32, jf: u8, k: u32| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut filter = vec![step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
        for &call in calls {
            filter.push(step(libc::BPF_JMP | libc::BPF_JEQ, 1, call as u32));
            filter.push(step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32));
        }
        filter.push(step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        // SAFETY: the kernel only reads the program.
        unsafe {
            assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize), 0);
            assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &program), 0);
        }
    }

    #[test]
    fn no_work_is_done_without_a_timer_or_a_thread() {
        let denials: [&[c_long]; 2] = [&[libc::SYS_timer_create], &[libc::SYS_clone, libc::SYS_clone3]];
        let attempt = |calls| {
            std::thread::spawn(move || {
                deny(calls);
                let mut is_done = false;
                (run(&Arc::default(), || is_done = true).map_err(|it| it.to_string()), is_done)
            })
        };
        for thread in denials.map(attempt) {
            let (result, is_done) = thread.join().unwrap();
            assert!(!is_done && result.unwrap_err().contains("ulimit"));
        }
    }

    #[test]
    fn slow_work_goes_on_under_a_renewed_lease() {
        assert_eq!(make_directory_late(|lease| lease.end_ns.store(u64::MAX, SeqCst)), (true, true));
    }
}
