//! How far a job on one machine has got, written down beside its files.
//!
//! Its ledger, pieces and undo records all lie in `--dir`. If that is put back from a backup they agree with each other,
//! and nothing in them shows that the job's files are newer. Two marks show it, and go back only with the files:
//!
//! - The length of `.cutline-JOB.mark` follows a count in `--dir`, which grows for as long as the job runs. The ranks also
//!   name their latest undo record in an attribute of it.
//! - `.cutline-JOB.run.mark` says which `--dir` is in use, until the job is suspended. The ranks add undo records at any
//!   moment, so no count can tell whether a copy that was made meanwhile has them all.
//!
//! An archive that holds the undo records can go back in the same way. Its job has only the first mark, whose length is
//! the newest commit that the archive has noted.

use crate::{Config, LedgerChoice};
use cutline_private::{OFlags, with_retries};
use cutline_protocol::{JobId, Record, is_io_failure};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// How often the count grows when the ledger is not written.
pub(crate) const RAISE_EVERY: std::time::Duration = std::time::Duration::from_secs(10);

/// Named like a journal, so that the job's listings leave it out.
pub(crate) fn path(config: &Config, job: JobId) -> PathBuf {
    config.working_folder.join(format!(".cutline-{job}.mark"))
}

/// A symbolic link, which takes no room either.
fn run_path(config: &Config, job: JobId) -> PathBuf {
    config.working_folder.join(format!(".cutline-{job}.run.mark"))
}

/// With an archive or on a cluster, the undo records lie outside `--dir`, and object by themselves.
pub fn is_needed(config: &Config) -> bool {
    config.archive.is_none() && config.settings.shape.shares_all_files
}

/// Whether the undo records lie apart from the files. The other reason why they may lie in the archive is a working
/// directory that takes no mark either.
pub(crate) fn has_mark(config: &Config) -> bool {
    is_needed(config) || (config.settings.shape.shares_all_files && !config.local_folders.is_empty())
}

