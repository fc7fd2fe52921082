//! A barrier that leaves every rank with what all of them brought to it.

use crate::{PMI_LANE, this_rank, waiting};
use cutline_protocol::Rank;

/// 4,000 ranks make a tree four deep, and no rank opens more than nine channels for it.
const CHILDREN_MAX: u32 = 8;
/// In a message's data: its sender has exited, and will come to no barrier.
const NEVER_COMING: u64 = 1;

/// This rank's parent and children.
fn family() -> (Option<Rank>, impl Iterator<Item = Rank> + Clone) {
    let (Rank(me), size) = (this_rank().world.rank, this_rank().world.size);
    let children = (me * CHILDREN_MAX + 1..size).take(CHILDREN_MAX as usize).map(Rank);
    (me.checked_sub(1).map(|before| Rank(before / CHILDREN_MAX)), children)
}

/// For a rank that exits without having started MPI. If others start it, they must not wait for ever.
pub fn stay_away() {
    let (parent, children) = family();
    for peer in children.chain(parent) {
        // SAFETY: no byte is read.
        unsafe { this_rank().endpoint.send(PMI_LANE, peer, 0, NEVER_COMING, [].as_ptr(), 0, None) };
    }
}

pub(super) fn exchange(mut bytes: Vec<u8>) -> Vec<u8> {
    let (parent, children) = family();
    waiting::blocking(&"MPI_Init", || {
        children.clone().for_each(|child| bytes.extend(receive(child)));
        if let Some(parent) = parent {
            send([parent].into_iter(), &bytes);
            bytes = receive(parent);
        }
        send(children, &bytes);
    });
    bytes
}

fn send(peers: impl Iterator<Item = Rank> + Clone, bytes: &[u8]) {
    for peer in peers.clone() {
        // SAFETY: the bytes stay borrowed until every send has completed.
        unsafe { this_rank().endpoint.send(PMI_LANE, peer, 0, 0, bytes.as_ptr(), bytes.len(), Some(0)) };
    }
    peers.for_each(|_| await_completion());
}

fn receive(peer: Rank) -> Vec<u8> {
    let endpoint = this_rank().endpoint;
    let arrival = wait_for(|| {
        assert!(endpoint.poll(PMI_LANE).is_none(), "nothing is under way on this lane");
        endpoint.peek(PMI_LANE, Some(peer), 0, 0)
    });
    if arrival.data == NEVER_COMING {
        cutline_guest::complain(format_args!(
            "rank {peer} has exited without calling MPI_Init, which the others have called"
        ));
        (this_rank().host.abort)(1);
    }
    let mut bytes = vec![0; arrival.len];
    // SAFETY: the buffer is left alone until the receive has completed.
    unsafe { endpoint.receive(PMI_LANE, Some(peer), 0, 0, bytes.as_mut_ptr(), bytes.len(), 0) };
    await_completion();
    bytes
}

fn await_completion() {
    wait_for(|| this_rank().endpoint.poll(PMI_LANE));
}

fn wait_for<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    loop {
        match attempt() {
            Some(found) => return found,
            None => _ = waiting::found_nothing(),
        }
    }
}
