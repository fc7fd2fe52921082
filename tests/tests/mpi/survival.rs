//! The main job: whatever dies, the output and the files end as under a plain `mpirun`.

use cutline_tests::*;

fn ring() -> Workload {
    Workload::new(4, program("ring"))
}

#[test]
fn an_undisturbed_run_is_a_plain_run() {
    let mut job = ring().protected().start();
    job.fresh_commit();
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

#[test]
fn a_killed_rank_is_restored_from_the_newest_commit() {
    let mut job = ring().protected().interval("off").start();
    for rank in 0..4 {
        job.prints(&format!("step {}:", 10 * rank + 10));
        let saved = job.snapshot_now();
        job.kill_rank(rank);
        assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    }
    job.ends_as_a_plain_run();
}

#[test]
fn the_ranks_of_a_destroyed_node_move_to_the_spare() {
    let mut job = ring().protected().start();
    job.fresh_commit();
    let working = [job.node_of(0), job.node_of(3)];
    job.destroy_node(&working[1]);
    assert_eq!(job.next("node_lost").node(), working[1]);
    job.next("restore_finished");
    assert_eq!(job.node_of(0), working[0]);
    assert!(!working.contains(&job.node_of(3)));
    job.ends_as_a_plain_run();
}

#[test]
fn one_coordinator_after_another_is_destroyed() {
    let mut job = ring().protected().spares(3).start();
    for _ in 0..3 {
        job.fresh_commit();
        let coordinator = job.coordinator();
        job.destroy_node(&coordinator);
        assert_ne!(job.next("coordinator_elected").node(), coordinator);
    }
    job.fresh_commit();
    job.ends_as_a_plain_run();
}

#[test]
fn a_rank_killed_before_the_first_commit_restarts_the_job() {
    let mut job = ring().protected().interval("off").start();
    job.prints("step 10:");
    job.kill_rank(2);
    assert_eq!(job.next("restore_finished").snapshot(), None);
    job.ends_as_a_plain_run();
}

#[test]
fn every_node_in_turn_is_destroyed_before_the_first_commit() {
    let mut job = ring().protected().spares(3).interval("off").start();
    job.prints("step 10:");
    for victim in [|job: &Job| job.coordinator(), |job: &Job| job.node_of(3), |job: &Job| job.node_of(0)] {
        let (victim, hosts) = (victim(&job), [job.node_of(0), job.node_of(3)]);
        job.destroy_node(&victim);
        job.next("node_lost");
        if hosts.contains(&victim) {
            assert_eq!(job.next("restore_finished").snapshot(), None);
        }
    }
    job.ends_as_a_plain_run();
}

#[test]
fn a_node_destroyed_while_mpi_starts_is_replaced() {
    let mut job = ring().protected().interval("off").start();
    job.ranks_start(4);
    job.destroy_node(&job.node_of(3));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

/// Only the record holds these messages: their sender's image has sent them, and their receiver's has never
/// seen them. The program stops at a gap in their numbers.
#[test]
fn recorded_messages_are_replayed() {
    let mut job = Workload::new(2, program("in_flight")).protected().spares(3).interval("off").start();
    job.ranks_start(2);
    for rank in [1, 0, 1] {
        let saved = patiently("a snapshot with messages in flight", || {
            Some(job.snapshot_now()).filter(|commit| commit.number("channel_bytes") >= 4096)
        });
        job.destroy_node(&job.node_of(rank));
        assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    }
    job.ends_as_a_plain_run();
}

#[test]
fn a_rank_that_never_calls_mpi_is_saved_and_restored_all_the_same() {
    let mut job = Workload::new(2, program("hermit")).protected().start();
    job.prints("computing");
    job.fresh_commit();
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.fresh_commit();
    assert_eq!(job.stdout(), "computing\n");
    job.ends_as_a_plain_run();
}

#[test]
fn a_restored_process_is_saved_and_restored_again_and_again() {
    let mut job = ring().protected().interval("50ms").start();
    for round in 0..20 {
        let saved = job.fresh_commit();
        job.kill_rank(round % 4);
        assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    }
    job.ends_as_a_plain_run();
}

#[test]
fn many_ranks_share_few_cores() {
    Workload::new(48, program("ring")).args("1500").protected().nodes(4).survives_node_losses(1);
}

#[test]
fn output_appears_live_and_no_line_twice() {
    let mut job = ring().protected().interval("off").start();
    job.prints("step 5:");
    job.snapshot_now();
    let well_past_the_cut = job.stdout().lines().count() + 30;
    job.prints(&format!("step {well_past_the_cut}:"));
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.prints(&format!("step {}:", well_past_the_cut + 30));
    for (line, step) in job.stdout().lines().zip(1..) {
        assert!(line.starts_with(&format!("step {step}:")), "line {step} is {line:?}");
    }
    job.ends_as_a_plain_run();
}
