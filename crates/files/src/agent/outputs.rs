//! Lists the files that the job has written, and finds those that no rollback can touch any more.
//!
//! The undo journal forgets all that came before a commit. So at each snapshot a block appends an [`Entry`] to a list
//! in the journal, `disk/outputs.INCARNATION.BLOCK`. Each is stored as `length: u64 | checksum: u64 | entry`.

use super::disk::Disk;
use super::undo_log::{self, Journal, numbered, sync_path, unless_absent};
use crate::places::{Domain, HIDDEN_PREFIX, Layout, Places, Role};
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::identity::{RawPath, Status};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub cut: Epoch,
    /// The block has been restored from this cut, so what earlier incarnations have listed after it never happened.
    pub is_restore: bool,
    /// The files that it has written since the last entry, as they were when this one was made.
    pub written: BTreeMap<RawPath, Version>,
    /// What it had open at this cut, and at the following ones until there is another entry.
    pub open: BTreeSet<RawPath>,
}

type ByBlock = BTreeMap<Block, Vec<Entry>>;

/// A size, and a time of modification.
type Version = (u64, u64);

/// The regular files at `paths`, and below those of them that are among the directories in `whole`.
pub(super) fn versions<'a>(
    layout: &Layout,
    paths: impl Iterator<Item = &'a PathBuf>,
    whole: &BTreeSet<PathBuf>,
) -> BTreeMap<RawPath, Version> {
    let mut pending = Vec::from_iter(paths.map(|path| (path.clone(), whole.contains(path))));
    let mut found = BTreeMap::new();
    while let Some((path, is_whole)) = pending.pop() {
        let is_ours = path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(HIDDEN_PREFIX));
        // What cannot be looked at is not listed.
        match Status::at(&path).ok().filter(|_| !is_ours && !layout.excludes(&path)) {
            Some(status) if status.kind() == FileType::RegularFile => {
                found.insert((&path).into(), (status.size_bytes(), status.modified_ns()));
            }
            Some(status) if status.kind() == FileType::Directory && is_whole => {
                let inside = fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path());
                pending.extend(inside.filter(|it| !whole.contains(it)).map(|it| (it, true)));
            }
            _ => {}
        }
    }
    found
}

/// The entry is durable on return.
pub(super) fn append(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    entry: &Entry,
) -> io::Result<()> {
    let (directory, body) = (Disk::of(journal).path, postcard::to_stdvec(entry).map_err(io::Error::other)?);
    let flags = cutline_private::OFlags::WRONLY | cutline_private::OFlags::CREATE;
    let file = cutline_private::file(&directory.join(format!("outputs.{incarnation}.{block}")), flags)?;
    let frame = [&(body.len() as u64).to_le_bytes()[..], &xxh3_64(&body).to_le_bytes(), &body].concat();
    let end = file.metadata()?.len();
    if let Err(error) = file.write_all_at(&frame, end).and_then(|()| file.sync_data()) {
        return file.set_len(end).and(Err(error));
    }
    if end == 0 { sync_path(&directory) } else { Ok(()) }
}

/// Whether `block` has listed anything under `journal`.
pub(super) fn exist(journal: &Journal, block: Block) -> io::Result<bool> {
    let lists = numbered(&Disk::of(journal).path, "outputs")?;
    Ok(lists.iter().any(|(_, path)| path.extension().is_some_and(|it| *it == *block.to_string())))
}

/// The entries of each block, without those that a restore has undone, and the incarnations that they come from.
fn read(journal: &Journal) -> io::Result<(ByBlock, BTreeSet<Incarnation>)> {
    let (mut blocks, mut incarnations) = (ByBlock::new(), BTreeSet::new());
    for (incarnation, path) in numbered(&Disk::of(journal).path, "outputs")? {
        let Some(block) = path.extension().and_then(|it| it.to_str()?.parse().ok()) else { continue };
        let (entries, bytes) = (blocks.entry(Block(block)).or_default(), unless_absent(fs::read(&path))?);
        let mut rest = bytes.as_deref().unwrap_or_default();
        while let Some(entry) = take_entry(&mut rest) {
            entries.retain(|earlier| !entry.is_restore || earlier.cut <= entry.cut);
            entries.push(entry);
        }
        incarnations.insert(Incarnation(incarnation));
    }
    Ok((blocks, incarnations))
}

/// None at the end, and for an entry that is still being written.
fn take_entry(bytes: &mut &[u8]) -> Option<Entry> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    *bytes = rest;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}

/// The journals that keep such lists.
pub(super) fn journals(layout: &Layout) -> impl Iterator<Item = (Domain, Journal)> {
    let temporary = layout.directory(&Role::Temporary).map(|directory| directory.journal().directory);
    layout
        .journals()
        .filter(move |(domain, it)| *domain != Domain::Local && Some(&it.directory) != temporary.as_ref())
}

/// All files that `blocks` have written under `journal`, and that are still there.
pub(super) fn all(journal: &Journal, blocks: impl Fn(Block) -> bool) -> io::Result<BTreeSet<PathBuf>> {
    let entries = read(journal)?.0.into_iter().filter(|(block, _)| blocks(*block)).flat_map(|(_, it)| it);
    let paths: BTreeSet<_> = entries.flat_map(|entry| entry.written.into_keys()).collect();
    Ok(paths.iter().filter(|path| version_at(path).is_some()).map(|path| path.to_path_buf()).collect())
}

/// The job's output files that this machine can see, and that no restore of `oldest` or of a later snapshot would
/// change or open. `newest` is the newest commit, and `incarnation` the one that is running, or ran last.
pub fn settled_files(
    places: &Places,
    oldest: Epoch,
    newest: Epoch,
    incarnation: Incarnation,
) -> io::Result<BTreeSet<PathBuf>> {
    let (mut written, mut in_use) = (BTreeSet::new(), BTreeSet::new());
    for (domain, journal) in journals(&Layout::find(places)) {
        let (mut blocks, mut incarnations) = read(&journal)?;
        if domain.travels() {
            // Any other block has gone on elsewhere, and what it has left here is out of date.
            let held = Disk::of(&journal).held(newest)?;
            blocks.retain(|block, _| held.contains(block));
        }
        incarnations.insert(incarnation);
        for (block, entries) in blocks {
            let (before, after) = entries.split_at(entries.partition_point(|entry| entry.cut <= oldest));
            written.extend(before.iter().flat_map(|entry| entry.written.clone()));
            let open = before.last().into_iter().chain(after).flat_map(|entry| &entry.open);
            in_use
                .extend(open.chain(after.iter().flat_map(|it| it.written.keys())).map(|it| it.to_path_buf()));
            for incarnation in &incarnations {
                let changes = undo_log::changes(&journal, *incarnation, block, oldest..Epoch(u64::MAX))?;
                in_use.extend(
                    changes.names.into_iter().chain(changes.modified.into_iter().filter(|it| !it.is_dir())),
                );
            }
        }
    }
    // A file that is not as the job left it has been taken over by somebody else, or is being written again.
    let is_settled = |(path, version): &(RawPath, Version)| {
        !path.ancestors().any(|it| in_use.contains(it)) && version_at(path) == Some(*version)
    };
    Ok(written.into_iter().filter(is_settled).map(|(path, _)| path.to_path_buf()).collect())
}

fn version_at(path: &Path) -> Option<Version> {
    let status = Status::at(path).ok().filter(|status| status.kind() == FileType::RegularFile)?;
    Some((status.size_bytes(), status.modified_ns()))
}
