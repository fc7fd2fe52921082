//! Nothing says "suspended" of a job that is not.

use cutline_tests::*;

/// B2102.
#[test]
fn suspend_says_so_if_the_job_finishes_while_its_snapshot_is_archived() {
    let script = "echo begun; until [ -e $TEST_CUES/hurry ]; do sleep 0.1; done";
    let plan = Workload::new(1, "sh").arg("-c").arg(script).protected();
    let mut job = plan.interval("off").options("--archive ../archive").start();
    job.prints("begun");
    job.snapshot_now();
    job.next("snapshot_archived");
    let lock = job.sandbox.lock_stores("archive/block-0");
    let suspend =
        format!("{} suspend --dir ../state >../said 2>&1", job.sandbox.cutline().get_program().display());
    let mut suspend = job.sandbox.spawn(job.sandbox.command("sh").args(["-c", &suspend]));
    job.wait_until("the second commit", |job| job.all("snapshot_committed").len() == 2);
    job.cue("hurry");
    job.wait().exits_with(0);
    drop(lock);
    assert_eq!(suspend.wait().unwrap().code(), Some(2));
    assert!(job.sandbox.read("said").contains("the job has finished"));
}

/// B2104.
#[test]
fn a_machine_that_has_sigterm_before_it_has_found_the_others_leaves_with_69() {
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 1);
    cluster.start(0);
    cluster.wait_until("the machine to wait", |cluster| cluster.stderr(0).contains("waiting"));
    cluster.signal(0, Signal::TERM);
    cluster.exit_with(&[0], 69);
}
