//! Keeps the inode number of a replaced input free for the copy that stands in for it in redone work.
//!
//! The file system soon gives that number to another file, and a program takes two files with one number for the same. So
//! the rollback reserves it before any rank runs, and the other file is shown under another. An input that is still there is kept
//! open instead, so that its number stays in use if it is replaced later. A pin would do that too, but `gzip` refuses a second link.
//!
//! ```text
//! lost/7.3/number.FILE   the number of that file is reserved
//! lost/7.3/open.FILE     the process that has rolled back keeps that file open
//! ```

use super::{Kept, Lost, Own, Read};
use crate::disk::{is_first, parent};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::numbers::{InodeNumber, Renumbering};
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

/// Leaves most of the usual 1,024 descriptors to the agent.
const KEPT_OPEN_MAX: usize = 128;

fn open_mark(file: FileId) -> String {
    format!("open.{file}")
}

/// Until each mark has gone with its lost work, or a later rollback has made it anew.
fn keep_open(files: Vec<(PathBuf, Inode)>) -> io::Result<()> {
    let (turn, mut kept) = (PathBuf::from(crate::records::random()?.to_string()), Vec::new());
    for (mark, file) in files {
        crate::disk::unless_absent(std::fs::remove_file(&mark))?;
        crate::link::make(&turn, &mark)?;
        kept.push((mark, file));
    }
    if !kept.is_empty() {
        std::thread::Builder::new().name("kept-inputs".into()).spawn(move || {
            while !kept.is_empty() {
                std::thread::sleep(Duration::from_secs(1));
                kept.retain(|(mark, _)| crate::link::read(mark).is_ok_and(|it| it == turn));
            }
        })?;
    }
    Ok(())
}

/// The file that was `read`, if it is still there. A file server knows nothing of this descriptor.
fn original(read: &Read) -> Option<Inode> {
    Inode::open(&read.real).ok()?.filter(|it| it.id == read.file && !it.file_system.is_remote())
}

fn mark(file: FileId) -> String {
    format!("number.{file}")
}

impl Journal {
    /// Comes when the files have been rolled back to `target`.
    pub(crate) fn reserve_numbers(&self, target: Epoch) -> io::Result<()> {
        let (mut numbers, mut reserved, mut open) = (None, Vec::new(), Vec::new());
        for lost in self.all_lost()?.into_iter().filter(|it| it.epoch >= target) {
            let Some(own) = lost.own()? else { continue };
            let mut seen = BTreeSet::new();
            for log in lost.logs()? {
                let all = lost.parse_reads(&log)?.into_iter().map(|it| it.read);
                for read in all.filter(|it| it.kept == Kept::Copy && it.is_foreign && seen.insert(it.file)) {
                    if open.len() < KEPT_OPEN_MAX
                        && !own.has_recorded(read.file)
                        && let Some(file) = original(&read)
                    {
                        let mark = lost.directory.join(open_mark(read.file));
                        let lasting = crate::identity::moved(&mark, &self.entrance(), &self.directory);
                        open.push((lasting.unwrap_or(mark), file));
                        continue;
                    }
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
        reserved.iter().try_for_each(|it| is_first(crate::link::mark(it)).map(drop))?;
        keep_open(open)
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
    /// The number of the file that was read, if a second name, a pin or a descriptor has kept that from being given to another.
    pub fn number_in_use(&self) -> Option<InodeNumber> {
        let read = &self.entry.read;
        let is_in_use = read.links > 1
            || self.journal.input_pin_path(read.file).exists()
            || self.records().has_mark(&open_mark(read.file));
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
