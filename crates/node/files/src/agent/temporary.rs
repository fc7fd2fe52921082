//! A `$TMPDIR` for each block, which has the same path on every machine.
//!
//! The files lie below the machine's own `$TMPDIR`, where the site has made room for them. But that path may differ
//! from machine to machine and from one allocation to the next, so the ranks are given a symbolic link in `/tmp`.
//!
//! Any user can foresee both names. The directory can do with another; the link's name is in the ranks' memory.

use super::error::DiskError;
use super::undo_log::unless_absent;
use crate::places::{Layout, Role};
use cutline_private::{Anchor, Missing, OFlags, is_taken};
use cutline_protocol::{Block, JobId};
use cutline_undo::disk::Entry;
use cutline_undo::identity::{Inode, magic_link};
use rustix::fd::{AsFd, OwnedFd};
use std::fs::{self, FileTimes};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const LINKS: &str = "/tmp";

/// For `cutline-JOB`, whatever has been added to that name. The seal bears the job's number, so that another job's does not
/// pass, and is named like a journal, so that nothing takes it for a file of the job's.
fn seal_name(top: &Path) -> String {
    format!("{}.seal", hidden_prefix(top))
}

fn hidden_prefix(top: &Path) -> String {
    let name = top.file_name().unwrap_or_default().to_string_lossy();
    format!(".{}", name.split(['+', '.']).next().unwrap_or_default())
}

pub(super) fn random() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ())
}

/// Fails if the directory has been removed since it was claimed, and another user has made it anew or has given its
/// name to a directory of this user's.
pub(super) fn check(layout: &Layout) -> io::Result<()> {
    let Some(directory) = layout.directory(&Role::Temporary) else { return Ok(()) };
    let taken = |cause| Err(DiskError::Taken { path: directory.path.to_path_buf(), cause }.into());
    match cutline_private::directory(&directory.path, Missing::Create) {
        Err(cause) if is_taken(&cause) => taken(cause),
        top => match seal(&top?, &seal_name(&directory.path))? {
            true => Ok(()),
            false => taken(io::Error::other("it holds files that are not the job's")),
        },
    }
}

/// Notes that what is named by a number in `top` is the job's, unless something had such a name before.
fn seal(top: &OwnedFd, seal: &str) -> io::Result<bool> {
    let path = magic_link(top.as_fd());
    // In this order, since another node here makes its seal before its block's directory.
    let has_blocks = cutline_undo::disk::entries(&path)?.iter().any(is_block);
    if path.join(seal).try_exists()? {
        return Ok(true);
    }
    if !has_blocks {
        cutline_private::file_in(top, seal.as_ref(), OFlags::WRONLY | OFlags::CREATE)?;
        rustix::fs::fsync(top)?;
    }
    Ok(!has_blocks)
}

/// Keeps a cleaner of `/tmp` from taking the seal for its age.
pub(super) fn renew_seal(layout: &Layout) {
    let Some(directory) = layout.directory(&Role::Temporary) else { return };
    let now = FileTimes::new().set_accessed(SystemTime::now()).set_modified(SystemTime::now());
    let _ = cutline_private::file(&directory.path.join(seal_name(&directory.path)), OFlags::WRONLY)
        .and_then(|seal| seal.set_times(now));
}

