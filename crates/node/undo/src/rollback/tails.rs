//! Copies out whatever a rollback would destroy and no receipt proves to be the job's.
//!
//! Those bytes are somebody else's, or they are the job's own and have no receipt: it has stored them through a mapping,
//! or the receipt was lost with a machine's cache. So they cannot stay in the file. Zeros are taken for holes.

mod alone;
mod tripwire;

use super::contents;
use super::files::open_regardless;
use super::names::{Names, is_temporary};
use super::ownership::Ownership;
use super::seen::{STEP_BYTES, Seen};
use super::verdict::Verdict;
use crate::RollbackError;
use crate::bytes::ranges;
use crate::disk::{self, read_or_zeros};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::parallel::{self, lock};
use crate::past::Past;
use crate::receipts::checksum::shares;
use crate::receipts::{Account, Bytes, log};
use crate::seals;
use crate::tree::{Occupant, Tree};
use crate::unproved::Copier;
pub(super) use alone::set_lease;
use alone::{Alone, Patience};
use rangemap::RangeSet;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tripwire::Tripwire;
pub(super) use tripwire::count_lines;

/// Unproved bytes that lie closer together than this go into one copy, with what is between them.
const GAP_BYTES: u64 = 64 << 10;
/// How often the rollback waits for the disk to catch up with somebody who is still appending.
const SYNCED_ROUNDS: usize = 4;

/// The files that the rollback may shorten or delete. A colleague may be writing still, and several syncs pass before the
/// rollback comes to the file.
pub(super) struct Tails {
    pub copier: Copier,
    files: BTreeMap<FileId, Examined>,
    patience: Patience,
}

struct Examined {
    path: PathBuf,
    /// The identity under which its records are found.
    id: FileId,
    account: Account,
    is_log: bool,
    /// It may be a log, and this kernel sees all who open it.
    needs_lease: bool,
    /// The bytes that the rollback may change, and the size up to which it puts saved ones back.
    destroyed: RangeSet<u64>,
    restored_bytes: u64,
    /// Its size when it was looked at.
    end: u64,
    seen: Mutex<Seen>,
    is_edited: AtomicBool,
}

impl Examined {
    /// Fails for another user's file that the job may write to and not read.
    fn open(&self, inode: &Inode) -> io::Result<File> {
        open_regardless(inode).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => io::Error::other(RollbackError::Unreadable(self.path.clone())),
            _ => error,
        })
    }

    /// With the saved bytes laid over it, `base` is what the file was at the cut. None for the file itself.
    fn copy_unproved(
        &self,
        (file, base): (&File, Option<&File>),
        past: &Past,
        copier: &Copier,
    ) -> io::Result<()> {
        let (mut saved, seen) = (contents::Saved::of(past, self.id), lock(&self.seen));
        let read = |buffer: &mut [u8], offset| seen.read(file, buffer, offset);
        let at_cut = Bytes::new(self.restored_bytes, |offset, buffer| {
            match base {
                Some(base) => read_or_zeros(base, buffer, offset)?,
                None => read(buffer, offset)?,
            }
            match saved.lay_over(offset, buffer) {
                // Bytes that no rollback needs may not have been synced. Those that this one needs, it has checked.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => buffer.fill(0),
                other => other?,
            }
            Ok(())
        });
        let destroyed = &self.destroyed & &seen.data();
        let now = Bytes::new(self.end, |offset, buffer| read(buffer, offset));
        let parts = unproved(&self.account, destroyed, now, at_cut)?;
        match self.is_log {
            true => copier.copy((&self.path, &read), &Vec::from_iter(parts), true),
            false => {
                joined(&parts).into_iter().try_for_each(|it| copier.copy((&self.path, &read), &[it], false))
            }
        }
    }
}

impl Tails {
    /// Calls `hide`, which takes the name `path` from a file, and keeps what has been written to it since [`keep`].
    pub(super) fn keep_edits_around<T>(
        tails: Option<&Self>,
        file: (FileId, &Path),
        hide: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(mut rest) = Rest::open(tails, file)? else { return hide() };
        let whole = 0..rest.end;
        rest.keep_edits(&whole, false).and_then(|()| rest.catch_up())?;
        let hidden = hide()?;
        rest.keep_edits(&whole, false).and_then(|()| rest.copy_more()).and_then(|_| rest.copier.sync())?;
        Ok(hidden)
    }

