//! Every Slurm step has a directory of its own on each node. A step goes on with the pieces in those of earlier ones, and
//! removes those that no step can need any more.
//!
//! A directory stays until its job is over, or until the archive has the files of its commit or of a newer one.

use super::cleanup::remove_directory;
use crate::arguments::{Origin, Run};
use cutline_agent::{Archive, Config, Layout, records};
use cutline_protocol::{Commit, Record};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) struct Directories {
    /// This step's: `cutline-JOB-RESTART-STEP-HOST`. Those of other steps lie beside it.
    pub(super) own: PathBuf,
    pub(super) slurm_job: String,
    pub(super) host: String,
    /// All of this step's.
    pub(super) hosts: Vec<String>,
    pub(super) archive: Option<PathBuf>,
    /// They lie in a `--dir` that the user named, where the logs of each Slurm job's last step are kept.
    pub(super) keeps_logs: bool,
}

impl Directories {
    /// Tells `config` what earlier steps with its archive have left on this node.
    pub(super) fn offer_earlier(&self, config: &mut Config, run: &Run) {
        let find = |(dir, _): (PathBuf, String)| {
            let layout = Layout(dir);
            let earlier = layout.read_config().ok().filter(|_| !layout.is_in_use())?;
            let record = records::newest_on_disk(&layout).ok()??;
            let is_alike = earlier.archive == config.archive
                && record.shape.command == config.settings.shape.command
                && earlier.is_local() == config.is_local();
            // The node may have died before it could write down the last commit.
            let record = is_alike.then(|| config.fence().record_after(&record)).flatten().unwrap_or(record);
            (is_alike && record.commit.is_some() && !record.is_over()).then_some((layout, record))
        };
        let is_wanted = config.archive.is_some() && !run.fresh;
        let mut earlier = Vec::from_iter(self.siblings().filter(|_| is_wanted).filter_map(find));
        earlier.sort_by_key(|(_, record)| std::cmp::Reverse(record.position()));
        let is_in_reach =
            |record: &Record| config.is_local() || record.commit.iter().all(|it| self.has_holders_of(it));
        // With that option the job must not stop for want of a piece. The coordinator can fall back on an archived commit,
        // but not on the beginning.
        let prefers_archive = |record: &Record| {
            let noted = || config.archive.as_ref()?.label().map(|it| it.job.id());
            let has_fallback = record.archive.iter().any(|it| it.commit.is_some());
            let is_sure = is_in_reach(record) && (has_fallback || !record.may_be_running());
            run.from == Some(Origin::Archive) && !is_sure && noted() == Some(record.job)
        };
        let own = earlier.first().map(|(_, record)| record.clone());
        // Any node may found the step's ledger, also one that is new or has lost its disk.
        let of_others = (is_wanted && !config.is_local()).then(|| find_unarchived(config)).flatten();
        let of_others = of_others.filter(|it| {
            is_in_reach(it) && own.iter().all(|own| own.job != it.job || own.position() < it.position())
        });
        config.earlier_record = of_others.or(own).filter(|it| !prefers_archive(it));
        config.earlier_dirs = earlier.into_iter().map(|(layout, _)| layout).collect();
    }

    fn has_holders_of(&self, commit: &Commit) -> bool {
        let hosts =
            BTreeSet::from_iter(self.hosts.iter().cloned().chain(super::slurm::locate(self.hosts.clone())));
        let is_here = |node: &String| node.rsplit_once(':').is_some_and(|(host, _)| hosts.contains(host));
        commit.pieces.iter().all(|piece| piece.holders.iter().any(is_here))
    }

    /// Those of this user's earlier steps on this node, each with its Slurm job.
    fn siblings(&self) -> impl Iterator<Item = (PathBuf, String)> {
        let entries = self.own.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        let is_ours = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
        entries.filter(|entry| entry.file_name() != self.own.file_name().unwrap_or_default()).filter_map(
            move |entry| {
                let slurm_job = self.slurm_job_in(entry.file_name().to_str()?)?;
                entry.metadata().is_ok_and(is_ours).then(|| (entry.path(), slurm_job))
            },
        )
    }

