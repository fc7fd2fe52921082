//! Lets a request to cancel a thread outlast a restore.
//!
//! `pthread_cancel` sends a signal, and the C library's handler ignores it unless the sender is this very process. A
//! signal that was on its way at the cut names the process that was saved. So while that handler runs, the library's own
//! `getpid` answers with the sender.

use super::handlers;
use crate::process::actions::Action;
use libc::{pid_t, siginfo_t, ucontext_t};
use rustix::io;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};

pub(super) const SIGNAL: i32 = 32;

static LIBRARY_HANDLER: AtomicUsize = AtomicUsize::new(0);

cutline_guest::per_thread!(unsafe fn sender() -> &AtomicI32 = "cutline_cancel_sender");

/// Installs the C library's action for [`SIGNAL`].
pub(super) fn set_action(action: Action) -> io::Result<()> {
    // The handler does not return, and so would keep our signal stack for good.
    let ours = Action::new(on_cancel, action.flags & !libc::SA_ONSTACK as u64, u64::MAX);
    if !action.has_handler() || action.handler == ours.handler {
        return action.set(SIGNAL);
    }
    LIBRARY_HANDLER.store(action.handler, SeqCst);
    ours.set(SIGNAL)
}

extern "C" fn on_cancel(_: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    if info.si_code == libc::SI_TKILL {
        // SAFETY: a signal with that code names its sender.
        sender().store(unsafe { info.si_pid() }, SeqCst);
    }
    handlers::run_programs_handler(Action::raw(LIBRARY_HANDLER.load(SeqCst), 0, 0), info, context);
    sender().store(0, SeqCst);
}

/// The C library's own `getpid`, which it compares with the sender of its signals. The program gets
/// [`ids::getpid`](super::ids::getpid) instead.
pub extern "C" fn library_getpid() -> pid_t {
    match sender().swap(0, SeqCst) {
        0 => rustix::process::getpid().as_raw_pid(),
        sender => sender,
    }
}
