//! Holds a moved or copied directory against its [`MovingList`](super::MovingList). Nothing is changed here.

use super::{Arrival, Entry, Role, hash_of};
use crate::agent::undo_log::{Journal, parent, unless_absent};
use cutline_undo::identity::Status;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

/// A way in which a copy is not whole.
pub struct Flaw {
    /// It begins with the file's path.
    pub description: String,
    /// The user may have meant it, and the job's own files come out right all the same.
    pub may_be_meant: bool,
}

impl Arrival {
    /// A file outside the job's directory that the job has written. A copy would share it with the original.
    pub fn find_file_outside(&self) -> Option<&Path> {
        let paths = self.list.entries.keys().chain(self.list.changes.keys());
        paths.map(|it| &**it).find(|it| !it.starts_with(&self.list.root))
    }

    /// Whether the job has gone on in the original since the list was made, and before the journal was copied.
    pub fn is_outdated(&self) -> io::Result<bool> {
        Ok(Journal::at(&self.journal, Default::default()).newest_incarnation()? > Some(self.list.incarnation))
    }

    /// The worst come first.
    pub fn find_flaws(&self) -> io::Result<Vec<Flaw>> {
        let (mut flaws, mut first_names) = (Vec::new(), BTreeMap::new());
        for (path, entry) in &self.list.entries {
            let path = self.locate(path);
            let now = match unless_absent(Status::at(&path)) {
                Err(error) if error.kind() == io::ErrorKind::NotADirectory => None,
                now => now?,
            };
            let mut flaw = match now {
                None => Some(("is missing".into(), entry.role < Role::Source)),
                Some(now) => self.compare(&path, entry, now)?,
            };
            if let Some(now) = now.filter(Status::is_regular) {
                let (first, inode): &(PathBuf, _) =
                    first_names.entry(entry.id).or_insert_with(|| (path.clone(), now.inode()));
                let apart = || {
                    (format!("is no longer a hard link to {}", first.display()), entry.role == Role::Other)
                };
                flaw = flaw.or((*inode != now.inode()).then(apart));
            }
            flaws.extend(flaw.map(|(what, may_be_meant)| Flaw {
                description: format!("{} {what}", path.display()),
                may_be_meant,
            }));
        }
        flaws.sort_by_key(|it| it.may_be_meant);
        Ok(flaws)
    }

    /// What is wrong, and whether that may be meant.
    fn compare(&self, path: &Path, entry: &Entry, now: Status) -> io::Result<Option<(String, bool)>> {
        let (then, is_users) = (&entry.attributes, entry.role == Role::Other);
        let flaw = |what: &str, may_be_meant| Ok(Some((what.into(), may_be_meant)));
        if now.kind() != then.kind() {
            let kind = match then.kind() {
                kind if kind.is_symlink() => "a symbolic link",
                kind if kind.is_dir() => "a directory",
                _ => "a file",
            };
            return flaw(&format!("was {kind}, and is none here"), is_users);
        }
        if entry.leads_somewhere && !parent(path).join(self.locate(&path.read_link()?)).exists() {
            return flaw("is a symbolic link that leads nowhere here", true);
        }
        if !now.is_regular() {
            return Ok(None);
        }
        if now.links() > entry.links {
            return flaw(
                "has a new hard link, through which this job could change the original's file",
                is_users,
            );
        }
        // A batch job's log goes on growing.
        if now.size_bytes() < then.size_bytes || (now.size_bytes() > then.size_bytes && !is_users) {
            return flaw(&format!("has {} bytes instead of {}", now.size_bytes(), then.size_bytes), is_users);
        }
        match entry.hash {
            _ if is_users || entry.is_at(path, now)? => Ok(None),
            Some(_) => flaw("has other bytes than the job wrote", entry.role < Role::Source),
            None => flaw("has lost its time, and is too large to have been given a checksum", true),
        }
    }
}

impl Entry {
    /// Whether the regular file at `path` is known to have these bytes. Programs that copy set a file's time when they
    /// have written all of it, and some keep only the seconds.
    pub(super) fn is_at(&self, path: &Path, now: Status) -> io::Result<bool> {
        Ok(now.is_regular()
            && now.size_bytes() == self.attributes.size_bytes
            && match self.hash {
                Some(hash) => hash_of(path)? == hash,
                None => now.modified().seconds == self.attributes.modified.seconds,
            })
    }
}
