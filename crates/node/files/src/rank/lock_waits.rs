//! Long waits for a file lock. The kernel sees only a row of attempts, so it cannot find a deadlock.
//!
//! A process that waits in `F_SETLKW` while it holds such locks keeps a note in the journal of what it wants and has.
//! If the notes form a cycle, the wait that began last fails with `EDEADLK`. A killed process, or a handler that jumps away,
//! leaves its note behind. So a cycle counts only if each of its notes has been renewed since the last look.
//!
//! Processes outside the job do wait in the kernel, which lists them.

use super::conflicts::{Target, describe};
use super::kernel::{Arguments, borrow, open_descriptors, raw};
use super::process::{settings, warn};
use super::{locks, operation, recorders};
use crate::page::now_ns;
use crate::places::Domain;
use cutline_guest::private;
use cutline_protocol::Incarnation;
use cutline_undo::disk::{entries, make_directory, open_or_create};
use cutline_undo::identity::{FileId, Inode, Status};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::{c_int, c_long};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;

const LOOK_AFTER_NS: u64 = 50_000_000;
const LOOK_EVERY_MAX_NS: u64 = 1_000_000_000;
/// However many processes wait, each rests this many times as long as it has used the journal.
const REST_FACTOR: u64 = 20;
/// Reading the kernel's list holds up all locking on the machine for a moment.
const ASK_KERNEL_AFTER_NS: u64 = 1_000_000_000;
const WARN_AFTER_NS: u64 = 30_000_000_000;

/// The time of day at which a wait began, its rank and its thread.
type WaitId = (u64, u32, i32);

/// It has nothing to drop, since the thread may be cancelled.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    id: WaitId,
    incarnation: Incarnation,
    began_ns: u64,
    look_at_ns: u64,
    notes_written: u64,
    has_warned: bool,
}

#[derive(Serialize, Deserialize)]
struct Note {
    id: WaitId,
    process: (u32, i32),
    version: u64,
    wanted: Lock,
    held: Vec<Lock>,
    /// The versions of the notes that it was waiting for at the last look, if they led back to it.
    cycle: BTreeMap<WaitId, u64>,
}

#[derive(Serialize, Deserialize)]
struct Lock {
    /// With the kernel's boot id unless it is on a file server, since cloned disks give their files the same ids.
    file: (FileId, String),
    bytes: Range<i64>,
    is_exclusive: bool,
}

impl Wait {
    pub(super) fn begin() -> Self {
        let id = (now_ns(ClockId::Realtime), settings().rank.0, rustix::thread::gettid().as_raw_pid());
        let (incarnation, began_ns) = (settings().incarnation, now_ns(ClockId::Monotonic));
        Self {
            id,
            incarnation,
            began_ns,
            look_at_ns: began_ns + LOOK_AFTER_NS,
            notes_written: 0,
            has_warned: false,
        }
    }

    /// Within the operation that has made the attempt. True if the wait has to end with `EDEADLK`.
    pub(super) fn handle_refusal(&mut self, number: c_long, [fd, command, request, ..]: Arguments) -> bool {
        if self.incarnation != settings().incarnation {
            *self = Self { id: self.id, ..Self::begin() };
        }
        let now = now_ns(ClockId::Monotonic);
        if now < self.look_at_ns {
            return false;
        }
        let waited_ns = now - self.began_ns;
        if waited_ns > WARN_AFTER_NS && self.incarnation > Incarnation(1) && !self.has_warned {
            self.has_warned = true;
            let file = describe(&[Target::Fd(fd as RawFd)]);
            warn(Some(format!("waits for a lock on {file}; {}", locks::IF_LOST)));
        }
        let look = || {
            // SAFETY: the kernel has just read an `flock` there.
            let request = unsafe { (request as *const libc::flock).read_unaligned() };
            // After an error the next look tries again.
            recorders::with(domain(), |_| self.closes_cycle(borrow(fd as RawFd), request)).unwrap_or(false)
        };
        let is_deadlocked =
            (number == libc::SYS_fcntl && command as c_int == libc::F_SETLK).then(look) == Some(true);
        let rest_ns = (now_ns(ClockId::Monotonic) - now) * REST_FACTOR;
        self.look_at_ns = now + (waited_ns / 4).min(LOOK_EVERY_MAX_NS).max(rest_ns);
        is_deadlocked
    }

