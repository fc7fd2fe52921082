//! Work that is redone after a loss gets the inputs that the lost work got, or the run stops and names the file.

use cutline_tests::*;

/// A rank that runs `script`, in which `at NAME` prints that name and waits for its cue. `result` gets what it echoes
/// to descriptor 5.
fn model(script: &str) -> Workload {
    let at = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }";
    Workload::new(1, "bash").arg("-c").arg(&format!("{at}; exec 5>result; {script}"))
}

fn plan(model: &Workload) -> Plan {
    model.protected().interval("off").options("--exclude ../cues")
}

/// For a test whose script takes files of the lost work.
fn redoing(model: &Workload) -> Plan {
    plan(model).options("--if-taken redo")
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
}

/// Starts the job, saves it at `saved`, and lets it run on to `lost`.
fn run_to_the_loss(model: &Workload) -> Job {
    run_plan_to_the_loss(&plan(model))
}

fn run_plan_to_the_loss(plan: &Plan) -> Job {
    let mut job = plan.start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job
}

fn lose(job: &mut Job) {
    job.kill_rank(0);
    job.next("restore_finished");
}

fn result(mut job: Job) -> String {
    job.cue("lost");
    job.wait().exits_with(0);
    job.sandbox.read("work/result")
}

#[test]
fn forcing_that_is_staged_under_one_name_is_read_month_by_month_through_losses_and_a_commit_in_between() {
    for stage in ["echo $n >next; mv next forcing", "echo $n >forcing", "echo $n >m$n; ln -sf m$n forcing"] {
        let count_naps = "sleep() { : >$TEST_CUES/nap.$((++naps)); command sleep $1; }";
        let months =
            model(&format!("{count_naps}; for n in 1 2 3 4; do at m$n; cat forcing >&5; done; at lost"));
        let mut job = redoing(&months).start();
        for month in 1..=3 {
            shell(&job, &format!("n={month}; {stage}"));
            job.cue(&format!("m{month}"));
            job.prints(&format!("at m{}", month + 1));
            (month == 1).then(|| job.snapshot_now());
        }
        shell(&job, &format!("n=4; {stage}; rm ../cues/m3"));
        lose(&mut job);
        job.wait_until("February again", |job| job.sandbox.read("work/result") == "1\n2\n");
        (0..2).for_each(|_| _ = job.snapshot_now());
        lose(&mut job);
        ["m3", "m4"].iter().for_each(|name| job.cue(name));
        job.wait_until("April", |job| job.sandbox.read("work/result").len() == 8);
        // Each `sleep` of the lost work has loaded the C library, and that is to be redone too.
        let cues = |job: &Job| std::fs::read_dir(job.sandbox.path("cues")).unwrap().count();
        let so_far = cues(&job);
        job.wait_until("more naps than the lost work has had", |job| cues(job) > so_far);
        // Nothing is left to redo, so the logs of the lost work go.
        let kept = "while [ -n \"$(ls .cutline-*/lost)\" ]; do sleep 0.05; done";
        (0..2).for_each(|_| _ = job.snapshot_now());
        shell(&job, kept);
        assert_eq!(result(job), "1\n2\n3\n4\n");
    }
}

