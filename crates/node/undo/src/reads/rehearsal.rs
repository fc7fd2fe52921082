//! Looks for the inputs that the job would read again if it went back, before it gives anything up.

use super::{Entry, Kept, Own, Read};
use crate::disk::{open_unseen, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::past::Past;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_128;

/// Only the replay of inputs gives these to redone work as they were.
#[derive(Default)]
pub struct Received {
    /// The names at which the job has read a file that had come after it had emptied them.
    pub used_up: Vec<PathBuf>,
    /// Such files that are still there.
    pub waiting: BTreeSet<FileId>,
    /// What it has read and left alone.
    pub inputs: Vec<Read>,
}

impl Journal {
    /// The first file that the work of these `epochs` has read or linked, and whose bytes can no longer be had: no rollback puts
    /// it back, and the log has neither a copy nor a link. Redone work would stop there, unless it `is_exempt`.
    /// `is_output` tells whether the job has left a file like that.
    pub fn find_spent_input(
        &self,
        epochs: Range<Epoch>,
        is_exempt: &dyn Fn(&Read) -> io::Result<bool>,
        is_output: &dyn Fn(Status) -> io::Result<bool>,
    ) -> io::Result<Option<PathBuf>> {
        let past = Past::read(self, self.epochs_from(epochs.start)?, &Own::KINDS)?;
        let (own, mut seen) = (Own::of(self, &past, false)?, BTreeSet::new());
        self.refresh_lost()?;
        // Redone work writes no log of its own.
        let lost = self.all_lost()?;
        for records in past.epochs.iter().chain(&lost).filter(|it| epochs.contains(&it.epoch)) {
            let own_then = records.own()?.unwrap_or_default();
            for log in records.logs()? {
                for Entry { read, numbers, .. } in records.parse_reads(&log)? {
                    let is_put_back = |own: &Own| {
                        own.has_written(read.file) || own.has_moved(read.name()) || own.has_moved(&read.real)
                    };
                    if matches!(read.kept, Kept::No | Kept::Pin | Kept::Source)
                        && !(numbers.is_empty() || read.is_own)
                        && seen.insert((read.path.clone(), read.file, read.size_bytes, read.modified_ns))
                        && !(is_put_back(&own) || is_put_back(&own_then) || is_exempt(&read)?)
                        && !self.can_repeat(&read, &own, is_output)?
                    {
                        return Ok(Some(read.real.to_path_buf()));
                    }
                }
            }
        }
        Ok(None)
    }

    /// What the work since the cut of `target` has had from other programs. No rank may be running.
    pub fn received_since(&self, target: Epoch) -> io::Result<Received> {
        let past = Past::read(self, self.epochs_from(target)?, &Own::KINDS)?;
        let own = Own::of(self, &past, false)?;
        self.refresh_lost()?;
        let waiting = own.emptied.values().flatten().copied().collect();
        let mut received = Received { waiting, ..Received::default() };
        for records in past.epochs.iter().chain(&self.all_lost()?).filter(|it| it.epoch >= target) {
            let own_then = records.own()?.unwrap_or_default();
            received.waiting.extend(own_then.emptied.values().flatten());
            for log in records.logs()? {
                for Entry { read, .. } in records.parse_reads(&log)? {
                    let is_file = FileType::from_raw_mode(read.mode).is_file();
                    if !is_file
                        || read.is_own
                        || !matches!(read.kept, Kept::No | Kept::Copy | Kept::Pin | Kept::Source)
                    {
                        continue;
                    }
                    let is_put_back = |own: &Own| {
                        own.has_written(read.file) || own.has_moved(read.name()) || own.has_moved(&read.real)
                    };
                    if [&own, &own_then].iter().any(|it| it.deliveries.contains(&read.file)) {
                        received.used_up.push(read.name().into());
                    } else if !(is_put_back(&own) || is_put_back(&own_then) || read.kept == Kept::Source) {
                        received.inputs.push(read);
                    }
                }
            }
        }
        Ok(received)
    }

    /// The pins of the files that the job has renamed, linked or removed since the cut of `target`, and has not written.
    pub fn unwritten_pins(&self, target: Epoch) -> io::Result<Vec<PathBuf>> {
        let past = Past::read(self, self.epochs_from(target)?, &Own::KINDS)?;
        let own = Own::of(self, &past, false)?;
        let unwritten = past.originals.keys().filter(|file| !own.has_written(**file));
        Ok(unwritten
            .flat_map(|file| past.epochs.iter().flat_map(|it| it.pins(*file)))
            .filter(|it| it.exists())
            .collect())
    }

    fn can_repeat(
        &self,
        read: &Read,
        own: &Own,
        is_output: &dyn Fn(Status) -> io::Result<bool>,
    ) -> io::Result<bool> {
        if read.kept != Kept::Source {
            return self.has_bytes_of(
                read,
                &[&read.path, &read.real, &self.input_pin_path(read.file)],
                own,
                is_output,
            );
        }
        // No copy or pin stands in for a source. Its bytes are compared if it is read.
        let name = read.name();
        let is_placed_by_job = read.directory.is_none();
        Ok(is_placed_by_job
            || match FileType::from_raw_mode(read.mode) {
                FileType::Symlink => {
                    name.read_link().ok().map(|it| xxh3_128(it.as_os_str().as_encoded_bytes())) == read.hash
                }
                FileType::RegularFile => {
                    let now = name.canonicalize().ok().map(|it| Inode::open(&it)).transpose()?.flatten();
                    let successor = self.successor_of(read.file)?;
                    now.is_some_and(|it| [read.file, successor].contains(&it.id) || own.has_written(it.id))
                        || self.has_bytes_of(read, &[name], own, is_output)?
                }
                _ => name.exists(),
            })
    }

    fn has_bytes_of(
        &self,
        read: &Read,
        paths: &[&Path],
        own: &Own,
        is_output: &dyn Fn(Status) -> io::Result<bool>,
    ) -> io::Result<bool> {
        for path in paths {
            let is_regular = |path: &Path| Status::at(path).is_ok_and(|it| it.is_regular());
            let Some(real) = path.canonicalize().ok().filter(|it| is_regular(it)) else { continue };
            let Some(file) = unless_absent(open_unseen(&real))? else { continue };
            let status = Status::of(&file)?;
            let has_grown = || {
                Ok::<_, io::Error>(
                    status.size_bytes() > read.size_bytes && read.is_start_of(file.as_fd(), self)?,
                )
            };
            let is_handled = || Ok(own.has_recorded(read.file) || self.has_put_back(read.file)?);
            if read.is_same_as(file.as_fd(), self, &is_handled)? || has_grown()? || is_output(status)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Read {
    /// A source is counted under a key below its name.
    fn name(&self) -> &Path {
        self.path.parent().filter(|_| self.kept == Kept::Source).unwrap_or(&self.path)
    }
}
