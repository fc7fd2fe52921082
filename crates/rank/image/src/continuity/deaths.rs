//! Tells the rank what it needs in order to miss a process for which nobody waits.

use super::Action;
use cutline_guest::CriticalSection;
use std::sync::OnceLock;

/// Both are called behind a shield, perhaps in a signal handler.
pub struct Hooks {
    /// This process is about to die of a signal that was meant for it.
    pub dying: fn(),
    /// From now on the kernel reaps this process's children.
    pub ignoring_children: fn(),
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

pub fn install(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
    note_present_action();
}

/// For an action that comes from before an `exec` or a restore.
pub fn note_present_action() {
    Action::of(libc::SIGCHLD).iter().for_each(|action| note_action(libc::SIGCHLD, action));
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
