//! Tells when a restore may be slow because of NFS version 4.
//!
//! Such a server gives clients delegations on the files that they open, and lets nobody else change those until
//! the client has given them back or its lease has run out. A machine that has died gives nothing back.

use std::path::PathBuf;

#[derive(Debug, PartialEq)]
pub(crate) struct Nfs4Mount {
    point: PathBuf,
    /// Kernels before 5.3 do not show it.
    lease_seconds: Option<u32>,
}

impl Nfs4Mount {
    /// This never waits for the server. `None` also if it cannot be told, since only a hint depends on it.
    pub(crate) fn of_working_directory() -> Option<Self> {
        let mounts = std::fs::read("/proc/self/mountstats").ok()?;
        Self::holding(std::env::current_dir().ok()?, &String::from_utf8_lossy(&mounts))
    }

    /// Each mount is a line `device SOURCE mounted on POINT with fstype TYPE`, and then indented details.
    fn holding(path: PathBuf, mountstats: &str) -> Option<Self> {
        let mounts = mountstats.split("\ndevice ").filter_map(|entry| {
            let (point, rest) = entry.split_once(" mounted on ")?.1.split_once(" with fstype ")?;
            Some((PathBuf::from(point.replace("\\040", " ")), rest))
        });
        // Of several mounts on one point, the last is on top.
        let (point, rest) = mounts
            .filter(|(point, _)| path.starts_with(point))
            .max_by_key(|(point, _)| point.as_os_str().len())?;
        let lease = rest.split([',', '\n']).find_map(|field| field.strip_prefix("lease_time="));
        let lease_seconds = lease.and_then(|seconds| seconds.parse().ok());
        rest.starts_with("nfs4").then_some(Self { point, lease_seconds })
    }

    pub(crate) fn restore_delay(&self) -> String {
        let lease = self.lease_seconds.map_or("usually 90 s".into(), |seconds| format!("{seconds} s"));
        format!(
            "{} is on NFS version 4, where a restore may have to wait until the server ends the lease of a lost \
             machine, which lasts {lease}",
            self.point.display()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOUNTS: &str = "device /dev/vda mounted on / with fstype ext4
device auto.home mounted on /my\\040home with fstype autofs
device server:/ mounted on /my\\040home with fstype nfs4 statvers=1.1
\topts:\trw,vers=4.2
\tnfsv4:\tbm0=0xfdffbfff,sessions,pnfs=not configured,lease_time=45,lease_expired=0
device server:/old mounted on /my\\040home/old with fstype nfs statvers=1.1
\topts:\trw,vers=3
";

    #[test]
    fn only_the_mount_that_holds_the_path_counts() {
        let holding = |path: &str| Nfs4Mount::holding(path.into(), MOUNTS);
        assert_eq!(
            holding("/my home/run"),
            Some(Nfs4Mount { point: "/my home".into(), lease_seconds: Some(45) })
        );
        assert_eq!(holding("/my home/old/run"), None);
        assert_eq!(holding("/my homestead"), None);
    }
}