/// B830.
#[test]
fn so_is_forcing_that_is_staged_in_memory() {
    let staged = tempfile::tempdir_in("/dev/shm").unwrap();
    let forcing = staged.path().join("forcing").display().to_string();
    let stage = |month| format!("echo {month} >{forcing}.new; mv {forcing}.new {forcing}");
    std::fs::set_permissions(staged.path(), std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    std::fs::write(&forcing, "1\n").unwrap();
    let mut job =
        run_to_the_loss(&model(&format!("at saved; cat {forcing} >&5; at lost; cat {forcing} >&5")));
    shell(&job, &stage(2));
    lose(&mut job);
    assert_eq!(result(job), "1\n2\n");
}

#[test]
fn a_namelist_that_is_edited_before_the_first_commit_is_read_as_it_was_unless_the_user_has_interrupted_the_job()
 {
    let start = || {
        let mut job = plan(&model("cat input.nml >&5; at lost").input("input.nml", "280\n")).start();
        job.prints("at lost");
        shell(&job, "echo 560 >input.nml");
        job
    };
    let mut job = start();
    lose(&mut job);
    assert_eq!(result(job), "280\n");

    let mut job = start();
    job.kill_everything();
    job.run_again();
    job.wait().exits_with(65).says("work/input.nml, and that file has been changed").says("--beside");

    let mut job = start();
    job.signal_command(Signal::INT);
    job.wait().exits_with(130);
    job.run_again();
    assert_eq!(result(job), "560\n");
}

#[test]
fn a_large_input_that_was_replaced_stops_the_run_until_it_is_put_back() {
    let model = model("at saved; head -c 1 forcing >&5; at lost").input("forcing", vec![b'1'; 1 << 20]);
    let mut job = run_to_the_loss(&model);
    shell(&job, "mv forcing old; tr 1 2 <old >forcing");
    job.kill_rank(0);
    job.wait().exits_with(65).says("lost work that had read").says("work/forcing");
    shell(&job, "cp old forcing");
    job.run_again();
    assert_eq!(result(job), "1");
}

#[test]
fn a_touch_of_an_input_that_is_too_large_for_a_rank_to_hash_does_not_stop_the_run() {
    let model = model("at saved; head -c 1 forcing >&5; at lost").input("forcing", vec![b'1'; 40 << 20]);
    let mut job = run_to_the_loss(&model);
    shell(&job, "until ls .cutline-*/hashes/*; do sleep 0.05; done; touch forcing");
    lose(&mut job);
    assert_eq!(result(job), "1");
}

#[test]
fn a_file_that_has_come_since_the_lost_work_looked_is_found_only_by_later_looks() {
    let look = "[ -e extra ] && echo seen >&5; cat extra >&5 2>&-; echo ex* >&5";
    let mut job = run_to_the_loss(&model(&format!("at saved; {look}; at lost; {look}")));
    shell(&job, "echo 1 >extra");
    lose(&mut job);
    assert_eq!(result(job), "ex*\nseen\n1\nextra\n");
}

#[test]
fn a_new_command_that_begins_the_job_again_finds_a_file_that_was_missing() {
    let mut job = plan(&model("cat extra >&5 2>&-; at lost")).start();
    job.prints("at lost");
    job.kill_everything();
    shell(&job, "echo 1 >extra");
    job.run_again();
    assert_eq!(result(job), "1\n");
}

#[test]
fn a_file_that_the_lost_work_has_found_by_a_listing_is_listed_and_read_again_after_its_removal() {
    let model = model("at saved; cat obs/* >&5; at lost").input("obs/a", "1\n").input("obs/b", "2\n");
    let mut job = run_to_the_loss(&model);
    shell(&job, "rm obs/a; echo 3 >obs/c");
    lose(&mut job);
    assert_eq!(result(job), "1\n2\n");
}

#[test]
fn commands_that_the_model_has_read_and_deleted_under_one_name_are_delivered_again() {
    let obey = "until [ -e command ]; do sleep 0.02; done; cat command >&5; rm command";
    let mut job = plan(&model(&format!("set -e; at saved; {obey}; echo one; {obey}; at lost"))).start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    for (command, line) in [(1, "one"), (2, "at lost")] {
        shell(&job, &format!("echo {command} >next; mv next command"));
        job.prints(line);
    }
    lose(&mut job);
    assert_eq!(result(job), "1\n2\n");
}

#[test]
fn a_command_is_not_delivered_again_through_a_link_that_has_taken_its_directorys_place() {
    let obey = "until [ -e inbox/command ]; do sleep 0.02; done; cat inbox/command >&5; rm inbox/command";
    let model = model(&format!("set -e; at saved; {obey}; touch $TEST_CUES/obeyed; at one; {obey}; at lost"));
    let mut job = plan(&model).start();
    job.prints("at saved");
    // Colleagues can reach the working directory and write in it, so any of them may have moved a link there.
    shell(&job, "mkdir inbox ../private; chmod 755 ..; chmod 775 .");
    job.snapshot_now();
    job.cue("saved");
    job.cue("one");
    for (command, line) in [(1, "at one"), (2, "at lost")] {
        shell(&job, &format!("echo {command} >next; mv next inbox/command"));
        job.prints(line);
    }
    shell(&job, "rm ../cues/one ../cues/obeyed");
    lose(&mut job);
    job.wait_until("the first command", |job| job.sandbox.path("cues/obeyed").exists());
    shell(&job, "mv inbox moved; ln -s ../private inbox");
    let modified = |job: &Job| job.sandbox.path("private").metadata().unwrap().modified().unwrap();
    let before = modified(&job);
    job.cue("one");
    job.cue("lost");
    job.wait();
    assert_eq!(modified(&job), before);
}

#[test]
fn an_open_input_that_is_edited_in_place_just_after_the_restore_stops_the_run_and_one_that_grows_does_not() {
    for (change, stops) in [("echo 9 >forcing", true), ("touch forcing; echo 2 >>forcing", false)] {
        let model = model("exec 3<forcing; at saved; read a <&3; echo $a >&5; at lost");
        let mut job = run_to_the_loss(&model.input("forcing", "1\n"));
        shell(&job, "rm ../cues/saved");
        lose(&mut job);
        shell(&job, change);
        job.cue("saved");
        match stops {
            true => _ = job.wait().exits_with(65).says("work/forcing, and that file has just been edited"),
            false => assert_eq!(result(job), "1\n"),
        }
    }
}

#[test]
fn a_file_that_the_work_since_the_snapshot_has_read_is_not_settled() {
    let mut job = plan(&model("echo 1 >day1; echo 2 >day2; at saved; cat day1 >&5; at lost")).start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    let settled = job.cutline("files --settled").exits_with(0).stdout;
    assert!(settled.contains("day2") && !settled.contains("day1"), "{settled}");
}

#[test]
fn a_lock_outlasts_the_comparison_of_its_file_with_what_the_lost_work_has_read() {
    let script = "import fcntl, os, time
def at(name):
    print('at', name, flush=True)
    while not os.path.exists(os.environ['TEST_CUES'] + '/' + name): time.sleep(0.02)
held = open('lock', 'r+'); fcntl.lockf(held, fcntl.LOCK_EX)
at('saved')
os.stat('lock'); again = open('lock')
if os.fork() == 0:
    try: os.lockf(held.fileno(), os.F_TEST, 0)
    except OSError: os._exit(0)
    os._exit(1)
open('result', 'w').write('dropped' if os.wait()[1] else 'held')
at('lost')";
    let mut job = run_to_the_loss(&Workload::new(1, "python3").arg("-c").arg(script).input("lock", ""));
    lose(&mut job);
    assert_eq!(result(job), "held");
}

#[test]
fn a_rank_may_be_ahead_of_or_behind_another_that_rotates_the_jobs_own_files_when_the_work_is_redone() {
    let script = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }
        case $PMI_RANK in
        0) at read; cat old >result; touch $TEST_CUES/was_read;;
        1) echo 1 >old; echo 22 >new; at rotate; mv new old; touch $TEST_CUES/rotated;;
        esac; at lost";
    let step = |job: &Job, (cue, done): (&str, &str)| {
        shell(job, &format!("cd ../cues; touch {cue}; until [ -e {done} ]; do sleep 0.02; done"));
    };
    let (read, rotate) = (("read", "was_read"), ("rotate", "rotated"));
    for (lost, redone, found) in
        [(&[rotate, read][..], [read, rotate], "1\n"), (&[read], [rotate, read], "22\n")]
    {
        let mut job = plan(&Workload::new(2, "bash").arg("-c").arg(script)).start();
        ["at read", "at rotate"].iter().for_each(|line| job.prints(line));
        job.snapshot_now();
        lost.iter().for_each(|it| step(&job, *it));
        shell(&job, "cd ../cues; rm -f read was_read rotate rotated");
        lose(&mut job);
        for (cue, done) in redone {
            job.cue(cue);
            job.wait_until(done, |job| job.sandbox.path("cues").join(done).exists());
        }
        assert_eq!(result(job), found);
    }
}

