//! Exit code 0 is that of this job. A job's state is given up only on evidence, and never for another job's.

use cutline_tests::*;
use std::fs;
use std::path::PathBuf;

/// Each rank notes that it has begun, and that it has ended, in the directory where it runs.
const MODEL: &str = r#"echo began >>log.$PMI_RANK
until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done
echo ended >>log.$PMI_RANK"#;
const ONE_RUN: &str = "began\nended\n";

fn model() -> Workload {
    Workload::new(2, "bash").arg("-c").arg(MODEL)
}

fn find(sandbox: &Sandbox, arguments: &str) -> Vec<PathBuf> {
    let found = sandbox.run(sandbox.command("find").args(arguments.split_whitespace())).stdout;
    found.lines().map(|path| fs::canonicalize(sandbox.path("work").join(path)).unwrap()).collect()
}

fn suspend(job: &mut Job) {
    job.wait_until("the start", |job| job.cutline("status").stdout.contains("state     running"));
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
}

#[test]
fn etcds_members_keep_their_data_when_a_look_at_it_fails() {
    if !as_root() {
        return;
    }
    let mut job = model().protected().interval("off").options("--ledger etcd").start();
    job.ranks_start(2);
    job.wait_until("three members", |job| find(&job.sandbox, "../state -name wal").len() == 3);
    job.snapshot_now();
    let logs = find(&job.sandbox, "../state -name wal");
    let agents = Vec::from_iter(job.all("node_up").iter().map(|up| job.agent_of(&up.node())));
    let injection = Injection::start(&agents, "%%stat:error=EIO:when=1", &logs);
    job.wait_until("every member to meet the error", |job| {
        let said = |node| job.sandbox.read(format!("state/logs/node-n{node}.log"));
        let warned = (0..3).filter(|&node| said(node).contains("Input/output error")).count();
        warned + logs.iter().filter(|log| !log.exists()).count() >= 3
    });
    drop(injection);
    assert!(logs.iter().any(|log| log.exists()), "the members have deleted their data");
    job.snapshot_now();
    job.finish().exits_with(0);
}

#[test]
fn a_host_that_cannot_look_at_its_key_does_not_discard_the_job() {
    let (sandbox, plan) = (model().sandbox(), model().protected().interval("off").by_ssh().spares(0));
    Sshd::start(&sandbox, 2);
    let mut job = plan.start_in(sandbox);
    suspend(&mut job);
    let keys = find(&job.sandbox, "../state -name hosts.key");
    let paths = String::from_iter(keys.iter().map(|key| format!(" -P {}", key.display())));
    let strace = format!("strace -o ../trace -A -e trace=%%stat -e inject=%%stat:error=EIO:when=1{paths}");
    job.sandbox.write("ssh.sh", format!("shift 7\nexec setsid -w {strace} sh -c \"$*\"\n"));
    job.run_instead(&plan.env("CUTLINE_SSH", "sh ../ssh.sh"));
    job.finish().exits_with(0);
    assert!(job.sandbox.read("trace").contains("INJECTED"));
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_command_with_another_wdir_does_not_resume_the_job() {
    let sandbox = model().sandbox();
    ["work/one", "work/two"].iter().for_each(|member| drop(sandbox.make_folder(member)));
    let member = |name| model().protected().interval("off").options(&format!("--wdir {name}"));
    let mut job = member("one").start_in(sandbox);
    suspend(&mut job);
    job.run_instead(&member("two"));
    job.finish().exits_with(2).says("another --dir");
    job.run_instead(&member("./one/"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/one/log.0"), ONE_RUN);
    job.run_instead(&member("two").options("--once"));
    job.wait().exits_with(2);
}

#[test]
fn nor_does_one_whose_wdir_is_a_link_that_now_leads_to_another_member() {
    let sandbox = model().sandbox();
    let (link, [one, two]) = (sandbox.path("work/current"), ["one", "two"].map(|it| sandbox.make_folder(it)));
    let point_at = |member| {
        let _ = fs::remove_file(&link);
        std::os::unix::fs::symlink(member, &link).unwrap();
    };
    point_at(&one);
    let mut job = model().protected().interval("off").options("--wdir current").start_in(sandbox);
    suspend(&mut job);
    point_at(&two);
    job.run_again();
    job.finish().exits_with(2).says("another --dir");
    point_at(&one);
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("one/log.0"), ONE_RUN);
}

/// A machine runs in the directory that `place.N` names, where N is the last digit of its `--dir`.
const CHOOSE_DIRECTORY: &str =
    r#"for word; do case $word in */machine?) cd "$(cat ../place.${word: -1})" || exit; esac; done"#;

fn start_in(cluster: &mut Cluster, machine: usize, directory: &str) {
    let directory = cluster.sandbox.make_folder(format!("work/{directory}"));
    cluster.sandbox.write(format!("place.{machine}"), directory.to_str().unwrap());
    cluster.start(machine);
}

#[test]
fn a_job_on_own_disks_is_not_resumed_in_another_directory() {
    let mut cluster = Cluster::new(&model(), 2, 0).after_shell(CHOOSE_DIRECTORY);
    let start = |cluster: &mut Cluster, experiment| {
        (0..2).for_each(|machine| start_in(cluster, machine, &format!("{experiment}.{machine}")))
    };
    start(&mut cluster, "one");
    cluster.next("snapshot_committed");
    cluster.cut_power();
    cluster.hurry();
    start(&mut cluster, "two");
    cluster.all_exit_with(2);
    start(&mut cluster, "one");
    cluster.all_exit_with(0);
}

#[test]
fn nor_from_its_archive_by_machines_with_an_empty_dir() {
    let mut cluster =
        Cluster::new(&model(), 2, 0).options("--archive ../../../archive").after_shell(CHOOSE_DIRECTORY);
    let start = |cluster: &mut Cluster, disk, member| {
        (0..2).for_each(|machine| start_in(cluster, machine, &format!("{disk}{machine}/{member}")))
    };
    start(&mut cluster, "disk", "one");
    cluster.next("snapshot_committed");
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..2).for_each(|machine| cluster.wipe(machine));
    cluster.hurry();
    start(&mut cluster, "disk", "two");
    cluster.all_exit_with(2);
    assert!(cluster.stderr(0).contains("this job runs in .../one,"));
    start(&mut cluster, "later", "one");
    cluster.all_exit_with(2);
    let mut cluster = cluster.options("--start-anywhere");
    start(&mut cluster, "later", "one");
    cluster.all_exit_with(0);
    assert_eq!(
        cluster.sandbox.read("work/later0/one/log.0") + &cluster.sandbox.read("work/later1/one/log.0"),
        ONE_RUN
    );
}

#[test]
fn a_machine_in_a_siblings_directory_does_not_become_the_jobs_spare() {
    let mut cluster = Cluster::new(&model(), 2, 0).after_shell(CHOOSE_DIRECTORY);
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &format!("disk{machine}/one")));
    cluster.next("snapshot_committed");
    start_in(&mut cluster, 2, "disk2/two");
    cluster.wait_until("a verdict", |it| it.all("node_up").len() == 3 || it.stderr(2).contains(".../one,"));
    cluster.hurry();
    cluster.exit_with(&[2], 2);
    cluster.all_exit_with(0);
}

