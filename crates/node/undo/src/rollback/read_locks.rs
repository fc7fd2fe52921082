//! Takes the job's output out of the reach of a read lock that a lost client has left on it.
//!
//! HDF5 locks each file that it reads, and cannot write it anew until that lock has gone. An NFS 3 server keeps it for as
//! long as the client stays away. Such a lock guards only the bytes of its inode, so the job can go on with a copy, even if the
//! reader is somebody else. Any other lock may keep programs from each other, and is left alone.

use super::names::Names;
use super::{AtSnapshot, Outputs};
use crate::disk::open_unseen;
use crate::identity::{FileId, Inode, RawPath, Status, kernel_name};
use crate::journal::Journal;
use crate::record::Key;
use crate::recorder::Recorder;
use cutline_protocol::{Block, Incarnation, Rank};
use rustix::fd::AsFd;
use rustix::fs::FlockOperation;
use rustix::process::{Flock, FlockType};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

const KIND: &str = "locked";

impl Journal {
    /// Comes before a process first locks `file`, on a file server.
    pub fn note_locking(&self, incarnation: Incarnation, file: &Inode<impl AsFd>) -> io::Result<()> {
        let status = Status::cached(&file.fd)?;
        if status.is_regular() && status.size_bytes() > 0 && status.changed_ns() >= self.created_ns()? {
            let path = RawPath::from(&kernel_name(file.fd.as_fd())?);
            self.rollback_records(incarnation).create(&Key::of_file(file.id, KIND), &(file.id, path))?;
        }
        Ok(())
    }
}

/// The outputs that the job has locked, and on which a read lock has outlived its processes. Each has its present path.
pub(super) fn find(
    journal: &Journal,
    names: &Names,
    outputs: Outputs,
) -> io::Result<BTreeMap<FileId, RawPath>> {
    let (mut held, Some(outputs)) = (BTreeMap::new(), outputs) else { return Ok(BTreeMap::new()) };
    let mut noted = Vec::<(FileId, RawPath)>::new();
    for incarnation in BTreeSet::from_iter(names.past.epochs.iter().map(|it| it.incarnation)) {
        noted.extend(journal.rollback_records(incarnation).all(&[KIND])?);
    }
    let mut listed = None;
    for (id, path) in noted {
        let moved = names.tree.occupants.iter().find(|(_, it)| it.id == id);
        let now = moved.map_or_else(|| path.to_path_buf(), |(name, _)| names.tree.path_of(name));
        if has_read_lock(&now, id) {
            let listed = match &listed {
                Some(listed) => listed,
                None => listed.insert(outputs(super::Listing::All)?),
            };
            held.extend(listed.contains(&*path).then(|| (id, RawPath::from(&now))));
        }
    }
    Ok(held)
}

/// Records those of them that the lost work has not touched, so that each gets a plan. True if there are new records.
pub(super) fn record(journal: &Journal, names: &Names, held: &BTreeMap<FileId, RawPath>) -> io::Result<bool> {
    let newest = names.past.epochs.last().expect("there is something to undo");
    let mut is_any_new = false;
    for (id, path) in held.iter().filter(|(id, _)| !names.past.originals.contains_key(id)) {
        (names.permit)().map_err(io::Error::other)?;
        let writer = Box::new(AtSnapshot(newest.epoch));
        let mut recorder = Recorder::new(journal.clone(), (newest.incarnation, Rank(0), Block(0)), writer)?;
        if newest.original(*id)?.is_none() {
            recorder.record_inode(&Inode::expect(path, *id)?, None)?;
            is_any_new = true;
        }
    }
    Ok(is_any_new)
}

/// On the whole file. One that cannot be opened could not be copied either.
fn has_read_lock(path: &Path, id: FileId) -> bool {
    let Ok(file) = Inode::expect(path, id).and_then(|it| open_unseen(&it.magic_link())) else { return false };
    // NFS and SMB make a record lock of each `flock`.
    match rustix::process::fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)) {
        Ok(Some(lock)) => lock.typ == FlockType::ReadLock && lock.start == 0 && lock.length == 0,
        _ => {
            let is_refused = |how| rustix::fs::flock(&file, how) == Err(rustix::io::Errno::AGAIN);
            is_refused(FlockOperation::NonBlockingLockExclusive)
                && !is_refused(FlockOperation::NonBlockingLockShared)
        }
    }
}
