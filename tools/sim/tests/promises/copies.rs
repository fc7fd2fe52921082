//! Where copies go, and how they are kept: P15, P16 and P17.

use cutline_protocol::{Block, Epoch, Event, Interval, PieceName, Step, Then};
use cutline_sim::{Group, Machine, Setup, millis, secs};

/// With one commit and no more to come, so that only repair can make copies.
fn saved_once(setup: Setup) -> Group {
    let mut group = Setup { interval: Interval::Off, ..setup }.start();
    group.pass(secs(3));
    group.user_request(Machine(0), Then::Continue);
    group.next_commit();
    group
}

fn next_repair(group: &mut Group) -> Epoch {
    group
        .next(|event| if let Event::RedundancyRestored { snapshot } = event { Some(*snapshot) } else { None })
}

#[test]
fn after_a_loss_the_newest_commit_gets_its_second_copy_back_at_once() {
    let mut group = saved_once(Setup::of(4, 1));
    let victim = group.worker();
    group.destroy(victim);
    group.until_lost(victim);
    let lost_at = group.now();
    assert_eq!(next_repair(&mut group), group.committed());
    assert!(group.now() - lost_at < secs(2));
    assert!((0..4).all(|block| group.holders(Block(block)).len() >= 2));
    group.finish();
}

#[test]
fn a_new_copy_is_recorded_while_others_are_still_missing() {
    let mut group = saved_once(Setup::of(3, 0));
    group.set_disk_full(group.coordinator(), true);
    group.destroy(group.worker());
    group.pass(secs(10));
    let pieces = &group.record().unwrap().commit.as_ref().unwrap().pieces;
    for (block, piece) in (0..).map(Block).zip(pieces) {
        assert!(group.holders(block).iter().all(|holder| piece.holders.contains(&holder.to_string())));
    }
}

#[test]
fn one_commit_outlives_every_machine_that_first_held_it() {
    let mut group = saved_once(Setup::of(3, 1));
    for victim in (0..3).map(Machine) {
        group.destroy(victim);
        assert_eq!(group.next_restore(), Some(Epoch(1)));
        group.add_machine();
        group.pass(secs(2));
    }
    group.finish();
}

