//! The commands that look at a job or steer it, and the events that it writes.

use cutline_tests::*;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

fn ring() -> Plan {
    Workload::new(4, program("ring")).protected().interval("off")
}

fn started(plan: Plan) -> Job {
    let mut job = plan.start();
    job.prints("step 1:");
    job
}

fn files_in(job: &Job, folder: &Path) -> Vec<(u64, PathBuf)> {
    let listing = job.sandbox.run(job.sandbox.command("find").arg(folder).args(["-type", "f"])).stdout;
    let sized = |path: &str| Some((fs::metadata(path).ok()?.len(), path.into()));
    listing.lines().filter_map(sized).collect()
}

#[test]
fn events_carry_the_documented_fields() {
    let unix_now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let began = unix_now();
    let mut job = started(ring());
    job.snapshot_now();
    job.destroy_node(&job.node_of(3));
    job.next("redundancy_restored");
    job.finish().exits_with(0);

    for (kind, count, fields) in [
        ("node_up", 3, &["node", "pid", "store"][..]),
        ("node_lost", 1, &["node"]),
        ("rank_started", 8, &["rank", "node", "pid"]),
        ("snapshot_started", 1, &["snapshot"]),
        ("snapshot_committed", 1, &["snapshot", "pause_ms_max", "cost_ms", "state_bytes", "channel_bytes"]),
        ("restore_started", 1, &["snapshot"]),
        ("restore_finished", 1, &["snapshot"]),
        ("redundancy_restored", 1, &["snapshot"]),
        ("job_finished", 1, &["exit_code"]),
    ] {
        let events = job.all(kind);
        assert_eq!(events.len(), count, "{kind}");
        for event in events {
            assert!(fields.iter().all(|&field| !event[field].is_null()), "{event:?}");
            assert!((began..unix_now()).contains(&event["time"].as_f64().unwrap()), "{event:?}");
        }
    }
    assert!(job.events().last().unwrap().is("job_finished"));
}

#[test]
fn each_node_is_a_process_group_that_holds_its_block_of_ranks() {
    let job = started(ring());
    assert_eq!([job.node_of(0), job.node_of(2)], [job.node_of(1), job.node_of(3)]);
    assert_ne!(job.node_of(0), job.node_of(2));
    for rank in 0..4 {
        let node = job.all("node_up").into_iter().find(|node| node.node() == job.node_of(rank)).unwrap();
        let group = rustix::process::getpgid(Some(job.pid_of(rank))).unwrap();
        assert_eq!(node["pid"], group.as_raw_pid());
    }
}

#[test]
fn status_follows_the_job_from_start_to_finish() {
    let mut job = started(ring());
    let status = |job: &Job| {
        let status = job.cutline("status --json").exits_with(0).json();
        json!([status["state"], status["snapshot"], status["copies"]])
    };
    assert_eq!(status(&job), json!(["running", null, null]));
    let saved = job.snapshot_now().snapshot();
    assert_eq!(status(&job), json!(["running", saved, 2]));
    assert!(job.cutline("status").stdout.contains("2 copies"));
    job.kill_everything();
    assert_eq!(status(&job), json!(["stopped", saved, null]));
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(status(&job)[0], "finished");
}

#[test]
fn snapshots_names_two_stores_that_hold_each_piece() {
    let job = started(ring());
    job.snapshot_now();
    let newest = job.cutline("snapshot --json").exits_with(0).json()["snapshot"].clone();
    let listed = job.cutline("snapshots --json").exits_with(0).json();
    let [older, newer] = &listed.as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!(json!([older["restore_point"], newer["restore_point"]]), json!([false, true]));
    assert_eq!(newer["snapshot"], newest);

    let pieces = newer["pieces"].as_array().unwrap();
    assert_eq!(Value::from_iter(pieces.iter().map(|piece| piece["ranks"].clone())), json!([[0, 1], [2, 3]]));
    for piece in pieces {
        let [one, other] = &piece["copies"].as_array().unwrap()[..] else { panic!("{piece}") };
        assert_ne!(one["node"], other["node"]);
        for copy in [one, other] {
            assert_eq!(
                job.store_of(copy["node"].as_str().unwrap()),
                Path::new(copy["store"].as_str().unwrap())
            );
        }
    }
}

#[test]
fn verify_tells_an_intact_snapshot_from_a_damaged_one_and_from_a_lost_one() {
    let mut job = started(ring().spares(0));
    job.snapshot_now();
    assert_eq!(job.cutline("verify --json").exits_with(0).json()["ok"], true);
    job.kill_everything();

    // One bit of the first copy, and every chunk of the second: their packs need not be in the same order, and
    // copies that are bad in different chunks can mend each other.
    for (rank, code, stride) in [(0, 1, None), (3, 65, Some(31))] {
        for (_, file) in
            files_in(&job, &job.store_of(&job.node_of(rank))).iter().filter(|file| file.0 > 100_000)
        {
            let mut bytes = fs::read(file).unwrap();
            let middle = bytes.len() / 2;
            match stride {
                None => bytes[middle] ^= 1,
                Some(stride) => bytes.iter_mut().step_by(stride).for_each(|byte| *byte ^= 1),
            }
            fs::write(file, bytes).unwrap();
        }
        assert_eq!(job.cutline("verify --json").exits_with(code).json()["ok"], false);
    }
    job.run_again();
    job.wait().exits_with(65);
    assert_eq!(job.all("job_finished"), []);
}

