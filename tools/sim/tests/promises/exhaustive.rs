//! Every order of events for three ranks. `cutline-sim explore` takes larger bounds.

use cutline_sim::explore::cuts::{self, Bounds};
use cutline_sim::explore::group::{self, Coverage};

/// Takes the options of `cutline-sim explore`.
fn explore(options: &str) -> Coverage {
    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        bounds: group::Bounds,
    }
    let Command { bounds } = clap::Parser::parse_from(["explore"].into_iter().chain(options.split(' ')));
    group::run(bounds).unwrap_or_else(|(violation, moves)| panic!("{violation}, after {moves:?}"))
}

fn assert_both_snapshots_were_restored(coverage: Coverage) {
    assert!(coverage.restored_from_first > 0 && coverage.replaying > 0, "too tame: {coverage:?}");
}

#[test]
fn three_nodes_commit_in_every_order_whichever_write_times_out() {
    assert!(explore("--crashes 0 --timeouts 1").late_writes > 0);
}

#[test]
fn any_crash_is_survived_in_every_state_of_a_snapshot() {
    assert_both_snapshots_were_restored(explore("--nodes 2 --after 0"));
}

#[test]
fn a_restore_is_right_in_every_order() {
    assert_both_snapshots_were_restored(explore("--nodes 2 --kinds kill-rank --before 0"));
}

#[test]
fn any_crash_is_survived_together_with_any_timeout_while_a_spare_takes_over() {
    assert_both_snapshots_were_restored(explore("--nodes 2 --spares 1 --timeouts 1 --before 0 --after 0"));
}

fn holds_within(bounds: Bounds) {
    let coverage = cuts::run(bounds).unwrap();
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