    pub(super) fn end(self) {
        if self.has_warned || self.notes_written > 0 {
            operation::change(&[], || {
                self.has_warned.then(|| warn(None));
                // A note that stays is not renewed, and so counts for nothing.
                let _ = self.path().and_then(fs::remove_file);
                Ok(0)
            });
        }
    }

    fn path(&self) -> io::Result<PathBuf> {
        let (began_ns, rank, thread) = self.id;
        Ok(directory()?.join(format!("{began_ns}-{rank}-{thread}")))
    }

    fn closes_cycle(&mut self, fd: BorrowedFd, request: libc::flock) -> io::Result<bool> {
        let held = held_by_process()?;
        if held.is_empty() {
            return Ok(false);
        }
        if now_ns(ClockId::Monotonic) - self.began_ns > ASK_KERNEL_AFTER_NS
            && is_holder_waiting_for_us(fd, request)
        {
            return Ok(true);
        }
        make_directory(&directory()?)?;
        let paths =
            entries(&directory()?)?.into_iter().map(|it| it.path).filter(|it| it.extension().is_none());
        let notes: Vec<Note> =
            paths.filter_map(|it| postcard::from_bytes(&fs::read(it).ok()?).ok()).collect();
        self.notes_written += 1;
        let mut own = Note {
            id: self.id,
            process: (settings().rank.0, rustix::process::getpid().as_raw_pid()),
            version: self.notes_written,
            wanted: Lock::new(fd, request)?,
            held,
            cycle: BTreeMap::new(),
        };
        if own.is_deadlocked(&notes) {
            return Ok(true);
        }
        let draft = self.path()?.with_extension("new");
        File::from(open_or_create(&draft)?)
            .write_all(&postcard::to_allocvec(&own).map_err(io::Error::other)?)?;
        fs::rename(draft, self.path()?).map(|()| false)
    }
}

fn domain() -> Domain {
    settings().layout.nearest(Domain::Shared).0
}

fn directory() -> io::Result<PathBuf> {
    Ok(recorders::journal(domain())?.incarnation_directory(settings().incarnation).join("lock-waits"))
}

fn held_by_process() -> io::Result<Vec<Lock>> {
    let mut held = Vec::new();
    for fd in open_descriptors()?.into_iter().filter(|it| !private::is_ours(it.as_raw_fd())) {
        // Another thread may have closed it.
        for request in locks::held_by(fd).into_iter().flatten().filter_map(locks::Held::of_process) {
            held.push(Lock::new(fd, request)?);
        }
    }
    Ok(held)
}

fn is_holder_waiting_for_us(fd: BorrowedFd, mut request: libc::flock) -> bool {
    // In this order: whoever waits for this process cannot let go of anything meanwhile.
    let listing = fs::read_to_string("/proc/locks").unwrap_or_default();
    let arguments = [fd.as_raw_fd() as usize, libc::F_GETLK as usize, &raw mut request as usize, 0, 0, 0];
    raw(libc::SYS_fcntl, arguments) == 0
        && c_int::from(request.l_type) != libc::F_UNLCK
        && waiting_for(rustix::process::getpid().as_raw_pid(), &listing).contains(&request.l_pid)
}

/// The processes that wait for `pid`, directly or not. In `/proc/locks` each lock is followed by the waits for it.
fn waiting_for(pid: i32, listing: &str) -> Vec<i32> {
    let (mut waits, mut holder) = (Vec::new(), None);
    for line in listing.lines() {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, "->", "POSIX", _, _, waiter, ..] => {
                waits.extend(waiter.parse().ok().filter(|&it| it > 0).zip(holder))
            }
            [_, "->", ..] => {}
            [_, "POSIX", _, _, owner, ..] => holder = owner.parse().ok(),
            _ => holder = None,
        }
    }
    let (mut reached, mut next) = (vec![pid], 0);
    while let Some(&awaited) = reached.get(next) {
        reached.extend(waits.extract_if(.., |it: &mut (i32, i32)| it.1 == awaited).map(|it| it.0));
        next += 1;
    }
    reached.split_off(1)
}

impl Note {
    /// Fills in [`Self::cycle`]. The `notes` include this one's last version.
    fn is_deadlocked(&mut self, notes: &[Self]) -> bool {
        let earlier = || notes.iter().filter(|it| it.id < self.id && it.process != self.process);
        let last = notes.iter().find(|it| it.id == self.id);
        let is_renewed =
            |it: &&Self| last.and_then(|last| last.cycle.get(&it.id)).is_some_and(|then| *then < it.version);
        let is_deadlocked = !self.cycle_among(earlier().filter(is_renewed).collect()).is_empty();
        self.cycle = self.cycle_among(earlier().collect());
        is_deadlocked
    }

