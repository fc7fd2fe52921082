//! Tells the job's calls on a mapped file from other programs' where there is no witness, on a file server.
//!
//! A client's kernel announces the writes of its own machine. Each call of the job's has logged a receipt or a note before. So a write
//! to a file that has neither is another program's. A write of the job's also logs that it has returned. So if all had returned before
//! an event, and no other has begun by the time it is read, that event is another program's too.

use super::NAPS;
use crate::disk;
use crate::identity::FileId;
use crate::journal::Journal;
use crate::notes::Note;
use crate::receipts::{Account, log};
use crate::record::Key;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

const ANNOUNCED: &str = "announced";

fn mark_path(journal: &Journal, incarnation: Incarnation, file: FileId) -> PathBuf {
    journal.incarnation_directory(incarnation).join(format!("mapped.{file}"))
}

/// Lets the first store go ahead.
pub(super) fn note_watched(journal: &Journal, incarnation: Incarnation, file: FileId) -> io::Result<()> {
    disk::open_mark(&mark_path(journal, incarnation, file)).map(drop)
}

/// See [`super::await_watch`].
pub(crate) fn await_watch((journal, records): (&Journal, &Records), file: FileId) -> io::Result<()> {
    for _ in 0..NAPS.0 {
        if mark_path(journal, records.incarnation, file).exists() {
            return Ok(());
        }
        let _ = rustix::thread::nanosleep(&NAPS.1.try_into().expect("it is short"));
    }
    note_watched(journal, records.incarnation, file)
}

/// Comes at once after a write, since it takes many requests to find out whose it was, and the machine may be lost meanwhile.
pub(super) fn note_announced(records: &Records, file: FileId) -> io::Result<()> {
    records.create(&Key::of_file(file, ANNOUNCED), &file).map(drop)
}

/// The files with such a record in those `epochs` of lost work, and with no call of the job's that explains it.
pub(crate) fn written_by_others(journal: &Journal, epochs: &[Records]) -> io::Result<BTreeSet<FileId>> {
    let mut files = BTreeSet::new();
    for records in epochs {
        for file in records.all::<FileId>(&[ANNOUNCED])? {
            files.extend((!may_have_called(journal, file, records.epoch)?).then_some(file));
        }
    }
    Ok(files)
}

/// The receipts for `file` since the cut for `epoch`, and those before it.
fn accounts(journal: &Journal, file: FileId, epoch: Epoch) -> io::Result<(Account, Account)> {
    let account = |epochs: Vec<Records>| {
        let mut accounts = BTreeMap::from([(file, Account::default())]);
        log::read_into(&mut accounts, &epochs, &Default::default())?;
        io::Result::Ok(accounts.remove(&file).unwrap_or_default())
    };
    let (since, before) = log::epochs(journal)?.into_iter().partition(|it| it.epoch >= epoch);
    Ok((account(since)?, account(before)?))
}

/// Whether the job may have made a call on `file` since all its ranks have cut for `epoch`.
pub(super) fn may_have_called(journal: &Journal, file: FileId, epoch: Epoch) -> io::Result<bool> {
    let (since, before) = accounts(journal, file, epoch)?;
    Ok(since.has_call() || before.may_have_open_call() || may_lack_receipts(journal, file, epoch)?)
}

/// A number that grows with each of those calls. None if one may be under way.
pub(super) fn finished_calls(journal: &Journal, file: FileId, epoch: Epoch) -> io::Result<Option<usize>> {
    let (since, before) = accounts(journal, file, epoch)?;
    let is_open = before.may_have_open_call() && before.finished_writes().is_none();
    Ok(if is_open || may_lack_receipts(journal, file, epoch)? { None } else { since.finished_writes() })
}

fn may_lack_receipts(journal: &Journal, file: FileId, epoch: Epoch) -> io::Result<bool> {
    for records in journal.epochs_from(epoch)? {
        let mut notes = records.notes(None)?.into_iter().flat_map(|it| it.1);
        // The receipts of appends may have been lost with their machine.
        let is_call = |note| match note {
            Note::Relabelling(it, _) => it == file,
            Note::Session(it) => it.file == file && it.only_appends,
            _ => false,
        };
        if notes.any(is_call) {
            return Ok(true);
        }
    }
    // Then a commit may have removed the proof.
    Ok(journal.floor()? > epoch)
}
