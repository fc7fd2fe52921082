//! The job's output files that no rollback can touch any more, for `cutline files --settled`.

use crate::{Archive, Config, Layout};
use cutline_files::{FileManager, Places};
use cutline_protocol::{Block, Epoch, JobId, Record};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

/// An archive that hangs must not hold up the job's end for the sake of a list.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);

/// While the job runs, or can be resumed, and if no snapshot before `point` is restored.
pub fn so_far(places: &Places, record: &Record, point: Epoch) -> io::Result<BTreeSet<PathBuf>> {
    cutline_files::settled_files(places, point, record.restore_point(), record.incarnation)
}

/// After exit 0: all output files that are still there. None if no node here has kept a list.
pub fn at_the_end(layout: &Layout, job: JobId) -> io::Result<Option<BTreeSet<PathBuf>>> {
    read_lists(layout.node_names()?.iter().map(|node| list_path(layout, job, node)))
}

/// Likewise for a login node: those that the machine of the first ranks has seen.
pub fn in_archive(archive: &Archive, job: JobId) -> io::Result<Option<BTreeSet<PathBuf>>> {
    read_lists([archived_list_path(archive, job)].into_iter())
}

fn read_lists(lists: impl Iterator<Item = PathBuf>) -> io::Result<Option<BTreeSet<PathBuf>>> {
    let mut all: Option<BTreeSet<_>> = None;
    for list in lists {
        match cutline_private::read_file(&list) {
            Ok(bytes) => {
                let paths = bytes.split(|byte| *byte == 0).map(|it| PathBuf::from(OsStr::from_bytes(it)));
                let all = all.get_or_insert_default();
                for path in paths {
                    match cutline_private::with_retries(|| path.metadata()) {
                        Err(error) if cutline_protocol::is_io_failure(&error) => return Err(error),
                        status => all.extend(status.is_ok_and(|it| it.is_file()).then_some(path)),
                    }
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(all)
}

/// Does what the nodes of `--dir` do after exit 0, for a command that finds that they were killed first: keeps the
/// list, and removes the journals.
pub fn clear_up(config: &Config, record: &Record) -> io::Result<()> {
    let hosted_by = |node: &str| {
        let hosts = record.shape.all_blocks().zip(&record.hosts);
        Vec::from_iter(hosts.filter(|(_, host)| host.name == node).map(|(block, _)| block))
    };
    let mut nodes = config.layout.node_names()?;
    nodes.retain(|node| !hosted_by(node).is_empty());
    let all = Vec::from_iter(nodes.iter().flat_map(|node| hosted_by(node)));
    for node in &nodes {
        let file_manager = FileManager::new(config.places_with_key(record.job, &record.secret, node));
        let outputs = file_manager.all_outputs(&all)?;
        let kept = outputs
            .as_ref()
            .map_or(Ok(()), |files| keep(config, record.job, (node, &hosted_by(node)), files));
        if outputs.is_some() && !record.shape.shares_all_files {
            let (noted, removed) = file_manager.note_run_and_remove_journal(
                &record.left_files,
                record.incarnation,
                &hosted_by(node),
            );
            kept.and(noted).and(removed)?;
        } else {
            kept.and_then(|()| file_manager.remove_journal(&hosted_by(node)))?;
        }
    }
    finish_removal(config, record)
}

/// Likewise for a command whose nodes have just left. They may have been killed, or only have learnt of the end.
pub fn clear_up_remains(config: &Config, record: &Record) -> io::Result<()> {
    let places = config.places_with_key(record.job, &record.secret, "");
    let is_due = match record.exit_code {
        Some(_) => places.journals_among_files().iter().any(|it| it.exists()),
        // Only a journal that all machines see proves that the job has ended on the hosts of this record.
        None => {
            places.find_shared_journal().is_some_and(|it| it.exists())
                && places.newest_incarnation()? == Some(record.incarnation)
        }
    };
    if is_due { clear_up(config, record) } else { finish_removal(config, record) }
}

fn finish_removal(config: &Config, record: &Record) -> io::Result<()> {
    let places = |node: &String| config.places_with_key(record.job, &record.secret, node);
    config.layout.node_names()?.iter().try_for_each(|node| FileManager::finish_removal(&places(node)))
}

/// Keeps the list beside the logs, because the journal is about to be removed. A zero byte ends each path.
pub(crate) fn keep(
    config: &Config,
    job: JobId,
    (node, blocks): (&str, &[Block]),
    files: &BTreeSet<PathBuf>,
) -> io::Result<()> {
    let bytes =
        Vec::from_iter(files.iter().flat_map(|it| it.as_os_str().as_bytes().iter().copied().chain([0])));
    let kept = crate::records::replace_durably(&list_path(&config.layout, job, node), &bytes);
    if let Some(archive) = config.archive.clone().filter(|_| blocks.contains(&Block(0))) {
        let (sender, outcome) = std::sync::mpsc::channel();
        cutline_files::start_thread(move || {
            // It is not to be made below the point of a lost mount.
            let made = archive.0.metadata().and_then(|_| Layout::create_private(&archive.logs_of(job)));
            _ =
                sender.send(made.and_then(|()| {
                    crate::records::replace_durably(&archived_list_path(&archive, job), &bytes)
                }));
        });
        if let Err(error) =
            outcome.recv_timeout(ARCHIVE_PATIENCE).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
        {
            tracing::warn!("the archive will have no list of the job's files: {error}");
        }
    }
    kept
}

fn archived_list_path(archive: &Archive, job: JobId) -> PathBuf {
    archive.logs_of(job).join(".outputs")
}

fn list_path(layout: &Layout, job: JobId, node: &str) -> PathBuf {
    layout.logs().join(format!("outputs-{node}.{job}"))
}
