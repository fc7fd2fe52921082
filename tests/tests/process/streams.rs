//! Standard input, output and error are as in a plain run, whatever is restored (P12).

use cutline_tests::{
    Cluster, Disk, Job, Sandbox, Signal, Sshd, Workload, grouped_by_rank, patiently, program,
};
use std::fs::{self, File};
use std::time::Duration;

const RANKS: usize = 4;
const NUMBERS: std::ops::Range<u64> = 0..3000;

fn talk() -> Job {
    let workload = Workload::new(RANKS, program("streams/talk"));
    let sandbox = workload.sandbox();
    sandbox.write("stdin", NUMBERS.map(|number| format!("{number}\n")).collect::<String>());
    workload.protected().spares(3).start_in(sandbox)
}

fn output_of(rank: usize) -> String {
    NUMBERS
        .map(|number| format!("rank {rank}: heard {number}, sum {}\n", number * (number + 1) / 2))
        .collect()
}

fn asides_of(rank: usize) -> String {
    NUMBERS.map(|number| format!("rank {rank}: aside {number}\n")).collect()
}

#[track_caller]
fn assert_all_was_said_once(job: &Job) {
    let expected: String = (0..RANKS).map(output_of).collect();
    assert!(grouped_by_rank(&job.stdout()) == grouped_by_rank(&expected), "a line is lost, doubled or torn");
    for rank in 0..RANKS {
        assert!(job.sandbox.read(format!("state/logs/rank-{rank}.out")) == output_of(rank));
        let last_words = if rank == 0 { "the end" } else { "" };
        assert!(job.sandbox.read(format!("state/logs/rank-{rank}.err")) == asides_of(rank) + last_words);
    }
    let stderr = job.stderr();
    assert_eq!(stderr.matches(": aside ").count(), RANKS * NUMBERS.count());
    assert_eq!(stderr.matches("the end").count(), 1);
}

