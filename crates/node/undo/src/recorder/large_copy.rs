//! Copies a large output before its `close` goes ahead, since a script may edit it as soon as it is closed.
//!
//! The program waits for that, so it is done at most once for a file, and only for one that it has had open across a cut.
//! All others are left to the agent (see [`crate::copies`]).

use super::Progress;
use super::output::Output;
use super::pins::{Pinned, synced_mark};
use crate::copies::has_room_for;
use crate::disk::{self, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Inode};
use crate::record::Key;
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd};
use rustix::fs::SeekFrom;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::path::PathBuf;

/// Some seconds' worth. All other ranks may be waiting for this one.
const BYTES_MAX: u64 = 4 << 30;
/// A cut makes the copy begin again, and they may come too often for it ever to end.
const BEGINNINGS_MAX: u32 = 2;

#[derive(Default)]
pub(super) struct LargeCopies {
    open: BTreeMap<FileId, Open>,
    copied: BTreeSet<FileId>,
}

/// An output that has been open since before the cut of `since`.
struct Open {
    since: Epoch,
    beginnings: u32,
    draft: Option<Draft>,
}

struct Draft {
    epoch: Epoch,
    path: PathBuf,
    pinned: Pinned,
    done_bytes: u64,
}

impl LargeCopies {
    pub(super) fn note_open_at_cut(&mut self, file: FileId, since: Epoch) {
        if !self.copied.contains(&file) {
            self.open.entry(file).or_insert(Open { since, beginnings: 0, draft: None });
        }
    }

    pub(super) fn is_due(&self, file: FileId) -> bool {
        self.open.contains_key(&file)
    }

    pub(super) fn forget(&mut self, file: FileId) {
        if let Some(draft) = self.open.remove(&file).and_then(|it| it.draft) {
            // Otherwise it goes with its epoch.
            let _ = draft.remove();
        }
    }

    /// After any error but `Interrupted` the file keeps its pins, with which every rollback is still right.
    pub(super) fn go_on<R: AsFd>(
        &mut self,
        output: &Output,
        file: &Inode<BorrowedFd>,
        reader: impl FnOnce() -> io::Result<R>,
    ) -> io::Result<Progress> {
        let Some(open) = self.open.get_mut(&file.id) else { return Ok(Progress::Done) };
        match open.copy_slice(output, file, reader) {
            Ok(Progress::MoreToSave) => return Ok(Progress::MoreToSave),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        self.forget(file.id);
        self.copied.insert(file.id);
        Ok(Progress::Done)
    }
}

impl Open {
    fn copy_slice<R: AsFd>(
        &mut self,
        output: &Output,
        file: &Inode<BorrowedFd>,
        reader: impl FnOnce() -> io::Result<R>,
    ) -> io::Result<Progress> {
        output.check_lease()?;
        self.draft.take_if(|it| it.epoch != output.records.epoch).map_or(Ok(()), |it| it.remove())?;
        if self.draft.is_none() && self.beginnings < BEGINNINGS_MAX {
            self.draft = Draft::begin(output, file, self.since)?;
            self.beginnings += 1;
        }
        // The agent may have begun earlier, and have been quicker.
        let Some(draft) = self.draft.as_mut().filter(|it| !it.pinned.without_copy().is_empty()) else {
            return Ok(Progress::Done);
        };
        let (reader, copy) = (reader()?, File::from(open_or_create(&draft.path)?));
        // SAFETY: `reader` outlasts it, and it is never closed. To close a duplicate would drop the program's locks.
        let source = ManuallyDrop::new(unsafe { File::from_raw_fd(reader.as_fd().as_raw_fd()) });
        let len_bytes = draft.pinned.len_bytes;
        let start = match rustix::fs::seek(&*source, SeekFrom::Data(draft.done_bytes)) {
            Err(rustix::io::Errno::NXIO) => len_bytes,
            found => found?.min(len_bytes),
        };
        let end = len_bytes.min(start + super::COPY_BYTES_MAX);
        disk::copy_range(&source, &copy, start..end)?;
        draft.done_bytes = end;
        if end < len_bytes {
            return copy.sync_data().map(|()| Progress::MoreToSave);
        }
        write_all_at(&copy, &synced_mark(len_bytes), len_bytes).and_then(|()| copy.sync_all())?;
        output.check_lease()?;
        draft.pinned.publish(&draft.path, &draft.pinned.without_copy()).map(|()| Progress::Done)
    }
}

impl Draft {
    fn begin(output: &Output, file: &Inode<BorrowedFd>, since: Epoch) -> io::Result<Option<Self>> {
        let Some(pinned) = Pinned::find(&output.journal, file)? else { return Ok(None) };
        let (lacking, own) = (pinned.without_copy(), &output.records);
        // Only all the notes would tell whether somebody had edited it before it was opened.
        let was_open = lacking.iter().all(|it| it.incarnation != own.incarnation || it.epoch >= since);
        let fits = pinned.len_bytes <= BYTES_MAX && has_room_for(&output.journal, pinned.len_bytes)?;
        let Some(newest) = lacking.last().filter(|_| was_open && fits) else { return Ok(None) };
        if !newest.create(&Key::of_file(file.id, "closer"), &())? {
            return Ok(None);
        }
        // It keeps the agent from beginning, and a rank that is still writing from before its cut looks for it.
        pinned.claim_draft(newest)?;
        let path = newest.path(&Key::of_file(file.id, "closers.draft"));
        Ok(Some(Self { epoch: own.epoch, path, pinned, done_bytes: 0 }))
    }

    fn remove(&self) -> io::Result<()> {
        let draft = cutline_private::Anchor::private(&self.path);
        unless_absent(draft.and_then(|it| std::fs::remove_file(&*it))).map(drop)
    }
}
