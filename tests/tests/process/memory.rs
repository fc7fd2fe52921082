//! A snapshot never pushes a machine out of memory.

use cutline_tests::*;

/// Two ranks that rewrite 200 MB each, under `limit`.
fn crowded(limit: &MemoryLimit, sharing: &str, interval: &str) -> Job {
    let rewriter = Workload::new(2, program("process/rewriter")).arg("200").arg(sharing).comparing(sorted);
    let mut job = rewriter.protected().interval(interval).start();
    job.wait_until("both ranks", |job| job.all("rank_started").len() == 2);
    (0..2).for_each(|rank| limit.admit(job.pid_of(rank)));
    job.cue("begin");
    job.prints("filled\nfilled\n");
    job
}

fn sorted(output: &str) -> String {
    let mut lines: Vec<_> = output.split_inclusive('\n').collect();
    lines.sort();
    lines.concat()
}

#[test]
fn ranks_that_fill_their_memory_wait_for_their_snapshots_with_a_warning() {
    let Some(limit) = MemoryLimit::of_mb(480) else { return };
    let mut job = crowded(&limit, "private", "off");
    for _ in 0..3 {
        job.snapshot_now();
    }
    assert_eq!((limit.kills(), job.all("snapshot_aborted").len()), (0, 0));
    job.next_where("warning", |event| event.text("message").contains("memory is too short"));
    job.destroy_node(&job.node_of(0));
    assert!(job.next("restore_finished").snapshot().is_some());
    job.ends_as_a_plain_run();
}

/// B722. A batch system's limit holds the agents too.
#[test]
fn the_agents_leave_the_last_of_the_memory_alone_so_that_snapshots_commit() {
    let Some(limit) = MemoryLimit::of_mb(470) else { return };
    let mut job = crowded(&limit, "private", "off");
    job.all("node_up").iter().for_each(|node| limit.admit(job.agent_of(node.text("node"))));
    job.snapshot_now();
    assert_eq!((limit.kills(), job.all("snapshot_aborted").len()), (0, 0));
    job.ends_as_a_plain_run();
}

/// A shared mapping has to be copied whole, so no waiting makes room for it.
#[test]
fn a_snapshot_that_cannot_fit_is_given_up_and_nothing_is_killed() {
    let Some(limit) = MemoryLimit::of_mb(560) else { return };
    let mut job = crowded(&limit, "shared", "1s");
    job.next_where("snapshot_aborted", |event| event.text("reason").contains("memory ran short"));
    job.ends_as_a_plain_run();
    assert_eq!((limit.kills(), job.all("restore_started").len()), (0, 0));
}

#[test]
fn an_array_that_is_being_filled_gets_huge_pages_as_a_whole_and_a_sparse_one_none() {
    let mode = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default();
    let workload = Workload::new(1, program("process/dense_and_sparse"));
    let mut job = workload.protected().interval("off").start();
    job.next("rank_started");
    job.cue("begin");
    job.prints("filled\n");
    let smaps = format!("/proc/{}/smaps", job.pid_of(0));
    let is_advised = |region: &str| {
        let smaps = std::fs::read_to_string(&smaps).unwrap();
        let mut lines = smaps.lines().skip_while(|line| !line.starts_with(region));
        lines.find(|line| line.starts_with("VmFlags:")).expect("the region is in one piece").contains(" hg")
    };
    job.wait_until("the advice", |_| is_advised("210000000000-210006000000") == mode.contains("[madvise]"));
    assert!(!is_advised("200000000000-200006000000"));
    job.cue("grow");
    job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}
