//! A row for each way in which the start decision can come out.

use super::*;
use crate::arguments::Origin::{Archive, Snapshot};
use cutline_protocol::{Archived, Commit, ErrorClass};
use std::io;

fn commit(snapshot: u64) -> Commit {
    let (snapshot, figures) = (Epoch(snapshot), Default::default());
    Commit { snapshot, pieces: Vec::new(), figures, work_ms: 0, announced: true }
}

/// Suspended at snapshot 5. It has kept snapshot 3.
fn suspended() -> Record {
    Record { commit: Some(commit(5)), older: vec![commit(3)], is_suspended: true, ..Record::default() }
}

fn ended(exit_code: i32) -> Record {
    Record { exit_code: Some(exit_code), is_suspended: false, ..suspended() }
}

fn archived(snapshot: u64, record: Record) -> Record {
    let (commit, noted) = (Some(commit(snapshot)), Epoch(snapshot));
    let archive = Archived { commit, noted, oldest_noted: None, older: Vec::new(), held: None };
    Record { archive: Some(archive), ..record }
}

fn from(evidence: &mut Evidence, snapshot: u64) {
    evidence.options.from = Some(Snapshot(Epoch(snapshot)));
}

fn broken<T>() -> io::Result<T> {
    Err(io::Error::other("a failing disk"))
}

/// The decision in a few words. A refusal has its exit code and its cause.
fn outcome(here: Option<Record>, note: Option<Record>, vary: fn(&mut Evidence)) -> String {
    let (here, note) = (here.as_ref(), note.as_ref());
    let archive = note.map(|_| Path::new("archive"));
    let mut evidence =
        Evidence { here, note, archive, ..Evidence::empty(Options::default(), "dir".as_ref()) };
    vary(&mut evidence);
    match decide(evidence) {
        Ok(Decision::Resume(resume)) => {
            let founding = match &resume.heritage {
                None => String::new(),
                Some(Ok(note)) => format!(", founds on {}", note.last_snapshot),
                Some(Err(refusal)) => format!(", founds nothing: {}", refusal.cause),
            };
            format!(
                "{:?}{founding}{}",
                resume.from,
                if resume.may_run_elsewhere { ", may be running" } else { "" }
            )
        }
        Ok(decision) => format!("{decision:?}"),
        Err(error) => match error.downcast_ref::<Refusal>() {
            Some(Refusal { cause, class: ErrorClass::Corrupt, .. }) => format!("65: {cause}"),
            Some(Refusal { cause, .. }) => format!("2: {cause}"),
            None => format!("{error:#}"),
        },
    }
}

