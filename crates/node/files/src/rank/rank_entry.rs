//! Shows a rank, and the programs that it starts, the processes in `/proc` as a plain run would find them: under the
//! ids and start times that it knows, and without our copies of them.
//!
//! `ps -p` and `psutil` list `/proc`, and then believe the ids in each process's `stat` and `status`. The link
//! `/proc/self` is left alone, for whoever needs the kernel's id.

use super::kernel::{Arguments, borrow};
use super::process::{hooks, page};
use super::{heirs, inputs, known, listings};
use cutline_guest::CriticalSection;
use cutline_guest::identity::has_aliases;
use cutline_guest::stack::with_room;
use cutline_undo::identity::kernel_name;
use rustix::fd::RawFd;
use rustix::fs::SeekFrom;
use std::ffi::{CStr, c_long};
use std::mem::offset_of;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

const LENGTH_AT: usize = offset_of!(libc::dirent64, d_reclen);
const NAME_AT: usize = offset_of!(libc::dirent64, d_name);
/// The lines of `status` that hold ids.
const LABELS: [&[u8]; 3] = [b"Tgid:\t", b"Pid:\t", b"PPid:\t"];

/// The descriptor through which a list of children was last read.
static CHILDREN_FD: AtomicI32 = AtomicI32::new(-1);

fn number<T: std::str::FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}

/// The id that the program knows for the kernel's. Anything else is left as it is.
fn known(word: &[u8]) -> Vec<u8> {
    match number(word) {
        Some(real @ 1..) => (hooks().known_id)(real).to_string().into_bytes(),
        _ => word.to_vec(),
    }
}

/// Likewise for a list of processes. `None` for one that is left out of it.
fn listed(word: &[u8]) -> Option<Vec<u8>> {
    let shown = (!number(word).is_some_and(heirs::is_hidden)).then(|| known(word));
    shown.filter(|id| !number(id).is_some_and(super::is_departed))
}

/// The name of what `fd` has open, if that is in `/proc`. Asking for the kind of file system could wait for a server.
fn name_in_proc(fd: RawFd) -> Option<std::path::PathBuf> {
    kernel_name(borrow(fd)).ok().filter(|name| name.starts_with("/proc"))
}

/// The parts of a path below `/proc`, if it leads there from the directory `from`, and how many of them are that directory's.
pub(super) fn below_proc(from: RawFd, path: &str) -> Option<(Vec<String>, usize)> {
    let start = if path.starts_with('/') { Vec::new() } else { inputs::absolute(from, b"")? };
    split_below_proc(str::from_utf8(&start).ok()?, path)
}

/// No link is among the parts of `start`.
fn split_below_proc(start: &str, path: &str) -> Option<(Vec<String>, usize)> {
    let is_step = |part: &&str| !["", "."].contains(part);
    let mut parts = Vec::from_iter(start.split('/').filter(is_step));
    let mut steps = path.split('/').filter(is_step).peekable();
    while steps.next_if_eq(&"..").is_some() {
        parts.pop();
    }
    let inherited = parts.len().saturating_sub(1);
    // A last slash has a link followed.
    parts.extend(steps.chain(path.rsplit('/').next().filter(|last| !is_step(last))));
    let below = parts.strip_prefix(&["proc"]).filter(|it| !it.is_empty())?;
    Some((below.iter().copied().map(String::from).collect(), inherited))
}

/// `getdents64`. `None` unless this directory lists processes, or threads that have to be renamed.
///
/// A place in such a listing is one of the kernel's ids, which a restore changes. So it is read whole, as others are.
pub(super) fn list(arguments: Arguments) -> Option<isize> {
    let fd = arguments[0] as RawFd;
    let _shield = CriticalSection::raise();
    with_room(|| {
        let rename = match name_in_proc(fd)? {
            name if name.as_os_str() == "/proc" => listed,
            name if name.ends_with("task") && has_aliases() => |word: &[u8]| Some(known(word)),
            _ => return None,
        };
        listings::read_processes(arguments, |entries| renamed(entries, rename))
    })
}