    /// Whether other lines have been found in the place of those that a log had. No append does that.
    pub(super) fn has_other_lines(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|it| it.is_log && it.is_edited.load(Relaxed))
    }

    /// Copies all of a file that has been at `path`, unless [`keep`] has seen it.
    pub(super) fn keep_unexamined(&self, inode: &Inode, path: &Path) -> io::Result<()> {
        let now = inode.status()?;
        if self.files.contains_key(&inode.id) || !now.is_regular() || now.size_bytes() == 0 {
            return Ok(());
        }
        let (file, whole) = (open_regardless(inode)?, 0..now.size_bytes());
        let read = |buffer: &mut [u8], offset| read_or_zeros(&file, buffer, offset);
        self.copier.copy((path, &read), &[whole], true).and_then(|()| self.copier.sync())
    }

    /// Keeps what has been written since [`keep`], and calls `rewrite`, which puts the new lines of `log` back. Their copies stay only if that is interrupted.
    /// It returns the size that it has left, and how many writes it has made or found.
    pub(super) fn keep_rest_during(
        tails: Option<&Self>,
        file: (FileId, &Path),
        log: &File,
        rewrite: impl FnOnce() -> io::Result<(u64, usize)>,
    ) -> io::Result<()> {
        let Some(mut rest) = Rest::open(tails, file)? else { return rewrite().and_then(|_| log.sync_all()) };
        rest.keep_edits(&(0..rest.end), true)?;
        let earlier = lock(&rest.copier.made).clone();
        let alone = rest.catch_up_alone(log)?;
        let wire = rest.set_tripwire(&alone);
        let (size_bytes, writes) = rewrite()?;
        drop(alone);
        let checked = wire.map_or(Ok(()), |it| it.check(&rest.log, size_bytes, writes));
        log.sync_all().and(checked).and_then(|()| rest.copier.remove_all_but(earlier))
    }

    /// Comes before the first `len_bytes` of a file are copied to its successor, which will lack any later edit.
    pub(super) fn watch(tails: Option<&Self>, (id, file): (FileId, &File), len_bytes: u64) -> io::Result<()> {
        let examined = tails.and_then(|it| it.files.get(&id));
        examined.map_or(Ok(()), |it| lock(&it.seen).watch(file, &ranges(0..len_bytes)))
    }

    /// Comes after that.
    pub(super) fn check_copy(
        tails: Option<&Self>,
        (id, file): (FileId, &File),
        copy: &File,
    ) -> io::Result<()> {
        tails.and_then(|it| it.files.get(&id)).map_or(Ok(()), |it| lock(&it.seen).check_copy(file, copy))
    }

    /// Reads bytes that are to outlast the rollback.
    pub(super) fn read(
        tails: Option<&Self>,
        (id, file): (FileId, &File),
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<()> {
        match tails.and_then(|it| it.files.get(&id)) {
            Some(examined) => lock(&examined.seen).read(file, buffer, offset),
            None => read_or_zeros(file, buffer, offset),
        }
    }
}

/// A file that others may be writing to, and how far it has been looked at.
pub(super) struct Rest<'a> {
    copier: &'a Copier,
    file: &'a Examined,
    patience: &'a Patience,
    log: File,
    end: u64,
}

