//! What real ranks report of their waits. The policy that follows from it is tested in the simulator.

use cutline_tests::{Job, Mpi, Workload};
use rustix::process::Signal;
use std::process::Stdio;

fn start_working(mpi: Mpi, way: &str, interval: &str, timeout: &str) -> Job {
    let plan = Workload::new(2, mpi.program("waits")).on(mpi).arg(way).protected();
    let mut job = plan.interval(interval).options(&format!("--stall-timeout {timeout}")).start();
    job.prints("working");
    job.snapshot_now();
    job
}

fn start_waiting(mpi: Mpi, way: &str, interval: &str, timeout: &str) -> Job {
    let job = start_working(mpi, way, interval, timeout);
    job.cue("wait");
    job
}

#[test]
fn one_restore_cures_a_passing_deadlock() {
    let mut job = start_waiting(Mpi::OpenMpi, "receive", "off", "1s");
    job.wait_until("rank 0 is stuck", |job| job.stderr().contains("stuck"));
    job.cue("cured");
    job.wait().exits_with(0);
    assert_eq!((job.all("job_stalled").len(), job.stdout()), (1, "working\ndone\n".into()));
}

/// B1748. The MPI's own thread is then in a `poll` that the kernel has restarted.
#[test]
fn a_deadlock_is_proved_in_a_rank_that_has_been_stopped_and_continued() {
    let mut job = start_working(Mpi::OpenMpi, "receive", "off", "1s");
    let threads = format!("/proc/{}/task", job.pid_of(0).as_raw_pid());
    job.signal_rank(0, Signal::STOP);
    job.wait_until("its threads have stopped", |_| {
        let mut threads = std::fs::read_dir(&threads).unwrap().map(|it| it.unwrap().path().join("stat"));
        threads.all(|it| std::fs::read_to_string(it).is_ok_and(|it| it.contains(") T ")))
    });
    job.signal_rank(0, Signal::CONT);
    job.cue("wait");
    job.wait_until("rank 0 is stuck", |job| job.stderr().contains("stuck"));
    job.cue("cured");
    job.wait().exits_with(0);
    assert_eq!(job.all("job_stalled").len(), 1);
}

#[test]
fn a_deadlock_that_comes_again_stops_the_run_and_says_who_waits_for_whom() {
    let cases = [
        (Mpi::OpenMpi, "send", "rank 0 waits in MPI_Send for rank 1 to receive"),
        (Mpi::OpenMpi, "probe", "rank 0 waits in MPI_Probe for rank 1"),
        (Mpi::OpenMpi, "threads", "rank 0 waits in MPI_Recv for rank 1"),
        (Mpi::Mpich, "receive", "rank 0 waits in MPI_Recv for rank 1"),
        (Mpi::Mpich, "large", "rank 0 waits in MPI_Recv for rank 1"),
        (Mpi::OpenMpi, "window", "rank 0 waits in MPI_Win_create"),
    ];
    for (mut job, wait) in cases.map(|(mpi, way, wait)| (start_waiting(mpi, way, "off", "1s"), wait)) {
        job.wait().exits_with(65).says(wait).says("rank 1 waits in MPI_Recv for rank 0");
        assert_eq!([job.all("job_stalled").len(), job.all("restore_finished").len()], [2, 1]);
        let status = job.cutline("status --json").json();
        assert!(status["stalls"] == 2 && status["last_stall"]["waits"].as_str().unwrap().contains(wait));
    }
}

#[test]
fn a_deadlocked_job_refuses_a_snapshot_and_is_suspended_on_its_last_commit() {
    let mut job = start_waiting(Mpi::OpenMpi, "receive", "off", "1h");
    job.wait_until("it has stalled", |job| job.cutline("status --json").json()["stalled"] == true);
    job.cutline("snapshot").says("deadlock");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.cue("cured");
    job.run_again();
    job.wait().exits_with(0);
}

#[test]
fn a_rank_that_a_thread_or_a_file_will_bring_on_gets_a_warning_and_no_more() {
    for mut job in ["helper-thread", "file"].map(|way| start_waiting(Mpi::OpenMpi, way, "500ms", "1s")) {
        job.next_where("warning", |it| it.text("message").contains("proves no deadlock"));
        job.fresh_commit();
        job.cue("cured");
        job.wait().exits_with(0);
        assert_eq!([job.all("job_stalled"), job.all("restore_started")], [[], []]);
    }
}

#[test]
fn nor_is_a_deadlock_proved_while_a_timer_or_a_child_could_wake_a_thread() {
    let ways = ["interval", "posix", "child"].map(|source| format!("thread-signal-{source}"));
    for mut job in ways.map(|way| start_waiting(Mpi::OpenMpi, &way, "off", "1s")) {
        job.next_where("warning", |it| it.text("message").contains("proves no deadlock"));
        job.cue("cured");
        job.signal_rank(0, Signal::ALARM);
        job.wait().exits_with(0);
        assert_eq!([job.all("job_stalled"), job.all("restore_started")], [[], []]);
    }
}

/// The commit from before a wait is on offer until a script has been told that later work is final (B981).
#[test]
fn going_back_to_before_a_wait_never_undoes_what_was_vouched_for() {
    let model = Workload::new(2, Mpi::OpenMpi.program("waits")).arg("file").arg("result");
    for (asker, options) in [
        ("", ""),
        ("confirm --dir ../state --now cat result", ""),
        ("files --dir ../state --settled", ""),
        ("files --dir ../state --settled", "--archive ../archive"),
    ] {
        let plan = model.clone().protected().interval("off").options("--stall-timeout 1s").options(options);
        let mut job = plan.start();
        job.prints("working");
        let before = job.snapshot_now().number("snapshot");
        let await_archive = |job: &mut Job, snapshot| {
            if !options.is_empty() {
                job.next_where("snapshot_archived", |it| it.number("snapshot") == snapshot);
            }
        };
        await_archive(&mut job, before);
        job.cue("wait");
        job.wait_until("a warning of the wait", |job| job.stderr().contains("proves no deadlock"));
        let after = job.snapshot_now().number("snapshot");
        await_archive(&mut job, after);
        // As a note that the coordinator did not live to renew.
        let notes = "cd ..; mkdir old; until cp -p archive/note-* old && [ -z \"$(ls old | grep new)\" ]; do rm -f old/*; done";
        let shell = |job: &Job, script| {
            job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0).stdout.clone()
        };
        if !options.is_empty() {
            shell(&job, notes);
        }
        if !asker.is_empty() {
            job.wait_until("the answer", |job| {
                let mut command = job.sandbox.cutline();
                job.sandbox.run(command.args(asker.split(' ')).stdin(Stdio::null())).stdout.contains("result")
            });
        }
        job.kill_everything();
        if !options.is_empty() {
            shell(&job, "cd ..; rm -r state archive/note-*; mv old/* archive");
        }
        job.cue("cured");
        job.run_instead(&plan.clone().options(&format!("--from {before}")));
        if !asker.is_empty() {
            job.wait().exits_with(65).says("has vouched for later work");
            job.run_instead(&plan);
        }
        job.wait().exits_with(0);
    }
}
