//! The ids of the process and its threads, which the program keeps although a restore brings new ones.
//!
//! The C library writes a thread's id into every recursive or error-checking lock that it takes, so changing
//! it would make a thread a stranger to its own locks. The old ids stay, and are translated on their way to
//! the kernel. A new thread that the kernel gives one of them goes by an alias.

use super::usage::Spent;
use super::{deadlines, detours, original};
use cutline_guest::detour::{self, DetourError, c_result};
use cutline_guest::{Shield, identity};
use libc::{c_long, pid_t, pthread_t, sigval};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

/// The kernel's ids end at 2^22, and a lock has room for 30 bits.
static NEXT_ALIAS: AtomicI32 = AtomicI32::new(1 << 23);
/// Where in a `pthread_t` the C library keeps the id.
static ID_OFFSET: AtomicUsize = AtomicUsize::new(0);
/// By the id that the program knows. Holds the threads of the last image, and those with aliases.
static RENUMBERED: Mutex<BTreeMap<pid_t, Renumbered>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub(crate) struct Renumbered {
    pub(crate) real: pid_t,
    pub(crate) spent_before: Spent,
}

pub(super) fn install() -> Result<(), DetourError> {
    // SAFETY: neither call has any effect. The second looks the original up now, as the keeper will need it
    // at times when a parked thread may hold the loader's lock.
    unsafe {
        let address = crate::threads::thread::id_address().unwrap_or(0);
        ID_OFFSET.store(address.saturating_sub(libc::pthread_self() as usize), SeqCst);
        syscall(libc::SYS_getppid, 0, 0, 0, 0, 0, 0);
    }
    detours!(kill, sigqueue, sched_getaffinity, sched_setaffinity)?;
    detours!(sched_getparam, sched_setparam, sched_getscheduler, sched_setscheduler)
}

/// `None` until the first restore, and in a child of the rank.
fn with_table<T>(work: impl FnOnce(&mut BTreeMap<pid_t, Renumbered>) -> T) -> Option<T> {
    let _shield = Shield::raise();
    identity::is_restored().then(|| work(&mut RENUMBERED.lock().unwrap_or_else(PoisonError::into_inner)))
}

pub(crate) fn forget_threads() {
    with_table(BTreeMap::clear);
}

/// For a thread that has just been restored.
pub(crate) fn renumber_this_thread(spent_before: Spent) {
    with_table(|table| table.insert(gettid(), Renumbered { real: real_thread_id(), spent_before }));
}

/// For a thread that may have just been started, and if so holds no lock yet.
pub(crate) fn avoid_taken_id() {
    with_table(|table| {
        if table.get(&gettid()).is_some_and(|holder| holder.real != real_thread_id()) {
            let alias = NEXT_ALIAS.fetch_add(1, SeqCst);
            table.insert(alias, Renumbered { real: real_thread_id(), spent_before: Spent::default() });
            // SAFETY: this thread's own descriptor.
            unsafe { known_id(libc::pthread_self()).store(alias, SeqCst) };
            super::pthread::watch_for_exit();
        }
    });
}

/// The answer holds only as long as the caller keeps a shield up.
pub(crate) fn look_up(known: pid_t) -> Renumbered {
    let found = with_table(|table| table.get(&known).copied()).flatten();
    found.unwrap_or(Renumbered { real: identity::real_pid(known), spent_before: Spent::default() })
}

/// # Safety
/// The thread must not have been joined.
pub(super) unsafe fn known_id<'a>(thread: pthread_t) -> &'a AtomicI32 {
    // SAFETY: the kernel reported this offset, and clears the word itself when the thread ends.
    unsafe { AtomicI32::from_ptr((thread as usize + ID_OFFSET.load(SeqCst)) as _) }
}

pub(super) fn real_thread_id() -> pid_t {
    rustix::thread::gettid().as_raw_pid()
}

pub extern "C" fn getpid() -> pid_t {
    identity::known_pid()
}

