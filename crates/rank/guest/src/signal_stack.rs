//! Gives each thread a stack of ours, for the signals and the frames that a plain run would not have.
//!
//! The program's stack may be nearly full, with its data just below. So the kernel always has our stack for the thread's
//! signal stack, and the program only believes that it has set another. A system call moves to our stack too, unless
//! its caller's is known to have room.
//!
//! The program's code never runs on that stack, since a handler may switch to another coroutine and come back much
//! later. Its signal frame is moved to where the kernel would have put it ([`go_on_in_programs_place`]). If the
//! signal has interrupted us there, the thread is given a new stack instead ([`run_handler`]).
//! journal/bugs/bug-1450-cut-overruns-a-nearly-full-stack.md has the reasons.

use crate::CriticalSection;
use crate::detour::{Arguments, unfenced_syscall};
use crate::loans;
use crate::stack::{STACK_BYTES, give_back, holds, take};
use libc::{REG_RSP, SS_DISABLE, SS_ONSTACK, siginfo_t, stack_t, ucontext_t};
use std::arch::{asm, naked_asm};
use std::mem::offset_of;
use std::ops::Range;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};

type Handler = extern "C" fn(i32, &mut siginfo_t, &mut ucontext_t);

const SS_AUTODISARM: i32 = i32::MIN;
const RED_ZONE_BYTES: usize = 128;
/// Of the registers in a signal frame.
const FRAME_ALIGNMENT: usize = 64;
/// More than a call takes, with a signal frame and the C library's data at the top of a thread's stack.
const ROOM_BYTES: usize = 16 << 10;
const NONE: stack_t = stack_t { ss_sp: std::ptr::null_mut(), ss_flags: SS_DISABLE, ss_size: 0 };

/// Atomic only because a signal handler on the same thread looks at it.
#[repr(C)]
struct Stacks {
    /// The end of our stack, or 0.
    top: AtomicUsize,
    /// The stack pointers that are known to have room below them.
    roomy_start: AtomicUsize,
    roomy_bytes: AtomicUsize,
    /// The start of the stack that was last left to one of the program's handlers, or 0.
    lent: AtomicUsize,
    /// Where the call that has moved to our stack has left the program's, or 0.
    origin: AtomicUsize,
    /// The signal stack that the program has set, which has no bytes if there is none.
    programs_start: AtomicUsize,
    programs_bytes: AtomicUsize,
    programs_flags: AtomicI32,
}

crate::per_thread!(unsafe fn this_thread() -> &Stacks = "cutline_signal_stacks");

impl Stacks {
    fn start(&self) -> usize {
        self.top.load(SeqCst).saturating_sub(STACK_BYTES)
    }

    fn programs(&self) -> stack_t {
        match self.programs_bytes.load(SeqCst) {
            0 => NONE,
            ss_size => stack_t {
                ss_sp: self.programs_start.load(SeqCst) as _,
                ss_flags: self.programs_flags.load(SeqCst),
                ss_size,
            },
        }
    }

    /// A handler that comes meanwhile finds none.
    fn set_programs(&self, stack: stack_t) {
        self.programs_bytes.store(0, SeqCst);
        if stack.ss_flags & SS_DISABLE == 0 {
            self.programs_start.store(stack.ss_sp as usize, SeqCst);
            self.programs_flags.store(stack.ss_flags & SS_AUTODISARM, SeqCst);
            self.programs_bytes.store(stack.ss_size, SeqCst);
        }
    }

    /// By the kernel's rule.
    fn is_on_programs(&self, pointer: usize) -> bool {
        let stack = self.programs();
        stack.ss_flags == 0 && pointer.wrapping_sub(stack.ss_sp as usize + 1) < stack.ss_size
    }
}

fn describe(start: usize, ss_flags: i32) -> stack_t {
    stack_t { ss_sp: start as _, ss_flags, ss_size: STACK_BYTES }
}

