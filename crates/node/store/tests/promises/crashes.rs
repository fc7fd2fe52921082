//! A store whose process is killed at any moment, and the order of syncs that a power cut depends on.

use crate::fixture::*;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, thread, time::Duration};

/// Makes `command` run the calling test again, as an agent with this store.
fn as_agent<'a>(command: &'a mut Command, store: &Path) -> &'a mut Command {
    command.args(["--nocapture", "--exact", thread::current().name().unwrap()]).env("AGENT_STORE", store)
}

fn image(snapshot: u64) -> Vec<u64> {
    (0..24).map(|at| at + 100 * (snapshot / (1 + at % 4))).collect()
}

#[test]
fn a_kill_at_any_moment_leaves_whole_pieces_and_no_garbage() {
    if let Some(store) = env::var_os("AGENT_STORE") {
        let node = Node::at(store.as_ref());
        for snapshot in node.claimed().last().map_or(1, |last| last + 1).. {
            node.save(snapshot, &image(snapshot));
            println!("sealed {snapshot}");
            node.keep_only(snapshot);
        }
    }
    let mut node = Node::new();
    for round in 0..30 {
        let mut agent = Command::new(env::current_exe().unwrap());
        let mut agent = as_agent(&mut agent, &node.path).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(agent.stdout.take().unwrap()).lines();
        let mut sealed = lines.filter_map(|line| line.unwrap().split_once("sealed ")?.1.parse::<u64>().ok());
        let first = sealed.next().unwrap();
        thread::sleep(Duration::from_micros(round * 700));
        agent.kill().unwrap();
        agent.wait().unwrap();

        let confirmed = sealed.last().unwrap_or(first);
        node.restart();
        assert!(node.claimed().last() >= Some(&confirmed));
        assert_eq!(node.store.damaged(), []);
        node.claimed().into_iter().for_each(|snapshot| node.assert_holds(snapshot, &image(snapshot)));
    }
    node.store.retain(|_| false);
    assert!(node.files("").is_empty());
}

#[test]
fn data_then_index_then_name_are_synced_before_a_seal_returns() {
    if let Some(store) = env::var_os("AGENT_STORE") {
        Node::at(store.as_ref()).save(1, &[1]);
        std::process::exit(0);
    }
    let root = tempfile::tempdir().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-fy", "-e", "trace=/^(f.*sync|rename.*|pwrite64)$"]).arg(env::current_exe().unwrap());
    let trace =
        as_agent(&mut strace, &root.path().join("store")).output().expect("strace is installed").stderr;
    let trace = String::from_utf8_lossy(&trace);

    let (root, job) = (format!("{}>", root.path().display()), format!("{JOB}>"));
    let mut calls = trace.lines();
    for (call, file) in [
        ("fsync(", &*root),
        ("fsync(", "store>"),
        ("pwrite64(", ".pack>"),
        ("fdatasync(", ".pack>"),
        ("fsync(", "unpublished>"),
        ("rename", "1-0.piece"),
        ("fsync(", &job),
    ] {
        assert!(calls.any(|line| line.contains(call) && line.contains(file)), "no {call} {file} in\n{trace}");
    }
}