#[test]
fn an_input_that_the_job_has_changed_under_another_of_its_names_does_not_stop_a_resume() {
    let script = "cat input >&5; python3 -c 'import os; os.truncate(\"twin\", 2)'; at saved; at lost";
    let mut job = run_to_the_loss(&model(script).input("input", "1\n2\n").link("input", "twin"));
    job.kill_everything();
    job.run_again();
    assert_eq!(result(job), "1\n2\n");
}

/// Neither file is in the lists of outputs.
#[test]
fn a_rank_may_fall_behind_another_that_rotates_inputs_when_the_work_is_redone() {
    let script = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }
        case $PMI_RANK in
        0) at read; cat old >result; touch $TEST_CUES/was_read;;
        1) at rotate; mv new old; touch $TEST_CUES/rotated;;
        esac; at lost";
    let step = |job: &mut Job, cue: &str, done: &str| {
        job.cue(cue);
        job.wait_until(done, |job| job.sandbox.path("cues").join(done).exists());
    };
    let workload = Workload::new(2, "bash").arg("-c").arg(script).input("old", "1\n").input("new", "22\n");
    let mut job = plan(&workload).start();
    ["at read", "at rotate"].iter().for_each(|line| job.prints(line));
    job.snapshot_now();
    step(&mut job, "read", "was_read");
    shell(&job, "cd ../cues; rm read was_read");
    lose(&mut job);
    step(&mut job, "rotate", "rotated");
    step(&mut job, "read", "was_read");
    assert_eq!(result(job), "22\n");
}

/// B808. The cues that are missing at the loss hold the redone work until the exchange, which comes after those `before`
/// it. A commit comes wherever `commit` stands.
fn exchange_inputs_after_a_rollback(script: &str, before: &[&str], after: &[&str]) {
    let model = model(&format!("at saved; {script}; at lost"));
    let mut job = plan(&model.input("first", "1\n").input("second", "2\n").input("third", "3\n")).start();
    job.prints("at saved");
    job.snapshot_now();
    ["saved", "move", "read"].iter().for_each(|it| job.cue(it));
    job.prints("at lost");
    shell(&job, "cd ../cues; rm saved move read *.done");
    lose(&mut job);
    let exchange = "mv second aside; mv third second; mv aside third";
    for step in before.iter().chain(&[exchange]).chain(after) {
        match *step {
            "commit" => _ = job.snapshot_now(),
            "saved" => {
                job.cue(step);
                job.wait_until(step, |job| job.sandbox.path(format!("cues/{step}.done")).exists());
            }
            script => shell(&job, script),
        }
    }
    ["saved", "move", "read", "lost"].iter().for_each(|it| job.cue(it));
    job.wait().exits_with(65).says("work/current, and somebody has exchanged");
}

const IN_TURN: &str = "mv first current; cat current >&5; touch $TEST_CUES/saved.done; at move
    mv second current; touch $TEST_CUES/move.done; at read; cat current >&5; mv third current; cat current >&5";

#[test]
fn inputs_that_the_job_renames_and_somebody_has_exchanged_since_the_rollback_stop_the_run() {
    exchange_inputs_after_a_rollback(IN_TURN, &[], &[]);
}

#[test]
fn so_they_do_if_commits_come_before_the_exchange_or_between_that_and_the_renaming() {
    exchange_inputs_after_a_rollback(IN_TURN, &["saved", "commit"], &[]);
    exchange_inputs_after_a_rollback(IN_TURN, &[], &["saved", "commit", "commit"]);
}

#[test]
fn and_if_one_is_read_before_the_job_has_renamed_either() {
    let script = "touch $TEST_CUES/saved.done; ln -s second current; cat current >&5; mv third second";
    exchange_inputs_after_a_rollback(script, &[], &[]);
}

/// B911. Each input is still under its own name in its own directory.
#[test]
fn and_if_directories_above_the_inputs_are_exchanged() {
    let script = "for it in second third; do at $it; mv $it/in/input current; cat current >&5; done";
    let make = "for it in second third; do mkdir -p $it/in; echo $it >$it/in/input; done";
    for commits in [false, true] {
        let mut job = plan(&model(&format!("at saved; {script}; at lost"))).start();
        job.prints("at saved");
        shell(&job, make);
        job.snapshot_now();
        ["saved", "second", "third"].iter().for_each(|it| job.cue(it));
        job.prints("at lost");
        shell(&job, "cd ../cues; rm saved second third");
        lose(&mut job);
        commits.then(|| job.snapshot_now());
        shell(&job, "mv second aside; mv third second; mv aside third");
        ["saved", "second", "third", "lost"].iter().for_each(|it| job.cue(it));
        job.wait().exits_with(65).says("work/current, and somebody has exchanged");
    }
}

