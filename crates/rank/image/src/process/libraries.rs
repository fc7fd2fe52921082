//! Tells the dynamic loader which files its libraries are, in a restored process.
//!
//! `dlopen` takes a file for a library that is loaded already if it has the same device and inode number. But a
//! restored library is a copy, and its old numbers may be given to any file, or mean one on another disk.

use crate::kernel::{self, File};
use cutline_guest::private::Mapping;
use cutline_guest::{LIBRARY_FD, LIBRARY_PATH};
use cutline_restorer::PAGE_BYTES;
use rustix::fs::{OFlags, fstat, stat};
use rustix::io::pread;
use std::ffi::{CStr, c_char};
use std::io::Write;
use std::iter::successors;
use std::sync::{Mutex, OnceLock};

/// A device and an inode number. The loader has zeros for the program and for itself.
type FileId = [u64; 2];
const NO_FILE: FileId = [u64::MAX; 2];
/// The loader's record of a library is somewhat longer than this.
const RECORD_BYTES_MIN: usize = 1120;

/// Where in that record the file's identity lies, which no header says.
static ID_OFFSET: OnceLock<usize> = OnceLock::new();
/// A file that is mapped keeps its number, even if it is deleted.
static PINS: Mutex<Vec<Mapping>> = Mutex::new(Vec::new());

/// The public beginning of `struct link_map`.
#[repr(C)]
struct Library {
    base: usize,
    name: *const c_char,
    _dynamic: usize,
    next: *mut Library,
}

/// `struct r_debug_extended`, of which there is one for each list of libraries.
#[repr(C)]
struct Namespace {
    version: i32,
    first: *mut Library,
    _debugging: [usize; 3],
    /// From version 2 on.
    next: *const Namespace,
}

pub(crate) fn install() {
    name_own_library();
    let offset = libraries().find_map(|library| {
        // SAFETY: the loader's records are readable, aligned, and hold a terminated name.
        unsafe {
            let file = stat(CStr::from_ptr((*library).name)).ok()?;
            let words = std::slice::from_raw_parts(library.cast::<u64>(), RECORD_BYTES_MIN / 8);
            words.windows(2).position(|pair| pair == [file.st_dev, file.st_ino])
        }
    });
    if let Some(offset) = offset {
        ID_OFFSET.get_or_init(|| offset * 8);
    }
}

/// Once the files and the working folder are back, and before any thread of the program runs.
pub(crate) fn identify_anew() -> rustix::io::Result<()> {
    name_own_library();
    let Some(&offset) = ID_OFFSET.get() else { return Ok(()) };
    let (memory, mut pins) = (kernel::open(c"/proc/thread-self/mem")?, PINS.lock().unwrap());
    pins.clear();
    for library in libraries() {
        // SAFETY: the field was found in a record of the same type, and nobody else is running.
        let (id, library) = unsafe { (&mut *library.byte_add(offset).cast::<FileId>(), &*library) };
        if *id != [0; 2] {
            let found = library.find_file(&memory);
            *id = found.as_ref().map_or(NO_FILE, |(id, _)| *id);
            pins.extend(found.map(|(_, pin)| pin));
        }
    }
    Ok(())
}

/// Ours is loaded through `/proc/self`, which a debugger would take for its own. It then could not get past our frames,
/// and every rank that waits is in one.
fn name_own_library() {
    static NAME: Mutex<[u8; 32]> = Mutex::new([0; 32]);
    let mut name = NAME.lock().unwrap();
    // SAFETY: asking has no effect.
    let Ok(pid) = (unsafe { kernel::call(libc::SYS_getpid, []) }) else { return };
    name.fill(0);
    write!(&mut name[..31], "/proc/{pid}/fd/{LIBRARY_FD}").expect("two numbers fit");
    for library in libraries() {
        // SAFETY: the loader keeps a terminated name, and frees none of a library that was preloaded. No thread of the
        // program is running.
        unsafe {
            if CStr::from_ptr((*library).name).to_bytes() == LIBRARY_PATH.as_bytes() {
                (*library).name = name.as_ptr().cast();
            }
        }
    }
}

impl Library {
    /// What is at its path counts if it begins alike. The first page has the layout, and the hash of the build.
    fn find_file(&self, memory: &File) -> Option<(FileId, Mapping)> {
        // SAFETY: the loader keeps a terminated name.
        let file = kernel::open_as(unsafe { CStr::from_ptr(self.name) }, OFlags::NONBLOCK).ok()?;
        let (mut loaded, mut stored) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
        // Through the kernel, since a thread may be parked in the middle of unloading it.
        pread(memory, &mut loaded, self.base as u64).and(pread(&file, &mut stored, 0)).ok()?;
        let status = fstat(&file).ok().filter(|_| loaded == stored)?;
        Some(([status.st_dev, status.st_ino], Mapping::pin(&file).ok()?))
    }
}

fn libraries() -> impl Iterator<Item = *mut Library> {
    unsafe extern "C" {
        static _r_debug: Namespace;
    }
    // SAFETY: the loader's lists are whole at every instruction, since debuggers walk them too.
    unsafe {
        let next =
            |it: &*const Namespace| ((**it).version >= 2).then(|| (**it).next).filter(|it| !it.is_null());
        let present = |library: *mut Library| (!library.is_null()).then_some(library);
        successors(Some(&raw const _r_debug), next).flat_map(move |namespace| {
            successors(present((*namespace).first), move |it| present((**it).next))
        })
    }
}