    /// Those of earlier steps, such as were killed before they could remove their own.
    pub(super) fn remove_obsolete(&self) {
        let archive = self.archive.as_deref().and_then(|it| std::path::absolute(it).ok()).map(Archive);
        for (dir, slurm_job) in self.siblings() {
            if (!self.keeps_logs || slurm_job == self.slurm_job)
                // So that the directory that is judged is the one that is removed.
                && let Ok(_pin) = Layout(dir.clone()).pin()
                && is_obsolete(&dir, archive.as_ref())
            {
                remove_directory(&dir);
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
            matches!(exit_code, Some(0)) || (matches!(exit_code, Some(75)) && is_obsolete(&self.own, None));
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

/// The last record of this command's job, by the archive and the journal, if only the nodes have its commit.
fn find_unarchived(config: &Config) -> Option<Record> {
    let note = config.archive.as_ref()?.newest_note().ok()??;
    let record = config.fence().record_after(&note).unwrap_or(note);
    let is_alike = record.shape.command == config.settings.shape.command;
    (is_alike && record.commit.is_some() && !record.is_archived() && !record.is_over()).then_some(record)
}

/// The commit that a step is to resume from its archive, `in_use`, may turn out to be damaged there.
fn is_obsolete(dir: &Path, in_use: Option<&Archive>) -> bool {
    let layout = Layout(dir.to_owned());
    // A step that is just starting takes its lock before it writes this.
    let Some(config) = layout.read_config().ok().filter(|_| !layout.is_in_use()) else { return false };
    match records::newest_on_disk(&layout) {
        Ok(Some(here)) if here.is_over() || here.is_refused => true,
        Ok(Some(here)) => config.archive.is_some_and(|archive| {
            let Ok(Some(note)) = archive.newest_note() else { return false };
            let has_ended = if note.job == here.job {
                note.exit_code == Some(0)
            } else {
                note.earlier_job(here.job).is_some()
            };
            let replacement = find_replacement(&here, &note, in_use == Some(&archive));
            has_ended
                || (here.commit.is_none() && note.job == here.job && note.allocation > here.allocation)
                || replacement.is_some_and(|commit| has_pieces(&archive, &note, commit, &layout))
        }),
        Ok(None) => {
            let is_absent = |node: &String| matches!(layout.pieces(node).try_exists(), Ok(false));
            layout.node_names().is_ok_and(|nodes| nodes.iter().all(is_absent))
        }
        Err(_) => false,
    }
}

/// The archived commit that takes the place of that of `here`.
fn find_replacement<'a>(here: &Record, note: &'a Record, must_be_newer: bool) -> Option<&'a Commit> {
    let commit = note.archive.as_ref()?.commit.as_ref().filter(|_| note.job == here.job)?;
    let has_moved_on = note.allocation > here.allocation;
    let is_newest = note.is_archived() && (has_moved_on || note.is_suspended || note.exit_code.is_some());
    let is_enough = match commit.snapshot.cmp(&here.restore_point()) {
        Ordering::Less => false,
        Ordering::Equal => is_newest && !must_be_newer,
        Ordering::Greater => is_newest || (has_moved_on && commit.snapshot > here.last_snapshot),
    };
    is_enough.then_some(commit)
}

/// Whether the archive has the files of `commit`, for each block of which the directory has a piece.
fn has_pieces(archive: &Archive, note: &Record, commit: &Commit, layout: &Layout) -> bool {
    let look = || -> anyhow::Result<bool> {
        let mut blocks = BTreeSet::new();
        for node in layout.node_names()? {
            let held = cutline_store::inspect(&layout.pieces(&node))?;
            blocks.extend(held.iter().filter(|it| it.job == note.job).map(|it| it.name.block));
        }
        Ok(!archive.lacks_any(note.job, commit, note.shape.all_blocks().filter(|it| blocks.contains(it)))?)
    };
    look().unwrap_or(false)
}
