//! The calls that tell the size of an open file. Redone work gets the answers that the lost work got.

use super::conflicts::Target;
use super::input_replay::{End, Stamp, handle_size, version_seen};
use super::kernel::{Arguments, raw};
use super::virtual_stat::nanoseconds;
use rustix::fd::RawFd;
use rustix::fs::{FileType, Statx};
use std::ffi::{c_int, c_long};

const SECOND_NS: u64 = 1_000_000_000;

/// Takes the call's `result`, and returns the one for the program. `stat` is only asked after a success.
pub(super) fn in_stat<'a>(target: Target, result: isize, stat: impl FnOnce() -> &'a mut libc::stat) -> isize {
    let (Target::Fd(fd @ 0..), 0) = (target, result) else { return result };
    let stat = stat();
    handle_size((fd, result), Some(stat.st_size as u64), |End { size_bytes, modified_ns }| {
        stat.st_size = size_bytes as i64;
        (stat.st_mtime, stat.st_mtime_nsec) =
            ((modified_ns / SECOND_NS) as i64, (modified_ns % SECOND_NS) as i64);
        Some(result)
    })
}

pub(super) fn in_statx<'a>(
    target: Target,
    result: isize,
    stat: impl FnOnce() -> &'a mut libc::statx,
) -> isize {
    let (Target::Fd(fd @ 0..), 0) = (target, result) else { return result };
    let stat = stat();
    let told_bytes = (stat.stx_mask & libc::STATX_SIZE != 0).then_some(stat.stx_size);
    handle_size((fd, result), told_bytes, |End { size_bytes, modified_ns }| {
        stat.stx_size = size_bytes;
        (stat.stx_mtime.tv_sec, stat.stx_mtime.tv_nsec) =
            ((modified_ns / SECOND_NS) as i64, (modified_ns % SECOND_NS) as u32);
        Some(result)
    })
}

/// The version of a file that a call of the `stat` family has shown to the program. None for any other call, and for a
/// symbolic link.
///
/// # Safety
/// The call must just have succeeded.
pub(super) unsafe fn version_told(number: c_long, arguments: Arguments) -> Option<Stamp> {
    let (mode, stamp) = match number {
        libc::SYS_newfstatat => {
            // SAFETY: the kernel has filled it in.
            let it = unsafe { (arguments[2] as *const libc::stat).read_unaligned() };
            let (modified_ns, changed_ns) =
                (nanoseconds(it.st_mtime, it.st_mtime_nsec), nanoseconds(it.st_ctime, it.st_ctime_nsec));
            (it.st_mode, ((it.st_dev, it.st_ino), it.st_size as u64, modified_ns, changed_ns))
        }
        libc::SYS_statx => {
            // SAFETY: likewise.
            let it = unsafe { (arguments[4] as *const Statx).read_unaligned() };
            (it.stx_mask & libc::STATX_BASIC_STATS == libc::STATX_BASIC_STATS).then_some(())?;
            (it.stx_mode.into(), super::input_replay::stamp(it.into()))
        }
        _ => return None,
    };
    (!FileType::from_raw_mode(mode).is_symlink()).then(|| version_seen(mode, stamp))
}

/// For an `lseek` from the end, or to data or a hole.
pub(super) fn in_seek((fd, offset, whence): (RawFd, i64, c_int), result: isize) -> isize {
    let told_bytes = (whence == libc::SEEK_END).then(|| (result as i64).wrapping_sub(offset) as u64);
    handle_size((fd, result), told_bytes, |end| {
        let position = told_bytes.and(end.size_bytes.checked_add_signed(offset))?;
        Some(raw(libc::SYS_lseek, [fd as usize, position as usize, libc::SEEK_SET as usize, 0, 0, 0]))
    })
}
