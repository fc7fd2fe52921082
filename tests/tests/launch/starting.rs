//! Where a job may start: who else has its `--dir`, and what its paths and hosts are called.

use cutline_tests::*;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

fn model() -> Workload {
    let script =
        "echo began >>log; echo ready; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; echo ended >>log";
    Workload::new(1, "bash").arg("-c").arg(script)
}

/// Each mount of bindfs has locks of its own, as each machine has on some parallel file systems.
struct Machine(PathBuf);

impl Machine {
    fn mount(sandbox: &Sandbox, name: &str) -> Self {
        let (served, point) = (sandbox.make_folder("served"), sandbox.make_folder(name));
        assert!(std::process::Command::new("bindfs").args([&served, &point]).status().unwrap().success());
        Self(point)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, rustix::mount::UnmountFlags::DETACH);
    }
}

/// B2206.
#[test]
fn a_dir_is_kept_from_a_machine_that_cannot_see_its_lock_until_the_holder_has_died() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let sandbox = model().sandbox();
    let machines = ["one", "two"].map(|name| Machine::mount(&sandbox, name));
    let on = |machine| model().protected().interval("off").options(&format!("--dir ../{machine}/state"));
    let mut job = on("one").start_in(sandbox);
    let _machines = machines;
    job.prints("ready");
    job.sandbox.run(job.sandbox.cutline().args(["snapshot", "--dir", "../one/state"])).exits_with(0);
    for words in ["run --dir ../two/state --fresh -n 1 true", "prune --dir ../two/state"] {
        let refused = job.sandbox.run(job.sandbox.cutline().args(words.split(' ')));
        refused.exits_with(2).says("on another machine");
    }
    job.kill_everything();
    job.run_instead(&on("two"));
    assert_eq!(job.next("restore_finished").snapshot(), Some(1));
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "began\nended\n");
    assert_eq!(std::fs::read_dir(job.sandbox.path("served/state/holders")).unwrap().count(), 0);
}

#[test]
fn a_holder_that_was_frozen_gives_way_to_the_machine_that_has_taken_its_dir_over() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let sandbox = model().sandbox();
    let machines = ["one", "two"].map(|name| Machine::mount(&sandbox, name));
    let mut job = model().protected().interval("off").options("--dir ../one/state").start_in(sandbox);
    let _machines = machines;
    job.prints("ready");
    let frozen = job.sandbox.processes();
    let signal = |signal| frozen.iter().for_each(|pid| _ = rustix::process::kill_process(*pid, signal));
    signal(Signal::STOP);
    let mut second = job.sandbox.cutline();
    second.args("run --dir ../two/state --exclude ../go --fresh -n 1 sh -c".split(' '));
    let mut second =
        job.sandbox.spawn(second.arg(": >up; until [ -e ../go ]; do sleep 0.05; done; echo new >new"));
    patiently("the second job", || job.sandbox.path("work/up").exists().then_some(()));
    // The command alone, since its nodes could only make it end in another way.
    rustix::process::kill_process(job.command_pid(), Signal::CONT).unwrap();
    patiently("the first command to end", || job.has_ended().then_some(()));
    signal(Signal::CONT);
    assert!(job.stderr().contains("has taken over"), "{}", job.stderr());
    job.sandbox.write("go", "");
    assert!(second.wait().unwrap().success());
    assert_eq!(job.sandbox.read("work/new"), "new\n");
}

/// B102.
#[test]
fn a_data_disk_whose_ext4_has_no_journal_is_refused_before_anything_is_written() {
    for (features, code) in [("^has_journal", 2), ("has_journal", 0)] {
        let sandbox = Sandbox::default();
        let Some(_disk) = Disk::forgetful(sandbox.path("work")) else { return };
        let script = format!(
            "truncate -s 32M image; /sbin/mkfs.ext4 -q -O {features} image; umount work; mount image work
            chown --reference=tmp work"
        );
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", &script]).current_dir(sandbox.path("")).status().unwrap().success());
        let mut run = sandbox.cutline();
        run.env_remove("CUTLINE_ALLOW_MEMORY_STORE").args("run --dir ../state -n 1 touch made".split(' '));
        let outcome = sandbox.run(&mut run).exits_with(code);
        assert_eq!(outcome.stderr.contains("no journal of its own"), code == 2);
        assert_eq!(sandbox.path("work/made").exists(), code == 0);
    }
}

#[test]
fn a_path_that_is_not_utf_8_is_named_as_the_cause() {
    let sandbox = Sandbox::default();
    let latin = sandbox.make_folder(std::ffi::OsStr::from_bytes(b"m\xfcller"));
    let mut command = sandbox.cutline();
    command.current_dir(&latin).args(["run", "--dir", "../state", "-n", "1", "true"]);
    sandbox.run(&mut command).exits_with(2).says("the working directory").says("UTF-8");
    for option in ["--dir", "--archive", "--exclude", "--wdir"] {
        let mut command = sandbox.cutline();
        command.args(["run", option]).arg(&latin).args(["-n", "1", "true"]);
        sandbox.run(&mut command).exits_with(2).says(&format!("the path of {option}")).says("UTF-8");
    }
}

/// B2105.
#[test]
fn a_host_file_may_name_the_user_and_have_a_comment_in_latin_1() {
    if !as_root() {
        return;
    }
    let sandbox = model().sandbox();
    let hosts = Sshd::start(&sandbox, 2).hosts;
    sandbox.write("sshd/ssh_config", sandbox.read("sshd/ssh_config").replace("User tester", "User unknown"));
    sandbox.write(
        "sshd/hosts",
        [&b"# M\xfcller\n"[..], format!("tester@{}\n{} username=tester", hosts[0], hosts[1]).as_bytes()]
            .concat(),
    );
    let mut job = Workload::new(2, "true").protected().by_ssh().spares(0).start_in(sandbox);
    job.wait().exits_with(0);
    assert_eq!(job.all("rank_started").len(), 2);
}
