//! Markers that are seconds apart delay the commit, and nobody else (P7, P8).

use cutline_tests::{Job, Signal, Workload, program};
use std::fs;
use std::thread::sleep;
use std::time::Duration;

#[test]
fn a_rank_that_cuts_three_seconds_late_holds_nobody_and_its_snapshot_restores() {
    let mut job = Workload::new(4, program("pairs")).protected().interval("off").start();
    job.prints("step 5:");
    // No rank cuts until all are ready. So rank 2 keeps the cut back while rank 3 gets ready and is stopped.
    job.signal_rank(2, Signal::STOP);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    let snapshot = job.next("snapshot_started").snapshot();
    sleep(Duration::from_secs(2));
    job.signal_rank(3, Signal::STOP);
    job.signal_rank(2, Signal::CONT);

    sleep(Duration::from_secs(4));
    let printed = job.stdout().len();
    job.wait_until("rank 0 to go on", |job| job.stdout().len() > printed + 200);
    assert_eq!(job.all("snapshot_committed"), []);
    job.signal_rank(3, Signal::CONT);
    assert!(asking.wait().unwrap().success());
    let attempts = job.cutline("snapshots --json").json();
    assert!(attempts[0]["skew_ms"].as_f64().is_some_and(|skew_ms| skew_ms >= 3000.0), "{attempts}");

    job.destroy_node(&job.node_of(3));
    assert_eq!(job.next("restore_finished").snapshot(), snapshot);
    job.ends_as_a_plain_run();
}

/// A rank's checkpointer, stopped while it sleeps and so holds no lock. The program goes on.
struct StoppedCheckpointer(libc::pid_t);

impl StoppedCheckpointer {
    fn of(job: &Job, rank: usize) -> Self {
        let read =
            |thread: i32, file| fs::read_to_string(format!("/proc/{thread}/{file}")).unwrap_or_default();
        let threads = fs::read_dir(format!("/proc/{}/task", job.pid_of(rank).as_raw_pid())).unwrap();
        let mut threads = threads.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse().unwrap());
        let thread = threads.find(|&thread| read(thread, "comm") == "cutline-keeper\n").unwrap();
        loop {
            // SAFETY: none of these calls is given an address.
            unsafe {
                assert_eq!(libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize), 0);
                assert_eq!(libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize), 0);
                assert_eq!(libc::waitpid(thread, std::ptr::null_mut(), libc::__WALL), thread);
            }
            let stopped = Self(thread);
            if read(thread, "syscall").starts_with(&format!("{} ", libc::SYS_ppoll)) {
                return stopped;
            }
            drop(stopped);
            sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for StoppedCheckpointer {
    fn drop(&mut self) {
        // SAFETY: it is given no address.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) };
    }
}

#[test]
fn a_stream_outlasts_a_late_cut_and_the_attempt_that_holds_it_reports_the_pause() {
    let mut job = Workload::new(3, program("channels/stream")).protected().interval("off").start();
    // Rank 2 is stopped, and keeps the cut back until rank 0 is ready for it.
    let make_late = |job: &mut Job| {
        sleep(Duration::from_secs(3));
        let stopped = StoppedCheckpointer::of(job, 0);
        job.signal_rank(2, Signal::CONT);
        stopped
    };
    job.prints("step 5:");
    job.signal_rank(2, Signal::STOP);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next("snapshot_started");
    let stopped = make_late(&mut job);
    assert!(job.next("snapshot_aborted")["reason"].as_str().unwrap().contains("late for its cut"));
    job.signal_rank(2, Signal::STOP);
    let printed = job.stdout().len();
    job.wait_until("the stream to go on", |job| job.stdout().len() > printed + 500);
    drop(stopped);

    let stopped = make_late(&mut job);
    let mut printed = 0;
    while std::mem::replace(&mut printed, job.stdout().len()) != printed {
        sleep(Duration::from_secs(3));
    }
    drop(stopped);
    let commit = job.next("snapshot_committed");
    assert!(commit["pause_ms_max"].as_f64().unwrap() > 1000.0, "{commit:?}");
    assert!((60 << 20..140 << 20).contains(&commit["channel_bytes"].as_u64().unwrap()), "{commit:?}");
    assert!(asking.wait().unwrap().success());
    job.destroy_node(&job.node_of(1));
    assert_eq!(job.next("restore_finished").snapshot(), commit.snapshot());
    job.ends_as_a_plain_run();
}

/// Waits until the open snapshot lacks nothing but this `task` of the node of `rank`.
fn await_straggler(job: &mut Job, rank: usize, task: &str) {
    let node = job.node_of(rank);
    job.wait_until("all but one node", |job| {
        let status = job.cutline("status --json").json();
        let pending = status["progress"]["pending"].as_array();
        pending.is_some_and(|it| it.len() == 1 && it[0]["node"] == *node && it[0]["task"] == task)
    });
}

#[test]
fn a_lock_that_passes_to_a_rank_that_has_not_cut_has_one_holder_in_the_snapshot() {
    for (way, options) in [("close", ""), ("close", "--exclude table"), ("unlock", "--exclude table")] {
        let sharing = Workload::new(2, program("files/lock_holder")).arg(way).input("table", "");
        let mut job = sharing.protected().nodes(2).interval("off").options(options).start();
        job.wait_until("both ranks", |job| job.stdout().lines().count() == 2);
        job.signal_rank(0, Signal::STOP);
        let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
        await_straggler(&mut job, 0, "preparing");
        let stopped = StoppedCheckpointer::of(&job, 1);
        job.signal_rank(0, Signal::CONT);
        await_straggler(&mut job, 1, "cutting");
        job.cue("go");
        job.cue("take");
        job.wait_until("the second holder", |job| job.stdout().matches("done").count() == 2);
        drop(stopped);
        asking.wait().unwrap();
        job.snapshot_now();
        let aborted = job.all("snapshot_aborted");
        assert!(
            aborted.iter().any(|it| it["reason"].as_str().unwrap().contains("table")),
            "{way} {options}: {aborted:?}"
        );
        job.kill_rank(0);
        job.next("restore_finished");
        job.finish().exits_with(0);
    }
}
