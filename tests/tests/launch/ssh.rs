//! With `--hostfile`, one command starts the job on every host, and behaves as if it ran here.

use cutline_tests::{Job, Plan, Sandbox, Signal, Sshd, Workload, patiently, program};
use std::fs;

fn ring() -> Workload {
    Workload::new(4, program("ring"))
}

fn start(workload: Workload, hosts: usize, plan: impl FnOnce(Plan) -> Plan) -> Job {
    let sandbox = workload.sandbox();
    Sshd::start(&sandbox, hosts);
    plan(workload.protected().by_ssh()).start_in(sandbox)
}

fn cutline_processes(job: &Job) -> usize {
    let executables =
        job.sandbox.processes().into_iter().flat_map(|pid| fs::read_link(format!("/proc/{pid}/exe")));
    executables.filter(|executable| !executable.ends_with("sshd")).count()
}

#[test]
fn hosts_die_and_come_back_the_coordinators_too_and_not_a_line_repeats() {
    let mut job = start(ring(), 3, |plan| plan);
    let saved = job.fresh_commit();
    let coordinator = job.coordinator();
    job.destroy_node(&coordinator);
    job.next_where("node_up", |event| event.node() == coordinator);
    job.fresh_commit();
    job.kill_node(&job.node_of(0));
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run();
    assert_eq!(job.all("job_finished").len(), 1);
    job.cutline("status --exit-code").exits_with(0);
}

#[test]
fn ctrl_c_and_suspend_stop_every_host_and_the_same_command_resumes() {
    let mut job = start(ring(), 3, |plan| plan);
    let saved = job.fresh_commit();
    job.signal_command(Signal::INT);
    job.wait().exits_with(130);
    patiently("every host to stop", || (cutline_processes(&job) == 0).then_some(()));

    job.run_again();
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    let suspended = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64();
    job.wait().exits_with(75);
    job.run_again();
    assert_eq!(job.next("restore_finished").snapshot(), suspended);
    job.signal_command(Signal::TERM);
    job.wait().exits_with(75);
    job.run_again();
    job.ends_as_a_plain_run();
}

#[test]
fn input_environment_and_exit_code_cross_the_line_and_fresh_starts_anew() {
    let script = r#"[ $PMI_RANK = 1 ] || { read word; echo "$word $GREETING"; exit 7; }"#;
    let workload = Workload::new(2, "bash").arg("-c").arg(script).env("GREETING", "it's me");
    let (sandbox, plan) = (workload.sandbox(), workload.protected().by_ssh().spares(0));
    Sshd::start(&sandbox, 2);
    sandbox.write("stdin", "hello\n");
    let mut job = plan.start_in(sandbox);
    assert_eq!(job.wait().exits_with(7).stdout, "hello it's me\n");
    job.run_instead(&plan.clone().options("--once"));
    job.wait().exits_with(7).says("already finished");
    job.run_instead(&plan.options("--fresh"));
    assert_eq!(job.wait().exits_with(7).stdout, "hello it's me\n".repeat(2));
}

#[test]
fn the_key_is_in_no_argument_environment_or_log_and_a_killed_command_takes_the_hosts_along() {
    let mut job = start(ring(), 3, |plan| plan.env("CUTLINE_LOG", "debug"));
    job.fresh_commit();
    let hosts_key = job.store_of(&job.node_of(0)).join("../../hosts.key");
    for key in [job.sandbox.path("state/local.key"), hosts_key] {
        let key = fs::read_to_string(key).unwrap();
        let of_process = |pid| ["cmdline", "environ"].map(|file| format!("/proc/{pid}/{file}"));
        let mut grep = std::process::Command::new("grep");
        grep.args(["-rlsF", "--devices=skip", "--exclude=*.key", "--exclude-dir=bin", key.trim()]);
        grep.arg(job.sandbox.path("")).args(job.sandbox.processes().into_iter().flat_map(of_process));
        assert_eq!(String::from_utf8_lossy(&grep.output().unwrap().stdout), "");
    }
    job.signal_command(Signal::KILL);
    patiently("every host to stop", || (cutline_processes(&job) == 0).then_some(()));
}

