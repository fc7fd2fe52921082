//! `cutline files --settled`, and the example archiver that uses it.

use cutline_tests::*;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

fn monthly() -> Workload {
    Workload::new(4, program("files/monthly")).arg("100")
}

fn names(outcome: Outcome) -> BTreeSet<String> {
    let name = |line: &str| line.split_once("/work/").unwrap().1.to_owned();
    outcome.exits_with(0).stdout.lines().map(name).collect()
}

fn histories(names: &BTreeSet<String>) -> usize {
    names.iter().filter(|name| name.starts_with("out/history")).count()
}

#[test]
fn a_file_is_settled_once_it_is_closed_and_older_than_every_kept_snapshot() {
    let mut job = monthly().input("namelist", "").protected().interval("off").options("--keep 2").start();
    let settled = |job: &Job| names(job.cutline("files --settled"));
    job.prints("step 0 ");
    job.snapshot_now();
    let steps = job.stdout().lines().count();
    job.prints(&format!("step {} ", steps + 11));
    let early = settled(&job);
    assert!(histories(&early) <= 4 * ((steps + 1) / 5), "{early:?} after {steps} steps");
    job.snapshot_now();
    assert_eq!(settled(&job), early, "the first snapshot can still be restored");

    job.snapshot_now();
    let later = settled(&job);
    assert!(histories(&later) >= histories(&early) + 4 && histories(&later) == later.len(), "{later:?}");
    let is_whole = |name: &String| job.sandbox.read(format!("work/{name}")).lines().count() == 5;
    assert!(later.iter().all(is_whole));

    job.cue("hurry");
    // As a script would ask, the moment that the job is known to have ended.
    job.wait_until("its exit code", |job| job.cutline("status --exit-code").code == 0);
    let all = settled(&job);
    job.finish().exits_with(0);
    assert_eq!((histories(&all), all.len()), (80, 84));
    assert_eq!(job.cutline("files --settled --json").json().as_array().unwrap().len(), 84);
}

#[test]
fn a_command_that_finds_the_job_finished_lists_its_files_and_removes_the_journal_that_the_last_one_left() {
    let plan = monthly().protected().interval("off").options("--archive ../archive");
    let mut job = plan.fault("after_end:freeze").start();
    job.cue("hurry");
    job.frozen_node();
    job.kill_everything();
    job.run_again();
    job.wait().exits_with(0);
    assert_eq!(histories(&names(job.cutline("files --settled"))), 80);
    assert_eq!(job.sandbox.run(job.sandbox.command("find").args(["-name", ".cutline*"])).stdout, "");
}

#[test]
fn the_example_archiver_gets_every_history_file_right_while_nodes_are_lost() {
    let workload = monthly();
    let mut job = workload.protected().spares(3).interval("200ms").start();
    job.fresh_commit();
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../examples/archiver/archive.sh");
    job.sandbox.write("archive.sh", fs::read(script).unwrap());
    let mut command = job.sandbox.command("sh");
    command.env("PATH", format!("{}:/usr/bin:/bin", job.sandbox.path("bin").display()));
    command.args(["../archive.sh", "../state", "history.*", "../archived", "0.05"]);
    let mut archiver = job.sandbox.spawn(&mut command);
    let archived = |job: &Job| fs::read_dir(job.sandbox.path("archived")).map_or(0, Iterator::count);
    for rank in [0, 2, 0] {
        let before = archived(&job);
        job.wait_until("another file to be archived", |job| archived(job) > before);
        job.destroy_node(&job.node_of(rank));
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
    assert!(archiver.wait().unwrap().success());
    assert_eq!(fs::read_dir(job.sandbox.path("work/out")).unwrap().count(), 0);
    let unpack =
        job.sandbox.run(job.sandbox.command("sh").args(["-c", "mv ../archived/* out && gunzip out/*"]));
    unpack.exits_with(0);
    job.ends_as_a_plain_run();
}

/// Runs the example archiver beside a stand-in for cutline, to which every file is settled. The model takes one of its
/// `steps` before each look, and has ended with `code` after the last.
fn archive_beside(steps: &[&str], code: i32) -> (Sandbox, Outcome) {
    let sandbox = monthly().sandbox();
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../examples/archiver/archive.sh");
    sandbox.write("archive.sh", fs::read(script).unwrap());
    sandbox.write("steps", steps.join("\n") + "\n");
    let stand_in = format!(
        r#"cutline() {{
            if [ "$1" = files ]; then find "$PWD" -type f; return; fi
            echo >> ../looks
            step=$(sed -n "$(wc -l < ../looks)p" ../steps)
            [ -n "$step" ] || return {code}
            sh -c "$step" || echo "failed: $step"
            return 75
        }}
        . ../archive.sh"#
    );
    let outcome =
        sandbox.run(sandbox.command("sh").args(["-c", &stand_in, "sh", "state", "h*", "../archived", "0"]));
    assert_eq!(outcome.stdout, "");
    (sandbox, outcome)
}

