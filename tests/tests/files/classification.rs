//! An error while cutline finds out what a file is, is never taken for "not a file".
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use cutline_tests::*;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The jobs spend most of their time waiting.
const JOBS_AT_ONCE: usize = 8;

type Files = BTreeMap<OsString, Vec<u8>>;

fn workload() -> Workload {
    let inputs = ["counter", "log", "mapped", "name"].into_iter();
    inputs.fold(Workload::new(1, program("syscalls/classified")), |workload, name| workload.input(name, "0"))
}

fn files(sandbox: &Sandbox) -> Files {
    let entries = sandbox.path("work").read_dir().unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), std::fs::read(entry.path()).unwrap())).collect()
}

/// Makes one call fail while the program changes its files, and rolls the job back over those changes. It must end as
/// a plain run does, or stop and name the error. False if the call is not made that often.
fn fail_once(call: &str, turn: usize, expected: &Files) -> bool {
    let mut job = workload().protected().interval("off").start();
    job.prints("before");
    job.snapshot_now();
    let injection = Injection::start(&[job.pid_of(0)], &format!("{call}:error=EIO:when={turn}"), &[]);
    job.cue("go");
    patiently("the changes", || (job.has_ended() || job.stdout().contains("after")).then_some(()));
    if !injection.has_struck() {
        return false;
    }
    drop(injection);
    if !job.has_ended() && job.all("restore_started").is_empty() {
        job.kill_rank(0);
        patiently("a restore", || (job.has_ended() || !job.all("restore_finished").is_empty()).then_some(()));
    }
    let outcome = job.finish();
    eprintln!("an error in {call} number {turn} gives the exit code {}", outcome.code);
    match outcome.code {
        0 => assert_eq!(&files(&job.sandbox), expected, "after an error in {call} number {turn}"),
        _ => drop(outcome.says("Input/output error")),
    }
    true
}

/// The first such call fails in one job, the second in another, and so on for as many as the program's changes cause.
fn each_may_fail_in_turn(calls: &str) {
    if !as_root() {
        return;
    }
    let (expected, failures) = (files(&workload().plain().1), AtomicUsize::new(0));
    for call in calls.split(' ') {
        let turn = AtomicUsize::new(1);
        let work = || {
            while fail_once(call, turn.fetch_add(1, SeqCst), &expected) {
                failures.fetch_add(1, SeqCst);
            }
        };
        std::thread::scope(|scope| (0..JOBS_AT_ONCE).for_each(|_| drop(scope.spawn(work))));
    }
    assert!(failures.into_inner() > 0, "cutline makes none of these calls any more");
}

#[test]
fn in_asking_for_a_files_status() {
    each_may_fail_in_turn("statx fstat newfstatat");
}

#[test]
fn in_asking_for_its_file_system() {
    each_may_fail_in_turn("fstatfs");
}

#[test]
fn in_asking_for_its_name_or_its_identity() {
    each_may_fail_in_turn("readlink readlinkat name_to_handle_at ioctl");
}
