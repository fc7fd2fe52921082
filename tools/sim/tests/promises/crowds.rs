//! A thousand small machines, on which a call costs time and a first call takes seconds: P9 and P14.

use cutline_protocol::{Block, Event, Interval};
use cutline_sim::{Group, Machine, Setup, millis, secs};

fn thousand() -> Setup {
    let (call_cost, first_call_lag, interval) = (millis(8), secs(4), Interval::Every(secs(10)));
    Setup {
        is_traced: false,
        ranks: 990,
        pace: secs(5),
        steps: 200,
        interval,
        call_cost,
        first_call_lag,
        ..Setup::of(990, 10)
    }
}

fn running() -> Group {
    let mut group = thousand().start();
    group.next_commit();
    group
}

fn count(group: &Group, is_it: fn(&Event) -> bool) -> usize {
    group.events().iter().filter(|(_, event)| is_it(event)).count()
}

fn losses(group: &Group) -> usize {
    count(group, |event| matches!(event, Event::NodeLost { .. }))
}

fn elections(group: &Group) -> usize {
    count(group, |event| matches!(event, Event::CoordinatorElected { .. }))
}

#[test]
fn all_start_at_once_and_again_after_a_power_cut_within_half_a_minute() {
    let mut group = thousand().start();
    group.next(|event| matches!(event, Event::RankStarted { .. }).then_some(()));
    assert!(group.now() < secs(30), "the start took {:?}", group.now());
    group.next_commit();

    let cut_at = group.now();
    group.cut_all_power();
    group.start_all();
    group.next_restore();
    assert!(group.now() - cut_at < secs(30), "the restart took {:?}", group.now() - cut_at);
    group.next_commit();
    assert_eq!((losses(&group), elections(&group), group.rollbacks()), (0, 2, 1));
}

#[test]
fn the_hundreds_below_a_dead_node_are_not_given_up_with_it() {
    let mut group = running();
    group.destroy(group.roster()[1]);
    group.next_commit();
    group.pass(secs(15));
    assert_eq!((losses(&group), elections(&group)), (1, 1));
}

#[test]
fn a_leaf_that_dies_is_still_known_within_five_seconds() {
    let mut group = running();
    let leaf = group.roster()[700];
    group.destroy(leaf);
    assert!(group.until_lost(leaf) < secs(5));
}

#[test]
fn only_a_few_search_for_a_new_coordinator_and_nobody_is_lost_meanwhile() {
    let mut group = running();
    let calls = |group: &Group| group.machines().map(|machine| group.calls_to(machine)).sum::<u64>();
    let before = calls(&group);
    group.destroy(group.coordinator());
    group.next_commit();
    assert_eq!((losses(&group), elections(&group)), (1, 2));
    assert!(calls(&group) - before < 2000, "there were {} calls", calls(&group) - before);
}

#[test]
fn many_that_really_die_together_are_given_up_in_the_end() {
    let mut group = running();
    let rack: Vec<Machine> = group.roster()[500..510].to_vec();
    rack.iter().for_each(|&machine| group.freeze(machine));
    group.pass(secs(14));
    assert_eq!(losses(&group), rack.len());
}

#[test]
fn after_one_machine_has_stalled_another_may_stall_for_longer() {
    let mut group = Setup { is_traced: false, ranks: 100, pace: secs(1), ..Setup::of(100, 1) }.running();
    for (place, stall) in [(50, secs(3)), (70, secs(5))] {
        let leaf = group.roster()[place];
        group.freeze(leaf);
        group.pass(stall);
        group.thaw(leaf);
        group.next_commit();
    }
    assert_eq!(losses(&group), 0);
}

#[test]
fn with_slack_a_starved_coordinator_keeps_its_office_and_a_death_that_is_seen_takes_no_longer() {
    let mut group = Setup { slack: secs(30), sees_deaths: true, ..Setup::of(4, 1) }.running();
    for starved in [group.coordinator(), group.worker()] {
        group.freeze(starved);
        group.pass(secs(25));
        group.thaw(starved);
        group.next_commit();
    }
    assert_eq!((losses(&group), elections(&group), group.rollbacks()), (0, 1, 0));
    let victim = group.worker();
    group.kill(victim);
    assert!(group.until_lost(victim) < secs(1));
}

#[test]
fn the_coordinator_is_the_last_to_get_ranks_or_copies_and_a_voter_the_last_but_one() {
    let mut group = Setup { is_traced: false, ranks: 100, pace: secs(1), ..Setup::of(100, 3) }.running();
    group.next_commit();
    let coordinator = group.coordinator();
    assert!((0..100).all(|block| !group.holders(Block(block)).contains(&coordinator)));

    let is_free = |it: &Machine| *it != coordinator && !group.hosts().contains(it);
    let mut heirs = Vec::from_iter(group.machines().filter(is_free));
    assert_eq!(heirs.len(), 2);
    group.set_vote(heirs[0], true);
    group.pass(secs(1));
    heirs.reverse();
    for (heir, block) in heirs.into_iter().chain([coordinator]).zip([20, 30, 40]) {
        group.destroy(group.hosts()[block]);
        group.next_restore();
        assert_eq!(group.hosts()[block], heir);
        group.next_commit();
    }
}
