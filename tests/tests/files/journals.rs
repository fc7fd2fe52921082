//! The undo journal outlives whatever happens to one machine's `--dir`, and no restore goes ahead without it.

use cutline_tests::*;
use std::fs;
use std::path::{Path, PathBuf};

fn appender() -> Workload {
    Workload::new(4, program("files/append")).arg("200")
}

fn hidden_journal(sandbox: &Sandbox) -> PathBuf {
    entry_of(&sandbox.path("work"), ".cutline-")
}

fn entry_of(folder: &Path, prefix: &str) -> PathBuf {
    let mut entries = fs::read_dir(folder).unwrap().flatten();
    entries.find(|entry| entry.file_name().to_string_lossy().starts_with(prefix)).unwrap().path()
}

fn take_steps(cluster: &mut Cluster) {
    let lines = |cluster: &Cluster| cluster.sandbox.read("stdout").lines().count();
    let before = lines(cluster);
    cluster.wait_until("three more steps", |cluster| lines(cluster) >= before + 3);
}

#[test]
fn a_machine_that_rejoins_with_fresh_leaves_the_running_jobs_journal_alone() {
    let mut cluster = Cluster::new(&appender(), 2, 2).options("--shared . --fresh --interval 2s").running();
    cluster.etcd_members(3);
    let (host, witness) = (cluster.worker(), hidden_journal(&cluster.sandbox).join("witness"));
    fs::write(&witness, "").unwrap();
    cluster.fresh_commit();
    take_steps(&mut cluster);
    cluster.kill(host);
    cluster.start(host);
    cluster.is_restored();
    cluster.wait_until("it to join", |cluster| cluster.all("node_up").len() > 4);
    assert!(witness.exists());
    cluster.ends_as_a_plain_run();
}

#[test]
fn an_allocation_that_finds_an_older_ones_dir_still_rolls_the_files_back() {
    let mut cluster = Cluster::new(&appender(), 2, 1).options("--shared . --archive ../archive").running();
    let suspend = |cluster: &mut Cluster| {
        cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
        cluster.all_exit_with(75);
    };
    let disks = [0, 1, 2].map(|machine| cluster.disk(machine));
    suspend(&mut cluster);
    disks.iter().for_each(|disk| fs::rename(disk, disk.with_extension("first")).unwrap());

    (0..3).for_each(|machine| cluster.start(machine));
    cluster.is_restored();
    cluster.fresh_commit();
    suspend(&mut cluster);
    let witness = hidden_journal(&cluster.sandbox).join("witness");
    fs::write(&witness, "").unwrap();

    for (machine, disk) in disks.iter().enumerate() {
        cluster.wipe(machine);
        fs::rename(disk.with_extension("first"), disk).unwrap();
        cluster.start(machine);
    }
    cluster.is_restored();
    assert!(witness.exists());
    cluster.ends_as_a_plain_run();
}

/// Cuts the power after steps that would have to be undone, and deletes what `victims` picks of the journal.
fn stops_after_deleting(options: &str, victims: fn(PathBuf) -> Vec<PathBuf>) -> Cluster {
    let mut cluster = Cluster::new(&appender(), 2, 1).options(options).running();
    take_steps(&mut cluster);
    cluster.fresh_commit();
    take_steps(&mut cluster);
    cluster.cut_power();
    victims(hidden_journal(&cluster.sandbox)).iter().for_each(|victim| fs::remove_dir_all(victim).unwrap());
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    assert!(cluster.stderr(0).contains("the undo journal"));
    cluster
}

#[test]
fn a_restore_stops_if_the_shared_journal_is_gone_and_stops_again_when_it_is_retried() {
    let mut cluster = stops_after_deleting("--shared . --interval 2s", |journal| vec![journal]);
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
}

#[test]
fn a_restore_stops_if_the_journal_of_the_working_folders_disk_is_gone() {
    stops_after_deleting("--interval 2s", |journal| vec![journal]);
}

#[test]
fn a_restore_stops_if_only_the_records_are_gone() {
    stops_after_deleting("--shared . --interval 2s", |journal| {
        let paths = fs::read_dir(journal).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("epoch.")).collect()
    });
}

#[test]
fn a_restart_from_the_beginning_stops_if_the_journal_went_while_no_agent_ran() {
    let mut job = appender().protected().interval("off").start();
    job.prints("step 3 ");
    job.kill_everything();
    fs::remove_dir_all(hidden_journal(&job.sandbox)).unwrap();
    job.run_again();
    job.finish().exits_with(65).says("the undo journal");
}

#[test]
fn the_ledger_alone_is_enough_to_miss_the_journal() {
    let mut job = appender().protected().interval("off").start();
    job.prints("step 3 ");
    job.kill_everything();
    for folder in [hidden_journal(&job.sandbox), job.sandbox.path("state/nodes")] {
        fs::remove_dir_all(folder).unwrap();
    }
    job.run_again();
    job.finish().exits_with(65).says("the undo journal");
}

#[test]
fn a_restart_from_the_beginning_stops_if_the_journal_is_gone() {
    let mut job = appender().protected().interval("off").options("--archive ../archive").start();
    job.prints("step 3 ");
    fs::rename(hidden_journal(&job.sandbox), job.sandbox.path("tmp/swept")).unwrap();
    job.destroy_node(&job.node_of(0));
    job.wait().exits_with(65).says("the undo journal");
}
