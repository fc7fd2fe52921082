//! Latency, small-message rate and bandwidth between two ranks, against stock Open MPI's in turn.

use crate::report::{Bar, Report};
use crate::rig::{Finished, Rig, Run, stock};
use anyhow::{Context, Result};

/// In the order in which `programs/messages.c` prints them: a name, a label and a unit.
const FIGURES: [[&str; 3]; 3] = [
    ["latency", "one-way latency", "us"],
    ["rate", "small-message rate", "million/s"],
    ["bandwidth", "bandwidth at 1 MB", "GB/s"],
];
const BANDWIDTH_BAR: Option<Bar> = Some(Bar { must: 0.9, aim: 1.0 });

pub(super) fn measure(rig: &Rig, report: &mut Report) -> Result<()> {
    let within_a_node = [Some(Bar { must: 1.5, aim: 1.0 }), None, BANDWIDTH_BAR];
    let between_nodes = [Some(Bar { must: 1.1, aim: 1.0 }), Some(Bar { must: 1.0, aim: 3.0 }), BANDWIDTH_BAR];
    for (nodes, key, medium, bars) in
        [(1, "shm", "shared memory", within_a_node), (2, "tcp", "TCP", between_nodes)]
    {
        let load = rig.messages(nodes)?;
        let pairs = rig.repeat(|| {
            let protected = Run::start(rig, &["--interval", "off"], &load)?.job.finish()?;
            Ok((read(&protected)?, read(&stock::run(&load)?)?))
        })?;
        for (index, ([name, label, unit], bar)) in FIGURES.into_iter().zip(bars).enumerate() {
            let ratios = pairs.iter().map(|(ours, stock)| ours[index] / stock[index]);
            let row =
                report.add(format!("{key}_{name}_ratio"), format!("{label} over stock's, {medium}"), ratios);
            if let Some(bar) = bar {
                row.judge_median(bar);
            }
            let stock = pairs.iter().map(|(_, stock)| stock[index]);
            report.add(format!("{key}_{name}_stock"), format!("  stock ({unit})"), stock);
        }
    }
    Ok(())
}

fn read(run: &Finished) -> Result<[f64; 3]> {
    let words = run.lines.iter().flat_map(|line| line.text.split(' '));
    let numbers: Vec<f64> = words.map(str::parse).collect::<Result<_, _>>()?;
    numbers.try_into().ok().context("the program did not print its three figures")
}
