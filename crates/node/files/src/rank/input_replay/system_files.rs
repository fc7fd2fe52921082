//! Stops redone work at a file in `/etc` or `/usr/lib` that has been changed since the lost work opened it.
//!
//! Those files differ between sound machines, so they are not compared with another machine's, and get no copy. One counts as
//! changed only if it has other bytes, and has come to this machine after the lost open, and not with the machine's start.

use super::super::inputs::source_of_cache;
use super::super::kernel::borrow;
use super::super::operation;
use super::super::process::{page, settings};
use super::noting::COPY_BYTES_MAX;
use super::{InputReplay, is_due, stamp, stop, what_is_at, with};
use crate::page::now_ns;
use crate::places::Domain;
use crate::read_counts::SYSTEM;
use cutline_undo::identity::{FileId, Status};
use cutline_undo::reads::{Kept, Limit, Read};
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::time::ClockId;
use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

const PLACES: [&str; 4] = ["/etc/", "/usr/lib", "/lib/", "/lib64/"];
/// What describes the machine, its users or its language. A machine that starts writes many of these anew.
const OF_THE_MACHINE: [&str; 17] = [
    "/etc/gai.conf",
    "/etc/group",
    "/etc/host",
    "/etc/ld.so.",
    "/etc/localtime",
    "/etc/machine-id",
    "/etc/mtab",
    "/etc/netgroup",
    "/etc/nsswitch.conf",
    "/etc/passwd",
    "/etc/pki/",
    "/etc/resolv.conf",
    "/etc/slurm",
    "/etc/ssh/",
    "/etc/ssl/",
    "/usr/lib/locale/",
    "/usr/lib/sysimage/",
];

/// Takes the result of an open of `path` for reading, and returns it.
#[inline(never)] // Its frame would lie on the program's stack during every other open too.
pub(super) fn handle_open(fd: isize, path: &CStr) -> isize {
    let name = Path::new(OsStr::from_bytes(path.to_bytes()));
    // Python does not open a module of which it has a cache.
    let meet = |it: &mut InputReplay| match source_of_cache(path.to_bytes()) {
        Some(source) => it.meet_unopened(&source),
        None => {
            it.meet_system_file(name, Some(borrow(fd as RawFd)), Status::cached(borrow(fd as RawFd)).ok())
        }
    };
    if fd >= 0 && is_covered(name) {
        operation::change(&[], || Ok(with(meet).map(|()| 0)?));
    }
    fd
}

pub(super) fn is_covered(name: &Path) -> bool {
    let is_among = |all: &[&str]| all.iter().any(|it| name.as_os_str().as_bytes().starts_with(it.as_bytes()));
    is_among(&PLACES) && !is_among(&OF_THE_MACHINE)
}

