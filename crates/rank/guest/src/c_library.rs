//! The C library's own symbols. Before glibc 2.34 it is split into several libraries, and some functions, such as `write`,
//! have a copy in two of them.

use std::ffi::CStr;

/// Those that make system calls for the program. From 2.34 on, all but the first are empty.
const PARTS: [&CStr; 3] = [c"libc.so.6", c"libpthread.so.0", c"librt.so.1"];
/// A function that only that part has, if the library is split.
const LANDMARKS: [&CStr; PARTS.len()] = [c"syscall", c"pthread_join", c"timer_create"];

/// Whether this is a glibc before 2.34.
pub fn is_split() -> bool {
    // SAFETY: the string is a constant.
    let version = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_str().unwrap_or_default();
    let mut numbers = version.split('.').map(str::parse::<u32>);
    matches!((numbers.next(), numbers.next()), (Some(Ok(2)), Some(Ok(..34))))
}

/// The C library's own definition of `name`, whoever else defines one.
pub fn find(name: &CStr) -> Option<*mut u8> {
    parts().find_map(|part| find_in(part, name))
}

/// Every distinct definition of `name` that the C library has.
pub fn copies(name: &CStr) -> Vec<*mut u8> {
    let mut found = Vec::from_iter(parts().filter_map(|part| find_in(part, name)));
    found.sort();
    found.dedup();
    found
}

/// The name of each part, with an address in its code unless it cannot be loaded.
pub fn landmarks() -> impl Iterator<Item = (&'static CStr, Option<*mut u8>)> {
    parts().zip(LANDMARKS).map(|(part, name)| (part, find_in(part, name)))
}

fn parts() -> impl Iterator<Item = &'static CStr> {
    PARTS.into_iter().take(if is_split() { PARTS.len() } else { 1 })
}

/// Loads the part if need be, since one that the program loaded later would not be intercepted.
fn find_in(part: &CStr, name: &CStr) -> Option<*mut u8> {
    // SAFETY: the strings are terminated, and the constructors of these libraries only set variables.
    let entry = unsafe {
        let library = libc::dlopen(part.as_ptr(), libc::RTLD_LAZY);
        if library.is_null() { library } else { libc::dlsym(library, name.as_ptr()) }
    };
    if entry.is_null() {
        // SAFETY: this only takes the complaint, which the program must not find.
        unsafe { libc::dlerror() };
    }
    (!entry.is_null()).then_some(entry.cast())
}
