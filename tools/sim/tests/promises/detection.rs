//! A death is noticed soon, and a hiccup is not taken for one: P14 and P16.

use cutline_protocol::{Event, Step};
use cutline_sim::{Group, Machine, Mood, Setup, millis, secs};

type Fault = fn(&mut Group, Machine);

/// Runs `story` for the root of the tree, an inner node and a leaf, at several phases of the heartbeat.
fn for_every_kind_of_node(story: impl Fn(&mut Group, Machine)) {
    for (nodes, place) in [(2, 0), (2, 1), (36, 0), (36, 1), (36, 20)] {
        for seed in 0..4 {
            println!("--- place {place} among {nodes} nodes, seed {seed}");
            let mut group = Setup { seed, ranks: nodes, ..Setup::of(nodes, 1) }.running();
            group.pass(millis(seed * 530));
            let victim = group.roster()[place];
            story(&mut group, victim);
        }
    }
}

fn lost(events: &[(std::time::Duration, Event)]) -> Vec<Machine> {
    let name = |(_, event): &(_, Event)| {
        if let Event::NodeLost { node } = event { Some(Machine::at(node)) } else { None }
    };
    events.iter().filter_map(name).collect()
}

fn is_noticed_within_five_seconds(fault: Fault) {
    for_every_kind_of_node(|group, victim| {
        fault(group, victim);
        assert!(group.until_lost(victim) < secs(5));
        group.next_commit();
        assert_eq!(lost(group.events()), [victim]);
    });
}

fn is_forgiven_after_three_seconds(fault: Fault) {
    for_every_kind_of_node(|group, victim| {
        let coordinator = group.coordinator();
        fault(group, victim);
        group.pass(secs(3));
        group.heal();
        group.thaw(victim);
        group.pass(secs(10));
        group.next_commit();
        assert_eq!((lost(group.events()), group.rollbacks(), group.coordinator()), (vec![], 0, coordinator));
    });
}

#[test]
fn a_silent_death_is_known_within_five_seconds() {
    is_noticed_within_five_seconds(Group::cut_power);
}

#[test]
fn so_is_a_lasting_freeze() {
    is_noticed_within_five_seconds(Group::freeze);
}

#[test]
fn so_is_a_machine_that_cannot_hear() {
    is_noticed_within_five_seconds(Group::deafen);
}

#[test]
fn so_is_a_machine_that_cannot_be_heard() {
    is_noticed_within_five_seconds(Group::mute);
}

#[test]
fn a_freeze_of_three_seconds_costs_no_rollback() {
    is_forgiven_after_three_seconds(Group::freeze);
}

#[test]
fn a_cut_of_three_seconds_costs_no_rollback() {
    [Group::isolate, Group::deafen, Group::mute].into_iter().for_each(is_forgiven_after_three_seconds);
}

#[test]
fn reset_connections_cost_no_rollback() {
    is_forgiven_after_three_seconds(Group::reset);
}

#[test]
fn a_freeze_of_all_machines_costs_no_rollback_however_long() {
    let mut group = Setup::of(20, 1).running();
    group.machines().for_each(|machine| group.freeze(machine));
    group.pass(secs(60));
    group.machines().for_each(|machine| group.thaw(machine));
    group.pass(secs(10));
    assert_eq!((lost(group.events()), group.rollbacks()), (vec![], 0));
    group.finish();
}

#[test]
fn a_death_that_can_be_seen_is_not_waited_for() {
    for place in [0, 1] {
        let mut group = Setup { sees_deaths: true, ..Setup::of(4, 1) }.running();
        let victim = if place == 0 { group.coordinator() } else { group.worker() };
        let killed_at = group.now();
        group.kill(victim);
        group.next_restore();
        assert!(group.now() - killed_at < secs(1));
    }
}

#[test]
fn a_restore_follows_the_detection_of_a_silent_death_with_no_further_wait() {
    let mut group = Setup::of(3, 1).running();
    let died_at = group.now();
    group.cut_power(group.worker());
    group.next_restore();
    assert!(group.now() - died_at < millis(5200));
}

/// A spare cannot know when the old leases end, and outwaits a whole one.
#[test]
fn nor_does_the_coordinators_own_death_cost_much_more_if_a_host_succeeds_it() {
    let large = Setup { ranks: 200, is_traced: false, ..Setup::of(200, 1) };
    for setup in (0..10).map(|seed| Setup { seed, ..Setup::of(3, 1) }).chain([Setup::of(3, 1), large]) {
        let mut group = setup.running();
        let (died_at, hosts) = (group.now(), group.hosts());
        if hosts.contains(&group.coordinator()) {
            group.cut_power(group.coordinator());
            group.next_restore();
            let allowed = if hosts.contains(&group.coordinator()) { millis(5500) } else { secs(8) };
            assert!(group.now() - died_at < allowed, "it took {:?}", group.now() - died_at);
        }
    }
}

#[test]
fn the_loss_of_a_spare_costs_no_rollback() {
    let mut group = Setup::of(3, 1).running();
    group.until_step(Step::Cut);
    let spare = group.spare();
    group.destroy(spare);
    group.until_lost(spare);
    group.next_commit();
    assert_eq!(group.rollbacks(), 0);
    group.finish();
}

#[test]
fn a_spare_that_only_the_coordinator_cannot_reach_is_heard_through_others() {
    let mut group = Setup::of(3, 1).running();
    let (spare, coordinator) = (group.spare(), group.coordinator());
    group.block(spare, coordinator);
    group.block(coordinator, spare);
    group.pass(secs(30));
    assert_eq!((lost(group.events()), group.coordinator()), (vec![], coordinator));
}

