//! What a custodian tells the node about a block's files, so that the node can check its inputs.

use super::custodian::Custodian;
use super::disk::Disk;
use super::originals::Originals;
use super::undo_log;
use crate::page::{Note, OpenFile};
use crate::places::{Domain, Role, medium_at};
use cutline_protocol::{Block, Epoch};
use cutline_undo::identity::{Medium, moved};
use rustix::fd::AsFd;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

impl Custodian {
    /// The named files that the ranks of `block` had open or mapped when they cut for `epoch`.
    pub fn open_files(&self, block: Block, epoch: Epoch) -> io::Result<Vec<OpenFile>> {
        let mut all = Vec::new();
        for (rank, attached) in self.roster().ranks.iter().filter(|(_, attached)| attached.block == block) {
            match Note::OpenFiles.read::<(Epoch, Vec<OpenFile>)>(attached.fd.as_fd()) {
                Ok((cut, files)) if cut == epoch => all.extend(files),
                _ => return Err(io::Error::other(format!("rank {rank} has not cut for snapshot {epoch}"))),
            }
        }
        Ok(all)
    }

    /// The directories on this machine's own disks in which the job may have inputs.
    pub fn own_directories(&self) -> Vec<PathBuf> {
        let own = self.layout.directories.iter().filter(|directory| directory.role != Role::Temporary);
        own.map(|directory| directory.path.to_path_buf()).collect()
    }

    /// Whether another machine would have another file at `path`, or at what that links to.
    pub fn is_on_own_disk(&self, path: &Path) -> bool {
        let Some(path) = path.ancestors().find_map(|it| moved(path, it, &it.canonicalize().ok()?)) else {
            return false;
        };
        let medium = path.ancestors().find_map(|it| medium_at(it).ok()).unwrap_or(Medium::Unknown);
        self.layout.domain(&path, medium) != Domain::Shared
    }

    pub fn excludes(&self, path: &Path) -> bool {
        self.layout.excludes(path)
    }

    /// All paths in this machine's own directories that the job has changed so far. What lies below a directory that
    /// has been made or renamed need not be listed.
    pub fn changed_paths(&self) -> io::Result<BTreeSet<PathBuf>> {
        let (incarnation, mut paths) = (self.roster().incarnation, BTreeSet::new());
        for directory in self.layout.directories.iter().filter(|directory| directory.role != Role::Temporary)
        {
            let (journal, disk) = (directory.journal(), Disk::of(&directory.journal()));
            for block in disk.running(incarnation)? {
                let changes = undo_log::changes(&journal, incarnation, block, Epoch(0)..Epoch(u64::MAX))?;
                paths.extend(
                    changes.names.into_iter().chain(changes.modified.into_iter().filter(|it| !it.is_dir())),
                );
            }
            // Afterwards, since a commit drops records only once this list has their paths.
            let originals = Originals::read(&disk)?;
            paths.extend(originals.paths().map(|path| directory.path.join(path)).filter(|it| !it.is_dir()));
        }
        Ok(paths)
    }

    /// Whether `block` has been loaded into other directories than it was saved in. None if it has none.
    pub fn has_arrived(&self, block: Block) -> Option<bool> {
        self.roster().blocks.get(&block)?.has_arrived
    }

    /// Where a file is on this machine that was at `path` when `block` was saved.
    pub fn relocate(&self, block: Block, path: &Path) -> PathBuf {
        let roster = self.roster();
        let former = roster.blocks.get(&block).into_iter().flat_map(|files| &files.former_roots);
        let around =
            former.filter(|(_, root)| path.starts_with(root)).max_by_key(|(_, it)| it.as_os_str().len());
        let moved = around.and_then(|(role, root)| moved(path, root, &self.layout.directory(role)?.path));
        moved.unwrap_or_else(|| path.into())
    }
}
