//! Shows a restored rank, and the programs that it starts, its entries in `/proc` under the ids that it knows.
//!
//! `ps -p` and `psutil` list `/proc`, and then believe the ids in each process's `stat` and `status`. The link
//! `/proc/self` is left alone, for whoever needs the kernel's id.

use super::kernel::{Arguments, borrow, raw};
use super::process::hooks;
use cutline_guest::CriticalSection;
use cutline_guest::identity::has_aliases;
use cutline_undo::identity::kernel_name;
use rustix::fd::RawFd;
use rustix::fs::SeekFrom;
use std::ffi::{CStr, c_long};
use std::mem::offset_of;

const LENGTH_AT: usize = offset_of!(libc::dirent64, d_reclen);
const NAME_AT: usize = offset_of!(libc::dirent64, d_name);
/// The lines of `status` that hold ids.
const LABELS: [&[u8]; 3] = [b"Tgid:\t", b"Pid:\t", b"PPid:\t"];

/// The id that the program knows for the kernel's. Anything else is left as it is.
fn known(word: &[u8]) -> Vec<u8> {
    match str::from_utf8(word).ok().and_then(|word| word.parse().ok()) {
        Some(real @ 1..) => (hooks().known_id)(real).to_string().into_bytes(),
        _ => word.to_vec(),
    }
}

/// The name of what `fd` has open, if that is in `/proc`. Asking for the kind of file system could wait for a server.
fn name_in_proc(fd: RawFd) -> Option<std::path::PathBuf> {
    kernel_name(borrow(fd)).ok().filter(|name| name.starts_with("/proc"))
}

/// `getdents64`. `None` unless the rank or its threads have to be renamed in this directory.
pub(super) fn list(mut arguments: Arguments) -> Option<isize> {
    let _shield = has_aliases().then(CriticalSection::raise)?;
    let (fd, capacity) = (arguments[0] as RawFd, arguments[2] as u32 as usize);
    let lists_ids =
        name_in_proc(fd).is_some_and(|name| name.ends_with("task") || name.as_os_str() == "/proc");
    if !lists_ids || capacity < size_of::<libc::dirent64>() {
        return None;
    }
    // Another id makes an entry of 24 bytes one of 32, at the most.
    arguments[2] = capacity / 4 * 3;
    let result = raw(libc::SYS_getdents64, arguments);
    let Ok(len @ 1..) = usize::try_from(result) else { return Some(result) };
    let buffer = arguments[1] as *mut u8;
    // SAFETY: the kernel has just filled that much, and the program's buffer has room for the growth.
    unsafe {
        let entries = renamed(std::slice::from_raw_parts(buffer, len), known);
        buffer.copy_from_nonoverlapping(entries.as_ptr(), entries.len());
        Some(entries.len() as isize)
    }
}

fn renamed(mut entries: &[u8], rename: impl Fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let mut result = Vec::new();
    while !entries.is_empty() {
        let len = u16::from_ne_bytes([entries[LENGTH_AT], entries[LENGTH_AT + 1]]);
        let mut entry =
            entries.split_off(..usize::from(len)).expect("the kernel gives whole entries").to_vec();
        let name = rename(CStr::from_bytes_until_nul(&entry[NAME_AT..]).unwrap_or_default().to_bytes());
        entry.splice(NAME_AT.., name);
        entry.resize((entry.len() + 1).next_multiple_of(8), 0);
        let len = entry.len() as u16;
        entry[LENGTH_AT..][..2].copy_from_slice(&len.to_ne_bytes());
        result.extend(entry);
    }
    result
}

/// After a `read` or a `pread64` that has given `result`. If that was the start of a `stat` or a `status`, it now tells the
/// known ids. A program may keep such a file open to watch it change, so it is not enough to replace it when it is opened.
#[inline]
pub(super) fn translate_read(number: c_long, [fd, buffer, capacity, ..]: Arguments, result: isize) -> isize {
    if !has_aliases() || result <= 0 {
        return result;
    }
    // SAFETY: the kernel has just filled that much.
    let text = unsafe { std::slice::from_raw_parts(buffer as *const u8, result as usize) };
    let digits = text.iter().take(8).take_while(|byte| byte.is_ascii_digit()).count();
    let is_stat = digits > 0 && text[digits..].starts_with(b" (");
    if !is_stat && !text.starts_with(b"Name:\t") {
        return result;
    }
    let _shield = CriticalSection::raise();
    if !name_in_proc(fd as RawFd).is_some_and(|path| path.ends_with(if is_stat { "stat" } else { "status" }))
    {
        return result;
    }
    let text = if is_stat { translate_stat(text) } else { translate_status(text) };
    let len = text.len().min(capacity);
    if len < text.len() && number == libc::SYS_read {
        // The next read gives what longer ids have pushed out.
        let _ = rustix::fs::seek(borrow(fd as RawFd), SeekFrom::Current(len as i64 - text.len() as i64));
    }
    // SAFETY: that much fits the program's buffer.
    unsafe { (buffer as *mut u8).copy_from_nonoverlapping(text.as_ptr(), len) };
    len as isize
}

/// It begins `ID (NAME) STATE PARENT`, and the name may hold any character.
fn translate_stat(text: &[u8]) -> Vec<u8> {
    let mut words = Vec::from_iter(text.split(|&byte| byte == b' ').map(<[u8]>::to_vec));
    let parent = words.iter().rposition(|word| word.ends_with(b")")).map(|name_end| name_end + 2);
    // The last word may be cut short.
    for index in [Some(0), parent.filter(|index| index + 1 < words.len())].into_iter().flatten() {
        words[index] = known(&words[index]);
    }
    words.join(&b' ')
}

fn translate_status(text: &[u8]) -> Vec<u8> {
    let translate = |line: &[u8]| {
        let id = |label: &[u8]| {
            Some([label, &known(line.strip_prefix(label)?.strip_suffix(b"\n")?), b"\n"].concat())
        };
        LABELS.into_iter().find_map(id).unwrap_or_else(|| line.to_vec())
    };
    text.split_inclusive(|&byte| byte == b'\n').flat_map(translate).collect()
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
    let swap = |name: &[u8]| match name {
        b"42" => b"123456".to_vec(),
        b"123456" => b"42".to_vec(),
        other => other.to_vec(),
    };
    assert_eq!((renamed(&short, swap), renamed(&long, swap)), (long, short));
}