/// Returns the one before. The kernel refuses this on the stack that is to be replaced, so the call is made on none.
/// Every signal must be blocked.
fn tell_kernel(stack: stack_t) -> stack_t {
    let mut before = NONE;
    // SAFETY: the kernel reads one `stack_t` and writes the other, and nothing uses the stack pointer meanwhile.
    unsafe {
        asm!(
            "xchg rsp, rdx; syscall; mov rsp, rdx",
            inout("rax") libc::SYS_sigaltstack => _, in("rdi") &stack, in("rsi") &mut before, inout("rdx") 0_usize => _,
            out("rcx") _, out("r11") _,
        );
    }
    before
}

/// Returns the one before.
fn set_mask(mask: u64) -> u64 {
    let mut before = 0_u64;
    let arguments =
        [libc::SIG_SETMASK as usize, &raw const mask as usize, &raw mut before as usize, size_of::<u64>()];
    // SAFETY: the kernel reads one mask and writes the other.
    unsafe { unfenced_syscall(libc::SYS_rt_sigprocmask, arguments) };
    before
}

/// Makes the stack at `start` the thread's, or none for 0. Returns what the kernel had.
fn replace_own(start: usize) -> stack_t {
    let mask = set_mask(u64::MAX);
    this_thread().top.store(if start == 0 { 0 } else { start + STACK_BYTES }, SeqCst);
    let before = tell_kernel(if start == 0 { NONE } else { describe(start, 0) });
    set_mask(mask);
    before
}

/// For each thread, before it runs any of the program's code. Its calls stay on their stack until [`note_stack`].
pub fn begin_thread() {
    let (thread, _shield) = (this_thread(), CriticalSection::raise());
    if thread.start() == 0 {
        thread.roomy_bytes.store(usize::MAX, SeqCst);
        thread.set_programs(replace_own(take()));
    }
}

/// For a thread that is about to end.
pub fn end_thread() {
    let (start, _shield) = (this_thread().start(), CriticalSection::raise());
    if start != 0 && !is_own(&raw const start as usize) {
        this_thread().roomy_bytes.store(usize::MAX, SeqCst);
        replace_own(0);
        give_back(start);
    }
}

/// Says which addresses the thread's ordinary stack has.
pub fn note_stack(stack: Range<usize>) {
    let (thread, start) = (this_thread(), stack.start + ROOM_BYTES);
    thread.roomy_bytes.store(0, SeqCst);
    thread.roomy_start.store(start, SeqCst);
    thread.roomy_bytes.store(stack.end.saturating_sub(start), SeqCst);
}

/// Says where a coroutine's stack begins, which may be in a local variable on the thread's own.
pub fn note_coroutine(start: usize) {
    let thread = this_thread();
    if has_room(start) && thread.roomy_start.load(SeqCst) != 0 {
        thread.roomy_bytes.store(start - thread.roomy_start.load(SeqCst), SeqCst);
    }
}

#[inline]
fn has_room(pointer: usize) -> bool {
    pointer.wrapping_sub(this_thread().roomy_start.load(SeqCst)) < this_thread().roomy_bytes.load(SeqCst)
}

/// Whether this thread is on a stack that may be nearly full.
#[inline]
pub fn may_lack_room() -> bool {
    let pointer: usize;
    // SAFETY: it only reads a register.
    unsafe { asm!("mov {}, rsp", out(reg) pointer, options(nomem, nostack, preserves_flags)) };
    !has_room(pointer) && this_thread().start() != 0
}

pub(crate) fn is_own(pointer: usize) -> bool {
    holds(this_thread().start(), pointer)
}

