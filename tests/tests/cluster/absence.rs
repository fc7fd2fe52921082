//! A machine that was away while the job ended, or was replaced by another, still finds out what to do.

use cutline_tests::*;
use std::fs;
use std::process::Command;

const CODE: i32 = 7;
const WAITING: &str = "no running group has answered";

fn chatter() -> Workload {
    Workload::new(4, program("cluster/chatter"))
}

fn failing_chatter(nodes: usize, spares: usize) -> Cluster {
    Cluster::new(&chatter().args(&CODE.to_string()), nodes, spares)
}

fn ends_without(cluster: &mut Cluster, absent: usize) {
    cluster.hurry();
    cluster.exit_with(&cluster.others(absent), CODE);
}

fn returns_the_code_and_starts_nothing(cluster: &mut Cluster) {
    let ranks_started = cluster.all("rank_started").len();
    cluster.all_exit_with(CODE);
    assert_eq!(cluster.all("rank_started").len(), ranks_started);
    assert_eq!(cluster.sandbox.processes(), []);
}

#[test]
fn a_machine_that_thaws_after_the_end_returns_the_exit_code_with_no_folder_in_common() {
    let mut cluster = failing_chatter(2, 2).with_separate_homes().running();
    let frozen = cluster.coordinator();
    let has_ranks = cluster.all("rank_started").iter().any(|rank| cluster.machine_in(rank) == frozen);
    cluster.freeze(frozen);
    cluster.next("coordinator_elected");
    // The loss of a spare needs no restore.
    if has_ranks {
        cluster.is_restored();
    }
    cluster.fresh_commit();
    ends_without(&mut cluster, frozen);
    cluster.thaw(frozen);
    returns_the_code_and_starts_nothing(&mut cluster);
}

#[test]
fn a_machine_that_is_frozen_through_a_suspension_is_suspended_too() {
    let mut cluster = failing_chatter(2, 2).with_separate_homes().running();
    let frozen = cluster.worker();
    cluster.freeze(frozen);
    cluster.is_restored();
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.exit_with(&cluster.others(frozen), 75);
    cluster.thaw(frozen);
    cluster.all_exit_with(75);
}

#[test]
fn a_machine_that_has_missed_a_suspension_does_not_bring_its_ledger_back_into_the_resume() {
    let mut cluster = Cluster::new(&chatter(), 2, 1).options("--archive ../archive").running();
    cluster.etcd_members(3);
    let absent = cluster.others(cluster.coordinator())[0];
    let others = cluster.others(absent);
    cluster.freeze(absent);
    cluster.next("node_lost");
    cluster.fresh_commit();
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.exit_with(&others, 75);
    // Alone, it cannot found a ledger, and is still blank when the other thaws.
    let etcd_supervisor = cluster.disk(others[0]).join("nodes").join(cluster.name_of(others[0])).join("etcd");
    cluster.start(others[0]);
    cluster.wait_until("a new tender", |_| {
        !etcd_supervisor.join("data").exists() && etcd_supervisor.join("tender").exists()
    });
    cluster.thaw(absent);
    cluster.exit_with(&[absent], 75);
    cluster.start(others[1]);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn nor_does_a_coordinator_that_gives_a_sign_of_life_as_it_thaws() {
    let mut cluster = Cluster::new(&chatter(), 2, 1).options("--archive ../archive").running();
    cluster.etcd_members(3);
    let absent = cluster.coordinator();
    let others = cluster.others(absent);
    cluster.next("snapshot_archived");
    cluster.freeze(absent);
    cluster.next("coordinator_elected");
    cluster.fresh_commit();
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.exit_with(&others, 75);
    let said_before = cluster.stderr(others[0]).matches(WAITING).count();
    cluster.start(others[0]);
    cluster.wait_until("it to wait", |it| it.stderr(others[0]).matches(WAITING).count() > said_before);
    cluster.thaw(absent);
    cluster.exit_with(&[absent], 75);
    cluster.start(others[1]);
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_replacement_that_has_not_joined_when_the_job_ends_reads_of_the_end_in_the_archive() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let cluster = failing_chatter(2, 0).with_separate_homes().options("--once --archive ../archive");
    let mut cluster = cluster.running();
    cluster.next("snapshot_archived");
    cluster.lan.unplug(7);
    cluster.start(7);
    cluster.wait_until("it to wait", |cluster| cluster.disk(7).join("exit-code-pending").exists());
    ends_without(&mut cluster, 7);
    returns_the_code_and_starts_nothing(&mut cluster);
}

#[test]
fn a_killed_job_resumes_from_the_archive_on_new_machines_and_one_old_one() {
    let mut cluster = Cluster::new(&chatter(), 3, 0).options("--archive ../archive --interval off");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() == 4);
    cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0);
    cluster.next("snapshot_archived");
    cluster.cut_power();
    (1..3).for_each(|machine| cluster.wipe(machine));
    (0..3).for_each(|machine| cluster.start(machine));
    cluster
        .wait_until("the old ledger to go", |cluster| cluster.stderr(0).contains("goes on from the archive"));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_machine_whose_cut_heals_soon_after_the_end_is_waited_for() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let mut cluster = failing_chatter(2, 2).with_separate_homes().running();
    cluster.lan.unplug(cluster.worker());
    cluster.is_restored();
    cluster.hurry();
    cluster.next("job_finished");
    // Longer than anybody stays for the sake of the ledger.
    std::thread::sleep(std::time::Duration::from_secs(6));
    cluster.lan.heal();
    returns_the_code_and_starts_nothing(&mut cluster);
}

