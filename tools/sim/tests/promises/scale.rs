//! What grows with the group, and what must not: P9.

use cutline_protocol::{Event, Interval};
use cutline_sim::{Group, Setup, millis, scale, secs};

#[test]
fn a_snapshot_costs_no_node_more_messages_in_a_large_group_than_in_a_small_one() {
    let (small, large) = (scale::measure(32).snapshot, scale::measure(300).snapshot);
    assert!(large.messages_max <= small.messages_max * 5 / 4, "{small:?} against {large:?}");
    assert_eq!((small.ledger_writes, large.ledger_writes), (3, 3));
}

#[test]
fn hundreds_of_machines_resume_after_a_power_cut_and_none_is_wrongly_given_up() {
    let mut group = Setup { is_traced: false, ranks: 300, pace: secs(1), ..Setup::of(300, 3) }.running();
    let saved = group.committed();
    group.cut_all_power();
    group.destroy(group.coordinator());
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.next_commit();
    assert!(!group.events().iter().any(|(_, event)| matches!(event, Event::NodeLost { .. })));
    assert_eq!(group.rollbacks(), 1);
}

#[test]
fn a_coordinator_that_falters_is_not_called_by_the_whole_group() {
    let mut group = Setup { is_traced: false, ranks: 300, pace: secs(1), ..Setup::of(300, 0) }.running();
    let coordinator = group.coordinator();
    let calls_before = group.calls_to(coordinator);
    group.freeze(coordinator);
    group.pass(millis(1500));
    group.thaw(coordinator);
    group.next_commit();
    let calls = group.calls_to(coordinator) - calls_before;
    assert!(calls <= 100, "it was called {calls} times");
    assert_eq!(group.rollbacks(), 0);
}

#[test]
fn machines_that_trickle_in_are_not_each_announced_to_all() {
    let mut group = Setup { is_traced: false, interval: Interval::Off, ..Setup::of(300, 0) }.start();
    group.pass(secs(3));
    let away = group.roster().split_off(100);
    away.iter().for_each(|&machine| group.cut_power(machine));
    group.pass(secs(10));
    let desired_states = |group: &Group| group.desired_state_on(group.coordinator()).unwrap().stamp.number;
    let before = desired_states(&group);
    for &machine in &away[1..] {
        group.start(machine);
        group.pass(millis(20));
    }
    assert!(desired_states(&group) - before <= 20, "there were {}", desired_states(&group) - before);
}
