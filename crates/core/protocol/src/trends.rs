//! A job's whole life in a bounded number of equal periods, for people to read.

use serde::{Deserialize, Serialize};

/// When the job outgrows this many, each two become one.
const PERIODS_MAX: u64 = 128;
const FIRST_PERIOD_MS: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trends {
    doublings: u8,
    /// The first begins with the job.
    periods: Vec<Period>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Period {
    pub commits: u64,
    pub aborts: u64,
    pub duration_ms_max: u64,
    pub pause_us_max: u64,
    pub state_bytes_max: u64,
    /// Of all its commits, for the average rank. Noise can make it negative.
    pub cost_ms: i64,
    pub redone_ms: u64,
    pub down_ms: u64,
    /// Part of `down_ms`.
    pub between_runs_ms: u64,
}

impl Period {
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            commits: self.commits.saturating_add(other.commits),
            aborts: self.aborts.saturating_add(other.aborts),
            duration_ms_max: self.duration_ms_max.max(other.duration_ms_max),
            pause_us_max: self.pause_us_max.max(other.pause_us_max),
            state_bytes_max: self.state_bytes_max.max(other.state_bytes_max),
            cost_ms: self.cost_ms.saturating_add(other.cost_ms),
            redone_ms: self.redone_ms.saturating_add(other.redone_ms),
            down_ms: self.down_ms.saturating_add(other.down_ms),
            between_runs_ms: self.between_runs_ms.saturating_add(other.between_runs_ms),
        }
    }

    pub fn sum(periods: &[Self]) -> Self {
        periods.iter().copied().fold(Self::default(), Self::plus)
    }
}

impl Trends {
    pub fn period_ms(&self) -> u64 {
        FIRST_PERIOD_MS.saturating_mul(2u64.saturating_pow(self.doublings.into()))
    }

    pub fn periods(&self) -> &[Period] {
        &self.periods
    }

    /// Times are from the job's beginning.
    pub fn add(&mut self, at_ms: u64, news: Period) {
        let index = self.reach(at_ms);
        self.periods[index] = self.periods[index].plus(news);
    }

    /// Gives each period what `share` makes of its part of the span.
    pub fn add_span(&mut self, span_ms: std::ops::Range<u64>, share: impl Fn(u64) -> Period) {
        let last = self.reach(span_ms.end);
        let period_ms = self.period_ms();
        for (index, period) in (0u64..).zip(&mut self.periods[..=last]) {
            let (start, end) = (index * period_ms, (index + 1).saturating_mul(period_ms));
            *period = period.plus(share(end.min(span_ms.end).saturating_sub(start.max(span_ms.start))));
        }
    }

    /// Returns the index of the period with this time.
    pub fn reach(&mut self, at_ms: u64) -> usize {
        while at_ms / self.period_ms() >= PERIODS_MAX {
            self.periods = self.periods.chunks(2).map(Period::sum).collect();
            self.doublings += 1;
        }
        let index = (at_ms / self.period_ms()) as usize;
        self.periods.resize(self.periods.len().max(index + 1), Period::default());
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_weeks_fit_and_nothing_is_lost_or_moved() {
        const DAY_MS: u64 = 86_400_000;
        let mut trends = Trends::default();
        trends.add_span(DAY_MS..2 * DAY_MS, |down_ms| Period { down_ms, ..Period::default() });
        for at_ms in (2 * DAY_MS..21 * DAY_MS).step_by(240_000) {
            trends.add(at_ms, Period { commits: 1, pause_us_max: at_ms, ..Period::default() });
        }
        let (all, periods) = (Period::sum(trends.periods()), trends.periods());
        assert_eq!((all.commits, all.down_ms, all.pause_us_max), (19 * 360, DAY_MS, 21 * DAY_MS - 240_000));
        assert!((64..=128).contains(&periods.len()));
        assert_eq!(periods[(DAY_MS * 3 / 2 / trends.period_ms()) as usize].down_ms, trends.period_ms());
    }
}
