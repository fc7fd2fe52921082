//! Starts the one thread that is ours.

use super::park;
use cutline_guest::{CriticalSection, c_library};
use std::ffi::c_void;
use std::io;
use std::mem::{forget, transmute, zeroed};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// The C library takes a thread's thread-local variables out of its stack, so their whole MiB are added to this.
const STACK_BYTES: usize = 8 << 20;

/// Looked up once. A forked child must not ask the loader, which another thread may have been changing.
static THREAD_COUNT: OnceLock<Option<&AtomicU32>> = OnceLock::new();

fn find_thread_count() -> Option<&'static AtomicU32> {
    let count = c_library::find(c"__nptl_nthreads").or_else(find_unexported_thread_count)?;
    // SAFETY: an unsigned int that the C library only changes atomically.
    Some(unsafe { AtomicU32::from_ptr(count.cast()) })
}

/// Before glibc 2.34 the count has no symbol. It is the only variable that `pthread_create` increments.
fn find_unexported_thread_count() -> Option<*mut u8> {
    /// `lock inc dword [rip + ...]`
    const INCREMENT: [u8; 3] = [0xf0, 0xff, 0x05];
    const RTLD_DL_SYMENT: i32 = 1;
    let entry = c_library::find(c"pthread_create")?;
    let (mut place, mut symbol) = (std::mem::MaybeUninit::uninit(), null_mut());
    // SAFETY: the loader fills in both, and the function's code is readable and stays loaded.
    let code = unsafe {
        libc::dladdr1(entry.cast(), place.as_mut_ptr(), &mut symbol, RTLD_DL_SYMENT);
        std::slice::from_raw_parts(entry, symbol.cast::<libc::Elf64_Sym>().as_ref()?.st_size as usize)
    };
    let mut found = code.windows(INCREMENT.len() + 4).filter_map(|window| {
        let distance = i32::from_le_bytes(window.strip_prefix(&INCREMENT)?.try_into().ok()?);
        Some(window.as_ptr_range().end.wrapping_offset(distance as isize).cast_mut())
    });
    found.next().filter(|_| found.next().is_none())
}

/// Runs `work` on a thread that takes none of the program's signals and is never parked.
pub fn spawn_checkpointer(work: fn() -> !) -> io::Result<()> {
    static MAY_FREEZE: OnceLock<()> = OnceLock::new();
    extern "C" fn start(work: *mut c_void) -> *mut c_void {
        forget(CriticalSection::raise());
        let _ = rustix::thread::set_name(c"cutline-keeper");
        MAY_FREEZE.wait();
        // SAFETY: cast from this type below.
        unsafe { transmute::<*mut c_void, fn() -> !>(work)() }
    }

    crate::note_machine();
    // SAFETY: the sets are plain data, and the new thread inherits the mask that it is created under.
    let error = unsafe {
        let (mut all, mut before) = (zeroed(), zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        let mut attributes = zeroed();
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setstacksize(
            &mut attributes,
            STACK_BYTES + (crate::loader::thread_local_bytes() & !0xfffff),
        );
        let error = libc::pthread_create(&mut 0, &attributes, start, work as *mut c_void);
        libc::pthread_attr_destroy(&mut attributes);
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, null_mut());
        error
    };
    if error != 0 {
        return Err(io::Error::from_raw_os_error(error));
    }
    // A program whose main thread has left ends with its last thread, so the checkpointer must not be counted.
    let unknown =
        || io::Error::other("the C library's count of threads cannot be found; use a distribution's glibc");
    THREAD_COUNT.get_or_init(find_thread_count).ok_or_else(unknown)?.fetch_sub(1, SeqCst);
    // Only now: the C library claims the signal when it makes its first thread.
    park::install()?;
    MAY_FREEZE.get_or_init(|| ());
    Ok(())
}
