//! Each process's own account of what it has written in an epoch.
//!
//! The records say what to restore. The notes say which files and which lines of a log are the job's,
//! which files have to be synced before a commit, and which records must exist. They are not synced on a local
//! disk, and after a power cut they may be short; `rollback/ownership` allows for that.

use crate::attributes::Labels;
use crate::codec::{decode, encode};
use crate::disk::{entries, make_directory, open_or_create, unless_absent};
use crate::identity::{FileId, RawPath, Status};
use crate::journal::Journal;
use crate::parallel;
use crate::record::KeyHash;
use crate::records::Records;
use crate::remembered::{Logs, Remembered};
use crate::sheets::NAME;
use cutline_protocol::{Block, Incarnation};
use rustix::fd::OwnedFd;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

/// Notes are padded to a multiple of this. A [`Session`] or [`Run`] takes one slot, and is rewritten in place.
pub(crate) const SLOT_BYTES: usize = 128;
const SEALED: &str = "sealed-notes.";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    Session(Session),
    Run(Run),
    /// With a `directory`, the name in it has been made, removed or renamed. Without, what it leads to has been changed
    /// or linked. `file` is what has to be synced, and `former` the file or the moved directory that has lost the name.
    Touched {
        path: RawPath,
        directory: Option<FileId>,
        file: Option<FileId>,
        former: Option<FileId>,
    },
    /// The process has changed the bytes of a file that is older than the epoch, and not only its attributes.
    Written(FileId),
    /// The file has lost its last name, so what was written to it need not be synced.
    Deleted(FileId),
    /// These records exist, and the process relies on them to undo its next change.
    Recorded(Vec<KeyHash>),
    /// The process is about to set attributes of the file, which has these.
    Relabelling(FileId, Labels),
    /// That call has returned, and has left these.
    Relabelled(FileId, Labels),
    /// The agent writes this one, and keeps it apart: see [`crate::seals::resting`].
    Rested(Rest),
    /// Withdraws the [`Rest`] that follows that turn, if there is one. Nothing was `found` if a call was still under way.
    Woken {
        file: FileId,
        turn: u64,
        found: Option<Stamp>,
    },
}

/// A file server has all that the process has done to the file, with its receipts and notes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rest {
    pub writer: u64,
    pub file: FileId,
    /// The number of its last call.
    pub turn: u64,
    /// None if it has only held the file open in this epoch.
    pub left: Option<Stamp>,
}

/// The time from a process's first change to a file until it closes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Session {
    pub file: FileId,
    pub found: Stamp,
    pub found_mode: u16,
    /// None while the file is open.
    pub left: Option<Stamp>,
    /// This process has created the file.
    pub is_creation: bool,
    /// All writes were made with `O_APPEND`, so the [`Run`]s tell where each byte went.
    pub only_appends: bool,
    /// The process has the file open for writing, and has not changed it yet, in this epoch or any earlier one.
    pub is_unwritten: bool,
    /// How often the process has closed the file meanwhile.
    pub closes: u32,
}

/// Bytes that a process has appended, with nobody else's in between.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub file: FileId,
    pub range: Range<u64>,
    /// A write of this length is under way, and will land at the run's end or beyond it.
    pub pending_bytes: u64,
    pub digest: Digest,
    /// The file server has all that the process has appended, but for a write that is under way. It will have this note
    /// replaced before it gets more.
    pub is_final: bool,
}

impl Run {
    pub(crate) fn empty(file: FileId, start: u64) -> Self {
        Self { file, range: start..start, pending_bytes: 0, digest: Digest(0), is_final: false }
    }

    pub(crate) fn len_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub(crate) fn extended<'a>(self, len_bytes: u64, bytes: impl Iterator<Item = &'a u8>) -> Self {
        let known = self.len_bytes().min(Digest::BYTES_MAX);
        let digest =
            self.digest.extended(known, bytes.take(len_bytes.min(Digest::BYTES_MAX - known) as usize));
        Self { range: self.range.start..self.range.end + len_bytes, digest, ..self }
    }
}

/// Of a run's first bytes, by which it is found again if it has moved. It is a polynomial, so a window can slide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(u64);

impl Digest {
    pub(crate) const BYTES_MAX: u64 = 1000;
    const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

