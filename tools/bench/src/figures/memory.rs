//! Memory: the peak of all the job's processes together during a snapshot, and the largest agent's.

use crate::report::{Bar, Report};
use crate::rig::Rig;
use anyhow::Result;

const EXTRA_BAR_PERCENT: Bar = Bar { must: 50.0, aim: 25.0 };
const AGENT_BAR_MB: Bar = Bar { must: 128.0, aim: 64.0 };

pub(super) fn measure(rig: &Rig, report: &mut Report) -> Result<()> {
    let readings: Vec<_> = rig.trials()?.iter().filter_map(|trial| trial.memory).collect();
    let state = rig.options.state as f64 * rig.options.ranks as f64;
    let extra = readings.iter().map(|memory| memory.extra_bytes / state * 100.0);
    let label = "extra memory at the peak (% of the state)";
    report.add("extra_memory_percent", label, extra).judge_most(EXTRA_BAR_PERCENT);
    let agent = readings.iter().map(|memory| memory.agent_bytes / 1e6);
    report.add("agent_memory_mb", "an agent's own memory at its peak (MB)", agent).judge_most(AGENT_BAR_MB);
    Ok(())
}
