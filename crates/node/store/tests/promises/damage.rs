//! Damage is found, never handed on, and repaired.

use crate::fixture::*;
use cutline_store::{StoreError, inspect};
use std::fs;
use std::io::Read;

#[test]
fn a_flipped_bit_in_any_file_is_found_from_inside_and_outside() {
    let node = Node::new();
    node.save(1, &[1, 2]);
    node.save(2, &[1, 2, 3]);
    node.keep_only(2);
    assert_eq!(node.files("").len(), 3);
    for file in node.files("") {
        let length = file.metadata().unwrap().len();
        for offset in (0..length).step_by(length as usize / 40).chain([length - 1]) {
            flip_bit(&file, offset);
            assert!(matches!(
                inspect(&node.path).unwrap()[0].verify(&Default::default()),
                Err(StoreError::Damaged { .. })
            ));
            assert!(matches!(node.store.verify(name(2)), Err(StoreError::Damaged { .. })));
            assert_eq!((node.claimed(), node.store.damaged()), (vec![], vec![name(2)]));

            flip_bit(&file, offset);
            assert_eq!(node.store.verify(name(2)).unwrap(), 3 * CHUNK_BYTES as u64);
            assert_eq!(node.claimed(), [2]);
        }
    }
}

#[test]
fn a_file_that_is_cut_short_or_gone_is_noticed_without_reading() {
    for (ending, kept_bytes) in
        [(".pack", Some(5000)), (".pack", None), (".piece", Some(0)), (".piece", None)]
    {
        let mut node = Node::new();
        node.save(1, &[1, 2]);
        let file = node.files(ending).remove(0);
        match kept_bytes {
            Some(length) => fs::File::options().write(true).open(file).unwrap().set_len(length).unwrap(),
            None => fs::remove_file(file).unwrap(),
        }
        assert_eq!(node.claimed(), []);
        node.restart();
        assert_eq!(node.claimed(), []);
    }
}

#[test]
fn a_pack_that_is_cut_short_keeps_no_piece_from_being_repaired_or_saved() {
    let (node, peer) = (Node::new(), Node::new());
    let digest = node.save(1, &seeds(0..20));
    peer.fetch(&node, 1, Some(digest)).0.unwrap();
    for holder in [&node, &peer] {
        let pack = fs::File::options().write(true).open(holder.files(".pack").remove(0)).unwrap();
        pack.set_len(18 * SEALED_BYTES as u64).unwrap();
        if std::ptr::eq(holder, &node) {
            node.fetch(&peer, 1, Some(digest)).0.unwrap();
        }
    }
    node.assert_holds(1, &seeds(0..20));
    peer.save(2, &seeds(0..20));
    peer.assert_holds(2, &seeds(0..20));
}

#[test]
fn an_index_that_cannot_be_read_keeps_its_packs() {
    let mut node = Node::new();
    node.save(1, &[1, 2]);
    let index = node.files(".piece").remove(0);
    flip_bit(&index, 8);
    node.restart();
    assert_eq!((node.claimed(), node.store.damaged()), (vec![], vec![name(1)]));
    assert!(inspect(&node.path).unwrap()[0].summary().unwrap_err().to_string().contains("format version 0"));
    flip_bit(&index, 8);
    node.keep_only(1);
    node.assert_holds(1, &[1, 2]);
}

#[test]
fn also_those_that_it_shares_with_a_piece_that_is_dropped() {
    let mut node = Node::new();
    node.save(1, &[1, 2]);
    node.save(2, &[1, 2, 3]);
    let index = node.files("2-0.piece").remove(0);
    flip_bit(&index, 8);
    node.restart();
    node.keep_only(2);
    flip_bit(&index, 8);
    node.keep_only(2);
    node.assert_holds(2, &[1, 2, 3]);
}

#[test]
fn a_reader_gets_no_byte_of_a_bad_chunk() {
    let node = Node::new();
    let digest = node.save(1, &[1, 2, 3]);
    node.rot_chunk(1);
    let (mut reader, mut bytes) = (node.store.read(name(1), digest, "image").unwrap(), Vec::new());
    assert!(reader.read_to_end(&mut bytes).is_err());
    assert!(reader.read_to_end(&mut bytes).is_err());
    assert!(bytes == chunk(1));
    assert_eq!(node.claimed(), []);
}

