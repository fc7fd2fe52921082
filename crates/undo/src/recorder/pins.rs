//! Keeps a file reachable until the next commit, whoever deletes or replaces it.
//!
//! A hard link does that for nothing. But `gzip`, `bzip2` and `xz` refuse a file that has a second link, and they are
//! run on history files as soon as the model closes them. So at the close, a copy takes the place of the link.

use crate::disk::{is_first, open_or_create, read_or_zeros, unless_absent, write_all_at};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::record::Key;
use crate::records::Records;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use xxhash_rust::xxh3::Xxh3;

/// The most that `close` copies, on a local disk and on a file server: some tens of milliseconds' worth.
const COPY_BYTES_MAX: [u64; 2] = [32 << 20, 8 << 20];

/// False if no link can be made, as to another file system or to a colleague's file.
pub(super) fn pin(records: &Records, file: &Inode<impl AsFd>) -> io::Result<bool> {
    let link = |path: &Path| rustix::fs::linkat(CWD, file.magic_link(), CWD, path, AtFlags::SYMLINK_FOLLOW);
    let is_impossible =
        |errno| [libc::EXDEV, libc::EPERM, libc::EMLINK, libc::EOPNOTSUPP, libc::ENOENT].contains(&errno);
    match records.create_with(&Key::of_file(file.id, "pin"), link) {
        Err(error) if error.raw_os_error().is_some_and(is_impossible) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Replaces the file's pins of all epochs by one copy, if it is small enough and has a single name.
///
/// The copy may be taken at any moment, since the saved bytes undo whatever has changed by then. It is not synced:
/// it is needed only if somebody else takes the file away, and its checksum tells if a power cut has come too.
pub(super) fn replace_by_copy(journal: &Journal, file: &Inode<impl AsFd>) -> io::Result<()> {
    let (status, name_count) = journal.count_names(file)?;
    let (mut pinned, mut len_bytes) = (Vec::new(), 0);
    for records in journal.epochs_from(Epoch(0))? {
        if let Some(Some(original)) = records.original(file.id)? {
            len_bytes = len_bytes.max(original.attributes.size_bytes.min(status.size_bytes()));
            pinned.push(records);
        }
    }
    if name_count != 1 || len_bytes > COPY_BYTES_MAX[usize::from(file.file_system.is_remote())] {
        return Ok(());
    }
    let lacking = Vec::from_iter(pinned.iter().filter(|records| !records.copy_path(file.id).exists()));
    if let Some(newest) = lacking.last() {
        // Thousands of ranks may be closing this file at once.
        let draft = Key::of_file(file.id, "draft");
        if !newest.create(&Key::of_file(file.id, "copier"), &())? {
            return Ok(());
        }
        write_copy(&File::open(file.magic_link())?, len_bytes, &newest.path(&draft))?;
        for records in &lacking {
            is_first(rustix::fs::link(newest.path(&draft), records.copy_path(file.id)))?;
        }
    }
    pinned.iter().try_for_each(|records| unless_absent(fs::remove_file(records.pin_path(file.id))).map(drop))
}

/// `bytes | checksum: u64`
fn write_copy(source: &File, len_bytes: u64, path: &Path) -> io::Result<()> {
    let copy = open_or_create(path)?;
    let checksum = read_in_pieces(source, len_bytes, |offset, piece| write_all_at(&copy, piece, offset))?;
    write_all_at(&copy, &checksum.to_le_bytes(), len_bytes)
}

/// The copy that `records` have of `file`, with its length, if there is one and it is whole.
pub(crate) fn open_copy(records: &Records, file: FileId) -> io::Result<Option<(File, u64)>> {
    let Some(copy) = unless_absent(File::open(records.copy_path(file)))? else { return Ok(None) };
    let (Some(len_bytes), mut stored) = (copy.metadata()?.len().checked_sub(8), [0; 8]) else {
        return Ok(None);
    };
    read_or_zeros(&copy, &mut stored, len_bytes)?;
    let is_whole = read_in_pieces(&copy, len_bytes, |_, _| Ok(()))? == u64::from_le_bytes(stored);
    Ok(is_whole.then_some((copy, len_bytes)))
}

/// Returns the checksum of all the pieces.
fn read_in_pieces(
    file: &File,
    len_bytes: u64,
    mut each: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    const PIECE_BYTES: u64 = 1 << 20;
    let (mut buffer, mut hash) = (vec![0; len_bytes.min(PIECE_BYTES) as usize], Box::new(Xxh3::new()));
    for offset in (0..len_bytes).step_by(PIECE_BYTES as usize) {
        let piece = &mut buffer[..(len_bytes - offset).min(PIECE_BYTES) as usize];
        read_or_zeros(file, piece, offset)?;
        hash.update(piece);
        each(offset, piece)?;
    }
    Ok(hash.digest())
}
