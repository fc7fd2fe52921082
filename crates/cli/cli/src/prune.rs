//! `cutline prune`: a running job is asked to, and a stopped one has it done for it.

use crate::answer::answer;
use crate::arguments::About;
use crate::dir_lock::DirLock;
use crate::job::Job;
use crate::user_requests;
use anyhow::{Context, ensure};
use cutline_agent::{Layout, records};
use cutline_ledger::{Entry, Ledger, Swap};
use cutline_protocol::{Record, Then};
use cutline_store::Store;

pub(crate) fn prune(about: &About) -> anyhow::Result<i32> {
    let job = Job::find(about)?;
    if job.has_command() {
        return user_requests::make(about, Then::Prune);
    }
    let layout = job.layout;
    ensure!(
        layout.embedded_ledger().exists(),
        "a cluster's ledger answers only while its job runs; prune it then, or resume it with --keep 1"
    );
    let _lock = DirLock::take(&layout)?;

    // The ledger first: nobody must be offered a commit whose pieces are gone.
    let record = forget_older_commits(&layout)?;
    for node in layout.node_names()? {
        Store::open(&layout.pieces(&node), record.job, &record.secret)?
            .retain(|piece| piece.snapshot >= record.restore_point());
    }
    let snapshot = record.restore_point();
    if record.has_older() && !about.json {
        answer!(
            "the nodes keep only snapshot {snapshot}; to drop the archive's older ones, prune while the job runs"
        );
    } else {
        user_requests::announce(about, &Then::Prune, snapshot);
    }
    Ok(0)
}

fn forget_older_commits(layout: &Layout) -> anyhow::Result<Record> {
    let found = records::newest_on_disk(layout)?.context("the job's ledger is empty")?;
    let record = Record { sequence: found.sequence + 1, older: Vec::new(), ..found };
    let entry = Entry { sequence: record.sequence, bytes: records::encode(&record) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let swap = runtime.block_on(Ledger::embedded(layout.embedded_ledger())?.swap(entry));
    ensure!(swap == Swap::Applied, "the ledger cannot be written, so nothing was dropped");
    Ok(record)
}
