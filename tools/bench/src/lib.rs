//! `cutline bench`: what protection costs, measured from outside and against a yardstick from the same run.
//!
//! `rig` runs programs and watches them, through nothing but the job's public commands and events, the
//! program's own clock and `/proc`. So it can measure any build of cutline. Each file of `figures` makes one
//! figure from that. The terms are those of `loss = o + C/T + (T/2 + L + R)/M`.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]
#![forbid(unsafe_code)]

mod figures;
mod options;
mod plan;
mod report;
mod rig;
mod spread;

pub use options::Options;
pub use plan::{Forecast, plan};
use std::io::{self, Write};

/// Prints the table as it grows; with `--json`, on standard error. A wrong answer is an error.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let rig = rig::Rig::new(options)?;
    let mut report = report::Report::default();
    let cores = rig::cores().len();
    let mut text: Box<dyn Write> = if options.json { Box::new(io::stderr()) } else { Box::new(io::stdout()) };
    writeln!(text, "{options}, {cores} cores\n\n{}", report::HEADING)?;
    for part in options.parts() {
        let shown = report.rows().len();
        figures::measure(part, &rig, &mut report)?;
        report.rows()[shown..].iter().try_for_each(|row| writeln!(text, "{row}"))?;
    }
    writeln!(text, "\nevery answer equals stock Open MPI's")?;
    if options.json {
        println!("{}", serde_json::json!({ "options": options, "cores": cores, "results": report }));
    }
    Ok(())
}