/// Calls the function in `r11` with the caller's six arguments, on our stack if the caller's may lack room. It changes
/// `rax` and `r10`. Behind a shield the caller is our own code, which has seen to its room.
///
/// # Safety
/// Only assembly code can call it.
#[unsafe(naked)]
pub unsafe extern "C" fn call_with_room() {
    naked_asm!(
        // Cancelling a thread unwinds through here.
        ".cfi_startproc",
        "mov rax, [rip + cutline_signal_stacks@GOTTPOFF]",
        "mov r10, rsp; sub r10, fs:[rax + {roomy_start}]; cmp r10, fs:[rax + {roomy_bytes}]; jae 3f",
        "2: jmp r11",
        "3: mov r10, fs:[rax + {top}]; test r10, r10; jz 2b",
        "sub r10, rsp; cmp r10, {stack_bytes}; jbe 2b",
        "mov r10, [rip + cutline_thread_state@GOTTPOFF]; cmp dword ptr fs:[r10], 0; jne 2b",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "mov fs:[rax + {origin}], rbp",
        // In one instruction, since a handler may leave the thread with another stack.
        "mov rsp, fs:[rax + {top}]",
        "call r11",
        "mov r10, [rip + cutline_signal_stacks@GOTTPOFF]; mov qword ptr fs:[r10 + {origin}], 0",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        top = const offset_of!(Stacks, top),
        origin = const offset_of!(Stacks, origin),
        roomy_start = const offset_of!(Stacks, roomy_start),
        roomy_bytes = const offset_of!(Stacks, roomy_bytes),
        stack_bytes = const STACK_BYTES,
    )
}

fn interrupted_pointer(context: &ucontext_t) -> usize {
    context.uc_mcontext.gregs[REG_RSP as usize] as usize
}

/// The rest of a handler that goes on to the program's. It runs `next` where the kernel would have run that.
pub fn go_on_in_programs_place(
    wants_signal_stack: bool,
    next: Handler,
    info: &mut siginfo_t,
    context: &mut ucontext_t,
) {
    let (thread, pointer) = (this_thread(), interrupted_pointer(context).wrapping_sub(RED_ZONE_BYTES));
    // A handler on a lent stack may have interrupted the call of one that is on the program's.
    let is_in_use = thread.is_on_programs(pointer) || holds(thread.lent.load(SeqCst), pointer);
    let stack = thread.programs();
    let room = match wants_signal_stack && stack.ss_size != 0 && !is_in_use {
        true => stack.ss_sp as usize..stack.ss_sp as usize + stack.ss_size,
        false => 0..pointer,
    };
    go_on_within(room, next, info, context);
}

/// The rest of a handler that makes a call for the interrupted code. It runs `next` on the stack that
/// [`call_with_room`] would have chosen.
pub fn go_on_with_room(next: Handler, info: &mut siginfo_t, context: &mut ucontext_t) {
    let pointer = interrupted_pointer(context);
    if has_room(pointer) || is_own(pointer) {
        return go_on_within(0..pointer - RED_ZONE_BYTES, next, info, context);
    }
    this_thread().origin.store(pointer, SeqCst);
    next(info.si_signo, info, context);
    forget_origin();
}

/// Not inlined, since the call may have come back on another thread.
#[inline(never)]
fn forget_origin() {
    this_thread().origin.store(0, SeqCst);
}

/// Moves the signal frame to the end of `room`, if it fits there and is all that our stack holds.
fn go_on_within(room: Range<usize>, next: Handler, info: &mut siginfo_t, context: &mut ucontext_t) {
    // The frame begins with the address to which a handler returns.
    let (frame, top) = (&raw mut *context as usize - size_of::<usize>(), this_thread().top.load(SeqCst));
    let (signal, new_top) = (info.si_signo, room.end & !(FRAME_ALIGNMENT - 1));
    if !is_own(frame)
        || is_own(interrupted_pointer(context))
        || new_top.saturating_sub(room.start) < top - frame
    {
        return next(signal, info, context);
    }
    let moved = |address: usize| new_top - (top - address);
    context.uc_mcontext.fpregs = moved(context.uc_mcontext.fpregs as usize) as _;
    // SAFETY: the kernel would have written these bytes there, and entered the handler in this way. The frames that
    // are left behind have nothing to drop.
    unsafe {
        asm!(
            "rep movsb; mov rsp, r8; mov edi, r9d; mov rsi, r10; jmp r11",
            in("rsi") frame, in("rdi") moved(frame), in("rcx") top - frame, in("r8") moved(frame),
            in("r9") signal, in("r10") moved(&raw mut *info as usize), in("rdx") moved(&raw mut *context as usize),
            in("r11") next, options(noreturn),
        )
    }
}

