//! What a running job promises about its copies, its disks and its doors.

mod archive;
mod archive_store;
mod copies;
mod damage;
mod disks;
mod file_size_limit;
mod in_flight;
mod strangers;

use cutline_tests::*;
use std::path::{Path, PathBuf};

/// One rank on each working node, so that rank, block and host go together.
fn ballast(nodes: usize) -> Plan {
    Workload::new(nodes, program("storage/ballast")).protected().nodes(nodes)
}

/// A job that is well under way, and whose only commit is the one returned.
fn saved_once(plan: Plan) -> (Job, Option<u64>) {
    let mut job = plan.interval("off").start();
    job.prints("step 10:");
    let saved = job.snapshot_now().snapshot();
    (job, saved)
}

/// Who holds each block of the newest commit, according to `cutline snapshots`.
fn holders(job: &Job) -> Vec<Vec<String>> {
    let snapshots = job.cutline("snapshots --json").exits_with(0).json();
    let list = |value: &serde_json::Value| value.as_array().unwrap().clone();
    let newest = list(&snapshots).into_iter().find(|snapshot| snapshot["restore_point"] == true).unwrap();
    let node = |copy: &serde_json::Value| copy["node"].as_str().unwrap().to_owned();
    list(&newest["pieces"]).iter().map(|piece| list(&piece["copies"]).iter().map(node).collect()).collect()
}

/// Everything under `folder`, which may be changing.
fn tree(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| tree(&path).into_iter().chain([path])).collect()
}

fn files_of(job: &Job, node: &str, extension: &str) -> Vec<PathBuf> {
    let mut files = tree(&job.store_of(node));
    files.retain(|file| file.extension().is_some_and(|found| found == extension));
    files
}

fn nodes(job: &Job) -> Vec<String> {
    let names: std::collections::BTreeSet<_> = job.all("node_up").iter().map(Event::node).collect();
    names.into_iter().collect()
}

fn is_warned(job: &Job, words: &str) -> bool {
    job.stderr().contains(words)
}