    /// All that it waits for, directly or not, if one of them waits for it.
    fn cycle_among<'a>(&'a self, mut others: Vec<&'a Self>) -> BTreeMap<WaitId, u64> {
        let (mut reached, mut next) = (vec![self], 0);
        while let Some(&waiter) = reached.get(next) {
            reached.extend(others.extract_if(.., |it| waiter.waits_for(it)));
            next += 1;
        }
        let is_cycle = reached.iter().any(|it| it.waits_for(self));
        reached[1..].iter().filter(|_| is_cycle).map(|it| (it.id, it.version)).collect()
    }

    fn waits_for(&self, other: &Self) -> bool {
        self.process != other.process && other.held.iter().any(|it| it.excludes(&self.wanted))
    }
}

impl Lock {
    fn excludes(&self, other: &Self) -> bool {
        let overlaps = self.bytes.start < other.bytes.end && other.bytes.start < self.bytes.end;
        self.file == other.file && overlaps && (self.is_exclusive || other.is_exclusive)
    }

    fn new(fd: BorrowedFd, request: libc::flock) -> io::Result<Self> {
        let inode = Inode::new(fd)?;
        let boot = match inode.file_system.is_remote() {
            true => String::new(),
            false => fs::read_to_string("/proc/sys/kernel/random/boot_id")?,
        };
        let start = request.l_start.saturating_add_unsigned(match c_int::from(request.l_whence) {
            libc::SEEK_CUR => rustix::fs::tell(fd)?,
            libc::SEEK_END => Status::of(fd)?.size_bytes(),
            _ => 0,
        });
        let end = if request.l_len == 0 { i64::MAX } else { start.saturating_add(request.l_len) };
        let is_exclusive = c_int::from(request.l_type) == libc::F_WRLCK;
        Ok(Self { file: (inode.id, boot), bytes: start.min(end)..start.max(end), is_exclusive })
    }
}

#[test]
fn the_kernels_list_shows_who_waits_for_a_process() {
    let listing = "\
        1: POSIX  ADVISORY  WRITE 10 fe:00:12 0 0
        1: -> OFDLCK ADVISORY  WRITE -1 fe:00:12 0 0
        1:  -> POSIX  ADVISORY  WRITE 11 fe:00:12 0 0
        2: FLOCK  ADVISORY  WRITE 10 fe:00:13 0 EOF
        2: -> FLOCK  ADVISORY  WRITE 14 fe:00:13 0 EOF
        3: POSIX  ADVISORY  READ 11 fe:00:12 1 1
        3: -> POSIX  ADVISORY  WRITE 12 fe:00:12 1 1
        4: OFDLCK ADVISORY  WRITE -1 fe:00:12 2 2
        4: -> POSIX  ADVISORY  WRITE 13 fe:00:12 2 2";
    assert_eq!([10, 11, 12].map(|pid| waiting_for(pid, listing)), [vec![11, 12], vec![12], vec![]]);
}

#[test]
fn only_the_last_wait_of_a_cycle_fails_and_only_if_all_still_wait() {
    let lock = |byte: u32| Lock {
        file: (FileId(1), String::new()),
        bytes: byte.into()..i64::from(byte) + 1,
        is_exclusive: true,
    };
    let note = |rank: u32, version| Note {
        id: (rank.into(), rank, 1),
        process: (rank, 1),
        version,
        wanted: lock((rank + 1) % 3),
        held: vec![lock(rank)],
        cycle: BTreeMap::new(),
    };
    let fails = |rank: u32, stale: Option<u32>| {
        let mut first = note(rank, 1);
        assert!(!first.is_deadlocked(&[0, 1, 2, 3].map(|it| note(it, 1))));
        let mut notes = [0, 1, 2, 3].map(|it| note(it, if stale == Some(it) { 1 } else { 2 }));
        notes[rank as usize] = first;
        note(rank, 2).is_deadlocked(&notes)
    };
    assert_eq!([0, 1, 2, 3].map(|rank| fails(rank, None)), [false, false, true, false]);
    assert_eq!([0, 1, 3].map(|stale| fails(2, Some(stale))), [false, false, true]);
}
