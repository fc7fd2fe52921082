//! What a machine knows of itself when it weighs news from outside the tree.

use crate::{Config, LedgerChoice};
use cutline_files::Unfinished;
use cutline_protocol::time::SILENCE;
use cutline_protocol::{EndedJob, JobId, NodeName, Record};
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
    pub(super) fn is_outdated_by(&self, other: &Record) -> bool {
        other.is_run_by(&self.config.settings)
            && self.known.as_deref().is_some_and(|known| is_later(other, known, |job| self.claims_files(job)))
    }

    /// `None` if that cannot be told just now.
    pub(super) fn claims_files(&self, job: JobId) -> Option<bool> {
        Unfinished::is_claimed(&self.config.places(job, &self.name)).ok()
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

/// It is if it says so, or if the very same files have passed from `known` to it. The times are different machines', so
/// they count only between two jobs that have both lost their claim to the files.
fn is_later(other: &Record, known: &Record, claims_files: impl Fn(JobId) -> Option<bool>) -> bool {
    if known.job == other.job {
        return other.allocation > known.allocation;
    }
    // On machines' own disks, even the same path may be another experiment's.
    let shares_files =
        other.working_directory.is_some() && other.working_directory == known.working_directory;
    let is_younger = other.history.founded_unix_ms > known.history.founded_unix_ms;
    other.discarded == Some(known.job)
        || (shares_files
            && known.discarded != Some(other.job)
            && claims_files(known.job) == Some(false)
            && claims_files(other.job).is_some_and(|claims| claims || is_younger))
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::History;

    #[test]
    fn a_job_that_claims_the_files_gives_way_to_none_whatever_the_clocks_said() {
        let job = |job, founded_unix_ms| Record {
            job: JobId(job),
            working_directory: Some("/run42".into()),
            history: History { founded_unix_ms, ..History::default() },
            ..Record::default()
        };
        let (old, new) = (job(1, 9000), job(2, 1000));
        let only_new = |job| Some(job == new.job);
        assert!(is_later(&new, &old, only_new) && !is_later(&old, &new, only_new));
        assert!(!is_later(&old, &new, |_| None) && !is_later(&old, &new, |_| Some(true)));
        let successor = Record { discarded: Some(old.job), ..new.clone() };
        assert!(!is_later(&old, &successor, |_| Some(false)));
        assert!(is_later(&job(3, 9001), &old, |_| Some(false)), "that one has finished, and has no journal");
    }
}
