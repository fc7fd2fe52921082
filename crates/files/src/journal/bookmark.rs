//! How far somebody has read a log that is still being written.

use super::Life;
use super::head::Head;
use super::record::Record;
use super::segment::Segment;
use cutline_protocol::Epoch;
use std::io;

#[derive(Clone, Copy, Default)]
pub(crate) struct Bookmark {
    segment: Epoch,
    read_bytes: u64,
}

impl Bookmark {
    pub(crate) fn at_start_of(segment: Epoch) -> Self {
        Self { segment, read_bytes: 0 }
    }

    /// The caller holds the log in order, through `head`, so none of the records will be taken back.
    pub(crate) fn read_on(&mut self, life: &Life, head: &Head) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for epoch in (self.segment.0..=head.published()?.0).map(Epoch) {
            if epoch != self.segment {
                *self = Self::at_start_of(epoch);
            }
            let Some(segment) = Segment::open(life, epoch)? else { continue };
            for entry in segment.entries(self.read_bytes)? {
                self.read_bytes = entry.end();
                records.push(entry.record);
            }
        }
        Ok(records)
    }
}
