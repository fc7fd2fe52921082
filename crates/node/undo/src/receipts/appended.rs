//! Finds what another program appends to a file that the job writes, while it redoes work that had read that file.
//!
//! A rollback lists those files with their sizes. Each snapshot checks them and lists them anew, since a commit removes
//! older receipts. `journal/bugs/982-open-input-grows.md` has the reasons.

use super::log;
use super::sizes::{Sizes, UNKNOWN};
use crate::disk;
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::notes::Note;
use crate::past::Successors;
use crate::record::Key;
use crate::records::Records;
use crate::watch::{Lease, Watch};
use cutline_protocol::{Block, Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const KIND: &str = "readback";
/// The other machine may have given this snapshot up.
const RECEIPTS_PATIENCE: Duration = Duration::from_secs(30);

/// A file that lost work has read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadBack {
    /// Whichever file comes here is checked too.
    pub path: RawPath,
    pub file: FileId,
    pub start_bytes: u64,
    /// The job is known to write it. Until then, the ranks hide what is appended.
    pub is_written: bool,
}

/// The files as they were at the snapshot `epoch`.
#[derive(Serialize, Deserialize)]
struct List {
    epoch: Epoch,
    /// None for the rollback's, which serves all blocks.
    block: Option<Block>,
    files: Vec<ReadBack>,
}

impl List {
    fn key(&self) -> Key {
        let block = self.block.map_or(0, |it| u64::from(it.0) + 1);
        Key::of_file(FileId(self.epoch.0 << 24 | block), KIND)
    }

    fn all(records: &Records) -> io::Result<Vec<Self>> {
        for it in log::fresh_entries(&records.directory)?.iter().filter(|it| it.name().len() == 2) {
            disk::unless_absent(Status::fresh(&it.path))?;
        }
        records.all(&[KIND])
    }

    fn store(&self, records: &Records) -> io::Result<()> {
        records.create(&self.key(), self)?;
        disk::sync(&records.shard(&self.key())).and_then(|()| disk::sync(&records.directory))
    }
}

/// For the rollback to `epoch` that begins `incarnation`.
pub(crate) fn list(
    journal: &Journal,
    (incarnation, epoch): (Incarnation, Epoch),
    files: Vec<ReadBack>,
) -> io::Result<()> {
    let list = List { epoch, block: None, files };
    if list.files.is_empty() { Ok(()) } else { list.store(&journal.rollback_records(incarnation)) }
}

/// What the last completed rollback, or a snapshot since, has listed for `epoch`. The files have their present identities.
pub(crate) fn listed_for(journal: &Journal, epoch: Epoch) -> io::Result<Vec<ReadBack>> {
    let mut all = BTreeMap::<_, ReadBack>::new();
    let (lists, successor) =
        (List::all(&journal.rollback_records(log::last_restored(journal)?))?, journal.successors()?);
    for it in lists.into_iter().filter(|it| it.epoch == epoch).flat_map(|it| it.files) {
        let file = successor(it.file);
        let known = all.entry((file, it.path.clone())).or_insert(ReadBack { file, ..it.clone() });
        known.start_bytes = known.start_bytes.min(it.start_bytes);
    }
    Ok(all.into_values().collect())
}

/// For a disk that gets other files after its rollback.
pub fn forget_read_back(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let records = journal.rollback_records(incarnation);
    List::all(&records)?.iter().try_for_each(|it| records.remove(&it.key()).map(drop))
}

/// The regular file at `path`, its size, and whether it lies on a file server.
pub(crate) fn look_at(path: &Path) -> Option<(FileId, u64, bool)> {
    let inode = Inode::open(path).ok().flatten().filter(|it| it.glance.is_regular())?;
    Some((inode.id, inode.status().ok()?.size_bytes(), inode.file_system.is_remote()))
}

/// The files whose receipts may not have reached the file server, since another machine than that of `block` writes them.
fn written_elsewhere(epochs: &[Records], block: Block) -> io::Result<BTreeSet<(FileId, Block)>> {
    let mut files = BTreeSet::new();
    for records in epochs {
        for entry in log::fresh_entries(&records.directory)? {
            let other = entry.name().strip_prefix("notes.").and_then(|it| it.parse().ok()).map(Block);
            let Some(other) = other.filter(|it| *it != block) else { continue };
            disk::unless_absent(Status::fresh(&entry.path))?;
            let notes = records.notes(Some(other))?.into_iter().flat_map(|it| it.1);
            files.extend(
                notes.filter_map(|it| if let Note::Session(it) = it { Some((it.file, other)) } else { None }),
            );
        }
    }
    Ok(files)
}

