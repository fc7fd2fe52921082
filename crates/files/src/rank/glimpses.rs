//! What a rank may have read through shared mappings while others had cut and it had not.
//!
//! A load cannot look for a published epoch as a call does. So every range that is mapped at some time between the
//! announcement of a snapshot and the cut counts as read just before the cut.

use super::state::{State, page};
use super::turn;
use crate::identity::{FileId, Status, kernel_name};
use crate::journal::record::Change;
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, BorrowedFd};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

#[derive(PartialEq)]
pub(super) struct Glimpse {
    file: FileId,
    name: PathBuf,
    bytes: Range<u64>,
}

impl Glimpse {
    /// Does nothing unless a cut is expected.
    pub(super) fn note(
        all: &mut Vec<Self>,
        fd: BorrowedFd,
        file: FileId,
        bytes: Range<u64>,
    ) -> io::Result<()> {
        if page().armed().is_some() {
            let glimpse = Self { file, name: kernel_name(fd)?, bytes };
            if !all.contains(&glimpse) {
                all.push(glimpse);
            }
        }
        Ok(())
    }

    fn shows(&self, change: &Change) -> bool {
        let changed = match *change {
            Change::Overwritten { file, offset, len_bytes, .. } if file == self.file => {
                offset..offset + len_bytes
            }
            // What is appended has no record of its own.
            Change::Reshaped { file, was, .. } if file == self.file => {
                was.size_bytes..Status::at(&self.name).map_or(u64::MAX, |now| now.size_bytes())
            }
            _ => return false,
        };
        changed.start.max(self.bytes.start) < changed.end.min(self.bytes.end)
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
        }
    }
}
