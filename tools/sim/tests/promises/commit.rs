//! What it takes to commit, and what a commit is good for: P1, P4, P5, P8 and P10.

use cutline_protocol::{Block, Ending, Epoch, Event, Interval, PieceName, Step};
use cutline_sim::{Machine, Setup, millis, secs};

#[test]
fn a_run_without_faults_commits_every_snapshot_and_loses_nobody() {
    let mut group = Setup::of(4, 1).start();
    let events = group.pass(secs(30));
    assert!(group.committed() >= Epoch(10));
    let is_trouble = |event: &&Event| matches!(event, Event::SnapshotAborted { .. } | Event::NodeLost { .. });
    assert_eq!(events.iter().find(is_trouble), None);
    assert!(events.iter().any(|event| matches!(event, Event::SnapshotCommitted { channel_bytes: 1.., .. })));
    group.finish();
}

#[test]
fn at_the_moment_of_a_commit_all_power_may_fail_and_any_one_disk_be_wiped() {
    for wiped in (0..4).map(Machine) {
        let mut group = Setup::of(3, 1).running();
        let saved = group.next_commit();
        group.cut_all_power();
        group.destroy(wiped);
        group.start_all();
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn a_death_at_any_step_of_a_snapshot_restores_the_commit_before() {
    for step in [Step::Prepare, Step::Cut, Step::Seal] {
        let mut group = Setup::of(3, 1).running();
        let saved = group.committed();
        group.until_step(step);
        group.destroy(group.worker());
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn a_snapshot_with_only_one_copy_of_each_piece_is_never_restored() {
    let mut group = Setup::of(2, 0).running();
    let (saved, open) = (group.committed(), group.until_step(Step::Prepare));
    let (a, b) = (Machine(0), Machine(1));
    [a, b].into_iter().for_each(|machine| group.slow_disk(machine, secs(2)));
    group.until(|group| group.stores(a, PieceName { snapshot: open, block: Block(0) }));
    group.until(|group| group.stores(b, PieceName { snapshot: open, block: Block(1) }));
    group.cut_all_power();
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn nothing_commits_while_a_host_is_unreachable_and_the_snapshot_goes_on_afterwards() {
    let mut group = Setup::of(3, 1).running();
    let (saved, open) = (group.committed(), group.until_step(Step::Cut));
    group.isolate(group.worker());
    group.pass(secs(3));
    assert_eq!(group.committed(), saved);
    assert!((0..3).all(|block| group.holders(Block(block)).len() == 2));
    group.heal();
    assert_eq!(group.next_commit(), open);
    group.finish();
}

#[test]
fn snapshots_commit_when_the_cuts_are_seconds_apart() {
    let mut group = Setup { skew: secs(3), pace: secs(1), ..Setup::of(6, 0) }.running();
    let before = group.committed();
    let events = group.pass(secs(60));
    assert!(!events.iter().any(|event| matches!(event, Event::SnapshotAborted { .. })));
    assert!(group.committed().0 >= before.0 + 8);
    group.finish();
}

#[test]
fn the_automatic_interval_leaves_no_ten_minutes_without_a_commit() {
    let mut group = Setup { interval: Interval::Auto, pace: secs(5), ..Setup::of(2, 0) }.start();
    for _ in 0..4 {
        let before = group.committed();
        group.pass(secs(600));
        assert!(group.committed() > before);
    }
}

#[test]
fn a_ledger_that_has_lost_a_commit_is_not_believed_by_a_running_job() {
    let mut group = Setup::of(3, 1).running();
    let old = group.record().cloned();
    group.next_commit();
    group.pass(millis(100));
    group.set_record(old);
    assert!(matches!(group.endings()[..], [Ending::InDoubt(_), Ending::InDoubt(_), _, _]));
}

#[test]
fn a_ledger_that_is_behind_or_empty_after_a_power_cut_stops_every_node() {
    for is_empty in [false, true] {
        let mut group = Setup::of(3, 1).running();
        let old = group.record().cloned().filter(|_| !is_empty);
        group.next_commit();
        group.pass(millis(100));
        group.cut_all_power();
        group.set_record(old);
        group.start_all();
        assert_eq!(group.endings().iter().map(Ending::exit_code).collect::<Vec<_>>(), [65; 4]);
    }
}

/// The wiped machine remembers nothing and is first at the ledger, so it takes office on the old record.
#[test]
fn a_wiped_machine_cannot_lead_the_others_back_to_an_old_ledger() {
    for is_empty in [false, true] {
        let mut group = Setup::of(2, 1).running();
        let old = group.record().cloned().filter(|_| !is_empty);
        let saved = group.next_commit();
        group.pass(millis(100));
        let first = group.coordinator();
        group.cut_all_power();
        group.destroy(first);
        group.set_record(old);
        group.start(first);
        group.pass(secs(1));
        group.start_all();
        let events = group.pass(secs(30));
        assert!(!events.iter().any(|event| matches!(event, Event::RankStarted { .. })));
        assert_eq!(group.committed(), saved);
        assert!(
            group.machines().filter(|other| *other != first).all(|other| group.ending_on(other).is_some())
        );
    }
}
