//! How fast a node may send copies while its ranks need the same link.
//!
//! A copy that fills a link makes it drop packets, and a rank waits 200 ms or more for each one of its own. So once the copies
//! lose packets for some time, they are held to a small share of the best rate that they have had. Round trips are no use as a
//! sign, since a receiver that reads in doses delays its acknowledgements. `journal/copies-delay-messages.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

/// Rates and losses are judged over so many looks in a row.
const LOOKS: usize = 3;
/// A link is full if each of those looks has lost this share of its packets, and all together so many.
const LOST_SHARE_MIN: f64 = 0.01;
const LOST_PACKETS_MIN: u64 = 16;
/// At a third of the best rate, a moment's hitch on the way still dropped packets.
const HELD_SHARE: f64 = 1.0 / 6.0;
const BYTES_PER_SECOND_MIN: f64 = 25e6;
/// So much copying without a loss takes the limit back to the best rate, and then it goes. The link may have been full by chance.
const RECOVERY: Duration = Duration::from_secs(600);

/// What all connections together have done since the look before.
#[derive(Clone, Copy, Default)]
pub(super) struct Look {
    pub(super) span: Duration,
    pub(super) arrived_bytes: u64,
    pub(super) packets: u64,
    pub(super) lost_packets: u64,
}

/// It lasts from one snapshot to the next, so that only the first has to fill the link.
#[derive(Default)]
pub(super) struct Rate {
    recent: VecDeque<Look>,
    best_bytes_per_second: f64,
    /// How long copies have been sent since the link was last full.
    held_for: Option<Duration>,
}

impl Rate {
    pub(super) fn handle_look(&mut self, look: Look) {
        if self.recent.len() == LOOKS {
            self.recent.pop_front();
        }
        self.recent.push_back(look);
        let sum = |of: fn(&Look) -> u64| self.recent.iter().map(of).sum::<u64>();
        let span = self.recent.iter().map(|it| it.span).sum::<Duration>();
        if self.recent.len() < LOOKS || span.is_zero() {
            return;
        }
        let bytes_per_second = sum(|it| it.arrived_bytes) as f64 / span.as_secs_f64();
        self.best_bytes_per_second = self.best_bytes_per_second.max(bytes_per_second);
        let is_lossy = |it: &Look| it.lost_packets as f64 > it.packets as f64 * LOST_SHARE_MIN;
        if self.recent.iter().all(is_lossy) && sum(|it| it.lost_packets) >= LOST_PACKETS_MIN {
            // A link that has been cut or is very slow says nothing about what it can carry.
            self.held_for = (self.best_bytes_per_second > BYTES_PER_SECOND_MIN).then_some(Duration::ZERO);
        } else {
            self.held_for = self.held_for.map(|time| time + look.span).filter(|&time| time < RECOVERY);
        }
    }

    /// In bytes a second, for all connections together.
    pub(super) fn limit(&self) -> Option<f64> {
        let left = 1.0 - self.held_for?.div_duration_f64(RECOVERY);
        Some(BYTES_PER_SECOND_MIN.max(self.best_bytes_per_second * HELD_SHARE.powf(left)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Duration = Duration::from_millis(100);

    /// Each pair is a look's megabytes a second, and how many of its 1,000 packets were lost. Returns the limit in MB/s.
    fn limit_after(looks: impl IntoIterator<Item = (u64, u64)>) -> Option<u64> {
        let mut rate = Rate::default();
        for (megabytes, lost_packets) in looks {
            rate.handle_look(Look {
                span: SPAN,
                arrived_bytes: megabytes * 100_000,
                packets: 1000,
                lost_packets,
            });
        }
        rate.limit().map(|limit| (limit / 1e6).round() as u64)
    }

    #[test]
    fn only_lasting_losses_limit_a_copy_and_never_below_a_share_of_its_best() {
        let cases: [(&[(u64, u64)], _); 8] = [
            (&[(3000, 0); 50], None),
            (&[(3000, 10); 50], None),
            (&[(300, 500), (300, 500), (300, 0), (300, 500), (300, 500)], None),
            (&[(0, 1000); 50], None),
            (&[(5, 40); 50], None),
            (&[(300, 40); 3], Some(50)),
            (&[(60, 40); 3], Some(25)),
            (&[(600, 0), (600, 0), (600, 0), (9, 40), (0, 900), (0, 900), (0, 900)], Some(100)),
        ];
        for (looks, limit) in cases {
            assert_eq!(limit_after(looks.iter().copied()), limit, "{looks:?}");
        }
    }

    #[test]
    fn a_few_packets_that_are_sent_again_are_no_sign() {
        let mut rate = Rate::default();
        (0..50).for_each(|_| {
            rate.handle_look(Look { span: SPAN, arrived_bytes: 9 << 20, packets: 150, lost_packets: 5 })
        });
        assert_eq!(rate.limit(), None);
    }

    #[test]
    fn the_limit_rises_and_goes_unless_the_link_is_full_again() {
        let after = |seconds: usize, then: &[(u64, u64)]| {
            let quiet = std::iter::repeat_n((50, 0), seconds * 10);
            limit_after([(300, 40); 3].into_iter().chain(quiet).chain(then.iter().copied()))
        };
        assert_eq!(
            [0, 60, 300, 599, 600].map(|it| after(it, &[])),
            [Some(50), Some(60), Some(122), Some(299), None]
        );
        assert_eq!([300, 600].map(|it| after(it, &[(120, 40); 3])), [Some(50); 2]);
    }
}
