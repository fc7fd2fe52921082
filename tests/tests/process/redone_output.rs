//! No line of the surviving run is dropped, whatever the lost work had printed (P12).

use cutline_tests::{
    Cluster, Disk, Injection, Job, Plan, Sandbox, Sshd, Workload, as_root, patiently, program,
};
use std::collections::BTreeSet;
use std::process::Child;

const STEPS: usize = 3000;
const NOTICE: &str = "may repeat";

fn moody() -> Workload {
    Workload::new(2, program("streams/moody"))
}

fn without_snapshots(workload: &Workload) -> Plan {
    workload.protected().interval("off")
}

fn prints_more_lines(job: &mut Job, lines: usize) {
    let before = job.stdout().lines().count();
    job.wait_until("more lines", |job| job.stdout().lines().count() >= before + lines);
}

/// Commits, and then lets the work that will be lost print warnings, which the redone work does not print.
fn warns_after_a_commit(job: &mut Job) {
    job.prints("result 3\n");
    job.snapshot_now();
    prints_more_lines(job, 10);
    job.cue("warn");
    job.wait_until("warnings", |job| job.stdout().matches("slow step").count() >= 10);
    std::fs::remove_file(job.sandbox.path("cues/warn")).unwrap();
}

#[track_caller]
fn assert_has_every(word: &str, output: &str) {
    let printed = BTreeSet::from_iter(output.lines());
    let missing = Vec::from_iter((0..STEPS).filter(|step| !printed.contains(&*format!("{word} {step}"))));
    assert!(missing.is_empty(), "these steps' {word} lines were never printed: {missing:?}");
}

#[track_caller]
fn assert_is_the_surviving_run(job: &Job) {
    let (stdout, stderr) = (job.stdout(), job.stderr());
    assert!(stdout == job.sandbox.read("state/logs/rank-0.out"), "the output is not the surviving run's");
    let ranks_errors = stderr.lines().filter(|line| !line.starts_with("cutline: "));
    assert!(ranks_errors.eq(job.sandbox.read("state/logs/rank-0.err").lines()));
    assert_has_every("result", &stdout);
    let seeds = Vec::from_iter(stdout.lines().filter_map(|line| line.strip_prefix("seed ")));
    assert!(seeds.len() == 1 && stdout.ends_with(&format!("used seed {}", seeds[0])), "seeds {seeds:?}");
}

#[test]
fn warnings_that_only_the_lost_work_printed_swallow_no_result() {
    let mut job = without_snapshots(&moody()).start();
    warns_after_a_commit(&mut job);
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.wait_until("the notice", |job| job.stderr().contains(NOTICE));
    let outcome = job.finish().exits_with(0).says("prints something else");
    assert_has_every("result", &outcome.stdout);
    assert_has_every("aside", &outcome.stderr);
    assert_eq!(outcome.stderr.matches(NOTICE).count(), 1);

    let (same, _) = outcome.stdout.split_once("slow step").unwrap();
    let last_same = same.lines().last().unwrap();
    assert_eq!(outcome.stdout.lines().filter(|line| *line == last_same).count(), 1);
}

#[test]
fn a_new_command_compares_with_what_the_killed_one_had_printed() {
    let mut job = without_snapshots(&moody()).start();
    warns_after_a_commit(&mut job);
    job.kill_everything();
    job.run_again();
    let outcome = job.finish().exits_with(0).says(NOTICE);
    assert_has_every("result", &outcome.stdout);
    assert_has_every("aside", &outcome.stderr);
}

#[test]
fn the_seed_that_was_printed_last_is_the_one_that_was_used() {
    let mut job = without_snapshots(&moody()).start();
    job.prints("result 3\n");
    job.snapshot_now();
    job.cue("seed");
    job.prints("seed ");
    job.kill_rank(1);
    job.next("restore_finished");
    let stdout = job.finish().exits_with(0).says(NOTICE).stdout;
    let seed = stdout.lines().filter_map(|line| line.strip_prefix("seed ")).next_back().unwrap();
    assert!(stdout.ends_with(&format!("used seed {seed}")));
}

