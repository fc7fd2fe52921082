//! `cutline after-commit`: leaves a command with the job that this process belongs to, or else becomes that command.

use cutline_agent::say;
use std::ffi::{OsString, c_int, c_void};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// As a shell gives them.
const CANNOT_EXECUTE: i32 = 126;
const NOT_FOUND: i32 = 127;

/// See `crates/rank/preload/src/after_commit.rs`.
type HandOver = unsafe extern "C" fn(*const u8, usize) -> c_int;

/// Returns the exit code.
///
/// # Safety
/// No thread may have been started.
pub(crate) unsafe fn call(words: &[OsString]) -> i32 {
    let bytes = Vec::from_iter(words.iter().flat_map(|it| it.as_encoded_bytes().iter().copied().chain([0])));
    // SAFETY: only the job's library has this function, and the caller has promised the rest.
    let answer = unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, c"cutline_v1_after_commit".as_ptr());
        std::mem::transmute::<*mut c_void, Option<HandOver>>(found).map(|it| it(bytes.as_ptr(), bytes.len()))
    };
    match answer {
        Some(0) => 0,
        Some(number @ 1..) => {
            say!("cutline: cannot leave the command with the job: {}", io::Error::from_raw_os_error(number));
            CANNOT_EXECUTE
        }
        _ => {
            let error = Command::new(&words[0]).args(&words[1..]).exec();
            say!("cutline: cannot run {}: {error}", words[0].display());
            if error.kind() == io::ErrorKind::NotFound { NOT_FOUND } else { CANNOT_EXECUTE }
        }
    }
}
