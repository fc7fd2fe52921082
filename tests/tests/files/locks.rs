//! A lock on a file lasts exactly as long as in a plain run, and no snapshot has two holders of one.

use cutline_tests::*;
use std::fs::File;

/// Large enough to be exchanged for a new file when it is emptied.
fn with_table(workload: Workload) -> Workload {
    workload.input("table", vec![b'x'; 2 << 20])
}

fn holding(way: &str) -> Plan {
    with_table(Workload::new(1, program("files/lock_holder"))).arg(way).protected().interval("off")
}

fn saved_with_its_lock(mut job: Job) -> Job {
    job.prints("locked");
    job.snapshot_now();
    job
}

fn is_locked(job: &Job) -> bool {
    File::open(job.sandbox.path("work/table")).unwrap().try_lock().is_err()
}

#[test]
fn a_lock_outlasts_the_emptying_of_its_file() {
    let mut job = saved_with_its_lock(holding("truncate").start());
    job.cue("go");
    job.prints("done");
    assert!(is_locked(&job));
    job.finish().exits_with(0);
}

#[test]
fn a_lock_that_a_wrapper_has_taken_comes_back() {
    let script = "exec 9>>table; flock 9; exec ../bin/lock_holder inherited";
    let wrapped = with_table(Workload::new(1, "bash")).arg("-c").arg(script);
    let sandbox = wrapped.sandbox();
    sandbox.install(&program("files/lock_holder"));
    let mut job = saved_with_its_lock(wrapped.protected().interval("off").start_in(sandbox));
    // The second snapshot is of a process that has had its lock from a restore.
    for _ in 0..2 {
        job.kill_rank(0);
        job.next("restore_finished");
        job.snapshot_now();
        assert!(is_locked(&job));
    }
    job.finish().exits_with(0);
}

#[test]
fn locks_on_excluded_files_take_no_descriptors_of_ours() {
    let many = with_table(Workload::new(1, program("files/lock_holder"))).arg("many").input("locks/0", "");
    let plan = many.protected().interval("off").options("--exclude locks");
    saved_with_its_lock(plan.start()).finish().exits_with(0);
}

#[test]
fn forty_locks_are_saved_and_come_back_under_a_limit_of_1024_descriptors() {
    let many = with_table(Workload::new(1, program("files/lock_holder"))).arg("many").input("locks/0", "");
    let mut job = saved_with_its_lock(many.protected().interval("off").start());
    job.kill_rank(0);
    job.next("restore_finished");
    job.snapshot_now();
    assert!(is_locked(&job));
    job.finish().exits_with(0);
}

/// B1573.
#[test]
fn a_signal_ends_a_wait_for_a_lock_unless_its_own_handler_restarts() {
    let workload = with_table(Workload::new(1, program("files/lock_signals")));
    workload.protected().interval("off").start().finish().exits_with(0);
}
