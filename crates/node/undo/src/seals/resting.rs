//! The agent seals the files that have [come to rest](super::rests).
//!
//! On a file server it has the server take the file's bytes and the process's receipts and notes, and then notes a [`Rest`]. Until
//! the process has sent a [`Note::Woken`], the file is as good as closed: whatever else the server has is another program's.
//!
//! ```text
//! receipts.7.3/BLOCK/rests    the block's rests of epoch 7, framed like notes
//! ```

use super::rests::{Change, Quiet, Rests};
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, RawPath, Status, hash_path};
use crate::journal::Journal;
use crate::notes::{Note, Rest, Stamp};
use crate::parallel;
use crate::receipts::log::fresh_entries;
use crate::records::Records;
use cutline_protocol::{Block, Epoch, Incarnation, SyncFailed};
use rustix::fs::{Mode, OFlags};
use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

const RESTS: &str = "rests";

/// Tells the journals of one machine apart.
pub(crate) fn journal_number(journal: &Journal) -> u64 {
    hash_path(&journal.directory)
}

/// Seals those of one rank's `quiet` files that are this journal's. The rank is in `epoch`, and `permit` fails once that may have ended.
/// After an error the next round tries again, unless it [`may_have_lost_writes`].
pub fn seal(
    (journal, incarnation, block): (&Journal, Incarnation, Block),
    (rests, epoch): (&Rests, Epoch),
    quiet: &[Quiet],
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let (records, number) = (journal.records(incarnation, epoch), journal_number(journal));
    let finder = Finder { records: &records, block, paths: RefCell::default() };
    let (due, past): (Vec<&Quiet>, Vec<_>) =
        quiet.iter().filter(|it| it.change.journal == number).partition(|it| it.change.epoch == epoch);
    past.iter().filter(|it| it.change.epoch < epoch).for_each(|it| _ = rests.end(it.turn));
    if due.is_empty() {
        return Ok(());
    } else if journal.is_remote()? {
        return seal_on_server(&finder, rests, &due, permit);
    }
    for it in due {
        permit()?;
        if super::lasting::make(journal, &records, it.change.file, || finder.find(it))? {
            rests.end(it.turn);
        }
    }
    Ok(())
}

/// The kernel may report a lost write only once, and then the program does not hear of it.
pub fn may_have_lost_writes(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|it| it.is::<SyncFailed>())
}

fn seal_on_server(
    finder @ &Finder { records, block, .. }: &Finder,
    rests: &Rests,
    due: &[&Quiet],
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut flushed = Vec::new();
    for it in due.iter().filter(|it| rests.is_last(it.turn)) {
        permit()?;
        let Change { writer, file, .. } = it.change;
        let mut rest = Rest { writer, file, turn: it.turn.number, left: None };
        if it.opened_as.is_some() {
            rests.flushed.store(file.0, SeqCst);
            let found = if rests.is_last(it.turn) { finder.find(it) } else { Ok(None) };
            let left = found.and_then(|it| it.map_or(Ok(None), flush));
            rests.flushed.store(0, SeqCst);
            rest.left = left?;
        }
        if rest.left.is_some() || it.opened_as.is_none() {
            flushed.push((it.turn, rest))
        } else {
            _ = rests.end(it.turn)
        }
    }
    let directory = records.receipts_directory().join(block.0.to_string());
    let writers = flushed.iter().filter(|it| it.1.left.is_some()).map(|it| format!("{:x}", it.1.writer));
    for writer in BTreeSet::from_iter(writers) {
        disk::sync(&directory.join(&writer))?;
        disk::sync(&records.notes_directory(block).join(writer))?;
    }
    permit()?;
    flushed.retain(|(turn, _)| rests.end(*turn));
    if flushed.is_empty() {
        return Ok(());
    }
    let frames = Vec::from_iter(flushed.iter().flat_map(|(_, rest)| records.frame(&Note::Rested(*rest))));
    let log = records.create_among_receipts(block, RESTS)?;
    disk::write_all_at(
        &log,
        &frames,
        Status::cached(&log)?.size_bytes().next_multiple_of(crate::notes::SLOT_BYTES as u64),
    )?;
    Ok(rustix::fs::fdatasync(log)?)
}

struct Finder<'a> {
    records: &'a Records,
    block: Block,
    /// For each process whose notes have been read, the last name under which it has noted each file.
    paths: RefCell<BTreeMap<u64, BTreeMap<FileId, RawPath>>>,
}

impl Finder<'_> {
    /// By the process's descriptor, or else by name. A child may have ended without closing the file.
    fn find(&self, quiet: &Quiet) -> io::Result<Option<Inode>> {
        let Change { writer, file, .. } = quiet.change;
        let open = |path: &Path| {
            let opened = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
            Inode::new(opened).ok().filter(|it| it.id == file)
        };
        if let Some(found) =
            quiet.opened_as.and_then(|(pid, fd)| open(format!("/proc/{pid}/fd/{fd}").as_ref()))
        {
            return Ok(Some(found));
        }
        let mut all = self.paths.borrow_mut();
        let paths = match all.entry(writer) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(vacant) => {
                let notes = self
                    .records
                    .notes_at(&self.records.notes_directory(self.block).join(format!("{writer:x}")))?;
                let named = |note| {
                    if let Note::Touched { path, file, .. } = note { file.zip(Some(path)) } else { None }
                };
                vacant.insert(notes.into_iter().filter_map(named).collect())
            }
        };
        Ok(paths.get(&file).and_then(|it| open(it)))
    }
}

/// None if the job has made it unreadable, or it has gone.
fn flush(file: Inode) -> io::Result<Option<Stamp>> {
    let Ok(opened) = disk::open_unseen(&file.magic_link()) else { return Ok(None) };
    match opened.sync_data() {
        Ok(()) => Ok(Status::of(&opened).ok().map(Stamp::from)),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
            Ok(None)
        }
        Err(error) => Err(SyncFailed(error).into()),
    }
}

impl Records {
    /// Each block's, oldest first. Some have been withdrawn.
    pub(crate) fn rests(&self) -> io::Result<Vec<Rest>> {
        let read = |block: &disk::Entry| {
            let path = block.path.join(RESTS);
            unless_absent(Status::fresh(&block.path).and_then(|_| Status::fresh(&path)))
                .and_then(|_| self.notes_at(&path))
        };
        let notes = parallel::map(&fresh_entries(&self.receipts_directory())?, read)?.into_iter().flatten();
        Ok(notes.filter_map(|it| if let Note::Rested(rest) = it { Some(rest) } else { None }).collect())
    }
}
