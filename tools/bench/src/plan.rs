//! `cutline plan`: measures the formula's terms on the user's own program, and sets the goodput that follows beside that
//! of the model's own restart files.
//!
//! The trial stands for one node of the real job. It is split into two local nodes, so that this machine hashes, sends and
//! stores as much as a real one, which also holds another's copy.

use crate::figures::goodput::strike;
use crate::options::{Options, Storm};
use crate::rig::{Load, Rig, Run, Victim, now, stock, turns, yardsticks};
use crate::spread::Spread;
use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};
use cutline_protocol::goodput::Terms;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;

/// With this, 500 nodes have a failure every six hours, as `--interval auto` assumes at first.
const NODE_LIFE_SECONDS: f64 = 3000.0 * 3600.0;
const OVERHEAD_ASSUMED: f64 = 0.01;
/// After the first, which has work that no other repeats.
const SNAPSHOTS: usize = 5;
const LOSSES: usize = 3;
const DISK_TRIAL_BYTES_MAX: f64 = 256e6;

// These describe the planned job and the trial, and change nothing in cutline. See journal/plan.md.
#[derive(Clone, Debug, clap::Args)]
pub struct Forecast {
    /// The first program's ranks in the trial
    #[arg(short = 'n', long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    ranks: u16,
    /// How long to measure, besides the recoveries
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = parse_seconds)]
    trial: f64,
    /// The real job's nodes, each as busy as the trial
    #[arg(long, default_value_t = 16, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    nodes: u32,
    /// The job's mean time between failures [default: 3,000 hours over --nodes]
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    failure_every: Option<f64>,
    /// How often the model writes its own restart files [default: the best]
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    restart_every: Option<f64>,
    /// How long one takes [default: at this disk's speed]
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    restart_cost: Option<f64>,
    /// From a failure until it runs again from them
    #[arg(long, default_value = "30m", value_name = "DURATION", value_parser = parse_seconds)]
    restart_delay: f64,
    /// Then measure the goodput through so many failures
    #[arg(long, value_name = "FAILURES", requires = "failure_every", value_parser = value_parser!(u16).range(1..))]
    check: Option<u16>,
    /// A folder on the disk that would hold the snapshots
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// This directory is a copy that the trial may spoil, so it needs no user namespace
    #[arg(long)]
    disposable: bool,
    /// Answer in JSON
    #[arg(long)]
    json: bool,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    words: Vec<String>,
}

/// Times are in seconds, and goodputs are shares.
#[derive(Default, Serialize)]
struct Estimate {
    nodes: u32,
    between_failures: f64,
    /// Of one node.
    state_bytes: f64,
    overhead: f64,
    /// Why the overhead is only assumed.
    overhead_unmeasured: Option<String>,
    pause: f64,
    cost: f64,
    commit: f64,
    recovery: f64,
    interval: f64,
    /// The next three are for each node. See docs/guides/sizing.md.
    memory_bytes: f64,
    disk_bytes: f64,
    disk_bytes_at_worst: f64,
    archive_bytes: f64,
    goodput: f64,
    /// Of the whole allocation, which has one more node.
    goodput_with_spare: f64,
    restart_interval: f64,
    restart_cost: f64,
    restart_delay: f64,
    restart_goodput: f64,
    pays: bool,
    measured_goodput: Option<f64>,
}

pub fn plan(forecast: &Forecast) -> Result<()> {
    #[derive(Parser)]
    struct Defaults {
        #[command(flatten)]
        options: Options,
    }
    let mut options = Defaults::parse_from(["bench"]).options;
    (options.ranks, options.nodes, options.dir) = (forecast.ranks.into(), 1, forecast.dir.clone());
    let rig = Rig::new(&options)?;
    let load = rig.in_copy(&forecast.words, forecast.disposable)?;
    let mut estimate = measure(&rig, &load, forecast)
        .context("the trial did not get through; the program must run for twice --trial")?;
    estimate.conclude(&rig, forecast)?;
    if let Some(failures) = forecast.check {
        eprintln!("predicting a goodput of {}, and checking it", percent(estimate.goodput));
        estimate.measured_goodput =
            Some(check(&rig, &load, &estimate, failures).context("the check failed")?);
    }
    if forecast.json {
        println!("{}", serde_json::to_string(&estimate)?);
    } else {
        print!("{estimate}");
    }
    Ok(())
}

