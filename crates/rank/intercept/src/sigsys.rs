//! Keeps `SIGSYS` for trapped calls, and lets the program believe that it has its own action for that signal.

use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{CriticalSection, identity, signal_stack};
use cutline_image::continuity::{Action, handlers};
use libc::{SA_NODEFER, SA_ONSTACK, SA_RESTART, SIGSYS, c_long, siginfo_t, ucontext_t};
use rustix::io;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};

/// The kernel's `struct sigaction`: handler, flags, restorer and mask. Atomic, because no lock is safe in a handler.
#[repr(transparent)]
pub(crate) struct SharedAction([AtomicU64; 4]);

/// The action that the kernel has.
pub(crate) static OURS: SharedAction = SharedAction([const { AtomicU64::new(0) }; 4]);
/// The action that the program has asked for.
static PROGRAMS: SharedAction = SharedAction([const { AtomicU64::new(0) }; 4]);
/// Whose memory this is. A child of `vfork` resets its actions in its parent's memory, which must not count.
static OWNER: AtomicI32 = AtomicI32::new(0);

impl SharedAction {
    fn get(&self) -> Action {
        // SAFETY: an action is four words, and any values will do.
        unsafe { std::mem::transmute(self.0.each_ref().map(|word| word.load(SeqCst))) }
    }

    fn set(&self, action: Action) {
        // SAFETY: as above.
        let words: [u64; 4] = unsafe { std::mem::transmute(action) };
        self.0.iter().zip(words).for_each(|(word, value)| word.store(value, SeqCst));
    }
}

pub(crate) fn install(handler: extern "C" fn(i32, &mut siginfo_t, &mut ucontext_t)) -> io::Result<()> {
    begin_process();
    // A trap while the handler is running must not find the signal blocked.
    let ours = Action::new(handler, (SA_RESTART | SA_NODEFER | SA_ONSTACK) as u64, !(1 << (SIGSYS - 1)));
    PROGRAMS.set(Action::of(SIGSYS)?);
    OURS.set(ours);
    ours.set(SIGSYS)
}

pub(crate) fn begin_process() {
    OWNER.store(identity::known_pid(), SeqCst);
}

/// `rt_sigaction`.
///
/// # Safety
/// The arguments must be right for the call.
pub(crate) unsafe fn change_action(number: c_long, arguments: Arguments) -> isize {
    let [signal, new, old, set_bytes, ..] = arguments;
    // SAFETY: each pointer is null or valid, and the first is read before the second is written.
    unsafe {
        if signal as i32 != SIGSYS || set_bytes != size_of::<u64>() {
            return handlers::change_action(number, arguments);
        }
        let (_shield, before) = (CriticalSection::raise(), PROGRAMS.get());
        if new != 0 && OWNER.load(SeqCst) == identity::known_pid() {
            PROGRAMS.set((new as *const Action).read_unaligned());
        }
        if old != 0 {
            (old as *mut Action).write_unaligned(before);
        }
    }
    0
}

/// For a `SIGSYS` that somebody has sent, or that a seccomp filter has raised.
pub(crate) fn deliver_to_program(info: &mut siginfo_t, context: &mut ucontext_t) {
    signal_stack::go_on_in_programs_place(
        PROGRAMS.get().flags & SA_ONSTACK as u64 != 0,
        deliver,
        info,
        context,
    );
}

extern "C" fn deliver(_: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    let action = PROGRAMS.get();
    if action.handler == libc::SIG_DFL {
        let (process, thread) = (rustix::process::getpid(), rustix::thread::gettid());
        let arguments = [process.as_raw_pid() as usize, thread.as_raw_pid() as usize, SIGSYS as usize];
        Action::default().set(SIGSYS).expect("the signal exists");
        // SAFETY: the process dies of the signal, as the program has asked.
        unsafe { syscall(libc::SYS_tgkill, arguments) };
    }
    if action.flags & libc::SA_RESETHAND as u32 as u64 != 0 {
        PROGRAMS.set(Action::default());
    }
    handlers::run_programs_handler(action, info, context);
}
