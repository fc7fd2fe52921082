//! Under `--if-taken stop`, stops a rank that may be about to take a second answer to a request that it has repeated.
//!
//! A script that leaves the request where it is gives itself away only by its answers. If another program's file has come
//! to a name for which the lost work was waiting, with no snapshot since the rank last put a file in place, that may have
//! been a request. The script then meets it twice, and no file call tells which request a further file there answers.
//!
//! The rank need not have waited, or have made the request. So once it has removed another program's file that came
//! before the restore, the next file there stops it too, if no snapshot came in between and the job has withdrawn a request.

use super::super::process::{hooks, page, settings};
use super::{domain_of_input, is_due};
use crate::agent::is_name_of_output;
use crate::read_counts::LOOKS;
use cutline_guest::stack::with_room;
use cutline_undo::identity::{Inode, Status, kernel_name};
use cutline_undo::reads::Lost;
use cutline_undo::{Journal, Name, TakenFiles, disk};
use rustix::fd::AsFd;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

// The keys of counters, which are part of the rank's image.
/// The [`moment`] at which the rank last put a file in place.
const PUT_AT: &str = "\0put at";
/// For a name: that moment, as it was when the rank repeated a wait there.
const ASKED_AT: &str = "\0asked at";
/// How often it has looked there in vain since. A single look is no wait.
const VAIN_LOOKS: &str = "\0vain looks";
/// Whether a request that was lost may have been answered there, and the last file that has come.
const STAGE: &str = "\0answered";
const LAST_FILE: &str = "\0last answer";
/// The moment at which the rank has removed another program's file from there, that file, and its directory.
const REMOVED_AT: &str = "\0removed at";
const REMOVED_FILE: &str = "\0removed answer";
const REMOVED_FROM: &str = "\0removed from";
/// The incarnation in which the next file has been judged.
const JUDGED_IN: &str = "\0judged in";

const HAS_COME: u64 = 1;
const WAS_RECEIVED_BY_LOST_WORK: u64 = 2;

/// None if the table is full, since a shared counter numbers the opens of other paths.
fn counter(key: &Path) -> Option<&'static AtomicU64> {
    Some(&page().reads.counter(key).count).filter(|_| page().reads.has_counter(key))
}

fn value(key: &Path) -> u64 {
    if page().reads.has_counter(key) { page().reads.count(key) } else { 0 }
}

/// The incarnation and the epoch.
fn moment() -> u64 {
    settings().incarnation.0 << 32 | u64::from(page().epoch().0 as u32)
}

fn is_since_restore(then: u64) -> bool {
    then >> 32 == moment() >> 32
}

fn is_active() -> bool {
    settings().stops_if_taken && settings().incarnation.0 > 1
}

/// The rank is about to make, write, rename or link a file, which may be a request.
pub(super) fn handle_putting(name: &Path) {
    let _shield = cutline_guest::Shield::raise();
    if is_active() && !settings().layout.excludes(name) {
        counter(PUT_AT.as_ref()).inspect(|it| it.store(moment(), SeqCst));
    }
}

/// The redone work repeats a look for `name` that had found nothing. What is there now is hidden from it.
pub(super) fn handle_waiting(name: &Path) {
    if begin_watching(name) {
        note_file(name, false, false);
    }
}

/// An open has found at `name` what the lost work had read. A quick script has answered before the first look.
pub(super) fn handle_redone(name: &Path, lost: &Lost) {
    if is_active() && lost.own.has_moved(&lost.entry.read.real) && begin_watching(name) {
        note_file(name, true, false);
    }
}

/// A look or an open has found `name`. It `is_steering` if the rank makes its output whether or not that is there.
pub(super) fn handle_found(name: &Path, is_steering: impl Fn() -> bool) {
    if has_removed(name) && !is_due(&name.join(LOOKS)) {
        or_fail(name, || check_successor(name, is_steering()));
    }
    if is_watched(name) {
        let is_redone = is_due(&name.join(LOOKS));
        let may_stop = value(&name.join(STAGE)) == WAS_RECEIVED_BY_LOST_WORK || !is_steering();
        note_file(name, is_redone, may_stop && !is_redone);
    }
}

/// The rank is about to remove or rename the regular `file` at `name`, as the lost work did if that `is_redone`.
pub(super) fn handle_removal(
    name: &Path,
    (file, status): &(Inode, Status),
    is_redone: bool,
) -> io::Result<()> {
    // A job that has begun again has no such time, and a file server has a clock of its own.
    let restored_ns =
        Some(page().reads.restored_ns.load(SeqCst)).filter(|it| *it > 0 && !file.file_system.is_remote());
    if !is_redone && status.born_ns().zip(restored_ns).is_some_and(|(born, restored)| born > restored) {
        return Ok(());
    }
    let is_judged = || value(&name.join(JUDGED_IN)) == settings().incarnation.0;
    let was_looked_at = || page().reads.has_counter(&name.join(LOOKS));
    if is_active() && was_looked_at() && !is_judged() && foreign_place(name, file)?.is_some() {
        counter(&name.join(REMOVED_FILE))
            .inspect(|it| it.store(file.id.0, SeqCst))
            .and_then(|_| counter(&name.join(REMOVED_FROM)).zip(directory_of(name)))
            .inspect(|(it, directory)| it.store(directory.id.0, SeqCst))
            .and_then(|_| counter(&name.join(REMOVED_AT)))
            .inspect(|it| it.store(moment(), SeqCst));
    }
    Ok(())
}

