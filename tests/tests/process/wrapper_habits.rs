//! What wrappers and scripts commonly do with processes gives the result of a plain run.

use super::trees::{lose_ranks, wrapped};
use cutline_tests::{Job, Sandbox, Workload, as_root, program};
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::process::CommandExt;
use std::time::Duration;

/// The model of [`wrapped`] does not wait for its cue.
fn start_with_a_quick_model(workload: &Workload) -> Job {
    let sandbox = workload.sandbox();
    sandbox.write("cues/model/hurry", "");
    workload.protected().start_in(sandbox)
}

/// B3301, B3132 and B3146.
#[test]
fn a_restored_wrapper_finds_its_child_in_every_way_and_ends_it_through_its_group() {
    const SCRIPT: &str = r#"exec 3>&1 >found.$R; ulimit -n 512
        sleep 1000 & child=$!
        until [ "$(cat /proc/$child/comm)" = sleep ]; do :; done
        sh stage restored >&3
        kill -0 $child && echo kill
        pidof sleep | grep -qw $child && echo pidof
        pgrep -x sleep | grep -qx $child && echo pgrep
        ps -o comm= -p $child
        (cd /proc; cat $child/comm ./$child/task/$child/comm ../proc//$child/comm)
        $M >/dev/null
        trap '' TERM; kill -s 0 -- -$$ && echo group
        kill -s TERM -- -$$ || kill -9 $child; wait $child; echo $?"#;
    let check = |shell| {
        let mut job = start_with_a_quick_model(&wrapped(shell, SCRIPT));
        job.prints("at restored");
        lose_ranks(&mut job, 1);
        job.ends_as_a_plain_run();
        let all = "kill\npidof\npgrep\nsleep\nsleep\nsleep\nsleep\ngroup\n143\n";
        assert_eq!(job.sandbox.read("work/found.1"), all);
    };
    std::thread::scope(|scope| ["sh", "bash"].into_iter().for_each(|it| _ = scope.spawn(move || check(it))));
}

/// B3307. The restore comes just after the process has read its own entry, and gives it another place in the kernel's order.
#[test]
fn a_listing_of_proc_that_a_restore_interrupts_has_each_process_once() {
    const LISTER: &str = "import ctypes as c, os, subprocess as s\n\
        later = [s.Popen(['sleep', '1000']) for _ in range(12)]\n\
        fd, entries, own = os.open('/proc', 0), c.create_string_buffer(280), 0\n\
        while (size := c.CDLL(None).syscall(217, fd, entries, 280)) > 0:\n \
            if b'\\4%d\\0' % os.getpid() in entries[:size]: own += 1; os.system('sh stage listing')\n\
        print(own, size, file=open('own.' + os.environ['R'], 'w')); [it.kill() for it in later]";
    let workload = wrapped("sh", "python3 lister.py; $M >/dev/null");
    let mut job = start_with_a_quick_model(&workload.input("lister.py", LISTER));
    job.prints("at listing");
    lose_ranks(&mut job, 1);
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/own.0"), "1 0\n");
}

/// B3424.
#[test]
fn python_prints_by_line_to_the_jobs_output_and_by_block_to_a_file() {
    const DRIVER: &str = "import os\nprint('python'); os.system('echo child')";
    let script =
        "python3 driver.py >file; python3 driver.py | cat >piped; python3 driver.py; exec python3 driver.py";
    let workload = Workload::new(1, "sh").arg("-c").arg(script).input("driver.py", DRIVER);
    let mut job = workload.protected().start();
    assert_eq!(job.wait().exits_with(0).stdout, "python\nchild\n".repeat(2));
    assert_eq!(["work/file", "work/piped"].map(|it| job.sandbox.read(it)), ["child\npython\n"; 2]);
}

/// B3134.
#[test]
fn a_driver_that_adopts_orphans_runs_out_of_children() {
    const DRIVER: &str = "import ctypes, os, sys\n\
        ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); os.spawnvp(os.P_NOWAIT, sys.argv[1], sys.argv[1:]); assert os.wait()[1] == 0\n\
        for wait in os.wait, lambda: os.waitid(os.P_ALL, 0, os.WEXITED):\n \
            try: sys.exit(wait())\n \
            except ChildProcessError: pass";
    start_with_a_quick_model(&wrapped("sh", "python3 driver.py $M").input("driver.py", DRIVER))
        .ends_as_a_plain_run();
}

/// B3133. Rank 0's model meets SIGPIPE, and rank 1's SIGTERM.
#[test]
fn a_model_that_is_done_with_mpi_may_be_ended_by_its_wrappers_signal() {
    const DRIVER: &str = "import os, subprocess, sys\n\
        model = subprocess.Popen(sys.argv[1], stdout=subprocess.PIPE); model.stdout.readline()\n\
        model.terminate() if os.environ['R'] == '1' else model.stdout.close()\n\
        print(model.wait())";
    let model = program("process/prints_after_finalize");
    let script = format!("python3 driver.py {} >signal.$R; sh stage after", model.display());
    let mut job = wrapped("sh", &script).input("driver.py", DRIVER).protected().start();
    job.prints("at after");
    lose_ranks(&mut job, 1);
    job.ends_as_a_plain_run();
    assert_eq!(["work/signal.0", "work/signal.1"].map(|it| job.sandbox.read(it)), ["-13\n", "-15\n"]);
}

/// B3143 and B3302. The script ends the rank's monitor, and then waits for the rank, which leads itself or has had a model.
#[test]
fn a_script_may_kill_a_ranks_child_and_sees_the_rank_end() {
    const SCRIPT: &str =
        "trap '' TERM; until [ -s ids ]; do sleep .05; done; read rank monitor <ids; kill -9 $monitor
        wait_for_rank() { while kill -0 $rank 2>/dev/null || ps -p $rank >/dev/null; do sleep .05; done; }
        wait_for_rank; echo gone; until [ -e $TEST_CUES/end ]; do sleep .05; done; wait_for_rank; cat status";
    let check = |model: String| {
        let wrapper =
            format!("sleep 1000 & echo $$ $! >ids; wait $! 2>/dev/null; echo $? >status; {model}; exit 0");
        let workload = Workload::new(1, "sh").arg("-c").arg(&wrapper).input("script", SCRIPT);
        let mut job = workload.protected().beside("sh script").start();
        job.cue("hurry");
        job.prints("gone");
        assert!(job.all("restore_started").is_empty());
        lose_ranks(&mut job, 1);
        job.cue("end");
        assert_eq!(job.wait().exits_with(0).stdout, "gone\n137\n");
    };
    let models = ["true".into(), format!("{} >/dev/null", program("streams/parent").display())];
    std::thread::scope(|scope| models.into_iter().for_each(|it| _ = scope.spawn(move || check(it))));
}

/// B3144. Whoever has stopped the child may be the frozen program, so the leader must not wait. A cut that has been
/// delayed follows soon after SIGCONT, and the next SIGSTOP comes at many distances from that.
#[test]
fn a_child_that_is_stopped_during_a_cut_costs_only_that_snapshot() {
    let script = "for n in 1 2 3 4; do sleep 1000 & all=\"$all $!\"; done; echo $! >child; echo up
        until [ -e $TEST_CUES/hurry ]; do sleep 1; done; kill $all";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).protected().interval("100ms").start();
    job.prints("up");
    let child = Pid::from_raw(job.sandbox.read("work/child").trim().parse().unwrap()).unwrap();
    let mut runs_ms = (1..60).step_by(3).cycle();
    job.wait_until("a cut that meets a stop", |job| {
        for (signal, ms) in [(Signal::CONT, runs_ms.next().unwrap()), (Signal::STOP, 400)] {
            kill_process(child, signal).unwrap();
            std::thread::sleep(Duration::from_millis(ms));
        }
        job.all("snapshot_aborted").iter().any(|it| it.text("reason").contains("stopped during the cut"))
    });
    kill_process(child, Signal::CONT).unwrap();
    job.fresh_commit();
    job.finish().exits_with(0);
    assert!(job.all("restore_started").is_empty());
}

/// B3510. The run is resumed twice, and a stranger has got the id of a helper that had ended before the first snapshot.
#[test]
fn the_id_of_a_process_that_had_ended_before_a_restore_reaches_no_stranger() {
    ended_process_is_not_found("-n 1 sh wrapper", "true & wait; echo $! >../cues/helper");
}

/// B3510. That rank is still there, since it waits for the same cue.
#[test]
fn nor_does_that_of_another_ranks_process() {
    let other = "true & wait; echo $! >../cues/helper; until [ -e ../cues/done ]; do sleep .05; done; exit";
    let first = format!("[ $# = 0 ] || {{ {other}; }}; until [ -s ../cues/helper ]; do sleep .05; done");
    ended_process_is_not_found("--local-nodes 1 --spares 1 -n 1 sh wrapper : -n 1 sh wrapper other", &first);
}

/// The wrapper's `first` line has such a process write its id into a file.
fn ended_process_is_not_found(job: &str, first: &str) {
    const WRAPPER: &str = "read helper <../cues/helper
        until [ -e ../cues/end ]; do touch ../cues/running; sleep .05; done
        kill $helper 2>/dev/null && echo signalled; ps -p $helper >/dev/null && echo listed; test -e /proc/$helper && echo found
        echo done; touch ../cues/done";
    const MACHINE: &str = r#"run() { "$1" run --dir ../state --exclude ../cues $JOB; }
        for life in 1 2; do
            rm -f ../cues/running; run "$1" & until [ -e ../cues/running ]; do sleep .05; done
            "$1" suspend --dir ../state >&2; wait
        done
        echo $(($(cat ../cues/helper) - 1)) >/proc/sys/kernel/ns_last_pid; sleep 1000 &
        echo 5000 >/proc/sys/kernel/ns_last_pid; [ $! = $(cat ../cues/helper) ] || exit 9
        touch ../cues/end; run "$1"; kill -9 $!; wait $!; echo $?"#;
    let sandbox = Sandbox::default();
    let contained = || {
        let mut unshare = sandbox.command("unshare");
        unshare.uid(0).gid(0).args("--pid --fork --kill-child --mount-proc".split(' '));
        unshare
    };
    // A machine that is a container itself may not allow another.
    if as_root() && contained().arg("true").status().is_ok_and(|it| it.success()) {
        sandbox.make_folder("cues");
        sandbox.write("work/wrapper", format!("{first}\n{WRAPPER}"));
        let mut machine = contained();
        machine.env("JOB", job).args(["sh", "-c", MACHINE, "sh"]).arg(sandbox.cutline().get_program());
        assert_eq!(sandbox.run(&mut machine).exits_with(0).stdout, "done\n137\n");
    }
}
