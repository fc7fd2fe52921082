//! Whether the job's files and inputs would allow it to go back to an older commit. Nothing is changed.

use super::disk::Disk;
use super::error::without_advice;
use super::file_manager::FileManager;
use super::manifest::{Item, Manifest};
use super::outputs;
use crate::places::{Domain, Layout, Role};
use crate::{Places, RollbackError};
use cutline_protocol::{Block, Epoch, Incarnation, Rehearsal};
use cutline_undo::NewNames;
use cutline_undo::identity::{FileId, RawPath};
use cutline_undo::reads::Read;
use std::io;
use std::path::{Path, PathBuf};

impl Places {
    /// [`Self::check_undo_records`], and that the journal holds these `blocks` as they were at `snapshot`.
    pub fn check_resume(
        &self,
        snapshot: Epoch,
        last: Incarnation,
        mut blocks: impl Iterator<Item = Block>,
    ) -> Result<(), RollbackError> {
        self.check_undo_records(snapshot, last)?;
        let layout = Layout::find(self);
        let Some(journal) = layout.journal(Domain::Shared).filter(|it| it.directory.exists()) else {
            return Ok(());
        };
        let held = cutline_private::with_retries(|| Disk::of(&journal).held(snapshot))
            .map_err(RollbackError::at(&journal.directory))?;
        if snapshot > Epoch(0) && !blocks.all(|block| held.contains(&block)) {
            return Err(RollbackError::Lost(journal.directory));
        }
        Ok(())
    }
}

impl FileManager {
    /// Whether a rollback to `cut` may change what is at `path`, where `file` is now.
    pub fn may_roll_back(&self, path: &Path, file: Option<FileId>, cut: Epoch) -> io::Result<bool> {
        for (_, journal) in outputs::journals(&self.layout).filter(|(_, it)| it.directory.exists()) {
            if journal.has_changed_way_since(cut, path)? {
                return Ok(true);
            }
        }
        Ok(!self.changed_since(cut, &file.into_iter().collect())?.is_empty())
    }

