//! What two endpoints say to each other: a header of four words, and perhaps a payload.

use crate::fault::Garbled;
use crate::message::{LANES, Lane};
use cutline_protocol::Epoch;
use cutline_protocol::cut::Marker;

pub(crate) const HEADER_BYTES: usize = 32;

pub(crate) type Header = [u8; HEADER_BYTES];

/// Longer messages wait for their receive. Programs that send head to head count on Open MPI's figure.
pub(crate) const EAGER_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub lane: Lane,
    pub tag: u64,
    pub data: u64,
    pub len: usize,
    /// The sender's Lamport clock, of which 48 bits are sent.
    pub sent_at: u64,
}

impl Label {
    pub(crate) fn is_eager(self) -> bool {
        self.len <= EAGER_BYTES_MAX
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    /// The only frame that is not counted and never recorded.
    Marker(Marker),
    /// A short message begins, with its first bytes. For a long one this is only an offer.
    Begin(Label),
    /// More of the short message that began last.
    More,
    /// Asks for the first `len` bytes of a long message. Both ends number the offers as they pass.
    Accept { offer: u64, len: usize },
    /// More of the oldest long message that was accepted and is not complete.
    Bulk,
    /// More of a long message whose acceptance lay behind a marker. After a restore it may come before its receive.
    Ahead { offer: u64 },
    /// The sender may begin messages until their total cost reaches this.
    Credit { limit: u64 },
}

impl Frame {
    #[inline]
    pub(crate) fn encode(self) -> Header {
        let (kind, rest, words) = match self {
            Self::Marker(marker) => (b'|', 0, [marker.epoch.0, marker.sent_bytes, 0]),
            Self::Begin(label) => (
                b'b',
                u64::from(label.lane.0) | label.sent_at << 8,
                [label.tag, label.data, label.len as u64],
            ),
            Self::More => (b'm', 0, [0; 3]),
            Self::Accept { offer, len } => (b'a', 0, [offer, len as u64, 0]),
            Self::Bulk => (b'k', 0, [0; 3]),
            Self::Ahead { offer } => (b'h', 0, [offer, 0, 0]),
            Self::Credit { limit } => (b'c', 0, [limit, 0, 0]),
        };
        zerocopy::transmute!([u64::from(kind) | rest << 8, words[0], words[1], words[2]])
    }

    /// Into its header and its payload.
    #[inline]
    pub(crate) fn split(bytes: &[u8]) -> Result<(&Header, &[u8]), Garbled> {
        bytes.split_first_chunk().ok_or(Garbled("a frame is cut short"))
    }

    #[inline]
    pub(crate) fn decode(header: &Header) -> Result<Self, Garbled> {
        let [first, a, b, c]: [u64; 4] = zerocopy::transmute!(*header);
        Ok(match (first as u8, first >> 8) {
            (b'b', rest) if usize::from(rest as u8) < LANES => Self::Begin(Label {
                lane: Lane(rest as u8),
                tag: a,
                data: b,
                len: c as usize,
                sent_at: rest >> 8,
            }),
            (b'm', 0) => Self::More,
            (b'k', 0) => Self::Bulk,
            (b'h', 0) => Self::Ahead { offer: a },
            (b'a', 0) => Self::Accept { offer: a, len: b as usize },
            (b'c', 0) => Self::Credit { limit: a },
            (b'|', 0) => Self::Marker(Marker { epoch: Epoch(a), sent_bytes: b }),
            _ => return Err(Garbled("a frame is of no known kind")),
        })
    }
}