#[test]
fn three_replicas_survive_any_two_losses_at_once() {
    for (a, b) in (0..6).flat_map(|a| (a + 1..6).map(move |b| (a, b))).filter(|(a, _)| *a < 4) {
        let mut group = Setup { replicas: 3, ..Setup::of(4, 2) }.running();
        let saved = group.committed();
        group.destroy(Machine(a));
        group.destroy(Machine(b));
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn a_whole_rack_may_be_destroyed() {
    for rack in 0..2 {
        let mut group = Setup { machines_per_rack: 3, ..Setup::of(6, 3) }.running();
        let saved = group.committed();
        (0..3).for_each(|slot| group.destroy(Machine(rack * 3 + slot)));
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn any_two_neighbours_may_be_destroyed_also_after_spares_have_taken_over() {
    for (nodes, spares) in [(2, 2), (6, 3), (7, 4), (20, 4)] {
        let mut group = Setup { is_traced: false, ..Setup::of(nodes, spares) }.running();
        for victim in (1..nodes.min(spares - 1) as usize).map(Machine).map(Some).chain([None]) {
            for block in 0..nodes {
                let holders = group.holders(Block(block));
                assert!(holders[0].0.abs_diff(holders[holders.len() - 1].0) > 1, "{holders:?} of {nodes}");
            }
            let Some(victim) = victim else { break };
            group.destroy(victim);
            group.next_restore();
            group.next_commit();
            group.pass(secs(1));
        }
    }
}

#[test]
fn racks_from_the_batch_system_take_the_copies_unless_one_is_too_small_for_that() {
    let racks =
        |machines_per_rack| Setup { machines_per_rack, infers_racks: true, ..Setup::of(12, 0) }.running();
    let (even, lopsided) = (racks(9), racks(11));
    let count = |group: &Group, first| {
        (0..12).filter(|&it| group.holders(Block(it)).last().unwrap().0 >= first).count()
    };
    assert_eq!((count(&even, 9), count(&lopsided, 11)), (12, 2));
}

#[test]
fn a_copy_that_the_scrub_finds_damaged_is_repaired_from_the_good_one() {
    let mut group = saved_once(Setup::of(3, 0));
    group.rot(Machine(1), PieceName { snapshot: Epoch(1), block: Block(1) });
    group.scrub(Machine(1));
    assert_eq!(group.holders(Block(1)).len(), 1);
    next_repair(&mut group);
    assert_eq!(group.holders(Block(1)).len(), 2);
}

#[test]
fn a_repair_that_is_lost_before_the_coordinator_hears_of_it_is_made_again() {
    let mut group = saved_once(Setup::of(2, 0));
    let (target, piece) = (group.worker(), PieceName { snapshot: Epoch(1), block: Block(0) });
    group.rot(target, piece);
    group.scrub(target);
    group.until(|group| group.stores(target, piece));
    group.rot(target, piece);
    group.scrub(target);
    group.mute(target);
    group.pass(millis(10));
    group.reset(target);
    group.heal();
    next_repair(&mut group);
    assert_eq!(group.holders(Block(0)).len(), 2);
}

#[test]
fn a_copy_that_the_restore_finds_damaged_is_replaced_and_never_used() {
    let mut group = saved_once(Setup::of(3, 0));
    group.rot(Machine(1), PieceName { snapshot: Epoch(1), block: Block(1) });
    group.signal_a_rank(Machine(0), 9);
    assert_eq!(group.next_restore(), Some(Epoch(1)));
    group.finish();
}

#[test]
fn a_machine_that_returns_with_an_empty_disk_is_not_counted_as_a_copy() {
    let mut group = saved_once(Setup::of(2, 0));
    group.destroy(Machine(1));
    group.start(Machine(1));
    next_repair(&mut group);
    assert!((0..2).all(|block| group.holders(Block(block)).len() == 2));
    group.finish();
}

#[test]
fn a_full_disk_sends_copies_elsewhere_with_a_warning() {
    let mut group = Setup::of(3, 1).running();
    let spare = group.spare();
    assert!((0..3).any(|block| group.holders(Block(block)).contains(&spare)));
    group.set_disk_full(spare, true);
    group.next_warning("cannot store copies");
    group.next_commit();
    assert!((0..3).all(|block| !group.holders(Block(block)).contains(&spare)));
    assert_eq!(group.rollbacks(), 0);
    group.finish();
}

#[test]
fn a_host_with_a_full_disk_has_both_copies_made_elsewhere() {
    let mut group = Setup::of(3, 0).running();
    group.set_disk_full(Machine(1), true);
    group.next_commit();
    assert_eq!(group.holders(Block(1)), [Machine(0), Machine(2)]);
    group.finish();
}

#[test]
fn with_nowhere_else_to_go_a_full_disk_delays_snapshots_loudly_and_does_not_end_the_run() {
    let mut group = Setup::of(2, 0).running();
    let saved = group.committed();
    group.set_disk_full(Machine(1), true);
    group.next_warning("older than twice the interval");
    group.pass(secs(60));
    assert_eq!((group.committed(), group.rollbacks()), (saved, 0));
    group.set_disk_full(Machine(1), false);
    group.next_commit();
    group.finish();
}

#[test]
fn a_slow_peer_is_routed_around_and_not_waited_for_again() {
    let mut group = Setup::of(5, 1).running();
    let spare = group.spare();
    assert!((0..5).any(|block| group.holders(Block(block)).contains(&spare)));
    group.slow_disk(spare, secs(100));
    let slowed_at = group.now();
    group.next_commit();
    assert!(group.now() - slowed_at < secs(10));
    let saved = group.committed();
    group.pass(secs(21));
    assert!(group.committed().0 >= saved.0 + 9);
    group.finish();
}

#[test]
fn stores_keep_only_the_newest_commit_and_the_open_snapshot() {
    let mut group = Setup::of(3, 1).running();
    let old = group.committed();
    group.next_commit();
    group.pass(secs(1));
    let mut pieces = (0..3).map(|block| PieceName { snapshot: old, block: Block(block) });
    assert!(!pieces.any(|piece| group.machines().any(|machine| group.stores(machine, piece))));
}

#[test]
fn a_rack_whose_only_disk_is_full_stops_no_commit_and_gets_its_copies_once_it_has_room() {
    let mut group = Setup { machines_per_rack: 4, ..Setup::of(4, 1) }.running_under(Machine(0));
    group.set_disk_full(Machine(4), true);
    group.next_warning("copies that share a failure domain");
    group.next_commit();
    group.set_disk_full(Machine(4), false);
    group.next(|event| matches!(event, Event::RedundancyRestored { .. }).then_some(()));
    for _ in 0..3 {
        assert!((0..4).all(|block| group.holders(Block(block)).contains(&Machine(4))));
        group.next_commit();
    }
}

/// B2560. With two nodes there is only one way for a copy, and it rests for a second after it has failed.
#[test]
fn snapshots_that_abort_for_want_of_a_holder_cost_no_commit_even_if_the_power_is_cut_among_them() {
    for (seed, is_cut) in (1..=10).flat_map(|it| [(it, false), (it, true)]) {
        let interval = Interval::Every(millis(100));
        let mut group =
            Setup { seed, interval, skew: millis(5), is_traced: false, ..Setup::of(2, 0) }.running();
        group.until(|group| group.orders().is_some_and(|it| it.copies.is_empty()));
        group.until(|group| {
            group
                .orders()
                .is_some_and(|it| !it.copies.is_empty() && it.snapshot.is_some_and(|it| it.1 == Step::Seal))
        });
        let saved = group.committed();
        group.fail_a_copy();
        for _ in 0..2 {
            group.next(|it| {
                matches!(it, Event::SnapshotAborted { reason, .. } if reason.starts_with("no other node"))
                    .then_some(())
            });
        }
        if is_cut {
            group.cut_all_power();
            group.start_all();
            assert_eq!(group.next_restore(), Some(saved));
        }
        assert!(group.next_commit() > saved);
        group.finish();
    }
}

/// The most copies of the block's piece that are ordered at once, in the next snapshot.
fn copies_at_once(group: &mut Group, block: Block) -> usize {
    let (epoch, mut most) = (group.until_step(Step::Prepare), 0);
    group.until(|group| {
        let copies = group.orders().into_iter().flat_map(|orders| &orders.copies);
        most = most.max(copies.filter(|it| it.piece.block == block && it.piece.snapshot == epoch).count());
        group.committed() >= epoch
    });
    most
}

#[test]
fn a_large_piece_is_not_taken_for_a_straggler() {
    let mut group = Setup::of(10, 0).running();
    group.enlarge(Block(0), 300);
    assert_eq!(copies_at_once(&mut group, Block(0)), 1);
}

#[test]
fn a_piece_whose_copies_are_all_late_gets_only_one_more() {
    let mut group = Setup::of(10, 0).running();
    group.slow_down(group.hosts()[0], cutline_sim::Part::Link, 300);
    assert_eq!(copies_at_once(&mut group, Block(0)), 2);
}
