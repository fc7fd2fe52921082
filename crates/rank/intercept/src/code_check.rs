//! Where the kernel cannot trap system calls, refuses code that makes them without the C library.
//!
//! The program and its libraries are searched for `syscall` instructions at the start, and so is each library that is
//! loaded later, before any of its code has run. An instruction is accepted only if its call needs nothing of cutline.

use crate::find_sites::{self, SYSCALL};
use crate::hooks::hooks;
use crate::object::{self, Object};
use crate::patch::{self, PatchError};
use crate::refusal::refuse_because;
use crate::table;
use cutline_guest::CriticalSection;
use object_file::read::elf::{FileHeader, SectionHeader};
use object_file::{LittleEndian, elf};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

/// The code of the objects that were loaded at the last check. Only the holder of the loader's lock uses it.
static CHECKED: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());

/// The beginning of `struct r_debug`, by which the loader keeps debuggers informed.
#[repr(C)]
struct LoaderState {
    _version_and_libraries: [usize; 2],
    /// An empty function, which the loader calls before and after it loads or unloads libraries.
    notify: usize,
}

unsafe extern "C" {
    static _r_debug: LoaderState;
}

/// Call it once, while there is only one thread.
pub(crate) fn install(c_library: &[Object]) -> Result<(), PatchError> {
    const NAME: &std::ffi::CStr = c"_dl_debug_state";
    // SAFETY: the loader has set the field before it runs any constructor, and asking for the vDSO has no effect.
    let (notify, vdso) = unsafe { (_r_debug.notify, libc::getauxval(libc::AT_SYSINFO_EHDR) as usize) };
    let loader = Object::around(notify).ok_or(PatchError::Missing(NAME))?;
    let function = loader.function_around(notify).ok_or(PatchError::Missing(NAME))?;
    // SAFETY: the loader's code is readable, and nobody is changing it.
    if !patch::has_room_for_far_jump(unsafe { patch::bytes(&(notify..function.end)) }) {
        return Err(PatchError::TooShort(NAME));
    }
    // SAFETY: the code is writable, there is no other thread, and the function takes and returns nothing.
    loader.while_writable(|| unsafe {
        patch::overwrite(notify, &patch::far_jump(check as *const () as usize))
    })?;
    // The loader and the vDSO change no file, and the C library's calls are accounted for.
    let known = [notify, vdso, check as *const () as usize];
    let known = known.into_iter().chain(c_library.iter().map(|part| part.code.start));
    *CHECKED.lock().expect("a panic ends the process") =
        known.filter_map(Object::around).map(|object| object.code).collect();
    check();
    Ok(())
}

extern "C" fn check() {
    let _shield = CriticalSection::raise();
    if (hooks().has_job_ended)() {
        return;
    }
    crate::generated_code::seal_writable_memory();
    let Some(objects) = object::all_loaded() else {
        refuse("loads libraries with dlmopen or LD_AUDIT, and so makes system calls", "");
    };
    let checked = CHECKED.lock().expect("a panic ends the process").clone();
    for (path, object) in objects.iter().filter(|(_, object)| !checked.contains(&object.code)) {
        let obstacle = match first_unseen_call(path, object) {
            Ok(None) => continue,
            Ok(Some(offset)) => format!("makes a system call at offset {offset:#x}"),
            Err(error) => format!("cannot be examined ({error}) and may make system calls"),
        };
        let path = path.canonicalize().unwrap_or_else(|_| path.clone());
        if !(hooks().is_excluded)(&path) {
            let path = path.display();
            let cure = format!(", or pass --exclude {path} if it changes no file that matters");
            refuse(&format!("runs {path}, which {obstacle}"), &cure);
        }
    }
    *CHECKED.lock().expect("a panic ends the process") = objects.into_iter().map(|(_, it)| it.code).collect();
}

pub(crate) fn refuse(what: &str, other_cure: &str) -> ! {
    refuse_because(format_args!(
        "{what} without the C library that cutline intercepts, and this kernel has no Syscall User Dispatch to see \
         them; run it on Linux 5.11 or later{other_cure}"
    ))
}

fn first_unseen_call(path: &Path, object: &Object) -> io::Result<Option<usize>> {
    for section in code_sections(path, object)? {
        // SAFETY: the section lies within the object's code, which is readable and stays loaded.
        let candidates = memchr::memmem::find_iter(unsafe { patch::bytes(&section) }, &SYSCALL);
        let mut functions = Vec::from_iter(candidates.map(|at| object.range_around(section.start + at)));
        functions.dedup();
        for function in functions {
            let function = function.start.max(section.start)..function.end.min(section.end);
            // SAFETY: the function lies within the same section, which is readable and stays loaded.
            let calls = find_sites::calls_among_data(unsafe { patch::bytes(&function) }, function.start);
            if let Some((address, _)) = calls.iter().find(|(_, number)| !number.is_some_and(is_harmless)) {
                return Ok(Some(address - object.base));
            }
        }
    }
    Ok(None)
}

/// `libunwind` resumes a thread with `rt_sigreturn`, which is made unchanged even when it is trapped.
pub(crate) fn is_harmless(number: u32) -> bool {
    table::may_go_unseen(number) || libc::c_long::from(number) == libc::SYS_rt_sigreturn
}

/// Older linkers put constants into the same segment as the code, and only the file's list of sections tells them apart.
fn code_sections(path: &Path, object: &Object) -> io::Result<Vec<Range<usize>>> {
    let file = object_file::ReadCache::new(File::open(path)?);
    let headers = elf::FileHeader64::parse(&file).and_then(|it| it.section_headers(LittleEndian, &file));
    let headers = headers.map_err(|error| io::Error::other(error.to_string()))?;
    if headers.is_empty() {
        return Ok(vec![object.code.clone()]);
    }
    let code = headers.iter().filter(|it| it.sh_flags(LittleEndian) & u64::from(elf::SHF_EXECINSTR) != 0);
    let sections = code.map(|section| {
        let start = object.base + section.sh_addr(LittleEndian) as usize;
        start.max(object.code.start)..(start + section.sh_size(LittleEndian) as usize).min(object.code.end)
    });
    Ok(sections.filter(|section| !section.is_empty()).collect())
}
