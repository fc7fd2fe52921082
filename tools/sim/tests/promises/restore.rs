//! Where the ranks go after a loss, and what happens when there is nowhere: P6, P10 and P15.

use cutline_protocol::{Block, Ending, Event, Interval, Stage};
use cutline_sim::{Machine, RANK_BYTES, Setup, secs};

#[test]
fn the_lost_block_goes_to_the_spare_and_the_survivors_keep_theirs() {
    for victim in (0..4).map(Machine) {
        let mut group = Setup::of(4, 1).running();
        let (mut hosts, spare, saved) = (group.hosts(), group.spare(), group.committed());
        group.destroy(victim);
        assert_eq!(group.next_restore(), Some(saved));
        hosts[victim.0] = spare;
        assert_eq!(group.hosts(), hosts);
        group.finish();
    }
}

#[test]
fn in_an_uneven_layout_the_spare_takes_the_lost_nodes_own_ranks() {
    let started = |events: &[(std::time::Duration, Event)]| {
        let mut nodes = std::collections::BTreeMap::new();
        for (_, event) in events {
            if let Event::RankStarted { rank, node, .. } = event {
                nodes.insert(rank.0, node.clone());
            }
        }
        Vec::from_iter(nodes.into_values())
    };
    let sizes = |nodes: &[_]| Vec::from_iter(nodes.chunk_by(|a, b| a == b).map(<[_]>::len));
    for (victim, first_rank) in [(0, 0), (1, 1), (2, 5), (3, 9)] {
        let mut group = Setup { ranks: 11, layout: "1,4x2,2".parse().unwrap(), ..Setup::of(4, 1) }.running();
        let (before, saved) = (started(group.events()), group.committed());
        group.destroy(Machine(victim));
        assert_eq!(group.next_restore(), Some(saved));
        group.next_commit();
        let after = started(group.events());
        assert_eq!([sizes(&before), sizes(&after)], [[1, 4, 4, 2]; 2]);
        assert!((0..11).all(|rank| (before[rank] != after[rank]) == (before[rank] == before[first_rank])));
        group.finish();
    }
}

#[test]
fn the_lost_block_is_copied_to_the_spare_and_nowhere_else() {
    let mut group =
        Setup { sees_deaths: true, interval: Interval::Every(secs(60)), pace: secs(1), ..Setup::of(4, 1) }
            .running();
    let (spare, partner) = (group.spare(), group.holders(Block(1))[1]);
    group.destroy(Machine(1));
    group.next_restore();
    group.pass(secs(5));
    assert_eq!(group.holders(Block(1)), [partner, spare]);
}

#[test]
fn the_copies_of_a_silent_node_are_replaced_before_it_is_given_up() {
    let mut group = Setup { interval: Interval::Every(secs(60)), pace: secs(1), ..Setup::of(4, 1) }.running();
    let (spare, victim) = (group.spare(), Machine(1));
    group.destroy(victim);
    assert_eq!(group.pass(secs(3)), []);
    assert!(group.holders(Block(1)).contains(&spare));
    assert!((0..4).all(|block| group.holders(Block(block)).len() == 2));
    group.next(|event| matches!(event, Event::RedundancyRestored { .. }).then_some(()));
    group.next_commit();
    assert_eq!(group.hosts()[1], spare);
}

#[test]
fn a_failure_before_the_first_commit_starts_again_from_the_beginning() {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(3, 1) }.start();
    group.pass(secs(5));
    group.destroy(group.worker());
    assert_eq!(group.next_restore(), None);
    group.finish();
}

#[test]
fn a_failure_at_any_stage_of_a_restore_is_survived() {
    for stage in [Stage::Fetch, Stage::Rewind, Stage::Load] {
        let mut group = Setup::of(3, 2).running();
        let (saved, victim) = (group.committed(), group.worker());
        group.destroy(victim);
        group.until_stage(stage);
        group.destroy(group.hosts()[victim.0]);
        assert_eq!(group.next_restore(), Some(saved));
        group.finish();
    }
}

