//! A machine that is slow but not dead is named and left behind: P8, P14 and P22.

use cutline_protocol::{Block, Event, Interval, Rank};
use cutline_sim::{Group, Machine, Part, Setup, campaign, secs};
use std::time::Duration;

const PARTS: [Part; 3] = [Part::Processor, Part::Disk, Part::Link];

fn lasting(nodes: u32, spares: u32) -> Setup {
    Setup { steps: 30_000, interval: Interval::Every(secs(10)), is_traced: false, ..Setup::of(nodes, spares) }
}

fn named(group: &Group) -> Vec<Machine> {
    let nodes = group.events().iter().filter_map(|(_, event)| match event {
        Event::NodeSlow { node, .. } => Some(Machine::at(node)),
        _ => None,
    });
    nodes.collect()
}

/// Returns how long it took.
fn until_restored(group: &mut Group) -> Duration {
    let began = group.now();
    group.next_restore();
    group.now() - began
}

#[test]
fn a_slow_host_is_named_alone_and_its_ranks_are_saved_and_moved() {
    for (part, victim) in PARTS.into_iter().flat_map(|part| [(part, Machine(0)), (part, Machine(1))]) {
        let mut group =
            Setup { interval: Interval::Every(secs(100)), ..lasting(3, 1) }.running_under(Machine(0));
        let before = group.committed();
        group.slow_down(victim, part, 20);
        group.pass(secs(15));
        assert_eq!(named(&group), [victim]);
        assert!(until_restored(&mut group) < secs(40));
        assert!(group.committed() > before && !group.hosts().contains(&victim));
        group.next_commit();
        assert!((0..3).all(|block| !group.holders(Block(block)).contains(&victim)));
        assert_eq!((named(&group), group.rollbacks()), (vec![victim], 1));
    }
}

