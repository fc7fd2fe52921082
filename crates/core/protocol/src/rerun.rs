//! Running a command again: what a new job knows of the jobs that ended before it.
//!
//! Each run is a job of its own, with a new id. Machines do not pass from one to the next at the same moment, so the
//! new job's record lists the earlier ones. A machine that missed an ending learns of it from there.

use crate::{Ending, JobId, Record, Settings, Shape, Term};
use serde::{Deserialize, Serialize};

/// A machine that has been away for more runs than this falls back on comparing when the jobs were founded.
const EARLIER_JOBS_MAX: usize = 32;

/// A job that has ended and will never be resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EndedJob {
    pub job: JobId,
    pub exit_code: i32,
    /// See [`Settings::command_hash`].
    pub command_hash: u64,
}

impl EndedJob {
    /// A job that `--fresh` has discarded. A machine that still runs it returns 65, and no command was meant for it.
    pub fn discarded(job: JobId) -> Self {
        Self { job, exit_code: Ending::InDoubt(String::new()).exit_code(), command_hash: 0 }
    }

    pub fn was_discarded(&self) -> bool {
        *self == Self::discarded(self.job)
    }
}

/// The default is `--once`: a finished job stays where it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rerun {
    pub is_allowed: bool,
    /// The jobs that this machine has seen end, oldest first.
    pub seen: Vec<EndedJob>,
    /// The last of them ended here a moment ago, so this command is the next of a script.
    pub is_next_in_script: bool,
    /// The ended job that the archive holds, and its last term. The new job's notes must sort above its notes.
    pub archived: Option<(EndedJob, Term)>,
    /// The ledger and the key outlive a run, so a finished job that is found there may be of any age.
    pub may_find_earlier_run: bool,
    /// The unfinished job that `--fresh` has removed from this machine, and that had run in the same directory.
    pub discarded: Option<JobId>,
    /// Where each block of the last job ended, if its files lie on that machine's own disk. The next segment of a
    /// chain looks for its restart files there.
    pub last_hosts: crate::LastHosts,
    /// What this machine's own directories say of earlier runs.
    pub earlier_runs: Vec<crate::EarlierRun>,
    /// A block may start on a machine that lacks the files which it has left in the last run.
    pub starts_anywhere: bool,
    /// The newest incarnation that this job's undo journals had seen when the command was started.
    pub journaled: Option<(JobId, crate::Incarnation)>,
    /// The [receipts](crate::signals::receipt_for) that earlier commands have left.
    #[serde(default)]
    pub told: Vec<u64>,
}

impl Rerun {
    pub fn has_seen_end(&self, job: JobId) -> bool {
        self.seen.iter().any(|ended| ended.job == job)
    }

    /// The job that this command was meant for, if the other machines have run it to its end without this one.
    /// `ended` is what they have seen end, oldest first.
    pub fn missed_job(&self, ended: &[EndedJob], command_hash: u64) -> Option<EndedJob> {
        let last = self.seen.last().filter(|_| self.is_next_in_script)?;
        let next = ended.iter().skip_while(|it| it.job != last.job).nth(1)?;
        (next.command_hash == command_hash && !self.has_seen_end(next.job)).then_some(*next)
    }

    /// Whether the machine `node` founds a new job in place of the one that it `found` in a site's etcd.
    ///
    /// It must not return the code of a job that it took no part in, since it may be the first of the next allocation.
    pub fn replaces(&self, found: &Record, settings: &Settings, node: &str) -> bool {
        self.is_allowed
            && found.gives_way_to(&settings.shape)
            && (self.may_find_earlier_run || self.is_next_run(found, settings, node))
    }

    /// Whether `node` has evidence that it was started after the end and for another run. One that is merely late has none.
    pub fn is_next_run(&self, found: &Record, settings: &Settings, node: &str) -> bool {
        let was_there = found.hosts.iter().chain([&found.coordinator]).any(|host| host.name == node);
        self.has_seen_end(found.job) || was_there || !found.is_run_by(settings)
    }

    /// For the record of a job that is being founded, in place of `replaced` if the ledger was not empty.
    pub(crate) fn earlier_jobs(&self, replaced: Option<&Record>) -> Vec<EndedJob> {
        let others =
            self.archived.map(|(ended, _)| ended).into_iter().chain(replaced.and_then(Record::ended));
        let mut jobs = self.seen.clone();
        jobs.extend(others.filter(|ended| !self.has_seen_end(ended.job)));
        jobs.dedup();
        jobs.split_off(jobs.len().saturating_sub(EARLIER_JOBS_MAX))
    }
}

fn hash_command(shape: &Shape, working_directory: Option<&str>) -> u64 {
    let hash =
        blake3::hash(format!("{}\0{}", working_directory.unwrap_or_default(), shape.command).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

impl Settings {
    /// Of the programs and the working directory.
    pub fn command_hash(&self) -> u64 {
        hash_command(&self.shape, self.working_directory.as_deref())
    }
}

impl Record {
    /// Whether this is a run of the same programs in the same place. The members of an ensemble differ only in that.
    pub fn is_run_by(&self, settings: &Settings) -> bool {
        let directories = self.working_directory.as_ref().zip(settings.working_directory.as_ref());
        self.shape == settings.shape
            && directories.is_none_or(|(theirs, ours)| theirs == ours)
            && self.directories.as_ref().is_none_or(|it| it.find_other(&settings.directories).is_none())
    }

    pub fn ended(&self) -> Option<EndedJob> {
        let refusal = self.is_refused.then(|| Ending::Unsupported(String::new()).exit_code());
        self.exit_code.or(refusal).map(|exit_code| EndedJob {
            job: self.job,
            exit_code,
            command_hash: hash_command(&self.shape, self.working_directory.as_deref()),
        })
    }

    /// The job has ended, and there is nothing to resume: it has succeeded, or has failed before its first commit.
    pub fn is_over(&self) -> bool {
        self.exit_code.is_some_and(|code| code == 0 || self.commit.is_none())
    }

    /// Whether a new job of this shape may take this one's place without `--fresh`.
    ///
    /// A job that failed after a commit keeps its place, since `--retry` may still need its snapshots. One that was
    /// refused keeps it for the same command, which rolls its files back before it starts from the beginning.
    pub fn gives_way_to(&self, shape: &Shape) -> bool {
        self.is_over() || (self.is_refused && self.shape != *shape)
    }

    /// How `job` ended, if this job was founded after that.
    pub fn earlier_job(&self, job: JobId) -> Option<EndedJob> {
        self.history.earlier_jobs.iter().copied().find(|ended| ended.job == job)
    }
}
