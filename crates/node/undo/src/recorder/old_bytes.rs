//! Saves bytes that are about to be overwritten: into the process's own file, and then in a record that points there.

use super::output::{Due, Output};
use crate::bytes;
use crate::disk::{self, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Status};
use crate::record::{BLOCK_BYTES, Data, Extent, Key, Record};
use rustix::fd::AsFd;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Of one epoch.
#[derive(Default)]
pub(super) struct OldBytes {
    file: Option<Box<dyn AsFd + Send>>,
    len_bytes: u64,
    /// For each block of each file, a number below which all are taken.
    numbers: BTreeMap<(FileId, u64), u64>,
}

impl OldBytes {
    /// `range` lies within one block, and `buffer` has just been read from there.
    pub(super) fn save(
        &mut self,
        output: &mut Output,
        file: FileId,
        (range, mut buffer): (Range<u64>, Vec<u8>),
        due: Due,
    ) -> io::Result<()> {
        bytes::correct(&output.later()?, file, range.start, &mut buffer)?;
        let is_zero = buffer.iter().all(|byte| *byte == 0);
        let data = if is_zero { None } else { Some(self.write(output, &buffer, due)?) };
        let block = range.start / BLOCK_BYTES;
        let number = self.numbers.entry((file, block)).or_default();
        let extent = Extent { range, data };
        while !output.put(&Record::Bytes { file, number: *number, extent: extent.clone() }, due)? {
            // Many ranks may have saved parts of this block. Skipping in growing steps leaves no gap in the numbers.
            let is_taken =
                |it| unless_absent(Status::at(&output.records.path(&Key::of_bytes(file, block, it))));
            let mut step = 1;
            while is_taken(*number + step)?.is_some() {
                (*number, step) = (*number + step, step * 2);
            }
            *number += 1;
        }
        *number += 1;
        Ok(())
    }

    fn write(&mut self, output: &mut Output, bytes: &[u8], due: Due) -> io::Result<Data> {
        let path = output.records.data_path(output.writer_id);
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let file = output.writer.keep(open_or_create(&path)?)?;
                output.before_commit.insert(output.records.directory.clone());
                none.insert(file)
            }
        };
        write_all_at(file.as_fd(), bytes, self.len_bytes)?;
        // Other machines can read the bytes only once the server has them.
        if due == Due::BeforeChange || output.file_system.is_remote() {
            rustix::fs::fdatasync(file.as_fd())?;
            if output.before_commit.remove(&output.records.directory) && !output.file_system.commits_at_once()
            {
                disk::sync(&output.records.directory)?;
            }
        } else if due == Due::BeforeCommit {
            output.before_commit.insert(path);
        }
        let data = Data { writer: output.writer_id, offset: self.len_bytes, checksum: xxh3_64(bytes) };
        self.len_bytes += bytes.len() as u64;
        Ok(data)
    }
}
