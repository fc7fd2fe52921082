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
    let hash = |path: &std::path::Path| Some(xxhash_rust::xxh3::xxh3_128(&std::fs::read(path).ok()?));
    node.file_manager.begin_command(Block(0), call, None, hash).unwrap();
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

/// B3564. The first line runs during a command, and the second on the spare. The last name stays as the spare has it.
#[test]
fn a_snapshot_never_replaces_what_has_been_delivered_since_a_command() {
    for (during, on_spare, contested) in [
        ("echo 2 >n; mv n a", "echo 3 >n; mv n a", Some("a")),
        ("echo 2 >a", "echo 3 >a; touch -d 2001-01-01 a", Some("a")),
        ("echo 2 >new", "echo 3 >new", Some("new")),
        ("rm a", "echo 3 >a", Some("a")),
        ("rm -r x", "echo 3 >x/a", Some("x/a")),
        ("ln -s a now", "ln -s b now", Some("now")),
        ("echo 2 >a", "echo 2 >a", None),
        ("echo 2 >a", "cp a n; mv n a", None),
        ("ln -s a now", "ln -s a now", None),
    ] {
        let stage = Stage::with_inputs(0);
        let (node, mut ranks, _) = with_output(&stage);
        begin(&node, 1);
        shell(&stage, during);
        node.file_manager.end_command(Block(0)).unwrap();
        let piece = commit(&node, &mut ranks, 2);
        let read = |name| std::fs::read(stage.path(name)).ok();
        let (saved, tree) = (contested.and_then(read), stage.tree());
        drop(ranks);
        stage.replace_disk(0);
        shell(&stage, on_spare);
        let (delivered, mut spare) = (contested.and_then(read), stage.lone_node());
        for _ in 0..2 {
            spare.restore(Epoch(2), &piece).unwrap();
            let found = spare.file_manager.contested(Block(0));
            let Some(name) = contested else {
                assert!(
                    found.is_empty() && read("a").is_some() && stage.tree().keys().eq(tree.keys()),
                    "{during}"
                );
                assert!(during.starts_with("ln") || read("a").unwrap() == b"2\n", "{during}");
                continue;
            };
            assert!(read(name) == delivered && read("jan").is_some(), "{during}");
            let it = found.iter().find(|it| it.path == stage.path(name)).unwrap();
            assert!(name == "now" || it.set_aside.as_ref().map(|it| std::fs::read(it).unwrap()) == saved);
            assert!(!spare.file_manager.changed_paths().unwrap().trees.contains(&it.path), "{during}");
        }
    }
}

/// B3564. No delivery, though a look at the time of change alone would take it for one.
#[test]
fn a_block_returns_to_an_input_that_its_own_command_had_changed() {
    let stage = Stage::with_inputs(0);
    let append = |node: &Node, ranks: &mut [crate::stage::Rank], epoch| {
        begin(node, epoch);
        shell(&stage, "echo line >>a");
        node.file_manager.end_command(Block(0)).unwrap();
        commit(node, ranks, epoch)
    };
    let (first, mut ranks, _) = with_output(&stage);
    let piece = append(&first, &mut ranks, 2);
    drop(ranks);
    let disk = stage.take_disk();
    let mut second = stage.lone_node().catch_up_with(&first);
    second.restore(Epoch(2), &piece).unwrap();
    let piece = append(&second, &mut second.start(1, Epoch(2)), 3);
    let expected = std::fs::read(stage.path("a")).unwrap();
    stage.put_back(disk);
    shell(&stage, "ln a pin; rm pin");
    stage.lone_node().catch_up_with(&second).restore(Epoch(3), &piece).unwrap();
    assert!(std::fs::read(stage.path("a")).unwrap() == expected);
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