#[test]
fn a_host_that_cannot_be_reached_is_named_and_costs_a_spare_or_the_start() {
    let sandbox = ring().sandbox();
    let hosts = Sshd::start(&sandbox, 2).hosts;
    let deaf = format!("{}0", hosts[0]);
    sandbox.write("sshd/hosts", [&*deaf, &hosts[0], &hosts[1]].join("\n"));
    let mut job = ring().protected().by_ssh().spares(0).start_in(sandbox);
    job.wait().exits_with(69).says(&format!("cannot start a node on {deaf}")).says("Connection refused");
    job.run_instead(&ring().protected().by_ssh().spares(1));
    job.ends_as_a_plain_run();
}

#[test]
fn a_host_that_falls_silent_for_good_holds_up_neither_the_output_nor_the_end() {
    let mut job = start(ring(), 3, |plan| plan);
    job.fresh_commit();
    job.freeze_node(&job.coordinator());
    job.next("coordinator_elected");
    job.ends_as_a_plain_run();
}

#[test]
fn beside_the_command_doctor_reaches_the_hosts_and_verify_vouches_for_nothing() {
    // It must outlast the commands, however long they take.
    let mut job = start(ring().args("1000000"), 3, |plan| plan);
    job.fresh_commit();
    job.cutline("verify").exits_with(2).says("nothing was read");
    let findings = job.cutline("doctor --json").json();
    let links = findings.as_array().unwrap().iter().find(|finding| finding["check"] == "links").unwrap();
    assert_eq!(links["verdict"], "ok", "{links}");

    let on_a_host = job.store_of(&job.node_of(0)).join("../..");
    let said =
        job.sandbox.run(job.sandbox.cutline().args(["verify", "--dir"]).arg(on_a_host)).exits_with(0).stdout;
    assert!(said.contains("on other machines were not read") && !said.contains("all is well"), "{said}");
}

#[test]
fn hosts_may_be_named_on_the_command_line() {
    let sandbox = Sandbox::default();
    let (hosts, program) = (Sshd::start(&sandbox, 2).hosts, sandbox.install(&program("launch/introduce")));
    let mut command = sandbox.cutline();
    command.args([
        "run",
        "--dir",
        "../state",
        "--ssh",
        "ssh -F ../sshd/ssh_config",
        "-H",
        &hosts.join(":4,"),
    ]);
    let outcome = sandbox.run(command.args(["--ntasks-per-node", "1"]).arg(program)).exits_with(0);
    assert_eq!(outcome.stdout, "0/1 in work\n".repeat(2));
}

#[test]
fn the_next_run_starts_on_the_hosts_where_the_last_one_ended() {
    let mut job = start(ring(), 3, |plan| plan.options("--local ../own"));
    job.fresh_commit();
    let lost = job.node_of(0);
    job.kill_node(&lost);
    job.next("restore_finished");
    let spare = job.node_of(0);
    job.finish().exits_with(0);
    job.run_again();
    job.wait().exits_with(0);
    assert!(job.node_of(0) == spare && spare != lost, "{}", job.stderr());
}

#[test]
fn a_host_that_comes_back_before_its_mounts_is_called_again() {
    let mut job = start(ring(), 3, |plan| plan);
    job.wait_until("every host", |job| job.all("node_up").len() == 3);
    job.fresh_commit();
    let (node, program) = (job.node_of(0), job.sandbox.path("bin/ring"));
    fs::rename(&program, program.with_extension("away")).unwrap();
    job.kill_node(&node);
    job.wait_until("its refusal", |job| job.stderr().contains("no such program"));
    fs::rename(program.with_extension("away"), &program).unwrap();
    job.next_where("node_up", |event| event.node() == node);
    job.ends_as_a_plain_run();
}

/// Notes its start, and its end once the cue `hurry` has come.
fn two_lines() -> Workload {
    let script = "echo 1 >>log; echo begun; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; echo 2 >>log";
    Workload::new(1, "bash").arg("-c").arg(script)
}

