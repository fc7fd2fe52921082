//! Writing pieces, and finding them again.

use crate::fixture::*;
use cutline_protocol::{Digest, JobId};
use cutline_store::{CHUNK_BYTES_MAX, Store, StoreError, inspect};
use std::os::unix::fs::PermissionsExt;
use std::{fs, process::Command, thread};

#[test]
fn parts_written_side_by_side_come_back_after_a_restart() {
    let mut node = Node::new();
    let lengths = [1, 4095, CHUNK_BYTES_MAX, 4097, 300_000, CHUNK_BYTES_MAX - 1, 17, 17];
    let chunks = |rank: u64| lengths.map(|length| noise(rank / 2 + length as u64, length));
    let draft = node.store.draft(name(1)).unwrap();
    thread::scope(|scope| {
        for rank in 0..8 {
            let mut part = draft.part(&rank.to_string());
            scope.spawn(move || {
                let framed =
                    chunks(rank).map(|chunk| [&(chunk.len() as u32).to_le_bytes(), &chunk[..]].concat());
                part.absorb(&[framed.concat(), vec![0; 4]].concat()[..]).unwrap();
                assert_eq!(part.finish().unwrap(), lengths.iter().sum::<usize>() as u64);
            });
        }
    });
    draft.part("empty").finish().unwrap();
    let digest = draft.seal().unwrap();

    node.restart();
    assert_eq!(node.store.pieces(), [(name(1), digest)]);
    assert!((0..8).all(|rank| node.read(1, digest, &rank.to_string()) == chunks(rank).concat()));
    assert_eq!(node.read(1, digest, "empty"), []);
    assert!(matches!(node.store.read(name(1), Digest::default(), "0"), Err(StoreError::Absent { .. })));
}

#[test]
fn a_digest_covers_the_job_the_name_and_every_byte_in_order() {
    let digest = Node::new().save(1, &[1, 2]);
    let mut other_job = Node::new();
    other_job.store = Store::open(&other_job.path, JobId(8), &Default::default()).unwrap();
    assert_eq!(Node::new().save(1, &[1, 2]), digest);
    assert_ne!(other_job.save(1, &[1, 2]), digest);
    assert_ne!(Node::new().save(2, &[1, 2]), digest);
    assert_ne!(Node::new().save(1, &[2, 1]), digest);
}

#[test]
fn a_part_that_broke_off_cannot_be_sealed() {
    let node = Node::new();
    for stream in [&b"\x02\0\0\0ab"[..], b"\x02\0\0\0a", b"\xff\xff\xff\xff"] {
        let draft = node.store.draft(name(1)).unwrap();
        let mut part = draft.part("image");
        assert!(matches!(part.absorb(stream), Err(StoreError::Source(_))));
        assert!(part.finish().is_err());
        assert!(matches!(draft.seal(), Err(StoreError::Incomplete { .. })));
    }
    assert_eq!(node.claimed(), []);
}

#[test]
fn only_the_owner_can_look() {
    let mut node = Node::new();
    fs::set_permissions(&node.path, fs::Permissions::from_mode(0o755)).unwrap();
    node.restart();
    node.save(1, &[1]);
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([mode(&node.path), mode(&node.path.join(JOB.to_string()))], [0o700; 2]);
    assert_eq!(node.files("").iter().map(|file| mode(file)).collect::<Vec<_>>(), [0o600; 2]);
}

#[test]
fn a_deleted_folder_is_noticed_and_made_again() {
    let node = Node::new();
    node.save(1, &[1, 2]);
    let draft = node.store.draft(name(2)).unwrap();
    let mut part = draft.part("image");
    part.push(&chunk(1)).unwrap();
    part.finish().unwrap();

    fs::remove_dir_all(&node.path).unwrap();
    assert_eq!(node.claimed(), []);
    assert!(draft.seal().is_err());
    node.save(3, &[1, 2]);
    node.assert_holds(3, &[1, 2]);
    assert_eq!(node.claimed(), [3]);
}

#[test]
fn an_old_copy_of_the_folder_counts_only_for_what_it_holds() {
    let node = Node::new();
    let backup = node.path.with_extension("old");
    node.save(1, &[1, 2]);
    assert!(Command::new("cp").arg("-a").args([&node.path, &backup]).status().unwrap().success());
    node.save(2, &[1, 3]);
    node.keep_only(2);

    fs::remove_dir_all(&node.path).unwrap();
    fs::rename(&backup, &node.path).unwrap();
    assert_eq!(node.claimed(), []);
    node.store.retain(|_| true);
    assert_eq!((node.claimed(), node.store.damaged()), (vec![1], vec![name(2)]));
    node.save(3, &[1, 3]);
    node.keep_only(3);
    node.assert_holds(3, &[1, 3]);
}

#[test]
fn another_jobs_pieces_are_neither_claimed_nor_deleted_unasked() {
    let node = Node::new();
    node.save(1, &[1]);
    let other = Store::open(&node.path, JobId(8), &Default::default()).unwrap();
    assert_eq!(other.pieces(), []);
    let smuggled = node.path.join(JobId(8).to_string());
    for file in node.files("") {
        fs::copy(&file, smuggled.join(file.file_name().unwrap())).unwrap();
    }
    other.retain(|_| true);
    assert_eq!(other.pieces(), []);

    other.retain(|_| false);
    node.assert_holds(1, &[1]);
    other.discard_other_jobs().unwrap();
    assert!(inspect(&node.path).unwrap().is_empty());
}

#[test]
fn an_inspector_never_takes_a_busy_store_for_a_damaged_one() {
    let node = Node::new();
    node.save(0, &[0, 1000]);
    thread::scope(|scope| {
        let agent = scope.spawn(|| {
            for snapshot in 1..60 {
                node.save(snapshot, &[snapshot, 1000]);
                node.save(snapshot, &[snapshot, 2000 + snapshot]);
                node.keep_only(snapshot);
            }
        });
        while !agent.is_finished() {
            for found in inspect(&node.path).unwrap() {
                assert!(matches!(found.verify(&Default::default()), Ok(_) | Err(StoreError::Absent { .. })));
            }
        }
    });
    let found = inspect(&node.path).unwrap();
    assert_eq!(found.iter().map(|piece| (piece.job, piece.name)).collect::<Vec<_>>(), [(JOB, name(59))]);
    assert_eq!(found[0].verify(&Default::default()).ok(), node.store.summary(name(59)));
}
