//! A script takes, answers or copies output of work that is then lost.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// One rank that runs `script`, in which `at NAME` prints that name and waits for its cue.
fn plan(script: &str) -> Plan {
    let at = "at() { echo at $1; : >$TEST_CUES/at.$1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }";
    let model = Workload::new(1, "bash").arg("-c").arg(&format!("{at}; {script}"));
    model.protected().interval("off").options("--exclude ../cues")
}

/// Saves the job at `saved`, and lets it go on.
fn start(plan: &Plan) -> Job {
    let mut job = plan.start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

#[test]
fn a_month_that_a_script_has_packed_is_not_made_again_until_the_user_says_so() {
    let plan = plan("mkdir jan; echo 1 >jan/1; at saved; echo 2 >jan/2; : >jan.done; at lost");
    let mut job = start(&plan);
    job.prints("at lost");
    shell(&job, "tar cf ../jan.tar jan; rm jan/* jan.done");
    job.kill_rank(0);
    let stop = job.wait().exits_with(65).says("work/jan/2").says("work/jan.done");
    stop.says("cutline confirm").says("--settled").says("--if-taken redo");
    job.cue("lost");
    job.run_again();
    job.wait().exits_with(65).says("work/jan.done");
    assert!(!job.sandbox.path("work/jan.done").exists());

    job.run_instead(&plan.env("CUTLINE_IF_TAKEN", "redo"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/jan/2"), "2\n");
    assert!(!job.sandbox.path("work/jan/1").exists());
}

#[test]
fn a_second_answer_stops_the_run_although_the_script_leaves_the_request_and_no_two_answers_are_alike() {
    let ask = "ask() { echo $1 >request; [ -e answer ] || echo waits $1
        until [ -e answer ]; do sleep 0.02; done; cat answer >>result; rm request answer; }";
    let mut job = start(&plan(&format!("{ask}; at saved; ask 1; at lost; ask 2")));
    let answer = |job: &Job, text| shell(job, &format!("echo {text} >../next; mv ../next answer"));
    job.prints("waits 1");
    answer(&job, "1 at noon");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.prints("waits 2");
    answer(&job, "1 at night");
    job.wait().exits_with(65).says("work/answer").says("--if-taken redo");
    job.run_again();
    job.wait().exits_with(65).says("work/answer");
}

/// The job has made half of `hist` again.
fn half_made(plan: &Plan) -> Job {
    let mut job = start(plan);
    job.cue("half");
    job.prints("at lost");
    shell(&job, "rm ../cues/half ../cues/at.half");
    job.kill_rank(0);
    job.wait_until("the first half", |job| job.sandbox.path("cues/at.half").exists());
    job
}

const HISTORY: &str = "at saved; echo 1 >>hist; chmod +x hist; at half; echo 2 >>hist; at lost";

/// What the place that the last message names has of `hist`.
fn kept_history(job: &mut Job) -> String {
    let said = job.wait().exits_with(0).stderr;
    let place = said.lines().last().and_then(|it| it.split(' ').find(|it| it.starts_with('/'))).expect(&said);
    assert!(!Path::new(place).starts_with(job.sandbox.path("work")));
    let directory = fs::read_dir(Path::new(place).join("made-again")).unwrap().next().unwrap().unwrap();
    fs::read_to_string(directory.path().join("hist")).unwrap()
}

#[test]
fn a_file_that_a_script_has_copied_half_made_and_unseen_is_whole_where_the_last_message_says() {
    let mut job = half_made(&plan(HISTORY));
    let reader =
        fs::File::options().read(true).custom_flags(libc::O_NOATIME).open(job.sandbox.path("work/hist"));
    assert_eq!(std::io::read_to_string(reader.unwrap()).unwrap(), "1\n");
    ["half", "lost"].iter().for_each(|cue| job.cue(cue));
    assert_eq!(kept_history(&mut job), "1\n2\n");
}

#[test]
fn with_no_place_for_that_copy_the_run_stops_until_it_has_one() {
    let mut job = half_made(&plan(HISTORY).env("CUTLINE_KEPT_FILES", "/dev/null/kept"));
    ["half", "lost"].iter().for_each(|cue| job.cue(cue));
    job.wait().exits_with(65).says("work/hist").says("--kept-files");
    job.run_instead(&plan(HISTORY));
    assert_eq!(kept_history(&mut job), "1\n2\n");
}
