//! Holds the record of a run of `tests/programs/chaos/witness.c` against the promises.
//!
//! It knows cutline from the outside only: its events, its output and its exit codes. A record is a folder:
//!
//! ```text
//! plain/stdout, plain/work/   the same program under mpirun
//! NAME/                       one for each machine, or for each time that one was started
//!     events, stdout, stderr  as cutline wrote them
//!     exit                    the exit code, if the command lived to return one
//!     diary.RANK              the program's diaries
//!     work/                   the working folder at the end
//!     logs/rank-RANK.out      cutline's logs of the ranks
//! faults, gauges              what a harness did, and what it measured
//! ```
//!
//! Anything but `plain` may be absent. A check that finds nothing to judge says so, and does not pass.

#![forbid(unsafe_code)]

mod checks;
mod record;
mod report;

pub use record::Conditions;
pub use report::{Report, Verdict};

pub fn check(folder: &std::path::Path, conditions: Conditions) -> anyhow::Result<Report> {
    Ok(Report(checks::all(&record::Record::read(folder, conditions)?)))
}
