//! Keeps the program's way into the kernel's vDSO open, under any kernel.
//!
//! Pointers to the first vDSO are all over the process. So it is saved like any other code, and after each
//! restore its functions are overwritten with jumps to their namesakes in the vDSO of the present kernel.

use cutline_guest::detour;
use cutline_restorer::{PAGE_BYTES, VDSO_HOME};
use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Shdr, Elf64_Sym};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::CStr;
use std::ops::Range;
use std::slice::from_raw_parts;
use std::sync::OnceLock;

const SHT_DYNSYM: u32 = 11;
const STT_FUNC: u8 = 2;

type ClockGettime = extern "C" fn(i32, &mut libc::timespec) -> i32;

static FIRST: OnceLock<Range<usize>> = OnceLock::new();
static CLOCK_GETTIME: OnceLock<ClockGettime> = OnceLock::new();

pub(crate) fn install() {
    // SAFETY: the kernel gives the address of a whole ELF file, whose one loaded segment comes first.
    unsafe {
        let base = libc::getauxval(libc::AT_SYSINFO_EHDR) as usize;
        if let Some(header) = (base as *const Elf64_Ehdr).as_ref() {
            let segment = &*((base + header.e_phoff as usize) as *const Elf64_Phdr);
            FIRST.get_or_init(|| base..base + (segment.p_memsz as usize).next_multiple_of(PAGE_BYTES));
            if let Some((_, entry)) = functions(base).find(|function| function.0 == c"__vdso_clock_gettime") {
                CLOCK_GETTIME.get_or_init(|| std::mem::transmute::<usize, ClockGettime>(entry));
            }
        }
    }
}

pub(crate) fn was_interrupted(context: &libc::ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    VDSO_HOME.contains(&address) || FIRST.get().is_some_and(|first| first.contains(&address))
}

/// The machine's own clock. A failure comes back as a negated error number.
pub(crate) fn clock_gettime(clock: i32, time: &mut libc::timespec) -> isize {
    // For processor time the vDSO only makes the system call, which would be trapped there.
    let is_processor_time =
        matches!(clock, ..0 | libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID);
    match CLOCK_GETTIME.get().filter(|_| !is_processor_time) {
        Some(function) => function(clock, time) as isize,
        // SAFETY: the kernel fills in the time.
        None => unsafe {
            detour::syscall(libc::SYS_clock_gettime, [clock as usize, &raw mut *time as usize])
        },
    }
}

pub(super) fn forward_to(present: usize) -> rustix::io::Result<()> {
    extern "C" fn absent() -> isize {
        -libc::ENOSYS as isize
    }
    let Some(first) = FIRST.get() else { return Ok(()) };
    if present == 0 {
        return Err(rustix::io::Errno::NOSYS);
    }
    // SAFETY: both are vDSOs, whose functions are aligned to 16 bytes, and no thread was parked in either.
    unsafe {
        for (name, entry) in functions(first.start) {
            let namesake = functions(present).find(|function| function.0 == name);
            redirect(entry as *mut u8, namesake.map_or(absent as *const (), |found| found.1 as _))?;
        }
    }
    Ok(())
}

/// Writes a jump to `target` over the function at `entry`.
///
/// # Safety
/// The function must have 13 bytes to itself, and no thread may be running it.
unsafe fn redirect(entry: *mut u8, target: *const ()) -> rustix::io::Result<()> {
    // movabs r11, target; jmp r11. No call passes anything in r11.
    let mut jump = [0x49, 0xbb, 0, 0, 0, 0, 0, 0, 0, 0, 0x41, 0xff, 0xe3];
    jump[2..10].copy_from_slice(&(target as usize).to_le_bytes());
    let offset = entry as usize % PAGE_BYTES;
    let (pages, length) = (entry.wrapping_sub(offset).cast(), offset + jump.len());
    let code = MprotectFlags::READ | MprotectFlags::EXEC;
    // SAFETY: the caller's promise, and the pages are code.
    unsafe {
        mprotect(pages, length, code | MprotectFlags::WRITE)?;
        entry.copy_from_nonoverlapping(jump.as_ptr(), jump.len());
        mprotect(pages, length, code)
    }
}

/// # Safety
/// `base` must be the address of a vDSO, or of a copy of one.
unsafe fn functions(base: usize) -> impl Iterator<Item = (&'static CStr, usize)> {
    // SAFETY: a vDSO is mapped whole, section headers included, and linked at address zero.
    unsafe {
        let header = &*(base as *const Elf64_Ehdr);
        let sections: &[Elf64_Shdr] =
            from_raw_parts((base + header.e_shoff as usize) as _, header.e_shnum.into());
        sections.iter().filter(|section| section.sh_type == SHT_DYNSYM).flat_map(move |table| {
            let names = base + sections[table.sh_link as usize].sh_offset as usize;
            let count = table.sh_size as usize / size_of::<Elf64_Sym>();
            from_raw_parts((base + table.sh_offset as usize) as *const Elf64_Sym, count)
                .iter()
                .filter(|symbol| symbol.st_info & 0xf == STT_FUNC)
                .map(move |symbol| {
                    (CStr::from_ptr((names + symbol.st_name as usize) as _), base + symbol.st_value as usize)
                })
        })
    }
}
