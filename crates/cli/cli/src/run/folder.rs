//! Takes `--dir` for this run, without harming whatever it already holds.

use super::presence::Presence;
use crate::dir_lock::{DirLock, insist};
use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_agent::{Config, Layout, records, say};
use cutline_protocol::Record;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// Of this command's `--dir`. It outlasts the lock, since the directory is cleared up after that.
static PIN: OnceLock<cutline_private::Pin> = OnceLock::new();

/// For [`Layout::inherit_pin`].
pub(super) fn pinned_identity() -> (u64, u64) {
    PIN.get().expect("nodes start in an occupied folder").identity()
}

/// The folder is ours for as long as this lives.
pub(super) struct Claim {
    _lock: DirLock,
    presence: Option<Presence>,
    journal_lock: Option<File>,
    /// What an earlier run left.
    pub(super) record: Option<Record>,
}

impl Claim {
    /// For a job on one machine with no archive, whose claim would serve. A copy of its `--dir` has a lock and a ledger of
    /// its own, and must not roll the files back under the original.
    pub(super) fn exclude_copies(&mut self, config: &Config) -> anyhow::Result<()> {
        // A new job has no journal to lock yet.
        let Some(job) = self.record.as_ref().map(|it| it.job) else {
            self.presence = Some(Presence::announce(config, None)?);
            return Ok(());
        };
        let identity = |it: &Layout| it.lock().metadata().map(|it| (it.dev(), it.ino())).ok();
        // The job's first command has had no journal to lock.
        let original = config.layout.find_config()?.map(|it| it.layout);
        let runs_in_original = original.is_some_and(|it| {
            identity(&it) != identity(&config.layout)
                && it.is_in_use()
                && records::newest_on_disk(&it).is_ok_and(|record| record.is_some_and(|it| it.job == job))
        });
        let journal = config.find_shared_journal(job);
        self.journal_lock = journal.and_then(|it| {
            cutline_private::directory(&it, cutline_private::Missing::Fail).ok().map(File::from)
        });
        // Some file systems have no locks.
        let is_locked =
            self.journal_lock.as_ref().is_some_and(|it| matches!(insist(|| Ok(it.try_lock()?)), Ok(false)));
        if runs_in_original || is_locked {
            bail!(Refusal::usage(
                format!(
                    "the job in {} is running from another copy of that directory",
                    config.layout.0.display()
                ),
                "wait for it to end",
            ));
        }
        self.presence = Some(Presence::announce(config, self.record.as_ref())?);
        Ok(())
    }
}

/// `lock` is from [`occupy`].
pub(super) fn claim(config: &Config, lock: DirLock) -> anyhow::Result<Claim> {
    let (layout, dir) = (&config.layout, config.layout.0.display());
    let record =
        records::newest_on_disk(layout).with_context(|| format!("cannot resume the job in {dir}"))?;
    if let Some(held) =
        record.as_ref().map(|record| &record.shape).filter(|held| **held != config.settings.shape)
    {
        bail!(Refusal::usage(
            format!("{dir} holds the job {held}, and this is {}", config.settings.shape),
            "to resume, run the same programs as before; to start anew, use --fresh or another --dir",
        ));
    }
    // Local nodes keep their undo records in the archive if there is one, and must find them again.
    // A cluster's machines may mount it elsewhere, but it may hold the only copy of a commit.
    let must_agree = |earlier: &Config, record: &Record| {
        earlier.is_local() || (config.archive.is_none() && record.archive.is_some() && !record.is_over())
    };
    let earlier = layout.find_config()?.filter(|earlier| record.iter().any(|it| must_agree(earlier, it)));
    if let Some(earlier) = earlier.map(|earlier| earlier.archive).filter(|earlier| *earlier != config.archive)
    {
        let before =
            earlier.map_or("no --archive".into(), |archive| format!("--archive {}", archive.0.display()));
        bail!(Refusal::usage(
            format!("the job in {dir} was started with {before}"),
            "resume it the same way"
        ));
    }
    Ok(Claim { _lock: lock, presence: None, journal_lock: None, record })
}

/// Returns the lock. With `fresh`, the folder is emptied of any earlier job.
pub(super) fn occupy(config: &Config, fresh: bool) -> anyhow::Result<DirLock> {
    let (layout, dir) = (&config.layout, config.layout.0.display());
    let unwritable = || format!("cannot write in {dir}; choose another --dir");
    if let Err(path) = layout.seal().with_context(unwritable)? {
        bail!(Refusal::usage(
            format!("{} is in the way, and is not cutline's", path.display()),
            "choose an empty --dir"
        ));
    }
    if PIN.get().is_none() {
        let pin = layout.pin().with_context(unwritable)?;
        PIN.get_or_init(|| pin);
    }
    let lock = DirLock::take(layout)?;
    // See `Layout::lock_holder`. A hole takes no room on a full disk.
    cutline_private::with_retries(|| lock.file.set_len(lock.file.metadata()?.len() + 1))
        .with_context(unwritable)?;

    if fresh {
        let disowned = config.disown_unfinished_runs(true);
        empty(config).with_context(unwritable)?;
        // The new job removes that one.
        let own = config.given_up_job().and_then(|job| config.find_shared_journal(job));
        let is_known_to_stay =
            |it: &&PathBuf| config.settings.shape.shares_all_files && Some(*it) != own.as_ref();
        for journal in disowned.iter().filter(is_known_to_stay) {
            say!(
                "cutline: {} belongs to an earlier run of this command; remove it unless that is to go on",
                journal.display()
            );
        }
    }
    Layout::create_private(&layout.logs()).with_context(unwritable)?;
    let _ = fs::remove_file(layout.doubt());
    Ok(lock)
}

/// Removes the job that the locked directory holds.
pub(super) fn empty(config: &Config) -> io::Result<()> {
    let layout = &config.layout;
    cutline_agent::runtime::Label::in_directory(layout).inspect(|old| config.give_up(old.job.id()));
    remove_job(layout)
}

/// Likewise, for a `--fresh` that does not use the directory itself.
pub(super) fn discard(layout: &Layout) -> anyhow::Result<()> {
    let _lock = DirLock::take(layout)?;
    remove_job(layout).with_context(|| format!("cannot discard the job in {}", layout.0.display()))
}

pub(super) fn remove_job(layout: &Layout) -> io::Result<()> {
    keep_set_aside(layout)?;
    // The record goes last. If this is cut short, the next command finds it and empties the directory again.
    layout.job_files().iter().rev().try_for_each(|path| layout.remove(path))?;
    cutline_private::sync_directory(&layout.0)?;
    Layout::create_private(&layout.logs())
}

/// Call it before the nodes' directories are removed. What a rollback has set aside there may be the only copy of
/// somebody's work, and in a loop or a batch job nobody has had the time to look at it.
pub(super) fn keep_set_aside(layout: &Layout) -> io::Result<()> {
    for node in layout.node_names()? {
        let old = layout.node(&node).join("set-aside");
        if !cutline_private::with_retries(|| cutline_agent::seal::has_files(&old))? {
            continue;
        }
        // At the top, because a full disk may have no room for another directory.
        let new = (1..).map(|number| layout.set_aside(number)).find(|it| it.symlink_metadata().is_err());
        let new = new.expect("the numbers do not end");
        cutline_private::with_retries(|| fs::rename(&old, &new))?;
        cutline_private::sync_directory(&layout.0)?;
        say!(
            "cutline: {} is kept as {}; remove it once you have looked into it",
            old.display(),
            new.display()
        );
    }
    Ok(())
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    match cutline_private::remove_all(path) {
        Err(absent) if absent.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
