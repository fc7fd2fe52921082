//! What an agent does for the watched files while no process of the job asks for them.

use super::marks::{By, Kept, Mark, Stage, State, remove};
use super::missing::{Use, gone_directory};
use super::{Lease, Watch, Watched};
use crate::disk::{self, entries};
use crate::identity::{Inode, hash_path};
use crate::parallel;
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// A path is watched for so many snapshots after the job has caught up there. That only decides whether the user hears of a file
/// which is taken, since the agent has kept a copy by then.
pub(crate) const LINGER_SNAPSHOTS: u64 = 16;

impl Watch {
    /// Runs `work` on each mark that `is_due`, under its lock. It goes on after an error, and returns the first.
    fn each(
        &self,
        lease: Lease,
        is_due: impl Fn(&Mark) -> io::Result<bool>,
        work: impl Fn(&mut Mark) -> io::Result<()>,
    ) -> io::Result<()> {
        let visit = |seen: io::Result<Mark>| {
            let seen = seen?;
            match if is_due(&seen)? { self.lock(seen.hash, lease)? } else { None } {
                Some(mut mark) if is_due(&mark)? => work(&mut mark),
                _ => Ok(()),
            }
        };
        self.peek_all().map(visit).fold(Ok(()), Result::and)
    }

    /// Makes the copies that are due.
    pub fn tend(&self, lease: Lease) -> io::Result<()> {
        let copy = |mark: io::Result<Mark>| {
            let mark = mark?;
            let Some(kept) = mark.state.kept.filter(|it| it.needs_copy()) else { return Ok(()) };
            // By its name if possible. A network client would keep a pin that we have open, under a name of its own.
            let named = Inode::open(&mark.path)?.filter(|it| it.id == kept.file);
            let file = named
                .map_or_else(|| Inode::open(&self.journal.watch_pin_path(kept.file)), |it| Ok(Some(it)))?;
            file.map_or(Ok(()), |file| self.replace_pin(&mark, &file, true, lease))
        };
        self.peek_all().map(copy).fold(Ok(()), Result::and)
    }

    /// Comes before a snapshot is saved. A block that `may_move` leaves the watch behind, so it needs every name.
    pub fn before_saving(&self, may_move: bool, lease: Lease) -> io::Result<()> {
        self.each(
            lease,
            |mark| Ok(mark.missing()?.is_some()),
            |mark| {
                let kept = mark.state.kept.expect("it is missing");
                let Some(source) = self.source(kept).filter(|_| kept.stage != Stage::Finished) else {
                    return self.end_at(mark);
                };
                let size_bytes = source.metadata().map_or(0, |it| it.len());
                let is_needed =
                    size_bytes < mark.state.size_bytes || may_move || gone_directory(&mark.path).is_some();
                match kept.stage == Stage::Unfinished && is_needed {
                    true => self.check_name(mark, Use::HasOpen, lease).map(drop),
                    false => Ok(()),
                }
            },
        )?;
        // This snapshot would have the script's bytes for the job's, and its commit would drop the only others.
        let is_recorded = |kept: Kept| self.journal.recorded_from(Epoch(0), &[kept.file].into());
        let is_spoilt = |mark: &Mark| match mark.state.kept.filter(|it| it.stage == Stage::Unfinished) {
            Some(kept) => Ok(self.is_edited(mark, true)? && !is_recorded(kept)?.is_empty()),
            None => Ok(false),
        };
        self.each(lease, is_spoilt, |mark| Err(self.give_up(mark)))?;
        let unsynced = |mark: &Mark| mark.state.kept.filter(|it| it.by == By::Copy { is_synced: false });
        let mut copies = BTreeSet::new();
        for mark in self.peek_all() {
            copies.extend(unsynced(&mark?).map(|it| self.copy_path(it)));
        }
        // The syncs below then find nothing to wait for, unless the job has made another copy meanwhile.
        let sync = |it: &&std::path::PathBuf| disk::unless_absent(disk::sync(it));
        parallel::allow(|| parallel::map(&Vec::from_iter(&copies), sync))?;
        self.each(
            lease,
            |mark| Ok(unsynced(mark).is_some()),
            |mark| {
                let kept = unsynced(mark).expect("it is due");
                disk::sync(&self.copy_path(kept))?;
                self.keep(mark, Kept { by: By::Copy { is_synced: true }, ..kept })
            },
        )?;
        // Or a power cut could bring back the mark of a file that the job has deleted.
        disk::sync(&self.journal.watch_directory())
    }

