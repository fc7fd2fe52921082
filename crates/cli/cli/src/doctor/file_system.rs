//! The file system of the working directory, where a job's output and its undo journal lie.

use super::Finding;
use crate::mounts::Mount;
use cutline_undo::identity::check_lasting_identities;
use rustix::fs::{FlockOperation, fcntl_lock, flock};
use std::io;
use std::path::Path;

/// Those on which a rollback has been run between several clients, or that have only one.
const TRIED: [&str; 9] = ["ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay", "nfs", "nfs4", "fuse.mfs"];

pub(super) fn check(work: &Path, is_tried: bool) -> Finding {
    let mount = Mount::of(work);
    let kind = mount.as_ref().map_or("an unknown file system", |it| &it.kind);
    let finding = Finding::new("files", format!("{} is on {kind}", work.display()));
    let Ok(scratch) = tempfile::Builder::new().prefix("cutline-doctor-").tempdir_in(work) else {
        return finding
            .warns_if(true, "you cannot write there; run this where the job will write its output");
    };
    let lacking = try_what_a_rollback_needs(scratch.path()).err();
    finding
        .warns_if(
            !TRIED.contains(&kind) && !is_tried,
            "cutline's own tests have not run on it; try it with `cutline doctor --trial`",
        )
        .warns_if(
            mount.as_ref().is_some_and(Mount::has_only_local_locks),
            "its locks hold within one machine only; ask for a mount with shared locks (on Lustre, -o flock)",
        )
        .fails_if(lacking.is_some(), lacking.unwrap_or_default())
}

fn try_what_a_rollback_needs(folder: &Path) -> Result<(), String> {
    let needs = |what: &str, outcome: io::Result<()>| {
        outcome.map_err(|error| {
            format!("a rollback needs {what} ({error}); work on another file system or mount")
        })
    };
    let path = folder.join("file");
    let file = std::fs::File::create(&path)
        .map_err(|error| format!("no file can be made there ({error}); make room"))?;
    needs("hard links", std::fs::hard_link(&path, folder.join("hard")))?;
    needs("symbolic links", std::os::unix::fs::symlink("file", folder.join("soft")))?;
    for lock in [fcntl_lock, flock] {
        let outcome =
            lock(&file, FlockOperation::NonBlockingLockExclusive).and(lock(&file, FlockOperation::Unlock));
        needs("locks", outcome.map_err(io::Error::from))?;
    }
    check_lasting_identities(folder, folder).map_err(|error| error.to_string())
}