    fn extended<'a>(self, known_bytes: u64, bytes: impl Iterator<Item = &'a u8>) -> Self {
        let add = |(sum, weight): (u64, u64), byte: &u8| {
            (sum.wrapping_add(weight.wrapping_mul((*byte).into())), weight.wrapping_mul(Self::BASE))
        };
        Self(bytes.fold((self.0, Self::BASE.wrapping_pow(known_bytes as u32)), add).0)
    }

    pub(crate) fn of_windows_backwards(bytes: &[u8], width: usize) -> impl Iterator<Item = Self> {
        let last = Self(0).extended(0, bytes[bytes.len() - width..].iter());
        let weight = Self::BASE.wrapping_pow(width as u32);
        let slide = move |sum: &mut u64, (gained, lost): (&u8, &u8)| {
            let widened = sum.wrapping_mul(Self::BASE).wrapping_add((*gained).into());
            *sum = widened.wrapping_sub(weight.wrapping_mul((*lost).into()));
            Some(Self(*sum))
        };
        std::iter::once(last).chain(bytes.iter().zip(&bytes[width..]).rev().scan(last.0, slide))
    }
}

/// Enough of a file's status to notice that somebody has written to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub size_bytes: u64,
    pub modified_ns: u64,
    pub changed_ns: u64,
}

impl From<Status> for Stamp {
    fn from(status: Status) -> Self {
        Self {
            size_bytes: status.size_bytes(),
            modified_ns: status.modified_ns(),
            changed_ns: status.changed_ns(),
        }
    }
}

impl Stamp {
    /// A new link or a new mode changes only `changed_ns`, and neither is an edit.
    pub(crate) fn matches(self, other: Self) -> bool {
        (self.size_bytes, self.modified_ns) == (other.size_bytes, other.modified_ns)
    }
}

impl Journal {
    /// On a file server, for a `block` whose processes have all ended on a machine that lives on. It has the server take their
    /// notes, and says so. Whatever those do not explain in a log is then somebody else's.
    pub fn seal_notes(&self, incarnation: Incarnation, block: Block) -> io::Result<()> {
        let mut epochs = self.epochs_from(self.floor()?)?;
        epochs.retain(|it| it.incarnation == incarnation);
        let is_open_log =
            |note: &Note| matches!(note, Note::Session(it) if it.only_appends && it.left.is_none());
        let mut writers = BTreeSet::new();
        for records in &epochs {
            let all = records.notes(Some(block))?;
            writers.extend(all.iter().filter(|it| it.1.iter().any(is_open_log)).map(|it| it.0));
        }
        for writer in writers {
            epochs.iter().try_for_each(|it| {
                crate::disk::sync(&it.notes_directory(block).join(format!("{writer:x}")))
            })?;
            crate::disk::open_mark(
                &self.incarnation_directory(incarnation).join(format!("{SEALED}{writer:x}")),
            )?;
        }
        Ok(())
    }

    /// The processes for which that has been done. Ask before reading their notes.
    pub(crate) fn sealed_writers(&self, incarnation: Incarnation) -> io::Result<BTreeSet<u64>> {
        let directory = self.incarnation_directory(incarnation);
        unless_absent(Status::fresh(&directory))?;
        let parse = |it: &crate::disk::Entry| u64::from_str_radix(it.name().strip_prefix(SEALED)?, 16).ok();
        let sealed = BTreeSet::from_iter(entries(&directory)?.iter().filter_map(parse));
        self.remembered.iter().for_each(|it| it.handle_sealed(incarnation.0, sealed.len()));
        Ok(sealed)
    }
}

impl Records {
    pub(crate) fn create_notes(&self, block: Block, writer: u64) -> io::Result<OwnedFd> {
        let directory = self.notes_directory(block);
        let path = directory.join(format!("{writer:x}"));
        // It may have been prepared. With `O_CREAT` even that would wait for the directory's lock.
        let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NOFOLLOW | rustix::fs::OFlags::CLOEXEC;
        if let Ok(prepared) = rustix::fs::open(&path, flags, rustix::fs::Mode::empty()) {
            return Ok(prepared);
        }
        make_directory(&self.directory)?;
        make_directory(&directory)?;
        let notes = open_or_create(&path)?;
        if crate::identity::FileSystem::behind(&notes)?.answers_early() {
            directory.ancestors().take(3).try_for_each(crate::disk::sync)?;
        }
        // A purge that takes the notes together with their records deletes files, and leaves directories.
        make_directory(&self.noted_directory())?;
        make_directory(&self.noted_directory().join(format!("{}.{writer:x}", block.0)))?;
        Ok(notes)
    }

    /// Before the process's cut, so nothing is written to them meanwhile.
    pub(crate) fn prepare_notes(&self, block: Block, writer: u64) -> io::Result<()> {
        self.create_notes(block, writer).map(crate::disk::give_length)
    }

