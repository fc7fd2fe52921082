//! What a snapshot costs a rank with many files, counted in system calls.

use crate::stage::{self, Rank, Stage};
use cutline_protocol::Epoch;
use std::fs;
use std::process::Command;

fn obey_for_each(rank: &mut Rank, files: u32, orders: &str) {
    for number in 0..files {
        orders.replace('#', &number.to_string()).split("; ").for_each(|order| drop(rank.ask(order)));
    }
}

/// B3231. A library is mapped in several parts.
#[test]
fn the_pause_makes_few_calls_for_each_open_or_mapped_file() {
    const FILES: u32 = 200;
    for orders in ["edit file.#", "append file.# bytes; map file.#; map file.#; map file.#"] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let rank = &mut node.start(1, Epoch(0))[0];
        obey_for_each(rank, FILES, orders);
        obey_for_each(rank, 1, "prepare 1; search");
        let calls = rank.count_calls("pause 1");
        assert!((FILES..7 * FILES).contains(&calls), "{calls} calls after {orders}");
    }
}

/// Each change leaves something at the old name.
#[test]
fn a_name_that_changes_after_the_search_is_not_saved() {
    let changes = [
        "mv in/second in/third && touch in/second",
        "mv in out && ln -s out in",
        "mv in out && mkdir in && touch in/first in/second",
        "mv in/first first && mv in out && ln -s out in",
    ];
    for change in changes {
        let stage = Stage::with_inputs(0);
        fs::create_dir(stage.path("in")).unwrap();
        ["in/first", "in/second"].iter().for_each(|it| fs::write(stage.path(it), "").unwrap());
        let node = stage.sharing_node();
        let rank = &mut node.start(1, Epoch(0))[0];
        obey_for_each(rank, 1, "consult in/first; consult in/second; prepare 1; search");
        assert!(
            Command::new("sh").args(["-c", change]).current_dir(stage.path("")).status().unwrap().success()
        );
        rank.ask("pause 1");
        // The seal now finds the files under their true names alone.
        stage.path("in").is_symlink().then(|| fs::remove_file(stage.path("in")).unwrap());
        assert_eq!(rank.ask("close 1"), "ok", "{change}");
    }
}

/// B3662.
#[test]
fn a_draft_that_gets_its_name_after_the_search_costs_one_snapshot() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    let draft = ranks[0].ask("draft");
    ranks[0].ask("write head");
    stage::cut(&mut ranks, Epoch(1));
    obey_for_each(&mut ranks[0], 1, "prepare 2; search");
    assert!(Command::new("ln").args(["-L", &draft]).arg(stage.path("named")).status().unwrap().success());
    ranks[0].ask("pause 2");
    let verdict = ranks[0].ask("close 2");
    assert!(verdict.contains("other names cannot be found"), "{verdict}");
    stage::cut(&mut ranks, Epoch(3));
}

/// B3473.
#[test]
fn the_first_seal_after_a_restore_grows_only_with_the_number_of_files() {
    let [few, many] = [20, 80].map(|files| {
        let stage = Stage::with_inputs(0);
        (0..files).for_each(|it| fs::write(stage.path(&format!("file.{it}")), "old").unwrap());
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        stage::cut(&mut ranks, Epoch(1));
        // The redone work watches what the lost work had open.
        obey_for_each(&mut ranks[0], files, "consult file.#");
        drop(ranks);
        node.rewind(Epoch(1)).unwrap();
        let rank = &mut node.start(1, Epoch(1))[0];
        obey_for_each(rank, files, "consult file.#; append file.# new");
        obey_for_each(rank, 1, "prepare 2; cut 2");
        rank.count_calls("close 2")
    });
    assert!(many < 5 * few, "{few} and {many} calls");
}
