//! The list, in `--dir`, of the jobs that this machine is done with.
//!
//! It outlives the jobs' other files. It keeps the machine from being drawn back into an old job by a machine that
//! missed its end, and lets it tell that machine how the job ended.

use crate::{Layout, records};
use cutline_protocol::moves::Moves;
use cutline_protocol::{EndedJob, JobId, LastHosts, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use std::sync::OnceLock;

const ENTRIES_MAX: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub ended: EndedJob,
    /// The id of the group's own etcd, if the job had one.
    pub ledger: Option<u64>,
    /// What [`script`] was for the command that saw the end.
    #[serde(default)]
    pub script: Option<u64>,
    /// Which copy of the job it was, if it had been moved. See [`Moves::name_of`].
    #[serde(default)]
    pub name: Option<JobId>,
}

/// Names the script that has started this command: its process group, in this boot of this machine. A command that is
/// typed has a group of its own. Call it first before the node makes one.
pub fn script() -> Option<u64> {
    static SCRIPT: OnceLock<Option<u64>> = OnceLock::new();
    // Zero for a group that began outside our container, which rustix does not allow for. That has no name.
    // SAFETY: it takes no arguments.
    let leader = unsafe { libc::getpgrp() };
    *SCRIPT.get_or_init(|| name_process(format!("/proc/{leader}").as_ref()))
}

/// No other process has the same name, on any machine. `process` is its directory in `/proc`.
pub(crate) fn name_process(process: &Path) -> Option<u64> {
    let (id, started) = crate::proc_stat::at(process).map(|it| (it.pid, it.starttime))?;
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(xxhash_rust::xxh3::xxh3_64(format!("{boot} {id} {started}").as_bytes()))
}

/// Oldest first.
pub fn read(layout: &Layout) -> io::Result<Vec<Entry>> {
    read_list(&layout.ended_jobs())
}

/// Where each block of this machine's last job ran, as far as it has seen.
pub fn last_hosts(layout: &Layout) -> io::Result<LastHosts> {
    read_list(&layout.last_hosts())
}

fn read_list<T: DeserializeOwned + Default>(path: &Path) -> io::Result<T> {
    match cutline_private::read_file(path) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

/// How long ago this machine was done with its last job.
pub fn age(layout: &Layout) -> Option<std::time::Duration> {
    Some(std::fs::metadata(layout.ended_jobs()).ok()?.modified().ok()?.elapsed().unwrap_or_default())
}

/// Whether the list has the end of another copy of the job, which says nothing about this one.
pub fn has_other_copy(layout: &Layout, record: &Record) -> io::Result<bool> {
    let name = Moves::name_of(record.moves.as_ref(), record.job);
    Ok(read(layout)?.iter().any(|it| it.ended.job == record.job && it.name.unwrap_or(record.job) != name))
}

/// Durably.
pub fn forget(layout: &Layout, job: JobId) -> io::Result<()> {
    let entries = Vec::from_iter(read(layout)?.into_iter().filter(|it| it.ended.job != job));
    records::replace_durably(&layout.ended_jobs(), &serde_json::to_vec(&entries)?)
}

/// Durably. Call it while the job's record and the ledger's files are still in `--dir`.
pub fn add(layout: &Layout, ended: EndedJob) -> io::Result<()> {
    let mut entries = read(layout)?;
    if entries.iter().any(|entry| entry.ended.job == ended.job) {
        return Ok(());
    }
    // A machine that never had the job's record may hold the ledger of the next job.
    let mut ledger = None;
    for node in layout.node_names()? {
        if records::recall(&layout.memory(&node))?.is_some_and(|it| it.job == ended.job) {
            ledger = ledger.or(cutline_ledger::ledger_id(&layout.etcd(&node))?);
        }
    }
    let last = records::newest_on_disk(layout)?.filter(|it| it.job == ended.job);
    let name = last.as_ref().and_then(|it| Some(it.moves.as_ref()?.present().name));
    // A run that has left no files, such as a plot between two segments, says nothing about the older ones.
    let has_older_files = !last_hosts(layout)?.left.blocks.is_empty();
    if let Some(hosts) =
        last.map(|it| it.last_hosts()).filter(|it| !(has_older_files && it.left.blocks.is_empty()))
    {
        records::replace_durably(&layout.last_hosts(), &serde_json::to_vec(&hosts)?)?;
    }
    entries.push(Entry { ended, ledger, script: script(), name });
    let newest = &entries[entries.len().saturating_sub(ENTRIES_MAX)..];
    records::replace_durably(&layout.ended_jobs(), &serde_json::to_vec(newest)?)
}
