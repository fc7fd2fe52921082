//! A machine that is shut down or drained is let go only once those that stay have its copies and its vote.

use cutline_protocol::{Block, Interval, Then};
use cutline_sim::{Group, Machine, Setup, secs};

/// With the two machines that hold block 1, neither of which coordinates.
fn job_and_partners(spares: u32) -> (Group, Vec<Machine>) {
    let group =
        Setup { interval: Interval::Every(secs(200)), ..Setup::of(6, spares) }.running_under(Machine(0));
    let partners = group.holders(Block(1));
    assert!(partners.len() == 2 && !partners.contains(&Machine(0)));
    (group, partners)
}

fn has_left(group: &Group, machine: &Machine) -> bool {
    group.ending_on(*machine).is_some()
}

fn replace_and_finish(mut group: Group, gone: &[Machine]) {
    for &machine in gone {
        group.destroy(machine);
        group.start(machine);
    }
    let saved = group.committed();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn partners_that_are_shut_down_leave_two_copies_of_every_piece_behind() {
    for spares in [0, 1] {
        let (mut group, partners) = job_and_partners(spares);
        partners.iter().for_each(|&machine| group.user_request(machine, Then::ShutDown));
        group.until(|group| partners.iter().all(|it| has_left(group, it)));
        for block in (0..6).map(Block) {
            assert!(group.holders(block).iter().filter(|it| !partners.contains(it)).count() >= 2);
        }
        replace_and_finish(group, &partners);
    }
}

#[test]
fn the_last_copy_stays_until_another_machine_has_room_and_that_is_said() {
    let (mut group, partners) = job_and_partners(0);
    let others = Vec::from_iter(group.machines().filter(|it| !partners.contains(it)));
    partners.iter().for_each(|&machine| group.user_request(machine, Then::ShutDown));
    group.next_commit();
    others.iter().for_each(|&machine| group.set_disk_full(machine, true));
    group.next_warning("no machine that stays has taken");
    group.pass(secs(60));
    assert!(!partners.iter().any(|it| has_left(&group, it)));
    group.set_disk_full(others[0], false);
    group.until(|group| partners.iter().all(|it| has_left(group, it)));
    others.iter().for_each(|&machine| group.set_disk_full(machine, false));
    replace_and_finish(group, &partners);
}

#[test]
fn a_voter_stays_until_it_has_no_vote_or_its_time_is_up() {
    let (mut group, partners) = job_and_partners(2);
    for &machine in &partners {
        group.set_vote(machine, true);
        group.user_request(machine, Then::ShutDown);
    }
    group.pass(secs(40));
    assert!(!partners.iter().any(|it| has_left(&group, it)));
    group.set_vote(partners[0], false);
    group.pass(secs(2));
    assert!(has_left(&group, &partners[0]) && !has_left(&group, &partners[1]));
    group.next_warning(&format!("{} could not hand over its vote", partners[1]));
    group.until(|group| has_left(group, &partners[1]));
    group.finish();
}

#[test]
fn a_drained_machine_takes_no_copy_along_that_the_commit_needs() {
    let (mut group, partners) = job_and_partners(1);
    group.user_request(partners[0], Then::Drain(partners[0].to_string()));
    group.until(|group| group.orders().is_some_and(|it| it.leaving.iter().any(|it| it.has_handed_over)));
    group.destroy(partners[0]);
    assert!((0..6).all(|block| group.holders(Block(block)).len() >= 2));
    group.finish();
}

#[test]
fn drained_machines_do_not_take_the_last_copy_of_an_older_commit_along() {
    let setup = Setup { interval: Interval::Every(secs(200)), keep: 9, ..Setup::of(6, 2) };
    let mut group = setup.running_under(Machine(0));
    let older = cutline_protocol::PieceName { snapshot: group.committed(), block: Block(1) };
    for partner in group.holders(older.block) {
        group.user_request(partner, Then::Drain(partner.to_string()));
        group.until(|group| group.orders().is_some_and(|it| it.leaving.iter().any(|it| it.has_handed_over)));
        group.destroy(partner);
        group.until(|group| group.orders().is_some_and(|it| it.leaving.is_empty()));
    }
    assert!(group.record().unwrap().kept(older.snapshot).is_some());
    assert!(group.machines().any(|machine| group.stores(machine, older)));
    group.finish();
}

#[test]
fn a_drain_outlasts_a_cut_and_the_coordinator() {
    let (mut group, drained) = (Setup::of(3, 2).running_under(Machine(0)), Machine(1));
    group.user_request(drained, Then::Drain(drained.to_string()));
    group.next_restore();
    group.isolate(drained);
    group.until_lost(drained);
    group.heal();
    group.until(|group| group.roster().contains(&drained));
    group.pass(secs(5));
    group.destroy(Machine(0));
    group.next_restore();
    assert!(!group.hosts().contains(&drained));
    assert_eq!(group.orders().unwrap().drained.len(), 1);
}