fn measure(rig: &Rig, load: &Load, forecast: &Forecast) -> Result<Estimate> {
    let (warming, between_snapshots) = (forecast.trial / 12.0, forecast.trial / 20.0);
    eprintln!("taking snapshots");
    let mut run = Run::start(rig, &["--interval", "off"], load)?;
    run.event("rank_started", 0.0)?;
    run.job.pass(warming)?;
    run.snapshot()?;
    let mut samples = Vec::new();
    for _ in 0..SNAPSHOTS {
        run.job.pass(between_snapshots)?;
        let commit = run.snapshot()?.seconds();
        let (cost, bytes) = run.own_cost_and_bytes().context("the events name no commit")?;
        samples.push([commit, cost, bytes, run.own_pause_ms().unwrap_or(0.0) / 1e3]);
    }
    let [commit, cost, bytes, pause] =
        [0, 1, 2, 3].map(|at| Spread::from_iter(samples.iter().map(|it| it[at])));

    eprintln!("losing nodes");
    let mut lose = |victim| {
        let lost = run.lose_node_of(run.rank_on(victim).unwrap_or(0))?.from;
        let recovery = run.event("restore_finished", lost)? - lost;
        eprintln!("  running again after {}", time(recovery));
        run.replace_lost_node()?;
        run.job.pass(between_snapshots)?;
        run.snapshot().map(|_| recovery)
    };
    // One stall of the disk can double a recovery. In a large job the coordinator's hardly counts.
    let mut median =
        |victim, count| anyhow::Ok((0..count).map(|_| lose(victim)).collect::<Result<Spread>>()?.median());
    let ordinary = median(Victim::Ordinary, LOSSES)?;
    let coordinator = median(Victim::Coordinator, if forecast.nodes < 16 { LOSSES } else { 1 })?;
    drop(run);

    eprintln!("comparing with Open MPI");
    let ratio = turns::compare_for(rig, load, warming, forecast.trial / 3.0);
    let nodes = f64::from(forecast.nodes);
    Ok(Estimate {
        nodes: forecast.nodes,
        between_failures: forecast.failure_every.unwrap_or(NODE_LIFE_SECONDS / nodes),
        state_bytes: bytes.most(),
        overhead: ratio.as_ref().map_or(OVERHEAD_ASSUMED, |ratio| ratio - 1.0),
        overhead_unmeasured: ratio
            .err()
            .map(|error| error.to_string().lines().next().unwrap_or_default().into()),
        pause: pause.most(),
        cost: cost.median(),
        commit: commit.median(),
        recovery: ordinary + (coordinator - ordinary) / nodes,
        ..Estimate::default()
    })
}

/// Stock MPI's time for as many lines as the job gets to print through the failures, over the job's own.
fn check(rig: &Rig, load: &Load, estimate: &Estimate, failures: u16) -> Result<f64> {
    let mut run = Run::start(rig, &["--interval", &format!("{:.0}ms", estimate.interval * 1e3)], load)?;
    run.event("snapshot_committed", 0.0)?;
    let first = run.job.lines().len();
    let storm = Storm { failures, between: estimate.between_failures.round() as u16, seed: 1 };
    let mut deaths = 0;
    strike(&mut run, &storm, estimate.interval, |run, _| {
        deaths += 1;
        let victim = if deaths % estimate.nodes == 0 { Victim::Coordinator } else { Victim::Ordinary };
        run.rank_on(victim).unwrap_or(0)
    })?;
    let last = run.job.lines().len();
    ensure!(last >= first + 5, "the program prints too few lines to time it by");
    run.job.lines_in_all(last + 1)?;
    let protected = run.job.lines()[last].time - run.job.lines()[first].time;
    drop(run);
    let (mut stock, began) = (stock::start(load)?, now());
    while stock.lines().len() <= last {
        ensure!(now() < began + 10.0 * protected, "the program prints other lines under Open MPI's mpirun");
        stock.pass(0.1)?;
    }
    Ok((stock.lines()[last].time - stock.lines()[first].time) / protected)
}

