//! One rank's process: the program, with the production [`Cut`] between it and its channels.

use crate::oracle::{self, Violation};
use crate::program::{Program, Word};
use cutline_protocol::audit::Tally;
use cutline_protocol::cut::{Cut, Marker, OnData, OnMarker, PairId};
use cutline_protocol::{Epoch, Rank};
use std::collections::BTreeMap;

/// What travels on a channel. To the [`Cut`], a word is one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Frame {
    Marker(Marker),
    Data(Word),
}

/// All that an image holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Memory {
    pub(crate) program: Program,
    cut: Cut,
    pairs: BTreeMap<Rank, PairId>,
}

/// One rank's share of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Saved {
    pub(crate) image: Memory,
    pub(crate) record: Vec<(Rank, Word)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RankProcess {
    pub(crate) memory: Memory,
    prepared: Option<Epoch>,
    saved: Option<Saved>,
    tally: Option<Tally>,
}

impl Memory {
    pub(crate) fn current_tally(&self) -> Tally {
        self.cut.current_tally()
    }
}

impl RankProcess {
    pub(crate) fn launch(program: Program, epoch: Epoch) -> Self {
        Self::with(Memory { cut: Cut::new(program.rank, epoch), program, pairs: BTreeMap::new() })
    }

    pub(crate) fn restore(saved: &Saved, epoch: Epoch) -> Result<Self, Violation> {
        let mut process = Self::with(saved.image.clone());
        process.memory.cut.resume(epoch);
        for &(from, word) in &saved.record {
            let pair = process.pair(from);
            process.memory.cut.handle_replayed(pair, 1);
            process.deliver(from, word)?;
        }
        Ok(process)
    }

    fn with(memory: Memory) -> Self {
        Self { memory, prepared: None, saved: None, tally: None }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.memory.cut.epoch()
    }

    /// Of the open snapshot, once this rank has cut.
    pub(crate) fn image(&self) -> Option<&Memory> {
        self.saved.as_ref().map(|saved| &saved.image)
    }

    pub(crate) fn is_prepared_for(&self, epoch: Epoch) -> bool {
        self.prepared == Some(epoch)
    }

    pub(crate) fn prepare(&mut self, epoch: Epoch) {
        (self.prepared, self.saved, self.tally) = (Some(epoch), None, None);
    }

    pub(crate) fn cut(&mut self, epoch: Epoch) {
        if epoch <= self.epoch() {
            return;
        }
        if self.is_prepared_for(epoch) {
            self.memory.cut.take(epoch);
            self.saved = Some(Saved { image: self.memory.clone(), record: Vec::new() });
        } else {
            // No snapshot is cut before every rank has prepared it, so this one was abandoned.
            self.close(epoch);
        }
    }

    /// The share of the audit that this rank last reported.
    pub(crate) fn tally(&mut self) -> Option<Tally> {
        self.tally = self.memory.cut.poll_tally().or(self.tally);
        self.tally
    }

    /// Seals or abandons the snapshot, and hands over what was saved of it.
    pub(crate) fn close(&mut self, epoch: Epoch) -> Option<Saved> {
        self.memory.cut.close(epoch);
        self.prepared.take_if(|prepared| *prepared <= epoch)?;
        self.tally = None;
        self.saved.take()
    }

    pub(crate) fn owes_marker(&self) -> bool {
        self.memory.pairs.values().any(|&pair| self.memory.cut.owes_marker(pair))
    }

    pub(crate) fn poll_marker(&mut self) -> Option<(Rank, Frame)> {
        let Memory { cut, pairs, .. } = &mut self.memory;
        pairs.iter().find_map(|(&to, &pair)| Some((to, Frame::Marker(cut.poll_marker(pair)?))))
    }

    /// The program's next word, or the marker that has to go before it.
    pub(crate) fn poll_data(&mut self) -> Option<(Rank, Frame)> {
        let to = self.memory.program.next_addressee()?;
        let pair = self.pair(to);
        if let Some(marker) = self.memory.cut.poll_marker(pair) {
            return Some((to, Frame::Marker(marker)));
        }
        self.memory.cut.handle_sent(pair, 1);
        Some((to, Frame::Data(self.memory.program.send(to))))
    }

    pub(crate) fn handle_frame(&mut self, from: Rank, frame: Frame) -> Result<(), Violation> {
        let pair = self.pair(from);
        match frame {
            Frame::Marker(marker) => {
                while let OnMarker::CutFirst(epoch) = self.memory.cut.handle_marker(pair, marker)? {
                    self.cut(epoch);
                }
                Ok(())
            }
            Frame::Data(word) => {
                if self.memory.cut.handle_data(pair, 1) == OnData::RecordAndDeliver {
                    self.saved.iter_mut().for_each(|saved| saved.record.push((from, word)));
                }
                self.deliver(from, word)
            }
        }
    }

    fn deliver(&mut self, from: Rank, word: Word) -> Result<(), Violation> {
        oracle::check_delivery(&self.memory.program, from, word)?;
        self.memory.program.receive(from, word);
        Ok(())
    }

    fn pair(&mut self, peer: Rank) -> PairId {
        let Memory { cut, pairs, .. } = &mut self.memory;
        *pairs.entry(peer).or_insert_with(|| cut.open(peer))
    }
}
