//! What a machine knows of itself when it weighs news from outside the tree.

use crate::Config;
use cutline_protocol::{NodeName, Record};
use std::sync::Arc;
use std::time::Duration;

pub(super) struct Standpoint {
    pub config: Arc<Config>,
    pub name: NodeName,
    /// The newest record that it has seen, in this life or an earlier one.
    pub known: Option<Arc<Record>>,
    /// In this life.
    pub has_taken_part: bool,
    /// How long it has been without a coordinator.
    pub unled_for: Duration,
}

impl Standpoint {
    /// Whether `other` is a later start of the job that this machine remembers.
    ///
    /// The times are different machines'. One that is wrong makes a machine wait when it need not, and never
    /// decides alone that anything is discarded.
    pub(super) fn is_outdated_by(&self, other: &Record) -> bool {
        let is_later = |known: &Record| match known.job == other.job {
            true => other.allocation > known.allocation,
            false => other.history.founded_unix_ms > known.history.founded_unix_ms,
        };
        other.shape == self.config.settings.shape && self.known.as_deref().is_some_and(is_later)
    }

    /// The user has asked for whatever is in the ledger to be replaced.
    pub(super) fn would_replace(&self) -> bool {
        self.config.settings.replace && self.known.is_none()
    }
}
