//! A deadlock never replaces the last good commit, and a job that can go on is never taken for one.

use cutline_protocol::wait::WaitKind::{self, Blocked, Polling, Unclear};
use cutline_protocol::{Ending, Epoch, Event, Interval, Then};
use cutline_sim::{Group, Setup, millis, secs};

fn setup() -> Setup {
    Setup { stall_timeout: Some(secs(20)), ..Setup::of(3, 1) }
}

fn held(setup: Setup, kind: Option<WaitKind>) -> Group {
    let mut group = setup.running_under_a_spare();
    group.hold_first_rank(60, kind);
    group
}

fn until_deadlocked(group: &mut Group) -> Epoch {
    group.until(|group| group.orders().is_some_and(|it| it.is_beyond_saving && it.snapshot.is_none()));
    group.committed()
}

fn next_stall(group: &mut Group) {
    group.next(|event| matches!(event, Event::JobStalled { seconds: 20.. }).then_some(()));
}

fn stalls(group: &Group) -> usize {
    group.events().iter().filter(|(_, event)| matches!(event, Event::JobStalled { .. })).count()
}

fn older(group: &Group) -> Vec<Epoch> {
    group.record().unwrap().older.iter().map(|commit| commit.snapshot).collect()
}

#[track_caller]
fn ends_in_deadlock(group: &mut Group) {
    let endings = group.endings();
    let names_it = |it: &Ending| matches!(it, Ending::InDoubt(why) if why.contains("rank 0 waits in MPI_Recv for any rank"));
    assert!(!endings.is_empty() && endings.iter().all(names_it), "{endings:?}");
    assert_eq!((stalls(group), group.record().unwrap().stalls.count), (2, 2));
}

#[test]
fn a_passing_deadlock_is_not_committed_and_one_restore_cures_it() {
    let mut group = held(setup(), Some(Blocked));
    let good = until_deadlocked(&mut group);
    next_stall(&mut group);
    group.release_first_rank();
    assert_eq!(group.next_restore(), Some(good));
    group.finish();
    assert_eq!(stalls(&group), 1);
}

#[test]
fn the_cut_itself_shows_a_deadlock_that_no_status_has_yet() {
    let mut group =
        held(Setup { interval: Interval::Every(millis(1)), skew: millis(1), ..setup() }, Some(Blocked));
    group.next(|event| {
        matches!(event, Event::SnapshotAborted { reason, .. } if reason.contains("every rank is blocked"))
            .then_some(())
    });
    assert!(!group.orders().unwrap().is_beyond_saving);
    let good = group.committed();
    assert_eq!(group.next_restore(), Some(good));
}

#[test]
fn a_second_deadlock_stops_the_run_despite_commits_in_between_and_it_can_be_resumed() {
    let mut group = held(setup(), Some(Blocked));
    next_stall(&mut group);
    group.hold_first_rank(120, Some(Blocked));
    let first = group.next_restore();
    ends_in_deadlock(&mut group);
    let good = Some(group.committed());
    group.release_first_rank();
    group.start_all();
    assert!(good > first && group.next_restore() == good);
    group.finish();
}

#[test]
fn a_new_coordinator_neither_commits_the_deadlock_nor_grants_another_restore() {
    let mut group = held(setup(), Some(Blocked));
    next_stall(&mut group);
    group.next_restore();
    let good = until_deadlocked(&mut group);
    group.destroy(group.coordinator());
    ends_in_deadlock(&mut group);
    assert_eq!((group.committed(), group.rollbacks()), (good, 1));
}

#[test]
fn without_snapshots_a_deadlocked_job_is_started_again_once() {
    let mut group = Setup { interval: Interval::Off, ..setup() }.start();
    group.hold_first_rank(5, Some(Blocked));
    assert_eq!(group.next_restore(), None);
    ends_in_deadlock(&mut group);
}

#[test]
fn a_first_commit_is_allowed_even_in_a_deadlock() {
    let mut group = Setup { interval: Interval::Every(secs(15)), ..setup() }.start();
    group.hold_first_rank(0, Some(Blocked));
    group.until(|group| group.orders().is_some_and(|it| it.is_stalled));
    assert_eq!(group.next_commit(), Epoch(1));
    ends_in_deadlock(&mut group);
    assert_eq!(group.committed(), Epoch(1));
}

#[test]
fn a_deadlocked_job_is_suspended_at_once_on_its_good_commit_and_gets_no_new_restore_by_that() {
    let mut group = held(Setup { has_archive: true, ..setup() }, Some(Blocked));
    next_stall(&mut group);
    group.next_restore();
    let (good, since) = (until_deadlocked(&mut group), group.now());
    group.user_request(group.worker(), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert!(group.now() - since < secs(10));
    group.move_to_new_allocation();
    assert_eq!(group.next_restore(), Some(good));
    ends_in_deadlock(&mut group);
}

#[test]
fn a_wait_that_proves_nothing_keeps_one_older_commit_and_the_job_goes_on() {
    for (kind, events) in [(Polling, 1), (Unclear, 0)] {
        let mut group = held(setup(), Some(kind));
        group.until(|group| group.record().unwrap().stalls.fallback.is_some());
        let good = older(&group)[0];
        group.next_warning(&format!("kept for --from {good}"));
        group.pass(secs(60));
        assert_eq!(stalls(&group), events);
        group.destroy(group.coordinator());
        assert!(group.next_commit().0 > good.0 + 20);
        assert_eq!(older(&group), [good]);
        assert_eq!(group.record().unwrap().oldest_restore_point(), group.committed());
        group.release_first_rank();
        group.pass(secs(10));
        assert_eq!((older(&group), group.rollbacks()), (vec![], 0));
        group.finish();
    }
}

#[test]
fn the_archive_keeps_the_older_commit_too_from_allocation_to_allocation() {
    let mut group = held(Setup { has_archive: true, ..setup() }, Some(Polling));
    next_stall(&mut group);
    let good = older(&group)[0];
    for goes_back in [false, true] {
        group.user_request(group.worker(), Then::Suspend);
        assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
        let wanted = if goes_back { good } else { group.committed() };
        if goes_back {
            group.ask_to_go_back(good);
            group.release_first_rank();
        }
        group.move_to_new_allocation();
        assert_eq!(group.next_restore(), Some(wanted));
        group.pass(secs(10));
    }
    group.finish();
}

#[test]
fn a_job_with_one_rank_at_work_or_a_message_in_flight_has_not_stalled() {
    for seed in 0..20 {
        let mut group =
            held(Setup { seed, stall_timeout: Some(millis(1)), is_traced: false, ..setup() }, None);
        group.pass(secs(40));
        group.release_first_rank();
        group.hosts().into_iter().for_each(|host| group.lag(host, millis(200)));
        group.pass(secs(60));
        let record = group.record().unwrap();
        assert_eq!((&record.stalls, record.history.aborts, group.rollbacks()), (&Default::default(), 0, 0));
    }
}
