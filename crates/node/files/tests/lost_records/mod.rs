//! Something outside the job, such as a purge of scratch space, deletes parts of the journal.

use crate::stage::{self, Node, Stage, Tree};
use cutline_files::RollbackError;
use cutline_protocol::Epoch;
use std::fs;
use std::path::{Path, PathBuf};

const ORDERS: [&str; 12] = [
    "append a more",
    "append b more",
    "append x/a more",
    "patch a 9 new",
    "patch x/a 9 new",
    "patch x/a 200000 new",
    "mkdir y",
    "append y/new line",
    "rename b y/b",
    "link a twin",
    "remove x/a",
    "truncate a",
];

fn is_shard(path: &Path) -> bool {
    let name = |path: &Path| path.file_name().unwrap().to_string_lossy().into_owned();
    name(path).len() == 2
        && ["epoch.", "sheets"].iter().any(|it| name(path.parent().unwrap()).starts_with(it))
}

fn records(stage: &Stage) -> Vec<PathBuf> {
    let is_record = |path: &PathBuf| {
        // A sheet has no kind.
        let kind = path.file_name().unwrap().to_str().unwrap().split('.').nth(1);
        is_shard(path.parent().unwrap())
            && matches!(kind, None | Some("name" | "location" | "inode" | "bytes"))
    };
    stage.journal_paths().into_iter().filter(is_record).collect()
}

/// Rolls back without `part`. If that stops it must have changed nothing, and the part is put back.
fn stops_without(part: &Path, stage: &Stage, node: &mut Node, (epoch, at_cut): (Epoch, &Tree)) -> bool {
    let (before, away) = (stage.tree(), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::rename(part, away.path().join("part")).unwrap();
    let outcome = node.rewind(epoch);
    assert!(matches!(outcome, Ok(()) | Err(RollbackError::Lost(_))), "{outcome:?}");
    assert_eq!(&stage.tree(), if outcome.is_ok() { at_cut } else { &before }, "without {part:?}");
    outcome.inspect_err(|_| fs::rename(away.path().join("part"), part).unwrap()).is_err()
}

#[test]
fn a_rollback_stops_without_any_one_record_or_shard_and_goes_on_once_it_is_back() {
    for count in 1..=ORDERS.len() {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        // The second time round, the job relies on records that the rollback has made.
        for _ in 0..2 {
            let mut rank = node.start(1, Epoch(0)).remove(0);
            ORDERS[..count].iter().for_each(|order| drop(rank.ask(order)));
            drop(rank);
            let records = records(&stage);
            assert!(records.len() > count);
            for part in records.iter().flat_map(|record| [record, record.parent().unwrap()]) {
                assert!(stops_without(part, &stage, &mut node, (Epoch(0), &inputs)), "{count}: {part:?}");
            }
            node.rewind(Epoch(0)).unwrap();
            assert_eq!(stage.tree(), inputs);
        }
    }
}

#[test]
fn whatever_was_done_a_rollback_without_one_record_stops_or_is_right() {
    let (mut all, mut missed) = (0, 0);
    for seed in 0..10 {
        let stage = Stage::with_inputs(seed);
        let mut node = stage.sharing_node();
        let at_cut = crate::mess_after_a_cut(&stage, &node, seed);
        let mut records = records(&stage);
        records.retain(|path| !path.to_string_lossy().contains("/epoch.0."));
        // One that was made for a call that then failed may not be missed. That rollback ends the round.
        let is_missed = |record: &&PathBuf| stops_without(record, &stage, &mut node, (Epoch(1), &at_cut));
        (all, missed) = (all + records.len(), missed + records.iter().take_while(is_missed).count());
        node.rewind(Epoch(1)).unwrap();
        assert_eq!(stage.tree(), at_cut, "seed {seed}");
    }
    assert!(missed > all / 2, "only {missed} of {all} records were missed");
}

/// B984. The ranks go on afterwards, and change again what they and the other have changed before.
#[test]
fn a_rollback_is_right_although_every_symbolic_link_of_the_journal_has_been_deleted() {
    for seed in 0..5 {
        let stage = Stage::with_inputs(seed);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let tidy = || {
            let links =
                stage.journal_paths().into_iter().filter(|it| it.is_symlink() && !it.ends_with("disk"));
            // A pin of one of the job's own symbolic links is such a link too.
            links.for_each(|link| fs::remove_file(link).unwrap());
        };
        for round in 0..2 {
            let mut ranks = node.start(2, Epoch(0));
            stage::churn(&mut ranks, seed + round);
            tidy();
            stage::churn(&mut ranks, seed + round + 100);
            drop(ranks);
            tidy();
            node.rewind(Epoch(0)).unwrap();
            assert_eq!(stage.tree(), inputs, "seed {seed}");
        }
    }
}

#[test]
fn a_rollback_stops_if_every_record_of_the_journal_is_gone() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    stage::churn(&mut node.start(2, Epoch(0)), 0);
    records(&stage).into_iter().for_each(|record| fs::remove_file(record).unwrap());
    let before = stage.tree();
    assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::Lost(_))));
    assert_eq!(stage.tree(), before);
}

#[test]
fn a_purge_of_files_that_are_older_than_the_last_commit_costs_nothing() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    let files =
        || stage.journal_paths().into_iter().filter(|it| it.symlink_metadata().is_ok_and(|it| it.is_file()));
    let mut commit = |epoch| {
        crate::stage::cut(&mut ranks, epoch);
        let piece = node.save(epoch);
        node.file_manager.committed(epoch).unwrap();
        ranks[0].ask("mkdir later");
        ranks[0].ask("remove later");
        piece
    };
    commit(Epoch(1));
    files().for_each(|it| std::fs::File::open(it).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap());
    let (piece, at_cut) = (commit(Epoch(2)), stage.tree());
    ranks[0].ask("append a more");
    let is_old = |it: &PathBuf| it.metadata().is_ok_and(|it| it.modified().unwrap() == std::time::UNIX_EPOCH);
    files().filter(is_old).for_each(|it| std::fs::remove_file(it).unwrap());
    drop(ranks);
    node.restore(Epoch(2), &piece).unwrap();
    stage.assert_tree(&at_cut, "after the purge");
}