    /// Where the files may be now that a rollback to `cut` would give their old names and leave their bytes: pins, and
    /// the places to which its former directories and links lead.
    pub fn whereabouts_since(&self, cut: Epoch) -> io::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
        let (mut pins, mut directories) = (Vec::new(), Vec::new());
        for (_, journal) in outputs::journals(&self.layout).filter(|(_, it)| it.directory.exists()) {
            pins.extend(journal.unwritten_pins(cut)?);
            directories.extend(journal.former_ways(cut)?);
        }
        Ok((pins, directories))
    }

    /// Whether this machine's own directories are those in which `block` was at `cut`.
    pub fn has_run_here(&self, block: Block, cut: Epoch) -> io::Result<bool> {
        let mut own = self.layout.directories.iter().filter(|it| !it.role.is_temporary());
        own.try_fold(true, |has, it| Ok(has && Disk::of(&it.journal()).held(cut)?.contains(&block)))
    }

    /// Whether the job has written or named this `file`, so that its piece has it.
    pub fn is_carried(&self, path: &Path, file: FileId) -> io::Result<bool> {
        Ok(self.handled_files()?.contains_key(&file) || self.outputs_so_far()?.contains_key(path))
    }

    /// For a block that would come here with this part of its piece: where this machine must have a copy of an input.
    /// That is nowhere for a file that the piece brings, or that the rollback may change.
    pub fn find_copies(
        &self,
        mut part: impl io::Read,
    ) -> io::Result<impl Fn(&Path) -> io::Result<Option<PathBuf>>> {
        let listings = Manifest::read(&mut part)?.directories;
        Ok(move |path: &Path| {
            let around = listings.iter().filter_map(|it| Some((it, path.strip_prefix(&*it.root).ok()?)));
            let here = match around.min_by_key(|(_, inside)| inside.as_os_str().len()) {
                Some((it, inside)) if inside.ancestors().any(|name| it.items.contains_key(name)) => {
                    return Ok(None);
                }
                Some((it, inside)) => self.layout.directory(&it.role).map(|now| now.path.join(inside)),
                None => Some(path.into()),
            };
            let Some(here) = here.filter(|it| self.is_on_own_disk(it) && !self.is_no_input(it)) else {
                return Ok(None);
            };
            // Another block may have left its own version, which is cleaned away first.
            let is_left = self.changed_paths()?.trees.iter().any(|it| here.starts_with(it));
            Ok((!is_left).then_some(here))
        })
    }

    /// The inputs that a block had removed or renamed by the snapshot with this part of its piece.
    pub fn consumed_inputs(mut part: impl io::Read) -> io::Result<Vec<PathBuf>> {
        let listings = Manifest::read(&mut part)?.directories;
        let gone = listings.iter().flat_map(|it| {
            let is_gone = |name: &&RawPath| {
                it.items.get(*name) == Some(&Item::Absent) && !it.adopted.contains_key(*name)
            };
            it.inputs.iter().filter(is_gone).map(|name| it.root.join(&**name))
        });
        Ok(gone.collect())
    }

    /// Fails if the rollback of one of this machine's own directories would stop the job.
    fn check_own_disks(&self, rehearsal: &Rehearsal) -> Result<(), String> {
        let snapshot = rehearsal.snapshot;
        for directory in self.layout.directories.iter().filter(|it| it.role != Role::Temporary) {
            let journal = directory.journal();
            let is_in_reach = journal.floor().is_ok_and(|it| it <= snapshot);
            let held = Disk::of(&journal).held(snapshot).unwrap_or_default();
            if !is_in_reach || held.is_empty() {
                continue;
            }
            if self.places.stops_if_taken
                && let Err(taken @ RollbackError::Taken(_)) =
                    cutline_undo::check_taken_since(&journal, snapshot)
            {
                return Err(taken.to_string());
            }
            // A copied directory is made again from the snapshot.
            if !NewNames::of(&journal).copied_ns().is_ok_and(|it| it.is_none()) {
                continue;
            }
            let journal = journal.excluding(self.layout.excluded());
            let _ = journal.mend_modes();
            if let Err(refusal) = cutline_undo::check_own_records(&journal, snapshot, rehearsal.incarnation)
                && refusal.needs_attention()
            {
                return Err(format!(
                    "{} cannot be rolled back, since {}; undo that, or replace the directory by a new one with the inputs",
                    directory.path.display(),
                    without_advice(&refusal)
                ));
            }
        }
        Ok(())
    }

    /// Whether the shared files are halfway back to `snapshot`. They then fit no record of the work before it.
    pub fn is_halfway_back(&self, snapshot: Epoch) -> io::Result<bool> {
        let journal = self.layout.journal(Domain::Shared).filter(|it| it.directory.exists());
        journal.map_or(Ok(false), |it| it.has_unfinished_rollback(snapshot))
    }

    /// For every host to do, while no rank runs anywhere. The error is a reason for the user.
    pub fn rehearse(&self, rehearsal: &Rehearsal) -> Result<(), String> {
        self.check_own_disks(rehearsal)?;
        for (domain, journal) in outputs::journals(&self.layout).filter(|(_, it)| it.directory.exists()) {
            if domain == Domain::Shared {
                if !rehearsal.checks_shared_files {
                    continue;
                }
                self.places
                    .check_undo_records(rehearsal.snapshot, rehearsal.incarnation)
                    .map_err(|error| error.cause())?;
                if self.places.stops_if_taken {
                    cutline_undo::check_taken_since(&journal, rehearsal.snapshot)
                        .map_err(|error| error.to_string())?;
                }
            }
            let is_exempt = |read: &Read| {
                Ok(self.layout.excludes(&read.path)
                    || self.layout.excludes(&read.real)
                    || (domain.travels() && outputs::is_name_of_output(&journal, &read.real)?))
            };
            let is_output = |status| outputs::is_any_output(&journal, status);
            let spent =
                journal.find_spent_input(rehearsal.snapshot..rehearsal.newest, &is_exempt, &is_output);
            if let Some(path) = spent.map_err(|error| format!("its inputs cannot be checked: {error}"))? {
                return Err(format!(
                    "the work since then has read {0}, and that file has been changed or removed; put that version \
                     back (with cp -p), or see that another is there and add --exclude {0}",
                    path.display()
                ));
            }
        }
        Ok(())
    }
}
