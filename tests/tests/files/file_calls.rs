//! What a job asks of a shared file system for each rank does not grow with the job. Each rank has a node of its own.

use cutline_tests::{FileCalls, Job, Workload, program};

/// The calls so far. Only the entries of `disk` count, where every block has notes. Listings that do not grow would hide those.
fn calls_of(job: &Job) -> FileCalls {
    let trace = job.sandbox.read("tmp/file-calls").replace(" <unfinished ...>\n", "");
    // Local nodes also share the journal of `$TMPDIR`, of which each machine of a cluster has its own.
    let is_listing =
        |call: &&str| ["getdents64(", "/work/.cutline-", "/disk>"].iter().all(|it| call.contains(it));
    let listings = trace.lines().filter(is_listing);
    let count = |call: &str| call.split_once(" entries */")?.0.rsplit(' ').next()?.parse::<usize>().ok();
    FileCalls { entries: listings.filter_map(count).sum(), ..job.file_calls() }
}

/// For each rank, from one commit to the next. It is the least of some rounds, since agents also work by the clock.
fn per_snapshot(ranks: usize) -> FileCalls {
    let plan = Workload::new(ranks, program("files/own_logs")).protected().nodes(ranks).spares(0);
    let mut job = plan.interval("off").counting_file_calls().start();
    let counts = Vec::from_iter((1..=5).map(|step| {
        job.cue(&step.to_string());
        job.prints(&format!("step {step}"));
        job.snapshot_now();
        calls_of(&job)
    }));
    job.finish();
    // Each spans two commits, since the agents tidy up after one has been announced.
    let rounds = || counts[1..].windows(3).map(|it| it[2] - it[0]);
    let least = |part: fn(FileCalls) -> usize| rounds().map(part).min().unwrap() / (2 * ranks);
    FileCalls { calls: least(|it| it.calls), entries: least(|it| it.entries) }
}

#[test]
fn a_snapshot_costs_each_rank_about_as_many_calls_among_more_nodes() {
    let [few, many] = [2, 8].map(per_snapshot);
    println!("{few:?} became {many:?}");
    assert!(few.calls > 0 && many.calls <= few.calls * 3 / 2, "{few:?} became {many:?}");
    assert!(few.entries > 0 && many.entries <= few.entries * 3 / 2, "{few:?} became {many:?}");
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
    let before = calls_of(&job);
    job.kill_rank(1);
    job.next("restore_finished");
    let spent = calls_of(&job) - before;
    job.finish();
    FileCalls { calls: spent.calls / ranks, entries: spent.entries / ranks }
}

#[test]
fn so_does_a_restore() {
    let [few, many] = [2, 8].map(per_restore);
    println!("{few:?} became {many:?}");
    assert!(few.calls > 0 && many.calls <= few.calls * 3 / 2, "{few:?} became {many:?}");
    assert!(few.entries > 0 && many.entries <= few.entries * 3 / 2, "{few:?} became {many:?}");
}
