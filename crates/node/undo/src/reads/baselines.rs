//! What a directory held before ranks used paths in it without syncing their notes.
//!
//! One baseline serves all ranks for the rest of an epoch. A rank leaves a note unsynced only if its answer agrees with the
//! baseline. So if the note is lost, and the path still agrees when the work is redone, the answer is the same.
//!
//! The directory's own time would not do, since the job and its rollbacks move that too.

use crate::codec::{decode, encode};
use crate::disk::{self, entries, is_first, make_directory, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Inode, RawPath, Status, hash_path};
use crate::journal::Journal;
use crate::records::{Records, random};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

const SECOND_NS: u64 = 1_000_000_000;

#[derive(Serialize, Deserialize)]
pub struct Baseline {
    directory: FileId,
    /// A file that is changed later gets at least this time from its own file system.
    since_ns: u64,
    /// Each with the hash of its target, if it is a symbolic link.
    names: BTreeMap<RawPath, Option<u64>>,
    /// The inode numbers of those that earlier epochs had pinned. A commit unpins them, which moves their time of change.
    pinned: BTreeMap<RawPath, u64>,
}

impl Baseline {
    /// `draft` has just been made in the journal.
    fn take(path: &Path, draft: &Inode, pinned: &BTreeSet<u64>) -> io::Result<Self> {
        let directory = Inode::open(&path.join("."))?.ok_or(io::ErrorKind::NotFound)?;
        let (status, now) = (directory.status()?, draft.status()?);
        let all = entries(&directory.magic_link())?;
        let since_ns = if status.inode().0 == now.inode().0 {
            now.changed_ns()
        } else if directory.file_system.is_remote() || draft.file_system.is_remote() {
            // Another server has another clock, of which only its files tell.
            let times = all.iter().filter_map(|it| Status::at(&it.path).ok()).map(|it| it.changed_ns());
            times.max().map_or(0, |it| it + 1)
        } else if status.changed_ns().is_multiple_of(SECOND_NS) {
            now.changed_ns() / SECOND_NS * SECOND_NS
        } else {
            now.changed_ns()
        };
        let describe = |it: &disk::Entry| {
            let target = it.may_be_link().then(|| target_of(&it.path)).flatten();
            (it.path.file_name().unwrap_or_default().into(), target)
        };
        let pinned = all.iter().filter(|it| pinned.contains(&it.inode_number));
        let pinned =
            pinned.map(|it| (it.path.file_name().unwrap_or_default().into(), it.inode_number)).collect();
        Ok(Self { pinned, directory: directory.id, since_ns, names: all.iter().map(describe).collect() })
    }

    pub fn names(&self) -> impl Iterator<Item = &Path> {
        self.names.keys().map(|it| &**it)
    }

    pub fn has(&self, name: &Path) -> bool {
        self.names.contains_key(name)
    }

    /// Whether `path` ends in this very directory, which has had that name.
    pub fn has_had(&self, path: &Path) -> bool {
        path.file_name().is_some_and(|it| self.has(it.as_ref()))
            && super::directory_of(path) == Some(self.directory)
    }

    /// Whether `path`, which ends in this directory, is as it was. It does not follow a last symbolic link.
    pub fn agrees_with(&self, path: &Path, journal: &Journal) -> io::Result<bool> {
        let name = Path::new(path.file_name().unwrap_or_default());
        let then = self.names.get(name);
        let look = || {
            let Some(file) = Inode::open(path)? else { return Ok(then.is_none()) };
            let status = file.status()?;
            Ok(then == Some(&target_of(path))
                && super::directory_of(path) == Some(self.directory)
                && (!status.is_regular()
                    || status.changed_ns() < self.since_ns
                    || (self.pinned.get(name) == Some(&status.inode().1)
                        && status.modified_ns() < self.since_ns)
                    || journal.changed_ns_without_pins(&file, status) < self.since_ns
                    || journal.changed_ns_before_pins(&file, status)?.is_some_and(|it| it < self.since_ns)))
        };
        look().or_else(|error| if is_out_of_reach(&error) { Ok(false) } else { Err(error) })
    }
}

fn target_of(link: &Path) -> Option<u64> {
    link.read_link().ok().map(|it| hash_path(&it))
}

fn is_out_of_reach(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, NotFound, PermissionDenied, StaleNetworkFileHandle};
    matches!(error.kind(), InvalidFilename | NotFound | PermissionDenied | StaleNetworkFileHandle)
        || error.raw_os_error() == Some(libc::ELOOP)
}

