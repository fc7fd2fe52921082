//! Rollbacks of so many files that several threads share them.

use crate::scripts::Mounted;
use crate::stage::{self, Node, Rank, Stage, Tree};
use cutline_files::RollbackError;
use cutline_protocol::Epoch;
use std::fs;
use std::time::Duration;

const FILES: u32 = 48;

fn obey_for_each(rank: &mut Rank, orders: &str) {
    for number in 0..FILES {
        orders.replace('#', &number.to_string()).split("; ").for_each(|order| drop(rank.ask(order)));
    }
}

/// Each kind of change, to many files. The `twins` and `swaps` cannot be rolled back independently.
fn work(rank: &mut Rank) {
    obey_for_each(rank, "append log.# later; patch data.# 1 new; remove gone.#; open held.#");
    obey_for_each(rank, "append draft.# next; rename draft.# restart.#; rename moved.# elsewhere.#");
    obey_for_each(rank, "mkdir new.#; mkdir new.#/in; append new.#/in/out result; link new.#/in/out twin.#");
    obey_for_each(rank, "rename left.# swap; rename right.# left.#; rename swap right.#; append left.# more");
}

fn lose_work(stage: &Stage, node: &Node) -> Tree {
    let mut ranks = node.start(1, Epoch(0));
    for name in ["log", "data", "gone", "held", "restart", "moved", "left", "right"] {
        obey_for_each(&mut ranks[0], &format!("append {name}.# {name}-of-#"));
    }
    stage::cut(&mut ranks, Epoch(1));
    let at_cut = stage.tree();
    work(&mut ranks[0]);
    at_cut
}

fn is_undone_through_interruptions(stage: Stage) {
    let mut node = stage.sharing_node();
    let at_cut = lose_work(&stage, &node);
    let (at_loss, mut allowance) = (stage.tree(), Duration::from_millis(5));
    while node.rewind_for(Epoch(1), allowance).is_err() {
        allowance = allowance * 5 / 4;
    }
    node.rewind(Epoch(1)).unwrap();
    stage.assert_tree(&at_cut, "after the interruptions");
    assert_eq!(node.take_kept(), [""; 0]);
    work(&mut node.start(1, Epoch(1))[0]);
    stage.assert_tree(&at_loss, "when the work has been redone");
    node.rewind(Epoch(1)).unwrap();
    stage.assert_tree(&at_cut, "after a second loss");
    let mut names = fs::read_dir(stage.path("")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(names.find(|it| it.to_string_lossy().starts_with(".cutline.")), None);
}

#[test]
fn many_files_are_rolled_back_through_interruptions_and_again_after_the_work_is_redone() {
    is_undone_through_interruptions(Stage::with_inputs(0));
}

/// There each file that was left open is made anew.
#[test]
fn so_they_are_on_a_file_server() {
    let Some(mounted) = Mounted::by("mount -t tmpfs none $0 && bindfs -o attr_timeout=0 $0 $0") else {
        return;
    };
    is_undone_through_interruptions(Stage::within(mounted.0.path(), 0));
}

#[test]
fn one_of_many_that_is_taken_stops_the_run_and_bytes_that_others_add_to_many_are_all_kept() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let at_cut = lose_work(&stage, &node);
    fs::remove_file(stage.path("new.37/in/out")).unwrap();
    let error = node.rewind(Epoch(1)).unwrap_err();
    assert!(
        matches!(&error, RollbackError::Taken(it) if it.0 == [stage.path("new.37/in/out")].into()),
        "{error}"
    );

    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    assert_eq!(lose_work(&stage, &node), at_cut);
    stage.lose_power(Duration::ZERO, true);
    for number in 0..FILES {
        fs::write(stage.path(&format!("new.{number}/in/out")), format!("theirs {number}")).unwrap();
    }
    node.rewind(Epoch(1)).unwrap();
    stage.assert_tree(&at_cut, "after a power cut");
    let kept = node.take_kept();
    assert!((0..FILES).all(|number| kept.contains(&format!("theirs {number}"))), "{kept:?}");
}

#[test]
fn a_large_epoch_goes_after_the_rollback_and_a_commit_removes_what_is_left_of_it() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    lose_work(&stage, &node);
    node.rewind(Epoch(1)).unwrap();
    let has = |name: &str| stage.journal_files().iter().any(|it| it == name);
    assert!(!has("epoch.1.1"));
    while has("spent.1.1") {
        std::thread::yield_now();
    }
    let floor = stage.journal_paths().into_iter().find(|it| it.ends_with("job-is-alive")).unwrap();
    fs::create_dir_all(floor.with_file_name("spent.1.1").join("00/left")).unwrap();
    stage.trim(&node, Epoch(1));
    assert!(!has("spent.1.1"));
}
