//! Copies a file's bytes at the cut into the journal, outside the job's calls and while the job may go on writing.
//!
//! With a copy, the file needs no pin, and survives an edit in place by somebody else. The copy gets its name only when
//! it is durable, and when the notes show that nobody else had written to the file by the time the last byte was read.

use crate::disk::{self, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Key, Location, Name, Record};
use crate::recorder::pins::{Pinned, synced_mark};
use crate::records::Records;
use crate::rollback::ownership::Ownership;
use cutline_protocol::{Epoch, Incarnation};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Each slice is synced by itself, so that the job's own calls never wait behind much.
const SLICE_BYTES: u64 = 8 << 20;

/// A copy is made only if the disk has room for this many. The job's own output comes first.
const ROOM_FACTOR: u64 = 4;

pub(crate) fn has_room_for(journal: &Journal, len_bytes: u64) -> io::Result<bool> {
    let disk = rustix::fs::statvfs(&journal.directory)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize) / ROOM_FACTOR > len_bytes)
}

/// Opens a recorded file by one of its pins, or else by a name that the job knows it by.
pub fn find(journal: &Journal, file: FileId) -> io::Result<Option<Inode>> {
    find_preferring(journal, file, false)
}

/// FUSE may show each name of a file as an inode of its own, and other programs use the name that it has had.
pub(crate) fn find_preferring(
    journal: &Journal,
    file: FileId,
    prefers_home: bool,
) -> io::Result<Option<Inode>> {
    let open = |path: &Path| io::Result::Ok(Inode::open(path)?.filter(|it| it.id == file));
    for records in journal.epochs_from(Epoch(0))?.iter().rev() {
        let Some(original) = records.original(file)?.flatten() else { continue };
        let home = original.home.map(|name| path_of(records, &name)).transpose()?.flatten();
        let [own, standing] = records.pins(file).map(Some);
        let mut paths = [own, standing, home];
        prefers_home.then(|| paths.reverse());
        for path in paths.into_iter().flatten() {
            if let Some(found) = open(&path)? {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}

/// Where `name` was when it was recorded.
fn path_of(records: &Records, name: &Name) -> io::Result<Option<PathBuf>> {
    let (mut below, mut directory) = (name.name.to_path_buf(), name.directory);
    // Records that were made while directories were being moved could form a ring.
    while below.as_os_str().len() < libc::PATH_MAX as usize {
        match records.read(&Key::of_file(directory, "location"))? {
            Some(Record::Location(_, Location::Root(root), _)) => return Ok(Some(root.join(below))),
            Some(Record::Location(_, Location::In(it), _)) => {
                (below, directory) = (it.name.join(below), it.directory)
            }
            _ => break,
        }
    }
    Ok(None)
}

/// The files to which the journal has a link.
pub fn pinned(journal: &Journal) -> io::Result<BTreeSet<FileId>> {
    let mut entries = journal.standing_pins()?;
    for records in journal.epochs_from(Epoch(0))? {
        entries.extend(records.listing()?);
    }
    let file = |it: &disk::Entry| u64::from_str_radix(it.name().strip_suffix(".pin")?, 16).ok().map(FileId);
    Ok(entries.iter().filter_map(file).collect())
}

/// Makes the copies that a file has durable, also if the file itself is gone.
pub fn sync(journal: &Journal, file: FileId) -> io::Result<()> {
    for records in journal.epochs_from(Epoch(0))? {
        let copy = records.copy_path(file);
        if copy.exists() {
            [&copy, disk::parent(&copy), &records.directory].into_iter().try_for_each(disk::sync)?;
        }
    }
    Ok(())
}

/// A recorded file that a copy can stand for.
pub struct Copyable<'a> {
    journal: &'a Journal,
    file: &'a Inode,
    pinned: Pinned,
}

impl<'a> Copyable<'a> {
    pub fn of(journal: &'a Journal, file: &'a Inode) -> io::Result<Option<Self>> {
        Ok(Pinned::find(journal, file)?.map(|pinned| Self { journal, file, pinned }))
    }

    /// How much [`copy`](Self::copy) would write. None if every epoch has its copy.
    pub fn lacking_bytes(&self) -> Option<u64> {
        (!self.pinned.without_copy().is_empty()).then_some(self.pinned.len_bytes)
    }

    /// Does nothing if another process is at it, if the disk is short of room, or if somebody else has written to
    /// the file. `permit` fails once a rollback may have begun.
    pub fn copy(&self, incarnation: Incarnation, permit: &impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.copy_if(|status| self.was_only_the_jobs(incarnation, status), permit)
    }

    /// Likewise, also for a file that the job has only renamed, and of which no notes speak.
    pub fn copy_even_if_unwritten(
        &self,
        incarnation: Incarnation,
        permit: &impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let first = self.pinned.epochs[0].original(self.file.id)?.flatten().map(|it| it.attributes);
        let is_as_recorded = |now: Status| {
            first
                .as_ref()
                .is_some_and(|it| (it.size_bytes, it.modified) == (now.size_bytes(), now.modified()))
        };
        self.copy_if(|now| Ok(is_as_recorded(now) || self.was_only_the_jobs(incarnation, now)?), permit)
    }

    /// `is_trusted` is given the file's status just after its last byte was read.
    pub(crate) fn copy_if(
        &self,
        is_trusted: impl Fn(Status) -> io::Result<bool>,
        permit: &impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let (lacking, has_room) =
            (self.pinned.without_copy(), has_room_for(self.journal, self.pinned.len_bytes)?);
        let Some(newest) = lacking.last().filter(|_| has_room) else { return Ok(()) };
        permit()?;
        let Some(draft) = self.pinned.claim_draft(newest)? else { return Ok(()) };
        let published = self.write(&draft, permit).and_then(|status| {
            if is_trusted(status)? {
                permit()?;
                self.pinned.publish(&draft, &lacking)?;
            }
            Ok(())
        });
        published.and(unless_absent(fs::remove_file(&draft)).map(drop))
    }

    /// Returns the file's status just after its last byte was read.
    fn write(&self, draft: &Path, permit: &impl Fn() -> io::Result<()>) -> io::Result<Status> {
        let (source, copy) =
            (disk::open_uncached(&self.file.magic_link())?, File::from(open_or_create(draft)?));
        let len_bytes = self.pinned.len_bytes;
        for start in (0..len_bytes).step_by(SLICE_BYTES as usize) {
            copy.sync_data()?;
            // A commit removes the draft, and then the copy is not needed.
            permit().and_then(|()| Status::at(draft))?;
            disk::copy_range(&source, &copy, start..len_bytes.min(start + SLICE_BYTES))?;
        }
        let status = self.file.status()?;
        write_all_at(&copy, &synced_mark(len_bytes), len_bytes)?;
        copy.sync_all().map(|()| status)
    }

    fn was_only_the_jobs(&self, incarnation: Incarnation, then: Status) -> io::Result<bool> {
        let mut epochs = self.journal.epochs_from(Epoch(0))?;
        epochs.retain(|records| records.incarnation == incarnation);
        let ownership = Ownership::read(self.journal, &Past { epochs, ..Past::default() })?;
        Ok(ownership.was_only_the_jobs(self.file.id, then))
    }

    /// Removes the pins for which there are copies, once those are durable.
    pub fn unpin(&self, permit: &impl Fn() -> io::Result<()>) -> io::Result<()> {
        sync(self.journal, self.file.id)?;
        permit()?;
        self.pinned.unpin()
    }
}
