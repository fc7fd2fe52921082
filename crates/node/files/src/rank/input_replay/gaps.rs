//! Stops redone work at a path that somebody has changed, if the lost work may have used it and the note is missing.
//!
//! [`super::syncing`] bounds what a log can have lost. A use within those bounds that no note covers is *unsure*. It goes
//! on if the path has its last noted answer, agrees with the baselines, or has been changed by the job itself.
//!
//! The doubt ends for a path when its count passes its limit. It ends for a thread when that has itself used more new
//! paths than the lost work can have. That says nothing about any other thread or child, which may be far behind.

use super::super::kernel::nap_ns;
use super::super::process::{page, settings};
use super::names::{links_from, resolve};
use super::{InputReplay, edits, is_input, listed, noting};
use crate::agent::{handling_of, is_any_output};
use crate::places::{Domain, HIDDEN_PREFIX};
use crate::read_counts::{Counts, LOADS, Outcome, name_in_key};
use crate::read_syncs::next_slack_max;
use cutline_protocol::{Epoch, Incarnation};
use cutline_undo::changes::Handling;
use cutline_undo::identity::{FileId, Status};
use cutline_undo::reads::{Baseline, Entry, Gap, Handled, Kept, Lost, Own, Read, name_at, steps_to};
use cutline_undo::{Journal, disk};
use rustix::fs::FileType;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// A gap in this rank's log, with what one process has read of it.
pub(super) struct OpenGap {
    domain: Domain,
    gap: Gap,
    /// As of the restore, at least.
    handled: Handled,
    baselines: BTreeMap<PathBuf, Vec<Baseline>>,
}

/// How far a thread has come. A forked child goes on from there, and a new thread or program begins anew.
struct Progress {
    /// Of the paths that [`crate::read_counts::Doubt::new_paths`] allows for.
    new_paths: Cell<u64>,
    /// The [`crate::read_counts::Doubt::found_in`] of the gaps that it is beyond.
    passed: Cell<u64>,
}

cutline_guest::per_thread!(unsafe fn progress() -> &Progress = "cutline_gap_progress");

impl Progress {
    /// False if the lost work cannot have used so many.
    fn take_new_path(&self) -> bool {
        let is_left = self.new_paths.get() < page().reads.doubt.new_paths.load(SeqCst);
        self.new_paths.update(|it| it + u64::from(is_left));
        is_left
    }

    fn is_in_doubt(&self) -> bool {
        let doubt = &page().reads.doubt;
        doubt.first().is_some() && self.passed.get() != doubt.found_in.load(SeqCst)
    }
}

/// Whether the work of `incarnation` may have left a gap.
pub(super) fn has_come_after(incarnation: Incarnation) -> bool {
    page().reads.doubt.found_in.load(SeqCst) > incarnation.0
}

/// Whether the work since the cut that the rank has been restored to has left one.
pub(super) fn is_new() -> bool {
    page().reads.doubt.found_in.load(SeqCst) == settings().incarnation.0
}

/// Equal for two uses that have had the same answer.
pub(super) fn outcome(read: &Read) -> Outcome {
    let (kind, hash) = (FileType::from_raw_mode(read.mode), read.hash.unwrap_or(0) as u64);
    match read.kept {
        Kept::Absence => Outcome::ABSENT,
        Kept::Presence if kind.is_file() => {
            Outcome::of([read.mode.into(), read.size_bytes, read.modified_ns])
        }
        Kept::Presence => Outcome::of([kind.as_raw_mode().into(), 0, 0]),
        _ if kind.is_dir() => Outcome::of([read.file.0, 0, 0]),
        _ if read.size_bytes <= noting::COPY_BYTES_MAX[0] => Outcome::of([hash, read.size_bytes, 0]),
        _ => Outcome::of([read.file.0, read.size_bytes, read.modified_ns]),
    }
}

fn all(first: Incarnation) -> io::Result<Vec<(Domain, Gap)>> {
    let mut all = Vec::new();
    for (domain, journal) in settings().layout.journals() {
        all.extend(journal.gaps(settings().rank, first)?.into_iter().map(|it| (domain, it)));
    }
    Ok(all)
}

