//! The speed that a rank gets: that of a fixed calculation, times the share of a core that the kernel gives the rank
//! when it wants one. Neither depends on how much work the program gives it.

use super::{identify, numbers, read};
use crate::proc_files::ProcFiles;
use cutline_protocol::{Load, Rate};
use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::time::Instant;

/// Some tens of microseconds, so that the quickest of a few tries is seldom interrupted.
const STEPS: u64 = 10_000;
const TRIES: usize = 3;
/// Of the rounds that a reading covers.
const ROUNDS: usize = 2;

#[derive(Default)]
pub(super) struct Meter {
    /// Oldest first.
    samples: VecDeque<Sample>,
    files: ProcFiles,
}

struct Sample {
    at: Instant,
    steps_per_second: f64,
    /// By process id, this agent's too.
    usage: BTreeMap<u32, Usage>,
}

/// In seconds.
#[derive(Clone, Copy)]
struct Usage {
    /// How long the main thread has run, and has waited for a core.
    ran: f64,
    delayed: f64,
    all_threads_ran: f64,
}

impl Meter {
    pub(super) fn read(&mut self, loads: &BTreeMap<u32, Load>) -> (Option<Rate>, Option<Load>) {
        let pids = loads.keys().copied().chain([std::process::id()]);
        let usage = pids.filter_map(|pid| Some((pid, Usage::of(pid, &mut self.files)?))).collect();
        self.files.end_round();
        self.samples.drain(..self.samples.len().saturating_sub(ROUNDS));
        self.samples.push_back(Sample { at: Instant::now(), steps_per_second: calculate(), usage });
        let busiest = loads.iter().max_by_key(|(_, load)| load.busy_percent);
        let cores = rustix::thread::sched_getaffinity(None).ok();
        let (first, last) = (&self.samples[0], &self.samples[self.samples.len() - 1]);
        let share =
            busiest.and_then(|(&pid, _)| share_of(pid, first, last, cores.map_or(1, |it| it.count())));
        let speed = self.samples.iter().map(|it| it.steps_per_second).fold(0.0, f64::max);
        let rate = Rate {
            device: identify((cores, throttled_group(busiest.map_or(std::process::id(), |(pid, _)| *pid)))),
            per_second: (speed * share.unwrap_or(1.0)) as u64,
            is_saturated: share.is_some(),
        };
        (Some(rate), busiest.map(|(_, load)| *load))
    }
}

/// `None` if the rank has slept most of the time.
fn share_of(pid: u32, first: &Sample, last: &Sample, cores: u32) -> Option<f64> {
    let seconds = (last.at - first.at).as_secs_f64();
    let (then, now) = (first.usage.get(&pid)?, last.usage.get(&pid)?);
    let (ran, delayed) = (now.ran - then.ran, now.delayed - then.delayed);
    let used = last
        .usage
        .iter()
        .filter_map(|(pid, now)| Some(now.all_threads_ran - first.usage.get(pid)?.all_threads_ran));
    // Threads of the job's that take cores from each other would do so on any machine.
    let of_machine = used.sum::<f64>() / seconds / f64::from(cores);
    (ran + delayed > seconds / 2.0).then(|| (ran / (ran + delayed)).max(of_machine).min(1.0))
}

impl Usage {
    fn of(pid: u32, files: &mut ProcFiles) -> Option<Self> {
        let times = numbers(&files.read(format!("/proc/{pid}/schedstat")));
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: each call fills in its last argument.
        let has_clock = unsafe {
            libc::clock_getcpuclockid(pid as i32, &mut clock) == 0
                && libc::clock_gettime(clock, &mut time) == 0
        };
        Some(Self {
            ran: *times.first()? as f64 / 1e9,
            delayed: *times.get(1)? as f64 / 1e9,
            all_threads_ran: has_clock.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)?,
        })
    }
}

/// Each step needs the one before, so another thread on the same core hardly slows it.
fn calculate() -> f64 {
    let once = |_| {
        let began = Instant::now();
        black_box((0..STEPS).fold(black_box(1u64), |x, _| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        STEPS as f64 / began.elapsed().as_secs_f64().max(1e-9)
    };
    (0..TRIES).map(once).fold(0.0, f64::max)
}

/// The control group that rations this process's time, if one does. To the process, that is a processor of its own.
fn throttled_group(pid: u32) -> Option<String> {
    read(&format!("/proc/{pid}/cgroup")).lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let is_ours = controllers.is_empty() || controllers.split(',').any(|it| it == "cpu");
        let statistics = is_ours.then(|| read(&format!("/sys/fs/cgroup/{controllers}{path}/cpu.stat")))?;
        let throttled = statistics.lines().find_map(|line| line.strip_prefix("nr_throttled "))?;
        (throttled != "0").then(|| path.to_owned())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_rank_is_starved_only_by_what_is_not_the_job() {
        let origin = Instant::now();
        let share = |ran, delayed, all_threads_ran| {
            let sample = |second, usage| Sample {
                at: origin + Duration::from_secs(second),
                steps_per_second: 0.0,
                usage: [(1, usage)].into(),
            };
            let first = sample(0, Usage { ran: 0.0, delayed: 0.0, all_threads_ran: 0.0 });
            share_of(1, &first, &sample(10, Usage { ran, delayed, all_threads_ran }), 4)
        };
        assert_eq!(share(2.0, 8.0, 2.0), Some(0.2));
        assert_eq!(share(2.0, 8.0, 40.0), Some(1.0), "its own threads fill the machine");
        assert_eq!(share(0.2, 0.8, 0.2), None, "it sleeps");
    }
}
