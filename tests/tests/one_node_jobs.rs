//! In an allocation of one node, every command has the same `--dir` by default.

use cutline_tests::{Sandbox, patiently};
use std::process::Command;

fn command(sandbox: &Sandbox, task: &str, line: &str) -> Command {
    sandbox.write("nodes", "localhost\n");
    let mut command = sandbox.cutline();
    command.env("PBS_NODEFILE", sandbox.path("nodes")).env("PBS_ARRAY_INDEX", task);
    command.args(["run", "--events", "../events"]).args(line.split(' '));
    command
}

#[test]
fn no_other_command_starts_among_the_files_of_a_suspended_job_until_fresh_has_discarded_that() {
    for task in ["", "3"] {
        let sandbox = Sandbox::default();
        let mut model = sandbox.spawn(&mut command(&sandbox, task, "sleep 1000"));
        patiently("the model", || sandbox.read("events").contains("rank_started").then_some(()));
        sandbox.run(sandbox.cutline().arg("suspend")).exits_with(0);
        assert_eq!(model.wait().unwrap().code(), Some(75));

        sandbox.run(&mut command(&sandbox, "", "sleep 0")).exits_with(2).says("holds the job");
        sandbox.run(&mut command(&sandbox, "", "--fresh sleep 0")).exits_with(0);
        sandbox.run(sandbox.cutline().args(["status", "--exit-code"])).exits_with(0);
    }
}

#[test]
fn once_knows_outside_the_allocation_that_the_job_has_run() {
    let sandbox = Sandbox::default();
    let once = || command(&sandbox, "", "--once -n 1 echo ran");
    assert_eq!(sandbox.run(&mut once()).exits_with(0).stdout, "ran\n");
    assert_eq!(sandbox.run(once().env_remove("PBS_NODEFILE")).exits_with(0).stdout, "");
}
