//! The inputs that a block had open at a cut. A restored rank opens them again by name, and goes on reading.
//!
//! The job's own changes are undone before they are compared, so any difference is somebody else's doing. A file that
//! has been replaced or removed is opened through its pin. In every other case the rank would read other bytes than
//! it had, and the restore stops. Another machine's copies are compared in `copies`.

use super::fingerprint::{Fingerprint, Hashing, SMALL_BYTES, open};
use super::hashes::{self, Urgency};
use super::rehearsal::Whereabouts;
use cutline_files::{FileId, FileManager, InputPin, OpenFile, OpenFor, RawPath};
use cutline_protocol::{Block, Epoch, FileVersion, OUTSIDER_CURE, RunFailure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// A block must not go on here, because it would read other bytes than it had.
#[derive(Debug, thiserror::Error)]
#[error("{0:?}")]
pub(crate) struct WrongInput(pub RunFailure);

impl From<WrongInput> for io::Error {
    fn from(wrong: WrongInput) -> Self {
        Self::other(wrong)
    }
}

/// An open input that is not known to be as it was.
pub(super) struct Changed {
    /// A whole sentence.
    pub reason: String,
    /// A plain run reads on through an edit in place, but never in the file that has taken an open one's name. So
    /// `--resume` can accept the one and not the other.
    pub is_another_file: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OpenInputs(BTreeMap<RawPath, OpenInput>);

#[derive(Clone, Serialize, Deserialize)]
struct OpenInput {
    /// As the undo journal knows it.
    id: FileId,
    fingerprint: Fingerprint,
    /// The image has the bytes of a private mapping, and relies on the file only if it is the very same.
    is_only_mapped: bool,
    /// See [`OpenFile::is_mapped`].
    is_mapped: bool,
    /// Its name was taken away before it could be looked at. A rank that had not cut yet may have written to it first.
    had_lost_its_name: bool,
    pin: Option<InputPin>,
}

impl OpenInputs {
    /// Describes and pins the files that were open at the cut of `epoch`, and asks for their hashes.
    ///
    /// Until `deadline` it hashes the small ones itself. Any `ln`, `mv` or `chmod` counts as touching such a file, and a
    /// hash that was taken after that would not be known to be of the same bytes.
    pub(super) fn at_cut(
        file_manager: &FileManager,
        (block, epoch): (Block, Epoch),
        deadline: Instant,
        is_worth_hashing: impl Fn(&Path, FileVersion) -> bool,
    ) -> io::Result<Self> {
        let (mut files, mut mapped) = (BTreeMap::new(), BTreeSet::new());
        for OpenFile { path, file, version, purpose, is_mapped } in file_manager.open_inputs(block, epoch)? {
            mapped.extend(is_mapped.then_some(file));
            files.entry(RawPath::from(&path)).or_insert((file, version, true)).2 &=
                purpose == OpenFor::PrivateMapping;
        }
        let large = files.values().filter(|it| it.1.bytes > SMALL_BYTES).map(|it| it.0).collect();
        let lately_changed = file_manager.changed_since(Epoch(0), &large)?;
        let describe = |(name, (id, version, is_only_mapped)): (RawPath, (FileId, FileVersion, bool))| {
            let (path, is_very_file) = (&*name, |now: &Fingerprint| now.version.id == version.id);
            // First, because a new link counts as touching the file.
            let pins_now = !is_only_mapped && version.bytes <= SMALL_BYTES;
            let pin = pins_now.then(|| file_manager.pin_input(path, id, epoch, false)).flatten();
            // If it has been written since this block's cut, then a restored rank is to find it as it is now.
            let now = Fingerprint::at(path).filter(is_very_file);
            lately_changed.contains(&id).then(|| hashes::forget(version));
            now.inspect(|now| hashes::follow_pin(file_manager, path, *now));
            if lately_changed.contains(&id) || now.is_some_and(|it| it.version.bytes <= SMALL_BYTES) {
                hashes::evict_pages(path);
            }
            let fingerprint = now.map_or(version.into(), |now| match now.version.bytes <= SMALL_BYTES {
                true if Instant::now() < deadline => hashes::take_anew(path, now).unwrap_or(now),
                false if !is_worth_hashing(path, now.version) => now,
                false if is_only_mapped => hashes::complete_or_request(path, now, Urgency::MayBeUsed),
                _ => hashes::complete_or_request(path, now, Urgency::InUse),
            });
            let mut input = OpenInput {
                id,
                fingerprint,
                is_only_mapped,
                is_mapped: mapped.contains(&id),
                had_lost_its_name: now.is_none(),
                pin,
            };
            hashes::latest(fingerprint.version).inspect(|_| input.pin_large(file_manager, path, epoch));
            (name, input)
        };
        Ok(Self(files.into_iter().map(describe).collect()))
    }

    /// Comes last, so that no fingerprint shows what the job has written after the cut of `epoch`. Fails if one of the files
    /// has got away. Until `deadline` it hashes those that have grown while they were being hashed.
    pub(super) fn complete(
        &mut self,
        file_manager: &FileManager,
        epoch: Epoch,
        deadline: Instant,
        is_worth_hashing: impl Fn(&Path, FileVersion) -> bool,
    ) -> io::Result<()> {
        let changed = file_manager.changed_since(epoch, &self.unhashed().filter_map(|it| it.1).collect())?;
        self.0.retain(|_, input| !changed.contains(&input.id));
        for (path, input) in self.0.iter_mut().filter(|(_, it)| it.fingerprint.hash.is_none()) {
            let then = hashes::complete(input.fingerprint);
            let hash = then.hash.or_else(|| hashes::latest(then.version)?.hash);
            input.fingerprint = then.with_hash(hash.or_else(|| {
                is_worth_hashing(path, then.version).then(|| hashes::of_old_length(&then, path, deadline))?
            }));
            input.fingerprint.hash.inspect(|_| input.pin_large(file_manager, path, epoch));
        }
        let changed = file_manager.changed_since(epoch, &self.0.values().map(|it| it.id).collect())?;
        self.0.retain(|_, input| !changed.contains(&input.id));
        file_manager.note_unhashed_inputs(self.unhashed(), epoch);
        let is_out_of_reach = |(path, input): &(&RawPath, &OpenInput)| {
            input.had_lost_its_name
                && input.pin.is_none()
                && !input.is_only_mapped
                && !file_manager.is_no_input(path)
                && !file_manager.may_be_rolled_back_to(path, input.id, epoch)
        };
        // No restore could give the ranks that version. If it is still open at the next cut, they copy it.
        match self.0.iter().find(is_out_of_reach) {
            Some((path, _)) => Err(io::Error::other(format!(
                "a rank had {} open, which another process replaced or removed just after the cut",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Also those that may have been written between the rank's look and the loss of their names, and those that are mapped,
    /// since no hash shows what they have held in between.
    fn unhashed(&self) -> impl Iterator<Item = (&Path, Option<FileId>)> {
        let unhashed = self
            .0
            .iter()
            .filter(|(_, it)| it.fingerprint.hash.is_none() || it.had_lost_its_name || it.is_mapped);
        unhashed.map(|(path, input)| (&**path, Some(input.id)))
    }

    /// For a job that has been moved or copied with these files. Their pins have not come along.
    pub(super) fn follow_move(&mut self, former: &Path, now: &Path) {
        for (path, input) in Vec::from_iter(self.0.extract_if(.., |path, _| path.starts_with(former))) {
            let path = now.join(path.strip_prefix(former).expect("it has been chosen for that"));
            let fingerprint = input.fingerprint.after_move(&path);
            self.0.insert((&path).into(), OpenInput { fingerprint, pin: None, ..input });
        }
    }

    /// Those that the ranks go on reading.
    pub(super) fn paths(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().filter(|(_, input)| !input.is_only_mapped).map(|(path, _)| &**path)
    }

    /// Before a rollback to `epoch`: a file at which [`Self::check`] would stop. With `accepts_edits`, it goes on after an edit
    /// in place.
    pub(super) fn find_edited(
        &self,
        file_manager: &FileManager,
        (block, epoch): (Block, Epoch),
        accepts_edits: bool,
    ) -> io::Result<Option<PathBuf>> {
        let put_back = file_manager.changed_since(epoch, &self.0.values().map(|it| it.id).collect())?;
        let has_run_here = file_manager.has_run_here(block, epoch)?;
        let mut whereabouts = Whereabouts::since(file_manager, epoch);
        for (path, input) in &self.0 {
            if input.is_only_mapped || input.had_lost_its_name || file_manager.is_no_input(path) {
                continue;
            }
            let is_there =
                Fingerprint::at(path).is_some_and(|it| it.version.id == input.fingerprint.version.id);
            let comes_back = put_back.contains(&input.id)
                || (!is_there
                    && (file_manager.has_rerouted(path, epoch..Epoch(u64::MAX))
                        || file_manager.may_roll_back(path, None, epoch)?));
            let is_from_elsewhere = || {
                io::Result::Ok(
                    input.pin.is_some_and(|it| file_manager.has_stayed_behind(it))
                        || (file_manager.is_on_own_disk(path)
                            && (!has_run_here || file_manager.is_carried(path, input.id)?)),
                )
            };
            let stops = if comes_back {
                !accepts_edits
                    && whereabouts
                        .find_edited(path, input.fingerprint)?
                        .is_some_and(|it| !input.is_at(&it).unwrap_or(true))
            } else if !is_there && is_from_elsewhere()? {
                // The piece brings it, or it is this machine's copy, which `find_false_copy` compares.
                false
            } else {
                match input.judge(file_manager, path, epoch)? {
                    Finding::Same | Finding::Grown | Finding::Pinned(_) => false,
                    Finding::Changed(changed) => changed.is_another_file || !accepts_edits,
                    Finding::Removed(_) => true,
                }
            };
            if stops {
                return Ok(Some(path.to_path_buf()));
            }
        }
        Ok(None)
    }

    /// Before a block comes to this machine: a copy that is missing or differs. `locate` says where each has to be.
    /// The restore takes none whose original has no hash, either here or as the inventory has `listed` it.
    pub(super) fn find_false_copy(
        &self,
        locate: impl Fn(&Path) -> io::Result<Option<PathBuf>>,
        listed: impl Fn(&Path) -> Option<Fingerprint>,
    ) -> io::Result<Option<PathBuf>> {
        for (path, input) in self.0.iter().filter(|(_, it)| !it.is_only_mapped && !it.had_lost_its_name) {
            let Some(copy) = locate(path)? else { continue };
            let then = input.fingerprint;
            let is_false = match Fingerprint::at(&copy) {
                Some(now) if now.version.id == then.version.id => false,
                Some(now) if then.hash.is_none() => {
                    !hashes::is_same(&listed(path).unwrap_or(then), &copy, now)?
                }
                _ => !input.is_at(&copy)?,
            };
            if is_false {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// After the rollback: describes a file that somebody has changed, which is for the coordinator to judge. A missing
    /// file is a [`WrongInput`]. `locate` says where each file is now, unless it is not to be compared here.
    pub(super) fn check(
        &self,
        file_manager: &FileManager,
        (block, epoch): (Block, Epoch),
        locate: impl Fn(&Path) -> Option<PathBuf>,
    ) -> io::Result<Option<Changed>> {
        let mut changed = None;
        for (path, input) in self.0.iter().filter_map(|(path, it)| Some((locate(path)?, it))) {
            match input.judge(file_manager, &path, epoch)? {
                Finding::Same => {}
                Finding::Grown => file_manager.note_grown(block, input.id),
                Finding::Pinned(pin) => file_manager.substitute_input(block, &path, pin)?,
                Finding::Changed(found) if found.is_another_file => changed = Some(found),
                Finding::Changed(found) => drop(changed.get_or_insert(found)),
                Finding::Removed(reason) => return Err(WrongInput(RunFailure::InDoubt(reason)).into()),
            }
        }
        Ok(changed)
    }
}

/// What has become of an open input since the cut.
enum Finding {
    Same,
    Grown,
    /// It is no longer at its path, and its pin has it as it was.
    Pinned(InputPin),
    Changed(Changed),
    /// With a whole sentence.
    Removed(String),
}

impl OpenInput {
    /// It changes nothing, so a rehearsal judges by the same rule as the restore.
    fn judge(&self, file_manager: &FileManager, path: &Path, epoch: Epoch) -> io::Result<Finding> {
        let now = match open(path) {
            Ok(file) => Fingerprint::of(&file),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                None
            }
            // The rank opens it in spite of its mode, or says why it cannot.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(Finding::Same),
            Err(error) => return Err(error),
        };
        let then = self.fingerprint.version;
        let is_very_file = now.is_some_and(|now| now.version.id == then.id);
        // A rollback may put a file back as another one with the same bytes.
        let is_rebuilt = !is_very_file && file_manager.is_rebuilt(path, self.id)?;
        let is_as_rolled_back = (self.had_lost_its_name
            && (is_rebuilt || (is_very_file && file_manager.is_changed_by_job(path, epoch))))
            || now.is_some_and(|it| self.fingerprint.is_rolled_back(&it, file_manager, path, epoch));
        if is_as_rolled_back || (self.is_only_mapped && !is_very_file) {
            return Ok(Finding::Same);
        }
        let input = OpenInput { fingerprint: self.fingerprint.after_pin(file_manager, path), ..self.clone() };
        // A pin spares reading a large file, but leaves the ranks with one that has no name.
        let pinned =
            input.pin.and_then(|pin| Some((pin, file_manager.pinned_path(pin)?))).filter(|_| !is_very_file);
        if (pinned.is_none() || is_rebuilt || then.bytes <= SMALL_BYTES) && input.is_at(path)? {
            if is_very_file && now.is_some_and(|it| it.version.bytes > then.bytes) {
                return Ok(Finding::Grown);
            } else if is_very_file
                && input.is_mapped
                && now.map_or(Ok(false), |it| {
                    input.fingerprint.may_be_written(&it, file_manager, path, epoch)
                })?
            {
                // Loads are not noted, so nothing tells which bytes the lost work has seen.
                let reason = format!(
                    "the job had {} mapped at the snapshot, and that file has been written or touched since, so the \
                         lost work may have seen other bytes; if it has not, add --resume, or else start anew with --fresh; \
                         {OUTSIDER_CURE}",
                    path.display()
                );
                return Ok(Finding::Changed(Changed { reason, is_another_file: false }));
            }
            return Ok(Finding::Same);
        }
        // A file that has been edited in place has been so under its pin too.
        if let Some((pin, pinned)) = pinned {
            if input.is_at(&pinned)? {
                return Ok(Finding::Pinned(pin));
            } else if input.is_at(path)? {
                return Ok(Finding::Same);
            }
        }
        let is_in_doubt =
            input.fingerprint.hash.is_none() && now.is_some_and(|it| it.version.bytes >= then.bytes);
        let what = match now {
            None => "has been removed since",
            Some(_) if is_very_file && is_in_doubt => {
                "has been edited or touched since, and has no hash to compare (if its old bytes are unchanged, add --resume)"
            }
            Some(_) if is_very_file => {
                "has been edited since (if the job may read the new bytes from the snapshot on, add --resume)"
            }
            Some(_) if is_in_doubt => {
                "has been replaced since, and has no hash to compare (if it is a true copy, name it with --exclude)"
            }
            Some(_) => "has been replaced since",
        };
        let reason = format!(
            "the job had {} open at the snapshot, and that file {what}; put the version that the job was reading \
                 there ({} bytes) and run the same command again, or start anew with --fresh; {OUTSIDER_CURE}",
            path.display(),
            then.bytes
        );
        Ok(match now {
            None => Finding::Removed(reason),
            Some(_) => Finding::Changed(Changed { reason, is_another_file: !is_very_file }),
        })
    }

    /// Only once it has a hash. Until then its time of change is all that proves it the same, for other jobs too.
    fn pin_large(&mut self, file_manager: &FileManager, path: &Path, epoch: Epoch) {
        if self.pin.is_none() && !self.is_only_mapped {
            self.pin = file_manager.pin_input(path, self.id, epoch, true);
            let is_there =
                || Fingerprint::at(path).is_some_and(|it| it.version.id == self.fingerprint.version.id);
            self.had_lost_its_name |= self.pin.is_none() && !is_there();
        }
    }

    /// The very file may also have grown, which the ranks would have seen in a plain run too.
    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (then, Some(now)) = (self.fingerprint, Fingerprint::at(path)) else { return Ok(false) };
        if now.version.id != then.version.id || now.version.bytes <= then.version.bytes {
            return hashes::is_same(&then, path, now);
        }
        Ok(match then.hash {
            Some(hash) => Hashing::new(open(path)?, then.version.bytes).finish()? == hash,
            None => false,
        })
    }
}