/// The lost work has not come as far as the exchange, so only the redone work's own records account for it.
#[test]
fn the_job_may_itself_exchange_the_directories_of_inputs_that_a_rank_has_yet_to_read_again() {
    let script = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }
        case $PMI_RANK in
        0) at read; cat old >result; touch $TEST_CUES/read.done;;
        1) at first; mv b/other .; mv a/input old; touch $TEST_CUES/first.done
           at swap; mv a c; mv b a; mv c b; touch $TEST_CUES/swap.done
           at second; mv a/input old; touch $TEST_CUES/second.done;;
        esac; at lost";
    let step = |job: &mut Job, cue: &str| {
        job.cue(cue);
        job.wait_until(cue, |job| job.sandbox.path(format!("cues/{cue}.done")).exists());
    };
    for commits in [false, true] {
        let mut job = plan(&Workload::new(2, "bash").arg("-c").arg(script)).start();
        ["at read", "at first"].iter().for_each(|line| job.prints(line));
        shell(&job, "mkdir a b; touch b/other; echo 1 >a/input; echo 2 >b/input");
        job.snapshot_now();
        ["first", "read"].iter().for_each(|it| step(&mut job, it));
        shell(&job, "cd ../cues; rm first* read*");
        lose(&mut job);
        ["first", "swap"].iter().for_each(|it| step(&mut job, it));
        commits.then(|| job.snapshot_now());
        ["second", "read"].iter().for_each(|it| step(&mut job, it));
        assert_eq!(result(job), "2\n");
    }
}

/// At the second commit each name has another file than the rollback has put there, by the job's own doing.
#[test]
fn a_rank_may_fall_behind_a_rotation_of_inputs_that_goes_on_through_a_commit() {
    let script = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }
        case $PMI_RANK in
        0) at read; cat old >result; touch $TEST_CUES/read.done;;
        1) for n in 1 2; do at rotate$n; mv new old; mv next$n new; touch $TEST_CUES/rotate$n.done; done;;
        esac; at lost";
    let step = |job: &mut Job, cue: &str| {
        job.cue(cue);
        job.wait_until(cue, |job| job.sandbox.path(format!("cues/{cue}.done")).exists());
    };
    let workload = Workload::new(2, "bash").arg("-c").arg(script).input("old", "1\n").input("new", "2\n");
    let mut job = plan(&workload.input("next1", "3\n").input("next2", "4\n")).start();
    ["at read", "at rotate1"].iter().for_each(|line| job.prints(line));
    job.snapshot_now();
    ["read", "rotate1", "rotate2"].iter().for_each(|it| step(&mut job, it));
    shell(&job, "cd ../cues; rm read* rotate*");
    lose(&mut job);
    step(&mut job, "rotate1");
    job.snapshot_now();
    ["rotate2", "read"].iter().for_each(|it| step(&mut job, it));
    assert_eq!(result(job), "3\n");
}

#[test]
fn a_command_that_the_model_has_deleted_after_a_later_cut_than_it_goes_back_to_is_delivered_again() {
    let obey = "until [ -e command ]; do sleep 0.02; done; cat command >&5; rm command";
    let model = model(&format!("set -e; at saved; {obey}; at cut; {obey}; at lost"));
    let plan = plan(&model).options("--keep 2");
    let mut job = plan.clone().start();
    for (command, (place, next)) in [(1, ("saved", "cut")), (2, ("cut", "lost"))] {
        job.prints(&format!("at {place}"));
        job.snapshot_now();
        job.cue(place);
        shell(&job, &format!("echo {command} >next; mv next command"));
        job.prints(&format!("at {next}"));
    }
    job.kill_everything();
    job.run_instead(&plan.options("--from 1"));
    job.next("restore_finished");
    assert_eq!(result(job), "1\n2\n");
}

/// B988. Two deliveries, each behind a commit. The job is restored to the second commit, and then goes back to the first.
fn deliver_twice_and_go_back_in_two_steps(take: &str, is_taken_again: bool) -> Job {
    let obey = format!("if [ -e command ]; then {take}; else echo none >&5; fi");
    let plan = plan(&model(&format!("at saved; {obey}; at cut; {obey}; touch $TEST_CUES/taken; at lost")));
    let plan = plan.options("--keep 2");
    let mut job = plan.clone().start();
    for (command, (place, next)) in [(1, ("saved", "cut")), (2, ("cut", "lost"))] {
        job.prints(&format!("at {place}"));
        job.snapshot_now();
        shell(&job, &format!("echo {command} >next; mv next command"));
        job.cue(place);
        job.prints(&format!("at {next}"));
    }
    shell(&job, "cd ../cues; rm cut taken");
    lose(&mut job);
    if is_taken_again {
        job.cue("cut");
        job.wait_until("the second command is taken again", |job| job.sandbox.path("cues/taken").exists());
    }
    job.kill_everything();
    ["cut", "lost"].iter().for_each(|it| job.cue(it));
    job.run_instead(&plan.options("--from 1"));
    job
}

#[test]
fn a_delivery_that_one_rollback_has_put_back_is_not_skipped_after_another_to_an_older_commit() {
    for is_taken_again in [true, false] {
        let job = deliver_twice_and_go_back_in_two_steps("cat command >&5; rm command", is_taken_again);
        assert_eq!(result(job), "1\n2\n");
    }
    // A look between the read and the removal stops the run, as it does after one rollback.
    let mut job =
        deliver_twice_and_go_back_in_two_steps("cat command >&5; [ -e command ] && rm command", true);
    job.wait().exits_with(65).says("another file was delivered under that name");
}

