//! Files and directories that a rank still holds, and that have lost their last name on a file server.
//!
//! A client keeps alive only what it has removed itself. Of anything else the server says `ESTALE`, which does a program no
//! harm until it uses the file. So a snapshot saves what can still be read. A restored rank gets `ESTALE` for the rest from a
//! stand-in, or `SIGBUS` from a mapping.
//!
//! That is only for what the rank cannot write to. An NFS 4 server goes on serving such a file, and ranks may still share
//! it, so no copy can stand for it. No snapshot is taken until it is closed.

use super::aliases::ALIASES;
use super::kernel::{Arguments, borrow};
use super::process::settings;
use super::readers;
use super::views::MAPPED;
use crate::places::Domain;
use cutline_guest::{CriticalSection, fd_owner};
use cutline_undo::identity::{Inode, Status, kernel_name, magic_link};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use rustix::fs::{AtFlags, CWD, MemfdFlags, Mode, OFlags, SeekFrom, StatxFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const STAND_IN: &str = "cutline-gone";
/// Linux's fourth mode of access, which allows neither reading nor writing.
const NO_ACCESS: OFlags = OFlags::WRONLY.union(OFlags::RDWR);
/// Spares most programs a look at their descriptors.
static HAS_STAND_INS: AtomicBool = AtomicBool::new(false);
/// Spares their pauses a question to the server.
static HAS_MET_ONE: AtomicBool = AtomicBool::new(false);

/// Comes before the pause. A file that goes later costs this snapshot, and is found before the next.
pub(super) fn look(programs: &[BorrowedFd]) {
    let is_any_mapped = || MAPPED.lock().keys().filter_map(|it| readers::kept(*it)).any(ask_server);
    let mut open = programs.iter().copied().chain([CWD]).inspect(|_| fd_owner::give_way(|| ()));
    HAS_MET_ONE.store(open.any(ask_server) || is_any_mapped(), SeqCst);
}

/// Comes after [`look`]. `fd` may be `CWD`.
pub(super) fn is_gone(fd: BorrowedFd) -> bool {
    HAS_MET_ONE.load(SeqCst) && ask_server(fd)
}

/// Why no snapshot can be taken.
pub(super) fn still_writable(fd: BorrowedFd) -> io::Error {
    io::Error::other(format!(
        "it has {} open or mapped for writing, and another machine has removed or replaced that file; have the \
         program close it first, or open it for reading only",
        former_name(&kernel_name(fd).unwrap_or_default()).display()
    ))
}

fn ask_server(fd: BorrowedFd) -> bool {
    let link = if fd.as_raw_fd() == libc::AT_FDCWD { "/proc/thread-self/cwd".into() } else { magic_link(fd) };
    let is_stale = || {
        // Asking for more would make the client send its writes.
        let asked =
            rustix::fs::statx(fd, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK);
        // An NFS 4 server keeps an open file, but a client that sees it without links follows no path to it.
        let open = || rustix::fs::open(&link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).map(drop);
        asked.and_then(|it| if it.stx_nlink == 0 { open() } else { Ok(()) }) == Err(Errno::STALE)
    };
    // A server that has lost its export for a moment says `ESTALE` of every file. A restore would cure that, so no
    // snapshot may make it last.
    let has_lost = |name: &Path| has_lost_name(fd, name).unwrap_or(false);
    let alias = || Inode::new(fd).ok().and_then(|it| ALIASES.lock().get(&it.id).cloned());
    is_stale()
        && std::fs::read_link(&link).is_ok_and(|it| has_lost(&former_name(&it)))
        && alias().is_none_or(|it| has_lost(&it))
        && is_stale()
}

/// True only if the server answers, and has nothing or another file under `name`.
fn has_lost_name(fd: BorrowedFd, name: &Path) -> io::Result<bool> {
    for path in name.ancestors() {
        match Status::fresh(path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
            status => status?,
        };
        let Some(there) = Inode::open(path)? else { continue };
        return match Inode::new(fd) {
            _ if !there.file_system.is_remote() => Ok(false),
            Ok(held) => Ok(held.id != there.id && held.glance.inode().0 == there.glance.inode().0),
            Err(error) => Ok(is_stale_error(&error)),
        };
    }
    Ok(false)
}

fn is_stale_error(error: &io::Error) -> bool {
    error.kind() == ErrorKind::StaleNetworkFileHandle
}

/// The kernel's name for a file, without its remark that the file is deleted.
pub(super) fn former_name(name: &Path) -> PathBuf {
    let name = name.as_os_str().as_bytes();
    std::ffi::OsStr::from_bytes(name.strip_suffix(b" (deleted)").unwrap_or(name)).into()
}

/// A nameless copy of a file that the program can still use, as on NFS 4. The agent could not open the file itself.
/// None if the server has forgotten it, though some pages may be left in the cache.
pub(super) fn copy(fd: BorrowedFd) -> io::Result<Option<OwnedFd>> {
    match try_copy(fd) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ESTALE | libc::EISDIR | libc::EBADF)) => {
            Ok(None)
        }
        copied => copied.map(Some),
    }
}

