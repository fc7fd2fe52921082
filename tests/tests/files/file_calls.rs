//! What a job asks of a shared file system for each rank does not grow with the job. Each rank has a node of its own.

use cutline_tests::{FileCalls, Workload, program};

/// For each rank, from one commit to the next. It is the least of some rounds, since agents also work by the clock.
fn per_snapshot(ranks: usize) -> FileCalls {
    let plan = Workload::new(ranks, program("files/own_logs")).protected().nodes(ranks).spares(0);
    let mut job = plan.interval("off").counting_file_calls().start();
    let counts = Vec::from_iter((1..=5).map(|step| {
        job.cue(&step.to_string());
        job.prints(&format!("step {step}"));
        job.snapshot_now();
        job.file_calls()
    }));
    job.finish();
    // Each spans two commits, since the agents tidy up after one has been announced.
    let least = counts[1..].windows(3).map(|it| it[2] - it[0]).min_by_key(|it| it.calls).unwrap();
    FileCalls { calls: least.calls / (2 * ranks), entries: least.entries / (2 * ranks) }
}

#[test]
fn a_snapshot_costs_each_rank_about_as_many_calls_among_more_nodes() {
    let [few, many] = [2, 8].map(per_snapshot);
    println!("{few:?} became {many:?}");
    assert!(few.calls > 0 && many.calls <= few.calls * 3 / 2, "{few:?} became {many:?}");
    assert!(many.entries <= few.entries * 3 / 2, "{few:?} became {many:?}");
}

/// For each rank, from a rank's death until all run again.
fn per_restore(ranks: usize) -> FileCalls {
    let plan = Workload::new(ranks, program("files/own_logs")).protected().nodes(ranks).spares(0);
    let mut job = plan.interval("off").counting_file_calls().start();
    job.cue("1");
    job.prints("step 1");
    job.snapshot_now();
    job.cue("2");
    job.prints("step 2");
    job.skip_to_now();
    let before = job.file_calls();
    job.kill_rank(1);
    job.next("restore_finished");
    let spent = job.file_calls() - before;
    job.finish();
    FileCalls { calls: spent.calls / ranks, entries: spent.entries / ranks }
}

#[test]
fn so_does_a_restore() {
    let [few, many] = [2, 8].map(per_restore);
    println!("{few:?} became {many:?}");
    assert!(few.calls > 0 && many.calls <= few.calls * 3 / 2, "{few:?} became {many:?}");
    assert!(many.entries <= few.entries * 3 / 2, "{few:?} became {many:?}");
}
