//! Shows the program the command's own output only as far as the surviving work has printed: see [`crate::output_views`].
//!
//! Each call is first made as the program has given it. Only if it turns out to be about such a file is its result amended.
//!
//! A file that is opened for reading and writing, as Fortran does by default, is a view too. That is open only for reading, so
//! the first write fails. The descriptor is then given the real file, and the write is made again.

#![allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]

use super::calls::follow_and_sort;
use super::input_replay::{is_written_by_job, monotonic_ns};
use super::inputs::tell;
use super::kernel::{Arguments, borrow, nap_ns, raw};
use super::process::{has_job_ended, page, settings};
use super::{known, virtual_stat};
use cutline_guest::{CriticalSection, stack::with_room};
use cutline_protocol::rank::FromRank;
use cutline_undo::identity::{Status, kernel_name};
use libc::*;
use rustix::fd::RawFd;
use rustix::fs::{Mode, OFlags};
use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Those of an open that a view has too.
const KEPT_FLAGS: c_int = O_CLOEXEC | O_NONBLOCK | O_APPEND;
const POLL_NS: u64 = 500_000;
/// A launcher takes about so long to pass a line on.
const FRESH_NS: u64 = 100_000_000;

/// When an update has last brought this process new lines, or 0 if it has met their end since.
static FILLED_NS: AtomicU64 = AtomicU64::new(0);

/// Whether the file at `path` is printed to, and so is nobody's input. Ask behind a shield.
pub(super) fn is_printed_to(path: &Path) -> bool {
    view_of(path).is_some()
}

/// A view has only what is printed. So once the job has written to the file itself, that is an output like any other.
fn view_of(path: &Path) -> Option<String> {
    settings().output.view_of(path).filter(|_| !is_written_by_job(path).unwrap_or(false))
}

/// Likewise for an open file.
pub(super) fn is_open_at(fd: RawFd) -> bool {
    view_for(fd).is_some()
}

pub(super) fn is_view(path: &Path) -> bool {
    settings().output.view_at(path).is_some()
}

/// Takes the `result` of a call, and returns the one for the program. `again` repeats the call.
#[inline(never)] // Its frame would lie on the program's stack during the call itself too.
pub(super) fn amend(number: c_long, arguments: Arguments, result: isize, again: impl Fn() -> isize) -> isize {
    let [a, b, c, ..] = arguments;
    if let Some(fd) = changed_descriptor(number, arguments, result) {
        return write_to_real_file(fd, number, again).unwrap_or(result);
    }
    match number {
        SYS_openat if result >= 0 && is_for_reading(c as c_int) => {
            let fd = result as RawFd;
            let Some(view) = shielded(|| view_for(fd)) else { return result };
            let name = || shielded(|| with_room(|| kernel_name(borrow(fd)).ok()));
            let written = (c as c_int & O_ACCMODE == O_RDWR).then(name).flatten();
            shielded(|| raw(SYS_close, [result as usize, 0, 0, 0, 0, 0]));
            known::forget(fd);
            open(&view, written, c as c_int & KEPT_FLAGS).unwrap_or_else(again)
        }
        SYS_fcntl if b as c_int == F_GETFL && result >= 0 && result as c_int & O_ACCMODE == O_RDONLY => {
            shielded(|| file_to_write(a as RawFd)).map_or(result, |_| result | O_RDWR as isize)
        }
        SYS_fstat | SYS_newfstatat | SYS_statx if result == 0 => {
            show_status(number, arguments);
            0
        }
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_copy_file_range | SYS_splice
            if result == 0 =>
        {
            read_at_end(a as RawFd, again)
        }
        SYS_sendfile if result == 0 => read_at_end(b as RawFd, again),
        SYS_lseek if c as c_int >= SEEK_END && update_open(a as RawFd) => again(),
        _ => result,
    }
}

fn is_for_reading(flags: c_int) -> bool {
    let how = flags & (O_ACCMODE | O_PATH | O_DIRECTORY);
    how == O_RDONLY || (how == O_RDWR && flags & O_TRUNC == 0)
}

/// The descriptor that a call may have failed on since it is not open for writing, or that it has locked in order to write.
fn changed_descriptor(number: c_long, [a, b, c, _, e, _]: Arguments, result: isize) -> Option<RawFd> {
    let fd = match (number, result.min(0).wrapping_neg() as c_int) {
        (SYS_flock, 0) if b as c_int & LOCK_EX != 0 => a,
        (SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2, EBADF) => a,
        (SYS_sendfile | SYS_fallocate, EBADF) | (SYS_ftruncate, EINVAL) => a,
        (SYS_fcntl, EBADF) if [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&(b as c_int)) => a,
        (SYS_copy_file_range | SYS_splice, EBADF) => c,
        (SYS_mmap, EACCES) => e,
        _ => return None,
    };
    Some(fd as RawFd)
}

/// The real file, if `fd` is a view that the program has opened for writing too.
fn file_to_write(fd: RawFd) -> Option<PathBuf> {
    let file = || settings().output.file_of_writer(&kernel_name(borrow(fd)).ok()?);
    has_views().then(|| with_room(file)).flatten()
}

