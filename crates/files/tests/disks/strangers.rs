//! Blocks that come to a disk on which another is, or was.

use super::commit;
use crate::stage::{self, Node, Rank, Shelf, Stage};
use cutline_protocol::{Block, Epoch};
use std::fs;

/// Two blocks, each from a disk of its own where it has written one of `names`, are loaded on the second's machine.
fn packed(stage: &Stage, names: [&str; 2]) -> (Node, std::io::Result<()>) {
    let (node, lost) = about_to_pack(stage, names);
    let outcome = node.custodian.load(Block(0), Epoch(1), &lost[..]);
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
fn packed_blocks_are_stopped_once_they_use_one_name() {
    let stage = Stage::with_inputs(0);
    let (node, outcome) = packed(&stage, ["zero", "one"]);
    outcome.unwrap();
    assert_eq!(fs::read(stage.path("out/zero")).unwrap(), b"0");
    let mut ranks = node.start(1, Epoch(1));
    commit(&node, &mut ranks, 2);
    assert_eq!(node.custodian.objection(), None);

    assert!(!ranks[0].survives("append out/zero 1"));
    assert_eq!(fs::read(stage.path("out/zero")).unwrap(), b"0");
}

#[test]
fn a_name_that_packed_blocks_come_to_at_the_same_moment_stops_the_next_commit() {
    let stage = Stage::with_inputs(0);
    let (node, lost) = about_to_pack(&stage, ["zero", "one"]);
    let mut ranks = node.start(1, Epoch(1));
    // Too early to be told of its neighbour.
    ranks[0].ask("append out/zero 1");
    node.custodian.load(Block(0), Epoch(1), &lost[..]).unwrap();
    assert!(node.custodian.finish(Block(1)).is_err());
    stage::cut(&mut ranks, Epoch(3));
    assert!(node.custodian.save(Block(1), Epoch(3), &mut Shelf::default()).is_err());
    assert!(node.custodian.objection().unwrap().1.contains("out/zero"));
}

/// Block 1 moves to the machine that block 0 has left after carrying out `deeds`.
fn successor(stage: &Stage, node: fn(&Stage) -> Node, deeds: &[&str]) -> (Node, Rank) {
    let lost = node(stage).hosting(Block(1));
    let mut ranks = lost.start(1, Epoch(0));
    stage::cut(&mut ranks, Epoch(2));
    let piece = lost.save(Epoch(2));
    stage.replace_disk(0);
    fs::hard_link(stage.path("a"), stage.path("twin")).unwrap();
    if deeds[0].starts_with("crowd") {
        stage.hide_twin_of_a();
    }
    let left = node(stage);
    let mut ranks = left.start(1, Epoch(0));
    deeds.iter().for_each(|order| drop(ranks[0].ask(order)));
    commit(&left, &mut ranks, 1);

    let mut node = left.hosting(Block(1));
    node.restore(Epoch(2), &piece).unwrap();
    let rank = node.start(1, Epoch(2)).remove(0);
    (node, rank)
}

#[test]
fn a_block_that_has_moved_is_refused_an_input_that_another_has_changed_there() {
    for (deeds, orders, goes_on) in [
        (&["append a more"][..], &["open a"][..], false),
        (&["remove a"], &["open a"], false),
        (&["append a more"], &["open b", "list ."], true),
        (&["append a more"], &["truncate a", "open a", "child stat a"], true),
        (&["remove a"], &["append new state", "rename new a", "remove a", "stat a"], true),
        (&["append a more"], &["stat a"], false),
        (&["append a more"], &["rename a c"], false),
        (&["append a more"], &["link a c"], false),
        (&["append a more"], &["open twin"], false),
        (&["remove a"], &["list ."], false),
        (&["rename x y"], &["stat y/a"], false),
        (&["crowd 20000", "append x/a more"], &["open x/a"], false),
    ] {
        let stage = Stage::with_inputs(0);
        let (_node, mut rank) = successor(&stage, Stage::lone_node, deeds);
        assert_eq!(orders.iter().all(|order| rank.survives(order)), goes_on, "{deeds:?}, {orders:?}");
    }
}

#[test]
fn a_block_that_has_moved_is_refused_what_another_has_left_outside_the_working_folder() {
    for node in [Stage::node_alone_within_x, Stage::node_with_another_disk] {
        for (deed, order, goes_on) in [
            ("append log line", "open log", false),
            ("append log line", "stat log", false),
            ("append a more", "open a", false),
            ("append log line", "truncate log", true),
            ("mkdir out", "append out/log line", true),
        ] {
            let stage = Stage::with_inputs(0);
            assert_eq!(successor(&stage, node, &[deed]).1.survives(order), goes_on, "{deed}, {order}");
        }
    }
}

#[test]
fn a_block_that_has_moved_may_read_what_another_wrote_in_a_folder_that_they_always_shared() {
    let stage = Stage::with_inputs(0);
    assert_eq!(successor(&stage, Stage::node_within_x, &["append log line"]).1.ask("stat log"), "4");
}

#[test]
fn a_file_that_a_block_has_made_its_own_stays_so_after_commits() {
    let stage = Stage::with_inputs(0);
    let (node, rank) = successor(&stage, Stage::lone_node, &["append a more", "append b more"]);
    let mut ranks = [rank];
    ranks[0].ask("truncate a");
    (3..6).for_each(|epoch| drop(commit(&node, &mut ranks, epoch)));
    assert!(ranks[0].survives("child open a") && !ranks[0].survives("open b"));
}

#[test]
fn a_packed_block_is_refused_what_its_neighbour_makes_or_goes_on_changing() {
    for commits in [0, 3] {
        for (before, deed, order, answer) in [
            ("stat a", "stat a", "stat out/zero", None),
            ("stat a", "append new line", "stat new", None),
            ("stat new", "append new line", "truncate new", None),
            ("open a", "append a more", "read", None),
            ("stat a", "remove a", "list .", None),
            ("stat a", "append out/new line", "list out", Some("one")),
            ("open b", "append a more", "read", Some("ok")),
            ("stat a", "mkdir more", "append more/log line", Some("ok")),
        ] {
            let stage = Stage::with_inputs(0);
            let (node, _) = packed(&stage, ["zero", "one"]);
            let mut ranks = [0, 1].map(|block| node.start_block(Block(block), 1, Epoch(1)).remove(0));
            ranks[1].ask(before);
            ranks[0].ask(deed);
            for epoch in 2..2 + commits {
                stage::cut(&mut ranks, Epoch(epoch));
                node.custodian.save(Block(0), Epoch(epoch), &mut Shelf::default()).unwrap();
                node.save(Epoch(epoch));
                node.custodian.committed(Epoch(epoch)).unwrap();
            }
            assert_eq!(ranks[1].answer_if_alive(order).as_deref(), answer, "{deed}, {order}, {commits}");
        }
    }
}
