//! Every Slurm step has a directory of its own on each node. This removes those that no step can need any more.
//!
//! A directory that holds a commit newer than the archive's stays, until the job has gone on without it.

use super::cleanup::remove_directory;
use cutline_agent::{Layout, records};
use cutline_protocol::Record;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) struct Directories {
    /// This step's: `cutline-JOB-RESTART-STEP-HOST`. Those of other steps lie beside it.
    pub(super) own: PathBuf,
    pub(super) slurm_job: String,
    pub(super) host: String,
    /// They lie in a `--dir` that the user named, where the logs of each Slurm job's last step are kept.
    pub(super) keeps_logs: bool,
}

impl Directories {
    /// Those of this user's earlier steps on this node, such as were killed before they could remove their own.
    pub(super) fn remove_obsolete(&self) {
        let siblings = self.own.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        for entry in siblings.filter(|entry| entry.file_name() != self.own.file_name().unwrap_or_default()) {
            let is_ours = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
            let Some(slurm_job) = entry.file_name().to_str().and_then(|name| self.slurm_job_in(name)) else {
                continue;
            };
            if (!self.keeps_logs || slurm_job == self.slurm_job)
                && entry.metadata().is_ok_and(is_ours)
                // So that the directory that is judged is the one that is removed.
                && let Ok(_pin) = Layout(entry.path()).pin()
                && is_obsolete(&entry.path())
            {
                remove_directory(&entry.path());
            }
        }
    }

    /// `exit_code` is `None` if the command was refused.
    pub(super) fn remove_own_and_obsolete(&self, exit_code: Option<&i32>) {
        self.remove_obsolete();
        let layout = Layout(self.own.clone());
        // `cutline status` and the rank logs are all that there is to learn from after a failure.
        let is_unused = layout.node_names().is_ok_and(|nodes| nodes.is_empty()) && !layout.is_in_use();
        let has_served =
            matches!(exit_code, Some(0)) || (matches!(exit_code, Some(75)) && is_obsolete(&self.own));
        if is_unused || (has_served && !self.keeps_logs) {
            remove_directory(&self.own);
        }
    }

    fn slurm_job_in(&self, name: &str) -> Option<String> {
        let step = name.strip_prefix("cutline-")?.strip_suffix(&self.host)?.strip_suffix('-')?;
        let [job, _restart, _step] = Vec::from_iter(step.split('-'))[..] else { return None };
        Some(job.to_owned())
    }
}

fn is_obsolete(dir: &Path) -> bool {
    let layout = Layout(dir.to_owned());
    // A step that is just starting takes its lock before it writes this.
    let Some(config) = layout.read_config().ok().filter(|_| !layout.is_in_use()) else { return false };
    let note = || config.archive?.newest_note().ok()?;
    match records::newest_on_disk(&layout) {
        Ok(Some(here)) if here.is_over() || here.is_refused => true,
        Ok(Some(here)) => note().is_some_and(|note| is_covered_by(&here, &note)),
        Ok(None) => {
            let is_absent = |node: &String| matches!(layout.pieces(node).try_exists(), Ok(false));
            layout.node_names().is_ok_and(|nodes| nodes.iter().all(is_absent))
        }
        Err(_) => false,
    }
}

fn is_covered_by(here: &Record, note: &Record) -> bool {
    let holds_it_all = (note.is_suspended || note.exit_code.is_some())
        && note.is_archived()
        && note.restore_point() >= here.restore_point();
    match note.job == here.job {
        true => holds_it_all || note.exit_code == Some(0) || note.allocation > here.allocation,
        false => note.earlier_job(here.job).is_some(),
    }
}
