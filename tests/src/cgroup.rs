//! A limit on the memory of some processes, as a batch system sets one.

use crate::privilege::lacking;
use rustix::process::Pid;
use std::fs;
use std::path::PathBuf;

/// A control group inside the test's own. Its processes must have ended before it is dropped.
pub struct MemoryLimit {
    folder: PathBuf,
    /// The file that counts the kernel's kills.
    events: &'static str,
}

impl MemoryLimit {
    /// None, with a notice, where that is not allowed.
    pub fn of_mb(limit_mb: u64) -> Option<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = |controller| memberships.lines().find_map(|line| Some(line.split_once(controller)?.1));
        let (parent, limit, events) = match own(":memory:") {
            Some(own) => {
                (format!("/sys/fs/cgroup/memory{own}"), "memory.limit_in_bytes", "memory.oom_control")
            }
            // In the second version, a group with processes in it can have no children with limits.
            None => (format!("/sys/fs/cgroup{}/..", own("0::")?), "memory.max", "memory.events"),
        };
        // Plain `cargo test` runs tests as threads of one process.
        let test = rustix::thread::gettid().as_raw_pid();
        let group = Self { folder: format!("{parent}/cutline-test-{test}").into(), events };
        let made = fs::create_dir(&group.folder)
            .and_then(|()| fs::write(group.folder.join(limit), (limit_mb << 20).to_string()));
        made.map_or_else(|why| lacking("a control group", why), |()| true).then_some(group)
    }

    /// What the process allocates from now on counts, and so do its children.
    pub fn admit(&self, process: Pid) {
        fs::write(self.folder.join("cgroup.procs"), process.as_raw_pid().to_string()).unwrap();
    }

    pub fn kills(&self) -> u64 {
        let events = fs::read_to_string(self.folder.join(self.events)).unwrap();
        events.lines().find_map(|line| line.strip_prefix("oom_kill ")).unwrap().parse().unwrap()
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        // A process that was killed takes a moment to leave.
        let is_busy =
            || fs::remove_dir(&self.folder).is_err_and(|it| it.kind() == std::io::ErrorKind::ResourceBusy);
        (0..1000)
            .take_while(|_| is_busy())
            .for_each(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
    }
}