#[test]
fn machines_that_are_restarted_or_first_started_after_the_end_read_of_it_at_home() {
    let mut cluster = failing_chatter(2, 2).running();
    let killed = cluster.worker();
    cluster.kill(killed);
    cluster.is_restored();
    ends_without(&mut cluster, killed);
    cluster.start(killed);
    cluster.start(7);
    returns_the_code_and_starts_nothing(&mut cluster);
}

#[test]
fn machines_whose_folders_were_deleted_run_a_finished_job_again_however_slowly_they_gather() {
    let mut cluster = Cluster::new(&chatter(), 2, 0).running();
    cluster.hurry();
    cluster.all_exit_with(0);
    (0..2).for_each(|machine| cluster.wipe(machine));
    cluster.start(1);
    cluster.wait_until("a second complaint", |cluster| cluster.stderr(1).matches("is waiting").count() >= 2);
    cluster.start(0);
    cluster.all_exit_with(0);
    assert_eq!(cluster.all("job_finished").len(), 2);
}

#[test]
fn a_machine_that_cannot_know_says_so_touches_nothing_and_gives_up_when_told_to() {
    let mut cluster = failing_chatter(2, 2).with_separate_homes().running();
    let killed = cluster.worker();
    cluster.kill(killed);
    cluster.is_restored();
    ends_without(&mut cluster, killed);
    let files = |cluster: &Cluster| {
        cluster.sandbox.run(cluster.sandbox.command("find").args(["-printf", "%p %s %T@\n"])).stdout
    };
    let before = files(&cluster);

    let mut cluster = cluster.options("--wait 3s");
    cluster.start(killed);
    cluster.all_exit_with(69);
    assert!(cluster.stderr(killed).contains("may also have ended without this machine"));
    assert_eq!(files(&cluster), before);
}

/// The old job gets further than the new one will, so its ledger is ahead.
fn joins_the_job_that_replaced_its_own(cluster: Cluster, choose: impl FnOnce(&mut Cluster) -> Vec<usize>) {
    let mut cluster = cluster.running();
    (0..6).for_each(|_| _ = cluster.fresh_commit());
    let away = choose(&mut cluster);
    let stayed = Vec::from_iter(cluster.machines().into_iter().filter(|machine| !away.contains(machine)));
    cluster.machines().into_iter().for_each(|machine| cluster.kill(machine));
    (0..4).for_each(|rank| fs::remove_file(cluster.sandbox.path(format!("work/log.{rank}"))).unwrap());
    cluster.sandbox.write("stdout", "");

    let mut cluster = cluster.options("--fresh");
    stayed.iter().for_each(|&machine| cluster.start(machine));
    cluster.fresh_commit();
    let mut cluster = cluster.without("--fresh");
    away.iter().for_each(|&machine| cluster.start(machine));
    away.iter().for_each(|_| _ = cluster.next("node_up"));

    // From here on they are needed.
    for &machine in &stayed[..away.len()] {
        cluster.fresh_commit();
        cluster.destroy(machine);
    }
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
}

#[test]
fn members_that_missed_a_fresh_start_join_the_new_job_even_if_their_old_etcd_revives() {
    let cluster = Cluster::new(&chatter(), 3, 2);
    joins_the_job_that_replaced_its_own(cluster, |cluster| {
        // Machine 0 stays, so that the new job has a seed.
        cluster.etcd_members(3).into_iter().rev().take(2).collect()
    });
}

