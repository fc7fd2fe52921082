//! What is removed once a job has ended with 0, or has failed before any commit. Only its record and its logs stay.

use super::folder;
use anyhow::Context;
use cutline_agent::say;
use cutline_agent::{Config, Layout, LedgerChoice, ended, records, settled};
use cutline_private::with_retries;
use cutline_protocol::{EndedJob, Ending, JobId, Record};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

/// Returns the job's exit code. Call it last, when no node of this command is running.
pub(super) fn finish(config: &Config, job: Option<JobId>, exit_code: i32) -> anyhow::Result<i32> {
    let layout = &config.layout;
    let record = records::newest_on_disk(layout).ok().flatten();
    let job = job.or(record.as_ref().map(|record| record.job));
    let is_only_in_dir = config.settings.shape.shares_all_files
        && config.archive.is_none()
        && !matches!(config.ledger, LedgerChoice::Site { .. });
    if let Some(refused) = record.as_ref().filter(|it| it.is_refused && is_only_in_dir) {
        // The user may want to remove its directory. A journal that stays changes no result.
        let _ = config.give_up_if_nothing_to_undo(refused.job);
    }
    let pending = layout.exit_code_pending();
    if exit_code == Ending::Suspended.exit_code() && record.as_ref().is_some_and(|it| it.is_suspended) {
        // The caller has had its answer. If other machines finish the job, its 0 is theirs to return.
        let _ = remove_durably(layout, std::slice::from_ref(&pending));
    }
    if let Some(record) = record.as_ref().filter(|it| Some(it.job) == job)
        && exit_code == 0
        && pending.exists()
        && let Err(error) = settled::clear_up_remains(config, record)
    {
        say!("cutline: warning: cannot clear up {}: {error}", layout.0.display());
    }
    let is_over =
        record.is_some_and(|it| Some(it.job) == job && it.is_over() && it.exit_code == Some(exit_code));
    if exit_code != 0 && !is_over {
        return Ok(exit_code);
    }
    // The images go even if the entry cannot be written, which is likeliest on a full disk.
    let noted = job.map_or(Ok(()), |job| note_end(config, job, exit_code));
    if let Err(error) = noted.and(remove_snapshots(config, job)) {
        say!("cutline: warning: cannot clear up {}: {error}", layout.0.display());
    }
    if let Err(error) = sync_rank_logs(layout) {
        say!("cutline: warning: cannot sync the logs in {}: {error}", layout.logs().display());
    }
    let unwritable =
        || format!("the job has ended with {exit_code}, but {} cannot be written", layout.0.display());
    let is_noted = |it: Record| it.exit_code == Some(0) || Some(it.job) != job;
    if exit_code == 0 && !records::newest_on_disk(layout).is_ok_and(|it| it.is_some_and(is_noted)) {
        // The next command would take the job for unfinished, learn of its end, and return this 0 a second time.
        match with_retries(|| std::fs::rename(&pending, layout.exit_code_returned())) {
            Err(absent) if absent.kind() == io::ErrorKind::NotFound => {}
            renamed => renamed.with_context(unwritable)?,
        }
    }
    // While that file is there, the next command would return this code and run nothing.
    // After a failed sync the file is made and removed again, so that the next sync has something to write.
    let remove = || remove_durably(layout, std::slice::from_ref(&pending));
    remove()
        .or_else(|_| with_retries(|| cutline_private::create_file(&pending).and_then(|_| remove())))
        .with_context(unwritable)?;
    job.filter(|_| exit_code == 0).inspect(|job| cutline_agent::kept_files::announce(config, *job));
    Ok(exit_code)
}

/// For a command that finds its job finished, and starts no node. The last one may not have got to its end.
pub(super) fn catch_up(config: &Config, record: &Record) {
    if record.exit_code == Some(0)
        && config.layout.exit_code_pending().exists()
        && let Err(error) = settled::clear_up(config, record)
    {
        say!("cutline: warning: cannot clear up {}: {error}", config.layout.0.display());
    }
}

/// Call it before any node starts. [`finish`] undoes it.
pub(super) fn begin(layout: &Layout) -> anyhow::Result<()> {
    let create = || {
        folder::remove(&layout.exit_code_returned())?;
        cutline_private::create_file(&layout.exit_code_pending())?;
        // If that cannot be synced, the next attempt must make it anew.
        File::open(&layout.0)?
            .sync_all()
            .or_else(|error| folder::remove(&layout.exit_code_pending()).and(Err(error)))
    };
    with_retries(create)
        .with_context(|| format!("cannot write in {}; choose another --dir", layout.0.display()))
}

