//! `--store archive`. Here the oracle also demands that the archive has each commit and its note before that is announced.

use cutline_protocol::{Ending, Epoch, Event, Step, Then};
use cutline_sim::{Group, Machine, Room, Setup, campaign, secs};

fn setup(nodes: u32, spares: u32) -> Setup {
    Setup { has_archive: true, stores_in_archive: true, ..Setup::of(nodes, spares) }
}

fn has_commit(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::SnapshotCommitted { .. }))
}

/// Runs up to the moment at which the ledger has a commit that the archive's note lacks, and returns that.
fn until_unnoted(group: &mut Group) -> Epoch {
    group.until(|group| group.committed() > group.archived());
    group.committed()
}

#[test]
fn no_node_holds_a_piece_and_a_commit_outlives_all_of_them_and_the_ledger() {
    let mut group = setup(3, 1).running();
    for _ in 0..3 {
        let saved = group.next_commit();
        assert!(group.record().unwrap().shape.all_blocks().all(|block| group.holders(block).is_empty()));
        group.move_to_new_allocation();
        assert_eq!(group.next_restore(), Some(saved));
    }
    group.finish();
}

#[test]
fn a_commit_whose_note_is_late_is_neither_announced_nor_restored_nor_followed_by_another() {
    let mut group = setup(3, 1).running();
    let written = until_unnoted(&mut group);
    group.set_room_in_archive(Room::NotEvenForNotes);
    assert!(!has_commit(&group.pass(secs(20))));
    assert_eq!(group.record().unwrap().last_snapshot, written);
    group.destroy(group.coordinator());
    assert!(group.next_refusal().contains("must take a note"));
    group.set_room_in_archive(Room::Ample);
    assert_eq!(group.next_commit(), written);
    assert_eq!(group.next_restore(), Some(written));
    group.finish();
}

#[test]
fn a_commit_that_never_got_its_note_leaves_the_one_before_whole() {
    let mut group = Setup { retention: Default::default(), ..setup(3, 1) }.running();
    until_unnoted(&mut group);
    let saved = group.archived();
    group.set_room_in_archive(Room::NotEvenForNotes);
    group.pass(secs(20));
    group.move_to_new_allocation();
    group.set_room_in_archive(Room::Ample);
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_commit_that_only_its_note_knows_of_is_announced_by_the_next_allocation() {
    let mut group = setup(3, 1).running();
    let written = until_unnoted(&mut group);
    group.until(|group| group.archived() == written);
    group.move_to_new_allocation();
    assert_eq!(group.next_commit(), written);
    assert_eq!(group.next_restore(), Some(written));
    group.finish();
}

#[test]
fn an_archive_that_hangs_delays_the_snapshot_and_costs_no_node_and_no_work() {
    let mut group = setup(3, 1).running();
    let open = group.until_step(Step::Seal);
    group.set_archive_hung(true);
    assert!(!has_commit(&group.pass(secs(150))));
    group.set_archive_hung(false);
    assert_eq!((group.next_commit(), group.rollbacks()), (open, 0));
    group.finish();
}

#[test]
fn a_full_archive_gives_up_its_history_and_never_its_newest_commit() {
    let mut group = setup(3, 1).running();
    let saved = group.next_commit();
    group.set_room_in_archive(Room::For(3));
    group.next_warning("the archive is full, so nothing commits");
    assert!(!has_commit(&group.pass(secs(60))));
    assert_eq!(group.in_archive(), [saved]);
    group.destroy(group.worker());
    assert_eq!(group.next_restore(), Some(saved));
    group.set_room_in_archive(Room::For(6));
    assert!(group.next_commit() < group.next_commit());
    group.finish();
}

#[test]
fn a_host_that_wakes_after_it_was_given_up_harms_no_commit() {
    let mut group = Setup { retention: Default::default(), ..setup(3, 1) }.running();
    group.until_step(Step::Seal);
    let sleeper = group.worker();
    group.freeze(sleeper);
    group.next_restore();
    group.next_commit();
    group.thaw(sleeper);
    let saved = group.next_commit();
    group.move_to_new_allocation();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn one_machine_is_enough_for_a_commit_and_a_drain_has_no_copies_to_wait_for() {
    let mut group = setup(1, 1).running();
    let (host, began) = (group.hosts()[0], group.now());
    group.user_request(host, Then::Drain(host.to_string()));
    group.until(|group| group.orders().is_some_and(|it| it.leaving.iter().any(|it| it.has_handed_over)));
    assert!(group.now() - began < secs(10));
    group.destroy(host);
    group.until_lost(host);
    group.next_commit();
    group.finish();
}

#[test]
fn a_suspension_waits_for_the_note_of_its_commit() {
    let mut group = setup(3, 1).running();
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let saved = group.committed();
    group.move_to_new_allocation();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_machine_that_was_given_the_other_store_takes_no_part() {
    let mut group = setup(3, 1).running();
    group.setup.stores_in_archive = false;
    let odd = group.add_machine();
    group.setup.stores_in_archive = true;
    let refusal = group.try_until(secs(30), |group| group.ending_on(odd).is_some()).unwrap_err();
    assert!(refusal.to_string().contains("runs with --store archive"), "{refusal}");
}

#[test]
fn a_command_without_the_archive_is_refused_and_leaves_the_ledger_alone() {
    let mut group = setup(3, 1).running();
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    let suspended = group.record().cloned();
    (group.setup.has_archive, group.setup.stores_in_archive) = (false, false);
    group.start_all();
    let refusal = group.try_until(secs(60), |_| false).unwrap_err();
    assert!(refusal.to_string().contains("was started without --archive"), "{refusal}");
    assert_eq!(group.record().cloned(), suspended);
}

#[test]
fn storms_and_sieges_break_no_promise() {
    let threads = std::thread::available_parallelism().map_or(2, usize::from);
    for (kind, count) in
        [(0, 1500), (campaign::WITH_HANGS, 500), (campaign::WITH_LIMPS, 50), (campaign::WITH_SIEGE, 100)]
    {
        let first = campaign::IN_ARCHIVE + kind;
        let (tale, failures) = campaign::run_many(first..first + count, threads);
        assert_eq!(failures, []);
        assert!(tale.restores > count / 2 && tale.aborts > count / 2, "too tame: {tale:?}");
    }
}