/// None for a large file. The program's own `fd` is used, since closing another would drop its locks.
fn hash_of(name: &Path, fd: Option<BorrowedFd>, status: Status) -> Option<u128> {
    if status.size_bytes() > COPY_BYTES_MAX[0] {
        return None;
    }
    let mut read = Read::of_file(name, name, FileId(0), status);
    match fd {
        Some(fd) => read.take_hash(fd).ok()?,
        None => {
            let file = rustix::fs::open(name, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
            read.take_hash(file.as_fd()).ok()?;
        }
    }
    read.hash
}

/// Compares the note of the lost open with the file as it is `now`, on a machine that has started at `booted_ns`.
fn is_changed(then: &Read, now: &Read, booted_ns: u64, hash_now: impl FnOnce() -> Option<u128>) -> bool {
    let has_booted = booted_ns > then.changed_ns;
    // The machine has always differed, or it may write this file for itself whenever it starts.
    if now.changed_ns < then.changed_ns || (has_booted && now.changed_ns >= booted_ns) {
        return false;
    }
    now.size_bytes != then.size_bytes
        || (now.modified_ns != then.modified_ns && then.hash.map_or(!has_booted, |it| hash_now() != Some(it)))
}

impl InputReplay {
    /// For a library that the loader has opened, or a module of Python's.
    pub(super) fn meet_unopened(&mut self, name: &Path) -> io::Result<()> {
        let status = match Status::at(name).ok() {
            Some(link) if link.kind().is_symlink() => what_is_at(name)?.map(|it| it.1),
            status => status,
        };
        self.meet_system_file(name, None, status)
    }

    fn meet_system_file(
        &mut self,
        name: &Path,
        fd: Option<BorrowedFd>,
        status: Option<Status>,
    ) -> io::Result<()> {
        let status = status.filter(Status::is_regular);
        let Some(now) = status.filter(|_| !settings().layout.excludes(name)) else { return Ok(()) };
        let key = name.join(SYSTEM);
        if let Some(lost) = is_due(&key).then(|| self.covering(&key)).transpose()?.flatten() {
            let then = &lost.entry.read;
            let booted_ns = now_ns(ClockId::Realtime).saturating_sub(now_ns(ClockId::Boottime));
            if is_changed(then, &Read::of_file(&key, name, FileId(0), now), booted_ns, || {
                hash_of(name, fd, now)
            }) && !settings().is_begun_anew
                && let Some((file, _)) = what_is_at(name)?
                && !super::owners::may_ever_have_written(&lost.journal, file.id)?
            {
                stop(name, "that file has been changed since");
            }
            self.count_redone(&key);
            return Ok(());
        }
        self.follow_cut();
        let (number, domain) = (page().reads.count(&key), settings().layout.nearest(Domain::Shared).0);
        // Only the first open of each version is numbered, so a repeated one costs no write.
        if self.noted.get(&key).is_none_or(|it| it.0 != stamp(now)) {
            let read = Read {
                kept: Kept::System,
                first: number,
                is_own: true,
                mode: 0,
                hash: hash_of(name, fd, now),
                changed_ns: now_ns(ClockId::RealtimeCoarse),
                ..Read::of_file(&key, name, FileId(0), now)
            };
            match self.append(domain, &read, (1, true, Limit::default()), &[]) {
                // Each child meets the C library again, and one that writes nothing must not wait for room.
                Err(error) if number > 0 && operation::is_full(&error) => return Ok(()),
                appended => appended?,
            };
            // Each child meets the same libraries again, and the first note of a version stands for all.
            let (counter, noted) = (page().reads.counter(&key), self.epoch.0.wrapping_add(now.changed_ns()));
            if !counter.is_own() || counter.seen.swap(noted, SeqCst) != noted {
                page().reads.syncs(domain).owe();
            }
            self.noted.insert(key.clone(), (stamp(now), None));
            self.count_redone(&key);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_bytes_that_have_not_come_with_the_machines_start_are_a_change() {
        let version = |size_bytes, modified_ns, changed_ns, hash| Read {
            size_bytes,
            modified_ns,
            changed_ns,
            hash,
            ..Read::without_file(Path::new(""), Path::new(""), 0, Kept::System, &[])
        };
        // The lost open was at 10, and has found 4 bytes with the hash 1.
        for (case, hash_then, (size_bytes, written_ns, hash), booted_ns, expected) in [
            ("written anew", Some(1), (4, 20, 1), 0, false),
            ("edited", Some(1), (4, 20, 2), 0, true),
            ("always different", Some(1), (5, 5, 2), 0, false),
            ("written at the start", Some(1), (5, 20, 2), 15, false),
            ("upgraded before the start", Some(1), (4, 20, 2), 25, true),
            ("large and edited", None, (4, 20, 2), 0, true),
            ("large and in a newer image", None, (4, 20, 1), 25, false),
            ("large and upgraded before the start", None, (5, 20, 2), 25, true),
        ] {
            let (then, now) =
                (version(4, 1, 10, hash_then), version(size_bytes, written_ns, written_ns, None));
            assert_eq!(is_changed(&then, &now, booted_ns, || Some(hash)), expected, "{case}");
        }
    }
}
