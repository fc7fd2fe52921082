//! Where the kernel cannot trap system calls, refuses code that the program has generated and that makes them.
//!
//! Memory is searched when it becomes executable. If it can still be written to, it is searched again before each cut,
//! before it is unmapped or protected anew, and before the process ends or starts another program. The call may have
//! been made by then, but the job does not end with 0.

use crate::code_check::{is_harmless, refuse};
use crate::find_sites::{self, SYSCALL};
use crate::hooks::hooks;
use crate::object::Object;
use cutline_guest::Shield;
use cutline_guest::detour::{Arguments, syscall};
use libc::{MAP_FIXED, MAP_SHARED, MAP_STACK, PROT_EXEC, PROT_GROWSDOWN, c_long};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

static IS_NEEDED: AtomicBool = AtomicBool::new(false);
/// After a restore the kernel names the restorer instead.
static PROGRAM: OnceLock<PathBuf> = OnceLock::new();
static KNOWN: Mutex<Vec<(Range<usize>, Kind)>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Its code may change with no further call.
    Changeable,
    /// Another mapping may write to it, whatever this one's access.
    Shared,
    /// Threads get executable stacks for Fortran's trampolines, which make no calls. The rest is the model's data.
    Stack,
}

pub(crate) fn install() {
    PROGRAM.get_or_init(|| std::fs::read_link("/proc/self/exe").unwrap_or_default());
    IS_NEEDED.store(true, Relaxed);
}

#[inline]
pub(crate) fn concerns(number: c_long) -> bool {
    use libc::{SYS_execve, SYS_execveat, SYS_exit_group, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_munmap};
    // A signal handler may have interrupted this very module.
    IS_NEEDED.load(Relaxed)
        && !Shield::is_raised()
        && [SYS_mmap, SYS_mprotect, SYS_munmap, SYS_mremap, SYS_exit_group, SYS_execve, SYS_execveat]
            .contains(&number)
}

/// Searches all code that may have changed.
pub fn check_generated_code() {
    if IS_NEEDED.load(Relaxed) {
        let _shield = Shield::raise();
        search_known(&(0..usize::MAX));
    }
}

/// Makes one of the program's calls, of those that this module [`concerns`] itself with.
#[cold]
pub(crate) fn around(number: c_long, arguments: Arguments, call: impl FnOnce() -> isize) -> isize {
    let [address, len_bytes, third, flags, ..] = arguments;
    let (old, access, flags) = (pages(address, len_bytes), third as i32, flags as i32);
    let shield = Shield::raise();
    let before = match number {
        libc::SYS_mmap if flags & MAP_FIXED == 0 => Vec::new(),
        libc::SYS_mmap | libc::SYS_mprotect | libc::SYS_munmap | libc::SYS_mremap => search_known(&old),
        _ => search_known(&(0..usize::MAX)),
    };
    // Beforehand, since another thread may be given these addresses at once.
    if number == libc::SYS_munmap && !before.is_empty() && address.is_multiple_of(PAGE_BYTES) {
        set(&old, None);
    }
    drop(shield);
    let result = call();
    let (Ok(start), _shield) = (usize::try_from(result), Shield::raise()) else { return result };
    let is_writable = access & libc::PROT_WRITE != 0;
    match number {
        libc::SYS_mmap if flags & MAP_STACK != 0 => set(&pages(start, len_bytes), Some(Kind::Stack)),
        libc::SYS_mmap if access & PROT_EXEC == 0 => set(&pages(start, len_bytes), None),
        libc::SYS_mmap => {
            let kind = if flags & MAP_SHARED != 0 {
                Some(Kind::Shared)
            } else {
                is_writable.then_some(Kind::Changeable)
            };
            set(&pages(start, len_bytes), kind);
            (flags & libc::MAP_ANONYMOUS == 0).then(|| search(pages(start, len_bytes)));
        }
        libc::SYS_mremap if !before.is_empty() => {
            set(&old, None);
            set(&pages(start, third), Some(before[0]));
        }
        libc::SYS_mprotect if before.iter().any(|kind| *kind != Kind::Changeable) => {}
        // Some libraries patch the C library, whose own calls are accounted for.
        libc::SYS_mprotect if access & (PROT_EXEC | PROT_GROWSDOWN) == PROT_EXEC && !is_loaded_code(&old) => {
            set(&old, is_writable.then_some(Kind::Changeable));
            search(old);
        }
        libc::SYS_mprotect if !before.is_empty() => set(&old, None),
        _ => {}
    }
    result
}