/// When a rank begins, or has been restored with `counts` that it had in incarnation `saved_in`.
pub(super) fn load(counts: &Counts, saved_in: Incarnation) -> io::Result<()> {
    let (reads, doubt) = (&page().reads, &page().reads.doubt);
    let gaps = if settings().incarnation > Incarnation(1) { all(saved_in)? } else { Vec::new() };
    let mut new_paths = BTreeSet::new();
    for (_, journal) in settings().layout.journals().filter(|_| !gaps.is_empty()) {
        let is_first =
            |it: &Entry| is_counted(&it.read) && it.numbers.start == 0 && reads.count(&it.read.path) == 0;
        new_paths
            .extend(journal.lost_reads(settings().rank, is_first)?.into_iter().map(|it| it.entry.read.path));
    }
    doubt.new_paths.fetch_add(new_paths.len() as u64, SeqCst);
    for (_, gap) in gaps {
        let mut limits = BTreeMap::new();
        if gap.incarnation == saved_in {
            limits.extend(counts.limits());
        }
        for entry in gap.entries(settings().rank)?.iter().filter(|it| is_counted(&it.read)) {
            let limit = limits.entry(reads.place_of(&entry.read.path)).or_default();
            // A child may have logged an older limit just after the rank's next one. Only a use that was synced lowers it.
            if entry.limit.slack == 0 || entry.limit.end > limit.end {
                *limit = entry.limit;
            }
        }
        for (place, limit) in limits {
            reads.at(place).unsure_end.fetch_max(limit.end, SeqCst);
            reads.at(place).unsure_slack.fetch_max(limit.slack, SeqCst);
        }
        let _ = doubt.first_incarnation.compare_exchange(0, saved_in.0.max(1), SeqCst, SeqCst);
        doubt.new_paths.fetch_add(gap.paths + gap.missing, SeqCst);
        doubt.found_in.store(settings().incarnation.0, SeqCst);
        if gap.paths > 0 {
            doubt.burst_found_in.store(settings().incarnation.0, SeqCst);
        }
    }
    Ok(())
}

/// Before a snapshot with those `counts` commits.
pub(super) fn hold(counts: &Counts, epoch: Epoch) -> io::Result<()> {
    let Some(first) = counts.first_gap() else { return Ok(()) };
    all(first)?.iter().try_for_each(|(_, gap)| gap.hold(epoch))
}

fn is_counted(read: &Read) -> bool {
    !read.is_own && !read.path.ends_with(LOADS)
}

/// The redone work has made use `number`, of which it has the note `read`.
pub(super) fn handle_redone(read: &Read, number: u64) {
    if page().reads.doubt.first().is_some() && is_counted(read) {
        page().reads.counter(&read.path).set_outcome(outcome(read));
        (read.kept != Kept::Absence).then(|| page().reads.note_foreign(name_in_key(&read.path)));
        (number == 0).then(|| progress().take_new_path());
    }
}

/// Whether use `number` of `key` is known to be unsure.
pub(super) fn is_unsure(key: &Path, number: u64) -> bool {
    progress().is_in_doubt() && number < page().reads.counter(key).unsure_end.load(SeqCst)
}

