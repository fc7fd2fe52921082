//! The clones that write images hold nothing of the program's, need nothing of it, and save only the bytes of the cut.

use cutline_tests::{Job, Workload, program};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

fn descendants(pid: i32) -> Vec<i32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String = tasks.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    let children = lists.split_whitespace().map(|it| it.parse().unwrap());
    children.flat_map(|child| [vec![child], descendants(child)].concat()).collect()
}

/// Takes a snapshot whose `count` writers stand still from the cue until the program has printed `answer`.
fn between_cut_and_image(job: &mut Job, count: usize, cue: &str, answer: &str) {
    let (rank, mut writers) = (job.pid_of(0).as_raw_pid(), std::collections::BTreeSet::new());
    let signal = |pid: i32, signal| _ = kill_process(Pid::from_raw(pid).unwrap(), signal);
    let is_writer =
        |pid: &i32| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"cutline-writer\n");
    let commits = job.all("snapshot_committed").len();
    let has_committed = |job: &Job| job.all("snapshot_committed").len() > commits;
    let mut asking = job.sandbox.cutline();
    let mut asking = asking.arg("snapshot").arg("--dir").arg(job.sandbox.path("state")).spawn().unwrap();
    job.wait_until("the writers", |job| {
        writers
            .extend(descendants(rank).into_iter().filter(is_writer).inspect(|it| signal(*it, Signal::STOP)));
        writers.len() >= count || has_committed(job)
    });
    job.cue(cue);
    job.prints(answer);
    writers.iter().for_each(|it| signal(*it, Signal::CONT));
    asking.wait().unwrap();
}

/// B3145, B3135, B3026 and B3130.
#[test]
fn a_program_may_drop_locks_kill_children_and_replace_code_while_its_images_are_written() {
    let workload = Workload::new(1, program("process/while_written"));
    let mut job = workload.protected().interval("off").start();
    job.prints("ready");
    between_cut_and_image(&mut job, 2, "let go", "the helper has gone");
    job.next("snapshot_committed");
    assert_eq!(job.all("snapshot_aborted").len(), 0);
    assert!(!job.stdout().contains("locked again: 0"));
    job.kill_rank(0);
    job.next("restore_finished");

    job.cue("load");
    job.prints("loaded");
    between_cut_and_image(&mut job, 1, "replace", "replaced");
    job.wait_until("the next commit", |job| job.all("snapshot_committed").len() > 1);
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("end");
    job.ends_as_a_plain_run();
}