impl Records {
    pub(super) fn baselines_directory(&self) -> PathBuf {
        self.directory.join("baselines")
    }

    pub(super) fn baseline_path(&self, directory: &Path, epoch: cutline_protocol::Epoch) -> PathBuf {
        self.baselines_directory().join(format!("{:016x}.{epoch}", hash_path(directory)))
    }

    /// None also if a power cut has torn it, since no rank has relied on it before it was synced.
    pub(super) fn read_baseline(&self, path: &Path) -> io::Result<Option<Baseline>> {
        Ok(unless_absent(std::fs::read(path))?.and_then(|it| decode(&self.key, "baseline", &it).ok()))
    }

    /// The baseline of `directory` in this epoch, which is durable on return. None if the directory cannot be listed.
    pub fn baseline(&self, directory: &Path) -> io::Result<Option<Baseline>> {
        let (all, path) = (self.baselines_directory(), self.baseline_path(directory, self.epoch));
        let synced = path.with_added_extension("synced");
        if !synced.is_symlink() {
            make_directory(&all)?;
            let draft = path.with_added_extension(format!("draft{:x}", random()?));
            let written = self.write_baseline(directory, &draft, &path);
            unless_absent(std::fs::remove_file(&draft))?;
            if !written? {
                return Ok(None);
            }
            is_first(crate::link::mark(&synced))?;
        }
        self.read_baseline(&path)
    }

    fn write_baseline(&self, directory: &Path, draft: &Path, path: &Path) -> io::Result<bool> {
        let (journal, mut pinned) = (Journal::at(disk::parent(&self.directory), self.key), BTreeSet::new());
        for earlier in journal.all_epochs()?.iter().filter(|it| it.epoch < self.epoch) {
            pinned.extend(
                earlier.listing()?.iter().filter(|it| it.name().ends_with(".pin")).map(|it| it.inode_number),
            );
        }
        pinned.extend(journal.standing_pins()?.iter().map(|it| it.inode_number));
        let file = Inode::new(open_or_create(draft)?)?;
        let baseline = match Baseline::take(directory, &file, &pinned) {
            Err(error) if is_out_of_reach(&error) => return Ok(false),
            baseline => baseline?,
        };
        write_all_at(&file.fd, &encode(&self.key, "baseline", &baseline), 0)?;
        // Where names are written in order, one sync of the file covers its new name too.
        let is_ordered = file.file_system.orders_metadata();
        if !is_ordered {
            rustix::fs::fdatasync(&file.fd)?;
        }
        is_first(rustix::fs::link(draft, path))?;
        disk::sync(if is_ordered { path } else { disk::parent(path) }).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Epoch, Incarnation, Secret};

    #[test]
    fn a_path_agrees_with_its_baseline_until_that_very_path_is_changed() {
        let cases = [
            ("in/file", "touch in/new; rm in/other; mkdir in/directory", true),
            ("in/absent", "touch in/new; rm in/other", true),
            ("in/link", "ln -P in/link pin", true),
            ("in/absent", "touch in/absent", false),
            ("in/file", "rm in/file", false),
            ("in/file", "rm -r in", false),
            ("in/file", "mv in/other in/file", false),
            ("in/file", "cp -p in/other in/file", false),
            ("in/file", "mv in aside; mv twin in", false),
            ("in/link", "ln -sf other in/link", false),
        ];
        for (name, change, agrees) in cases {
            let top = tempfile::tempdir().unwrap();
            let shell = |script: &str| {
                let mut command = std::process::Command::new("sh");
                assert!(command.args(["-ec", script]).current_dir(&top).status().unwrap().success());
            };
            shell(
                "mkdir in twin; echo 1 >in/file; echo 2 >in/other; echo 3 >twin/file; ln -s file in/link
                touch -r in/file in/other twin/file; touch before; until touch after; [ after -nt before ]; do :; done",
            );
            let journal = Journal::at(&top.path().join("journal"), Secret([1; 32]));
            let records = journal.records(Incarnation(1), Epoch(0));
            journal.begin(Incarnation(1)).and_then(|()| make_directory(&records.directory)).unwrap();
            let baseline = records.baseline(&top.path().join("in")).unwrap().unwrap();
            shell(change);
            assert_eq!(baseline.agrees_with(&top.path().join(name), &journal).unwrap(), agrees, "{change}");
        }
    }
}
