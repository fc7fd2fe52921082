//! A signal to every process of the job is a batch system's notice. One to a single rank is that rank's.

use cutline_tests::*;

fn loses_no_work(workload: &Workload, signal: Signal) {
    let mut cluster = Cluster::new(workload, 2, 1).options("--interval off");
    for allocation in 1..=2 {
        (0..3).for_each(|machine| cluster.start(machine));
        let printed = cluster.sandbox.read("stdout").len();
        cluster.wait_until("progress", |cluster| cluster.sandbox.read("stdout").len() > printed);
        let restores = cluster.all("restore_started").len();
        // Ranks and etcd get it too.
        (0..3).for_each(|machine| _ = cluster.signal(machine, signal));
        cluster.all_exit_with(75);
        assert_eq!(cluster.all("snapshot_committed").len(), allocation);
        assert_eq!(cluster.all("restore_started").len(), restores);
    }
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn sigterm_to_every_process_saves_the_job() {
    loses_no_work(&Workload::new(4, program("cluster/chatter")), Signal::TERM);
}

#[test]
fn sigusr1_to_every_process_saves_the_job() {
    loses_no_work(&Workload::new(4, program("cluster/chatter")), Signal::USR1);
}

#[test]
fn neither_the_programs_handler_nor_its_children_hear_of_a_notice() {
    loses_no_work(&Workload::new(2, program("ending_on_request")), Signal::TERM);
}

#[test]
fn local_nodes_archive_the_job_when_every_process_gets_sigterm() {
    let plan = Workload::new(4, program("ring")).protected().interval("off").options("--archive ../archive");
    let mut job = plan.start();
    job.ranks_start(4);
    job.sandbox
        .processes()
        .into_iter()
        .rev()
        .for_each(|it| _ = rustix::process::kill_process(it, Signal::TERM));
    let archived = job.next("snapshot_archived").snapshot();
    job.wait().exits_with(75);
    job.run_again();
    assert_eq!(job.next("restore_started").snapshot(), archived);
    job.ends_as_a_plain_run();
}

#[test]
fn sigterm_to_one_rank_reaches_its_handler() {
    let mut job = Workload::new(2, program("ending_on_request")).protected().start();
    job.prints("step");
    job.signal_rank(1, Signal::TERM);
    assert!(job.wait().exits_with(0).stdout.ends_with("stopped on request\n"));
}

#[test]
fn sigterm_to_one_rank_that_has_no_handler_kills_it() {
    let mut job = Workload::new(4, program("ring")).protected().start();
    job.fresh_commit();
    job.signal_rank(1, Signal::TERM);
    job.next("restore_finished");
    assert!(job.stderr().contains("rank 1 died of signal 15"));
    job.ends_as_a_plain_run();
}

#[test]
fn a_notice_that_was_pending_at_the_cut_does_not_end_the_restored_rank() {
    let mut job = Workload::new(1, program("postpones_signals")).protected().interval("off").start();
    job.prints("blocked");
    job.signal_rank(0, Signal::USR1);
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn sigterm_to_one_local_node_suspends_the_job_since_there_is_only_one_machine() {
    let mut job = Workload::new(2, program("ring")).protected().interval("off").start();
    job.ranks_start(2);
    rustix::process::kill_process_group(job.agent_of(&job.node_of(0)), Signal::TERM).unwrap();
    job.wait().exits_with(75);
    assert_eq!(job.all("snapshot_committed").len(), 1);
    job.run_again();
    job.ends_as_a_plain_run();
}

#[test]
fn sigterm_to_one_machine_costs_that_machine_only() {
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 2).running();
    let machine = cluster.worker();
    cluster.signal(machine, Signal::TERM);
    cluster.exit_with(&[machine], 69);
    cluster.ends_as_a_plain_run();
}

fn give_notice(job: &Job) {
    job.sandbox.processes().into_iter().for_each(|it| _ = rustix::process::kill_process(it, Signal::TERM));
}

#[test]
fn a_child_that_is_still_loading_its_libraries_outlives_a_notice() {
    let script = "LD_PRELOAD=$LD_PRELOAD:../cues/slow touch converted 2>/dev/null; until [ -e ../cues/hurry ]; do :; done";
    let workload = Workload::new(1, "sh").arg("-c").arg(script);
    let sandbox = workload.sandbox();
    sandbox.run(sandbox.command("mkfifo").arg("../cues/slow")).exits_with(0);
    let mut job = workload.protected().interval("off").start_in(sandbox);
    // The loader waits for this library for as long as the pipe is open.
    let library = std::fs::File::options().write(true).open(job.sandbox.path("cues/slow")).unwrap();
    give_notice(&job);
    drop(library);
    job.wait().exits_with(75);
    job.run_again();
    job.finish().exits_with(0);
    assert!(job.sandbox.path("work/converted").exists());
}

#[test]
fn a_child_gets_the_signal_mask_of_its_parent() {
    let script = "import signal, subprocess\n\
                  for mask in [], [10], [15], [10, 15]:\n \
                  signal.pthread_sigmask(signal.SIG_SETMASK, mask); subprocess.run(['grep', 'SigBlk', '/proc/self/status'])";
    Workload::new(1, "python3").arg("-c").arg(script).protected().start().ends_as_a_plain_run();
}

#[test]
fn a_program_that_asks_for_its_signals_does_not_hear_of_a_notice() {
    for way in ["sigwait", "signalfd", "nonblocking"] {
        let mut job =
            Workload::new(1, program("asks_for_signals")).arg(way).protected().interval("off").start();
        job.prints("ready");
        give_notice(&job);
        job.wait().exits_with(75);
        job.run_again();
        job.next("restore_finished");
        job.ends_as_a_plain_run();
    }
}

#[test]
fn sigterm_to_one_rank_reaches_a_program_that_asks_for_it() {
    for way in ["sigwait", "signalfd", "nonblocking"] {
        let mut job =
            Workload::new(1, program("asks_for_signals")).arg(way).protected().interval("off").start();
        job.prints("ready");
        job.signal_rank(0, Signal::TERM);
        assert!(job.wait().exits_with(0).stdout.ends_with("stopped on request\n"));
    }
}

#[test]
fn a_signalfd_that_is_read_in_pieces_gives_the_ranks_own_signal_and_no_notice() {
    let mut job =
        Workload::new(1, program("asks_for_signals")).arg("readv").protected().interval("off").start();
    job.prints("ready");
    give_notice(&job);
    assert_eq!(job.wait().exits_with(75).stdout, "ready\n");
    job.run_again();
    job.next("restore_finished");
    job.signal_rank(0, Signal::TERM);
    assert!(job.wait().exits_with(0).stdout.ends_with("stopped on request\n"));
}

#[test]
fn the_work_of_a_static_child_that_a_notice_has_ended_is_done_again() {
    for way in ["dies", "winds-up"] {
        let source = std::fs::read(cutline_tests::repository().join("tests/programs/unguarded.c")).unwrap();
        let script = format!("./unguarded {way} >result; cat result");
        let workload = Workload::new(1, "sh").arg("-c").arg(&script).input("unguarded.c", source);
        let sandbox = workload.sandbox();
        sandbox.run(sandbox.command("cc").args(["-static", "unguarded.c", "-o", "unguarded"])).exits_with(0);
        let exclusion = format!("--exclude {}", sandbox.path("work/unguarded").display());
        let mut job = workload.protected().interval("off").options(&exclusion).start_in(sandbox);
        job.wait_until("the child is at work", |job| job.stderr().contains("working"));
        // The agent has it first. A child that ends with 0 before that is taken to have finished.
        let agent = job.agent_of(&job.node_of(0));
        rustix::process::kill_process(agent, Signal::TERM).unwrap();
        job.next("snapshot_started");
        for process in job.sandbox.processes() {
            if std::fs::read_to_string(format!("/proc/{process}/comm"))
                .is_ok_and(|name| name == "unguarded\n")
            {
                rustix::process::kill_process(process, Signal::TERM).unwrap();
            }
        }
        job.wait().exits_with(75);
        job.run_again();
        assert_eq!(job.finish().exits_with(0).stdout, "whole\n");
    }
}

#[test]
fn a_static_child_is_not_forgotten_for_the_commands_that_run_beside_it() {
    let source = |name| std::fs::read(cutline_tests::repository().join("tests/programs").join(name)).unwrap();
    let workload = Workload::new(1, "sh").arg("-c").arg("./crowded >result; cat result");
    let workload =
        workload.input("unguarded.c", source("unguarded.c")).input("crowded.c", source("crowded.c"));
    let sandbox = workload.sandbox();
    sandbox.run(sandbox.command("cc").args(["-static", "unguarded.c", "-o", "unguarded"])).exits_with(0);
    sandbox.run(sandbox.command("cc").args(["crowded.c", "-o", "crowded"])).exits_with(0);
    let exclusion = format!("--exclude {}", sandbox.path("work/unguarded").display());
    let mut job = workload.protected().interval("off").options(&exclusion).start_in(sandbox);
    job.wait_until("the child is at work", |job| job.stderr().contains("working"));
    job.cue("crowd");
    job.wait_until("the others have run", |job| job.stderr().contains("crowded"));
    rustix::process::kill_process(job.agent_of(&job.node_of(0)), Signal::TERM).unwrap();
    job.next("snapshot_started");
    for process in job.sandbox.processes() {
        if std::fs::read_to_string(format!("/proc/{process}/comm")).is_ok_and(|name| name == "unguarded\n") {
            rustix::process::kill_process(process, Signal::TERM).unwrap();
        }
    }
    job.wait().exits_with(75);
    job.run_again();
    assert_eq!(job.finish().exits_with(0).stdout, "whole\n");
}

/// B1025.
#[test]
fn a_notice_interrupts_no_call_though_the_ranks_own_sigterm_does() {
    let check = |call| {
        let workload = Workload::new(1, program("interrupted_calls")).arg(call);
        let mut job = workload.protected().interval("off").start();
        job.prints("ready");
        job.sandbox
            .processes()
            .into_iter()
            .for_each(|it| _ = rustix::process::kill_process(it, Signal::TERM));
        job.wait().exits_with(75);
        job.run_again();
        job.next("restore_finished");
        job.ends_as_a_plain_run();

        let mut job = workload.protected().interval("off").start();
        job.prints("ready");
        // A signal may come before the call, so each that has been handled is followed by another.
        let handled = |job: &Job| job.stdout().matches("handled").count();
        while !job.stdout().contains("interrupted") {
            let before = handled(&job);
            assert!(before < 60, "no signal interrupts {call}");
            job.signal_rank(0, Signal::TERM);
            job.wait_until("the handler", |job| handled(job) > before);
        }
    };
    std::thread::scope(|scope| {
        ["read", "sem_wait"].into_iter().for_each(|it| _ = scope.spawn(move || check(it)))
    });
}

#[test]
fn a_childs_own_sigterm_interrupts_its_call_too() {
    let child = "import os, signal, sys, threading, time
def pester():
    while True: time.sleep(0.05); signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
def leave(*_): os._exit(7)
signal.signal(signal.SIGTERM, leave)
threading.Thread(target=pester).start()
os.read(os.pipe()[0], 1)";
    let workload = Workload::new(1, "sh").arg("-c").arg("python3 -c \"$0\"; echo $?").arg(child);
    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "7\n");
}

#[test]
fn a_notice_does_not_cut_a_childs_sleep_short() {
    let child = "import ctypes; c = ctypes.CDLL(None); print('ready', flush=True); print(c.sleep(3))";
    let script = "python3 -c \"$0\"; until [ -e $TEST_CUES/hurry ]; do :; done";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).arg(child).protected().interval("off").start();
    job.prints("ready");
    job.sandbox.processes().into_iter().for_each(|it| _ = rustix::process::kill_process(it, Signal::TERM));
    job.wait().exits_with(75);
    // The child is saved in its sleep, and ends that after the resume.
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(job.stdout(), "ready\n0\n");
}
