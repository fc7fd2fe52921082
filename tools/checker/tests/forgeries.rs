//! A small honest record passes, and each check notices the one change that breaks its promise.
//!
//! In the story, rank 0 sends to rank 1. Snapshot 1 commits, machine `a` is destroyed, and `b` takes over.

use cutline_checker::{Conditions, Report, check};
use std::fs;
use tempfile::TempDir;

const OUTPUT: &str = "rank 0: step 1\nrank 0: step 2\nrank 0: the result is 7\n";
const FIRST_TERM: &str = r#"{"time":1,"event":"coordinator_elected","node":"a"}
{"time":2,"event":"rank_started","rank":0,"node":"a","pid":9}
{"time":2,"event":"rank_started","rank":1,"node":"b","pid":9}
{"time":11,"event":"snapshot_started","snapshot":1}
{"time":12,"event":"snapshot_committed","snapshot":1,"pause_ms_max":1,"state_bytes":1,"channel_bytes":1}
"#;
const SECOND_TERM: &str = r#"{"time":25,"event":"coordinator_elected","node":"b"}
{"time":25,"event":"node_lost","node":"a"}
{"time":26,"event":"restore_started","snapshot":1}
{"time":27,"event":"rank_started","rank":0,"node":"c","pid":9}
{"time":27,"event":"rank_started","rank":1,"node":"b","pid":9}
{"time":27,"event":"restore_finished","snapshot":1}
{"time":31,"event":"snapshot_started","snapshot":2}
{"time":32,"event":"snapshot_committed","snapshot":2,"pause_ms_max":1,"state_bytes":1,"channel_bytes":1}
{"time":33,"event":"snapshot_started","snapshot":3}
{"time":34,"event":"snapshot_committed","snapshot":3,"pause_ms_max":1,"state_bytes":1,"channel_bytes":1}
{"time":900,"event":"job_finished","exit_code":0}
"#;

/// Writes stamps as `@SECONDS`.
fn diary(text: &str) -> String {
    let stamp = |rest: &str| {
        let (seconds, rest) = rest.split_at(2);
        format!("{:x}{rest}", seconds.parse::<u64>().unwrap() * 1_000_000_000)
    };
    let mut parts = text.split('@');
    parts.next().unwrap().to_owned() + &parts.map(stamp).collect::<String>()
}

struct Record(TempDir);

impl Record {
    fn honest() -> Self {
        let record = Self(TempDir::new().unwrap());
        let received = "step @10 0 <0:1:a1:@09 .\nstep @16 @10 <0:2:a2:@15 .\nstep @30 @10 <0:2:b2:@29 .\n";
        for (name, text) in [
            ("plain/stdout", OUTPUT),
            ("plain/work/history", "1 2"),
            ("faults", "{\"node\":\"a\",\"from\":20,\"until\":999,\"lost_disk\":true}\n"),
            ("gauges", &"{\"name\":\"descriptors\",\"value\":40}\n".repeat(20)),
            ("a/events", FIRST_TERM),
            ("a/stdout", "rank 0: step 1\nrank 0: step 2\nrank 0: the res"),
            ("a/diary.0", "step @09 0 >1:1:a1:0 .\nstep @15 @09 >1:2:a2:0 .\nstep @19 3"),
            ("b/events", SECOND_TERM),
            ("b/stdout", "rank 0: step 2\nrank 0: the result is 7\n"),
            ("b/stderr", "cutline: restoring from snapshot 1; lines may repeat\n"),
            ("b/diary.1", &format!("{received}end @40 @30 <0:2:b2:0 .\n")),
            ("b/exit", "0\n"),
            ("c/diary.0", "step @29 @09 >1:2:b2:0 .\nend @40 @29 >1:2:b2:0 .\n"),
            ("c/logs/rank-0.out", OUTPUT),
            ("c/work/history", "1 2"),
            ("c/exit", "0\n"),
        ] {
            record.write(name, &diary(text));
        }
        record
    }

    fn write(&self, name: &str, text: &str) {
        let file = self.0.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, text).unwrap();
    }

    fn with(self, name: &str, old: &str, new: &str) -> Self {
        let text = fs::read_to_string(self.0.path().join(name)).unwrap_or_default();
        assert!(text.contains(&diary(old)), "{old} is not in {name}");
        self.write(name, &text.replacen(&diary(old), &diary(new), 1));
        self
    }

    fn report(&self, has_gaps: bool) -> Report {
        check(self.0.path(), Conditions { has_gaps, skew_s: 0.1 }).unwrap()
    }
}

#[track_caller]
fn is_caught_by(check: &str, name: &str, old: &str, new: &str) {
    let report = Record::honest().with(name, old, new).report(false);
    assert!(report.broken().contains(&check), "{report}");
}