pub extern "C" fn gettid() -> pid_t {
    let _shield = Shield::raise();
    if identity::is_restored() {
        // SAFETY: this thread's own descriptor.
        unsafe { known_id(libc::pthread_self()).load(SeqCst) }
    } else {
        real_thread_id()
    }
}

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> c_long {
    // SAFETY: the program's own call, with its ids and its deadline translated.
    unsafe {
        let forward = |a: usize, b: usize, d: usize| original!(syscall(number, a, b, c, d, e, f) -> c_long);
        match number {
            libc::SYS_getpid => getpid().into(),
            libc::SYS_gettid => gettid().into(),
            libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => {
                let _shield = Shield::raise();
                forward(identity::real_pid(a as pid_t) as usize, look_up(b as pid_t).real as usize, d)
            }
            libc::SYS_tkill | libc::SYS_sched_getaffinity | libc::SYS_sched_setaffinity => {
                let _shield = Shield::raise();
                forward(look_up(a as pid_t).real as usize, b, d)
            }
            libc::SYS_futex if d != 0 && b as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT_BITSET => {
                let is_real_time = b as i32 & libc::FUTEX_CLOCK_REALTIME != 0;
                let clock = if is_real_time { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC };
                deadlines::until_unless_handled(clock, d as _, |deadline| forward(a, b, deadline as usize))
            }
            _ => forward(a, b, d),
        }
    }
}

/// Makes a call whose first argument is a thread's id.
pub(super) unsafe fn about_thread(number: c_long, known: pid_t, b: usize, c: usize) -> isize {
    let _shield = Shield::raise();
    // SAFETY: the caller's arguments.
    unsafe { detour::syscall(number, [look_up(known).real as usize, b, c]) }
}

pub(super) unsafe fn affinity_of(known: pid_t, set_bytes: usize, set: *mut u8) -> isize {
    // SAFETY: the caller's buffer, of which the kernel fills only the start.
    unsafe {
        let filled = about_thread(libc::SYS_sched_getaffinity, known, set_bytes, set as usize);
        if let Ok(filled) = usize::try_from(filled) {
            set.add(filled).write_bytes(0, set_bytes - filled);
        }
        filled.min(0)
    }
}

unsafe extern "C" fn kill(process: pid_t, signal: i32) -> i32 {
    // SAFETY: the program's own call.
    c_result(unsafe {
        let _shield = Shield::raise();
        detour::syscall(libc::SYS_kill, [identity::real_pid(process) as usize, signal as usize])
    }) as i32
}

unsafe extern "C" fn sigqueue(process: pid_t, signal: i32, value: sigval) -> i32 {
    let mut info = [0_i32; 32];
    let (value, user) = (value.sival_ptr as usize, rustix::process::getuid().as_raw());
    info[..8].copy_from_slice(&[
        signal,
        0,
        libc::SI_QUEUE,
        0,
        getpid(),
        user as i32,
        value as i32,
        (value >> 32) as i32,
    ]);
    // SAFETY: that is the layout of `siginfo_t` for a queued signal.
    c_result(unsafe {
        let _shield = Shield::raise();
        let arguments = [identity::real_pid(process) as usize, signal as usize, info.as_ptr() as usize];
        detour::syscall(libc::SYS_rt_sigqueueinfo, arguments)
    }) as i32
}

unsafe extern "C" fn sched_getaffinity(thread: pid_t, set_bytes: usize, set: *mut u8) -> i32 {
    // SAFETY: the program's own call.
    c_result(unsafe { affinity_of(thread, set_bytes, set) }) as i32
}

macro_rules! calls_about_a_thread {
    ($($name:ident = $number:ident;)+) => {$(
        unsafe extern "C" fn $name(thread: pid_t, second: usize, third: usize) -> i32 {
            // SAFETY: the program's own call. The kernel ignores arguments that the call does not have.
            c_result(unsafe { about_thread(libc::$number, thread, second, third) }) as i32
        }
    )+};
}

calls_about_a_thread! {
    sched_setaffinity = SYS_sched_setaffinity;
    sched_getparam = SYS_sched_getparam;
    sched_setparam = SYS_sched_setparam;
    sched_getscheduler = SYS_sched_getscheduler;
    sched_setscheduler = SYS_sched_setscheduler;
}