fn renamed(mut entries: &[u8], rename: impl Fn(&[u8]) -> Option<Vec<u8>>) -> Vec<u8> {
    let mut result = Vec::new();
    while !entries.is_empty() {
        let len = u16::from_ne_bytes([entries[LENGTH_AT], entries[LENGTH_AT + 1]]);
        let mut entry =
            entries.split_off(..usize::from(len)).expect("the kernel gives whole entries").to_vec();
        let name = rename(CStr::from_bytes_until_nul(&entry[NAME_AT..]).unwrap_or_default().to_bytes());
        let Some(name) = name else { continue };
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
pub(super) fn translate_read(number: c_long, arguments: Arguments, result: isize) -> isize {
    let [fd, buffer, capacity, ..] = arguments;
    let text: &[u8] = match result {
        ..0 => return result,
        0 => &[],
        // SAFETY: the kernel has just filled that much.
        _ => unsafe { std::slice::from_raw_parts(buffer as *const u8, result as usize) },
    };
    let may_be_children = match text {
        [] => CHILDREN_FD.load(Relaxed) == fd as RawFd && capacity != 0,
        _ => text.iter().take(32).all(|byte| matches!(byte, b'0'..=b'9' | b' ')),
    };
    if may_be_children && !known::may_be_file(fd as RawFd) {
        let _shield = CriticalSection::raise();
        if let Some(len) = with_room(|| read_children(number, arguments, text.len())) {
            return len as isize;
        }
    }
    if !has_aliases() {
        return result;
    }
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

/// Makes a read again, which has given `real_len` bytes, if it was of a thread's `children`. The descriptor's position
/// counts the bytes of the list that the program is shown, so it may read that in pieces of any size.
#[cold]
fn read_children(
    call: c_long,
    [fd, buffer, capacity, offset, ..]: Arguments,
    real_len: usize,
) -> Option<usize> {
    let path = name_in_proc(fd as RawFd).filter(|path| path.ends_with("children"))?;
    CHILDREN_FD.store(fd as RawFd, Relaxed);
    let (file, has_position) = (borrow(fd as RawFd), call == libc::SYS_read);
    let start =
        if has_position { (rustix::fs::tell(file).ok()? as usize).checked_sub(real_len)? } else { offset };
    let real = std::fs::read(path).unwrap_or_default();
    let ids = real.split(|byte| *byte == b' ').filter(|it| !it.is_empty()).filter_map(listed);
    let shown = Vec::from_iter(ids.flat_map(|id| id.into_iter().chain(*b" ")).skip(start).take(capacity));
    if has_position {
        rustix::fs::seek(file, SeekFrom::Start((start + shown.len()) as u64)).ok()?;
    }
    // SAFETY: both lengths fit the program's buffer.
    unsafe {
        (buffer as *mut u8).write_bytes(0, real_len);
        (buffer as *mut u8).copy_from_nonoverlapping(shown.as_ptr(), shown.len());
    }
    Some(shown.len())
}

/// It begins `ID (NAME) STATE PARENT GROUP SESSION`, and the name may hold any character.
fn translate_stat(text: &[u8]) -> Vec<u8> {
    let mut words = Vec::from_iter(text.split(|&byte| byte == b' ').map(<[u8]>::to_vec));
    let (name_end, count) = (words.iter().rposition(|word| word.ends_with(b")")), words.len());
    // By its number in proc(5). The last word may be cut short.
    let index_of = |field: usize| name_end.map(|it| it + field - 2).filter(|index| index + 1 < count);
    if let Some(index) = index_of(22)
        && let Some((pid, real)) = number(&words[0]).zip(number(&words[index]))
    {
        words[index] = page().tree.start_times.shown(pid, real).to_string().into_bytes();
    }
    for index in [Some(0), index_of(4), index_of(5), index_of(6)].into_iter().flatten() {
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
fn a_path_leads_into_proc_however_it_is_spelled() {
    for (start, path, below) in [
        ("", "/proc/7/stat", Some(("7/stat", 0))),
        ("", "//proc/./7//cwd/", Some(("7/cwd/", 0))),
        ("/", "proc/7", Some(("7", 0))),
        ("/proc/", "./7/stat", Some(("7/stat", 0))),
        ("/proc/7/", "task/8", Some(("7/task/8", 1))),
        ("/proc/7/", "../8", Some(("8", 0))),
        ("/home/", "../../proc/7", Some(("7", 0))),
        ("/home/", "proc/7", None),
        ("/proc/", "../7", None),
        ("", "/proc", None),
    ] {
        let found = split_below_proc(start, path).map(|(parts, inherited)| (parts.join("/"), inherited));
        assert_eq!(found, below.map(|(parts, inherited)| (parts.into(), inherited)), "{path} from {start}");
    }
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
        b"42" => Some(b"123456".to_vec()),
        b"123456" => Some(b"42".to_vec()),
        other => Some(other.to_vec()),
    };
    assert_eq!((renamed(&short, swap), renamed(&long, swap)), (long, short));
}
