//! An input that somebody replaces or edits while the job has it open, and a spare's stale copy of one. The restored
//! rank reads the bytes that it had, or the run stops and names the file.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

fn forcing(version: u8) -> Vec<u8> {
    vec![version; 100 * 4096]
}

fn reader(how: &str) -> Workload {
    Workload::new(4, program("files/forcing")).arg("100").env("HOW", how).input("forcing", forcing(1))
}

/// As `rsync` and `sed -i` do it.
fn replace(sandbox: &Sandbox, version: u8) {
    sandbox.write("work/forcing.new", forcing(version));
    fs::rename(sandbox.path("work/forcing.new"), sandbox.path("work/forcing")).unwrap();
}

/// Only the last record, which no rank has read yet.
fn edit(path: &Path, version: u8) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[version; 8], 99 * 4096).unwrap();
}

fn saved_once(how: &str) -> Job {
    let mut job = reader(how).protected().interval("off").start();
    job.prints("step 2 ");
    job.snapshot_now();
    job
}

#[test]
fn an_open_input_that_is_edited_in_place_stops_the_restore_until_it_is_put_back() {
    for how in ["open", "fortran", "mapped"] {
        let mut job = saved_once(how);
        edit(&job.sandbox.path("work/forcing"), 9);
        job.kill_rank(0);
        job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been edited");
        replace(&job.sandbox, 1);
        job.run_again();
        job.ends_as_a_plain_run_bar_repeats();
    }
}

#[test]
fn an_open_input_that_is_replaced_is_read_on_in_its_old_version() {
    for how in ["open", "fortran"] {
        let mut job = saved_once(how);
        replace(&job.sandbox, 9);
        // Twice from the snapshot that has the file under its name, and then from one that has not.
        for takes_snapshot in [false, true, false] {
            job.kill_rank(0);
            job.next("restore_finished");
            takes_snapshot.then(|| job.snapshot_now());
        }
        job.finish().exits_with(0);
        assert!(fs::read(job.sandbox.path("work/forcing")).unwrap() == forcing(9));
        replace(&job.sandbox, 1);
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_large_input_that_is_replaced_by_one_with_the_same_size_and_time_is_read_on_in_its_old_version() {
    let mut bytes = vec![1; 40 << 20];
    let workload = Workload::new(4, program("files/forcing")).arg("100").env("HOW", "open");
    let mut job = workload.input("forcing", bytes.clone()).protected().interval("off").start();
    job.prints("step 2 ");
    job.snapshot_now();
    // Between two of the samples, and not read yet.
    bytes[96 * 4096] = 9;
    job.sandbox.write("work/forcing.new", bytes);
    let script = "touch -r forcing forcing.new && mv forcing.new forcing";
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
    job.sandbox.write("work/forcing", vec![1; 40 << 20]);
    job.ends_as_a_plain_run();
}

#[test]
fn a_replaced_input_that_could_not_be_pinned_stops_the_restore() {
    let mut job = saved_once("open");
    job.sandbox.run(job.sandbox.command("sh").args(["-c", "rm -r ../state/journal/*/inputs"])).exits_with(0);
    replace(&job.sandbox, 9);
    job.destroy_node(&job.node_of(0));
    job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been replaced");
}

#[test]
fn an_open_input_that_is_replaced_by_the_same_bytes_is_read_on() {
    let mut job = saved_once("open");
    replace(&job.sandbox, 1);
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn an_open_input_may_grow() {
    let mut job = saved_once("open");
    let input = job.sandbox.path("work/forcing");
    fs::File::options().write(true).open(&input).unwrap().write_all_at(b"more", 100 * 4096).unwrap();
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
}

#[test]
fn only_a_new_command_with_resume_goes_on_with_an_open_input_that_has_been_edited() {
    let plan = reader("fortran").protected().interval("off");
    let mut job = saved_once("fortran");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    edit(&job.sandbox.path("work/forcing"), 8);
    job.run_again();
    job.wait().exits_with(2).says("work/forcing open at the snapshot");
    job.run_instead(&plan.options("--resume"));
    job.next("restore_finished");
    job.snapshot_now();
    edit(&job.sandbox.path("work/forcing"), 9);
    job.kill_rank(0);
    job.wait().exits_with(65).says("work/forcing open at the snapshot");
}

/// Loses the first ranks' machine, after `stale` of the `spares` have had their copies of the input edited. The others
/// get new copies of the same bytes.
fn lose_a_machine(how: &str, spares: usize, stale: usize) -> (Cluster, Vec<usize>) {
    let (mut cluster, views) = Cluster::new(&reader(how), 2, spares).on_own_disks();
    let hosts = [0, 2].map(|rank| cluster.machine_of(rank));
    let idle = Vec::from_iter(cluster.machines().into_iter().filter(|machine| !hosts.contains(machine)));
    let copy = |machine: usize| -> PathBuf { views.join(machine.to_string()).join("forcing") };
    idle.iter().enumerate().for_each(|(index, it)| edit(&copy(*it), if index < stale { 9 } else { 1 }));
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(hosts[0]);
    (cluster, idle)
}

#[test]
fn a_spares_stale_copy_of_an_input_stops_the_run_whether_it_is_open_or_opened_later() {
    if !in_namespaces() {
        return;
    }
    for how in ["open", "late"] {
        let (mut cluster, _) = lose_a_machine(how, 1, 1);
        cluster.hurry();
        cluster.all_exit_with(65);
        assert!((0..3).any(|machine| cluster.stderr(machine).contains("work/forcing")));
    }
}

#[test]
fn a_spare_with_a_stale_copy_is_passed_over_for_one_with_the_same_bytes() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, idle) = lose_a_machine("open", 2, 1);
    cluster.is_restored();
    assert_eq!(cluster.machine_of(0), idle[1]);
    cluster.ends_as_a_plain_run();
}
