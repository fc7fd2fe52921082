//! Faults on a cluster under load, with the record of each run held against the promises.
//!
//! `SEED=3 cargo test -p cutline-tests --test chaos -- --ignored --nocapture random_faults`

use cutline_tests::Fault::*;
use cutline_tests::Target::*;
use cutline_tests::*;
use fastrand::Rng;

const FAILURES: usize = 84;
const SNAPSHOTS: usize = 3024;

fn seed() -> u64 {
    std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap())
}

#[test]
fn a_short_run_of_faults_breaks_no_promise() {
    let report = Chaos::check(3, 1, Files::Shared, |chaos| {
        chaos.round(&[Blow::new(Rot, At("saved"))]);
        let much_in_flight = Blow::new(Throttle, Coordinator).lasting(1000);
        chaos.round(&[much_in_flight, Blow::new(KillRank, At("after_commit"))]);
        chaos.round(&[Blow::new(Destroy, At("rewound"))]);
        chaos.round(&[Blow::new(Freeze, At("counted")).lasting(9000)]);
    });
    assert_eq!(report.untried(), ["flat"]);
}

#[test]
fn a_commit_outlives_all_that_was_not_synced_and_one_disk() {
    Chaos::check(3, 0, Files::Shared, |chaos| {
        let slow_copies = Blow::new(Throttle, Coordinator).lasting(1000);
        chaos.round(&[slow_copies, Blow::new(CutPowerAndWipe, At("after_commit"))]);
        chaos.round(&[Blow::new(CutPower, At("counted"))]);
    });
}

#[test]
fn a_rank_and_a_disk_that_hang_break_no_promise() {
    Chaos::check_with("--rank-timeout 8s", 3, 1, Files::Shared, |chaos| {
        chaos.round(&[Blow::new(StopRank, Worker)]);
        chaos.round(&[Blow::new(HangDisk, Worker)]);
    });
}

#[test]
#[ignore = "takes two minutes or more"]
fn a_slow_disk_link_and_processor_are_each_named_and_left_behind() {
    Chaos::check(3, 3, Files::Shared, |chaos| {
        chaos.round_until_replaced(
            &[Blow::new(SlowDisk, HostOf(0)), Blow::new(SlowLink, HostOf(2))],
            &["disk", "link"],
        );
        chaos.round_until_replaced(&[Blow::new(SlowProcessor, HostOf(4))], &["processor"]);
    });
}

#[test]
#[ignore = "takes five minutes"]
fn random_faults_beside_a_machine_that_limps_break_no_promise() {
    let mut dice = Rng::with_seed(seed());
    let (nodes, spares) = [(2, 1), (3, 0), (3, 2)][seed() as usize % 3];
    let files = [Files::Shared, Files::Local][seed() as usize % 2];
    Chaos::check(nodes, spares, files, |chaos| {
        (0..6).for_each(|_| chaos.round(&Blow::after_limping(&mut dice)))
    });
}

#[test]
fn files_on_the_machines_own_disks_follow_their_ranks_and_leave_nothing_behind() {
    Chaos::check(3, 1, Files::Local, |chaos| {
        chaos.round(&[Blow::new(Kill, At("counted")).lasting(6000)]);
        chaos.round(&[Blow::new(CutPowerAndWipe, At("rewound"))]);
        chaos.round(&[Blow::new(OldDisk, Coordinator)]);
    });
}

#[test]
#[ignore = "takes three minutes"]
fn random_faults_break_no_promise() {
    let mut dice = Rng::with_seed(seed());
    let (nodes, spares) = [(2, 0), (2, 1), (3, 1), (2, 2), (6, 2)][seed() as usize % 5];
    let files = [Files::Shared, Files::Local][seed() as usize % 2];
    Chaos::check(nodes, spares, files, |chaos| (0..10).for_each(|_| chaos.round(&Blow::round(&mut dice))));
}

#[test]
#[ignore = "takes three minutes"]
fn random_faults_that_leave_no_time_to_settle_break_no_promise() {
    assert!(Lan::can_fail());
    let mut dice = Rng::with_seed(seed());
    let (nodes, spares) = [(2, 0), (2, 1), (3, 1), (2, 2), (4, 4)][seed() as usize % 5];
    Chaos::check(nodes, spares, Files::Shared, |chaos| {
        (0..10).for_each(|_| chaos.hasty_round(&Blow::pair(&mut dice)));
        chaos.round(&[]);
    });
}

/// Every failure counted here cost a restore. Two thirds of the snapshots follow the last, so that no restart can hide a leak.
#[test]
#[ignore = "takes twenty minutes or more: make soak"]
fn a_reference_run_of_failures_and_snapshots_breaks_no_promise_and_leaks_nothing() {
    let mut dice = Rng::with_seed(seed());
    let report = Chaos::check(3, 1, Files::Shared, |chaos| {
        while chaos.restores() < FAILURES {
            chaos.round(&Blow::round(&mut dice));
            chaos.read_gauges("in the storm");
        }
        let calm = SNAPSHOTS * 2 / 3;
        let total = SNAPSHOTS.max(chaos.commits() + calm);
        for left in (0..calm).step_by(36).rev() {
            chaos.rest_until(total - left);
            chaos.read_gauges("at rest");
        }
        println!("{} restores, {} commits", chaos.restores(), chaos.commits());
    });
    assert_eq!(report.untried(), [""; 0]);
}
