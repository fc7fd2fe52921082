//! The inputs that a block had open at a cut. A restored rank opens them again by name, and goes on reading.
//!
//! The job's own changes are undone before they are compared, so any difference is somebody else's doing, or is a
//! spare's stale copy. A file that has been replaced or removed is opened through its pin. In every other case the
//! rank would read other bytes than it had, and the restore stops.

use super::files::version_at;
use super::fingerprint::{Comparison, Fingerprint};
use cutline_files::{Custodian, InputPin, OpenFile, OpenFor};
use cutline_protocol::{Block, Epoch, FileVersion, Mishap};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

/// A file on a machine's own disk will be compared with a copy, so it is hashed whole if that takes only seconds.
const OWN_FILE_BYTES_MAX: u64 = 1 << 30;
/// Every block may read the same shared file, and its size and time nearly always settle the matter.
const SHARED_FILE_BYTES_MAX: u64 = 16 << 20;
/// A file that is younger than the job is likely to change again, and is hashed after each change.
const YOUNG_FILE_BYTES_MAX: u64 = 1 << 20;

/// A block must not be restored here, because it would read other bytes than it had.
#[derive(Debug, thiserror::Error)]
#[error("{0:?}")]
pub(crate) struct WrongInput(pub Mishap);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OpenInputs(BTreeMap<OsString, OpenInput>);

#[derive(Clone, Serialize, Deserialize)]
struct OpenInput {
    fingerprint: Fingerprint,
    /// The image has the bytes of a private mapping, and relies on the file only if it is the very same.
    is_only_mapped: bool,
    /// It was last written while the job ran, so perhaps by the job, in ways that its time does not show at once.
    is_young: bool,
    pin: Option<InputPin>,
}

impl OpenInputs {
    /// Describes the files that were open at a cut. It reads those that are not in `self` in the same version.
    pub(super) fn at_cut(&self, custodian: &Custodian, open: &[OpenFile], job_start_ns: i64) -> Self {
        let known =
            BTreeMap::from_iter(self.0.values().map(|it| (it.fingerprint.version.id, it.fingerprint)));
        let mut inputs = BTreeMap::<OsString, OpenInput>::new();
        for OpenFile { path, version, purpose } in open.iter().filter(|file| file.purpose != OpenFor::Other) {
            let is_only_mapped = *purpose == OpenFor::PrivateMapping;
            if let Some(input) = inputs.get_mut(path) {
                input.is_only_mapped &= is_only_mapped;
                continue;
            }
            let (file, is_young) = (Path::new(path), version.modified_ns >= job_start_ns);
            let bytes_max = match () {
                () if is_young || is_only_mapped => YOUNG_FILE_BYTES_MAX,
                () if custodian.is_on_own_disk(file) => OWN_FILE_BYTES_MAX,
                () => SHARED_FILE_BYTES_MAX,
            };
            let cached = known.get(&version.id).filter(|it| it.version == *version).copied();
            let fingerprint = match version_at(file) {
                // It has been written since the cut, perhaps by a rank that had not cut yet. The journal knows.
                Some(now) if now.id == version.id && now != *version => None,
                Some(now) if now == *version => cached.or_else(|| Fingerprint::take(file, now, bytes_max)),
                // Its name has been taken away. If the job has done that, a rollback brings it back.
                _ if is_young => cached,
                _ => cached.or(Some(Fingerprint::without_hash(*version))),
            };
            inputs.extend(fingerprint.map(|it| {
                (path.clone(), OpenInput { fingerprint: it, is_only_mapped, is_young, pin: None })
            }));
        }
        Self(inputs)
    }

    /// Drops the job's own output, which is the journal's business.
    pub(super) fn without(mut self, is_output: impl Fn(&Path, u64) -> bool) -> Self {
        self.0.retain(|path, input| !is_output(path.as_ref(), input.fingerprint.version.id));
        self
    }

    /// Young files are not pinned. They are mostly the job's output, and `gzip` refuses a file with a second link.
    pub(super) fn pin(&mut self, custodian: &Custodian, epoch: Epoch) {
        for (path, input) in self.0.iter_mut().filter(|(_, input)| !input.is_young && !input.is_only_mapped) {
            input.pin = custodian.pin_input(path.as_ref(), epoch);
        }
    }

    /// After the rollback: describes a file that somebody has changed, which is for the coordinator to judge. A missing
    /// file or a stale copy is a [`WrongInput`]. `has_arrived` says that this machine's own disks are new to the block.
    pub(super) fn check(
        &mut self,
        custodian: &Custodian,
        block: Block,
        locate: impl Fn(&Path) -> PathBuf,
        has_arrived: bool,
    ) -> io::Result<Option<String>> {
        let mut changed = None;
        for (path, input) in &mut self.0 {
            let path = locate(Path::new(path));
            let is_copy = has_arrived && custodian.is_on_own_disk(&path);
            let then = input.fingerprint.version;
            let is_settled = |now: FileVersion| {
                (input.is_only_mapped && now.id != then.id)
                    || (input.is_young && (now.bytes, now.modified_ns) == (then.bytes, then.modified_ns))
            };
            if version_at(&path).map_or(input.is_only_mapped, is_settled) || custodian.excludes(&path) {
                continue;
            }
            let (comparison, found) = match input.fingerprint.compare(&path) {
                // The rank opens it in spite of its mode, or says why it cannot.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                outcome => outcome?,
            };
            // Another file with the same size, time and samples may still differ. The pin is the very file.
            if let Some((pin, pinned)) = input.pin.and_then(|pin| Some((pin, custodian.pinned_path(pin)?)))
                && !is_copy
                && found.id != then.id
                && input.fingerprint.hashed_bytes() < then.bytes
                && version_at(&pinned) == Some(then)
            {
                custodian.substitute_input(block, &path, pin)?;
                continue;
            }
            let what = match comparison {
                Comparison::Same => None,
                // The ranks would have seen that in a plain run too.
                Comparison::Longer if found.id == then.id => continue,
                Comparison::Similar if is_copy && input.fingerprint.hashed_bytes() > 0 => None,
                Comparison::Similar => {
                    Some("has been written or replaced since, and is too large to compare")
                }
                Comparison::Different | Comparison::Longer if is_copy => {
                    Some("is not the same on this machine")
                }
                Comparison::Different if found.id == then.id => Some("has been edited since"),
                Comparison::Different | Comparison::Longer => Some("has been replaced since"),
                Comparison::Missing if is_copy => Some("is missing on this machine"),
                Comparison::Missing => Some("has been removed since"),
            };
            let Some(what) = what else {
                input.fingerprint.version = found;
                continue;
            };
            // A file that has been edited in place has been so under its pin too.
            if let Some((pin, pinned)) = input.pin.and_then(|pin| Some((pin, custodian.pinned_path(pin)?)))
                && !is_copy
                && input.fingerprint.compare(&pinned)?.0 == Comparison::Same
            {
                custodian.substitute_input(block, &path, pin)?;
                continue;
            }
            let reason = format!(
                "the job had {} open at the snapshot, and that file {what}; put the version that the job was reading \
                 there ({} bytes; copy it with cp -p) and run the same command again, or start anew with --fresh",
                path.display(),
                then.bytes
            );
            let mishap = match (is_copy, comparison) {
                (true, Comparison::Missing) => Mishap::Unusable(reason),
                (true, _) => Mishap::StaleInput(reason),
                (false, Comparison::Missing) => Mishap::InDoubt(reason),
                (false, _) => {
                    changed.get_or_insert(reason);
                    continue;
                }
            };
            return Err(io::Error::other(WrongInput(mishap)));
        }
        Ok(changed)
    }
}
