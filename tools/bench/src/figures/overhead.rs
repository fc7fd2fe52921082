//! o: how much longer a program takes under cutline than under stock Open MPI, with no snapshot.

use crate::report::{Bar, Report, Verdict};
use crate::rig::turns::{self, Player};
use crate::rig::{Load, Rig, stock};
use anyhow::Result;

const BAR_PERCENT: Bar = Bar { must: 0.5, aim: 0.0 };

pub(super) fn usual(rig: &Rig, report: &mut Report) -> Result<()> {
    match rig.own_program()? {
        Some(load) => add(report, "", "your program", percents(rig, &load)?),
        None => add(report, "", "the traffic example", of_traffic(rig)?),
    }
    Ok(())
}

pub(super) fn of_coupled_model(rig: &Rig, report: &mut Report) -> Result<()> {
    let load = sized(rig, 40, |days| rig.coupled(days))?;
    add(report, "coupled_", "the coupled example", percents(rig, &load)?);
    Ok(())
}

pub(super) fn of_lammps(rig: &Rig, report: &mut Report) -> Result<()> {
    add(report, "lammps_", "LAMMPS", percents(rig, &sized(rig, 200, |steps| rig.lammps(steps))?)?);
    Ok(())
}

pub(super) fn of_nothing(rig: &Rig, report: &mut Report) -> Result<()> {
    let load = traffic(rig)?;
    let ratios = rig.repeat(|| turns::compare([Player::stock(&load)?, Player::stock(&load)?]))?;
    report.add("control_overhead_percent", "o  of stock against itself (%)", ratios.into_iter().map(percent));
    Ok(())
}

pub(super) fn of_traffic(rig: &Rig) -> Result<Vec<f64>> {
    percents(rig, &traffic(rig)?)
}

/// The first two steps are not timed.
fn traffic(rig: &Rig) -> Result<Load> {
    Ok(rig.traffic()?.with("--steps", rig.options.seconds + 2).crowded())
}

fn percents(rig: &Rig, load: &Load) -> Result<Vec<f64>> {
    let load = load.crowded();
    rig.repeat(|| {
        // A job that is stopped for long takes its nodes for dead, so it is started last.
        let stock = Player::stock(&load)?;
        turns::compare([Player::protected(rig, &load)?, stock]).map(percent)
    })
}

fn percent(ratio: f64) -> f64 {
    (ratio - 1.0) * 100.0
}

/// Finds the length that takes `--seconds`, from a short run.
fn sized(rig: &Rig, short: u64, load: impl Fn(u64) -> Result<Load>) -> Result<Load> {
    let lines = stock::run(&load(short)?)?.lines;
    let seconds = lines.first().zip(lines.last()).map_or(0.0, |(first, last)| last.time - first.time);
    load(short * (f64::from(rig.options.seconds) / seconds.max(0.01)).ceil() as u64)
}

fn add(report: &mut Report, prefix: &str, program: &str, percents: Vec<f64>) {
    let row = report.add(format!("{prefix}overhead_percent"), format!("o  of {program} (%)"), percents);
    let (mean, error) = (row.spread.mean(), row.spread.standard_error());
    let is_too_close_to_call = error.is_some_and(|error| (mean - BAR_PERCENT.must).abs() < error);
    row.judge(BAR_PERCENT, if is_too_close_to_call { Verdict::Void } else { BAR_PERCENT.verdict(mean) });
    if let Some(error) = error {
        report.add(format!("{prefix}overhead_error"), "  standard error of the mean (points)", [error]);
    }
}
