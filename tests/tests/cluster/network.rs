//! A cluster whose network fails, and machines that fall silent without a word.

use cutline_tests::*;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const BRIEF: Duration = Duration::from_secs(3);

fn running(nodes: usize, spares: usize) -> Cluster {
    Cluster::new(&Workload::new(4, program("cluster/chatter")), nodes, spares).running()
}

/// `None` outside the test's namespaces.
fn on_a_failing_network(nodes: usize, spares: usize) -> Option<Cluster> {
    (in_namespaces() && Lan::can_fail()).then(|| running(nodes, spares))
}

fn unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64()
}

#[track_caller]
fn assert_never_rolled_back(cluster: &Cluster) {
    assert_eq!(cluster.all("node_lost"), []);
    assert_eq!(cluster.all("rank_started").len(), 4);
}

/// Cuts a machine off, sees the job go on without it, and then that it comes back fit to take over.
fn is_given_up_and_returns_as_a_spare(mut cluster: Cluster, machine: usize, cut: impl Fn(&Lan)) {
    assert!(!cluster.processes(machine, "chatter").is_empty());
    cluster.skip_to_now();
    cut(&cluster.lan);
    cluster.is_restored();
    cluster.wait_until("its ranks to stop", |cluster| cluster.processes(machine, "chatter").is_empty());
    cluster.skip_to_now();
    cluster.lan.heal();
    let up = cluster.next("node_up");
    assert_eq!(cluster.machine_in(&up), machine);
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.destroy(cluster.worker());
    cluster.is_restored();
    assert!((0..4).any(|rank| cluster.machine_of(rank) == machine));
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_worker_is_cut_off_both_ways() {
    let Some(cluster) = on_a_failing_network(2, 1) else { return };
    let worker = cluster.worker();
    is_given_up_and_returns_as_a_spare(cluster, worker, |lan| lan.unplug(worker));
}

#[test]
fn a_worker_can_hear_but_not_be_heard() {
    let Some(cluster) = on_a_failing_network(3, 1) else { return };
    let worker = cluster.worker();
    is_given_up_and_returns_as_a_spare(cluster, worker, |lan| {
        lan.cut_one_way(&[worker], &Lan::all_but(worker))
    });
}

#[test]
fn the_coordinator_can_be_heard_but_not_hear() {
    let Some(mut cluster) = on_a_failing_network(3, 1) else { return };
    let deaf = cluster.coordinator();
    cluster.lan.cut_one_way(&Lan::all_but(deaf), &[deaf]);
    cluster.next("coordinator_elected");
    cluster.fresh_commit();
    cluster.lan.heal();
    cluster.next("node_up");
    cluster.fresh_commit();
    assert_eq!(cluster.all("coordinator_elected").len(), 2);
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_group_split_in_halves_goes_on_as_one_job() {
    let Some(mut cluster) = on_a_failing_network(2, 2) else { return };
    // The first commit's two copies are on the two workers, so each half has all that a restore needs.
    let workers = [cluster.machine_of(0), cluster.machine_of(3)];
    let spares: Vec<usize> = (0..4).filter(|machine| !workers.contains(machine)).collect();
    cluster.skip_to_now();
    cluster.lan.cut(&[workers[0], spares[0]], &[workers[1], spares[1]]);
    cluster.next("node_lost");
    sleep(BRIEF * 2);
    cluster.lan.heal();
    cluster.fresh_commit();
    cluster.wait_until("all to be back", |it| it.all("node_up").len() == 4 + it.all("node_lost").len());
    let commits: Vec<_> = cluster.all("snapshot_committed").iter().map(Event::snapshot).collect();
    assert!(commits.is_sorted(), "{commits:?}");
    cluster.ends_as_a_plain_run();
}

#[test]
fn the_job_ends_though_two_of_its_machines_never_reach_each_other_again() {
    let Some(mut cluster) = on_a_failing_network(2, 2) else { return };
    cluster.skip_to_now();
    cluster.lan.cut(&[cluster.machine_of(0)], &[cluster.machine_of(3)]);
    cluster.is_restored();
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_silent_death_is_known_within_five_seconds_whoever_dies() {
    let mut cluster = running(2, 2);
    for victim in [Cluster::worker, Cluster::coordinator] {
        cluster.etcd_members(3);
        let victim = victim(&cluster);
        cluster.freeze(victim);
        let died = unix_seconds();
        let lost = cluster.next("node_lost");
        assert_eq!(cluster.machine_in(&lost), victim);
        let seconds = lost["time"].as_f64().unwrap() - died;
        assert!(seconds <= 5.0, "it took {seconds} s");
        cluster.fresh_commit();
        cluster.thaw(victim);
        cluster.next("node_up");
    }
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_brief_freeze_of_each_machine_costs_no_rollback() {
    let mut cluster = running(3, 0);
    for machine in 0..3 {
        cluster.freeze(machine);
        sleep(BRIEF);
        cluster.thaw(machine);
        cluster.fresh_commit();
    }
    assert_never_rolled_back(&cluster);
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_brief_cut_of_each_machine_costs_no_rollback() {
    let Some(mut cluster) = on_a_failing_network(3, 0) else { return };
    for machine in 0..3 {
        cluster.lan.unplug_for(machine, BRIEF.as_secs());
        cluster.fresh_commit();
    }
    assert_never_rolled_back(&cluster);
    cluster.ends_as_a_plain_run();
}

#[test]
fn reset_connections_and_lost_packets_cost_no_rollback() {
    let Some(mut cluster) = on_a_failing_network(3, 1) else { return };
    for round in 0..8 {
        if round == 4 {
            cluster.lan.lose_packets(1);
        }
        assert!(cluster.lan.reset_connections(round % 4) > 0);
        cluster.fresh_commit();
    }
    assert_never_rolled_back(&cluster);
    cluster.destroy(cluster.worker());
    cluster.is_restored();
    cluster.lan.heal();
    cluster.ends_as_a_plain_run();
}

#[test]
fn output_finds_its_way_round_a_cut_between_its_machine_and_the_coordinator() {
    let Some(mut cluster) = on_a_failing_network(2, 2) else { return };
    let coordinator = cluster.coordinator();
    if [0, 3].map(|rank| cluster.machine_of(rank)).contains(&coordinator) {
        let name = cluster.all("coordinator_elected")[0].node();
        cluster.cutline(coordinator, &format!("drain {name}")).exits_with(0);
        cluster.is_restored();
    }
    cluster.lan.cut(&[coordinator], &[cluster.machine_of(3)]);
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
    assert_eq!(cluster.all("node_lost"), []);
}

#[test]
fn saturated_cores_and_links_raise_no_false_alarm() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let mut cluster = Cluster::new(&Workload::new(4, program("storage/ballast")), 3, 1);
    // Each snapshot fills the links for seconds, and every machine competes for one core with four busy loops.
    cluster.lan.throttle(20);
    let (all_cores, mut one_core) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let hog = |_| cluster.sandbox.spawn(cluster.sandbox.command("sh").args(["-c", "while :; do :; done"]));
    let hogs: Vec<_> = (0..4).map(hog).collect();
    cluster = cluster.running();
    sched_setaffinity(None, &all_cores).unwrap();
    (0..3).for_each(|_| _ = cluster.fresh_commit());
    assert_never_rolled_back(&cluster);
    assert_eq!(cluster.all("coordinator_elected").len(), 1);
    hogs.into_iter().for_each(|mut hog| _ = hog.kill().and_then(|()| hog.wait()));
    cluster.lan.heal();
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_coordinator_that_is_frozen_around_its_commit_and_thaws_deposed_changes_nothing() {
    let mut cluster = running(2, 2);
    for point in ["before_commit", "after_commit"] {
        cluster.etcd_members(3);
        let frozen = cluster.coordinator();
        cluster.skip_to_now();
        cluster.sandbox.write(format!("cues/{point}"), "");
        cluster.next("coordinator_elected");
        cluster.fresh_commit();
        cluster.thaw(frozen);
        cluster.next("node_up");
        cluster.fresh_commit();
    }
    assert_eq!(cluster.all("coordinator_elected").len(), 3);
    let commits = Vec::from_iter(cluster.all("snapshot_committed").iter().filter_map(Event::snapshot));
    assert!(commits.is_sorted(), "{commits:?}");
    // The history has come through both changes.
    let history = cluster.cutline(cluster.coordinator(), "snapshots --json").json();
    let is_listed = |number: &u64| history.as_array().unwrap().iter().any(|it| it["snapshot"] == *number);
    assert!(commits.iter().all(is_listed), "{commits:?} against {history}");
    cluster.ends_as_a_plain_run();
}

fn with_a_second_network() -> Cluster {
    let cluster = Cluster::new(&Workload::new(4, program("cluster/chatter")), 2, 1);
    for machine in 0..3 {
        let mut ip = std::process::Command::new("ip");
        ip.args(["addr", "add", &format!("198.51.100.{}/24", machine + 1), "dev", "eth0"]);
        assert!(cluster.lan.on(machine, || ip.status()).unwrap().success());
    }
    cluster
}

#[test]
fn with_an_interface_nothing_needs_the_network_of_the_names_once_the_machines_have_met() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let mut cluster = with_a_second_network().options("--interface ib9,198.51.100.0/24").running();
    cluster
        .wait_until("all to have met", |cluster| (0..3).all(|it| !cluster.processes(it, "etcd").is_empty()));
    (0..3).for_each(|machine| cluster.lan.unplug(machine));
    cluster.fresh_commit();
    assert_never_rolled_back(&cluster);
    cluster.ends_as_a_plain_run();
}

/// B1347.
#[test]
fn a_job_that_was_killed_resumes_on_another_network() {
    if !(in_namespaces() && Lan::can_fail()) {
        return;
    }
    let mut cluster = with_a_second_network().running();
    cluster.fresh_commit();
    cluster.cut_power();
    let mut cluster = cluster.options("--interface 198.51.100.0/24");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.is_restored();
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
}
