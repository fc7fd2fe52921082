//! What a snapshot writes and sends when a tenth of the state has changed, as the kernel counts it.

use crate::report::{Bar, Report};
use crate::rig::{Rig, Run, stock};
use anyhow::Result;

const BAR_PERCENT: Bar = Bar { must: 15.0, aim: 11.0 };
const COPIES: f64 = 2.0;

pub(super) fn measure(rig: &Rig, report: &mut Report) -> Result<()> {
    // The program's own messages are counted too, so there are few.
    let load = rig.bare_traffic()?.with("--rewrite", 0.1).with("--messages", 30).with("--sizes", "tiny");
    let state = rig.options.state as f64 * rig.options.ranks as f64;
    let (mut written, mut sent) = (vec![], vec![]);
    rig.repeat(|| {
        let mut run = Run::start_isolated(rig, &["--interval", "off"], &load.with("--rate", 60).endless())?;
        run.job.steps(1)?;
        run.snapshot()?;
        let launcher = run.job.launcher();
        // A process that has ended is counted with its parent.
        let on_disk = || launcher.family().iter().map(|it| it.bytes_written_to_disk()).sum::<f64>();
        run.job.steps(2)?;
        for _ in 0..rig.options.snapshots {
            let before = (on_disk(), launcher.bytes_sent_on_loopback());
            run.snapshot()?;
            run.job.steps(2)?;
            written.push((on_disk() - before.0) / COPIES / state * 100.0);
            sent.push((launcher.bytes_sent_on_loopback() - before.1) / state * 100.0);
        }
        let protected = run.stop()?;
        protected.check_against(&stock::run(&load.with("--steps", protected.steps()))?)
    })?;

    // A store in memory writes to no disk.
    if written.iter().any(|&percent| percent > 0.0) {
        let label = "a tenth changed: written per copy (% of the state)";
        report.add("written_percent", label, written).judge_median(BAR_PERCENT);
    }
    report.add("sent_percent", "a tenth changed: sent (% of the state)", sent).judge_median(BAR_PERCENT);
    Ok(())
}
