//! What the cut and the audit promise, played out on ranks whose channels are queues.

use cutline_protocol::audit::Tally;
use cutline_protocol::cut::{Cut, Marker, Miscount, OnData, OnMarker, PairId};
use cutline_protocol::{Epoch, Rank};
use std::collections::{BTreeMap, VecDeque};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[derive(Clone)]
enum Item {
    Marker(Marker),
    Data(String),
}

/// All that an image would hold.
#[derive(Clone)]
struct Process {
    cut: Cut,
    pairs: BTreeMap<usize, PairId>,
    /// By peer.
    sent: [String; 3],
    received: [String; 3],
}

impl Process {
    fn pair(&mut self, peer: usize) -> PairId {
        *self.pairs.entry(peer).or_insert_with(|| self.cut.open(Rank(peer as u32)))
    }
}

struct Group {
    ranks: [Process; 3],
    channels: [[VecDeque<Item>; 3]; 3],
    images: [Option<Process>; 3],
    records: [Vec<(usize, String)>; 3],
    tallies: [Option<Tally>; 3],
}

impl Group {
    fn new() -> Self {
        Self::of([0, 1, 2].map(|rank| {
            let (pairs, sent, received) = Default::default();
            Process { cut: Cut::new(Rank(rank), Epoch(0)), pairs, sent, received }
        }))
    }

    fn of(ranks: [Process; 3]) -> Self {
        let (channels, images, records, tallies) = Default::default();
        Self { ranks, channels, images, records, tallies }
    }

    fn mark(&mut self, from: usize, to: usize) {
        let pair = self.ranks[from].pair(to);
        self.channels[from][to].extend(self.ranks[from].cut.poll_marker(pair).map(Item::Marker));
    }

    fn send(&mut self, from: usize, to: usize, text: &str) {
        self.mark(from, to);
        let sender = &mut self.ranks[from];
        sender.cut.handle_sent(sender.pairs[&to], text.len() as u64);
        sender.sent[to] += text;
        self.channels[from][to].push_back(Item::Data(text.into()));
    }

    /// The rank is asked to cut. It may have done so already, on a marker.
    fn request(&mut self, rank: usize, epoch: u64) {
        if self.ranks[rank].cut.epoch() < Epoch(epoch) {
            self.ranks[rank].cut.take(Epoch(epoch));
            (self.images[rank], self.records[rank], self.tallies[rank]) =
                (Some(self.ranks[rank].clone()), vec![], None);
            self.ranks[rank].pairs.clone().into_keys().for_each(|peer| self.mark(rank, peer));
        }
    }

    fn request_all(&mut self, epoch: u64) {
        (0..3).for_each(|rank| self.request(rank, epoch));
    }

    /// The receiver reads one item, if there is one.
    fn step(&mut self, from: usize, to: usize) -> Result<(), Miscount> {
        let Some(item) = self.channels[from][to].pop_front() else { return Ok(()) };
        let pair = self.ranks[to].pair(from);
        match item {
            Item::Marker(marker) => {
                while let OnMarker::CutFirst(epoch) = self.ranks[to].cut.handle_marker(pair, marker)? {
                    self.request(to, epoch.0);
                }
            }
            Item::Data(text) => {
                self.ranks[to].received[from] += &text;
                if self.ranks[to].cut.handle_data(pair, text.len() as u64) == OnData::RecordAndDeliver {
                    self.records[to].push((from, text));
                }
            }
        }
        Ok(())
    }

    fn drain(&mut self, from: usize, to: usize) -> Result<(), Miscount> {
        (0..self.channels[from][to].len()).try_for_each(|_| self.step(from, to))
    }

    /// Collects the reports. `None` until every rank has made one.
    fn audit(&mut self) -> Option<bool> {
        for (rank, tally) in self.ranks.iter_mut().zip(&mut self.tallies) {
            *tally = rank.cut.poll_tally().or(*tally);
        }
        self.tallies.into_iter().sum::<Option<Tally>>().map(Tally::balances)
    }

    fn restore(&self, epoch: u64) -> Self {
        Self::of([A, B, C].map(|rank| {
            let mut process = self.images[rank].clone().expect("every rank has cut");
            process.cut.resume(Epoch(epoch));
            for (from, text) in &self.records[rank] {
                let pair = process.pair(*from);
                process.cut.handle_replayed(pair, text.len() as u64);
                process.received[*from] += text;
            }
            process
        }))
    }

    fn has_received_exactly_what_was_sent(&self) -> bool {
        (0..9).all(|pair| self.ranks[pair / 3].sent[pair % 3] == self.ranks[pair % 3].received[pair / 3])
    }
}

#[test]
fn p2_a_message_sent_after_the_cut_is_in_nobodys_image() {
    let mut group = Group::new();
    group.request(A, 1);
    group.send(A, B, "too new");
    group.drain(A, B).unwrap();
    assert_eq!(group.ranks[B].received[A], "too new", "the marker made B cut, and then B went on");
    group.request_all(1);
    assert_eq!(group.audit(), Some(true));
    assert_eq!(group.restore(1).ranks[B].received[A], "");
}

