//! The program's file locks.
//!
//! A lock that passes from one rank to another is a message: taking and dropping one count as changes, so
//! that no snapshot has two holders. A wait for a lock is a row of attempts, with cuts possible in between.

use super::conflicts::Target;
use super::kernel::{Arguments, borrow, nap_ns, raw};
use super::known::{self, Subject};
use super::lock_waits::Wait;
use super::process::{owns_memory, page, settings};
use super::readers::{self, Reason};
use super::{gates, operation, recorders};
use crate::places::Domain;
use cutline_guest::interruptions;
use cutline_undo::Access;
use cutline_undo::identity::{FileId, Inode, Medium, Status};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use std::ffi::{c_int, c_long};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// No restore can end a process on another machine.
pub(super) const IF_LOST: &str = "if a lost machine still holds it, switch that one off";

static EVER_LOCKED_BY_FCNTL: AtomicBool = AtomicBool::new(false);

/// This spares programs that never lock anything the bookkeeping.
pub(super) fn may_hold_any() -> bool {
    page().has_locked.load(SeqCst) || page().has_started_unguarded.load(SeqCst)
}

/// The locks that were taken through `fd` or a duplicate of it, by whichever process. Only the kernel knows.
pub(super) fn held_by(fd: BorrowedFd) -> io::Result<Vec<Held>> {
    if !may_hold_any() {
        return Ok(Vec::new());
    }
    Ok(listed_in(&std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", fd.as_raw_fd()))?))
}

/// The file, and the journal in which its locks are put in order. Those of an excluded file come back after a restore too.
pub(super) fn subject(fd: RawFd) -> io::Result<Option<Subject>> {
    match Status::glance(borrow(fd)) {
        Err(error) if error.raw_os_error() != Some(libc::EBADF) => return Err(error),
        Ok(status) if known::has_contents(status) && Medium::of(borrow(fd))? != Medium::Synthetic => {}
        _ => return Ok(None),
    }
    let excluded = || {
        let (inode, domain) = (Inode::new(borrow(fd))?, settings().layout.nearest(Domain::Shared).0);
        Ok(Subject { file: inode.id, domain, is_remote: inode.file_system.is_remote() })
    };
    known::subject(fd)?.map_or_else(excluded, Ok).map(Some)
}

/// Whether closing a descriptor may drop a lock that was taken through another.
pub(super) fn ever_locked_by_fcntl() -> bool {
    EVER_LOCKED_BY_FCNTL.load(SeqCst)
}

/// The bytes that a lock is about, or all if that depends on the file's offset or size.
pub(super) fn bytes_of(lock: &libc::flock) -> Range<u64> {
    match (c_int::from(lock.l_whence), u64::try_from(lock.l_start), u64::try_from(lock.l_len)) {
        (libc::SEEK_SET, Ok(start), Ok(len @ 1..)) => start..start.saturating_add(len),
        _ => 0..u64::MAX,
    }
}

/// Makes a call that takes or drops a lock on `bytes` without waiting. If `waits`, repeats it until it is not refused.
pub(super) fn change(number: c_long, arguments: Arguments, bytes: Range<u64>, waits: bool) -> isize {
    EVER_LOCKED_BY_FCNTL.fetch_or(number == libc::SYS_fcntl, SeqCst);
    let (fd, mut pause_ns) = (arguments[0] as RawFd, 20_000);
    let is_refusal = |result: isize| [-libc::EAGAIN as isize, -libc::EACCES as isize].contains(&result);
    let (interruptions, mut wait) = (interruptions::count(), None);
    let result = loop {
        let result = operation::look(&[Target::Lock(fd, bytes.start, bytes.end)], is_refusal, || {
            if let Some(subject) = subject(fd)? {
                note_locking(borrow(fd), known::subject(fd)?.map(|it| it.file));
                claim(subject, &bytes)?;
            }
            let result = raw(number, arguments);
            let is_deadlocked = waits
                && is_refusal(result)
                && wait.get_or_insert_with(Wait::begin).handle_refusal(number, arguments);
            Ok(if is_deadlocked { -libc::EDEADLK as isize } else { result })
        });
        if !waits || !is_refusal(result) {
            break result;
        }
        if interruptions::count() == interruptions {
            let pause = libc::timespec { tv_sec: 0, tv_nsec: pause_ns };
            // SAFETY: it only reads `pause`.
            unsafe { libc::nanosleep(&pause, std::ptr::null_mut()) };
        }
        if interruptions::count() != interruptions {
            break -libc::EINTR as isize;
        }
        pause_ns = (pause_ns * 3 / 2).min(2_000_000);
    };
    if let Some(wait) = wait {
        wait.end();
    }
    result
}

/// Comes before the first lock on a file. `file` is None for an excluded one, whose old bytes are never read.
pub(super) fn note_locking(fd: BorrowedFd, file: Option<FileId>) {
    page().has_locked.store(true, SeqCst);
    file.into_iter().for_each(super::mapped_locks::note_locking);
    // Without the mark, a restore at worst waits for this process's locks.
    let _ = gates::mark_lock_holder();
    if file.is_some_and(|it| !readers::is_kept(it, Reason::Locked)) {
        // Without the note, the lock only outlives this machine.
        let _ = note_on_server(fd);
    }
    if let Some(file) = file.filter(|_| owns_memory()) {
        // If the file cannot be read now, nor can its old bytes later, so no descriptor of ours will drop the lock.
        let _ = readers::keep(file, fd, Reason::Locked);
    }
}

fn note_on_server(fd: BorrowedFd) -> io::Result<()> {
    match known::subject(fd.as_raw_fd())?.filter(|it| it.is_remote && it.domain == Domain::Shared) {
        Some(subject) => {
            recorders::journal(subject.domain)?.note_locking(settings().incarnation, &Inode::new(fd)?)
        }
        None => Ok(()),
    }
}

/// Also waits for another thread that may be reading the file's old bytes, and would drop the lock when it has done.
pub(super) fn claim(subject: Subject, bytes: &Range<u64>) -> io::Result<()> {
    // The job cannot change a file that has no journal, so its locks hand nothing over.
    if settings().layout.journal(subject.domain).is_none() {
        return Ok(());
    }
    recorders::with(subject.domain, |recorder| recorder.claim_range(subject.file, Access::Lock, bytes))
}

/// A lock that was held at a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Held {
    /// `F_SETLK` or `F_OFD_SETLK`, or None for `flock`.
    command: Option<c_int>,
    is_exclusive: bool,
    start: i64,
    /// Zero is to the end of the file.
    len: i64,
}

/// The locks that `/proc/self/fdinfo` lists, in lines like `lock: 1: POSIX ADVISORY WRITE 71 fe:00:12 0 EOF`.
fn listed_in(fdinfo: &str) -> Vec<Held> {
    let parse = |line: &str| {
        let [_, kind, _, access, _, _, first, last] =
            line.strip_prefix("lock:")?.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let command = match kind {
            "POSIX" => Some(libc::F_SETLK),
            "OFDLCK" => Some(libc::F_OFD_SETLK),
            "FLOCK" => None,
            _ => return None,
        };
        let start = first.parse().ok()?;
        Some(Held {
            command,
            is_exclusive: access == "WRITE",
            start,
            len: last.parse().map_or(0, |last: i64| last - start + 1),
        })
    };
    fdinfo.lines().filter_map(parse).collect()
}

impl Held {
    /// As `F_SETLK` would take it, unless it is of another kind.
    pub(super) fn of_process(self) -> Option<libc::flock> {
        (self.command == Some(libc::F_SETLK)).then(|| self.request())
    }

    fn request(self) -> libc::flock {
        let kind = if self.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
        libc::flock { l_type: kind as i16, l_whence: 0, l_start: self.start, l_len: self.len, l_pid: 0 }
    }

    /// The holder from the last life may take a while to die, or a file server to give up on it.
    pub(super) fn take_again(self, fd: BorrowedFd) -> io::Result<()> {
        let lock = self.request();
        let (fd, whole) =
            (fd.as_raw_fd() as usize, if self.is_exclusive { libc::LOCK_EX } else { libc::LOCK_SH });
        let attempt = || match self.command {
            Some(command) => raw(libc::SYS_fcntl, [fd, command as usize, &raw const lock as usize, 0, 0, 0]),
            None => raw(libc::SYS_flock, [fd, (whole | libc::LOCK_NB) as usize, 0, 0, 0, 0]),
        };
        for _ in 0..12_000 {
            match -attempt() as i32 {
                0 => return Ok(()),
                libc::EAGAIN | libc::EACCES => nap_ns(10_000_000),
                errno => return Err(io::Error::from_raw_os_error(errno)),
            }
        }
        Err(io::Error::other(format!("another process has held its lock for two minutes; {IF_LOST}")))
    }
}
