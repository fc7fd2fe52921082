//! Where the kernel cannot trap system calls, keeps a program from running code that it has generated.
//!
//! Such code can be written, run and wiped between any two searches. So the processor is left to see it: no memory is both
//! writable and executable, and none becomes executable later. Fortran needs code on its stacks, and `trampolines` stands
//! in for that. The loader's own mappings do not come here, and `code_check` searches those.

use crate::code_check::refuse;
use crate::hooks::hooks;
use crate::object::Object;
use crate::trampolines;
use cutline_guest::CriticalSection;
use cutline_guest::detour::{Arguments, syscall};
use cutline_image::continuity::faults;
use libc::{PROT_EXEC, PROT_GROWSDOWN, PROT_READ, PROT_WRITE, READ_IMPLIES_EXEC, c_long, ucontext_t};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const PAGE_BYTES: usize = 4096;
/// Asks for the personality without changing it.
const SAME_PERSONALITY: usize = 0xffff_ffff;

/// Set only on such a kernel, and not for an excluded program. After a restore the kernel names the restorer instead.
static PROGRAM: OnceLock<PathBuf> = OnceLock::new();
/// Whether the program believes some memory to be executable that is not.
static IS_PRETENDING: AtomicBool = AtomicBool::new(false);

pub(crate) fn install() -> rustix::io::Result<()> {
    let program = std::fs::read_link("/proc/self/exe").unwrap_or_default();
    if (hooks().is_excluded)(&program) {
        return Ok(());
    }
    PROGRAM.get_or_init(|| program);
    // Before Linux 5.8, a program with an executable stack begins with a flag that makes all its memory so.
    // SAFETY: the calls touch no memory.
    unsafe {
        let personality = syscall(libc::SYS_personality, [SAME_PERSONALITY]) as i32;
        if personality > 0 && personality & READ_IMPLIES_EXEC != 0 {
            syscall(libc::SYS_personality, [(personality & !READ_IMPLIES_EXEC) as usize]);
        }
    }
    faults::catch_fetches(on_fetch)
}

/// Takes the right to execute from all writable memory. It comes after the kernel or the loader may have given that.
pub(crate) fn seal_writable_memory() {
    if PROGRAM.get().is_none() {
        return;
    }
    let maps = std::fs::read("/proc/self/maps").unwrap_or_else(|_| refuse_generated_code());
    for range in String::from_utf8_lossy(&maps).lines().filter_map(writable_code) {
        IS_PRETENDING.store(true, SeqCst);
        // SAFETY: the memory stays readable and writable.
        let protect = |more: i32| unsafe {
            syscall(libc::SYS_mprotect, [range.start, range.len(), (PROT_READ | PROT_WRITE | more) as usize])
        };
        // The main stack may have grown since, and another thread's may have gone.
        if protect(PROT_GROWSDOWN) != 0 && ![0, -libc::ENOMEM as isize].contains(&protect(0)) {
            refuse_generated_code();
        }
    }
}

fn writable_code(line: &str) -> Option<Range<usize>> {
    let (range, rest) = line.split_once(' ')?;
    let (start, end) = range.split_once('-').filter(|_| rest.get(1..3) == Some("wx"))?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

/// The arguments with which a call is made, unless it is refused.
#[inline]
pub(crate) fn restrict(number: c_long, arguments: Arguments, is_ours: bool) -> Arguments {
    let is_concerned = matches!(number, libc::SYS_mmap | libc::SYS_mprotect | libc::SYS_personality);
    if is_concerned && PROGRAM.get().is_some() { restricted(number, arguments, is_ours) } else { arguments }
}

#[cold]
fn restricted(number: c_long, mut arguments: Arguments, is_ours: bool) -> Arguments {
    let [first, _, access, ..] = arguments;
    let (is_executable, is_writable) = match number {
        libc::SYS_personality => (first as i32 != -1 && first as i32 & READ_IMPLIES_EXEC != 0, false),
        _ => (access as i32 & PROT_EXEC != 0, access as i32 & PROT_WRITE != 0),
    };
    if !is_executable || (is_ours && !is_writable) || (hooks().has_job_ended)() {
        return arguments;
    }
    // Our own threads' stacks are treated alike, since the C library hands them on. Loaded code has to stay executable.
    if !is_ours && (!is_writable || (number == libc::SYS_mprotect && is_loaded_code(first))) {
        refuse_generated_code();
    }
    IS_PRETENDING.store(true, SeqCst);
    arguments[2] &= !(PROT_EXEC as usize);
    arguments
}

fn is_loaded_code(page: usize) -> bool {
    let _shield = CriticalSection::raise();
    let is_code = |address| Object::around(address).is_some_and(|it| it.code.contains(&address));
    is_code(page) || is_code(page.saturating_add(PAGE_BYTES - 1))
}

fn on_fetch(context: &mut ucontext_t) -> bool {
    if !IS_PRETENDING.load(SeqCst) {
        return false;
    }
    if !trampolines::run(&mut context.uc_mcontext.gregs) {
        refuse_generated_code();
    }
    true
}

fn refuse_generated_code() -> ! {
    let _shield = CriticalSection::raise();
    let program = PROGRAM.get().expect("nothing is refused until it is set").display();
    let cure = format!(", or pass --exclude {program} if that code changes no file that matters");
    refuse("uses executable memory, where generated code could make a system call", &cure)
}
