//! `cutline confirm` gives no answer that a rollback could undo.

use cutline_tests::*;
use std::process::{Child, Stdio};

fn start() -> Job {
    let mut job =
        Workload::new(2, program("ring")).arg("3000").protected().interval("off").options("--keep 2").start();
    // Each look answers with its own number.
    job.sandbox.write("look.sh", "echo >>../looks; wc -l <../looks; exit 7");
    job.next("rank_started");
    job
}

/// Returns once it has looked for the `looks`th time.
fn start_confirming(job: &mut Job, looks: usize) -> Child {
    let mut command = job.sandbox.cutline();
    command.args(["confirm", "--dir", "../state", "--", "sh", "../look.sh"]).stdout(Stdio::piped());
    let child = job.sandbox.spawn(&mut command);
    await_looks(job, looks);
    child
}

fn await_looks(job: &mut Job, looks: usize) {
    job.wait_until("a look", |job| job.sandbox.read("looks").len() == looks);
}

fn answer_of(child: Child) -> (Option<i32>, String) {
    let output = child.wait_with_output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn what_was_seen_of_lost_work_is_thrown_away_and_looked_at_again() {
    let mut job = start();
    let confirming = start_confirming(&mut job, 1);
    job.kill_rank(0);
    await_looks(&mut job, 2);
    // The look's own end may have come after the first of these began.
    job.wait_until("the answer", |job| {
        job.snapshot_now();
        let status = std::fs::read_to_string(format!("/proc/{}/status", confirming.id())).unwrap();
        status.contains("State:\tZ")
    });
    assert_eq!(answer_of(confirming), (Some(7), "2\n".into()));

    let commits = job.all("snapshot_committed").len();
    let at_once = ["confirm", "--dir", "../state", "--now", "--json", "sh", "../look.sh"];
    assert!(
        job.sandbox
            .run(job.sandbox.cutline().args(at_once))
            .exits_with(7)
            .stdout
            .contains(r#""stdout":"3\n""#)
    );
    job.wait_until("its commit", |job| job.all("snapshot_committed").len() > commits);

    let confirming = start_confirming(&mut job, 4);
    job.cue("hurry");
    assert_eq!(answer_of(confirming), (Some(7), "4\n".into()), "the job's end confirms it");
    job.finish().exits_with(0);
    job.sandbox.run(job.sandbox.cutline().args(at_once)).exits_with(7);
}

#[test]
fn nothing_is_confirmed_by_a_job_that_stops_unsaved() {
    let mut job = start();
    let confirming = start_confirming(&mut job, 1);
    job.signal_command(Signal::INT);
    assert_eq!(answer_of(confirming), (Some(75), String::new()));
    job.wait().exits_with(130);
}
