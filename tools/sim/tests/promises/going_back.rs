//! The newest commit is given up only for an older one that has been read back.

use cutline_protocol::signals::{Recipients, Signal, receipt_for};
use cutline_protocol::{Block, Ending, Epoch, PieceName, Retention, Then};
use cutline_sim::{Group, Machine, Setup};

fn with_history(keep: u32) -> Group {
    let retention = Retention { last: 20, ..Retention::default() };
    let mut group =
        Setup { has_archive: true, steps_back: true, retention, keep, ..Setup::of(3, 1) }.running();
    group.until(|group| offered(group).len() >= 4 && group.archived() == group.committed());
    group
}

/// The newest first.
fn offered(group: &Group) -> Vec<Epoch> {
    let all = Vec::from_iter(group.record().iter().flat_map(|it| it.all_offered()).map(|it| it.snapshot));
    all.into_iter().rev().collect()
}

fn piece(snapshot: Epoch) -> PieceName {
    PieceName { snapshot, block: Block(1) }
}

fn crash_thrice(group: &mut Group) {
    for crashes in 1..=3 {
        group.signal_a_rank(group.hosts()[1], 11);
        if crashes < 3 {
            group.next_restore();
        }
    }
}

#[test]
fn a_new_allocation_gives_up_nothing_for_a_snapshot_that_the_archive_has_lost() {
    let mut group = with_history(1);
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let (newest, older) = (offered(&group)[0], offered(&group)[1]);
    group.purge_from_archive(piece(older));
    group.ask_to_go_back(older);
    group.move_to_new_allocation();
    assert!(group.endings().iter().all(|it| it.to_string().ends_with("the job resumes as it is")));
    group.setup.from = None;
    group.move_to_new_allocation();
    assert_eq!(group.next_restore(), Some(newest));
    group.finish();
}

#[test]
fn a_step_back_passes_over_a_snapshot_only_if_every_copy_of_a_piece_is_bad() {
    for (is_rotten, is_purged) in [(true, false), (false, true), (true, true)] {
        let mut group = with_history(2);
        let older = offered(&group)[1];
        group.machines().filter(|_| is_rotten).for_each(|machine| group.rot(machine, piece(older)));
        is_purged.then(|| group.purge_from_archive(piece(older)));
        let expected = offered(&group)[if is_rotten && is_purged { 2 } else { 1 }];
        group.expect_step_back(expected);
        crash_thrice(&mut group);
        assert_eq!(group.next_restore(), Some(expected));
        group.finish();
    }
}

#[test]
fn with_no_older_snapshot_intact_the_job_ends_on_its_newest() {
    let mut group = with_history(1);
    let newest = group.committed();
    offered(&group)[1..].iter().for_each(|&older| group.purge_from_archive(piece(older)));
    crash_thrice(&mut group);
    assert_eq!(group.endings(), vec![Ending::Finished(139); 4]);
    group.setup.retry = true;
    group.start_all();
    assert_eq!(group.next_restore(), Some(newest));
}

#[test]
fn a_step_back_that_would_undo_a_signal_stops_before_it_gives_up_the_newest_commit() {
    let mut group = with_history(2);
    let incarnation = group.record().map(|it| it.incarnation);
    group.user_request(
        Machine(0),
        Then::Signal(Signal { id: 1, number: 12, to: Recipients::All, incarnation }),
    );
    group.until(|group| group.signalled_blocks == 3);
    let (newest, older) = (group.next_commit(), offered(&group)[1]);
    crash_thrice(&mut group);
    let receipt = receipt_for(&group.endings()[0].to_string()).unwrap();
    assert_eq!(group.committed(), newest);
    group.setup.told.push(receipt);
    group.start_all();
    assert_eq!(group.next_restore(), Some(newest));
    group.expect_step_back(older);
    group.signal_a_rank(group.hosts()[1], 11);
    assert_eq!(group.next_restore(), Some(older));
    group.finish();
}

/// B1990. Only a block's host can compare the inputs on its own disks.
#[test]
fn each_host_reads_its_own_piece_before_the_newest_commit_is_given_up() {
    let mut group = with_history(2);
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let older = offered(&group)[1];
    group.destroy(group.hosts()[1]);
    group.ask_to_go_back(older);
    group.start_all();
    group.until(|group| group.orders().is_some_and(|it| it.rehearsal.is_some()));
    let order = group.orders().unwrap().rehearsal.clone().unwrap();
    assert_eq!(Vec::from_iter(order.readers.iter().map(|it| it.0)), order.hosts);
    assert_eq!(group.next_restore(), Some(older));
    group.finish();
}

/// B1104, B1990.
#[test]
fn the_newest_commit_stays_until_some_spare_has_got_its_piece_of_the_older() {
    let mut group = Setup { keep: 2, ..Setup::of(3, 1) }.running();
    group.until(|group| offered(group).len() == 2);
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let (newest, older) = (offered(&group)[0], offered(&group)[1]);
    group.destroy(group.hosts()[1]);
    group.ask_to_go_back(older);
    group.start_all();
    Vec::from_iter(group.machines()).iter().for_each(|&it| group.set_disk_full(it, true));
    group.until(|group| group.orders().is_some_and(|it| it.rehearsal.is_some()));
    let order = group.orders().unwrap().rehearsal.clone().unwrap();
    assert_eq!(Vec::from_iter(order.readers.iter().map(|it| it.0)), order.hosts);
    assert_eq!(offered(&group), [newest, older]);
    assert_eq!(group.next_restore(), Some(older));
}

/// B1990.
#[test]
fn a_host_that_cannot_get_its_piece_leaves_a_commit_that_is_restored_once_it_can() {
    let mut group = with_history(2);
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let older = offered(&group)[1];
    group.destroy(group.hosts()[1]);
    group.ask_to_go_back(older);
    group.start_all();
    let all = Vec::from_iter(group.machines());
    all.iter().for_each(|&it| group.set_disk_full(it, true));
    group.pass(std::time::Duration::from_secs(20));
    assert!(offered(&group).contains(&older));
    all.iter().for_each(|&it| group.set_disk_full(it, false));
    assert_eq!(group.next_restore(), Some(older));
    group.finish();
}