/// B850.
#[test]
fn hosts_that_have_lost_their_snapshots_do_not_start_anew_among_the_jobs_files() {
    let mut job = start(two_lines(), 3, |plan| plan);
    job.prints("begun");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let mut purge = job.sandbox.command("sh");
    job.sandbox.run(purge.args(["-c", "rm -r ../state/cutline-*"])).exits_with(0);
    job.run_again();
    job.finish().exits_with(65).says("--fresh");
    assert_eq!(job.sandbox.read("work/log"), "1\n");
    job.run_instead(&two_lines().protected().by_ssh().options("--fresh"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "1\n1\n2\n");
}

/// B851.
#[test]
fn a_loop_runs_every_segment_although_its_archive_is_full() {
    if !(cutline_tests::as_root() && cutline_tests::mounts::go_private()) {
        return;
    }
    let sandbox = two_lines().sandbox();
    let disk = sandbox.make_folder("disk");
    rustix::mount::mount("tmpfs", &disk, "tmpfs", rustix::mount::MountFlags::empty(), c"size=1m").unwrap();
    fs::write(disk.join("ballast"), vec![1; 2 << 20]).unwrap_err();
    Sshd::start(&sandbox, 3);
    let plan = two_lines().protected().by_ssh().interval("off").options("--archive ../disk/archive");
    let mut job = plan.start_in(sandbox);
    job.finish().exits_with(0);
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "1\n2\n".repeat(2));
    rustix::mount::unmount(&disk, rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// B852.
#[test]
fn a_loop_runs_every_segment_although_the_command_could_not_note_an_end() {
    use std::os::unix::fs::PermissionsExt;
    let mut job = start(two_lines(), 3, |plan| plan.interval("off"));
    job.prints("begun");
    let place = job.sandbox.make_folder("state/nodes");
    fs::set_permissions(&place, fs::Permissions::from_mode(0o500)).unwrap();
    job.finish().exits_with(0);
    assert_eq!(fs::read_dir(&place).unwrap().count(), 0);
    fs::set_permissions(&place, fs::Permissions::from_mode(0o700)).unwrap();
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "1\n2\n".repeat(2));
}

/// B859.
#[test]
fn another_job_does_not_read_the_input_of_a_command_that_found_no_host() {
    let sandbox = Sandbox::default();
    sandbox.write("stdin", "trial\n");
    sandbox.write("sshd/hosts", "127.0.0.1\n127.0.0.2\n");
    sandbox.write("ssh", "until [ -e ../state/stdin.end ]; do sleep 0.05; done; exit 255");
    let plan = two_lines().protected().by_ssh().spares(0).env("CUTLINE_SSH", "sh ../ssh");
    let mut job = plan.start_in(sandbox);
    job.wait().exits_with(69);
    job.sandbox.write("stdin", "");
    job.run_instead(&Workload::new(1, "bash").arg("-c").arg("read word; echo read:$word").protected());
    assert_eq!(job.wait().exits_with(0).stdout, "read:\n");
}

/// B915.
#[test]
fn fresh_does_not_count_again_for_hosts_that_come_back_empty() {
    let sandbox = two_lines().sandbox();
    Sshd::start(&sandbox, 2);
    sandbox.write("ssh", "[ ! -e ../down ] && exec ssh -F ../sshd/ssh_config \"$@\"");
    let plan = two_lines().protected().by_ssh().spares(0).interval("off").options("--fresh");
    let mut job = plan.env("CUTLINE_SSH", "sh ../ssh").start_in(sandbox);
    job.prints("begun");
    job.snapshot_now();
    job.wait_until("both hosts", |job| job.all("node_up").len() == 2);
    job.sandbox.write("down", "");
    let nodes = Vec::from_iter(job.all("node_up").iter().map(|event| event.node().to_owned()));
    nodes.iter().for_each(|node| job.kill_node(node));
    patiently("every host to stop", || (cutline_processes(&job) == 1).then_some(()));
    let mut purge = job.sandbox.command("sh");
    job.sandbox
        .run(purge.args(["-c", "until rm -rf ../state/cutline-*; do :; done; rm ../down"]))
        .exits_with(0);
    job.finish().exits_with(65);
    assert_eq!(job.sandbox.read("work/log"), "1\n");
}

/// No PBS or LSF server can be had, so these are their variables, files and answers as their manuals give them.
fn runs_in_two_allocations_of(variables: [&str; 2], asking: &str, answer: &str, remote_shell: &str) {
    let workload = Workload::new(6, program("ring")).args("20000");
    let sandbox = workload.sandbox();
    let hosts = Sshd::start(&sandbox, 6).hosts;
    // Without a `$TMPDIR`, the hosts of the first allocation would leave their directories in `/var/tmp`.
    let config = sandbox.path("sshd/ssh_config");
    let ssh = format!("exec /usr/bin/ssh -o SendEnv=TMPDIR -F {} \"$@\"", config.display());
    for (name, script) in [(asking, "cat ../answer"), (remote_shell, &ssh)] {
        sandbox.write(format!("batch/{name}"), format!("#!/bin/sh\n{script}\n"));
        sandbox.run(sandbox.command("chmod").args(["+x", &format!("../batch/{name}")])).exits_with(0);
    }
    let run = |hosts: &[String]| {
        sandbox.write("nodes", String::from_iter(hosts.iter().map(|host| format!("{host}\n{host}\n"))));
        let mut command = sandbox.cutline();
        command.env("PATH", format!("{}:/usr/bin:/bin", sandbox.path("batch").display()));
        command.env(variables[0], sandbox.path("nodes")).env(variables[1], "4711");
        command.args(["run", "--events", "../events"]).arg(sandbox.install(&program("ring"))).arg("20000");
        sandbox.run(command.env("TEST_CUES", sandbox.path("cues")))
    };
    sandbox.write("answer", answer);
    let first = run(&hosts[..3]).exits_with(75).says("time is up");
    sandbox.write("answer", "");
    sandbox.write("cues/hurry", "");
    let second = run(&hosts[3..]).exits_with(0);
    assert!(hosts[3..].iter().all(|host| sandbox.read("events").contains(&format!("\"{host}:"))));
    sandbox.run(sandbox.command("sh").args(["-c", "rm -r .cutline .cutline.archive-*"])).exits_with(0);
    // A file that has been emptied gets the earlier lines again.
    let has_all = second.stdout.starts_with(first.stdout.lines().next().unwrap_or_default());
    workload.assert_as_plain(&if has_all { second.stdout } else { first.stdout + &second.stdout }, &sandbox);
}

#[test]
fn under_pbs_a_job_takes_the_allocation_suspends_before_the_time_limit_and_resumes_on_other_nodes() {
    runs_in_two_allocations_of(
        ["PBS_NODEFILE", "PBS_JOBID"],
        "qstat",
        "    Resource_List.walltime = 00:00:12\n",
        "ssh",
    );
}

#[test]
fn under_lsf_a_job_takes_the_allocation_suspends_before_the_time_limit_and_resumes_on_other_nodes() {
    runs_in_two_allocations_of(["LSB_DJOB_HOSTFILE", "LSB_JOBID"], "bjobs", "1.0 48 second(s)\n", "blaunch");
}

#[test]
fn a_signal_crosses_the_line_to_each_rank_once() {
    let mut job = start(Workload::new(3, program("launch/signalled")), 3, |plan| plan);
    job.prints("ready");
    job.signal_command(Signal::USR2);
    job.prints("signalled");
    job.cue("hurry");
    assert_eq!(job.wait().exits_with(0).stdout, "ready\nsignalled\n3 signals\n");
}

#[test]
fn sigterm_to_the_command_and_its_ssh_clients_saves_the_run_and_their_death_is_no_suspension() {
    let mut job = start(ring(), 3, |plan| plan.interval("off").env("DISPLAY_EVERY", "10"));
    let signal_clients = |job: &Job, signal| {
        let is_client =
            |pid: &_| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it.ends_with("ssh"));
        let clients = Vec::from_iter(job.sandbox.processes().into_iter().filter(is_client));
        assert_eq!(clients.len(), 3);
        clients.into_iter().for_each(|pid| rustix::process::kill_process(pid, signal).unwrap());
    };
    job.ranks_start(4);
    let environment = fs::read(format!("/proc/{}/environ", job.pid_of(0))).unwrap();
    assert!(String::from_utf8_lossy(&environment).contains("DISPLAY_EVERY=10"));
    signal_clients(&job, Signal::TERM);
    job.signal_command(Signal::TERM);
    job.wait().exits_with(75);

    job.run_again();
    assert!(job.next("restore_finished").snapshot().is_some());
    signal_clients(&job, Signal::STOP);
    job.signal_command(Signal::TERM);
    signal_clients(&job, Signal::KILL);
    job.wait().exits_with(69).says("before the run had been suspended");
}

#[test]
fn hosts_that_keep_their_commits_in_the_archive_survive_a_loss() {
    let mut job =
        start(ring(), 3, |plan| plan.options("--store archive --archive ../archive --trust-archive"));
    let saved = job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run();
}