#[test]
fn an_archive_is_not_resumed_through_a_wdir_that_now_leads_to_another_member() {
    let sandbox = model().sandbox();
    let (link, [one, two]) = (sandbox.path("work/current"), ["one", "two"].map(|it| sandbox.make_folder(it)));
    std::os::unix::fs::symlink(one, &link).unwrap();
    let plan = model().protected().interval("off").options("--wdir current --archive ../archive");
    let mut job = plan.start_in(sandbox);
    suspend(&mut job);
    fs::remove_dir_all(job.sandbox.path("state")).unwrap();
    fs::remove_file(&link).and_then(|()| std::os::unix::fs::symlink(two, &link)).unwrap();
    job.run_again();
    job.finish().exits_with(2).says("/one, and this command is for");
}

/// The first job waits for its second machine, at whose address a sibling now runs under the same key.
fn keeps_its_commit_beside_a_sibling(cluster: Cluster, directory: fn(&str, usize) -> String) {
    let mut cluster = cluster.after_shell(CHOOSE_DIRECTORY);
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &directory("one", machine)));
    cluster.next("snapshot_committed");
    cluster.cut_power();
    let aside = cluster.sandbox.path("aside");
    fs::rename(cluster.disk(1), &aside).unwrap();
    (1..3).for_each(|machine| start_in(&mut cluster, machine, &directory("two", machine)));
    cluster.next("snapshot_committed");

    let mut cluster = cluster.options("--wait 1s");
    cluster.start(0);
    cluster
        .wait_until("a verdict", |it| ["discarded", "bring"].iter().any(|word| it.stderr(0).contains(word)));
    cluster.hurry();
    cluster.exit_with(&[0], 69);
    cluster.all_exit_with(0);
    let mut cluster = cluster.without("--wait 1s");
    cluster.wipe(1);
    fs::rename(aside, cluster.disk(1)).unwrap();
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &directory("one", machine)));
    assert!(cluster.next("restore_finished").snapshot().is_some());
    cluster.all_exit_with(0);
}

#[test]
fn a_waiting_job_is_not_given_up_for_the_same_command_in_another_directory() {
    let cluster = Cluster::new(&model(), 2, 0).options("--shared ..");
    keeps_its_commit_beside_a_sibling(cluster, |member, _| member.into());
}

#[test]
fn nor_for_one_on_other_machines_own_disks() {
    let cluster = Cluster::new(&model(), 2, 0);
    keeps_its_commit_beside_a_sibling(cluster, |member, machine| format!("{member}.{machine}"));
}

/// Machines 0 and 1 have run the job to its end, and are gone.
fn after_a_run(cluster: Cluster) -> Cluster {
    let mut cluster = cluster.options("--interval off");
    cluster.hurry();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    cluster
}

#[test]
fn an_early_machine_of_the_next_run_does_not_return_the_last_runs_code() {
    let mut cluster = after_a_run(Cluster::new(&model(), 2, 0)).options("--wait 14s");
    cluster.start(2);
    let mut cluster = cluster.without("--wait 14s").options("--once");
    cluster.start(3);
    cluster.exit_with(&[2], 69);
    cluster.exit_with(&[3], 0);
}

#[test]
fn new_machines_run_the_job_again_on_a_sites_etcd_but_a_late_spare_alone_does_not() {
    let cluster = Cluster::new(&model(), 1, 1);
    let site = Site::start(&cluster);
    let mut cluster = after_a_run(cluster.options(&format!("--etcd {}", site.url)));
    cluster.start(2);
    cluster.wait_until("a complaint", |cluster| cluster.stderr(2).contains("running it again takes 2"));
    assert_eq!(cluster.sandbox.read("work/log.0"), ONE_RUN);
    cluster.start(3);
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/log.0"), ONE_RUN.repeat(2));
    site.stop();
}

#[test]
fn of_two_allocations_that_have_read_the_same_suspension_one_is_refused() {
    let mut cluster = Cluster::new(&model(), 2, 0).options("--shared . --archive ../archive").running();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..2).for_each(|machine| cluster.wipe(machine));
    // A new commit would trim the undo records, and the second run would stop for want of those.
    let mut cluster = cluster.options("--interval off");
    // Both machines of one allocation read the archive, but cannot found their ledger until the first is thawed.
    let seeds = format!("--join {},{}", cluster.name_of(0), cluster.name_of(1));
    let others = format!("--join {},{}", cluster.name_of(2), cluster.name_of(3));
    let has_read_it = |cluster: &Cluster, machine| cluster.disk(machine).join("config.json").exists();
    cluster.start(0);
    cluster.wait_until("the first machine", |cluster| has_read_it(cluster, 0));
    cluster.freeze(0);
    cluster.start(1);
    cluster.wait_until("the second machine", |cluster| has_read_it(cluster, 1));

    let mut cluster = cluster.without(&seeds).options(&others);
    (2..4).for_each(|machine| cluster.start(machine));
    cluster.next("restore_finished");
    cluster.thaw(0);
    cluster.wait_until("a verdict", |cluster| {
        cluster.all("restore_started").len() > 1 || (0..2).any(|it| cluster.stderr(it).contains("taken over"))
    });
    assert_eq!(cluster.all("restore_started").len(), 1, "both have begun to roll the files back");
    cluster.exit_with(&[0, 1], 65);
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/log.0"), ONE_RUN);
}

