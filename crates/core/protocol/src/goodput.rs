//! The share of a job's time that goes into its result: `1 - loss`, with `loss = o + C/T + (T/2 + L + R)/M`.
//!
//! `--interval auto`, `cutline bench` and `cutline plan` all compute with this.

/// Leaves room for a commit to take a minute longer than the last did, within the promise of one every ten minutes.
const LONGEST_S: f64 = 540.0;
const SHORTEST_S: f64 = 5.0;
/// Less than this is lost in the noise of measuring it.
const COST_S_MIN: f64 = 0.1;

/// In seconds, but for `overhead`, which is a share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    /// o
    pub overhead: f64,
    /// C, the computing time that a snapshot takes away.
    pub cost: f64,
    /// L, from a snapshot's start until it can be used.
    pub commit: f64,
    /// R, from a failure until the job computes again.
    pub recovery: f64,
    /// M
    pub between_failures: f64,
}

impl Terms {
    /// The T that loses least: Young's rule.
    pub fn best_interval(self) -> f64 {
        (2.0 * self.cost * self.between_failures).sqrt()
    }

    /// What `--interval auto` makes of that, if it would like to wait for at least `sparing`.
    pub fn auto_interval(self, sparing: f64) -> f64 {
        let best = Self { cost: self.cost.max(COST_S_MIN), ..self }.best_interval();
        best.max(sparing).clamp(SHORTEST_S, LONGEST_S)
    }

    /// `1 - loss` is the first order of this product. Large losses overlap.
    pub fn goodput(self, interval: f64) -> f64 {
        let failures = (interval / 2.0 + self.commit + self.recovery) / self.between_failures;
        (1.0 - failures).max(0.0) * (1.0 - self.cost / interval).max(0.0) / (1.0 + self.overhead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reference_loads_target_terms_give_98_percent() {
        let terms =
            Terms { overhead: 0.005, cost: 1.2, commit: 50.0, recovery: 40.0, between_failures: 21600.0 };
        let interval = terms.best_interval();
        assert_eq!((interval.round(), (terms.goodput(interval) * 1000.0).round()), (228.0, 980.0));
    }
}