/// B3610. A further copy would share the slow link with the first.
#[test]
fn a_peer_is_not_blamed_for_a_host_that_is_known_to_send_slowly() {
    let mut group = Setup { interval: Interval::Every(secs(100)), ..lasting(5, 1) }.running_under(Machine(0));
    group.committed();
    group.slow_down(Machine(1), Part::Link, 100);
    group.pass(secs(15));
    assert_eq!(named(&group), [Machine(1)]);
    group.next_restore();
    let blamed = group.events().iter().filter_map(|(_, event)| match event {
        Event::Warning { message } => Some(Machine::at(message.split_once(" is slow to take a copy")?.0)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(blamed.filter(|&it| it != Machine(1))), []);
    assert!(!group.hosts().contains(&Machine(1)));
}

#[test]
fn a_host_whose_disk_could_never_take_its_piece_still_loses_no_work() {
    let mut group = lasting(3, 1).running_under(Machine(0));
    let before = group.committed();
    group.slow_down(Machine(1), Part::Disk, 100_000);
    assert!(until_restored(&mut group) < secs(45));
    assert!(group.committed() > before && !group.hosts().contains(&Machine(1)));
}

#[test]
fn with_no_spare_a_slow_disk_is_done_without_and_commits_go_on() {
    let mut group = lasting(3, 0).running_under(Machine(0));
    group.slow_down(Machine(1), Part::Disk, 100_000);
    group.next_warning("no spare is known to do better");
    let before = group.committed();
    group.pass(secs(100));
    assert!(group.committed().0 >= before.0 + 9 && group.rollbacks() == 0);
    let spare = group.add_machine();
    group.next_restore();
    assert_eq!(group.hosts()[1], spare);
}

#[test]
fn a_slow_disk_that_is_alone_in_its_rack_is_still_used() {
    let mut group = Setup { machines_per_rack: 2, ..lasting(3, 0) }.running_under(Machine(0));
    group.slow_down(Machine(2), Part::Disk, 20);
    group.next_warning("no spare is known to do better");
    group.next_commit();
    group.next_commit();
}

#[test]
fn ranks_that_cannot_be_saved_in_time_are_moved_from_the_last_commit() {
    let mut group = Setup { steps: 1500, ..lasting(3, 1) }.running_under(Machine(0));
    let before = group.committed();
    group.slow_down(Machine(1), Part::Link, 100_000);
    assert!(until_restored(&mut group) < secs(150));
    assert_eq!(group.committed(), before);
    assert!(!group.hosts().contains(&Machine(1)));
    group.next_commit();
    group.finish();
}

#[test]
fn slowness_that_passes_or_that_no_spare_would_cure_moves_nobody() {
    for part in PARTS {
        let mut group = lasting(3, 1).running_under(Machine(0));
        for _ in 0..5 {
            group.slow_down(Machine(1), part, 20);
            group.pass(secs(25));
            group.slow_down(Machine(1), part, 1);
            group.pass(secs(40));
        }
        assert_eq!((named(&group), group.rollbacks()), (vec![Machine(1)], 0));
        assert_eq!(group.record().unwrap().slow_nodes, []);
        group.machines().for_each(|machine| group.slow_down(machine, part, 20));
        group.pass(secs(200));
        assert_eq!((named(&group).len(), group.rollbacks()), (1, 0));
    }
    let mut group = lasting(4, 1).running_under(Machine(0));
    [1, 4].into_iter().for_each(|machine| group.slow_down(Machine(machine), Part::Link, 20));
    group.pass(secs(200));
    assert_eq!((named(&group).len(), group.rollbacks()), (2, 0));
}

#[test]
fn a_disk_that_is_slow_again_and_again_is_left_behind_too() {
    let mut group = lasting(3, 1).running_under(Machine(0));
    for times in [20, 1].repeat(4) {
        group.slow_down(Machine(1), Part::Disk, times);
        group.pass(secs(15));
    }
    assert!(!group.hosts().contains(&Machine(1)));
}

#[test]
fn an_hour_of_uneven_load_is_named_and_moves_nobody() {
    let mut group = lasting(4, 2).running_under(Machine(0));
    for turn in 0..12 {
        group.overload(Rank(turn * 3 % 8), 4, false);
        group.pass(secs(15));
        assert!(named(&group).contains(&Machine(turn as usize * 3 % 8 / 2)));
        group.pass(secs(285));
    }
    assert_eq!(group.rollbacks(), 0);
}

#[test]
fn slowness_that_follows_its_ranks_moves_them_once_whoever_is_coordinator() {
    let mut group = lasting(3, 4).running_under(Machine(6));
    group.overload(Rank(2), 4, true);
    group.next_restore();
    group.next_warning("the cause may be the program's");
    group.kill(Machine(6));
    let (hosts, rollbacks) = (group.hosts(), group.rollbacks());
    group.pass(secs(2 * 3600));
    assert_eq!((group.hosts(), group.rollbacks()), (hosts, rollbacks));
}

#[test]
fn two_slow_hosts_are_moved_at_once_as_far_as_there_are_spares() {
    for spares in [1, 2] {
        let mut group = lasting(5, spares).running_under(Machine(0));
        [1, 2].into_iter().for_each(|machine| group.slow_down(Machine(machine), Part::Disk, 20));
        group.pass(secs(300));
        let left = group.hosts().into_iter().filter(|it| [1, 2].contains(&it.0)).count() as u32;
        assert_eq!((left, group.rollbacks()), (2 - spares, 1));
    }
}

#[test]
fn a_slow_host_that_falls_silent_and_comes_back_is_the_last_choice() {
    let mut group = lasting(3, 2).running_under(Machine(0));
    group.slow_down(Machine(1), Part::Processor, 20);
    group.pass(secs(15));
    group.freeze(Machine(1));
    group.next_restore();
    group.thaw(Machine(1));
    group.pass(secs(5));
    assert_eq!(group.orders().unwrap().avoided.len(), 1);
    group.destroy(Machine(2));
    group.next_restore();
    assert!(!group.hosts().contains(&Machine(1)));
}

/// The spares join after the only commit, so none of them holds a piece.
fn with_empty_spares(replicas: u32) -> Group {
    let mut group =
        Setup { replicas, interval: Interval::Every(secs(250)), ..lasting(4, 0) }.running_under(Machine(1));
    (0..2).for_each(|_| _ = group.add_machine());
    group.pass(secs(3));
    group
}

#[test]
fn a_restore_gives_a_slow_spare_up_for_another_and_passes_over_one_that_is_known() {
    for (part, is_known) in [(Part::Disk, false), (Part::Link, false), (Part::Disk, true)] {
        let mut group = with_empty_spares(2);
        group.slow_down(Machine(4), part, 100_000);
        group.pass(secs(if is_known { 10 } else { 0 }));
        group.destroy(Machine(0));
        assert!(until_restored(&mut group) < secs(15));
        assert_eq!((group.hosts()[0], group.rollbacks()), (Machine(5), if is_known { 1 } else { 2 }));
        group.pass(secs(2));
        assert!((0..4).all(|block| group.holders(Block(block)).len() >= 2));
    }
}

#[test]
fn a_restore_gives_a_slow_holder_up_for_another() {
    for index in 1..3 {
        let mut group = with_empty_spares(3);
        group.slow_down(group.holders(Block(0))[index], Part::Link, 100_000);
        group.destroy(Machine(0));
        assert!(until_restored(&mut group) < secs(15));
    }
}

#[test]
fn storms_with_slow_machines_break_no_promise() {
    let threads = std::thread::available_parallelism().map_or(2, usize::from);
    let (tale, failures) = campaign::run_many(campaign::WITH_LIMPS..campaign::WITH_LIMPS + 600, threads);
    assert_eq!(failures, []);
    assert!(tale.left_behind > 20, "too tame: {tale:?}");
}
