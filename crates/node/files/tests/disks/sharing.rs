//! Blocks that come to a disk on which another is, or was.

use super::{commit, run_failure};
use crate::stage::{self, Node, Rank, Shelf, Stage};
use cutline_protocol::{Block, Epoch, RunFailure};

/// Two blocks, each from a disk of its own where it has written one of `names`, are loaded on the second's machine.
fn packed(stage: &Stage, names: [&str; 2]) -> (Node, std::io::Result<()>) {
    let (node, lost) = about_to_pack(stage, names);
    let outcome = node.load_block(Block(0), Epoch(1), &lost);
    (node, outcome)
}

/// Returns the first block's piece.
fn about_to_pack(stage: &Stage, names: [&str; 2]) -> (Node, Vec<u8>) {
    let run = |block: u32| {
        drop(stage.take_disk());
        let node = stage.lone_node().hosting(Block(block));
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("mkdir out");
        ranks[0].ask(&format!("append out/{} {block}", names[block as usize]));
        (commit(&node, &mut ranks, 1), node)
    };
    let ((lost, _), (own, mut node)) = (run(0), run(1));
    node.restore(Epoch(1), &own).unwrap();
    (node, lost)
}

#[test]
fn blocks_that_each_have_a_file_of_one_name_are_not_packed() {
    let stage = Stage::with_inputs(0);
    let error = packed(&stage, ["log", "log"]).1.unwrap_err();
    assert!(error.to_string().contains("out/log of their own"), "{error}");
}

#[test]
fn a_packed_block_commits_nothing_once_it_has_used_what_its_neighbour_has_changed() {
    for commits in [0, 3] {
        for (before, deed, order, goes_on) in [
            ("stat a", "stat a", "stat out/zero", false),
            ("stat a", "stat a", "append out/zero 1", false),
            ("stat a", "stat a", "child stat out/zero", false),
            ("stat a", "append new line", "stat new", false),
            ("stat a", "append new line", "truncate new", false),
            ("stat a", "mkdir more", "stat more", false),
            ("stat b", "remove a", "list .", false),
            ("stat b", "rename x y", "stat x/a", false),
            ("open a", "append a more", "read", false),
            ("stat a", "append out/new line", "list out", false),
            ("stat a", "append out/new line", "append out/one more", true),
            ("open b", "append a more", "read", true),
            ("stat a", "append new line", "list x", true),
        ] {
            let stage = Stage::with_inputs(0);
            let (node, outcome) = packed(&stage, ["zero", "one"]);
            outcome.unwrap();
            let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(1)).remove(0));
            ranks[0].ask(deed);
            for epoch in 2..2 + commits {
                stage::cut(&mut ranks, Epoch(epoch));
                node.file_manager.save(Block(0), Epoch(epoch), &mut Shelf::default()).unwrap();
                node.save(Epoch(epoch));
                node.file_manager.committed(Epoch(epoch)).unwrap();
            }
            [before, order].iter().for_each(|order| drop(ranks[1].ask(order)));
            let stops = |run_failure| matches!(run_failure, Some(RunFailure::InDoubt(_)));
            assert_eq!(
                stops(run_failure(node.file_manager.finish(Block(1)).map(drop))),
                !goes_on,
                "{deed}, {order}"
            );
            stage::cut(&mut ranks, Epoch(9));
            assert_eq!(node.file_manager.save(Block(1), Epoch(9), &mut Shelf::default()).is_ok(), goes_on);
            assert_eq!(stops(node.file_manager.objection().map(|it| it.1)), !goes_on, "{deed}, {order}");
        }
    }
}

#[test]
fn a_packed_block_commits_nothing_once_its_neighbour_changes_what_it_has_used_and_it_uses_that_again() {
    for commits in [0, 3] {
        for (before, deed, order, goes_on) in [
            ("stat a", "stat a", "stat out/zero", false),
            ("stat a", "append new line", "stat new", false),
            ("stat new", "append new line", "truncate new", false),
            ("stat new", "append new line", "stat new", false),
            ("open a", "append a more", "read", false),
            ("stat a", "remove a", "list .", false),
            ("list out", "append out/new line", "list out", false),
            ("open b", "append a more", "read", true),
            ("stat a", "append new line", "list x", true),
        ] {
            let stage = Stage::with_inputs(0);
            let (node, outcome) = packed(&stage, ["zero", "one"]);
            outcome.unwrap();
            let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(1)).remove(0));
            ranks[1].ask(before);
            ranks[0].ask(deed);
            let commit_both = |ranks: &mut [Rank], epoch: Epoch| {
                stage::cut(ranks, epoch);
                let save = |block| node.file_manager.save(Block(block), epoch, &mut Shelf::default()).is_ok();
                [0, 1].map(save) == [true; 2] && node.file_manager.committed(epoch).is_ok()
            };
            // The job may be stopped already before the second use.
            let has_gone_on = (2..2 + commits).all(|epoch| commit_both(&mut ranks, Epoch(epoch))) && {
                ranks[1].ask(order);
                let may_end = node.file_manager.finish(Block(1)).is_ok();
                assert_eq!(commit_both(&mut ranks, Epoch(9)), may_end, "{before}, {deed}, {order}");
                may_end
            };
            assert_eq!(has_gone_on, goes_on, "{before}, {deed}, {order}, {commits}");
            assert_eq!(matches!(node.file_manager.objection(), Some((_, RunFailure::InDoubt(_)))), !goes_on);
        }
    }
}

