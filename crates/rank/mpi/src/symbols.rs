//! Finds the functions that this library's own exports hide.

use libc::{RTLD_LAZY, RTLD_NEXT, RTLD_NOLOAD, dl_phdr_info};
use std::ffi::{CStr, CString, OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

/// Somebody else's function, looked up when it is first needed.
pub(crate) struct Foreign {
    name: &'static CStr,
    address: AtomicPtr<c_void>,
}

impl Foreign {
    /// `name` ends with a zero byte.
    pub(crate) const fn named(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("an unterminated name") };
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    /// # Safety
    /// `F` must be the function's pointer type.
    #[inline]
    pub(crate) unsafe fn get<F>(&self) -> F {
        let mut address = self.address.load(Relaxed);
        if address.is_null() {
            address = self.look_up();
        }
        // SAFETY: the caller vouches for the type.
        unsafe { std::mem::transmute_copy(&address) }
    }

    pub(crate) fn exists(&self) -> bool {
        find(self.name).is_some()
    }

    #[cold]
    fn look_up(&self) -> *mut c_void {
        let Some(address) = find(self.name) else {
            crate::refuse(&format!(
                "the program called {:?} with no MPI loaded; link it with mpicc",
                self.name
            ))
        };
        self.address.store(address, Relaxed);
        address
    }
}

/// The definition that the program would have reached without us.
pub(crate) fn find(name: &CStr) -> Option<*mut c_void> {
    // The first use may be a coroutine's, and the loader takes several KiB.
    cutline_guest::stack::with_room_if_needed(|| search(name))
}

fn search(name: &CStr) -> Option<*mut c_void> {
    let in_library = |library| {
        // SAFETY: the name is terminated, and the handle is one that the loader gave or reserves.
        Some(unsafe { crate::by_hand::loaders_dlsym()(library, name.as_ptr()) })
            .filter(|&found| is_foreign(found))
    };
    // Python and other hosts load their MPI privately, where `RTLD_NEXT` does not look.
    in_library(RTLD_NEXT).or_else(|| {
        loaded_libraries().iter().find_map(|path| {
            // SAFETY: `RTLD_NOLOAD` runs no constructor.
            let library = unsafe { libc::dlopen(path.as_ptr(), RTLD_LAZY | RTLD_NOLOAD) };
            (!library.is_null()).then_some(library).and_then(in_library)
        })
    })
}

/// One of the MPI's variables. A program that names one has its own copy, which is then the only true one.
pub(crate) fn variable(name: &CStr) -> *mut c_void {
    // SAFETY: the name is terminated.
    let global = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
    (!global.is_null()).then_some(global).or_else(|| find(name)).expect("the MPI is the one that it seemed")
}

pub(crate) fn own_name() -> &'static CStr {
    name_of(own_name as *const c_void).expect("our own code is in a loaded file")
}

fn is_foreign(address: *mut c_void) -> bool {
    name_of(address).is_some_and(|name| name != own_name())
}

pub(crate) fn path_of(address: *const c_void) -> Option<&'static OsStr> {
    name_of(address).map(|name| OsStr::from_bytes(name.to_bytes()))
}

fn name_of(address: *const c_void) -> Option<&'static CStr> {
    // SAFETY: zeros are a valid `Dl_info`, and on success it names a file that we never unload.
    unsafe {
        let mut place: libc::Dl_info = std::mem::zeroed();
        let found = libc::dladdr(address, &mut place) != 0;
        found.then(|| CStr::from_ptr(place.dli_fname))
    }
}

pub(crate) fn loaded_libraries() -> Vec<CString> {
    unsafe extern "C" fn note(library: *mut dl_phdr_info, _: usize, paths: *mut c_void) -> c_int {
        // SAFETY: the loader passes a named library, and the vector from below.
        unsafe { (*paths.cast::<Vec<CString>>()).push(CStr::from_ptr((*library).dlpi_name).into()) };
        0
    }
    let mut paths: Vec<CString> = Vec::new();
    // SAFETY: `note` is given what it expects.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut paths).cast()) };
    paths
}
