//! Before 5.0.3 MPICH numbers a window by its communicator, whose number is used again once the program has freed that.
//!
//! Here every one-sided call is a message that names its window by that number, and so may reach another. So each window
//! is made on a communicator of its own, which lasts as long as it does. MPICH's descendants state no such version, and
//! get the cure too.

use super::{has_standard_handles, is_open_mpi, stated_by_mpich};
use crate::calls::{Word, call};
use crate::vain_polls::CallName;
use crate::{symbols, waiting};
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

const FIRST_RIGHT_VERSION: [u32; 3] = [5, 0, 3];

/// By their windows. One has two if a profiling library has passed the call on to us again.
static COMMUNICATORS: Mutex<BTreeMap<Word, Vec<Word>>> = Mutex::new(BTreeMap::new());

fn communicators() -> MutexGuard<'static, BTreeMap<Word, Vec<Word>>> {
    COMMUNICATORS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn may_use_a_number_twice() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| {
        let numbers = |version: String| Vec::from_iter(version.split('.').map_while(|it| it.parse().ok()));
        let version: Vec<u32> = stated_by_mpich("Version").map(numbers).unwrap_or_default();
        !is_open_mpi() && symbols::find(c"PMPI_Comm_split").is_some() && version[..] < FIRST_RIGHT_VERSION[..]
    })
}

/// `make` is the program's call `name`, with the communicator to use. It leaves the window's handle at `window`.
pub(crate) fn make_window(
    name: CallName,
    communicator: Word,
    window: Word,
    make: impl FnOnce(Word) -> c_int,
) -> c_int {
    waiting::blocking(name, || {
        if !may_use_a_number_twice() {
            return make(communicator);
        }
        let mut own: Word = 0;
        // SAFETY: the MPI checks the communicator. Unlike a duplicate, this runs none of the program's callbacks.
        let result = unsafe { call!(PMPI_Comm_split(communicator, 0, 0, &raw mut own)) };
        if result != 0 {
            return result;
        }
        let result = make(own);
        // SAFETY: after a success the handle is there, and after a failure nothing uses our communicator.
        unsafe {
            match result {
                0 => communicators().entry(handle_at(window)).or_default().push(own),
                _ => _ = call!(PMPI_Comm_free(&raw mut own)),
            }
        }
        result
    })
}

/// `free` is the program's call, and `window` its argument.
pub(super) fn free_window(window: Word, free: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the program passes the address of a handle.
    let handle = (window != 0 && may_use_a_number_twice()).then(|| unsafe { handle_at(window) });
    // Taken first, since another thread's window may have the handle as soon as it is free.
    let kept = handle.and_then(|it| communicators().remove_entry(&it));
    let result = free();
    match kept {
        Some((_, all)) if result == 0 => {
            // SAFETY: the communicators are ours, and their window has gone.
            all.into_iter().for_each(|mut own| _ = unsafe { call!(PMPI_Comm_free(&raw mut own)) });
        }
        _ => communicators().extend(kept),
    }
    result
}

/// # Safety
/// A handle is there.
unsafe fn handle_at(address: Word) -> Word {
    // SAFETY: the caller's promise.
    unsafe {
        if has_standard_handles() { *(address as *const Word) } else { *(address as *const u32) as Word }
    }
}