    /// Whether the notes of every process that has made some are still there.
    pub(crate) fn has_all_notes(&self) -> io::Result<bool> {
        let noted = entries(&self.noted_directory())?;
        let is_there = |(block, writer): &(&str, &str)| {
            let directory = self.directory.join(format!("notes.{block}"));
            let is_there = || unless_absent(Status::at(&directory.join(writer))).map(|it| it.is_some());
            if is_there()? {
                return Ok(true);
            }
            // A network client may remember a directory from before they were made.
            for above in [crate::disk::parent(&self.directory), &self.directory, &directory] {
                unless_absent(Status::fresh(above))?;
            }
            is_there()
        };
        let names = Vec::from_iter(noted.iter().filter_map(|it| it.name().split_once('.')));
        Ok(!parallel::map(&names, is_there)?.contains(&false))
    }

    /// `length: u32 | note | padding`
    pub(crate) fn frame(&self, note: &Note) -> Vec<u8> {
        let body = encode(&self.key, "note", note);
        let mut frame = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        frame.resize(frame.len().next_multiple_of(SLOT_BYTES), 0);
        frame
    }

    /// The notes of each process of one block, or of all blocks.
    pub(crate) fn notes(&self, block: Option<Block>) -> io::Result<Vec<(u64, Vec<Note>)>> {
        let Some(block) = block else { return self.all_notes().map(Arc::unwrap_or_clone) };
        // By name, since every block has one. A network client is to forget that it was missing.
        unless_absent(Status::fresh(&self.directory))?;
        self.notes_in(&[self.notes_directory(block)])
    }

    fn all_notes(&self) -> io::Result<Logs<u64, Note>> {
        Remembered::whole(self.remembered.as_deref(), &self.directory, || {
            let all = entries(&self.directory)?.into_iter();
            self.notes_in(&Vec::from_iter(all.filter(|it| it.name().starts_with("notes.")).map(|it| it.path)))
        })
    }

    fn notes_in(&self, directories: &[PathBuf]) -> io::Result<Vec<(u64, Vec<Note>)>> {
        let files = parallel::map(directories, |it| entries(it))?.into_iter().flatten();
        let files = files.filter_map(|it| Some((u64::from_str_radix(it.name(), 16).ok()?, it.path)));
        parallel::map(&Vec::from_iter(files), |(writer, path)| Ok((*writer, self.notes_at(path)?)))
    }

    pub(crate) fn notes_at(&self, path: &std::path::Path) -> io::Result<Vec<Note>> {
        Ok(self.parse(&unless_absent(std::fs::read(path))?.unwrap_or_default()))
    }

    /// Whether every record that the notes mention is still there.
    pub(crate) fn has_all_noted(&self) -> io::Result<bool> {
        // The notes first, because a record is made before its note.
        let notes = self.all_notes()?;
        let sheets = self.sheets(&[NAME])?;
        let on_sheets =
            sheets.iter().flat_map(|(stem, it)| it.kinds().map(|it| KeyHash::of(&stem.key(it).name)));
        let mut present = BTreeSet::from_iter(on_sheets);
        present.extend(self.stems()?.iter().map(|it| KeyHash::of(&it.text)));
        present.extend(self.listing()?.iter().map(|entry| KeyHash::of(entry.name())));
        Ok(notes.iter().flat_map(|(_, notes)| notes).all(|note| match note {
            Note::Recorded(keys) => keys.iter().all(|key| present.contains(key)),
            _ => true,
        }))
    }

    /// Passes over the slots that a power cut or a full disk has left unwritten.
    fn parse(&self, mut bytes: &[u8]) -> Vec<Note> {
        let mut notes = Vec::new();
        while let Some((len, rest)) = bytes.split_first_chunk() {
            let len = u32::from_le_bytes(*len) as usize;
            let note = rest.get(..len).and_then(|body| decode(&self.key, "note", body).ok());
            let frame_bytes =
                if note.is_some() { (4 + len).next_multiple_of(SLOT_BYTES) } else { SLOT_BYTES };
            notes.extend(note);
            bytes = bytes.get(frame_bytes..).unwrap_or_default();
        }
        notes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Epoch, Incarnation, Secret};

    #[test]
    fn the_largest_session_fits_one_slot_and_a_lost_slot_costs_no_other_note() {
        let records = Records::new("".as_ref(), &Secret([1; 32]), Incarnation(1), Epoch(1));
        let found = Stamp { size_bytes: u64::MAX, modified_ns: u64::MAX, changed_ns: u64::MAX };
        let session = Session {
            file: FileId(u64::MAX),
            found,
            found_mode: u16::MAX,
            left: Some(found),
            is_creation: true,
            only_appends: true,
            is_unwritten: true,
            closes: u32::MAX,
        };
        let frame = records.frame(&Note::Session(session));
        assert_eq!(frame.len(), SLOT_BYTES);
        assert_eq!(records.parse(&[&frame[..], &[0; SLOT_BYTES], &frame, &frame[..50]].concat()).len(), 2);
    }
}
