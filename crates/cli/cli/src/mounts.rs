//! What the kernel's list of mounts says about the file system of a path.

use std::path::Path;

#[derive(Debug, PartialEq)]
pub(crate) struct Mount {
    pub(crate) kind: String,
    options: String,
}

impl Mount {
    /// `path` must be absolute, and have no symbolic links.
    pub(crate) fn of(path: &Path) -> Option<Self> {
        Self::find(path, &String::from_utf8_lossy(&std::fs::read("/proc/self/mounts").ok()?))
    }

    /// Of several mounts on one point, the last is on top.
    fn find(path: &Path, mounts: &str) -> Option<Self> {
        let parse = |line: &str| {
            let mut fields = line.split(' ');
            let point = fields.nth(1)?.replace("\\040", " ");
            Some((point, Self { kind: fields.next()?.into(), options: fields.next()?.into() }))
        };
        let holders = mounts.lines().filter_map(parse).filter(|(point, _)| path.starts_with(point));
        holders.max_by_key(|(point, _)| point.len()).map(|(_, found)| found)
    }

    /// Whether an option keeps all its locks within this machine.
    pub(crate) fn has_only_local_locks(&self) -> bool {
        self.options.split(',').any(|it| ["localflock", "local_lock=all", "nolock"].contains(&it))
    }
}

#[test]
fn the_innermost_mount_counts() {
    let mounts =
        "/dev/a / ext4 rw 0 0\nmds:/fs /big\\040scratch lustre rw,localflock 0 0\nx /big tmpfs rw 0 0\n";
    let find = |path: &str| Mount::find(path.as_ref(), mounts).map(|it| (it.has_only_local_locks(), it.kind));
    assert_eq!(find("/big scratch/run"), Some((true, "lustre".into())));
    assert_eq!(find("/bigger"), Some((false, "ext4".into())));
}
