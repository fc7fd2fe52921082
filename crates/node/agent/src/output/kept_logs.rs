//! Keeps the ranks' logs beyond the job's end. Standard output is only a view of them, which its reader may lose.
//!
//! ```text
//! DIR/logs/only-copy-BLOCK               the block's logs here are in no archive, so they must outlast the directory
//! ARCHIVE/logs/JOB/rank-N.out, .err      all that the rank wrote in the surviving run
//! ARCHIVE/logs/JOB/.staging/INCARNATION  where they are written first
//! ```

use super::Log;
use crate::{Archive, Config, Layout, UNWATCHED_THREAD};
use cutline_private::with_retries;
use cutline_protocol::{Incarnation, JobId, Launch};
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

const ONLY_COPY: &str = "only-copy-";
/// Between two syncs of a copy, so that a large log does not pass for an archive that hangs.
const UNSYNCED_BYTES_MAX: usize = 16 << 20;

/// Where a job's logs are.
#[derive(Clone)]
pub struct LogPlaces {
    pub(super) layout: Layout,
    pub(super) archive: Option<Archive>,
    /// Where the ranks' own machines have them, in words.
    pub(super) own: String,
}

impl LogPlaces {
    pub fn of(config: &Config) -> Self {
        let machine = if config.is_local() { "" } else { " (or its like on the rank's machine)" };
        let own = format!("{}{machine}", config.layout.logs().display());
        Self { layout: config.layout.clone(), archive: config.archive.clone(), own }
    }

    /// For the command that starts its nodes by ssh, whose own `--dir` has no logs.
    #[must_use]
    pub fn on_hosts(self, is_dir_named: bool) -> Self {
        let own = match is_dir_named {
            true => format!("{}/cutline-*/logs on its host", self.layout.0.display()),
            false => "${TMPDIR:-/var/tmp}/cutline-*/logs on its host".into(),
        };
        Self { own, ..self }
    }

    /// A clause for a message.
    pub fn describe(&self, job: JobId) -> String {
        let own = &self.own;
        match &self.archive {
            Some(archive) => format!(
                "each rank's whole output is kept in {} from the job's end on, and until then in {own}",
                archive.logs_of(job).display()
            ),
            None => format!("each rank's whole output is kept in {own} until another job uses that --dir"),
        }
    }
}

