//! Lets the journal tell the job's own removals and renames from those of other programs.

use super::operation::Stall;
use super::place::Place;
use super::process::settings;
use super::recorders;
use crate::places::{Domain, Role};
use cutline_undo::identity::FileId;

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

/// Comes before a call that takes a file or a directory away from `place`.
pub(super) fn before_emptying(place: &Place) -> Result<(), Stall> {
    let Some(domain) = tracked_domain(place) else { return Ok(()) };
    Ok(recorders::with(domain, |it| it.before_emptying(&place.directory, &place.name))?)
}

/// Makes a call that creates `place`, or renames the file `moved` to it.
pub(super) fn filling(
    place: &Place,
    moved: Option<FileId>,
    call: impl FnOnce() -> Result<isize, Stall>,
) -> Result<isize, Stall> {
    let Some(domain) = tracked_domain(place) else { return call() };
    let lock = recorders::with(domain, |it| {
        moved.map_or(Ok(()), |file| it.before_arrival(&place.directory, &place.name, file))?;
        it.before_filling(&place.directory, &place.name)
    })?;
    let result = call()?;
    if result >= 0 {
        // The call cannot be made again. Without the record, the file counts as one that the job may have removed.
        let _ = recorders::with(domain, |it| it.after_filling(&place.directory, &place.name, lock));
    }
    Ok(result)
}
