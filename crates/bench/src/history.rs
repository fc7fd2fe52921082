//! What the file journal costs a program that writes a gigabyte of history while snapshots are taken.

use crate::protected::Run;
use crate::spread::Spread;
use crate::traffic::Traffic;
use crate::{Options, stock};
use anyhow::{Result, ensure};
use serde::Serialize;
use std::path::Path;
use std::{fmt, fs};

const HISTORY_BYTES: usize = 1 << 30;
const STEPS: usize = 32;

#[derive(Default, Serialize)]
pub(crate) struct Times {
    stock_seconds: Spread,
    without_journal_seconds: Spread,
    with_journal_seconds: Spread,
}

pub(crate) fn measure(options: &Options, traffic: Traffic, cutline: &Path) -> Result<Times> {
    let traffic = traffic.with("--steps", STEPS).with("--history", HISTORY_BYTES / STEPS / traffic.ranks);
    let mut times = Times::default();
    for repeat in 1..=options.repeats {
        eprintln!("repeat {repeat} of {}", options.repeats);
        let stock = stock::run(&traffic)?;
        times.stock_seconds.add(stock.meter.whole_run().seconds());
        let protected = |options: &[&str]| {
            let run = Run::start(cutline, &[&["--interval", "1s"], options].concat(), &traffic)?.finish()?;
            ensure!(run.stdout == stock.stdout, "WRONG ANSWER:\n{}stock:\n{}", run.stdout, stock.stdout);
            for name in (0..traffic.ranks).map(|rank| format!("history.{rank}")) {
                let [found, expected] = [&run, &stock].map(|run| fs::read(run.folder.path().join(&name)));
                ensure!(found? == expected?, "WRONG ANSWER: {name} is not the stock run's");
            }
            Ok(run.meter.whole_run().seconds())
        };
        times.without_journal_seconds.add(protected(&["--exclude", "."])?);
        times.with_journal_seconds.add(protected(&[])?);
    }
    Ok(times)
}

impl fmt::Display for Times {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let rows = [
            Spread::heading(),
            self.stock_seconds.row("1 GB of history, stock MPI (s)", 2),
            self.without_journal_seconds.row("snapshots every second, without journal (s)", 2),
            self.with_journal_seconds.row("snapshots every second, with journal (s)", 2),
        ];
        formatter.write_str(&rows.join("\n"))
    }
}
