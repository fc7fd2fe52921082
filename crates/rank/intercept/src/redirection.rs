//! Keeps `close(1); open(...)` working, which redirects a stream because a new descriptor gets the lowest free number.
//!
//! Our threads share the rank's descriptor table, and what they open has the lowest free number for a moment too. The
//! program would then get a higher one, and its output would go nowhere. So a thread that has closed a standard stream
//! and is next given a higher number waits for ours to go, and has its descriptor moved down.

use crate::free_numbers::onto_unclaimed;
use crate::hooks::hooks;
use cutline_guest::detour::{Arguments, syscall};
use cutline_image::continuity::notice::{self, Life};
use libc::{F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, FD_CLOEXEC, O_CLOEXEC, SYS_fcntl, c_long};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// For each standard stream, the thread that has closed it, or 0 if it has been opened since. A child of `vfork`
/// shares this memory but not the descriptors, and is told apart in this way.
static CLOSED_BY: [AtomicI32; 3] = [const { AtomicI32::new(0) }; 3];

/// Makes one of the program's file calls.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub(crate) unsafe fn file_call(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the caller's promise.
    let make_call = || unsafe { (hooks().file_call)(number, arguments) };
    let [first, second, third] = [0, 1, 2].map(|index| arguments[index] as u32 as usize);
    match number {
        libc::SYS_close if first < CLOSED_BY.len() => {
            CLOSED_BY[first].store(this_thread(), Relaxed);
            make_call()
        }
        libc::SYS_open | libc::SYS_openat | libc::SYS_creat | libc::SYS_dup => lower(make_call(), 0),
        libc::SYS_fcntl if matches!(second as i32, F_DUPFD | F_DUPFD_CLOEXEC) => lower(make_call(), third),
        libc::SYS_dup2 | libc::SYS_dup3 if first != second => {
            CLOSED_BY.get(second).inspect(|it| it.store(0, Relaxed));
            onto_unclaimed(second as i32, make_call).unwrap_or_else(make_call)
        }
        libc::SYS_read => loop {
            let (life, result) = (Life::now(), make_call());
            if result <= 0 {
                break result;
            }
            // SAFETY: the kernel has just filled that many bytes.
            let bytes = unsafe { std::slice::from_raw_parts_mut(arguments[1] as *mut u8, result as usize) };
            match notice::remove_from_read(first, bytes, life) {
                0 => handle_notice_read(first, life),
                kept_bytes => break kept_bytes as isize,
            }
        },
        libc::SYS_readv | libc::SYS_preadv2 => loop {
            let (life, result) = (Life::now(), make_call());
            if result <= 0 {
                break result;
            }
            // SAFETY: the kernel has just filled that many bytes of these pieces.
            let kept_bytes = unsafe {
                let pieces = std::slice::from_raw_parts(arguments[1] as *const libc::iovec, third);
                notice::remove_from_pieces(first, pieces, result as usize, life)
            };
            match kept_bytes {
                0 => handle_notice_read(first, life),
                kept_bytes => break kept_bytes as isize,
            }
        },
        _ => make_call(),
    }
}

/// Returns if the read can simply be made again. One that would then block cannot, since it may follow a `poll`. But a
/// snapshot that holds this very moment must be able to go on.
#[cold]
fn handle_notice_read(fd: usize, life: Life) {
    let _shield = cutline_guest::CriticalSection::raise();
    // SAFETY: the call only reads the descriptor's flags.
    let flags = unsafe { syscall(SYS_fcntl, [fd, libc::F_GETFL as usize]) };
    if flags as i32 & libc::O_NONBLOCK == 0 && life == Life::now() {
        (hooks().fail)("has read the batch system's signal from a signalfd, and would wind the run up");
    }
}

/// Gives a new descriptor the number of the lowest stream from `least` on that this thread has closed.
fn lower(result: isize, least: usize) -> isize {
    let Ok(fd) = usize::try_from(result) else { return result };
    for (stream, closed_by) in CLOSED_BY.iter().enumerate().take(fd + 1).skip(least) {
        let closer = closed_by.load(Relaxed);
        if closer == 0 || (stream != fd && closer != this_thread()) {
            continue;
        }
        closed_by.store(0, Relaxed);
        if stream != fd && copy_when_free(fd, stream, flags_of(fd) == FD_CLOEXEC as isize) {
            close(fd);
            return stream as isize;
        }
    }
    result
}

/// False if the number of `stream` is the program's already, or `fd` cannot be copied.
#[cold]
fn copy_when_free(fd: usize, stream: usize, closes_on_exec: bool) -> bool {
    let arguments = [fd, stream, if closes_on_exec { O_CLOEXEC as usize } else { 0 }, 0, 0, 0];
    // SAFETY: the call takes no pointer.
    let copy = || unsafe { (hooks().file_call)(libc::SYS_dup3, arguments) };
    onto_unclaimed(stream as i32, copy) == Some(stream as isize)
}

fn close(unreported: usize) {
    // SAFETY: the program has not been told of this descriptor. Closing it fails only for an earlier write's sake.
    unsafe { (hooks().file_call)(libc::SYS_close, [unreported, 0, 0, 0, 0, 0]) };
}

/// Negative if it is not open.
fn flags_of(fd: usize) -> isize {
    // SAFETY: the call takes no pointer, and changes nothing.
    unsafe { syscall(SYS_fcntl, [fd, F_GETFD as usize]) }
}

fn this_thread() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}
