//! The inputs on a machine's own disks, of which another machine is trusted to have copies.
//!
//! A block that has moved may open next month's forcing for the first time, and the spare's copy may be out of date.
//! So each piece has the fingerprints of what lay in the block's directories. A copy that differs does no harm until
//! it is read, and only then is the job stopped.

use super::files::version_at;
use super::fingerprint::{Comparison, Fingerprint};
use cutline_files::Custodian;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

/// So many entries of the directories are looked at, the nearest to the top first.
const ENTRIES_MAX: usize = 4096;
const FILE_BYTES_MAX: u64 = 16 << 20;
/// Once so much has been hashed, each further file gets only a small sample.
const ALL_BYTES_MAX: u64 = 256 << 20;
const SAMPLE_BYTES: u64 = 64 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Copies {
    files: BTreeMap<OsString, Fingerprint>,
    /// The files that differ on this machine, with the identity of what it has. Their fingerprints are kept.
    stale: BTreeMap<OsString, Option<u64>>,
}

impl Copies {
    /// Looks at the directories and at the `other` files that the block has read. Only what has changed is read again.
    pub(super) fn renewed(
        &self,
        custodian: &Custodian,
        other: &[PathBuf],
        skipped: &Path,
        job_start_ns: i64,
    ) -> Self {
        let mut paths = list(custodian.own_directories(), skipped);
        paths.extend(other.iter().filter(|path| custodian.is_on_own_disk(path)).cloned());
        let stale = self.stale.keys().filter_map(|path| Some((path.clone(), *self.files.get(path)?)));
        let (mut files, mut hashed_bytes) = (BTreeMap::from_iter(stale), 0);
        for path in
            paths.iter().filter(|it| !custodian.excludes(it) && !self.stale.contains_key(it.as_os_str()))
        {
            let Some(version) = version_at(path) else { continue };
            let known = self.files.get(path.as_os_str()).filter(|it| it.version == version).copied();
            // A file that is younger than the job is likely to change again.
            let is_worth_more = hashed_bytes < ALL_BYTES_MAX && version.modified_ns < job_start_ns;
            let bytes_max = if is_worth_more { FILE_BYTES_MAX } else { SAMPLE_BYTES };
            if let Some(fingerprint) = known.or_else(|| Fingerprint::take(path, version, bytes_max)) {
                hashed_bytes += fingerprint.hashed_bytes();
                files.insert(path.into(), fingerprint);
            }
        }
        Self { files, stale: BTreeMap::new() }
    }

    /// Takes over what [`renewed`](Self::renewed) has found, without the files that the job has changed.
    pub(super) fn adopt(&mut self, renewed: Self, is_changed: impl Fn(&Path) -> bool) {
        self.files = renewed.files;
        self.files.retain(|path, _| !is_changed(path.as_ref()));
        self.stale.retain(|path, _| self.files.contains_key(path));
    }

    /// After a restore: finds out which files differ. On the block's own disk, only those that did before can.
    pub(super) fn compare(&mut self, locate: impl Fn(&Path) -> PathBuf, has_arrived: bool) -> io::Result<()> {
        let before = std::mem::take(self);
        for (former, mut fingerprint) in before.files {
            let path = OsString::from(locate(former.as_ref()));
            if has_arrived || before.stale.contains_key(&former) {
                match fingerprint.compare(path.as_ref()) {
                    Ok((Comparison::Same | Comparison::Similar, found)) => fingerprint.version = found,
                    Ok((Comparison::Different | Comparison::Longer, found)) => {
                        _ = self.stale.insert(path.clone(), Some(found.id))
                    }
                    Ok((Comparison::Missing, _)) => _ = self.stale.insert(path.clone(), None),
                    // The job cannot read it either.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                    Err(error) => return Err(error),
                }
            }
            self.files.insert(path, fingerprint);
        }
        Ok(())
    }

    /// Those of `paths` that the last machine had, and this one lacks.
    pub(super) fn missing<'a>(&self, paths: &'a [PathBuf]) -> impl Iterator<Item = &'a PathBuf> {
        paths.iter().filter(|path| self.stale.get(path.as_os_str()) == Some(&None))
    }

    /// The name of the file with this identity, if it is a stale copy.
    pub(super) fn stale_copy(&self, id: u64) -> Option<&Path> {
        self.stale.iter().find(|(_, stale)| **stale == Some(id)).map(|(path, _)| Path::new(path))
    }

    /// The job is writing this file anew.
    pub(super) fn handle_overwritten(&mut self, id: u64) {
        self.stale.retain(|_, stale| *stale != Some(id));
    }
}

/// The regular files, without those in hidden directories or in `skipped`. What cannot be listed cannot be an input either.
fn list(tops: Vec<PathBuf>, skipped: &Path) -> BTreeSet<PathBuf> {
    let (mut found, mut pending, mut entries_left) = (BTreeSet::new(), VecDeque::from(tops), ENTRIES_MAX);
    while let Some(directory) = pending.pop_front() {
        for entry in std::fs::read_dir(directory).into_iter().flatten().flatten().take(entries_left) {
            entries_left -= 1;
            match entry.file_type() {
                Ok(kind) if kind.is_dir() && entry.file_name().as_encoded_bytes().starts_with(b".") => {}
                Ok(kind) if kind.is_dir() && entry.path() == skipped => {}
                Ok(kind) if kind.is_dir() => pending.push_back(entry.path()),
                // Opening a named pipe or a device may have effects.
                _ if entry.path().is_file() => drop(found.insert(entry.path())),
                _ => {}
            }
        }
    }
    found
}
