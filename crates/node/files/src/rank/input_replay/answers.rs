//! Stops redone work that would take a script's second answer to a repeated request for the answer to the next.
//!
//! A rollback cannot undo what a script has done. If one has taken a file that the lost work had made, the redone work
//! makes that again, and the script may answer it again. That shows as the same bytes in another file, under a name for
//! which the lost work was waiting. Neither sign would do alone: scripts take output, and users repeat commands.
//! Where both happen, a steering file differs from an answer in that the rank does not wait for it.

use super::super::process::{page, settings};
use super::second_answers;
use crate::agent::{is_any_output, is_name_of_output};
use crate::read_counts::{ANSWERS, AWAITED, GONE_ON, MADE, REPEATED};
use cutline_guest::CriticalSection;
use cutline_undo::Journal;
use cutline_undo::identity::{FileId, FileSystem, Status};
use cutline_undo::reads::{Lost, Own, Read};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

/// The answer that was under way at the loss may come first, and the second answer after it.
const WATCHED_VERSIONS: u64 = 2;
/// A rank may look once for a stale answer, and then make its request.
const GONE_ON_MAX: u64 = 1;

/// The rank is about to make a file under a new name.
pub(super) fn handle_new_file(name: &Path) {
    second_answers::handle_putting(name);
    page().reads.counter(MADE.as_ref()).count.fetch_add(1, SeqCst);
}

/// Finds out whether the rank makes its output although it keeps finding nothing at `name`.
pub(super) fn handle_look(name: &Path, is_absent: bool) {
    if is_absent {
        second_answers::handle_absent(name);
    } else {
        second_answers::handle_found(name);
    }
    let reads = &page().reads;
    let is_awaited = || reads.has_counter(&name.join(AWAITED)) || second_answers::is_watched(name);
    if !reads.has_counter(MADE.as_ref()) || !is_awaited() || is_steering(name) {
        return;
    }
    let made = if is_absent { reads.count(MADE.as_ref()) } else { 0 };
    let made_before = reads.counter(&name.join(MADE)).count.swap(made, SeqCst);
    let gone_on = &reads.counter(&name.join(GONE_ON)).count;
    if !is_absent {
        gone_on.store(0, SeqCst);
    } else if ![0, made].contains(&made_before) {
        gone_on.fetch_add(1, SeqCst);
    }
}

pub(super) fn is_steering(name: &Path) -> bool {
    let (reads, key) = (&page().reads, name.join(GONE_ON));
    reads.has_counter(&key) && reads.count(&key) > GONE_ON_MAX
}

/// The redone work repeats a look for `name` that had found nothing.
pub(super) fn handle_waiting(name: &Path, lost: &Lost) {
    second_answers::handle_waiting(name);
    if lost.own.has_lost_a_file() {
        watch(name, lost, WATCHED_VERSIONS);
    }
}

/// A second answer may lie unread through further losses and commits, so the time of the first restore is kept.
fn watch(name: &Path, lost: &Lost, versions: u64) {
    let (reads, key) = (&page().reads, name.join(REPEATED));
    let was_watched = reads.counter(&name.join(AWAITED)).count.swap(versions, SeqCst) > 0;
    let since_ns = &reads.counter(&key).count;
    // A counter that is shared numbers the opens of other paths.
    if reads.has_counter(&key) {
        let is_first_restore = lost.incarnation.0 + 1 >= settings().incarnation.0;
        let first_ns = if is_first_restore { reads.restored_ns.load(SeqCst) } else { lost.rolled_back_ns };
        if was_watched {
            since_ns.fetch_min(first_ns, SeqCst);
        } else {
            since_ns.store(first_ns, SeqCst);
        }
    }
}

/// It repeats an open, and has found the bytes in a file with the status `now`.
pub(super) fn handle_redone(name: &Path, lost: &Lost, now: Status) {
    let read = &lost.entry.read;
    second_answers::handle_redone(name, lost);
    if lost.own.has_lost_a_file() && (lost.own.has_moved(name) || lost.own.has_moved(&read.real)) {
        // Otherwise the second answer has come in time to take the place of the first.
        let is_first = now.modified_ns() == read.modified_ns;
        watch(name, lost, if is_first { WATCHED_VERSIONS } else { 0 });
        is_first.then(|| has_come_before(read));
    }
}

/// It opens a version that the lost work had not read.
pub(super) fn check(
    read: &Read,
    (status, file_system): (Status, FileSystem),
    journal: &Journal,
) -> io::Result<()> {
    let (reads, key) = (&page().reads, read.path.join(AWAITED));
    if !reads.has_counter(&key) || reads.count(&key) == 0 || is_steering(&read.path) {
        return Ok(());
    }
    let is_new = !reads.has_counter(&answer_key(read));
    let is_own = || {
        let is_written = Own::so_far(journal, settings().incarnation)?.has_written(read.file);
        io::Result::Ok(is_written || is_any_output(journal, status)?)
    };
    // A request is repeated only after a restore. A file server has a clock of its own.
    let is_too_old = || {
        let restored_ns = reads.restored_ns.load(SeqCst);
        let is_before_last = status.born_ns().is_some_and(|it| it.max(status.modified_ns()) < restored_ns);
        let first_ns = reads.count(&read.path.join(REPEATED));
        if file_system.is_remote() || !is_before_last {
            Ok(false)
        } else if status.modified_ns() < first_ns {
            // A script may write its answer ahead. Giving it its name then moves only the time of change.
            Ok(status.changed_ns() < first_ns || is_placed_by_job(read, status, journal)?)
        } else {
            // The lists may have another time for what the job has itself written between two restores.
            is_name_of_output(journal, &read.real)
        }
    };
    if has_come_before(read) && !is_too_old()? && !is_own()? {
        let _shield = CriticalSection::raise();
        super::stop_for_outsider(&format!(
            "has made a file again that a script had taken from the lost work, and now finds {0} with the same bytes for the \
             second time, so that may answer the repeated request and not the next; put the request's number into the \
             answer's name and start anew with --fresh, or add --exclude {0} if the file is right",
            read.path.display()
        ));
    }
    if is_new {
        let _ = reads.counter(&key).count.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
    }
    Ok(())
}

/// Whether the job has moved or linked the file, or a directory above it, or a rollback has put it where it is.
fn is_placed_by_job(read: &Read, status: Status, journal: &Journal) -> io::Result<bool> {
    let (incarnation, epoch) = (settings().incarnation, page().epoch());
    let own = Own::so_far(journal, incarnation)?;
    // Another reader's pin moves the time of change too. Behind a link of the job's own, that is the likelier cause.
    let is_pinned_behind_link =
        status.links() > 1 && read.path.ancestors().any(|it| it.is_symlink() && own.has_moved(it));
    Ok(is_pinned_behind_link
        || own.has_moved_file(read.file)
        || read.real.parent().is_some_and(|it| own.has_moved(it))
        || journal.records(incarnation, epoch).has_record_of(read.file)?
        || journal.has_put_back(read.file)?
        || journal.is_successor(read.file)?)
}

fn answer_key(read: &Read) -> std::path::PathBuf {
    read.path.join(format!("{ANSWERS} {:?}", read.hash))
}

/// Whether the path has had these bytes with another time, and notes this one. A file that is given back keeps its time.
fn has_come_before(read: &Read) -> bool {
    page().reads.counter(&answer_key(read)).has_changed(FileId(0), read.modified_ns).1
}
