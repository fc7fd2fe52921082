//! A job keeps the build that started it, whatever becomes of the install.

use cutline_tests::{
    Cluster, Event, Job, Plan, Sandbox, Signal, Slurm, Sshd, Workload, as_root, in_namespaces, patiently,
    program, released_build, repository,
};
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const FILES: [&str; 3] = ["cutline", "libcutline.so", "cutline-restorer"];

fn child_log() -> Workload {
    Workload::new(2, program("launch/child_log"))
}

fn local() -> Plan {
    child_log().protected().interval("off")
}

fn archived() -> Plan {
    local().options("--archive ../archive")
}

/// Not by this process: a child of another thread could still have a file open for writing when it is run.
fn copy(from: &Path, names: &[&str], to: &Path) {
    let files = names.iter().map(|name| from.join(name));
    assert!(Command::new("install").arg("-Dt").arg(to).args(files).status().unwrap().success());
}

/// Makes `tree` the install that the sandbox's commands come from.
fn switch_to(sandbox: &Sandbox, tree: &str) {
    fs::remove_file(sandbox.cutline().get_program()).unwrap();
    symlink(sandbox.path(tree).join("bin/cutline"), sandbox.path("bin/cutline")).unwrap();
}

/// Installs the tests' build as `tree`, with a note in the command that makes it a build of its own.
fn install(sandbox: &Sandbox, tree: &str) {
    let (original, tree) = (Sandbox::default(), sandbox.path(tree));
    fs::create_dir_all(tree.join("bin")).unwrap();
    original.write("note", tree.to_str().unwrap());
    let mut objcopy = Command::new("objcopy");
    objcopy.args(["--strip-debug", &format!("--add-section=.build={}", original.path("note").display())]);
    assert!(
        objcopy
            .arg(original.cutline().get_program())
            .arg(tree.join("bin/cutline"))
            .status()
            .unwrap()
            .success()
    );
    copy(&original.path("bin"), &FILES[1..], &library_directory(&tree));
}

fn library_directory(tree: &Path) -> PathBuf {
    let version = Command::new(tree.join("bin/cutline")).arg("--version").output().unwrap().stdout;
    let commit =
        str::from_utf8(&version).unwrap().split(['(', ')']).nth(1).expect("--version names the commit");
    tree.join(format!("lib/cutline/build-{commit}"))
}

fn with_old_install(sandbox: Sandbox) -> Sandbox {
    install(&sandbox, "old");
    switch_to(&sandbox, "old");
    sandbox
}

fn upgrade(sandbox: &Sandbox) {
    install(sandbox, "new");
    switch_to(sandbox, "new");
    fs::remove_dir_all(sandbox.path("old")).unwrap();
}

fn await_a_line(job: &mut Job) {
    let before = job.sandbox.read("work/child.log").len();
    job.wait_until("a child to write", |job| job.sandbox.read("work/child.log").len() > before);
}

fn suspend(job: &mut Job) {
    await_a_line(job);
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
}

fn lose_a_childs_work(job: &mut Job) {
    await_a_line(job);
    job.kill_rank(1);
    job.next("restore_finished");
}

fn runs(job: &Job, command: &str) -> bool {
    fs::read_link(format!("/proc/{}/exe", job.command_pid())).unwrap() == job.sandbox.path(command)
}

