//! Tells the rank what it needs in order to miss a process for which nobody waits.

use super::{Action, handlers};
use crate::process::actions::catchable_signals;
use cutline_guest::CriticalSection;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Both are called behind a shield, perhaps in a signal handler.
pub struct Hooks {
    /// This process is about to die of a signal that was meant for it.
    pub dying: fn(),
    /// From now on the kernel reaps this process's children.
    pub ignoring_children: fn(),
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();
static REPORTS_EVERY_DEATH: AtomicBool = AtomicBool::new(false);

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

/// Whether our handler has to stand in for the default action, so that the death is reported.
pub(super) fn is_reported(signal: i32) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSYS, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let is_harmless = matches!(signal, SIGCHLD | SIGCONT | SIGTSTP | SIGTTIN | SIGTTOU | SIGURG | SIGWINCH);
    REPORTS_EVERY_DEATH.load(SeqCst) && !is_harmless && signal != SIGSYS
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
