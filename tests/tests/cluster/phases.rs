//! A death at every exact point of a snapshot, of a restore and of the job's end.
//!
//! The first node to reach the point stops there, so that the job cannot get past it unharmed. The test then
//! kills a rank, or destroys a node and its store, and lets whatever is left go on.

use cutline_tests::*;

/// Returns the node that it destroyed, if any.
type Fault = fn(&mut Job) -> Option<String>;

fn killing_a_rank(job: &mut Job) -> Option<String> {
    job.kill_any_rank();
    None
}

/// One that runs ranks and does not coordinate.
fn destroying_a_node(job: &mut Job) -> Option<String> {
    let node = [0, 3].map(|rank| job.node_of(rank)).into_iter().find(|node| *node != job.coordinator());
    node.inspect(|node| job.destroy_node(node))
}

fn destroying_the_coordinator(job: &mut Job) -> Option<String> {
    Some(job.coordinator()).inspect(|node| job.destroy_node(node))
}

macro_rules! survives {
    (@module $name:ident $scenario:ident $point:literal [$($fault:ident),*]) => {
        mod $name {$(
            #[test]
            fn $fault() {
                super::$scenario($point, super::$fault);
            }
        )*}
    };
    ($faults:tt $($name:ident: $scenario:ident($point:literal);)*) => {
        $(survives!(@module $name $scenario $point $faults);)*
    };
}

survives! {
    [killing_a_rank, destroying_a_node, destroying_the_coordinator]
    during_the_first_snapshot: in_a_snapshot("counted@1");
    before_the_cut: in_a_snapshot("prepared@3");
    after_the_cut: in_a_snapshot("counted@3");
    with_one_copy_saved: in_a_snapshot("saved@3");
    with_a_second_copy_made: in_a_snapshot("copied@3");
    just_before_the_commit: in_a_snapshot("before_commit@3");
    with_the_commit_unannounced: in_a_snapshot("after_commit@3");
    with_ranks_loaded_but_not_running: in_a_restore("loaded");
    as_the_ranks_exit: at_the_end("finished");
    before_the_end_is_recorded: at_the_end("before_end");
    with_the_end_unannounced: at_the_end("after_end");
}

// No rank exists at these points.
survives! {
    [destroying_a_node, destroying_the_coordinator]
    before_files_are_rewound: in_a_restore("stopped");
    after_files_are_rewound: in_a_restore("rewound");
}

/// Spares are added later, so that the coordinator is a node with ranks to lose.
fn start(point: &str) -> Job {
    Workload::new(4, program("ring")).protected().spares(0).fault(&format!("{point}:freeze")).start()
}

fn in_a_snapshot(point: &str, fault: Fault) {
    let mut job = start(point);
    strike(&mut job, fault);
    job.start_node("");
    recovers(job);
}

fn in_a_restore(point: &str, fault: Fault) {
    let mut job = start(point);
    job.fresh_commit();
    job.start_node("");
    job.kill_rank(1);
    strike(&mut job, fault);
    recovers(job);
}

fn at_the_end(point: &str, fault: Fault) {
    let mut job = start(point);
    job.fresh_commit();
    job.start_node("");
    job.cue("hurry");
    strike(&mut job, fault);
    job.ends_as_a_plain_run();
    assert_eq!(job.all("job_finished").len(), 1);
    assert_history_is_sound(&job);
}

fn strike(job: &mut Job, fault: Fault) {
    let frozen = job.frozen_node();
    if fault(job).as_ref() != Some(&frozen) {
        job.thaw_node(&frozen);
    }
}

fn recovers(mut job: Job) {
    job.fresh_commit();
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert!(!job.all("restore_finished").is_empty(), "the fault harmed nothing");
    assert_history_is_sound(&job);
}

/// Numbers only grow, an aborted snapshot never commits, and a restore uses the newest commit.
fn assert_history_is_sound(job: &Job) {
    let (mut started, mut committed, mut aborted) = (None, None, None);
    for event in job.events() {
        let snapshot = event.snapshot();
        match event.text("event") {
            "snapshot_started" => assert!(std::mem::replace(&mut started, snapshot) < snapshot, "{event:?}"),
            "snapshot_aborted" => aborted = snapshot,
            "snapshot_committed" => {
                assert!(snapshot >= committed && snapshot > aborted, "{event:?}");
                committed = snapshot;
            }
            "restore_started" | "restore_finished" => assert_eq!(snapshot, committed, "{event:?}"),
            _ => {}
        }
    }
}
