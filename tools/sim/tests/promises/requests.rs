//! A command's request is granted or visibly void, whatever else is asked for or lost meanwhile.

use cutline_protocol::{Ending, Event, Interval, Step, Then};
use cutline_sim::{Group, Machine, Part, Setup, secs};

fn job_without_snapshots() -> Group {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(3, 1) }.start();
    group.pass(secs(10));
    group
}

#[test]
fn a_drain_that_loses_its_spare_does_not_take_a_request_for_a_snapshot_with_it() {
    let mut group = job_without_snapshots();
    let worker = group.worker();
    group.slow_disk(worker, secs(30));
    group.user_request(worker, Then::Continue);
    group.user_request(worker, Then::Drain(worker.to_string()));
    let spare = group.spare();
    group.destroy(spare);
    group.until_lost(spare);
    group.keep_a_rank_busy(worker);
    group.slow_disk(worker, secs(0));
    group.next_commit();
}

#[test]
fn a_prune_before_the_first_commit_outlasts_an_abort() {
    let mut group = job_without_snapshots();
    group.user_request(group.worker(), Then::Prune);
    group.until_step(Step::Cut);
    group.keep_a_rank_busy(group.worker());
    group.next_commit();
}

#[test]
fn a_node_that_a_drain_would_not_use_is_not_shown_as_a_spare() {
    let mut group = Setup::of(3, 1).running();
    let failing = group.worker();
    for _ in 0..2 {
        group.give_an_io_error(failing);
        group.next_restore();
    }
    group.pass(secs(1));
    assert_eq!(group.spare(), failing);
    assert!(!group.desired_state_on(group.worker()).unwrap().has_spare());
}

#[test]
fn a_drain_moves_the_ranks_to_a_slow_spare_once() {
    let mut group = Setup::of(3, 1).running_under(Machine(0));
    let (worker, spare) = (group.worker(), group.spare());
    group.slow_down(spare, Part::Link, 100);
    group.next(|event| matches!(event, Event::NodeSlow { .. }).then_some(()));
    group.user_request(worker, Then::Drain(worker.to_string()));
    group.next_restore();
    group.next_commit();
    assert!(group.hosts().contains(&spare) && group.rollbacks() == 1);
}

#[test]
fn a_drain_is_void_while_no_idle_node_could_run_the_ranks() {
    let mut group = Setup::of(3, 0).running();
    let worker = group.worker();
    group.add_older_machine();
    group.next_warning("could not take over");
    group.pass(secs(1));
    group.user_request(worker, Then::Drain(worker.to_string()));
    let can_drain = |group: &Group| group.desired_state_on(worker).unwrap().can_drain(&worker.to_string());
    group.until(|group| !can_drain(group));
    group.add_machine();
    group.until(can_drain);
    group.pass(secs(20));
    assert_eq!(group.rollbacks(), 0);
}

#[test]
fn any_host_of_a_packed_job_can_be_drained_beside_an_idle_node() {
    for (lost, drained) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (lost, drained) = (Machine(lost), Machine(drained));
        let mut group = Setup { pack: true, ..Setup::of(3, 0) }.running();
        group.destroy(lost);
        group.next_restore();
        group.start(lost);
        group.until(|group| group.desired_state_on(drained).unwrap().has_spare());
        group.user_request(drained, Then::Drain(drained.to_string()));
        group.next_restore();
        assert!(group.hosts().contains(&lost) && !group.hosts().contains(&drained));
        group.finish();
        assert_eq!(group.rollbacks(), 2);
    }
}

#[test]
fn a_suspension_from_a_machine_that_has_missed_a_snapshot_takes_a_new_one() {
    let mut group = job_without_snapshots();
    let spare = group.spare();
    assert_ne!(spare, group.coordinator());
    group.isolate(spare);
    group.until_lost(spare);
    group.user_request(group.worker(), Then::Continue);
    let missed = group.next_commit();
    group.user_request(spare, Then::Suspend);
    group.heal();
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert!(group.committed() > missed);
}

#[test]
fn a_sigterm_that_spreads_slowly_is_not_answered_with_the_first_machines_snapshot() {
    let mut group = job_without_snapshots();
    let machines = Vec::from_iter(group.machines());
    group.user_request(machines[0], Then::ShutDown);
    group.next_commit();
    group.pass(secs(2));
    let before = group.committed();
    machines[1..].iter().for_each(|&machine| group.user_request(machine, Then::ShutDown));
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert!(group.committed() > before);
}

#[test]
fn a_sigterm_that_spreads_quickly_costs_one_snapshot() {
    let mut group = job_without_snapshots();
    group.machines().for_each(|machine| group.slow_disk(machine, secs(3)));
    let machines = Vec::from_iter(group.machines());
    group.user_request(machines[0], Then::ShutDown);
    let first = group.until_step(Step::Cut);
    machines[1..].iter().for_each(|&machine| group.user_request(machine, Then::ShutDown));
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert_eq!(group.committed(), first);
}
