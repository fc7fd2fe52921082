//! What hangs is named and has failed, unless it hangs for everybody (P22). One machine's fault costs only that (P14).

use cutline_tests::{Cluster, Disk, Injection, Job, Plan, Signal, Workload, as_root, mounts, program};
use rustix::process::{Pid, kill_process};
use std::fs;
use std::process::Command;

const IMPATIENT: &str = "--rank-timeout 3s";

fn ring() -> Plan {
    Workload::new(2, program("ring")).protected()
}

#[track_caller]
fn warns(job: &mut Job, words: &str) {
    job.wait_until(words, |job| job.all("warning").iter().any(|it| it.text("message").contains(words)));
}

#[test]
fn a_stopped_rank_is_named_and_then_restored() {
    let mut job = ring().options("--rank-timeout 5s").start();
    job.fresh_commit();
    job.signal_rank(1, Signal::STOP);
    let waiting = job.next("snapshot_waiting");
    assert_eq!((waiting.number("rank"), waiting.node()), (1, job.node_of(1)));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn a_stopped_image_writer_costs_its_snapshot_only() {
    let mut job = ring().options(IMPATIENT).start();
    job.fresh_commit();
    let rank = job.pid_of(1);
    let has_stopped_a_writer = |_: &Job| {
        let tasks = fs::read_dir(format!("/proc/{rank}/task")).unwrap().flatten();
        let children: String =
            tasks.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
        children.split_whitespace().any(|child| {
            _ = kill_process(Pid::from_raw(child.parse().unwrap()).unwrap(), Signal::STOP);
            fs::read_to_string(format!("/proc/{child}/status")).is_ok_and(|it| it.contains("(stopped)"))
        })
    };
    job.wait_until("a writer to be caught", has_stopped_a_writer);
    warns(&mut job, "the writer of rank 1's image has been stopped");
    job.fresh_commit();
    assert!(job.all("restore_started").is_empty());
    job.ends_as_a_plain_run();
}

#[test]
fn a_node_whose_disk_hangs_is_replaced_and_later_taken_back() {
    let plan = ring().spares(2).options(IMPATIENT);
    let sandbox = Workload::new(2, program("ring")).sandbox();
    ["state", "state/nodes"].iter().for_each(|folder| _ = sandbox.make_folder(folder));
    sandbox.write("state/cutline-seal", "");
    let Some(disk) = Disk::forgetful(sandbox.make_folder("state/nodes/n1")) else { return };
    let mut job = plan.start_in(sandbox);
    job.fresh_commit();
    let frozen = disk.freeze();
    warns(&mut job, "on n1, the disk under");
    job.next_where("node_lost", |lost| lost.node() == "n1");
    job.fresh_commit();
    assert!(job.node_of(0) != "n1" && job.node_of(1) != "n1");
    drop(frozen);
    job.next_where("node_up", |up| up.node() == "n1");
    job.ends_as_a_plain_run();
    drop(disk);
}

/// The ledger lies on that disk too, so there is no coordinator to name it (B647).
#[test]
fn a_disk_that_hangs_under_the_ledger_is_named() {
    let sandbox = Workload::new(2, program("ring")).sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("state")) else { return };
    let mut job = ring().options("--ledger etcd").options(IMPATIENT).start_in(sandbox);
    job.fresh_commit();
    let frozen = disk.freeze();
    job.wait_until("a node to say why it waits", |job| {
        let is_told = |line: &str| line.contains(" is waiting: ") && line.contains("the disk under");
        job.stderr().lines().any(is_told)
    });
    drop(frozen);
    job.ends_as_a_plain_run();
    drop(disk);
}

/// Rank 1 is about to write to a disk outside the working directory.
fn writing_aside(options: &str) -> Option<(Job, Disk)> {
    let workload = Workload::new(2, program("files/on_cue")).args("../aside/file");
    let sandbox = workload.sandbox();
    let disk = Disk::forgetful(sandbox.make_folder("aside"))?;
    let plan = workload.protected().spares(2).interval("off").options("--exclude ../cues");
    let mut job = plan.options(IMPATIENT).options(options).start_in(sandbox);
    job.ranks_start(2);
    job.snapshot_now();
    Some((job, disk))
}

