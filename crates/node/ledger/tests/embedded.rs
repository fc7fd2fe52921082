//! The embedded ledger, shared by processes that are frozen and killed in the middle of their swaps.

use cutline_ledger::{Entry, Ledger, Swap, peek_embedded};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

fn entry(sequence: u64) -> Entry {
    Entry { sequence, bytes: sequence.to_le_bytes().repeat(500) }
}

/// Tries to add one entry, and returns its number if that worked.
async fn advance(ledger: &Ledger) -> Option<u64> {
    let newest = ledger.read().await.unwrap();
    let sequence = newest.as_ref().map_or(0, |newest| newest.sequence);
    assert!(newest.is_none_or(|newest| newest == entry(sequence)));
    (ledger.swap(entry(sequence + 1)).await == Swap::Applied).then_some(sequence + 1)
}

#[tokio::test]
async fn only_the_next_entry_is_taken() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(peek_embedded(folder.path()).unwrap(), None);
    let ledger = Ledger::embedded(folder.path()).unwrap();
    assert_eq!(ledger.swap(entry(2)).await, Swap::Conflict);
    for sequence in 1..=3 {
        assert_eq!(ledger.swap(entry(sequence)).await, Swap::Applied);
    }
    for stale in 0..=3 {
        assert_eq!(ledger.swap(entry(stale)).await, Swap::Conflict);
    }
    assert_eq!(peek_embedded(folder.path()).unwrap(), Some(entry(3)));
    assert_eq!(fs::read_dir(folder.path().join("entries")).unwrap().count(), 2, "the newest, and the spare");
}

#[tokio::test]
async fn a_damaged_or_missing_entry_is_never_taken_for_an_empty_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let ledger = Ledger::embedded(folder.path()).unwrap();
    advance(&ledger).await.unwrap();
    let file = fs::read_dir(folder.path().join("entries")).unwrap().next().unwrap().unwrap().path();
    fs::write(&file, &fs::read(&file).unwrap()[..100]).unwrap();
    assert!(ledger.read().await.unwrap_err().0.contains("cut short"));
    fs::remove_file(file).unwrap();
    assert!(ledger.read().await.unwrap_err().0.contains("gone"));
}

struct Rival(Child);

impl Rival {
    fn start(test: &str, folder: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        Self(command.args(["--exact", test]).env("RIVAL_IN", folder).stdout(Stdio::null()).spawn().unwrap())
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Rival {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

async fn win_one(folder: &Path, ledger: &Ledger) {
    loop {
        if let Some(sequence) = advance(ledger).await {
            let mut wins = fs::File::options().append(true).create(true).open(folder.join("wins")).unwrap();
            return wins.write_all(format!("{sequence}\n").as_bytes()).unwrap();
        }
    }
}

#[tokio::test]
async fn frozen_and_killed_writers_block_nobody_and_no_number_is_won_twice() {
    const TEST: &str = "frozen_and_killed_writers_block_nobody_and_no_number_is_won_twice";
    if let Some(folder) = std::env::var_os("RIVAL_IN") {
        let ledger = Ledger::embedded(&folder).unwrap();
        loop {
            win_one(folder.as_ref(), &ledger).await;
        }
    }
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut rivals: Vec<_> = (0..4).map(|_| Rival::start(TEST, folder)).collect();
    let ledger = Ledger::embedded(folder).unwrap();
    for round in 0..60 {
        tokio::time::sleep(Duration::from_millis(20)).await;
        rivals.iter().for_each(|rival| rival.signal(Signal::STOP));
        // Enough for everything that the sleepers knew of to be collected.
        for _ in 0..3 {
            win_one(folder, &ledger).await;
        }
        assert!(rivals.iter_mut().all(|rival| rival.0.try_wait().unwrap().is_none()));
        rivals[round % 4] = Rival::start(TEST, folder);
        rivals.iter().for_each(|rival| rival.signal(Signal::CONT));
    }
    drop(rivals);
    let wins = fs::read_to_string(folder.join("wins")).unwrap();
    let distinct: BTreeSet<u64> = wins.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(distinct.len(), wins.lines().count());
    assert!(distinct.len() > 180, "the rivals never won");
    assert!(peek_embedded(folder).unwrap().unwrap().sequence >= *distinct.last().unwrap());
}

/// No kill can show a missing sync, because the kernel keeps what a dead process wrote.
#[tokio::test]
async fn an_entry_then_its_name_then_the_baton_are_synced_before_a_swap_returns() {
    if let Some(folder) = std::env::var_os("TRACED_LEDGER") {
        advance(&Ledger::embedded(Path::new(&folder)).unwrap()).await;
        std::process::exit(0);
    }
    let folder = tempfile::tempdir().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-fy", "-e", "trace=/^(f.*sync|rename.*)$"]).arg(std::env::current_exe().unwrap());
    strace.args(["--exact", std::thread::current().name().unwrap()]).env("TRACED_LEDGER", folder.path());
    let trace = String::from_utf8(strace.output().expect("strace is installed").stderr).unwrap();

    let mut calls = trace.lines();
    for (call, file) in
        [("fsync(", "/entries/"), ("fsync(", "/entries>"), ("rename", "/head/"), ("fsync(", "/head>")]
    {
        assert!(calls.any(|line| line.contains(call) && line.contains(file)), "no {call} {file} in\n{trace}");
    }
}
