//! Whole jobs whose messages pass through a proxy on each node.
//!
//! `CUTLINE_LINKS=proxy` or `CUTLINE_FABRIC=ofi:tcp` sends any other file's jobs the same way.

use cutline_tests::*;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

const RANKS: usize = 9;

fn all_to_all(options: &str) -> Job {
    let plan = Workload::new(RANKS, program("channels/everybody")).protected().nodes(3).spares(2);
    let mut job = plan.interval("off").options(options).start();
    job.prints("all have met");
    job
}

fn proxy_beside(job: &Job, rank: usize) -> Pid {
    let wanted = format!("PPid:\t{}\n", job.agent_of(&job.node_of(rank)).as_raw_pid());
    let as_proxy = |entry: fs::DirEntry| {
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
        pid.filter(|_| status.starts_with("Name:\tcutline-proxy\n") && status.contains(&wanted))
    };
    fs::read_dir("/proc").unwrap().flatten().find_map(as_proxy).expect("the node has a proxy")
}

fn survives_the_loss_of_a_proxy_and_of_a_node(options: &str) {
    let mut job = all_to_all(options);
    let saved = job.snapshot_now();
    kill_process(proxy_beside(&job, 0), Signal::KILL).unwrap();
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(RANKS - 1));
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    assert_eq!(job.finish().exits_with(0).stdout, "all have met\n");
    assert!(job.stderr().contains("the proxy for its messages has ended"), "{}", job.stderr());
}

#[test]
fn a_job_survives_the_loss_of_a_proxy_and_of_a_node() {
    survives_the_loss_of_a_proxy_and_of_a_node("--links proxy");
}

#[test]
fn so_it_does_over_libfabric() {
    survives_the_loss_of_a_proxy_and_of_a_node("--fabric ofi:tcp");
}

#[test]
fn a_fabric_that_cannot_be_had_is_refused_with_its_cure_and_only_auto_falls_back() {
    let plan =
        |options| Workload::new(2, program("channels/everybody")).protected().nodes(2).options(options);
    let without_library = |options| plan(options).env("CUTLINE_LIBFABRIC", "/missing/libfabric.so.1");
    for (plan, words) in [
        (without_library("--fabric ofi"), "load the site's module"),
        (plan("--fabric ofi:carrier_pigeon"), "no provider carrier_pigeon"),
        (plan("--fabric verbs"), "such as ofi:verbs"),
        (plan("--fabric ofi --links direct"), "direct links are always TCP"),
    ] {
        let stderr = plan.run().exits_with(2).stderr;
        assert_eq!(stderr.matches(words).count(), 1, "{stderr}");
    }
    let outcome = without_library("--fabric auto").start().finish().exits_with(0);
    assert_eq!(outcome.stdout, "all have met\n");
    assert_eq!(outcome.stderr.matches("falls back to TCP").count(), 1, "{}", outcome.stderr);
}

#[test]
fn a_proxy_ignores_a_batch_systems_notice_and_one_that_is_stopped_causes_a_restore() {
    let mut job = all_to_all("--links proxy --rank-timeout 10s");
    let proxy = proxy_beside(&job, 0);
    [Signal::TERM, Signal::USR1].into_iter().for_each(|signal| kill_process(proxy, signal).unwrap());
    let saved = job.snapshot_now();
    assert_eq!(proxy_beside(&job, 0), proxy);
    kill_process(proxy, Signal::STOP).unwrap();
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    assert_eq!(job.finish().exits_with(0).stdout, "all have met\n");
}