/// Gives `fd` the real file in the place of its view, and makes the call `again`. The end of the one is the end of the other.
#[inline(never)]
fn write_to_real_file(fd: RawFd, number: c_long, again: impl Fn() -> isize) -> Option<isize> {
    let path = shielded(|| file_to_write(fd).map(to_c_string))?;
    let call = |number, fd: isize, second: c_int| raw(number, [fd as usize, second as usize, 0, 0, 0, 0]);
    let flags = shielded(|| call(SYS_fcntl, fd as isize, F_GETFL)) as c_int & KEPT_FLAGS | O_RDWR | O_CLOEXEC;
    let real =
        follow_and_sort(SYS_openat, [AT_FDCWD as usize, path.as_ptr() as usize, flags as usize, 0, 0, 0]);
    if real < 0 {
        return Some(real);
    }
    let seek = |fd: isize, offset: isize, whence: c_int| {
        raw(SYS_lseek, [fd as usize, offset as usize, whence as usize, 0, 0, 0])
    };
    let view = shielded(|| {
        let offset = seek(fd as isize, 0, SEEK_CUR);
        let is_at_end = with_room(|| Status::of(borrow(fd)).is_ok_and(|it| offset as u64 >= it.size_bytes()));
        if is_at_end {
            seek(real, 0, SEEK_END)
        } else {
            seek(real, offset, SEEK_SET)
        };
        let closes = if call(SYS_fcntl, fd as isize, F_GETFD) > 0 { O_CLOEXEC } else { 0 };
        let view = call(SYS_fcntl, fd as isize, F_DUPFD_CLOEXEC);
        raw(SYS_dup3, [real as usize, fd as usize, closes as usize, 0, 0, 0]);
        call(SYS_close, real, 0);
        [fd, real as RawFd, view as RawFd].into_iter().for_each(known::forget);
        view
    });
    let result = again();
    shielded(|| {
        // Other descriptors may share the view's offset, as in a shell.
        (result > 0 && matches!(number, SYS_write | SYS_writev)).then(|| seek(view, result, SEEK_CUR));
        call(SYS_close, view, 0)
    });
    Some(result)
}

/// Lines that have only just come are followed by a real end. A program that prints what it reads would never meet one.
fn read_at_end(fd: RawFd, again: impl Fn() -> isize) -> isize {
    let Some(view) = shielded(|| open_view(fd)) else { return 0 };
    let is_fresh = monotonic_ns().wrapping_sub(FILLED_NS.swap(0, SeqCst)) < FRESH_NS;
    let result = if !is_fresh && update(&view, || ()).is_some() { again() } else { 0 };
    if result > 0 {
        FILLED_NS.store(monotonic_ns(), SeqCst);
    }
    result
}

fn shielded<T>(work: impl FnOnce() -> T) -> T {
    let _shield = CriticalSection::raise();
    work()
}

/// The name of the view that stands in for the open file.
fn view_for(fd: RawFd) -> Option<String> {
    let output = &settings().output;
    if output.files.is_empty() && output.rank_files.is_none() {
        return None;
    }
    with_room(|| {
        let inode = Status::glance(borrow(fd)).ok()?.inode();
        let is_likely = output.rank_files.is_some() || output.files.iter().any(|it| it.inode == inode);
        is_likely.then(|| view_of(&kernel_name(borrow(fd)).ok()?))?
    })
}

/// The name of the view that is open, and a look only if the block has any.
fn open_view(fd: RawFd) -> Option<String> {
    let name = || Some(settings().output.view_at(&kernel_name(borrow(fd)).ok()?)?.to_owned());
    has_views().then(|| with_room(name)).flatten()
}

fn has_views() -> bool {
    settings().output.has_any || page().has_views.load(SeqCst)
}

fn to_c_string(path: PathBuf) -> CString {
    CString::new(path.into_os_string().into_vec()).expect("a path has no zero byte")
}

fn path_of(view: &str) -> PathBuf {
    settings().output.directory.join(view)
}

fn exists(view: &str) -> bool {
    with_room(|| Status::at(&path_of(view)).is_ok())
}

/// False unless `fd` is a view.
fn update_open(fd: RawFd) -> bool {
    shielded(|| open_view(fd)).is_some_and(|view| update(&view, || ()).is_some())
}

/// None if the job has ended, after which the real file is complete. `written` is that file, if the program may write to it.
fn open(view: &str, written: Option<PathBuf>, flags: c_int) -> Option<isize> {
    update(view, || {
        page().has_views.store(true, SeqCst);
        FILLED_NS.store(monotonic_ns(), SeqCst);
        let link = |file: PathBuf| with_room(|| settings().output.link_for_writer(view, &file));
        let path = match written.map_or_else(|| Ok(path_of(view)), link) {
            Ok(path) => to_c_string(path),
            Err(error) => return -error.raw_os_error().unwrap_or(EIO) as isize,
        };
        let fd = raw(SYS_openat, [AT_FDCWD as usize, path.as_ptr() as usize, flags as usize, 0, 0, 0]);
        known::forget(fd as RawFd);
        fd
    })
}

