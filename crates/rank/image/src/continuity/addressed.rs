//! The system calls that name a process or a thread. With an id from an earlier life they would fail, or
//! reach another process. Each is made behind a shield, so that no restore comes between translation and call.
//!
//! # Safety
//! The arguments of each handler must be right for its call.

#![allow(clippy::missing_safety_doc, reason = "the module says it once")]

use super::group_signal::Share;
use super::ids::{getpid, gettid, look_up};
use super::other_trees::between_cuts;
use cutline_guest::detour::{Arguments, c_result, syscall};
use cutline_guest::{CriticalSection, identity};
use libc::{c_long, pid_t, sigval};
use std::sync::OnceLock;

/// `IOPRIO_WHO_PROCESS`
const IO_PRIORITY_OF_THREAD: u32 = 1;

/// All are called behind a shield, perhaps in a signal handler. All but the last deal in the kernel's ids.
pub struct Hooks {
    /// The program is about to send `SIGKILL`. The target is as the kernel's `kill` takes it.
    pub killing: fn(pid_t),
    /// The process that the agent has started for this rank.
    pub root: fn() -> pid_t,
    /// Whether a process has exited as far as the program can tell, and only stays to be saved.
    pub only_lingers: fn(pid_t) -> bool,
    /// Whether an id of the program's is that of a process which had ended before a restore.
    pub is_departed: fn(pid_t) -> bool,
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

pub fn install(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
}

pub(super) fn note_signal(target: pid_t, signal: i32) {
    if let Some(hooks) = HOOKS.get().filter(|_| signal == libc::SIGKILL) {
        let _shield = CriticalSection::raise();
        (hooks.killing)(target);
    }
}

fn is_departed(known: pid_t) -> bool {
    !matches!(known, -1 | 0) && HOOKS.get().is_some_and(|hooks| (hooks.is_departed)(known.wrapping_abs()))
}

/// A negative id names a group by its leader.
fn real_target(known: pid_t) -> pid_t {
    if known < -1 {
        identity::real_pid(known.wrapping_neg()).wrapping_neg()
    } else {
        identity::real_pid(known)
    }
}

/// `getpid`, `getppid` or `gettid`.
pub fn own_id(number: c_long, _: Arguments) -> isize {
    match number {
        libc::SYS_getpid => getpid() as isize,
        libc::SYS_getppid => identity::known_parent() as isize,
        _ => gettid() as isize,
    }
}

/// For a call whose first argument is a thread's id.
pub unsafe fn about_thread(number: c_long, mut arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    arguments[0] = look_up(arguments[0] as pid_t).real as usize;
    (number == libc::SYS_tkill).then(|| note_signal(arguments[0] as pid_t, arguments[1] as i32));
    // SAFETY: the caller's arguments.
    unsafe { syscall(number, arguments) }
}

/// For a call whose first argument is a process's id. It leaves threads' ids alone, since another process may bear
/// one of them by now.
pub unsafe fn about_process(number: c_long, mut arguments: Arguments) -> isize {
    let (_shield, known) = (CriticalSection::raise(), arguments[0] as pid_t);
    if is_departed(known) {
        return -libc::ESRCH as isize;
    }
    arguments[0] = real_target(known) as usize;
    match number {
        libc::SYS_rt_sigqueueinfo => note_signal(arguments[0] as pid_t, arguments[1] as i32),
        libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => {
            note_signal(arguments[0] as pid_t, arguments[2] as i32)
        }
        _ => {}
    }
    // SAFETY: the caller's arguments.
    unsafe { syscall(number, arguments) }
}

/// `kill`, which must not reach the agent or other ranks through the process group.
pub unsafe fn send_signal(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the caller's arguments.
    between_cuts(arguments[1] as i32, || sole_target(arguments), || unsafe { kill(number, arguments) })
}

/// `rt_sigqueueinfo`.
pub unsafe fn queue_signal(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the caller's arguments.
    between_cuts(
        arguments[1] as i32,
        || sole_target(arguments),
        || unsafe { about_process(number, arguments) },
    )
}

fn sole_target([known, ..]: Arguments) -> Option<pid_t> {
    Some(real_target(known as pid_t)).filter(|real| *real > 0)
}

unsafe fn kill(number: c_long, arguments: Arguments) -> isize {
    let (_shield, known, signal) = (CriticalSection::raise(), arguments[0] as pid_t, arguments[1] as u32);
    let (target, hooks) = (real_target(known), HOOKS.get());
    if target > 0 && (is_departed(known) || hooks.is_some_and(|hooks| (hooks.only_lingers)(target))) {
        return -libc::ESRCH as isize;
    }
    super::notice::note_sender(signal as i32);
    let root = hooks.map(|hooks| (hooks.root)());
    let is_for_a_group = (target == 0 || target < -1) && signal <= 64;
    let share = is_for_a_group.then(|| Share::of(target.wrapping_neg(), root)).flatten();
    note_signal(share.as_ref().map_or(target, |it| -it.group), signal as i32);
    if let Some(share) = share {
        share.signal(signal as usize);
        return 0;
    }
    // SAFETY: the caller's arguments.
    unsafe { about_process(number, arguments) }
}

/// `pidfd_send_signal`.
pub unsafe fn send_by_handle(number: c_long, arguments: Arguments) -> isize {
    let target = || {
        let about =
            std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", arguments[0] as i32)).ok()?;
        about.lines().find_map(|line| line.strip_prefix("Pid:\t")?.parse().ok()).filter(|pid| *pid > 0)
    };
    between_cuts(arguments[1] as i32, target, || {
        let _shield = CriticalSection::raise();
        if arguments[1] as i32 == libc::SIGKILL {
            target().inspect(|pid| note_signal(*pid, libc::SIGKILL));
        }
        // SAFETY: the caller's arguments.
        unsafe { syscall(number, arguments) }
    })
}

/// For a call whose first arguments are the ids of a process and of one of its threads.
pub unsafe fn about_thread_of_process(number: c_long, mut arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    arguments[1] = look_up(arguments[1] as pid_t).real as usize;
    // SAFETY: the caller's arguments.
    unsafe { about_process(number, arguments) }
}

/// For a call whose first arguments are the ids of a process and of a group.
pub unsafe fn about_group(number: c_long, mut arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    arguments[1] = identity::real_pid(arguments[1] as pid_t) as usize;
    // SAFETY: the caller's arguments.
    unsafe { about_process(number, arguments) }
}

/// For a call whose result is the leader of a group or a session.
pub unsafe fn about_leader(number: c_long, arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    // SAFETY: the caller's arguments. The calls that have none ignore the first.
    let leader = unsafe { about_process(number, arguments) };
    identity::known_pid_of(leader as pid_t) as isize
}

/// For the calls about priorities, whose first argument says whether the second is a thread's id.
pub unsafe fn about_priority(number: c_long, mut arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    let is_about_io = matches!(number, libc::SYS_ioprio_get | libc::SYS_ioprio_set);
    if arguments[0] as u32 == if is_about_io { IO_PRIORITY_OF_THREAD } else { libc::PRIO_PROCESS } {
        arguments[1] = look_up(arguments[1] as pid_t).real as usize;
    }
    // SAFETY: the caller's arguments.
    unsafe { syscall(number, arguments) }
}

/// The words of a `siginfo_t` for a signal that the program queues.
pub(super) fn queued(signal: i32, value: sigval) -> [i32; 32] {
    let (value, user) = (value.sival_ptr as usize, rustix::process::getuid().as_raw() as i32);
    let fields = [signal, 0, libc::SI_QUEUE, 0, getpid(), user, value as i32, (value >> 32) as i32];
    std::array::from_fn(|index| fields.get(index).copied().unwrap_or(0))
}

/// Replaces the C library's, which would name the sender by its real id.
pub extern "C" fn sigqueue(process: pid_t, signal: i32, value: sigval) -> i32 {
    let info = queued(signal, value);
    let arguments = [process as usize, signal as usize, info.as_ptr() as usize, 0, 0, 0];
    // SAFETY: the kernel only reads `info`.
    c_result(unsafe { queue_signal(libc::SYS_rt_sigqueueinfo, arguments) }) as i32
}
