//! Which of the cores that this agent may use have had nothing to do.

use rustix::thread::{CpuSet, sched_getaffinity};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The kernel counts idle time in hundredths of a second.
const COUNTED_MIN: Duration = Duration::from_millis(200);
/// A core that is idle for less of the time has a rank now and then.
const SPARE_SHARE_MIN: f64 = 0.75;
/// One core stores and copies the images of so many ranks in less time than a quick disk takes for them.
const RANKS_PER_SPARE_CORE: usize = 16;

/// Each core's idle seconds since the machine started.
pub(super) struct Reading(Instant, BTreeMap<usize, f64>);

#[derive(Debug, PartialEq)]
pub(super) enum Room {
    /// Even the clones find idle cores.
    Ample,
    /// These cores can do the agent's share of the work.
    Spare(Vec<usize>),
    None,
}

impl Reading {
    pub(super) fn now() -> Option<Self> {
        let (ours, table) = (sched_getaffinity(None).ok()?, std::fs::read_to_string("/proc/stat").ok()?);
        let seconds = table.lines().filter_map(|line| {
            let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
            let core = core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && ours.is_set(core))?;
            let ticks = counts.split(' ').skip(3).take(2).map(|count| count.parse::<f64>().ok());
            Some((core, ticks.sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64))
        });
        Some(Self(Instant::now(), seconds.collect()))
    }

    /// For a machine with so many ranks. `None` if it is too soon to tell.
    pub(super) fn room_since(&self, earlier: &Self, ranks: usize) -> Option<Room> {
        let passed = Some(self.0 - earlier.0).filter(|&passed| passed >= COUNTED_MIN)?.as_secs_f64();
        let shares =
            self.1.iter().filter_map(|(&core, now)| Some((core, (now - earlier.1.get(&core)?) / passed)));
        let spare = Vec::from_iter(shares.clone().filter(|it| it.1 >= SPARE_SHARE_MIN).map(|it| it.0));
        Some(if shares.map(|it| it.1).sum::<f64>() >= ranks as f64 / 2.0 {
            Room::Ample
        } else if spare.len() * RANKS_PER_SPARE_CORE >= ranks {
            Room::Spare(spare)
        } else {
            Room::None
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cores_that_stay_idle_are_spare_and_only_if_they_are_enough() {
        let room = |ranks, idle: &[f64]| {
            let earlier = Reading(Instant::now(), (0..idle.len()).map(|core| (core, 7.0)).collect());
            let later = idle.iter().map(|seconds| 7.0 + seconds).enumerate().collect();
            assert_eq!(earlier.room_since(&earlier, ranks), None);
            Reading(earlier.0 + Duration::from_secs(1), later).room_since(&earlier, ranks).unwrap()
        };
        assert_eq!(room(2, &[0.0, 0.5, 0.5]), Room::Ample);
        assert_eq!(room(16, &[0.0, 0.9, 0.3]), Room::Spare(vec![1]));
        assert_eq!(room(17, &[0.0, 0.9, 0.3]), Room::None);
        assert_eq!(room(8, &[0.4, 0.3, 0.3]), Room::None);
    }
}
