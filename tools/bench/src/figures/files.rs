//! What the rollback of files costs a program, and how long a rollback takes. `programs/files.c` has the loads.

use crate::report::{Bar, Report, Verdict};
use crate::rig::{Finished, Load, Rig, Run, stock};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::PathBuf;

const LONGEST_CALL_MS: Bar = Bar { must: 100.0, aim: 20.0 };
const SOLVER_RATIO: Bar = Bar { must: 1.15, aim: 1.03 };
const HISTORY_RATIO: Bar = Bar { must: 1.05, aim: 1.0 };
const NAME_CALLS_PERCENT: Bar = Bar { must: 20.0, aim: 50.0 };
const ROLLBACK_SECONDS: Bar = Bar { must: 1.0, aim: 0.2 };

pub(super) fn measure(rig: &Rig, report: &mut Report) -> Result<()> {
    longest_call(rig, report)?;
    let solver = rig.files("solver")?.with("--count", 20_000);
    slowdown(rig, report, &solver, ("solver", "A solver's 20,000 small files"), SOLVER_RATIO)?;
    let history = rig.files("history")?.with("--count", 1 << 30);
    slowdown(rig, report, &history, ("history", "1 GB of history"), HISTORY_RATIO)?;
    name_calls(rig, report)?;
    rollback(rig, report)
}

/// One snapshot follows another for the whole run, so every call is made during one or just after it.
fn longest_call(rig: &Rig, report: &mut Report) -> Result<()> {
    let load = rig.files("calls")?.with("--state", rig.options.state);
    let pairs = rig.repeat(|| {
        let until = Cue::new(rig, "until");
        let mut run = start(rig, "off", &until.added_to(&load).with("--count", u32::MAX))?;
        for _ in 0..rig.options.snapshots {
            run.job.steps(1)?;
            run.snapshot()?;
        }
        until.give()?;
        let protected = run.job.finish()?;
        let steps = protected.lines.iter().filter(|line| line.text.starts_with("step")).count();
        figures_of(protected, run_stock(rig, &load.with("--count", steps))?)
    })?;
    let stock_ms = pairs.iter().map(|pair| pair.stock * 1e3);
    let is_too_noisy = stock_ms.clone().any(|ms| ms >= LONGEST_CALL_MS.must);
    let label = "Longest file call during snapshots (ms)";
    let row = report.add("longest_file_call_ms", label, pairs.iter().map(|pair| pair.protected * 1e3));
    let verdict = if is_too_noisy { Verdict::Void } else { LONGEST_CALL_MS.verdict(row.spread.most()) };
    row.judge(LONGEST_CALL_MS, verdict);
    report.add("stock_longest_file_call_ms", "  stock (ms)", stock_ms);
    Ok(())
}

fn slowdown(rig: &Rig, report: &mut Report, load: &Load, (name, what): (&str, &str), bar: Bar) -> Result<()> {
    let pairs = rig.repeat(|| figures_of(start(rig, "1s", load)?.job.finish()?, run_stock(rig, load)?))?;
    let label = format!("{what}, time over stock's");
    report.add(format!("{name}_ratio"), label, pairs.iter().map(Pair::ratio)).judge_median(bar);
    report.add(format!("stock_{name}_seconds"), "  stock (s)", pairs.iter().map(|pair| pair.stock));
    Ok(())
}

fn name_calls(rig: &Rig, report: &mut Report) -> Result<()> {
    let load = rig.files("names")?.with("--count", 6_000);
    let pairs = rig.repeat(|| {
        let go = Cue::new(rig, "go");
        let mut run = start(rig, "off", &go.added_to(&load))?;
        run.job.lines_in_all(1)?;
        run.snapshot()?;
        go.give()?;
        figures_of(run.job.finish()?, run_stock(rig, &load)?)
    })?;
    let label = "Create, rename, delete: calls a second (% of stock's)";
    let percents = pairs.iter().map(|pair| pair.ratio() * 100.0);
    report.add("name_calls_percent", label, percents).judge_median(NAME_CALLS_PERCENT);
    let thousands = pairs.iter().map(|pair| pair.stock / 1e3);
    report.add("stock_name_calls_thousands", "  stock (thousands)", thousands);
    Ok(())
}

/// The whole restore is judged. One with no temporary files is shown beside it, and never subtracted.
fn rollback(rig: &Rig, report: &mut Report) -> Result<()> {
    let restores = |files: usize| {
        let load = rig.files("temporaries")?.with("--count", files);
        let stock = run_stock(rig, &load)?;
        rig.repeat(|| restore_seconds(rig, &load, &stock))
    };
    let label = "Restore that undoes 10,000 temporary files (s)";
    report.add("rollback_seconds", label, restores(10_000)?).judge_median(ROLLBACK_SECONDS);
    report.add("empty_rollback_seconds", "  with none (s)", restores(0)?);
    Ok(())
}

fn restore_seconds(rig: &Rig, load: &Load, stock: &Finished) -> Result<f64> {
    let [go, until] = ["go", "until"].map(|name| Cue::new(rig, name));
    let mut run = start(rig, "off", &until.added_to(&go.added_to(load)))?;
    run.job.lines_in_all(1)?;
    run.snapshot()?;
    go.give()?;
    run.job.lines_in_all(2)?;
    let restore = run.kill_node_of(0)?;
    until.give()?;
    let protected = run.job.finish()?;
    protected.check_against(stock)?;
    protected.check_files_against(stock)?;
    Ok(restore.seconds())
}

/// What a load measured in two runs that gave the same answer.
struct Pair {
    protected: f64,
    stock: f64,
}

impl Pair {
    fn ratio(&self) -> f64 {
        self.protected / self.stock
    }
}

fn figures_of(mut protected: Finished, mut stock: Finished) -> Result<Pair> {
    let pair = Pair { protected: take_figure(&mut protected)?, stock: take_figure(&mut stock)? };
    protected.check_against(&stock)?;
    protected.check_files_against(&stock)?;
    Ok(pair)
}

/// Takes it out of the output, whose other lines are the answer.
fn take_figure(run: &mut Finished) -> Result<f64> {
    const PREFIX: &str = "measured ";
    let at = run.lines.iter().position(|line| line.text.starts_with(PREFIX));
    let figure: f64 =
        run.lines.remove(at.context("the load printed no figure")?).text[PREFIX.len()..].parse()?;
    ensure!(figure > 0.0, "the load measured nothing");
    Ok(figure)
}

fn start(rig: &Rig, interval: &str, load: &Load) -> Result<Run> {
    flush(rig)?;
    Run::start(rig, &["--interval", interval], load)
}

fn run_stock(rig: &Rig, load: &Load) -> Result<Finished> {
    flush(rig)?;
    stock::run(load)
}

/// So that no run pays for what the one before it left in the page cache.
fn flush(rig: &Rig) -> Result<()> {
    Ok(cutline_private::sync_file_system(fs::File::open(rig.scratch())?).map(drop)?)
}

/// A file that a load waits for, and that its option of the same name gives the path of.
struct Cue {
    option: String,
    path: PathBuf,
}

impl Cue {
    fn new(rig: &Rig, name: &str) -> Self {
        Self {
            option: format!("--{name}"),
            path: rig.scratch().join(format!("{name}.{}", fastrand::u64(..))),
        }
    }

    fn added_to(&self, load: &Load) -> Load {
        load.with(&self.option, self.path.display())
    }

    fn give(&self) -> Result<()> {
        Ok(fs::write(&self.path, "")?)
    }
}