/// They are the only whole copy of the output, if the machine that printed has been lost.
fn sync_rank_logs(layout: &Layout) -> io::Result<()> {
    for entry in std::fs::read_dir(layout.logs())? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(b"rank-") {
            File::open(entry.path())?.sync_all()?;
        }
    }
    File::open(layout.logs())?.sync_all()
}

fn note_end(config: &Config, job: JobId, exit_code: i32) -> io::Result<()> {
    let (layout, command_hash) = (&config.layout, config.settings.command_hash());
    if exit_code == 0 {
        records::mark_finished(layout, job)?;
    }
    ended::add(layout, EndedJob { job, exit_code, command_hash })
}

fn remove_snapshots(config: &Config, job: Option<JobId>) -> io::Result<()> {
    let layout = &config.layout;
    for node in layout.node_names()? {
        remove_durably(layout, &[layout.pieces(&node), layout.etcd(&node)])?;
    }
    let spool = layout.input_spool();
    remove_durably(
        layout,
        &[
            spool.with_extension("end"),
            spool,
            layout.printed_marks(),
            layout.sockets(),
            layout.local_journals(),
            layout.runtime(),
        ],
    )?;
    config
        .archive
        .as_ref()
        .zip(job)
        .map_or(Ok(()), |(archive, job)| cutline_agent::archive_io::remove_pieces_if_ended(archive, job))
}

/// Removes a whole `--dir` that cutline chose itself, and that no later command will look for. It stays for the sake
/// of what has been set aside, could not be printed or is in no archive, and then holds nothing else.
pub(super) fn remove_directory(dir: &Path) {
    let layout = Layout(dir.to_owned());
    // Without the seal, the next job on this host would take the logs for somebody else's, and be refused.
    let keeps_logs = cutline_agent::output::has_only_copy_of_logs(&layout);
    let is_kept = |path: &PathBuf| {
        *path == layout.unprinted()
            || (keeps_logs && (*path == layout.logs() || path.ends_with(cutline_agent::seal::NAME)))
            || path.ends_with(cutline_agent::kept_files::NAME)
            || path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"set-aside-"))
    };
    let remove = || {
        // Nothing is moved or removed through a link, or in another user's directory.
        if dir.is_symlink() {
            return std::fs::remove_file(dir);
        }
        if cutline_private::check_directory(dir).is_err() || layout.seal()?.is_err() {
            return Ok(());
        }
        folder::keep_set_aside(&layout)?;
        let list = || std::fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
        let paths = with_retries(list)?;
        let is_obsolete = |path: &&PathBuf| Layout::has_own_name(path) && !is_kept(path);
        let mut obsolete = Vec::from_iter(paths.iter().filter(is_obsolete).cloned());
        obsolete.sort_by_key(|path| path.ends_with(cutline_agent::seal::NAME));
        remove_durably(&layout, &obsolete)?;
        if obsolete.len() == paths.len() {
            with_retries(|| std::fs::remove_dir(dir))?;
            cutline_private::sync_directory(dir.with_file_name("."))?;
        }
        io::Result::Ok(())
    };
    // Another step on this node may be doing the same.
    if let Err(error) = remove()
        && error.kind() != io::ErrorKind::NotFound
    {
        say!("cutline: warning: cannot remove {}: {error}", dir.display());
    }
}

/// The paths lie in one directory.
fn remove_durably(layout: &Layout, paths: &[PathBuf]) -> io::Result<()> {
    paths.iter().try_for_each(|path| with_retries(|| layout.remove(path)))?;
    paths.first().and_then(|it| it.parent()).map_or(Ok(()), cutline_private::sync_directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_that_are_in_no_archive_stay_in_a_directory_that_can_be_used_again() {
        let top = tempfile::tempdir().unwrap();
        let layout = Layout(top.path().into());
        assert!(layout.seal().unwrap().is_ok());
        for name in ["rank-0.out", "only-copy-0"] {
            cutline_private::create_file(&layout.logs().join(name)).unwrap();
        }
        remove_directory(&layout.0);
        assert!(layout.logs().join("rank-0.out").exists() && layout.seal().unwrap().is_ok());
    }
}
