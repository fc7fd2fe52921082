//! Keeps a restore from overtaking a change to a file that an earlier incarnation still has in flight.
//!
//! The proof is in `cutline_undo::gate`. Here a node answers for its own machine, and waits for the others.

use crate::Config;
use crate::inputs::Input;
use crate::worker::{JobContext, Site};
use cutline_files::{FileManager, Places, RollbackError};
use cutline_protocol::JobId;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tokio::task::{JoinHandle, spawn_blocking};

const WARN_EVERY: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(1);
const TRIES: u32 = 60;

/// Repeats `rewind` for as long as it waits for somebody, unless this node is told to stop or `--wait` has run out.
pub(crate) fn wait_for(
    job_context: &JobContext,
    rewind: impl Fn() -> Result<(), RollbackError>,
) -> Result<(), RollbackError> {
    let (began, mut warning) = (Instant::now(), Warning::default());
    let is_patient = || job_context.site.config.settings.wait.is_none_or(|wait| began.elapsed() < wait);
    loop {
        match rewind() {
            Err(RollbackError::Awaits(_)) if job_context.is_stopping.load(SeqCst) => {
                return Err(RollbackError::Superseded);
            }
            Err(RollbackError::Awaits(whom)) if is_patient() => {
                warning.give(&job_context.site, format!("the restore waits: {whom}"))
            }
            outcome => return outcome,
        }
    }
}

/// Removes the journals of a job that has been given up. Its last calls would land among the new job's files.
pub(crate) fn discard(site: &Site, places: &Places) -> io::Result<()> {
    let mut warning = Warning::default();
    loop {
        let outcome = FileManager::discard(places, machine_name(site));
        match outcome.as_ref().err().and_then(|it| it.get_ref()?.downcast_ref()) {
            Some(RollbackError::Awaits(whom)) => {
                warning.give(site, format!("the new run waits for the last: {whom}"))
            }
            _ => return outcome,
        }
    }
}

/// None for a local node, whose machine has only its host name.
pub(crate) fn machine_name(site: &Site) -> Option<&str> {
    (!site.config.is_local()).then_some(&site.name)
}

/// What was last said about a wait, and when.
#[derive(Default)]
struct Warning(Option<(String, Instant)>);

impl Warning {
    fn give(&mut self, site: &Site, text: String) {
        if self.0.as_ref().is_none_or(|(last, at)| *last != text || at.elapsed() > WARN_EVERY) {
            site.inputs.send(Input::Warning(text.clone()));
            self.0 = Some((text, Instant::now()));
        }
    }
}

/// Comes after the ranks' lease has ended, and before they are killed.
pub(crate) async fn finish(job_context: &Arc<JobContext>) {
    if job_context.file_manager.has_ticketed_calls() {
        let job_context = job_context.clone();
        spawn_blocking(move || job_context.file_manager.finish_ticketed_calls())
            .await
            .expect("a panic ends the process");
    }
}

/// Comes after the ranks have been killed, and when a node joins. The file server may not answer for long.
pub(crate) fn return_tickets(job_context: &Arc<JobContext>) -> JoinHandle<()> {
    let job_context = job_context.clone();
    spawn_blocking(move || {
        for _ in 0..TRIES {
            let Err(error) = job_context.file_manager.return_spent_tickets() else { return };
            tracing::warn!("cannot give this machine's tickets back: {error}");
            std::thread::sleep(RETRY);
        }
    })
}

/// The user says that `machine` is off. Returns how many of its changes a restore need no longer wait for.
pub fn declare_off(config: &Config, job: JobId, machine: &str) -> io::Result<usize> {
    FileManager::declare_off(&config.places(job, ""), machine)
}

/// Likewise, given the job's undo journal. None if `directory` is no journal.
pub fn declare_off_in(directory: &Path, machine: &str) -> Option<io::Result<usize>> {
    directory.join("job-is-alive").exists().then(|| FileManager::declare_off_in(directory, machine))
}
