//! A connection that breaks costs time and nothing else. Bytes that go missing inside one stop the rank.

use crate::cluster::*;
use crate::relay::Relay;
use crate::traffic::Traffic;
use cutline_channel::Fault;
use cutline_protocol::Rank;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

fn through_relay(placement: &[usize]) -> (Cluster, Arc<Relay>) {
    let relay = Arc::<Relay>::default();
    (Cluster::behind(placement, |address| relay.front(address)), relay)
}

#[test]
fn resets_under_load_lose_and_double_nothing() {
    let (cluster, relay) = through_relay(&[0, 1, 2, 2]);
    relay.lifetime_bytes_max.store(3 << 20, Relaxed);
    cluster.run(|rank, endpoint| Traffic::new(rank, 4, 2000).finish(endpoint));
    assert!(relay.connections.load(Relaxed) > 50);
}

#[test]
fn resets_during_handshakes_lose_and_double_nothing() {
    let (cluster, relay) = through_relay(&[0, 1]);
    relay.lifetime_bytes_max.store(600, Relaxed);
    cluster.run(|rank, endpoint| {
        for round in 0..30 {
            endpoint.put(1 - rank, 0, &[round]);
            assert_eq!(endpoint.get(1 - rank, 0, 1), [round]);
        }
    });
    assert!(relay.connections.load(Relaxed) > 5);
}

#[test]
fn a_silent_cut_is_reported_and_then_mended_while_the_sender_computes() {
    let (cluster, relay) = through_relay(&[0, 1]);
    let (unreachable, is_received) = (|| cluster.nodes[0].link_broker.unreachable(), AtomicBool::new(false));
    cluster.run(|rank, endpoint| {
        if rank == 1 {
            endpoint.get(0, 0, 0);
            endpoint.put(0, 0, &[]);
            assert_eq!(endpoint.get(0, 0, 100), b"into the void");
            return is_received.store(true, Relaxed);
        }
        endpoint.put(1, 0, &[]);
        endpoint.get(1, 0, 0);
        relay.cut();
        endpoint.put(1, 0, b"into the void");
        eventually(|| unreachable().len() == 1);
        relay.heal();
        eventually(|| is_received.load(Relaxed) && unreachable().is_empty());
    });
}

#[test]
fn a_stopped_rank_does_not_make_its_node_unreachable() {
    let cluster = Cluster::new(&[0, 1]);
    let [sender, receiver] = &cluster.ranks[..] else { unreachable!() };
    let (sent, mut received) = (noise(0, 40 << 20), vec![0; 40 << 20]);
    // SAFETY: both buffers outlive the completions.
    unsafe {
        sender.send(LANE, Rank(1), 0, 0, sent.as_ptr(), sent.len(), Some(0));
        receiver.receive(LANE, None, 0, 0, received.as_mut_ptr(), sent.len(), 0);
    }
    eventually(|| sender.poll(LANE).or(receiver.poll(LANE)).is_none() && received[0] == sent[0]);
    let stopped = Instant::now();
    eventually(|| {
        assert_eq!((sender.poll(LANE), cluster.nodes[0].link_broker.unreachable()), (None, vec![]));
        stopped.elapsed() > Duration::from_secs(7)
    });
    until(|| [sender.poll(LANE), receiver.poll(LANE)][1]);
    assert!(received == sent);
}

#[test]
fn bytes_lost_inside_a_connection_are_a_fault() {
    let (cluster, relay) = through_relay(&[0, 1]);
    let [sender, receiver] = &cluster.ranks[..] else { unreachable!() };
    let send = || sender.inject(LANE, Rank(1), 0, 0, &[]).map(|()| sender.tend());
    send().unwrap();
    eventually(|| sender.poll(LANE).is_none() && receiver.peek(LANE, None, 0, 0).is_some());
    // Once the answer is through, nothing is on its way back, so the loss falls on the way there.
    receiver.inject(LANE, Rank(0), 0, 0, &[]).unwrap();
    eventually(|| receiver.poll(LANE).is_none() && sender.peek(LANE, None, 0, 0).is_some());
    relay.bytes_to_lose.store(3, Relaxed);
    let fault = until(|| send().ok().and(None).or(receiver.tend().fault));
    assert!(matches!(fault, Fault::Garbled { from: Rank(0), .. }));
}

#[test]
fn a_message_that_has_lost_bytes_is_never_delivered() {
    let (cluster, relay) = through_relay(&[0, 1]);
    let [sender, receiver] = &cluster.ranks[..] else { unreachable!() };
    for (from, to, rank) in [(sender, receiver, Rank(1)), (receiver, sender, Rank(0))] {
        from.inject(LANE, rank, 0, 0, &[]).unwrap();
        eventually(|| from.poll(LANE).is_none() && to.claim(LANE, None, 0, 0).is_some());
    }
    relay.bytes_to_lose.store(3, Relaxed);
    sender.inject(LANE, Rank(1), 1, 0, &noise(0, 1000)).unwrap();
    eventually(|| relay.bytes_to_lose.load(Relaxed) == 0);
    sender.inject(LANE, Rank(1), 2, 0, &[]).unwrap();
    until(|| receiver.tend().fault);
    assert_eq!(receiver.peek(LANE, None, 0, !0), None);
}

#[test]
fn a_long_message_may_be_overwritten_once_it_is_sent_even_if_it_has_to_go_again() {
    const BYTES: usize = 700_001;
    let (cluster, relay) = through_relay(&[0, 1]);
    relay.lifetime_bytes_max.store(1 << 20, Relaxed);
    cluster.run(|rank, endpoint| {
        let mut buffer = vec![0; BYTES];
        for round in 0..60 {
            if rank == 0 {
                buffer.copy_from_slice(&noise(round, BYTES));
                endpoint.put(1, 0, &buffer);
                buffer.fill(0);
            } else {
                assert!(endpoint.get(0, 0, BYTES) == noise(round, BYTES), "message {round} is damaged");
            }
        }
        endpoint.put(1 - rank, 1, &[]);
        endpoint.get(1 - rank, 1, 0);
    });
    assert!(relay.connections.load(Relaxed) > 10);
}