/// Comes when all ranks have cut for `cut`, or else at the end of `block`, when the last of `all` does the work. Returns
/// the files that others have appended to.
pub fn find_appended(
    journal: &Journal,
    (incarnation, cut): (Incarnation, Option<Epoch>),
    (block, all): (Block, &dyn Fn() -> io::Result<BTreeSet<Block>>),
    (is_excluded, lease): (&dyn Fn(&Path) -> bool, Lease),
) -> io::Result<BTreeSet<PathBuf>> {
    let is_redoing = || io::Result::Ok(!journal.all_lost()?.is_empty() || Watch::has_any(journal)?);
    if !journal.stops_if_taken || incarnation <= Incarnation(1) {
        return Ok(BTreeSet::new());
    }
    let records = journal.rollback_records(incarnation);
    let mut lists = List::all(&records)?;
    if let Some(cut) = cut.filter(|_| !lists.is_empty())
        && journal.is_remote()?
    {
        log::sync(journal, incarnation, block, Epoch(0)..Epoch(u64::MAX))?;
        rustix::fs::ftruncate(disk::open_or_create(&sent_mark(&records, block))?, cut.0)?;
    }
    if lists.is_empty()
        || !is_redoing()?
        || (cut.is_none() && !super::made_again::is_last_to_end(journal, incarnation, (block, all))?)
    {
        return Ok(BTreeSet::new());
    }
    lists.sort_by_key(|it| (it.epoch, it.block == Some(block), it.block.is_none()));
    // Another block may have come first for this snapshot.
    lists.retain(|it| cut.is_none_or(|cut| it.epoch < cut));
    let trimmed_to = log::trimmed_to(journal, incarnation)?;
    let Some(before) = lists.pop().filter(|it| Some(it.epoch) >= trimmed_to) else {
        return Ok(BTreeSet::new());
    };
    let successor = journal.successors()?;
    let mut files = Vec::from_iter(before.files.iter().filter(|it| !is_excluded(&it.path)).cloned());
    files.iter_mut().for_each(|it| it.file = successor(it.file));
    let check = Check { journal, incarnation, from: before.epoch, until: None };
    let mut unsure = files.clone();
    let mut found = check.run(&mut files)?;
    if let Some(cut) = cut.filter(|_| !found.is_empty())
        && journal.is_remote()?
    {
        let mut others = written_elsewhere(&check.in_incarnation(journal.epochs_from(Epoch(0))?), block)?;
        others.retain(|it| found.contains_key(&it.0));
        for other in BTreeSet::from_iter(others.iter().map(|it| it.1)) {
            await_receipts(&sent_mark(&records, other), cut, lease)?;
        }
        let paths = BTreeSet::from_iter(others.iter().filter_map(|it| found.remove(&it.0)));
        unsure.retain(|it| paths.contains(&*it.path));
        files.retain(|it| !paths.contains(&*it.path));
        found.extend(Check { until: Some(cut), ..check }.run(&mut unsure)?);
        files.extend(unsure);
    }
    if let Some(epoch) = cut {
        List { epoch, block: Some(block), files }.store(&records)?;
        let floor = journal.floor()?;
        for old in lists.iter().filter(|it| it.block == Some(block) && it.epoch < floor) {
            records.remove(&old.key())?;
        }
    }
    Ok(found.into_values().collect())
}

/// Its size is the last snapshot for which `block` has sent all its receipts to the file server.
fn sent_mark(records: &Records, block: Block) -> PathBuf {
    records.directory.join(format!("sent.{}", block.0))
}

