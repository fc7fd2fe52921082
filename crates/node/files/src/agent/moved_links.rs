//! Points the job's symbolic links at where its real `$TMPDIR` is now.
//!
//! The kernel follows a link without any call that names its target, so the ranks cannot be led on. They note each directory
//! in which they make such a link. It may have been renamed since, so the whole working directory is searched too.
//! A relative link out of `$TMPDIR` is pointed at where it led before.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::originals::Originals;
use super::placing::present_at;
use super::undo_log::{Entry, View, parent, redate, sync_path, unless_absent};
use crate::places::{Directory, Domain, HIDDEN_PREFIX};
use crate::real_temporary;
use cutline_private::Anchor;
use cutline_protocol::{Block, Epoch};
use cutline_undo::identity::moved;
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

impl FileManager {
    /// Once all blocks have put their files into `temporary`, and before this node's ranks run.
    pub(super) fn move_links(&self, temporary: &Directory, block: Block) -> io::Result<()> {
        let (Some(real), Some(shared)) = (&self.layout.real_temporary, self.layout.journal(Domain::Shared))
        else {
            return Ok(());
        };
        let noted =
            if real.has_moved() { real_temporary::directories_with_links(&shared)? } else { Vec::new() };
        let former = self.moved_temporary(block).map(|(former, _)| former);
        if noted.is_empty() && former.is_none() {
            return Ok(());
        }
        let (_alone, incarnation) = (self.lock_disks(), self.roster().incarnation);
        self.under_lease(incarnation, vec![temporary.journal(), shared.clone()], || {
            let (disk, permit) = (Disk::of(&temporary.journal()), || self.permit(incarnation));
            let _lock = disk.lock(incarnation, &permit)?;
            if disk.are_links_moved(incarnation)? {
                return Ok(());
            }
            let mut paths =
                BTreeSet::from_iter(Originals::read(&disk)?.paths().map(|it| temporary.path.join(it)));
            let carried = paths.clone();
            if !noted.is_empty() {
                paths.extend(self.links_in(noted)?);
            }
            for path in paths {
                let user = rustix::process::geteuid().as_raw();
                if !present_at(&path).is_some_and(|it| it.kind() == FileType::Symlink && it.owner() == user) {
                    continue;
                }
                let mut now = View::at(&shared, incarnation, Epoch(u64::MAX));
                let Entry::Symlink(target, modified) = now.look_up(&path)? else { continue };
                let way_out = || {
                    let former =
                        former.as_ref().filter(|_| target.is_relative() && carried.contains(&path))?;
                    let end =
                        real_temporary::end_of(&moved(parent(&path), &temporary.path, former)?, &target);
                    let is_astray = end != real_temporary::end_of(parent(&path), &target);
                    (is_astray && !end.starts_with(former)).then_some(end)
                };
                let Some(target) = real.moved_target(parent(&path), &target).or_else(way_out) else {
                    continue;
                };
                permit()?;
                self.point(&path, &target).map_err(|error| {
                    let (path, target) = (path.display(), target.display());
                    io::Error::new(error.kind(), format!("cannot point the link {path} at {target}: {error}"))
                })?;
                redate(&path, modified);
                sync_path(parent(&path))?;
            }
            disk.note_links_moved(incarnation)
        })?
    }

    /// The symbolic links in the `noted` directories, and anywhere below the working directory.
    fn links_in(&self, noted: Vec<PathBuf>) -> io::Result<Vec<PathBuf>> {
        let mut pending = Vec::from_iter(noted.into_iter().map(|it| (it, false)));
        pending.push((self.places.working_folder.canonicalize()?, true));
        let mut links = Vec::new();
        while let Some((directory, is_whole)) = pending.pop() {
            use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
            let entries = match fs::read_dir(directory) {
                Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => continue,
                entries => entries?,
            };
            for entry in entries {
                let entry = entry?;
                let Some(kind) =
                    unless_absent(entry.file_type())?.filter(|_| !self.is_no_input(&entry.path()))
                else {
                    continue;
                };
                if kind.is_symlink() {
                    links.push(entry.path());
                } else if kind.is_dir() && is_whole {
                    pending.push((entry.path(), true));
                }
            }
        }
        Ok(links)
    }

    fn point(&self, link: &Path, target: &Path) -> io::Result<()> {
        let link = Anchor::direct(link)?;
        let draft = link.with_file_name(format!("{HIDDEN_PREFIX}{}.link", self.places.job));
        unless_absent(fs::remove_file(&draft))?;
        std::os::unix::fs::symlink(target, &draft).and_then(|()| fs::rename(&draft, &*link))
    }
}
