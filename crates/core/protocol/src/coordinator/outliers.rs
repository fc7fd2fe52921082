//! Finds the nodes that are far slower than their peers just now, from their [`Rates`] alone.
//!
//! In a coupled job everybody goes at the pace of the slowest, so pace shows no culprit. Each rate is therefore that of
//! the node's own hardware while it had work to do, which waiting for another node does not lower.

use crate::{AgentInstance, Load, Rank, Rate, Rates, SlowCause};
use std::collections::BTreeMap;

/// Healthy disks and links of one cluster differ severalfold, by their age and by what else they carry.
pub(super) const THROUGHPUT_FACTOR: f64 = 8.0;
/// A second program on each core halves the speed, and that is to count. Clocks that vary with heat differ by far less.
const PROCESSOR_FACTOR: f64 = 1.75;
const IMBALANCE_FACTOR: u32 = 2;

/// With the evidence, in words.
pub(super) type Outliers = BTreeMap<(AgentInstance, SlowCause), String>;

pub(super) fn rate_of(rates: &Rates, cause: SlowCause) -> Option<Rate> {
    match cause {
        SlowCause::Processor => rates.processor,
        SlowCause::Disk => rates.disk,
        SlowCause::Link => rates.link,
        SlowCause::Imbalance => None,
    }
}

fn is_far_slower(cause: SlowCause, slow: Rate, other: Rate) -> bool {
    let factor = if cause == SlowCause::Processor { PROCESSOR_FACTOR } else { THROUGHPUT_FACTOR };
    slow.is_saturated
        && slow.device != other.device
        && (slow.per_second as f64) * factor < other.per_second as f64
}

pub(super) fn find(nodes: &[(AgentInstance, Rates)], ranks_by_program: &[u32]) -> Outliers {
    let mut found = Outliers::new();
    let mut shares = Vec::from_iter(nodes.iter().filter_map(|(_, rates)| Some(rates.load?.busy_percent)));
    shares.sort_unstable();
    for cause in [SlowCause::Processor, SlowCause::Disk, SlowCause::Link] {
        // An idle processor may have lowered its clock.
        let nodes =
            || nodes.iter().filter(|(_, rates)| cause != SlowCause::Processor || rates.load.is_some());
        let Some(usual) = median(nodes().filter_map(|(_, rates)| rate_of(rates, cause))) else { continue };
        for (life, rates) in nodes() {
            let Some(own) = rate_of(rates, cause).filter(|own| is_far_slower(cause, *own, usual)) else {
                continue;
            };
            let has_time_to_spare =
                || rates.load.is_some_and(|it| it.busy_percent + 10 < shares[(shares.len() - 1) / 2]);
            let (own, usual) = (own.per_second as f64, usual.per_second as f64);
            let throughput = |what| {
                format!("its {what} moves {:.1} MB/s, and theirs {:.0} MB/s or more", own / 1e6, usual / 1e6)
            };
            let reason = match cause {
                SlowCause::Disk => throughput("disk"),
                SlowCause::Link => throughput("link"),
                _ if has_time_to_spare() => continue,
                _ => format!(
                    "its processor gives the ranks {:.0}% of the speed that theirs do",
                    own / usual * 100.0
                ),
            };
            found.insert((*life, cause), reason);
        }
    }
    // A component of a coupled model that takes longer is no straggler. So a rank is held against those of its own
    // program, and against their upper quartile, since one program may have several components.
    let ends = Vec::from_iter(ranks_by_program.iter().scan(0, |sum: &mut u32, ranks| {
        *sum += ranks;
        Some(*sum)
    }));
    let program_of = |rank: Rank| ends.partition_point(|end| *end <= rank.0);
    let mut shares = BTreeMap::<_, Vec<_>>::new();
    for load in nodes.iter().filter_map(|(_, rates)| rates.load) {
        shares.entry(program_of(load.rank)).or_default().push(load.busy_percent);
    }
    shares.values_mut().for_each(|it| it.sort_unstable());
    for (life, rates) in nodes {
        if let Some(Load { rank, busy_percent }) = rates.load
            && let peers = &shares[&program_of(rank)]
            && let usual = peers[(peers.len() - 1) * 3 / 4]
            && rates.processor.is_some_and(|it| it.is_saturated)
            && busy_percent >= 50
            && u32::from(busy_percent) >= u32::from(usual) * IMBALANCE_FACTOR
        {
            let reason = format!(
                "they wait for its rank {rank}, which is at work {busy_percent}% of the time, against their {usual}%"
            );
            found.insert((*life, SlowCause::Imbalance), reason);
        }
    }
    found
}

