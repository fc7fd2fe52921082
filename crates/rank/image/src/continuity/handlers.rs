//! Stands between the kernel and the program's signal handlers.
//!
//! A handler that ran behind a shield would have its writes taken for ours, and might jump away with our
//! locks held. So a signal that finds a shield up is queued again, and stays blocked until it is lowered.
//! And a [`notice`] to the whole job reaches neither a handler nor the default action.

use super::{cancel, deaths, faults, notice, restart};
use crate::kernel;
use crate::process::actions::{Action, Handler, catchable_signals};
use crate::process::{pending, vdso};
use crate::threads::vectors::{self, Stamp};
use cutline_guest::detour::Arguments;
use cutline_guest::{CriticalSection, PARK_SIGNAL, interruptions, signal_stack};
use libc::{SA_SIGINFO, siginfo_t, ucontext_t};
use rustix::io::{self, Errno};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// Marks, in [`HANDLERS`], those that the program installed with `SA_SIGINFO`.
const WANTS_INFO: usize = 1 << 63;
/// Marks one for faults that has `SA_RESETHAND`. The kernel must not see that, or a fence would use it up.
const RUNS_ONCE: usize = 1 << 62;
/// Marks one for a notice's signal that lacks `SA_RESTART`. The kernel must not see that, or a notice would fail a call.
const INTERRUPTS: usize = 1 << 61;
/// Marks one for any signal that lacks `SA_RESTART`.
const LACKS_RESTART: usize = 1 << 60;
/// Marks one that lacks `SA_ONSTACK`. The kernel gets that all the same for a signal that the program may never see.
const LACKS_STACK: usize = 1 << 59;
const MARKS: usize = WANTS_INFO | RUNS_ONCE | INTERRUPTS | LACKS_RESTART | LACKS_STACK;
const SA_ONSTACK: u64 = libc::SA_ONSTACK as u64;
const SA_RESTART: u64 = libc::SA_RESTART as u64;
const SA_RESETHAND: u64 = libc::SA_RESETHAND as u32 as u64;
/// What a handler may need of its stack after a restore: its signal frame, a second register area, and our own frames.
const PARKING_STACK_BYTES: usize = 12 << 10;

static HANDLERS: [AtomicUsize; 65] = [const { AtomicUsize::new(0) }; _];
/// False in a process that is no part of the job, whose handlers are not counted.
static IS_INSTALLED: AtomicBool = AtomicBool::new(false);

struct Signals {
    handled: AtomicU32,
    deferred: AtomicU64,
}

cutline_guest::per_thread!(unsafe fn this_thread() -> &Signals = "cutline_signals");

/// `SIGSYS` belongs to whoever traps system calls.
pub(super) fn install() {
    IS_INSTALLED.store(true, SeqCst);
    for signal in catchable_signals().filter(|&signal| signal != libc::SIGSYS) {
        if let Some(action) =
            Action::of(signal).ok().filter(|it| it.has_handler() || notice::SIGNALS.contains(&signal))
        {
            // It fails only for the C library's own two signals, which stay as they are.
            let _ = exchange(signal, Some(action));
        }
    }
    // Before glibc 2.34 this handler is installed at the start, not at the first use.
    if let Some(action) = Action::of(cancel::SIGNAL).ok().filter(Action::has_handler) {
        cancel::set_action(action).expect("the signal has just had a handler");
    }
}

/// For a signal whose default action has come to need [`on_unhandled`].
pub(super) fn stand_in_for_default(signal: i32) {
    if let Some(default) = Action::of(signal).ok().filter(|it| it.handler == libc::SIG_DFL) {
        // It fails only for the C library's own two signals.
        let _ = exchange(signal, Some(default));
    }
}