#[test]
fn a_rank_that_is_stuck_in_the_kernel_is_left_behind() {
    let Some((mut job, disk)) = writing_aside("--exclude ../aside") else { return };
    let (node, frozen) = (job.node_of(1), disk.freeze());
    job.cue("write");
    warns(&mut job, &format!("rank 1 on {node} hangs"));
    job.next("restore_finished");
    assert_ne!(job.node_of(1), node);
    drop(frozen);
    job.finish().exits_with(0);
}

/// A restore could not cure it, and the write that is stuck would land after the rollback.
#[test]
fn a_shared_file_system_that_hangs_under_one_rank_costs_no_spare() {
    let Some((mut job, disk)) = writing_aside("") else { return };
    let frozen = disk.freeze();
    job.cue("write");
    warns(&mut job, "so the job waits for their file system");
    warns(&mut job, "aside does not answer");
    drop(frozen);
    job.snapshot_now();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("aside/file"), "written\n");
    assert!(job.all("restore_started").is_empty());
}

#[test]
fn an_archive_that_hangs_is_named_and_holds_up_neither_the_output_nor_the_end() {
    let workload = Workload::new(2, program("ring"));
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("archive")) else { return };
    let mut job = workload.protected().options("--archive ../archive").options(IMPATIENT).start_in(sandbox);
    job.next("snapshot_archived");
    let _frozen = disk.freeze();
    job.ends_as_a_plain_run();
    assert!(job.stderr().contains("archive does not answer"), "{}", job.stderr());
}

#[test]
fn a_coordinator_whose_disk_has_hung_announces_nothing_of_its_old_term_afterwards() {
    let mut cluster =
        Cluster::new(&Workload::new(2, program("cluster/chatter")), 2, 1).options("--interval off");
    let disk = |machine| Disk::forgetful(cluster.sandbox.make_folder(cluster.disk(machine)));
    let Some(disks) = (0..3).map(disk).collect::<Option<Vec<_>>>() else { return };
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() == 2);
    let old = cluster.coordinator();
    cluster.cutline(old, "snapshot").exits_with(0);
    cluster.skip_to_now();
    let frozen = disks[old].freeze();
    cluster.cutline(cluster.others(old)[0], "snapshot");
    cluster.next("coordinator_elected");
    cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0);
    drop(frozen);
    cluster.wait_until("its return", |cluster| {
        cluster.all("node_up").iter().filter(|it| cluster.machine_in(it) == old).count() > 1
    });
    let started = Vec::from_iter(cluster.all("snapshot_started").iter().map(|it| it.snapshot()));
    assert!(started.is_sorted(), "{started:?}");
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_spare_that_has_lost_its_mount_is_left_out() {
    if !mounts::go_private() {
        return;
    }
    let cluster = Cluster::new(&Workload::new(2, program("files/append")).args("1000"), 2, 2);
    let views = cluster.sandbox.make_folder("views");
    let work = cluster.sandbox.path("work");
    (0..4).for_each(|machine| std::os::unix::fs::symlink(&work, views.join(machine.to_string())).unwrap());
    let mut cluster = cluster.with_views(views).options("--shared .").running();
    let mut hide = Command::new("nsenter");
    hide.args(["--mount", "--target", &cluster.processes(2, "cutline")[0].to_string()]);
    assert!(hide.args(["mount", "-t", "tmpfs", "none"]).arg(&work).status().unwrap().success());
    cluster.kill(1);
    cluster.is_restored();
    assert_eq!(cluster.machine_of(1), 3);
    cluster.hurry();
    cluster.exit_with(&[0, 3], 0);
}

#[test]
fn a_suspension_ends_the_command_even_if_it_ends_the_nodes_first() {
    let mut job = ring().start();
    job.fresh_commit();
    let nodes = ["n0", "n1", "n2"];
    nodes.iter().for_each(|node| job.freeze_node(node));
    let status = |job: &Job| fs::read_to_string(format!("/proc/{}/status", job.agent_of("n2"))).unwrap();
    job.wait_until("the last node to stop", |job| status(job).contains("(stopped)"));
    job.signal_command(Signal::TERM);
    let is_pending = |line: &str| line.starts_with("ShdPnd:") && line.ends_with("4000");
    job.wait_until("SIGTERM to be passed on", |job| status(job).lines().any(is_pending));
    // As when it comes before they can handle it.
    nodes.iter().for_each(|node| job.kill_node(node));
    job.wait().exits_with(75);
}

