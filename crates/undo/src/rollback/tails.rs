//! Keeps a copy of what a rollback takes out of a file without being sure that it is the job's.
//!
//! Somebody may write into a file while the job has it open. The notes say where and until when the job has written,
//! and whatever else has changed is kept. But a power cut, or a lost client of a file server, takes the last notes with
//! it, and then the job's own last bytes look just the same. So they cannot stay in the file or beside it. The same goes
//! for a log whose verdict dates from an earlier attempt at the rollback.

use super::logs;
use super::names::Names;
use super::ownership::Ownership;
use crate::bytes::{ranges, take_from};
use crate::disk::{self, make_directory, open_or_create, read_or_zeros, write_all_at};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::past::Past;
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// Of each file, so that a loss in the middle of a large output does not fill a disk. The last bytes are kept.
const KEPT_BYTES_MAX: u64 = 16 << 20;
/// Of all files that are no logs, in one rollback. Each piece waits for the disk.
const PIECES_MAX: usize = 64;
const PIECES_BYTES_MAX: u64 = 128 << 20;
/// Doubtful bytes that lie closer together than this go into one piece, with what is between them.
const GAP_BYTES: u64 = 64 << 10;

/// The files that may be logs, each with the name of its copies and the size up to which it has been looked at. A colleague
/// may be appending still, and several syncs pass before the rollback comes to the file.
pub(super) struct Tails {
    journal: Journal,
    ends: BTreeMap<FileId, (String, u64)>,
}

impl Tails {
    /// Calls `destroy`, which shortens or deletes the file at `path`, and keeps what has been appended to it since [`keep`].
    pub(super) fn keep_rest(
        tails: Option<&Self>,
        (file, path): (FileId, &Path),
        destroy: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let Some((tails, (stem, end))) = tails.and_then(|it| Some((it, it.ends.get(&file)?))) else {
            return destroy();
        };
        let (mut rest, has_grown) = (Vec::new(), path.metadata().is_ok_and(|it| it.len() > *end));
        if has_grown && let Ok(mut log) = disk::open_unseen(path) {
            log.seek(SeekFrom::Start(*end))?;
            log.take(KEPT_BYTES_MAX).read_to_end(&mut rest)?;
        }
        // The copy comes second, or more lines would come while it is synced.
        destroy().and(write(&tails.journal, &format!("{stem}.at-{end}"), &rest))
    }
}

/// Comes before the rollback changes any file. `is_own` says which files it will simply roll back.
pub(super) fn keep(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    is_own: impl Fn(FileId) -> bool,
    is_repeated: bool,
) -> io::Result<Tails> {
    let mut ends = BTreeMap::new();
    let (mut seen, mut pieces_left, mut bytes_left) = (BTreeSet::new(), PIECES_MAX, PIECES_BYTES_MAX);
    for (name, it) in names.tree.occupants.iter().filter(|(_, it)| it.status.is_regular() && is_own(it.id)) {
        let (is_log, lacks_notes) = (ownership.is_log(it.id), ownership.is_near_power_cut(it.status));
        let has_later_write = !is_repeated
            && (ownership.has_later_write(it.id, it.status) || ownership.has_hidden_write(it.id));
        let unwritten = ownership.unwritten(it.id, it.status.size_bytes());
        let is_unsure = match is_log {
            true => is_repeated || lacks_notes || ownership.may_lack_runs(it.id),
            false if pieces_left == 0 || !(lacks_notes || ownership.was_changed(it.id)) => false,
            false => has_later_write || !unwritten.is_empty(),
        };
        let original = names.past.original(it.id).filter(|_| !ownership.is_created(it.id));
        let size_at_cut = original.map_or(0, |it| it.attributes.size_bytes);
        let stem = String::from_iter(name.name.to_string_lossy().chars().take(50));
        if is_log || lacks_notes {
            ends.insert(it.id, (stem.clone(), it.status.size_bytes().max(size_at_cut)));
        }
        if !is_unsure || !seen.insert(it.id) {
            continue;
        }
        let Some(inode) = Inode::open(&names.tree.path_of(name))?.filter(|now| now.id == it.id) else {
            continue;
        };
        let file = match disk::open_unseen(&inode.magic_link()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
            opened => opened?,
        };
        let added = size_at_cut..inode.status()?.size_bytes();
        if is_log {
            let tail =
                last_bytes(&file, logs::unexplained(&file, ownership.runs(it.id), added)?, KEPT_BYTES_MAX)?;
            write(journal, &stem, &Vec::from_iter(tail.into_iter().flat_map(|(_, bytes)| bytes)))?;
            continue;
        }
        // A file server sets the time by its own clock, and only when the bytes reach it.
        let is_all_doubtful = has_later_write && !inode.file_system.is_remote();
        let doubtful = if is_all_doubtful { ranges(0..added.end) } else { unwritten };
        let undone = undone(&names.past, (it.id, &file), doubtful, added)?;
        let pieces = last_bytes(&file, joined(&undone), KEPT_BYTES_MAX.min(bytes_left))?;
        for (start, bytes) in pieces.into_iter().rev().take(pieces_left) {
            // Holes read as zeros, and what lies between two doubtful parts is the job's.
            let end = start + bytes.len() as u64;
            let within = |it: &Range<u64>| {
                &bytes[(it.start.max(start) - start) as usize..(it.end.min(end) - start) as usize]
            };
            if undone.overlapping(start..end).flat_map(within).any(|byte| *byte != 0) {
                write(journal, &format!("{stem}.at-{start}"), &bytes)?;
                (pieces_left, bytes_left) = (pieces_left - 1, bytes_left - bytes.len() as u64);
            }
        }
    }
    Ok(Tails { journal: journal.clone(), ends })
}

