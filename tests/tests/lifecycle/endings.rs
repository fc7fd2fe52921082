//! How a job ends: well, badly, interrupted, or with a death at the last moment.

use cutline_tests::*;

fn ending(how: &str) -> Plan {
    Workload::new(4, program("ending")).args(how).protected()
}

#[track_caller]
fn ends_once_with(how: &str, code: i32) {
    let mut job = ending(how).start();
    job.prints("running");
    job.fresh_commit();
    assert_eq!(job.finish().exits_with(code).stdout, "running\n");
    assert_eq!(job.next("job_finished")["exit_code"], code);
    assert_eq!(job.all("restore_started"), []);
    job.has_left_nothing();
}

#[test]
fn success_comes_back() {
    ends_once_with("well", 0);
}

#[test]
fn a_ranks_own_exit_code_ends_the_job() {
    ends_once_with("exit", 7);
}

#[test]
fn so_does_one_after_mpi_finalize() {
    ends_once_with("late", 5);
}

#[test]
fn mpi_abort_ends_the_job_with_its_code() {
    ends_once_with("abort", 9);
}

#[test]
fn a_crash_that_repeats_is_not_retried_for_ever() {
    let mut job = ending("crash").start();
    job.fresh_commit();
    job.finish().exits_with(128 + Signal::SEGV.as_raw());
    assert!(!job.all("restore_finished").is_empty(), "a crash may be the machine's, and deserves a retry");
    job.has_left_nothing();
}

#[test]
fn a_crash_that_does_not_repeat_is_survived() {
    let mut job = Workload::new(4, program("ring")).protected().start();
    job.fresh_commit();
    job.signal_rank(1, Signal::SEGV);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn ctrl_c_leaves_nothing_behind_and_the_same_command_resumes() {
    let mut job = Workload::new(4, program("ring")).protected().start();
    let saved = job.fresh_commit();
    job.signal_command(Signal::INT);
    assert_ne!(job.wait().code, 0);
    job.has_left_nothing();
    assert_eq!(job.all("job_finished"), []);

    job.run_again();
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn the_nodes_do_not_outlive_a_killed_command() {
    let mut job = Workload::new(4, program("ring")).protected().start();
    job.fresh_commit();
    job.signal_command(Signal::KILL);
    patiently("the nodes to go", || job.sandbox.processes().is_empty().then_some(()));
    assert_eq!(job.all("job_finished"), []);
}

#[test]
fn the_same_command_resumes_after_every_process_was_killed_and_a_disk_lost() {
    let mut job = Workload::new(4, program("ring")).protected().start();
    let saved = job.fresh_commit();
    job.kill_everything();
    job.wipe_store(&job.coordinator());
    job.run_again();
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn a_job_that_failed_after_a_commit_is_not_run_again_unless_fresh() {
    let plan = ending("late");
    let mut job = plan.start();
    job.fresh_commit();
    job.finish().exits_with(5);
    job.run_again();
    assert_eq!(job.finish().exits_with(5).says("--fresh").stdout, "running\n");
    assert_eq!(job.all("rank_started").len(), 4);

    job.run_instead(&plan.options("--fresh"));
    assert_eq!(job.finish().exits_with(5).stdout, "running\nrunning\n");
}

#[test]
fn fresh_discards_the_snapshots_of_an_unfinished_job() {
    let plan = ending("well");
    let mut job = plan.start();
    job.prints("running");
    job.fresh_commit();
    job.kill_everything();
    job.run_instead(&plan.options("--fresh"));
    assert_eq!(job.finish().exits_with(0).stdout, "running\nrunning\n");
    assert_eq!(job.all("restore_started"), []);
}

/// Three ranks wait inside `MPI_Finalize` for the fourth.
fn finale() -> Job {
    let mut job =
        Workload::new(4, program("finale")).comparing(grouped_by_rank).protected().interval("off").start();
    (0..4).for_each(|rank| job.prints(&format!("rank {rank}: finalizing")));
    job
}

/// Three ranks have exited, and the fourth is about to.
fn let_all_but_one_exit(job: &mut Job) {
    job.cue("finalize");
    job.prints("rank 0: finalized");
    (1..4).for_each(|rank| job.prints(&format!("rank {rank}: exiting")));
}

#[track_caller]
fn restores_to(saved: &Event, mut job: Job) {
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    job.ends_as_a_plain_run();
}

#[test]
fn a_rank_killed_inside_mpi_finalize_is_restored_there() {
    let mut job = finale();
    let saved = job.snapshot_now();
    job.kill_rank(2);
    restores_to(&saved, job);
}

#[test]
fn a_node_destroyed_inside_mpi_finalize_is_restored_there() {
    let mut job = finale();
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(3));
    restores_to(&saved, job);
}

#[test]
fn a_rank_killed_after_mpi_finalize_takes_the_finished_ones_back_with_it() {
    let mut job = finale();
    let saved = job.snapshot_now();
    let_all_but_one_exit(&mut job);
    job.kill_rank(0);
    restores_to(&saved, job);
}

#[test]
fn finished_ranks_do_not_block_a_snapshot_and_stay_finished_in_it() {
    let mut job = finale();
    let_all_but_one_exit(&mut job);
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    restores_to(&saved, job);
}

#[test]
fn finished_ranks_are_saved_and_restored_again_and_again() {
    let mut job = finale();
    let_all_but_one_exit(&mut job);
    for _ in 0..3 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started").len(), 3);
}

#[test]
fn a_node_whose_ranks_have_all_finished_takes_no_output_with_it() {
    let mut job = finale();
    job.snapshot_now();
    let_all_but_one_exit(&mut job);
    job.destroy_node(&job.node_of(3));
    job.ends_as_a_plain_run();
}

#[test]
fn ranks_do_not_wait_for_ever_for_one_that_never_starts_mpi() {
    Workload::new(2, program("ring"))
        .and(1, "true")
        .protected()
        .run()
        .exits_with(1)
        .says("without calling MPI_Init");
    Workload::new(1, "true")
        .and(2, program("ring"))
        .protected()
        .run()
        .exits_with(1)
        .says("without calling MPI_Init");
    Workload::new(3, "true").protected().run().exits_with(0);
}
