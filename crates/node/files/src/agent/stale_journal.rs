//! Notices a journal of shared files that has been put back from a backup, as it is together with an archive.

use super::disk::Disk;
use crate::places::{Domain, Layout, Places, Role};
use cutline_undo::identity::Status;
use std::io;
use std::path::PathBuf;

/// That journal, if it knows nothing of a run that the working directory's own journal has seen.
///
/// No block comes to a directory until the shared files have been rolled back for its incarnation. So that directory is
/// read first, and the answer holds beside a running job too.
pub fn find_stale_shared_journal(places: &Places) -> io::Result<Option<PathBuf>> {
    let layout = Layout::find(places);
    let is_ours = |it: &cutline_undo::Journal| cutline_private::is_own_directory(&it.directory);
    let Some(shared) = layout.journal(Domain::Shared).filter(is_ours) else { return Ok(None) };
    let own = layout.directories.iter().filter(|it| it.role == Role::Working).map(|it| it.journal());
    let mut last_run = None;
    for journal in own.filter(is_ours) {
        last_run = last_run.max(Disk::of(&journal).last_run()?);
    }
    // A network client is to forget what it has listed there.
    cutline_undo::disk::unless_absent(Status::fresh(&shared.directory))?;
    let is_stale = shared.newest_incarnation()?.is_some_and(|newest| Some(newest) < last_run);
    Ok(is_stale.then_some(shared.directory))
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Block, Incarnation};

    #[test]
    fn a_journal_that_has_missed_a_run_in_the_working_directory_is_stale() {
        let top = tempfile::tempdir().unwrap();
        let [work, archive] = ["work", "archive"].map(|it| top.path().join(it));
        [&work, &archive].iter().for_each(|it| std::fs::create_dir(it).unwrap());
        let places = Places { working_folder: work, shared_journal: Some(archive), ..Places::default() };
        let layout = Layout::find(&places);
        let (shared, own) = (layout.journal(Domain::Shared).unwrap(), layout.directories[0].journal());
        shared.begin(Incarnation(1)).and_then(|()| own.begin(Incarnation(2))).unwrap();
        assert_eq!(find_stale_shared_journal(&places).unwrap(), None, "a restore may have got no further");
        Disk::of(&own).note_running(Incarnation(2), Block(0), "n0").unwrap();
        assert_eq!(find_stale_shared_journal(&places).unwrap().as_ref(), Some(&shared.directory));
        shared.begin(Incarnation(2)).unwrap();
        assert_eq!(find_stale_shared_journal(&places).unwrap(), None);
    }
}
