//! A rank's children: they end the job and outlive it as under `mpirun`, and one that holds up a snapshot is named.

use cutline_tests::{Job, Sshd, Workload, patiently, program};

fn parent(when: &str, command: &str) -> Workload {
    Workload::new(2, program("streams/parent")).arg(when).arg(command)
}

/// The program behind a wrapper script that sends its output through `filter`.
fn behind_a_filter(filter: &str) -> Job {
    let script = format!("exec ../bin/parent > >({filter})");
    let workload = Workload::new(2, "bash").arg("-c").arg(&script);
    let sandbox = workload.sandbox();
    std::fs::rename(sandbox.install(&program("streams/parent")), sandbox.path("bin/parent")).unwrap();
    workload.protected().start_in(sandbox)
}

#[track_caller]
fn names_the_child(job: &mut Job, command: &str) {
    let event = job.next("snapshot_waiting");
    let (rank, reason) = (event.number("rank"), event.text("reason"));
    assert_eq!(event.node(), job.node_of(rank as usize));
    assert_eq!(event.snapshot(), job.all("snapshot_started").last().unwrap().snapshot());
    let pid = reason.split_once("pid ").unwrap().1.split(' ').next().unwrap();
    assert!(job.sandbox.read(format!("/proc/{pid}/cmdline")).replace('\0', " ").contains(command));
    assert!(reason.contains(command) && reason.contains("outside the job"), "{reason}");

    let sentence = format!("is waiting for rank {rank} on {}: {reason}", event.node());
    job.wait_until("the message", |job| job.stderr().contains(&sentence));
    job.wait_until("the status", |job| job.cutline("status").stdout.contains(&sentence));
    assert_eq!(job.stderr().matches("is waiting for rank").count(), 1);
}

/// Here and below, the child has a terminal open, and so cannot be saved.
#[test]
fn a_snapshot_that_waits_for_tee_names_it() {
    let mut job = behind_a_filter("exec tee -a log 3</dev/ptmx");
    names_the_child(&mut job, "tee -a log");
    assert!(job.finish().exits_with(0).stdout.ends_with("step 2999\n"));
    assert_eq!(job.sandbox.read("work/log"), job.stdout());
}

#[test]
fn a_snapshot_that_waits_for_a_pipe_to_gzip_names_it() {
    let mut job = parent("popen", "exec gzip -n >steps.gz 3</dev/ptmx").protected().start();
    names_the_child(&mut job, "gzip -n");
    job.ends_as_a_plain_run();
}

#[test]
fn a_snapshot_that_waits_for_a_background_monitor_names_it_and_commits_once_it_has_ended() {
    let monitor =
        "(exec 3</dev/ptmx; until [ -e $TEST_CUES/enough ]; do sleep 0.1 3<&-; done) >/dev/null 2>&1 &";
    let mut job = parent("first", monitor).protected().start();
    names_the_child(&mut job, "until [ -e");
    job.cue("enough");
    job.next("snapshot_committed");
    job.wait_until("a status without it", |job| !job.cutline("status").stdout.contains("is waiting"));
}

/// Each child lasts until the cue.
#[test]
fn a_snapshot_that_waits_for_a_child_names_it_and_commits_once_it_has_ended() {
    let wait = "[time.sleep(0.1) for _ in iter(lambda: os.path.exists('$TEST_CUES/enough'), True)]";
    let python = |holding: &str| {
        format!("python3 -c \"import ctypes, mmap, os, socket, time; it = {holding}; {wait}\" &")
    };
    for (child, command, cause) in [
        ("../bin/static $TEST_CUES/enough &".into(), "bin/static", "without cutline's library"),
        (python("socket.create_server(('127.0.0.1', 0))"), "python3 -c", "a socket of its own"),
        (python("mmap.mmap(-1, 1)"), "python3 -c", "shared memory"),
        (python("ctypes.CDLL(None).shmdt(0)"), "python3 -c", "calls shmdt"),
    ] {
        let workload = parent("first", &child);
        let sandbox = workload.sandbox();
        sandbox.write(
            "bin/static.c",
            "#include <unistd.h>\nint main(int n, char **a) { while (access(a[1], 0)) usleep(100000); }",
        );
        sandbox
            .run(sandbox.command("cc").args(["-static", "../bin/static.c", "-o", "../bin/static"]))
            .exits_with(0);
        let mut job = workload.protected().options("--exclude ../bin/static").start_in(sandbox);
        names_the_child(&mut job, command);
        assert!(job.stderr().contains(cause), "{}", job.stderr());
        job.cue("enough");
        job.fresh_commit();
        job.wait_until("a status without it", |job| !job.cutline("status").stdout.contains("is waiting"));
    }
}

/// Whether or not its rank waits for it, and in whichever way.
#[test]
fn a_lasting_child_is_saved_with_its_rank() {
    let script = "(sleep 1000 &); while :; do :; done & python3 -c \"import subprocess, threading; \
                  threading.Thread(target=lambda: subprocess.run(['sh', '-c', 'echo begun >&2; sleep 1000'], stdout=-1, timeout=600)).start()\" 2>&1";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).protected().start();
    job.prints("begun");
    let saved = job.fresh_commit();
    job.kill_rank(0);
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.fresh_commit();
}

