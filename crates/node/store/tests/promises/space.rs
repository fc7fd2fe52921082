//! Writing no more than is needed, and keeping no more than is wanted.

use crate::fixture::*;
use cutline_store::StoreError;
use std::io::Read;
use std::process::Command;

#[test]
fn a_chunk_is_written_once() {
    let node = Node::new();
    node.save(1, &[1, 2, 2, 2, 3]);
    node.save(2, &[3, 1, 4, 2]);
    node.keep_only(2);
    assert_eq!((node.written_chunks(2), node.chunks_on_disk()), (1, 4));
    node.assert_holds(2, &[3, 1, 4, 2]);
    node.store.retain(|_| false);
    assert!(node.files("").is_empty());
}

#[test]
fn what_a_draft_or_a_reader_counts_on_outlives_its_piece() {
    let mut node = Node::new();
    node.save(1, &[1, 2]);
    let mut reader = node.store.read(name(2), node.save(2, &[3]), "image").unwrap();
    let draft = node.store.draft(name(3)).unwrap();
    let mut part = draft.part("image");
    part.push(&chunk(1)).unwrap();

    node.keep_only(3);
    part.push(&chunk(2)).unwrap();
    part.finish().unwrap();
    draft.seal().unwrap();
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes).unwrap();
    assert!(bytes == chunk(3));
    node.restart();
    node.assert_holds(3, &[1, 2]);
}

#[test]
fn an_unwanted_draft_is_cancelled_and_leaves_nothing() {
    let node = Node::new();
    let draft = node.store.draft(name(1)).unwrap();
    let mut part = draft.part("image");
    part.push(&noise(1, 3 << 20)).unwrap();
    node.keep_only(2);
    assert!(matches!(part.push(b"more"), Err(StoreError::Cancelled { .. })));
    assert!(matches!(draft.seal(), Err(StoreError::Cancelled { .. })));
    drop(part);
    assert!(node.files("").is_empty());
}

#[test]
fn what_never_changes_settles_and_is_not_moved_again() {
    let node = Node::new();
    let written = (1..=8).map(|snapshot| {
        node.save(snapshot, &[seeds(0..3), seeds(snapshot * 100..snapshot * 100 + 9)].concat());
        node.keep_only(snapshot);
        node.written_chunks(snapshot)
    });
    assert_eq!(written.collect::<Vec<_>>(), [12, 12, 9, 9, 9, 9, 9, 9]);
}

#[test]
fn one_unchanged_chunk_does_not_keep_a_large_pack() {
    let (node, mut image) = (Node::new(), seeds(1000..1400));
    image[7] = 7;
    node.save(1, &seeds(0..400));
    node.save(2, &image);
    node.keep_only(2);
    assert_eq!(node.chunks_on_disk(), image.len());
    node.assert_holds(2, &image);
}

/// Each snapshot changes a few chunks, anywhere. Without compaction every pack would stay for its last chunk.
#[test]
fn scattered_changes_use_bounded_space_and_few_files() {
    for (chunks, changes, snapshots) in [(100, 20, 40), (100, 1, 150)] {
        let (node, mut image) = (Node::new(), seeds(0..chunks));
        for snapshot in 1..=snapshots {
            for (change, at) in (0..).zip(noise(snapshot, changes)) {
                image[if changes == 1 { snapshot as usize } else { at.into() } % 100] =
                    snapshot * 1000 + change;
            }
            node.save(snapshot, &image);
            node.keep_only(snapshot);
            assert!(node.chunks_on_disk() <= 2 * image.len() + changes);
            assert!(node.files(".pack").len() <= 66);
        }
        node.assert_holds(snapshots, &image);
    }
}

/// Runs again in a mount namespace of its own, where the temporary folder is a disk of 8 MiB.
#[test]
fn a_full_disk_is_named_costs_nothing_saved_and_is_recovered_from() {
    if std::env::var_os("ON_A_SMALL_DISK").is_none() {
        let (mount_point, test) = (tempfile::tempdir().unwrap(), std::thread::current());
        let script = r#"mount -t tmpfs -o size=8m small "$TMPDIR" && exec "$0" --exact "$1""#;
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount", "sh", "-c", script]);
        again.arg(std::env::current_exe().unwrap()).arg(test.name().unwrap());
        let output = again.env("TMPDIR", mount_point.path()).env("ON_A_SMALL_DISK", "1").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
    let (mut node, peer) = (Node::new(), Node::new());
    node.save(1, &seeds(0..16));
    assert!(matches!(node.try_save(2, &seeds(0..200)), Err(StoreError::Full { .. })));
    assert_eq!(node.chunks_on_disk(), 16);

    let digest = peer.save(3, &seeds(100..116));
    let hog = node.path.with_extension("hog");
    assert!(std::fs::write(&hog, vec![1; 8 << 20]).is_err());
    assert!(node.fetch(&peer, 3, Some(digest)).0.unwrap_err().is_disk_trouble());
    assert!(matches!(node.try_save(4, &seeds(0..16)), Err(StoreError::Full { .. })));
    node.restart();
    assert_eq!(node.claimed(), [1]);
    node.assert_holds(1, &seeds(0..16));

    std::fs::remove_file(hog).unwrap();
    node.fetch(&peer, 3, Some(digest)).0.unwrap();
    node.assert_holds(3, &seeds(100..116));
}
