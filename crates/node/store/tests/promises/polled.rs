//! Reads and writes that no thread waits for.

use crate::fixture::*;
use cutline_store::StoreError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::Read;
use std::process::Command;
use std::time::Duration;

/// Enough for several large buffers.
const CHUNKS: u64 = 160;

fn poll() {
    cutline_polled::set_rest(Some(|| std::thread::sleep(Duration::from_millis(1))));
}

fn limit_files(bytes: Option<u64>) {
    let maximum = getrlimit(Resource::Fsize).maximum;
    setrlimit(Resource::Fsize, Rlimit { current: bytes.or(maximum), maximum }).unwrap();
}

#[test]
fn a_piece_is_saved_copied_and_read_but_not_past_the_end_of_a_shortened_pack() {
    poll();
    let (node, peer, image) = (Node::new(), Node::new(), seeds(0..CHUNKS));
    let digest = node.save(1, &image);
    peer.fetch(&node, 1, Some(digest)).0.unwrap();
    [&node, &peer].iter().for_each(|it| it.assert_holds(1, &image));

    let (mut part, mut bytes) = (node.store.read(name(1), digest, "image").unwrap(), Vec::new());
    let pack = std::fs::File::options().write(true).open(&node.files(".pack")[0]).unwrap();
    pack.set_len(150 * SEALED_BYTES as u64).unwrap();
    part.read_to_end(&mut bytes).unwrap_err();
    assert!(bytes == Vec::from_iter((0..150).flat_map(chunk)) && node.claimed().is_empty());
}

/// A limit on the size of files stands for the disk's error, so this runs again in a process of its own.
#[test]
fn a_write_that_fails_or_falls_short_is_made_again_or_fails_the_piece() {
    if std::env::var_os("MAY_LIMIT_FILES").is_none() {
        let (mut again, test) = (Command::new("sh"), std::thread::current());
        again.args(["-c", r#"trap '' XFSZ && exec "$0" --exact "$1""#]);
        again.arg(std::env::current_exe().unwrap()).arg(test.name().unwrap());
        let output = again.env("MAY_LIMIT_FILES", "1").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
    poll();
    // The last large buffer is written from 8 to 10 MiB, and one chunk is left for the end.
    for (limit_mb, has_passed) in [(1, false), (9, false), (1, true), (9, true)] {
        let (node, image) = (Node::new(), seeds(0..CHUNKS + 1));
        let draft = node.store.draft(name(1)).unwrap();
        let mut part = draft.part("image");
        (0..CHUNKS).for_each(|seed| part.push(&chunk(seed)).unwrap());
        part.settle().unwrap();
        limit_files(Some(limit_mb << 20));
        let pushed = part.push(&chunk(CHUNKS));
        has_passed.then(|| limit_files(None));
        let settled = pushed.and_then(|()| part.settle());
        limit_files(None);
        assert_eq!(settled.is_ok(), has_passed, "{settled:?}");
        match part.finish().and_then(|_| draft.seal()) {
            Ok(_) if has_passed => node.assert_holds(1, &image),
            outcome => assert!(!has_passed && matches!(outcome, Err(StoreError::Incomplete { .. }))),
        }
    }
}
