//! Looks for files that another program has taken before a commit had them: see [`Survey`].

use super::file_manager::FileManager;
use super::undo_log::Journal;
use cutline_protocol::Incarnation;
use cutline_undo::{Notice, Output, RedoneList, RollbackError, Survey, TakenFiles};
use std::io;
use std::sync::atomic::Ordering::SeqCst;

impl FileManager {
    /// Comes before a snapshot is saved. It fails if a file was taken while it was made again, and warns once if any
    /// other was. The survey is empty if nothing needs it.
    pub(super) fn survey(&self, journal: &Journal, incarnation: Incarnation) -> io::Result<Survey> {
        let (list, stops) = (journal.read_redone()?, self.places.stops_if_taken);
        let may_warn = stops && !self.has_warned_of_taking.load(SeqCst);
        let is_needed = may_warn || !list.is_empty();
        let survey =
            if is_needed { Survey::of_running_job(journal, incarnation)? } else { Survey::default() };
        let taken = TakenFiles(survey.taken());
        // Without a lease, it may have seen the work of the next rollback.
        taken.0.first().map_or(Ok(()), |_| self.permit(incarnation))?;
        check(journal, stops, (&survey, &list))?;
        if let Some(first) = taken.0.first().filter(|_| may_warn) {
            self.has_warned_of_taking.store(true, SeqCst);
            self.add_notices(vec![Notice::TakenUnsettled(first.clone(), taken.0.len() - 1)]);
        }
        Ok(survey)
    }
}

/// Fails if the job `stops` for a file that was taken while it was being made again.
pub(super) fn check(
    journal: &Journal,
    stops: bool,
    (survey, list): (&Survey, &RedoneList),
) -> io::Result<()> {
    if !stops {
        return journal.forget_taken();
    }
    let was_being_redone = |output: &&Output| {
        let mut listed =
            [&output.path, &output.first_path].into_iter().filter_map(|it| list.get(it.as_path()));
        output.taken_from.is_some_and(|epoch| listed.any(|it| it.done_at.is_none_or(|done| epoch < done)))
    };
    let mut taken = journal.noted_as_taken()?;
    let found = Vec::from_iter(survey.0.values().filter(was_being_redone).map(|it| it.path.clone()));
    // The next command must stop too, even if it goes back to a snapshot that has the file's last change.
    found.first().filter(|_| taken.is_empty()).map_or(Ok(()), |path| journal.note_taken(path))?;
    taken.extend(found);
    if taken.is_empty() { Ok(()) } else { Err(io::Error::other(RollbackError::Taken(TakenFiles(taken)))) }
}
