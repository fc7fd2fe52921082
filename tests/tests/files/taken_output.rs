//! A script takes, answers or copies output of work that is then lost.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// One rank that runs `script`, in which `at NAME` prints that name and waits for its cue.
fn plan(script: &str) -> Plan {
    plan_for(1, script)
}

fn plan_for(ranks: usize, script: &str) -> Plan {
    let at = "at() { echo at $1; : >$TEST_CUES/at.$1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }";
    let model = Workload::new(ranks, "bash").arg("-c").arg(&format!("{at}; {script}"));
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

/// B138.
#[test]
fn so_it_does_if_the_answers_are_slow_or_appended_or_the_model_works_while_it_waits() {
    let wait = "echo waits $1; echo $((++n)) >>$TEST_CUES/waits.$1; sleep 0.02";
    let for_file = |work| format!("until [ -e answer ]; do {work}; {wait}; done; rm answer");
    let (put, append) = ("echo 1 >../next; mv ../next answer", "echo 1 >>answers");
    for (take, answer, is_slow) in [
        (for_file(":"), put, true),
        (for_file(": >out.$1.$n"), put, false),
        (format!("until read line <&3; do {wait}; done"), append, false),
    ] {
        let ask = format!("ask() {{ n=0; echo $1 >request; {take}; }}");
        let mut job = plan(&format!("{ask}; at begun; exec 3<answers; at saved; ask 1; ask 2")).start();
        job.prints("at begun");
        shell(&job, "touch answers ../cues/begun");
        job.prints("at saved");
        job.snapshot_now();
        job.cue("saved");
        job.prints("waits 1");
        shell(&job, "rm ../cues/saved");
        job.kill_rank(0);
        job.next("restore_finished");
        shell(&job, "rm -f ../cues/waits.*; touch ../cues/saved");
        for n in 1..=2 {
            job.wait_until("the wait", |job| job.sandbox.read(format!("cues/waits.{n}")).contains('5'));
            (is_slow && n == 1).then(|| job.snapshot_now());
            shell(&job, answer);
        }
        job.wait().exits_with(65).says("second answer").says("work/answer");
    }
}

const TAKE: &str = "await() { until [ -e $1 ]; do sleep 0.02; done; }
    take() { await answer; cat answer >>result; rm $1 answer; }";
const LATE: &str = "at saved; echo 1 >request; at lost; take; at next; take";

fn deliver(job: &Job, text: &str) {
    shell(job, &format!("echo {text} >../next; mv ../next answer"));
}

/// The first answer comes before the loss if it `is_early`. The redone work has got as far as `at next`.
fn answered_once(ranks: usize, script: &str, is_early: bool) -> Job {
    let mut job = start(&plan_for(ranks, &format!("{TAKE}; {script}")));
    job.wait_until("the request", |job| job.sandbox.path("work/request").exists());
    is_early.then(|| deliver(&job, "1"));
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    (!is_early).then(|| deliver(&job, "1"));
    job.cue("lost");
    job.prints("at next");
    job
}

/// B138.
#[test]
fn so_it_does_if_the_lost_work_had_not_begun_to_wait_or_another_rank_has_asked() {
    let other = "if [ ${PMI_RANK:-$PMIX_RANK} = 1 ]; then await $TEST_CUES/saved; echo 1 >request; await $TEST_CUES/next
        else at saved; await request; take request; at lost; at next; take; fi";
    for (ranks, script, is_early) in [(1, LATE, true), (1, LATE, false), (2, other, true)] {
        let mut job = answered_once(ranks, script, is_early);
        deliver(&job, "1 again");
        job.cue("next");
        job.wait().exits_with(65).says("work/answer").says("--if-taken redo");
    }
}

/// B138.
#[test]
fn also_if_the_first_answer_then_comes_only_after_a_commit() {
    let wait = "until [ -e answer ]; do echo $((++n)) >>$TEST_CUES/waits.$1; sleep 0.02; done; rm answer";
    let mut job = start(&plan(&format!(
        "take() {{ n=0; {wait}; }}; at saved; echo 1 >request; at lost; take 1; take 2"
    )));
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    for n in 1..=2 {
        job.wait_until("the wait", |job| job.sandbox.read(format!("cues/waits.{n}")).contains('5'));
        (n == 1).then(|| job.snapshot_now());
        deliver(&job, "1");
    }
    job.wait().exits_with(65).says("second answer");
}

#[test]
fn or_if_the_script_removes_its_first_answer() {
    let script = "at saved; echo 1 >request; at lost; await answer; at next
        while [ -e answer ]; do sleep 0.02; done; echo empty; take";
    let mut job = answered_once(1, script, true);
    shell(&job, "rm answer");
    job.cue("next");
    job.prints("empty");
    deliver(&job, "1 again");
    job.wait().exits_with(65).says("work/answer");
}

#[test]
fn a_snapshot_does_not_commit_over_a_second_answer_that_is_waiting() {
    let mut job = answered_once(1, LATE, true);
    deliver(&job, "1 again");
    job.cutline("snapshot");
    job.cue("next");
    job.wait().exits_with(65).says("work/answer");
}

/// B138. The second rank cannot be saved, and the first has cut by then.
#[test]
fn nor_does_an_aborted_snapshot_end_the_watch_for_one() {
    let script = format!(
        "if [ ${{PMI_RANK:-$PMIX_RANK}} = 1 ]; then until [ -e $TEST_CUES/next ]; do :; done; else {LATE}; fi"
    );
    let mut job = answered_once(2, &script, true);
    let _injection = Injection::start(&[job.pid_of(1)], "clone:error=ENOMEM", &[]);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next("snapshot_aborted");
    asking.kill().and_then(|()| asking.wait()).unwrap();
    deliver(&job, "1 again");
    job.cue("next");
    job.wait().exits_with(65).says("work/answer");
}

/// B138. A slow script's second answer looks like any later delivery, unless the script has waited for that commit.
#[test]
fn a_delivery_that_follows_a_commit_is_taken_only_if_a_script_has_asked_or_the_user_allows_it() {
    for has_asked in [true, false] {
        let mut job = answered_once(1, LATE, true);
        job.snapshot_now();
        has_asked.then(|| job.cutline("files --settled").exits_with(0));
        deliver(&job, "2");
        job.cue("next");
        if !has_asked {
            job.wait().exits_with(65).says("work/answer").says("--if-taken redo").says("--beside");
            job.run_instead(&plan(&format!("{TAKE}; {LATE}")).options("--if-taken redo"));
        }
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "1\n2\n");
    }
}

