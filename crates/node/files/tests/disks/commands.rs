//! What a command of `after-commit`, or a script that has asked, does on a machine's own disk stays done.

use super::commit;
use crate::stage::{Node, Stage};
use cutline_protocol::after_commit::CallId;
use cutline_protocol::{Block, Epoch};
use std::process::Command;

fn shell(stage: &Stage, line: &str) {
    assert!(Command::new("sh").args(["-c", line]).current_dir(stage.path("")).status().unwrap().success());
}

fn begin(node: &Node, number: u64) {
    let call = CallId { unix_us: number, ..CallId::default() };
    node.file_manager.begin_command(Block(0), call, None).unwrap();
}

/// It has committed `jan` and `feb/data`.
fn with_output(stage: &Stage) -> (Node, Vec<crate::stage::Rank>, Vec<u8>) {
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ["append jan 1", "mkdir feb", "append feb/data 2"].iter().for_each(|it| drop(ranks[0].ask(it)));
    let piece = commit(&node, &mut ranks, 1);
    (node, ranks, piece)
}

/// B3102, B3191 and B3192.
#[test]
fn a_commands_changes_outlast_a_restore_in_place_and_travel_with_the_next_snapshot() {
    for line in [
        "gzip jan",
        "rm -r feb",
        "mkdir sent; mv jan feb sent",
        "rm a; echo more >>b; rm -r x",
        "ln -s jan last",
    ] {
        for (is_restored, is_cut_short) in [(false, false), (false, true), (true, false), (true, true)] {
            let stage = Stage::with_inputs(0);
            let (mut node, mut ranks, piece) = with_output(&stage);
            begin(&node, 1);
            shell(&stage, line);
            assert!(is_cut_short || node.file_manager.end_command(Block(0)).unwrap());
            let changed = stage.tree();
            if is_restored {
                drop(ranks);
                node.restore(Epoch(1), &piece).unwrap();
                stage.assert_tree(&changed, line);
                ranks = node.start(1, Epoch(1));
            }
            commit(&node, &mut ranks, 2);
            let piece = commit(&node, &mut ranks, 3);
            stage.replace_disk(0);
            stage.lone_node().restore(Epoch(3), &piece).unwrap();
            stage.assert_tree(&changed, line);
        }
    }
}

/// B3480. All files that have come to a spare are guarded against other programs.
#[test]
fn a_command_may_take_a_file_that_has_just_come_to_a_spare() {
    for is_restored_again in [false, true] {
        let stage = Stage::with_inputs(0);
        let (first, ranks, piece) = with_output(&stage);
        drop(ranks);
        stage.replace_disk(0);
        let mut node = stage.lone_node().catch_up_with(&first);
        node.restore(Epoch(1), &piece).unwrap();
        let mut ranks = node.start(1, Epoch(1));
        node.settled(Epoch(1));
        begin(&node, 1);
        shell(&stage, "gzip jan");
        let changed = node.file_manager.changed_paths().unwrap().trees;
        assert!(
            changed.iter().any(|it| it.ends_with("jan.gz")),
            "it would pass for an input of this machine's"
        );
        node.file_manager.end_command(Block(0)).unwrap();
        if is_restored_again {
            drop(ranks);
            node.restore(Epoch(1), &piece).unwrap();
            ranks = node.start(1, Epoch(1));
        }
        commit(&node, &mut ranks, 2);
    }
}

#[test]
fn neither_the_jobs_own_work_nor_its_log_passes_for_a_commands() {
    let stage = Stage::with_inputs(0);
    let (node, mut ranks, _) = with_output(&stage);
    let _log = std::fs::File::create(stage.path("log")).unwrap();
    begin(&node, 1);
    ["append jan 2", "append mar 3", "remove feb/data"].iter().for_each(|it| drop(ranks[0].ask(it)));
    shell(&stage, "echo line >>log");
    assert!(!node.file_manager.end_command(Block(0)).unwrap());
    let piece = commit(&node, &mut ranks, 2);
    stage.replace_disk(0);
    stage.lone_node().restore(Epoch(2), &piece).unwrap();
    assert!(stage.path("mar").exists() && !stage.path("log").exists());
}

#[test]
fn a_disk_that_the_block_has_left_is_cleared_of_what_a_command_has_made() {
    for is_saved in [false, true] {
        let stage = Stage::with_inputs(0);
        let inputs = stage.tree();
        let (node, mut ranks, _) = with_output(&stage);
        begin(&node, 1);
        shell(&stage, "gzip jan");
        node.file_manager.end_command(Block(0)).unwrap();
        is_saved.then(|| commit(&node, &mut ranks, 2));
        drop(ranks);
        node.hosting(Block(1)).begin_again().unwrap();
        assert_eq!(stage.tree(), inputs);
    }
}

/// B3103.
#[test]
fn a_settled_file_that_a_script_has_taken_stays_away() {
    for line in ["rm jan", "rm -r feb"] {
        let stage = Stage::with_inputs(0);
        let (mut node, ranks, piece) = with_output(&stage);
        node.settled(Epoch(1));
        shell(&stage, line);
        let taken = stage.tree();
        drop(ranks);
        node.restore(Epoch(1), &piece).unwrap();
        stage.assert_tree(&taken, line);
    }
}
