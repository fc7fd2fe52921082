//! Names a journal's latest record beside the job's files, if the journal lies apart from them.
//!
//! Such a journal can be put back from a backup while the files stay as they are. It then agrees with itself, and a
//! rollback would undo too little. So each record that is sure to outlast its change is named in an extended attribute of
//! a file that goes back only with the job's files. That takes no block, and does not change the directory.

use crate::disk::unless_absent;
use crate::identity::Status;
use crate::journal::Journal;
use crate::record::Key;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation};
use rustix::fs::XattrFlags;
use std::io;
use std::path::{Path, PathBuf};

const ATTRIBUTE: &str = "user.cutline.last-record";

pub(crate) struct Witness {
    path: PathBuf,
    /// It is on the journal's file system.
    pub is_beside_journal: bool,
    /// `EPOCH INCARNATION SHARD KEY` of a record that is yet to be named.
    pending: Option<String>,
}

impl Witness {
    /// None if there is no such file.
    pub(crate) fn find(path: &Path, journals_device: u64) -> Option<Self> {
        let status = Status::at(path).ok().filter(Status::is_regular)?;
        Some(Self {
            path: path.into(),
            is_beside_journal: status.inode().0 == journals_device,
            pending: None,
        })
    }

    pub(crate) fn add(&mut self, records: &Records, key: &Key) {
        self.pending = Some(format!("{} {} {} {}", records.epoch, records.incarnation, key.shard, key.name));
    }

    /// Once the records have been synced. A file system without such attributes does without.
    pub(crate) fn flush(&mut self) {
        if let Some(text) = self.pending.take() {
            let _ = rustix::fs::lsetxattr(&self.path, ATTRIBUTE, text.as_bytes(), XattrFlags::empty());
        }
    }
}

impl Journal {
    /// Whether the file at `witness` names a record that a rollback to `epoch` needs, and would not miss by itself.
    pub fn is_behind(&self, witness: &Path, epoch: Epoch) -> io::Result<bool> {
        let mut bytes = [0; 256];
        let length = rustix::fs::lgetxattr(witness, ATTRIBUTE, &mut bytes[..]).unwrap_or(0);
        let parse = || {
            let mut words = str::from_utf8(&bytes[..length]).ok()?.split(' ');
            let mut number = || words.next()?.parse::<u64>().ok();
            let (epoch, incarnation, shard) = (Epoch(number()?), Incarnation(number()?), number()? as u8);
            Some((self.records(incarnation, epoch), Key { shard, name: words.next()?.into() }))
        };
        let Some((records, key)) = parse() else { return Ok(false) };
        let is_needed = records.epoch >= epoch.max(self.floor()?) && !self.is_undone(&records)?;
        let is_absent = is_needed && unless_absent(Status::at(&records.path(&key)))?.is_none();
        Ok(is_absent && self.is_whole_from(epoch)? && !self.lacks_records(&records)?)
    }
}
