//! Notices that somebody else has written to a file which the process has open, before the process's own next write
//! hides that.
//!
//! A local disk stamps a file with this machine's clock. So a time of modification that lies after the end of the
//! process's last write is another's. Reading the clock costs no system call, and the file is only looked at after a pause.

use super::Recorder;
use crate::identity::{FileId, Inode, Status};
use crate::notes::Note;
use cutline_protocol::Epoch;
use rustix::fd::BorrowedFd;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// The clock that stamps files ticks no more often than this.
const PAUSE_NS: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Idle {
    /// The time of day since which the process has left each open file alone, and the epoch that it was in.
    since: BTreeMap<FileId, (u64, Epoch)>,
    /// The last epoch whose notes tell of another writer of each.
    met: BTreeMap<FileId, Epoch>,
    /// A store moves their times, with no call.
    mapped: BTreeSet<FileId>,
}

impl Idle {
    pub(super) fn end(&mut self, file: FileId) {
        self.since.remove(&file);
    }

    pub(super) fn note_mapped(&mut self, file: FileId) {
        self.mapped.insert(file);
    }
}

pub(super) fn now_ns() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

impl Recorder {
    /// Comes after a write to a local disk, if no other thread is changing any file.
    pub fn begin_idling(&mut self, file: FileId) {
        if self.open_outputs.contains_key(&file) && !self.idle.mapped.contains(&file) {
            self.idle.since.insert(file, (now_ns(), self.output.records.epoch));
        }
    }

    /// Fails if a script has edited a file that the job is making again.
    pub(super) fn notice_other_writer(&mut self, file: FileId, fd: BorrowedFd) -> io::Result<()> {
        let Some(&(since_ns, began_in)) = self.idle.since.get(&file) else { return Ok(()) };
        let (now_ns, epoch) = (now_ns(), self.output.records.epoch);
        let is_noted = self.idle.met.get(&file) == Some(&epoch);
        if began_in == epoch && (now_ns < since_ns + PAUSE_NS || (is_noted && self.watch.is_empty())) {
            return Ok(());
        }
        // A time of modification beyond the time of change has been set, and says nothing.
        let status = Status::of(fd)?;
        if since_ns < status.modified_ns() && status.modified_ns() <= status.changed_ns() {
            let (inode, lease) = (Inode::new(fd)?, || self.output.check_lease());
            if let Some(edit) = self.watch.find_edit_while_open(&inode, &lease)? {
                self.sessions.add(&mut self.output, &Note::Met { file, is_edit: true })?;
                return Err(edit);
            }
            // What came before the cut is not undone, and may have been the work of a process that has no notes since.
            if began_in == epoch && !is_noted {
                self.sessions.add(&mut self.output, &Note::Met { file, is_edit: false })?;
                self.idle.met.retain(|_, it| *it == epoch);
                self.idle.met.insert(file, epoch);
            }
        }
        self.idle.since.insert(file, (now_ns, epoch));
        Ok(())
    }
}
