//! Copies between stores.

use crate::fixture::*;
use cutline_protocol::{Digest, JobId};
use cutline_store::{Store, StoreError};
use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

#[test]
fn only_what_the_peer_lacks_travels() {
    let (node, mut peer) = (Node::new(), Node::new());
    let first = node.save(1, &seeds(0..300));
    let (fetched, travelled) = peer.fetch(&node, 1, Some(first));
    assert_eq!((fetched.unwrap(), travelled), (first, 300));
    node.save(2, &seeds(5..305));
    assert_eq!(peer.fetch(&node, 2, None).1, 5);
    peer.keep_only(2);
    peer.restart();
    peer.assert_holds(2, &seeds(5..305));
}

#[test]
fn what_the_source_lacks_is_said_so() {
    let (node, mut peer) = (Node::new(), Node::new());
    let digest = node.save(1, &[1]);
    assert!(matches!(peer.fetch(&node, 2, Some(digest)).0, Err(StoreError::PeerLacks { .. })));
    assert!(matches!(peer.fetch(&node, 1, Some(Digest::default())).0, Err(StoreError::PeerLacks { .. })));
    peer.store = Store::open(&peer.path, JobId(8), &Default::default()).unwrap();
    assert!(matches!(peer.fetch(&node, 1, None).0, Err(StoreError::PeerLacks { .. })));
}

/// Starts a fetch, then a draft, and calls `end` once the fetch has got some of it.
fn follow_a_draft(node: &Node, peer: &Node, end: impl FnOnce(cutline_store::Draft)) -> Fetched {
    let arrived = AtomicUsize::new(0);
    thread::scope(|scope| {
        let count = |bytes: &mut [u8]| {
            arrived.fetch_add(bytes.len(), SeqCst);
            Ok(())
        };
        let fetch = scope.spawn(move || peer.fetch_through(node, 1, None, count));
        wait_until(|| arrived.load(SeqCst) > 0);
        let draft = node.store.draft(name(1)).unwrap();
        let mut part = draft.part("image");
        (0..20).for_each(|seed| part.push(&chunk(seed)).unwrap());
        wait_until(|| arrived.load(SeqCst) > 10 * CHUNK_BYTES);
        (20..30).for_each(|seed| part.push(&chunk(seed)).unwrap());
        part.finish().unwrap();
        end(draft);
        fetch.join().unwrap()
    })
}

#[test]
fn a_copy_overlaps_the_writing() {
    let (node, peer) = (Node::new(), Node::new());
    let fetched = follow_a_draft(&node, &peer, |draft| assert!(draft.seal().is_ok()));
    assert_eq!(node.store.pieces(), [(name(1), fetched.unwrap())]);
    peer.assert_holds(1, &seeds(0..30));
}

#[test]
fn a_copy_ends_when_its_draft_is_abandoned() {
    let (node, peer) = (Node::new(), Node::new());
    assert!(matches!(follow_a_draft(&node, &peer, drop), Err(StoreError::PeerLacks { .. })));
    assert!(node.files("").is_empty() && peer.files("").is_empty());
}

#[test]
fn a_copy_ends_when_it_is_no_longer_wanted() {
    let (node, peer) = (Node::new(), Node::new());
    let mut still_open = None;
    let fetched = follow_a_draft(&node, &peer, |draft| {
        still_open = Some(draft);
        peer.keep_only(2);
    });
    assert!(matches!(fetched, Err(StoreError::Cancelled { .. })));
    assert!(peer.files("").is_empty());
}

#[test]
fn a_broken_line_or_a_changed_byte_leaves_no_piece() {
    let (node, peer) = (Node::new(), Node::new());
    let digest = node.save(1, &seeds(0..30));
    let at_the_millionth_byte = |run_failure: fn(&mut u8) -> io::Result<()>| {
        let mut ahead = 1_000_000usize;
        peer.fetch_through(&node, 1, Some(digest), move |bytes| {
            let outcome = bytes.get_mut(ahead).map_or(Ok(()), run_failure);
            ahead = ahead.wrapping_sub(bytes.len());
            outcome
        })
    };
    let broken = at_the_millionth_byte(|_| Err(io::ErrorKind::ConnectionReset.into()));
    assert!(matches!(broken, Err(StoreError::Connection(_))));
    let changed = at_the_millionth_byte(|byte| {
        *byte ^= 1;
        Ok(())
    });
    assert!(matches!(changed, Err(StoreError::PeerDamaged { .. })));
    assert!(peer.files("").is_empty());
}

#[test]
fn garbage_ends_a_copy_at_either_end() {
    let node = Node::new();
    for garbage in [vec![0xff; 64], [&[60, 0, 0, 0][..], &[0xff; 60]].concat()] {
        let line = || {
            let (near, mut far) = UnixStream::pair().unwrap();
            far.write_all(&garbage).unwrap();
            (near, far)
        };
        assert!(matches!(node.store.serve(line().0), Err(StoreError::Connection(_))));
        assert!(matches!(node.store.fetch(name(1), None, line().0), Err(StoreError::Connection(_))));
    }
}

fn relay(node: &Node, seeds: &[u64]) -> Fetched {
    let draft = node.store.relay(name(1));
    let mut part = draft.part("image");
    seeds.iter().try_for_each(|&seed| part.push(&chunk(seed)))?;
    part.finish()?;
    draft.seal()
}

#[test]
fn a_relay_reaches_its_peer_without_touching_the_disk() {
    for image in [vec![1], [seeds(0..50), seeds(0..5)].concat()] {
        let (node, peer) = (Node::new(), Node::new());
        thread::scope(|scope| {
            let relayed = scope.spawn(|| relay(&node, &image));
            assert_eq!(peer.fetch(&node, 1, None).0.unwrap(), relayed.join().unwrap().unwrap());
        });
        peer.assert_holds(1, &image);
        assert!(node.files("").is_empty());
    }
}

#[test]
fn a_relay_is_cancelled_when_its_peer_fails_or_it_is_no_longer_wanted() {
    let (node, peer) = (Node::new(), Node::new());
    thread::scope(|scope| {
        let relayed = scope.spawn(|| relay(&node, &seeds(0..50)));
        let fail_midway =
            |bytes: &mut [u8]| if bytes.len() > 1000 { Err(io::Error::other("")) } else { Ok(()) };
        assert!(peer.fetch_through(&node, 1, None, fail_midway).is_err());
        assert!(matches!(relayed.join().unwrap(), Err(StoreError::Cancelled { .. })));

        let unfetched = scope.spawn(|| relay(&node, &[1]));
        wait_until(|| {
            node.keep_only(2);
            unfetched.is_finished()
        });
        assert!(matches!(unfetched.join().unwrap(), Err(StoreError::Cancelled { .. })));
    });
}
