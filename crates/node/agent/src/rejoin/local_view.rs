//! What a machine knows of itself when it weighs news from outside the tree.

use crate::{Config, LedgerChoice};
use cutline_protocol::time::SILENCE;
use cutline_protocol::{EndedJob, NodeName, Record};
use std::sync::Arc;
use std::time::Duration;

pub(super) struct LocalView {
    pub config: Arc<Config>,
    pub name: NodeName,
    /// The newest record that it has seen, in this life or an earlier one.
    pub known: Option<Arc<Record>>,
    /// In this life.
    pub has_taken_part: bool,
    /// How long it has been without a coordinator.
    pub unled_for: Duration,
}

impl LocalView {
    /// Whether `other` is a later start of the job that this machine remembers.
    ///
    /// It is if it says so, or has begun later among the very same files. The times are different machines'. One that is
    /// wrong makes a machine wait when it need not, and never decides alone that anything is discarded.
    pub(super) fn is_outdated_by(&self, other: &Record) -> bool {
        let is_later = |known: &Record| match known.job == other.job {
            true => other.allocation > known.allocation,
            false => {
                // On machines' own disks, even the same path may be another experiment's.
                let shares_files =
                    other.working_directory.is_some() && other.working_directory == known.working_directory;
                other.discarded == Some(known.job)
                    || (shares_files && other.history.founded_unix_ms > known.history.founded_unix_ms)
            }
        };
        other.is_run_by(&self.config.settings) && self.known.as_deref().is_some_and(is_later)
    }

    /// How the job that this machine remembers ended, if `other` came after it and says so.
    pub(super) fn earlier_job_in(&self, other: &Record) -> Option<EndedJob> {
        other.earlier_job(self.known.as_ref()?.job)
    }

    /// The job that this command was for, if it is among those that have `ended` and this machine came too late.
    pub(super) fn missed_job(&self, ended: &[EndedJob]) -> Option<EndedJob> {
        let settings = &self.config.settings;
        settings.rerun.missed_job(ended, settings.command_hash()).filter(|_| self.known.is_none())
    }

    /// A site's etcd goes on holding a finished job. A command that finds it there may have been started for the
    /// next run, a moment before a machine that saw the end founds that.
    pub(super) fn awaits_next_job(&self, found: &Record) -> bool {
        let settings = &self.config.settings;
        let founds_it = self.known.is_none()
            && (settings.replace || settings.rerun.is_next_run(found, settings, &self.name));
        matches!(self.config.ledger, LedgerChoice::Site { .. })
            && settings.rerun.is_allowed
            && found.gives_way_to(&settings.shape)
            && !(self.has_taken_part || founds_it)
            && self.unled_for < SILENCE * 2
    }

    /// The user has asked for whatever is in the ledger to be replaced.
    pub(super) fn would_replace(&self) -> bool {
        self.config.settings.replace && self.known.is_none()
    }
}
