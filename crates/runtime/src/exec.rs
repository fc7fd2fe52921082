//! Lets a rank replace its program, as a wrapper script does, while a cut is being asked of it.
//!
//! `exec` resets the handlers but keeps pending signals, so a request to park would kill the new program.
//! Ignored, it is lost instead, and the keeper tries again.

use crate::agent::{self, Relation};
use cutline_guest::PARK_SIGNAL;
use cutline_guest::detour::{self, DetourError, c_result, syscall};

/// The kernel's `struct sigaction`: handler, flags, restorer and mask.
type Action = [usize; 4];

pub(crate) fn install() -> Result<(), DetourError> {
    // SAFETY: `execve` has the signature of the C library's, and `main` has not started any thread.
    unsafe { detour::install(c"execve", execve as *const ()) }
}

unsafe extern "C" fn execve(path: usize, arguments: usize, environment: usize) -> i32 {
    let is_rank = matches!(agent::relation(), Relation::Rank);
    let former = is_rank.then(|| swap_park_action([libc::SIG_IGN, 0, 0, 0]));
    // SAFETY: the program's own call.
    let failure = unsafe { syscall(libc::SYS_execve, [path, arguments, environment]) };
    former.map(swap_park_action);
    c_result(failure) as i32
}

/// The C library keeps this signal for itself, and would refuse.
fn swap_park_action(action: Action) -> Action {
    let mut former = Action::default();
    let arguments =
        [PARK_SIGNAL as usize, &raw const action as usize, &raw mut former as usize, size_of::<u64>()];
    // SAFETY: both pointers are to whole actions.
    unsafe { syscall(libc::SYS_rt_sigaction, arguments) };
    former
}
