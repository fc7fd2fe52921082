//! A second, slight record of which paths the job has touched on a machine's other disks.
//!
//! Their journal cannot lie beside them, so it may be lost while they stay. The trace is kept somewhere else, in a
//! journal's form. It has no old bytes, and only the first record about a path that is in steady use.

use super::Life;
use super::record::Record;
use super::segment::Segment;
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

/// One process's part in writing it.
pub(crate) struct Tracer {
    life: Life,
    current: BTreeSet<PathBuf>,
    /// Touched in the previous epoch: a snapshot either carries these, or is older than their trace.
    recent: BTreeSet<PathBuf>,
}

impl Tracer {
    pub(crate) fn new(life: Life) -> Self {
        Self { life, current: BTreeSet::new(), recent: BTreeSet::new() }
    }

    /// While the real log is held, and before the change is made.
    pub(crate) fn note(&mut self, segment: Epoch, record: &Record) -> io::Result<()> {
        if !record.change.paths().all(|path| self.current.contains(path) || self.recent.contains(path)) {
            self.life.begin()?;
            let segment = Segment::create(&self.life, segment)?;
            let end = segment.len_bytes()?;
            segment.write(end, record, &[]).inspect_err(|_| drop(segment.cut_off(end)))?;
            segment.sync()?;
        }
        self.current.extend(record.change.paths().map(PathBuf::from));
        Ok(())
    }

    pub(crate) fn end_epoch(&mut self) {
        self.recent = std::mem::take(&mut self.current);
    }
}