/// An error counts as a yes.
pub fn has_only_copy_of_logs(layout: &Layout) -> bool {
    let is_marker = |entry: fs::DirEntry| entry.file_name().to_string_lossy().starts_with(ONLY_COPY);
    match fs::read_dir(layout.logs()) {
        Ok(mut entries) => entries.any(|entry| entry.map_or(true, is_marker)),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

/// Call it before a block reports its end. It blocks, and returns a warning if the logs are not where they belong.
/// The error says why they are nowhere.
pub(crate) fn keep_logs(
    config: &Config,
    job: JobId,
    launch: Launch,
    logs: Vec<Arc<Log>>,
) -> Result<Option<String>, String> {
    let not_archived = match &config.archive {
        Some(archive) => {
            let directory = archive.logs_of(job);
            let copying = copy_patiently(&directory, launch.incarnation, &logs, config.settings.rank_timeout);
            let Err(error) = copying else { return Ok(None) };
            Some(format!("the ranks' logs cannot be copied to {} ({error})", directory.display()))
        }
        None => None,
    };
    if logs.iter().all(|log| log.len_bytes() == 0) {
        return Ok(None);
    }
    let own = config.layout.logs();
    let kept =
        with_retries(|| cutline_private::create_file(&own.join(format!("{ONLY_COPY}{}", launch.block))))
            .and_then(|_| logs.iter().try_for_each(|log| log.sync()))
            .and_then(|()| cutline_private::sync_directory(&own));
    let own = own.display();
    match (not_archived, kept) {
        (None, Ok(())) => Ok(None),
        (None, Err(error)) => Err(format!("the ranks' logs in {own} may be incomplete ({error})")),
        (Some(trouble), Ok(())) => Ok(Some(format!("{trouble}, so they stay in {own}"))),
        (Some(trouble), Err(error)) => Err(format!("{trouble}, nor kept in {own} ({error})")),
    }
}

/// An archive that hangs must not keep the job from ending, so this gives up after `patience` without progress.
fn copy_patiently(
    directory: &Path,
    incarnation: Incarnation,
    logs: &[Arc<Log>],
    patience: Duration,
) -> io::Result<()> {
    let ((sender, news), directory, logs) = (mpsc::channel(), directory.to_owned(), logs.to_vec());
    std::thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || {
        let outcome = with_retries(|| copy(&directory, incarnation, &logs, || _ = sender.send(None)));
        let _ = sender.send(Some(outcome));
    })?;
    let outcome = std::iter::from_fn(|| news.recv_timeout(patience).ok()).flatten().next();
    outcome.unwrap_or_else(|| Err(io::Error::new(ErrorKind::TimedOut, "it does not answer")))
}

/// A node that was given up may still be in here, with the logs of lost work. So each incarnation removes what earlier
/// ones have staged before it renames anything, and renames nothing if a later one has begun.
fn copy(
    directory: &Path,
    incarnation: Incarnation,
    logs: &[Arc<Log>],
    on_progress: impl Fn(),
) -> io::Result<()> {
    let staging = directory.join(".staging");
    let own = staging.join(incarnation.0.to_string());
    for level in Vec::from_iter(own.ancestors().take(4)).into_iter().rev() {
        cutline_private::directory(level, cutline_private::Missing::Create)?;
    }
    for log in logs {
        let (mut file, mut unsynced_bytes) = (cutline_private::create_file(&own.join(log.file_name()))?, 0);
        for chunk in log.chunks() {
            let chunk = chunk?;
            file.write_all(&chunk)?;
            unsynced_bytes += chunk.len();
            if unsynced_bytes >= UNSYNCED_BYTES_MAX {
                unsynced_bytes = file.sync_data().map(|()| 0)?;
            }
            on_progress();
        }
        if unsynced_bytes > 0 {
            file.sync_data()?;
        }
    }
    for entry in fs::read_dir(&staging)? {
        let entry = entry?;
        match entry.file_name().to_str().and_then(|name| name.parse().ok()).map(Incarnation) {
            Some(later) if later > incarnation => {
                return Err(io::Error::other("the job has been restored since"));
            }
            Some(earlier) if earlier < incarnation => {
                logs.iter().try_for_each(|log| remove_if_there(&entry.path().join(log.file_name())))?
            }
            _ => {}
        }
    }
    for name in logs.iter().map(|log| log.file_name()) {
        fs::rename(own.join(&name), directory.join(&name))?;
        on_progress();
    }
    directory.ancestors().take(3).try_for_each(cutline_private::sync_directory)
}

fn remove_if_there(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::super::{OutputMode, Stream};
    use super::*;
    use cutline_protocol::Rank;

    #[test]
    fn a_node_that_was_given_up_never_replaces_the_surviving_log() {
        let top = cutline_fuzz::scratch_folder();
        let directory = top.path().join("logs/job");
        let log = |text: &str| {
            let log = Log::create(&top.path().join(text), Rank(0), Stream::Out, OutputMode::Live);
            log.append(text.as_bytes());
            [Arc::new(log)]
        };
        copy(&directory, Incarnation(1), &log("lost first"), || ()).unwrap();
        let overtake = || copy(&directory, Incarnation(3), &log("surviving"), || ()).unwrap();
        assert!(copy(&directory, Incarnation(2), &log("lost later"), overtake).is_err());
        assert!(copy(&directory, Incarnation(2), &log("lost later"), || ()).is_err());
        assert_eq!(fs::read_to_string(directory.join("rank-0.out")).unwrap(), "surviving");
    }
}
