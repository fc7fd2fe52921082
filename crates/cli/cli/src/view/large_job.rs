//! The views of a made-up job of 1,000 nodes that is three weeks old.

use super::{metrics, report, top};
use crate::job::Job;
use crate::nodes::Nodes;
use crate::units;
use cutline_agent::Layout;
use cutline_protocol::*;
use ratatui::Terminal;
use ratatui::backend::TestBackend;
use std::sync::Arc;
use std::time::Duration;

const BLOCKS: u32 = 1000;
const MINUTE_MS: u64 = 60_000;

fn node(number: u64) -> String {
    format!("node{number:04}:12345")
}

/// A commit every four minutes, a failure every six hours, and five hours in the queue every other day.
fn three_weeks() -> History {
    let now_ms = units::since_unix_epoch().as_millis() as u64;
    let mut at_ms = now_ms - 21 * 24 * 60 * MINUTE_MS;
    let mut history = History { founded_unix_ms: at_ms, unsaved_since_unix_ms: at_ms, ..History::default() };
    history.handle_running(at_ms + 20_000);
    for number in 1u64.. {
        at_ms += 4 * MINUTE_MS;
        if at_ms > now_ms {
            break;
        }
        let noise = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let figures = SnapshotStats {
            pause_us_max: 8000 + noise % 9000 + if noise.is_multiple_of(900) { 60_000 } else { 0 },
            state_bytes: (7000 + number / 8) * 1_000_000_000,
            toll: SnapshotCost { lost_ms: (900 + noise % 600) as i64, ranks_timed: 1, written_bytes_max: 0 },
            ..SnapshotStats::default()
        };
        let duration_ms = 20_000 + noise % 5000 + if (3000..3200).contains(&number) { 50_000 } else { 0 };
        let (snapshot, slowest_node) = (Epoch(number), Some(node(noise % 30)));
        history.add(
            4000,
            Attempt { snapshot, started_unix_ms: at_ms, duration_ms, outcome: Ok(figures), slowest_node },
        );
        if number % 90 == 0 {
            at_ms += 2 * MINUTE_MS;
            (history.seen_unix_ms, history.restores) = (at_ms, history.restores + 1);
            let is_queued = number % 720 == 0;
            history.begin_outage(&if is_queued {
                "suspended".into()
            } else {
                format!("{} was lost", node(noise % 1000))
            });
            if is_queued {
                at_ms += 300 * MINUTE_MS;
                history.handle_new_command(at_ms);
            }
            at_ms += MINUTE_MS;
            history.handle_running(at_ms);
        }
    }
    history
}

fn job() -> Job {
    let life = |number: u64| AgentInstance { pid: 1, nonce: number };
    let member = |number| Member {
        is_domain_inferred: false,
        name: node(number),
        host_name: format!("node{number:04}"),
        life: life(number),
        address: node(number),
        channel_address: String::new(),
        domain: String::new(),
        store: String::new(),
        is_store_in_memory: false,
        directories: Default::default(),
        paths: Default::default(),
        memory_bytes: 0,
        features: Default::default(),
    };
    let (history, hosts) =
        (three_weeks(), Vec::from_iter((0..BLOCKS.into()).map(|it| Host { name: node(it), life: life(it) })));
    let (snapshot, figures) = history.newest_commit().map(|(it, figures)| (it.snapshot, figures)).unwrap();
    let piece = Piece {
        digest: Digest([0; 32]),
        holders: vec![node(0), node(1)],
        former_holders: Vec::new(),
        needs: Default::default(),
        state_bytes: 0,
    };
    let slow = SlowNode {
        node: node(417),
        life: life(417),
        cause: SlowCause::Disk,
        reason: "its disk moves 0.2 MB/s, and its peers' 310 MB/s".into(),
        since_unix_ms: history.unsaved_since_unix_ms,
        state: SlowState::Named,
    };
    let record = Arc::new(Record {
        shape: Shape {
            command: "-n 6000 ./ocean : -n 2000 ./atmosphere".into(),
            ranks: 8000,
            blocks: BLOCKS,
            layout: Default::default(),
            shares_all_files: false,
        },
        commit: Some(Commit {
            snapshot,
            pieces: vec![piece; BLOCKS as usize],
            figures,
            work_ms: 0,
            announced: true,
        }),
        coordinator: hosts[0].clone(),
        slow_nodes: vec![slow],
        hosts,
        history,
        ..Record::default()
    });
    let orders = Arc::new(Orders { stage: Stage::Run, ..Orders::default() });
    let roster = Arc::new((0..u64::from(BLOCKS) + 8).map(member).collect());
    let copying = (600..640).map(|it| (node(it), SnapshotTask::Copying));
    let pending = copying.chain([(node(417), SnapshotTask::Writing)]).collect();
    let layout = Layout("/".into());
    Job {
        nodes: Nodes::Here(layout.clone()),
        layout,
        live: Some(DesiredState { stamp: Stamp::default(), record: record.clone(), roster, orders }),
        record,
        unix_ms: None,
        no_answer: None,
        progress: Some(SnapshotProgress {
            snapshot: Epoch(snapshot.0 + 1),
            elapsed: Duration::from_secs(48),
            pending,
        }),
        is_from_archive: true,
        segments: 1,
        doubt: None,
    }
}

fn screen(job: &Job, width: u16, height: u16) -> String {
    let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
    terminal.draw(|frame| top::draw(frame, job, None)).unwrap();
    terminal.backend().to_string()
}

#[test]
fn top_has_every_part_on_the_smallest_usual_screen_and_survives_any() {
    let job = job();
    let shown = screen(&job, 80, 24);
    for part in [
        "writing: node0417",
        "slow      node0417",
        "goodput   98.",
        "#s#",
        "***",
        "pause",
        "redone: ",
        "in flight",
        "committed",
        "7.9 TB",
    ] {
        assert!(shown.contains(part), "no {part} in:\n{shown}");
    }
    for (width, height) in [(1, 1), (30, 5), (300, 100)] {
        screen(&job, width, height);
    }
}

#[test]
fn the_report_stays_small_and_keeps_the_queue_apart() {
    let page = report::page(&job()).into_string();
    assert!(page.len() < 200_000, "{}", page.len());
    for part in [
        "<b>1d 21h</b>between runs",
        "<td>node0417</td><td>3336-3343</td><td>writing</td>",
        "<td>node0417</td><td>disk</td>",
    ] {
        assert!(page.contains(part), "no {part}");
    }
}

#[test]
fn the_metrics_name_a_slow_machine() {
    let text = metrics::render(&job());
    assert!(text.contains("\ncutline_slow_nodes 1\n"));
    assert!(text.contains(
        r#"cutline_node_slow{node="node0417:12345",host="node0417",cause="disk",replaced="false"} 1"#
    ));
}
