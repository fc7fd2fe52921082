//! The system calls that name a process or a thread. With an id from an earlier life they would fail, or
//! strike a stranger. Each is made behind a shield, so that no restore comes between translation and call.

use super::ids::{getpid, gettid, look_up};
use super::{deadlines, detours, original};
use cutline_guest::detour::{self, DetourError, c_result};
use cutline_guest::{Shield, identity};
use libc::{c_long, pid_t, sigval};

pub(super) fn install() -> Result<(), DetourError> {
    // SAFETY: the call has no effect. It looks the original up now, as the keeper will need it at times
    // when a parked thread may hold the loader's lock.
    unsafe { syscall(libc::SYS_getuid, 0, 0, 0, 0, 0, 0) };
    detours!(
        kill,
        tgkill,
        sigqueue,
        getpgid,
        getpgrp,
        setpgid,
        getsid,
        setsid,
        prlimit,
        getpriority,
        setpriority
    )?;
    detours!(sched_getaffinity, sched_setaffinity)?;
    detours!(sched_getparam, sched_setparam, sched_getscheduler, sched_setscheduler)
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
            libc::SYS_getppid => identity::known_parent().into(),
            libc::SYS_gettid => gettid().into(),
            libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => {
                let _shield = Shield::raise();
                forward(identity::real_pid(a as pid_t) as usize, look_up(b as pid_t).real as usize, d)
            }
            libc::SYS_pidfd_open => {
                let _shield = Shield::raise();
                forward(identity::real_pid(a as pid_t) as usize, b, d)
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
pub(super) unsafe fn about_thread(number: c_long, known: pid_t, [b, c, d]: [usize; 3]) -> isize {
    let _shield = Shield::raise();
    // SAFETY: the caller's arguments.
    unsafe { detour::syscall(number, [look_up(known).real as usize, b, c, d]) }
}

/// Leaves threads' ids alone, since another process may bear one of them by now.
unsafe fn about_process(number: c_long, known: pid_t, [b, c, d]: [usize; 3]) -> isize {
    let _shield = Shield::raise();
    // A negative id names a group by its leader.
    let real = if known < -1 {
        identity::real_pid(known.wrapping_neg()).wrapping_neg()
    } else {
        identity::real_pid(known)
    };
    // SAFETY: the caller's arguments.
    unsafe { detour::syscall(number, [real as usize, b, c, d]) }
}

/// For a call whose result is the leader of a group or a session.
unsafe fn about_leader(number: c_long, known: pid_t, arguments: [usize; 3]) -> isize {
    let _shield = Shield::raise();
    // SAFETY: the caller's arguments.
    let leader = unsafe { about_process(number, known, arguments) };
    if leader == rustix::process::getpid().as_raw_pid() as isize { getpid() as isize } else { leader }
}

extern "C" fn getpgrp() -> pid_t {
    // SAFETY: the call touches no memory.
    unsafe { getpgid(0, 0, 0, 0) }
}

macro_rules! plain_calls {
    ($($name:ident = $about:ident($number:ident);)+) => {$(
        unsafe extern "C" fn $name(known: pid_t, b: usize, c: usize, d: usize) -> i32 {
            // SAFETY: the program's own call. The kernel ignores arguments that the call does not have.
            c_result(unsafe { $about(libc::$number, known, [b, c, d]) }) as i32
        }
    )+};
}

plain_calls! {
    kill = about_process(SYS_kill);
    getpgid = about_leader(SYS_getpgid);
    setpgid = about_process(SYS_setpgid);
    getsid = about_leader(SYS_getsid);
    setsid = about_leader(SYS_setsid);
    prlimit = about_process(SYS_prlimit64);
    sched_setaffinity = about_thread(SYS_sched_setaffinity);
    sched_getparam = about_thread(SYS_sched_getparam);
    sched_setparam = about_thread(SYS_sched_setparam);
    sched_getscheduler = about_thread(SYS_sched_getscheduler);
    sched_setscheduler = about_thread(SYS_sched_setscheduler);
}

pub(super) unsafe fn affinity_of(known: pid_t, set_bytes: usize, set: *mut u8) -> isize {
    // SAFETY: the caller's buffer, of which the kernel fills only the start.
    unsafe {
        let filled = about_thread(libc::SYS_sched_getaffinity, known, [set_bytes, set as usize, 0]);
        if let Ok(filled) = usize::try_from(filled) {
            set.add(filled).write_bytes(0, set_bytes - filled);
        }
        filled.min(0)
    }
}

unsafe extern "C" fn sched_getaffinity(thread: pid_t, set_bytes: usize, set: *mut u8) -> i32 {
    // SAFETY: the program's own call.
    c_result(unsafe { affinity_of(thread, set_bytes, set) }) as i32
}

extern "C" fn tgkill(process: usize, thread: usize, signal: usize) -> i32 {
    // SAFETY: sending a signal touches no memory.
    unsafe { syscall(libc::SYS_tgkill, process, thread, signal, 0, 0, 0) as i32 }
}

/// The words of a `siginfo_t` for a signal that the program queues.
pub(super) fn queued(signal: i32, value: sigval) -> [i32; 32] {
    let (value, user) = (value.sival_ptr as usize, rustix::process::getuid().as_raw() as i32);
    let fields = [signal, 0, libc::SI_QUEUE, 0, getpid(), user, value as i32, (value >> 32) as i32];
    std::array::from_fn(|index| fields.get(index).copied().unwrap_or(0))
}

extern "C" fn sigqueue(process: pid_t, signal: i32, value: sigval) -> i32 {
    let info = queued(signal, value);
    // SAFETY: the kernel only reads `info`.
    c_result(unsafe {
        about_process(libc::SYS_rt_sigqueueinfo, process, [signal as usize, info.as_ptr() as usize, 0])
    }) as i32
}

fn about_priority(number: c_long, kind: u32, who: pid_t, niceness: i32) -> isize {
    let _shield = Shield::raise();
    let who = if kind == libc::PRIO_PROCESS { look_up(who).real } else { who };
    // SAFETY: neither call touches memory.
    unsafe { detour::syscall(number, [kind as usize, who as usize, niceness as usize]) }
}

extern "C" fn getpriority(kind: u32, who: pid_t) -> i32 {
    match c_result(about_priority(libc::SYS_getpriority, kind, who, 0)) as i32 {
        -1 => -1,
        // The kernel's way of keeping the answer positive.
        inverted => 20 - inverted,
    }
}

extern "C" fn setpriority(kind: u32, who: pid_t, niceness: i32) -> i32 {
    c_result(about_priority(libc::SYS_setpriority, kind, who, niceness)) as i32
}