#[test]
fn the_honest_record_tries_every_check_and_passes() {
    let report = Record::honest().report(false);
    assert!(report.is_clean() && report.untried().is_empty(), "{report}");
}

#[test]
fn a_lost_folder_is_forgiven_only_when_gaps_are_declared() {
    let record = Record::honest();
    fs::remove_dir_all(record.0.path().join("a")).unwrap();
    assert!(record.report(true).is_clean(), "{}", record.report(true));
    assert!(!record.report(false).is_clean());
    assert_eq!(record.with("b/diary.1", "b2:@29", "ee:@29").report(true).broken(), ["orphans"]);
}

#[test]
fn clocks_may_differ_by_the_skew_and_no_more() {
    let started_at = |time| Record::honest().with("a/events", "\"time\":11", time).report(false).broken();
    assert_eq!(started_at("\"time\":15.05"), [""; 0]);
    assert_eq!(started_at("\"time\":15.15"), ["rollback"]);
}

#[test]
fn messages_that_were_invented_doubled_or_left_behind_are_noticed() {
    is_caught_by("orphans", "b/diary.1", "b2:@29", "b2:@28");
    is_caught_by("order", "b/diary.1", "<0:2:b2:@29", "<0:2:b2:@09");
    is_caught_by("totals", "c/diary.0", "@29 >1:2", "@29 >1:3");
    // The last life went on from a message that the lost one had sent.
    is_caught_by("totals", "b/diary.1", "<0:2:b2:0", "<0:2:a2:0");
}

#[test]
fn a_restore_from_too_early_or_too_late_is_noticed() {
    is_caught_by(
        "newest",
        "b/events",
        "restore_started\",\"snapshot\":1",
        "restore_started\",\"snapshot\":null",
    );
    is_caught_by(
        "newest",
        "b/events",
        "restore_started\",\"snapshot\":1",
        "restore_started\",\"snapshot\":9",
    );
    is_caught_by("durable", "b/events", "finished\",\"snapshot\":1", "finished\",\"snapshot\":null");
    is_caught_by("rollback", "b/diary.1", "step @30 @10", "step @30 0");
    is_caught_by("rollback", "b/diary.1", "step @30 @10", "step @17 @16 .\nstep @30 @16");
}

#[test]
fn a_job_that_goes_on_without_a_machine_or_a_commit_is_noticed() {
    is_caught_by("absent", "faults", "\"from\":20", "\"from\":10");
    is_caught_by("enough", "b/events", "\"node\":\"c\"", "\"node\":\"a\"");
    is_caught_by("regular", "b/events", "\"time\":34", "\"time\":700");
    is_caught_by("copies", "b/events", "\"time\":32", "\"time\":700");
}

#[test]
fn wrong_output_and_files_are_noticed() {
    is_caught_by("answer", "b/stdout", "is 7", "is 8");
    is_caught_by("lines", "b/stderr", "may repeat", "");
    is_caught_by("lines", "a/stdout", "rank 0: step 1\n", "");
    is_caught_by("lines", "a/stdout", "step 2", "step 1");
    is_caught_by("logs", "c/logs/rank-0.out", "step 2", "step 1");
    is_caught_by("files", "c/work/history", "2", "2 2");
    is_caught_by("files", "c/work/draft", "", "left over");
}

#[test]
fn a_broken_interface_and_a_leak_are_noticed() {
    is_caught_by("events", "a/events", ",\"channel_bytes\":1", "");
    is_caught_by("events", "b/events", "started\",\"snapshot\":2", "started\",\"snapshot\":1");
    is_caught_by("ending", "c/exit", "0", "65");
    let record = Record::honest();
    let gauges = (40..80).map(|value| format!("{{\"name\":\"descriptors\",\"value\":{value}}}\n"));
    record.write("gauges", &gauges.collect::<String>());
    assert_eq!(record.report(false).broken(), ["flat"]);
}

#[test]
fn a_successor_may_finish_a_restore_but_only_that_one_and_only_once() {
    const ELECTED: &str = r#"{"time":27,"event":"coordinator_elected","node":"b"}"#;
    const FINISHED: &str = r#"{"time":27,"event":"restore_finished","snapshot":1}"#;
    let is_in_order = |instead: &[&str]| {
        let record = Record::honest().with("b/events", FINISHED, &instead.join("\n"));
        !record.report(false).broken().contains(&"events")
    };
    assert!(is_in_order(&[ELECTED, FINISHED]));
    assert!(!is_in_order(&[ELECTED, &FINISHED.replace(":1}", ":2}")]));
    assert!(!is_in_order(&[ELECTED, FINISHED, FINISHED]));
    assert!(!is_in_order(&[FINISHED, ELECTED, FINISHED]));
}