impl InputReplay {
    /// Comes before the note of a use. `copy` is that of a listing.
    pub(super) fn check_gaps(&mut self, domain: Domain, read: &Read, copy: &[u8]) -> io::Result<()> {
        let (doubt, counter) = (&page().reads.doubt, page().reads.counter(&read.path));
        let Some(first) = doubt.first() else {
            self.gaps = None;
            return Ok(());
        };
        if !progress().is_in_doubt() {
            return Ok(());
        }
        // A look is noted again when it is redone.
        let covers = |it: &std::sync::Arc<Lost>| it.entry.numbers.contains(&read.first);
        if self.lost.as_ref().and_then(|it| it.get(&*read.path)).is_some_and(|all| all.iter().any(covers)) {
            return Ok(());
        }
        if self.gaps.is_none() {
            let open = |(domain, gap): (_, Gap)| {
                Ok(OpenGap { domain, handled: gap.handled()?, gap, baselines: BTreeMap::new() })
            };
            self.gaps = Some(all(first)?.into_iter().map(open).collect::<io::Result<_>>()?);
        }
        let mut gaps = Vec::from_iter(self.gaps.iter_mut().flatten().filter(|it| it.domain == domain));
        // What was the lost work's own may be from before a cut this time.
        let was_own = |it: &&mut OpenGap| {
            read.kept != Kept::Absence && (it.handled.has_name(&read.real) || it.handled.has_file(read.file))
        };
        if read.first == 0 && !gaps.is_empty() && !gaps.iter().any(was_own) && !progress().take_new_path() {
            progress().passed.set(doubt.found_in.load(SeqCst));
            return Ok(());
        }
        // No limit and no baseline bounds what a missing entry had found.
        let end = counter.unsure_end.load(SeqCst);
        for torn in gaps.iter().filter(|it| read.first < end + it.gap.missing && it.gap.missing > 0) {
            let found =
                super::what_is_at(&read.real)?.filter(|it| it.1.is_regular() && read.kept != Kept::Absence);
            if found.is_some_and(|it| torn.gap.is_made_or_written_since_cut(it.1))
                && counter.outcome() != outcome(read)
                && !settings().is_begun_anew
                && gaps[0].is_changed_by_another(&read.real)?
            {
                stop(name_in_key(&read.path));
            }
        }
        let (found_in, end) = (doubt.burst_found_in.load(SeqCst) as u32, counter.unsure_end.load(SeqCst));
        if gaps.iter().any(|it| it.gap.paths > 0)
            && !super::syncing::is_kept_out_of_bursts(&read.path, counter)
            && counter.widened_in.swap(found_in, SeqCst) != found_in
        {
            let slack = next_slack_max(counter.unsure_slack.load(SeqCst));
            counter.unsure_end.fetch_max(end.max(read.first) + 1 + u64::from(slack), SeqCst);
        }
        // Only once, since another of the rank's processes may just be storing this very outcome.
        let last = counter.outcome();
        if read.first >= counter.unsure_end.load(SeqCst) || last == outcome(read) {
            return Ok(());
        }
        // That the job has moved a name excuses only what the job has put there.
        for step in ways_to(name_in_key(&read.path)) {
            if let Some(oldest) = gaps.first().filter(|_| read.is_file() || !settings().is_begun_anew)
                && oldest.gap.is_exchanged(&step, &oldest.handled)?
                && !settings().layout.excludes(&step)
            {
                stop(&step);
            }
        }
        // A new command that begins the work anew is meant to find the files that have come since.
        let mut changed = BTreeSet::new();
        for gap in gaps.iter_mut().filter(|_| read.is_file() || !settings().is_begun_anew) {
            match read.kept {
                Kept::Listing => changed.extend(gap.changes_in_listing(&read.real, copy)?),
                _ => changed.extend(gap.has_changed(read, last)?.then(|| name_in_key(&read.path).into())),
            }
        }
        // The oldest gap knows of all that the job has done since.
        for (path, oldest) in changed.iter().filter_map(|it| Some((it, gaps.first()?))) {
            let is_own = match read.kept {
                Kept::Listing => oldest.is_own_name(path, 0)?,
                _ => oldest.is_own_change(read, last)?,
            };
            let file = if read.kept == Kept::Listing { path } else { &*read.real };
            (!is_own || oldest.is_changed_by_another(file)?).then(|| stop(path));
        }
        Ok(())
    }
}

impl OpenGap {
    fn baselines(&mut self, directory: &Path) -> io::Result<&[Baseline]> {
        if !self.baselines.contains_key(directory) {
            self.baselines.insert(directory.into(), self.gap.baselines(directory)?);
        }
        Ok(&self.baselines[directory])
    }