#[test]
fn a_machine_that_missed_a_fresh_start_on_a_sites_etcd_joins_the_new_job() {
    let cluster = Cluster::new(&chatter(), 2, 1);
    let site = Site::start(&cluster);
    joins_the_job_that_replaced_its_own(cluster.options(&format!("--etcd {}", site.url)), |_| vec![2]);
    site.stop();
}

#[test]
fn a_disk_is_not_given_up_for_a_job_that_was_refused_its_start() {
    let mut cluster = Cluster::new(&chatter(), 2, 1).running();
    cluster.cut_power();
    (0..2).for_each(|machine| cluster.wipe(machine));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.next("coordinator_elected");
    let mut cluster = cluster.options("--wait 3s");
    cluster.start(2);
    cluster.exit_with(&[0, 1], 65);
    cluster.all_exit_with(69);
    assert!(cluster.disk(2).join("nodes").join(cluster.name_of(2)).join("record").exists());
}

#[test]
fn machines_that_never_saw_more_than_an_old_ledger_stop_with_those_that_did() {
    let cluster = failing_chatter(2, 1).with_separate_homes();
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    let behind = cluster.worker();
    cluster.kill(behind);
    cluster.is_restored();
    let (disk, backup) = (cluster.disk(Site::MACHINE), cluster.sandbox.path("backup"));
    site.stop();
    assert!(Command::new("cp").arg("-a").args([&disk, &backup]).status().unwrap().success());
    let site = Site::start(&cluster);
    (0..2).for_each(|_| _ = cluster.fresh_commit());

    site.stop();
    cluster.wipe(Site::MACHINE);
    fs::rename(backup, disk).unwrap();
    let (site, restores) = (Site::start(&cluster), cluster.all("restore_started").len());
    cluster.all_exit_with(65);
    cluster.start(behind);
    cluster.start(7);
    cluster.all_exit_with(65);
    assert!(
        [behind, 7].iter().all(|&machine| cluster.stderr(machine).contains("the ledger has lost writes"))
    );
    assert_eq!(cluster.all("restore_started").len(), restores);
    site.stop();
}

#[test]
fn a_job_that_has_resumed_from_old_disks_stops_everywhere_when_a_machine_returns_that_saw_more() {
    let mut cluster = Cluster::new(&chatter(), 2, 2).options("--interval off").with_separate_homes();
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.wait_until("every machine to join", |cluster| cluster.all("node_up").len() == 4);
    let members = cluster.etcd_members(3);
    let witness = (0..4).find(|machine| !members.contains(machine)).unwrap();
    let backup = |cluster: &Cluster, machine| cluster.sandbox.path(format!("backup{machine}"));
    members.iter().for_each(|&machine| cluster.freeze(machine));
    for &machine in &members {
        let folders = [cluster.disk(machine), backup(&cluster, machine)];
        assert!(Command::new("cp").arg("-a").args(folders).status().unwrap().success());
    }
    members.iter().for_each(|&machine| cluster.thaw(machine));
    (0..2).for_each(|_| _ = cluster.cutline(witness, "snapshot").exits_with(0));
    cluster.cut_power();

    // Nothing is left that could tell the members of those commits.
    fs::remove_dir_all(cluster.sandbox.path("work")).unwrap();
    cluster.sandbox.make_folder("work");
    for &machine in &members {
        cluster.wipe(machine);
        fs::rename(backup(&cluster, machine), cluster.disk(machine)).unwrap();
        cluster.start(machine);
    }
    cluster.next("rank_started");
    cluster.start(witness);
    cluster.all_exit_with(65);
    assert!((0..4).all(|machine| cluster.stderr(machine).contains("the ledger has lost writes")));
}

#[test]
fn a_machine_that_thaws_after_the_others_have_resumed_from_the_archive_joins_them() {
    let mut cluster = Cluster::new(&chatter(), 2, 1).options("--archive ../archive").running();
    cluster.etcd_members(3);
    let absent = cluster.others(cluster.coordinator())[0];
    let others = cluster.others(absent);
    cluster.freeze(absent);
    cluster.next("node_lost");
    cluster.fresh_commit();
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.exit_with(&others, 75);
    others.iter().for_each(|machine| cluster.start(*machine));
    cluster.is_restored();
    let joins = |it: &Cluster| it.all("node_up").iter().filter(|up| it.machine_in(up) == absent).count();
    let before = joins(&cluster);
    cluster.thaw(absent);
    cluster.wait_until("a verdict", |it| joins(it) > before || it.stderr(absent).contains("has taken over"));
    cluster.ends_as_a_plain_run();
}