impl<'a> Rest<'a> {
    pub(super) fn open(tails: Option<&'a Tails>, (id, path): (FileId, &Path)) -> io::Result<Option<Self>> {
        let Some((tails, file)) = tails.and_then(|it| Some((it, it.files.get(&id)?))) else {
            return Ok(None);
        };
        let log = match disk::open_unseen(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let inode =
                    Inode::new(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)?;
                let status = inode.status()?;
                // It loses only a name, or has nothing to lose.
                if file.destroyed.is_empty() && status.size_bytes() <= file.end {
                    return Ok(None);
                }
                file.open(&inode)?
            }
            log => log?,
        };
        Ok(Some(Self { copier: &tails.copier, patience: &tails.patience, file, log, end: file.end }))
    }

    /// Comes right before `range` is destroyed.
    pub(super) fn keep_edits(&self, range: &Range<u64>, is_destroyed: bool) -> io::Result<()> {
        lock(&self.file.seen).keep_edits(&self.log, (range, is_destroyed), |seen, parts| {
            self.file.is_edited.store(true, Relaxed);
            let read = |buffer: &mut [u8], offset| seen.read(&self.log, buffer, offset);
            let copy =
                |it: &Range<u64>| self.copier.copy((&self.file.path, &read), std::slice::from_ref(it), false);
            parts.iter().try_for_each(copy).and_then(|()| self.copier.sync())
        })
    }

    /// Shortens `target`, which is this file. It goes step by step, so that each byte is looked at just before it goes.
    /// A log is cut at once, since each cut can meet an append.
    pub(super) fn shorten(&mut self, target: &File, size_bytes: u64) -> io::Result<()> {
        let mut data = match self.file.is_log {
            true => RangeSet::new(),
            false => &lock(&self.file.seen).watched & &disk::data_ranges(&self.log, self.end)?,
        };
        loop {
            let cut = size_bytes.max(data.last().map_or(0, |it| (it.end - 1) / STEP_BYTES * STEP_BYTES));
            data.remove(cut..u64::MAX);
            let alone = self.catch_up_alone(target)?;
            self.keep_edits(&(cut..self.end.max(cut)), true)?;
            let (wire, end) = (self.set_tripwire(&alone), self.end);
            self.copy_more()?;
            target.set_len(cut)?;
            drop(alone);
            // Each byte that has just been copied may have had a write of its own.
            let checked = wire.map_or(Ok(()), |it| it.check(&self.log, cut, 1 + (self.end - end) as usize));
            checked.or_else(|error| self.copier.sync().and(Err(error)))?;
            self.end = cut;
            if cut == size_bytes {
                return self.copier.sync();
            }
        }
    }

    /// Catches up, and then keeps out whoever would open the file. `target` is the caller's only descriptor for it.
    fn catch_up_alone(&mut self, target: &File) -> io::Result<Option<Alone>> {
        self.catch_up()?;
        if !self.file.needs_lease {
            return Ok(None);
        }
        self.log = target.try_clone().inspect(|it| _ = disk::hide_reads(it))?;
        let alone = Alone::with(target, self.patience);
        self.catch_up().map(|()| alone)
    }

    fn set_tripwire(&self, alone: &Option<Alone>) -> Option<Tripwire<'a>> {
        let is_due = alone.is_none() && (self.file.is_log || self.file.needs_lease);
        is_due.then(|| Tripwire::set(&self.log, &self.file.path)).flatten()
    }

    /// False if the file has not grown.
    fn copy_more(&mut self) -> io::Result<bool> {
        let size_bytes = Status::of(&self.log)?.size_bytes();
        if size_bytes <= self.end {
            return Ok(false);
        }
        let more = std::mem::replace(&mut self.end, size_bytes)..size_bytes;
        let read = |buffer: &mut [u8], offset| read_or_zeros(&self.log, buffer, offset);
        self.copier.copy((&self.file.path, &read), &[more], true).map(|()| true)
    }

    /// A busy colleague adds a line during every sync. So the last few are only copied, and the caller syncs them.
    fn catch_up(&mut self) -> io::Result<()> {
        for round in 0..2 * SYNCED_ROUNDS {
            if !self.copy_more()? {
                break;
            } else if round < SYNCED_ROUNDS {
                self.copier.sync()?;
            }
        }
        Ok(())
    }
}

