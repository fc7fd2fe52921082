//! Every order of events for three ranks. `cutline-sim explore` takes larger bounds.

use cutline_sim::explore::{self, Bounds};

fn holds_within(bounds: Bounds) {
    let coverage = explore::run(bounds).unwrap();
    assert!(coverage.recording_commits > 0, "nothing was ever in flight: {coverage:?}");
}

#[test]
fn every_commit_is_consistent_and_every_restore_right_through_two_snapshots() {
    holds_within(Bounds { traffic: 22, steps: 2, snapshots: 2, crashes: 1 });
}

#[test]
fn and_with_two_senders() {
    holds_within(Bounds { traffic: 1, steps: 2, snapshots: 1, crashes: 1 });
}