/// Neither half ever sees the other, as across a partition.
#[test]
fn of_two_halves_of_a_ledger_that_each_have_an_extra_machine_only_one_goes_on() {
    let mut cluster = Cluster::new(&model(), 2, 0).options("--shared .").running();
    cluster.cut_power();
    [0, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.next("coordinator_elected");
    cluster.cut_power();
    [1, 3].into_iter().for_each(|machine| cluster.start(machine));
    let elections = cluster.all("coordinator_elected").len();
    cluster.wait_until("a verdict", |it| {
        assert_eq!(it.all("coordinator_elected").len(), elections, "there are two ledgers");
        it.stderr(1).contains("has gone on without this one")
    });
}

#[test]
fn fresh_on_one_machine_does_not_take_the_archive_from_a_running_job() {
    let mut job = model().protected().options("--archive ../archive").start();
    job.next("snapshot_archived");
    let mut second = job.sandbox.cutline();
    second.args("run --dir ../elsewhere --fresh --archive ../archive -n 2 bash -c true".split(' '));
    job.sandbox.run(&mut second).exits_with(65).says("running on other machines");
    job.finish().exits_with(0);
}

#[test]
fn nor_does_any_command_from_a_job_that_cannot_reach_its_archive() {
    let sandbox = model().sandbox();
    let link = sandbox.path("mounted");
    std::os::unix::fs::symlink(sandbox.make_folder("server"), &link).unwrap();
    let mut job = model().protected().options("--archive ../mounted/archive").start_in(sandbox);
    job.next("snapshot_archived");
    fs::rename(&link, job.sandbox.path("unmounted")).unwrap();
    job.sandbox.write("mounted", "");
    for options in ["--fresh", "--from=archive"] {
        let mut second = job.sandbox.cutline();
        second.args("run --dir ../elsewhere --archive ../server/archive".split(' ')).arg(options);
        model().append_to(second.env("TEST_CUES", job.sandbox.path("cues")), &job.sandbox);
        job.sandbox.run(&mut second).exits_with(65).says("running on other machines");
    }
    fs::rename(job.sandbox.path("unmounted"), &link).unwrap();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_claim_whose_owner_died_before_its_first_note_holds_nobody_out() {
    let mut job = model().protected().options("--archive ../archive").start();
    suspend(&mut job);
    job.sandbox.write("archive/claim-000000000002/0000000000000007", "");
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

/// Suspended, with an older commit that is returned.
fn with_two_commits(options: &str) -> (Cluster, u64) {
    let mut cluster =
        Cluster::new(&model(), 2, 1).options(&format!("--interval off --keep 3 --shared . {options}"));
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the start", |it| it.all("node_up").len() == 3 && it.all("rank_started").len() == 2);
    cluster.etcd_members(3);
    let older = cluster.cutline(0, "snapshot --json").exits_with(0).json()["snapshot"].as_u64().unwrap();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (cluster, older)
}

fn goes_back(cluster: Cluster, older: u64) {
    let mut cluster = cluster.options(&format!("--from {older}"));
    (0..3).for_each(|machine| cluster.start(machine));
    assert_eq!(cluster.next("restore_finished").snapshot(), Some(older));
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn from_is_obeyed_by_a_cluster_that_was_suspended_into_its_archive() {
    let (cluster, older) = with_two_commits("--archive ../archive");
    goes_back(cluster, older);
}

#[test]
fn from_is_obeyed_when_the_coordinators_disk_is_empty() {
    let (cluster, older) = with_two_commits("");
    cluster.wipe(cluster.coordinator());
    goes_back(cluster, older);
}

#[test]
fn from_gives_up_nothing_on_a_cluster_that_has_lost_the_older_commit() {
    let (cluster, older) = with_two_commits("");
    find(&cluster.sandbox, &format!(".. -name {older}-0.piece"))
        .iter()
        .for_each(|it| fs::remove_file(it).unwrap());
    let from = format!("--from {older}");
    let mut cluster = cluster.options(&from);
    cluster.hurry();
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    let mut cluster = cluster.without(&from);
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn from_gives_up_nothing_for_an_older_commit_whose_bytes_are_damaged() {
    let plan = model().protected().interval("off").options("--keep 2");
    let mut job = plan.start();
    job.ranks_start(2);
    let older = job.snapshot_now().snapshot().unwrap();
    let packs = find(&job.sandbox, "../state -name *.pack");
    suspend(&mut job);
    let invert = || {
        for pack in &packs {
            fs::write(pack, Vec::from_iter(fs::read(pack).unwrap().iter().map(|byte| !byte))).unwrap();
        }
    };
    invert();
    job.run_instead(&plan.clone().options(&format!("--from {older}")));
    job.finish().exits_with(65);
    // The newest commit may share chunks with it.
    invert();
    job.run_instead(&plan);
    assert!(job.next("restore_finished").snapshot() > Some(older));
    job.wait().exits_with(0);
}

#[test]
fn nor_for_one_whose_undo_records_are_lost() {
    let script = format!("until [ -e $TEST_CUES/begin ]; do sleep 0.05; done; {MODEL}");
    let plan =
        Workload::new(1, "bash").arg("-c").arg(&script).protected().interval("off").options("--keep 2");
    let mut job = plan.start();
    job.ranks_start(1);
    let older = job.snapshot_now().snapshot().unwrap();
    job.sandbox.write("cues/begin", "");
    job.wait_until("a change", |job| job.sandbox.read("work/log.0") == "began\n");
    suspend(&mut job);
    shell(&job, &format!("find .cutline-*/epoch.{older}.* ! -type d -delete"));
    job.run_instead(&plan.clone().options(&format!("--from {older}")));
    job.finish().exits_with(65).says("deleted, wholly or in part");
    job.run_instead(&plan);
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_store_in_memory_is_refused_unless_asked_for_and_status_says_what_it_survives() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let sandbox = model().sandbox();
    let (state, flags) = (sandbox.make_folder("state"), rustix::mount::MountFlags::empty());
    rustix::mount::mount("tmpfs", &state, "tmpfs", flags, c"mode=700,uid=65534").unwrap();
    sandbox.write("cues/hurry", "");
    let plan = model().protected().env("CUTLINE_ALLOW_MEMORY_STORE", "0");
    let mut job = plan.start_in(sandbox);
    job.wait().exits_with(2).says("--allow-memory-store");
    fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.run_instead(&plan.options("--allow-memory-store"));
    job.fresh_commit();
    assert!(job.cutline("status").stdout.contains("NOT A POWER CUT"));
    job.finish().exits_with(0);
    rustix::mount::unmount(&state, rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// B29.
#[test]
fn a_store_on_a_loop_device_is_refused_if_its_file_is_in_memory() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    for (kind, work, code) in
        [("-t tmpfs none", "here", 2), ("--bind images", "here", 0), ("-t tmpfs none", "disk/here", 0)]
    {
        let sandbox = Sandbox::default();
        let shell = |script: &str| {
            let mut shell = std::process::Command::new("sh");
            assert!(shell.args(["-ec", script]).current_dir(sandbox.path("")).status().unwrap().success());
        };
        shell(&format!(
            "mkdir images disk; mount {kind} images; mkfs.ext4 -q images/1 2G; mount -o loop images/1 disk"
        ));
        let mut command = sandbox.cutline();
        command
            .env("CUTLINE_ALLOW_MEMORY_STORE", "0")
            .args(["run", "--dir"])
            .arg(sandbox.make_folder("disk/state"))
            .current_dir(sandbox.make_folder(work));
        let outcome = sandbox.run(command.args(["-n", "1", "true"]));
        shell("umount -l disk images");
        assert_eq!(outcome.exits_with(code).stderr.contains("--allow-memory-store"), code == 2);
    }
}

#[test]
fn a_sites_etcd_shows_nothing_of_the_job_and_what_others_write_there_is_not_believed() {
    let cluster = Cluster::new(&model(), 2, 0);
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    let etcdctl = |cluster: &Cluster, words: &str| {
        let mut command = cluster.sandbox.command("etcdctl");
        command.args(["--endpoints", &site.url]).args(words.split(' '));
        cluster.lan.on(Site::MACHINE, || cluster.sandbox.run(&mut command)).exits_with(0).stdout
    };
    assert!(!etcdctl(&cluster, "get --prefix /cutline").contains("cutlrcr"), "the record is in the clear");
    let keys = etcdctl(&cluster, "get --prefix /cutline --keys-only");
    let entry = keys.lines().find(|key| key.ends_with("/entry")).unwrap();
    // A write of the job's own may replace the forgery before anybody has read it.
    cluster.wait_until("a refusal", |cluster| {
        etcdctl(cluster, &format!("put {entry} 0123456789abcdef-this-job-has-ended-with-0"));
        (0..2).any(|machine| cluster.stderr(machine).contains("not sealed under this job's key"))
    });
    cluster.all_exit_with(65);
    assert!(!find(&cluster.sandbox, ".. -name *.piece").is_empty());
    site.stop();
}

#[test]
fn a_snapshot_that_is_asked_for_on_a_machine_that_lags_begins_after_the_request() {
    let mut cluster = Cluster::new(&model(), 2, 1).options("--interval off");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the start", |it| it.all("node_up").len() == 3 && it.all("rank_started").len() == 2);
    cluster.etcd_members(3);
    let (late, other) = (cluster.worker(), cluster.coordinator());
    let number = |said: &str| said.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().unwrap();
    cluster.freeze(late);
    cluster.next("restore_finished");
    let missed = number(&cluster.cutline(other, "snapshot").exits_with(0).stdout);

    let mut asking = cluster.sandbox.cutline();
    asking.arg("snapshot").arg("--dir").arg(cluster.disk(late));
    let [stdout, stderr] =
        ["answer", "progress"].map(|it| fs::File::create(cluster.sandbox.path(it)).unwrap());
    let mut asking = cluster.sandbox.spawn(asking.stdout(stdout).stderr(stderr));
    cluster.wait_until("the request", |cluster| cluster.sandbox.read("progress").contains("waiting"));
    cluster.thaw(late);
    assert!(patiently("the answer", || asking.try_wait().unwrap()).success());
    assert!(number(&cluster.sandbox.read("answer")) > missed);
    cluster.hurry();
    cluster.all_exit_with(0);
}

#[test]
fn hosts_whose_lines_break_after_they_have_cleared_up_do_not_run_the_job_again() {
    // Stands in for ssh, and ends instead of passing on what follows the last record: the end notice.
    const RELAY: &str = r#"
import os, subprocess, sys
folder = sys.argv[1] + '/' + sys.argv[-2]
os.makedirs(folder, exist_ok=True)
node = subprocess.Popen(['sh', '-c', sys.argv[-1]], stdout=subprocess.PIPE, env={**os.environ, 'TMPDIR': folder}, start_new_session=True)
has_begun = False
while said := os.read(node.stdout.fileno(), 1 << 16):
    if has_begun and not os.listdir(folder):
        break
    has_begun |= bool(os.listdir(folder))
    sys.stdout.buffer.write(said)
    sys.stdout.buffer.flush()
"#;
    let sandbox = model().sandbox();
    Sshd::start(&sandbox, 2);
    sandbox.write("relay.py", RELAY);
    sandbox.write("cues/hurry", "");
    let mut command = sandbox.cutline();
    command.env("TEST_CUES", sandbox.path("cues"));
    command
        .args("run --hostfile ../sshd/hosts --shared . --ssh".split(' '))
        .arg(format!("python3 ../relay.py {}", sandbox.path("tmp").display()));
    model().append_to(&mut command, &sandbox);
    let mut run = sandbox.spawn(&mut command);
    let status = patiently("the end", || {
        assert!(sandbox.read("work/log.0").len() <= ONE_RUN.len(), "the job has begun again");
        run.try_wait().unwrap()
    });
    assert!(status.success());
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn hosts_that_end_the_job_unheard_do_not_run_it_again() {
    let sandbox = model().sandbox();
    Sshd::start(&sandbox, 2);
    sandbox.write(
        "ssh.sh",
        format!("shift 7\nTMPDIR={} exec setsid -w sh -c \"$*\"\n", sandbox.path("tmp").display()),
    );
    let command = || {
        let mut command = sandbox.cutline();
        command.env("TEST_CUES", sandbox.path("cues"));
        command
            .args("run --hostfile ../sshd/hosts --shared . --events ../events --ssh".split(' '))
            .arg("sh ../ssh.sh");
        model().append_to(&mut command, &sandbox);
        command
    };
    let mut first = sandbox.spawn(&mut command());
    patiently("the start", || (sandbox.read("events").matches("rank_started").count() == 2).then_some(()));
    rustix::process::kill_process(rustix::process::Pid::from_child(&first), Signal::STOP).unwrap();
    sandbox.write("cues/hurry", "");
    // A host has cleared up when its sockets are gone, if not its whole directory.
    let is_at_work = |entry: fs::DirEntry| entry.path().join("sockets").exists();
    patiently("the end", || {
        (!sandbox.path("tmp").read_dir().unwrap().flatten().any(is_at_work)).then_some(())
    });
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
    first.kill().and_then(|()| first.wait()).unwrap();

    sandbox.run(&mut command()).exits_with(0);
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
    sandbox.run(&mut command()).exits_with(0);
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN.repeat(2));
}

#[test]
fn an_old_copy_of_dir_is_refused_unless_the_files_are_as_old() {
    let mut job = model().protected().interval("off").start();
    suspend(&mut job);
    shell(&job, "cd ..; mkdir backup; cp -a state work backup");
    job.run_again();
    suspend(&mut job);
    shell(&job, "cd ..; rm -r state; cp -a backup/state .");
    job.run_again();
    job.finish().exits_with(65).says("older than the job's files");
    shell(&job, "find . -mindepth 1 -delete; cp -a ../backup/work/. .");
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
    assert_eq!(find(&job.sandbox, ". -name .cutline*"), [] as [PathBuf; 0]);
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

#[test]
fn a_copy_that_was_made_while_the_job_ran_resumes_if_no_snapshot_has_begun_since() {
    let script = format!("until [ -e $TEST_CUES/begin ]; do sleep 0.05; done; {MODEL}");
    let mut job = Workload::new(1, "bash").arg("-c").arg(&script).protected().interval("off").start();
    job.ranks_start(1);
    job.snapshot_now();
    // A file may vanish under the backup of a running job.
    shell(&job, "cd ..; until cp -a state backup; do rm -r backup; done");
    job.sandbox.write("cues/begin", "");
    job.wait_until("a change", |job| job.sandbox.read("work/log.0") == "began\n");
    job.kill_everything();
    shell(&job, "cd ..; rm -r state; mv backup state");
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_backup_that_has_missed_a_whole_run_without_a_commit_rolls_that_back() {
    let script = format!("until [ -e $TEST_CUES/begin ]; do sleep 0.05; done; {MODEL}");
    for (options, saved) in [("", "state"), ("--archive ../archive", "archive")] {
        let plan = Workload::new(1, "bash").arg("-c").arg(&script).protected().interval("off");
        let mut job = plan.options(options).start();
        suspend(&mut job);
        shell(&job, &format!("cd ..; cp -a {saved} backup; : >cues/begin"));
        job.run_again();
        job.wait_until("a change", |job| job.sandbox.read("work/log.0") == "began\n");
        job.kill_everything();
        shell(&job, &format!("cd ..; rm -rf state {saved}; mv backup {saved}"));
        job.run_again();
        job.finish().exits_with(0);
        assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
    }
}

#[test]
fn the_journal_of_a_read_only_working_directory_outlives_dir() {
    let model = Workload::new(2, "bash").arg("-c").arg(&format!("cd out; {MODEL}"));
    let (sandbox, plan) = (model.sandbox(), model.protected().interval("off"));
    sandbox.make_folder("work/out");
    sandbox.run(sandbox.command("chmod").args(["a-w", "."])).exits_with(0);
    let mut job = plan.start_in(sandbox);
    suspend(&mut job);
    assert_eq!(find(&job.sandbox, ". -name .cutline*"), [] as [PathBuf; 0]);
    job.next_allocation(&plan);
    job.finish().exits_with(65).says("unfinished run of this command");
    job.next_allocation(&plan.env("HOME", "."));
    job.wait().exits_with(2).says("the undo journal has no place");
    shell(&job, "chmod u+w .");
}

#[test]
fn a_copy_of_dir_is_not_resumed_beside_the_original() {
    let mut job = model().protected().interval("off").start();
    both_begin(&mut job, 1);
    let copy_is_refused = |job: &Job| {
        let mut command = job.sandbox.cutline();
        model().append_to(command.args(["run", "--dir", "../copy"]), &job.sandbox);
        job.sandbox.run(&mut command).exits_with(2).says("running from another copy");
    };
    shell(&job, "cd ..; until cp -a state copy; do rm -r copy; done");
    copy_is_refused(&job);
    suspend(&mut job);
    job.run_again();
    job.next("restore_finished");
    shell(&job, "rm ../copy/config.json");
    copy_is_refused(&job);
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

/// The original is killed, so that no lock tells of it, and the file that it has left is made to name another machine.
#[test]
fn a_copy_of_dir_is_not_resumed_beside_an_original_that_no_lock_shows() {
    let plan = model().protected().interval("off");
    for is_resumed in [false, true] {
        let mut job = plan.start();
        both_begin(&mut job, 1);
        if is_resumed {
            suspend(&mut job);
            shell(&job, "cp -a ../state ../copy");
            job.run_again();
            job.next("restore_finished");
        }
        job.kill_everything();
        for path in find(&job.sandbox, ".. -name running.*") {
            let dir = path.extension().unwrap().to_str().unwrap();
            fs::rename(&path, path.with_file_name(format!("running.0123456789abcdef.{dir}"))).unwrap();
        }
        shell(&job, "[ -e ../copy ] || cp -a ../state ../copy");
        job.run_instead(&plan.clone().options("--dir ../copy"));
        job.finish().exits_with(65).says("may be running from another copy");
        // As after a reboot.
        job.run_instead(&plan);
        job.finish().exits_with(0);
        assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
    }
}

#[test]
fn another_jobs_dir_that_is_given_the_name_of_this_ones_loses_nothing() {
    let plan = model().protected().interval("off");
    let (mut job, mut other) = (plan.start(), plan.clone().options("--wait 5s").start());
    both_begin(&mut job, 1);
    suspend(&mut job);
    both_begin(&mut other, 1);
    other.snapshot_now();
    let list = |job: &Job| {
        job.sandbox
            .run(job.sandbox.command("sh").args(["-c", "find ../state -type f | sort | xargs cksum"]))
            .stdout
    };
    let (before, [ours, theirs]) = (list(&job), [&job, &other].map(|it| it.sandbox.path("state")));
    let exchange = || {
        rustix::fs::renameat_with(
            rustix::fs::CWD,
            &ours,
            rustix::fs::CWD,
            &theirs,
            rustix::fs::RenameFlags::EXCHANGE,
        )
        .unwrap()
    };
    // The command is held until its nodes have ended the job, so that only its clearing up is left.
    other.signal_command(Signal::STOP);
    other.cue("hurry");
    other.wait_until("the ranks' end", |it| {
        ["work/log.0", "work/log.1"].iter().all(|log| it.sandbox.read(log) == ONE_RUN)
    });
    other.wait_until("the journal's removal", |it| {
        !it.sandbox.run(it.sandbox.command("ls").arg("-a")).stdout.contains(".cutline-")
    });
    exchange();
    other.signal_command(Signal::CONT);
    let outcome = other.wait();
    exchange();
    assert_eq!(list(&job), before);
    outcome.says("another job's directory");
    job.run_again();
    job.finish().exits_with(0);
}

#[test]
fn a_dir_with_an_etcd_may_be_moved_while_the_job_is_suspended_but_not_go_back() {
    let mut job = model().protected().interval("off").options("--ledger etcd").start();
    suspend(&mut job);
    shell(&job, "cd ..; mv state backup; cp -a backup state");
    job.run_again();
    suspend(&mut job);
    shell(&job, "cd ..; rm -r state; mv backup state");
    job.run_again();
    job.finish().exits_with(65).says("older than the job's files");
}

#[test]
fn a_job_that_is_refused_before_it_has_changed_a_file_leaves_no_journal() {
    let mut job = Workload::new(1, "unshare").args("-U true").protected().interval("off").start();
    job.wait().exits_with(2);
    assert_eq!(find(&job.sandbox, ". -name .cutline*"), [] as [PathBuf; 0]);
    job.run_again();
    job.wait().exits_with(2).says("unshare");
    assert_eq!(find(&job.sandbox, ". -name .cutline*"), [] as [PathBuf; 0]);
}

#[test]
fn three_copies_are_refused_on_machines_whose_ledger_would_not_survive_two_losses() {
    let mut cluster = Cluster::new(&model(), 2, 2).options("--replicas 3 --wait 1s");
    cluster.start(0);
    cluster.all_exit_with(2);
    assert!(cluster.stderr(0).contains("only on 5 machines"));
}

#[test]
fn a_job_with_one_machine_and_one_spare_is_told_that_it_cannot_lose_either() {
    let cluster = after_a_run(Cluster::new(&model(), 1, 1));
    assert!(cluster.stderr(0).contains("two machines have no majority"));
}

#[test]
fn a_slurm_step_with_no_archive_is_resumed_by_the_next_on_the_same_nodes() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("model.sh", MODEL);
    let step = "srun cutline run --interval off --events ../events -n 2 bash ../model.sh; echo $?";
    sandbox.write("job.sh", format!("#!/bin/sh\n{step}\n: >../cues/hurry\n{step}\n"));
    let submit = "sbatch --parsable --nodes=2 --output=../stdout --error=../stderr ../job.sh";
    let job = slurm.run(submit).exits_with(0).stdout;
    patiently("the start", || {
        (sandbox.read("work/log.0") + &sandbox.read("work/log.1") == "began\n".repeat(2)).then_some(())
    });
    slurm.run(&format!("scancel --signal=USR1 {}.0", job.trim())).exits_with(0);
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    assert_eq!(sandbox.read("stdout"), "75\n0\n", "{}", sandbox.read("stderr"));
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
    assert!(sandbox.read("stderr").contains("with no --archive"));
}

#[test]
fn so_is_one_that_was_killed_but_one_with_a_time_limit_is_refused() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("model.sh", MODEL);
    let step = "srun cutline run --shared . --interval 1s --events ../events -n 2 bash ../model.sh; echo $?";
    sandbox.write("job.sh", format!("#!/bin/sh\n{step}\n"));
    let submit = |options| {
        let files = "--open-mode=append --output=../stdout --error=../stderr";
        slurm.run(&format!("sbatch --nodes=2 {options} {files} ../job.sh")).exits_with(0);
    };
    let await_end =
        || patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    submit("");
    patiently("a commit", || sandbox.read("events").contains("snapshot_committed").then_some(()));
    for agent in Event::parse_all(&sandbox.read("events")).iter().filter(|event| event.is("node_up")) {
        let agent = rustix::process::Pid::from_raw(agent.number("pid") as i32).unwrap();
        rustix::process::kill_process_group(agent, Signal::KILL).unwrap();
    }
    await_end();
    sandbox.write("cues/hurry", "");
    sandbox.write("stdout", "");
    for options in ["", "--time=60"] {
        submit(options);
        await_end();
    }
    assert_eq!(sandbox.read("stdout"), "0\n2\n", "{}", sandbox.read("stderr"));
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
    assert!(sandbox.read("stderr").contains("has a time limit"));
}

#[test]
fn fresh_on_a_machine_that_is_cut_off_does_not_replace_the_job_that_runs_on_a_sites_etcd() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let cluster = Cluster::new(&model(), 2, 0);
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {} --interval off", site.url));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the start", |cluster| cluster.all("rank_started").len() == 2);
    cluster.cutline(0, "snapshot").exits_with(0);
    cluster.lan.cut(&[2], &[0, 1]);
    let mut cluster = cluster.options("--fresh");
    cluster.start(2);
    let name = cluster.name_of(2);
    while cluster.next("coordinator_elected").node() != name {}
    cluster.wait_until("its record", |cluster| cluster.cutline(2, "status").code == 0);
    assert_eq!(cluster.cutline(2, "status --json").json()["snapshot"], 1, "the commit has been discarded");
    cluster.lan.heal();
    cluster.hurry();
    cluster.all_exit_with(0);
    site.stop();
}

#[test]
fn nor_does_it_if_the_job_is_cut_off_from_that_etcd_too() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let cluster = Cluster::new(&model(), 2, 0);
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {} --interval off", site.url));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the start", |cluster| cluster.all("rank_started").len() == 2);
    cluster.cutline(0, "snapshot").exits_with(0);
    cluster.lan.cut(&[2, Site::MACHINE], &[0, 1]);
    let mut cluster = cluster.options("--fresh");
    cluster.start(2);
    cluster.wait_until("its verdict", |cluster| {
        assert_ne!(cluster.cutline(2, "status").code, 0, "the commit has been discarded");
        cluster.stderr(2).contains("--fresh waits")
    });
    cluster.lan.heal();
    cluster.wait_until("its record", |cluster| cluster.cutline(2, "status").code == 0);
    assert_eq!(cluster.cutline(2, "status --json").json()["snapshot"], 1, "the commit has been discarded");
    cluster.hurry();
    cluster.all_exit_with(0);
    site.stop();
}

#[test]
fn a_waiting_job_on_own_disks_does_not_take_a_siblings_end_for_its_own() {
    let mut cluster = Cluster::new(&model(), 2, 0).running();
    cluster.cut_power();
    let seeds = format!("--join {},{}", cluster.name_of(0), cluster.name_of(1));
    let others = format!("--fresh --join {},{}", cluster.name_of(2), cluster.name_of(3));
    let mut cluster = cluster.without(&seeds).options(&others);
    cluster.hurry();
    (2..4).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    let mut cluster = cluster.without(&others).options(&format!("{seeds} --once --wait 14s"));
    cluster.start(0);
    cluster.all_exit_with(69);
    assert!(!find(&cluster.sandbox, "../machine0 -name *.piece").is_empty());
}

#[test]
fn an_old_host_that_is_a_spare_with_a_new_dir_keeps_no_half_written_file() {
    let cluster = Cluster::new(&model(), 2, 1).after_shell(CHOOSE_DIRECTORY);
    let mut cluster = cluster.options("--interval off --archive ../../../archive");
    let log = |cluster: &Cluster, disk| {
        String::from_iter((0..2).map(|rank| cluster.sandbox.read(format!("work/{disk}/run/log.{rank}"))))
    };
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &format!("old{machine}/run")));
    cluster.wait_until("the start", |it| log(it, "old0") + &log(it, "old1") == "began\nbegan\n");
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..2).for_each(|machine| cluster.wipe(machine));
    let mut cluster = cluster.options("--start-anywhere");
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &format!("new{machine}/run")));
    cluster.next("restore_finished");
    start_in(&mut cluster, 2, "old0/run");
    cluster.wait_until("the spare", |it| it.all("node_up").iter().any(|up| it.machine_in(up) == 2));
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(log(&cluster, "new0") + &log(&cluster, "new1"), ONE_RUN.repeat(2));
    assert_eq!(log(&cluster, "old0"), "");
}