/// For the handler of a trapped system call, which is entered with every other signal blocked. It runs `call` as the
/// interrupted code would have: under its mask, and so with cuts and restores possible. The mask that `call` leaves is
/// the one that the code goes on with. The context must be complete when `call` returns, since this may not return.
pub fn outside_handler(context: &mut ucontext_t, call: impl FnOnce(&mut ucontext_t)) {
    let stamp = Stamp::now();
    let added = if vectors::holds_tiles(context) { bit(PARK_SIGNAL) & !*mask_of(context) } else { 0 };
    kernel::change_signal_mask(libc::SIG_SETMASK, *mask_of(context) | added);
    call(context);
    *mask_of(context) = kernel::change_signal_mask(libc::SIG_BLOCK, u64::MAX) & !added;
    vectors::leave_handler(context, stamp);
}

/// Whether the interrupted code is the vDSO's, in which no thread may be parked.
pub fn is_in_vdso(context: &ucontext_t) -> bool {
    vdso::was_interrupted(context)
}

/// For the checkpointer, once it has raised fences: takes over the signal for faults, and opens it for itself.
pub(crate) fn expect_faults() -> io::Result<()> {
    if faults::kept_open() != 0 {
        exchange(libc::SIGSEGV, Some(exchange(libc::SIGSEGV, None)?))?;
        kernel::change_signal_mask(libc::SIG_UNBLOCK, faults::kept_open());
    }
    Ok(())
}

/// For a handler in which a cut may have come.
pub(crate) fn keep_faults_open(context: &mut ucontext_t) {
    *mask_of(context) &= !(faults::kept_open() | kernel::NEVER_BLOCKED);
}

pub(crate) const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// Changes whenever this thread runs one of the program's handlers.
pub(super) fn count() -> u32 {
    this_thread().handled.load(SeqCst)
}

/// For a wait that has failed with `EINTR`, and began when [`count`] was `before`: whether only a cut or a notice can be the cause.
/// Our own code must hear even of that, so that it can lower its shield.
pub(super) fn should_wait_again(before: u32) -> bool {
    IS_INSTALLED.load(SeqCst) && count() == before && !CriticalSection::is_raised()
}

/// Runs the program's handler for a signal that did not come through [`on_signal`].
pub fn run_programs_handler(action: Action, info: &mut siginfo_t, context: &mut ucontext_t) {
    if action.has_handler() {
        this_thread().handled.fetch_add(1, SeqCst);
        (action.flags & SA_RESTART == 0).then(interruptions::note);
        outside_handler(context, |context| {
            signal_stack::run_handler(context, |context| action.run(info.si_signo, info, context));
        });
    }
}

/// For the handler of the signal that a thread sends itself on lowering its shield.
pub(crate) fn admit_deferred(context: &mut ucontext_t) {
    *mask_of(context) &= !this_thread().deferred.swap(0, SeqCst);
}

fn mask_of(context: &mut ucontext_t) -> &mut u64 {
    // SAFETY: a `sigset_t` is an array of words, the first of which is the kernel's.
    unsafe { &mut *(&raw mut context.uc_sigmask).cast() }
}

/// Entered with [`PARK_SIGNAL`] blocked.
extern "C" fn on_signal(signal: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    if faults::is_ours(signal, info, context) {
        return;
    }
    if !CriticalSection::is_raised() {
        // The shield may have come down just now, and the next chance would be with a nested context.
        admit_deferred(context);
    } else if can_wait(signal, info) && CriticalSection::defers_parking() {
        this_thread().deferred.fetch_or(bit(signal), SeqCst);
        return defer(signal, info, context, on_signal);
    }
    if notice::is_for_the_job(info) {
        return rearm(signal, on_signal);
    }
    let wants_signal_stack = HANDLERS[signal as usize].load(SeqCst) & LACKS_STACK == 0;
    signal_stack::go_on_in_programs_place(wants_signal_stack, deliver, info, context);
}

