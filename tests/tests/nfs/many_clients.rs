//! Many ranks on several clients of a network file system. `make test-nfs` runs this.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use cutline_tests::*;
use std::process::Command;
use std::time::Duration;

const SNAPSHOTS: usize = 5;
/// So long that a pause counts round trips to the file server, whatever the speed of this machine.
const ROUND_TRIP_MS: u64 = 50;

#[derive(Debug)]
struct Pauses {
    /// The median of the snapshots' `pause_ms_max`.
    reported_ms: f64,
    /// The worst of the whole run.
    by_own_clock_ms: f64,
}

fn pauses_of(ranks: usize, clients: usize) -> Pauses {
    let workload = Workload::new(ranks, program("files/many_logs"));
    // The file system is declared later, and so goes first: a rank that hangs in it cannot be killed.
    let mut cluster = Cluster::new(&workload, clients, 0).options("--shared . --interval off");
    let moose = MooseFs::with_latency(&cluster, clients, Duration::from_millis(ROUND_TRIP_MS));
    let (work, view) = (cluster.sandbox.path("work"), moose.views.join("0"));
    assert!(Command::new("cp").arg("-aT").args([&work, &view]).status().unwrap().success());
    cluster = cluster.with_views(moose.views.clone());
    (0..clients).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the logs to be open", |cluster| !cluster.sandbox.read("stdout").is_empty());

    let snapshot = |_| {
        cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0);
        cluster.next("snapshot_committed")["pause_ms_max"].as_f64().unwrap()
    };
    let mut reported_ms: Vec<f64> = (0..SNAPSHOTS).map(snapshot).collect();
    reported_ms.sort_by(f64::total_cmp);
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(cluster.all("snapshot_aborted"), []);
    assert!(Command::new("cp").arg("-aT").args([&view, &work]).status().unwrap().success());
    cluster.ends_as_a_plain_run();

    let said: String = (0..clients).map(|machine| cluster.stderr(machine)).collect();
    let delay = said.lines().find_map(|line| line.strip_prefix("longest delay in ms: ")).unwrap();
    Pauses { reported_ms: reported_ms[SNAPSHOTS / 2], by_own_clock_ms: delay.parse().unwrap() }
}

/// Each job is so many ranks on so many clients. If the ranks took turns at anything on the server, each further one
/// would add a round trip or more.
fn pause_does_not_grow(jobs: [(usize, usize); 2]) {
    if !(as_root() && Lan::can_fail() && mounts::go_private()) {
        return;
    }
    let [few, many] = jobs.map(|(ranks, clients)| {
        let pauses = pauses_of(ranks, clients);
        println!("{ranks} ranks on {clients} clients: {pauses:?}");
        pauses
    });
    let round_trips = |count: u64| (count * ROUND_TRIP_MS) as f64;
    assert!(many.reported_ms < few.reported_ms + round_trips(8));
    assert!(many.by_own_clock_ms < few.by_own_clock_ms + round_trips(30));
}

#[test]
#[ignore = "make test-nfs runs it"]
fn the_pause_does_not_grow_with_the_number_of_clients() {
    pause_does_not_grow([(16, 2), (64, 8)]);
}

/// This does not hold yet by the program's own clock; see `journal/nfs-in-guests.md`.
#[test]
#[ignore = "make test-nfs runs it"]
fn the_pause_does_not_grow_with_the_ranks_on_each_client() {
    pause_does_not_grow([(4, 4), (64, 4)]);
}