#[test]
fn an_archive_is_not_resumed_in_another_member_whose_name_comes_before_each_machines_own() {
    let cluster = Cluster::new(&model(), 2, 0).after_shell(CHOOSE_DIRECTORY);
    let mut cluster = cluster.options("--interval off --archive ../../../archive");
    let start = |cluster: &mut Cluster, member| {
        cluster.sandbox.make_folder(format!("work/{member}"));
        (0..2).for_each(|machine| start_in(cluster, machine, &format!("{member}/node{machine}")))
    };
    let logs = |cluster: &Cluster| {
        let log = |n: usize| cluster.sandbox.read(format!("work/one/node{}/log.{}", n / 2, n % 2));
        String::from_iter((0..4).map(log))
    };
    start(&mut cluster, "one");
    cluster.wait_until("the start", |it| logs(it) == "began\nbegan\n");
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..2).for_each(|machine| cluster.wipe(machine));
    fs::remove_dir_all(cluster.sandbox.path("work/one")).unwrap();
    cluster.hurry();
    // The second time, each `--dir` has the job's record.
    for _ in 0..2 {
        start(&mut cluster, "two");
        cluster.all_exit_with(2);
    }
    assert!(cluster.stderr(0).contains("/one/node"));
    start(&mut cluster, "one");
    cluster.all_exit_with(0);
    assert_eq!(logs(&cluster), ONE_RUN.repeat(2));
}

