//! Measures the compute that each snapshot takes from a block, by the progress of its ranks and not by what saving does.
//!
//! The loss in a span is its length, less the time in which the ranks get as far when nothing disturbs them. A program
//! does not say how far it has got, but there are two signs of it:
//!
//! - The messages that it has sent. They show every cause of loss, but only if they flow evenly.
//! - The time that it has run in user mode. Pauses, page faults and waiting for a core take from that. Slower memory
//!   does not, nor does spinning for a peer.
//!
//! A sign that shows much the same losses between snapshots says nothing. If both do, the block is not timed.
//!
//! The undisturbed pace comes from the second halves of the rests between snapshots. What is lost in a first half
//! belongs to the snapshot before, whose commit has been announced by then. So it is added to the next.

use cutline_protocol::SnapshotCost;
use std::collections::VecDeque;
use std::fs;
use std::time::{Duration, Instant};

/// A report is sent no more often than this anyway.
const READING_GAP_MIN: Duration = Duration::from_millis(200);
/// Readings thin out as a rest or a snapshot goes on, since each takes a core from some rank for a moment.
const READINGS_PER_AGE: u32 = 16;
/// The mean age of a report when the coordinator commits.
const REPORT_AGE: Duration = Duration::from_millis(100);
/// Fewer say nothing of how even a pace is.
const QUIET_SPANS_MIN: usize = 3;
/// Older spans are forgotten when there are more than so many, and so long together: a program changes its pace.
const QUIET_KEPT: (usize, f64) = (8, 30.0);
/// After a commit, losses are looked for as long as the snapshot took, and at least for this long.
const AFTERMATH_MIN: Duration = Duration::from_secs(5);
/// Below this the main threads leave the work to others, and say nothing about it.
const BUSY_SHARE_MIN: f64 = 0.2;
/// Messages are believed if the loss that they show is so many times their unevenness.
const LOSS_OVER_NOISE_MIN: f64 = 4.0;
/// A sign says nothing if the program alone can make it err by more than both these shares: of the loss, and of the time.
const ERROR_SHARES_MAX: (f64, f64) = (0.5, 0.125);

pub(super) struct Gauge {
    ranks: u32,
    /// Since the rest or the snapshot began. Never empty.
    readings: Vec<Reading>,
    /// While a snapshot is open: what of the last one's aftermath it has to report.
    carried: Option<Span>,
    /// Which of the readings was taken when the piece was saved.
    saved_at: Option<usize>,
    /// The last snapshot's last reported reading, and when the search for its aftermath ends.
    aftermath: Option<(Reading, Instant)>,
    quiet: VecDeque<Span>,
    /// How much of that has come from one rest: the last that has had enough spans.
    quiet_stretch_seconds: f64,
    /// The first snapshot may change the pace for good, by packing memory into huge pages.
    is_quiet_outdated: bool,
    has_saved: bool,
    /// By this agent, for its own pieces and its peers': until it last saved one, and since the one before.
    written_bytes: (u64, u64),
}

/// Sums over the ranks of a block.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    at: Instant,
    messages: f64,
    /// Of the main threads.
    user_seconds: f64,
}

#[derive(Clone, Copy, Default)]
struct Span {
    seconds: f64,
    messages: f64,
    user_seconds: f64,
}

impl Gauge {
    pub(super) fn start(ranks: u32, now: Reading) -> Self {
        Self {
            ranks,
            readings: vec![now],
            carried: None,
            saved_at: None,
            aftermath: None,
            quiet: VecDeque::new(),
            quiet_stretch_seconds: f64::MAX,
            is_quiet_outdated: false,
            has_saved: false,
            written_bytes: (written_bytes().unwrap_or(0), 0),
        }
    }

    /// How often to ask [`Self::is_reading_due`].
    pub(super) const TICK: Duration = READING_GAP_MIN;

    pub(super) fn is_reading_due(&self, now: Instant) -> bool {
        now - self.last().at >= (now - self.readings[0].at) / READINGS_PER_AGE
    }

    /// Returns the cost so far of a snapshot whose piece is saved: the machine works on copies until the commit.
    pub(super) fn handle_reading(&mut self, now: Reading) -> Option<SnapshotCost> {
        self.readings.push(now);
        self.saved_at.map(|_| self.cost())
    }

    pub(super) fn handle_prepare(&mut self, now: Reading) {
        self.readings.push(now);
        let rest = std::mem::replace(&mut self.readings, vec![now]);
        let middle = rest[0].at + (now.at - rest[0].at) / 2;
        let (settling, settled) = rest.split_at(rest.partition_point(|reading| reading.at < middle));
        let quiet = Vec::from_iter(settled.array_windows().map(|[from, to]| to.since(*from)));
        if quiet.len() >= QUIET_SPANS_MIN {
            self.quiet_stretch_seconds = Span::sum(&quiet).seconds;
            std::mem::take(&mut self.is_quiet_outdated).then(|| self.quiet.clear());
        }
        self.quiet.extend(quiet);
        while self.quiet.len() > QUIET_KEPT.0 && Span::sum(self.quiet.range(1..)).seconds > QUIET_KEPT.1 {
            self.quiet.pop_front();
        }
        let aftermath = self.aftermath.take().and_then(|(from, until)| {
            let to =
                settling.iter().chain(settled.first()).take_while(|reading| reading.at <= until).last()?;
            Some(to.since(from))
        });
        (self.carried, self.saved_at) = (Some(aftermath.unwrap_or_default()), None);
    }