/// Each device counts once, at its best. Of two, it is the faster.
fn median(rates: impl Iterator<Item = Rate>) -> Option<Rate> {
    let mut rates = Vec::from_iter(rates);
    rates.sort_unstable_by_key(|rate| (rate.device, std::cmp::Reverse(rate.per_second)));
    rates.dedup_by_key(|rate| rate.device);
    rates.sort_unstable_by_key(|rate| rate.per_second);
    rates.get(rates.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use SlowCause::*;

    fn causes(nodes: impl IntoIterator<Item = Rates>) -> Vec<(u32, SlowCause)> {
        let nodes = Vec::from_iter((0..).map(|pid| AgentInstance { pid, nonce: 0 }).zip(nodes));
        find(&nodes, &[]).into_keys().map(|(life, cause)| (life.pid, cause)).collect()
    }

    #[test]
    fn a_disk_is_slow_only_at_its_limit_and_beside_another_that_is_far_faster() {
        let disks = |disks: &[(u64, u64, bool)]| {
            causes(disks.iter().map(|&(device, per_second, is_saturated)| Rates {
                disk: Some(Rate { device, per_second, is_saturated }),
                ..Rates::default()
            }))
        };
        assert_eq!(disks(&[(1, 100, false), (2, 10, true), (3, 90, true)]), [(1, Disk)]);
        assert_eq!(disks(&[(1, 100, false), (2, 10, true)]), [(1, Disk)]);
        assert_eq!(disks(&[(1, 100, false), (2, 10, false), (3, 90, true)]), []);
        assert_eq!(disks(&[(1, 100, false), (2, 20, true), (3, 90, true)]), []);
        assert_eq!(disks(&[(1, 100, false), (1, 10, true), (1, 90, true)]), [], "it is one disk");
        assert_eq!(disks(&[(1, 100, false), (2, 10, true), (3, 9, true)]), [], "most are like that");
    }

    #[test]
    fn a_slow_processor_is_told_from_more_work_and_both_from_those_who_wait() {
        let hosts = |hosts: &[(u64, u8)]| {
            causes((0..).zip(hosts).map(|(device, &(per_second, busy_percent))| Rates {
                processor: Some(Rate { device, per_second, is_saturated: true }),
                load: Some(Load { rank: Rank(0), busy_percent }),
                ..Rates::default()
            }))
        };
        assert_eq!(hosts(&[(100, 20), (20, 100), (100, 20)]), [(1, Processor), (1, Imbalance)]);
        assert_eq!(hosts(&[(100, 25), (100, 100), (100, 25)]), [(1, Imbalance)]);
        assert_eq!(hosts(&[(100, 100), (50, 100), (100, 100)]), [(1, Processor)]);
        assert_eq!(hosts(&[(100, 90), (20, 40), (100, 90)]), [], "nobody waits for it");
        assert_eq!(hosts(&[(100, 30), (100, 30), (100, 30), (100, 100), (100, 100)]), [], "two components");
        assert_eq!(hosts(&[(100, 100)]), []);
    }

    #[test]
    fn a_rank_is_held_only_against_those_of_its_own_program() {
        let node = |(pid, busy_percent)| {
            let processor = Some(Rate { device: pid as u64, per_second: 100, is_saturated: true });
            let load = Some(Load { rank: Rank(pid), busy_percent });
            (AgentInstance { pid, nonce: 0 }, Rates { processor, load, ..Rates::default() })
        };
        let nodes = Vec::from_iter((0..).zip([100, 30, 30, 30, 30]).map(node));
        assert_eq!([&[1, 4][..], &[4, 1], &[5]].map(|programs| find(&nodes, programs).len()), [0, 1, 1]);
    }
}
