//! Stops redone work in which another rank has taken a task whose input has been changed since.
//!
//! Opens are replayed rank by rank. In a task farm the old version then goes to the wrong open, or to none. Either way
//! the rank that had read it goes *astray*: it opens the path for another reason than it did, out of turn, or never again. That alone
//! is no harm, since a program may poll by the clock. It is if the ranks take turns at the path, so that what one of
//! them has not read, another has.

use super::super::process::{hooks, page, settings};
use super::{Answer, InputReplay, edits, judge, may_have_lost, what_is_at, with};
use crate::rank::operation::{self, Stall};
use crate::read_counts::LOADS;
use cutline_guest::CriticalSection;
use cutline_undo::identity::FileId;
use cutline_undo::reads::{Entry, Kept, Limit, Lost, Read};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

/// Stands for all that can have told this process what to do: the messages that it has received, and the names among
/// the inputs that the rank has asked for.
pub(super) fn context() -> u64 {
    (hooks().received)().wrapping_add(page().reads.names.load(SeqCst))
}

/// For a rank that is about to exit with 0.
pub fn check_all_redone() {
    super::owed::check(None);
    check_edits();
    if may_have_lost() || page().reads.may_have_any_astray() {
        operation::change(&[], || Ok::<_, Stall>(check_tasks(true).map(|()| 0)?));
    }
}

/// For any process that is about to exit.
pub(in super::super) fn check_edits() {
    if edits::is_watching() {
        operation::change(&[], || Ok::<_, Stall>(edits::check_all().map(|()| 0)?));
    }
}

/// Before the lost work's version of `name` is handed out in the place of another.
pub(super) fn check_context(name: &Path, lost: &Lost) -> io::Result<()> {
    let (Entry { read, numbers, .. }, number) = (&lost.entry, page().reads.count(name));
    // If any open of this version comes out of order, so does the last.
    let is_judged = number == read.first || number + 1 == numbers.end;
    if (number == read.first && read.context != context()) || (is_judged && is_out_of_order(lost)?) {
        page().reads.note_astray(name);
        are_turns_taken(lost)?.then(|| stop(name));
    }
    Ok(())
}

/// Before a commit drops the other ranks' logs, and at the rank's end. The program's calls go on meanwhile.
pub(super) fn check_tasks(is_end: bool) -> io::Result<()> {
    let (layout, is_astray) = (&settings().layout, |it: &Entry| page().reads.may_be_astray(&it.read.path));
    let is_wanted = |it: &Entry| {
        it.read.is_file()
            // That is no path, and a rank's program is compared when it is loaded.
            && !it.read.path.ends_with(LOADS)
            && (is_astray(it) || it.numbers.start >= page().reads.count(&it.read.path))
            && !layout.excludes(&it.read.path)
            && !layout.excludes(&it.read.real)
    };
    for (_, journal) in layout.journals() {
        // All ranks' notes are read once, and again only for a verdict that counts.
        let (mut own, mut compared) = (None, BTreeSet::new());
        for lost in journal.lost_reads(settings().rank, is_wanted)? {
            let name = &*lost.entry.read.path;
            let (now, then) = (what_is_at(name)?, &lost.entry.read);
            // This spares reading every input that is still due.
            let is_untouched = now.as_ref().is_some_and(|(it, status)| {
                (it.id, status.size_bytes(), status.modified_ns())
                    == (then.file, then.size_bytes, then.modified_ns)
            });
            let is_changed = |answer| matches!(answer, Answer::Instead(_) | Answer::Stop(_));
            if is_untouched
                || compared.contains(&(name.to_path_buf(), lost.incarnation))
                || !is_changed(judge(&lost, now, &mut own)?)
                || !is_changed(judge(&lost, what_is_at(name)?, &mut None)?)
            {
                continue;
            }
            compared.insert((name.to_path_buf(), lost.incarnation));
            if with(|it| it.taken_in_turns.contains(name)) || are_turns_taken(&lost)? {
                (is_end || is_astray(&lost.entry) || is_out_of_order(&lost)?).then(|| stop(name));
                with(|it| it.taken_in_turns.insert(name.into()));
            }
        }
    }
    Ok(())
}

/// Whether another rank has already been given a later version than the one that this rank is still to read again. No plain
/// run has that order.
fn is_out_of_order(lost: &Lost) -> io::Result<bool> {
    let then = &lost.entry.read;
    lost.journal.any_use_of(then, |rank, incarnation, Entry { read, numbers, .. }| {
        let is_later = (read.is_file() && !numbers.is_empty())
            || (read.kept == Kept::Redone && read.changed_ns > then.changed_ns);
        rank != settings().rank
            && incarnation == settings().incarnation
            && is_later
            && version(read) != version(then)
    })
}

fn version(read: &Read) -> (FileId, u64, u64) {
    (read.file, read.size_bytes, read.modified_ns)
}

/// Whether another rank has read the path too, or has missed it only this time, and yet has not read the same versions as this
/// one in the lost work, as it would of a steering file.
fn are_turns_taken(lost: &Lost) -> io::Result<bool> {
    let (mut versions, mut others, mut lookers) =
        (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new(), BTreeSet::new());
    lost.journal.any_use_of(&lost.entry.read, |rank, incarnation, Entry { read, .. }| {
        let is_later = incarnation > lost.incarnation;
        if read.is_file() || (read.kept == Kept::Absence && is_later && !lookers.contains(&rank)) {
            others.insert(rank);
        } else if !is_later {
            lookers.insert(rank);
        }
        if read.is_file() && incarnation == lost.incarnation {
            versions.entry(rank).or_default().insert(version(read));
        }
        false
    })?;
    Ok(others.iter().any(|it| *it != settings().rank && versions.get(it) != versions.get(&settings().rank)))
}

impl InputReplay {
    /// For [`is_out_of_order`].
    pub(super) fn note_redone(&mut self, name: &Path, lost: &Lost) -> io::Result<()> {
        let then = &lost.entry.read;
        if then.is_foreign
            && page().reads.count(name) == then.first
            && let Some((domain, _)) =
                settings().layout.journals().find(|it| it.1.directory == lost.journal.directory)
        {
            self.follow_cut();
            let read = Read { kept: Kept::Redone, is_own: true, is_foreign: false, ..then.clone() };
            self.append(domain, &read, (0, true, Limit::default()), &[])?;
        }
        Ok(())
    }
}

fn stop(name: &Path) {
    let _shield = CriticalSection::raise();
    super::stop_for_outsider(&format!(
        "had read {0} in work that was lost, and that file has been changed since; the ranks have shared out the work \
         differently this time, so it is not known which of them is to get which version; give each task's input a name of \
         its own, keep it until the job has ended, and start anew with --fresh, or add --exclude {0} if any version will do",
        name.display()
    ));
}
