//! Does with one system call what its row in the table says.

use crate::hooks::hooks;
use crate::processes::{self, Start};
use crate::refusal::refuse;
use crate::table::{self, Action, Group, Row, Rule, Scope};
use crate::{free_numbers, generated_code, interrupted, left_out, redirection};
use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{CriticalSection, probes};
use libc::c_long;
use std::ffi::CStr;

/// How the code that made a call goes on.
pub(crate) enum Outcome {
    /// With this result, in which an error is a negated number.
    Done(isize),
    /// As a new process, with a result of zero and this stack pointer.
    ChildOnStack(usize),
    /// The call has not been made, because it needs the caller's own registers and stack.
    InPlace,
}

/// A thread that is behind a shield runs our own code, whose calls are neither checked nor refused, unless
/// one of the program's signal handlers has interrupted that code.
///
/// # Safety
/// The arguments must be right for the call, apart from pointers that the kernel would answer with `EFAULT`.
#[inline]
pub(crate) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Outcome {
    let interruption = CriticalSection::interruption();
    let is_ours = CriticalSection::is_raised() && interruption.is_none();
    // SAFETY: the caller's promise, and the pointers that a handler reads have been checked by then.
    unsafe {
        let Some((group, row)) = table::look_up(number, &arguments) else {
            if !is_ours {
                refuse_unknown(number);
            }
            return Outcome::Done(syscall(number, arguments));
        };
        if !is_ours {
            if !row.pointers.iter().all(|pointer| pointer.is_valid(&arguments)) {
                left_out::check(number, &arguments, row, -libc::EFAULT as isize);
                return Outcome::Done(-libc::EFAULT as isize);
            }
            if free_numbers::is_on_closed(number, &arguments) {
                return Outcome::Done(-libc::EBADF as isize);
            }
            if let Some(signal) = interruption {
                interrupted::refuse_file_change(signal, number, &arguments, group, row);
            }
            match group.rule {
                Rule::Missing(errno) => return Outcome::Done(-errno as isize),
                Rule::Refused { .. } => refuse_if_needed(number, &arguments, group, row),
                _ => {}
            }
        }
        let sets_limit =
            number == libc::SYS_setrlimit || (number == libc::SYS_prlimit64 && arguments[2] != 0);
        if sets_limit {
            // The new limit may leave no room for our first stack.
            cutline_guest::stack::with_room(|| ());
        }
        let arguments = generated_code::restrict(number, arguments, is_ours);
        let result = match row.action {
            Action::Kernel | Action::ByCommand(_) => syscall(number, arguments),
            Action::Files if is_ours => (hooks().file_call)(number, arguments),
            Action::Files if probes::are_renamed() => file_call_on_own_probe(number, arguments),
            Action::Files => redirection::file_call(number, arguments),
            Action::Run(handler) => keeping_errno(|| handler(number, arguments)),
            Action::InPlace => return Outcome::InPlace,
            Action::Clone => {
                return match processes::start(number, arguments) {
                    Start::Forked(result) => Outcome::Done(result),
                    Start::ChildOnStack(stack) => Outcome::ChildOnStack(stack),
                    Start::SharesMemory => Outcome::InPlace,
                };
            }
        };
        if !is_ours {
            left_out::check(number, &arguments, row, result);
            free_numbers::note_result(number, &arguments, result);
        }
        if sets_limit {
            (hooks().limit_changed)();
        }
        cutline_image::note_mapping(number, &arguments, result);
        Outcome::Done(result)
    }
}

/// Likewise for a `syscall` instruction, whose stack pointer is `stack`.
///
/// # Safety
/// As for [`dispatch`].
#[inline]
pub(crate) unsafe fn dispatch_from(stack: usize, number: c_long, mut arguments: Arguments) -> Outcome {
    if number == libc::SYS_sigaltstack {
        arguments[2] = stack;
    }
    // SAFETY: the caller's promise.
    unsafe { dispatch(number, arguments) }
}

/// # Safety
/// As for [`dispatch`], and the pointers have been checked.
#[cold]
unsafe fn file_call_on_own_probe(number: c_long, mut arguments: Arguments) -> isize {
    let position = match number {
        libc::SYS_open | libc::SYS_unlink => Some(0),
        libc::SYS_openat | libc::SYS_unlinkat => Some(1),
        _ => None,
    };
    // SAFETY: that argument is a path, and its replacement outlives the call.
    unsafe {
        let path = position.filter(|it| arguments[*it] != 0);
        let renamed = path.and_then(|it| Some((it, probes::rename(CStr::from_ptr(arguments[it] as _))?)));
        renamed.iter().for_each(|(position, path)| arguments[*position] = path.as_ptr() as usize);
        redirection::file_call(number, arguments)
    }
}

/// A system call does not change `errno`, whatever our code has called meanwhile.
#[inline]
fn keeping_errno(work: impl FnOnce() -> isize) -> isize {
    // SAFETY: each thread has an `errno`, for as long as it lives.
    unsafe {
        let (errno, before) = (libc::__errno_location(), *libc::__errno_location());
        let result = work();
        *errno = before;
        result
    }
}

#[cold]
fn refuse_unknown(number: c_long) {
    if !(hooks().has_job_ended)() {
        refuse(format_args!("system call {number}"), table::UNKNOWN_REASON, table::UNKNOWN_CURE)
    }
}

#[cold]
fn refuse_if_needed(number: c_long, arguments: &Arguments, group: &Group, row: &Row) {
    let Rule::Refused { scope, cure, unless } = group.rule else { return };
    let is_exempt = unless.is_some_and(|exception| (exception.applies)(number, arguments));
    if is_exempt || (hooks().has_job_ended)() {
        return;
    }
    let call = || table::describe(number, arguments, row);
    if scope == Scope::Everywhere || (hooks().is_rank)() {
        refuse(call(), group.note, cure);
    }
    cutline_guest::unsavable::note(|| format!("calls {}, which {}; {cure}", call(), group.note));
}