#[test]
fn from_gives_up_no_commit_for_one_whose_files_have_been_removed() {
    let script = "mkdir month; echo 1 >month/first; echo 1 >month/second; until [ -e $TEST_CUES/begin ]; do sleep 0.05; done
        echo 2 >>month/second; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    let plan = Workload::new(1, "bash").arg("-c").arg(script).protected().interval("off").options("--keep 2");
    let mut job = plan.start();
    job.wait_until("the files", |job| job.sandbox.read("work/month/second") == "1\n");
    let older = job.snapshot_now().snapshot().unwrap();
    job.sandbox.write("cues/begin", "");
    job.wait_until("a change", |job| job.sandbox.read("work/month/second") == "1\n2\n");
    suspend(&mut job);
    shell(&job, "rm -r month");
    job.run_instead(&plan.clone().options(&format!("--from {older}")));
    job.finish().exits_with(65).says("cannot go back");
    job.run_instead(&plan);
    job.wait().exits_with(0);
}

/// Kills a step with no archive after a commit, lets `between` act, and runs the next to its end. Slurm is only its
/// variables, and no directory is known to be shared. `addresses` end those of the nodes.
fn resume_killed_step(addresses: [u8; 2], between: impl Fn(&Sandbox)) {
    follow_killed_step(addresses, between, |_, _| (), ONE_RUN);
}

