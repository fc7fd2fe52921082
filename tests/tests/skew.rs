//! Markers that are seconds apart delay the commit, and nobody else (P7, P8).

use cutline_tests::{Signal, Workload, program};
use std::thread::sleep;
use std::time::Duration;

#[test]
fn a_rank_that_cuts_three_seconds_late_holds_nobody_and_its_snapshot_restores() {
    let mut job = Workload::new(4, program("pairs")).protected().interval("off").start();
    job.prints("step 5:");
    // No rank cuts until all are ready. So rank 2 keeps the cut back while rank 3 gets ready and is stopped.
    job.signal_rank(2, Signal::STOP);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    let snapshot = job.next("snapshot_started").snapshot();
    sleep(Duration::from_secs(2));
    job.signal_rank(3, Signal::STOP);
    job.signal_rank(2, Signal::CONT);

    sleep(Duration::from_secs(4));
    let printed = job.stdout().len();
    job.wait_until("rank 0 to go on", |job| job.stdout().len() > printed + 200);
    assert_eq!(job.all("snapshot_committed"), []);
    job.signal_rank(3, Signal::CONT);
    assert!(asking.wait().unwrap().success());
    let attempts = job.cutline("snapshots --json").json();
    assert!(attempts[0]["skew_ms"].as_f64().is_some_and(|skew_ms| skew_ms >= 3000.0), "{attempts}");

    job.destroy_node(&job.node_of(3));
    assert_eq!(job.next("restore_finished").snapshot(), snapshot);
    job.ends_as_a_plain_run();
}
