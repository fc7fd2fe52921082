//! More messages in flight than can be recorded cost one snapshot, and neither the job nor its memory (P17).

use crate::disks::Slowness;
use crate::*;
use std::thread::sleep;
use std::time::Duration;

/// For a step that no event tells of.
const MOMENT: Duration = Duration::from_secs(2);

#[test]
fn a_record_that_the_disk_does_not_take_is_given_up() {
    a_torrent_aborts("faster than the disk took them", |job| Slowness::afflict(job, &job.node_of(1), 1000));
}

#[test]
fn so_is_one_that_the_checkpointer_does_not_collect() {
    a_torrent_aborts("too many messages were in flight", |job| Slowness::stop_checkpointer(job, 1));
}

/// Rank 0 sends 400 MB between rank 1's cut and its own, while `hinder` keeps them from being saved. They share a
/// node: over TCP a sender stops within 4 MiB, since its acknowledgements wait behind the marker.
fn a_torrent_aborts(reason: &str, hinder: impl Fn(&Job) -> Slowness) {
    let mut job = Workload::new(4, program("storage/torrent")).protected().nodes(2).interval("off").start();
    job.prints("offered");
    // Nobody cuts until rank 2 is ready too.
    job.signal_rank(2, Signal::STOP);
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next("snapshot_started");
    sleep(MOMENT);
    let late_cut = Slowness::stop_checkpointer(&job, 0);
    sleep(MOMENT);
    job.cue("ask");
    job.prints("asked");
    job.signal_rank(2, Signal::CONT);
    sleep(MOMENT);
    let hindrance = hinder(&job);
    sleep(MOMENT);
    job.cue("send");
    job.prints("0 wrong");
    drop((hindrance, late_cut));

    assert!(asking.wait().unwrap().success());
    let aborted = job.all("snapshot_aborted");
    assert!(aborted.first().is_some_and(|abort| abort["reason"].to_string().contains(reason)), "{aborted:?}");
    assert_eq!(job.all("restore_started"), []);
    job.destroy_node(&job.node_of(1));
    assert!(job.next("restore_finished").snapshot() > aborted[0].snapshot());
    assert_eq!(job.finish().exits_with(0).stdout, "offered\nasked\n0 wrong\n");
}