/// B92.
#[test]
fn a_job_that_a_child_keeps_from_being_saved_again_stops_and_can_be_resumed() {
    let plan = parent("popen", "exec gzip -n >steps.gz 3</dev/ptmx").arg("pack").protected();
    let mut job = plan.clone().options("--rank-timeout 2s").start();
    job.fresh_commit();
    job.cue("pack");
    job.wait().exits_with(2).says("can no longer be saved").says("`gzip -n`").says("--interval off");
    job.run_instead(&plan.interval("off"));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

/// The rank is prepared between two of them, and has begun the next before it is told to cut.
#[test]
fn a_rank_that_runs_one_slow_command_after_another_is_saved() {
    let script = "echo begun; until [ -e $TEST_CUES/hurry ]; do line=$(sleep 2); done; echo ended";
    let mut job = Workload::new(1, "bash").arg("-c").arg(script).protected().interval("off").start();
    job.prints("begun");
    let saved = job.snapshot_now();
    job.kill_rank(0);
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    assert_eq!(job.finish().exits_with(0).stdout, "begun\nended\n");
}

#[test]
fn what_a_child_prints_after_the_ranks_have_exited_is_part_of_the_output() {
    let stdout = behind_a_filter("sleep 1; sort -rn -k2").finish().exits_with(0).stdout;
    assert_eq!(stdout.lines().count(), 3000);
}

#[test]
fn a_child_that_prints_once_its_rank_is_gone_is_waited_for_and_named() {
    let watcher = "(while kill -0 $PPID 2>/dev/null; do sleep 0.1; done; until [ -e ../go ]; do sleep 0.1; done; \
                   echo gone) &";
    let mut job = parent("last", watcher).protected().start();
    job.cue("hurry");
    job.wait_until("the child to be named", |job| job.stderr().contains("the job waits for its child"));
    job.sandbox.write("go", "");
    assert!(job.wait().exits_with(0).stdout.ends_with("step 2999\ngone\n"));
}

/// Leaves two children behind, of which one stays in its node's process group.
fn starts_archivers() -> Workload {
    let archiver = |name: &str| {
        format!(
            "sh -c 'exec 3>{name}; until [ -e ../ended ]; do sleep 0.1; done; echo history >&3; \
             gzip {name} && mv {name}.gz {name}.done' >/dev/null 2>&1 </dev/null &"
        )
    };
    let command = format!("setsid nohup {} nohup {}", archiver("a"), archiver("b"));
    parent("last", &command)
}

#[track_caller]
fn archivers_run_on(job: &mut Job) {
    job.finish().exits_with(0);
    job.sandbox.write("ended", "");
    let has = |name: &str| job.sandbox.path("work").join(name).exists();
    patiently("the children to finish", || (has("a.done") && has("b.done")).then_some(()));
    let unpacked = job.sandbox.run(job.sandbox.command("zcat").args(["a.done", "b.done"]));
    assert_eq!(unpacked.stdout, "history\nhistory\n");
    assert_eq!(job.sandbox.path("work").read_dir().unwrap().count(), 2);
}

#[test]
fn detached_children_run_on_after_a_successful_end_and_can_change_files() {
    archivers_run_on(&mut starts_archivers().protected().start());
}

#[test]
fn detached_children_run_on_after_a_job_that_was_started_by_ssh() {
    let workload = starts_archivers();
    let sandbox = workload.sandbox();
    Sshd::start(&sandbox, 3);
    archivers_run_on(&mut workload.protected().by_ssh().start_in(sandbox));
}

#[test]
fn detached_children_of_lost_work_are_killed_before_it_is_redone() {
    for kills_the_node in [false, true] {
        let command = "setsid sh -c 'echo $$ >$TEST_CUES/child; exec sleep 60' >/dev/null 2>&1 &";
        let mut job =
            parent("first", command).protected().interval("off").options("--exclude ../cues").start();
        job.wait_until("the child", |job| job.sandbox.read("cues/child").ends_with('\n'));
        let pid = job.sandbox.read("cues/child");
        if kills_the_node {
            job.kill_node(&job.node_of(0))
        } else {
            job.kill_rank(1)
        }
        job.next("restore_finished");
        assert_eq!(job.sandbox.read(format!("/proc/{}/cmdline", pid.trim())), "");
        job.kill_everything();
        job.sandbox.run(job.sandbox.command("kill").arg(job.sandbox.read("cues/child").trim()));
    }
}

#[test]
fn a_library_that_is_preloaded_with_env_is_loaded_beside_ours() {
    let workload = Workload::new(1, "grep").args("-o -e libresolv.so -e libcutline.so /proc/self/maps");
    let stdout = workload.protected().options("--env LD_PRELOAD=libresolv.so.2").run().exits_with(0).stdout;
    assert!(stdout.contains("libresolv.so") && stdout.contains("libcutline.so"), "{stdout}");
}
