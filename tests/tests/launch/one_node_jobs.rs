//! In an allocation of one node, every command has the same `--dir` by default.

use cutline_tests::{Sandbox, patiently, repository};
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

#[test]
fn the_payu_recipe_starts_a_swept_run_anew_after_a_requeue_and_after_a_refusal() {
    let sandbox = Sandbox::default();
    sandbox.make_folder("work/work");
    sandbox.write("recipe", std::fs::read(repository().join("examples/payu/payu-mpirun")).unwrap());
    let recipe = |options: &str| {
        let mut command = sandbox.command("sh");
        let cutline = std::path::PathBuf::from(sandbox.cutline().get_program());
        command.env("PATH", format!("{}:/usr/bin", cutline.parent().unwrap().display()));
        command.arg("../recipe").args(options.split(' ')).args([
            "-n",
            "1",
            "sh",
            "-c",
            "exec sleep ${NAP:-0}",
        ]);
        command
    };
    let mut first = sandbox.spawn(recipe("--events ../events").env("NAP", "1000"));
    patiently("the model", || sandbox.read("events").contains("rank_started").then_some(()));
    sandbox.run(sandbox.cutline().arg("suspend")).exits_with(0);
    assert_eq!(first.wait().unwrap().code(), Some(75));
    // As if the recipe had been killed before it could keep the output.
    let kept = sandbox.path("work/work.cutline/work");
    std::fs::remove_dir_all(&kept).unwrap();

    sandbox.run(&mut recipe("--interval wrong")).exits_with(2);
    assert!(!kept.exists());
    let copy = "work/work.cutline/archive/kept-files/1/copy";
    sandbox.write(copy, "theirs");
    sandbox.run(recipe("--interval off").env("SLURM_RESTART_COUNT", "1")).exits_with(0);
    assert!(sandbox.read(copy) == "theirs" && !sandbox.path("work/work.cutline/setup").exists());
}

#[test]
fn a_command_returns_69_if_a_disk_error_keeps_all_its_nodes_from_starting() {
    let sandbox = Sandbox::default();
    let dir = sandbox.path("state");
    let line = ["run", "--dir", dir.to_str().unwrap(), "--local-nodes=2", "--spares=0", "-n", "1", "true"];
    let mut strace = sandbox.command("strace");
    strace
        .args(["-f", "-o/dev/null", "-etrace=mkdirat", "-einject=mkdirat:error=EIO", "-P"])
        .arg(dir.join("nodes"));
    sandbox
        .run(strace.arg(sandbox.cutline().get_program()).args(line))
        .exits_with(69)
        .says("cannot start n0");
    sandbox.run(sandbox.cutline().args(line)).exits_with(0);
}
