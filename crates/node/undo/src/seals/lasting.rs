//! Seals that outlast a power cut although their file is not written in order with them: it is on another disk than the journal,
//! or on another file system than ext4 and XFS.
//!
//! Such a seal is synced when its file is closed or has [come to rest](super::rests), and the next call withdraws it with another
//! sync. So no write of the job's is later than a lasting seal. The file itself need not be synced, since it may well be older.
//!
//! While a snapshot keeps the disk busy, a sync would be a part of its pause. So no seal is made lasting then, and each rank first
//! *lifts* the earlier ones, after which they need no withdrawing.
//!
//! ```text
//! incarnation.3/lifted.8    the seals that were made lasting before epoch 8 are so no longer
//! ```

use super::rests::Rests;
use super::witness::Witness;
use super::{Seal, path};
use crate::disk;
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::judge::Changes;
use crate::receipts::log::numbered;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation};
use std::io;
use std::sync::atomic::Ordering::SeqCst;

const LIFTED: &str = "lifted.";

impl Seal {
    /// Whether it would count after a power cut, if those from before that epoch have been lifted.
    pub(super) fn lasts(self, lifted_before: Epoch) -> bool {
        u64::from(self.lasting_until) > lifted_before.0
    }

    /// For a file that a power cut may have left as it was at any earlier time. Only a write sets both of its times to the present.
    pub(crate) fn changes_after_power_cut(self, file: &Inode, lifted_before: Epoch) -> io::Result<Changes> {
        if !self.lasts(lifted_before) {
            return Ok(Changes::default());
        }
        let (now, changes) = (file.status()?, self.changes_of(file, true)?);
        // Mounting finishes an emptying that the power cut has interrupted, and gives the file that time.
        let is_later = now.size_bytes() > 0
            && self.modified_ns < now.modified_ns()
            && now.modified_ns() <= now.changed_ns();
        Ok(Changes { bytes: changes.bytes && is_later, end: changes.end && is_later, ..changes })
    }
}

/// Makes the seal of `file` lasting. False if a call has the file in hand. `open` is needed only if the seal [needs a sync](Seal::needs_sync).
pub(crate) fn make(
    journal: &Journal,
    records: &Records,
    file: FileId,
    open: impl FnOnce() -> io::Result<Option<Inode>>,
) -> io::Result<bool> {
    let find = || Witness::find(&path(journal, records.incarnation, file), file);
    let seal = super::read(journal, records.incarnation, file)?;
    let Some(seal) = seal.filter(|it| it.is_set && !it.is_mapped && !it.lasts(records.epoch)) else {
        return Ok(true);
    };
    if seal.needs_sync {
        let Some(opened) = open()?.and_then(|it| disk::open_unseen(&it.magic_link()).ok()) else {
            return Ok(true);
        };
        disk::sync_open(&opened)?;
    }
    let Some(mut witness) = find()? else { return Ok(true) };
    if witness.try_alone()? != Some(seal) {
        return Ok(false);
    }
    witness.write(Seal { lasting_until: u32::try_from(records.epoch.0 + 1).unwrap_or(0), ..seal })?;
    witness.try_lock(libc::F_UNLCK).and_then(|_| witness.sync()).map(|()| true)
}

/// For a rank that is about to cut for `epoch`. If this fails, its calls have to wait for the withdrawals.
pub fn lift(
    journals: &[Journal],
    (incarnation, epoch): (Incarnation, Epoch),
    rests: &Rests,
) -> io::Result<()> {
    if !rests.has_local.load(SeqCst) {
        return Ok(());
    }
    for journal in journals {
        let directory = journal.incarnation_directory(incarnation);
        if Status::at(&directory).is_err() || journal.is_remote()? {
            continue;
        }
        disk::open_mark(&directory.join(format!("{LIFTED}{epoch}"))).and_then(|_| disk::sync(&directory))?;
        for (_, spent) in numbered(journal, incarnation, LIFTED)?.into_iter().filter(|it| it.0 < epoch) {
            disk::unless_absent(std::fs::remove_file(spent))?;
        }
    }
    rests.lifted_before.fetch_max(epoch.0, SeqCst);
    Ok(())
}

pub(crate) fn lifted_before(journal: &Journal, incarnation: Incarnation) -> io::Result<Epoch> {
    Ok(numbered(journal, incarnation, LIFTED)?.first().map_or(Epoch(0), |it| it.0))
}