/// Runs one of the program's handlers, which sees its own signal stack in the context. If it jumps away from our stack,
/// [`loans`] takes that back later. [`leave_handler`] must follow.
pub fn run_handler(context: &mut ucontext_t, handler: impl FnOnce(&mut ucontext_t)) {
    let (start, outer) = (this_thread().start(), this_thread().lent.load(SeqCst));
    if start == 0 {
        return handler(context);
    }
    let is_lending = holds(start, &raw const start as usize);
    let origin = this_thread().origin.swap(0, SeqCst);
    let is_noted = is_lending && loans::begin(origin, start);
    if is_lending {
        this_thread().lent.store(start, SeqCst);
        replace_own(take());
    }
    context.uc_stack = this_thread().programs();
    (context.uc_stack.ss_flags == SS_AUTODISARM).then(|| this_thread().set_programs(NONE));
    handler(context);
    is_noted.then(|| loans::end(origin, start));
    end_handler(context, origin, is_lending.then_some((start, outer)));
}

/// Not inlined, since the handler may have come back on another thread.
#[inline(never)]
fn end_handler(context: &ucontext_t, origin: usize, loan: Option<(usize, usize)>) {
    let thread = this_thread();
    thread.set_programs(context.uc_stack);
    if let Some((start, outer)) = loan {
        let stand_in = replace_own(start);
        thread.lent.store(outer, SeqCst);
        (stand_in.ss_size != 0).then(|| give_back(stand_in.ss_sp as usize));
    }
    thread.origin.store(origin, SeqCst);
}

/// Comes last in a handler during which the thread may have been restored or given another stack, with every signal
/// blocked. The kernel takes the signal stack from the context on the way out.
#[inline(never)]
pub fn leave_handler(context: &mut ucontext_t) {
    if let start @ 1.. = this_thread().start() {
        context.uc_stack = describe(start, 0);
    }
}

/// `sigaltstack`, with the caller's stack pointer for a third argument.
///
/// # Safety
/// Each pointer is null or valid.
pub unsafe fn change(_: libc::c_long, [new, old, pointer, ..]: Arguments) -> isize {
    let (thread, _shield) = (this_thread(), CriticalSection::raise());
    // We hear of no thread that a second C library makes.
    (thread.roomy_bytes.load(SeqCst) == 0).then(begin_thread);
    let (mut before, is_on_it) = (thread.programs(), thread.is_on_programs(pointer));
    before.ss_flags |= if is_on_it { SS_ONSTACK } else { 0 };
    // A checked `longjmp` and Go's runtime both ask whether a handler is on a signal stack.
    if holds(thread.lent.load(SeqCst), pointer) {
        before = describe(thread.lent.load(SeqCst), SS_ONSTACK);
    }
    // SAFETY: the caller's promise.
    if let Some(new) = (new != 0).then(|| unsafe { (new as *const stack_t).read_unaligned() }) {
        match new.ss_flags & !SS_AUTODISARM {
            _ if is_on_it => return -libc::EPERM as isize,
            0 | SS_ONSTACK if new.ss_size < libc::MINSIGSTKSZ => return -libc::ENOMEM as isize,
            0 | SS_ONSTACK | SS_DISABLE => thread.set_programs(new),
            _ => return -libc::EINVAL as isize,
        }
    }
    if old != 0 {
        // SAFETY: the caller's promise.
        unsafe { (old as *mut stack_t).write_unaligned(before) };
    }
    0
}
