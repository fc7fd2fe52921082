//! Many local nodes to a core.
//!
//! A snapshot then makes thousands of threads runnable at once, and the heartbeat would wait its turn at every hop
//! until all were given up. So every thread but the driver's gives way, and with it all that it starts. Even so a
//! driver can wait seconds for a lock, so silence is borne for longer. Deaths are seen here, and take no longer.

use crate::Config;
use std::sync::OnceLock;
use std::time::Duration;

const NODES_PER_CORE_MAX: usize = 8;
/// Leaves room below the ranks for the threads that save them.
const NICENESS: i32 = 14;
const SLACK_PER_PROCESS_ON_A_CORE: Duration = Duration::from_millis(400);

static SLACK: OnceLock<Duration> = OnceLock::new();

pub(crate) fn assess(config: &Config) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if config.is_local() && config.working_nodes as usize > cores * NODES_PER_CORE_MAX {
        let processes = config.working_nodes + config.settings.shape.ranks;
        SLACK.get_or_init(|| SLACK_PER_PROCESS_ON_A_CORE * processes / cores as u32);
    }
}

pub(crate) fn slack() -> Duration {
    SLACK.get().copied().unwrap_or_default()
}

pub(crate) fn is_crowded() -> bool {
    SLACK.get().is_some()
}

/// For a thread that the driver has started.
pub(crate) fn give_way() {
    if is_crowded() {
        let _ = rustix::process::nice(NICENESS);
    }
}