/// With `--dir` on the same disk, that is the last moment at which a snapshot finds room.
#[test]
fn a_rank_is_saved_before_it_writes_a_restart_file_that_will_not_fit_beside_the_deleted_one() {
    if !mounts::go_private() {
        return;
    }
    for how in ["delete", "empty", "script", "parts"] {
        let workload = Workload::new(1, program("files/replaces_restart")).arg(how);
        let sandbox = workload.sandbox();
        let work = sandbox.path("work");
        let flags = rustix::mount::MountFlags::empty();
        rustix::mount::mount("tmpfs", &work, "tmpfs", flags, c"size=400m").unwrap();
        std::os::unix::fs::symlink(sandbox.make_folder("work/state"), sandbox.path("state")).unwrap();
        if how == "parts" {
            (0..100).for_each(|it| sandbox.write(format!("work/part{it}"), "x".repeat(1 << 20)));
        } else {
            sandbox.write("work/restart", "x".repeat(100 << 20));
        }
        let mut job = workload.protected().interval("1h").options("--allow-memory-store").start_in(sandbox);
        job.prints("ready");
        // The stored runtime grows with the code. What it leaves holds two copies of a snapshot, and half a restart file.
        job.wait_until("the runtime", |job| job.sandbox.path("state/cutline-runtime/runtime.json").exists());
        let disk = rustix::fs::statvfs(&work).unwrap();
        let size_bytes = (disk.f_blocks - disk.f_bfree) * disk.f_frsize + (50 << 20);
        rustix::mount::mount_remount(&work, flags, format!("size={size_bytes}")).unwrap();
        job.cue("go");
        job.wait_until("a commit or a full disk", |job| {
            !job.all("snapshot_committed").is_empty() || job.stderr().contains("waits for room")
        });
        assert_ne!(job.all("snapshot_committed"), [], "{how}");
        job.wait().exits_with(0);
        rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
    }
}

/// A snapshot would refuse a job that runs unprotected because it cannot be saved.
#[test]
fn deleting_a_large_file_brings_no_snapshot_if_they_are_turned_off() {
    if !mounts::go_private() {
        return;
    }
    let workload = Workload::new(1, program("files/obedient")).arg("remove=restart");
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=199m").unwrap();
    std::os::unix::fs::symlink(sandbox.make_folder("work/state"), sandbox.path("state")).unwrap();
    sandbox.write("work/restart", "x".repeat(100 << 20));
    let mut job = workload.protected().interval("off").options("--allow-memory-store").start_in(sandbox);
    job.wait().exits_with(0);
    assert_eq!(job.all("snapshot_committed"), []);
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_disk_that_is_full_or_read_only_at_the_start_is_not_called_bad_usage() {
    if !as_root() {
        return;
    }
    for error in ["ENOSPC", "EROFS"] {
        let plan = ring().traced(&format!("-o /dev/null -e trace=fsync -e inject=fsync:error={error}"));
        plan.run().exits_with(69);
    }
}

#[test]
fn a_node_whose_logs_have_gone_read_only_does_not_hold_its_rank() {
    if !as_root() {
        return;
    }
    let mut job = ring().start();
    job.fresh_commit();
    let (node, log) = (job.node_of(0), job.sandbox.path("state/logs/rank-0.out"));
    let _injection = Injection::start(&[job.agent_of(&node)], "pwrite64:error=EROFS", &[log]);
    warns(&mut job, "Read-only file system");
    job.wait_until("the rank to be moved", |job| job.node_of(0) != node);
    job.ends_as_a_plain_run();
}

#[test]
fn commands_that_a_rank_leaves_in_the_background_do_not_stay_as_zombies() {
    let script =
        "for turn in 1 2 3; do sh -c 'sleep 0.1 & echo $! >>pids'; done; echo started; exec sleep 1000";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).protected().interval("off").start();
    job.prints("started");
    let pids = job.sandbox.read("work/pids");
    assert_eq!(pids.lines().count(), 3);
    job.wait_until("them to be gone", |_| {
        pids.lines().all(|pid| !fs::exists(format!("/proc/{pid}")).unwrap())
    });
}