/// The parts of `doubtful` that the rollback would destroy: what has been `added`, and what differs from the saved bytes.
fn undone(
    past: &Past,
    (id, file): (FileId, &File),
    mut doubtful: RangeSet<u64>,
    added: Range<u64>,
) -> io::Result<RangeSet<u64>> {
    let mut undone = doubtful.clone();
    ranges(0..added.start).into_iter().for_each(|old| undone.remove(old));
    doubtful.remove(added.start..u64::MAX);
    let mut present = Vec::new();
    for (index, extent) in past.extents.get(&id).into_iter().flatten() {
        let compared = take_from((&past.epochs[*index], extent), &mut doubtful, |offset, old| {
            present.resize(old.len(), 0);
            read_or_zeros(file, &mut present, offset)?;
            if present != old {
                let differs = |at: &usize| present[*at] != old[*at];
                let ends = (0..old.len()).find(differs).zip((0..old.len()).rfind(differs));
                undone.extend(ends.map(|(first, last)| offset + first as u64..offset + last as u64 + 1));
            }
            Ok(())
        });
        match compared {
            // Bytes that no rollback needs may not have been synced. Those that this one needs, it checks by itself.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                undone.extend(doubtful.intersection(&ranges(extent.range.clone())));
                doubtful.remove(extent.range.clone());
            }
            other => other?,
        }
    }
    Ok(undone)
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

/// The last `bytes_max` of what is in `parts`, in order, each with its offset.
fn last_bytes(file: &File, parts: Vec<Range<u64>>, mut bytes_max: u64) -> io::Result<Vec<(u64, Vec<u8>)>> {
    let mut pieces = Vec::new();
    for part in parts.into_iter().rev() {
        let len_bytes = (part.end - part.start).min(bytes_max);
        let (start, mut bytes) = (part.end - len_bytes, vec![0; len_bytes as usize]);
        read_or_zeros(file, &mut bytes, start)?;
        pieces.push((start, bytes));
        bytes_max -= len_bytes;
    }
    pieces.reverse();
    Ok(pieces)
}

fn write(journal: &Journal, stem: &str, bytes: &[u8]) -> io::Result<()> {
    if bytes.is_empty() {
        return Ok(());
    }
    let directory = journal.doubtful_directory();
    // Named after its bytes, so that another attempt makes no second copy.
    let kept = directory.join(format!("{stem}.{:016x}", xxh3_64(bytes)));
    let written = make_directory(&directory)
        .and_then(|()| write_all_at(open_or_create(&kept)?, bytes, 0))
        .and_then(|()| [&kept, &directory, &journal.directory].into_iter().try_for_each(|it| disk::sync(it)));
    match written {
        // Only the rollback would make room.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT)) => Ok(()),
        written => written,
    }
}
