//! Every function of the C library that makes a system call about files by itself.
//!
//! The list comes from searching the library's code for `syscall` instructions. All else, stdio included,
//! goes through these.

use super::calls::{Arguments, dispatch};
use cutline_guest::detour::{self, DetourError, c_result};
use libc::*;
use std::ffi::CStr;

fn call(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: each replacement passes on what its caller gave, in the order that the kernel wants.
    unsafe { dispatch(number, arguments) }
}

/// A replacement takes all six argument registers, whatever its function's signature: the others are ignored.
macro_rules! replacement {
    (|$pattern:pat_param| $body:expr) => {{
        extern "C" fn replacement(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            let $pattern = [a, b, c, d, e, f];
            $body
        }
        replacement as *const ()
    }};
    ($number:ident) => {
        replacement!(|arguments| c_result(call($number, arguments)))
    };
    ($number:ident: $pattern:pat_param => $arguments:expr) => {
        replacement!(|$pattern| c_result(call($number, $arguments)))
    };
}

pub(super) fn install() -> Result<(), DetourError> {
    let required: &[(&CStr, *const ())] = &[
        (c"read", replacement!(SYS_read)),
        (c"__read_nocancel", replacement!(SYS_read)),
        (c"pread64", replacement!(SYS_pread64)),
        (c"readv", replacement!(SYS_readv)),
        (c"preadv", replacement!(SYS_preadv: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"preadv2", replacement!(SYS_preadv2: [a, b, c, d, e, _] => [a, b, c, d, 0, e])),
        (c"write", replacement!(SYS_write)),
        (c"__write_nocancel", replacement!(SYS_write)),
        (c"pwrite64", replacement!(SYS_pwrite64)),
        (c"writev", replacement!(SYS_writev)),
        (c"pwritev", replacement!(SYS_pwritev: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"pwritev2", replacement!(SYS_pwritev2: [a, b, c, d, e, _] => [a, b, c, d, 0, e])),
        (c"copy_file_range", replacement!(SYS_copy_file_range)),
        (c"sendfile", replacement!(SYS_sendfile)),
        (c"splice", replacement!(SYS_splice)),
        (c"truncate", replacement!(SYS_truncate)),
        (c"ftruncate", replacement!(SYS_ftruncate)),
        (c"fallocate", replacement!(SYS_fallocate)),
        (c"posix_fallocate", replacement!(|[fd, offset, len, ..]| posix_fallocate(fd, offset, len))),
        (c"posix_fallocate64", replacement!(|[fd, offset, len, ..]| posix_fallocate(fd, offset, len))),
        (c"fsync", replacement!(SYS_fsync)),
        (c"fdatasync", replacement!(SYS_fdatasync)),
        (c"ioctl", replacement!(SYS_ioctl)),
        (c"chmod", replacement!(SYS_chmod)),
        (c"fchmod", replacement!(SYS_fchmod)),
        (c"fchmodat", replacement!(|arguments| c_result(fchmodat(arguments)))),
        (c"setxattr", replacement!(SYS_setxattr)),
        (c"lsetxattr", replacement!(SYS_lsetxattr)),
        (c"fsetxattr", replacement!(SYS_fsetxattr)),
        (c"removexattr", replacement!(SYS_removexattr)),
        (c"lremovexattr", replacement!(SYS_lremovexattr)),
        (c"fremovexattr", replacement!(SYS_fremovexattr)),
        (c"utime", replacement!(SYS_utime)),
        (c"utimes", replacement!(SYS_utimes)),
        (c"futimes", replacement!(SYS_futimesat: [fd, times, ..] => [fd, 0, times, 0, 0, 0])),
        (c"futimesat", replacement!(SYS_futimesat)),
        (c"lutimes", replacement!(|[path, times, ..]| c_result(lutimes(path, times)))),
        (c"futimens", replacement!(SYS_utimensat: [fd, times, ..] => [fd, 0, times, 0, 0, 0])),
        (c"utimensat", replacement!(SYS_utimensat)),
        (c"open64", replacement!(SYS_open)),
        (c"__open64_nocancel", replacement!(SYS_open)),
        (c"openat64", replacement!(SYS_openat)),
        (c"creat64", replacement!(SYS_creat)),
        (c"mkdir", replacement!(SYS_mkdir)),
        (c"mkdirat", replacement!(SYS_mkdirat)),
        (c"symlink", replacement!(SYS_symlink)),
        (c"symlinkat", replacement!(SYS_symlinkat)),
        (c"link", replacement!(SYS_link)),
        (c"linkat", replacement!(SYS_linkat)),
        (c"unlink", replacement!(SYS_unlink)),
        (c"unlinkat", replacement!(SYS_unlinkat)),
        (c"rmdir", replacement!(SYS_rmdir)),
        (c"rename", replacement!(SYS_rename)),
        (c"renameat", replacement!(SYS_renameat)),
        (c"access", replacement!(SYS_access)),
        (c"faccessat", replacement!(|arguments| c_result(faccessat(arguments)))),
        (c"readlink", replacement!(SYS_readlink)),
        (c"readlinkat", replacement!(SYS_readlinkat)),
        (c"chdir", replacement!(SYS_chdir)),
        (c"lseek64", replacement!(SYS_lseek)),
        (c"close", replacement!(SYS_close)),
        (c"__close_nocancel", replacement!(SYS_close)),
        (c"dup2", replacement!(SYS_dup2)),
        (c"dup3", replacement!(SYS_dup3)),
        (c"flock", replacement!(SYS_flock)),
        (c"fcntl64", replacement!(SYS_fcntl)),
        (c"mmap64", replacement!(SYS_mmap)),
        (c"mremap", replacement!(SYS_mremap)),
        (c"mprotect", replacement!(SYS_mprotect)),
        (c"munmap", replacement!(SYS_munmap)),
        (c"wait4", replacement!(SYS_wait4)),
        (c"bind", replacement!(SYS_bind)),
        (c"listen", replacement!(SYS_listen)),
        (c"connect", replacement!(SYS_connect)),
        (c"socketpair", replacement!(SYS_socketpair)),
        (c"unshare", replacement!(SYS_unshare)),
        (c"shmat", replacement!(SYS_shmat)),
        (c"semget", replacement!(SYS_semget)),
        (c"msgget", replacement!(SYS_msgget)),
        // The kernel wants the name without its slash.
        (c"mq_open", replacement!(SYS_mq_open: [name, b, c, d, ..] => [name + 1, b, c, d, 0, 0])),
        (c"send", replacement!(SYS_sendto: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"sendto", replacement!(SYS_sendto)),
        (c"sendmsg", replacement!(SYS_sendmsg)),
        (c"recv", replacement!(SYS_recvfrom: [a, b, c, d, ..] => [a, b, c, d, 0, 0])),
        (c"recvfrom", replacement!(SYS_recvfrom)),
        (c"recvmsg", replacement!(SYS_recvmsg)),
        // These have nothing to do with files, but write to memory, which may be a fenced mapping.
        (c"getrandom", replacement!(SYS_getrandom)),
        (c"pipe", replacement!(SYS_pipe)),
        (c"pipe2", replacement!(SYS_pipe2)),
        (c"uname", replacement!(SYS_uname)),
        (c"sysinfo", replacement!(SYS_sysinfo)),
        (c"statfs", replacement!(SYS_statfs)),
        (c"fstatfs", replacement!(SYS_fstatfs)),
        (c"syscall", any_call as *const ()),
    ];
    // Each of these is missing from some versions of the library.
    let optional: &[(&CStr, *const ())] = &[
        (c"stat64", replacement!(SYS_stat)),
        (c"lstat64", replacement!(SYS_lstat)),
        (c"fstat64", replacement!(SYS_fstat)),
        (c"fstatat64", replacement!(SYS_newfstatat)),
        (c"__xstat64", replacement!(SYS_stat: [_, path, stat, ..] => [path, stat, 0, 0, 0, 0])),
        (c"__lxstat64", replacement!(SYS_lstat: [_, path, stat, ..] => [path, stat, 0, 0, 0, 0])),
        (c"__fxstat64", replacement!(SYS_fstat: [_, fd, stat, ..] => [fd, stat, 0, 0, 0, 0])),
        (c"__fxstatat64", replacement!(SYS_newfstatat: [_, b, c, d, e, _] => [b, c, d, e, 0, 0])),
        (c"statx", replacement!(SYS_statx)),
        (c"getdents64", replacement!(SYS_getdents64: [a, b, len, ..] => [a, b, len.min(1 << 30), 0, 0, 0])),
        (c"mknodat", replacement!(SYS_mknodat)),
        (c"renameat2", replacement!(SYS_renameat2)),
        (c"close_range", replacement!(SYS_close_range)),
    ];
    for (name, replacement) in
        required.iter().chain(optional.iter().filter(|(name, _)| detour::find(name).is_some()))
    {
        // SAFETY: each replacement keeps its function's contract, and `install` is called with one thread.
        unsafe { detour::install(name, *replacement) }?;
    }
    Ok(())
}

extern "C" fn any_call(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
    c_result(call(number, [a, b, c, d, e, f]))
}

/// It returns the error's number, and has to work on file systems that cannot reserve room.
fn posix_fallocate(fd: usize, offset: usize, len: usize) -> isize {
    let result = call(SYS_fallocate, [fd, 0, offset, len, 0, 0]);
    if result != -EOPNOTSUPP as isize {
        return -result;
    }
    match rustix::fs::fstat(super::known::borrow(fd as c_int)) {
        Ok(stat) if (stat.st_size as usize) < offset + len => {
            -call(SYS_ftruncate, [fd, offset + len, 0, 0, 0, 0])
        }
        Ok(_) => 0,
        Err(errno) => errno.raw_os_error() as isize,
    }
}

/// The system call takes no flags, and a link has no mode of its own.
fn fchmodat([folder, path, mode, flags, ..]: Arguments) -> isize {
    let mut target = 0u8;
    let is_link =
        flags as c_int != 0 && call(SYS_readlinkat, [folder, path, &raw mut target as usize, 1, 0, 0]) >= 0;
    if is_link { -EOPNOTSUPP as isize } else { call(SYS_fchmodat, [folder, path, mode, 0, 0, 0]) }
}

/// Only the system call that takes nanoseconds can leave a link unfollowed.
fn lutimes(path: usize, times: usize) -> isize {
    let refine = |it: timeval| timespec { tv_sec: it.tv_sec, tv_nsec: it.tv_usec.saturating_mul(1000) };
    // SAFETY: the program passes null or two times.
    let times = unsafe { (times as *const [timeval; 2]).as_ref() }.map(|times| times.map(refine));
    let times = times.as_ref().map_or(0, |times| times.as_ptr() as usize);
    call(SYS_utimensat, [AT_FDCWD as usize, path, times, AT_SYMLINK_NOFOLLOW as usize, 0, 0])
}

/// Flags came with a later system call.
fn faccessat(arguments: Arguments) -> isize {
    match call(SYS_faccessat2, arguments) {
        result if result == -ENOSYS as isize => call(SYS_faccessat, arguments),
        result => result,
    }
}