fn try_copy(fd: BorrowedFd) -> io::Result<OwnedFd> {
    let directory = settings().layout.nearest(Domain::Local).1.directory;
    let made = match rustix::fs::open(
        directory,
        OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC,
        Mode::RUSR | Mode::WUSR,
    ) {
        Err(Errno::OPNOTSUPP) => rustix::fs::memfd_create("cutline-copy", MemfdFlags::CLOEXEC),
        made => made,
    };
    let mut copy = File::from(made?);
    let (mut buffer, mut offset) = (vec![0; 1 << 20], 0);
    while let count @ 1.. = rustix::io::pread(fd, &mut buffer[..], offset)? {
        copy.write_all(&buffer[..count])?;
        offset += count as u64;
    }
    Ok(copy.into())
}

/// What a restored rank gets for a descriptor that was gone. A program that inherits it cannot read or write it either.
pub(super) fn stand_in(offset: u64) -> io::Result<OwnedFd> {
    HAS_STAND_INS.store(true, SeqCst);
    let file = rustix::fs::memfd_create(STAND_IN, MemfdFlags::CLOEXEC)?;
    let fd = rustix::fs::open(magic_link(file.as_fd()), NO_ACCESS | OFlags::CLOEXEC, Mode::empty())?;
    rustix::fs::seek(&fd, SeekFrom::Start(offset.min(i64::MAX as u64)))?;
    Ok(fd)
}

pub(super) fn is_stand_in(fd: BorrowedFd) -> bool {
    HAS_STAND_INS.load(SeqCst) && {
        let _shield = CriticalSection::raise();
        rustix::fs::fcntl_getfl(fd).is_ok_and(|it| it.contains(NO_ACCESS))
            && kernel_name(fd).is_ok_and(|it| former_name(&it) == Path::new(&format!("/memfd:{STAND_IN}")))
    }
}

/// The result of a call on a stand-in, if the kernel's would not be that of the file that is gone.
pub(super) fn answer(number: libc::c_long, [fd, b, c, ..]: Arguments) -> Option<isize> {
    use libc::*;
    HAS_STAND_INS.load(SeqCst).then_some(())?;
    // SAFETY: only calls that take a path there ask, and the program passes null or a terminated string.
    let is_relative = || b == 0 || unsafe { *(b as *const u8) } != b'/';
    #[allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]
    let (fd, errno) = match number {
        SYS_fsync | SYS_fdatasync => (fd, 0),
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_fstat | SYS_fchmod
        | SYS_getdents64 => (fd, ESTALE),
        SYS_lseek if c as c_int > SEEK_CUR => (fd, ESTALE),
        SYS_newfstatat | SYS_statx | SYS_openat if is_relative() => (fd, ESTALE),
        _ => return None,
    };
    (fd as RawFd >= 0 && is_stand_in(borrow(fd as RawFd))).then_some(-errno as isize)
}