#[test]
fn a_new_file_that_a_script_hands_back_under_another_name_and_the_model_deletes_is_rolled_back() {
    let ask = "echo 1 >draft; mv draft todo; at asked; until [ -e done ]; do sleep 0.02; done; cat done >&5; rm done";
    let mut job = redoing(&model(&format!("set -e; at saved; {ask}; at lost"))).start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at asked");
    shell(&job, "mv todo done");
    job.cue("asked");
    job.prints("at lost");
    lose(&mut job);
    job.wait_until("the request", |job| {
        job.sandbox.path("work/todo").metadata().is_ok_and(|it| it.len() > 0)
    });
    shell(&job, "mv todo done");
    assert_eq!(result(job), "1\n");
}

#[test]
fn a_farm_that_shares_out_its_tasks_differently_stops_at_an_input_that_is_staged_under_one_name() {
    for (lost_tasks, order) in [(2, "swapped"), (1, "last"), (2, "as_before")] {
        let mut job = plan(&Workload::new(3, program("files/farm")).input("forcing", "1")).start();
        job.prints("at task1");
        job.snapshot_now();
        for task in 1..=lost_tasks {
            job.cue(&format!("task{task}"));
            job.prints(&format!("at task{}", task + 1));
            shell(&job, "printf 2 >next; cmp -s next forcing || mv next forcing");
        }
        job.cue(order);
        job.kill_rank(0);
        ["task2", "task3"].iter().for_each(|name| job.cue(name));
        if order == "as_before" {
            job.wait().exits_with(0);
            assert_eq!(job.sandbox.read("work/result"), "12");
        } else {
            job.wait().exits_with(65).says("work/forcing").says("shared out the work differently");
        }
    }
}

#[test]
fn what_the_lost_work_has_only_seen_to_exist_or_to_be_missing_is_seen_so_again() {
    let look = "[ -s warm ] && echo warm >&5; [ -d old ] && echo old >&5; [ -d new ] && echo new >&5";
    let model = model(&format!("at saved; {look}; at lost; echo later >&5; {look}; true"));
    let mut job = run_to_the_loss(&model.input("warm", "1").input("old/file", ""));
    shell(&job, "rm -r warm old; mkdir new");
    lose(&mut job);
    assert_eq!(result(job), "warm\nold\nlater\nnew\n");
}

#[test]
fn a_name_that_another_rank_has_removed_or_made_first_this_time_is_seen_as_it_is_also_after_commits() {
    let script = "at() { echo at $1; until [ -e $TEST_CUES/$1 ]; do sleep 0.02; done; }
        if [ $PMI_RANK = 1 ]; then at other; rm seen taken; mkdir made; at end; exit; fi
        at saved
        { [ -e seen ] && echo seen; read task <taken && echo taken; [ -d made ] && echo made; } >result
        at lost";
    let farm = Workload::new(2, "bash").arg("-c").arg(script).input("seen", "1\n").input("taken", "1\n");
    let mut job = plan(&farm).start();
    job.wait_until("both ranks", |job| job.stdout().lines().count() == 2);
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    assert_eq!(job.sandbox.read("work/result"), "seen\ntaken\n");
    shell(&job, "rm ../cues/saved");
    lose(&mut job);
    job.cue("other");
    job.prints("at end");
    (0..3).for_each(|_| _ = job.snapshot_now());
    ["saved", "end"].iter().for_each(|name| job.cue(name));
    assert_eq!(result(job), "made\n");
}

#[test]
fn a_flag_away_from_the_working_directory_is_seen_as_it_was_also_beside_one_that_the_rank_polls() {
    let look = "[ -e $OLDPWD/flags/warm ] && echo warm >&5; [ -e $OLDPWD/flags/wet ] && echo wet >&5";
    let signals =
        "for n in 1 2 3 4 5; do [ -e $OLDPWD/signals/stop ]; done; [ -e $OLDPWD/signals/go ] && echo go >&5";
    let model =
        model(&format!("cd ..; cd work; at saved; {look}; {signals}; at lost; echo later >&5; {look}"));
    let mut job = plan(&model).start();
    shell(&job, "mkdir ../flags ../signals; touch ../flags/warm");
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    shell(&job, "mv ../flags/warm ../flags/wet; touch ../signals/go");
    lose(&mut job);
    assert_eq!(result(job), "warm\nlater\nwet\n");
}

/// The model asks a script twice. It is lost after the script has taken the first request, and perhaps `has_answered`.
/// Returns when the script has taken that request again, and the model has read an answer to it.
fn repeat_a_request(has_answered: bool) -> Job {
    let ask = "ask() { echo $1 >draft; mv draft request; [ -e answer ] || echo waits $1
        until [ -e answer ]; do sleep 0.02; done; cat answer >&5; rm answer; }";
    let mut job = redoing(&model(&format!("{ask}; at saved; ask 1; at lost; ask 2"))).start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("waits 1");
    shell(&job, "mv request ../taken");
    if has_answered {
        answer(&job, 1);
        job.prints("at lost");
    }
    lose(&mut job);
    shell(&job, "until mv request ../taken; do sleep 0.02; done");
    (!has_answered).then(|| answer(&job, 1));
    job.cue("lost");
    job.prints("waits 2");
    job
}

fn answer(job: &Job, number: u32) {
    shell(job, &format!("echo {number} >../next; mv ../next answer"));
}

#[test]
fn a_second_answer_to_a_repeated_request_stops_the_run() {
    for has_answered in [true, false] {
        let mut job = repeat_a_request(has_answered);
        answer(&job, 1);
        job.wait().exits_with(65).says("work/answer with the same bytes");
    }
}

