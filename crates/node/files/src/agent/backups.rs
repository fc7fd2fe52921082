//! An own disk that has been put back from a backup. If the job was running meanwhile, its journal and its files are of
//! different moments, so the journal may lack the records of some changes.

use super::chunks::Digest;
use super::disk::Disk;
use super::file_manager::FileManager;
use super::manifest::stays_inside;
use super::originals::Originals;
use super::placing::present_at;
use super::undo_log::{parent, sync_path, unless_absent};
use crate::places::Directory;
use cutline_private::{Anchor, Missing, OFlags};
use cutline_protocol::Incarnation;
use cutline_undo::disk::open_unseen;
use cutline_undo::identity::Status;
use cutline_undo::{NewNames, Notice};
use rustix::fs::FileType;
use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io};

/// Files get their times from a coarser clock than the log does.
const CLOCK_SLACK_NS: u64 = 1_000_000_000;

impl FileManager {
    /// Before the rollback of a journal that is a copy. The snapshot's files are about to take the place of all that the job
    /// has written, and the user may have changed some of those. So only what has the very bytes that were saved may go.
    pub(super) fn keep_other_versions(
        &self,
        directory: &Directory,
        incarnation: Incarnation,
    ) -> io::Result<()> {
        let originals = Originals::read(&Disk::of(&directory.journal()))?;
        for name in originals.paths().filter(|it| stays_inside(it)) {
            let path = directory.path.join(name);
            // One that cannot be read is kept.
            let digest = match present_at(&path).map(|it| it.kind()) {
                Some(FileType::RegularFile) => open_unseen(&path).and_then(Digest::of_file).ok(),
                Some(FileType::Symlink) => fs::read_link(&path).map(|it| Digest::of_link(&it)).ok(),
                _ => continue,
            };
            if digest.is_none() || digest != originals.saved_digest(name) {
                self.permit(incarnation).and_then(|()| self.keep((directory, name)))?;
                unless_absent(sync_path(parent(&path)))?;
            }
        }
        Ok(())
    }

    /// After the rollback of a journal that may be a copy: takes out of `directory` what the job had made there and the
    /// journal has no other mention of. The user may have written to the same name, so it is kept in the node's directory.
    pub(super) fn remove_unrecorded(
        &self,
        directory: &Directory,
        incarnation: Incarnation,
    ) -> io::Result<()> {
        let journal = directory.journal();
        let log = NewNames::of(&journal);
        let Some(copied_ns) = log.copied_ns()? else { return Ok(()) };
        let originals = Originals::read(&Disk::of(&journal))?;
        for (name, made_ns) in log.read()?.into_iter().filter(|(name, _)| stays_inside(name)) {
            // An input that the rollback has brought back is older, and what the user has put there since is newer.
            let written_ns = made_ns.saturating_sub(CLOCK_SLACK_NS)..=copied_ns;
            self.set_aside((directory, &name), &written_ns, &originals, incarnation)?;
        }
        log.adopt()
    }

    fn set_aside(
        &self,
        (directory, name): (&Directory, &Path),
        written_ns: &RangeInclusive<u64>,
        originals: &Originals,
        incarnation: Incarnation,
    ) -> io::Result<()> {
        let path = directory.path.join(name);
        let is_unexplained = |it: &Status| {
            written_ns.contains(&it.modified_ns()) && !originals.has(name) && !self.layout.excludes(&path)
        };
        let Some(status) = present_at(&path).filter(is_unexplained) else { return Ok(()) };
        self.permit(incarnation)?;
        if status.is_directory() {
            for entry in cutline_undo::disk::entries(&path)? {
                let name = name.join(entry.path.file_name().unwrap_or_default());
                self.set_aside((directory, &name), written_ns, originals, incarnation)?;
            }
            // This fails, as it should, if anything has stayed.
            let _ = Anchor::direct(&path).and_then(|it| fs::remove_dir(&*it));
        } else {
            self.keep((directory, name))?;
        }
        unless_absent(sync_path(parent(&path))).map(drop)
    }

    /// Moves a file into the node's directory, and says so.
    fn keep(&self, (directory, name): (&Directory, &Path)) -> io::Result<()> {
        let path = directory.path.join(name);
        let Some(anchor) = unless_absent(Anchor::direct(&path))? else { return Ok(()) };
        let place = format!("set-aside/backup.{:016x}", super::temporary::random());
        let kept = self.places.own_folder.join(place).join(name);
        cutline_private::directory(parent(&kept), Missing::Create)?;
        // Another node that shares the disk may be doing the same.
        if unless_absent(move_file(&anchor, &kept))?.is_some() {
            self.add_notices(vec![Notice::Unrecorded { path, more: 0, now: kept }]);
        }
        Ok(())
    }
}

fn move_file(from: &Path, to: &Path) -> io::Result<()> {
    if fs::rename(from, to).is_ok() {
        return sync_path(parent(to));
    }
    let kind = from.symlink_metadata()?.file_type();
    if kind.is_symlink() {
        std::os::unix::fs::symlink(fs::read_link(from)?, to)?;
    } else if kind.is_file() {
        let source = rustix::fs::open(from, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, 0.into())?;
        let mut copy = cutline_private::create_file(to)?;
        io::copy(&mut fs::File::from(source), &mut copy).and_then(|_| copy.sync_data())?;
    }
    sync_path(parent(to)).and_then(|()| fs::remove_file(from))
}
