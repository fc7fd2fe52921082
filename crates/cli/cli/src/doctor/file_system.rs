//! The file system of the working directory, where a job's output and its undo journal lie.

use super::Finding;
use cutline_undo::identity::check_lasting_identities;
use rustix::fs::{FlockOperation, fcntl_lock, flock};
use std::io;
use std::path::Path;

/// Those on which a rollback has been run between several clients, or that have only one.
const TRIED: [&str; 9] = ["ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay", "nfs", "nfs4", "fuse.mfs"];

pub(super) fn check(work: &Path, is_tried: bool) -> Finding {
    let mounts = std::fs::read("/proc/self/mounts").unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    let (kind, options) = mount_of(work, &mounts).unwrap_or(("an unknown file system", ""));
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
            options.split(',').any(|it| ["localflock", "local_lock=all", "nolock"].contains(&it)),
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

/// Its type and its options. Of several mounts on one point, the last is on top.
fn mount_of<'a>(path: &Path, mounts: &'a str) -> Option<(&'a str, &'a str)> {
    let parse = |line: &'a str| {
        let mut fields = line.split(' ');
        Some((fields.nth(1)?.replace("\\040", " "), (fields.next()?, fields.next()?)))
    };
    let holders = mounts.lines().filter_map(parse).filter(|(point, _)| path.starts_with(point));
    holders.max_by_key(|(point, _)| point.len()).map(|(_, found)| found)
}

#[test]
fn the_innermost_mount_counts() {
    let mounts =
        "/dev/a / ext4 rw 0 0\nmds:/fs /big\\040scratch lustre rw,localflock 0 0\nx /big tmpfs rw 0 0\n";
    assert_eq!(mount_of("/big scratch/run".as_ref(), mounts), Some(("lustre", "rw,localflock")));
    assert_eq!(mount_of("/bigger".as_ref(), mounts), Some(("ext4", "rw")));
}
