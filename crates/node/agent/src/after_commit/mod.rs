//! The calls of `cutline after-commit` on a node. [`cutline_protocol::after_commit`] has the design.

mod dead_mans_switch;
mod leash;
mod place;
mod queue;
mod runner;
mod syncing;

pub(crate) use leash::Leash;
pub(crate) use queue::{CallQueue, PART};
pub use runner::is_deferred_by;
pub(crate) use runner::{owns, run};