extern "C" fn deliver(signal: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    notice::unmark(info, cutline_guest::identity::Ids::now());
    this_thread().handled.fetch_add(1, SeqCst);
    let stamp = Stamp::now();
    let handler = HANDLERS[signal as usize].load(SeqCst);
    interrupt_call(handler, context);
    if handler & RUNS_ONCE != 0 {
        let _ = exchange(signal, Some(Action::default()));
    }
    signal_stack::run_handler(context, |context| {
        let parking = if can_park_within(context) { bit(PARK_SIGNAL) } else { 0 };
        kernel::change_signal_mask(libc::SIG_UNBLOCK, parking | faults::kept_open());
        CriticalSection::run_handler(signal, || {
            Action::raw(handler & !MARKS, 0, 0).run(signal, info, context)
        });
        kernel::change_signal_mask(libc::SIG_BLOCK, u64::MAX);
    });
    keep_faults_open(context);
    vectors::leave_handler(context, stamp);
}

/// Has the interrupted call fail with `EINTR` if the program's `handler` asks for that, where the kernel does not see to it.
fn interrupt_call(handler: usize, context: &mut ucontext_t) {
    if handler & INTERRUPTS != 0 {
        restart::undo(context);
    }
    if handler & LACKS_RESTART != 0 {
        interruptions::note();
    }
}

/// Stands in for the default action, which is to die.
extern "C" fn on_unhandled(signal: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    if notice::is_for_the_job(info) || faults::is_ours(signal, info, context) {
        return;
    }
    if deaths::way_to_leave_heir(signal).is_none() {
        deaths::note_dying();
        let _ = Action::default().set(signal);
        pending::queue_for_this_thread(info);
    } else if CriticalSection::is_raised() && CriticalSection::defers_parking() {
        this_thread().deferred.fetch_or(bit(signal), SeqCst);
        defer(signal, info, context, on_unhandled);
    } else {
        signal_stack::go_on_in_programs_place(false, leave_heir, info, context);
    }
}

/// The thread does not come back, so it can be parked whatever has been interrupted.
extern "C" fn leave_heir(signal: i32, _: &mut siginfo_t, context: &mut ucontext_t) {
    signal_stack::run_handler(context, |_| {
        kernel::change_signal_mask(libc::SIG_UNBLOCK, bit(PARK_SIGNAL) | faults::kept_open());
        deaths::way_to_leave_heir(signal).map_or_else(|| deaths::die_of(signal), |leave| leave(signal));
    });
}

/// A fault would only happen again, and `abort` does not come back. A `SIGABRT` from a timer or another process can wait.
fn can_wait(signal: i32, info: &siginfo_t) -> bool {
    match signal {
        libc::SIGABRT => info.si_code != libc::SI_TKILL,
        _ => !is_for_failures(signal) || info.si_code <= 0,
    }
}

fn is_for_failures(signal: i32) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
    matches!(signal, SIGSEGV | SIGBUS | SIGFPE | SIGILL | SIGTRAP | SIGSYS | SIGABRT)
}

fn defer(signal: i32, info: &siginfo_t, context: &mut ucontext_t, ours: Handler) {
    // With `SA_NODEFER` it would come straight back.
    kernel::change_signal_mask(libc::SIG_BLOCK, bit(signal));
    rearm(signal, ours);
    pending::queue_for_this_thread(info);
    *mask_of(context) |= bit(signal);
}

/// With `SA_RESETHAND` the kernel has used the handler up, though the program's has not run.
fn rearm(signal: i32, ours: Handler) {
    if let Ok(mut action) = Action::of(signal)
        && action.flags & SA_RESETHAND != 0
    {
        action.handler = ours as usize;
        let _ = action.set(signal);
    }
}

fn can_park_within(context: &ucontext_t) -> bool {
    let room_bytes = (&raw const *context as usize).wrapping_sub(context.uc_stack.ss_sp as usize);
    let is_on_small_stack = room_bytes < context.uc_stack.ss_size.min(PARKING_STACK_BYTES);
    !is_on_small_stack && crate::threads::park::is_possible(context)
}