#[test]
fn redone_work_that_prints_nothing_says_how_much_is_left() {
    let mut job = without_snapshots(&Workload::new(2, program("streams/parent"))).start();
    job.prints("step 3\n");
    job.snapshot_now();
    prints_more_lines(&mut job, 200);
    job.kill_rank(1);
    job.wait_until("a notice", |job| job.stderr().contains("lines left"));
    job.ends_as_a_plain_run();
    assert!(!job.stderr().contains(NOTICE));
}

#[test]
fn committed_output_is_exactly_the_surviving_runs() {
    let mut job = without_snapshots(&moody()).options("--output committed").start();
    let has_logged = |job: &Job, text: &str| job.sandbox.read("state/logs/rank-0.out").contains(text);
    job.wait_until("a result", |job| has_logged(job, "result 3\n"));
    assert_eq!(job.stdout(), "");
    job.snapshot_now();
    job.prints("result 3\n");

    ["warn", "seed"].iter().for_each(|cue| job.cue(cue));
    job.wait_until("a seed", |job| has_logged(job, "seed "));
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_again();
    job.next("restore_finished");
    job.finish().exits_with(0);
    assert_is_the_surviving_run(&job);
}

#[test]
fn committed_output_is_printed_to_its_end_when_the_program_fails() {
    let mut job = without_snapshots(&moody().arg("3")).options("--output committed").start();
    job.finish().exits_with(3);
    assert_is_the_surviving_run(&job);
}

