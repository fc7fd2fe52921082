//! Lets a forked child use our heap and the file journal, whatever other threads were doing with them.

use cutline_guest::{Shield, fence};
use cutline_image::scratch;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_CHILD: AtomicBool = AtomicBool::new(false);

pub(crate) fn is_child() -> bool {
    IS_CHILD.load(Relaxed)
}

#[unsafe(no_mangle)]
extern "C" fn fork() -> libc::pid_t {
    static REAL: OnceLock<extern "C" fn() -> libc::pid_t> = OnceLock::new();
    let real = REAL.get_or_init(|| {
        let entry = cutline_guest::detour::find(c"fork").expect("the C library can fork");
        // SAFETY: that is the signature of `fork`.
        unsafe { std::mem::transmute::<*mut u8, extern "C" fn() -> libc::pid_t>(entry) }
    });
    // A child would inherit the fences, but could not tell when its parent has saved what lies behind them.
    let _shield = Shield::raise();
    fence::lift(0..usize::MAX);
    let child = cutline_files::around_fork(|| scratch::while_locked(|| crate::HEAP.while_locked(|| real())));
    IS_CHILD.fetch_or(child == 0, Relaxed);
    child
}
