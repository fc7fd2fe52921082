//! What the file journal costs a program that writes a gigabyte of history while snapshots are taken.

use crate::report::Report;
use crate::rig::{Rig, Run, stock};
use anyhow::{Result, ensure};
use std::fs;

const HISTORY_BYTES: usize = 1 << 30;
const STEPS: usize = 32;

pub(super) fn measure(rig: &Rig, report: &mut Report) -> Result<()> {
    let ranks = rig.options.ranks;
    let load = rig.bare_traffic()?.with("--steps", STEPS).with("--history", HISTORY_BYTES / STEPS / ranks);
    let times = rig.repeat(|| {
        let stock = stock::run(&load)?;
        let protected = |options: &[&str]| {
            let run = Run::start(rig, &[&["--interval", "1s"], options].concat(), &load)?.job.finish()?;
            run.check_against(&stock)?;
            for name in (0..ranks).map(|rank| format!("history.{rank}")) {
                let [found, expected] = [&run, &stock].map(|run| fs::read(run.folder.path().join(&name)));
                ensure!(found? == expected?, "WRONG ANSWER: {name} is not the stock run's");
            }
            Ok(run.meter()?.whole_run().seconds())
        };
        Ok([stock.meter()?.whole_run().seconds(), protected(&["--exclude", "."])?, protected(&[])?])
    })?;
    let rows = [
        ("stock_seconds", "1 GB of history, stock MPI (s)"),
        ("without_journal_seconds", "  snapshots every second, without the journal (s)"),
        ("with_journal_seconds", "  snapshots every second, with the journal (s)"),
    ];
    for (index, (name, label)) in rows.into_iter().enumerate() {
        report.add(name, label, times.iter().map(|times| times[index]));
    }
    Ok(())
}
