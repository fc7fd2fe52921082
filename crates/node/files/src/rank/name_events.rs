//! Lets the journal tell the job's own removals and renames from those of other programs.

use super::operation::Stall;
use super::outcome::record_outcome;
use super::place::Place;
use super::process::{hooks, settings};
use super::recorders;
use crate::places::{Domain, Role};
use cutline_protocol::Incarnation;
use cutline_undo::identity::FileId;
use cutline_undo::{Intent, Turn};
use std::io;

/// None where no script takes files.
fn tracked_domain(place: &Place) -> Option<Domain> {
    place.domain.filter(|domain| match domain {
        Domain::Shared => true,
        Domain::Local => false,
        Domain::Directory(index) => {
            settings().layout.directories[usize::from(*index)].role != Role::Temporary
        }
    })
}

/// Makes a call that takes a file or a directory away `from` a place, or puts one `to` a place, or both. `moved` is
/// the file that it renames.
pub(super) fn changing(
    from: Option<&Place>,
    to: Option<(&Place, Option<FileId>)>,
    call: impl FnOnce() -> Result<isize, Stall>,
) -> Result<isize, Stall> {
    let mut turns = Vec::<(&Place, Domain, Turn)>::new();
    let attempt = || {
        // The call may take a descriptor, and the records after it need as many as those before.
        let spare = to.map(|it| it.0.directory.fd.try_clone()).transpose()?;
        for (place, intent) in [(from, Intent::Empty), (to.map(|it| it.0), Intent::Fill)] {
            let Some((place, domain)) = place.and_then(|it| Some((it, tracked_domain(it)?))) else {
                continue;
            };
            // A directory that is renamed to itself.
            if turns.iter().any(|(it, ..)| (it.directory.id, &it.name) == (place.directory.id, &place.name)) {
                continue;
            }
            let first = turns.first().map(|it| &it.2);
            let turn =
                recorders::with(domain, |it| it.begin_turn((&place.directory, &place.name), intent, first))?;
            turns.push((place, domain, turn));
        }
        let mut lock = None;
        for (place, domain, turn) in &mut turns {
            let Some((_, moved)) = to.filter(|it| std::ptr::eq(it.0, *place)) else {
                recorders::with(*domain, |it| it.before_emptying(&place.directory, turn))?;
                continue;
            };
            end_awaiting(place, *domain)?;
            let refill = recorders::with(*domain, |it| {
                moved.map_or(Ok(()), |file| it.before_arrival(&place.directory, turn, file))?;
                it.before_filling(&place.directory, turn)
            })?;
            lock = Some((*place, *domain, turn, refill));
        }
        drop(spare);
        let result = call()?;
        if let Some((place, domain, turn, mut lock)) = lock.filter(|_| result >= 0) {
            record_outcome(
                || place.path.display().to_string(),
                || recorders::with(domain, |it| it.after_filling(&place.directory, turn, &mut lock)),
            );
        }
        Ok(result)
    };
    let result = { attempt }();
    // The new name first, so that a renamed file is claimed at every instant.
    for (place, domain, mut turn) in turns.into_iter().rev() {
        let has_succeeded = matches!(result, Ok(0..));
        record_outcome(
            || place.path.display().to_string(),
            || recorders::with(domain, |it| it.end_turn(&place.directory, &mut turn, has_succeeded)),
        );
    }
    result
}

fn restored_domain(place: &Place) -> Option<Domain> {
    let has_journal = |it: &Domain| settings().layout.journal(*it).is_some();
    tracked_domain(place).filter(|it| settings().incarnation > Incarnation(1) && has_journal(it))
}

fn end_awaiting(place: &Place, domain: Domain) -> io::Result<()> {
    let end =
        |_| recorders::journal(domain)?.end_awaiting(settings().incarnation, place.directory.id, &place.path);
    restored_domain(place).map_or(Ok(()), end)
}

/// Comes before a directory is renamed to `place`.
pub(super) fn before_moving_directory(place: &Place) -> io::Result<()> {
    let note = |domain| recorders::journal(domain)?.note_directory_moved(settings().incarnation);
    restored_domain(place).map_or(Ok(()), note)
}

/// Comes after the job has made a directory at `place`, or has been given one that the rollback had left standing.
pub(super) fn after_making_directory(place: &Place, made: io::Result<Option<FileId>>) {
    let Some(domain) = restored_domain(place) else { return };
    let note = || match made? {
        Some(made) => recorders::journal(domain)?.note_directory_made(settings().incarnation, made),
        None => Ok(()),
    };
    // The call cannot be made again, and no snapshot may have it without the record.
    if let Err(error) = note() {
        (hooks().fail)(&format!("could not journal its making of {}: {error}", place.path.display()));
    }
}

/// For a call that would have created `place` if that were free.
pub(super) fn meet_at_creation(place: &Place) -> Result<(), Stall> {
    let Some(domain) = restored_domain(place) else { return Ok(()) };
    let Some(found) = place.occupant(false)? else { return Ok(()) };
    let at = (place.directory.id, &*place.path);
    Ok(recorders::journal(domain)?.meet_at_creation(settings().incarnation, at, found.id)?)
}
