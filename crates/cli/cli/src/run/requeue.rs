//! A batch system that requeues a job repeats its script's `--fresh`, and nobody is there who means it.

use super::allocation::variable;
use crate::slurm_jobs;
use anyhow::bail;
use cutline_agent::runtime::Label;
use cutline_agent::{Archive, Layout, records};
use cutline_protocol::Record;
use std::path::{Path, PathBuf};

/// For a command with `--fresh`, before it discards anything in `dirs` or the archive.
pub(super) fn refuse_to_discard(dirs: &[PathBuf], archive: Option<&Path>) -> anyhow::Result<()> {
    // For a driver that has swept the run's output away, so that nothing could be resumed; there is no gain to
    // measure. Off because any other script would lose its work. See journal/bugs/bug-1482-payu-after-a-requeue.md.
    if variable("CUTLINE_OUTPUT_IS_SWEPT").is_some_and(|it| it == "1") {
        return Ok(());
    }
    let in_archive = |path: &&Path| {
        let archive = Archive(path.into());
        path.exists() && holds_work(path, archive.newest_note().ok(), archive.label())
    };
    let in_dir = |path: &&Path| {
        let layout = Layout(path.into());
        path.exists() && holds_work(path, records::newest_on_disk(&layout).ok(), Label::in_directory(&layout))
    };
    let find = || archive.filter(in_archive).or_else(|| dirs.iter().map(PathBuf::as_path).find(in_dir));
    if let Some(place) = is_requeued().then(find).flatten() {
        bail!(
            "this batch job has been requeued, and --fresh would discard the work that is saved in {}; write --once \
             for --fresh to go on from that, or submit a new job to start anew",
            place.display()
        );
    }
    Ok(())
}

/// `read` is `None` if the record cannot be read, as another build's cannot.
fn holds_work(place: &Path, read: Option<Option<Record>>, label: Option<Label>) -> bool {
    let (is_unfinished, exit_code) = match read {
        Some(None) => return false,
        Some(Some(record)) => (record.commit.is_some() && !record.is_over(), record.exit_code),
        None => label.map_or((true, None), |it| (it.job.exit_code.is_none(), it.job.exit_code)),
    };
    // The run may have ended between the requeue's SIGTERM and its suspension. A finished run that is not this batch
    // job's, or that is of this allocation, makes way.
    let has_succeeded = exit_code == Some(0) || Layout(place.into()).exit_code_returned().exists();
    if has_succeeded { slurm_jobs::has_run_before_requeue(place) } else { is_unfinished }
}

/// LSF does not say.
fn is_requeued() -> bool {
    let is_above = |count: Option<String>, first| count.and_then(|it| it.parse::<u32>().ok()) > Some(first);
    let runs_under_pbs = || {
        let shown = super::time_limit::ask_pbs().ok()??;
        shown.lines().find_map(|line| Some(line.trim().strip_prefix("run_count = ")?.to_owned()))
    };
    slurm_jobs::restarts() > 0
        || is_above(variable("SGE_ROOT").and(variable("RESTARTED")), 0)
        || is_above(runs_under_pbs(), 1)
}
