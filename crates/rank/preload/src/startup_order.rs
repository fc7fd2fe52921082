//! Lets this library start before every other, so that what their constructors do to files is journalled too.
//!
//! The library is linked with `-z initfirst`, which puts its constructor ahead of all others, the C library's included.
//! So it first has to run the C library's, which set `environ` and the program's name.
//!
//! The loader honours that flag for one library only, and before glibc 2.34 libpthread has it too. There our constructor is
//! appended to libpthread's, while that starts.

use cutline_guest::{c_library, pointers};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::{CStr, c_char, c_int};
use std::sync::OnceLock;

/// What the loader passes to each constructor: the count of arguments, the arguments and the environment.
pub(crate) type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

const DT_INIT: usize = 12;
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
    #[error("has a loader that does not start cutline first; use a distribution's own glibc, 2.28 or later")]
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
    let c_library = Library::around(libc::gnu_get_libc_version as _).ok_or(StartupError::UnknownLoader)?;
    // Where `dlopen` is in a library of its own, that keeps its own copy of the arguments.
    let opener = c_library::is_split().then(|| Library::around(libc::dlerror as _)).flatten();
    // SAFETY: this is the loader's own way to call them. They only set variables, so they may run twice.
    unsafe {
        for library in [c_library].into_iter().chain(opener) {
            let first =
                library.value(DT_INIT).map(|it| std::mem::transmute::<usize, Constructor>(library.base + it));
            let others = library.constructors().ok_or(StartupError::UnknownLoader)?;
            first.iter().chain(&*others).for_each(|constructor| constructor(count, arguments, environment));
        }
        // This makes the loader run them now, with the arguments that they have just stored. If it ran them later,
        // they would take back what we add to the environment.
        libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
    }
    Ok(())
}

/// Only libpthread before glibc 2.34 calls this, from its first constructor.
#[unsafe(no_mangle)]
unsafe extern "C" fn __getrlimit(resource: libc::__rlimit_resource_t, limit: *mut libc::rlimit) -> c_int {
    // SAFETY: the program has not begun while there is no environment, and the call is libpthread's own.
    unsafe {
        if libc::environ.is_null() && c_library::is_split() {
            // If this fails, our constructor finds that it has been overtaken.
            follow_thread_library();
        }
        libc::getrlimit(resource, limit)
    }
}

/// # Safety
/// libpthread must be starting, and there must be no other thread.
unsafe fn follow_thread_library() -> Option<()> {
    static REPLACED: OnceLock<Constructor> = OnceLock::new();
    unsafe extern "C" fn both(count: c_int, arguments: *mut *mut c_char, environment: *mut *mut c_char) {
        // SAFETY: the loader calls this in the place of the first, and nothing else has started.
        unsafe {
            REPLACED.wait()(count, arguments, environment);
            crate::start(count, arguments, environment);
        }
    }
    let library = Library::around(libc::pthread_attr_setguardsize as _)?;
    // SAFETY: the list is in the library's data, and its page ends with the access that it had.
    unsafe {
        let list = library.constructors().filter(|list| !list.is_empty())?;
        let last = list.cast::<Constructor>().add(list.len() - 1);
        let (page, was_writable) = ((last as usize & !0xfff) as _, pointers::is_writable(last as usize, 1));
        REPLACED.set(last.read()).ok()?;
        mprotect(page, 0x1000, MprotectFlags::READ | MprotectFlags::WRITE).ok()?;
        last.write(both);
        if was_writable { Some(()) } else { mprotect(page, 0x1000, MprotectFlags::READ).ok() }
    }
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

    fn constructors(&self) -> Option<*mut [Constructor]> {
        let (offset, len_bytes) = self.value(DT_INIT_ARRAY).zip(self.value(DT_INIT_ARRAYSZ))?;
        Some(std::ptr::slice_from_raw_parts_mut(
            (self.base + offset) as _,
            len_bytes / size_of::<Constructor>(),
        ))
    }

    fn value(&self, wanted: usize) -> Option<usize> {
        // SAFETY: no entry after the last is read.
        let entries = (0..).map(|index| unsafe { *self.dynamic.add(index) });
        entries.take_while(|&[tag, _]| tag != 0).find(|&[tag, _]| tag == wanted).map(|[_, value]| value)
    }
}
