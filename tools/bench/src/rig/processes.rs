//! What `/proc` says of a process. One that has ended reads as zeros.

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::{fs, io};

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Process(pub(super) Pid);

/// Those that we may use.
pub(crate) fn cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// Binds a process's main thread, or else the calling thread, whose children inherit that.
pub(super) fn bind(process: Option<Process>, cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(process.map(|process| process.0), &set)?)
}

impl Process {
    /// Itself and all its descendants, parents first.
    pub(crate) fn family(self) -> Vec<Self> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0)).into_iter().flatten().flatten();
        let lists = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
        let list: String = lists.collect();
        let children = list.split(' ').filter_map(|id| Pid::from_raw(id.parse().ok()?)).map(Self);
        [self].into_iter().chain(children.flat_map(Self::family)).collect()
    }

    pub(super) fn signal(self, signal: Signal) {
        _ = kill_process(self.0, signal);
    }

    pub(super) fn variable(self, name: &str) -> Option<String> {
        let environment = self.read("environ");
        environment.split('\0').find_map(|pair| Some(pair.strip_prefix(name)?.strip_prefix('=')?.into()))
    }

    /// With its page tables. A page that several processes share counts in part for each.
    pub(crate) fn memory_bytes(self) -> f64 {
        (self.field("smaps_rollup", "Pss:") + self.field("status", "VmPTE:")) * 1024.0
    }

    pub(crate) fn peak_resident_bytes(self) -> f64 {
        self.field("status", "VmHWM:") * 1024.0
    }

    pub(crate) fn bytes_written_to_disk(self) -> f64 {
        self.field("io", "write_bytes:")
    }

    /// By any process in its network namespace.
    pub(crate) fn bytes_sent_on_loopback(self) -> f64 {
        self.field("net/dev", "lo:")
    }

    pub(crate) fn processor_seconds(self) -> f64 {
        self.seconds_in("stat")
    }

    pub(crate) fn main_thread_seconds(self) -> f64 {
        self.seconds_in(&format!("task/{}/stat", self.0))
    }

    fn seconds_in(self, stat: &str) -> f64 {
        let stat = self.read(stat);
        let after_name = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: f64 = after_name.skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
        ticks / rustix::param::clock_ticks_per_second() as f64
    }

    fn field(self, file: &str, name: &str) -> f64 {
        let number = |line: &str| line.trim().strip_prefix(name)?.split_whitespace().next()?.parse().ok();
        self.read(file).lines().find_map(number).unwrap_or(0.0)
    }

    fn read(self, file: &str) -> String {
        String::from_utf8_lossy(&fs::read(format!("/proc/{}/{file}", self.0)).unwrap_or_default()).into()
    }
}
