//! cutline keeps the whole log, and standard output is a view of it (B32, B33, B34, B450, B452).

use cutline_tests::{Sandbox, Workload, patiently, program};
use std::path::Path;
use std::process::Stdio;

/// Rank 0's standard output, from the directory that follows these words in a message.
#[track_caller]
fn log_named_after(words: &str, stderr: &str) -> String {
    let directory = stderr.split_once(words).expect(stderr).1.split_whitespace().next().unwrap();
    std::fs::read_to_string(Path::new(directory).join("rank-0.out")).expect(stderr)
}

/// A Slurm step of one node, which removes its `--dir` after exit code 0. Returns its standard error.
fn run_step_without_a_reader(sandbox: &Sandbox) -> String {
    let mut command = sandbox.cutline();
    command.args("run --allow-memory-store --archive ../archive --interval off -n 1 echo result".split(' '));
    command.envs(["SLURM_STEP_NODELIST", "SLURMD_NODENAME"].map(|name| (name, "localhost")));
    command.envs(["SLURM_STEP_ID", "SLURM_LOCALID"].map(|name| (name, "0")));
    command.stdout(std::io::pipe().unwrap().1).stderr(Stdio::piped());
    let output = sandbox.spawn(&mut command).wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_slurm_step_whose_reader_has_died_names_its_log_in_the_archive() {
    let sandbox = Workload::new(1, "echo").sandbox();
    assert_eq!(log_named_after("is kept in ", &run_step_without_a_reader(&sandbox)), "result\n");
}

#[test]
fn the_steps_own_log_stays_if_the_archive_does_not_take_it() {
    let sandbox = Workload::new(1, "echo").sandbox();
    sandbox.make_folder("archive");
    sandbox.write("archive/logs", "");
    assert_eq!(log_named_after("so they stay in ", &run_step_without_a_reader(&sandbox)), "result\n");
}

#[test]
fn a_resume_names_a_log_that_has_each_line_once() {
    for options in ["", "--archive ../archive"] {
        let plan = Workload::new(2, program("waits")).arg("none").protected();
        let mut job = plan.interval("off").options(options).start();
        job.prints("working");
        job.cutline("suspend").exits_with(0);
        job.wait().exits_with(75);
        job.run_again();
        job.finish().exits_with(0);
        assert_eq!(log_named_after("is kept in ", &job.stderr()), "working\ndone\n");
    }
}

#[test]
fn a_job_whose_lines_are_nowhere_does_not_end_with_0() {
    for has_reader in [false, true] {
        let sandbox = Workload::new(1, "sh").sandbox();
        let mut command = sandbox.cutline();
        command.args("run --dir ../state --interval off -n 1 sh -c".split(' '));
        command.arg(": >begun; until [ -e go ]; do sleep 0.05; done; echo result");
        command.stdout(if has_reader { Stdio::piped() } else { std::io::pipe().unwrap().1.into() });
        let child = sandbox.spawn(command.stderr(Stdio::piped()));
        patiently("the start", || sandbox.path("work/begun").exists().then_some(()));
        // Keeping the logs fails at this name.
        sandbox.make_folder("state/logs/only-copy-0");
        sandbox.write("work/go", "");
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(if has_reader { 0 } else { 65 }), "{stderr}");
        assert!(
            stderr.contains("may be incomplete") && stderr.contains("make room") != has_reader,
            "{stderr}"
        );
    }
}
