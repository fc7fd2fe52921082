//! A process that is frozen between the check of its lease and its call must not make that call when it thaws.

use cutline_tests::*;
use rustix::process::{Pid, Resource, getrlimit, kill_process};
use std::fs;

/// The kernel takes the call back, stops the process, and makes the call when that goes on.
const FREEZE: &str = "error=ERESTARTNOINTR:signal=STOP:when=1";

fn start(who: &str, options: &str) -> Job {
    let workload = Workload::new(2, program("files/late_change")).arg(who);
    let mut job = workload.protected().nodes(2).spares(2).interval("off").options(options).start();
    job.prints("ready");
    job.snapshot_now();
    job
}

fn has_made_its_changes(job: &Job) -> bool {
    job.sandbox.read("work/list.txt") == "new\n"
}

/// How often a thread has gone to sleep. None once it has ended.
fn sleeps(thread: Pid) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{thread}/task/{thread}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")?.trim().parse().ok())
}

fn changes_nothing_when_it_thaws(who: &str, (call, number): (&str, libc::c_long), file: &str) {
    if !as_root() {
        return;
    }
    let mut job = start(who, "");
    let (node, path) = (job.node_of(0), job.sandbox.path("work").join(file));
    let injection = Injection::start(&[job.pid_of(0)], &format!("{call}:{FREEZE}"), &[path]);
    job.cue("change");
    let thread = injection.end_once_stopped(number);
    // A rollback on another machine could not see its lock there, and end it.
    fs::remove_dir_all(job.first_gate()).unwrap();
    job.freeze_node(&node);
    job.next("restore_finished");
    job.wait_until("the changes", has_made_its_changes);

    // It wakes before its agent can kill it. Once it has slept a few times, it has made its call or is held back.
    let before = sleeps(thread).unwrap();
    kill_process(thread, Signal::CONT).unwrap();
    job.wait_until("the old process to wait", |_| sleeps(thread).is_none_or(|now| now > before + 5));
    job.thaw_node(&node);
    job.cue("end");
    job.ends_as_a_plain_run();
}

#[test]
fn a_thawed_rank_does_not_delete_the_restored_jobs_file() {
    changes_nothing_when_it_thaws("rank", ("unlinkat", libc::SYS_unlinkat), ".");
}

#[test]
fn a_thawed_thread_does_not_append_its_line_again() {
    changes_nothing_when_it_thaws("thread", ("write", libc::SYS_write), "model.log");
}

#[test]
fn a_thawed_signal_handler_on_a_small_stack_does_not_append_its_line_again() {
    changes_nothing_when_it_thaws("handler", ("write", libc::SYS_write), "model.log");
}

#[test]
fn a_thawed_forked_child_does_not_append_its_line_again() {
    changes_nothing_when_it_thaws("forked", ("write", libc::SYS_write), "model.log");
}

#[test]
fn a_thawed_shell_does_not_append_its_line_again() {
    changes_nothing_when_it_thaws("shell", ("write", libc::SYS_write), "model.log");
}

#[test]
fn a_thawed_child_of_posix_spawn_does_not_empty_the_restored_jobs_file() {
    changes_nothing_when_it_thaws("rank", ("ftruncate", libc::SYS_ftruncate), "list.txt");
}

/// Sets rank 0's `ulimit -i`, as the job's own user.
fn limit_timers(job: &Job, count: u64) {
    let words = [format!("--pid={}", job.pid_of(0)), format!("--sigpending={count}:")];
    job.sandbox.run(job.sandbox.command("prlimit").args(words)).exits_with(0);
}

#[test]
fn a_thread_that_can_get_no_timer_waits_for_one_and_names_the_limit() {
    let mut job = start("thread", "");
    limit_timers(&job, 0);
    job.cue("change");
    job.wait_until("a warning", |job| {
        job.stderr().contains("raise `ulimit -i`") || has_made_its_changes(job)
    });
    assert_eq!(job.sandbox.read("work/model.log"), "step 1\n");
    limit_timers(&job, getrlimit(Resource::Sigpending).current.unwrap_or(u64::MAX));
    job.cue("end");
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started").len(), 0);
}

#[test]
fn a_call_that_takes_longer_than_a_lease_costs_nothing() {
    if !as_root() {
        return;
    }
    let mut job = start("shell", "");
    let log = job.sandbox.path("work/model.log");
    let injection = Injection::start(&[job.pid_of(0)], "write:delay_enter=3500ms:when=1", &[log]);
    job.cue("change");
    job.wait_until("the changes", has_made_its_changes);
    assert!(injection.has_seen_a_call());
    drop(injection);
    job.cue("end");
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started").len(), 0);
}

#[test]
fn a_thawed_rollback_does_not_cut_the_finished_file_back() {
    if !as_root() {
        return;
    }
    // Whichever node is frozen, another has the snapshot.
    let mut job = start("nobody", "--replicas 3");
    let is_finished = |job: &Job| job.sandbox.read("work/out.nc") == "old\nresult\n";
    job.cue("change");
    job.wait_until("the result", is_finished);
    job.wait_until("all nodes", |job| job.all("node_up").len() == 4);
    let agents = Vec::from_iter(job.all("node_up").iter().map(|it| job.agent_of(it.text("node"))));
    let injection =
        Injection::start(&agents, &format!("ftruncate:{FREEZE}"), &[job.sandbox.path("work/out.nc")]);
    job.skip_to_now();
    job.kill_rank(0);
    let thread = injection.end_once_stopped(libc::SYS_ftruncate);
    let node = job.frozen_node();
    job.freeze_node(&node);
    job.next("restore_finished");
    job.wait_until("the result", is_finished);
    job.thaw_node(&node);
    job.wait_until("the old rollback to end", |_| sleeps(thread).is_none());
    job.cue("end");
    job.ends_as_a_plain_run();
}
