//! Chooses where a kept file goes. By default that may be the archive, which must not hold the job up if it is full or
//! hangs. The copy then goes beside the undo journal, without which the job could not go on in any case.

use crate::places::Places;
pub use cutline_undo::unproved::UNWATCHED_THREAD;
use cutline_undo::unproved::{Keeping, within};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, TryRecvError};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

pub(crate) const SECOND_PLACE: &str = ".cutline-kept-files";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// For one write or sync. An archive may answer, and yet never finish those.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const QUESTION_GAP: Duration = Duration::from_secs(1);

impl Places {
    /// The job's directory for the copies that the archive cannot take. `None` if they do not go to the archive.
    pub fn second_kept_files(&self) -> Option<PathBuf> {
        self.state.get(1).filter(|(archive, _)| self.kept_files.starts_with(archive))?;
        let beside_journal = self.find_shared_journal().map(|it| it.with_file_name(SECOND_PLACE));
        let place = beside_journal.unwrap_or_else(|| self.working_folder.join(SECOND_PLACE));
        Some(place.join(self.job.to_string()))
    }

    /// Whether `path` is among kept files in an archive that does not answer.
    pub fn is_in_hung_archive(&self, path: &Path) -> bool {
        path.starts_with(&self.kept_files) && self.second_kept_files().is_some() && !answers(&self.kept_files)
    }

    /// Where the next copy is tried first.
    pub(super) fn choose_kept_files(&self) -> PathBuf {
        let is_unmounted = || self.state.get(1).is_some_and(|(archive, _)| !archive.exists());
        let second = self.second_kept_files().filter(|_| !answers(&self.kept_files) || is_unmounted());
        second.unwrap_or_else(|| self.kept_files.clone())
    }

    /// Where a rollback's copies are tried first.
    pub(super) fn choose_keeping(&self) -> Keeping {
        match self.choose_kept_files() {
            place if self.is_in_archive(&place) => Keeping::UnlessItHangs(place, STEP_TIMEOUT),
            place => Keeping::In(place),
        }
    }

    fn is_in_archive(&self, place: &Path) -> bool {
        place == self.kept_files && self.second_kept_files().is_some()
    }

    /// Like [`Self::unless_it_hangs`], for `work` that syncs.
    pub(super) fn sync_unless_it_hangs(
        &self,
        place: &Path,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        if !self.is_in_archive(place) {
            return work();
        }
        self.unless_it_hangs(place, || {
            within(STEP_TIMEOUT, work).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
        })
    }

    /// Does `work` in `place`. In the archive it is left behind if that stops answering, so it must do no harm later.
    pub(super) fn unless_it_hangs(
        &self,
        place: &Path,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        if !self.is_in_archive(place) {
            return work();
        }
        let (done, outcome) = mpsc::channel();
        std::thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || done.send(work()))?;
        loop {
            match outcome.recv_timeout(QUESTION_GAP) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) if answers(place) => {}
                Err(_) => return Err(io::ErrorKind::TimedOut.into()),
            }
        }
    }
}

/// Asks for a change that cannot succeed. While an earlier one is stuck, the answer is no at once.
fn answers(directory: &Path) -> bool {
    static STUCK: Mutex<Option<Receiver<()>>> = Mutex::new(None);
    let mut stuck = STUCK.lock().unwrap_or_else(PoisonError::into_inner);
    stuck.take_if(|it| it.try_recv() != Err(TryRecvError::Empty));
    if stuck.is_none() {
        let ((done, answer), directory) = (mpsc::channel(), directory.to_owned());
        let _ = std::thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || {
            let absent = format!(".{:016x}", super::temporary::random());
            let _ =
                directory.ancestors().find(|it| it.exists()).map(|it| std::fs::remove_dir(it.join(absent)));
            done.send(())
        });
        *stuck = (answer.recv_timeout(ANSWER_TIMEOUT) == Err(RecvTimeoutError::Timeout)).then_some(answer);
    }
    stuck.is_none() && !cutline_undo::unproved::is_stuck()
}
