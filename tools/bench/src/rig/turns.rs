//! Compares the speed of two jobs to a fraction of a percent, on a machine whose own speed wanders by more.
//!
//! Both are started on the same cores, and take short turns: one runs while every process of the other is
//! stopped. Whatever the machine does for longer than a turn befalls both alike. Each job is timed by the lines
//! that it prints, on a clock that runs only in its own turns.

use super::processes::bind;
use super::{Finished, Job, Load, Process, Rig, Run, Span, now, stock};
use crate::spread::Spread;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::thread::sleep;
use std::time::Duration;

/// Shorter turns follow the machine more closely, but each change of turns costs a little.
const TURN: Duration = Duration::from_millis(50);

pub(crate) struct Player {
    job: Job,
    /// The ranks first, since they are what is timed.
    processes: Vec<Process>,
    turns: Vec<Span>,
}

/// The first one's time over the second's. Both must give the same answer.
pub(crate) fn compare(mut players: [Player; 2]) -> Result<f64> {
    while players.iter_mut().map(Player::take_turn).fold(false, |any, is_playing| any | is_playing) {}
    let [first, second] = players.map(|player| anyhow::Ok((player.job.finish()?, player.turns)));
    let ((first, first_turns), (second, second_turns)) = (first?, second?);
    first.check_against(&second)?;
    ensure!(first.lines.len() >= 3, "the program must print at least three lines while it runs");
    Ok(seconds(&first, &first_turns) / seconds(&second, &second_turns))
}

impl Player {
    pub(crate) fn stock(load: &Load) -> Result<Self> {
        let mut job = stock::start(load)?;
        job.steps(1)?;
        Self::new(stock::ranks(&job), job)
    }

    pub(crate) fn protected(rig: &Rig, load: &Load) -> Result<Self> {
        let mut run = Run::start(rig, &["--interval", "off"], load)?;
        run.job.steps(1)?;
        Self::new(run.ranks(), run.job)
    }

    fn new(ranks: Vec<Process>, job: Job) -> Result<Self> {
        let others = job.launcher().family().into_iter().filter(|process| !ranks.contains(process));
        let player = Self { processes: ranks.iter().copied().chain(others).collect(), job, turns: vec![] };
        player.stop();
        // Otherwise two ranks could wake on one core.
        for (&rank, &core) in ranks.iter().zip(player.job.load.cores.iter().cycle()) {
            _ = bind(Some(rank), &[core]);
        }
        Ok(player)
    }

    /// False once the job has ended.
    fn take_turn(&mut self) -> bool {
        if self.job.has_ended() {
            return false;
        }
        self.processes.iter().rev().for_each(|process| process.signal(Signal::CONT));
        let from = now();
        sleep(TURN);
        self.turns.push(Span { from, to: now() });
        self.stop();
        true
    }

    fn stop(&self) {
        self.processes.iter().for_each(|process| process.signal(Signal::STOP));
    }
}

/// From the early lines to the late ones, which evens out their delays. The first came before the turns began.
fn seconds(run: &Finished, turns: &[Span]) -> f64 {
    let times: Vec<_> = run.lines[1..].iter().map(|line| own_clock(turns, line.time)).collect();
    let few = times.len().div_ceil(10);
    let mean = |times: &[f64]| times.iter().copied().collect::<Spread>().mean();
    mean(&times[times.len() - few..]) - mean(&times[..few])
}

fn own_clock(turns: &[Span], time: f64) -> f64 {
    turns.iter().map(|turn| (time.min(turn.to) - turn.from).max(0.0)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jobs_clock_stands_still_in_the_others_turns() {
        let turns = [Span { from: 10.0, to: 11.0 }, Span { from: 12.0, to: 13.0 }];
        assert_eq!(
            [9.0, 10.5, 11.5, 12.5, 14.0].map(|time| own_clock(&turns, time)),
            [0.0, 0.5, 1.0, 1.5, 2.0]
        );
    }
}