#[test]
fn two_hosts_that_cannot_reach_each_other_are_parted() {
    let mut group = Setup::of(3, 1).running_under_a_spare();
    group.block(Machine(0), Machine(1));
    group.block(Machine(1), Machine(0));
    group.next_warning("cannot reach each other");
    group.next_restore();
    group.next_commit();
    group.finish();
}

/// Its ranks run on, cut off, for as long as it takes. The oracle sees every line that they write.
#[test]
fn a_machine_that_was_given_up_changes_nothing_and_returns_as_a_spare() {
    for fault in [Group::freeze, Group::isolate] {
        let mut group = Setup::of(3, 1).running();
        let victim = group.worker();
        fault(&mut group, victim);
        group.next_restore();
        group.heal();
        group.thaw(victim);
        group.next(|event| {
            matches!(event, Event::NodeUp { node, .. } if *node == victim.to_string()).then_some(())
        });
        group.next_commit();
        assert_eq!((group.spare(), group.rollbacks()), (victim, 1));
        group.finish();
    }
}

#[test]
fn a_machine_that_is_cut_off_stops_its_ranks_also_after_one_has_failed() {
    let mut group = Setup::of(3, 1).running();
    let victim = group.worker();
    group.isolate(victim);
    group.give_an_io_error(victim);
    assert!(group.has_ranks_on(victim));
    group.until(|group| !group.has_ranks_on(victim));
    group.heal();
    group.finish();
}

/// The old coordinator still reaches the ledger, so it renews its own ranks' lease to the last moment.
#[test]
fn a_new_coordinator_outwaits_the_leases_of_the_old() {
    let old = Machine(0);
    let mut group = Setup::of(1, 2).running_under(old);
    for other in [Machine(1), Machine(2)] {
        group.block(old, other);
        group.block(other, old);
    }
    group.next_restore();
    assert_ne!(group.hosts(), [old]);
    group.heal();
    group.finish();
}

/// The parent last heard its child before the leap, and gets its own next lease after it.
#[test]
fn a_leap_of_a_parents_clock_does_not_stretch_its_childs_lease() {
    let mut group = Setup::of(2, 1).running_under_a_spare();
    let (child, parent, coordinator) = (Machine(0), Machine(1), Machine(2));
    group.block(coordinator, child);
    group.pass(secs(3));
    group.block(coordinator, parent);
    group.pass(millis(850));
    group.heal();
    group.mute(child);
    group.block(coordinator, child);
    group.jump_clock(parent, secs(6));
    group.next_restore();
    group.pass(secs(5));
}

#[test]
fn a_leap_of_the_coordinators_clock_does_not_cut_a_lease_short() {
    let mut group = Setup::of(3, 1).running();
    let frozen = group.worker();
    group.freeze(frozen);
    group.jump_clock(group.coordinator(), secs(3));
    group.next_restore();
    group.pass(millis(100));
    group.thaw(frozen);
    group.finish();
}

/// A rank's crash fences the incarnation at once, while the other host still holds a fresh lease.
#[test]
fn a_restore_outwaits_the_lease_of_a_host_that_it_cannot_reach() {
    let mut group = Setup::of(3, 1).running();
    let cut_off = group.worker();
    group.isolate(cut_off);
    group.signal_a_rank(group.coordinator(), 9);
    group.next_restore();
    assert!(!group.hosts().contains(&cut_off));
    group.heal();
    group.finish();
}

#[test]
fn a_longer_failure_timeout_rides_out_longer_silences_and_still_finds_a_death() {
    let failure = secs(30);
    for (victim, silence) in [Group::freeze, Group::isolate].into_iter().flat_map(|it| [(0, it), (1, it)]) {
        let slack = cutline_protocol::Timeouts::with_failure(failure).unwrap().slack();
        let mut group = Setup { slack, ..Setup::of(3, 1) }.running_under(Machine(0));
        silence(&mut group, Machine(victim));
        group.pass(secs(22));
        group.heal();
        group.thaw(Machine(victim));
        group.next_commit();
        assert_eq!(group.rollbacks(), 0);
        group.cut_power(Machine(victim));
        assert!((failure - secs(1)..failure + secs(1)).contains(&group.until_lost(Machine(victim))));
        group.next_restore();
        group.finish();
    }
}

#[test]
fn a_ledger_that_is_slow_but_answers_hides_no_death() {
    for (answer_ms, loses_coordinator) in [(1300, false), (1300, true), (2000, false), (2000, true)] {
        let mut group = Setup::of(3, 2).running();
        group.set_ledger(Mood::Slow(answer_ms));
        group.pass(secs(10));
        group.destroy(if loses_coordinator { group.coordinator() } else { group.worker() });
        group.next_restore();
        group.next_commit();
    }
}

#[test]
fn if_a_move_does_not_end_a_cut_the_other_side_is_moved_and_the_first_is_a_spare_again() {
    let mut group = Setup::of(2, 3).running_under(Machine(4));
    for other in [1, 2, 3].map(Machine) {
        group.block(other, Machine(0));
        group.block(Machine(0), other);
    }
    group.next_warning("n0 and some of its peers cannot reach each other; moving");
    group.next_commit();
    assert!(!group.hosts().contains(&Machine(0)));
    assert_eq!((group.rollbacks(), group.orders().unwrap().avoided.len()), (2, 1));
}
