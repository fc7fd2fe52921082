//! Measures how fast this machine's processor, disk and link are. The coordinator says what is slow.
//!
//! Local nodes share one disk and have no link, so they measure only the processor.

mod disk;
mod link;
mod processor;

pub(crate) use link::echo;

use crate::inputs::Inputs;
use crate::{Config, UNWATCHED_THREAD};
use cutline_guest::background::until_next;
use cutline_net::Network;
use cutline_protocol::{Load, Member, Rate, Rates, Report};
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

const ROUND: Duration = Duration::from_secs(1);
/// From one probe to the next, unless the last found its device saturated.
const PROBE_EVERY: Duration = Duration::from_secs(3);

/// By the ranks' process ids.
static LOADS: Mutex<BTreeMap<u32, Load>> = Mutex::new(BTreeMap::new());

pub(crate) fn note_load(pid: u32, load: Load) {
    lock(&LOADS).insert(pid, load);
}

pub(crate) fn forget_load(pid: u32) {
    lock(&LOADS).remove(&pid);
}

/// The measuring begins with the first roster, and ends when this is dropped.
pub(crate) struct Meters {
    shared: Arc<Shared>,
    roster: Weak<Vec<Member>>,
}

#[derive(Default)]
struct Shared {
    /// The addresses to try the link with. `None` until the node is part of a job.
    peers: Mutex<Option<Vec<String>>>,
    disk: Mutex<disk::State>,
    link: Mutex<Readings>,
}

impl Meters {
    pub(crate) fn start(config: &Config, name: &str, network: Network, inputs: Inputs) -> Self {
        let shared = Arc::new(Shared::default());
        let start = |work: Box<dyn FnOnce(Weak<Shared>) + Send>| {
            let shared = Arc::downgrade(&shared);
            if let Err(error) =
                thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || work(shared))
            {
                tracing::warn!("this node cannot measure itself, and is not replaced if it is slow: {error}");
            }
        };
        // With many nodes to a core, every rank is starved.
        if !crate::crowd::is_crowded() {
            start(Box::new(move |shared| report_for_ever(&shared, &inputs)));
        }
        if !config.is_local() {
            let folder = config.layout.node(name);
            start(Box::new(move |shared| disk::probe_for_ever(&shared, &folder)));
            start(Box::new(move |shared| link::probe_for_ever(&shared, &network)));
        }
        Self { shared, roster: Weak::new() }
    }

    pub(crate) fn handle_roster(&mut self, roster: &Arc<Vec<Member>>, me: &Member) {
        if !std::mem::replace(&mut self.roster, Arc::downgrade(roster)).ptr_eq(&self.roster) {
            *lock(&self.shared.peers) = Some(link::choose_peers(roster, me));
        }
    }
}

fn report_for_ever(shared: &Weak<Shared>, inputs: &Inputs) {
    let mut processor = processor::Meter::default();
    loop {
        thread::sleep(until_next(ROUND));
        let Some(shared) = shared.upgrade() else { return };
        let loads = lock(&LOADS).clone();
        let (processor, load) = processor.read(&loads);
        let (disk, link) = (lock(&shared.disk).read(), lock(&shared.link).rate());
        let rates = Rates { processor, disk, link, load };
        tracing::trace!("{rates:?}");
        inputs.report(Report::Rates(rates));
    }
}

/// The last few probes of one device, newest first.
#[derive(Default)]
struct Readings(VecDeque<Rate>);

impl Readings {
    const KEPT: usize = 8;

    /// A probe has taken `time`, in which the device has moved so many `bytes` for it and for others.
    fn add(&mut self, device: u64, bytes: u64, time: Duration, is_saturated: bool) {
        let per_second = (bytes as f64 / time.as_secs_f64()) as u64;
        self.0.truncate(Self::KEPT - 1);
        self.0.push_front(Rate { device, per_second, is_saturated });
    }

    /// One slow probe is noise, and so is one burst among slow ones, and every quick one but the quickest.
    fn rate(&self) -> Option<Rate> {
        let mut slow = Vec::from_iter(self.0.iter().copied().take_while(|it| it.is_saturated));
        slow.sort_unstable_by_key(|it| it.per_second);
        let best = self.0.iter().max_by_key(|it| it.per_second)?;
        Some(if slow.len() > 1 { slow[slow.len() / 2] } else { Rate { is_saturated: false, ..*best } })
    }

    fn has_slow_probe(&self) -> bool {
        self.0.iter().any(|it| it.is_saturated)
    }

    fn are_all_slow(&self) -> bool {
        self.0.len() == Self::KEPT && self.0.iter().all(|it| it.is_saturated)
    }

    fn rest(&self) -> Duration {
        until_next(if self.0.front().is_some_and(|it| it.is_saturated) { ROUND } else { PROBE_EVERY })
    }
}

/// A number for a piece of this computer's hardware, which no other computer's has.
fn identify(part: impl Hash) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::new().hash_one((read("/proc/sys/kernel/random/boot_id"), part))
}

/// Empty if this kernel lacks the file, or the process has ended. What it would have told then counts as zero.
fn read(path: &str) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_saturated_from_its_second_slow_probe_in_a_row_until_its_first_quick_one() {
        let mut readings = Readings::default();
        let seen = [1, 100, 2, 100, 200, 25, 2].map(|ms| {
            readings.add(0, 1000, Duration::from_millis(ms), ms > 20);
            readings.rate().map(|it| (it.per_second / 1000, it.is_saturated)).unwrap()
        });
        let well = (1000, false);
        assert_eq!(seen, [well, well, well, well, (10, true), (10, true), well]);
    }
}