    pub(super) fn handle_saved(&mut self, now: Reading) -> SnapshotCost {
        self.saved_at = Some(self.readings.len());
        self.readings.push(now);
        let written = written_bytes().unwrap_or(0);
        self.written_bytes = (written, written.saturating_sub(self.written_bytes.0));
        self.cost()
    }

    pub(super) fn handle_close(&mut self, now: Reading) {
        let readings = std::mem::replace(&mut self.readings, vec![now]);
        self.carried = None;
        self.aftermath = self.saved_at.take().map(|saved_at| {
            let reported = readings[saved_at..].iter().rfind(|reading| reading.at + REPORT_AGE <= now.at);
            (*reported.unwrap_or(&readings[saved_at]), now.at + (now.at - readings[0].at).max(AFTERMATH_MIN))
        });
        self.is_quiet_outdated |= self.aftermath.is_some() && !std::mem::replace(&mut self.has_saved, true);
    }

    fn last(&self) -> Reading {
        self.readings[self.readings.len() - 1]
    }

    fn cost(&self) -> SnapshotCost {
        let lost_seconds = self.carried.and_then(|carried| {
            self.lost_seconds(Span::sum([&carried, &self.last().since(self.readings[0])]))
        });
        SnapshotCost {
            lost_ms: lost_seconds.map_or(0, |seconds| (seconds * 1e3 * f64::from(self.ranks)).round() as i64),
            ranks_timed: lost_seconds.map_or(0, |_| self.ranks),
            written_bytes_max: self.written_bytes.1,
        }
    }

    fn lost_seconds(&self, disturbed: Span) -> Option<f64> {
        let quiet = Span::sum(&self.quiet);
        // The loss by one sign of progress, and what that sign shows in a quiet span, as a root mean square.
        let judge = |progress: fn(&Span) -> f64| {
            let loss = |span: &Span| span.seconds - progress(span) * quiet.seconds / progress(&quiet);
            let squares: f64 = self.quiet.iter().map(|span| loss(span).powi(2)).sum();
            let error = self.own_error(disturbed.seconds, loss);
            let error_max =
                (ERROR_SHARES_MAX.0 * loss(&disturbed)).max(ERROR_SHARES_MAX.1 * disturbed.seconds);
            (self.quiet.len() >= QUIET_SPANS_MIN && progress(&quiet) > 0.0 && error <= error_max)
                .then(|| (loss(&disturbed), (squares / self.quiet.len() as f64).sqrt()))
        };
        let is_busy = quiet.user_seconds >= BUSY_SHARE_MIN * quiet.seconds * f64::from(self.ranks);
        match (judge(|span| span.messages), judge(|span| span.user_seconds).filter(|_| is_busy)) {
            (Some((loss, noise)), Some((_, other_noise)))
                if noise <= other_noise.max(loss / LOSS_OVER_NOISE_MIN) =>
            {
                Some(loss)
            }
            (by_messages, by_time) => by_time.or(by_messages).map(|(loss, _)| loss),
        }
    }

    /// What the program alone can make `loss` show in so many `seconds`.
    fn own_error(&self, seconds: f64, loss: impl Fn(&Span) -> f64) -> f64 {
        let worse = |worst: f64, span: Span| worst.max(loss(&span).abs());
        let runs_from = |first: usize| {
            self.quiet.range(first..).scan(Span::default(), move |run, span| {
                (run.seconds < seconds).then(|| Span::sum([run, span])).inspect(|longer| *run = *longer)
            })
        };
        let in_a_run = (0..self.quiet.len()).flat_map(runs_from).fold(0.0, worse);
        // Each rest may have caught one burst too many, which makes the pace itself wrong.
        let in_the_pace = self.quiet.iter().copied().fold(0.0, worse) / self.quiet_stretch_seconds;
        // A cost is taken from two stretches: the snapshot, and the last one's aftermath.
        2.0 * (in_a_run * (seconds / Span::sum(&self.quiet).seconds).max(1.0)).max(in_the_pace * seconds)
    }
}

impl Reading {
    pub(super) fn take(pids: impl Iterator<Item = u32>, messages: u64) -> Self {
        Self {
            at: Instant::now(),
            messages: messages as f64,
            user_seconds: pids.filter_map(user_seconds).sum(),
        }
    }

    /// A sum falls when a rank has gone.
    fn since(self, earlier: Self) -> Span {
        Span {
            seconds: (self.at - earlier.at).as_secs_f64(),
            messages: (self.messages - earlier.messages).max(0.0),
            user_seconds: (self.user_seconds - earlier.user_seconds).max(0.0),
        }
    }
}