#[test]
fn a_shortage_of_threads_does_not_end_the_job() {
    if !as_root() {
        return;
    }
    let script = "until [ -e $TEST_CUES/print ]; do sleep 0.1; done; echo the first line";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).protected().interval("off").start();
    job.ranks_start(1);
    let _shortage = Injection::start(&[job.command_pid()], "clone,clone3:error=EAGAIN", &[]);
    job.cue("print");
    assert_eq!(job.wait().exits_with(0).stdout, "the first line\n");
}

#[test]
fn a_signal_to_a_ranks_process_group_reaches_its_children_and_spares_its_node() {
    let shell = |script: &str| Workload::new(1, "sh").arg("-c").arg(script).protected().interval("off");
    let mut job = shell("sleep 1000 & trap 'echo heard' TERM; kill 0; wait $!; echo $?").start();
    assert_eq!(job.wait().exits_with(0).stdout, "heard\n143\n");
    let mut job = shell("kill -ABRT 0").start();
    job.wait().exits_with(134);
    assert_eq!(job.all("node_lost"), []);
}

#[test]
fn a_request_for_tapes_that_tar_tries_on_a_file_does_not_end_the_run() {
    let script = "echo 1 >a; echo 2 >b; tar -cf all.tar a && tar -rf all.tar b && tar -tf all.tar";
    let outcome = Workload::new(1, "sh").arg("-c").arg(script).protected().interval("off").run();
    assert_eq!(outcome.exits_with(0).stdout, "a\nb\n");
}

#[test]
fn a_connection_costs_only_the_snapshots_that_meet_it() {
    let mut job = Workload::new(1, program("files/caller")).protected().start();
    job.prints("calling");
    job.next_where("snapshot_aborted", |it| it.text("reason").contains("socket"));
    job.cue("answered");
    job.fresh_commit();
    job.finish().exits_with(0);
}

/// B92.
#[test]
fn a_job_that_a_connection_keeps_from_being_saved_again_stops() {
    let plan = Workload::new(1, program("files/caller")).arg("call").protected();
    let mut job = plan.options("--rank-timeout 2s").start();
    job.fresh_commit();
    job.cue("call");
    job.wait().exits_with(2).says("can no longer be saved").says("socket");
}

#[test]
fn a_standard_error_that_nobody_reads_holds_up_no_coordinator() {
    // A pipe that is open at both ends, and full.
    let script =
        "mkfifo ../tmp/$$; exec 2<>../tmp/$$; dd if=/dev/zero of=../tmp/$$ oflag=nonblock 2>/dev/null";
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 1).after_shell(script).running();
    let rank = cluster.all("rank_started").pop().unwrap().number("pid");
    kill_process(Pid::from_raw(rank as i32).unwrap(), Signal::KILL).unwrap();
    cluster.is_restored();
    cluster.fresh_commit();
    assert_eq!((cluster.all("node_lost").len(), cluster.all("coordinator_elected").len()), (0, 1));
}

