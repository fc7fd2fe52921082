//! What the ranks that have cut are about to touch, for as long as others may not have cut yet.
//!
//! A record cannot tell a rank that has not cut whether its call was overtaken, because the old state is read before
//! the record appears. A claim appears before that reading. So a call that finds no claim when it has finished came
//! wholly before the other rank's change. Claims are made only while a snapshot is open, and no rollback reads them.

use crate::disk::{entries, is_first, make_directory, unless_absent};
use crate::identity::{FileId, Status};
use crate::record::{Key, Name};
use crate::records::Records;
use cutline_protocol::Rank;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

/// The first claim to write all of a file from some offset on.
const END: &str = "end";

/// What a rank does with a range of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Write,
    Lock,
    MapForReading,
    MapForWriting,
}

impl Records {
    /// False if it was there already.
    pub(crate) fn put_mark(&self, key: &Key) -> io::Result<bool> {
        self.create_with(key, |path| crate::link::mark(path))
    }

    pub(crate) fn claim_range(
        &self,
        file: FileId,
        access: Access,
        range: &Range<u64>,
        rank: Rank,
    ) -> io::Result<()> {
        let name = format!("{}.{}.{}", range.start, range.end, rank.0);
        // Each log is claimed so after each cut, and few have a second writer.
        if (access, range.end) == (Access::Write, u64::MAX)
            && self.create_with(&Key::of_file(file, END), |path| crate::link::make(&name, path))?
        {
            return Ok(());
        }
        let key = Key::of_file(file, format_args!("{access:?}"));
        self.create_with(&key, |path| rustix::fs::mkdir(path, rustix::fs::Mode::RWXU))?;
        make_directory(&self.path(&key))?;
        is_first(crate::link::mark(self.path(&key).join(name))).map(drop)
    }

    pub fn is_name_claimed(&self, name: &Name) -> io::Result<bool> {
        self.is_claimed(&Key::of_name(name, "claim"))
    }

    /// Whether anything about the file is claimed. For a directory, that includes the list of its names.
    pub fn is_file_claimed(&self, file: FileId) -> io::Result<bool> {
        self.is_claimed(&Key::of_file(file, "claim"))
    }

    /// Whether anybody has begun to copy the file, for a rollback that finds it gone.
    pub fn is_copy_claimed(&self, file: FileId) -> io::Result<bool> {
        self.is_claimed(&Key::of_file(file, "copier"))
    }

    fn is_claimed(&self, key: &Key) -> io::Result<bool> {
        self.refresh(key)?;
        Ok(unless_absent(Status::at(&self.path(key)))?.is_some())
    }

    /// A rank other than `own` that has claimed some of `range`.
    pub fn claimant(
        &self,
        file: FileId,
        access: Access,
        range: &Range<u64>,
        own: Rank,
    ) -> io::Result<Option<Rank>> {
        let key = Key::of_file(file, format_args!("{access:?}"));
        self.refresh(&key)?;
        let overlapping = |name: &str| {
            let mut numbers = name.split('.').map(|number| number.parse::<u64>().ok());
            let (start, end, rank) = (numbers.next()??, numbers.next()??, Rank(numbers.next()?? as u32));
            (rank != own && start < range.end && range.start < end).then_some(rank)
        };
        let end = (access == Access::Write)
            .then(|| unless_absent(crate::link::read(self.path(&Key::of_file(file, END)))));
        let first = end.transpose()?.flatten().and_then(|it| overlapping(it.to_str()?));
        Ok(first.or(entries(&self.path(&key))?.iter().find_map(|entry| overlapping(entry.name()))))
    }

    /// None until the file has been recorded. One that the job has made since the cut had no bytes.
    pub fn size_at_cut(&self, file: FileId) -> io::Result<Option<u64>> {
        Ok(self.original(file)?.map(|it| it.map_or(0, |it| it.attributes.size_bytes)))
    }

    /// Likewise, and None for a new one too.
    pub fn mode_at_cut(&self, file: FileId) -> io::Result<Option<u32>> {
        Ok(self.original(file)?.flatten().map(|it| it.attributes.mode))
    }

    /// The files in which anybody has claimed bytes to write.
    pub fn files_claimed_for_writing(&self) -> io::Result<Vec<FileId>> {
        let file = |name: &str| {
            let (file, _) = name.split_once('.').filter(|(_, kind)| ["Write", END].contains(kind))?;
            u64::from_str_radix(file, 16).ok().map(FileId)
        };
        let files = BTreeSet::from_iter(self.listing()?.iter().filter_map(|entry| file(entry.name())));
        Ok(files.into_iter().collect())
    }
}
