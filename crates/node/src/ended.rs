//! The list, in `--dir`, of the jobs that this machine is done with.
//!
//! It outlives the jobs' other files. It keeps the machine from being drawn back into an old job by a machine that
//! missed its end, and lets it tell that machine how the job ended.

use crate::{Layout, records};
use cutline_protocol::{EndedJob, JobId};
use serde::{Deserialize, Serialize};
use std::io;

const ENTRIES_MAX: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// `None` if the machine knew only the job's ledger.
    pub job: Option<JobId>,
    /// The id of the group's own etcd, if the job had one.
    pub ledger: Option<u64>,
    pub exit_code: i32,
}

impl Entry {
    pub fn as_job(&self) -> Option<EndedJob> {
        self.job.map(|job| EndedJob { job, exit_code: self.exit_code })
    }
}

/// Oldest first.
pub fn read(layout: &Layout) -> io::Result<Vec<Entry>> {
    match cutline_private::read_file(&layout.ended_jobs()) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

/// Durably. Call it while the ledger's files are still in `--dir`.
pub fn add(layout: &Layout, job: Option<JobId>, exit_code: i32) -> io::Result<()> {
    let ledger = layout.node_names().iter().find_map(|node| cutline_ledger::ledger_id(&layout.etcd(node)));
    let mut entries = read(layout)?;
    if job.is_some() && entries.iter().any(|entry| entry.job == job) {
        return Ok(());
    }
    entries.push(Entry { job, ledger, exit_code });
    let newest = &entries[entries.len().saturating_sub(ENTRIES_MAX)..];
    records::replace_durably(&layout.ended_jobs(), &serde_json::to_vec(newest)?)
}