/// Waits until the `view` has all that the ranks had printed by now, and runs `work` behind a shield. None if the job has ended.
fn update<T>(view: &str, work: impl FnOnce() -> T) -> Option<T> {
    let mut asked: Option<(cutline_protocol::Incarnation, u64, bool)> = None;
    while !has_job_ended() {
        let shield = CriticalSection::raise();
        let (incarnation, tickets) = (settings().incarnation, &page().view_tickets);
        match asked.filter(|(then, ..)| *then == incarnation) {
            Some((_, ticket, _)) if tickets.served.load(SeqCst) < ticket => {}
            Some((.., true)) => return Some(work()),
            // A later ticket may have been served before the agent has heard of this view.
            _ => {
                let (was_there, ticket) = (exists(view), tickets.drawn.fetch_add(1, SeqCst) + 1);
                with_room(|| tell(&FromRank::ReadsOutput { view: view.into(), ticket }));
                asked = Some((incarnation, ticket, was_there));
            }
        }
        drop(shield);
        nap_ns(POLL_NS);
    }
    None
}

/// A printed file and its view both show the first one's status, with the second one's size and time.
fn show_status(number: c_long, arguments @ [a, b, c, _, e, _]: Arguments) {
    let buffer = [b, c, e][usize::from(number != SYS_fstat) + usize::from(number == SYS_statx)];
    // SAFETY: the program passes a terminated string, if any.
    let is_of_fd = number == SYS_fstat || b == 0 || unsafe { *(b as *const u8) } == 0;
    let find = || {
        let view = if is_of_fd { open_view(a as RawFd) } else { view_at_path(number, arguments, buffer) }?;
        // A look by each of thousands of ranks, as by `ls -l`, is no reason to send them all the job's lines.
        (page().tree.is_beside.load(SeqCst) || exists(&view)).then_some(view)
    };
    let Some(view) = shielded(find) else { return };
    let show = || {
        let (real, inode) = settings().output.file_of(&view).unzip();
        if let Some(real) = real.filter(|_| is_of_fd) {
            let path = to_c_string(real);
            let (from, path) = (AT_FDCWD as usize, path.as_ptr() as usize);
            // If it has gone, the view's own mode stays.
            match number {
                SYS_statx => raw(SYS_statx, [from, path, 0, arguments[3], buffer, 0]),
                _ => raw(SYS_newfstatat, [from, path, buffer, 0, 0, 0]),
            };
        }
        let Ok(now) = rustix::fs::stat(path_of(&view)) else { return };
        let (device, inode) = virtual_stat::shown(inode.unwrap_or((now.st_dev, now.st_ino)));
        if number == SYS_statx {
            // SAFETY: the call has succeeded, so the kernel has filled in a `statx` there.
            let stat = unsafe { &mut *(buffer as *mut libc::statx) };
            (stat.stx_dev_major, stat.stx_dev_minor, stat.stx_ino) = (major(device), minor(device), inode);
            (stat.stx_size, stat.stx_blocks) = (now.st_size as u64, now.st_blocks as u64);
            (stat.stx_mtime.tv_sec, stat.stx_mtime.tv_nsec) = (now.st_mtime, now.st_mtime_nsec as u32);
            stat.stx_ctime = stat.stx_mtime;
        } else {
            // SAFETY: likewise.
            let stat = unsafe { &mut *(buffer as *mut libc::stat) };
            (stat.st_dev, stat.st_ino, stat.st_size, stat.st_blocks) =
                (device, inode, now.st_size, now.st_blocks);
            (stat.st_mtime, stat.st_mtime_nsec) = (now.st_mtime, now.st_mtime_nsec as i64);
            (stat.st_ctime, stat.st_ctime_nsec) = (stat.st_mtime, stat.st_mtime_nsec);
        }
    };
    update(&view, || with_room(show));
}

/// For a look at a path, which has filled in the `buffer`. Most are told apart by the number in it, without another call.
fn view_at_path(number: c_long, [from, path, ..]: Arguments, buffer: usize) -> Option<String> {
    // SAFETY: the call has succeeded, so the kernel has read the path and filled in the buffer.
    let (path, (inode, mode)) = unsafe {
        let (stat, statx) = (buffer as *const libc::stat, buffer as *const libc::statx);
        let found = match number {
            SYS_statx => ((*statx).stx_ino, u32::from((*statx).stx_mode)),
            _ => ((*stat).st_ino, (*stat).st_mode),
        };
        (std::ffi::CStr::from_ptr(path as *const c_char), found)
    };
    let output = &settings().output;
    // A process that is known to read such files may do so through a link.
    let may_lead_to_ranks_file =
        || [b"stdout", b"stderr"].iter().any(|it| path.to_bytes().ends_with(*it)) || has_views();
    let is_likely = output.files.iter().any(|it| virtual_stat::shown(it.inode).1 == inode)
        || (output.rank_files.is_some() && may_lead_to_ranks_file());
    let open =
        || rustix::fs::openat(borrow(from as RawFd), path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let file = (is_likely && mode & S_IFMT == S_IFREG).then(|| with_room(open).ok())??;
    view_for(rustix::fd::AsRawFd::as_raw_fd(&file))
}
