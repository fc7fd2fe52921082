//! The job's files in the real `$TMPDIR` that a new command does not find as the snapshot has them.
//!
//! A script may have taken or converted such a file on purpose, or a reboot or a cleaner may have wiped it. That makes no
//! difference until the ranks use the name again, so the node is told these paths, and stops the run then.
//! Only an input that has been staged anew, over what the job had made of it, is known for what it is.

use super::chunks::Digest;
use super::disk::Disk;
use super::file_manager::FileManager;
use super::holes::Holes;
use super::manifest::{Item, Listing};
use super::originals::Originals;
use super::outputs;
use super::placing::present_at;
use super::saving::LAST_CUT;
use super::undo_log::{Journal, Shape, numbered, parent, sync_path, unless_absent};
use crate::places::{Directory, Domain, Places};
use crate::real_temporary::write_note;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::disk::open_unseen;
use cutline_undo::identity::{RawPath, Time, hash_path};
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Of the notes in the journal of shared files. Each holds a list of paths.
const STAYING: &str = "staying-temporary";
const DISTURBED: &str = "disturbed";
/// What a block has made in a `$TMPDIR` that stays, and that no list of outputs has: directories, links and pipes.
const MADE: &str = "made-temporary";
/// Every block lists these at each snapshot, so they lie apart from the notes that each block has. The second holds what
/// blocks had made when they ended. What a block had made at a cut lies beside its lists of outputs.
const STAYING_DIRECTORY: &str = "temporaries.0.0";
const LEFT_DIRECTORY: &str = "left-temporaries.0.0";
/// Likewise at each restore.
const DISTURBED_DIRECTORY: &str = "disturbed-temporaries.0.0";

/// Like [`write_note`], in a subdirectory of the disk's that may be new.
fn write_note_below(disk: &Disk, note: &Path, paths: &impl serde::Serialize) -> io::Result<()> {
    cutline_undo::disk::make_directory(parent(note))?;
    sync_path(&disk.path).and_then(|()| write_note(note, paths))
}

pub(super) fn read_note(note: &Path) -> io::Result<Vec<RawPath>> {
    let bytes = unless_absent(cutline_private::read_file(note))?;
    bytes.map_or(Ok(Vec::new()), |it| postcard::from_bytes(&it).map_err(io::Error::other))
}

fn read_notes(directory: &Path, kind: &str, number: u64) -> io::Result<Vec<RawPath>> {
    let notes = numbered(directory, kind)?.into_iter().filter(|it| it.0 == number);
    Ok(notes.map(|(_, note)| read_note(&note)).collect::<io::Result<Vec<_>>>()?.concat())
}

/// Each `$TMPDIR` that ranks have been told, and whose files are in no snapshot: it lies on a file server, the user has
/// called it shared, or it is a second program's.
pub(super) fn staying_temporaries(shared: &Journal) -> io::Result<Vec<RawPath>> {
    let disk = Disk::of(shared);
    disk.refresh().and_then(|()| read_notes(&disk.path.join(STAYING_DIRECTORY), STAYING, 0))
}

/// Notes which of those were there at the `cut`. `names` are the ones that the block has changed since its last.
pub(super) fn note_made(
    shared: &Journal,
    (incarnation, block, cut): (Incarnation, Block, Epoch),
    names: &BTreeSet<PathBuf>,
) -> io::Result<()> {
    let (staying, disk) = (staying_temporaries(shared)?, Disk::of(shared));
    if staying.is_empty() {
        return Ok(());
    }
    let is_inside = |path: &&PathBuf| staying.iter().any(|top| path.starts_with(&**top));
    let (mut pending, mut made) = (Vec::from_iter(names.iter().filter(is_inside).cloned()), BTreeSet::new());
    while let Some(path) = pending.pop() {
        // One that has gone may have been there at the cut, and is left in for the view to judge.
        let kind = path.symlink_metadata().ok().map(|it| it.file_type());
        if !kind.is_some_and(|it| it.is_file())
            && made.insert(RawPath::from(&path))
            && kind.is_some_and(|it| it.is_dir())
        {
            pending.extend(std::fs::read_dir(&path).into_iter().flatten().flatten().map(|it| it.path()));
        }
    }
    let (own, left) = (numbered(&disk.lists_of(block), MADE)?, disk.path.join(LEFT_DIRECTORY));
    // A block that has ended takes no more snapshots, so the others answer for what it has left.
    made.extend(read_notes(&left, MADE, LAST_CUT.0)?);
    own.iter().try_for_each(|(_, note)| read_note(note).map(|it| made.extend(it)))?;
    let mut view = cutline_undo::View::at(shared.clone(), incarnation, cut);
    made.retain(|it| matches!(view.identify(it), Ok(Some(_))));
    if !made.is_empty() {
        let directory = if cut == LAST_CUT { left } else { disk.lists_of(block) };
        write_note_below(&disk, &directory.join(format!("{MADE}.{cut}.{block}")), &made)?;
    }
    let floor = shared.floor()?;
    own.iter()
        .filter(|it| it.0 < floor.0)
        .try_for_each(|it| unless_absent(std::fs::remove_file(&it.1)).map(drop))
}