#[test]
fn with_too_few_machines_a_restore_is_refused_until_one_joins() {
    let mut group = Setup::of(3, 0).running();
    let saved = group.committed();
    group.destroy(group.worker());
    assert!(group.next_refusal().contains("needs 3 working machines and has 2"));
    assert!(group.pass(secs(100)).iter().all(|event| matches!(event, Event::RedundancyRestored { .. })));
    group.add_machine();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn the_last_survivor_of_two_says_what_it_is_waiting_for() {
    let mut group = Setup::of(2, 0).running();
    group.destroy(group.coordinator());
    assert!(group.next_refusal().contains("add 1"));
    group.add_machine();
    group.next_restore();
    group.finish();
}

#[test]
fn told_not_to_wait_every_node_exits_as_refused_and_the_job_resumes_later() {
    let mut group = Setup { wait: Some(secs(10)), ..Setup::of(3, 0) }.running();
    let saved = group.committed();
    group.destroy(group.worker());
    assert_eq!(group.endings().iter().map(Ending::exit_code).collect::<Vec<_>>(), [69, 69]);
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn with_both_copies_away_the_refusal_names_the_machines_to_bring_back() {
    let mut group = Setup::of(4, 2).running();
    let (saved, holders) = (group.committed(), group.holders(Block(1)));
    holders.iter().for_each(|&holder| group.cut_power(holder));
    while !group.next_refusal().contains(&format!("only on {} and {}", holders[0], holders[1])) {}
    group.start(holders[1]);
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn with_both_copies_destroyed_the_job_stops_and_does_not_start_over() {
    let mut group = Setup::of(4, 2).running();
    group.destroy_all_copies(Block(1));
    let before = group.events().len();
    group.start_all();
    assert_eq!(group.endings().iter().map(Ending::exit_code).collect::<Vec<_>>(), [65; 6]);
    assert!(!group.events()[before..].iter().any(|(_, event)| matches!(event, Event::RankStarted { .. })));
}

#[test]
fn a_copy_on_a_machine_that_was_given_up_is_not_forgotten() {
    let mut group = Setup { interval: Interval::Every(secs(60)), pace: secs(1), ..Setup::of(2, 2) }.running();
    let (saved, away) = (group.committed(), Machine(1));
    group.cut_power(away);
    group.next_restore();
    group.pass(secs(1));
    group.holders(Block(1)).into_iter().filter(|holder| *holder != away).for_each(|holder| {
        group.destroy(holder);
        group.start(holder);
    });
    while !group.next_refusal().contains("only on n1;") {}
    group.pass(secs(60));
    group.start(away);
    assert_eq!(group.next_restore(), Some(saved));
}

#[test]
fn a_store_that_is_slow_to_open_is_not_taken_for_empty() {
    let mut group = Setup::of(2, 0).running();
    let saved = group.committed();
    group.cut_all_power();
    group.machines().for_each(|machine| group.slow_disk(machine, secs(10)));
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
}

#[test]
fn packing_puts_a_lost_block_on_a_survivor_that_has_the_memory() {
    let mut group = Setup { pack: true, memory_bytes: 8 * RANK_BYTES, ..Setup::of(3, 0) }.running();
    group.destroy(group.worker());
    group.next_restore();
    group.next_commit();
    assert!((0..3).all(|block| group.holders(Block(block)).len() == 2));
    group.finish();
}

#[test]
fn packing_is_refused_where_the_memory_would_not_do() {
    let mut group = Setup { pack: true, memory_bytes: 7 * RANK_BYTES, ..Setup::of(3, 0) }.running();
    group.destroy(group.worker());
    assert!(group.next_refusal().contains("needs 3 working machines"));
}

#[test]
fn a_spare_that_cannot_store_the_piece_is_passed_over() {
    let mut group = Setup::of(3, 2).running();
    let (victim, full) = (group.worker(), group.spare());
    group.set_disk_full(full, true);
    group.next_commit();
    group.destroy(victim);
    group.next_restore();
    assert!(!group.hosts().contains(&full));
    group.finish();
}

#[test]
fn a_whole_reference_runs_count_of_failures_is_survived() {
    let mut group = Setup { is_traced: false, steps: 4000, ..Setup::of(4, 1) }.running();
    for failure in 0..84 {
        let victim = group.hosts()[failure % 4];
        group.destroy(victim);
        group.next_restore();
        group.start(victim);
        group.next_commit();
    }
    assert_eq!(group.rollbacks(), 84);
    group.finish();
}

#[test]
fn a_spare_with_an_older_processor_is_reported_at_once_and_never_used() {
    let mut group = Setup::of(3, 0).running();
    let (saved, older) = (group.committed(), group.add_older_machine());
    group.next_warning(&format!("spare {older} could not take over"));
    group.destroy(group.worker());
    assert!(group.next_refusal().contains("processor features"));
    group.add_machine();
    assert!(group.next_restore() >= Some(saved));
    assert!(!group.hosts().contains(&older));
    group.finish();
}

/// Machine 1 dies, and machine 4 reaches only the coordinator, which has no copy of block 1 and no room for one.
fn job_with_a_spare_that_cannot_fetch(spares: u32) -> cutline_sim::Group {
    let mut group =
        Setup { interval: Interval::Every(secs(200)), ..Setup::of(4, 0) }.running_under(Machine(0));
    assert!(!group.holders(Block(1)).contains(&Machine(0)));
    (0..spares).for_each(|_| _ = group.add_machine());
    group.pass(secs(2));
    for other in group.machines().filter(|it| ![0, 4].contains(&it.0)) {
        group.block(other, Machine(4));
    }
    group.set_disk_full(Machine(0), true);
    group.destroy(Machine(1));
    group
}

#[test]
fn a_spare_that_cannot_fetch_its_piece_is_named_and_another_is_used() {
    let mut group = job_with_a_spare_that_cannot_fetch(2);
    group.next_warning("n4 cannot fetch");
    group.next_restore();
    assert_eq!(group.hosts()[1], Machine(5));
}

#[test]
fn with_no_other_spare_it_is_named_and_tries_on() {
    let mut group = job_with_a_spare_that_cannot_fetch(1);
    group.next_warning("n4 cannot fetch");
    group.heal();
    group.next_restore();
    assert_eq!(group.rollbacks(), 1);
}

#[test]
fn a_block_that_is_lost_before_the_first_commit_is_packed_too() {
    for loses_coordinator in [false, true] {
        let mut group = Setup { pack: true, interval: Interval::Off, ..Setup::of(3, 0) }.start();
        group.until_stage(Stage::Run);
        group.pass(secs(1));
        group.destroy(if loses_coordinator { group.coordinator() } else { group.worker() });
        assert_eq!(group.next_restore(), None);
        group.finish();
    }
}

#[test]
fn blocks_with_directories_of_their_own_are_packed_only_after_the_first_commit() {
    let mut group = Setup { pack: true, interval: Interval::Off, ..Setup::of(3, 0) }.start();
    group.machines().for_each(|machine| group.give_own_directories(machine));
    group.until_stage(Stage::Run);
    group.destroy(group.worker());
    assert!(group.next_refusal().contains("add 1"));
    group.add_machine();
    assert_eq!(group.next_restore(), None);
    group.user_request(group.coordinator(), cutline_protocol::Then::Continue);
    let saved = group.next_commit();
    group.destroy(group.worker());
    assert_eq!(group.next_restore(), Some(saved));
}

#[test]
fn a_restore_outwaits_read_errors_on_every_disk_but_not_for_ever() {
    let failing_for = |seconds| {
        let mut group = Setup::of(2, 1).running();
        group.pass(secs(10));
        group.next_commit();
        group.machines().for_each(|machine| group.fail_reads(machine, secs(seconds)));
        group.signal_a_rank(group.worker(), 9);
        group
    };
    let mut group = failing_for(45);
    assert_eq!(Some(group.committed()), group.next_restore());
    group.finish();
    let outcome = failing_for(600).try_until(secs(60), |_| false);
    assert!(matches!(outcome, Err(cutline_sim::Violation::GaveUp(Ending::InDoubt(_)))));
}
