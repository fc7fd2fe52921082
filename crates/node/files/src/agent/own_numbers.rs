//! The directories and input files of which each machine has its own copy, and that the job has not changed.
//!
//! No journal and no piece of files knows of them, and a spare's have other inode numbers. So the inventory of a block's
//! inputs has what the program was shown, and a block that arrives gives that to the copies.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::placing::are_numbers_free;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::identity::{Inode, RawPath, Status};
use cutline_undo::numbers::{Numbers, Renumbering};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

/// An inode number and a time of birth for each directory or file.
pub type ShownDirectories = BTreeMap<RawPath, (u64, Option<u64>)>;

fn is_numbered(it: &Status) -> bool {
    it.is_directory() || it.is_regular()
}

impl FileManager {
    /// What the program is shown for those of `paths` that are directories or regular files now.
    pub fn shown_directories<'a>(&self, paths: impl Iterator<Item = &'a Path>) -> ShownDirectories {
        let mut numbers = Numbers::new();
        for directory in self.layout.directories.iter().filter(|it| !it.role.is_temporary()) {
            // The ranks go without a table that cannot be read too.
            let _ = directory.journal().add_numbers_to(&mut numbers);
        }
        let describe = |path: &Path| {
            let now = Status::at(path).ok().filter(is_numbered)?;
            let born_ns = now.born_ns().map(|it| numbers.birth((now.inode().1, it)));
            Some((path.into(), (numbers.shown(now.inode()).1, born_ns)))
        };
        paths.filter_map(describe).collect()
    }

    /// Comes before the ranks of a block that has arrived are loaded.
    pub fn show_directories(
        &self,
        restore @ (incarnation, block, _): (Incarnation, Block, Epoch),
        shown: &ShownDirectories,
    ) -> io::Result<()> {
        let lasting = || self.layout.directories.iter().filter(|it| !it.role.is_temporary());
        // The first journal answers for what lies in none of them.
        let keeper = |path: &Path| lasting().position(|it| path.starts_with(&*it.path)).unwrap_or(0);
        for (position, directory) in lasting().enumerate() {
            let journal = directory.journal();
            let peers = self
                .roster()
                .blocks
                .get(&block)
                .and_then(|it| Some(it.directories.get(&directory.role)?.peers.clone()));
            let disk = Disk::of(&journal);
            let _lock = disk.lock(incarnation, &|| self.permit(incarnation))?;
            if !are_numbers_free(&disk, &peers.unwrap_or_default(), restore)? {
                continue;
            }
            let mut numbers = Renumbering::begin(&journal)?;
            for (path, (number, born_ns)) in shown.iter().filter(|it| keeper(it.0) == position) {
                if let Some(now) = Inode::open(path).ok().flatten().filter(|it| is_numbered(&it.glance)) {
                    numbers.give(&now, *number)?;
                    numbers.give_birth(now.status()?, *born_ns);
                }
            }
            numbers.finish()?;
        }
        Ok(())
    }
}
