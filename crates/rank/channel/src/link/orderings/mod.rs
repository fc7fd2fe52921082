//! The ring and the bell under loom, which tries the interleavings of two ranks, and the stale values that
//! their orderings allow. Both files are compiled here a second time, as they are, over loom's memory.
#![expect(clippy::duplicate_mod, reason = "that is the point")]

#[path = "../doorbell.rs"]
#[expect(dead_code, reason = "nobody gets up here")]
mod doorbell;
mod memory;
#[path = "../ring.rs"]
mod ring;

use super::{Link, Taker};
use crate::frame::HEADER_BYTES;
use cutline_guest::private::Fd;
use doorbell::{Doorbell, Listener};
use memory::{self as atomic, RingMemory, Segment};
use ring::RingLink;
use rustix::event::{EventfdFlags, eventfd};
use std::sync::Arc;
use std::time::Duration;

/// A payload that looks like the stamp of the frame that will start on its second line, one lap later.
const DECOY: [u64; 4] = [0, 0, 0, 1 << 63 | 5 << 20 | HEADER_BYTES as u64];
/// In lines: 2, 1, 1, then round again with 1, and 2 where the decoy lay.
const PAYLOADS: [&[u64]; 5] = [&DECOY, &[1], &[2], &[3], &[4; 4]];

struct Rank {
    link: RingLink,
    listener: Listener,
    /// How many of the payloads it has sent, or received.
    count: usize,
}

fn pair() -> [Rank; 2] {
    let segment = Arc::new(Segment::default());
    let events = [0, 1].map(|_| eventfd(0, EventfdFlags::NONBLOCK).unwrap());
    let doorbell = |slot: usize| {
        Doorbell::new(segment.clone(), slot, Fd::adopt(events[slot].try_clone().unwrap()).unwrap())
    };
    [0, 1].map(|slot| {
        let mut listener = Listener::new(doorbell(slot));
        listener.add(1 - slot, 0);
        Rank { link: RingLink::new(slot, doorbell(1 - slot)), listener, count: 0 }
    })
}

fn payload(number: usize) -> &'static [u8] {
    zerocopy::IntoBytes::as_bytes(PAYLOADS[number])
}

impl Rank {
    /// Sends as far as there is room, but not beyond `end`.
    fn send(&mut self, end: usize) {
        while self.count < end && self.link.has_room(payload(self.count).len()) {
            self.link.push(&[self.count as u8; HEADER_BYTES], payload(self.count));
            self.count += 1;
        }
        self.link.flush();
    }

    fn receive(&mut self) {
        self.listener.poll(|peer| {
            let before = self.count;
            let mut take = |header: &[u8; HEADER_BYTES], bytes: &[u8]| {
                assert_eq!((header, bytes), (&[self.count as u8; HEADER_BYTES], payload(self.count)));
                self.count += 1;
                true
            };
            assert!(peer != 0 || self.link.drain(&mut take).is_ok());
            self.count > before
        });
    }

    fn was_woken(&self) -> bool {
        rustix::io::read(self.listener.event(), &mut [0; 8]).is_ok()
    }
}

/// Runs the two sides at once, in every way that loom knows, and then `judge`.
fn race(prepare: fn(&mut [Rank; 2]), write: fn(&mut Rank), read: fn(&mut Rank), judge: fn(Rank, Rank)) {
    let mut model = loom::model::Builder::new();
    model.max_branches = 10_000;
    model.check(move || {
        let mut ranks = pair();
        prepare(&mut ranks);
        let [mut writer, reader] = ranks;
        // Loom's threads have small stacks.
        let mut reader = Box::new(reader);
        let reading = loom::thread::spawn(move || {
            read(&mut reader);
            reader
        });
        write(&mut writer);
        judge(writer, *reading.join().unwrap());
    });
}

#[test]
fn frames_arrive_whole_and_in_order_while_the_ring_is_used_again() {
    let finish = |mut writer: Rank, mut reader: Rank| {
        for _ in 0..3 {
            writer.send(PAYLOADS.len());
            reader.receive();
        }
        assert_eq!(reader.count, PAYLOADS.len());
    };
    race(|[writer, _]| writer.send(2), |writer| writer.send(PAYLOADS.len()), Rank::receive, finish);
}

fn lie_down_after_a_last_look(reader: &mut Rank) {
    reader.listener.fall_asleep();
    reader.receive();
}

fn has_it_or_was_woken(_: Rank, reader: Rank) {
    assert!(reader.count == 1 || reader.was_woken(), "the reader sleeps on a frame");
}

#[test]
fn a_reader_never_sleeps_through_a_frame() {
    race(|_| (), |writer| writer.send(1), lie_down_after_a_last_look, has_it_or_was_woken);
}

/// Gives the reader so many quiet neighbours that its poll number `POLLS_PER_REVIEW` stops watching them all.
fn poll_among_quiet_neighbours(reader: &mut Rank, polls: u32) {
    (1..9).for_each(|slot| reader.listener.add(slot, slot));
    (0..polls).for_each(|_| reader.listener.poll(|_| false));
}

#[test]
fn nor_through_one_from_a_neighbour_that_it_no_longer_watches() {
    let prepare =
        |[_, reader]: &mut [Rank; 2]| poll_among_quiet_neighbours(reader, doorbell::POLLS_PER_REVIEW);
    race(prepare, |writer| writer.send(1), lie_down_after_a_last_look, has_it_or_was_woken);
}

#[test]
fn a_frame_that_comes_just_as_the_reader_stops_watching_is_found() {
    let prepare =
        |[_, reader]: &mut [Rank; 2]| poll_among_quiet_neighbours(reader, doorbell::POLLS_PER_REVIEW - 1);
    race(
        prepare,
        |writer| writer.send(1),
        Rank::receive,
        |_, mut reader| {
            reader.receive();
            assert_eq!(reader.count, 1);
        },
    );
}

#[test]
fn a_reader_that_has_been_spinning_only_naps_until_it_has_looked_again() {
    let lie_down = |reader: &mut Rank| {
        assert!(reader.listener.fall_asleep() < Duration::from_millis(1));
        reader.receive();
    };
    race(
        |[_, reader]| reader.listener.spin(),
        |writer| writer.send(1),
        lie_down,
        |mut writer, mut reader| {
            assert_eq!(reader.listener.fall_asleep(), Duration::MAX);
            reader.receive();
            assert_eq!(reader.count, 1);
            reader.was_woken();
            writer.send(2);
            assert!(reader.was_woken(), "the writer rings again");
        },
    );
}

#[test]
fn a_frame_that_comes_just_as_a_spinning_reader_stops_watching_is_found() {
    let prepare = |[_, reader]: &mut [Rank; 2]| {
        reader.listener.spin();
        poll_among_quiet_neighbours(reader, doorbell::POLLS_PER_REVIEW - 1)
    };
    race(
        prepare,
        |writer| writer.send(1),
        Rank::receive,
        |_, mut reader| {
            reader.receive();
            assert_eq!(reader.count, 1);
        },
    );
}

#[test]
fn a_writer_never_sleeps_through_the_making_of_room() {
    let lie_down_if_still_full = |writer: &mut Rank| {
        writer.listener.fall_asleep();
        writer.send(3);
    };
    race(
        |[writer, _]| writer.send(2),
        lie_down_if_still_full,
        Rank::receive,
        |writer, _| {
            assert!(writer.count == 3 || writer.was_woken(), "the writer sleeps on an empty ring");
        },
    );
}