/// Installs the program's action, if any, and returns the one before as the program knows it.
fn exchange(signal: i32, new: Option<Action>) -> io::Result<Action> {
    let slot = HANDLERS
        .get(signal as usize)
        .filter(|_| !matches!(signal, cancel::SIGNAL | PARK_SIGNAL))
        .ok_or(Errno::INVAL)?;
    let _shield = CriticalSection::raise();
    let (mut old, handler) = (Action::of(signal)?, slot.load(SeqCst));
    let is_notice = notice::SIGNALS.contains(&signal);
    let ours: Handler = on_signal;
    let was_used_up = old.handler == libc::SIG_DFL && old.mask & bit(PARK_SIGNAL) != 0;
    if old.handler == on_unhandled as *const () as usize {
        old = Action::default();
    } else if old.handler == ours as usize || was_used_up {
        old.handler = if was_used_up { libc::SIG_DFL } else { handler & !MARKS };
        old.flags |= if handler & RUNS_ONCE != 0 { SA_RESETHAND } else { 0 };
        old.flags &= if handler & WANTS_INFO == 0 { !SA_SIGINFO as u64 } else { u64::MAX };
        old.flags &= if handler & INTERRUPTS != 0 { !SA_RESTART } else { u64::MAX };
        old.flags &= if handler & LACKS_STACK != 0 { !SA_ONSTACK } else { u64::MAX };
        old.mask &= !bit(PARK_SIGNAL);
    }
    new.inspect(|new| deaths::note_action(signal, new));
    let is_for_fences = bit(signal) & faults::kept_open() != 0;
    match new {
        Some(new) if new.has_handler() => {
            let hidden = if is_for_fences { new.flags & SA_RESETHAND } else { 0 };
            let added = if is_notice { SA_RESTART & !new.flags } else { 0 };
            let mark = |flag: u64, mark: usize| if flag != 0 { mark } else { 0 };
            let marks = mark(new.flags & SA_SIGINFO as u64, WANTS_INFO) | mark(hidden, RUNS_ONCE);
            let marks = marks
                | mark(SA_RESTART & !new.flags, LACKS_RESTART)
                | mark(SA_ONSTACK & !new.flags, LACKS_STACK);
            slot.store(new.handler | marks | mark(added, INTERRUPTS), SeqCst);
            let added = added | if is_notice || is_for_fences { SA_ONSTACK } else { 0 };
            Action::new(ours, new.flags & !hidden | added, new.mask | bit(PARK_SIGNAL)).set(signal)?;
        }
        // The slot is left alone: the caller may be a child of `vfork`, in its parent's memory.
        Some(new)
            if (new.handler == libc::SIG_DFL && (is_notice || deaths::is_reported(signal)))
                || is_for_fences =>
        {
            Action::new(on_unhandled, SA_RESTART | SA_ONSTACK, bit(PARK_SIGNAL)).set(signal)?;
        }
        Some(new) => new.set(signal)?,
        None => {}
    }
    Ok(old)
}

/// `rt_sigaction`.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn change_action(_: libc::c_long, [signal, new, old, set_bytes, ..]: Arguments) -> isize {
    if set_bytes != size_of::<u64>() {
        return -libc::EINVAL as isize;
    }
    // SAFETY: it is null or valid.
    let new = (new != 0).then(|| unsafe { (new as *const Action).read_unaligned() });
    let new = new.map(|new| Action::raw(new.handler, new.flags, new.mask));
    let before = match signal as i32 {
        signal @ (cancel::SIGNAL | PARK_SIGNAL) => exchange_reserved(signal, new),
        signal => exchange(signal, new),
    };
    match before {
        Ok(before) if old != 0 => {
            // SAFETY: it is valid.
            unsafe { (old as *mut Action).write_unaligned(before) };
            0
        }
        Ok(_) => 0,
        Err(error) => -error.raw_os_error() as isize,
    }
}

/// For the C library's own two signals. A second copy of the library must not replace the handler that parks.
fn exchange_reserved(signal: i32, new: Option<Action>) -> io::Result<Action> {
    let old = Action::of(signal)?;
    match new {
        Some(new) if signal == cancel::SIGNAL => cancel::set_action(new)?,
        Some(new) if !(new.has_handler() && old.has_handler()) => new.set(signal)?,
        Some(new) => crate::threads::park::note_c_library_action(new),
        None => {}
    }
    Ok(old)
}
