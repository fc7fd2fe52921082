//! Changes a file in place, and notices if another program cuts it short meanwhile.
//!
//! The rollback's own truncation or write would hide that, since it fills the gap with zeros. So before each call the file
//! must be as long as it was left, and after it the last byte before the call's range that was not zero must not be zero.
//! For the next attempt, a record says how short this one may have left the file.

use super::names::Names;
use super::tails::Tails;
use crate::disk::{self, read_or_zeros};
use crate::identity::{FileId, Inode, Status};
use crate::receipts::checksum::CELL_BYTES;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub(super) struct Repair<'a> {
    names: &'a Names<'a>,
    id: FileId,
    file: &'a File,
    size_bytes: u64,
    /// The offset of its last byte that is not zero.
    witness: Option<u64>,
}

/// Comes before a file is changed or replaced. The rollback will not make it shorter than `size_bytes`.
pub(super) fn announce(names: &Names, inode: &Inode, size_bytes: u64) -> io::Result<()> {
    let found_bytes = check_size(names, inode)?;
    let least_bytes = found_bytes.min(size_bytes).max(1);
    if names.claims.names_of(inode.id).next().is_none() {
        return Ok(());
    } else if found_bytes == 0 {
        names.claims.allow_size(inode.id, 0)?;
    }
    // Otherwise a power cut could leave fewer bytes than the record promises.
    let is_committed = !names.past.extents.contains_key(&inode.id)
        && names.past.original(inode.id).is_some_and(|it| it.attributes.size_bytes >= least_bytes);
    if !is_committed && !inode.file_system.is_remote() {
        super::files::open_regardless(inode)?.sync_data()?;
    }
    names.claims.allow_size(inode.id, least_bytes)
}

/// Returns the size. It fails if the file has been cut short since it was judged, so that the next attempt judges it anew.
pub(super) fn check_size(names: &Names, inode: &Inode) -> io::Result<u64> {
    let size_bytes = inode.status()?.size_bytes();
    if size_bytes < names.judged_bytes(inode.id) { Err(taken(names, inode.id)) } else { Ok(size_bytes) }
}

pub(super) fn note_taken(names: &Names, file: FileId) -> io::Result<()> {
    let mut claimed = names.claims.names_of(file).filter(|it| names.tree.has(it.directory));
    claimed.try_for_each(|name| names.claims.note_taken(name, &names.tree.path_of(name)))
}

fn taken(names: &Names, file: FileId) -> io::Error {
    note_taken(names, file).err().unwrap_or(io::Error::other("another program has just cut it short"))
}

impl<'a> Repair<'a> {
    /// `file` is open for reading and writing, and has been [`announce`]d.
    pub(super) fn begin(names: &'a Names, id: FileId, file: &'a File) -> io::Result<Self> {
        let size_bytes = Status::cached(file)?.size_bytes().max(names.judged_bytes(id));
        Ok(Self { names, id, file, size_bytes, witness: last_nonzero(file, size_bytes)? })
    }

    pub(super) fn set_len(&mut self, size_bytes: u64) -> io::Result<()> {
        self.set_len_after(size_bytes, || Ok(()))
    }

    /// Nothing comes between `last_look` and the call but a look at the size.
    pub(super) fn set_len_after(
        &mut self,
        size_bytes: u64,
        last_look: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.move_witness_before(size_bytes)?;
        if size_bytes == 0 {
            self.names.claims.allow_size(self.id, 0)?;
        }
        last_look().and_then(|()| self.check_size())?;
        self.file.set_len(size_bytes)?;
        self.size_bytes = size_bytes;
        self.check_witness()
    }

    pub(super) fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.witness.is_some_and(|it| it < offset + bytes.len() as u64) {
            self.move_witness_before(offset)?;
        }
        self.check_size()?;
        self.file.write_all_at(bytes, offset)?;
        self.check_witness()?;
        self.witness = self.witness.max(bytes.iter().rposition(|it| *it != 0).map(|it| offset + it as u64));
        Ok(())
    }

    /// From now on it is not the rollback's doing if the file is empty, unless it has left it so.
    pub(super) fn end(self) -> io::Result<()> {
        if self.size_bytes > 0 && self.names.claims.allows_empty(self.id) {
            self.file.sync_data()?;
            self.names.claims.forbid_empty(&self.names.past, self.id)?;
        }
        if self.names.tails.as_ref().is_some_and(|it| it.has_other_lines(self.id)) {
            note_taken(self.names, self.id)?;
        }
        self.check_size()
    }

    fn move_witness_before(&mut self, offset: u64) -> io::Result<()> {
        if self.witness >= Some(offset) {
            let earlier = last_nonzero(self.file, offset)?;
            self.check_witness()?;
            self.witness = earlier;
        }
        Ok(())
    }

    fn check_size(&self) -> io::Result<()> {
        let is_short = Status::of(self.file)?.size_bytes() < self.size_bytes;
        if is_short { Err(taken(self.names, self.id)) } else { Ok(()) }
    }

    fn check_witness(&self) -> io::Result<()> {
        let (Some(witness), mut byte) = (self.witness, [0]) else { return Ok(()) };
        read_or_zeros(self.file, &mut byte, witness)?;
        if byte != [0] {
            return Ok(());
        }
        let error = taken(self.names, self.id);
        // Under `--if-taken redo`, the next attempt would take the zeros in the gap for the snapshot's bytes.
        if (witness + 1..=self.size_bytes).contains(&Status::of(self.file)?.size_bytes()) {
            let kept_bytes = last_nonzero(self.file, witness)?.map_or(0, |it| it + 1);
            // The zero may be an edit instead.
            Tails::keep_from(self.names.tails.as_ref(), (self.id, self.file), kept_bytes)?;
            self.file.set_len(kept_bytes)?;
        }
        Err(error)
    }
}

fn last_nonzero(file: &File, end: u64) -> io::Result<Option<u64>> {
    let search = |start: u64, end: u64| {
        let mut bytes = vec![0; (end - start) as usize];
        read_or_zeros(file, &mut bytes, start)?;
        io::Result::Ok(bytes.iter().rposition(|it| *it != 0).map(|it| start + it as u64))
    };
    let near = end.saturating_sub(CELL_BYTES);
    if let found @ Some(_) = search(near, end)? {
        return Ok(found);
    }
    for data in Vec::from_iter(disk::data_ranges(file, near)?).into_iter().rev() {
        let starts = Vec::from_iter(data.clone().step_by(super::seen::STEP_BYTES as usize));
        for start in starts.into_iter().rev() {
            if let found @ Some(_) = search(start, data.end.min(start + super::seen::STEP_BYTES))? {
                return Ok(found);
            }
        }
    }
    Ok(None)
}
