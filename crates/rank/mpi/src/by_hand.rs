//! Gives our exported MPI calls also to a program that takes its functions from the library by `dlsym`, as Julia and
//! `ctypes` do.

use crate::symbols;
use libc::{RTLD_DEFAULT, RTLD_LAZY, RTLD_NEXT, RTLD_NOLOAD};
use std::ffi::{CStr, c_char, c_void};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

type LookUp = unsafe extern "C" fn(*mut c_void, *const c_char) -> *mut c_void;

/// The loader's answer depends on who asks, so this jumps there with the caller's return address still in place.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rsi",
        ".cfi_def_cfa_offset 16",
        "call {}",
        "pop rsi",
        ".cfi_def_cfa_offset 8",
        "mov rdi, rdx",
        "jmp rax",
        ".cfi_endproc",
        sym route,
    )
}

/// Returned in `rax` and `rdx`.
#[repr(C)]
struct Route {
    look_up: LookUp,
    library: *mut c_void,
}

unsafe extern "C" fn route(library: *mut c_void, name: *const c_char) -> Route {
    let is_by_hand = ![RTLD_DEFAULT, RTLD_NEXT].contains(&library) && crate::HOST.get().is_some();
    // SAFETY: these are the arguments of the program's own call.
    let ours = is_by_hand.then(|| unsafe { stand_in(library, CStr::from_ptr(name)) }).flatten();
    Route { look_up: loaders_dlsym(), library: ours.unwrap_or(library) }
}

/// This library, if its export of `name` goes on to the very function that `library` would give. So a layer that
/// exports MPI's calls itself, and looks up the real ones, is never led back to its own.
///
/// # Safety
/// `library` must be a handle that the loader has given.
unsafe fn stand_in(library: *mut c_void, name: &CStr) -> Option<*mut c_void> {
    if ![&b"MPI_"[..], b"PMPI_"].iter().any(|it| name.to_bytes().starts_with(it)) {
        return None;
    }
    // SAFETY: the names are terminated, and `RTLD_NOLOAD` runs no constructor.
    unsafe {
        let find_in = |library| loaders_dlsym()(library, name.as_ptr());
        let ours = libc::dlopen(symbols::own_name().as_ptr(), RTLD_LAZY | RTLD_NOLOAD);
        (!ours.is_null() && !find_in(ours).is_null() && symbols::find(name) == Some(find_in(library)))
            .then_some(ours)
    }
}

/// Takes no lock, since a program's `calloc` may ask for `dlsym` while the loader looks for it.
pub(crate) fn loaders_dlsym() -> LookUp {
    static ENTRY: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: every glibc for this processor has the function, of this type and in this version.
    unsafe {
        if ENTRY.load(Relaxed).is_null() {
            ENTRY.store(libc::dlvsym(RTLD_NEXT, c"dlsym".as_ptr(), c"GLIBC_2.2.5".as_ptr()), Relaxed);
        }
        std::mem::transmute::<*mut c_void, LookUp>(ENTRY.load(Relaxed))
    }
}