#[test]
fn a_new_piece_does_not_inherit_rot_that_nobody_had_noticed() {
    let (node, peer) = (Node::new(), Node::new());
    node.save(1, &[1, 2, 3]);
    peer.fetch(&node, 1, None).0.unwrap();
    node.rot_chunk(0);
    peer.rot_chunk(2);
    node.save(2, &[1, 2, 3]);
    assert_eq!(peer.fetch(&node, 2, None).1, 1);
    for holder in [node, peer] {
        assert_eq!(holder.claimed(), [2]);
        holder.assert_holds(2, &[1, 2, 3]);
    }
}

#[test]
fn a_draft_is_not_sealed_on_a_chunk_that_was_condemned_meanwhile() {
    let node = Node::new();
    node.save(1, &[1]);
    let draft = node.store.draft(name(2)).unwrap();
    let mut part = draft.part("image");
    part.push(&chunk(1)).unwrap();
    part.finish().unwrap();
    node.rot_chunk(0);
    assert!(node.store.verify(name(1)).is_err());
    assert!(draft.seal().is_err());
    assert_eq!(node.claimed(), []);
}

#[test]
fn a_bad_source_is_named_and_learns_of_it() {
    let (node, peer) = (Node::new(), Node::new());
    let digest = node.save(1, &[1, 2, 3]);
    node.rot_chunk(1);
    assert!(matches!(peer.fetch(&node, 1, Some(digest)).0, Err(StoreError::PeerDamaged { .. })));
    assert_eq!((node.claimed(), peer.claimed()), (vec![], vec![]));
}

#[test]
fn two_copies_that_are_bad_in_different_places_repair_each_other_chunk_by_chunk() {
    let (mut node, peer) = (Node::new(), Node::new());
    let digest = node.save(1, &seeds(0..20));
    peer.fetch(&node, 1, Some(digest)).0.unwrap();
    node.rot_chunk(3);
    node.rot_chunk(4);
    peer.rot_chunk(11);
    assert!(node.store.verify(name(1)).is_err() && peer.store.verify(name(1)).is_err());

    assert_eq!(node.fetch(&peer, 1, Some(digest)).1, 2);
    assert_eq!(peer.fetch(&node, 1, Some(digest)).1, 1);
    node.restart();
    node.assert_holds(1, &seeds(0..20));
    peer.assert_holds(1, &seeds(0..20));
}

#[test]
fn a_slow_scrub_lets_go_of_a_piece_that_is_no_longer_kept() {
    let node = Node::new();
    node.save(1, &seeds(0..200));
    std::thread::scope(|scope| {
        let scrub = scope.spawn(|| node.store.verify_paced(name(1), 5 * CHUNK_BYTES as u64));
        std::thread::sleep(std::time::Duration::from_millis(300));
        node.keep_only(2);
        assert!(matches!(
            scrub.join().unwrap(),
            Err(StoreError::Cancelled { .. } | StoreError::Absent { .. })
        ));
    });
}

#[test]
fn a_chunk_is_repeated_unread_but_not_if_it_is_known_to_be_bad_or_its_pack_is_gone() {
    let node = Node::new();
    let draft = node.store.draft(name(9)).unwrap();
    let mut unsaved = draft.part("files");
    let hash = unsaved.push(&chunk(1)).map(|()| unsaved.last_hash().unwrap()).unwrap();
    drop((unsaved, draft));
    let repeats = |snapshot| node.store.draft(name(snapshot)).unwrap().part("files").repeat(hash);
    assert!(!repeats(1));
    node.save(1, &[1]);
    let draft = node.store.draft(name(2)).unwrap();
    let mut part = draft.part("image");
    assert!(part.repeat(hash));
    part.finish().and_then(|_| draft.seal()).unwrap();
    node.keep_only(2);
    node.assert_holds(2, &[1]);

    node.rot_chunk(0);
    assert!(repeats(3));
    node.store.verify(name(2)).unwrap_err();
    assert!(!repeats(3));
    node.save(3, &[1]);
    node.files(".pack").iter().for_each(|pack| fs::remove_file(pack).unwrap());
    assert!(!repeats(4));
}
