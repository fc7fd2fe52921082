//! A cluster in which no single machine matters: deaths, wiped disks, and the ledger through them.

use cutline_tests::*;
use std::fs;
use std::path::Path;
use std::process::Command;

fn chatter() -> Workload {
    Workload::new(4, program("cluster/chatter"))
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn every_machine_returns_the_exit_code_and_a_finished_job_is_not_run_again() {
    let mut cluster = Cluster::new(&chatter().args("7"), 2, 2).running();
    cluster.hurry();
    cluster.all_exit_with(7);
    assert_eq!(cluster.all("job_finished").len(), 1);
    assert_eq!(cluster.sandbox.processes(), []);

    let ranks_started = cluster.all("rank_started").len();
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(7);
    assert_eq!(cluster.all("rank_started").len(), ranks_started);
}

#[test]
fn a_fresh_run_straight_after_the_last_is_a_job_of_its_own() {
    let mut cluster = Cluster::new(&chatter(), 3, 2).options("--fresh").running();
    cluster.hurry();
    cluster.each_starts_again(0);
    cluster.all_exit_with(0);
    assert_eq!(cluster.all("job_finished").len(), 2);
}

#[test]
fn three_copies_survive_two_members_destroyed_at_once() {
    let mut cluster = Cluster::new(&chatter(), 3, 2).options("--replicas 3").running();
    cluster.etcd_members(5);
    let victims = [cluster.coordinator(), cluster.worker()];
    victims.iter().for_each(|&victim| cluster.freeze(victim));
    victims.iter().for_each(|&victim| cluster.destroy(victim));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn the_coordinator_and_then_its_successor_are_destroyed() {
    let mut cluster = Cluster::new(&chatter(), 2, 2).running();
    for _ in 0..2 {
        cluster.etcd_members(3);
        cluster.fresh_commit();
        cluster.destroy(cluster.coordinator());
        cluster.next("coordinator_elected");
    }
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
}

#[test]
fn every_first_member_of_etcd_is_destroyed_one_after_the_other() {
    let mut cluster = Cluster::new(&chatter(), 2, 3).running();
    for member in cluster.etcd_members(3) {
        cluster.etcd_members(3);
        cluster.destroy(member);
        cluster.fresh_commit();
    }
    cluster.ends_as_a_plain_run();
}

#[test]
fn seeds_that_are_destroyed_and_come_back_together_found_no_second_job() {
    let mut cluster = Cluster::new(&chatter(), 2, 0).running();
    for machine in 2..5 {
        cluster.start(machine);
        cluster.next("node_up");
    }
    for seed in 0..2 {
        cluster.etcd_members(3);
        cluster.destroy(seed);
        cluster.is_restored();
        cluster.fresh_commit();
    }
    let elections = cluster.all("coordinator_elected").len();
    (0..2).for_each(|seed| cluster.start(seed));
    (0..2).for_each(|_| _ = cluster.next("node_up"));
    cluster.fresh_commit();
    assert_eq!(cluster.all("coordinator_elected").len(), elections);
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_member_that_returns_with_an_old_disk_misleads_nobody() {
    let mut cluster = Cluster::new(&chatter(), 3, 0).running();
    let (member, old_disk) = (cluster.worker(), cluster.sandbox.path("old disk"));
    cluster.freeze(member);
    copy(&cluster.disk(member), &old_disk);
    cluster.thaw(member);
    (0..2).for_each(|_| _ = cluster.fresh_commit());
    cluster.destroy(member);
    fs::rename(old_disk, cluster.disk(member)).unwrap();
    cluster.start(member);
    cluster.is_restored();

    // From here on its vote is needed.
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.destroy((member + 1) % 3);
    cluster.start((member + 1) % 3);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

fn resumes_after_a_power_cut_that_wipes_the_coordinator(nodes: usize, spares: usize) {
    let mut cluster = Cluster::new(&chatter(), nodes, spares).running();
    cluster.fresh_commit();
    cluster.cut_power();
    cluster.wipe(cluster.coordinator());
    (0..nodes + spares).for_each(|machine| cluster.start(machine));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn four_machines_resume_after_a_power_cut_with_one_wiped() {
    resumes_after_a_power_cut_that_wipes_the_coordinator(3, 1);
}

#[test]
fn two_machines_resume_after_a_power_cut_with_one_wiped() {
    resumes_after_a_power_cut_that_wipes_the_coordinator(2, 0);
}

fn is_refused_until_a_machine_joins(nodes: usize) {
    let mut cluster = Cluster::new(&chatter(), nodes, 0).running();
    let restores = cluster.all("restore_finished").len();
    cluster.destroy(cluster.worker());
    assert!(cluster.next("restore_refused").text("reason").contains("machine"));
    assert_eq!(cluster.all("restore_finished").len(), restores);
    cluster.start(7);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn two_machines_of_three_are_refused_until_another_joins() {
    is_refused_until_a_machine_joins(3);
}

#[test]
fn one_machine_of_two_is_refused_until_another_joins() {
    is_refused_until_a_machine_joins(2);
}

#[test]
fn a_group_that_never_gathers_gives_up_when_told_to() {
    let mut cluster = Cluster::new(&chatter(), 3, 0).options("--wait 2s");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(69);
    assert!(cluster.stderr(0).contains("3 machines"));
}

#[test]
fn a_sites_etcd_is_used_and_its_outage_is_sat_out() {
    let cluster = Cluster::new(&chatter(), 2, 1);
    let site = Site::start(&cluster);
    let dead = format!("http://{}:2379", cluster.lan.host(8));
    let mut cluster = cluster.options(&format!("--etcd {dead},{}", site.url)).running();
    assert!((0..3).all(|machine| cluster.processes(machine, "etcd").is_empty()));
    site.stop();
    cluster.destroy(cluster.worker());
    let site = Site::start(&cluster);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
    site.stop();
}

#[test]
fn fresh_discards_a_stopped_job_from_a_sites_etcd_but_never_a_running_one() {
    let cluster = Cluster::new(&chatter(), 2, 0);
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--fresh --etcd {}", site.url)).running();
    let coordinator = cluster.coordinator();
    cluster.destroy(coordinator);
    cluster.start(coordinator);
    cluster.is_restored();

    (0..2).for_each(|machine| cluster.kill(machine));
    cluster.skip_to_now();
    (0..2).for_each(|machine| cluster.start(machine));
    assert_eq!(cluster.next("snapshot_started").snapshot(), Some(1));
    cluster.hurry();
    cluster.each_starts_again(0);
    cluster.all_exit_with(0);
    assert_eq!(cluster.all("job_finished").len(), 2);
    site.stop();
}

#[test]
fn a_ledger_that_has_gone_back_in_time_is_not_believed() {
    let cluster = Cluster::new(&chatter(), 2, 1);
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    let (disk, backup) = (cluster.disk(Site::MACHINE), cluster.sandbox.path("backup"));
    site.stop();
    copy(&disk, &backup);
    let site = Site::start(&cluster);
    (0..2).for_each(|_| _ = cluster.fresh_commit());

    site.stop();
    cluster.wipe(Site::MACHINE);
    fs::rename(backup, disk).unwrap();
    let (site, restores) = (Site::start(&cluster), cluster.all("restore_started").len());
    cluster.all_exit_with(65);
    assert!(cluster.stderr(0).contains("ledger"));

    (0..3).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    assert_eq!(cluster.all("restore_started").len(), restores);
    site.stop();
}

#[test]
fn local_nodes_keep_an_etcd_too_through_deaths_and_a_power_cut() {
    let mut job = chatter().protected().spares(2).options("--ledger etcd").start();
    job.fresh_commit();
    job.destroy_node(&job.coordinator());
    let saved = job.fresh_commit();
    job.kill_everything();
    job.wipe_store(&job.coordinator());
    job.run_again();
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn machines_that_all_come_back_at_new_addresses_do_not_start_the_job_again() {
    let mut cluster = Cluster::new(&chatter(), 2, 1).running();
    cluster.fresh_commit();
    cluster.cut_power();
    for machine in 0..3 {
        let nodes = cluster.disk(machine).join("nodes");
        fs::rename(nodes.join(cluster.name_of(machine)), nodes.join("192.0.2.99:7000")).unwrap();
        cluster.start(machine);
    }
    cluster.all_exit_with(65);
}

#[test]
fn restores_do_not_pile_up_in_the_journal() {
    let mut cluster = Cluster::new(&Workload::new(4, program("cluster/chatter")), 2, 0).running();
    for _ in 0..3 {
        cluster.skip_to_now();
        cluster
            .processes(0, "chatter")
            .iter()
            .for_each(|&it| _ = rustix::process::kill_process(it, Signal::KILL));
        cluster.is_restored();
        cluster.fresh_commit();
    }
    let marks = cluster.sandbox.run(cluster.sandbox.command("find").args(["-name", "runs.*"])).stdout;
    assert_eq!(marks.lines().count(), 2, "one for each block:\n{marks}");
    cluster.ends_as_a_plain_run();
}

#[test]
fn starting_anew_among_the_files_of_an_unfinished_job_is_refused() {
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 0).running();
    cluster.wait_until("the job to write", |cluster| !cluster.sandbox.read("work/log.0").is_empty());
    cluster.fresh_commit();
    cluster.cut_power();
    let files = |cluster: &Cluster| ["work/log.0", "work/log.1"].map(|name| cluster.sandbox.read(name));
    let left_behind = files(&cluster);
    (0..2).for_each(|machine| cluster.wipe(machine));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    assert_eq!(files(&cluster), left_behind);
    assert!((0..2).any(|machine| cluster.stderr(machine).contains("an unfinished run of this command")));

    let mut cluster = cluster.options("--fresh");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.fresh_commit();
}

#[test]
fn an_unfinished_job_is_known_by_its_shared_folder_when_the_working_folders_are_gone_too() {
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 0).options("--shared ../results");
    let work = cluster.sandbox.path("work");
    cluster.sandbox.make_folder("results");
    cluster = cluster.running();
    cluster.fresh_commit();
    cluster.cut_power();
    (0..2).for_each(|machine| cluster.wipe(machine));
    std::fs::read_dir(work).unwrap().flatten().for_each(|it| drop(std::fs::remove_dir_all(it.path())));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
}

#[test]
fn another_command_among_the_files_of_an_unfinished_job_is_warned_of() {
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 0).running();
    cluster.cut_power();
    (0..2).for_each(|machine| cluster.wipe(machine));
    cluster.workload = Workload::new(2, program("ring")).args("4000");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("a warning", |cluster| {
        (0..2).any(|machine| cluster.stderr(machine).contains("from the BEGINNING"))
    });
}

#[test]
fn what_the_users_shell_had_started_is_not_taken_for_a_ranks_child() {
    let ring = Workload::new(2, program("ring"));
    let mut cluster = Cluster::new(&ring, 2, 0).after_shell("exec 2> >(cat >&2)").running();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    patiently("the last words", || (0..2).all(|it| cluster.stderr(it).contains("suspended")).then_some(()));
}

#[test]
fn status_tells_of_a_node_that_waits_for_the_others() {
    let mut cluster = Cluster::new(&chatter(), 3, 0);
    cluster.start(0);
    cluster.wait_until("status to say so", |cluster| {
        cluster.cutline(0, "status").stderr.contains("is waiting for the job's other nodes")
    });
}