    /// True also if there is no baseline, since the lost work has then synced each first note.
    fn agrees_with_baselines(&mut self, path: &Path) -> io::Result<bool> {
        let journal = self.gap.journal.clone();
        for step in path.ancestors() {
            let Some(name) = step.file_name().map(Path::new) else { continue };
            let baselines = self.baselines(disk::parent(step))?;
            for baseline in baselines.iter().filter(|it| it.has(name) || !settings().is_begun_anew) {
                let agrees = match step == path {
                    true => baseline.agrees_with(path, &journal)?,
                    false => baseline.has(name) || Status::at(path).is_err(),
                };
                if !agrees {
                    return Ok(false);
                }
            }
            if !baselines.is_empty() {
                break;
            }
        }
        Ok(true)
    }

    /// `last` is what the path's last use has found, which this one has not.
    fn has_changed(&mut self, read: &Read, last: Outcome) -> io::Result<bool> {
        let mut paths = Vec::from_iter(links_from(name_in_key(&read.path)));
        // Whoever reads, renames or removes a symbolic link has no use for its target.
        if read.kept == Kept::Source && FileType::from_raw_mode(read.mode).is_symlink() {
            paths.truncate(1);
        }
        let link = Outcome::of([FileType::Symlink.as_raw_mode().into(), 0, 0]);
        let mut has_changed = match last {
            Outcome::UNKNOWN => false,
            Outcome::ABSENT_BEFORE_CUT => read.kept != Kept::Absence && self.has_come_since_cut(&paths)?,
            // A symbolic link that leads nowhere is there for `lstat`, and not for `stat`.
            _ if paths.len() > 1
                && [last, outcome(read)].iter().all(|it| [Outcome::ABSENT, link].contains(it)) =>
            {
                self.has_come_since_cut(&paths)?
            }
            _ => true,
        };
        for path in paths.iter().filter(|it| is_input(it)) {
            has_changed = has_changed || !self.agrees_with_baselines(path)?;
        }
        Ok(has_changed)
    }

    fn is_own_change(&self, read: &Read, last: Outcome) -> io::Result<bool> {
        let (name, kind) = (name_in_key(&read.path), FileType::from_raw_mode(read.mode));
        let paths = Vec::from_iter(links_from(name));
        // The job has emptied this name, and that says nothing about the file that has come to it.
        let is_delivery = last == Outcome::ABSENT && kind.is_file() && paths.len() == 1;
        Ok(match is_delivery && !self.gap.journal.is_remote()? {
            true => {
                self.is_own_file(read.file, name)? || self.is_own_name(&read.real, 1)? || {
                    // A rank notes a file as the job's only after it has made it.
                    nap_ns(1_000_000_000);
                    self.is_own_file(read.file, name)?
                }
            }
            false => {
                let is_own = |found, path| Ok::<_, io::Error>(found || self.is_own_name(path, 0)?);
                paths.iter().map(|it| &**it).chain([&*read.real]).try_fold(false, is_own)?
                    || (kind.is_file() && self.is_own_file(read.file, name)?)
            }
        })
    }

    /// The job may have used a name, and somebody else may have changed it all the same. Each look comes before the
    /// records that would explain it.
    fn is_changed_by_another(&self, path: &Path) -> io::Result<bool> {
        let (journal, found) = (&self.gap.journal, super::what_is_named(path, false)?);
        if is_ours(path) || !is_input(path) || resolve(path)?.is_none() {
            return Ok(false);
        }
        if let Some((file, status)) = found.as_ref().filter(|it| it.1.is_regular()) {
            return Ok(self.gap.has_come_since_cut(file, *status)
                && !(self.gap.is_only_pinned_since_cut(*status) && self.is_own_name(path, 1)?)
                && !self.explains(path, file.id, *status)?);
        }
        if journal.has_record_of_name(path)? {
            return Ok(false);
        }
        let handled = self.gap.handled()?;
        if handled.has_name(path) {
            return Ok(handled.differs_from_rollback(path, found.as_ref().map(|it| it.1)));
        }
        // The job may have moved or made a directory above it.
        let has_had_it = |it: &Baseline| it.has_had(path);
        let has_gone = found.is_none() && self.gap.baselines(disk::parent(path))?.iter().any(has_had_it);
        Ok(has_gone && !is_output(journal, path, false)?)
    }