/// Comes before the rollback changes any file.
pub(super) fn keep(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    verdicts: &BTreeMap<FileId, Verdict>,
) -> io::Result<Option<Tails>> {
    let Some(copier) = Copier::of(journal) else { return Ok(None) };
    let (mut tails, past) =
        (Tails { copier, files: BTreeMap::new(), patience: Patience::default() }, &names.past);
    // An interrupted attempt may have built a file's successor, under which its records are then found.
    let latest = |id| past.successors.of(id, past.epochs[0].incarnation);
    let verdict = |id| verdicts.get(&id).unwrap_or(&Verdict::Own);
    let files = names.tree.occupants.iter().filter(|(name, it)| {
        // Or it has left one half built.
        let is_draft = is_temporary(name) && past.original(latest(it.id)).is_none();
        it.status.is_regular() && *verdict(it.id) != Verdict::Foreign && !is_draft
    });
    let mut accounts = BTreeMap::from_iter(files.clone().map(|(_, it)| (latest(it.id), Account::default())));
    // Also the committed ones, since a write that straddles the cut is undone.
    log::read_into(&mut accounts, &log::epochs(journal)?, &past.successors)?;
    let replaced =
        Vec::from_iter(files.clone().filter_map(|(_, it)| Some(latest(it.id)).filter(|new| *new != it.id)));
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    files.for_each(|(name, it)| paths.entry(it.id).or_default().push((names.tree.path_of(name), *it)));
    let accounts = Mutex::new(accounts);
    let examine = |(path, it): (PathBuf, Occupant)| {
        let id = latest(it.id);
        (names.permit)().map_err(io::Error::other)?;
        let Some(inode) = Inode::open(&path)?.filter(|now| now.id == it.id) else { return Ok(None) };
        let original = past.original(id).filter(|_| !ownership.is_created(id));
        let (size_at_cut, now) = (original.map_or(0, |it| it.attributes.size_bytes), inode.status()?);
        let mut file = Examined {
            path,
            id,
            // A successor has nothing of the lost work's.
            account: lock(&accounts)
                .get_mut(&id)
                .filter(|_| it.id != id || !replaced.contains(&id))
                .map(std::mem::take)
                .unwrap_or_default(),
            is_log: ownership.is_log(id),
            needs_lease: !inode.file_system.is_remote()
                && (ownership.is_log(id) || !ownership.was_changed(id)),
            destroyed: ranges(size_at_cut..now.size_bytes()),
            restored_bytes: size_at_cut,
            end: now.size_bytes().max(size_at_cut),
            seen: Mutex::default(),
            is_edited: false.into(),
        };
        if let Verdict::Shared { theirs, doubtful, judged } = verdict(it.id) {
            let saved = super::files::theirs_path(past, id);
            if saved.with_added_extension("done").exists() {
                return Ok(None);
            }
            file = Examined { destroyed: ranges(judged.clone()), restored_bytes: 0, end: judged.end, ..file };
            // An interrupted attempt may have cut the log back, and other lines may be at those offsets now.
            if !saved.exists() {
                let staying = theirs.iter().chain(doubtful.iter().filter(|_| original.is_some()));
                staying.filter(|it| !it.is_empty()).for_each(|it| file.destroyed.remove(it.clone()));
            }
        }
        file.destroyed.extend(past.extents.get(&id).into_iter().flatten().map(|(_, it)| it.range.clone()));
        if !file.destroyed.is_empty() {
            let opened = file.open(&inode).inspect(|it| _ = disk::hide_reads(it))?;
            // First, so that whatever comes later than the judgement differs from what has been seen.
            let rewritten =
                if let Verdict::Shared { judged, .. } = verdict(it.id) { judged.clone() } else { 0..0 };
            lock(&file.seen).watch(&opened, &(&file.destroyed | &ranges(rewritten)))?;
            let copy = |copier: &Copier| file.copy_unproved((&opened, None), past, copier);
            // A power cut takes the receipts of every file that was being written.
            let has_lost_power = ownership.power_cut_ns_of(&file.path, now)?.is_some();
            match has_lost_power && seals::has_lasted_unbroken(journal, &inode, past.epochs[0].epoch)? {
                true => tails.copier.quietly(copy)?,
                false => copy(&tails.copier)?,
            }
        }
        io::Result::Ok(Some((it.id, file)))
    };
    let under_any_name =
        |all: &Vec<_>| all.iter().cloned().find_map(|it| examine(it).transpose()).transpose();
    let examined = parallel::change(&Vec::from_iter(paths.into_values()), under_any_name)?;
    tails.files.extend(examined.into_iter().flatten());
    tails.copier.sync().map(|()| Some(tails))
}

/// Likewise for a file that an interrupted attempt has taken from `path`, and may not have looked at since.
pub(super) fn keep_from_hidden(
    journal: &Journal,
    (past, tree, ownership): (&Past, &Tree, &Ownership),
    inode: Inode,
    path: PathBuf,
) -> io::Result<()> {
    let (id, now) = (past.successors.of(inode.id, past.epochs[0].incarnation), inode.status()?);
    let Some(copier) = Copier::of(journal).filter(|_| now.is_regular()) else { return Ok(()) };
    let mut accounts = BTreeMap::from([(id, Account::default())]);
    log::read_into(&mut accounts, &log::epochs(journal)?, &past.successors)?;
    let size_at_cut =
        past.original(id).filter(|_| !ownership.is_created(id)).map_or(0, |it| it.attributes.size_bytes);
    // Its successor lacks any edit that has come since it was built.
    let successor = tree.occupants.iter().find(|(_, it)| it.id == id && id != inode.id);
    let base =
        successor.map(|(name, _)| open_regardless(&Inode::expect(&tree.path_of(name), id)?)).transpose()?;
    let mut file = Examined {
        path,
        id,
        account: accounts.remove(&id).unwrap_or_default(),
        is_log: ownership.is_log(id),
        needs_lease: false,
        destroyed: ranges(if id == inode.id { size_at_cut } else { 0 }..now.size_bytes()),
        restored_bytes: if id == inode.id || base.is_some() { size_at_cut } else { 0 },
        end: now.size_bytes().max(size_at_cut),
        seen: Mutex::default(),
        is_edited: false.into(),
    };
    file.destroyed.extend(past.extents.get(&id).into_iter().flatten().map(|(_, it)| it.range.clone()));
    if file.destroyed.is_empty() {
        return Ok(());
    }
    let opened = file.open(&inode).inspect(|it| _ = disk::hide_reads(it))?;
    lock(&file.seen).watch(&opened, &file.destroyed)?;
    file.copy_unproved((&opened, base.as_ref()), past, &copier).and_then(|()| copier.sync())
}

