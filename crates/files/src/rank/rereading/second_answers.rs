//! Under `--if-taken stop`, stops a rank that may be about to take a second answer to a request that it has repeated.
//!
//! A script that leaves the request where it is gives itself away only by its answers, and any file of the lost work may
//! have been the request. So a name for which the lost work has waited may bring one file of another program's, or the
//! ones that the lost work has had. Whether a further one answers the repeated request or the next, no file call tells.

use super::super::process::{hooks, page, settings};
use super::{domain_of_input, is_due};
use crate::agent::is_name_of_output;
use crate::read_counts::LOOKS;
use cutline_guest::stack::with_room;
use cutline_undo::identity::{FileId, Inode, kernel_name};
use cutline_undo::reads::Lost;
use cutline_undo::{Name, TakenFiles, disk};
use rustix::fd::AsFd;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The keys of a name's counters, which are part of the rank's image: how far the lost work had got there, and the
/// last file that has come.
const STAGE: &str = "\0request";
const LAST_FILE: &str = "\0last answer";
/// The last incarnation in which the rank has made a file.
const MADE_IN: &str = "\0made in";

const WAS_AWAITED: u64 = 1;
const WAS_ANSWERED: u64 = 2;

/// None if the table is full, since a shared counter numbers the opens of other paths.
fn counter(key: &Path) -> Option<&'static AtomicU64> {
    Some(&page().reads.counter(key).count).filter(|_| page().reads.has_counter(key))
}

/// The redone work repeats a look for `name` that had found nothing.
pub(super) fn watch(name: &Path, lost: &Lost) {
    if settings().stops_if_taken && lost.own.has_changed_a_file() {
        counter(&name.join(STAGE)).map(|it| it.fetch_max(WAS_AWAITED, SeqCst));
    }
}

/// A look or an open has found `name`. It `is_steering` if the rank makes its output whether or not that is there.
pub(super) fn handle_found(name: &Path, is_steering: bool) {
    if is_watched(name) {
        note_file(name, is_due(&name.join(LOOKS)), is_steering);
    }
}

/// The rank is about to make a file under a new name.
pub(super) fn handle_new_file() {
    counter(MADE_IN.as_ref()).inspect(|it| it.store(settings().incarnation.0, SeqCst));
}

/// An open has found at `name` what the lost work had read. A quick script may have answered before the first look.
pub(super) fn handle_redone(name: &Path, lost: &Lost) {
    let may_have_asked =
        || counter(MADE_IN.as_ref()).is_some_and(|it| it.load(SeqCst) == settings().incarnation.0);
    if settings().stops_if_taken
        && !is_watched(name)
        && may_have_asked()
        && lost.own.has_moved(&lost.entry.read.real)
    {
        note_file(name, true, false);
    }
}

fn note_file(name: &Path, is_redone: bool, is_steering: bool) {
    let reached = if is_redone { WAS_ANSWERED } else { WAS_AWAITED };
    let stage = counter(&name.join(STAGE)).map_or(0, |it| it.fetch_max(reached, SeqCst));
    let is_suspect = !is_redone && (stage == WAS_ANSWERED || !is_steering);
    if let Err(error) = with_room(|| check(name, is_suspect)) {
        (hooks().fail)(&format!("could not tell who has made {}: {error}", name.display()));
    }
}

pub(super) fn is_watched(name: &Path) -> bool {
    settings().stops_if_taken && page().reads.has_counter(&name.join(STAGE))
}

fn check(name: &Path, is_suspect: bool) -> io::Result<()> {
    let open = || {
        let directory = Inode::open(&disk::parent(name).join(".")).ok()??;
        let file = Inode::open_in(&directory.fd, name.file_name()?.as_ref()).ok()??;
        Some((directory, name.file_name()?, file)).filter(|it| it.2.glance.is_regular())
    };
    let Some((directory, last_part, file)) = open() else { return Ok(()) };
    // The job may have put another directory there, with the files in it.
    let Some(last) = counter(&name.join(format!("{LAST_FILE} {}", directory.id))) else { return Ok(()) };
    if [FileId(0), file.id].contains(&FileId(last.swap(file.id.0, SeqCst))) || !is_suspect {
        return Ok(());
    }
    let path = kernel_name(directory.fd.as_fd())?.join(last_part);
    let Some(domain) = domain_of_input(&path, file.file_system.medium()) else { return Ok(()) };
    let journal = settings().layout.nearest(domain).1;
    // In this order, since a name is listed before the commit that removes its records.
    let name = Name { directory: directory.id, name: last_part.into() };
    if !journal.may_have_filled(settings().incarnation, &name)? && !is_name_of_output(&journal, &path)? {
        journal.note_taken(&path)?;
        (hooks().doubt)(&format!("finds what may be a second answer, so {}", TakenFiles([path].into())));
    }
    Ok(())
}
