//! Keeps a file reachable until the next commit, whoever deletes or replaces it.
//!
//! A hard link does that for nothing. But `gzip`, `bzip2` and `xz` refuse a file that has a second link, and they are
//! run on history files as soon as the model closes them. So at the close, a copy takes the place of the link.
//! The rank makes a small copy at once. For large ones, see `large_copy` and [`crate::copies`].

use crate::disk::{
    is_first, open_or_create, open_uncached, parent, read_or_zeros, unless_absent, write_all_at,
};
use crate::identity::{FileId, FileSystem, Inode};
use crate::journal::Journal;
use crate::record::Key;
use crate::records::Records;
use crate::times;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::Xxh3;

/// The most that `close` copies, on a local disk and on a file server: some tens of milliseconds' worth.
const COPY_BYTES_MAX: [u64; 2] = [32 << 20, 8 << 20];

/// False if no link can be made, as to another file system or to a colleague's file.
pub(crate) fn pin(records: &Records, file: &Inode<impl AsFd>) -> io::Result<bool> {
    let link = |path: &Path| rustix::fs::linkat(CWD, file.magic_link(), CWD, path, AtFlags::SYMLINK_FOLLOW);
    match times::pin(parent(&records.directory), file, || {
        records.create_with(&Key::of_file(file.id, "pin"), link)
    }) {
        Err(error) if error.raw_os_error().is_some_and(is_impossible) => Ok(false),
        result => result.map(|_| true),
    }
}

pub(crate) fn is_impossible(errno: i32) -> bool {
    [libc::EXDEV, libc::EPERM, libc::EMLINK, libc::EOPNOTSUPP, libc::ENOENT].contains(&errno)
}

/// Whether `close` leaves the copying of so many bytes to the agent.
pub(crate) fn is_large(len_bytes: u64, file_system: FileSystem) -> bool {
    len_bytes > COPY_BYTES_MAX[usize::from(file_system.is_remote())]
}

/// The epochs in which a file has been recorded, oldest first, and how many of its bytes a copy for them must have.
pub(crate) struct Pinned {
    pub file: FileId,
    pub epochs: Vec<Records>,
    pub len_bytes: u64,
}

impl Pinned {
    /// None unless the file is recorded and has at most one name. A copy could not stand for the others.
    pub(crate) fn find(journal: &Journal, file: &Inode<impl AsFd>) -> io::Result<Option<Self>> {
        let (status, name_count) = journal.count_names(file)?;
        let (mut epochs, mut len_bytes) = (Vec::new(), 0);
        for records in journal.epochs_from(Epoch(0))? {
            match records.original(file.id)?.flatten() {
                Some(original) if original.name_count != 1 => return Ok(None),
                Some(original) => {
                    len_bytes = len_bytes.max(original.attributes.size_bytes.min(status.size_bytes()));
                    epochs.push(records);
                }
                None => {}
            }
        }
        // One that the job has deleted keeps its pin, which is in nobody's way.
        let is_wanted = name_count == 1 || status.links() == 0;
        Ok((is_wanted && !epochs.is_empty()).then_some(Self { file: file.id, epochs, len_bytes }))
    }

    pub(crate) fn without_copy(&self) -> Vec<&Records> {
        self.epochs.iter().filter(|records| !records.copy_path(self.file).exists()).collect()
    }

    /// Where to write the copy, unless another process is doing that. Thousands may be closing the file at once.
    pub(crate) fn claim_draft(&self, newest: &Records) -> io::Result<Option<PathBuf>> {
        let is_ours = newest.create(&Key::of_file(self.file, "copier"), &())?;
        Ok(is_ours.then(|| newest.path(&Key::of_file(self.file, "draft"))))
    }

    /// Makes `draft` the copy of each of `epochs` that a commit has not removed.
    pub(crate) fn publish(&self, draft: &Path, epochs: &[&Records]) -> io::Result<()> {
        let link = |records: &&Records| is_first(rustix::fs::link(draft, records.copy_path(self.file)));
        epochs.iter().try_for_each(|records| unless_absent(link(records)).map(drop))
    }

    /// Removes each pin that has a copy beside it.
    pub(crate) fn unpin(&self) -> io::Result<()> {
        let copied = Vec::from_iter(self.epochs.iter().filter(|it| it.copy_path(self.file).exists()));
        let standing = copied
            .first()
            .filter(|_| copied.len() == self.epochs.len())
            .map(|it| (it, it.standing_pin(self.file)));
        let mut pins = copied.iter().map(|it| (it, it.pin_path(self.file))).chain(standing);
        pins.try_for_each(|(records, pin)| times::unpin(parent(&records.directory), &pin))
    }
}

/// Makes one copy for all of the file's epochs, if that is small. Also returns those that have just got it.
///
/// The copy may be taken at any moment, since the saved bytes undo whatever has changed by then, and a rank that is still
/// writing from before its cut looks for the claim. Its checksum tells if a power cut has come before its sync.
pub(crate) fn copy_if_small(
    (journal, journals): (&Journal, FileSystem),
    file: &Inode<impl AsFd>,
) -> io::Result<Option<(Pinned, Vec<Records>)>> {
    let Some(pinned) = Pinned::find(journal, file)? else { return Ok(None) };
    let (lacking, mut new) = (pinned.without_copy(), Vec::new());
    let is_small = !is_large(pinned.len_bytes, file.file_system) && !is_large(pinned.len_bytes, journals);
    if let Some(newest) = lacking.last().filter(|_| is_small)
        && let Some(draft) = pinned.claim_draft(newest)?
    {
        write_copy(&open_uncached(&file.magic_link())?, pinned.len_bytes, &draft)?;
        pinned.publish(&draft, &lacking)?;
        new.extend(lacking.into_iter().cloned());
    }
    Ok(Some((pinned, new)))
}

/// Stands in the checksum's place in a copy that was synced before it got its name.
pub(crate) fn synced_mark(len_bytes: u64) -> [u8; 8] {
    (u64::from_le_bytes(*b"synced..") ^ len_bytes).to_le_bytes()
}

/// `bytes | checksum: u64`
fn write_copy(source: &File, len_bytes: u64, path: &Path) -> io::Result<()> {
    let copy = open_or_create(path)?;
    let checksum = read_in_pieces(source, len_bytes, |offset, piece| write_all_at(&copy, piece, offset))?;
    write_all_at(&copy, &checksum.to_le_bytes(), len_bytes)
}

/// The copy that `records` have of `file`, with its length, if there is one and it is whole.
pub(crate) fn open_copy(records: &Records, file: FileId) -> io::Result<Option<(File, u64)>> {
    // Its checksum has no key, so only its place vouches for it.
    let opened = cutline_private::Anchor::private(&records.copy_path(file)).and_then(|it| File::open(&*it));
    let Some(copy) = unless_absent(opened)? else { return Ok(None) };
    let (Some(len_bytes), mut stored) = (copy.metadata()?.len().checked_sub(8), [0; 8]) else {
        return Ok(None);
    };
    read_or_zeros(&copy, &mut stored, len_bytes)?;
    let is_whole = stored == synced_mark(len_bytes)
        || read_in_pieces(&copy, len_bytes, |_, _| Ok(()))? == u64::from_le_bytes(stored);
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
