//! What a cluster uses just now. Each figure is that of the process or machine that uses most.

use crate::Cluster;
use crate::disk::files_under;
use rustix::process::Pid;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Of 64 MB each, so the log grows in leaps: two that etcd keeps, one made ready, and one not yet purged.
const ETCD_LOG_FILES_MAX: usize = 4;

pub(super) fn read(cluster: &Cluster) -> Vec<(String, u64)> {
    let mut gauges = Vec::new();
    for (role, name) in [("agent", "cutline"), ("rank", "witness"), ("etcd", "etcd")] {
        let pids: Vec<_> = cluster.machines().iter().flat_map(|&it| cluster.processes(it, name)).collect();
        let most = |measure: &dyn Fn(Pid) -> u64| pids.iter().map(|&pid| measure(pid)).max().unwrap_or(0);
        gauges.push((format!("{role} memory KiB"), most(&|pid| status(pid, "RssAnon:"))));
        gauges.push((format!("{role} descriptors"), most(&|pid| count_in(pid, "fd"))));
        gauges.push((format!("{role} threads"), most(&|pid| count_in(pid, "task"))));
    }
    let most_in = |part: &str, measure: fn(Vec<PathBuf>) -> u64| {
        let is_part = |file: &PathBuf| file.ancestors().any(|folder| folder.ends_with(part));
        let files = |machine| files_under(&cluster.disk(machine)).into_iter().filter(is_part).collect();
        cluster.machines().into_iter().map(files).map(measure).max().unwrap()
    };
    for (name, part) in [("pieces", "pieces"), ("local journal", "journal"), ("etcd database", "snap")] {
        gauges.push((format!("{name} KiB"), most_in(part, kibibytes)));
    }
    let besides_its_log = |files: Vec<PathBuf>| {
        kibibytes(files.into_iter().filter(|file| !file.ancestors().any(|it| it.ends_with("wal"))).collect())
    };
    gauges.push(("etcd folder KiB".into(), most_in("etcd", besides_its_log)));
    let excess = most_in("wal", |files| files.len().saturating_sub(ETCD_LOG_FILES_MAX) as u64);
    gauges.push(("etcd log files too many".into(), excess));
    let work = cluster.sandbox.path("work");
    let is_ours = |file: &PathBuf| file.parent() != Some(Path::new(&work));
    gauges.push((
        "shared journal KiB".into(),
        kibibytes(files_under(&work).into_iter().filter(is_ours).collect()),
    ));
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

fn kibibytes(files: Vec<PathBuf>) -> u64 {
    files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.blocks() / 2).sum()
}