#[test]
fn a_slow_reader_gets_all_the_committed_output_of_a_program_that_failed() {
    let workload = Workload::new(1, "sh").arg("-c").arg("seq 2000000; exit 3");
    let sandbox = workload.sandbox();
    // About 15 MB at 2 MB a second: longer than any lease, and than a coordinator waits for the others.
    let reader = "while dd bs=200k count=1 iflag=fullblock status=none | tee -a ../read | grep -c . >/dev/null; \
                  do sleep 0.1; done";
    let mut command = sandbox.command("sh");
    command.args(["-c", &format!(r#""$0" run --output committed "$@" | {reader}"#)]);
    workload.append_to(command.arg(sandbox.cutline().get_program()), &sandbox);
    sandbox.run(&mut command).says("exit code 3");
    assert_eq!(sandbox.read("read").lines().count(), 2_000_000);
}

#[test]
fn committed_output_of_a_rank_that_has_exited_waits_for_the_others() {
    let early = Workload::new(1, "sh").arg("-c").arg("echo seed $$");
    let late = early.and(1, "python3").arg("-c").arg(
        "import os, time\nwhile not os.path.exists(os.environ['TEST_CUES'] + '/hurry'): time.sleep(0.02)",
    );
    let mut job = without_snapshots(&late).options("--output committed").start();
    job.ranks_start(2);
    job.wait_until("the seed", |job| job.sandbox.read("state/logs/rank-0.out").ends_with('\n'));
    job.kill_rank(1);
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, job.sandbox.read("state/logs/rank-0.out"));
}

#[test]
fn a_coordinator_that_is_replaced_and_returns_drops_no_line() {
    let mut cluster = Cluster::new(&moody(), 2, 2).options("--interval off");
    (0..4).for_each(|machine| cluster.start(machine));
    let printed = |cluster: &Cluster, text: &str| cluster.sandbox.read("stdout").matches(text).count();
    cluster.wait_until("a result", |cluster| printed(cluster, "result 3\n") > 0);
    cluster.etcd_members(3);
    let first = cluster.coordinator();
    cluster.cutline(first, "snapshot").exits_with(0);
    cluster.sandbox.write("cues/warn", "");
    cluster.wait_until("warnings", |cluster| printed(cluster, "slow step") >= 10);
    cluster.freeze(first);
    std::fs::remove_file(cluster.sandbox.path("cues/warn")).unwrap();
    cluster.next("coordinator_elected");
    let results = printed(&cluster, "result ");
    cluster.wait_until("more results", |cluster| printed(cluster, "result ") > results + 50);
    cluster.thaw(first);
    cluster.next("node_up");
    cluster.hurry();
    cluster.all_exit_with(0);

    assert_has_every("result", &cluster.sandbox.read("stdout"));
}

#[test]
fn a_new_coordinator_gives_one_notice_for_all_machines_and_the_old_one_prints_nothing_without_one() {
    let script = "import os, time\nwhile not os.path.exists(os.environ['TEST_CUES'] + '/hurry'):\n \
                  os.write(2, b'tick\\n'); time.sleep(0.02)";
    let workload = Workload::new(3, "python3").arg("-c").arg(script);
    let mut cluster = Cluster::new(&workload, 3, 1).options("--interval off");
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.next("rank_started");
    cluster.etcd_members(3);
    let first = cluster.coordinator();
    let ticks = |cluster: &Cluster, machine| cluster.stderr(machine).matches("tick").count();
    cluster.wait_until("output", |cluster| ticks(cluster, first) > 100);
    cluster.freeze(first);
    cluster.next("coordinator_elected");
    let second = cluster.coordinator();
    cluster.wait_until("output from the successor", |cluster| ticks(cluster, second) > 100);
    let before = ticks(&cluster, first);
    cluster.thaw(first);
    cluster.next("node_up");
    cluster.hurry();
    cluster.all_exit_with(0);

    assert!(ticks(&cluster, first) == before || cluster.stderr(first).contains(NOTICE));
    let notices = cluster.stderr(second).matches(NOTICE).count();
    assert!((1..=1 + cluster.all("restore_started").len()).contains(&notices), "{notices} notices");
}

#[test]
fn committed_output_is_not_printed_again_by_the_next_coordinator() {
    let mut cluster = Cluster::new(&moody(), 2, 2).options("--interval off --output committed");
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.next("rank_started");
    cluster.etcd_members(3);
    let (first, host) = (cluster.coordinator(), cluster.machine_of(0));
    let log = cluster.disk(host).join("logs/rank-0.out");
    cluster.wait_until("a result", |cluster| cluster.sandbox.read(&log).contains("result 3\n"));
    cluster.cutline(first, "snapshot").exits_with(0);
    cluster.wait_until("committed lines", |cluster| cluster.sandbox.read("stdout").contains("result 3\n"));
    // Time for every machine to hear that they have been printed.
    let logged = cluster.sandbox.read(&log).lines().count();
    cluster.sandbox.write("cues/seed", "");
    cluster.wait_until("more work", |cluster| cluster.sandbox.read(&log).lines().count() > logged + 150);
    cluster.destroy(first);
    cluster.next("coordinator_elected");
    cluster.hurry();
    cluster.all_exit_with(0);
    let log = cluster.disk(cluster.machine_of(0)).join("logs/rank-0.out");
    assert!(cluster.sandbox.read("stdout") == cluster.sandbox.read(log));
}

/// As the shell's `>` does before the same command.
fn empty_the_output(job: &Job) {
    ["stdout", "stderr"].iter().for_each(|name| job.sandbox.write(name, ""));
}

fn suspended_after_some_output(mut job: Job) -> Job {
    job.prints("result 3\n");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job
}

#[test]
fn a_resume_into_an_emptied_file_prints_the_earlier_lines_again() {
    for mode in ["live", "committed"] {
        let mut job =
            suspended_after_some_output(moody().protected().options(&format!("--output {mode}")).start());
        empty_the_output(&job);
        job.run_again();
        job.finish().exits_with(0).says("printed again");
        assert_is_the_surviving_run(&job);
    }
}

#[test]
fn a_resume_by_ssh_into_an_emptied_file_prints_the_earlier_lines_again() {
    let sandbox = moody().sandbox();
    Sshd::start(&sandbox, 3);
    let mut job = suspended_after_some_output(moody().protected().by_ssh().start_in(sandbox));
    empty_the_output(&job);
    job.run_again();
    assert_has_every("result", &job.finish().exits_with(0).stdout);
}

#[test]
fn a_resume_into_a_file_with_only_a_heading_prints_the_earlier_lines_again() {
    let mut job = suspended_after_some_output(without_snapshots(&moody()).start());
    job.sandbox.write("stdout", "heading\n");
    job.run_again();
    let stdout = job.finish().exits_with(0).stdout;
    assert!(stdout == format!("heading\n{}", job.sandbox.read("state/logs/rank-0.out")));
}

#[test]
fn and_so_does_one_whose_script_prints_a_heading_that_is_longer_than_they_are() {
    let (sandbox, heading) = (Sandbox::default(), "heading\n".repeat(10));
    sandbox.make_folder("logs");
    let start_log = || sandbox.write("logs/run.log", &heading);
    start_log();
    assert_eq!(log_of_two_commands(&sandbox, ">>../logs/run.log", start_log), heading + "one\ntwo\n");
}

/// Runs `cutline run` with the shell's `redirection`. The model prints a line, waits for the cue, and prints another.
fn start_with(sandbox: &Sandbox, redirection: &str) -> Child {
    sandbox.write("model.sh", "echo one; until [ -e ../cues/hurry ]; do sleep 0.05; done; echo two");
    let script =
        format!("\"$0\" run --once --dir ../state --interval off -n 1 bash ../model.sh {redirection}");
    let mut shell = sandbox.command("bash");
    sandbox.spawn(shell.args(["-o", "pipefail", "-c", &script]).arg(sandbox.cutline().get_program()))
}

fn exit_code(mut command: Child) -> Option<i32> {
    patiently("the command to end", || command.try_wait().unwrap()).code()
}

/// Suspends the job after its first line, and resumes it. Returns the log.
fn log_of_two_commands(sandbox: &Sandbox, redirection: &str, between: impl FnOnce()) -> String {
    let first = start_with(sandbox, redirection);
    patiently("the first line", || sandbox.read("logs/run.log").contains("one").then_some(()));
    sandbox.run(sandbox.cutline().args(["suspend", "--dir", "../state"])).exits_with(0);
    assert_eq!(exit_code(first), Some(75));
    between();
    sandbox.write("cues/hurry", "");
    assert_eq!(exit_code(start_with(sandbox, redirection)), Some(0));
    sandbox.read("logs/run.log")
}

#[test]
fn a_log_behind_a_pipe_gets_each_line_once_whether_it_is_emptied_or_not() {
    for reader in ["tee ../logs/run.log", "tee -a ../logs/run.log", "cat | cat >../logs/run.log"] {
        let sandbox = Sandbox::default();
        sandbox.make_folder("logs");
        assert_eq!(log_of_two_commands(&sandbox, &format!("| {reader}"), || ()), "one\ntwo\n", "{reader}");
    }
}

/// A script that resumes the job itself has its log emptied once, before the first command.
fn log_of_a_script(inner: &str, outer: &str) -> String {
    let sandbox = Sandbox::default();
    let model = "echo one; seq 100; until [ -e ../cues/hurry ]; do sleep 0.05; done; echo two";
    sandbox.write("model.sh", model);
    let run = format!("\"$0\" run --dir ../state --interval off -n 1 bash ../model.sh {inner}");
    let script = format!("({run}; [ $? = 75 ] && touch ../cues/hurry && {run}; exit) {outer}");
    let mut shell = sandbox.command("bash");
    let shell =
        sandbox.spawn(shell.args(["-o", "pipefail", "-c", &script]).arg(sandbox.cutline().get_program()));
    patiently("the first line", || sandbox.read("run.log").contains("one").then_some(()));
    sandbox.run(sandbox.cutline().args(["suspend", "--dir", "../state"])).exits_with(0);
    assert_eq!(exit_code(shell), Some(0));
    sandbox.read("run.log").split_inclusive('\n').filter(|line| line.contains('o')).collect()
}

#[test]
fn a_tee_that_outlasts_a_command_gets_each_line_once() {
    assert_eq!(log_of_a_script("", "| tee ../run.log"), "one\ntwo\n");
}

#[test]
fn so_does_a_log_that_is_small_because_of_a_filter() {
    assert_eq!(log_of_a_script("", "| grep --line-buffered o >../run.log"), "one\ntwo\n");
}

#[test]
fn and_so_does_a_scripts_log_behind_a_filter_of_each_command() {
    assert_eq!(log_of_a_script("| grep --line-buffered o", ">../run.log"), "one\ntwo\n");
}

#[test]
fn a_power_cut_takes_no_line_from_behind_tee() {
    let sandbox = Sandbox::default();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("logs")) else { return };
    assert_eq!(log_of_two_commands(&sandbox, "| tee -a ../logs/run.log", || disk.lose_power()), "one\ntwo\n");
}

#[test]
fn a_command_that_empties_the_log_of_a_finished_job_fills_it_again() {
    let sandbox = Sandbox::default();
    sandbox.write("cues/hurry", "");
    for redirection in [">../run.log", ">../run.log", ">>../run.log", ">../other.log"] {
        assert_eq!(exit_code(start_with(&sandbox, redirection)), Some(0));
        assert_eq!(sandbox.read("run.log") + &sandbox.read("other.log"), "one\ntwo\n", "{redirection}");
    }
}

#[test]
fn a_power_cut_takes_no_line_that_counts_as_printed() {
    let sandbox = moody().sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("logs")) else { return };
    // More than the job prints before the cut, so that the file's size does not give the loss away.
    let heading = "heading\n".repeat(10_000);
    sandbox.write("logs/stdout", &heading);
    rustix::fs::syncfs(std::fs::File::open(sandbox.path("logs")).unwrap()).unwrap();
    std::os::unix::fs::symlink("logs/stdout", sandbox.path("stdout")).unwrap();
    let mut job =
        suspended_after_some_output(moody().protected().options("--output committed").start_in(sandbox));
    disk.lose_power();
    job.run_again();
    job.finish().exits_with(0);
    disk.lose_power();
    let stdout = job.stdout();
    assert_eq!(stdout.strip_prefix(&heading), Some(&*job.sandbox.read("state/logs/rank-0.out")));
    drop(disk);
}

