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
    let [history, archived] = ["work/out/history.0.0", "archived"].map(|name| cluster.sandbox.path(name));
    fs::rename(&history, &archived).unwrap();
    cluster.kill(cluster.machine_of(0));
    cluster.is_restored();
    assert!(!history.exists());
    fs::rename(archived, history).unwrap();
    cluster.ends_as_a_plain_run();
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