/// Others may be able to write in the working directory, so only a file of this user's own counts.
pub(crate) fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let file = cutline_private::file_in(rustix::fs::CWD, path, flags | OFlags::NONBLOCK)?;
    let is_ours = file.metadata().map(|it| it.is_file() && is_own(&it))?;
    if is_ours { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

pub(crate) fn is_own(file: &fs::Metadata) -> bool {
    file.uid() == rustix::process::geteuid().as_raw()
}

pub(crate) fn open_or_create(path: &Path) -> io::Result<File> {
    match open(path, OFlags::WRONLY) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => {
            let file = open(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            File::open(path.with_file_name(""))?.sync_all().map(|()| file)
        }
        file => file,
    }
}

/// Only the embedded ledger can be read before the job starts. What the nodes remember of another may be behind.
fn count(config: &Config, record: &Record, raises: u64) -> u64 {
    raises + if matches!(config.ledger, LedgerChoice::Embedded) { record.sequence } else { 0 }
}

/// No copy has the original's time of change, and nothing that cutline does changes this one's.
fn identity_of_dir(config: &Config) -> io::Result<String> {
    config.layout.original().metadata().map(|it| format!("{}.{}", it.ctime(), it.ctime_nsec()))
}

/// Before the first ranks start, since each looks for the mark only once.
pub(crate) fn create(config: &Config, job: JobId) {
    let _ = has_mark(config).then(|| open_or_create(&path(config, job)));
}

/// `record` must be durable in the ledger. Numbers are kept as the lengths of sparse files, so raising one takes no
/// room, and does not change the directory.
pub(crate) fn raise(config: &Config, record: &Record) -> io::Result<()> {
    let counter = cutline_private::append_to_file(&config.layout.raises())?;
    let raises = counter.metadata()?.len() + 1;
    counter.set_len(raises).and_then(|()| counter.sync_all())?;
    if !cutline_private::exists(&config.layout.original())? {
        cutline_private::append_to_file(&config.layout.original())?.sync_all()?;
        File::open(&config.layout.0)?.sync_all()?;
    }
    let mark = open_or_create(&path(config, record.job))?;
    mark.set_len(count(config, record, raises)).and_then(|()| mark.sync_all())?;
    let run = run_path(config, record.job);
    let text = PathBuf::from(format!("{} {}", mark.metadata()?.ino(), identity_of_dir(config)?));
    if !fs::read_link(&run).is_ok_and(|it| it == text) {
        let _ = fs::remove_file(&run);
        std::os::unix::fs::symlink(text, run)?;
        File::open(&config.working_folder)?.sync_all()?;
    }
    Ok(())
}

/// `record` must be durable in the archive.
pub(crate) fn raise_to_note(config: &Config, record: &Record) -> io::Result<()> {
    if !has_mark(config) || record.ended().is_some() {
        return Ok(());
    }
    let (mark, snapshot) = (open_or_create(&path(config, record.job))?, record.restore_point().0);
    if mark.metadata()?.len() < snapshot {
        mark.set_len(snapshot).and_then(|()| mark.sync_all())?;
    }
    Ok(())
}

/// The mark of a job with an archive, if it shows that the job has gone on since `record` and the archive's `note`.
pub fn find_ahead_of_archive(
    config: &Config,
    record: &Record,
    note: Option<&Record>,
) -> io::Result<Option<PathBuf>> {
    if config.archive.is_none() || !has_mark(config) {
        return Ok(None);
    }
    let (path, places) = (path(config, record.job), config.places_with_key(record.job, &record.secret, ""));
    let Some(mark) = unless_unusable(|| open(&path, OFlags::RDONLY)?.metadata())? else { return Ok(None) };
    let newest = note.map_or(record.last_snapshot, |note| note.last_snapshot.max(record.last_snapshot));
    let is_ahead = mark.len() > newest.max(record.restore_point()).0
        || unless_unusable(|| places.is_journal_behind(record.restore_point()))? == Some(true);
    Ok(is_ahead.then_some(path))
}

fn unless_unusable<T>(look: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    with_retries(look).map(Some).or_else(|it| if is_io_failure(&it) { Err(it) } else { Ok(None) })
}

/// The first mark, without which the other does not count, if they show that the job may have gone on since `record`.
pub fn find_ahead_of(config: &Config, record: &Record) -> io::Result<Option<PathBuf>> {
    let (path, run) = (path(config, record.job), run_path(config, record.job));
    if let Some(mark) = unless_unusable(|| open(&path, OFlags::RDONLY)?.metadata())? {
        let raises = unless_unusable(|| config.layout.raises().metadata())?.map_or(0, |it| it.len());
        let link = unless_unusable(|| Ok((run.symlink_metadata()?, fs::read_link(&run)?)))?;
        let dir = unless_unusable(|| identity_of_dir(config))?.unwrap_or_default();
        // Marks that have been copied themselves have come back with the files, and know another `--dir` by rights.
        let is_original =
            |it: &fs::Metadata| is_own(it) && (it.ctime(), it.ctime_nsec()) == (it.mtime(), it.mtime_nsec());
        let is_copy = link.filter(|(link, _)| is_original(link)).is_some_and(|(_, text)| {
            text.to_string_lossy().strip_prefix(&format!("{} ", mark.ino())).is_some_and(|used| used != dir)
        });
        let is_behind = || {
            unless_unusable(|| {
                config
                    .places_with_key(record.job, &record.secret, "")
                    .is_journal_behind(record.restore_point())
            })
        };
        if is_copy || mark.len() > count(config, record, raises) || is_behind()? == Some(true) {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// No rank of the job is running, so a copy of `--dir` that has the right count is as good as the original.
pub fn handle_rest(config: &Config, job: JobId) {
    remove_durably(config, &run_path(config, job));
}

/// For a job that has ended or has been discarded.
pub fn remove(config: &Config, job: JobId) {
    [crate::signature::path(config, job), run_path(config, job), path(config, job)]
        .iter()
        .for_each(|mark| remove_durably(config, mark));
}

/// A mark that stays changes no result.
fn remove_durably(config: &Config, mark: &Path) {
    if with_retries(|| fs::remove_file(mark)).is_ok() {
        let _ = File::open(&config.working_folder).and_then(|directory| directory.sync_all());
    }
}
