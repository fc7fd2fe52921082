//! What hangs has failed, unless it hangs for everybody: P22.

use cutline_protocol::{Ending, Event, Stage};
use cutline_sim::{Group, Machine, Setup, campaign, secs};

const HANGS: [fn(&mut Group, Machine); 2] = [Group::hang_disk, Group::hang_a_rank];

fn losses(group: &Group) -> usize {
    group.events().iter().filter(|(_, event)| matches!(event, Event::NodeLost { .. })).count()
}

#[test]
fn a_host_that_hangs_is_named_then_replaced_and_is_a_spare_once_it_is_well() {
    for (hang, victim) in HANGS.into_iter().flat_map(|hang| [(hang, Machine(0)), (hang, Machine(1))]) {
        let (mut group, began) = with_time(Setup::of(3, 1).running_under(Machine(0)));
        hang(&mut group, victim);
        group.next_warning(&format!("on {victim}, something hangs"));
        assert!(group.now() - began < secs(12));
        group.until_lost(victim);
        assert!((secs(60)..secs(62)).contains(&(group.now() - began)));
        group.next_restore();
        assert!(!group.hosts().contains(&victim));
        group.next_commit();
        group.end_hangs(victim);
        group.pass(secs(5));
        group.signal_a_rank(Machine(2), 9);
        group.hang_disk(Machine(2));
        group.until(|group| group.hosts().contains(&victim));
        group.end_hangs(Machine(2));
        group.finish();
    }
}

fn with_time(group: Group) -> (Group, std::time::Duration) {
    let now = group.now();
    (group, now)
}

#[test]
fn a_restore_does_not_wait_for_ever_for_a_spare_whose_disk_hangs() {
    let mut group = Setup::of(2, 3).running_under(Machine(0));
    [2, 3].into_iter().for_each(|spare| group.hang_disk(Machine(spare)));
    group.destroy(Machine(1));
    group.until_stage(Stage::Fetch);
    group.next_restore();
    assert_eq!(group.hosts(), [Machine(0), Machine(4)]);
    group.finish();
}

#[test]
fn a_hang_that_ends_in_time_or_that_no_spare_could_cure_costs_no_rollback() {
    for (hang, (spares, lasts)) in
        HANGS.into_iter().flat_map(|it| [(it, (1, secs(55))), (it, (0, secs(200)))])
    {
        let mut group = Setup::of(3, spares).running();
        hang(&mut group, Machine(1));
        group.pass(lasts);
        group.end_hangs(Machine(1));
        group.next_commit();
        assert_eq!((group.rollbacks(), losses(&group)), (0, 0));
    }
}

#[test]
fn a_file_server_that_hangs_costs_no_spare_even_if_one_rank_alone_is_using_it() {
    for nodes in [1, 3] {
        let mut group = Setup::of(nodes, 2).running();
        group.set_shared_files_hung(true);
        group.next_warning("so the job waits for their file system");
        group.pass(secs(600));
        group.set_shared_files_hung(false);
        group.next_commit();
        assert_eq!((group.rollbacks(), losses(&group)), (0, 0));
        group.finish();
    }
}

#[test]
fn disks_that_hang_together_and_come_back_one_by_one_cost_no_spare() {
    let mut group = Setup::of(2, 2).running();
    group.machines().for_each(|machine| group.hang_disk(machine));
    group.pass(secs(200));
    for machine in (0..4).rev().map(Machine) {
        group.end_hangs(machine);
        group.pass(secs(5));
    }
    group.next_commit();
    assert_eq!((group.rollbacks(), losses(&group)), (0, 0));
}

#[test]
fn a_rank_that_gets_stuck_again_on_a_spare_is_not_moved_on() {
    let mut group = Setup::of(2, 3).running();
    group.hang_a_rank(group.hosts()[1]);
    group.next_restore();
    group.hang_a_rank(group.hosts()[1]);
    group.pass(secs(900));
    assert_eq!((group.rollbacks(), losses(&group)), (1, 1));
}

#[test]
fn a_node_that_still_hangs_leaves_when_the_job_ends() {
    let mut group = Setup::of(2, 1).running();
    group.hang_a_rank(group.worker());
    group.next_restore();
    group.hurry();
    assert_eq!(group.endings(), vec![Ending::Finished(0); 3]);
}

#[test]
fn storms_with_hung_ranks_and_disks_break_no_promise() {
    let threads = std::thread::available_parallelism().map_or(2, usize::from);
    let (tale, failures) = campaign::run_many(campaign::WITH_HANGS..campaign::WITH_HANGS + 2000, threads);
    assert_eq!(failures, []);
    assert!(tale.given_up > 200, "too tame: {tale:?}");
}

#[test]
fn hosts_that_cannot_reach_each_other_are_named_even_with_no_spare() {
    let mut group = Setup::of(3, 0).running_under(Machine(0));
    group.block(Machine(1), Machine(2));
    group.next_warning("cannot reach each other, and there is no spare");
    group.heal();
    group.finish();
}
