//! Holds another process's main thread still, and gets its registers.

use crate::unwind::{RETURN_ADDRESS, Registers, STACK_POINTER};
use libc::{c_uint, pid_t};
use std::io;
use std::time::{Duration, Instant};

/// A thread that is stuck in the kernel never stops. One that only waits for a processor has had its turn by then.
const STOP_PATIENCE: Duration = Duration::from_secs(2);
/// A stop would end one of these after a part of its bytes.
const WRITES: [libc::c_long; 6] = [
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_sendto,
    libc::SYS_sendmsg,
    libc::SYS_sendfile,
    libc::SYS_splice,
];

/// A thread that cannot be stopped, as under a debugger, is taken as it sleeps in the kernel. That shows fewer registers.
pub(crate) fn while_still<T: Send>(pid: u32, look: impl Fn(Registers) -> T + Sync) -> io::Result<T> {
    if let Some((call, registers)) = asleep(pid)
        && WRITES.contains(&call)
    {
        let seen = look(registers);
        // Otherwise its stack has changed meanwhile.
        if asleep(pid) == Some((call, registers)) {
            return Ok(seen);
        }
    }
    // The end of the tracing thread lets go of one that has not stopped in time.
    let traced = std::thread::scope(|scope| scope.spawn(|| trace(pid as pid_t, &look)).join());
    traced
        .expect("a panic ends the process")
        .or_else(|error| asleep(pid).map(|(_, it)| look(it)).ok_or(error))
}

fn asleep(pid: u32) -> Option<(libc::c_long, Registers)> {
    let line = std::fs::read_to_string(format!("/proc/{pid}/syscall")).ok()?;
    let mut words = line.split_whitespace();
    let (call, mut registers) = (words.next()?.parse().ok()?, Registers::default());
    for register in [RETURN_ADDRESS, STACK_POINTER] {
        registers[register] = Some(u64::from_str_radix(words.next_back()?.strip_prefix("0x")?, 16).ok()?);
    }
    Some((call, registers))
}

fn trace<T>(pid: pid_t, look: impl Fn(Registers) -> T) -> io::Result<T> {
    let ptrace = |request: c_uint, data: usize| {
        // SAFETY: only `PTRACE_GETREGS` takes `data` for an address, and is given room for its answer.
        if unsafe { libc::ptrace(request, pid, 0usize, data) } < 0 {
            Err(io::Error::last_os_error())
        } else {
            Ok(())
        }
    };
    ptrace(libc::PTRACE_SEIZE, 0)?;
    ptrace(libc::PTRACE_INTERRUPT, 0)?;
    let status = wait_for_stop(pid)?;
    // SAFETY: it holds only numbers.
    let mut it: libc::user_regs_struct = unsafe { std::mem::zeroed() };
    let seen = ptrace(libc::PTRACE_GETREGS, &raw mut it as usize).map(|()| {
        let general = [it.rax, it.rdx, it.rcx, it.rbx, it.rsi, it.rdi, it.rbp, it.rsp];
        let further = [it.r8, it.r9, it.r10, it.r11, it.r12, it.r13, it.r14, it.r15, it.rip];
        look(std::array::from_fn(|number| general.iter().chain(&further).nth(number).copied()))
    });
    // A signal may have stopped it first, and is then still to be delivered.
    let signal = if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 };
    ptrace(libc::PTRACE_DETACH, signal as usize).and(seen)
}

fn wait_for_stop(pid: pid_t) -> io::Result<i32> {
    let (started, mut status) = (Instant::now(), 0);
    loop {
        // SAFETY: `status` is ours to be written.
        match unsafe { libc::waitpid(pid, &mut status, libc::WNOHANG | libc::__WALL) } {
            ..0 => return Err(io::Error::last_os_error()),
            0 if started.elapsed() > STOP_PATIENCE => return Err(io::Error::other("it does not stop")),
            0 => std::thread::sleep(Duration::from_micros(100)),
            _ if libc::WIFSTOPPED(status) => return Ok(status),
            _ => return Err(io::Error::other("it has ended")),
        }
    }
}
