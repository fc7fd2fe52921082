//! Programs with random process trees, limits, descriptors and mappings are saved and restored, and end as a plain run.
//!
//! `SEEDS=100..200` runs others than the kept ones.
#![allow(clippy::print_stdout, reason = "no job depends on this process")]

use cutline_tests::{Workload, program};

/// The second restore is of processes that have been restored before.
fn survives(seed: u64) {
    println!("seed {seed}");
    let workload = Workload::new(2, program("process/random_state")).arg(&seed.to_string());
    let mut job = workload.protected().nodes(1).interval("off").start();
    job.prints("ready\nready\n");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_again();
    job.next("restore_finished");
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("use");
    job.ends_as_a_plain_run();
    assert_eq!(job.all("snapshot_aborted").len(), 0);
}

#[test]
fn whatever_is_committed_can_be_restored() {
    // Together these have the states of B3138, B3139, B3148, B3222, B3229, B3320 to B3325, B3470 and B3472.
    const KEPT: [u64; 4] = [24, 52, 69, 81];
    let range =
        |text: String| text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap());
    std::env::var("SEEDS")
        .ok()
        .and_then(range)
        .map_or(KEPT.to_vec(), Vec::from_iter)
        .into_iter()
        .for_each(survives);
}