/// Likewise, where `vary` adds to each step's command before the model's, and the next step is to return `code`.
fn follow_killed_step(
    addresses: [u8; 2],
    between: impl Fn(&Sandbox),
    vary: impl Fn(u32, &mut std::process::Command),
    log: &str,
) {
    let sandbox = model().sandbox();
    let [.., high, low] = std::process::id().to_be_bytes();
    let hosts = addresses.map(|number| format!("127.{}.{low}.{number}", high | 1));
    let step = |number: u32| {
        hosts.each_ref().map(|host| {
            let mut command = sandbox.cutline();
            vary(number, command.args("run --interval 500ms --events ../events --dir ../state".split(' ')));
            command.args(["-n", "2", "bash", "-c", MODEL]);
            command.env("SLURM_STEP_NODELIST", hosts.join(",")).env("SLURMD_NODENAME", host);
            command
                .env("SLURM_JOB_ID", std::process::id().to_string())
                .env("SLURM_STEP_ID", number.to_string());
            // No `squeue` is to be found.
            command.env("PATH", sandbox.path("bin")).env("TEST_CUES", sandbox.path("cues"));
            sandbox.spawn(&mut command)
        })
    };
    for tool in ["bash", "sleep", "etcd"] {
        let found = sandbox.run(sandbox.command("which").arg(tool)).stdout;
        std::os::unix::fs::symlink(found.trim(), sandbox.path("bin").join(tool)).unwrap();
    }
    sandbox.make_folder("state");
    let first = step(0);
    patiently("a commit", || sandbox.read("events").contains("snapshot_committed").then_some(()));
    sandbox.kill_all();
    first.into_iter().for_each(|mut task| drop(task.wait()));
    between(&sandbox);
    sandbox.write("cues/hurry", "");
    for mut task in step(1) {
        assert_eq!(patiently("the step's end", || task.try_wait().unwrap()).code(), Some(0));
    }
    assert_eq!(sandbox.read("work/log.0") + &sandbox.read("work/log.1"), log.repeat(2));
    if log == ONE_RUN {
        assert_eq!(find(&sandbox, "../tmp -name step-*"), [] as [PathBuf; 0]);
    }
}

