//! The ways of looking at a job. None of them changes anything.

pub(crate) mod files;
pub(crate) mod metrics;
pub(crate) mod report;
pub(crate) mod snapshots;
pub(crate) mod stack;
pub(crate) mod status;
pub(crate) mod top;
