//! A Slurm step, whose successor never opens its ledger. The oracle demands a mark or a note before each announcement.

use cutline_protocol::{Block, Epoch, Event, PieceName, Step};
use cutline_sim::{Group, Setup, secs};

fn has_commit(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::SnapshotCommitted { .. }))
}

/// Returns the last commit that was announced, and the one that is not.
fn with_unmarked_commit() -> (Group, Epoch, Epoch) {
    let mut group = Setup { has_archive: true, awaits_marks: true, ..Setup::of(3, 1) }.running();
    let (unmarked, announced) = (group.until_step(Step::Seal), group.committed());
    group.machines().for_each(|machine| group.unmount_archive(machine));
    group.refuse_marks(true);
    group.next_warning("does not count until");
    (group, announced, unmarked)
}

#[test]
fn a_commit_is_announced_only_with_its_mark_and_the_one_before_stays_until_then() {
    let (mut group, announced, unmarked) = with_unmarked_commit();
    let is_kept = |group: &Group| {
        group.machines().any(|it| group.stores(it, PieceName { snapshot: announced, block: Block(0) }))
    };
    assert!(!has_commit(&group.pass(secs(100))));
    assert!(is_kept(&group) && group.rollbacks() == 0);
    group.refuse_marks(false);
    assert_eq!(group.next_commit(), unmarked);
    group.until(|group| !is_kept(group));
    group.finish();
}

#[test]
fn a_new_coordinator_waits_for_the_mark_too() {
    let (mut group, _, unmarked) = with_unmarked_commit();
    group.destroy(group.coordinator());
    assert!(!has_commit(&group.pass(secs(30))));
    group.refuse_marks(false);
    assert_eq!(group.next_commit(), unmarked);
    assert_eq!(group.next_restore(), Some(unmarked));
    group.finish();
}

#[test]
fn the_archive_stands_in_for_a_journal_that_takes_no_marks() {
    let mut group = Setup { has_archive: true, awaits_marks: true, ..Setup::of(3, 1) }.running();
    group.refuse_marks(true);
    assert!(group.next_commit() < group.next_commit());
    group.finish();
}
