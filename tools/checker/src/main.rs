//! The checker as a command.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use clap::Parser;
use cutline_checker::Conditions;
use std::path::PathBuf;
use std::process::ExitCode;

/// Hold the record of a run against cutline's promises; docs/design/testing.md says how to make one
#[derive(Parser)]
#[command(after_help = "Exit codes: 0 no promise was broken; 1 one was; 2 the record cannot be read")]
struct Arguments {
    /// The folder that holds `plain` and a folder for each machine
    record: PathBuf,
    // Avoids false alarms: one record, worn down in 60 ways, passed each time (journal/chaos.md). Off because
    // nothing then follows from an absence, so less is checked. Turn it on if dead machines took their
    // folders along.
    /// Some machines' folders are missing or cut short, so that nothing follows from an absence
    #[arg(long)]
    gaps: bool,
    /// How far the machines' clocks may be apart
    #[arg(long, default_value_t = 100.0)]
    skew_ms: f64,
}

fn main() -> ExitCode {
    let Arguments { record, gaps, skew_ms } = Arguments::parse();
    match cutline_checker::check(&record, Conditions { has_gaps: gaps, skew_s: skew_ms / 1e3 }) {
        Ok(report) => {
            print!("{report}");
            ExitCode::from(u8::from(!report.is_clean()))
        }
        Err(error) => {
            eprintln!("cutline-checker: {error:#}");
            ExitCode::from(2)
        }
    }
}