/// B861.
#[test]
fn so_does_one_that_was_written_before_the_loss() {
    let ask = "ask() { echo $1 >draft; mv draft request
        until [ -e answer ]; do sleep 0.02; done; cat answer >&5; rm answer; }";
    let mut job = redoing(&model(&format!("{ask}; at saved; ask 1; at lost; at again; ask 2"))).start();
    let take_request = "until mv request ../taken; do sleep 0.02; done";
    shell(&job, "for n in 1 2; do echo ok >../pool.$n; touch -d @$n ../pool.$n; done");
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    shell(&job, &format!("{take_request}; mv ../pool.1 answer"));
    job.prints("at lost");
    lose(&mut job);
    shell(&job, take_request);
    job.cue("lost");
    job.prints("at again");
    shell(&job, "mv ../pool.2 answer");
    job.cue("again");
    job.wait().exits_with(65).says("work/answer with the same bytes");
}

/// B952.
#[test]
fn and_one_with_two_names_behind_a_link_that_the_job_has_not_made() {
    let ask = "ask() { echo $1 >draft; mv draft request
        until [ -e box/answer ]; do sleep 0.02; done; cat box/answer >&5; rm box/answer; }";
    let mut job = redoing(&model(&format!("{ask}; at saved; ask 1; at lost; at again; ask 2"))).start();
    let take_request = "until mv request ../taken; do sleep 0.02; done";
    shell(&job, "ln -s . box; for n in 1 2; do echo ok >../pool.$n; touch -d @$n ../pool.$n; done");
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    shell(&job, &format!("{take_request}; ln ../pool.1 answer"));
    job.prints("at lost");
    lose(&mut job);
    shell(&job, take_request);
    job.cue("lost");
    job.prints("at again");
    shell(&job, "ln ../pool.2 answer");
    job.cue("again");
    job.wait().exits_with(65).says("answer with the same bytes");
}

/// B931.
#[test]
fn an_input_that_the_job_links_into_place_is_no_answer_for_having_been_pinned() {
    let months = "at saved; for n in 1 2 3 4; do [ $n != 2 ] || at lost
        if [ $PMI_RANK = 0 ]; then ln -sfn month$n forcing; cksum <forcing >out$n; : >turn$n; wait_for done$n
        else wait_for turn$n; cksum <forcing >/dev/null; : >done$n; fi; done";
    let tools = "at() { echo at $1 $PMI_RANK; wait_for $TEST_CUES/$1; }; wait_for() { until [ -e $1 ]; do sleep 0.02; done; }";
    let model = Workload::new(2, "bash").arg("-c").arg(&format!("{tools}; {months}"));
    let sandbox = model.sandbox();
    let inputs = "for n in 1 2 3 4; do head -c 1000000 /dev/zero >month$n; touch -d @$n month$n; done";
    sandbox.run(sandbox.command("sh").args(["-c", inputs])).exits_with(0);
    let mut job = redoing(&model).start_in(sandbox);
    ["at saved 0", "at saved 1"].iter().for_each(|line| job.prints(line));
    job.snapshot_now();
    job.cue("saved");
    ["at lost 0", "at lost 1"].iter().for_each(|line| job.prints(line));
    shell(&job, "mv out1 ..");
    lose(&mut job);
    job.cue("lost");
    job.wait().exits_with(0);
}

/// B815.
#[test]
fn so_does_one_that_has_come_before_a_further_loss() {
    for has_committed in [false, true] {
        let ask = "ask() { echo $1 >draft; mv draft request
            until [ -e answer ]; do sleep 0.02; done; cat answer >&5; rm answer; }";
        let mut job = redoing(&model(&format!("{ask}; at saved; ask 1; at lost; at again; ask 2"))).start();
        let take_request = |job: &Job| shell(job, "until mv request ../taken; do sleep 0.02; done");
        job.prints("at saved");
        job.snapshot_now();
        job.cue("saved");
        take_request(&job);
        answer(&job, 1);
        job.prints("at lost");
        lose(&mut job);
        take_request(&job);
        job.cue("lost");
        job.prints("at again");
        has_committed.then(|| job.snapshot_now());
        shell(&job, if has_committed { "echo 1 >answer" } else { "echo 1 >../next" });
        let_the_files_clock_move_on(&job);
        lose(&mut job);
        job.cue("again");
        if !has_committed {
            shell(&job, "until grep -qs 2 request; do sleep 0.02; done; mv ../next answer");
        }
        job.wait().exits_with(65).says("work/answer with the same bytes");
    }
}

fn let_the_files_clock_move_on(job: &Job) {
    shell(job, "touch ../before; until touch ../after; [ ../after -nt ../before ]; do :; done");
}

#[test]
fn a_script_that_answers_a_repeated_request_once_does_not() {
    let job = repeat_a_request(true);
    answer(&job, 2);
    assert_eq!(result(job), "1\n2\n");
}

#[test]
fn a_write_to_a_file_that_the_job_has_made_and_opened_again_is_not_taken_for_an_edit() {
    // The file's time has to move between the open and the write.
    let reopen =
        "echo old >made; exec 3<>made 4<made; sleep 0.05; echo new >&3; read word <&4; echo $word >&5";
    let model = model(&format!("at saved; {reopen}; at lost"));
    let sandbox = model.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = plan(&model).options("--archive ../archive").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    // The logs of the reads are on the disk, and the notes are not.
    shell(&job, "sync . .cutline-*/epoch.1.*/reads.*");
    job.kill_everything();
    disk.lose_power();
    job.run_again();
    assert_eq!(result(job), "new\n");
}

