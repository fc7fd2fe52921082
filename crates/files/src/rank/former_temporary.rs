//! A program may have resolved the link in `$TMPDIR`, and remember the result.
//!
//! After a restore its temporary files may lie elsewhere, and any user can make a directory under the old name. So a path
//! that begins with that name is made to lead where the files are now.

#![allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]

use super::kernel::as_path;
use super::process::settings;
use crate::places::Role;
use cutline_undo::identity::moved;
use libc::*;
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStringExt;

/// Which arguments of a call are paths, once it has been modernised. None need be looked at unless the files have moved.
pub(super) fn paths_of(number: c_long) -> &'static [usize] {
    let positions: &[usize] = match number {
        SYS_openat | SYS_mkdirat | SYS_mknodat | SYS_unlinkat | SYS_fchmodat | SYS_futimesat
        | SYS_utimensat => &[1],
        SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => &[1],
        SYS_renameat2 | SYS_linkat => &[1, 3],
        SYS_symlinkat => &[0, 2],
        SYS_chdir | SYS_truncate | SYS_utime => &[0],
        SYS_setxattr | SYS_lsetxattr | SYS_removexattr | SYS_lremovexattr => &[0],
        _ => return &[],
    };
    if settings().former_temporaries.is_empty() { &[] } else { positions }
}

/// Where `path` is now, if it lies where the temporary files once were.
pub(super) fn follow(path: &CStr) -> Option<CString> {
    let _shield = cutline_guest::Shield::raise();
    let now = &settings().layout.directory(&Role::Temporary)?.path;
    let found = settings().former_temporaries.iter().find_map(|former| moved(as_path(path), former, now))?;
    let mut bytes = found.into_os_string().into_vec();
    bytes.extend((path.to_bytes().ends_with(b"/") && !bytes.ends_with(b"/")).then_some(b'/'));
    CString::new(bytes).ok()
}
