//! How a job ends, pauses and moves: P18.

use cutline_protocol::{Ending, Event, Interval, Then};
use cutline_sim::{Group, Machine, Setup, millis, secs};

const SIGSEGV: i32 = 11;

fn crash_until_the_job_ends(group: &mut Group) {
    for _ in 0..2 {
        group.signal_a_rank(group.hosts()[1], SIGSEGV);
        group.next_restore();
    }
    group.signal_a_rank(group.hosts()[1], SIGSEGV);
    assert_eq!(group.endings(), vec![Ending::Finished(128 + SIGSEGV); 4]);
}

#[test]
fn every_node_of_a_deep_tree_returns_the_programs_exit_code_promptly() {
    let mut group = Setup::of(40, 2).running();
    let exited_at = group.now();
    group.exit_a_rank(Machine(30), 3);
    assert_eq!(group.endings(), vec![Ending::Finished(3); 42]);
    assert!(group.now() - exited_at < secs(1));
    assert_eq!(group.rollbacks(), 0);
}

#[test]
fn a_crash_that_repeats_is_not_retried_for_ever() {
    crash_until_the_job_ends(&mut Setup::of(3, 1).running());
}

#[test]
fn a_death_that_repeats_on_one_machine_is_tried_on_another() {
    for signal in [SIGSEGV, 9] {
        let mut group = Setup::of(3, 1).running();
        while group.hosts().contains(&Machine(1)) {
            group.signal_a_rank(Machine(1), signal);
            group.next_restore();
        }
        assert_eq!(group.rollbacks(), 2);
        group.finish();
    }
}

#[test]
fn the_exit_of_a_rank_that_was_already_fenced_is_not_the_jobs() {
    let mut group = Setup::of(3, 1).running();
    group.signal_a_rank(Machine(0), SIGSEGV);
    group.until(|group| {
        group.desired_state_on(Machine(1)).is_some_and(|desired_state| desired_state.record.halted)
    });
    group.exit_a_rank(Machine(1), 3);
    group.next_restore();
    group.finish();
}

/// As when a rank finds that the lock of a dead peer is gone.
#[test]
fn an_exit_that_follows_a_loss_is_not_the_jobs_even_if_it_is_heard_of_first() {
    let kill_a_rank_soon: fn(&mut Group, Machine) = |group, machine| {
        group.pass(millis(150));
        group.signal_a_rank(machine, 9);
    };
    for loss in [Group::cut_power, kill_a_rank_soon] {
        let mut group = Setup::of(3, 1).running();
        group.exit_a_rank(group.coordinator(), 1);
        let victim = group.worker();
        loss(&mut group, victim);
        group.next_restore();
        group.finish();
    }
}

#[test]
fn crashes_with_commits_between_them_do_not_add_up() {
    let mut group = Setup::of(3, 1).running();
    for _ in 0..10 {
        group.signal_a_rank(Machine(1), SIGSEGV);
        group.next_restore();
        group.next_commit();
    }
    group.finish();
}

#[test]
fn a_job_that_failed_is_resumed_only_when_the_user_says_so() {
    let mut group = Setup::of(3, 1).running();
    crash_until_the_job_ends(&mut group);
    group.start_all();
    assert_eq!(group.endings(), vec![Ending::Finished(128 + SIGSEGV); 4]);
    group.setup.retry = true;
    group.start_all();
    group.next_restore();
    group.finish();
}

#[test]
fn a_finished_job_is_not_run_again() {
    let mut group = Setup::of(3, 1).running();
    group.finish();
    let before = group.events().len();
    group.start_all();
    assert_eq!(group.endings(), vec![Ending::Finished(0); 4]);
    assert_eq!(group.events().len(), before);
}

#[test]
fn a_host_that_dies_after_its_ranks_exited_but_before_the_end_is_committed_is_restored() {
    let mut group = Setup { steps: 40, ..Setup::of(3, 1) }.running();
    let victim = group.worker();
    group.until(|group| group.ranks_have_exited_on(victim));
    group.destroy(victim);
    group.next_restore();
    group.finish();
}

#[test]
fn a_suspended_job_loses_no_work_and_resumes_with_the_same_command() {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(3, 1) }.start();
    group.pass(secs(10));
    group.user_request(group.spare(), Then::Suspend);
    let saved = group.next_commit();
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    assert!(!group.events().iter().any(|(_, event)| matches!(event, Event::JobFinished { .. })));
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_user_request_for_a_snapshot_gets_exactly_one() {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(20, 1) }.start();
    group.pass(secs(5));
    group.user_request(group.roster()[19], Then::Continue);
    group.pass(secs(20));
    assert_eq!(group.record().map(|record| (record.last_snapshot.0, record.restore_point().0)), Some((1, 1)));
}