    /// Whether the job has put `file` at `path`, and made any change to its bytes since the cut.
    fn explains(&self, path: &Path, file: FileId, status: Status) -> io::Result<bool> {
        let (journal, incarnation) = (&self.gap.journal, settings().incarnation);
        if name_at(path).map_or(Ok(false), |it| journal.may_have_filled(incarnation, &it))?
            || edits::is_being_written(journal, file)?
            || Own::so_far(journal, incarnation)?.has_written(file)
            || journal.is_successor(file)?
            || is_any_output(journal, status)?
        {
            return Ok(true);
        }
        let handling = handling_of(journal, file)?;
        let is_named = || io::Result::Ok(handling.is_some() || self.is_own_file(file, path)?);
        Ok(handling == Some(Handling::Written) || (!self.gap.is_written_since_cut(status) && is_named()?))
    }

    /// Whether the stamps say that anything on the way through `paths` has come to its name since the cut.
    fn has_come_since_cut(&self, paths: &[PathBuf]) -> io::Result<bool> {
        for path in BTreeSet::from_iter(paths.iter().flat_map(|it| it.ancestors())) {
            if let Some((file, status)) = super::what_is_named(path, false)?
                && !self.handled.has_file(file.id)
                && self.gap.has_come_since_cut(&file, status)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn changes_in_listing(&mut self, directory: &Path, entries: &[u8]) -> io::Result<BTreeSet<PathBuf>> {
        let (now, mut changed) = (BTreeSet::from_iter(listed::names_in(entries)), BTreeSet::new());
        for baseline in self.baselines(directory)? {
            changed
                .extend(now.symmetric_difference(&baseline.names().collect()).map(|it| directory.join(it)));
        }
        Ok(changed)
    }

    /// Whether the job or cutline has made or removed `path`, or a directory above it. The records of the `skipped` last
    /// names do not count.
    fn is_own_name(&self, path: &Path, skipped: usize) -> io::Result<bool> {
        let (journal, names) = (&self.gap.journal, || path.ancestors().skip(skipped));
        if names().any(|it| self.handled.has_name(it))
            || is_ours(path)
            || (is_input(path) && resolve(path)?.is_none())
        {
            return Ok(true);
        }
        // In this order, since a commit drops records only once the others have their names.
        for name in names() {
            if journal.has_record_of_name(name)? {
                return Ok(true);
            }
        }
        let handled = self.gap.handled()?;
        Ok(names().any(|it| handled.has_name(it)) || is_output(journal, path, skipped > 0)?)
    }

    fn is_own_file(&self, file: FileId, name: &Path) -> io::Result<bool> {
        let journal = &self.gap.journal;
        let is_listed = || super::what_is_at(name)?.map_or(Ok(false), |it| is_any_output(journal, it.1));
        Ok(!journal.recorded_from(Epoch(0), &[file].into())?.is_empty()
            || Own::so_far(journal, settings().incarnation)?.has_written(file)
            || self.gap.handled()?.has_file(file)
            || journal.is_successor(file)?
            || is_listed()?)
    }
}

/// [`steps_to`], each without a symbolic link before its last part.
fn ways_to(path: &Path) -> BTreeSet<PathBuf> {
    let real = |step: &PathBuf| Some(step.parent()?.canonicalize().ok()?.join(step.file_name()?));
    steps_to(path).iter().filter_map(real).collect()
}

fn is_output(journal: &Journal, path: &Path, is_file: bool) -> io::Result<bool> {
    if is_file {
        return crate::agent::is_name_of_output(journal, path);
    }
    super::owners::has_outputs_in(journal, path)
}

/// A name that cutline makes, or a network client for a deleted file.
pub(super) fn is_ours(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    settings().layout.reserved().contains(path)
        || name.starts_with(HIDDEN_PREFIX)
        || name.contains(".set-aside-")
        || cutline_undo::search::is_placeholder(path)
}

fn stop(name: &Path) {
    super::stop_for_outsider(&format!(
        "may be redoing lost work that had used {0}, which has been changed since, and a machine has failed before it had \
         synced its last notes; add --exclude {0} to have the job use what is there now, or start anew with --fresh",
        name.display()
    ));
}
