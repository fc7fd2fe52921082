//! What an operator sees of a job is true: in the report, the metrics, `top` and `doctor`.

use cutline_tests::{Cluster, Job, Sandbox, Signal, Workload, patiently, program, repository};
use std::fs::{self, File};
use std::process::Stdio;

/// Two commits by hand with a node's death between them, and a second spare left over.
fn job_with_a_past() -> (Job, String) {
    let mut job = Workload::new(4, program("ring")).protected().spares(2).interval("off").start();
    job.ranks_start(4);
    job.cutline("snapshot").exits_with(0);
    let lost = job.node_of(3);
    job.destroy_node(&lost);
    job.next("restore_finished");
    job.cutline("snapshot").exits_with(0);
    (job, lost)
}

#[test]
fn the_report_tells_the_jobs_story_in_a_browser_with_no_network() {
    let (mut job, lost) = job_with_a_past();
    job.finish().exits_with(0);
    job.cutline("report --output ../report.html").exits_with(0);
    let page = job.sandbox.read("report.html");
    assert!(!["http:", "https:", "src=", "href=", "url("].iter().any(|reference| page.contains(reference)));

    let mut browser = job.sandbox.command("chromium");
    // The page is our own, and containers often forbid the browser's sandbox.
    browser.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
    ]);
    browser
        .args(["--no-first-run", "--disable-sync", "--disable-quic", "--dump-dom"])
        .arg(job.sandbox.path("report.html"));
    let shown = job.sandbox.run(&mut browser).exits_with(0).stdout;
    for expected in
        ["2 commits, 0 aborts, 1 restores", &format!("<td>{lost} was lost</td>"), "class=\"limit\""]
    {
        assert!(shown.contains(expected), "the page does not show {expected}");
    }
    assert_eq!(shown.matches("title=\"snapshot ").count(), 2);
}

#[test]
fn the_metrics_follow_a_chain_to_its_next_segment() {
    let segment = |number| {
        let archive = format!("--archive ../chain/segment-{number}");
        Workload::new(2, program("ring")).protected().interval("off").options(&archive)
    };
    let mut job = segment(1).start();
    job.finish().exits_with(0);
    job.sandbox.write("chain/submission", "");
    let mut serving = job.sandbox.cutline();
    serving.args(["metrics", "--listen", "127.0.0.1:0", "--dir", "../chain"]);
    let mut server = job.sandbox.spawn(serving.stderr(File::create(job.sandbox.path("server")).unwrap()));
    let url = patiently("the server", || {
        Some(job.sandbox.read("server").strip_suffix('\n')?.rsplit(' ').next()?.to_owned())
    });
    let metrics = |job: &Job| job.sandbox.run(job.sandbox.command("curl").args(["--silent", &url])).stdout;
    assert!(metrics(&job).contains("\ncutline_finished 1\n"));
    fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.next_allocation(&segment(2));
    job.next("rank_started");
    assert!(metrics(&job).contains("\ncutline_finished 0\n"));
    server.kill().and_then(|()| server.wait()).unwrap();
    job.finish().exits_with(0);
}

