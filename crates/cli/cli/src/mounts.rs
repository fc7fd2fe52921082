//! What the kernel's list of mounts says about the file system of a path.

use std::path::Path;

#[derive(Debug, PartialEq)]
pub(crate) struct Mount {
    pub(crate) kind: String,
    source: String,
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
            let (source, point) =
                (fields.next()?.replace("\\043", "#"), fields.next()?.replace("\\040", " "));
            let kind = match fields.next()? {
                // Debian's MooseFS client names itself only in the source.
                "fuse" if source.starts_with("mfs#") => "fuse.mfs",
                kind => kind,
            };
            Some((point, Self { source, kind: kind.into(), options: fields.next()?.into() }))
        };
        let holders = mounts.lines().filter_map(parse).filter(|(point, _)| path.starts_with(point));
        holders.max_by_key(|(point, _)| point.len()).map(|(_, found)| found)
    }

    /// The names or addresses of its servers, as far as the list tells: `addr=HOST`, `HOST:/path`, `user@HOST:path`,
    /// Lustre's `HOST@net:/name`, or MooseFS's `mfs#HOST:port`.
    pub(crate) fn servers(&self) -> Vec<String> {
        if let Some(address) = self.options.split(',').find_map(|it| it.strip_prefix("addr=")) {
            return vec![address.into()];
        }
        let Some((hosts, _)) = self.source.split_once(":/").or_else(|| self.source.rsplit_once(':')) else {
            return Vec::new();
        };
        let host = |text: &str| match self.kind == "lustre" {
            true => text.split('@').next().map(String::from),
            false => text.rsplit(['@', '#']).next().map(String::from),
        };
        let is_host = |it: &String| !it.is_empty() && it.parse::<u16>().is_err();
        hosts.split([',', ':']).filter_map(host).filter(is_host).collect()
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

#[test]
fn moosefs_is_known_by_its_source() {
    for (source, kind) in
        [("mfs\\043head:9421", "fuse.mfs"), ("mfs#head:9421", "fuse.mfs"), ("/data", "fuse")]
    {
        assert_eq!(Mount::find("/run".as_ref(), &format!("{source} / fuse rw 0 0")).unwrap().kind, kind);
    }
}

#[test]
fn a_mount_names_its_servers() {
    for (line, servers) in [
        ("filer:/work / nfs4 rw,clientaddr=10.0.0.5,addr=10.0.0.9 0 0", "10.0.0.9"),
        ("10.1.0.1@o2ib:10.1.0.2@o2ib:/scratch / lustre rw 0 0", "10.1.0.1 10.1.0.2"),
        ("10.2.0.1:6789,10.2.0.2:6789:/ / ceph rw 0 0", "10.2.0.1 10.2.0.2"),
        ("ada@node1:run / fuse.sshfs rw 0 0", "node1"),
        ("mfs\\04310.3.0.1:9421 / fuse.mfs rw 0 0", "10.3.0.1"),
        ("scratch / gpfs rw 0 0", ""),
    ] {
        assert_eq!(Mount::find("/run".as_ref(), line).unwrap().servers().join(" "), servers);
    }
}
