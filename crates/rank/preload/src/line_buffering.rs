//! `mpirun` gives a rank a terminal, so C and Python print each line as it comes. The job's own pipe stands for that
//! terminal. Output that is redirected is buffered as it is anywhere else.

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Python asks about its three streams in order, as it makes them. Whoever asks later gets the truth.
static IS_PYTHON_CHOOSING: AtomicBool = AtomicBool::new(false);

/// Comes before `main`.
pub(crate) fn install() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    if cutline_files::is_standard_output() {
        // SAFETY: the C library has set up `stdout` before any constructor runs.
        unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
        IS_PYTHON_CHOOSING.store(address_in_python() != 0, Relaxed);
    }
}

/// Zero unless the program holds an interpreter.
#[unsafe(naked)]
extern "C" fn address_in_python() -> usize {
    std::arch::naked_asm!(".weak Py_Initialize", "mov rax, [rip + Py_Initialize@GOTPCREL]", "ret")
}

/// Stands in for the C library's.
#[unsafe(no_mangle)]
extern "C" fn isatty(fd: c_int) -> c_int {
    let is_jobs_pipe = || {
        let _shield = cutline_guest::CriticalSection::raise();
        cutline_files::is_standard_output()
    };
    match fd {
        libc::STDOUT_FILENO if IS_PYTHON_CHOOSING.load(Relaxed) && is_jobs_pipe() => return 1,
        libc::STDERR_FILENO => IS_PYTHON_CHOOSING.store(false, Relaxed),
        _ => {}
    }
    let mut settings = std::mem::MaybeUninit::uninit();
    // SAFETY: the call fills in no more than the settings.
    c_int::from(unsafe { libc::tcgetattr(fd, settings.as_mut_ptr()) } == 0)
}
