//! The program's file locks.
//!
//! A lock that passes from one rank to another is a message: taking and dropping one count as changes, so
//! that no snapshot has two holders. A wait for a lock is a row of attempts, with cuts possible in between.

use super::calls::{Arguments, raw};
use super::known::{self, Subject};
use super::scribe::Urgency;
use super::state::State;
use super::turn::{self, Stall, Target};
use crate::identity::FileId;
use crate::journal::record::Change;
use cutline_guest::{Shield, private};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::OFlags;
use std::ffi::{c_int, c_long};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Spares programs that never lock anything the bookkeeping.
static EVER_LOCKED: AtomicBool = AtomicBool::new(false);

pub(super) fn ever_locked() -> bool {
    EVER_LOCKED.load(SeqCst)
}

/// Makes a call that takes or drops a lock without waiting. If `waits`, repeats it until it is not refused.
pub(super) fn change(number: c_long, arguments: Arguments, waits: bool) -> isize {
    EVER_LOCKED.store(true, SeqCst);
    let (fd, mut pause_ns) = (arguments[0] as RawFd, 20_000);
    loop {
        let result = turn::take(&[Target::Fd(fd)], || record(fd).map(|()| raw(number, arguments)));
        if !waits || ![-libc::EAGAIN as isize, -libc::EACCES as isize].contains(&result) {
            return result;
        }
        // The C library's sleep is interrupted by the program's own signals only.
        let pause = libc::timespec { tv_sec: 0, tv_nsec: pause_ns };
        // SAFETY: it only reads `pause`.
        if unsafe { libc::nanosleep(&pause, std::ptr::null_mut()) } != 0 && alarm_interrupts() {
            return -libc::EINTR as isize;
        }
        pause_ns = (pause_ns * 3 / 2).min(2_000_000);
    }
}

/// An alarm is how programs put a limit on the wait.
fn alarm_interrupts() -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and the call only fills it in.
    let action = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGALRM, std::ptr::null(), &mut action);
        action
    };
    action.sa_sigaction > libc::SIG_IGN && action.sa_flags & libc::SA_RESTART == 0
}

fn record(fd: RawFd) -> Result<(), Stall> {
    let Some(subject) = known::subject(fd) else { return Ok(()) };
    let mut state = State::lock();
    state.note_locking(known::borrow(fd), subject.file);
    let Ok(scribe) = state.scribe(subject.domain) else { return Ok(()) };
    if !scribe.covered().is_some_and(|covered| covered.locks.contains(&subject.file)) {
        let mut pen = scribe.pen()?;
        pen.write(Change::Locked { file: subject.file }, &[])?;
        pen.finish(Urgency::Never)?.locks.insert(subject.file);
    }
    Ok(())
}

impl State {
    /// Closing any descriptor for a file drops the process's locks on it. So the one with which the journal
    /// reads the file is opened before the first lock, and stays until the program closes one itself.
    pub(super) fn note_locking(&mut self, fd: BorrowedFd, file: FileId) {
        self.locked.insert(file);
        let _ = self.with_reader(fd, file, |_, _| Ok(()));
    }
}

/// Makes a call that closes `fd`, which drops locks too unless it was opened with `O_PATH`.
pub(super) fn closing(fd: RawFd, call: impl Fn() -> isize) -> isize {
    let call = || {
        known::forget(fd);
        let result = call();
        known::forget(fd);
        result
    };
    let is_locked = || {
        let _shield = Shield::raise();
        known::subject(fd).is_some_and(|subject| State::lock().locked.contains(&subject.file))
            && rustix::fs::fcntl_getfl(known::borrow(fd)).is_ok_and(|it| !it.contains(OFlags::PATH))
    };
    if !ever_locked() || !is_locked() {
        // A network client sends its writes now, and a snapshot must not begin before they have arrived.
        return if known::is_remote(fd) { turn::take(&[], || Ok(call())) } else { call() };
    }
    turn::take(&[Target::Fd(fd)], || {
        record(fd)?;
        let subject = known::subject(fd).filter(|_| super::state::owns_memory());
        let (mut state, result) = (State::lock(), call());
        // Whatever locks our handle was being kept for have gone now.
        if let Some(Subject { file, .. }) = subject.filter(|_| result != -libc::EBADF as isize)
            && !state.mapped.contains_key(&file)
        {
            state.handles.remove(&file);
        }
        Ok(result)
    })
}

/// Programs that close every descriptor are told that ours were not open.
pub(super) fn close(fd: RawFd) -> isize {
    if private::is_ours(fd) {
        return -libc::EBADF as isize;
    }
    closing(fd, || raw(libc::SYS_close, [fd as usize, 0, 0, 0, 0, 0]))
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
pub(super) fn listed_in(fdinfo: &str) -> Vec<Held> {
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
    /// The holder from the last life may take a while to die, or a file server to give up on it.
    pub(super) fn take_again(self, fd: BorrowedFd) -> io::Result<()> {
        let kind = if self.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
        let lock =
            libc::flock { l_type: kind as i16, l_whence: 0, l_start: self.start, l_len: self.len, l_pid: 0 };
        let (fd, whole) =
            (fd.as_raw_fd() as usize, if self.is_exclusive { libc::LOCK_EX } else { libc::LOCK_SH });
        let attempt = || match self.command {
            Some(command) => raw(libc::SYS_fcntl, [fd, command as usize, &raw const lock as usize, 0, 0, 0]),
            None => raw(libc::SYS_flock, [fd, (whole | libc::LOCK_NB) as usize, 0, 0, 0, 0]),
        };
        for _ in 0..12_000 {
            match -attempt() as i32 {
                0 => return Ok(()),
                libc::EAGAIN | libc::EACCES => turn::nap_ns(10_000_000),
                errno => return Err(io::Error::from_raw_os_error(errno)),
            }
        }
        Err(io::Error::other("another process has held its lock for two minutes"))
    }
}
