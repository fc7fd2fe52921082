//! `--output-filename`: a file for each stream of each rank, named as Open MPI 4 names them.
//!
//! Each text is written at its offset, and the first after a restore ends the file. So redone work replaces lost work.

use super::text::{Batch, Stream, Text};
use cutline_private::with_retries;
use cutline_protocol::{Incarnation, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankFiles {
    pub directory: PathBuf,
    pub ranks: u32,
}

/// The printer's side.
pub(super) struct Writer {
    files: RankFiles,
    incarnation: Incarnation,
    /// The streams that this incarnation has written.
    met: BTreeSet<(Rank, Stream)>,
}

impl Writer {
    pub(super) fn new(files: RankFiles) -> Self {
        Self { files, incarnation: Incarnation(0), met: BTreeSet::new() }
    }

    pub(super) fn write(&mut self, batch: &Batch) -> io::Result<()> {
        if batch.incarnation > self.incarnation {
            (self.incarnation, self.met) = (batch.incarnation, BTreeSet::new());
        }
        batch.texts.iter().filter(|_| batch.incarnation == self.incarnation).try_for_each(|text| {
            let is_first = self.met.insert((text.rank, text.stream));
            with_retries(|| self.files.write(text, is_first))
        })
    }
}

impl RankFiles {
    /// For a rank that starts from the beginning. If it prints nothing, it must not keep an earlier job's lines.
    pub(crate) fn begin(&self, rank: Rank) -> io::Result<()> {
        Stream::BOTH.into_iter().try_for_each(|stream| with_retries(|| self.open(rank, stream)?.set_len(0)))
    }

    fn write(&self, text: &Text, is_first: bool) -> io::Result<()> {
        let file = self.open(text.rank, text.stream)?;
        if file.metadata()?.len() < text.offset {
            return Err(io::Error::other(format!("the earlier lines of rank {} are gone", text.rank)));
        }
        if is_first {
            file.set_len(text.offset)?;
        }
        file.write_all_at(&text.bytes, text.offset)?;
        file.sync_data()
    }

    fn open(&self, rank: Rank, stream: Stream) -> io::Result<File> {
        let digits = self.ranks.to_string().len();
        let directory = self.directory.join(format!("1/rank.{:0digits$}", rank.0));
        let path = directory.join(format!("std{}", stream.name()));
        let open = |()| cutline_private::open_output(&path, cutline_private::OFlags::empty());
        cutline_private::create_output_directory(&directory)
            .and_then(open)
            .inspect_err(|error| tracing::warn!("{}: {error}", path.display()))
    }
}
