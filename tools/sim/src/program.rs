//! The simulated model. It knows nothing of snapshots, and its answer depends on every word it receives.
//!
//! In each step a rank takes in the last step's message, appends a line to the shared file, and sends to
//! another peer. Some ranks send much and most little, and a pair may first meet late in the run. Messages
//! leave a word at a time, so a cut can fall inside one.

use cutline_protocol::Rank;
use std::collections::{BTreeMap, VecDeque};

/// Who sends how much to whom, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pattern {
    pub(crate) seed: u64,
    pub(crate) ranks: u32,
    pub(crate) steps: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Word {
    /// Its place in its channel. Only the oracle looks at this.
    pub(crate) number: u64,
    value: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Program {
    pattern: Pattern,
    pub(crate) rank: Rank,
    pub(crate) step: u32,
    state: u64,
    pub(crate) peers: BTreeMap<Rank, Mailbox>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Mailbox {
    pub(crate) sent: u64,
    pub(crate) received: u64,
    unsent: VecDeque<u64>,
    unread: VecDeque<u64>,
}

impl Pattern {
    /// How far round the ring everybody sends in this step. The reach grows as the run goes on.
    fn stride(self, step: u32) -> u32 {
        let reach = (2 + step / 4).min(self.ranks - 1).clamp(1, 8);
        1 + (mix(self.seed, step.into()) % u64::from(reach)) as u32
    }

    fn words(self, step: u32, from: Rank) -> usize {
        let is_busy = mix(self.seed, !u64::from(from.0)).is_multiple_of(4);
        let draw = mix(mix(self.seed, step.into()), from.0.into());
        let is_last = step + 1 == self.steps;
        if is_last { 0 } else { (draw % if is_busy { 6 } else { 3 }) as usize }
    }

    pub(crate) fn total_words(self) -> u64 {
        (0..self.steps)
            .flat_map(|step| (0..self.ranks).map(move |from| self.words(step, Rank(from)) as u64))
            .sum()
    }

    /// Each rank's lines after a run with no network, no snapshots and no faults.
    pub(crate) fn plain_run(self) -> Vec<Vec<u64>> {
        let mut programs: Vec<_> = (0..self.ranks).map(|rank| Program::new(self, Rank(rank))).collect();
        let mut lines = vec![Vec::new(); programs.len()];
        for _ in 0..self.steps {
            for (program, lines) in programs.iter_mut().zip(&mut lines) {
                lines.push(program.compute());
            }
            for from in 0..programs.len() {
                while let Some(to) = programs[from].next_addressee() {
                    let word = programs[from].send(to);
                    programs[to.0 as usize].receive(Rank(from as u32), word);
                }
            }
        }
        lines
    }
}

impl Program {
    pub(crate) fn new(pattern: Pattern, rank: Rank) -> Self {
        Self { pattern, rank, step: 0, state: rank.0.into(), peers: BTreeMap::new() }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.step == self.pattern.steps && self.next_addressee().is_none()
    }

    pub(crate) fn last_line(&self) -> u64 {
        self.state
    }

    pub(crate) fn can_compute(&self) -> bool {
        let has_arrived =
            |(from, words)| self.peers.get(&from).is_some_and(|peer| peer.unread.len() >= words);
        self.step < self.pattern.steps && self.awaited().is_none_or(has_arrived)
    }

    /// Does one step, and returns its line for the file.
    pub(crate) fn compute(&mut self) -> u64 {
        if let Some((from, words)) = self.awaited() {
            self.state = self.peers.entry(from).or_default().unread.drain(..words).fold(self.state, mix);
        }
        self.state = mix(self.state, self.step.into());
        let to = Rank((self.rank.0 + self.pattern.stride(self.step)) % self.pattern.ranks);
        for word in 0..self.pattern.words(self.step, self.rank) {
            self.peers.entry(to).or_default().unsent.push_back(mix(self.state, word as u64));
        }
        self.step += 1;
        self.state
    }

    pub(crate) fn next_addressee(&self) -> Option<Rank> {
        self.peers.iter().find(|(_, peer)| !peer.unsent.is_empty()).map(|(&to, _)| to)
    }

    pub(crate) fn send(&mut self, to: Rank) -> Word {
        let peer = self.peers.entry(to).or_default();
        peer.sent += 1;
        Word { number: peer.sent, value: peer.unsent.pop_front().expect("there is a word for the addressee") }
    }

    pub(crate) fn receive(&mut self, from: Rank, word: Word) {
        let peer = self.peers.entry(from).or_default();
        peer.received += 1;
        peer.unread.push_back(word.value);
    }

    pub(crate) fn awaited(&self) -> Option<(Rank, usize)> {
        let (step, ranks) = (self.step.checked_sub(1)?, self.pattern.ranks);
        let from = Rank((self.rank.0 + ranks - self.pattern.stride(step)) % ranks);
        Some((from, self.pattern.words(step, from))).filter(|(_, words)| *words > 0)
    }
}

/// SplitMix64's finalizer, over both values.
pub(crate) fn mix(a: u64, b: u64) -> u64 {
    let mut x = a.rotate_left(17) ^ b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
