//! Lets this library start before every other, so that what their constructors do to files is journalled too.
//!
//! The library is linked with `-z initfirst`, which puts its constructor ahead of all others, the C library's included.
//! So it first has to run the C library's, which set `environ` and the program's name.

use std::ffi::{CStr, c_char, c_int};

/// What the loader passes to each constructor: the count of arguments, the arguments and the environment.
pub(crate) type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

const DT_INIT_ARRAY: usize = 25;
const DT_INIT_ARRAYSZ: usize = 27;
const DT_FLAGS_1: usize = 0x6fff_fffb;
const DF_1_INITFIRST: usize = 0x20;
const RTLD_DL_LINKMAP: c_int = 2;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StartupError {
    #[error(
        "loads {0}, which is linked with `-z initfirst`, so libraries start before cutline does and their changes to \
         files could not be rolled back; link it without that flag"
    )]
    Overtaken(String),
    #[error("has a loader that does not start cutline first; use a distribution's own glibc, 2.34 or later")]
    UnknownLoader,
}

/// The public beginning of `struct link_map`.
#[repr(C)]
struct Library {
    base: usize,
    name: *const c_char,
    /// Tags with their values, up to a tag of zero.
    dynamic: *const [usize; 2],
    next: Option<&'static Library>,
}

/// # Safety
/// Call it only from this library's constructor, with the arguments that the loader has passed.
pub(crate) unsafe fn initialise_c_library(
    count: c_int,
    arguments: *mut *mut c_char,
    environment: *mut *mut c_char,
) -> Result<(), StartupError> {
    // SAFETY: nobody changes the variable meanwhile, since the program has not begun.
    if !unsafe { libc::environ }.is_null() {
        return Err(overtaker().map_or(StartupError::UnknownLoader, StartupError::Overtaken));
    }
    let library = Library::around(libc::gnu_get_libc_version as _).ok_or(StartupError::UnknownLoader)?;
    let list = library.value(DT_INIT_ARRAY).zip(library.value(DT_INIT_ARRAYSZ));
    let (offset, len_bytes) = list.ok_or(StartupError::UnknownLoader)?;
    // SAFETY: this is the loader's own way to call them. They only set variables, so they may run twice.
    unsafe {
        let first = (library.base + offset) as *const Constructor;
        for constructor in std::slice::from_raw_parts(first, len_bytes / size_of::<Constructor>()) {
            constructor(count, arguments, environment);
        }
        // This makes the loader run them now, with the arguments that they have just stored. If it ran them later,
        // they would take back what we add to the environment.
        libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
    }
    Ok(())
}

/// The library that started before this one. The loader honours `-z initfirst` only in the last library that
/// has it.
fn overtaker() -> Option<String> {
    let later = std::iter::successors(Library::around(overtaker as _)?.next, |library| library.next);
    let library =
        later.filter(|it| it.value(DT_FLAGS_1).is_some_and(|it| it & DF_1_INITFIRST != 0)).last()?;
    // SAFETY: the loader keeps a terminated name.
    Some(unsafe { CStr::from_ptr(library.name) }.to_string_lossy().into_owned())
}

impl Library {
    fn around(function: *const libc::c_void) -> Option<&'static Self> {
        let (mut symbol, mut library) = (std::mem::MaybeUninit::uninit(), std::ptr::null_mut());
        // SAFETY: the loader fills in both, and a library that the program starts with is never unloaded.
        unsafe {
            libc::dladdr1(function, symbol.as_mut_ptr(), &mut library, RTLD_DL_LINKMAP);
            library.cast::<Self>().as_ref()
        }
    }

    fn value(&self, wanted: usize) -> Option<usize> {
        // SAFETY: no entry after the last is read.
        let entries = (0..).map(|index| unsafe { *self.dynamic.add(index) });
        entries.take_while(|&[tag, _]| tag != 0).find(|&[tag, _]| tag == wanted).map(|[_, value]| value)
    }
}
