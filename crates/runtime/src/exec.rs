//! Keeps this library, and its descriptors, in every program that a rank becomes or starts.
//!
//! `exec` resets the handlers but keeps pending signals, so a request to park would kill the new program.
//! Ignored, it is lost instead, and the keeper tries again.

use crate::agent::{self, Relation};
use cutline_guest::detour::{self, DetourError, c_result, syscall};
use cutline_guest::{JOURNAL_FD, PARK_SIGNAL};
use libc::posix_spawn_file_actions_t as Actions;
use std::ffi::{CStr, CString, c_char};
use std::sync::OnceLock;

/// The kernel's `struct sigaction`: handler, flags, restorer and mask.
type Action = [usize; 4];

const PRELOAD: &[u8] = b"LD_PRELOAD=";
const LIBRARY: &[u8] = b"/libcutline.so";

/// Where this library is, as the environment said at the start.
static OWN_PATH: OnceLock<Vec<u8>> = OnceLock::new();

pub(crate) fn install() -> Result<(), DetourError> {
    let preload = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    let _ = own_entry(preload.as_encoded_bytes()).map(|path| OWN_PATH.set(path.into()));
    let ours = [(c"execve", execve as *const ()), (c"execveat", execveat as _), (c"fexecve", fexecve as _)];
    // SAFETY: each has the signature of the C library's, and `main` has not started any thread.
    ours.into_iter().try_for_each(|(name, ours)| unsafe { detour::install(name, ours) })
}

unsafe extern "C" fn execve(path: usize, arguments: usize, environment: usize) -> i32 {
    // SAFETY: the program's own call.
    unsafe { execveat(libc::AT_FDCWD, path, arguments, environment, 0) }
}

unsafe extern "C" fn fexecve(fd: i32, arguments: usize, environment: usize) -> i32 {
    // SAFETY: the program's own call.
    unsafe { execveat(fd, c"".as_ptr() as usize, arguments, environment, libc::AT_EMPTY_PATH) }
}

unsafe extern "C" fn execveat(
    folder: i32,
    path: usize,
    arguments: usize,
    environment: usize,
    flags: i32,
) -> i32 {
    if cutline_files::has_job_ended() {
        let arguments = [folder as usize, path, arguments, environment, flags as usize];
        // SAFETY: the program's own call.
        return c_result(unsafe { syscall(libc::SYS_execveat, arguments) }) as i32;
    }
    // SAFETY: the program passes null or a terminated string, and null or a terminated list of them.
    let mended = unsafe {
        (path != 0).then(|| cutline_files::vet_program(folder, CStr::from_ptr(path as *const c_char)));
        with_preload(environment as *const *const c_char)
    };
    let environment = mended.as_ref().map_or(environment, |(_, list)| list.as_ptr() as usize);
    let is_rank = matches!(agent::relation(), Relation::Rank);
    let former = is_rank.then(|| swap_park_action([libc::SIG_IGN, 0, 0, 0]));
    // SAFETY: the program's own call.
    let failure = unsafe {
        match (folder, flags) {
            (libc::AT_FDCWD, 0) => syscall(libc::SYS_execve, [path, arguments, environment]),
            _ => syscall(libc::SYS_execveat, [folder as usize, path, arguments, environment, flags as usize]),
        }
    };
    former.map(swap_park_action);
    c_result(failure) as i32
}

/// `posix_spawn` closes a range by a system call of its own, which would take the journal from the child. Single
/// descriptors it closes through us, so those up to the journal's are named one by one.
#[unsafe(no_mangle)]
unsafe extern "C" fn posix_spawn_file_actions_addclosefrom_np(actions: *mut Actions, first: i32) -> i32 {
    let entry = detour::find(c"posix_spawn_file_actions_addclosefrom_np").expect("the program has found it");
    // SAFETY: the program's own call, and that is the function's signature.
    unsafe {
        let close_from =
            std::mem::transmute::<*mut u8, unsafe extern "C" fn(*mut Actions, i32) -> i32>(entry);
        if first < 0 || matches!(agent::relation(), Relation::Stranger) {
            return close_from(actions, first);
        }
        let mut errors = (first..=JOURNAL_FD).map(|fd| libc::posix_spawn_file_actions_addclose(actions, fd));
        errors.find(|error| *error != 0).unwrap_or_else(|| close_from(actions, first.max(JOURNAL_FD + 1)))
    }
}

fn own_entry(preload: &[u8]) -> Option<&[u8]> {
    preload.split(|byte| b": ".contains(byte)).find(|entry| entry.ends_with(LIBRARY))
}

/// A new setting and the list that holds it, if `environment` has lost this library, as after `env -i`.
///
/// # Safety
/// `environment` is null, or a list of terminated strings that ends with a null pointer.
unsafe fn with_preload(environment: *const *const c_char) -> Option<(CString, Vec<*const c_char>)> {
    // SAFETY: the caller's list ends with a null pointer, and holds terminated strings until then.
    let settings = || unsafe {
        let pointers = (0..).take_while(|_| !environment.is_null()).map(|index| *environment.add(index));
        pointers.take_while(|setting| !setting.is_null()).map(|setting| CStr::from_ptr(setting))
    };
    let theirs = settings().find_map(|setting| setting.to_bytes().strip_prefix(PRELOAD)).unwrap_or_default();
    let own_path = OWN_PATH.get().filter(|_| own_entry(theirs).is_none())?;
    let setting = CString::new([PRELOAD, own_path, b":", theirs].concat()).ok()?;
    let others = settings().filter(|setting| !setting.to_bytes().starts_with(PRELOAD)).map(CStr::as_ptr);
    let list = others.chain([setting.as_ptr(), std::ptr::null()]).collect();
    Some((setting, list))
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
