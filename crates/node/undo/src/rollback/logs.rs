//! Logs that another cutline job appends to. Its rollbacks take its lines out, and so move ours from where our notes
//! have them.

use super::verdict::Verdict;
use crate::disk::read_or_zeros;
use crate::identity::FileId;
use crate::notes::{Digest, Run};
use crate::past::Past;
use crate::record::Key;
use rustix::fs::FlockOperation;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How far a run is followed towards the start of the log.
const SHIFT_BYTES_MAX: u64 = 16 << 20;

/// Two jobs often lose the same machine, and then their rollbacks take turns. The lock is on the directory, because
/// the log's own is for its users.
pub(super) fn take_turn(directories: BTreeSet<PathBuf>) -> Vec<File> {
    const DIRECTORIES_MAX: usize = 64;
    // The holder may be frozen.
    let deadline = Instant::now() + Duration::from_secs(10);
    let lock = |directory: &File| {
        while rustix::fs::flock(directory, FlockOperation::NonBlockingLockExclusive)
            == Err(rustix::io::Errno::AGAIN)
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    directories.iter().take(DIRECTORIES_MAX).filter_map(|it| File::open(it).ok()).inspect(lock).collect()
}

/// The verdict on a log whose runs are not all where they were written. None if their offsets can be trusted.
/// If the log `may_lack_bytes`, it is not known that all the runs have reached it.
pub(super) fn judge_by_contents(
    path: &Path,
    runs: &[&Run],
    (size_at_cut, size_bytes): (u64, u64),
    may_lack_bytes: bool,
) -> io::Result<Option<Verdict>> {
    let log = match crate::disk::open_unseen(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
        opened => opened?,
    };
    let noted_bytes = runs.iter().map(|it| it.len_bytes() + it.pending_bytes).sum::<u64>();
    let has_room_for_others = size_bytes > size_at_cut + noted_bytes;
    let mut theirs = crate::bytes::ranges(0..size_bytes);
    let (mut from, mut moved) = (size_at_cut.min(size_bytes), Vec::new());
    let mut take = |run: &Run, starts: Range<u64>| -> io::Result<bool> {
        let is_free = |start| theirs.gaps(&(start..start + run.len_bytes())).next().is_none();
        // A disk may have kept the log's new size without its bytes. An older line that is like them must stay.
        let is_blank = may_lack_bytes && starts.contains(&run.range.start) && has_zeros_for(&log, run)?;
        let found = if is_blank { Some(run.range.start) } else { last_match(&log, run, starts, is_free)? };
        if let Some(start) = found {
            theirs.remove(start..start + run.len_bytes());
            from = from.min(start);
        }
        Ok(found.is_some())
    };
    let runs = Vec::from_iter(runs.iter().filter(|it| !it.range.is_empty()));
    for run in &runs {
        if run.range.end > size_bytes || !take(run, run.range.start..run.range.start + 1)? {
            moved.push(run);
        }
    }
    if !moved.is_empty() && may_lack_bytes && !has_room_for_others {
        return Ok(None);
    }
    let mut lost = 0;
    for run in &moved {
        let end = run.range.start.min((size_bytes + 1).saturating_sub(run.len_bytes()));
        lost += usize::from(!take(run, end.saturating_sub(SHIFT_BYTES_MAX)..end)?);
    }
    // One that is not found stays in the log, unless all that is new there can be the job's.
    if runs.is_empty() || (lost > 0 && !has_room_for_others) {
        return Ok(None);
    } else if lost == runs.len() {
        return Ok(Some(Verdict::Foreign));
    }
    theirs.remove(0..from);
    let has_moved = !moved.is_empty() || from < size_at_cut;
    Ok(has_moved.then(|| Verdict::Shared {
        theirs: theirs.into_iter().collect(),
        doubtful: Vec::new(),
        judged: from..size_bytes,
    }))
}

/// Whether one of `runs` is nowhere in the log. Other jobs' rollbacks move them only towards its start.
pub(crate) fn lacks_a_run(log: &File, runs: &[&Run], size_bytes: u64) -> io::Result<bool> {
    let mut free = crate::bytes::ranges(0..size_bytes);
    let mut latest_first = runs.to_vec();
    latest_first.sort_by_key(|it| std::cmp::Reverse(it.range.start));
    for run in latest_first {
        let end = (run.range.start + 1).min((size_bytes + 1).saturating_sub(run.len_bytes()));
        let is_free = |start| free.gaps(&(start..start + run.len_bytes())).next().is_none();
        let Some(start) = last_match(log, run, 0..end, is_free)? else { return Ok(true) };
        free.remove(start..start + run.len_bytes());
    }
    Ok(false)
}

/// A rollback keeps this of each log that it has restored. Until the job's next line no note says that the file is a log,
/// and whoever appends to it would seem to have edited it.
pub(super) fn ends_key(file: FileId) -> Key {
    Key::of_file(file, "ends")
}

/// A hash of both ends of a file's first `size_bytes`.
pub(super) fn hash_ends(path: &Path, size_bytes: u64) -> io::Result<u64> {
    let (log, len_bytes) = (crate::disk::open_unseen(path)?, size_bytes.min(64 << 10));
    let mut bytes = vec![0; 2 * len_bytes as usize];
    let (head, tail) = bytes.split_at_mut(len_bytes as usize);
    read_or_zeros(&log, head, 0).and_then(|()| read_or_zeros(&log, tail, size_bytes - len_bytes))?;
    Ok(xxhash_rust::xxh3::xxh3_64(&bytes))
}

/// The size and that hash, if an earlier rollback has restored `file` as a log.
pub(super) fn ends(past: &Past, file: FileId) -> Option<(u64, u64)> {
    past.epochs.iter().find_map(|records| records.read(&ends_key(file)).ok()?)
}

/// The verdict on such a log, if somebody has only appended to it since.
pub(super) fn judge_by_ends(past: &Past, (file, path): (FileId, &Path), size_bytes: u64) -> Option<Verdict> {
    let size_at_cut = past.original(file)?.attributes.size_bytes;
    let (_, hash) = ends(past, file).filter(|(then, _)| *then == size_at_cut && *then < size_bytes)?;
    let judged = size_at_cut..size_bytes;
    (hash_ends(path, size_at_cut).ok()? == hash).then(|| Verdict::Shared {
        theirs: vec![judged.clone()],
        doubtful: Vec::new(),
        judged,
    })
}

/// Whether the part of the run that its digest covers ends in a zero, as it does if a disk has kept only its start.
fn has_zeros_for(log: &File, run: &Run) -> io::Result<bool> {
    let mut last = [0];
    read_or_zeros(log, &mut last, run.range.start + run.len_bytes().min(Digest::BYTES_MAX) - 1)?;
    Ok(last == [0])
}

/// The last of `starts` at which the log begins as the run did.
fn last_match(
    log: &File,
    run: &Run,
    starts: Range<u64>,
    is_free: impl Fn(u64) -> bool,
) -> io::Result<Option<u64>> {
    let (width, mut end, mut step) = (run.len_bytes().min(Digest::BYTES_MAX) as usize, starts.end, 4096);
    while end > starts.start {
        let first = end.saturating_sub(step).max(starts.start);
        let mut bytes = vec![0; (end - first) as usize + width - 1];
        read_or_zeros(log, &mut bytes, first)?;
        let mut candidates = (first..end).rev().zip(Digest::of_windows_backwards(&bytes, width));
        if let Some((start, _)) = candidates.find(|(start, it)| *it == run.digest && is_free(*start)) {
            return Ok(Some(start));
        }
        (end, step) = (first, (step * 2).min(SHIFT_BYTES_MAX));
    }
    Ok(None)
}
