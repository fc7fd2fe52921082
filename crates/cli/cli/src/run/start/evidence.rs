//! Gathers all that the start decision depends on. Nothing is changed here.

use crate::arguments::{Origin, Output, Run};
use cutline_agent::{Archive, Config};
use cutline_protocol::{Epoch, Incarnation, Record};
use std::io;
use std::path::{Path, PathBuf};

/// What the command line asks for.
#[derive(Clone, Copy, Default)]
pub(super) struct Options {
    pub(super) is_cluster: bool,
    pub(super) once: bool,
    pub(super) retry: bool,
    pub(super) step_back: bool,
    pub(super) from: Option<Origin>,
    /// `--output committed`.
    pub(super) prints_only_committed: bool,
}

/// A read that has failed is kept as its error, which stops the command only if the decision needs that answer.
pub(super) struct Evidence<'a> {
    pub(super) options: Options,
    pub(super) dir: &'a Path,
    pub(super) archive: Option<&'a Path>,
    /// The job's record in `--dir`.
    pub(super) here: Option<&'a Record>,
    /// Its record in the archive.
    pub(super) note: Option<&'a Record>,
    /// A command on this machine has returned the job's exit code.
    pub(super) has_seen_end: bool,
    /// The nodes of an earlier Slurm step have the commit that `note` names.
    pub(super) is_on_disks: bool,
    /// The mark that another run's `--fresh` has left in the job's journal.
    pub(super) given_up: io::Result<Option<PathBuf>>,
    /// The job's journal, if that is older than its files.
    pub(super) stale_journal: io::Result<Option<PathBuf>>,
    /// The newest incarnation that has changed the job's files.
    pub(super) journaled: io::Result<Option<Incarnation>>,
    /// The archive's mark of the snapshot up to which a script has been told that the work is final.
    pub(super) vouched: anyhow::Result<Epoch>,
    /// A commit that is newer than `note`.
    pub(super) unnoted: io::Result<Option<Epoch>>,
}

impl<'a> Evidence<'a> {
    /// For a command that finds nothing of a job.
    pub(super) fn empty(options: Options, dir: &'a Path) -> Self {
        Self {
            options,
            dir,
            archive: None,
            here: None,
            note: None,
            has_seen_end: false,
            is_on_disks: false,
            given_up: Ok(None),
            stale_journal: Ok(None),
            journaled: Ok(None),
            vouched: Ok(Epoch(0)),
            unnoted: Ok(None),
        }
    }

    pub(super) fn gather(
        config: &'a Config,
        run: &Run,
        here: Option<&'a Record>,
        note: Option<&'a Record>,
    ) -> Self {
        let options = Options {
            is_cluster: run.cluster.nodes.is_some(),
            once: run.once,
            retry: run.retry,
            step_back: run.step_back,
            from: run.from,
            prints_only_committed: run.output == Output::Committed,
        };
        let (known, archive) = (here.or(note), config.archive.as_ref());
        let records = Self {
            archive: archive.map(|it| &*it.0),
            here,
            note,
            has_seen_end: known.is_some_and(|it| config.settings.rerun.has_seen_end(it.job)),
            is_on_disks: config.settings.resumes_from_disks,
            ..Self::empty(options, &config.layout.0)
        };
        // A job that is over has no journal.
        let Some(known) = known.filter(|it| !it.is_over()) else { return records };
        let may_go_back = run.step_back || matches!(run.from, Some(Origin::Snapshot(_)));
        Self {
            given_up: config.find_given_up(known.job),
            stale_journal: config.find_stale_shared_journal(known.job),
            journaled: config.places_with_key(known.job, &known.secret, "").newest_incarnation(),
            vouched: (archive.filter(|_| may_go_back))
                .map_or(Ok(Epoch(0)), |archive| crate::vouching::vouched_in(archive, known.job)),
            unnoted: note.map_or(Ok(None), |note| find_unnoted_commit(config, note)),
            ..records
        }
    }
}

/// A commit that the archive has taken no note of since `note`.
pub(super) fn find_unnoted_commit(config: &Config, note: &Record) -> io::Result<Option<Epoch>> {
    let named = config.archive.as_ref().map(Archive::unnoted_commit).transpose()?.flatten();
    Ok(named.max(config.fence().commit_after(note)))
}
