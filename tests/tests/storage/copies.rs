//! How many copies there are, where, and for how long.

use crate::*;

#[test]
fn a_lost_copy_is_made_again_without_waiting_for_a_snapshot() {
    let (mut job, saved) = saved_once(ballast(2).spares(2));
    let [first, second] = &holders(&job)[0][..] else { panic!("two copies") };
    job.destroy_node(first);
    assert_eq!(job.next("redundancy_restored").snapshot(), saved);
    job.wait_until("the restore", |job| !job.all("restore_finished").is_empty());

    job.destroy_node(second);
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    assert_eq!(job.all("snapshot_started").len(), 1);
    job.ends_as_a_plain_run();
}

#[test]
fn a_store_that_is_emptied_under_its_node_is_filled_again_without_a_rollback() {
    let (mut job, saved) = saved_once(ballast(2).spares(0));
    job.skip_to_now();
    job.wipe_store(&job.node_of(1));
    assert_eq!(job.next("redundancy_restored").snapshot(), saved);
    job.cutline("verify").exits_with(0);
    job.snapshot_now();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

#[test]
fn three_replicas_survive_two_losses_at_once() {
    let (mut job, saved) = saved_once(ballast(3).spares(2).options("--replicas 3"));
    let holders = holders(&job);
    assert!(holders.iter().all(|nodes| nodes.len() == 3), "{holders:?}");
    holders[0][..2].iter().for_each(|node| job.freeze_node(node));
    holders[0][..2].iter().for_each(|node| job.destroy_node(node));
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn a_whole_rack_can_be_lost() {
    let (mut job, saved) = saved_once(ballast(4).spares(2).options("--domain a,a,b,b,b,b"));
    let rack = [job.node_of(0), job.node_of(1)];
    let holders = holders(&job);
    let in_rack = |nodes: &Vec<String>| nodes.iter().filter(|node| rack.contains(node)).count();
    assert!(holders.iter().all(|nodes| nodes.len() == 2 && in_rack(nodes) == 1), "{holders:?}");

    rack.iter().for_each(|node| job.freeze_node(node));
    rack.iter().for_each(|node| job.destroy_node(node));
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.snapshot_now();
    job.ends_as_a_plain_run();
}

#[test]
fn old_and_aborted_snapshots_are_collected() {
    let mut job = ballast(2).interval("off").fault("saved@4:kill_rank").start();
    job.prints("step 10:");
    let stored_bytes = |job: &Job| -> u64 {
        let packs = nodes(job).into_iter().flat_map(|node| files_of(job, &node, "pack"));
        packs.filter_map(|pack| Some(pack.metadata().ok()?.len())).sum()
    };
    let newest = (0..12).map(|_| job.snapshot_now()).last().unwrap();
    assert!(!job.all("restore_finished").is_empty());

    let indexes = |job: &Job| nodes(job).iter().map(|node| files_of(job, node, "piece").len()).sum::<usize>();
    // Two copies, in packs that may be half dead.
    let bytes_max = 2 * 2 * newest.number("state_bytes");
    job.wait_until("only one snapshot to be left", |job| indexes(job) == 4 && stored_bytes(job) <= bytes_max);
    job.ends_as_a_plain_run();
}
