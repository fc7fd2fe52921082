//! Stops redone work at a file in `/etc` or `/usr/lib` that has been changed since the lost work opened it.
//!
//! Those files differ between sound machines, so they are not compared with another machine's, and get no copy. One counts as
//! changed only if it is another version, and has come to this machine after the lost open. A machine that starts may write all
//! of `/etc` anew, so small files there are compared by their bytes, and another machine that has started since is not judged.

use super::super::inputs::source_of_cache;
use super::super::kernel::borrow;
use super::super::operation;
use super::super::process::{page, settings};
use super::{InputReplay, is_due, stamp, stop, what_is_at, with};
use crate::page::now_ns;
use crate::places::Domain;
use crate::read_counts::SYSTEM;
use cutline_undo::identity::{FileId, Status};
use cutline_undo::reads::{Kept, Limit, Read};
use rustix::fd::{AsFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::time::ClockId;
use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

const HASHED_BYTES_MAX: u64 = 256 << 10;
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
        None => it.meet_system_file(name, Status::cached(borrow(fd as RawFd)).ok()),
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

/// Stands for this machine, also after it has started again.
fn machine() -> u64 {
    xxh3_64(rustix::system::uname().nodename().to_bytes())
}

fn started_ns() -> u64 {
    now_ns(ClockId::Realtime).saturating_sub(now_ns(ClockId::Boottime))
}

/// None for a file that comes with its time from a package or an image, as libraries do.
fn hash_of(name: &Path, status: Status) -> Option<u128> {
    // Closing a descriptor would drop the program's locks on the file.
    let is_due = name.starts_with("/etc") && status.size_bytes() <= HASHED_BYTES_MAX;
    (is_due && !super::super::locks::ever_locked_by_fcntl()).then_some(())?;
    let file = rustix::fs::open(name, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let mut read = Read::of_file(name, name, FileId(0), status);
    read.take_hash(file.as_fd()).ok().and(read.hash)
}

impl InputReplay {
    /// For a library that the loader has opened, or a module of Python's.
    pub(super) fn meet_unopened(&mut self, name: &Path) -> io::Result<()> {
        let status = match Status::at(name).ok() {
            Some(link) if link.kind().is_symlink() => what_is_at(name)?.map(|it| it.1),
            status => status,
        };
        self.meet_system_file(name, status)
    }

    fn meet_system_file(&mut self, name: &Path, status: Option<Status>) -> io::Result<()> {
        let status = status.filter(Status::is_regular);
        let Some(now) = status.filter(|_| !settings().layout.excludes(name)) else { return Ok(()) };
        let key = name.join(SYSTEM);
        if let Some(lost) = is_due(&key).then(|| self.covering(&key)).transpose()?.flatten() {
            let then = &lost.entry.read;
            if (now.size_bytes(), now.modified_ns()) != (then.size_bytes, then.modified_ns)
                && now.changed_ns() >= then.changed_ns
                && !settings().is_begun_anew
                && (then.context == machine() || started_ns() < then.changed_ns)
                && then.hash.is_none_or(|it| hash_of(name, now) != Some(it))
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
                hash: hash_of(name, now),
                context: machine(),
                changed_ns: now_ns(ClockId::RealtimeCoarse),
                ..Read::of_file(&key, name, FileId(0), now)
            };
            self.append(domain, &read, (1, true, Limit::default()), &[])?;
            self.noted.insert(key.clone(), (stamp(now), None));
            self.count_redone(&key);
        }
        Ok(())
    }
}
