//! Running a command again: what a new job knows of the jobs that ended before it.
//!
//! Each run is a job of its own, with a new id. Machines do not pass from one to the next at the same moment, so the
//! new job's record lists the earlier ones. A machine that missed an ending learns of it from there.

use crate::{Ending, JobId, NodeName, Record, Shape, Term};
use serde::{Deserialize, Serialize};

/// A machine that has been away for more runs than this falls back on comparing when the jobs were founded.
const EARLIER_JOBS_MAX: usize = 32;

/// A job that has ended and will never be resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EndedJob {
    pub job: JobId,
    pub exit_code: i32,
    /// See [`Shape::command_hash`].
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
    /// Where each block of the last job ended, if its files lie on that machine's own disk. The next segment of a
    /// chain looks for its restart files there.
    pub last_hosts: Vec<NodeName>,
}

impl Rerun {
    pub fn has_seen_end(&self, job: JobId) -> bool {
        self.seen.iter().any(|ended| ended.job == job)
    }

    /// The job that this command was meant for, if the other machines have run it to its end without this one.
    /// `ended` is what they have seen end, oldest first.
    pub fn missed_job(&self, ended: &[EndedJob], shape: &Shape) -> Option<EndedJob> {
        let last = self.seen.last().filter(|_| self.is_next_in_script)?;
        let next = ended.iter().skip_while(|it| it.job != last.job).nth(1)?;
        (next.command_hash == shape.command_hash() && !self.has_seen_end(next.job)).then_some(*next)
    }

    /// Whether the machine `node` founds a new job in place of the one that it `found` in a site's etcd.
    ///
    /// It needs evidence that it was started after the end and for another run. A machine that is merely late has none.
    pub fn replaces(&self, found: &Record, shape: &Shape, node: &str) -> bool {
        let was_there = found.hosts.iter().chain([&found.coordinator]).any(|host| host.name == node);
        self.is_allowed
            && found.gives_way_to(shape)
            && (self.has_seen_end(found.job) || was_there || found.shape != *shape)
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

impl Shape {
    pub fn command_hash(&self) -> u64 {
        u64::from_le_bytes(
            *blake3::hash(self.command.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes"),
        )
    }
}

impl Record {
    pub fn ended(&self) -> Option<EndedJob> {
        let refusal = self.is_refused.then(|| Ending::Unsupported(String::new()).exit_code());
        self.exit_code.or(refusal).map(|exit_code| EndedJob {
            job: self.job,
            exit_code,
            command_hash: self.shape.command_hash(),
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