/// The parts of `destroyed` that are not proved to be the job's, are not what they were at the cut, and are not all zeros.
fn unproved(
    account: &Account,
    destroyed: RangeSet<u64>,
    mut now: Bytes,
    mut at_cut: Bytes,
) -> io::Result<RangeSet<u64>> {
    /// Comparing so many bytes at once is as quick as comparing one.
    const CHUNK_BYTES: usize = 64;
    let (mut parts, mut cells, mut left) = (RangeSet::new(), destroyed.iter().flat_map(shares), Vec::new());
    loop {
        let Some(share) = left.pop() else {
            // One cell at a time, since all that is proved would take memory for each write that does not touch another.
            let Some(cell) = cells.next() else { return Ok(parts) };
            left.extend(account.proved(&ranges(cell.clone()), &mut now, &mut at_cut)?.gaps(&cell));
            continue;
        };
        let is_added = share.end > at_cut.size_bytes;
        let (present, old) = (now.cell(share.start)?.bytes(&share), at_cut.cell(share.start)?.bytes(&share));
        let differs = |at: &usize| present[*at] != old[*at];
        if present != old && present.iter().any(|it| *it != 0) {
            let chunks = || present.chunks(CHUNK_BYTES).zip(old.chunks(CHUNK_BYTES));
            let from = chunks().position(|(one, other)| one != other).unwrap_or(0) * CHUNK_BYTES;
            let to = (chunks().rposition(|(one, other)| one != other).unwrap_or(0) + 1) * CHUNK_BYTES;
            let first = share.start + (from..old.len()).find(differs).unwrap_or(0) as u64;
            let last = share.start + (0..old.len().min(to)).rfind(differs).unwrap_or(0) as u64;
            // Zeros next to other new bytes are data too.
            parts.insert(if is_added {
                first.min(at_cut.size_bytes.max(share.start))..share.end
            } else {
                first..last + 1
            });
        }
    }
}

fn joined(parts: &RangeSet<u64>) -> Vec<Range<u64>> {
    let mut joined = Vec::<Range<u64>>::new();
    for part in parts.iter().cloned() {
        match joined.last_mut().filter(|last| part.start - last.end < GAP_BYTES) {
            Some(last) => last.end = part.end,
            None => joined.push(part),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::receipts::Rule;

    /// B3221. These are the steps of a rollback that go through all of a file's receipts.
    #[test]
    fn writes_that_do_not_touch_each_other_are_judged_without_memory_for_each() {
        const WRITES: u64 = 200_000;
        let account = Account::of_scattered_writes(WRITES);
        let (all, zeros) = (ranges(0..2 * WRITES), || Bytes::new(0, |_, _| Ok(())));
        // Every other byte is the job's, and the last is somebody else's.
        let now = || {
            Bytes::new(2 * WRITES, |offset, buffer| {
                (offset..)
                    .zip(buffer)
                    .for_each(|(at, it)| *it = u8::from(at % 2 == 0 || at == 2 * WRITES - 1));
                Ok(())
            })
        };
        let last = ranges(2 * WRITES - 1..2 * WRITES);
        let taken_bytes = cutline_fuzz::peak_bytes(|| {
            assert_eq!(unproved(&account, all.clone(), now(), zeros()).unwrap(), last);
            assert_eq!(account.unwritten_news(all.clone(), (&mut now(), &mut zeros())).unwrap(), last);
            assert!(account.is_contradicted(Rule::OnlyTheJobs(&all), &mut now()).unwrap());
        });
        assert!(taken_bytes < 2 << 20, "{taken_bytes} bytes");
    }
}
