//! What lies in those of a machine's own directories in which a block may find inputs.

use super::fingerprint::Fingerprint;
use super::hashes::{self, Urgency};
use cutline_files::{ChangedPaths, FileManager, RawPath, ShownDirectories};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// No further directory is listed after so many entries. Each costs a `stat` and some 100 bytes in every snapshot.
const ENTRIES_MAX: usize = 100_000;
/// So many files keep their inode numbers on a spare, the nearest to the top first. Each new process there reads the table.
const NUMBERED_FILES_MAX: usize = 4096;
/// Installed software is taken to be the same on every machine.
const SOFTWARE: [&str; 4] = ["/usr", "/bin", "/sbin", "/dev"];
/// So is what lies here, as far as the inventory does not have it.
const MOSTLY_SOFTWARE: [&str; 7] = ["/opt", "/etc", "/lib", "/lib64", "/proc", "/run", "/sys"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Entry {
    /// Or a symbolic link to one.
    File(Fingerprint),
    /// A symbolic link to a directory, with where it leads.
    Link(RawPath),
    /// A directory, or something that has no bytes to compare.
    Other,
}

impl Entry {
    pub(super) fn file(&self) -> Option<Fingerprint> {
        if let Self::File(file) = self { Some(*file) } else { None }
    }
}

/// Each path is absolute, with no link before its last part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    pub entries: BTreeMap<RawPath, Entry>,
    /// The directories all of whose entries are there.
    pub listed: BTreeSet<RawPath>,
    /// Those that should have been listed with all that is below them, and for which there was no room.
    pub left_out: BTreeSet<RawPath>,
    /// Of the directories that have been listed, and of their files.
    pub shown: ShownDirectories,
}

impl Inventory {
    pub(super) fn take_in_hashes(&mut self) {
        for entry in self.entries.values_mut() {
            if let Entry::File(file) = entry {
                *file = hashes::complete(*file);
            }
        }
    }

    /// For a machine on which the directories that travel have other paths.
    pub(super) fn relocate(&mut self, locate: impl Fn(&RawPath) -> RawPath) {
        let relocated = |(path, entry): (&RawPath, &Entry)| match entry {
            Entry::Link(target) => (locate(path), Entry::Link(locate(target))),
            _ => (locate(path), entry.clone()),
        };
        self.entries = self.entries.iter().map(relocated).collect();
        self.shown = self.shown.iter().map(|(path, it)| (locate(path), *it)).collect();
        self.listed = self.listed.iter().map(&locate).collect();
        self.left_out = self.left_out.iter().map(&locate).collect();
    }
}

/// Knows which paths may be inputs.
pub(super) struct Scope<'a> {
    pub file_manager: &'a FileManager,
    /// The node's own directory.
    pub state: &'a Path,
    /// What the job has changed, at any time.
    pub changed: ChangedPaths,
}

impl Scope<'_> {
    pub(super) fn is_changed(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.changed.trees.contains(it))
    }

    pub(super) fn travels(&self, path: &Path) -> bool {
        self.file_manager.own_directories().iter().any(|it| path.starts_with(it))
    }

    /// Whether the way to a directory that travels leads through `path`.
    pub(super) fn is_above_own(&self, path: &Path) -> bool {
        self.file_manager.own_directories().iter().any(|it| it.starts_with(path))
    }

    pub(super) fn skips(&self, path: &Path) -> bool {
        let is_software = SOFTWARE.iter().any(|it| path.starts_with(it))
            && !path.starts_with("/dev/shm")
            && !self.travels(path);
        is_software
            || path.starts_with(self.state)
            || (cutline_files::is_in_python_library(path)
                && path.ends_with("__pycache__")
                && !self.travels(path))
            || self.file_manager.is_no_input(path)
            || self.is_changed(path)
    }

    /// Lists the `further` directories, and then those that travel with all that is below them or that their links lead
    /// to, the nearest to the top first. It reads no file, and asks for the hashes that are missing.
    pub(super) fn inventory(&self, further: impl IntoIterator<Item = PathBuf>) -> Inventory {
        let further = further.into_iter().filter(|it| !self.travels(it)).map(|it| (it, false));
        let tops = self.file_manager.own_directories().into_iter().map(|it| (it, true));
        let (mut pending, mut seen) = (VecDeque::from_iter(further.chain(tops)), BTreeSet::new());
        let mut inventory = Inventory::default();
        while let Some((directory, is_deep)) = pending.pop_front() {
            let is_wanted = seen.insert((directory.clone(), is_deep))
                && !self.skips(&directory)
                && self.file_manager.is_on_own_disk(&directory);
            let room = ENTRIES_MAX.saturating_sub(inventory.entries.len());
            let paths = match is_wanted.then(|| list(&directory, room, |it| !self.skips(it))) {
                Some(Ok(Some(paths))) => paths,
                Some(Ok(None)) if is_deep => {
                    inventory.left_out.insert((&directory).into());
                    continue;
                }
                _ => continue,
            };
            for path in &paths {
                let Some(entry) = self.describe(path) else { continue };
                if is_deep && entry.file().is_none() {
                    pending.extend(path.canonicalize().map(|it| (it, true)));
                }
                inventory.entries.insert(path.into(), entry);
            }
            inventory.listed.insert((&directory).into());
        }
        let directories = inventory.listed.union(&inventory.left_out).map(|it| &**it);
        let mut files =
            Vec::from_iter(inventory.entries.iter().filter(|it| it.1.file().is_some()).map(|it| &**it.0));
        files.sort_by_cached_key(|it| it.iter().count());
        files.truncate(NUMBERED_FILES_MAX);
        inventory.shown = self.file_manager.shown_directories(directories.chain(files));
        inventory
    }

    /// `None` if it has just been removed, or is a link to nothing.
    pub(super) fn describe(&self, path: &Path) -> Option<Entry> {
        let kind = path.metadata().ok()?.file_type();
        if kind.is_dir() && path.is_symlink() {
            return Some(Entry::Link((&path.canonicalize().ok()?).into()));
        }
        // Opening anything but a regular file may have effects.
        let found = kind.is_file().then(|| Fingerprint::at(path)).flatten();
        let Some(file) =
            found.inspect(|it| hashes::follow_pin(self.file_manager, path, *it)).map(hashes::complete)
        else {
            return Some(Entry::Other);
        };
        // A link may lead to a shared file, which is the very same everywhere.
        if file.hash.is_none() && (!path.is_symlink() || self.file_manager.is_on_own_disk(path)) {
            hashes::request(path, file.version, Urgency::MayBeUsed);
        }
        Some(Entry::File(file))
    }
}

/// The paths in `directory` that are `wanted`. `None` if there are too many.
pub(super) fn list(
    directory: &Path,
    paths_max: usize,
    wanted: impl Fn(&Path) -> bool,
) -> io::Result<Option<Vec<PathBuf>>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let paths = paths.filter(|path: &io::Result<PathBuf>| path.as_deref().map_or(true, &wanted));
    let paths = paths.take(paths_max + 1).collect::<io::Result<Vec<_>>>()?;
    Ok((paths.len() <= paths_max).then_some(paths))
}

/// Whether a path that the inventory does not have belongs to the operating system or to an installed package.
pub(super) fn is_software(path: &Path) -> bool {
    MOSTLY_SOFTWARE.iter().any(|it| path.starts_with(it)) || super::files::is_python(&path.join(""))
}
