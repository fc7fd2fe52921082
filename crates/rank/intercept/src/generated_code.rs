//! Where the kernel cannot trap system calls, refuses a program that would generate code.
//!
//! Such code can be written, run and wiped between any two searches. So no memory may become executable but a thread's stack,
//! which Fortran needs for its trampolines. The loader's own mappings do not come here, and `code_check` searches those.

use crate::code_check::refuse;
use crate::hooks::hooks;
use crate::object::Object;
use cutline_guest::CriticalSection;
use cutline_guest::detour::Arguments;
use libc::{MAP_STACK, PROT_EXEC, PROT_GROWSDOWN, c_long};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

/// Set only on such a kernel.
static PROCESS: OnceLock<Process> = OnceLock::new();
static STACKS: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());

struct Process {
    /// After a restore the kernel names the restorer instead.
    program: PathBuf,
    /// MPI libraries patch it with jumps to their own functions.
    c_library: Range<usize>,
}

pub(crate) fn install(c_library: &Object) {
    let start = c_library.code.start - c_library.code.start % PAGE_BYTES;
    PROCESS.get_or_init(|| Process {
        program: std::fs::read_link("/proc/self/exe").unwrap_or_default(),
        c_library: pages(start, c_library.code.end - start),
    });
}

#[inline]
pub(crate) fn concerns(number: c_long) -> bool {
    // A signal handler may have interrupted this very module.
    PROCESS.get().is_some()
        && !CriticalSection::is_raised()
        && [libc::SYS_mmap, libc::SYS_mprotect, libc::SYS_munmap].contains(&number)
}

/// Makes one of the program's calls, of those that this module [`concerns`] itself with.
#[cold]
pub(crate) fn around(number: c_long, arguments: Arguments, call: impl FnOnce() -> isize) -> isize {
    let [address, len_bytes, access, flags, ..] = arguments;
    let (range, access) = (pages(address, len_bytes), access as i32);
    let is_new_stack = number == libc::SYS_mmap && flags as i32 & MAP_STACK != 0;
    let shield = CriticalSection::raise();
    match number {
        // Beforehand, since another thread may be given these addresses at once.
        libc::SYS_munmap => forget_stacks(&range),
        _ if access & PROT_EXEC == 0 || is_new_stack => {}
        libc::SYS_mprotect if access & PROT_GROWSDOWN != 0 || may_be_executable(&range) => {}
        _ => refuse_unless_excluded(),
    }
    drop(shield);
    let result = call();
    if let (libc::SYS_mmap, Ok(start)) = (number, usize::try_from(result)) {
        let (_shield, range) = (CriticalSection::raise(), pages(start, len_bytes));
        forget_stacks(&range);
        with_stacks(|stacks| stacks.extend(is_new_stack.then_some(range)));
    }
    result
}

fn process() -> &'static Process {
    PROCESS.get().expect("no call concerns this module until it is set")
}

fn may_be_executable(range: &Range<usize>) -> bool {
    let covers = |it: &Range<usize>| it.start <= range.start && range.end <= it.end;
    covers(&process().c_library) || with_stacks(|stacks| stacks.iter().any(covers))
}

fn refuse_unless_excluded() {
    let program = &process().program;
    if !(hooks().has_job_ended)() && !(hooks().is_excluded)(program) {
        let cure =
            format!(", or pass --exclude {} if that code changes no file that matters", program.display());
        refuse("asks for executable memory, where generated code could make a system call", &cure);
    }
}

const PAGE_BYTES: usize = 4096;

fn pages(start: usize, len_bytes: usize) -> Range<usize> {
    start..start.saturating_add(len_bytes).checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX)
}

/// A child of `fork` may have been given the lock as another thread held it, and must not wait for ever.
fn with_stacks<T: Default>(work: impl FnOnce(&mut Vec<Range<usize>>) -> T) -> T {
    let pause = || std::thread::sleep(std::time::Duration::from_millis(1));
    let stacks = match (hooks().is_rank)() {
        true => STACKS.lock().ok(),
        false => (0..100).find_map(|_| STACKS.try_lock().inspect_err(|_| pause()).ok()),
    };
    stacks.map(|mut stacks| work(&mut stacks)).unwrap_or_default()
}

fn forget_stacks(range: &Range<usize>) {
    with_stacks(|stacks| stacks.retain(|it| it.end <= range.start || range.end <= it.start));
}
