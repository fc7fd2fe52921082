//! Limits on the memory, the processor time or the disk of some processes.

use crate::privilege::lacking;
use rustix::process::Pid;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A control group inside the test's own. Its processes must have ended before it is dropped.
pub(crate) struct Group {
    folder: PathBuf,
    is_first_version: bool,
}

impl Group {
    /// `limits` has a file and its content for each version of control groups. None, with a notice, if that is not allowed.
    fn new(controller: &str, limits: [(&str, String); 2]) -> Option<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
        let rows = || memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        let first = rows().find(|(names, _)| names.split(',').any(|name| name == controller));
        let parent = match first {
            Some((names, own)) => format!("/sys/fs/cgroup/{names}{own}"),
            // In the second version, a group with processes in it can have no children with limits.
            None => format!("/sys/fs/cgroup{}/..", rows().find(|(names, _)| names.is_empty())?.1),
        };
        // Plain `cargo test` runs tests as threads of one process.
        let test = rustix::thread::gettid().as_raw_pid();
        let folder = format!("{parent}/cutline-test-{test}-{controller}").into();
        let group = Self { folder, is_first_version: first.is_some() };
        let (file, limit) = &limits[usize::from(first.is_none())];
        let made = fs::create_dir(&group.folder).and_then(|()| fs::write(group.folder.join(file), limit));
        made.map_or_else(|why| lacking("a control group", why), |()| true).then_some(group)
    }

    /// So much of one core for all its processes together.
    pub(crate) fn with_processor_percent(percent: u32) -> Option<Self> {
        let quota_us = percent * 1000;
        Self::new(
            "cpu",
            [("cpu.cfs_quota_us", quota_us.to_string()), ("cpu.max", format!("{quota_us} 100000"))],
        )
    }

    /// For the disk under `folder`.
    pub(crate) fn with_writes_per_second(folder: &Path, bytes: u64) -> Option<Self> {
        let device = folder.metadata().unwrap().dev();
        let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        let first = ("blkio.throttle.write_bps_device", format!("{device} {bytes}"));
        Self::new("blkio", [first, ("io.max", format!("{device} wbps={bytes}"))])
    }

    /// Its children follow. False if it has ended.
    pub(crate) fn admit(&self, process: Pid) -> bool {
        fs::write(self.folder.join("cgroup.procs"), process.as_raw_pid().to_string()).is_ok()
    }

    /// Lets all its processes out, into the test's own group.
    pub(crate) fn release(self) {
        let own = if self.is_first_version { String::new() } else { own_leaf() };
        let home = self.folder.with_file_name(own).join("cgroup.procs");
        crate::patiently("the control group to be empty", || {
            let inmates = fs::read_to_string(self.folder.join("cgroup.procs")).unwrap();
            // One may have ended meanwhile.
            inmates.lines().for_each(|pid| drop(fs::write(&home, pid)));
            inmates.is_empty().then_some(())
        });
    }
}

fn own_leaf() -> String {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
    memberships.lines().find_map(|line| line.strip_prefix("0::")?.rsplit('/').next()).unwrap().into()
}

/// As a batch system sets one.
pub struct MemoryLimit(Group);

impl MemoryLimit {
    /// None, with a notice, where that is not allowed.
    pub fn of_mb(limit_mb: u64) -> Option<Self> {
        let limits = ["memory.limit_in_bytes", "memory.max"].map(|file| (file, (limit_mb << 20).to_string()));
        Group::new("memory", limits).map(Self)
    }

    /// What the process allocates from now on counts, and so do its children.
    pub fn admit(&self, process: Pid) {
        assert!(self.0.admit(process));
    }

    pub fn kills(&self) -> u64 {
        let file = if self.0.is_first_version { "memory.oom_control" } else { "memory.events" };
        let events = fs::read_to_string(self.0.folder.join(file)).unwrap();
        events.lines().find_map(|line| line.strip_prefix("oom_kill ")).unwrap().parse().unwrap()
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // A process that was killed takes a moment to leave.
        let is_busy =
            || fs::remove_dir(&self.folder).is_err_and(|it| it.kind() == std::io::ErrorKind::ResourceBusy);
        (0..1000)
            .take_while(|_| is_busy())
            .for_each(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
    }
}
