//! Snapshots that keep failing, for whatever reason: the node is replaced, the coordinator resigns, or the job stops.

use cutline_protocol::{Block, Ending, Event, SaveFault, Then};
use cutline_sim::{Group, Machine, Room, Setup, campaign, secs};

fn long_job() -> Setup {
    Setup { pace: secs(2), ..Setup::of(3, 2) }
}

fn in_archive() -> Setup {
    Setup { has_archive: true, stores_in_archive: true, ..long_job() }
}

fn elections(group: &Group) -> usize {
    group.events().iter().filter(|(_, it)| matches!(it, Event::CoordinatorElected { .. })).count()
}

#[track_caller]
fn assert_stops_for(group: &mut Group, words: &str) {
    group.try_until(secs(900), |group| group.ending_on(Machine(0)).is_some()).unwrap();
    let endings = group.endings();
    assert!(
        endings.iter().all(|it| matches!(it, Ending::Unsupported(why) if why.contains(words))),
        "{endings:?}"
    );
}

#[test]
fn a_node_that_fails_every_snapshot_is_replaced_and_sooner_if_the_fault_is_its_own() {
    for (fault, seconds) in [(SaveFault::Machine, 60..80), (SaveFault::Other, 300..320)] {
        let mut group = long_job().running();
        let (worker, began) = (group.worker(), group.now());
        group.spoil_pieces(worker, Some(fault));
        assert_eq!(group.try_until(secs(400), |group| !group.hosts().contains(&worker)), Ok(true));
        assert!(seconds.contains(&(group.now() - began).as_secs()));
        group.next_commit();
        group.finish();
    }
}

#[test]
fn a_job_whose_snapshots_fail_after_the_cut_stops_after_ten_timeouts_and_one_move_at_most() {
    let mut group = long_job().running();
    let (saved, began) = (group.committed(), group.now());
    group.spoil_all_pieces(Some(SaveFault::Other));
    assert_stops_for(&mut group, "can no longer be saved");
    assert!((600..650).contains(&(group.now() - began).as_secs()) && group.rollbacks() <= 1);
    group.spoil_all_pieces(None);
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_fault_that_follows_the_ranks_costs_one_move() {
    let mut group = long_job().running();
    group.spoil_all_pieces(None);
    group.spoil_pieces(group.hosts()[1], Some(SaveFault::Machine));
    group.next_restore();
    group.spoil_pieces(group.hosts()[1], Some(SaveFault::Machine));
    assert_stops_for(&mut group, "the piece is spoilt");
    assert_eq!(group.rollbacks(), 1);
}

#[test]
fn a_full_disk_moves_and_stops_nothing() {
    let mut group = in_archive().running();
    group.set_room_in_archive(Room::NotEvenForNotes);
    group.pass(secs(900));
    group.set_room_in_archive(Room::Ample);
    group.spoil_pieces(group.worker(), Some(SaveFault::Delay));
    group.pass(secs(900));
    assert_eq!((group.rollbacks(), elections(&group)), (0, 1));
}

#[test]
fn a_coordinator_whose_mount_fails_gives_way() {
    for break_mount in [Group::hang_mount, Group::make_mount_read_only] {
        let mut group = in_archive().running_under(Machine(0));
        break_mount(&mut group, Machine(0));
        group.next_warning("leaves the coordinator's work to another node");
        assert!(group.next_commit() < group.next_commit());
        group.destroy(group.worker());
        group.until(|group| group.rollbacks() == 2);
        group.next_commit();
        assert_eq!(elections(&group), 2);
    }
}

#[test]
fn an_archive_that_fails_for_all_costs_one_election_and_no_work() {
    let mut group = in_archive().running();
    group.machines().for_each(|machine| group.make_mount_read_only(machine));
    group.pass(secs(400));
    group.machines().for_each(|machine| group.mend_mount(machine));
    group.next_commit();
    assert_eq!((group.rollbacks(), elections(&group)), (0, 2));
    group.finish();
}

#[test]
fn the_second_suspension_in_a_row_that_saves_nothing_is_no_cue_to_requeue() {
    let mut group = long_job().running();
    let suspend_unsaved = |group: &mut Group| {
        group.spoil_all_pieces(Some(SaveFault::Delay));
        group.user_request(Machine(0), Then::Suspend);
    };
    suspend_unsaved(&mut group);
    assert_eq!(group.endings(), vec![Ending::Suspended; 5]);
    group.spoil_all_pieces(None);
    group.start_all();
    group.next_commit();
    suspend_unsaved(&mut group);
    assert_eq!(group.endings(), vec![Ending::Suspended; 5]);
    group.start_all();
    group.next_restore();
    suspend_unsaved(&mut group);
    assert_stops_for(&mut group, "two runs in a row have ended without saving");
}

#[test]
fn the_warning_says_why_no_snapshot_is_opened() {
    let mut group = Setup::of(1, 1).running();
    group.destroy(group.spare());
    group.next_warning("a commit needs 2 nodes, and the job has 1");
}

#[test]
fn a_spare_without_room_for_the_files_gives_way_to_another() {
    let mut group = long_job().running();
    group.destroy(group.hosts()[1]);
    group.until_stage(cutline_protocol::Stage::Fetch);
    let full = group.hosts()[1];
    group.fill_own_disk(full);
    group.next_restore();
    assert!(!group.hosts().contains(&full));
    group.finish();
}

#[test]
fn a_sender_whose_fabric_is_broken_is_moved_once_a_second_receiver_misses_it() {
    for spares in [1, 2] {
        let mut group = Setup { spares, ..long_job() }.running();
        let broken = group.hosts()[1];
        for _ in 0..3 {
            group.miss_messages(group.hosts()[0], Block(1));
            group.next_restore();
        }
        assert!(!group.hosts().contains(&broken));
        group.finish();
    }
}

#[test]
fn a_dead_fabric_stops_the_job_although_snapshots_commit_in_between() {
    let mut group = long_job().running();
    for _ in 0..15 {
        group.miss_messages(group.hosts()[0], Block(1));
        group.next_restore();
        group.next_commit();
    }
    group.miss_messages(group.hosts()[0], Block(1));
    assert!(group.endings().iter().all(|it| it.exit_code() == 65));
}

#[test]
fn storms_with_spoilt_pieces_bad_mounts_and_refused_marks_break_no_promise() {
    let threads = std::thread::available_parallelism().map_or(2, usize::from);
    for kind in [0, campaign::WITH_HANGS, campaign::IN_ARCHIVE, campaign::IN_ARCHIVE + campaign::WITH_HANGS] {
        let first = campaign::WITH_SPOILING + kind;
        let (tale, failures) = campaign::run_many(first..first + 400, threads);
        assert_eq!(failures, []);
        assert!(tale.restores > 100 && tale.aborts > 200, "too tame: {tale:?}");
    }
}
