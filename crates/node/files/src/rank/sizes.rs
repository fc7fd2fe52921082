//! The calls that tell the size of an open file. Redone work gets the answers that the lost work got.

use super::conflicts::Target;
use super::input_replay::{End, handle_size};
use super::kernel::raw;
use cutline_undo::reads::Appearance;
use rustix::fd::RawFd;
use std::ffi::c_int;

const SECOND_NS: u64 = 1_000_000_000;

/// Takes the call's `result`, and returns the one for the program. `stat` is only asked after a success.
pub(super) fn in_stat<'a>(target: Target, result: isize, stat: impl FnOnce() -> &'a mut libc::stat) -> isize {
    let (Target::Fd(fd @ 0..), 0) = (target, result) else { return result };
    let stat = stat();
    handle_size((fd, result), Some(stat.st_size as u64), |End { size_bytes, modified_ns, mode, has_name }| {
        stat.st_nlink = stat.st_nlink.max(has_name.into());
        (stat.st_size, stat.st_mode) = (size_bytes as i64, mode);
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
    handle_size((fd, result), told_bytes, |End { size_bytes, modified_ns, mode, has_name }| {
        stat.stx_nlink = stat.stx_nlink.max(has_name.into());
        (stat.stx_size, stat.stx_mode) = (size_bytes, mode as u16);
        (stat.stx_mtime.tv_sec, stat.stx_mtime.tv_nsec) =
            ((modified_ns / SECOND_NS) as i64, (modified_ns % SECOND_NS) as u32);
        Some(result)
    })
}

/// The count of links is left alone for a regular file, whose noted one may include the journal's. So is the device, which has
/// another number on each machine.
pub(super) fn show_in_stat(then: Appearance, stat: &mut libc::stat) {
    let time = |ns: u64| ((ns / SECOND_NS) as i64, (ns % SECOND_NS) as i64);
    (stat.st_ino, stat.st_size) = (then.inode, then.size_bytes as i64);
    (stat.st_mtime, stat.st_mtime_nsec) = time(then.modified_ns);
    (stat.st_ctime, stat.st_ctime_nsec) = time(then.changed_ns);
    if stat.st_mode & libc::S_IFMT == libc::S_IFDIR {
        stat.st_nlink = then.links.into();
    }
    stat.st_mode = former_mode(then, stat.st_mode);
}

pub(super) fn show_in_statx(then: Appearance, stat: &mut libc::statx) {
    let time = |ns: u64| ((ns / SECOND_NS) as i64, (ns % SECOND_NS) as u32);
    (stat.stx_ino, stat.stx_size) = (then.inode, then.size_bytes);
    (stat.stx_mtime.tv_sec, stat.stx_mtime.tv_nsec) = time(then.modified_ns);
    (stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec) = time(then.changed_ns);
    if u32::from(stat.stx_mode) & libc::S_IFMT == libc::S_IFDIR {
        stat.stx_nlink = then.links;
    }
    stat.stx_mode = former_mode(then, stat.stx_mode.into()) as u16;
}

fn former_mode(then: Appearance, mode: u32) -> u32 {
    if (then.mode ^ mode) & libc::S_IFMT == 0 { then.mode } else { mode }
}

/// For an `lseek` from the end, or to data or a hole.
pub(super) fn in_seek((fd, offset, whence): (RawFd, i64, c_int), result: isize) -> isize {
    let told_bytes = (whence == libc::SEEK_END).then(|| (result as i64).wrapping_sub(offset) as u64);
    handle_size((fd, result), told_bytes, |end| {
        let position = told_bytes.and(end.size_bytes.checked_add_signed(offset))?;
        Some(raw(libc::SYS_lseek, [fd as usize, position as usize, libc::SEEK_SET as usize, 0, 0, 0]))
    })
}
