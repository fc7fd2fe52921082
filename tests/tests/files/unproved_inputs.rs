//! An input is the same if it is untouched or has the same hash. Any other counts as changed, whatever its size and time say.

use cutline_tests::*;
use std::sync::mpsc;
use std::time::Duration;

/// It is not hashed within any test's time.
const HUGE: &str = "echo 1 >input; truncate -s 4T input; touch -d 2001-01-01 input";
const HIDDEN_EDIT: &str = "touch -r input ../time; printf 2 1<>input; touch -r ../time input";
const READS: &str = "read <input";
const OPENS: &str = "exec 3<input";

fn shell(sandbox: &Sandbox, script: &str) {
    sandbox.run(sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

/// Returns when the rank has run `first`. It runs `second` at the cue `second`.
fn start(setup: &str, first: &str, second: &str) -> Job {
    let script = format!(
        "await() {{ until [ -e $TEST_CUES/$1 -o -e $TEST_CUES/hurry ]; do sleep 0.05; done; }}
        {first}; echo first; await second; {second}; echo second; await hurry"
    );
    let sandbox = Sandbox::default();
    shell(&sandbox, setup);
    let plan = Workload::new(1, "bash").arg("-c").arg(&script).protected().interval("off");
    let mut job = plan.options("--exclude ../cues").start_in(sandbox);
    job.prints("first");
    job
}

fn resume_after(job: &mut Job, change: &str) -> Outcome {
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    shell(&job.sandbox, change);
    job.run_again();
    job.finish()
}

/// B98.
#[test]
fn a_new_link_does_not_explain_a_new_time_of_change() {
    let mut job = start(HUGE, READS, "true");
    resume_after(&mut job, &format!("{HIDDEN_EDIT}; ln input backup"))
        .exits_with(2)
        .says("work/input may have been written");
}

#[test]
fn nor_does_a_snapshot_that_has_come_since() {
    let mut job = start(HUGE, READS, "true");
    job.snapshot_now();
    shell(&job.sandbox, HIDDEN_EDIT);
    resume_after(&mut job, "true").exits_with(2).says("work/input may have been written");
}

/// B473.
#[test]
fn a_snapshot_leaves_an_open_input_without_a_hash_untouched_for_other_jobs() {
    let mut job = start(&format!("{HUGE}; stat -c %z input >../before"), OPENS, "true");
    resume_after(&mut job, "stat -c %z input | cmp - ../before").exits_with(0);
}

/// B21, B84, B98.
#[test]
fn an_open_input_that_is_not_proved_the_same_stops_the_restore() {
    let (grown, young) = (format!("{HIDDEN_EDIT}; echo more >>input"), format!("echo 1 >input; {OPENS}"));
    for (setup, first, change) in
        [(HUGE, OPENS, HIDDEN_EDIT), (HUGE, OPENS, &grown), ("true", &young, HIDDEN_EDIT)]
    {
        let mut job = start(setup, first, "true");
        job.snapshot_now();
        shell(&job.sandbox, change);
        job.kill_rank(0);
        job.finish().exits_with(65).says("work/input");
    }
}

#[test]
fn a_large_open_input_that_grows_all_the_time_is_proved_by_the_hash_of_its_old_length() {
    let mut job = start("truncate -s 64M input", OPENS, "true");
    let mut input = std::fs::File::options().append(true).open(job.sandbox.path("work/input")).unwrap();
    let (stop, stopped) = mpsc::channel::<()>();
    let download = std::thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_micros(200)) == Err(mpsc::RecvTimeoutError::Timeout) {
            std::io::Write::write_all(&mut input, b"more").unwrap();
        }
    });
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
    drop(stop);
    download.join().unwrap();
}

#[test]
fn the_job_itself_may_touch_an_input_without_a_hash_before_the_cut_and_after_it() {
    for first in [READS, OPENS] {
        let mut job = start(HUGE, &format!("{first}; chmod 640 input"), "mv input used; ln used twin");
        (0..3).for_each(|_| _ = job.snapshot_now());
        job.cue("second");
        job.prints("second");
        job.kill_everything();
        job.run_again();
        job.finish().exits_with(0);
    }
}

/// B900.
#[test]
fn an_input_that_the_job_has_only_named_is_checked_although_a_snapshot_has_followed_its_edit() {
    let setup = "mkdir first; for name in staged next kept mode input first/inside; do echo 1 >$name; done";
    let first = "mv staged renamed; mv next replaced; ln kept linked; chmod 640 mode input; mv first second
        for name in renamed replaced linked mode input second/inside; do read <$name; done";
    let mut job = start(setup, first, "mv renamed away; mv away renamed");
    shell(&job.sandbox, "sed -i s/1/22/ replaced");
    job.snapshot_now();
    shell(&job.sandbox, &format!("echo 22 | tee renamed linked mode second/inside; {HIDDEN_EDIT}"));
    job.cue("second");
    job.prints("second");
    resume_after(&mut job, "true").exits_with(2);
    let is_named = |job: &Job, name: &&str| job.stderr().contains(&format!("work/{name} has been"));
    assert!(["input", "linked", "mode"].iter().all(|it| is_named(&job, it)), "{}", job.stderr());
    // One message names only so many.
    shell(&job.sandbox, "echo 1 | tee input linked mode");
    job.run_again();
    job.wait().exits_with(2);
    assert!(["renamed", "replaced", "second/inside"].iter().all(|it| is_named(&job, it)), "{}", job.stderr());
}

#[test]
fn what_the_job_has_written_through_a_link_that_is_gone_or_has_replaced_raises_no_alarm() {
    let setup = "mkdir now next; echo 1 | tee table input now/sst; echo 22 | tee february next/sst";
    let first = "for name in table input now/sst; do read <$name; done
        ln table twin; echo more >>twin; rm twin; mv february input; mv now old; mv next now";
    let mut job = start(setup, first, "true");
    (0..3).for_each(|_| _ = job.snapshot_now());
    resume_after(&mut job, "true").exits_with(0);
}
