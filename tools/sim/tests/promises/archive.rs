//! Resuming in a later allocation, and going back to an older commit when the user asks: P4 and P18.

use cutline_protocol::{Block, Ending, Epoch, PieceName, Retention, Then};
use cutline_sim::{Group, Machine, Setup, secs};

fn archived_job() -> Group {
    Setup { has_archive: true, ..Setup::of(3, 1) }.running()
}

#[test]
fn a_suspended_job_moves_from_allocation_to_allocation_and_loses_no_commit() {
    let mut group = archived_job();
    for _ in 0..3 {
        group.user_request(Machine(0), Then::Suspend);
        assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
        let saved = group.committed();
        group.move_to_new_allocation();
        assert_eq!(group.next_restore(), Some(saved));
        group.next_commit();
    }
    group.finish();
}

#[test]
fn pieces_that_have_lost_every_copy_come_back_from_the_archive() {
    let mut group = archived_job();
    group.until(|group| group.archived() == group.committed());
    let saved = group.committed();
    group.destroy_all_copies(Block(1));
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_resumed_job_archives_again_what_was_purged_while_it_was_suspended() {
    let mut group = archived_job();
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let snapshot = group.committed();
    group.purge_from_archive(PieceName { snapshot, block: Block(1) });
    group.start_all();
    group.until(|group| group.archived() != snapshot);
    assert!(group.archived() < snapshot);
    group.until(|group| group.archived() >= snapshot);
    let saved = group.archived();
    group.move_to_new_allocation();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn an_older_snapshot_that_is_purged_is_no_longer_offered() {
    let mut group = with_history(50);
    let (snapshot, other) = (offered(&group)[0], offered(&group)[1]);
    group.purge_from_archive(PieceName { snapshot, block: Block(2) });
    let purged_at = group.committed();
    group.until(|group| group.archived() > purged_at);
    assert_eq!(offered(&group)[0], other);
    group.finish();
}

#[test]
fn another_holder_archives_the_piece_of_a_machine_that_cannot() {
    let mut group = archived_job();
    group.unmount_archive(group.worker());
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert_eq!(group.archived(), group.committed());
}

#[test]
fn a_coordinator_that_nobody_shares_its_archive_with_does_not_fill_it_alone() {
    let mut group = Setup { has_archive: true, ..Setup::of(2, 0) }.running();
    group.unmount_archive(group.worker());
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 2]);
    assert!(group.archived() < group.committed());
}

#[test]
fn the_job_goes_back_to_a_kept_commit_when_asked_and_only_once() {
    let mut group = Setup { keep: 3, ..Setup::of(3, 1) }.running();
    let older = Epoch(group.next_commit().0 - 2);
    group.pass(secs(1));
    group.cut_all_power();
    group.ask_to_go_back(older);
    group.start_all();
    assert_eq!(group.next_restore(), Some(older));
    let newer = group.next_commit();
    group.cut_all_power();
    group.start_all();
    assert_eq!(group.next_restore(), Some(newer));
    group.finish();
}

#[test]
fn a_request_to_go_back_stays_spent_after_another_has_been_obeyed() {
    let mut group = Setup { keep: 9, ..Setup::of(3, 1) }.running();
    let restart_from = |group: &mut Group, snapshot| {
        let newest = group.next_commit();
        group.cut_all_power();
        group.ask_to_go_back(snapshot);
        group.start_all();
        (group.next_restore().unwrap(), newest)
    };
    let first = group.next_commit();
    assert_eq!(restart_from(&mut group, first).0, first);
    let second = group.next_commit();
    assert_eq!(restart_from(&mut group, second).0, second);
    let (restored, newest) = restart_from(&mut group, first);
    assert_eq!(restored, newest);
    group.finish();
}

fn with_history(last: u32) -> Group {
    let retention = Retention { last, ..Retention::default() };
    let mut group = Setup { has_archive: true, steps_back: true, retention, ..Setup::of(3, 1) }.running();
    group.until(|group| offered(group).len() >= 4);
    group
}