impl Estimate {
    fn conclude(&mut self, rig: &Rig, forecast: &Forecast) -> Result<()> {
        let Self { overhead, cost, commit, recovery, between_failures, state_bytes, .. } = *self;
        let terms = Terms { overhead, cost, commit, recovery, between_failures };
        // A snapshot does not begin while another is open.
        self.interval = terms.auto_interval(0.0).max(commit);
        self.goodput = terms.goodput(self.interval);
        let nodes = f64::from(self.nodes);
        self.goodput_with_spare = self.goodput * nodes / (nodes + 1.0);
        [self.memory_bytes, self.disk_bytes, self.disk_bytes_at_worst, self.archive_bytes] =
            [2.0, 4.0, 8.0, 5.0 * nodes].map(|times| times * state_bytes);

        let bytes = state_bytes.min(DISK_TRIAL_BYTES_MAX);
        self.restart_cost = match forecast.restart_cost {
            Some(cost) => cost,
            None => state_bytes / yardsticks::disk(rig.scratch(), bytes as u64)?.write,
        };
        self.restart_delay = forecast.restart_delay;
        let own = Terms {
            cost: self.restart_cost,
            recovery: self.restart_delay,
            between_failures,
            ..Terms::default()
        };
        self.restart_interval = forecast.restart_every.unwrap_or(own.best_interval());
        self.restart_goodput = own.goodput(self.restart_interval);
        self.pays = self.goodput_with_spare > self.restart_goodput;
        Ok(())
    }
}

impl fmt::Display for Estimate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { nodes, .. } = self;
        writeln!(
            f,
            "job        {nodes} nodes like this one, with a failure every {}",
            time(self.between_failures)
        )?;
        writeln!(f, "state      {} on each node", size(self.state_bytes))?;
        match &self.overhead_unmeasured {
            None => writeln!(f, "overhead   {} against Open MPI, between snapshots", percent(self.overhead))?,
            Some(why) => {
                writeln!(f, "overhead   NOT MEASURED, and taken as {}: {why}", percent(self.overhead))?
            }
        }
        let [pause, cost, commit, interval] = [self.pause, self.cost, self.commit, self.interval].map(time);
        writeln!(
            f,
            "snapshot   pauses for {pause}, costs {cost}, is stored after {commit}; one every {interval}"
        )?;
        writeln!(f, "recovery   {} from a node's death until the ranks run again", time(self.recovery))?;
        let [memory, disk, at_worst] =
            [self.memory_bytes, self.disk_bytes, self.disk_bytes_at_worst].map(size);
        writeln!(f, "each node  {memory} of memory, and {disk} to {at_worst} of its own disk")?;
        writeln!(
            f,
            "quota      {} for the archive, and what the job overwrites in two hours",
            size(self.archive_bytes)
        )?;
        let [goodput, with_spare] = [self.goodput, self.goodput_with_spare].map(percent);
        writeln!(f, "goodput    {goodput} with cutline, or {with_spare} if a spare node is counted")?;
        let [every, cost, delay] = [self.restart_interval, self.restart_cost, self.restart_delay].map(time);
        let own = percent(self.restart_goodput);
        writeln!(
            f,
            "           {own} with restart files every {every}, which take {cost}, and {delay} to start again"
        )?;
        if let Some(measured) = self.measured_goodput {
            writeln!(f, "           {} MEASURED with cutline, through failures", percent(measured))?;
        }
        let points = (self.goodput_with_spare - self.restart_goodput).abs() * 100.0;
        match (self.pays, self.goodput > self.restart_goodput) {
            (true, _) => writeln!(f, "verdict    cutline pays, by {points:.1} points"),
            (false, true) => writeln!(
                f,
                "verdict    cutline would not pay for a spare: restart files win by {points:.1} points"
            ),
            (false, false) => {
                writeln!(f, "verdict    cutline would not pay: restart files win by {points:.1} points")
            }
        }
    }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

fn size(bytes: f64) -> String {
    let (unit, name) =
        [(1e12, "TB"), (1e9, "GB")].into_iter().find(|it| bytes >= it.0).unwrap_or((1e6, "MB"));
    format!("{:.1} {name}", bytes / unit)
}

fn time(seconds: f64) -> String {
    let units = [(86400.0, "d"), (3600.0, "h"), (60.0, "min"), (1.0, "s")];
    let (unit, name) = units.into_iter().find(|it| seconds >= 2.0 * it.0).unwrap_or((1e-3, "ms"));
    format!("{:.*} {name}", usize::from(name != "ms"), seconds / unit)
}

fn parse_seconds(text: &str) -> Result<f64, &'static str> {
    // To humantime, M means months.
    let duration = humantime::parse_duration(text).ok().filter(|it| !it.is_zero() && !text.contains('M'));
    duration.map(|it| it.as_secs_f64()).ok_or("write a number and a unit, such as 30s, 10m, 6h or 3d")
}
