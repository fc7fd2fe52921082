//! The functions of the C library that are overwritten with a jump to one of ours.
//!
//! Preloading a symbol would miss the library's calls to itself: `fflush` reaches `write`, and `exit` reaches `_exit`,
//! without any lookup. Most are listed for speed, or because they are cancellation points: the library lets a thread be
//! cancelled at any instruction during their system call, which must not happen in the middle of our bookkeeping.

use crate::dispatch::{Outcome, dispatch};
use crate::object::Object;
use crate::patch::{self, PatchError};
use crate::processes;
use cutline_guest::c_library;
use cutline_guest::detour::{Arguments, c_result};
use cutline_image::continuity::{addressed, cancel, clocks, pthread, stacks};
use libc::*;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::OnceLock;

/// A function that has been found, and has room for the jump.
pub(crate) struct Replacement {
    pub(crate) entry: usize,
    ours: *const (),
}

impl Replacement {
    /// # Safety
    /// The library's code must be writable, and no other thread may be entering the function.
    pub(crate) unsafe fn apply(&self) {
        // SAFETY: the caller's promise.
        unsafe { patch::overwrite(self.entry, &patch::far_jump(self.ours as usize)) };
    }
}

#[inline]
fn call(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: each replacement passes on what its caller gave, in the order that the kernel wants.
    match unsafe { dispatch(number, arguments) } {
        Outcome::Done(result) => result,
        Outcome::ChildOnStack(_) | Outcome::InPlace => unreachable!("no listed function makes such a call"),
    }
}

/// A replacement takes all six argument registers, whatever its function's signature: the others are ignored.
macro_rules! replacement {
    (|$pattern:pat_param| $body:expr) => {{
        extern "C" fn replacement(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            let $pattern = [a, b, c, d, e, f];
            $body
        }
        #[unsafe(naked)]
        extern "C" fn entry() {
            std::arch::naked_asm!(
                ".cfi_startproc", "lea r11, [rip + {}]", "jmp {}", ".cfi_endproc",
                sym replacement, sym cutline_guest::signal_stack::call_with_room,
            )
        }
        entry as *const ()
    }};
    ($number:ident) => {
        replacement!(|arguments| c_result(call($number, arguments)))
    };
    ($number:ident: $pattern:pat_param => $arguments:expr) => {
        replacement!(|$pattern| c_result(call($number, $arguments)))
    };
}

/// Every copy of each function, in whichever of the C library's `parts` it lies.
pub(crate) fn locate(parts: &[Object]) -> Result<Vec<Replacement>, PatchError> {
    let mut found = Vec::new();
    // These are too short for `sites`. The oldest libraries do not export them, and theirs are longer.
    let private =
        [(c"__read_nocancel", replacement!(SYS_read)), (c"__write_nocancel", replacement!(SYS_write))];
    let private = private.into_iter().filter(|(name, _)| c_library::find(name).is_some());
    for (name, ours) in list().into_iter().chain(private).chain(by_version(parts)) {
        let copies = c_library::copies(name);
        if copies.is_empty() {
            return Err(PatchError::Missing(name));
        }
        for entry in copies.into_iter().map(|entry| entry as usize) {
            let function = parts.iter().find_map(|part| part.function_around(entry));
            // SAFETY: the library's code is readable, and nobody is changing it.
            let code = function.map(|it| unsafe { patch::bytes(&(entry..it.end)) });
            if !code.is_some_and(patch::has_room_for_far_jump) {
                return Err(PatchError::TooShort(name));
            }
            found.push(Replacement { entry, ours });
        }
    }
    Ok(found)
}

