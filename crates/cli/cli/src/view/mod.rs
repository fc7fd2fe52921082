//! The ways of looking at a job. None of them changes anything.

mod charts;
pub(crate) mod files;
mod goodput;
mod hosts;
#[cfg(test)]
mod large_job;
pub(crate) mod metrics;
pub(crate) mod report;
pub(crate) mod snapshots;
pub(crate) mod stack;
pub(crate) mod status;
pub(crate) mod top;