impl Span {
    fn sum<'a>(spans: impl IntoIterator<Item = &'a Self>) -> Self {
        spans.into_iter().fold(Self::default(), |sum, span| Self {
            seconds: sum.seconds + span.seconds,
            messages: sum.messages + span.messages,
            user_seconds: sum.user_seconds + span.user_seconds,
        })
    }
}

/// Of the process's main thread.
fn user_seconds(pid: u32) -> Option<f64> {
    let ticks = crate::proc_stat::of(format_args!("{pid}/task/{pid}"))?.utime as f64;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

fn written_bytes() -> Option<u64> {
    let counts = fs::read_to_string("/proc/self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One rank, which sends `burst` messages whenever it has done as many milliseconds of work.
    struct Run {
        gauge: Gauge,
        now: Reading,
        work_ms: f64,
        burst: f64,
        /// The last but one has reached the coordinator.
        reports: [Option<SnapshotCost>; 2],
    }

    impl Run {
        fn new(burst: f64) -> Self {
            let now = Reading { at: Instant::now(), messages: 0.0, user_seconds: 0.0 };
            Self { gauge: Gauge::start(1, now), now, work_ms: 0.0, burst, reports: [None; 2] }
        }

        /// It works at `pace`, and is in user mode for `share` of the time.
        fn pass(&mut self, seconds: u32, pace: f64, share: f64) {
            for _ in 0..seconds * 5 {
                self.work_ms += 200.0 * pace;
                self.now.at += Gauge::TICK;
                self.now.messages = self.work_ms - self.work_ms % self.burst;
                self.now.user_seconds += 0.2 * share;
                if self.gauge.is_reading_due(self.now.at) {
                    self.reports = [self.reports[1], self.gauge.handle_reading(self.now)];
                }
            }
        }

        /// Loses 1 s until the piece is saved and 1 s until the commit. Returns the cost that is reported, to the nearest half second.
        fn snapshot(&mut self, share: f64) -> Option<f64> {
            self.gauge.handle_prepare(self.now);
            self.pass(2, 0.5, share);
            self.gauge.handle_saved(self.now);
            self.pass(2, 0.5, share);
            self.gauge.handle_close(self.now);
            self.reports[0]?.lost_seconds().map(|seconds| (seconds * 2.0).round() / 2.0)
        }
    }

    #[test]
    fn even_messages_show_a_loss_that_user_time_hides_and_bursts_are_not_believed() {
        for (burst, share) in [(1.0, 1.0), (3000.0, 0.5), (f64::MAX, 0.5)] {
            let mut run = Run::new(burst);
            run.pass(10, 1.0, 1.0);
            assert_eq!(run.snapshot(share), Some(2.0), "bursts of {burst}");
        }
    }

    /// B3280. The snapshots cost nothing. The rank sleeps until a peer has done a step, or works in a part of each step.
    #[test]
    fn the_programs_own_waits_are_no_cost() {
        let programs = [2, 4, 7, 11].into_iter().flat_map(|step| [0, step / 2].map(|work| (step, work)));
        let schedules = [(5, 0), (5, 3), (30, 1), (9, 20), (300, 5), (500, 1)];
        for ((step, work), (rest, length)) in programs.flat_map(|it| schedules.map(|other| (it, other))) {
            let (mut run, mut age) = (Run::new(f64::from(step) * 1000.0), 0);
            let mut pass = |run: &mut Run, seconds: u32| {
                for _ in 0..seconds {
                    run.pass(1, 1.0, f64::from(u8::from(age % step < work)));
                    age += 1;
                }
            };
            for number in 0..12 {
                pass(&mut run, rest);
                run.gauge.handle_prepare(run.now);
                pass(&mut run, length);
                let cost = run.gauge.handle_saved(run.now).lost_seconds().unwrap_or(0.0);
                run.gauge.handle_close(run.now);
                // Until the rests have shown a whole step, its parts cannot be told from an even pace.
                let is_known = number * rest / 2 >= step * 2;
                // Steps of two seconds can hide in the long spans of a long rest.
                let allowed = (f64::from(length + length.max(5)) / 8.0).max(2.0);
                assert!(
                    !is_known || cost <= allowed,
                    "{cost} s in {number} of {:?}",
                    (step, work, rest, length)
                );
            }
        }
    }

    #[test]
    fn a_loss_after_the_commit_is_part_of_the_cost_and_not_of_the_pace() {
        let mut run = Run::new(1.0);
        let costs = [(); 3].map(|()| {
            run.pass(2, 0.5, 0.5);
            run.pass(3, 1.0, 1.0);
            run.snapshot(0.5)
        });
        assert_eq!(costs, [2.0, 3.0, 3.0].map(Some));
    }

    #[test]
    fn a_snapshot_with_no_rest_before_it_is_held_against_an_earlier_one_or_not_timed() {
        let mut run = Run::new(1.0);
        assert_eq!(run.snapshot(0.5), None);
        run.pass(4, 1.0, 1.0);
        assert_eq!([run.snapshot(0.5), run.snapshot(0.5)], [Some(2.0); 2]);
    }
}