    /// Comes when a block has ended. Others may still be at work, so only the watch on a finished file ends.
    pub fn before_ending(&self, lease: Lease) -> io::Result<()> {
        let is_due = |mark: &Mark| Ok(mark.missing()?.is_some() || self.has_left_its_copy(mark)?);
        self.each(lease, is_due, |mark| match mark.state.kept.is_some_and(|it| it.stage == Stage::Finished) {
            true => self.end_at(mark),
            false => self.leave_to_agent(mark),
        })
    }

    /// How far the job has got with the file at `path`.
    pub fn state_of(&self, path: &Path) -> io::Result<Watched> {
        let Some(mark) = self.peek(hash_path(path))? else { return Ok(Watched::No) };
        let Some(kept) = mark.state.kept else { return Ok(Watched::No) };
        let is_done = kept.stage != Stage::Unfinished && mark.state.closes_left == 0;
        // With nobody to write on, a file that has come out shorter this time may be finished too.
        Ok(if is_done || kept.writers == 0 {
            Watched::Closed(self.source(kept))
        } else {
            Watched::Unfinished
        })
    }

    /// Comes when the snapshot `cut` is saved, and ends the watch where the job has long caught up with the lost work.
    pub fn expire(&self, cut: Epoch, lease: Lease) -> io::Result<()> {
        let floor = self.journal.floor()?;
        let is_due = |mark: &Mark| match mark.state.caught_up_at {
            Some(since) => Ok(floor.0 >= since.0 + LINGER_SNAPSHOTS),
            None => Ok(mark.has_caught_up()),
        };
        self.each(lease, is_due, |mark| match mark.state.caught_up_at {
            Some(_) => self.end_at(mark),
            None => self.save(mark, State { caught_up_at: Some(cut), ..mark.state }),
        })
    }

    /// Ends the watch on the finished files that a commit has, and of which the agent has therefore kept a copy. A script
    /// that has waited for that commit takes them whole.
    pub fn end_where_committed(&self, lease: Lease) -> io::Result<()> {
        let floor = self.journal.floor()?;
        let is_due = |mark: &Mark| match (mark.state.kept, mark.state.caught_up_at) {
            (Some(kept @ Kept { stage: Stage::Finished, .. }), Some(since)) if since <= floor => {
                Ok(self.journal.recorded_from(floor, &[kept.file].into())?.is_empty())
            }
            _ => Ok(false),
        };
        self.each(lease, is_due, |mark| self.forget(mark))
    }

    /// For a file that no rollback can touch. False if the job has still to bring it to where the lost work had it.
    /// Whoever takes a finished one from the list of settled files has it whole.
    pub fn settle(&self, path: &Path) -> io::Result<bool> {
        let Some(mut mark) = self.lock(hash_path(path), &|| Ok(()))? else { return Ok(true) };
        let Some(kept) = mark.state.kept else { return Ok(true) };
        if kept.stage != Stage::Unfinished && mark.state.closes_left == 0 {
            return self.end_at(&mut mark).map(|()| true);
        }
        Ok(mark.occupant()?.is_some_and(|it| it.status.size_bytes() >= mark.state.size_bytes))
    }

    /// Removes what interrupted processes have left. It is for a time when no mark can change.
    pub fn sweep(&self, lease: Lease) -> io::Result<()> {
        let mut needed = BTreeSet::new();
        for mark in self.peek_all() {
            let Mark { hash, state, .. } = mark?;
            needed.extend(self.links_of(hash));
            needed.extend(
                state
                    .kept
                    .iter()
                    .flat_map(|it| [Some(self.at(it.file.0, "mark")), self.source(*it)])
                    .flatten(),
            );
        }
        let all = entries(&self.journal.watch_directory())?;
        // After the listing, so that a node that thaws does not take the next rollback's marks for leavings.
        lease()?;
        let own = all.iter().filter(|it| cutline_private::is_numbered(&it.path));
        let is_left = |it: &disk::Entry| [".left", ".whole"].iter().any(|kind| it.name().ends_with(kind));
        let mut spent = own.filter(|it| !needed.contains(&it.path) && !is_left(it));
        spent.try_for_each(|it| remove(&it.path))
    }
}

impl Mark {
    fn has_caught_up(&self) -> bool {
        let State { kept, closes_left, may_lack_closes, was_seen_closed, size_bytes, .. } = self.state;
        let is_as_long =
            || self.occupant().is_ok_and(|it| it.is_some_and(|it| it.status.size_bytes() >= size_bytes));
        kept.filter(|_| closes_left == 0).is_some_and(|kept| {
            let is_closed_for_good = kept.writers == 0 && was_seen_closed && !may_lack_closes;
            kept.stage != Stage::Unfinished || is_closed_for_good || is_as_long()
        })
    }
}
