//! Parts two groups that would run one job, where neither its ledger nor its archive can.
//!
//! They do harm only through files that both can write. The job's journal lies among those files, so both see a link
//! that is made there, and only one can make it. The links go with the journal.

use cutline_files::{Places, Unfinished};
use cutline_private::{Missing, OFlags, with_retries};
use cutline_protocol::{Claim, Epoch, JobId, Record, Term};
use rustix::fd::OwnedFd;
use rustix::io::Errno;
use std::io::{self, BufRead, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const SIGN_OF_LIFE: &str = "coordinator-is-alive";
/// Holds `TERM SEQUENCE SNAPSHOT`. A line break and that record, without its keys, may follow.
const NEWEST_COMMIT: &str = "newest-commit";

pub struct Fence(Places);

impl Fence {
    /// For any job in these places.
    pub(crate) fn new(places: Places) -> Self {
        Self(places)
    }

    /// Tells the run that had `claim` on the archive that it has lost it, in case it cannot read the archive.
    pub(crate) fn oust(&self, job: JobId, claim: Claim) {
        self.journals(job).for_each(|(_, journal)| _ = link(&journal, &ousted(claim), "ousted"));
    }

    pub(crate) fn is_ousted(&self, job: JobId, claim: Claim) -> bool {
        self.journals(job).any(|(_, journal)| target(&journal, &ousted(claim)).is_ok())
    }

    /// Whether it is the journal of `job` that keeps this command from starting anew.
    pub fn is_claimed_by(&self, job: JobId) -> bool {
        let Some(Unfinished::SameCommand(found)) = Unfinished::look(&self.0) else { return false };
        self.journals(job).any(|(path, _)| path.file_name() == found.file_name())
    }

    /// Shows that the job is running, to a command that would take it for dead by its archive.
    pub(crate) fn give_sign_of_life(&self, job: JobId) {
        let touch = |journal| {
            cutline_private::file_in(journal, SIGN_OF_LIFE.as_ref(), OFlags::WRONLY | OFlags::CREATE)?
                .set_modified(SystemTime::now())
        };
        self.journals(job).for_each(|(_, journal)| _ = touch(journal));
    }

    pub(crate) fn signs_of_life(&self, job: JobId) -> Vec<SystemTime> {
        let time = |journal| {
            cutline_private::file_in(journal, SIGN_OF_LIFE.as_ref(), OFlags::RDONLY)?.metadata()?.modified()
        };
        self.journals(job).filter_map(|(_, journal)| time(journal).ok()).collect()
    }

    fn mark_commit(&self, record: &Record, is_whole: bool) -> io::Result<()> {
        let mut bytes =
            format!("{} {} {}", record.term.0, record.sequence, record.restore_point().0).into_bytes();
        if is_whole {
            let (secret, operator_key) = Default::default();
            bytes.push(b'\n');
            bytes.extend(crate::records::encode(&Record { secret, operator_key, ..record.clone() }));
        }
        let draft = format!("{NEWEST_COMMIT}.new");
        let write = |journal: &OwnedFd| {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
            let mut file = cutline_private::file_in(journal, draft.as_ref(), flags)?;
            file.write_all(&bytes).and_then(|()| file.sync_all())?;
            rustix::fs::renameat(journal, &draft, journal, NEWEST_COMMIT)?;
            Ok(cutline_private::sync_names(journal)?)
        };
        let mark = |path: &Path| match cutline_private::directory(path, Missing::Fail) {
            Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(()),
            journal => write(&journal?),
        };
        self.0.of_job(record.job).journals_among_files().iter().try_for_each(|it| with_retries(|| mark(it)))
    }

    /// Returns whether any later run of the job would find that. On a machine's own disk it would not.
    pub(crate) fn mark_signal(&self, record: &Record) -> bool {
        let journals = self.journal_paths(record.job);
        record.working_directory.is_some()
            && !journals.is_empty()
            && journals.iter().all(|journal| crate::archive::signal_names::leave(journal, record).is_ok())
    }

    pub(crate) fn journal_paths(&self, job: JobId) -> Vec<PathBuf> {
        self.journals(job).map(|(path, _)| path).collect()
    }

    /// A newer commit than that of `note`, if one has been marked since.
    pub fn commit_after(&self, note: &Record) -> Option<Epoch> {
        let read = |(text, _): (String, _)| {
            let numbers: Option<Vec<u64>> = text.split(' ').map(|it| it.parse().ok()).collect();
            let [term, sequence, snapshot] = numbers?[..] else { return None };
            Some(((Term(term), sequence), Epoch(snapshot)))
        };
        let (position, snapshot) = self.commit_marks(note.job).filter_map(read).max()?;
        (position > note.position() && snapshot > note.restore_point()).then_some(snapshot)
    }

    /// The record of a commit that the run of `known` has made since. Its pieces are where that run has kept them.
    pub fn record_after(&self, known: &Record) -> Option<Record> {
        let marked =
            self.commit_marks(known.job).filter_map(|(_, bytes)| crate::records::decode(&bytes).ok());
        let newest = marked.max_by_key(Record::position)?;
        let is_later = (newest.job, newest.claim) == (known.job, known.claim)
            && newest.position() > known.position()
            && newest.restore_point() > known.restore_point();
        (is_later && !known.is_over()).then_some(Record {
            secret: known.secret,
            operator_key: known.operator_key,
            ..newest
        })
    }

    /// The line and the rest of each.
    fn commit_marks(&self, job: JobId) -> impl Iterator<Item = (String, Vec<u8>)> {
        let read = |journal: &OwnedFd| {
            let mut file = io::BufReader::new(cutline_private::file_in(
                journal,
                NEWEST_COMMIT.as_ref(),
                OFlags::RDONLY,
            )?);
            let (mut line, mut rest) = (String::new(), Vec::new());
            file.read_line(&mut line)?;
            file.read_to_end(&mut rest).map(|_| (line.trim_end().to_owned(), rest))
        };
        self.journals(job).filter_map(move |(_, journal)| with_retries(|| read(&journal)).ok())
    }

    /// Gives `question` to the first `candidate` that asks, for good. Any other is told why it has to wait, and so is one
    /// that cannot write the answer down.
    pub(crate) fn break_tie(&self, job: JobId, question: &str, candidate: &str) -> Result<(), String> {
        let unsure = |path: &Path, error: io::Error| {
            format!("this member goes on alone once it can note that in {}: {error}", path.display())
        };
        // Otherwise an absent journal would not show that no rank has run.
        let working = &self.0.working_folder;
        working.metadata().map_err(|error| unsure(working, error))?;
        for path in self.0.of_job(job).journals_among_files() {
            let winner = match cutline_private::directory(&path, Missing::Fail) {
                Err(absent) if absent.kind() == io::ErrorKind::NotFound => continue,
                journal => journal.and_then(|journal| link(&journal, question, candidate)),
            };
            if winner.map_err(|error| unsure(&path, error))? != candidate {
                let link = path.join(question);
                return Err(format!(
                    "the other member has gone on without this one, says {}",
                    link.display()
                ));
            }
        }
        Ok(())
    }

    /// Opening one makes a network file system ask its server what is new there. Where there is none, no rank has run.
    fn journals(&self, job: JobId) -> impl Iterator<Item = (PathBuf, OwnedFd)> {
        let open =
            |path: PathBuf| Some((path.clone(), cutline_private::directory(&path, Missing::Fail).ok()?));
        self.0.of_job(job).journals_among_files().into_iter().filter_map(open)
    }
}

/// Tells a later allocation of the newest commit, which an archive that cannot be written would hide from it.
pub(crate) struct CommitMark {
    fence: Fence,
    /// The position and the commit of the last record that has been dealt with.
    last: ((Term, u64), Epoch),
}

impl CommitMark {
    pub(crate) fn new(fence: Fence) -> Self {
        Self { fence, last: Default::default() }
    }

    /// If the mark `is_whole`, the next run can go on from it.
    pub(crate) fn update(&mut self, record: &Record, is_whole: bool) -> io::Result<()> {
        let (position, commit) = self.last;
        // A commit that nobody has been told of may be lost without a word.
        let is_new = record.restore_point() != commit && !record.is_commit_unnoted();
        if record.position() > position && is_new && !record.is_over() {
            self.fence.mark_commit(record, is_whole)?;
            self.last = (record.position(), record.restore_point());
        }
        Ok(())
    }

    /// The archive has the run's last `record`. If it shows an older one later, the user has put that back.
    pub(crate) fn remove(&mut self, record: &Record) {
        self.last = (record.position(), record.restore_point());
        for (_, journal) in self.fence.journals(record.job) {
            let _ = rustix::fs::unlinkat(journal, NEWEST_COMMIT, rustix::fs::AtFlags::empty());
        }
    }
}

fn ousted(claim: Claim) -> String {
    format!("ousted.{}.{:016x}", claim.number, claim.owner)
}

/// Makes the link unless it is there, and returns what it then says.
fn link(journal: &OwnedFd, name: &str, text: &str) -> io::Result<String> {
    let path = format!("/proc/thread-self/fd/{}/{name}", std::os::fd::AsRawFd::as_raw_fd(journal));
    with_retries(|| match cutline_files::link::make_lasting(text, &path) {
        Ok(()) | Err(Errno::EXIST) => Ok(cutline_private::sync_names(journal)?),
        Err(error) => Err(error.into()),
    })
    .inspect_err(|error| tracing::debug!("cannot write {name} in the job's journal: {error}"))?;
    target(journal, name)
}

fn target(journal: &OwnedFd, name: &str) -> io::Result<String> {
    with_retries(|| {
        Ok(cutline_files::link::read_at(std::os::fd::AsFd::as_fd(journal), name.as_ref())?
            .to_string_lossy()
            .into_owned())
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// For a job that has run in `directory`.
    pub(crate) fn fence_in(directory: &std::path::Path, job: JobId) -> Fence {
        let (working_folder, shared) = (directory.to_owned(), vec![".".into()]);
        let places = Places { job, working_folder, shared, ..Places::default() };
        crate::Layout::create_private(&places.find_shared_journal().unwrap()).unwrap();
        Fence::new(places)
    }

    #[test]
    fn a_candidate_that_cannot_write_its_link_does_not_win() {
        let (directory, job) = (cutline_fuzz::scratch_folder(), JobId(7));
        // No file system takes this name, whoever asks.
        let outcome = fence_in(directory.path(), job).break_tie(job, &"1".repeat(300), "a");
        assert!(outcome.is_err_and(|reason| reason.contains("once it can note that")));
    }

    #[test]
    fn a_tie_goes_to_the_first_that_asks_however_often_they_ask() {
        let (directory, job) = (cutline_fuzz::scratch_folder(), JobId(7));
        let wins = |(question, who)| fence_in(directory.path(), job).break_tie(job, question, who).is_ok();
        assert_eq!([("1", "a"), ("1", "b"), ("1", "a"), ("2", "b")].map(wins), [true, false, true, true]);
    }
}
