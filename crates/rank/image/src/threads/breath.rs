//! Lets frozen threads run for a moment, however late the checkpointer is when it ends.
//!
//! A program that has almost no memory left could use up the rest while the checkpointer waits for a core. So each
//! thread is parked again by a timer of its own.

use super::freeze::{FreezeError, Frozen, gather};
use super::lease_stop::{Timer, boot_time_ns};
use super::park;
use cutline_guest::background::sleep;
use libc::siginfo_t;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

/// Tells the signals of these timers from those of a lease's.
const MARK: usize = 1;

/// The timers, by thread. They must be dropped before the next image is taken.
#[derive(Default)]
pub struct Breaths(BTreeMap<i32, Timer>);

impl Breaths {
    /// Returns once the threads have run for `time`, and are frozen again. Without timers they do not run at all.
    pub fn allow(
        &mut self,
        mut frozen: Frozen,
        time: Duration,
        patience: Duration,
    ) -> Result<Frozen, FreezeError> {
        let threads = Vec::from_iter(park::parked().map(|thread| thread.id.as_raw_pid()));
        self.0.retain(|thread, _| threads.contains(thread));
        for thread in threads {
            if let Entry::Vacant(place) = self.0.entry(thread) {
                let Ok(timer) = Timer::marked(thread, MARK) else { return Ok(frozen) };
                place.insert(timer);
            }
        }
        let end_ns = boot_time_ns() + time.as_nanos() as u64;
        self.0.values().for_each(|timer| timer.set(end_ns));
        cutline_guest::gaps::note_stop(frozen.since);
        park::thaw_until(end_ns);
        frozen.since = Instant::now() + time;
        while let Some(left_ns) = end_ns.checked_sub(boot_time_ns()) {
            sleep(Duration::from_nanos(left_ns));
        }
        // For threads that are new, or that their timers have found where they could not park.
        gather(patience).map(|()| frozen)
    }
}

/// For the signal of a timer.
pub(super) fn is_ended_by(info: &siginfo_t) -> bool {
    // SAFETY: a timer's signal has a value.
    unsafe { info.si_value() }.sival_ptr.addr() == MARK
}