#[test]
fn a_look_that_comes_just_before_a_power_cut_is_redone_as_it_was() {
    for look in ["look", "look; look", "seen=(fla[g])"] {
        // Nothing else is looked for after the snapshot, since only the first look of each kind is sure to be synced.
        let before = "hash sleep; look() { [ -e flag ] && seen=flag; }; at saved";
        let model = model(&format!("{before}; {look}; : >$TEST_CUES/looked; at lost; echo \"$seen\" >&5"));
        let sandbox = model.sandbox();
        let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
        let mut job = plan(&model).options("--archive ../archive").start_in(sandbox);
        job.prints("at saved");
        job.snapshot_now();
        // Nothing shows when a rank has heard that its snapshot is over, but a restored one has none.
        lose(&mut job);
        let agent = job.agent_of(&job.node_of(0));
        job.cue("saved");
        job.wait_until("the look", |job| job.sandbox.path("cues/looked").exists());
        // At once, or it would sync the note itself.
        rustix::process::kill_process(agent, Signal::STOP).unwrap();
        job.kill_everything();
        disk.lose_power();
        shell(&job, "touch flag");
        job.run_again();
        assert_ne!(result(job), "flag\n", "{look}");
    }
}

#[test]
fn a_file_that_comes_to_an_emptied_path_with_its_directory_is_not_taken_for_a_delivery() {
    let rotate = "cat restart/f >&5; rm restart/f; mv restart old; mv next restart";
    let model =
        model(&format!("at saved; {rotate}; at lost")).input("restart/f", "1\n").input("next/f", "2\n");
    let mut job = run_to_the_loss(&model);
    lose(&mut job);
    assert_eq!(result(job), "1\n");
}

#[test]
fn a_steering_file_may_bring_the_same_command_twice_although_an_archiver_has_taken_lost_output() {
    let step = "step() { echo $1 >out.$1; if [ -e command ]; then cat command >&5; rm command; fi; }";
    let steps =
        "at saved; for n in 1 2 3 4; do step $n; done; at lost; for n in 5 6; do at s$n; step $n; done";
    let mut job = run_plan_to_the_loss(&redoing(&model(&format!("{step}; {steps}"))));
    shell(&job, "mv out.* ..");
    lose(&mut job);
    job.cue("lost");
    for step in ["s5", "s6"] {
        job.prints(&format!("at {step}"));
        shell(&job, &format!("echo dump >../next; touch -d @{} ../next; mv ../next command", &step[1..]));
        job.cue(step);
    }
    assert_eq!(result(job), "dump\ndump\n");
}

/// The lost work has removed and moved files of its own, and looked for `forcing` once. Two deliveries with the same bytes follow.
fn deliver_twice_after_a_vain_look(plan: fn(&Workload) -> Plan) -> Job {
    let twins = "echo 1 >a; ln a b; mv b c; mkdir e; mv a e; mv e f; rm f/a; echo 2 >b; ln b twin; mv b c";
    let own = format!("mkdir d; echo 1 >d/a; mv d moved; mkdir d; {twins}; exec 6>open; rm open; echo 1 >&6");
    let steps = "for n in 1 2; do at s$n; cat forcing >&5; rm forcing; done";
    let model = model(&format!("at saved; {own}; [ -e forcing ]; at lost; {steps}"));
    let mut job = run_plan_to_the_loss(&plan(&model));
    lose(&mut job);
    job.cue("lost");
    for step in ["s1", "s2"] {
        job.prints(&format!("at {step}"));
        shell(&job, &format!("echo same >../next; touch -d @{} ../next; mv ../next forcing", &step[1..]));
        job.cue(step);
    }
    job
}

/// B755. The stop for a taken file and the same bytes holds under `redo` too.
#[test]
fn a_file_that_the_lost_work_has_itself_removed_or_moved_does_not_count_as_taken() {
    assert_eq!(result(deliver_twice_after_a_vain_look(redoing)), "same\nsame\n");
}

/// B138. By default too, the job's own removals let it get as far as the second delivery.
#[test]
fn a_second_answer_stops_the_run_although_the_lost_work_had_looked_only_once() {
    let mut job = deliver_twice_after_a_vain_look(plan);
    job.wait()
        .exits_with(65)
        .says("may be a second answer")
        .says("work/forcing")
        .says("--if-taken redo")
        .says("--beside");
    assert_eq!(job.sandbox.read("work/result"), "same\n");
}

#[test]
fn a_file_from_before_the_restore_is_no_answer_to_a_repeated_request() {
    let steps = "for n in 1 2; do mv staged.$n forcing; cat forcing >&5; done";
    for losses in [1, 2] {
        let mut job = run_plan_to_the_loss(&redoing(&model(&format!(
            "at saved; echo 1 >out; [ -e forcing ]; at lost; {steps}"
        ))));
        shell(&job, "for n in 1 2; do echo same >staged.$n; touch -d @$n staged.$n; done; mv out ..");
        let_the_files_clock_move_on(&job);
        (0..losses).for_each(|_| lose(&mut job));
        assert_eq!(result(job), "same\nsame\n");
    }
}

/// Each look that was redone went through all the others in its directory.
#[test]
fn looks_at_many_files_away_from_the_inputs_are_redone_at_a_cost_like_that_of_the_lost_work() {
    let looks = "for n in {1..10000}; do [ -e $top/many/$n ]; done; read -a stat </proc/$$/stat";
    let cost = "echo $((stat[13] + stat[14])) >>../cues/ticks";
    let mut job = run_to_the_loss(&model(&format!("top=${{PWD%/*}}; at saved; {looks}; {cost}; at lost")));
    lose(&mut job);
    let ticks =
        |job: &Job| Vec::from_iter(job.sandbox.read("cues/ticks").lines().flat_map(str::parse::<u64>));
    job.wait_until("the looks", |job| ticks(job).len() == 2);
    // Processor time does not grow with the machine's load, and it was over fifty times as much.
    assert!(ticks(&job)[1] < 200 + 15 * ticks(&job)[0], "{:?}", ticks(&job));
    result(job);
}

