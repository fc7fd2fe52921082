//! What a rank may have read through mappings while others had cut and it had not.
//!
//! A load cannot look for a published epoch as a call does. So every range that is mapped at some time between the
//! announcement of a snapshot and the cut counts as read just before the cut. Children hear of no
//! announcement, so they mark on the page every file that they map or inherit mapped.

use super::state::{State, is_rank, page};
use super::{foreign, turn};
use crate::identity::{FileId, Status, kernel_name};
use crate::journal::record::Change;
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, BorrowedFd};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

#[derive(PartialEq)]
pub(super) struct Glimpse {
    file: FileId,
    name: PathBuf,
    bytes: Range<u64>,
}

impl Glimpse {
    /// In a rank it does nothing unless a cut is expected.
    pub(super) fn note(
        all: &mut Vec<Self>,
        fd: BorrowedFd,
        file: FileId,
        bytes: Range<u64>,
    ) -> io::Result<()> {
        if !is_rank() {
            show_to_child(file);
        } else if page().armed().is_some() {
            let glimpse = Self { file, name: kernel_name(fd)?, bytes };
            if !all.contains(&glimpse) {
                all.push(glimpse);
            }
        }
        Ok(())
    }

    fn shows(&self, change: &Change) -> bool {
        if change.file() != Some(self.file) && change.paths().all(|path| path != self.name) {
            return false;
        }
        let changed = match *change {
            Change::Overwritten { offset, len_bytes, .. } => offset..offset + len_bytes,
            // What is appended has no record of its own.
            Change::Reshaped { was, .. } => {
                was.size_bytes..Status::at(&self.name).map_or(u64::MAX, |now| now.size_bytes())
            }
            _ => return false,
        };
        changed.start.max(self.bytes.start) < changed.end.min(self.bytes.end)
    }
}

fn childrens_mark(file: FileId) -> (&'static AtomicU64, u64) {
    let words = &page().mapped_by_children;
    (&words[file.0 as usize / 64 % words.len()], 1 << (file.0 % 64))
}

pub(super) fn show_to_child(file: FileId) {
    let (word, bit) = childrens_mark(file);
    word.fetch_or(bit, SeqCst);
}

fn was_shown_to_child(change: &Change) -> bool {
    let (Change::Overwritten { file, .. } | Change::Reshaped { file, .. }) = *change else { return false };
    let (word, bit) = childrens_mark(file);
    word.load(SeqCst) & bit != 0
}

/// Forgets what children have mapped, unless one is still there.
pub(super) fn forget_children() {
    let words = &page().mapped_by_children;
    // In this order, so that nothing is lost of a child that starts meanwhile.
    let marks: Vec<u64> = words.iter().map(|word| word.swap(0, SeqCst)).collect();
    if foreign::has_descendants() {
        words.iter().zip(marks).for_each(|(word, bits)| _ = word.fetch_or(bits, SeqCst));
    }
}

impl State {
    /// Notes all that is mapped now, if a cut is expected.
    pub(super) fn glimpse_views(&mut self) -> io::Result<()> {
        for view in if page().armed().is_some() { self.views()? } else { Vec::new() } {
            Glimpse::note(&mut self.glimpses, self.handles[&view.file].as_fd(), view.file, view.bytes())?;
        }
        Ok(())
    }

    /// At the cut. `changes` are those that other ranks have made since theirs.
    pub(super) fn check_glimpses(&self, changes: &[Change], epoch: Epoch) {
        if let Some(glimpse) = self.glimpses.iter().find(|it| changes.iter().any(|change| it.shows(change))) {
            let name = glimpse.name.display();
            turn::spoil(epoch, &format!("had {name} mapped while another process changed it"));
        } else if let Some(change) = changes.iter().find(|change| was_shown_to_child(change)) {
            let name = change.paths().next().unwrap_or("a file".as_ref()).display();
            turn::spoil(epoch, &format!("had a child with {name} mapped while another process changed it"));
        }
    }
}
