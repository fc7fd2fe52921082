//! Pause, o, C, L and R.
//!
//! One protected run goes through quiet stretches, snapshots, a 150 ms stop that the meter must notice, and
//! a node's silent death. Stock MPI then does the same number of steps, for the answer, speed and noise.

use crate::meter::Span;
use crate::protected::{Run, now};
use crate::spread::Spread;
use crate::traffic::Traffic;
use crate::{Options, stock};
use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, kill_process, kill_process_group};
use serde::Serialize;
use std::path::Path;
use std::time::Duration;
use std::{fmt, thread};

const PAUSE_MS_ALLOWED: f64 = 100.0;
/// A step takes about a second, and touches every page. Two step ends enclose a whole one.
const STEPS_TO_SETTLE: usize = 2;
const QUIET_STEPS: usize = 3;

#[derive(Default, Serialize)]
pub(crate) struct Costs {
    verdict: Verdict,
    pause_ms: Spread,
    stock_noise_ms: Spread,
    meter_check_ms: Spread,
    stock_messages_per_second: Spread,
    overhead_percent: Spread,
    snapshot_cost_seconds: Spread,
    commit_latency_seconds: Spread,
    recovery_seconds: Spread,
    detection_seconds: Spread,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Pass,
    Fail,
    /// The machine cannot tell: a stock run is paused too long as well.
    #[default]
    Void,
}

pub(crate) fn measure(options: &Options, traffic: Traffic, cutline: &Path) -> Result<Costs> {
    let traffic = calibrated(traffic)?;
    let mut costs = Costs::default();
    for repeat in 1..=options.repeats {
        eprintln!("repeat {repeat} of {}", options.repeats);
        costs.add_repeat(&traffic, options.snapshots, cutline)?;
    }
    costs.verdict = match [&costs.pause_ms, &costs.stock_noise_ms].map(|ms| ms.most() < PAUSE_MS_ALLOWED) {
        [true, true] => Verdict::Pass,
        [false, true] => Verdict::Fail,
        [_, false] => Verdict::Void,
    };
    Ok(costs)
}

/// Adds as much arithmetic as makes a step last one second under stock MPI.
fn calibrated(traffic: Traffic) -> Result<Traffic> {
    const STEPS: f64 = 3.0;
    let step_seconds = |work: u64| {
        let run = stock::run(&traffic.with("--steps", STEPS).with("--work", work))?;
        anyhow::Ok(run.meter.whole_run().seconds() / STEPS)
    };
    eprintln!("calibrating the load");
    let trial_work = 200_000_000 / traffic.messages_per_step;
    let (bare, loaded) = (step_seconds(0)?, step_seconds(trial_work)?);
    let work = if loaded > bare { trial_work as f64 * (1.0 - bare) / (loaded - bare) } else { 0.0 };
    Ok(traffic.with("--work", work as u64))
}

impl Costs {
    fn add_repeat(&mut self, traffic: &Traffic, snapshots: u16, cutline: &Path) -> Result<()> {
        let endless = traffic.with("--steps", u32::MAX).with("--until", "enough");
        let mut run = Run::start(cutline, &["--interval", "off"], &endless)?;
        run.steps(1)?;
        let mut quiet = vec![run.steps(QUIET_STEPS)?];
        let mut taken = vec![];
        for _ in 0..snapshots {
            let open = run.snapshot()?;
            taken.push((open, Span { to: run.steps(STEPS_TO_SETTLE)?.to, ..open }));
            quiet.push(run.steps(QUIET_STEPS)?);
        }
        let stopped = stop_a_rank(&run)?;
        // The meter's log goes back with the rest of the state, so all of the above has to be saved.
        run.steps(1)?;
        let saved = run.snapshot()?;
        let death = silence_a_node(&mut run)?;
        let settled = run.steps(STEPS_TO_SETTLE)?.to;
        run.touch("enough")?;
        let protected = run.finish()?;

        let steps = protected.stdout.lines().filter(|line| line.starts_with("step")).count();
        let stock = stock::run(&traffic.with("--steps", steps))?;
        ensure!(
            protected.stdout == stock.stdout,
            "WRONG ANSWER:\n{}stock:\n{}",
            protected.stdout,
            stock.stdout
        );

        let meter = protected.meter;
        self.meter_check_ms.add(meter.pause_ms(stopped));
        ensure!(self.meter_check_ms.least() > PAUSE_MS_ALLOWED, "the pause meter missed a 150 ms stop");

        let (rate, stock_rate) = (meter.rate(&quiet), stock.meter.rate(&[stock.meter.whole_run()]));
        self.stock_messages_per_second.add(stock_rate);
        self.overhead_percent.add((stock_rate / rate - 1.0) * 100.0);
        let stock_delay = stock.meter.whole_run().from - meter.whole_run().from;
        for (open, disturbed) in taken {
            self.pause_ms.add(meter.pause_ms(open));
            self.stock_noise_ms.add(stock.meter.pause_ms(open.shifted(stock_delay)));
            self.snapshot_cost_seconds.add(meter.seconds_lost(disturbed, rate));
            self.commit_latency_seconds.add(open.seconds());
        }
        // The work between the cut and the death is lost too, but that is the formula's T/2 + L.
        let lost = meter.seconds_lost(Span { from: saved.from, to: settled }, rate);
        self.recovery_seconds.add(lost - (death.from - saved.from));
        self.detection_seconds.add(death.seconds());
        Ok(())
    }
}

fn stop_a_rank(run: &Run) -> Result<Span> {
    let (rank, _) = run.victim().context("the events name no rank to stop")?;
    let from = now();
    kill_process(rank, Signal::STOP)?;
    thread::sleep(Duration::from_millis(150));
    kill_process(rank, Signal::CONT)?;
    Ok(Span { from, to: now() })
}

/// Waits for the restore, and returns the span until the death was noticed. Killing the node outright
/// would close its sockets, which a machine that loses power does not do.
fn silence_a_node(run: &mut Run) -> Result<Span> {
    let (_, node) = run.victim().context("the events name no node to silence")?;
    let from = now();
    kill_process_group(node, Signal::STOP)?;
    let restored = run.event("restore_finished", from);
    _ = kill_process_group(node, Signal::KILL);
    restored?;
    Ok(Span { from, to: run.event("node_lost", from)? })
}

impl fmt::Display for Costs {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let rows = [
            Spread::heading(),
            self.pause_ms.row("pause per snapshot, worst rank (ms)", 0),
            self.stock_noise_ms.row("  stock run's noise in the same spans (ms)", 0),
            self.meter_check_ms.row("  the meter's reading of a 150 ms stop (ms)", 0),
            self.overhead_percent.row("o  steady overhead against stock (%)", 1),
            self.stock_messages_per_second.row("  stock messages a second per rank", 0),
            self.snapshot_cost_seconds.row("C  compute lost per snapshot (s)", 2),
            self.commit_latency_seconds.row("L  start of a snapshot to its commit (s)", 2),
            self.recovery_seconds.row("R  silent death to full speed (s)", 2),
            self.detection_seconds.row("  of which detection (s)", 2),
        ];
        let verdict = match self.verdict {
            Verdict::Pass => "pass",
            Verdict::Fail => "FAIL",
            Verdict::Void => "void, because stock MPI fails it too; use a quieter machine",
        };
        write!(formatter, "{}\n\npause under {PAUSE_MS_ALLOWED} ms: {verdict}", rows.join("\n"))
    }
}