fn await_receipts(mark: &Path, cut: Epoch, lease: Lease) -> io::Result<()> {
    let start = Instant::now();
    let sent = || disk::unless_absent(Status::fresh(disk::parent(mark)).and_then(|_| Status::fresh(mark)));
    while sent()?.is_none_or(|it| it.size_bytes() < cut.0) {
        lease()?;
        if start.elapsed() > RECEIPTS_PATIENCE {
            return Err(io::Error::other("another machine has not sent its receipts to the file server"));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

struct Check<'a> {
    journal: &'a Journal,
    incarnation: Incarnation,
    from: Epoch,
    /// Only what was found before this epoch counts, since later receipts of other machines may be missing.
    until: Option<Epoch>,
}

impl Check<'_> {
    fn in_incarnation(&self, mut epochs: Vec<Records>) -> Vec<Records> {
        epochs.retain(|it| it.incarnation == self.incarnation);
        epochs
    }

    /// Brings `files` up to date.
    fn run(&self, files: &mut Vec<ReadBack>) -> io::Result<BTreeMap<FileId, PathBuf>> {
        let span = self.from..self.until.unwrap_or(Epoch(u64::MAX));
        let mut read = self.in_incarnation(self.journal.epochs_from(self.from)?);
        read.retain(|it| span.contains(&it.epoch));
        let read = self.journal.uses(&read)?;
        let mut paths = BTreeMap::<_, bool>::new();
        files.iter().for_each(|it| *paths.entry(it.path.clone()).or_default() |= it.is_written);
        let mut known = BTreeSet::from_iter(files.iter().map(|it| (it.file, it.path.clone())));
        let present = paths.keys().filter_map(|path| Some((look_at(path)?.0, path)));
        for (file, path) in present.chain(read.iter().map(|(file, it)| (*file, &it.path))) {
            if paths.contains_key(path) && known.insert((file, path.clone())) {
                files.push(ReadBack { path: path.clone(), file, start_bytes: UNKNOWN, is_written: false });
            }
        }
        let (mut found, mut gone) = (BTreeMap::new(), BTreeSet::new());
        // The job may be writing meanwhile. So a size counts only if receipts that were read after it leave it unexplained.
        let mut open = Vec::from_iter((0..files.len()).map(|index| (index, None::<(u64, BTreeSet<u64>)>)));
        while !open.is_empty() {
            let look = |it: &ReadBack| look_at(&it.path).filter(|now| now.0 == it.file);
            let looks = Vec::from_iter(open.iter().map(|it| look(&files[it.0])));
            let are_remote =
                open.iter().zip(&looks).map(|(it, now)| (files[it.0].file, now.is_none_or(|it| it.2)));
            let epochs = self.in_incarnation(log::epochs(self.journal)?);
            let all = Sizes::read(&are_remote.collect(), (&epochs, span.clone()), &Successors::default())?;
            for ((index, last), now) in std::mem::take(&mut open).into_iter().zip(looks) {
                let (it, now) = (&mut files[index], now.map(|it| it.1));
                let sizes = &all[&it.file];
                it.is_written |= sizes.is_written();
                gone.extend(now.is_none().then_some(index));
                if !it.is_written {
                    continue;
                }
                let mut foreign = sizes.foreign(it.start_bytes);
                let seen = read.get(&it.file).and_then(|it| it.sizes.last());
                foreign.extend(seen.filter(|seen| !sizes.explains_any(**seen, it.start_bytes)));
                // What lies beyond is left to the next check.
                let now = now.map(|now| self.until.map_or(now, |_| now.min(sizes.excess(it.start_bytes).1)));
                let is_too_long =
                    self.until.is_none() && now.is_some_and(|now| !sizes.explains_last(now, it.start_bytes));
                match last {
                    Some((count, then))
                        if !foreign.is_disjoint(&then) || (is_too_long && count == sizes.count) =>
                    {
                        let (start, from) = (it.start_bytes, self.from);
                        let grounds = format_args!(
                            "{start} bytes at snapshot {from}, {now:?} now, {seen:?} seen, unexplained {foreign:?}"
                        );
                        sizes.explain(&self.journal.rollback_records(self.incarnation), it.file, grounds);
                        found.insert(it.file, it.path.to_path_buf());
                        it.start_bytes = UNKNOWN;
                    }
                    // The job's next call has found that size, so `foreign` would have it.
                    last if foreign.is_empty() && (!is_too_long || last.is_some()) => {
                        it.start_bytes = match now {
                            Some(now) if !sizes.has_erasure() => now,
                            // The job may have shortened it since the cut.
                            Some(now) if sizes.is_written() => {
                                now.max(sizes.greatest_found()).max(it.start_bytes)
                            }
                            _ if sizes.is_written() => UNKNOWN,
                            _ => it.start_bytes,
                        };
                    }
                    _ => open.push((index, Some((sizes.count, foreign)))),
                }
            }
        }
        // One entry is enough for a path whose files have gone.
        let mut named = BTreeSet::from_iter(
            files.iter().enumerate().filter(|it| !gone.contains(&it.0)).map(|it| it.1.path.clone()),
        );
        let mut indices = 0..;
        files.retain(|it| {
            indices.next().is_some_and(|it| !gone.contains(&it)) || named.insert(it.path.clone())
        });
        Ok(found)
    }
}
