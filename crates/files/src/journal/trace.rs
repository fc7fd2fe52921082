//! A second, slight record of which paths the job has touched on a machine's own disks, outside the working folder.
//!
//! Their journal does not lie beside them, so it may be lost while they stay. The trace is kept somewhere else, in a
//! journal's form. It has no old bytes, and only the first record about a path that is in steady use.

use super::Life;
use super::head::Head;
use super::record::Record;
use super::segment::Segment;
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::PathBuf;

/// One process's part in writing it.
pub(crate) struct Tracer {
    life: Life,
    exempt: Option<Exempt>,
    current: BTreeSet<PathBuf>,
    /// Touched in the previous epoch: a snapshot either carries these, or is older than their trace.
    recent: BTreeSet<PathBuf>,
}

/// What lies in the working folder shares the fate of its journal.
pub(crate) struct Exempt {
    pub folder: PathBuf,
    /// The note that lets a restore go ahead if that folder has been emptied, and rely on the trace for the rest.
    pub memento: PathBuf,
}

impl Tracer {
    pub(crate) fn new(life: Life, exempt: Option<Exempt>) -> Self {
        Self { life, exempt, current: BTreeSet::new(), recent: BTreeSet::new() }
    }

    /// While the real log is held, and before the change is made.
    pub(crate) fn note(&mut self, segment: Epoch, record: &Record) -> io::Result<()> {
        match &self.exempt {
            None => self.write(segment, record),
            Some(Exempt { folder, .. }) if record.change.paths().all(|path| path.starts_with(folder)) => {
                Ok(())
            }
            // The job must go on when the node's own folder is full or broken. Emptying the note takes no room.
            Some(Exempt { memento, .. }) => {
                let memento = memento.clone();
                let disown = |_| File::options().write(true).truncate(true).open(memento)?.sync_all();
                self.write(segment, record).or_else(disown).or(Ok(()))
            }
        }
    }

    fn write(&mut self, segment: Epoch, record: &Record) -> io::Result<()> {
        if !record.change.paths().all(|path| self.current.contains(path) || self.recent.contains(path)) {
            // Two logs feed one trace.
            let _alone = self.life.begin().and_then(|()| Head::in_order(&self.life))?;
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
