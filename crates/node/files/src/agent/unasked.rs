//! Keeps the lists of outputs true enough for a restore to tell that a script has taken one without asking (B4).
//!
//! A list says which files were there at each cut. It is made a little after the cut, and only by a block that runs. So it also
//! counts on a file that was taken in between, and on the files of the blocks that have ended.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::outputs;
use super::undo_log::{self, Journal};
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::identity::{RawPath, Status};
use cutline_undo::{Survey, View};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// The journals of the places from which scripts take output.
pub(super) fn journals(layout: &Layout) -> impl Iterator<Item = (Domain, Journal)> {
    outputs::journals(layout).filter(|it| !layout.is_temporary(it.0))
}

/// A script that has asked on another machine has left its note only in the shared journal. If this fails, as on a full disk, a
/// loss may stop the run needlessly.
pub(super) fn pass_on_asking(layout: &Layout) {
    let mut own = journals(layout).filter(|it| it.0.travels() && it.1.directory.exists()).peekable();
    if own.peek().is_some()
        && let Some(commit) = layout.journal(Domain::Shared).and_then(|it| it.newest_told().ok()?)
    {
        own.for_each(|it| drop(it.1.note_told(commit)));
    }
}

impl FileManager {
    /// Comes before any rank may cut for `epoch`. Where it fails, a file that is taken just after the cut counts as taken before.
    pub fn look_before_cut(&self, incarnation: Incarnation, block: Block, epoch: Epoch) {
        let first = self.roster().blocks.get(&block).map(|it| it.next_epoch);
        let Some(first) = first.filter(|_| self.places.stops_if_taken) else { return };
        let look = |journal: &Journal| {
            let changes = undo_log::changes(journal, incarnation, block, first..epoch)?;
            let mut paths =
                &outputs::counted_on(journal, block)? - &outputs::told(journal, Some(block), epoch)?;
            paths.extend(changes.names.union(&changes.modified).map(RawPath::from));
            paths.retain(|it| Status::at(it).is_err());
            io::Result::Ok(paths)
        };
        let gone = journals(&self.layout).filter_map(|(domain, it)| Some((domain, look(&it).ok()?)));
        let (gone, mut roster) = (BTreeMap::from_iter(gone), self.roster());
        if roster.incarnation == incarnation {
            roster.blocks.entry(block).and_modify(|it| it.gone_before_cut = Some((epoch, gone)));
        }
    }
}

/// Those of the `paths` that another program has taken, perhaps only after the `cut`. It may have done so for a marker
/// that came after the cut, and that a restore would show it again.
pub(super) fn taken_around_cut(
    journal: &Journal,
    (incarnation, block, cut): (Incarnation, Block, Epoch),
    paths: impl Iterator<Item = RawPath>,
) -> io::Result<BTreeSet<RawPath>> {
    let gone = BTreeSet::from_iter(paths.filter(|it| Status::at(it).is_err()).map(|it| it.to_path_buf()));
    if gone.is_empty() {
        return Ok(BTreeSet::new());
    }
    let floor = journal.floor()?;
    let mut taken = journal.gone_outputs((incarnation.next(), floor), gone.clone())?;
    // The name of a newer file has the record of its creation. The survey reads all ranks' records, and so comes last.
    let emptied = undo_log::changes(journal, incarnation, block, floor..cut.next())?.emptied;
    if gone.iter().any(|it| !taken.contains(it) && !emptied.contains(it)) {
        taken.extend(&Survey::of_running_job(journal, incarnation)?.taken() & &gone);
    }
    Ok(taken.iter().map(RawPath::from).collect())
}

/// For the first of the blocks that still run: the files of those that have ended, unless its list has them or they had gone by the `cut`.
pub(super) fn take_over(
    (domain, journal): (Domain, &Journal),
    (incarnation, block, cut): (Incarnation, Block, Epoch),
) -> io::Result<BTreeSet<RawPath>> {
    let disk = Disk::of(journal);
    // All blocks use the journal of shared files, and only the first need list the notes of the others.
    if domain == Domain::Shared && !disk.have_retired(incarnation, (0..block.0).map(Block))? {
        return Ok(BTreeSet::new());
    }
    let ended = disk.retired(incarnation)?;
    if ended.is_empty() || disk.running(incarnation)?.difference(&ended).next() != Some(&block) {
        return Ok(BTreeSet::new());
    }
    let mut left = &outputs::left_by(journal, &ended)? - &outputs::counted_on(journal, block)?;
    let mut view = View::at(journal.clone(), incarnation, cut);
    left.retain(|it| matches!(view.identify(it), Ok(Some(_))));
    Ok(left)
}