#[test]
fn draining_takes_a_snapshot_and_moves_the_ranks_to_a_spare() {
    for drains_coordinator in [false, true] {
        let mut group = Setup { interval: Interval::Off, ..Setup::of(3, 1) }.start();
        group.pass(secs(10));
        let drained = if drains_coordinator { group.coordinator() } else { group.worker() };
        group.user_request(drained, Then::Drain(drained.to_string()));
        let saved = group.next_commit();
        assert_eq!(group.next_restore(), Some(saved));
        assert!(!group.hosts().contains(&drained));
        group.destroy(drained);
        group.pass(secs(20));
        assert_eq!(group.rollbacks(), 1);
        group.finish();
    }
}

#[test]
fn an_io_error_is_retried_in_place_and_then_on_a_spare() {
    let mut group = Setup::of(3, 1).running();
    let (saved, failing) = (group.committed(), group.worker());
    let is_host = |group: &Group, machine: Machine| {
        let record = &group.desired_state_on(machine).unwrap().record;
        record.hosts.iter().any(|host| host.name == machine.to_string())
    };
    for stays in [true, false] {
        group.give_an_io_error(failing);
        assert_eq!(group.next_restore(), Some(saved));
        assert_eq!(is_host(&group, failing), stays);
    }
    group.finish();
}

#[test]
fn a_suspension_that_can_get_no_snapshot_ends_on_the_last_commit() {
    let causes: [fn(&mut Group); 3] = [
        |group| group.destroy(Machine(1)),
        |group| group.machines().for_each(|machine| group.set_disk_full(machine, true)),
        |group| group.machines().for_each(|machine| group.hang_disk(machine)),
    ];
    for cause in causes {
        let mut group = Setup::of(1, 1).running_under(Machine(0));
        cause(&mut group);
        group.pass(secs(10));
        let (saved, asked_at) = (group.committed(), group.now());
        group.user_request(Machine(0), Then::Suspend);
        group.next_warning(&format!("a resume goes back to snapshot {saved}"));
        assert!(group.now() - asked_at < secs(130));
        assert!(group.endings().iter().all(|ending| *ending == Ending::Suspended));
    }
}

#[test]
fn a_suspension_waits_for_a_snapshot_that_is_only_slow() {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(2, 0) }.start();
    group.until_stage(cutline_protocol::Stage::Run);
    group.slow_disk(Machine(1), secs(100));
    group.user_request(Machine(0), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 2]);
    assert!(group.committed().0 > 0);
}

#[test]
fn a_machine_that_is_shut_down_alone_leaves_and_no_work_is_lost() {
    for machine in [0, 1, 3].map(Machine) {
        let mut group =
            Setup { interval: Interval::Every(secs(200)), ..Setup::of(3, 1) }.running_under(Machine(0));
        let before = group.committed();
        group.user_request(machine, Then::ShutDown);
        group.until(|group| group.ending_on(machine).is_some());
        assert!(matches!(group.ending_on(machine), Some(Ending::TooFewMachines(_))));
        assert!(group.committed() > before && !group.hosts().contains(&machine));
        group.finish();
    }
}

#[test]
fn a_host_that_is_shut_down_with_no_spare_is_waited_for() {
    let mut group = Setup::of(3, 0).running_under(Machine(0));
    group.user_request(Machine(1), Then::ShutDown);
    group.until(|group| group.ending_on(Machine(1)).is_some());
    group.pass(secs(30));
    group.start(Machine(1));
    group.next_restore();
    group.finish();
}

#[test]
fn a_shutdown_that_reaches_all_machines_within_seconds_suspends_the_job() {
    let mut group = Setup::of(4, 1).running();
    for machine in group.machines() {
        group.user_request(machine, Then::ShutDown);
        group.pass(secs(2));
    }
    assert_eq!(group.endings(), vec![Ending::Suspended; 5]);
    assert_eq!(group.rollbacks(), 0);
}

#[test]
fn a_machine_that_has_slept_through_the_suspension_it_asked_for_leaves_the_resumed_job_alone() {
    for then in [Then::ShutDown, Then::Suspend] {
        let mut group = Setup::of(3, 1).running_under(Machine(0));
        let (sleeper, others) = (Machine(3), [0, 1, 2].map(Machine));
        group.user_request(sleeper, then.clone());
        group.isolate(sleeper);
        group.freeze(sleeper);
        others.iter().for_each(|machine| group.user_request(*machine, then.clone()));
        group.until(|group| others.iter().all(|it| group.ending_on(*it) == Some(&Ending::Suspended)));
        others.iter().for_each(|machine| group.start(*machine));
        group.next_restore();
        let rollbacks = group.rollbacks();
        // No word of the suspension is still on its way.
        group.reset(sleeper);
        group.heal();
        group.thaw(sleeper);
        group.until(|group| group.ending_on(sleeper).is_some());
        assert_eq!(group.ending_on(sleeper), Some(&Ending::Suspended));
        group.next_commit();
        assert!(others.iter().all(|machine| group.ending_on(*machine).is_none()));
        assert_eq!(group.rollbacks(), rollbacks);
        group.start(sleeper);
        group.finish();
    }
}