/// Whether the file that follows a removal at `name` has yet to be judged.
pub(super) fn has_removed(name: &Path) -> bool {
    is_active() && is_since_restore(value(&name.join(REMOVED_AT)))
}

fn check_successor(name: &Path, is_steering: bool) -> io::Result<()> {
    let is_another = |it: &Inode| it.glance.is_regular() && it.id.0 != value(&name.join(REMOVED_FILE));
    let Some(file) = Inode::open(name).ok().flatten().filter(is_another) else { return Ok(()) };
    let removed_at = counter(&name.join(REMOVED_AT)).map(|it| it.swap(0, SeqCst));
    counter(&name.join(JUDGED_IN)).inspect(|it| it.store(settings().incarnation.0, SeqCst));
    if removed_at == Some(moment())
        && !is_steering
        // The job may have put another directory there, with the files in it.
        && directory_of(name).is_some_and(|it| it.id.0 == value(&name.join(REMOVED_FROM)))
        && let Some((journal, path)) = foreign_place(name, &file)?
        && journal.may_have_withdrawn_request(settings().incarnation)?
    {
        stop_unless_output(&journal, path)?;
    }
    Ok(())
}

/// A look or an open has found nothing at `name`.
pub(super) fn handle_absent(name: &Path) {
    if is_watched(name) {
        counter(&name.join(VAIN_LOOKS)).map(|it| it.fetch_add(1, SeqCst));
    }
}

pub(super) fn is_watched(name: &Path) -> bool {
    is_active() && page().reads.has_counter(&name.join(ASKED_AT))
}

/// False unless the rank may have repeated a request.
fn begin_watching(name: &Path) -> bool {
    let put_at = value(PUT_AT.as_ref());
    is_active()
        && is_since_restore(put_at)
        && counter(&name.join(ASKED_AT)).map(|it| it.store(put_at, SeqCst)).is_some()
}

fn note_file(name: &Path, is_redone: bool, may_stop: bool) {
    or_fail(name, || check(name, is_redone, may_stop));
}

fn or_fail(name: &Path, work: impl FnOnce() -> io::Result<()>) {
    if let Err(error) = with_room(work) {
        (hooks().fail)(&format!("could not tell who has made {}: {error}", name.display()));
    }
}

fn check(name: &Path, is_redone: bool, may_stop: bool) -> io::Result<()> {
    let open = || {
        let directory = directory_of(name)?;
        let file = Inode::open_in(&directory.fd, name.file_name()?.as_ref()).ok()??;
        Some((directory, file)).filter(|it| it.1.glance.is_regular())
    };
    let Some((directory, file)) = open() else { return Ok(()) };
    let (key, asked_at) = (name.join(STAGE), value(&name.join(ASKED_AT)));
    // A script that waits for `cutline confirm` answers only after a snapshot, and so never a request that is lost.
    let is_awaited = is_due(&name.join(LOOKS)) || value(&name.join(VAIN_LOOKS)) > 1;
    if (is_awaited && asked_at == moment()) || (is_redone && is_since_restore(asked_at)) {
        counter(&key)
            .map(|it| it.fetch_max(if is_redone { WAS_RECEIVED_BY_LOST_WORK } else { HAS_COME }, SeqCst));
    }
    // The job may have put another directory there, with the files in it.
    let last =
        (value(&key) > 0).then(|| counter(&name.join(format!("{LAST_FILE} {}", directory.id)))).flatten();
    if last.is_none_or(|it| [0, file.id.0].contains(&it.swap(file.id.0, SeqCst))) || !may_stop {
        return Ok(());
    }
    foreign_place(name, &file)?.map_or(Ok(()), |(journal, path)| stop_unless_output(&journal, path))
}

fn directory_of(name: &Path) -> Option<Inode> {
    Inode::open(&disk::parent(name).join(".")).ok().flatten()
}

/// The journal and the real path of `name`, unless the job may have put `file` there since its last commit.
fn foreign_place(name: &Path, file: &Inode) -> io::Result<Option<(Journal, PathBuf)>> {
    let Some((directory, last_part)) = directory_of(name).zip(name.file_name()) else { return Ok(None) };
    let path = kernel_name(directory.fd.as_fd())?.join(last_part);
    let Some(domain) = domain_of_input(&path, file.file_system.medium()) else { return Ok(None) };
    let journal = settings().layout.nearest(domain).1;
    let name = Name { directory: directory.id, name: last_part.into() };
    Ok((!journal.may_have_filled(settings().incarnation, &name)?).then_some((journal, path)))
}

/// Comes after [`foreign_place`], since a name is listed before the commit that removes its records.
fn stop_unless_output(journal: &Journal, path: PathBuf) -> io::Result<()> {
    if is_name_of_output(journal, &path)? {
        return Ok(());
    }
    journal.note_taken(&path)?;
    (hooks().doubt)(&format!("finds what may be a second answer, so {}", TakenFiles([path].into())));
    Ok(())
}