#[test]
fn a_name_that_packed_blocks_come_to_at_the_same_moment_stops_the_next_commit() {
    let stage = Stage::with_inputs(0);
    let (node, lost) = about_to_pack(&stage, ["zero", "one"]);
    let mut ranks = node.start(1, Epoch(1));
    // Before its neighbour is there.
    ranks[0].ask("append out/zero 1");
    node.load_block(Block(0), Epoch(1), &lost).unwrap();
    assert!(node.file_manager.finish(Block(1)).is_err());
    stage::cut(&mut ranks, Epoch(3));
    assert!(node.file_manager.save(Block(1), Epoch(3), &mut Shelf::default()).is_err());
    assert!(format!("{:?}", node.file_manager.objection()).contains("out/zero"));
}

#[test]
fn a_block_that_is_unpacked_leaves_nothing_for_its_neighbour_to_see() {
    let stage = Stage::with_inputs(0);
    let (mut node, lost) = about_to_pack(&stage, ["zero", "one"]);
    let alone = stage.tree();
    node.load_block(Block(0), Epoch(1), &lost).unwrap();
    let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(1)).remove(0));
    ranks[0].ask("append a more");
    stage::cut(&mut ranks, Epoch(2));
    node.file_manager.save(Block(0), Epoch(2), &mut Shelf::default()).unwrap();
    let piece = node.save(Epoch(2));
    drop(ranks);
    node.restore(Epoch(2), &piece).unwrap();
    assert_eq!(stage.tree(), alone);
}

#[test]
fn blocks_that_began_in_one_directory_commit_nothing_in_two() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(0)).remove(0));
    let piece = commit(&node, &mut ranks, 1);
    drop(ranks);
    stage.replace_disk(0);
    let mut spare = stage.lone_node();
    spare.restore(Epoch(1), &piece).unwrap();
    let error = spare.file_manager.finish(Block(0)).unwrap_err();
    assert!(error.to_string().contains("began in the same"), "{error}");
}

#[test]
fn a_block_that_has_moved_finds_the_inputs_as_they_were_whatever_another_did_to_them() {
    for seed in 0..40 {
        let stage = Stage::with_inputs(0);
        let lost = stage.lone_node().hosting(Block(1));
        let piece = commit(&lost, &mut lost.start(1, Epoch(0)), 9);
        stage.replace_disk(0);
        let inputs = (stage.tree(), stage.twins());
        let left = stage.lone_node();
        let mut ranks = left.start(2, Epoch(0));
        for epoch in 1..4 {
            stage::churn(&mut ranks, seed * 10 + epoch);
            ranks[0].ask(&format!("entangle {seed} 10"));
            stage::cut(&mut ranks, Epoch(epoch));
            stage::churn(&mut ranks, seed * 10 + epoch + 5);
            left.save(Epoch(epoch));
            (epoch < 3).then(|| left.file_manager.committed(Epoch(epoch)).unwrap());
        }
        drop(ranks);
        let mut node = left.wipe().hosting(Block(1));
        if seed % 2 == 0 { node.restore(Epoch(9), &piece) } else { node.begin_again() }.unwrap();
        assert_eq!((stage.tree(), stage.twins()), inputs, "seed {seed}");
    }
}

/// On machines of their own, each had a `/tmp` to itself.
#[test]
fn packed_blocks_commit_nothing_once_they_have_had_scratch_files_of_one_name() {
    for (orders, goes_on) in [
        (["append tmp/s 0", "append tmp/s 1", "remove tmp/s", "stat a"], false),
        (["append tmp/s 0", "truncate tmp/s", "remove tmp/s", "stat a"], false),
        (["append tmp/s 0", "stat tmp/s", "remove tmp/s", "stat a"], false),
        (["append tmp/s 0", "list tmp", "remove tmp/s", "stat a"], false),
        (["append tmp/s 0", "child remove tmp/s", "stat a", "stat a"], false),
        (["append tmp/s 0", "append tmp/t 1", "remove tmp/s", "remove tmp/t"], true),
    ] {
        for first in [0, 1] {
            let stage = Stage::with_inputs(0);
            std::fs::create_dir(stage.path("tmp")).unwrap();
            rustix::fs::chmod(stage.path("tmp"), rustix::fs::Mode::from_raw_mode(0o1777)).unwrap();
            let node = stage.node_within_x();
            let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(0)).remove(0));
            orders.iter().zip(0..).for_each(|(order, turn)| drop(ranks[turn % 2].ask(order)));
            let blocks = [first, 1 - first].map(Block);
            let outcomes = blocks.map(|block| run_failure(node.file_manager.finish(block).map(drop)));
            let stops = outcomes.iter().any(|it| matches!(it, Some(RunFailure::InDoubt(_))));
            assert_eq!(stops, !goes_on, "{orders:?}, {first}");
            stage::cut(&mut ranks, Epoch(1));
            let is_saved = |block| node.file_manager.save(block, Epoch(1), &mut Shelf::default()).is_ok();
            assert_eq!(blocks.map(is_saved) == [true; 2], goes_on, "{orders:?}, {first}");
        }
    }
}