#[test]
fn every_line_is_read_once_and_printed_once_and_whole() {
    let mut job = talk();
    for rank in [0, 3, 0] {
        job.fresh_commit();
        // Let it print past the commit, so that the restore has something to repeat.
        let printed = job.stdout().len();
        job.wait_until("more output", |job| job.stdout().len() > printed);
        job.destroy_node(&job.node_of(rank));
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
    assert_all_was_said_once(&job);
}

#[test]
fn a_suspended_job_goes_on_printing_where_it_stopped() {
    let mut job = talk();
    job.prints("heard 10,");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_again();
    job.next("restore_finished");
    job.finish().exits_with(0);
    assert_all_was_said_once(&job);
}

#[test]
fn output_that_is_not_made_of_lines_comes_out_byte_for_byte() {
    let mut job = Workload::new(2, program("streams/flood")).protected().spares(2).start();
    for _ in 0..2 {
        job.wait_until("an overlong line", |job| job.stdout().len() > 3 << 20);
        job.fresh_commit();
        job.destroy_node(&job.node_of(0));
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

#[test]
fn output_that_cannot_be_printed_is_not_lost_in_silence() {
    let workload = Workload::new(2, program("ring")).args("5");
    let sandbox = workload.sandbox();
    let mut command = sandbox.command("sh");
    command.args(["-c", r#"exec "$0" run "$@" >/dev/full"#]).arg(sandbox.cutline().get_program());
    workload.append_to(&mut command, &sandbox);
    sandbox.run(&mut command).exits_with(0).says("output cannot be printed");
    assert!(sandbox.read("work/.cutline/logs/rank-0.out").contains("step 5:"));
}

#[test]
fn lines_that_a_file_does_not_take_are_kept_and_the_exit_code_is_not_0() {
    let sandbox = cutline_tests::Sandbox::default();
    let mut command = sandbox.command("bash");
    // Every write fails, since the file is open for reading.
    command.args(["-c", r#": >log; exec "$0" run --dir ../state -n 1 echo result 1<log"#]);
    sandbox.run(command.arg(sandbox.cutline().get_program())).exits_with(65).says("state/unprinted.out");
    assert_eq!(sandbox.read("state/unprinted.out"), "result\n");
}

fn last_words(code: i32) -> Workload {
    Workload::new(2, program("streams/last_words")).arg(&code.to_string())
}

/// Makes the job's standard output a pipe, and returns its other end. Nobody must read `stdout` by its name.
fn pipe_the_output(sandbox: &Sandbox) -> File {
    let _ = fs::remove_file(sandbox.path("stdout"));
    sandbox.run(sandbox.command("mkfifo").arg("../stdout")).exits_with(0);
    let _writer = File::options().read(true).write(true).open(sandbox.path("stdout")).unwrap();
    File::open(sandbox.path("stdout")).unwrap()
}

fn count_lines_after_a_pause(sandbox: &Sandbox, pipe: File) -> usize {
    fs::remove_file(sandbox.path("stdout")).unwrap();
    patiently("the result", || sandbox.path("work/result").exists().then_some(()));
    // The fault itself: longer than any node or command waits for another.
    std::thread::sleep(Duration::from_secs(15));
    std::io::read_to_string(pipe).unwrap().lines().count()
}

#[test]
fn a_reader_that_pauses_gets_the_last_lines_of_a_job_that_was_aborted() {
    std::thread::scope(|scope| {
        for (code, is_by_ssh) in [(0, false), (3, false), (0, true)] {
            scope.spawn(move || {
                let (sandbox, plan) = (last_words(code).sandbox(), last_words(code).protected());
                let pipe = pipe_the_output(&sandbox);
                if is_by_ssh {
                    Sshd::start(&sandbox, 3);
                }
                let mut job = if is_by_ssh { plan.by_ssh() } else { plan }.start_in(sandbox);
                assert_eq!(count_lines_after_a_pause(&job.sandbox, pipe), 40_000);
                job.wait().exits_with(code);
            });
        }
    });
}

#[test]
fn a_clusters_coordinator_stays_for_a_reader_that_pauses() {
    let mut cluster = Cluster::new(&last_words(0), 2, 1);
    let pipe = pipe_the_output(&cluster.sandbox);
    (0..3).for_each(|machine| cluster.start(machine));
    assert_eq!(count_lines_after_a_pause(&cluster.sandbox, pipe), 40_000);
    cluster.all_exit_with(0);
}

#[test]
fn a_reader_that_pauses_gets_the_last_lines_of_a_job_that_was_refused() {
    let script = "[ $PMI_RANK = 1 ] || exit 0; seq 40000; : >result; unshare -U true";
    let refused = || Workload::new(2, "sh").arg("-c").arg(script);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let sandbox = refused().sandbox();
            let pipe = pipe_the_output(&sandbox);
            let mut job = refused().protected().interval("off").start_in(sandbox);
            assert_eq!(count_lines_after_a_pause(&job.sandbox, pipe), 40_000);
            job.wait().exits_with(2);
        });
        let mut cluster = Cluster::new(&refused(), 2, 1).options("--interval off");
        let pipe = pipe_the_output(&cluster.sandbox);
        (0..3).for_each(|machine| cluster.start(machine));
        assert_eq!(count_lines_after_a_pause(&cluster.sandbox, pipe), 40_000);
        cluster.all_exit_with(2);
    });
}

#[test]
fn a_signal_ends_the_wait_for_the_reader_and_the_exit_code_is_not_0() {
    let sandbox = last_words(0).sandbox();
    let _pipe = pipe_the_output(&sandbox);
    let mut job = last_words(0).protected().start_in(sandbox);
    fs::remove_file(job.sandbox.path("stdout")).unwrap();
    job.wait_until("the abort", |job| job.stderr().contains("ended the job"));
    job.signal_command(Signal::TERM);
    job.wait().exits_with(65).says("last lines");
}

#[test]
fn the_files_of_a_job_that_was_aborted_with_0_outlive_a_power_cut() {
    let sandbox = last_words(0).sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = last_words(0).protected().start_in(sandbox);
    job.wait().exits_with(0);
    disk.lose_power();
    assert_eq!(job.sandbox.read("work/result"), "42\n");
    drop(disk);
}

#[test]
fn lines_that_a_file_has_not_taken_are_remembered_through_a_suspension_until_all_are_printed_again() {
    for (archive, redirection, code) in
        [("", ">>log", 65), ("--archive ../archive", ">>log", 65), ("", ">log", 0)]
    {
        let sandbox = cutline_tests::Sandbox::default();
        sandbox.write("work/log", "");
        let command = |redirection: &str| {
            let model = "echo result; until [ -e ../go ]; do sleep 0.05; done";
            let options = format!("--dir ../state --interval off --exclude ../go {archive}");
            let mut command = sandbox.command("bash");
            command.arg("-c").arg(format!(r#"exec "$0" run {options} -n 1 bash -c '{model}' {redirection}"#));
            command.arg(sandbox.cutline().get_program());
            command
        };
        // Every write fails, since the file is open for reading.
        let mut first = sandbox.spawn(&mut command("1<log"));
        cutline_tests::patiently("the line", || sandbox.path("state/unprinted.out").exists().then_some(()));
        sandbox.run(sandbox.cutline().args(["suspend", "--dir", "../state"])).exits_with(0);
        assert_eq!(first.wait().unwrap().code(), Some(75));
        if !archive.is_empty() {
            std::fs::remove_dir_all(sandbox.path("state")).unwrap();
        }
        sandbox.write("work/log", "later lines, so that the size does not show the loss\n");
        sandbox.write("go", "");
        sandbox.run(&mut command(redirection)).exits_with(code);
        assert_eq!(sandbox.read("work/log").contains("result"), code == 0);
        // The next job's output is whole.
        sandbox.run(&mut command(">>log")).exits_with(0);
    }
}