#[test]
fn old_and_aborted_snapshots_are_collected() {
    let traffic = Workload::new(2, example("traffic")).args("--state 32M --steps 1000000 --messages 300");
    let mut job = traffic.protected().interval("off").fault("saved@3:kill_rank").start();
    job.prints("step 1:");
    let state_bytes = (0..8).map(|_| job.snapshot_now().number("state_bytes")).max().unwrap();
    assert!(state_bytes > 64 << 20);
    assert!(!job.all("restore_finished").is_empty());
    job.wait_until("the stores to hold little more than two copies", |job| {
        let stored: u64 = files_in(job, &job.sandbox.path("state")).iter().map(|(bytes, _)| bytes).sum();
        stored < 3 * state_bytes
    });
}

#[test]
fn a_restore_waits_for_a_node_that_is_started_later() {
    let mut job = started(ring().spares(0));
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    job.next("restore_refused");
    assert_eq!(job.all("restore_finished"), []);
    let newcomer = job.start_node("");
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    assert_eq!(job.node_of(0), newcomer);
    job.ends_as_a_plain_run();
}

#[test]
fn told_not_to_wait_a_job_without_enough_nodes_exits_with_69_and_resumes_later() {
    let mut job = started(ring().spares(0).options("--wait 1s"));
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(3));
    job.wait().exits_with(69);
    assert_eq!(job.all("job_finished"), []);
    job.run_instead(&ring());
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    job.ends_as_a_plain_run();
}

#[test]
fn a_suspended_job_exits_with_75_and_resumes() {
    let mut job = started(ring());
    let saved = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64();
    job.wait().exits_with(75);
    job.has_left_nothing();
    assert_eq!(job.all("job_finished"), []);
    job.run_again();
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

/// A script may start the job again before `cutline suspend` has seen that it had stopped.
#[test]
fn a_suspension_does_not_reach_the_next_command() {
    let mut job = started(ring().fault("prepared:freeze"));
    let mut suspend = job.sandbox.spawn(job.sandbox.cutline().args(["suspend", "--dir", "../state"]));
    let pid = rustix::process::Pid::from_child(&suspend);
    let node = job.frozen_node();
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    job.thaw_node(&node);
    job.wait().exits_with(75);
    job.run_again();
    job.next("restore_finished");
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    assert!(patiently("the answer", || suspend.try_wait().unwrap()).success());
    job.ends_as_a_plain_run();
}

#[test]
fn a_drained_node_is_no_spare_and_a_refused_drain_is_forgotten() {
    let mut job = started(ring());
    let [first, second] = [0, 3].map(|rank| job.node_of(rank));
    job.cutline(&format!("drain {first}")).exits_with(0);
    assert!(job.cutline("status").stdout.contains("2 working, 0 spare, 1 drained"));
    job.cutline(&format!("drain {second}")).exits_with(2).says("no spare");
    job.start_node("");
    job.snapshot_now();
    job.snapshot_now();
    assert_eq!(job.all("restore_started").len(), 1);
    job.cutline(&format!("drain {second}")).exits_with(0);
    job.ends_as_a_plain_run();
}

/// Judges no speed: only that the benchmark gets through, and that its meter can fail.
#[test]
fn bench_reports_every_figure_and_its_meter_notices_a_stop() {
    let sandbox = Sandbox::default();
    let options = "--json --ranks 2 --state 8M --rate 3000 --repeats 1 --snapshots 1 --seconds 3";
    let arguments = format!("bench pause commit recovery memory cost bytes overhead {options}");
    let report = sandbox.run(sandbox.cutline().args(arguments.split(' '))).exits_with(0).json();
    let median = |figure: &str| report["results"][figure]["median"].as_f64().expect(figure);
    assert!(median("meter_check_ms") >= 140.0);
    assert!(median("commit_latency_seconds") > 0.0 && median("detection_seconds") > 0.0);
    assert!(median("sent_percent") >= 10.0 && median("agent_memory_mb") > 1.0);
    for figure in
        ["pause_ms", "stock_noise_ms", "overhead_percent", "snapshot_cost_seconds", "recovery_seconds"]
    {
        assert!(median(figure).is_finite());
    }
    assert_eq!(sandbox.path("work").read_dir().unwrap().count(), 0);
}

#[test]
fn a_cap_on_writes_that_ten_minutes_would_break_is_warned_of_once() {
    ring().options("--max-daily-writes 1MB").run().exits_with(2);
    let mut job = started(ring().interval("auto").options("--max-daily-writes 1MB"));
    let file_system = job.sandbox.run(job.sandbox.command("stat").args(["-f", "-c", "%T", "."])).stdout;
    for _ in 0..4 {
        job.snapshot_now();
    }
    job.finish().exits_with(0);
    let is_about_the_cap = |warning: &Event| warning["message"].to_string().contains("GB a day");
    let warnings = job.all("warning").into_iter().filter(is_about_the_cap).count();
    // Memory does not wear.
    assert_eq!(warnings, usize::from(file_system.trim() != "tmpfs"));
}

#[test]
fn a_drain_fails_if_the_job_stops_before_the_ranks_have_moved() {
    let mut job = started(ring());
    let mut drain = job.sandbox.cutline();
    drain.args(["drain", &job.node_of(0), "--dir"]).arg(job.sandbox.path("state"));
    let mut drain = job.sandbox.spawn(&mut drain);
    job.next("snapshot_started");
    job.signal_command(Signal::USR1);
    job.wait().exits_with(75);
    assert!(!drain.wait().unwrap().success() || !job.all("restore_started").is_empty());
}