fn archived_runtimes(sandbox: &Sandbox) -> Vec<PathBuf> {
    fs::read_dir(sandbox.path("archive/cutline-runtime")).unwrap().map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_job_resumes_from_its_archive_after_its_install_has_gone_and_the_next_job_gets_the_new_build() {
    let mut job = archived().start_in(with_old_install(child_log().sandbox()));
    suspend(&mut job);
    upgrade(&job.sandbox);
    job.cutline("status --exit-code").exits_with(75);
    job.sandbox.run(job.sandbox.cutline().args(["verify", "--dir", "../archive"])).exits_with(0);

    job.next_allocation(&archived());
    assert!(job.next("restore_finished").snapshot().is_some());
    assert!(!runs(&job, "new/bin/cutline"));
    lose_a_childs_work(&mut job);
    job.ends_as_a_plain_run();
    assert!(
        archived_runtimes(&job.sandbox).is_empty() && !job.sandbox.path("state/cutline-runtime").exists()
    );

    job.run_instead(&archived().options("--once"));
    job.wait().exits_with(0).says("already finished");
    fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.run_instead(&archived());
    job.ranks_start(2);
    assert!(runs(&job, "new/bin/cutline"));
}

#[test]
fn a_running_job_is_not_touched_by_an_install_that_overwrites_its_files() {
    let mut job = local().start_in(with_old_install(child_log().sandbox()));
    await_a_line(&mut job);
    job.snapshot_now();
    for name in &FILES[1..] {
        fs::write(library_directory(&job.sandbox.path("old")).join(name), "").unwrap();
    }
    upgrade(&job.sandbox);
    let added = job.cutline("node start --json").exits_with(0).json();
    job.next_where("node_up", |event| added["node"] == event.node());
    lose_a_childs_work(&mut job);
    job.ends_as_a_plain_run();
}

#[test]
fn a_runtime_that_has_been_changed_is_never_run_and_fresh_needs_none() {
    let mut job = local().start_in(with_old_install(child_log().sandbox()));
    suspend(&mut job);
    upgrade(&job.sandbox);
    let library = job.sandbox.path("state/cutline-runtime/libcutline.so");
    let file = fs::File::options().write(true).open(&library).unwrap();
    file.set_permissions(fs::Permissions::from_mode(0o770)).unwrap();
    job.cutline("status").exits_with(2).says("needs the version of cutline that started it");
    file.set_permissions(fs::Permissions::from_mode(0o700)).unwrap();
    job.cutline("status").exits_with(0);

    file.write_all_at(b"changed", 1 << 20).unwrap();
    // As on a machine that has never had a good copy.
    fs::remove_dir_all(job.sandbox.path("tmp")).unwrap();
    job.sandbox.make_folder("tmp");
    job.run_again();
    job.wait().exits_with(2).says("libcutline.so has been changed").says("--fresh");
    job.run_instead(&local().options("--fresh"));
    job.ranks_start(2);
    assert!(runs(&job, "new/bin/cutline"));
}

#[test]
fn a_runtime_on_a_noexec_mount_is_run_from_a_copy() {
    use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
    if !in_namespaces() {
        return;
    }
    let sandbox = with_old_install(child_log().sandbox());
    mount("none", sandbox.make_folder("state"), "tmpfs", MountFlags::NOEXEC, None).unwrap();
    let mut job = local().start_in(sandbox);
    suspend(&mut job);
    upgrade(&job.sandbox);
    job.run_again();
    job.next("restore_finished");
    // Every build looks for programs in `../lib`.
    let copy = fs::read_link(format!("/proc/{}/exe", job.command_pid())).unwrap();
    let prefix = copy.ancestors().nth(2).and_then(Path::file_name).unwrap();
    assert!(prefix.to_str().unwrap().contains(".runtime-"), "{copy:?}");
    job.ends_as_a_plain_run();
    unmount(job.sandbox.path("state"), UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_replacement_with_a_newer_build_fetches_the_jobs_from_its_peers() {
    if !in_namespaces() {
        return;
    }
    let cluster = Cluster::new(&child_log().and(1, program("launch/child_log")), 3, 0);
    install(&cluster.sandbox, "old");
    switch_to(&cluster.sandbox, "old");
    let mut cluster = cluster.running();
    upgrade(&cluster.sandbox);
    cluster.destroy(2);
    cluster.start(3);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn ssh_hosts_with_a_newer_build_are_sent_the_jobs() {
    let sandbox = with_old_install(child_log().sandbox());
    Sshd::start(&sandbox, 3);
    let mut job = local().by_ssh().start_in(sandbox);
    await_a_line(&mut job);
    job.snapshot_now();
    // No host leaves a record with the command then.
    job.signal_command(Signal::KILL);
    patiently("the command to end", || job.has_ended().then_some(()));
    upgrade(&job.sandbox);
    // The hosts are not to find the copy that the command makes for itself.
    let own = job.sandbox.make_folder("own");
    job.run_instead(&local().by_ssh().env("TMPDIR", own.to_str().unwrap()));
    assert!(job.next("restore_finished").snapshot().is_some());
    lose_a_childs_work(&mut job);
    job.ends_as_a_plain_run();
}

#[test]
fn a_slurm_step_with_no_archive_finds_the_build_in_the_last_steps_directories() {
    let sandbox = with_old_install(child_log().sandbox());
    let slurm = Slurm::start(&sandbox);
    let program = sandbox.install(&program("launch/child_log"));
    let step = format!("srun cutline run --events ../events --interval off -n 2 {}", program.display());
    sandbox.write("job.sh", format!("#!/bin/sh\n{step}; echo $? >../first; until [ -e ../go ]; do sleep 0.1; done; {step}; echo $? >../second"));
    let job = slurm
        .run("sbatch --parsable --nodes=2 --output=../stdout --error=../stderr ../job.sh")
        .exits_with(0)
        .stdout;
    let await_file = |name| patiently(name, || Some(sandbox.read(name)).filter(|it| !it.is_empty()));
    await_file("work/child.log");
    slurm.run(&format!("scancel --signal=USR1 {}.0", job.trim())).exits_with(0);
    assert_eq!(await_file("first"), "75\n", "{}", sandbox.read("stderr"));
    upgrade(&sandbox);
    ["cues/hurry", "go"].iter().for_each(|name| sandbox.write(name, ""));
    assert_eq!(await_file("second"), "0\n", "{}", sandbox.read("stderr"));
    let events = Event::parse_all(&sandbox.read("events"));
    assert!(events.iter().any(|event| event.is("restore_finished") && event.snapshot().is_some()));
    child_log().assert_as_plain(&sandbox.read("stdout"), &sandbox);
}

#[test]
fn a_child_gets_the_library_also_if_its_environment_has_a_second_preload() {
    let workload = Workload::new(1, program("launch/two_preloads")).args("/bin/cat /proc/self/maps");
    let maps = workload.protected().run().exits_with(0).stdout;
    assert!(maps.contains("libresolv.so") && maps.contains("libcutline.so"), "{maps}");
}

#[test]
fn a_child_in_which_the_loader_would_ignore_the_library_is_refused() {
    if !as_root() {
        return;
    }
    let (sandbox, roots) = (Sandbox::default(), tempfile::tempdir().unwrap());
    let mut command = sandbox.cutline();
    command.uid(0).gid(0).current_dir(&roots).env("HOME", roots.path()).env("TMPDIR", roots.path());
    command.args(["run", "-n", "1", "bash", "-c", "setpriv --euid 65534 true; :"]);
    sandbox.run(&mut command).exits_with(2).says("another effective user");
}

#[test]
fn a_child_that_has_no_room_for_the_library_is_refused() {
    let workload = Workload::new(1, "bash").arg("-c").arg("prlimit --as=5000000 true; :");
    workload.protected().run().exits_with(2).says("no room for cutline's library");
}

#[test]
fn what_a_child_starts_after_the_jobs_end_is_not_told_to_preload_the_library() {
    let script = "setsid bash -c ': >up; until [ -e ../go ]; do sleep 0.1; done; env >draft; mv draft ../env' \
                  >/dev/null 2>&1 & until [ -e up ]; do sleep 0.1; done";
    let mut job = Workload::new(1, "bash").arg("-c").arg(script).protected().interval("off").start();
    job.wait().exits_with(0);
    job.sandbox.write("go", "");
    let environment = patiently("the child", || Some(job.sandbox.read("env")).filter(|it| !it.is_empty()));
    assert!(!environment.contains("LD_PRELOAD"), "{environment}");
}

/// A job that the release 4b149fb3 has suspended, from the install `old`. `new` ships that release, and is in use.
fn suspended_by_the_release(plan: Plan) -> Option<Job> {
    let (released, sandbox) = (released_build()?, child_log().sandbox());
    copy(&released, &FILES[..1], &sandbox.path("old/bin"));
    copy(&released, &FILES[1..], &sandbox.path("old/lib/cutline"));
    // A user's library was compiled elsewhere, and so is not the shipped one byte for byte.
    assert!(
        Command::new("strip").arg(sandbox.path("old/lib/cutline/libcutline.so")).status().unwrap().success()
    );
    install(&sandbox, "new");
    copy(&released, &FILES, &sandbox.path("new/lib/cutline/4b149fb3"));
    switch_to(&sandbox, "old");
    let mut job = plan.start_in(sandbox);
    suspend(&mut job);
    switch_to(&job.sandbox, "new");
    Some(job)
}

#[test]
fn a_job_of_the_release_resumes_through_a_loss_and_the_next_job_gets_the_new_build() {
    let Some(mut job) = suspended_by_the_release(archived()) else { return };
    job.cutline("status --exit-code").exits_with(75);
    job.next_allocation(&archived());
    assert!(job.next("restore_finished").snapshot().is_some());
    // The image of a rank that has been restored names its library too.
    job.snapshot_now();
    lose_a_childs_work(&mut job);
    job.ends_as_a_plain_run();

    job.run_instead(&archived().options("--once"));
    job.wait().exits_with(0).says("already finished");
    fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.run_instead(&local().options("--once --archive ../next"));
    job.ranks_start(2);
    assert!(runs(&job, "new/bin/cutline"));
}

#[test]
fn a_job_of_the_release_resumes_with_a_line_that_is_now_refused_and_with_the_variables_that_it_inherits() {
    let plan = local().options("--exclude n1").env("SLURM_JOB_NODELIST", "n1");
    let plan = plan.env("SLURM_JOB_ID", "7").env("SLURM_STEP_NODELIST", "of-another-job");
    let Some(mut job) = suspended_by_the_release(plan) else { return };
    job.run_again();
    assert!(job.next("restore_finished").snapshot().is_some());
    let variables = fs::read(format!("/proc/{}/environ", job.command_pid().as_raw_pid())).unwrap();
    assert!(String::from_utf8_lossy(&variables).contains("SLURM_STEP_NODELIST=of-another-job"));
    job.ends_as_a_plain_run();
    job.run_again();
    job.wait().exits_with(2).says("leaves a node out");
}

#[test]
fn a_job_of_the_release_is_refused_until_its_library_is_back() {
    let Some(mut job) = suspended_by_the_release(archived()) else { return };
    let (library, lines) =
        (job.sandbox.path("old/lib/cutline/libcutline.so"), job.sandbox.read("work/child.log"));
    fs::File::options().write(true).open(&library).unwrap().write_all_at(b"changed", 1 << 20).unwrap();
    job.run_again();
    job.wait().exits_with(2).says("which has changed");
    fs::remove_dir_all(job.sandbox.path("old")).unwrap();
    job.run_again();
    let shipped = job.sandbox.path("new/lib/cutline/4b149fb3");
    let cure = format!("install -D {}/libcutline.so {}", shipped.display(), library.display());
    job.wait().exits_with(2).says("which has gone").says(&cure);
    assert!(lines.starts_with(&job.sandbox.read("work/child.log")));

    copy(&shipped, &["libcutline.so"], library.parent().unwrap());
    job.run_again();
    assert!(job.next("restore_finished").snapshot().is_some());
    lose_a_childs_work(&mut job);
    job.ends_as_a_plain_run();
}

#[test]
fn a_job_of_the_release_that_has_lost_its_dir_is_not_started_again_on_top_of_its_files() {
    let Some(mut job) = suspended_by_the_release(local()) else { return };
    job.next_allocation(&local());
    job.wait().exits_with(65).says("--fresh");
    job.run_instead(&local().options("--fresh"));
    job.finish().exits_with(0);
    job.run_instead(&local());
    job.wait().exits_with(0);
}

#[test]
fn a_job_of_the_release_that_fresh_has_given_up_elsewhere_is_not_resumed() {
    for plan in [local, archived] {
        let Some(mut job) = suspended_by_the_release(plan()) else { return };
        let places = [job.sandbox.path("state"), job.sandbox.path("archive")]
            .map(|it| (it.with_extension("away"), it));
        places.iter().filter(|(_, it)| it.exists()).for_each(|(away, it)| fs::rename(it, away).unwrap());
        job.run_instead(&local().options("--fresh"));
        job.finish().exits_with(0);
        fs::remove_dir_all(&places[0].1).unwrap();
        places.iter().filter(|(away, _)| away.exists()).for_each(|(away, it)| fs::rename(away, it).unwrap());
        job.run_instead(&plan());
        job.wait().exits_with(65).says("given up by a --fresh");
    }
}

/// Like [`suspended_by_the_release`], for a release whose jobs store their runtime. Its install is removed.
fn suspended_by(commit: &str, plan: Plan) -> Option<Job> {
    // This has the same need of the repository's history.
    let target = released_build()?.with_file_name("");
    let built =
        Command::new(repository().join("scripts/released/build-for-tests.sh")).arg(&target).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    let sandbox = child_log().sandbox();
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-R")
            .arg(target.join("released").join(commit))
            .arg(sandbox.path("old"))
            .status()
            .unwrap()
            .success()
    );
    switch_to(&sandbox, "old");
    assert!(sandbox.run(sandbox.cutline().arg("--version")).stdout.contains(commit));
    let mut job = plan.start_in(sandbox);
    suspend(&mut job);
    upgrade(&job.sandbox);
    Some(job)
}

fn resumes_through_a_loss(commit: &str) {
    let Some(mut job) = suspended_by(commit, archived()) else { return };
    job.cutline("status --exit-code").exits_with(75);
    job.next_allocation(&archived());
    assert!(job.next("restore_finished").snapshot().is_some());
    assert!(!runs(&job, "new/bin/cutline"));
    job.snapshot_now();
    await_a_line(&mut job);
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.ends_as_a_plain_run();

    job.run_instead(&archived().options("--once"));
    job.wait().exits_with(0).says("already finished");
    fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.run_instead(&archived());
    job.ranks_start(2);
    assert!(runs(&job, "new/bin/cutline"));
}

#[test]
fn a_job_of_882756b8_resumes_through_a_loss_and_the_next_job_gets_the_new_build() {
    resumes_through_a_loss("882756b8");
}

#[test]
fn a_job_of_6651ccef_resumes_through_a_loss_and_the_next_job_gets_the_new_build() {
    resumes_through_a_loss("6651ccef");
}

/// B2011 and B2061. Only these releases can tell that another `--env` makes another job, and no cluster can.
#[test]
fn an_earlier_releases_job_keeps_a_cluster_out_until_fresh_gives_it_up() {
    let plan = || local().options("--env MEMBER=1");
    let releases: [&dyn Fn() -> Option<Job>; 2] =
        [&|| suspended_by_the_release(plan()), &|| suspended_by("882756b8", plan())];
    for suspended in releases {
        let Some(mut job) = suspended() else { return };
        Sshd::start(&job.sandbox, 2);
        let cluster = || local().by_ssh().spares(0).options("--dir ../cluster --shared .");
        let lines = job.sandbox.read("work/child.log");
        job.run_instead(&cluster());
        job.finish().exits_with(65).says("an earlier release");
        assert_eq!(job.sandbox.read("work/child.log"), lines);
        job.run_instead(&cluster().options("--fresh"));
        job.finish().exits_with(0);
        job.run_instead(&plan());
        job.wait().exits_with(65).says("given up by a --fresh");
    }
}

#[test]
fn an_install_with_another_bundled_mpi_leaves_the_last_ones_files_as_they_are() {
    let sandbox = Sandbox::default();
    let built = Path::new(sandbox.cutline().get_program()).with_file_name("");
    let install_with = |version: &str| {
        for file in ["recipe", "lib/libmpi.so.12"] {
            sandbox.write(format!("bundle/mpich/{file}"), version);
        }
        let mut install = Command::new(repository().join("scripts/install.sh"));
        assert!(
            install
                .args([&built, &sandbox.path("prefix"), &sandbox.path("bundle")])
                .status()
                .unwrap()
                .success()
        );
        let in_use = sandbox.read("prefix/lib/cutline/mpi-in-use");
        format!("prefix/lib/cutline/{}/mpich/lib/libmpi.so.12", in_use.trim())
    };
    // Where the release 882756b8 has it.
    let released = "prefix/lib/cutline/mpi/mpich/lib/libmpi.so.12".to_owned();
    sandbox.write(&released, "1");
    let libraries = [released, install_with("2"), install_with("3")];
    assert_eq!(libraries.map(|it| sandbox.read(it)), ["1", "2", "3"]);
    assert_eq!(sandbox.read("prefix/lib/cutline/882756b8/lib/cutline/mpi/mpich/lib/libmpi.so.12"), "2");
    let mut stand_in = Command::new(sandbox.path("prefix/lib/cutline/882756b8/bin/cutline"));
    assert!(stand_in.arg("--version").output().unwrap().stdout.starts_with(b"cutline "));
}

/// pip removes the last install's.
#[test]
fn a_wheel_has_its_mpis_under_one_name_in_every_version() {
    let sandbox = Sandbox::default();
    ["mpi-123/mpich/recipe", "mpi-in-use", "882756b8/bin/cutline"]
        .iter()
        .for_each(|it| sandbox.write(format!("work/lib/cutline/{it}"), ""));
    let list = "from wheel_backend import *; print(*(it[0] for it in entries(Path(), 'c', '', '') if '/lib/' in it[0]))";
    let mut python = sandbox.command("python3");
    python.env("PYTHONPATH", repository().join("packaging")).args(["-Bc", list]);
    assert_eq!(sandbox.run(&mut python).stdout, "c.data/data/lib/cutline/mpi/mpich/recipe\n");
}

#[test]
fn metrics_are_served_for_a_job_that_a_later_build_has_started() {
    use std::io::{Read, Write};
    let sandbox = with_old_install(child_log().sandbox());
    let mut serving = sandbox.cutline();
    serving.args(["metrics", "--listen", "127.0.0.1:0", "--dir", "../state"]);
    let mut server = sandbox.spawn(serving.stderr(fs::File::create(sandbox.path("said")).unwrap()));
    let address = patiently("the server", || {
        Some(sandbox.read("said").strip_suffix("/metrics\n")?.rsplit('/').next()?.to_owned())
    });
    fs::rename(sandbox.path("old"), sandbox.path("replaced")).unwrap();
    install(&sandbox, "new");
    fs::rename(sandbox.path("new"), sandbox.path("old")).unwrap();
    let mut job = local().start_in(sandbox);
    suspend(&mut job);
    let (mut call, mut answer) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    call.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").and_then(|()| call.read_to_string(&mut answer)).unwrap();
    server.kill().and_then(|()| server.wait()).unwrap();
    assert!(answer.contains("cutline_finished 0"), "{answer}");
}