#[test]
fn a_killed_task_of_a_job_array_is_not_resumed_by_the_next_task() {
    let task = |number: u32, command: &mut std::process::Command| {
        command.env("SLURM_ARRAY_TASK_ID", number.to_string());
    };
    // It is another job (B680), which begins anew as it would under `mpirun`.
    follow_killed_step([5, 6], |_| (), task, &format!("began\n{ONE_RUN}"));
}

/// B680.
#[test]
fn nor_is_a_suspended_one_whose_dir_the_next_task_is_given() {
    let task = |number| model().protected().interval("off").env("SLURM_ARRAY_TASK_ID", number);
    let mut job = task("1").start();
    both_begin(&mut job, 1);
    suspend(&mut job);
    job.run_instead(&task("2"));
    job.finish().exits_with(2).says("array task 1");
    job.run_instead(&task("1"));
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_step_starts_anew_in_a_cleared_directory_though_one_node_has_lost_the_last_ones_state() {
    let clear = |sandbox: &Sandbox| {
        fs::remove_dir_all(&find(sandbox, "../state -maxdepth 1 -name *.7")[0]).unwrap();
        sandbox.run(sandbox.command("find").args([".", "-mindepth", "1", "-delete"])).exits_with(0);
    };
    follow_killed_step([7, 8], clear, |_, command| _ = command.args(["--shared", "."]), ONE_RUN);
}

#[test]
fn a_killed_step_is_resumed_though_no_directory_of_the_job_is_shared() {
    resume_killed_step([3, 4], |_| ());
}

#[test]
fn a_node_that_has_lost_its_directory_joins_the_step_that_resumes() {
    resume_killed_step([1, 2], |sandbox| {
        fs::remove_dir_all(&find(sandbox, "../state -maxdepth 1 -name *.2")[0]).unwrap()
    });
}

fn both_begin(job: &mut Job, runs: usize) {
    let has_begun =
        |job: &Job, rank| job.sandbox.read(format!("work/log.{rank}")).matches("began").count() == runs;
    job.wait_until("the ranks", |job| has_begun(job, 0) && has_begun(job, 1));
}

#[test]
fn a_job_on_one_machine_does_not_start_anew_among_its_files_when_its_dir_is_not_there() {
    let interrupt: fn(&mut Job) = |job| {
        job.signal_command(Signal::INT);
        job.wait().exits_with(130);
    };
    for stop in [suspend, Job::kill_everything, interrupt] {
        let plan = model().protected().interval("off");
        let mut job = plan.start();
        both_begin(&mut job, 1);
        stop(&mut job);
        job.next_allocation(&plan.clone().env("INHERITED", "2"));
        job.finish().exits_with(65).says("unfinished run of this command");
        assert_eq!(job.sandbox.read("work/log.0"), "began\n");
        for plan in [plan.clone().options("--fresh"), plan] {
            job.next_allocation(&plan);
            assert!(!job.wait().exits_with(0).stderr.contains("BEGINNING"));
        }
    }
}

#[test]
fn another_member_of_an_ensemble_stops_no_new_job() {
    let plan = model().protected().interval("off");
    let mut job = plan.start();
    both_begin(&mut job, 1);
    suspend(&mut job);
    job.next_allocation(&plan.options("--env MEMBER=2"));
    job.finish().exits_with(0).says("starts from the BEGINNING");
}

#[test]
fn a_job_that_is_running_stops_the_same_command_beside_it() {
    let mut job = model().protected().interval("off").start();
    both_begin(&mut job, 1);
    let mut command = job.sandbox.cutline();
    model().append_to(command.args(["run", "--dir", "../second"]), &job.sandbox);
    job.sandbox.run(&mut command).exits_with(65).says("--env");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
    assert_eq!(find(&job.sandbox, ". -name .cutline*"), [] as [PathBuf; 0]);
}

/// B923.
#[test]
fn a_job_that_has_failed_stops_a_retry_that_lacks_its_dir() {
    let plan = fallible_model().protected().interval("off");
    let mut job = plan.start();
    both_begin(&mut job, 1);
    job.snapshot_now();
    job.cue("fail");
    job.finish().exits_with(3);
    fs::remove_file(job.sandbox.path("cues/fail")).unwrap();
    job.next_allocation(&plan.options("--retry"));
    job.wait().exits_with(65).says("unfinished run of this command");
}

/// B920.
#[test]
fn a_job_whose_nodes_have_ended_before_its_command_stops_no_new_one() {
    let mut job = model().protected().spares(0).interval("off").start();
    both_begin(&mut job, 1);
    job.wait_until("both nodes", |job| job.all("node_up").len() == 2);
    let agents = Vec::from_iter(job.all("node_up").iter().map(|event| job.agent_of(&event.node())));
    job.signal_command(Signal::STOP);
    job.cue("hurry");
    let is_zombie = |pid: &rustix::process::Pid| {
        fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") Z ")
    };
    patiently("the nodes to end", || agents.iter().all(is_zombie).then_some(()));
    let mut command = job.sandbox.cutline();
    command.env("TEST_CUES", job.sandbox.path("cues"));
    model().append_to(command.args(["run", "--dir", "../second", "--interval", "off"]), &job.sandbox);
    job.sandbox.run(&mut command).exits_with(0);
    job.signal_command(Signal::CONT);
    job.wait().exits_with(0);
}

