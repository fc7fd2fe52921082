//! Decides whether the run has to stop for what another program has done to a file of lost work.
//!
//! It compares [seals](crate::seals) and uses with the disk before a rollback, before each commit that follows one, and at the
//! job's end. Each time it gathers evidence, asks the one [`rule`], and only then acts.
//!
//! - `lost_work` does that before a rollback, and lists the files that have to be guarded while the work is redone.
//! - `redone_work` does it for those files.
//! - `looks` stands in for a seal where there is none, as on a file server, and finds an edit that keeps a file's time.

mod looks;
pub(crate) mod lost_work;
pub(crate) mod redone_work;
mod rule;

pub(crate) use rule::Changes;
