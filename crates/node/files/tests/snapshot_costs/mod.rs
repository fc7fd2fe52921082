//! What a snapshot costs a rank with many files, counted in system calls.

use crate::stage::{self, Rank, Stage};
use cutline_protocol::Epoch;
use std::fs;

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
        assert!((FILES..9 * FILES).contains(&calls), "{calls} calls after {orders}");
    }
}

#[test]
fn many_names_are_searched_for_again_only_after_a_snapshot_that_has_failed() {
    const FILES: u32 = 300;
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let rank = &mut node.start(1, Epoch(0))[0];
    obey_for_each(rank, FILES, "open file.#");
    // Unlike a rename, this leaves the kernel without a name for the open file.
    let relink = |from, to| {
        fs::hard_link(stage.path(from), stage.path(to))
            .and_then(|()| fs::remove_file(stage.path(from)))
            .unwrap()
    };
    obey_for_each(rank, 1, "write bytes; prepare 1; search");
    relink("file.0", "other");
    assert!(rank.count_calls("search again") < FILES);
    rank.ask("pause 1");
    let verdict = rank.ask("close 1");
    assert!(verdict.contains("other names cannot be found"), "{verdict}");

    obey_for_each(rank, 1, "prepare 2; search");
    relink("other", "third");
    obey_for_each(rank, 1, "search again; pause 2");
    assert_eq!(rank.ask("close 2"), "ok");
    obey_for_each(rank, 1, "sealed 2; prepare 3; search");
    assert!(rank.count_calls("search again") < FILES);
}

/// B3473.
#[test]
fn the_first_seal_after_a_restore_grows_only_with_the_number_of_files() {
    let [few, many] = [20, 80].map(|files| {
        let stage = Stage::with_inputs(0);
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        obey_for_each(&mut ranks[0], files, "append file.# old");
        stage::cut(&mut ranks, Epoch(1));
        stage.trim(&node, Epoch(1));
        obey_for_each(&mut ranks[0], files, "consult file.#; append file.# new");
        drop(ranks);
        node.rewind(Epoch(1)).unwrap();
        let rank = &mut node.start(1, Epoch(1))[0];
        obey_for_each(rank, files, "consult file.#; append file.# new");
        obey_for_each(rank, 1, "prepare 2; cut 2");
        rank.count_calls("close 2")
    });
    assert!(many < 5 * few, "{few} and {many} calls");
}