fn fallible_model() -> Workload {
    Workload::new(2, "bash").arg("-c").arg(&format!("{MODEL}; [ ! -e $TEST_CUES/fail ] || exit 3"))
}

#[test]
fn an_old_copy_of_an_archive_whose_snapshot_the_history_still_reaches_gives_the_right_files() {
    let (mut job, _) = resume_from_an_old_copy_of_the_archive("");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

fn resume_from_an_old_copy_of_the_archive(options: &str) -> (Job, Plan) {
    let options = format!("--archive ../archive --local ../scratch {options}");
    let plan = model().protected().interval("off").options(options.trim_end());
    let mut job = plan.start();
    suspend(&mut job);
    shell(&job, "cd ..; mkdir backup; cp -a archive work backup");
    job.run_again();
    suspend(&mut job);
    shell(&job, "cd ..; rm -r archive; cp -a backup/archive .");
    job.next_allocation(&plan);
    (job, plan)
}

#[test]
fn an_old_copy_of_an_archive_that_holds_the_undo_records_is_refused_unless_the_files_are_as_old() {
    let (mut job, plan) = resume_from_an_old_copy_of_the_archive("--archive-keep 1");
    job.finish().exits_with(65).says("older than the job's files");
    shell(&job, "find . -mindepth 1 -delete; cp -a ../backup/work/. .");
    job.next_allocation(&plan);
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
    assert_eq!(find(&job.sandbox, ". -name .cutline-*"), [] as [PathBuf; 0]);
}

#[test]
fn a_restarted_script_gets_past_a_segment_whose_archive_alone_says_that_it_is_done() {
    for is_by_ssh in [false, true] {
        let (sandbox, mut plan) = (model().sandbox(), model().protected().interval("off").spares(0));
        if is_by_ssh {
            Sshd::start(&sandbox, 2);
            plan = plan.by_ssh();
        }
        let segment = |number: u32| plan.clone().options(&format!("--once --archive ../archive{number}"));
        let mut job = segment(1).start_in(sandbox);
        job.finish().exits_with(0);
        fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
        job.run_instead(&segment(2));
        both_begin(&mut job, 2);
        suspend(&mut job);
        job.run_instead(&segment(1));
        job.wait().exits_with(0).says("nothing was run");
        job.run_instead(&segment(2));
        job.finish().exits_with(0);
        assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN.repeat(2));
    }
}

#[test]
fn a_host_that_has_missed_a_retry_does_not_end_the_job_with_the_old_code() {
    let sandbox = fallible_model().sandbox();
    let hosts = Sshd::start(&sandbox, 3).hosts;
    let ssh = r#"[ "$6" != "$(cat ../down)" ] && [ "$7" != "$(cat ../down)" ] || exit 255; shift 7; exec setsid -w sh -c "$*""#;
    sandbox.write("ssh.sh", ssh);
    sandbox.write("down", "none");
    let plan = fallible_model().protected().interval("off").by_ssh().env("CUTLINE_SSH", "sh ../ssh.sh");
    let mut job = plan.start_in(sandbox);
    both_begin(&mut job, 1);
    job.wait_until("three members", |job| find(&job.sandbox, "../state -name wal").len() == 3);
    job.snapshot_now();
    let spare =
        hosts.iter().find(|host| (0..2).all(|rank| !job.node_of(rank).starts_with(&format!("{host}:"))));
    job.cue("fail");
    job.finish().exits_with(3);

    shell(&job, "rm ../cues/fail ../cues/hurry");
    job.sandbox.write("down", spare.unwrap());
    job.run_instead(&plan.clone().options("--retry"));
    job.next("restore_finished");
    suspend(&mut job);
    assert!(job.stderr().contains("cannot start a node"));

    job.sandbox.write("down", "none");
    job.run_instead(&plan);
    job.next("restore_finished");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn a_step_with_no_archive_that_has_failed_after_a_commit_is_resumed_by_retry() {
    let sandbox = fallible_model().sandbox();
    let [.., high, low] = std::process::id().to_be_bytes();
    let hosts = [41, 42].map(|number| format!("127.{}.{low}.{number}", high | 1));
    let step = |number: u32, options: &str| {
        hosts.each_ref().map(|host| {
            let mut command = sandbox.cutline();
            command.args("run --interval 500ms --events ../events --dir ../state --shared .".split(' '));
            fallible_model().append_to(command.args(options.split_whitespace()), &sandbox);
            command.env("SLURM_STEP_NODELIST", hosts.join(",")).env("SLURMD_NODENAME", host);
            command.env("SLURM_JOB_ID", std::process::id().to_string());
            command.env("SLURM_STEP_ID", number.to_string()).env("TEST_CUES", sandbox.path("cues"));
            // No `squeue` is to be found.
            sandbox.spawn(command.env("PATH", sandbox.path("bin")))
        })
    };
    let codes = |tasks: [std::process::Child; 2]| {
        tasks.map(|mut task| patiently("the step's end", || task.try_wait().unwrap()).code())
    };
    for tool in ["bash", "sleep", "etcd"] {
        let found = sandbox.run(sandbox.command("which").arg(tool)).stdout;
        std::os::unix::fs::symlink(found.trim(), sandbox.path("bin").join(tool)).unwrap();
    }
    sandbox.make_folder("state");
    let first = step(0, "");
    patiently("a commit", || sandbox.read("events").contains("snapshot_committed").then_some(()));
    ["cues/fail", "cues/hurry"].iter().for_each(|cue| sandbox.write(cue, ""));
    assert_eq!(codes(first), [Some(3); 2]);
    assert_eq!(codes(step(1, "")), [Some(3); 2]);
    fs::remove_file(sandbox.path("cues/fail")).unwrap();
    assert_eq!(codes(step(2, "--retry --exclude ../cues")), [Some(0); 2]);
    assert_eq!(sandbox.read("work/log.0"), ONE_RUN);
}

#[test]
fn verify_misses_the_undo_records_that_a_resume_would_miss() {
    for (options, journal, dir) in [
        ("--archive ../archive --local ../scratch", ".cutline-*", "../archive"),
        ("--archive ../archive", ".cutline-*", "../archive"),
        ("", ".cutline-*", "../state"),
    ] {
        let mut job = model().protected().interval("off").options(options).start();
        both_begin(&mut job, 1);
        suspend(&mut job);
        let verify = |job: &Job| job.sandbox.run(job.sandbox.cutline().args(["verify", "--dir", dir]));
        verify(&job).exits_with(0);
        shell(&job, &format!("rm -r {journal}"));
        assert!(verify(&job).exits_with(65).stdout.contains("undo records"));
        job.run_again();
        job.finish().exits_with(65);
    }
}