fn list() -> Vec<(&'static CStr, *const ())> {
    vec![
        (c"read", replacement!(SYS_read)),
        (c"__read_chk", replacement!(|arguments| c_result(checked_read(arguments)))),
        (c"pread64", replacement!(SYS_pread64)),
        (c"readv", replacement!(SYS_readv)),
        (c"preadv", replacement!(SYS_preadv: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"preadv2", replacement!(SYS_preadv2: [a, b, c, d, e, _] => [a, b, c, d, 0, e])),
        (c"write", replacement!(SYS_write)),
        (c"pwrite64", replacement!(SYS_pwrite64)),
        (c"writev", replacement!(SYS_writev)),
        (c"pwritev", replacement!(SYS_pwritev: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"pwritev2", replacement!(SYS_pwritev2: [a, b, c, d, e, _] => [a, b, c, d, 0, e])),
        (c"copy_file_range", replacement!(SYS_copy_file_range)),
        (c"splice", replacement!(SYS_splice)),
        (c"fallocate", replacement!(SYS_fallocate)),
        (c"fsync", replacement!(SYS_fsync)),
        (c"fdatasync", replacement!(SYS_fdatasync)),
        (c"open64", replacement!(SYS_open)),
        (c"openat64", replacement!(SYS_openat)),
        (c"creat64", replacement!(SYS_creat)),
        (c"lseek64", replacement!(SYS_lseek)),
        (c"close", replacement!(SYS_close)),
        (c"fcntl64", replacement!(SYS_fcntl)),
        (c"wait4", replacement!(SYS_wait4)),
        (c"connect", replacement!(SYS_connect)),
        (c"send", replacement!(SYS_sendto: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"sendto", replacement!(SYS_sendto)),
        (c"sendmsg", replacement!(SYS_sendmsg)),
        (c"recv", replacement!(SYS_recvfrom: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"recvfrom", replacement!(SYS_recvfrom)),
        (c"recvmsg", replacement!(SYS_recvmsg)),
        (c"clock_nanosleep", replacement!(|arguments| -call(SYS_clock_nanosleep, arguments))),
        (c"poll", replacement!(SYS_poll)),
        (c"ppoll", replacement!(|arguments| c_result(ppoll(arguments)))),
        (c"select", replacement!(SYS_select)),
        (c"pselect", replacement!(|arguments| c_result(pselect(arguments)))),
        (c"epoll_wait", replacement!(SYS_epoll_wait)),
        (c"epoll_pwait", replacement!(SYS_epoll_pwait: [a, b, c, d, mask, _] => [a, b, c, d, mask, 8])),
        (c"pause", replacement!(SYS_pause)),
        (c"sigsuspend", replacement!(SYS_rt_sigsuspend: [mask, ..] => [mask, 8, 0, 0, 0, 0])),
        (c"sigtimedwait", replacement!(|arguments| c_result(sigtimedwait(arguments)))),
        (c"_exit", replacement!(SYS_exit_group)),
        // These do something that the system call behind them could not.
        (c"__ctype_init", begin_thread as _),
        (c"getpid", cancel::library_getpid as _),
        (c"sigqueue", addressed::sigqueue as _),
        (c"pthread_kill", pthread::pthread_kill as _),
        (c"pthread_sigqueue", pthread::pthread_sigqueue as _),
        (c"pthread_getname_np", pthread::pthread_getname_np as _),
        (c"pthread_setname_np", pthread::pthread_setname_np as _),
        (c"pthread_mutexattr_setprotocol", pthread::pthread_mutexattr_setprotocol as _),
    ]
}

/// What differs between a C library of one part and the older ones of several.
fn by_version(parts: &[Object]) -> Vec<(&'static CStr, *const ())> {
    let [_, threads, ..] = parts else {
        return vec![
            (c"_Fork", replacement!(|_| c_result(processes::fork_with(cutline_image::fork::bare) as isize))),
            (c"clock_gettime", clocks::clock_gettime as _),
        ];
    };
    THREAD_LIBRARY.get_or_init(|| threads.code.clone());
    // `fork` has its `clone` inline there, which `sites` leads to the same place as `_Fork`.
    vec![
        (c"nanosleep", replacement!(SYS_nanosleep)),
        (c"wait", replacement!(SYS_wait4: [status, ..] => [usize::MAX, status, 0, 0, 0, 0])),
        (c"waitpid", replacement!(SYS_wait4: [a, b, c, ..] => [a, b, c, 0, 0, 0])),
        (c"clock_gettime", clock_by_caller as _),
    ]
}

/// The code of `libpthread`, where that is a library of its own.
static THREAD_LIBRARY: OnceLock<Range<usize>> = OnceLock::new();

/// `libpthread` makes timeouts out of deadlines, and those that it is given are by the machine's clock.
#[unsafe(naked)]
extern "C" fn clock_by_caller() {
    extern "C" fn read(clock: clockid_t, time: Option<&mut timespec>, caller: usize) -> i32 {
        match THREAD_LIBRARY.get().is_some_and(|code| code.contains(&caller)) {
            true => clocks::machine_clock_gettime(clock, time),
            false => clocks::clock_gettime(clock, time),
        }
    }
    std::arch::naked_asm!("mov rdx, [rsp]", "jmp {}", sym read)
}

/// The C library calls `__ctype_init` on every new thread, its own helpers too, before any of the program's code.
extern "C" fn begin_thread() {
    // SAFETY: choosing the present locale again sets what the original would have.
    unsafe { uselocale(uselocale(std::ptr::null_mut())) };
    stacks::begin_thread();
    crate::user_dispatch::enable_in_this_thread();
    cutline_image::lease_stop::begin_thread();
}

/// `read` under `_FORTIFY_SOURCE`. In glibc 2.34 it makes its own system call, with no room for a jump ahead of that.
fn checked_read(arguments: Arguments) -> isize {
    unsafe extern "C" {
        safe fn __chk_fail() -> !;
    }
    let [_, _, len_bytes, buffer_bytes, ..] = arguments;
    if len_bytes > buffer_bytes { __chk_fail() } else { call(SYS_read, arguments) }
}

/// Unlike the system calls, `ppoll` and `pselect` leave their timeout alone. The library's copy it too.
fn with_copy(timeout: usize, wait: impl FnOnce(usize) -> isize) -> isize {
    // SAFETY: the program passes null or a timeout.
    let mut copy = unsafe { (timeout as *const timespec).as_ref() }.copied();
    wait(copy.as_mut().map_or(0, |copy| &raw mut *copy as usize))
}

fn ppoll([fds, count, timeout, mask, ..]: Arguments) -> isize {
    with_copy(timeout, |timeout| call(SYS_ppoll, [fds, count, timeout, mask, 8, 0]))
}

fn pselect([count, read, write, except, timeout, mask]: Arguments) -> isize {
    let sized_mask = [mask, 8];
    with_copy(timeout, |timeout| {
        call(SYS_pselect6, [count, read, write, except, timeout, sized_mask.as_ptr() as usize])
    })
}

/// Also behind `sigwait` and `sigwaitinfo`. The C library hides that `raise` is made of `tgkill`.
fn sigtimedwait([wanted, info, timeout, ..]: Arguments) -> isize {
    let result = call(SYS_rt_sigtimedwait, [wanted, info, timeout, 8, 0, 0]);
    if result > 0
        // SAFETY: it is null, or the kernel has just filled it in.
        && let Some(info) = unsafe { (info as *mut siginfo_t).as_mut() }
        && info.si_code == SI_TKILL
    {
        info.si_code = SI_USER;
    }
    result
}