fn name(entry: &Entry) -> String {
    entry.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn is_block(entry: &Entry) -> bool {
    name(entry).parse::<u32>().is_ok()
}

/// Makes `directory` and the link to it, and returns the path that the ranks of `block` are to use.
pub(super) fn prepare(job: JobId, block: Block, directory: &Path) -> io::Result<PathBuf> {
    cutline_private::directory(directory, Missing::Create)?;
    if rustix::fs::access(LINKS, rustix::fs::Access::WRITE_OK).is_err() {
        return Ok(directory.into());
    }
    let link = link(job, block);
    if !(is_ours(&link) && fs::read_link(&link).is_ok_and(|target| target == directory)) {
        // If another user has taken the name, this fails: `/tmp` is sticky.
        let made =
            unless_absent(fs::remove_file(&link)).and_then(|_| std::os::unix::fs::symlink(directory, &link));
        made.map_err(|cause| match link.symlink_metadata().is_ok() && !is_ours(&link) {
            true => DiskError::Taken { path: link.clone(), cause }.into(),
            false => io::Error::new(cause.kind(), format!("cannot make {}: {cause}", link.display())),
        })?;
    }
    Ok(link)
}

pub(super) fn link(job: JobId, block: Block) -> PathBuf {
    Path::new(LINKS).join(format!("{}{block}", prefix(job)))
}

/// Removes the links of all blocks.
pub(super) fn remove_links(job: JobId) -> io::Result<()> {
    let (entries, prefix) =
        (unless_absent(fs::read_dir(LINKS))?.into_iter().flatten().flatten(), prefix(job));
    let links = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    let mut ours = links.map(|entry| entry.path()).filter(|path| is_ours(path));
    ours.try_for_each(|link| unless_absent(fs::remove_file(link)).map(drop))
}

/// Removes the blocks' directories and their journal from `top`, and says whether it could then be removed too.
pub(super) fn remove_blocks(top: &Path) -> io::Result<bool> {
    let Some(anchor) = unless_absent(Anchor::direct(top))? else { return Ok(true) };
    let Some(opened) = Inode::open(&anchor)? else { return Ok(true) };
    let all = cutline_undo::disk::entries(&opened.magic_link())?;
    let (seal, hidden) = (seal_name(top), hidden_prefix(top));
    let is_sealed = all.iter().any(|it| name(it) == seal);
    remove_former_names(&all, &hidden)?;
    let blocks = all.iter().filter(|it| is_sealed && is_block(it));
    blocks
        .chain(all.iter().filter(|it| name(it).starts_with(&hidden)))
        .try_for_each(|it| remove_anchored(&it.path))?;
    unless_absent(fs::remove_file(opened.magic_link().join(seal)))?;
    match unless_absent(fs::remove_dir(&*anchor)) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(false),
        removed => removed.map(|_| true),
    }
}

/// Removes the links that `rank::former_temporary` has made, and its notes among `entries`, which begin with `hidden`.
fn remove_former_names(entries: &[Entry], hidden: &str) -> io::Result<()> {
    for note in entries.iter().filter(|it| name(it).starts_with(hidden) && name(it).ends_with(".former")) {
        if let Some(link) = fs::read_link(&note.path).ok().filter(|it| is_ours(&note.path) && is_ours(it)) {
            unless_absent(fs::remove_file(link))?;
            unless_absent(fs::remove_file(&note.path))?;
        }
    }
    Ok(())
}

/// Likewise in the real `$TMPDIR`, where the notes are named after its `journal`.
pub(super) fn remove_former_names_beside(journal: &Path) -> io::Result<()> {
    let hidden = journal.file_name().unwrap_or_default().to_string_lossy();
    // One that cannot be listed only keeps some links.
    let entries = cutline_undo::disk::entries(cutline_undo::disk::parent(journal)).unwrap_or_default();
    remove_former_names(&entries, &hidden)
}

/// Removes `top` with all that it holds, also what the job has made read-only.
pub(super) fn remove_tree(top: &Path) -> io::Result<()> {
    let Some(top) = unless_absent(Anchor::direct(top))? else { return Ok(()) };
    remove_anchored(&top)
}

fn remove_anchored(top: &Path) -> io::Result<()> {
    match unless_absent(fs::remove_dir_all(top)) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            make_writable(top).and_then(|()| fs::remove_dir_all(top))
        }
        result => result.map(drop),
    }
}

fn make_writable(path: &Path) -> io::Result<()> {
    let Some(directory) = Inode::open(path)?.filter(|it| it.glance.is_directory()) else { return Ok(()) };
    rustix::fs::chmod(directory.magic_link(), rustix::fs::Mode::RWXU)?;
    fs::read_dir(directory.magic_link())?.flatten().try_for_each(|entry| make_writable(&entry.path()))
}

fn prefix(job: JobId) -> String {
    format!("cutline-{job}-tmp")
}

fn is_ours(link: &Path) -> bool {
    link.symlink_metadata().is_ok_and(|it| it.is_symlink() && it.uid() == rustix::process::geteuid().as_raw())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_jobs_temporary_files_that_are_given_this_ones_name_stay() {
        let top = cutline_fuzz::scratch_folder();
        let [ours, theirs] = [1, 2].map(|job| top.path().join(format!("cutline-{}", JobId(job))));
        assert!(
            seal(&cutline_private::directory(&theirs, Missing::Create).unwrap(), &seal_name(&theirs))
                .unwrap()
        );
        cutline_private::create_file(&theirs.join("0/data")).unwrap();
        fs::rename(&theirs, &ours).unwrap();
        assert!(!remove_blocks(&ours).unwrap() && ours.join("0/data").exists());
        fs::rename(&ours, &theirs).unwrap();
        assert!(remove_blocks(&theirs).unwrap());
    }
}
