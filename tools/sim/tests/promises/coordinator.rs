//! The coordinator may die or freeze at any step, and the ledger may leave it in the dark: P4 and P14.

use cutline_protocol::{Ending, Event, Interval, Stage, Step};
use cutline_sim::{Group, Machine, Mood, Setup, Site, millis, secs};

const STEPS: [Step; 3] = [Step::Prepare, Step::Cut, Step::Seal];

/// The ledger has applied a new commit, and its answer is still on the way.
fn until_commit_lands(group: &mut Group) {
    let before = group.committed();
    group.until(|group| group.committed() > before);
}

#[test]
fn a_coordinator_may_die_at_each_step_of_a_snapshot() {
    for step in STEPS {
        let mut group = Setup::of(3, 1).running();
        let (saved, open) = (group.committed(), group.until_step(step));
        group.destroy(group.coordinator());
        group.next(|event| {
            matches!(event, Event::SnapshotAborted { snapshot, .. } if *snapshot == open).then_some(())
        });
        assert_eq!(group.next_restore(), Some(saved));
        assert!(group.next_commit() > open);
        group.finish();
    }
}

#[test]
fn a_coordinator_may_die_at_each_stage_of_a_restore() {
    for stage in [Stage::Fetch, Stage::Rewind, Stage::Load] {
        let mut group = Setup::of(3, 2).running();
        let saved = group.committed();
        group.kill(group.worker());
        group.until_stage(stage);
        group.cut_power(group.coordinator());
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn a_coordinator_that_thaws_after_its_successor_took_over_changes_nothing() {
    for step in STEPS {
        let mut group = Setup::of(3, 1).running();
        group.until_step(step);
        let old = group.coordinator();
        group.freeze(old);
        group.next_restore();
        let (new, rollbacks) = (group.coordinator(), group.rollbacks());
        group.thaw(old);
        group.pass(secs(20));
        assert_eq!((group.coordinator(), group.rollbacks(), group.spare()), (new, rollbacks, old));
        group.finish();
    }
}

#[test]
fn a_commit_that_its_coordinator_did_not_live_to_announce_is_announced_by_the_next() {
    let mut group = Setup::of(3, 1).running();
    until_commit_lands(&mut group);
    let saved = group.committed();
    group.destroy(group.coordinator());
    assert_eq!(group.next_commit(), saved);
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn a_coordinator_that_froze_between_a_write_and_its_answer_announces_no_stale_news() {
    let mut group = Setup::of(3, 1).running();
    until_commit_lands(&mut group);
    let old = group.coordinator();
    group.freeze(old);
    group.next_restore();
    let saved = group.next_commit();
    group.thaw(old);
    assert!(group.next_commit() > saved);
    group.finish();
}

#[test]
fn a_commit_that_lands_after_its_timeout_counts() {
    let mut group = Setup::of(3, 1).running();
    let open = group.until_step(Step::Seal);
    group.set_ledger(Mood::HoldingWrites);
    group.pass(secs(2));
    assert_eq!(group.release_held_writes(), 1);
    group.set_ledger(Mood::Prompt);
    assert_eq!(group.next_commit(), open);
    assert_eq!(group.rollbacks(), 0);
    group.finish();
}

#[test]
fn a_commit_that_timed_out_cannot_land_once_a_restore_has_begun() {
    let mut group = Setup::of(3, 1).running();
    let saved = group.committed();
    group.until_step(Step::Seal);
    group.set_ledger(Mood::HoldingWrites);
    group.pass(secs(1));
    group.cut_power(group.coordinator());
    group.set_ledger(Mood::Prompt);
    group.next(|event| matches!(event, Event::RestoreStarted { .. }).then_some(()));
    assert_eq!(group.release_held_writes(), 0);
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn the_loss_of_a_coordinator_that_hosts_nothing_costs_no_rollback() {
    for nodes in [3, 40] {
        let mut group = Setup::of(nodes, 2).running_under_a_spare();
        group.until_step(Step::Cut);
        group.cut_power(group.coordinator());
        group.next_commit();
        assert_eq!(group.rollbacks(), 0);
        group.finish();
    }
}

#[test]
fn nor_does_its_restart() {
    let mut group = Setup::of(3, 2).running_under_a_spare();
    let coordinator = group.coordinator();
    group.kill(coordinator);
    group.start(coordinator);
    group.next_commit();
    assert_eq!(group.rollbacks(), 0);
    group.finish();
}

#[test]
fn a_restore_that_its_coordinator_did_not_live_to_finish_is_finished_by_the_next() {
    let mut group = Setup::of(3, 2).running_under_a_spare();
    group.signal_a_rank(Machine(0), 9);
    group.until_stage(Stage::Load);
    group.until_stage(Stage::Run);
    group.kill(group.coordinator());
    group.next_restore();
    assert_eq!(group.rollbacks(), 1);
    group.finish();
}

#[test]
fn a_short_outage_of_the_ledger_only_delays_snapshots() {
    let mut group = Setup::of(3, 1).running();
    group.set_ledger(Mood::Down);
    group.pass(secs(7));
    group.set_ledger(Mood::Prompt);
    group.next_commit();
    assert_eq!(group.rollbacks(), 0);
    group.finish();
}

#[test]
fn the_job_goes_on_by_itself_after_a_long_outage_of_the_ledger() {
    let mut group = Setup::of(3, 1).running();
    group.set_ledger(Mood::Down);
    group.pass(secs(120));
    group.set_ledger(Mood::Prompt);
    group.next_commit();
    group.finish();
}

#[test]
fn a_coordinator_that_has_lost_the_ledger_makes_way() {
    let mut group = Setup::of(3, 1).running();
    let old = group.coordinator();
    group.block(old, Site::Ledger);
    group.next_warning("cannot reach the ledger");
    group.next_commit();
    assert_ne!(group.coordinator(), old);
    assert!(group.roster().contains(&old));
    group.finish();
}

#[test]
fn a_machine_that_reaches_the_ledger_but_no_peer_does_not_keep_seizing_the_job() {
    let mut group = Setup { interval: Interval::Every(secs(60)), pace: secs(2), ..Setup::of(3, 1) }.running();
    let loner = group.worker();
    for other in group.machines().filter(|other| *other != loner) {
        group.block(loner, other);
        group.block(other, loner);
    }
    group.pass(secs(120));
    let (rollbacks, saved) = (group.rollbacks(), group.committed());
    group.pass(secs(600));
    assert_eq!(group.rollbacks(), rollbacks);
    assert!(group.committed().0 >= saved.0 + 9);
    group.heal();
    group.until(|group| group.roster().contains(&loner));
    group.finish();
}

#[test]
fn the_history_survives_a_change_of_coordinator() {
    let mut group = Setup::of(3, 1).running();
    group.destroy(group.coordinator());
    group.next_commit();
    let history = &group.record().unwrap().history;
    assert_eq!((history.commits, history.restores), (3, 1));
    assert_eq!(history.attempts[0].snapshot.0, 1);
}

#[test]
fn a_coordinator_that_dies_while_it_ends_the_job_leaves_the_ending_to_the_next() {
    let mut group = Setup::of(3, 1).running();
    group.hurry();
    group.until(|group| group.record().is_some_and(|record| record.exit_code.is_some()));
    group.cut_power(group.coordinator());
    assert_eq!(group.endings(), vec![Ending::Finished(0); 3]);
    assert_eq!(group.events().last().map(|(_, event)| event), Some(&Event::JobFinished { exit_code: 0 }));
}

#[test]
fn machines_that_start_together_elect_one_coordinator_once() {
    let mut group = Setup::of(30, 2).start();
    group.lag(Machine(3), millis(300));
    let events = group.pass(secs(20));
    assert_eq!(events.iter().filter(|event| matches!(event, Event::CoordinatorElected { .. })).count(), 1);
}

#[test]
fn a_new_coordinator_keeps_to_the_interval_of_the_last() {
    let mut group = Setup { interval: Interval::Every(secs(60)), ..Setup::of(3, 2) }.running_under_a_spare();
    let saved_at = group.now();
    group.pass(secs(45));
    group.destroy(group.coordinator());
    group.next_commit();
    assert!((secs(58)..secs(62)).contains(&(group.now() - saved_at)) && group.rollbacks() == 0);
}

#[test]
fn two_spares_that_reach_only_each_other_and_the_ledger_soon_leave_the_job_alone() {
    for (seed, interval) in (0..8).zip([secs(2), secs(100)].into_iter().cycle()) {
        let setup = Setup { seed, interval: Interval::Every(interval), steps: 100_000, ..Setup::of(3, 2) };
        let mut group = setup.running_under(Machine(0));
        for (spare, host) in [3, 4].into_iter().flat_map(|spare| (0..3).map(move |host| (spare, host))) {
            group.block(Machine(spare), Machine(host));
            group.block(Machine(host), Machine(spare));
        }
        group.pass(secs(600));
        let is_election = |(_, event): &&(_, Event)| matches!(event, Event::CoordinatorElected { .. });
        assert!(group.events().iter().filter(is_election).count() <= 5 && group.rollbacks() <= 2);
        group.next_commit();
    }
}

#[test]
fn two_sides_of_a_cut_that_could_both_run_the_job_leave_it_to_one() {
    let mut group =
        Setup { interval: Interval::Every(secs(200)), steps: 20_000, ..Setup::of(1, 3) }.running();
    let holders = group.holders(cutline_protocol::Block(0));
    let others = Vec::from_iter(group.machines().filter(|it| !holders.contains(it)));
    for near in [holders[0], others[0]] {
        for far in [holders[1], others[1]] {
            group.block(near, far);
            group.block(far, near);
        }
    }
    group.pass(secs(300));
    group.next_commit();
    group.next_commit();
    assert!(group.rollbacks() <= 6, "{}", group.rollbacks());
}

#[test]
fn the_waiting_side_of_a_cut_takes_over_soon_after_the_running_one_has_died() {
    for interval in [2, 200] {
        let mut group =
            Setup { interval: Interval::Every(secs(interval)), steps: 20_000, ..Setup::of(1, 3) }.running();
        let holders = group.holders(cutline_protocol::Block(0));
        let others = Vec::from_iter(group.machines().filter(|it| !holders.contains(it)));
        let sides = [0, 1].map(|side| [holders[side], others[side]]);
        for (near, far) in sides[0].into_iter().flat_map(|near| sides[1].map(|far| (near, far))) {
            group.block(near, far);
            group.block(far, near);
        }
        group.pass(secs(100));
        let (leader, term) = (group.coordinator(), group.record().unwrap().term);
        group.pass(secs(80));
        assert_eq!(group.record().unwrap().term, term);
        sides.into_iter().filter(|it| it.contains(&leader)).flatten().for_each(|it| group.cut_power(it));
        group.pass(secs(20));
        assert!(group.record().unwrap().term > term, "with an interval of {interval} s");
    }
}
