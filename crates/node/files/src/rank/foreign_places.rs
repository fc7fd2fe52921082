//! Stops a rank before it changes what is another copy's, be it of the run or of one of its disks.

use super::process::{hooks, settings};
use cutline_undo::disk::parent;
use cutline_undo::identity::Status;
use std::io;
use std::path::Path;

/// Whether [`allow_name`] can object to a path.
pub(super) fn may_have_copies() -> bool {
    !settings().name_claims.temporaries.is_empty() || !settings().old_names.is_empty()
}

/// Call this before what the kernel calls `path` is changed, or is made if it `is_new`.
pub(super) fn allow_name(path: &Path, is_new: bool) -> io::Result<()> {
    allow_disk(|| Status::at(parent(path)))?;
    // While an old name is a link to the run, the kernel calls no file by it. A second mount of the run is harmless.
    let inode = |it: &Path| Status::at(it).ok().map(|it| it.inode());
    let is_taken = |old: &Path| {
        path.starts_with(old) && !old.is_symlink() && inode(old) != inode(&settings().working_directory)
    };
    if let Some(old) = settings().old_names.iter().find(|it| is_taken(it)) {
        (hooks().doubt)(&format!(
            "would change {}, but the job has been moved from {}, and that name no longer leads to it; rename whatever has \
             it now, and resume",
            path.display(),
            old.display()
        ));
        return Err(io::Error::from_raw_os_error(libc::EIO));
    }
    if let Some(holder) = settings().name_claims.find_holder(path, is_new)? {
        (hooks().refuse)(&format!(
            "changes {}, which the copy of this job in {} uses too, with the same process ids; resume this one when that has finished",
            path.display(),
            holder.display()
        ));
    }
    Ok(())
}

/// Likewise before a file with this `status` is changed. That is asked for only where there are such disks.
pub(super) fn allow_disk(status: impl FnOnce() -> io::Result<Status>) -> io::Result<()> {
    let twins = &settings().twin_disks;
    let device = (!twins.is_empty()).then(|| cutline_undo::disk::unless_absent(status())).transpose()?;
    if let Some(twin) = twins.iter().find(|it| device.flatten().is_some_and(|now| now.inode().0 == it.device))
    {
        (hooks().refuse)(&twin.refusal());
    }
    Ok(())
}