type Row = (Option<Record>, fn(&mut Evidence), &'static str);

#[test]
fn with_a_dir_alone() {
    let has_gone_back = Record { asked_earlier: [Epoch(3)].into(), ..suspended() };
    let failed_early = Record { commit: None, older: Vec::new(), ..ended(3) };
    let mut vouched = suspended();
    vouched.stalls.vouched = Epoch(4);
    #[rustfmt::skip]
    let rows: Vec<Row> = vec![
        (None, |_| {}, "New { from: None }"),
        (None, |it| it.options.from = Some(Archive), "New { from: None }"),
        (None, |it| from(it, 3), "2: there is no snapshot to go back to"),
        (None, |it| { from(it, 3); it.options.is_cluster = true }, "New { from: Some(Epoch(3)) }"),

        (Some(ended(0)), |_| {}, "Finished { exit_code: 0, kept: None }"),
        (Some(ended(0)), |it| it.options.retry = true, "Finished { exit_code: 0, kept: None }"),
        (Some(ended(0)), |it| from(it, 3), "Finished { exit_code: 0, kept: None }"),
        (Some(ended(0)), |it| it.options.is_cluster = true, "AskTheOthers"),
        (Some(ended(0)), |it| (it.options.is_cluster, it.options.once) = (true, true), "Finished { exit_code: 0, kept: None }"),
        (Some(ended(0)), |it| (it.options.is_cluster, it.has_seen_end) = (true, true), "Finished { exit_code: 0, kept: None }"),
        (Some(failed_early), |it| it.options.retry = true, "Finished { exit_code: 3, kept: None }"),
        (Some(ended(3)), |_| {}, "Finished { exit_code: 3, kept: Some(Epoch(5)) }"),
        (Some(ended(3)), |it| it.options.is_cluster = true, "Finished { exit_code: 3, kept: Some(Epoch(5)) }"),
        (Some(ended(3)), |it| it.given_up = broken(), "Finished { exit_code: 3, kept: Some(Epoch(5)) }"),
        (Some(ended(3)), |it| it.options.retry = true, "Newest"),
        (Some(ended(3)), |it| from(it, 3), "Older(Epoch(3))"),

        (Some(suspended()), |_| {}, "Newest"),
        (Some(suspended()), |it| it.vouched = Ok(Epoch(9)), "Newest"),
        (Some(suspended()), |it| from(it, 5), "Named(Epoch(5))"),
        (Some(suspended()), |it| from(it, 3), "Older(Epoch(3))"),
        (Some(has_gone_back), |it| from(it, 3), "NewestDespite(Epoch(3))"),
        (Some(suspended()), |it| from(it, 4), "2: snapshot 4 was not kept"),
        (Some(vouched.clone()), |it| from(it, 2), "2: snapshot 2 was not kept"),
        (Some(vouched), |it| from(it, 3), "65: cannot go back to snapshot 3: `cutline confirm`…"),
        (Some(suspended()), |it| { from(it, 3); it.options.prints_only_committed = true }, "2: --from 3 undoes commits…"),
        (Some(suspended()), |it| { from(it, 5); it.options.prints_only_committed = true }, "Named(Epoch(5))"),

        (Some(suspended()), |it| it.given_up = Ok(Some("mark".into())), "65: this job cannot be resumed…"),
        (Some(suspended()), |it| it.stale_journal = Ok(Some("J".into())), "65: the undo journal J is older than the job's files"),
        (Some(suspended()), |it| it.given_up = broken(), "cannot read the undo journal: a failing disk"),
        (Some(suspended()), |it| it.stale_journal = broken(), "cannot read the undo journal: a failing disk"),
        (Some(suspended()), |it| it.journaled = broken(), "cannot read the undo journal: a failing disk"),
    ];
    for (row, (here, vary, expected)) in rows.into_iter().enumerate() {
        assert_outcome(row, &outcome(here, None, vary), expected);
    }
}

#[test]
fn with_an_archive_and_an_empty_dir() {
    const LAGS: &str = "Newest, founds nothing: the archive holds snapshot 3, but snapshot 5 was committed…";
    let (whole, lagging) = (archived(5, suspended()), archived(3, suspended()));
    let running = Record { is_suspended: false, ..whole.clone() };
    let has_gone_back = Record { asked_earlier: [Epoch(2)].into(), ..lagging.clone() };
    #[rustfmt::skip]
    let rows: Vec<Row> = vec![
        (Some(ended(0)), |it| it.options.once = true, "Finished { exit_code: 0, kept: None }"),
        (Some(whole.clone()), |_| {}, "Newest, founds on 5"),
        (Some(running.clone()), |_| {}, "Newest, founds on 5, may be running"),
        (Some(running), |it| it.here = it.note, "Newest, founds on 5"),
        (Some(lagging.clone()), |_| {}, LAGS),
        (Some(suspended()), |_| {}, "Newest, founds nothing: the archive holds no snapshot…"),
        (Some(lagging.clone()), |it| it.is_on_disks = true, "Newest, founds on 5"),
        (Some(lagging.clone()), |it| it.options.from = Some(Archive), "Newest, founds on 5"),
        (Some(lagging), |it| from(it, 3), "Older(Epoch(3)), founds on 5"),
        (Some(has_gone_back), |it| from(it, 2), "NewestDespite(Epoch(2)), founds nothing…"),
        (Some(whole.clone()), |it| it.unnoted = Ok(Some(Epoch(7))), "Newest, founds nothing: the archive holds snapshot 5, but snapshot 7…"),
        (Some(whole.clone()), |it| (it.unnoted, it.options.from) = (Ok(Some(Epoch(7))), Some(Archive)), "Newest, founds on 7"),
        (Some(whole.clone()), |it| it.unnoted = broken(), "a failing disk"),
        (Some(whole.clone()), |it| { from(it, 2); it.vouched = Ok(Epoch(4)) }, "65: cannot go back to snapshot 2: `cutline confirm`…"),
        (Some(whole.clone()), |it| it.vouched = Err(anyhow::anyhow!("no mark")), "Newest, founds on 5"),
        (Some(whole), |it| (it.vouched, it.options.step_back) = (Err(anyhow::anyhow!("no mark")), true), "no mark"),
    ];
    for (row, (note, vary, expected)) in rows.into_iter().enumerate() {
        assert_outcome(row, &outcome(None, note, vary), expected);
    }
}

/// An ellipsis stands for the rest of a message.
fn assert_outcome(row: usize, found: &str, expected: &str) {
    let fits = expected.strip_suffix('…').map_or(found == expected, |start| found.starts_with(start));
    assert!(fits, "row {row} gives `{found}`, not `{expected}`");
}