#[test]
fn prometheus_accepts_the_metrics_and_the_alert_rules() {
    let (job, _) = job_with_a_past();
    let mut serving = job.sandbox.cutline();
    serving.args(["metrics", "--listen", "127.0.0.1:0", "--dir", "../state"]);
    let mut server = job.sandbox.spawn(serving.stderr(File::create(job.sandbox.path("server")).unwrap()));
    let url = patiently("the server", || {
        Some(job.sandbox.read("server").strip_suffix('\n')?.rsplit(' ').next()?.to_owned())
    });
    let metrics =
        job.sandbox.run(job.sandbox.command("curl").args(["--silent", "--fail", &url])).exits_with(0).stdout;
    server.kill().and_then(|()| server.wait()).unwrap();
    for sample in [
        "commits_total 2",
        "restores_total 1",
        "copies 2",
        "spare_nodes 1",
        "pause_seconds_bucket{le=\"+Inf\"} 2",
    ] {
        assert!(metrics.contains(&format!("\ncutline_{sample}\n")), "no {sample} in:\n{metrics}");
    }

    job.sandbox.write("metrics", &metrics);
    let rules = fs::read_to_string(repository().join("examples/prometheus/alerts.yml")).unwrap();
    job.sandbox.write("alerts.yml", &rules);
    let promtool = |words: &[&str]| {
        job.sandbox.run(
            job.sandbox
                .command("promtool")
                .args(words)
                .stdin(File::open(job.sandbox.path("metrics")).unwrap()),
        )
    };
    promtool(&["check", "metrics"]).exits_with(0);
    promtool(&["check", "rules", "../alerts.yml"]).exits_with(0);
    for name in rules.split_whitespace().filter(|word| word.starts_with("cutline_")) {
        let name = name.split('{').next().unwrap();
        assert!(metrics.contains(&format!("# TYPE {name} ")), "a rule uses {name}, which is not served");
    }

    let slow = r#"cutline_node_slow{node="a:1",host="a",cause="disk",replaced="false"}"#;
    let trial = serde_json::json!({ "rule_files": ["alerts.yml"], "tests": [{
        "interval": "1m",
        "input_series": [
            { "series": slow, "values": "1x20" },
            { "series": slow.replace("disk", "imbalance"), "values": "1x20" },
            { "series": "cutline_running", "values": "1x20" },
        ],
        "promql_expr_test": [{
            "expr": r#"count(ALERTS{alertname="CutlineMachineIsSlow",alertstate="firing"})"#,
            "eval_time": "15m",
            "exp_samples": [{ "value": 1 }],
        }],
    }]});
    job.sandbox.write("trial.yml", trial.to_string());
    promtool(&["test", "rules", "../trial.yml"]).exits_with(0);
}

#[test]
fn a_reader_that_has_gone_away_upsets_no_view() {
    let mut job = Workload::new(2, program("ring")).protected().start();
    job.fresh_commit();
    for view in ["status", "snapshots", "verify", "metrics", "snapshot"] {
        let (_, deserted) = std::io::pipe().unwrap();
        let mut command = job.sandbox.cutline();
        let mut child = job.sandbox.spawn(command.args([view, "--dir", "../state"]).stdout(deserted));
        assert!(child.wait().unwrap().success(), "cutline {view}");
    }
}

#[test]
fn top_shows_the_job_on_a_terminal_until_q_is_pressed() {
    let (job, lost) = job_with_a_past();
    let top = format!(
        "stty rows 24 cols 120; {} top --dir ../state",
        job.sandbox.cutline().get_program().display()
    );
    let mut terminal = job.sandbox.command("script");
    terminal.args(["--quiet", "--flush", "--return", "--command", &top, "../screen"]).env("SHELL", "/bin/sh");
    let mut terminal = job.sandbox.spawn(terminal.stdin(Stdio::piped()).stdout(Stdio::null()));
    // Blanks are skipped rather than drawn, so only single words can be looked for.
    patiently("the screen", || {
        ["running", "copies", &lost, "committed;"]
            .iter()
            .all(|word| job.sandbox.read("screen").contains(word))
            .then_some(())
    });
    std::io::Write::write_all(terminal.stdin.as_mut().unwrap(), b"q").unwrap();
    assert!(terminal.wait().unwrap().success());
}

#[test]
fn doctor_restores_a_real_job_and_reaches_the_nodes_of_a_running_one() {
    let (job, _) = job_with_a_past();
    let findings = job.cutline("doctor --state 0.1 --json").exits_with(0).json();
    let found = |check: &str| {
        findings.as_array().unwrap().iter().find(|finding| finding["check"] == check).unwrap().clone()
    };
    for check in ["C library", "kernel", "files", "MPI", "trial"] {
        assert_eq!(found(check)["verdict"], "ok", "{}", found(check));
    }
    assert!(found("network")["found"].is_string());
    assert!(found("links")["found"].as_str().unwrap().starts_with("3 of 3 nodes answer"));
}

#[test]
fn doctor_names_the_cure_for_what_it_finds() {
    let sandbox = Sandbox::default();
    let outcome = sandbox
        .run(sandbox.cutline().args(["doctor", "--state", "1000000", "./absent"]).env("PATH", "/nowhere"))
        .exits_with(1);
    for cure in ["choose another --dir", "use more machines", "etcd-server", "cannot run ./absent", "mpicc"] {
        assert!(outcome.stdout.contains(cure), "no {cure} in:\n{}", outcome.stdout);
    }
}

