//! MPI's rules for which message goes to which receive, on a rank that talks to itself.

use crate::cluster::*;
use cutline_channel::{Completion, Endpoint, Lane, Outcome};
use cutline_protocol::Rank;
use std::ptr::null_mut;

fn alone(program: impl Fn(&Endpoint) + Sync) {
    Cluster::new(&[0]).run(|_, endpoint| program(endpoint));
}

fn post(endpoint: &Endpoint, from: Option<Rank>, tag: u64, ignore: u64, context: usize) {
    // SAFETY: no bytes are lent.
    unsafe { endpoint.receive(LANE, from, tag, ignore, null_mut(), 0, context) };
}

#[test]
fn matching_agrees_with_a_search_from_the_oldest() {
    const FENCE: Lane = Lane(1);
    alone(|endpoint| {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut messages, mut receives) = (Vec::<(u64, usize)>::new(), Vec::<(u64, u64, usize)>::new());
        for number in 0..20_000 {
            let (tag, ignore) = (random.u64(..64), [0, 0, 0, 0, 1, 0b111000][random.usize(..6)]);
            // Each side has the upper hand for a while, so that both queues grow long.
            let expected = if random.u8(..4) < [1, 3][number / 2500 % 2] {
                endpoint.inject(LANE, Rank(0), tag, number as u64, &[]).unwrap();
                endpoint.inject(FENCE, Rank(0), 0, 0, &[]).unwrap();
                until(|| endpoint.claim(FENCE, None, 0, 0));
                let oldest = receives.iter().position(|&(wanted, ignore, _)| (wanted ^ tag) & !ignore == 0);
                messages.extend(oldest.is_none().then_some((tag, number)));
                oldest.map(|at| (number, receives.remove(at).2))
            } else {
                post(endpoint, random.bool().then_some(Rank(0)), tag, ignore, number);
                let oldest = messages.iter().position(|&(sent, _)| (sent ^ tag) & !ignore == 0);
                receives.extend(oldest.is_none().then_some((tag, ignore, number)));
                oldest.map(|at| (messages.remove(at).1, number))
            };
            let matched = endpoint.poll(LANE).map(|done| match done.outcome {
                Outcome::Received { arrival, .. } => (arrival.data as usize, done.context),
                other => panic!("{other:?}"),
            });
            assert_eq!(matched, expected);
        }
    });
}

#[test]
fn a_receive_that_names_a_sender_takes_nobody_elses_message() {
    Cluster::new(&[0, 0, 1]).run(|rank, endpoint| {
        if rank > 0 {
            endpoint.get(0, 0, 0);
            return endpoint.put(0, 7, &[rank as u8]);
        }
        endpoint.put(1, 0, &[]);
        eventually(|| endpoint.peek(LANE, None, 7, 0).is_some());
        endpoint.put(2, 0, &[]);
        assert_eq!([endpoint.get(2, 7, 1), endpoint.get(1, 7, 1)], [[2], [1]]);
    });
}

#[test]
fn a_short_buffer_gets_the_beginning_and_not_a_byte_more() {
    alone(|endpoint| {
        for (len, capacity) in [(100, 10), (60_000, 40_000), (500_000, 100_000), (500_000, 0)] {
            let (sent, mut buffer) = (noise(3, len), vec![0; len]);
            // SAFETY: without a context the bytes are free on return.
            unsafe { endpoint.send(LANE, Rank(0), 0, 0, sent.as_ptr(), len, None) };
            let (arrival, stored_len) = endpoint.get_matching(None, 0, 0, &mut buffer[..capacity]);
            assert_eq!((arrival.len, stored_len), (len, capacity));
            assert!(
                buffer[..capacity] == sent[..capacity] && buffer[capacity..].iter().all(|&byte| byte == 0)
            );
        }
    });
}

#[test]
fn a_claimed_message_goes_to_its_claimant_alone() {
    alone(|endpoint| {
        [b"one", b"two"].iter().for_each(|bytes| endpoint.put(0, 4, *bytes));
        let (arrival, claim) = until(|| endpoint.claim(LANE, None, 0, !0));
        assert_eq!((arrival.tag, arrival.data, arrival.len), (4, !4, 3));
        assert_eq!(endpoint.get(0, 4, 3), b"two");
        let mut buffer = [0; 3];
        // SAFETY: the buffer outlives the completion.
        unsafe { endpoint.receive_claimed(claim, buffer.as_mut_ptr(), 3, 9) };
        assert_eq!((endpoint.wait().context, &buffer), (9, b"one"));
    });
}

#[test]
fn a_cancelled_receive_takes_no_message() {
    alone(|endpoint| {
        (1..=3).for_each(|context| post(endpoint, None, 0, 0, context));
        for context in [2, 1] {
            assert!(endpoint.cancel(LANE, context));
            assert_eq!(endpoint.wait(), Completion { context, outcome: Outcome::Cancelled });
        }
        endpoint.inject(LANE, Rank(0), 0, 0, &[]).unwrap();
        assert_eq!(endpoint.wait().context, 3);
        assert!(!endpoint.cancel(LANE, 3));
    });
}

#[test]
fn what_was_sent_before_word_of_a_discard_is_dropped_however_late_it_comes() {
    const OLD: u64 = 0x100;
    let has_discarded = std::sync::Barrier::new(2);
    Cluster::new(&[0, 0, 1]).run(|rank, endpoint| match rank {
        0 => {
            endpoint.discard(LANE, OLD, 0xff);
            has_discarded.wait();
            endpoint.put(1, 0, &[]);
            assert_eq!([endpoint.get(2, OLD + 1, 1), endpoint.get(2, 1, 1)], [[3], [2]]);
        }
        1 => {
            // It passes the word on only when it is asked.
            endpoint.get(2, 1, 0);
            endpoint.put(2, 0, &endpoint.get(0, 0, 0));
        }
        _ => {
            has_discarded.wait();
            [1, 50_000, 100_000].into_iter().for_each(|len| endpoint.put(0, OLD + 1, &vec![1; len]));
            endpoint.put(0, 1, &[2]);
            endpoint.put(1, 1, &[]);
            endpoint.get(1, 0, 0);
            endpoint.put(0, OLD + 1, &[3]);
        }
    });
}