#[test]
fn lines_whose_sync_fails_are_kept_and_the_exit_code_is_not_0() {
    if !as_root() {
        return;
    }
    let mut job = without_snapshots(&moody()).start();
    job.prints("result 3\n");
    Injection::start(&[job.command_pid()], "fdatasync:error=EIO", &[job.sandbox.path("stdout")])
        .end_after_first();
    job.finish().exits_with(65).says("unprinted.out");
    assert!(job.sandbox.read("state/unprinted.out").contains("result "));
}

#[test]
fn a_restore_soon_after_the_earlier_lines_were_printed_again_repeats_none() {
    let mut job = suspended_after_some_output(moody().protected().options("--output committed").start());
    empty_the_output(&job);
    job.run_instead(&without_snapshots(&moody()).options("--output committed"));
    job.next("restore_finished");
    job.prints("result 3\n");
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
    assert_is_the_surviving_run(&job);
}

#[test]
fn a_cluster_whose_machines_have_new_files_prints_the_earlier_lines_again_once() {
    let cluster = Cluster::new(&moody(), 2, 2).options("--interval off --output committed");
    let mut cluster = cluster.after_shell("exec >../cues/out.$$");
    let printed = |cluster: &Cluster, script| {
        cluster.sandbox.run(cluster.sandbox.command("sh").args(["-c", script])).stdout
    };
    // The job's last line has no newline, and `cat` would join it to the first line of the next machine's file.
    let gathered = |cluster: &Cluster| printed(cluster, "awk 1 ../cues/out.*");
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.next("rank_started");
    let log = cluster.disk(cluster.machine_of(0)).join("logs/rank-0.out");
    cluster.wait_until("a result", |cluster| cluster.sandbox.read(&log).contains("result 3\n"));
    cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0);
    cluster.wait_until("committed lines", |cluster| gathered(cluster).contains("result 3\n"));
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.all_exit_with(75);

    printed(&cluster, "rm ../cues/out.*");
    cluster.skip_to_now();
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.next("restore_finished");
    cluster.wait_until("the earlier lines", |cluster| gathered(cluster).contains("result 3\n"));
    // The next coordinator's file is empty too.
    cluster.etcd_members(3);
    cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0);
    cluster.destroy(cluster.coordinator());
    cluster.next("coordinator_elected");
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_has_every("result", &gathered(&cluster));
    assert_eq!(gathered(&cluster).lines().filter(|line| *line == "result 0").count(), 1);
}

#[test]
fn a_pipeline_within_a_task_gets_every_line_although_its_srun_has_gone() {
    let script = "until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; [ $PMI_RANK = 1 ] || echo last";
    let prelude =
        "export SLURM_STEP_NODELIST=a SLURM_SRUN_COMM_HOST=127.0.0.1 SLURM_SRUN_COMM_PORT=1; exec > >(cat)";
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(script), 2, 1);
    let mut cluster = cluster.options("--interval off").after_shell(prelude);
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() >= 2);
    cluster.etcd_members(3);
    cluster.cutline(0, "snapshot").exits_with(0);
    cluster.kill(cluster.worker());
    cluster.wait_until("the restore", |cluster| !cluster.all("restore_finished").is_empty());
    cluster.hurry();
    cluster.all_exit_with(0);
    cluster.wait_until("the last line", |cluster| cluster.sandbox.read("stdout").contains("last"));
}