/// B138. The model makes files while it waits, and a commit comes between the two answers.
#[test]
fn a_second_answer_stops_a_model_that_works_while_it_waits_and_beside_it_there_is_none() {
    let wait = "until [ -e answer ]; do : >out.$1.$((++n)); echo $n >>$TEST_CUES/waits.$1; sleep 0.02; done";
    let script = format!(
        "ask() {{ n=0; echo $1 >request.$1; {wait}; cat answer >>result; rm answer; }}
        at saved; ask 1; at lost; ask 2"
    );
    let answers =
        "for n in 1 2; do until [ -e request.$n ]; do sleep 0.02; done; echo $n >next; mv next answer; done";
    let mut job = start(&plan(&script).beside(answers));
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n2\n");

    let mut job = start(&plan(&script));
    job.wait_until("the wait", |job| job.sandbox.path("cues/waits.1").exists());
    job.kill_rank(0);
    job.next("restore_finished");
    shell(&job, "rm ../cues/waits.*; touch ../cues/lost");
    for n in 1..=2 {
        job.wait_until("the wait", |job| job.sandbox.read(format!("cues/waits.{n}")).contains('5'));
        (n == 2).then(|| job.snapshot_now());
        deliver(&job, "1");
    }
    job.wait().exits_with(65).says("second answer").says("work/answer");
}

/// The model makes its next request before it takes an answer, and looks once for a stale one.
#[test]
fn nor_is_the_answer_of_a_script_that_waits_for_confirm() {
    let script = "at saved; echo 1 >request.1; [ -e answer ]; at lost
        for n in 2 3 4; do echo $n >request.$n; take; : >$TEST_CUES/taken.$((n - 1)); done";
    let mut job = start(&plan(&format!("{TAKE}; {script}")));
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    for n in 1..=3 {
        let request = format!("request.{n}");
        job.wait_until("a request", |job| !job.sandbox.read(format!("work/{request}")).is_empty());
        let confirm = ["confirm", "--dir", "../state", "--now", "cat", &request];
        deliver(&job, job.sandbox.run(job.sandbox.cutline().args(confirm)).exits_with(0).stdout.trim());
        job.wait_until("its use", |job| job.sandbox.path(format!("cues/taken.{n}")).exists());
    }
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n2\n3\n");
}

#[test]
fn nor_is_a_file_that_the_job_has_made_while_its_directory_had_another_name() {
    let script = "mkdir box; at saved; echo 1 >request; [ -e box/answer ] || echo waits; await box/answer; at lost
        mv box away; echo own >away/next; mv away/next away/answer; at made; mv away box; cat box/answer >result";
    let mut job = start(&plan(&format!("{TAKE}; {script}")));
    job.prints("waits");
    shell(&job, "echo 1 >box/answer");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.prints("at made");
    (0..2).for_each(|_| _ = job.snapshot_now());
    job.cue("made");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "own\n");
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