#[test]
fn piped_input_that_is_too_long_to_keep_is_refused() {
    let sandbox = cutline_tests::Sandbox::default();
    let mut command = sandbox.command("sh");
    command.args(["-c", r#"cat /dev/zero | "$0" run --interval off -n 1 wc -c"#]);
    sandbox.run(command.arg(sandbox.cutline().get_program())).exits_with(2).says("`< file`");
}

#[test]
fn a_job_that_a_lasting_child_keeps_from_ever_being_saved_is_refused() {
    let shell =
        |script: &str| Workload::new(1, "sh").arg("-c").arg(script).protected().options("--rank-timeout 1s");
    // No process with a terminal can be saved. The first snapshot is not to come before the child.
    let outcome = shell("sleep 1000 3</dev/ptmx & exec sleep 1001").interval("3s").start().wait();
    outcome.exits_with(2).says("`sleep 1000`").says("--interval off");
    // A rank that waits for its child will be rid of it.
    shell("sleep 10 3</dev/ptmx; echo done").interval("3s").start().wait().exits_with(0);
}

/// B92. The wrapper waits for a child all along, but not for that one.
#[test]
fn so_is_one_whose_wrapper_has_started_that_child_beside_the_model() {
    let script =
        "sleep 1000 3</dev/ptmx & /usr/bin/python3 -c 'from mpi4py import MPI\nwhile True: pass'; true";
    let plan = Workload::new(1, "sh").arg("-c").arg(script).protected().options("--rank-timeout 1s");
    plan.interval("3s").start().wait().exits_with(2).says("has never been saved").says("`sleep 1000`");
}

#[test]
fn a_busy_child_beside_a_rank_that_goes_its_own_way_is_refused_too() {
    let script = "while :; do :; done 3</dev/ptmx & while :; do :; done";
    let plan = Workload::new(1, "sh").arg("-c").arg(script).protected().options("--rank-timeout 1s");
    plan.interval("3s").start().wait().exits_with(2).says("has never been saved");
}

#[test]
fn a_sleeping_child_that_its_rank_keeps_asking_after_does_not_end_the_job() {
    let script = "import subprocess, time\nchild = subprocess.Popen(['sh', '-c', 'exec sleep 11 3</dev/ptmx'])\nwhile child.poll() is None: time.sleep(0.7)";
    let plan = Workload::new(1, "python3").arg("-c").arg(script).protected().options("--rank-timeout 2s");
    plan.interval("1s").start().wait().exits_with(0);
}

#[test]
fn a_child_that_is_waited_for_in_other_ways_or_is_at_work_does_not_end_the_job() {
    let python = |call: &str| ("python3", format!("import subprocess; subprocess.run({call})"));
    let jobs = [
        ("dash", "sleep 12 3</dev/ptmx & wait".into()),
        python("['sh', '-c', 'exec sleep 12 3</dev/ptmx'], capture_output=True"),
        python("['timeout', '12', 'sh', '-c', 'while :; do :; done 3</dev/ptmx'], timeout=600"),
    ];
    let start = |(program, script): (&str, String)| {
        let plan = Workload::new(1, program).arg("-c").arg(&script).protected();
        plan.options("--rank-timeout 2s").interval("1s").start()
    };
    for mut job in jobs.map(start) {
        job.wait().exits_with(0);
    }
}

#[test]
fn a_child_that_a_thread_waits_for_or_that_is_to_leave_a_file_does_not_end_the_job() {
    let in_thread = |call: &str| {
        format!(
            "t = threading.Thread(target=lambda: {call}); t.start()\nwhile t.is_alive(): sum(range(9999))"
        )
    };
    let scripts = [
        in_thread("subprocess.run(['sh', '-c', 'exec sleep 10 3</dev/ptmx'], capture_output=True)"),
        in_thread("subprocess.run(['sh', '-c', 'exec sleep 10 3</dev/ptmx'], timeout=600)"),
        in_thread("(c := subprocess.Popen(['sh', '-c', 'exec sleep 10 3</dev/ptmx'], stdout=-1), select.select([c.stdout], [], []), c.wait())"),
        "c = subprocess.Popen('sleep 10 3</dev/ptmx; : >done', shell=True)\nwhile not os.path.exists('done'): time.sleep(0.2)\nc.wait()".into(),
    ];
    let start = |script: String| {
        let script = format!("import os, select, subprocess, threading, time\n{script}");
        let plan = Workload::new(1, "python3").arg("-c").arg(&script).protected();
        plan.options("--rank-timeout 2s").interval("1s").start()
    };
    for mut job in scripts.map(start) {
        job.wait().exits_with(0);
    }
}

#[test]
fn a_deadlock_in_a_loop_of_tests_is_named_and_tests_between_slices_of_work_are_not() {
    is_named_only_once_it_waits("deadlock_in_tests");
}

#[test]
fn a_deadlock_of_several_threads_is_named_only_when_all_of_them_wait() {
    is_named_only_once_it_waits("deadlock_of_threads");
}

fn is_named_only_once_it_waits(name: &str) {
    let plan = Workload::new(2, program(name)).protected().options("--stall-timeout 1s");
    let mut job = plan.interval("1s").start();
    job.prints("working");
    (0..3).for_each(|_| _ = job.fresh_commit());
    assert_eq!(job.all("job_stalled"), []);
    job.cue("wait");
    job.next("job_stalled");
}

#[test]
fn a_deadlock_is_named_and_a_wait_for_a_rank_that_is_at_work_is_not() {
    let plan = Workload::new(3, program("deadlock")).protected().options("--stall-timeout 1s");
    let mut job = plan.interval("1s").start();
    job.prints("working");
    (0..3).for_each(|_| _ = job.fresh_commit());
    assert_eq!(job.all("job_stalled"), []);
    job.cue("wait");
    job.next("job_stalled");
    job.wait_until("the user is told", |job| job.stderr().contains("has probably deadlocked"));
}
