//! A job that its own program keeps from being saved stops, and one that a machine holds up does not.

use cutline_protocol::{Ending, Step};
use cutline_sim::{Group, Setup, secs};
use std::time::Duration;

fn long_job() -> Group {
    Setup { pace: secs(2), ..Setup::of(3, 1) }.running()
}

/// Spoils every snapshot for so long, or until the job stops.
fn hinder(group: &mut Group, time: Duration) {
    let (worker, until) = (group.worker(), group.now() + time);
    let is_preparing = |group: &Group| {
        group
            .desired_state_on(worker)
            .and_then(|it| it.orders.snapshot)
            .is_some_and(|it| it.1 == Step::Prepare)
    };
    let has_stopped = |group: &Group| group.ending_on(worker).is_some();
    while group.now() < until && !has_stopped(group) {
        group.until(|group| is_preparing(group) || has_stopped(group));
        group.hinder_a_rank(worker);
        group.until(|group| !is_preparing(group));
    }
}

#[test]
fn a_job_stops_after_ten_rank_timeouts_in_a_row_and_keeps_its_commit() {
    let mut group = long_job();
    hinder(&mut group, secs(550));
    let saved = group.next_commit();
    let since = group.now();
    hinder(&mut group, secs(700));
    assert!(group.now() - since > secs(600));
    let is_named =
        |it: &Ending| matches!(it, Ending::Unsupported(why) if why.contains("it has a socket open"));
    assert!(group.endings().iter().all(is_named));
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn full_disks_stop_nothing_after_a_hindrance_that_has_passed() {
    let mut group = long_job();
    hinder(&mut group, secs(30));
    group.machines().for_each(|machine| group.set_disk_full(machine, true));
    group.pass(secs(900));
    group.machines().for_each(|machine| group.set_disk_full(machine, false));
    group.next_commit();
    group.finish();
}