/// As by default on a cluster.
const IN_THE_ARCHIVE: &str = "--archive ../far/archive --kept-files ../far/archive/kept-files";

/// Has made `hist` again by half, after `fault` has come to the disk `../far`.
fn half_made_beside<T>(options: &str, fault: impl FnOnce(&Job, &Disk) -> T) -> Option<(Disk, Job, T)> {
    let sandbox = Sandbox::default();
    let disk = Disk::forgetful(sandbox.make_folder("far"))?;
    let mut job = plan(HISTORY).options(options).options("--rank-timeout 10s").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    ["saved", "half"].iter().for_each(|cue| job.cue(cue));
    job.prints("at lost");
    shell(&job, "rm ../cues/half ../cues/at.half");
    let fault = fault(&job, &disk);
    job.kill_rank(0);
    job.wait_until("the first half", |job| job.sandbox.path("cues/at.half").exists());
    Some((disk, job, fault))
}

fn fill_far_disk(job: &Job) {
    let take = "while fallocate -l $size ../far/hog.$((n += 1)); do :; done";
    shell(job, &format!("for size in 256M 8M 256K 4K; do {take}; sync -f ../far; done"));
}

fn ends_with_copies_beside_the_journal(job: &mut Job) {
    ["half", "lost"].iter().for_each(|cue| job.cue(cue));
    job.wait().exits_with(0).says(".cutline-kept-files");
    shell(job, "grep -qx 2 .cutline-kept-files/*/made-again/*/hist");
}

#[test]
fn copies_that_a_hung_archive_cannot_take_go_beside_the_journal() {
    let Some((_disk, mut job, _frozen)) = half_made_beside(IN_THE_ARCHIVE, |_, disk| disk.freeze()) else {
        return;
    };
    ends_with_copies_beside_the_journal(&mut job);
}

#[test]
fn copies_that_a_full_archive_cannot_take_go_beside_the_journal() {
    let Some((_disk, mut job, ())) = half_made_beside(IN_THE_ARCHIVE, |job, _| fill_far_disk(job)) else {
        return;
    };
    ends_with_copies_beside_the_journal(&mut job);
}

/// B1173. The snapshot has made the file's other copy.
#[test]
fn room_for_a_file_that_comes_back_beside_its_name_at_the_end_is_waited_for() {
    let options = "--kept-files ../far/kept --if-taken redo";
    let Some((_disk, mut job, ())) = half_made_beside(options, |_, _| ()) else { return };
    shell(&job, "rm ../cues/at.lost");
    job.cue("half");
    job.wait_until("the second half", |job| job.sandbox.path("cues/at.lost").exists());
    job.snapshot_now();
    fill_far_disk(&job);
    shell(&job, "rm hist");
    job.cue("lost");
    job.wait_until("a warning", |job| job.stderr().contains("until you make room"));
    shell(&job, "rm ../far/hog.*");
    job.wait().exits_with(0);
}

/// B1173. The watch ends at a snapshot, long before the job does.
#[test]
fn room_for_a_file_that_a_snapshot_has_found_taken_is_waited_for() {
    let options = "--kept-files ../far/kept --if-taken redo";
    let Some((_disk, mut job, ())) = half_made_beside(options, |_, _| ()) else { return };
    shell(&job, "rm ../cues/at.lost");
    job.cue("half");
    job.wait_until("the second half", |job| job.sandbox.path("cues/at.lost").exists());
    job.snapshot_now();
    fill_far_disk(&job);
    shell(&job, "rm hist");
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next("snapshot_aborted");
    asking.kill().and_then(|()| asking.wait()).unwrap();
    job.cue("lost");
    job.wait_until("a warning", |job| job.stderr().contains("until you make room"));
    shell(&job, "rm ../far/hog.*");
    job.wait().exits_with(0).says("hist was removed, replaced or edited");
    shell(&job, "grep -qx 2 ../far/kept/*/made-again/*/hist.*");
}

#[test]
fn copies_that_the_named_place_has_no_room_for_are_waited_for() {
    let Some((_disk, mut job, ())) = half_made_beside("--kept-files ../far/kept", |_, _| ()) else { return };
    fill_far_disk(&job);
    ["half", "lost"].iter().for_each(|cue| job.cue(cue));
    job.wait_until("a warning", |job| job.stderr().contains("until you make room"));
    shell(&job, "rm ../far/hog.*");
    job.wait().exits_with(0);
    shell(&job, "grep -qx 2 ../far/kept/*/made-again/*/hist");
}