/// B989. Likewise if the program has failed, and if the new command first loses a rank. `--resume` alone is no answer yet.
#[test]
fn going_on_after_a_failure_stops_at_what_has_changed_since_until_the_user_chooses() {
    let replace = "echo more >new; mv new small";
    for (how, probe, answer, path, choice, expected) in [
        ("--from 1", "[ -e new ]", "touch new", "new", "--resume", "1\n"),
        ("--retry", "grep -q more small", replace, "small", "--resume", "1\n"),
        ("--retry --resume", "cat old | grep -q more", "echo more >>old", "old", "--exclude old", "0\n"),
    ] {
        let script = format!("at saved; {probe}; echo $? >&5; at cut; [ -e $TEST_CUES/cured ]");
        let plan = plan(&model(&script)).options("--keep 2");
        let mut job = plan.clone().start();
        job.prints("at saved");
        shell(&job, "seq 99999 >old; seq 9 >small");
        job.snapshot_now();
        job.cue("saved");
        job.prints("at cut");
        how.starts_with("--from").then(|| job.snapshot_now());
        shell(&job, answer);
        job.cue("cut");
        job.wait().exits_with(1);
        shell(&job, "cd ../cues; rm saved; touch cured");
        job.run_instead(&plan.clone().options(how));
        job.next("restore_finished");
        lose(&mut job);
        job.cue("saved");
        job.wait().exits_with(65).says(&format!("work/{path}")).says("--resume").says("--exclude");
        job.run_instead(&plan.options(how.trim_end_matches(" --resume")).options(choice));
        assert_eq!(result(job), expected, "{probe} after {how} with {choice}");
    }
}

/// B1393. `--exclude` would take these out of the rollback.
#[test]
fn a_cure_at_a_path_that_the_job_writes_is_accepted_without_excluding_it() {
    for (work, cure, asks) in
        [("echo 1 >>out/log", "mkdir out", false), ("cat old && echo 1 >>old", "touch old", true)]
    {
        let plan = plan(&model(&format!("at saved; {work} || exit 1; echo done >&5")));
        let mut job = plan.clone().start();
        job.prints("at saved");
        job.snapshot_now();
        job.cue("saved");
        job.wait().exits_with(1);
        shell(&job, cure);
        job.run_instead(&plan.options("--retry"));
        if asks {
            job.wait().exits_with(65).says("/lost instead");
            shell(&job, "rm -r .cutline-*/lost");
            job.run_again();
        }
        assert_eq!(result(job), "done\n");
    }
}

/// B989. The work after snapshot 1 runs `probe`, a script answers with `answer`, and a new command goes back with `--from`.
#[test]
fn going_back_stops_at_names_that_have_come_or_gone_since_until_the_user_chooses() {
    for (probe, answer, path, then, now) in [
        ("[ -e in/new ]", "touch in/new", "in/new", 1, 0),
        ("[ -e in/old ]", "rm in/old", "in/old", 0, 1),
        ("[ \"$(echo in/*)\" = in/old ]", "touch in/new", "in/new", 0, 1),
        ("unlink in/new", "touch in/new", "in/new", 1, 0),
    ] {
        let script = format!("at saved; {probe}; echo $? >&5; at cut; at lost");
        for (choice, expected) in [("--resume".into(), then), (format!("--exclude {path}"), now)] {
            let plan = plan(&model(&script)).options("--keep 2");
            let mut job = plan.clone().start();
            job.prints("at saved");
            shell(&job, "mkdir in; touch in/old");
            job.snapshot_now();
            job.cue("saved");
            job.prints("at cut");
            job.snapshot_now();
            shell(&job, answer);
            job.kill_everything();
            ["cut", "lost"].iter().for_each(|it| job.cue(it));
            let plan = plan.options("--from 1");
            job.run_instead(&plan);
            job.wait().exits_with(65).says(path).says("--resume");
            job.run_instead(&plan.options(&choice));
            assert_eq!(result(job), format!("{expected}\n"), "{probe} with {choice}");
        }
    }
}

/// B21.
#[test]
fn a_changed_python_package_stops_redone_work_and_a_path_that_resembles_one_is_replayed() {
    for place in ["venv/lib/python3.12/site-packages", "lib/python_runs"] {
        let name = format!("{place}/physics.py");
        let mut job =
            run_to_the_loss(&model(&format!("at saved; cat {name} >&5; at lost")).input(&name, "280"));
        shell(&job, &format!("printf 560 >new; mv new {name}"));
        job.kill_rank(0);
        if place == "lib/python_runs" {
            job.next("restore_finished");
            assert_eq!(result(job), "280");
        } else {
            job.cue("lost");
            job.wait().exits_with(65).says(&name);
        }
    }
}

/// B1616.
#[test]
fn a_childs_program_may_differ_in_redone_work_only_if_the_job_has_built_it() {
    let build = "cp /usr/bin/true own; date +%N >>own; ./own";
    for is_relinked in [false, true] {
        let model = model(&format!("at saved; {build}; ./tool; at lost"));
        let mut job = plan(&model).start();
        shell(&job, "cp /usr/bin/true /usr/bin/false .; ln -s true tool");
        job.prints("at saved");
        job.snapshot_now();
        job.cue("saved");
        job.prints("at lost");
        is_relinked.then(|| shell(&job, "ln -sf false tool"));
        lose(&mut job);
        job.cue("lost");
        let outcome = job.wait().exits_with(if is_relinked { 65 } else { 0 });
        is_relinked.then(|| outcome.says("work/tool, and that code has been changed"));
    }
}