fn unpacked(sandbox: &Sandbox, names: &str) -> String {
    sandbox.run(sandbox.command("sh").args(["-c", &format!("cd ../archived; zcat {names}")])).stdout
}

#[test]
fn the_example_archiver_leaves_a_settled_file_until_the_model_has_begun_the_next() {
    let add = |month, record| format!("for rank in 0 1; do printf {record} >> h.{month}.nc.$rank; done");
    let is_waiting = "test -e h.9.nc.0 -a -e h.9.nc.1";
    let is_taken = "test ! -e h.9.nc.0 -a ! -e h.9.nc.1 -a -e h.10.nc.0";
    let steps = [&add(9, 1), ":", is_waiting, &add(9, 2), is_waiting, &add(10, 3), is_taken, &add(10, 4)];
    let (sandbox, outcome) = archive_beside(&steps, 0);
    outcome.exits_with(0);
    assert_eq!(unpacked(&sandbox, "h.9.* h.10.*"), "12123434");

    let (sandbox, outcome) = archive_beside(&steps, 9);
    outcome.exits_with(9);
    assert_eq!(sandbox.read("work/h.10.nc.0"), "34", "a job that has failed may go on");
}

#[test]
fn the_example_archiver_overwrites_nothing() {
    let steps = [
        "mkdir a b; printf a > a/h.nc; printf b > b/h.nc; printf c | tee h.same | gzip > ../archived/h.same.gz",
    ];
    let (sandbox, outcome) = archive_beside(&steps, 0);
    outcome.exits_with(1).says("h.nc.gz has other contents");
    let left = ["a/h.nc", "b/h.nc", "h.same"].map(|it| fs::read_to_string(sandbox.path("work").join(it)));
    let kept = unpacked(&sandbox, "h.nc.gz h.same.gz") + &String::from_iter(left.into_iter().flatten());
    assert!(["acb", "bca"].contains(&&*kept), "{kept}");
}

#[test]
fn the_list_of_a_job_that_has_ended_outlasts_a_power_cut() {
    let workload = Workload::new(1, program("files/days"));
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("state")) else { return };
    let mut job = workload.protected().start_in(sandbox);
    job.finish().exits_with(0);
    // The names reach the disk within seconds anyway, and the bytes much later.
    fs::File::create(disk.folder.join("other")).unwrap().sync_all().unwrap();
    disk.lose_power();
    assert_eq!(names(job.cutline("files --settled")).len(), 3);
}

#[test]
fn any_machine_of_a_cluster_lists_the_shared_files_of_all_ranks() {
    let mut cluster = Cluster::new(&monthly(), 2, 1).options("--shared .").running();
    let settled = |cluster: &Cluster, machine| names(cluster.cutline(machine, "files --settled"));
    let has_both =
        |names: BTreeSet<String>| ["0", "3"].iter().all(|it| names.contains(&format!("out/history.{it}.0")));
    cluster.wait_until("settled files", |cluster| (0..3).all(|machine| has_both(settled(cluster, machine))));
    cluster.hurry();
    cluster.all_exit_with(0);
    [0, 2].iter().for_each(|rank| assert_eq!(settled(&cluster, cluster.machine_of(*rank)).len(), 84));
}

