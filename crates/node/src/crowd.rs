//! Many local nodes to a core.
//!
//! A snapshot then makes thousands of threads runnable at once, and the pulse would wait its turn at every hop
//! until all were given up. So every thread but the driver's gives way, and with it all that it starts.

use crate::Config;
use std::sync::OnceLock;

const NODES_PER_CORE_MAX: usize = 8;
const NICENESS: i32 = 10;

static IS_CROWDED: OnceLock<bool> = OnceLock::new();

pub(crate) fn assess(config: &Config) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    IS_CROWDED
        .get_or_init(|| config.is_local() && config.working_nodes as usize > cores * NODES_PER_CORE_MAX);
}

pub(crate) fn is_crowded() -> bool {
    IS_CROWDED.get() == Some(&true)
}

/// For a thread that the driver has started.
pub(crate) fn give_way() {
    if is_crowded() {
        let _ = rustix::process::nice(NICENESS);
    }
}