#[test]
fn p3_a_message_in_flight_at_the_cut_arrives_once_and_before_anything_new() {
    let mut group = Group::new();
    group.send(A, B, "received, ");
    group.drain(A, B).unwrap();
    group.send(A, B, "in flight, ");
    group.request_all(1);
    assert_eq!(group.audit(), None, "B is waiting for A's marker");
    group.drain(A, B).unwrap();
    assert_eq!(group.audit(), Some(true));
    let mut restored = group.restore(1);
    restored.send(A, B, "new");
    restored.drain(A, B).unwrap();
    assert_eq!(restored.ranks[B].received[A], "received, in flight, new");
}

#[test]
fn race_2_a_channel_that_its_receiver_has_never_heard_of_delays_the_audit() {
    let mut group = Group::new();
    group.send(C, B, "still in the listen queue");
    group.request_all(1);
    assert_eq!(group.audit(), Some(false), "everybody has reported, and it means not yet");
    group.step(C, B).unwrap();
    group.step(C, B).unwrap();
    assert_eq!(group.audit(), Some(false), "B says nothing new before the marker");
    group.drain(C, B).unwrap();
    assert_eq!(group.audit(), Some(true));
    assert!(group.restore(1).has_received_exactly_what_was_sent());
}

#[test]
fn race_3_a_cut_may_fall_in_the_middle_of_a_message_at_both_ends() {
    let mut group = Group::new();
    group.send(A, B, "one lo");
    group.drain(A, B).unwrap();
    group.send(A, B, "ng mes");
    group.request_all(1);
    group.send(A, B, "sage");
    group.drain(A, B).unwrap();
    assert_eq!(group.audit(), Some(true));
    let mut restored = group.restore(1);
    restored.send(A, B, "sage");
    restored.drain(A, B).unwrap();
    assert_eq!(restored.ranks[B].received[A], "one long message");
}

#[test]
fn an_abandoned_snapshot_leaves_nothing_in_the_next() {
    let mut group = Group::new();
    group.send(A, B, "first ");
    group.request(A, 1);
    group.send(A, B, "second");
    group.ranks.iter_mut().for_each(|rank| rank.cut.close(Epoch(1)));
    group.request_all(2);
    group.drain(A, B).unwrap();
    assert_eq!(group.audit(), Some(true));
    assert_eq!(group.restore(2).ranks[B].received[A], "first second");
}

#[test]
fn p10_bytes_lost_on_the_way_or_in_the_record_are_found_at_the_next_marker() {
    let miscount = Err(Miscount { from: Rank(0), to: Rank(1), sent_bytes: 4, received_bytes: 0 });
    let in_flight = || {
        let mut group = Group::new();
        group.send(A, B, "lost");
        group.request_all(1);
        group
    };
    let mut group = in_flight();
    group.channels[A][B].remove(1);
    assert_eq!(group.drain(A, B), miscount);

    let mut group = in_flight();
    group.drain(A, B).unwrap();
    group.records[B].clear();
    let mut restored = group.restore(1);
    restored.send(A, B, "next");
    assert_eq!(restored.drain(A, B), miscount);
}

#[test]
fn a_loss_on_one_channel_does_not_hide_a_duplicate_on_another() {
    let [a, b, c] = [0, 1, 2].map(Rank);
    let audit = |at_b, at_c| {
        let received = [Tally::received(a, b, at_b), Tally::received(a, c, at_c)];
        [Tally::sent(a, b, 5 << 32), Tally::sent(a, c, 10)]
            .into_iter()
            .chain(received)
            .sum::<Tally>()
            .balances()
    };
    assert!(audit(5 << 32, 10));
    assert!(!audit((5 << 32) - 1, 11) && !audit(10, 5 << 32) && !audit(4 << 32, 10));
}

#[test]
fn p2_and_p3_hold_whenever_the_audit_balances_through_a_storm_of_restores() {
    let (mut group, mut epoch, mut restores) = (Group::new(), 1, 0);
    let mut seed = 1u64;
    let mut random = |below: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as usize % below
    };
    for step in 0..200_000 {
        let (from, to) = (random(3), random(3));
        match random(200) {
            0 => {
                group.ranks.iter_mut().for_each(|rank| rank.cut.close(Epoch(epoch)));
                (group.tallies, epoch) = (Default::default(), epoch + 1);
            }
            1..20 => group.request(from, epoch),
            20..60 => group.send(from, to, &(step % 97).to_string()),
            _ => group.step(from, to).unwrap(),
        }
        if group.audit() == Some(true) {
            (group, epoch, restores) = (group.restore(epoch), epoch + 1, restores + 1);
            assert!(group.has_received_exactly_what_was_sent());
        }
    }
    assert!(restores > 500);
}