fn has_shape(path: &Path, shape: Shape) -> bool {
    present_at(path).is_some_and(|it| {
        (it.size_bytes(), Time::from_ns(it.modified_ns())) == (shape.size_bytes, shape.modified)
    })
}

fn digest_at(path: &Path) -> Option<Digest> {
    present_at(path).filter(|it| it.is_regular())?;
    open_unseen(path).and_then(Digest::of_file).ok()
}

/// Whether something is at `path` that has to be compared with the snapshot's file.
pub(super) fn may_differ(path: &Path, shape: Shape) -> bool {
    present_at(path).is_some() && !has_shape(path, shape)
}

/// Takes the bytes of the snapshot's file from `source`.
pub(super) fn differs(
    path: &Path,
    (shape, holes): (Shape, &Holes),
    mut source: impl Read,
) -> io::Result<bool> {
    Ok(Some(Digest::of(shape.size_bytes, holes, |_, chunk| source.read_exact(chunk))?) != digest_at(path))
}

/// The inputs that the job has changed or removed, and that have their first bytes again. A script that fills
/// `$TMPDIR` in every allocation does so also if the directory has outlasted the last one.
pub(super) fn staged_again(directory: &Directory, listing: &Listing) -> io::Result<BTreeSet<RawPath>> {
    let (originals, mut found) = (Originals::read(&Disk::of(&directory.journal()))?, BTreeSet::new());
    for (name, item) in &listing.items {
        let path = directory.path.join(&**name);
        if !matches!(item, Item::File(shape, _) if has_shape(&path, *shape))
            && let Some(now) = present_at(&path)
            && let Some(first) = originals.digest_if_of_size(name, now.size_bytes())?
            && Some(first) == digest_at(&path).or_else(|| Some(Digest::of_link(&path.read_link().ok()?)))
        {
            found.insert(name.clone());
        }
    }
    Ok(found)
}

impl FileManager {
    /// For ranks that start from the beginning. Restored ones go on using the same directory.
    pub(super) fn note_staying_temporary(&self) -> io::Result<()> {
        self.note_temporary_of(&self.places)
    }

    /// Likewise for those that `--env` gives this `value`.
    pub fn note_given_temporary(&self, value: &Path) -> io::Result<()> {
        self.note_temporary_of(&Places { temporary: Some(value.into()), ..self.places.clone() })
    }

    fn note_temporary_of(&self, places: &Places) -> io::Result<()> {
        let temporary = self.layout.staying_temporary(places);
        let Some((path, shared)) = temporary.zip(self.layout.journal(Domain::Shared)) else { return Ok(()) };
        let disk = Disk::of(&shared);
        let note = disk.path.join(format!("{STAYING_DIRECTORY}/{STAYING}.0.{:016x}", hash_path(&path)));
        if note.try_exists()? { Ok(()) } else { write_note_below(&disk, &note, &vec![RawPath::from(&path)]) }
    }

    /// In a new command's first restore. The `paths` are from the block's piece. Every restore of `epoch` reads the note.
    pub(super) fn note_disturbed(
        &self,
        block: Block,
        epoch: Epoch,
        mut paths: Vec<RawPath>,
    ) -> io::Result<()> {
        let Some(shared) = self.layout.journal(Domain::Shared) else { return Ok(()) };
        let (disk, staying) = (Disk::of(&shared), staying_temporaries(&shared)?);
        if !staying.is_empty() {
            let mut outputs = outputs::present_at((Domain::Shared, &shared), epoch)?;
            for directory in disk.lists_of_all()? {
                outputs.extend(read_notes(&directory, MADE, epoch.0)?.iter().map(|it| it.to_path_buf()));
            }
            outputs.retain(|it| {
                staying.iter().any(|top| it.starts_with(&**top)) && it.symlink_metadata().is_err()
            });
            paths.extend(outputs.iter().map(RawPath::from));
        }
        let note = disk.path.join(format!("{DISTURBED_DIRECTORY}/{DISTURBED}.{epoch}.{block}"));
        if !paths.is_empty() {
            return write_note_below(&disk, &note, &paths);
        }
        unless_absent(std::fs::remove_file(&note))?.map_or(Ok(()), |()| sync_path(parent(&note)))
    }

    /// The temporary files of all blocks that a command which resumed from `epoch` has found gone or changed.
    pub fn disturbed_temporary_files(&self, epoch: Epoch) -> io::Result<Vec<RawPath>> {
        let Some(shared) = self.layout.journal(Domain::Shared) else { return Ok(Vec::new()) };
        let disk = Disk::of(&shared);
        disk.refresh().and_then(|()| read_notes(&disk.path.join(DISTURBED_DIRECTORY), DISTURBED, epoch.0))
    }
}
