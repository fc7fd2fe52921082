//! Notices a journal of shared files that has been put back from a backup, as it is together with an archive.

use super::disk::Disk;
use crate::places::{Domain, Layout, Places, Role};
use cutline_undo::identity::Status;
use std::io;
use std::path::PathBuf;

/// That journal, if it knows nothing of a run that one of this machine's own directories has had.
///
/// No block comes to a directory until the shared files have been rolled back for its incarnation. So the directories are
/// read first, and the answer holds beside a running job too.
pub fn find_stale_shared_journal(places: &Places) -> io::Result<Option<PathBuf>> {
    let layout = Layout::find(places);
    let is_ours = |it: &cutline_undo::Journal| cutline_private::is_own_directory(&it.directory);
    let Some(shared) = layout.journal(Domain::Shared).filter(is_ours) else { return Ok(None) };
    let own = layout.directories.iter().filter(|it| it.role != Role::Temporary).map(|it| it.journal());
    let mut last_run = None;
    for journal in own.filter(is_ours) {
        last_run = last_run.max(Disk::of(&journal).last_run()?);
    }
    // A network client is to forget what it has listed there.
    cutline_undo::disk::unless_absent(Status::fresh(&shared.directory))?;
    let is_stale = shared.newest_incarnation()?.is_some_and(|newest| Some(newest) < last_run);
    Ok(is_stale.then_some(shared.directory))
}
