//! The frames that were in flight at a cut, as bytes.
//!
//! An envelope that names the rank and the snapshot, then `sender: u32 | length: u32 | frame` in the order of
//! arrival, then a length of zero. The store vouches for the bytes, and the next markers for their number.

use crate::fault::Fault;
use crate::frame::Frame;
use crate::link::FRAME_BYTES_MAX;
use cutline_protocol::envelope::{Format, HEADER_BYTES, OpenError};
use cutline_protocol::{Epoch, Rank};
use std::io::{self, Read};
use zerocopy::IntoBytes;

const FORMAT: Format = Format { magic: *b"cutlchan", version: 2 };

/// With this much waiting, the checkpointer is woken to collect it.
const BATCH_BYTES: usize = 1 << 20;

/// A checkpointer that cannot keep up costs one snapshot, not the program's memory.
const UNCOLLECTED_BYTES_MAX: usize = 128 << 20;

/// A restored rank holds its whole record in memory. So a peer that has yet to cut is given no more credit once the
/// record is this long, and is asked for no more than this in long messages.
const INVITED_BYTES_MAX: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ResumeError {
    #[error("cannot reach this node's switchboard: {0}")]
    LinkBroker(io::Error),
    #[error("cannot read the recorded messages: {0}")]
    Unreadable(#[from] io::Error),
    #[error("cannot use the recorded messages: {0}")]
    Envelope(#[from] OpenError),
    #[error("the recorded messages are not those of rank {rank} in snapshot {snapshot}")]
    Foreign { rank: Rank, snapshot: Epoch },
    #[error("the recorded messages do not fit the image: {0}")]
    Misfit(#[from] Fault),
}

#[derive(Default)]
pub(crate) struct Recorder {
    uncollected: Vec<u8>,
    has_overflowed: bool,
    recorded_bytes: usize,
    accepted_bytes: usize,
}

fn name(rank: Rank, snapshot: Epoch) -> [u8; 16] {
    zerocopy::transmute!([u64::from(rank.0), snapshot.0])
}

impl Recorder {
    pub(crate) fn begin(rank: Rank, snapshot: Epoch) -> Self {
        Self { uncollected: FORMAT.seal(&name(rank, snapshot)), ..Self::default() }
    }

    pub(crate) fn has_batch(&self) -> bool {
        self.uncollected.len() >= BATCH_BYTES
    }

    pub(crate) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// False if the answer to this reply could make the record too long.
    pub(crate) fn has_room_after(&self, reply: Frame) -> bool {
        match reply {
            Frame::Accept { len, .. } => self.accepted_bytes + len <= INVITED_BYTES_MAX,
            _ => self.recorded_bytes < INVITED_BYTES_MAX,
        }
    }

    /// The reply has gone to a peer whose frames are being recorded.
    pub(crate) fn note_reply(&mut self, reply: Frame) {
        if let Frame::Accept { len, .. } = reply {
            self.accepted_bytes += len;
        }
    }

    pub(crate) fn push(&mut self, from: Rank, header: &[u8], payload: &[u8]) {
        let len = header.len() + payload.len();
        if self.has_overflowed || self.uncollected.len() + len > UNCOLLECTED_BYTES_MAX {
            *self = Self { has_overflowed: true, ..Self::default() };
            return;
        }
        self.recorded_bytes += len;
        self.uncollected.extend_from_slice([from.0, len as u32].as_bytes());
        self.uncollected.extend_from_slice(header);
        self.uncollected.extend_from_slice(payload);
    }

    pub(crate) fn collect(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.uncollected)
    }

    /// A record that has overflowed gets no end, so it can never be replayed.
    pub(crate) fn finish(mut self) -> Vec<u8> {
        self.push(Rank(0), &[], &[]);
        self.uncollected
    }
}

/// Hands each frame of a record to `replay`. Reads nothing beyond the record's end.
pub(crate) fn read(
    mut record: impl Read,
    rank: Rank,
    snapshot: Epoch,
    mut replay: impl FnMut(Rank, &[u8]) -> Result<(), Fault>,
) -> Result<(), ResumeError> {
    let mut envelope = [0; HEADER_BYTES + 16];
    record.read_exact(&mut envelope)?;
    if FORMAT.open(&envelope)?.0 != name(rank, snapshot) {
        return Err(ResumeError::Foreign { rank, snapshot });
    }
    let mut buffer = vec![0; FRAME_BYTES_MAX];
    loop {
        let mut heading = [0u32; 2];
        record.read_exact(heading.as_mut_bytes())?;
        let (from, len) = (Rank(heading[0]), heading[1] as usize);
        if len == 0 {
            return Ok(());
        }
        let frame = buffer.get_mut(..len).ok_or(Fault::Garbled { from, what: "a frame is too long" })?;
        record.read_exact(frame)?;
        replay(from, frame)?;
    }
}
