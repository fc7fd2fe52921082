//! Keeps the inode number of a replaced input free for the copy that stands in for it in redone work.
//!
//! The file system soon gives that number to another file, and a program takes two files with one number for the same. So
//! the rollback reserves it before any rank runs, and the other file is shown under another.
//!
//! ```text
//! lost/7.3/number.FILE   the number of that file is reserved
//! ```

use super::{Kept, Lost, Own, Read};
use crate::disk::{is_first, parent};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::numbers::{InodeNumber, Renumbering};
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::io;

fn mark(file: FileId) -> String {
    format!("number.{file}")
}

impl Journal {
    /// Comes when the files have been rolled back to `target`.
    pub(crate) fn reserve_numbers(&self, target: Epoch) -> io::Result<()> {
        let (mut numbers, mut reserved) = (None, Vec::new());
        for lost in self.all_lost()?.into_iter().filter(|it| it.epoch >= target) {
            let Some(own) = lost.own()? else { continue };
            let mut seen = BTreeSet::new();
            for log in lost.logs()? {
                let all = lost.parse_reads(&log)?.into_iter().map(|it| it.read);
                for read in all.filter(|it| it.kept == Kept::Copy && it.is_foreign && seen.insert(it.file)) {
                    let Some(directory) = self.left_by(&read, &own) else { continue };
                    let numbers = match &mut numbers {
                        Some(numbers) => numbers,
                        none => none.insert(Renumbering::begin(self)?),
                    };
                    if numbers.reserve(&directory, read.inode)? {
                        reserved.push(lost.directory.join(mark(read.file)));
                    }
                }
            }
        }
        numbers.map_or(Ok(()), Renumbering::finish)?;
        reserved.iter().try_for_each(|it| is_first(rustix::fs::symlink("reserved", it)).map(drop))
    }

    /// The directory of the file that was `read`, if another program has taken that file's only name there.
    fn left_by(&self, read: &Read, own: &Own) -> Option<Inode> {
        // The job may still meet the file itself, through a descriptor or under another name.
        let is_in_use =
            read.links != 1 || own.has_recorded(read.file) || self.input_pin_path(read.file).exists();
        let is_gone = !is_in_use && Inode::open(&read.real).ok()?.is_none_or(|it| it.id != read.file);
        let directory = is_gone.then(|| Inode::open(&parent(&read.real).join(".")).ok()?)??;
        Some(directory).filter(|it| read.end.as_ref().is_some_and(|end| end.directory == it.id))
    }
}

impl Lost {
    /// The number of the file that was read, if a second name or a pin has kept that from being given to another.
    pub fn number_in_use(&self) -> Option<InodeNumber> {
        let read = &self.entry.read;
        let is_in_use = read.links > 1 || self.journal.input_pin_path(read.file).exists();
        let directory = is_in_use.then(|| Inode::open(&parent(&read.real).join(".")));
        Some((directory?.ok()??.glance.inode().0, read.inode))
    }

    /// The number under which the copy of this version is to be shown, if that has been kept free.
    pub fn reserved_number(&self) -> Option<InodeNumber> {
        let read = &self.entry.read;
        let directory =
            self.records().has_mark(&mark(read.file)).then(|| Inode::open(&parent(&read.real).join(".")));
        Some((directory?.ok()??.glance.inode().0, read.inode))
    }
}
