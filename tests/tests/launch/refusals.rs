//! Bad input gets one clear message that names the cure, and harms nothing that was saved.

use cutline_tests::*;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

fn ring() -> Workload {
    Workload::new(4, program("ring"))
}

#[track_caller]
fn is_refused(mut job: Job, words: &[&str]) {
    let outcome = words.iter().fold(job.finish().exits_with(2), |outcome, words| outcome.says(words));
    assert_eq!(outcome.stderr.matches(words[0]).count(), 1, "said more than once:\n{}", outcome.stderr);
    assert_eq!(outcome.stdout, "");
    assert_eq!(job.all("job_finished"), []);
    job.has_left_nothing();
}

fn compiled(source: &str, flags: &[&str]) -> Job {
    let workload = Workload::new(2, "./program").input("program.c", source);
    let sandbox = workload.sandbox();
    sandbox.run(sandbox.command("cc").args(["program.c", "-o", "program"]).args(flags)).exits_with(0);
    workload.protected().start_in(sandbox)
}

#[test]
fn a_missing_program() {
    is_refused(ring().and(1, "./nowhere").protected().start(), &["no such program", "./nowhere"]);
}

#[test]
fn a_statically_linked_program() {
    is_refused(compiled("int main() {}", &["-static"]), &["statically linked", "without -static"]);
}

#[test]
fn a_container_runtime() {
    let workload = Workload::new(2, "./podman").args("run image ./model");
    let sandbox = workload.sandbox();
    sandbox.run(sandbox.command("cp").args(["/bin/true", "podman"])).exits_with(0);
    is_refused(workload.protected().start_in(sandbox), &["starts a container", "inside the container"]);
}

#[test]
fn an_mpi_that_we_cannot_sit_beneath() {
    let own_mpi = "void PMPI_Comm_create_group() {} void MPI_Init() {} int main() { MPI_Init(); }";
    is_refused(compiled(own_mpi, &[]), &["its MPI", "shared libmpi"]);
}

#[test]
fn more_ranks_than_fit() {
    is_refused(Workload::new(5_000_000, program("ring")).protected().start(), &["5000000 ranks", "fewer"]);
}

#[test]
fn more_local_nodes_than_ports() {
    is_refused(ring().protected().options("--ports 20000-20003").start(), &["widen --ports"]);
}

#[test]
fn more_kept_commits_than_etcd_could_hold() {
    is_refused(
        Workload::new(2000, program("ring"))
            .protected()
            .nodes(2000)
            .options("--ledger etcd --keep 100")
            .start(),
        &["--keep", "etcd"],
    );
}

#[test]
fn a_duration_without_a_unit() {
    is_refused(ring().protected().interval("10").start(), &["--interval", "10m"]);
}

#[test]
fn a_single_copy() {
    is_refused(ring().protected().options("--replicas 1").start(), &["--replicas", "2"]);
}

#[test]
fn an_unwritable_folder() {
    let sandbox = Sandbox::default();
    fs::set_permissions(sandbox.make_folder("state"), Permissions::from_mode(0o555)).unwrap();
    is_refused(ring().protected().start_in(sandbox), &["Permission denied", "--dir"]);
}

#[test]
fn a_folder_that_a_running_job_uses() {
    let mut job = ring().protected().start();
    job.fresh_commit();
    for options in ["", "--fresh"] {
        let mut second = job.sandbox.cutline();
        second.arg("run").args(options.split_whitespace()).arg("--dir").arg(job.sandbox.path("state"));
        ring().append_to(&mut second, &job.sandbox);
        job.sandbox.run(&mut second).exits_with(2).says("another --dir");
    }
    let saved = job.fresh_commit();
    job.kill_rank(0);
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run();
}

#[test]
fn a_resume_with_another_program_or_rank_count() {
    let mut job = ring().protected().start();
    let saved = job.fresh_commit();
    job.kill_everything();
    for other in [Workload::new(6, program("ring")), Workload::new(4, program("finale")), ring().args("7")] {
        let said = job.stderr().len();
        job.run_instead(&other.protected());
        let message = job.wait().exits_with(2).stderr.split_off(said);
        assert_eq!(message.matches("--fresh").count(), 1, "{message}");
    }
    job.run_instead(&ring().protected());
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn a_command_for_a_job_that_is_not_there() {
    let sandbox = Sandbox::default();
    for command in ["status", "snapshots", "snapshot", "verify"] {
        sandbox.run(sandbox.cutline().args([command, "--dir", "nowhere"])).exits_with(2).says("nowhere");
    }
    assert!(!sandbox.path("work/nowhere").exists());
}

#[test]
fn habits_from_other_tools() {
    let sandbox = Sandbox::default();
    for (words, cure) in [
        ("run -hostfile nowhere -n 2 true", "cannot read --hostfile nowhere"),
        ("run -np 2 -wdir nowhere true", "--wdir nowhere is not a folder"),
        ("run -n 1 true : -envlist A -n 1 true", "whole environment"),
        ("run -n 1 mpirun -n 2 true", "stands in the place of mpirun"),
        ("run --multi-prog programs.conf -n 4", "options go before"),
        ("resume", "the `cutline run` that started a job resumes it"),
    ] {
        sandbox.run(sandbox.cutline().args(words.split(' '))).exits_with(2).says(cure);
    }
}
