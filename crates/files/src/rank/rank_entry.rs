//! Shows the programs that a restored rank starts its entry in `/proc` under the id that it knows.
//!
//! `ps -p` lists `/proc`, and then believes the ids in each process's `stat` and `status`.

use super::kernel::{Arguments, borrow, raw};
use super::known;
use cutline_guest::Shield;
use cutline_guest::identity::{ids_of_rank, is_restored};
use rustix::fd::{FromRawFd, OwnedFd, RawFd};
use rustix::fs::{MemfdFlags, PROC_SUPER_MAGIC, fstat, fstatfs, memfd_create};
use rustix::io::{DupFlags, FdFlags, dup3, fcntl_getfd, pread, pwrite};
use std::ffi::CStr;
use std::mem::{ManuallyDrop, offset_of};

const LENGTH_AT: usize = offset_of!(libc::dirent64, d_reclen);
const NAME_AT: usize = offset_of!(libc::dirent64, d_name);
/// The most by which another id makes an entry longer.
const GROWTH_BYTES: usize = 8;
const ROOT_INODE: u64 = 1;

/// The rank's known and real ids. The rank itself may keep these files open to watch them change, and so gets the real ones.
pub(super) fn ids() -> Option<(i32, i32)> {
    ids_of_rank().filter(|(known, real)| known != real && !is_restored())
}

/// `getdents64`. `None` unless the rank has to be renamed in this directory.
pub(super) fn list(mut arguments: Arguments) -> Option<isize> {
    let (known, real) = ids()?;
    let (_shield, directory, capacity) =
        (Shield::raise(), borrow(arguments[0] as RawFd), arguments[2] as u32 as usize);
    let is_proc = fstatfs(directory).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC)
        && fstat(directory).is_ok_and(|it| it.st_ino == ROOT_INODE);
    if !is_proc || capacity < size_of::<libc::dirent64>() {
        return None;
    }
    arguments[2] = capacity - GROWTH_BYTES;
    let result = raw(libc::SYS_getdents64, arguments);
    let Ok(len @ 1..) = usize::try_from(result) else { return Some(result) };
    let buffer = arguments[1] as *mut u8;
    // SAFETY: the kernel has just filled that much, and the program's buffer has room for the growth.
    unsafe {
        let entries = renamed(std::slice::from_raw_parts(buffer, len), &real.to_string(), &known.to_string());
        buffer.copy_from_nonoverlapping(entries.as_ptr(), entries.len());
        Some(entries.len() as isize)
    }
}

fn renamed(mut entries: &[u8], old: &str, new: &str) -> Vec<u8> {
    let mut result = Vec::new();
    while !entries.is_empty() {
        let len = u16::from_ne_bytes([entries[LENGTH_AT], entries[LENGTH_AT + 1]]);
        let mut entry =
            entries.split_off(..usize::from(len)).expect("the kernel gives whole entries").to_vec();
        if CStr::from_bytes_until_nul(&entry[NAME_AT..]).is_ok_and(|name| name.to_bytes() == old.as_bytes()) {
            entry.splice(NAME_AT.., new.bytes());
            entry.resize((entry.len() + 1).next_multiple_of(8), 0);
            let len = entry.len() as u16;
            entry[LENGTH_AT..][..2].copy_from_slice(&len.to_ne_bytes());
        }
        result.extend(entry);
    }
    result
}

/// `fd` has just been opened as `path`. If that tells the rank's id, it becomes a copy that tells the known one.
pub(super) fn translate_opened(fd: RawFd, path: &CStr, (known, real): (i32, i32)) -> rustix::io::Result<()> {
    let prefixes: &[&str] = match path.to_bytes().strip_prefix(format!("/proc/{real}/").as_bytes()) {
        Some(b"stat") => &[""],
        Some(b"status") => &["\nTgid:\t", "\nPid:\t"],
        _ => return Ok(()),
    };
    let (_shield, mut bytes) = (Shield::raise(), vec![0; 64 << 10]);
    let len = pread(borrow(fd), &mut bytes[..], 0)?;
    let text = prefixes.iter().fold(String::from_utf8_lossy(&bytes[..len]).into_owned(), |text, prefix| {
        text.replacen(&format!("{prefix}{real}"), &format!("{prefix}{known}"), 1)
    });
    let copy = memfd_create(c"cutline-proc", MemfdFlags::CLOEXEC)?;
    pwrite(&copy, text.as_bytes(), 0)?;
    let flags = if fcntl_getfd(borrow(fd))?.contains(FdFlags::CLOEXEC) {
        DupFlags::CLOEXEC
    } else {
        DupFlags::empty()
    };
    // SAFETY: the descriptor is open, the program has not been given it yet, and it is not closed here.
    dup3(&copy, &mut ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(fd) }), flags)?;
    known::forget(fd);
    Ok(())
}

#[test]
fn an_entry_grows_and_shrinks_with_its_name() {
    let entry = |name: &str, len: u8| {
        let mut entry = [&[7; LENGTH_AT][..], &[len, 0, libc::DT_DIR], name.as_bytes()].concat();
        entry.resize(len.into(), 0);
        entry
    };
    let [short, long] =
        [entry("42", 24), entry("123456", 32)].map(|it| [entry("1", 24), it, entry("420", 24)].concat());
    assert_eq!((renamed(&short, "42", "123456"), renamed(&long, "123456", "42")), (long, short));
}
