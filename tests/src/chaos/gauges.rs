//! What a cluster uses just now. Each figure is that of the process or machine that uses most.

use super::disk::files_under;
use crate::Cluster;
use rustix::process::Pid;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) fn read(cluster: &Cluster) -> Vec<(String, u64)> {
    let mut gauges = Vec::new();
    for (role, name) in [("agent", "cutline"), ("rank", "witness"), ("etcd", "etcd")] {
        let pids: Vec<_> = cluster.machines().iter().flat_map(|&it| cluster.processes(it, name)).collect();
        let most = |measure: &dyn Fn(Pid) -> u64| pids.iter().map(|&pid| measure(pid)).max().unwrap_or(0);
        gauges.push((format!("{role} memory KiB"), most(&|pid| status(pid, "RssAnon:"))));
        gauges.push((format!("{role} descriptors"), most(&|pid| count_in(pid, "fd"))));
        gauges.push((format!("{role} threads"), most(&|pid| count_in(pid, "task"))));
    }
    for part in ["pieces", "etcd", "journal"] {
        let is_part = |file: &PathBuf| file.ancestors().any(|folder| folder.ends_with(part));
        let used = |machine| kibibytes(files_under(&cluster.disk(machine)).into_iter().filter(is_part));
        gauges.push((format!("{part} on disk KiB"), cluster.machines().into_iter().map(used).max().unwrap()));
    }
    let work = cluster.sandbox.path("work");
    let is_ours = |file: &PathBuf| file.parent() != Some(Path::new(&work));
    gauges.push(("shared journal KiB".into(), kibibytes(files_under(&work).into_iter().filter(is_ours))));
    gauges
}

fn status(pid: Pid, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    value.map_or(0, |value| value.parse().unwrap())
}

fn count_in(pid: Pid, folder: &str) -> u64 {
    fs::read_dir(format!("/proc/{pid}/{folder}")).map_or(0, |entries| entries.count() as u64)
}

fn kibibytes(files: impl Iterator<Item = PathBuf>) -> u64 {
    files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.blocks() / 2).sum()
}