#[test]
fn a_file_that_was_archived_from_a_directory_that_nodes_turn_out_to_share_does_not_come_back() {
    let mut cluster = Cluster::new(&monthly(), 2, 1).options("--interval off");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.etcd_members(3);
    cluster.wait_until("a history file", |cluster| cluster.sandbox.read("stdout").contains("step 6 "));
    cluster.cutline(0, "snapshot").exits_with(0);
    // A script that takes output without asking stops the run, as in a directory that is known to be shared.
    let settled = |cluster: &Cluster| names(cluster.cutline(cluster.machine_of(0), "files --settled"));
    cluster.wait_until("it to be settled", |cluster| settled(cluster).contains("out/history.0.0"));
    let [history, archived] = ["work/out/history.0.0", "archived"].map(|name| cluster.sandbox.path(name));
    fs::rename(&history, &archived).unwrap();
    cluster.kill(cluster.machine_of(0));
    cluster.is_restored();
    assert!(!history.exists());
    fs::rename(archived, history).unwrap();
    cluster.ends_as_a_plain_run();
}

#[test]
fn one_that_was_taken_from_there_without_asking_stops_the_run_and_does_not_come_back_either() {
    let mut cluster = Cluster::new(&monthly(), 2, 1).options("--interval off");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.etcd_members(3);
    cluster.wait_until("a history file", |cluster| cluster.sandbox.read("stdout").contains("step 6 "));
    cluster.cutline(0, "snapshot").exits_with(0);
    let (history, lost) = (cluster.sandbox.path("work/out/history.0.0"), cluster.machine_of(0));
    fs::rename(&history, cluster.sandbox.path("archived")).unwrap();
    cluster.kill(lost);
    let survivors = Vec::from_iter((0..3).filter(|it| *it != lost));
    cluster.exit_with(&survivors, 65);
    let said = String::from_iter(survivors.iter().map(|it| cluster.stderr(*it)));
    assert!(said.contains("out/history.0.0") && said.contains("the last commit is intact"), "{said}");
    assert!(!history.exists());
}

#[test]
fn files_on_a_machines_own_disk_are_listed_where_their_rank_has_moved() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, _) = Cluster::new(&monthly(), 2, 1).on_own_disks();
    cluster.etcd_members(3);
    cluster.wait_until("a history file", |cluster| cluster.sandbox.read("stdout").contains("step 6 "));
    cluster.fresh_commit();
    cluster.kill(cluster.machine_of(0));
    cluster.is_restored();
    let settled = |cluster: &Cluster| names(cluster.cutline(cluster.machine_of(0), "files --settled"));
    assert!(settled(&cluster).contains("out/history.1.0") && !settled(&cluster).contains("out/history.2.0"));
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(settled(&cluster).len(), 42);
}

#[test]
fn a_file_that_was_made_again_may_be_taken_once_it_is_settled_although_the_archive_has_history() {
    let model = "await() { until [ -e $TEST_CUES/$1 ]; do sleep .05; done; }
                 echo ready; await go; echo x >history; echo made; await hurry";
    let plan = Workload::new(1, "bash").arg("-c").arg(model).protected();
    let mut job = plan.interval("off").options("--archive ../archive").start();
    job.prints("ready");
    job.snapshot_now();
    job.next("snapshot_archived");
    job.cue("go");
    job.prints("made");
    job.kill_rank(0);
    job.next("restore_finished");
    job.wait_until("the file again", |job| job.sandbox.read("work/history") == "x\n");
    job.wait_until("it to be settled", |job| {
        job.cutline("snapshot").exits_with(0);
        names(job.cutline("files --settled")).contains("history")
    });
    fs::remove_file(job.sandbox.path("work/history")).unwrap();
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
}
