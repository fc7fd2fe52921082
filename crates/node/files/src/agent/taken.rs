//! Looks for files that another program has taken before a commit had them: see [`Survey`].

use super::file_manager::FileManager;
use super::outputs;
use super::undo_log::Journal;
use crate::places::{Domain, Layout, Places};
use cutline_protocol::{Epoch, Incarnation};
use cutline_undo::identity::RawPath;
use cutline_undo::{Lease, Notice, Output, RedoneList, RollbackError, Survey, TakenFiles, parallel};
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

/// Each taken file that is noted costs a sync, and the message names no more.
const NOTED_MAX: usize = 20;
/// For the sake of a warning alone, a snapshot looks at so many names on average.
const WARNING_NAMES_MAX: usize = 100;

impl FileManager {
    /// Comes before a snapshot is saved. It fails if a file was taken while it was made again, and warns once if any
    /// other was. The survey is empty if nothing needs it.
    pub(super) fn survey(&self, journal: &Journal, incarnation: Incarnation) -> io::Result<Survey> {
        let (list, stops) = (journal.read_redone()?, self.places.stops_if_taken);
        let may_warn = stops && !self.has_warned_of_taking.load(SeqCst);
        let count_down = |it: usize| it.checked_sub(1);
        let is_needed = !list.is_empty()
            || (may_warn && self.surveys_to_skip.fetch_update(SeqCst, SeqCst, count_down).is_err());
        let take = || parallel::allow(|| Survey::of_running_job(journal, incarnation));
        let survey = if is_needed { take()? } else { Survey::default() };
        self.surveys_to_skip.fetch_max(survey.0.len() / WARNING_NAMES_MAX, SeqCst);
        let taken = TakenFiles(survey.taken());
        // Without a lease, it may have seen the work of the next rollback.
        taken.0.first().map_or(Ok(()), |_| self.permit(incarnation))?;
        note_unasked(&self.places, (journal, incarnation), &list, &|| self.permit(incarnation))?;
        check(journal, stops, (&survey, &list))?;
        if let Some(first) = taken.0.first().filter(|_| may_warn) {
            self.has_warned_of_taking.store(true, SeqCst);
            self.add_notices(vec![Notice::TakenUnsettled(first.clone(), taken.0.len() - 1)]);
        }
        Ok(survey)
    }

    /// Comes when a snapshot finds outputs `missing`. The block itself has changed these `names` since its last.
    pub(super) fn warn_of_taken_outputs(
        &self,
        (journal, incarnation): (&Journal, Incarnation),
        missing: &BTreeSet<RawPath>,
        names: &BTreeSet<PathBuf>,
    ) {
        if !self.places.stops_if_taken || self.has_warned_of_taking.load(SeqCst) {
            return;
        }
        let is_others = |path: &&RawPath| !path.ancestors().any(|it| names.contains(it));
        let others = BTreeSet::from_iter(missing.iter().filter(is_others));
        let find = || {
            let (floor, told) = (journal.floor()?, outputs::told(journal, None, Epoch(u64::MAX))?);
            let others = others.iter().filter(|it| !told.contains(**it)).map(|it| it.to_path_buf()).collect();
            let taken = journal.taken_outputs((incarnation.next(), floor), others)?;
            // A commit or the next rollback may have been removing the records.
            self.permit(incarnation)?;
            io::Result::Ok(if journal.floor()? == floor { taken } else { BTreeSet::new() })
        };
        // If this fails, the next such file brings the warning.
        let taken = find().unwrap_or_default();
        if let Some(first) = taken.first() {
            self.has_warned_of_taking.store(true, SeqCst);
            self.add_notices(vec![Notice::TakenUnasked(first.clone(), taken.len() - 1)]);
        }
    }

    /// Comes before the files are rolled back to `epoch`, which then stops for what is noted here. See [`Journal::taken_outputs`].
    pub(super) fn note_taken_outputs(
        &self,
        (domain, journal): (Domain, &Journal),
        epoch: Epoch,
        incarnation: Incarnation,
    ) -> Result<(), RollbackError> {
        let find = || {
            if !self.places.stops_if_taken {
                return Ok(BTreeSet::new());
            }
            let mut outputs = outputs::untold_at((domain, journal), epoch)?;
            outputs.retain(|it| !self.layout.excludes(it));
            journal.taken_outputs((incarnation, epoch), outputs)
        };
        let failed = RollbackError::at::<io::Error>(&journal.directory);
        for path in find().map_err(&failed)?.iter().take(NOTED_MAX) {
            // Without a lease, it may have seen the work of the next rollback.
            self.await_lease(incarnation)?;
            journal.note_taken(path).map_err(&failed)?;
        }
        Ok(())
    }
}

/// Likewise for a script that takes them only after the rollback, before a commit has all that the lost work had shown it.
/// The next [`check`] then fails. False if there is no more need to look.
pub(super) fn note_unasked(
    places: &Places,
    (journal, incarnation): (&Journal, Incarnation),
    list: &RedoneList,
    lease: Lease,
) -> io::Result<bool> {
    if !places.stops_if_taken || list.is_empty() {
        return Ok(false);
    }
    let (restored, floor) = (journal.last_target()?, journal.floor()?);
    let first = floor.max(restored);
    if list.values().all(|it| it.done_at.is_some_and(|done| done <= first)) {
        return Ok(false);
    }
    let layout = Layout::find(places);
    let known = super::unasked::journals(&layout).find(|it| it.1.directory == journal.directory);
    let Some((domain, _)) = known else { return Ok(false) };
    let told = journal.newest_told()?;
    // A commit may be removing the lists and the records. The next look then does this.
    let find =
        || journal.gone_outputs((incarnation.next(), first), outputs::untold_at((domain, journal), first)?);
    let gone = find().unwrap_or_default();
    if gone.is_empty() || journal.floor()? != floor || journal.newest_told()? != told {
        return Ok(true);
    }
    let mut gone = gone.iter().filter(|it| !layout.excludes(it)).take(NOTED_MAX);
    gone.try_for_each(|path| lease().and_then(|()| journal.note_taken(path))).map(|()| true)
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
