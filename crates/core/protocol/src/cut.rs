//! One rank's side of a snapshot: Chandy-Lamport markers, with Mattern's counts.
//!
//! The rank cuts on a request or before its first newer marker, sends a marker on every open channel, and
//! records each incoming channel until that channel's marker. It never waits for anybody. The first thing
//! on any channel is a marker too, so a channel opened in the middle of a snapshot shows its side of the cut.

use crate::audit::Tally;
use crate::{Epoch, Rank};

/// Everything after this on its channel was sent in `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Marker {
    pub epoch: Epoch,
    /// All that the channel carried before the marker, since the job began.
    pub sent_bytes: u64,
}

/// The two channels to and from one peer. Valid for ever, restores included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PairId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum OnMarker {
    Continue,
    /// Leave the marker and all behind it unread, cut for this epoch, then offer the marker again.
    CutFirst(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum OnData {
    Deliver,
    /// These bytes were in flight at the cut, so they are part of the snapshot.
    RecordAndDeliver,
}

/// Bytes were lost or doubled. The state of the receiver can no longer be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("rank {from} has sent {sent_bytes} bytes to rank {to}, which has received {received_bytes}")]
pub struct Miscount {
    pub from: Rank,
    pub to: Rank,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cut {
    rank: Rank,
    epoch: Epoch,
    pairs: Vec<Pair>,
    recording: Option<Recording>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pair {
    peer: Rank,
    sent_bytes: u64,
    received_bytes: u64,
    /// The newest marker that went out in this incarnation.
    marked: Option<Epoch>,
    /// The newest marker that came in, in this incarnation.
    heard: Option<Epoch>,
    sent_bytes_at_cut: u64,
    /// Received before the cut, plus recorded since.
    saved_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Recording {
    reported: Option<Tally>,
}

impl Cut {
    pub fn new(rank: Rank, epoch: Epoch) -> Self {
        Self { rank, epoch, pairs: Vec::new(), recording: None }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn is_recording(&self) -> bool {
        self.recording.is_some()
    }

    /// Call once for each peer, when either side first has something to say.
    pub fn open(&mut self, peer: Rank) -> PairId {
        debug_assert!(self.pairs.iter().all(|pair| pair.peer != peer), "a pair is opened once");
        self.pairs.push(Pair {
            peer,
            sent_bytes: 0,
            received_bytes: 0,
            marked: None,
            heard: None,
            sent_bytes_at_cut: 0,
            saved_bytes: 0,
        });
        PairId(self.pairs.len() - 1)
    }

    /// True while a marker has to go out before any more data may.
    #[inline]
    pub fn owes_marker(&self, pair: PairId) -> bool {
        self.pairs[pair.0].marked != Some(self.epoch)
    }

    /// Takes the marker that is owed. Call it when the link has room for one.
    pub fn poll_marker(&mut self, pair: PairId) -> Option<Marker> {
        self.owes_marker(pair).then(|| {
            let pair = &mut self.pairs[pair.0];
            pair.marked = Some(self.epoch);
            Marker { epoch: self.epoch, sent_bytes: pair.sent_bytes }
        })
    }

    /// The link has taken these bytes, and will deliver them with no further help from the image.
    #[inline]
    pub fn handle_sent(&mut self, pair: PairId, bytes: u64) {
        assert!(!self.owes_marker(pair), "data never overtakes a marker");
        self.pairs[pair.0].sent_bytes += bytes;
    }

    pub fn handle_marker(&mut self, pair: PairId, marker: Marker) -> Result<OnMarker, Miscount> {
        let pair = &mut self.pairs[pair.0];
        if marker.sent_bytes != pair.received_bytes {
            let (sent_bytes, received_bytes) = (marker.sent_bytes, pair.received_bytes);
            return Err(Miscount { from: pair.peer, to: self.rank, sent_bytes, received_bytes });
        }
        if marker.epoch > self.epoch {
            return Ok(OnMarker::CutFirst(marker.epoch));
        }
        pair.heard = Some(marker.epoch);
        Ok(OnMarker::Continue)
    }

    /// True while what comes from this peer may still be recorded.
    #[inline]
    pub fn awaits_marker(&self, pair: PairId) -> bool {
        self.recording.is_some() && self.pairs[pair.0].heard < Some(self.epoch)
    }

    /// False until the first marker, before which no data may come.
    #[inline]
    pub fn expects_data(&self, pair: PairId) -> bool {
        self.pairs[pair.0].heard.is_some()
    }

    #[inline]
    pub fn handle_data(&mut self, pair: PairId, bytes: u64) -> OnData {
        let pair = &mut self.pairs[pair.0];
        let sent_in = pair.heard.expect("a channel begins with a marker");
        pair.received_bytes += bytes;
        if sent_in < self.epoch && self.recording.is_some() {
            pair.saved_bytes += bytes;
            return OnData::RecordAndDeliver;
        }
        OnData::Deliver
    }

    /// The cut itself. Nothing may be sent or received between this and the capture of the image.
    pub fn take(&mut self, epoch: Epoch) {
        assert!(epoch > self.epoch, "a rank cuts once for each snapshot");
        self.epoch = epoch;
        self.recording = Some(Recording::default());
        for pair in &mut self.pairs {
            pair.sent_bytes_at_cut = pair.sent_bytes;
            pair.saved_bytes = pair.received_bytes;
        }
    }

    /// This rank's share of the audit, once every channel that it knows of has brought its marker, and
    /// again whenever a channel that it did not know of has changed it.
    pub fn poll_tally(&mut self) -> Option<Tally> {
        let recording = self.recording.as_mut()?;
        if self.pairs.iter().any(|pair| pair.heard.is_some_and(|heard| heard < self.epoch)) {
            return None;
        }
        let both_ways = |pair: &Pair| {
            [
                Tally::sent(self.rank, pair.peer, pair.sent_bytes_at_cut),
                Tally::received(pair.peer, self.rank, pair.saved_bytes),
            ]
        };
        let tally = self.pairs.iter().flat_map(both_ways).sum();
        (recording.reported.replace(tally) != Some(tally)).then_some(tally)
    }

    /// All that this rank has sent and received by now.
    pub fn current_tally(&self) -> Tally {
        let both_ways = |pair: &Pair| {
            [
                Tally::sent(self.rank, pair.peer, pair.sent_bytes),
                Tally::received(pair.peer, self.rank, pair.received_bytes),
            ]
        };
        self.pairs.iter().flat_map(both_ways).sum()
    }

    /// Snapshot `epoch` needs nothing more from this rank: its audit has balanced, or it was abandoned,
    /// perhaps before this rank cut for it.
    pub fn close(&mut self, epoch: Epoch) {
        if epoch >= self.epoch {
            self.epoch = epoch;
            self.recording = None;
        }
    }

    /// In a restored image: every link is gone, and each new one starts with a marker, whose count checks
    /// the replay.
    pub fn resume(&mut self, epoch: Epoch) {
        self.close(epoch);
        for pair in &mut self.pairs {
            (pair.marked, pair.heard) = (None, None);
        }
    }

    /// Counts recorded bytes as received. All of the record is replayed before any link is read.
    pub fn handle_replayed(&mut self, pair: PairId, bytes: u64) {
        let pair = &mut self.pairs[pair.0];
        assert!(pair.heard.is_none(), "the record comes before anything new");
        pair.received_bytes += bytes;
    }
}
