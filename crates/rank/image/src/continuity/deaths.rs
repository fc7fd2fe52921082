//! Tells the rank what it needs in order to miss a process for which nobody waits.

use super::{Action, handlers};
use crate::process::actions::catchable_signals;
use cutline_guest::CriticalSection;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// All but the last are called behind a shield, perhaps in a signal handler.
pub struct Hooks {
    /// This process is about to die of a signal that was meant for it.
    pub dying: fn(),
    /// From now on the kernel reaps this process's children.
    pub ignoring_children: fn(),
    /// Whether this process has to leave an heir before it dies of the signal.
    pub needs_heir: fn(i32) -> bool,
    /// Sees to both. It is called as one of the program's handlers would be.
    pub leave_heir: fn(i32) -> !,
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();
static REPORTS_EVERY_DEATH: AtomicBool = AtomicBool::new(false);
static MAY_NEED_HEIR: AtomicBool = AtomicBool::new(false);

pub fn install(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
    note_present_action();
}

/// For an action that comes from before an `exec` or a restore.
pub fn note_present_action() {
    Action::of(libc::SIGCHLD).iter().for_each(|action| note_action(libc::SIGCHLD, action));
}

/// For a process that may be reaped unseen. From now on it says that it is dying, whichever signal it could catch.
pub fn report_every_death() {
    if !REPORTS_EVERY_DEATH.swap(true, SeqCst) {
        catchable_signals().filter(|it| is_reported(*it)).for_each(handlers::stand_in_for_default);
    }
}

/// For a process that leads its rank in a wrapper's place. `SIGTERM` comes to our handler anyway.
pub fn prepare_for_heir() {
    MAY_NEED_HEIR.store(true, SeqCst);
    handlers::stand_in_for_default(libc::SIGPIPE);
}

/// What to call in place of the signal's default action, if anything.
pub(super) fn way_to_leave_heir(signal: i32) -> Option<fn(i32) -> !> {
    let _shield = CriticalSection::raise();
    HOOKS
        .get()
        .filter(|hooks| MAY_NEED_HEIR.load(SeqCst) && (hooks.needs_heir)(signal))
        .map(|it| it.leave_heir)
}

/// Ends this process by `signal`, from whichever thread.
pub fn die_of(signal: i32) {
    let _ = Action::default().set(signal);
    crate::kernel::change_signal_mask(libc::SIG_UNBLOCK, handlers::bit(signal));
    let thread = rustix::thread::gettid().as_raw_pid() as usize;
    // SAFETY: the call touches no memory.
    let _ = unsafe { crate::kernel::call(libc::SYS_tkill, [thread, signal as usize]) };
}

/// Whether our handler has to stand in for the default action, so that the death is reported.
pub(super) fn is_reported(signal: i32) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSYS, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let is_harmless = matches!(signal, SIGCHLD | SIGCONT | SIGTSTP | SIGTTIN | SIGTTOU | SIGURG | SIGWINCH);
    (REPORTS_EVERY_DEATH.load(SeqCst) && !is_harmless && signal != SIGSYS)
        || (MAY_NEED_HEIR.load(SeqCst) && signal == libc::SIGPIPE)
}

pub(super) fn note_action(signal: i32, action: &Action) {
    let ignores = action.handler == libc::SIG_IGN || action.flags & libc::SA_NOCLDWAIT as u64 != 0;
    if let Some(hooks) = HOOKS.get().filter(|_| signal == libc::SIGCHLD && ignores) {
        let _shield = CriticalSection::raise();
        (hooks.ignoring_children)();
    }
}

pub(super) fn note_dying() {
    let _shield = CriticalSection::raise();
    HOOKS.get().inspect(|hooks| (hooks.dying)());
}
