//! Holds a block that has moved to what its first machine has vouched for, where the ranks only look and open nothing.

use super::super::fingerprint::is_older;
use super::super::inventory::{Entry, Scope, is_software};
use super::super::names::resolve;
use super::{Copies, Looks, NOT_LISTED, stale};
use cutline_files::Use;
use cutline_protocol::{Epoch, Look, RunFailure};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

impl Copies {
    /// For the snapshot of `epoch`, once they have been checked.
    pub(in super::super) fn note_looks(&mut self, looks: &Looks, scope: &Scope, epoch: Epoch) {
        // Only the first machine can tell what a directory should hold. Before the first commit, the one that is left has to.
        if self.arrived_ns.is_some() {
            let found =
                on_own_disks(looks, scope).into_iter().filter(|it| it.2 != Look::Absent).map(|it| it.1);
            return self.names.note_found(found, |paths| scope.file_manager.absent_at_cut(paths, epoch));
        }
        let mut absent = Vec::new();
        let mut directories = scope.file_manager.own_directories();
        for (_, real, look) in on_own_disks(looks, scope) {
            match look {
                Look::Absent => absent.push(real.clone()),
                Look::Listed => directories.push(real.clone()),
                Look::File(_) => {
                    directories.extend(real.canonicalize().ok().and_then(|it| Some(it.parent()?.into())))
                }
                Look::Present => {}
            }
            directories.extend(real.parent().map(PathBuf::from));
        }
        self.names.note_absent(absent, |paths| scope.file_manager.absent_at_cut(paths, epoch));
        let outside = self.expected.listed.iter().filter(|it| !scope.travels(it)).map(|it| it.to_path_buf());
        self.names.renew(directories.into_iter().chain(outside), |it| is_own_place(it, scope));
    }

    /// Returns what to report if the ranks have seen something here, outside the directories that travel, that the first
    /// machine may have had otherwise.
    pub(in super::super) fn check_looks(&self, looks: &Looks, scope: &Scope) -> Option<RunFailure> {
        let (arrived_ns, known) = (self.arrived_ns?, self.known_versions());
        let passed_through = BTreeSet::from_iter(looks.iter().flat_map(|(path, _)| path.ancestors().skip(1)));
        on_own_disks(looks, scope).into_iter().find_map(|(path, real, look)| {
            if let Look::File(version) = look {
                let has_its_size = || self.first_size_bytes(path, scope) == Some(version.bytes);
                let is_unknown =
                    !known.contains(&version) && !has_its_size() && self.is_unknown(path, version, scope);
                let what = is_unknown
                    .then_some(NOT_LISTED)
                    .or_else(|| self.difference_from_home(path, version, scope))?;
                return Some(stale(path, what));
            }
            // On one host, a path that does not spell out its way up may mean this very place.
            let (original, needs_proof) = match (self.way_from_home(path, scope), self.is_at_home(&real)) {
                (Some((original, true)), _) => (
                    self.is_at_home(&original).then(|| resolve(&original)).flatten().unwrap_or(original),
                    true,
                ),
                (_, false) => (real.clone(), true),
                (Some((original, false)), true) if look == Look::Absent => (original, false),
                (_, true) => return None,
            };
            let is_very_place = original == real && self.is_at_home(&real);
            let directory = if look == Look::Listed { &real } else { real.parent()? };
            // There a difference is a doubt.
            let is_compared = original == real && self.expected.listed.contains(directory);
            // What has been made since the block came would have been seen in a plain run too.
            if is_very_place || is_compared || (look != Look::Absent && !is_older(&real, arrived_ns)) {
                return None;
            }
            let what = match (look, self.first_had(&original)) {
                (Look::Absent, Some(true)) => "is missing on this one",
                (Look::Absent, None) if needs_proof => {
                    "is missing on this one, in a directory that was not listed on that machine (see --local)"
                }
                (Look::Present, _) if passed_through.contains(path) || scope.is_above_own(&real) => {
                    return None;
                }
                (Look::Present, Some(false)) => "was not there on that machine",
                (Look::Present, None) => NOT_LISTED,
                (Look::Listed, _) if !self.names.lists_alike(&original, &real) => {
                    "is not known to hold the same names on this one (see --local)"
                }
                _ => return None,
            };
            Some(stale(path, what))
        })
    }

    /// Whether the first machine had anything at `path`. None if that is not known.
    fn first_had(&self, path: &Path) -> Option<bool> {
        let had =
            |path: &Path| {
                let is_listed = self.expected.listed.contains(path.parent()?);
                self.names.had(path).or(is_listed
                    .then(|| self.expected.entries.contains_key(path) || self.gone.contains_key(path)))
            };
        if path.ancestors().any(|it| had(it) == Some(false)) { Some(false) } else { had(path) }
    }

    /// Of the file that the ranks would have found at `path` on the first machine.
    fn first_size_bytes(&self, path: &Path, scope: &Scope) -> Option<u64> {
        let spelled = self.way_from_home(path, scope).filter(|(_, is_spelled)| *is_spelled);
        let original = spelled.map(|it| it.0).or_else(|| path.canonicalize().ok())?;
        let listed = self
            .expected
            .entries
            .get(&*original)
            .and_then(Entry::file)
            .or(self.gone.get(&*original).copied());
        listed.map(|it| it.version.bytes).or(self.names.size_bytes(&original))
    }

    /// Returns what to report if the ranks have `looked` at a path for which the inventory had no room.
    pub(in super::super) fn check_unvouched(&self, looked: &[Use], scope: &Scope) -> Option<RunFailure> {
        let (brought, since_ns) = &self.brought;
        let is_own = |path: &Path| {
            path.ancestors().any(|it| brought.contains(it))
                || (scope.is_changed(path) && !is_older(path, *since_ns))
        };
        looked.iter().filter(|_| !self.unvouched.is_empty()).find_map(|used| {
            let (path, directory) = match used {
                Use::Path(path) => (&**path, path.parent()?),
                Use::Listing(directory) => (&**directory, &**directory),
                Use::Overwritten(_) => return None,
            };
            let is_unvouched = directory.ancestors().any(|it| self.unvouched.contains(it));
            (is_unvouched && !is_own(path) && !scope.file_manager.is_no_input(path))
                .then(|| stale(path, "lies among too many files to be listed on that machine"))
        })
    }
}

/// Whether `path` may be an input that is each machine's own, and that does not travel.
fn is_own_place(path: &Path, scope: &Scope) -> bool {
    !scope.travels(path)
        && !scope.skips(path)
        && !is_software(path)
        && scope.file_manager.is_on_own_disk(path)
}

/// Those of `looks` that are at such places, each with its path as it was spelled and without links.
fn on_own_disks<'a>(looks: &'a Looks, scope: &Scope) -> Vec<(&'a Path, PathBuf, Look)> {
    // Most are at a file server, which is asked once for each directory.
    let mut is_shared = BTreeMap::new();
    let locate = |(path, look): &'a (PathBuf, Look)| {
        let directory =
            path.parent().filter(|_| *look != Look::Listed && path.file_name().is_some()).unwrap_or(path);
        let is_shared =
            *is_shared.entry(directory).or_insert_with(|| !scope.file_manager.is_on_own_disk(directory));
        let real = Some(path).filter(|_| !is_shared).and_then(|it| resolve(it))?;
        is_own_place(&real, scope).then_some((&**path, real, *look))
    };
    looks.iter().filter_map(locate).collect()
}