#[test]
fn a_login_node_watches_and_steers_a_cluster_through_its_archive() {
    let workload = Workload::new(4, program("cluster/chatter"));
    let mut cluster = Cluster::new(&workload, 3, 2).options("--archive ../archive").running();
    let ask =
        |cluster: &Cluster, words: &str| cluster.on_login_node(&format!("{words} --json --dir ../archive"));
    cluster.next("snapshot_archived");
    assert_eq!(ask(&cluster, "status").json()["state"], "running");

    // The archive's note names a coordinator that does not even refuse.
    cluster.etcd_members(3);
    let frozen = cluster.coordinator();
    cluster.freeze(frozen);
    ask(&cluster, "snapshot").exits_with(0);
    cluster.destroy(frozen);
    cluster.fresh_commit();

    ask(&cluster, "stack").exits_with(0);

    let drained = cluster.name_of(cluster.worker());
    ask(&cluster, &format!("drain {}", drained.rsplit_once(':').unwrap().0)).exits_with(0);
    let status = ask(&cluster, "status").json();
    let nodes = status["nodes"].as_array().unwrap();
    assert!(nodes.iter().any(|node| node["node"] == drained && node["drained"] == true), "{status}");

    let suspended = ask(&cluster, "suspend").exits_with(0).json()["snapshot"].clone();
    cluster.exit_with(&cluster.others(frozen), 75);
    let status = ask(&cluster, "status").json();
    assert_eq!(
        (&status["archived"], &status["last_stop"]["reason"]),
        (&suspended, &"it was suspended".into())
    );
    ask(&cluster, "snapshot").exits_with(2).says("is not running");
}

#[test]
fn status_says_why_the_run_last_stopped() {
    let mut job = Workload::new(2, program("ring")).protected().interval("off").start();
    let last_stop = |job: &Job| job.cutline("status --json").json()["last_stop"]["reason"].to_string();
    job.ranks_start(2);
    job.cutline("snapshot").exits_with(0);
    assert_eq!(last_stop(&job), "null");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_again();
    job.next("restore_finished");
    assert!(last_stop(&job).contains("suspended"));
    assert!(job.cutline("status --json").json()["time_spent"]["between_runs_ms"].as_u64() > Some(0));

    job.kill_everything();
    assert!(last_stop(&job).contains("killed"));
    job.run_again();
    for _ in 0..3 {
        job.next("restore_finished");
        assert!(last_stop(&job).contains("killed"));
        job.signal_rank(1, Signal::SEGV);
    }
    job.wait().exits_with(139);
    let reason = last_stop(&job);
    assert!(reason.contains(&format!("rank 1 on {} died of signal 11", job.node_of(1))), "{reason}");
}

#[test]
fn stack_and_gdb_find_the_program_in_restored_ranks_and_leave_its_result_alone() {
    let (mut job, _) = job_with_a_past();
    for _ in 0..20 {
        let groups = job.cutline("stack --json").exits_with(0).json();
        let groups = groups.as_array().unwrap();
        assert_eq!(groups.iter().map(|it| it["ranks"].as_array().unwrap().len()).sum::<usize>(), 4);
        for group in groups {
            let outermost = group["frames"].as_array().unwrap().last().unwrap();
            assert!(outermost["function"] == "main" && outermost["is_in_program"] == true, "{group}");
        }
    }
    let advice = job.cutline("stack --rank 3").exits_with(0).stdout;
    let mut gdb = job.sandbox.command("gdb");
    gdb.args(["-nx", "-batch", "-ex", "bt"]).env("DEBUGINFOD_URLS", "");
    let frames = job.sandbox.run(gdb.args(advice.rsplit_once(": gdb ").unwrap().1.split_whitespace())).stdout;
    assert!(frames.contains(" main ("), "{frames}");
    job.ends_as_a_plain_run();
}

#[test]
fn status_names_the_node_that_a_snapshot_waits_for() {
    let mut job = Workload::new(4, program("ring")).protected().interval("off").start();
    job.ranks_start(4);
    job.signal_rank(3, Signal::STOP);
    let mut snapshot = job.sandbox.cutline();
    let mut snapshot = job.sandbox.spawn(snapshot.args(["snapshot", "--dir", "../state"]));
    let expected = format!("1 of 2 nodes to go; preparing: {}\n", job.node_of(3));
    job.wait_until("the node's name", |job| job.cutline("status").stdout.contains(&expected));
    job.signal_rank(3, Signal::CONT);
    assert!(snapshot.wait().unwrap().success());
}