fn offered(group: &Group) -> Vec<Epoch> {
    group.record().iter().flat_map(|record| record.all_offered()).map(|commit| commit.snapshot).collect()
}

/// Returns before anything has come of the third crash.
fn crash_thrice(group: &mut Group) {
    for crashes in 1..=3 {
        group.signal_a_rank(group.hosts()[1], 11);
        if crashes < 3 {
            group.next_restore();
        }
    }
}

#[test]
fn a_later_allocation_goes_back_to_any_of_the_archives_snapshots() {
    for age in 1..4 {
        let mut group = with_history(4);
        group.user_request(Machine(0), Then::Suspend);
        assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
        let wanted = *offered(&group).iter().nth_back(age).unwrap();
        group.ask_to_go_back(wanted);
        group.move_to_new_allocation();
        assert_eq!(group.next_restore(), Some(wanted));
        group.next_commit();
        group.finish();
    }
}

#[test]
fn a_crash_that_repeats_steps_back_past_the_commits_of_its_own_redone_work_until_none_is_left() {
    let mut group = with_history(20);
    for older in offered(&group).into_iter().rev().skip(1) {
        group.expect_step_back(older);
        crash_thrice(&mut group);
        assert_eq!(group.next_restore(), Some(older));
        group.next_commit();
        group.next_commit();
    }
    crash_thrice(&mut group);
    assert_eq!(group.endings(), vec![Ending::Finished(139); 4]);
}

#[test]
fn no_step_back_undoes_what_a_script_was_told_is_final() {
    let mut group = with_history(20);
    group.until(|group| group.record().is_some_and(|it| it.oldest_restore_point() == it.restore_point()));
    group.pass(cutline_sim::millis(200));
    let newest = group.committed();
    group.user_request(Machine(0), Then::Vouch);
    group.until(|group| offered(group)[0] == newest);
    assert_eq!(group.committed(), newest);
    crash_thrice(&mut group);
    assert_eq!(group.endings(), vec![Ending::Finished(139); 4]);
}

#[test]
fn nothing_settles_before_its_time_and_all_does_after_it_however_often_the_archive_is_pruned() {
    let retention = Retention { last: 2, settle_after: secs(60), ..Retention::default() };
    let mut group = Setup { has_archive: true, retention, ..Setup::of(3, 1) }.running();
    let mut work_ms = std::collections::BTreeMap::new();
    while work_ms.values().all(|&it| it < 180_000) {
        let snapshot = group.next_commit();
        let newest_ms = group.record().unwrap().commit.as_ref().unwrap().work_ms;
        work_ms.insert(snapshot, newest_ms);
        let settled = group.record().unwrap().settled_point();
        if settled > Epoch(0) {
            assert!(newest_ms - work_ms.range(..=settled).next_back().map_or(0, |(_, then)| *then) >= 60_000);
            return group.finish();
        }
        group.user_request(Machine(0), Then::Prune);
        group.pass(secs(5));
    }
    panic!("nothing has settled");
}

#[test]
fn a_new_allocation_names_the_commit_that_it_gives_up() {
    let mut group = Setup { has_archive: true, ..Setup::of(3, 1) }.running();
    group.machines().for_each(|machine| group.unmount_archive(machine));
    group.next_commit();
    let newest = group.next_commit();
    group.pass(secs(1));
    group.move_to_new_allocation();
    group.next_warning(&format!("snapshot {newest} was committed, but only on the job's last machines"));
}

#[test]
fn settle_after_counts_from_the_resume_that_adds_it() {
    let mut group = Setup { has_archive: true, ..Setup::of(3, 1) }.running();
    group.user_request(group.coordinator(), Then::Suspend);
    group.endings();
    group.setup.retention.settle_after = secs(3600);
    group.start_all();
    group.next_restore();
    assert_eq!(group.record().unwrap().oldest_restore_point().0, 0);
}
