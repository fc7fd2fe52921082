//! Compares the speed of two jobs to a fraction of a percent, on a machine whose own speed wanders by more.
//!
//! Both are started on the same cores, and take short turns: one runs while every process of the other is
//! stopped. Whatever the machine does for longer than a turn befalls both alike. Each job is timed by the lines
//! that it prints, on a clock that runs only in its own turns.

use super::job::Line;
use super::processes::bind;
use super::{Job, Load, Process, Rig, Run, Span, now, stock};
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
    // The first line came before the turns began.
    Ok(seconds(&first.lines[1..], &first_turns) / seconds(&second.lines[1..], &second_turns))
}

/// The protected run's time over stock MPI's, for a program that need not end, and whose lines may tell the time. It is
/// taken after a snapshot, which moves the ranks to huge pages for good.
pub(crate) fn compare_for(rig: &Rig, load: &Load, warming: f64, length: f64) -> Result<f64> {
    let mut stock = stock::start(load)?;
    stock.pass(warming + 1.0)?;
    let stock = Player::new(stock::ranks(&stock), stock)?;
    let mut run = Run::start(rig, &["--interval", "off"], load)?;
    run.event("rank_started", 0.0)?;
    run.job.pass(warming)?;
    run.snapshot()?;
    let mut players = [Player::new(run.ranks(), run.job)?, stock];
    // What was printed just before a stop may still be on its way.
    players.iter_mut().for_each(|it| _ = it.take_turn());
    let count = |players: &mut [Player; 2]| players.each_mut().map(|it| it.job.lines().len());
    let (first, end) = (count(&mut players).into_iter().max().unwrap_or(0), now() + length);
    while now() < end && players.iter_mut().all(Player::take_turn) {
        // Only the same lines can be compared, so one that is behind gets more turns.
        let [protected, stock] = count(&mut players);
        if protected.min(stock) < first {
            (0..3).for_each(|_| _ = players[usize::from(stock < protected)].take_turn());
        }
    }
    let last = count(&mut players).into_iter().min().unwrap_or(0);
    ensure!(last >= first + 5, "the program prints too few lines to time it by; give a longer --trial");
    let [protected, stock] = players.each_mut().map(|it| (&it.job.lines()[first..last], &it.turns));
    let words = |line: &Line| String::from_iter(line.text.chars().filter(|it| it.is_alphabetic()));
    let alike = protected.0.iter().zip(stock.0).filter(|(one, other)| words(one) == words(other)).count();
    ensure!(alike * 2 > last - first, "the program prints other lines under Open MPI's mpirun");
    let times = [protected, stock].map(|(lines, turns)| seconds(lines, turns));
    ensure!(times[0].min(times[1]) > length / 20.0, "the program's lines come all at once");
    Ok(times[0] / times[1])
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

/// From the early lines to the late ones, which evens out their delays.
fn seconds(lines: &[Line], turns: &[Span]) -> f64 {
    let times: Vec<_> = lines.iter().map(|line| own_clock(turns, line.time)).collect();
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