const PAGE_BYTES: usize = 4096;

fn pages(start: usize, len_bytes: usize) -> Range<usize> {
    start..start.saturating_add(len_bytes).checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX)
}

fn is_loaded_code(range: &Range<usize>) -> bool {
    [range.start, range.start + PAGE_BYTES - 1].into_iter().any(|it| Object::around(it).is_some())
}

/// A child of `fork` may have been given the lock as another thread held it, and must not wait for ever.
fn with_known<T: Default>(work: impl FnOnce(&mut Vec<(Range<usize>, Kind)>) -> T) -> T {
    let pause = || std::thread::sleep(std::time::Duration::from_millis(1));
    let known = match (hooks().is_rank)() {
        true => KNOWN.lock().ok(),
        false => (0..100).find_map(|_| KNOWN.try_lock().inspect_err(|_| pause()).ok()),
    };
    known.map(|mut known| work(&mut known)).unwrap_or_default()
}

fn set(range: &Range<usize>, kind: Option<Kind>) {
    with_known(|known| {
        let overlaps = |(it, _): &mut (Range<usize>, Kind)| it.start < range.end && range.start < it.end;
        for (old, kind) in Vec::from_iter(known.extract_if(.., overlaps)) {
            let rest = [old.start..range.start, range.end..old.end].into_iter().filter(|it| !it.is_empty());
            known.extend(rest.map(|it| (it, kind)));
        }
        known.extend(kind.map(|kind| (range.clone(), kind)));
    });
}

/// Returns the kinds of what is known within `range`.
fn search_known(range: &Range<usize>) -> Vec<Kind> {
    let within =
        |(it, kind): &(Range<usize>, Kind)| (it.start.max(range.start)..it.end.min(range.end), *kind);
    let parts = with_known(|known| Vec::from_iter(known.iter().map(within).filter(|(it, _)| !it.is_empty())));
    parts.iter().filter(|(_, kind)| *kind != Kind::Stack).for_each(|(part, _)| search(part.clone()));
    parts.into_iter().map(|(_, kind)| kind).collect()
}

fn search(range: Range<usize>) {
    const STEP_BYTES: usize = 256 << 10;
    for start in range.clone().step_by(STEP_BYTES) {
        let from = start.saturating_sub(find_sites::CONTEXT_BYTES).max(range.start);
        let code = read(from..range.end.min(start + STEP_BYTES + find_sites::CONTEXT_BYTES));
        let mut candidates = memchr::memmem::find_iter(&code, &SYSCALL);
        let is_unseen = |at: &usize| {
            (start..start + STEP_BYTES).contains(&(from + at))
                && find_sites::generated_call(&code, *at)
                    .is_some_and(|number| !number.is_some_and(is_harmless))
        };
        if let Some(at) = candidates.find(is_unseen).filter(|_| !(hooks().has_job_ended)()) {
            let program = PROGRAM.get().expect("it is set when the search is turned on");
            if !(hooks().is_excluded)(program) {
                let cure = format!(
                    ", or pass --exclude {} if that code changes no file that matters",
                    program.display()
                );
                refuse(&format!("has generated code at {:#x} that makes a system call", from + at), &cure);
            }
        }
    }
}

/// Through the kernel, since another thread may unmap it meanwhile.
fn read(range: Range<usize>) -> Vec<u8> {
    let mut bytes = vec![0; range.len()];
    let [here, there] = [bytes.as_mut_ptr() as usize, range.start].map(|start| [start, range.len()]);
    // SAFETY: the kernel writes within `bytes`.
    let count = unsafe {
        let process = syscall(libc::SYS_getpid, []) as usize;
        syscall(
            libc::SYS_process_vm_readv,
            [process, here.as_ptr() as usize, 1, there.as_ptr() as usize, 1, 0],
        )
    };
    bytes.truncate(count.try_into().unwrap_or(0));
    bytes
}
