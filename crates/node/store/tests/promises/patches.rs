//! A few changed pages cost only those pages, wherever they lie.

use crate::fixture::*;

const PAGE_BYTES: usize = 4096;
const HEADER_BYTES: usize = 32;
const WINDOW_BYTES: usize = HEADER_BYTES + 64 * PAGE_BYTES;
/// Enough for large buffers, and for reading ahead.
const WINDOWS: usize = 40;

/// Saves and copies `image`, checks both copies, and returns the larger share of it that either had to write.
fn save_and_copy([node, peer]: &mut [Node; 2], snapshot: u64, image: &[u8]) -> f64 {
    let draft = node.store.draft(name(snapshot)).unwrap();
    let (digest, fetched) = std::thread::scope(|scope| {
        let fetch = scope.spawn(|| peer.fetch(node, snapshot, None).0.unwrap());
        let mut part = draft.part("image");
        let frames = image.chunks(WINDOW_BYTES).chain([&[][..]]);
        let frames = frames.map(|window| [&(window.len() as u32).to_le_bytes(), window].concat());
        part.absorb(&Vec::from_iter(frames).concat()[..]).unwrap();
        assert_eq!(part.finish().unwrap(), image.len() as u64);
        (draft.seal().unwrap(), fetch.join().unwrap())
    });
    assert_eq!(digest, fetched);
    let written = [node, peer].map(|holder| {
        holder.keep_only(snapshot);
        holder.restart();
        assert!(holder.read(snapshot, digest, "image") == image);
        assert!(holder.chunks_on_disk() * SEALED_BYTES <= 3 * image.len());
        holder.store.summary(name(snapshot)).unwrap().written_bytes
    });
    written[0].max(written[1]) as f64 / image.len() as f64
}

fn change(image: &mut [u8], snapshot: u64, is_chosen: impl Fn(usize) -> bool) {
    let pages = image.chunks_mut(WINDOW_BYTES).flat_map(|it| it[HEADER_BYTES..].chunks_mut(PAGE_BYTES));
    for (number, page) in pages.enumerate().filter(|(number, _)| is_chosen(*number)) {
        page[number * 37 % PAGE_BYTES] ^= snapshot as u8;
    }
}

#[test]
fn the_same_scattered_tenth_costs_a_tenth_every_time() {
    let (mut nodes, mut image) = ([Node::new(), Node::new()], noise(0, WINDOWS * WINDOW_BYTES));
    save_and_copy(&mut nodes, 1, &image);
    for snapshot in 2..16 {
        change(&mut image, snapshot, |page| page % 10 == 0);
        assert!(save_and_copy(&mut nodes, snapshot, &image) < 0.11);
    }
    assert_eq!(save_and_copy(&mut nodes, 16, &image), 0.0);
}

#[test]
fn a_tenth_that_wanders_at_random_costs_under_15_percent_in_the_long_run() {
    let (mut nodes, mut image) = ([Node::new(), Node::new()], noise(0, WINDOWS * WINDOW_BYTES));
    save_and_copy(&mut nodes, 1, &image);
    let shares = (2..32).map(|snapshot| {
        let dice = noise(snapshot, WINDOWS * 64);
        change(&mut image, snapshot, |page| dice[page] < 26);
        save_and_copy(&mut nodes, snapshot, &image)
    });
    let shares = Vec::from_iter(shares);
    assert!(shares.iter().sum::<f64>() / 30.0 < 0.15, "{shares:.2?}");
}

#[test]
fn any_mixture_of_changes_is_read_back_as_it_was_saved() {
    let (mut nodes, mut image) =
        ([Node::new(), Node::new()], noise(0, 4 * WINDOW_BYTES + 9 * PAGE_BYTES + HEADER_BYTES));
    for snapshot in 1..48 {
        let (dice, odds) = (noise(snapshot, 5 * 64), [2, 90, 0, 26, 120, 8, 60][snapshot as usize % 7]);
        change(&mut image, snapshot, |page| dice[page] < odds);
        save_and_copy(&mut nodes, snapshot, &image);
    }
}

#[test]
fn no_patch_is_laid_on_a_chunk_that_has_rotted() {
    let (mut nodes, mut image) = ([Node::new(), Node::new()], noise(0, WINDOWS * WINDOW_BYTES));
    save_and_copy(&mut nodes, 1, &image);
    nodes[0].rot_chunk(1);
    nodes[1].rot_chunk(9);
    change(&mut image, 2, |page| page % 10 == 0);
    assert!(save_and_copy(&mut nodes, 2, &image) < 0.2);
}
