//! Asks file systems for a sign of life, on a thread that may never come back. An error is an answer too.

use crate::worker::JobContext;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The least time from one answer to the next question.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Probe {
    under_way: Option<JoinHandle<()>>,
    io_request: Arc<IoRequest>,
    waited: Duration,
    waited_in_silence: Duration,
    writes: Option<u64>,
    rest: Duration,
}

/// Where the probing thread is, and the device that it last saw.
#[derive(Default)]
pub(super) struct IoRequest(Mutex<(PathBuf, Option<u64>)>);

impl Probe {
    /// A `round` has passed. Sends `io_request` off, unless the last one is still out.
    pub(super) fn advance(
        &mut self,
        round: Duration,
        io_request: Option<impl FnOnce(&IoRequest) + Send + 'static>,
    ) {
        self.rest = self.rest.saturating_sub(round);
        if self.under_way.take_if(|thread| thread.is_finished()).is_some() {
            (self.waited, self.waited_in_silence, self.rest) = (Duration::ZERO, Duration::ZERO, REST);
        }
        if self.under_way.is_some() {
            let writes = self.io_request.lock().1.and_then(written_sectors);
            let has_worked = std::mem::replace(&mut self.writes, writes).is_some_and(|it| Some(it) != writes);
            self.waited += round;
            self.waited_in_silence = if has_worked { Duration::ZERO } else { self.waited_in_silence + round };
        } else if let Some(work) = io_request.filter(|_| self.rest.is_zero()) {
            let io_request = self.io_request.clone();
            self.under_way = thread::Builder::new()
                .name(super::UNWATCHED_THREAD.into())
                .spawn(move || work(&io_request))
                .ok();
            self.writes = None;
        }
    }

    pub(super) fn waited(&self) -> Duration {
        self.waited
    }

    /// How much of that has passed since the device last completed anybody's write.
    pub(super) fn waited_in_silence(&self) -> Duration {
        self.waited_in_silence
    }

    pub(super) fn place(&self) -> PathBuf {
        self.io_request.lock().0.clone()
    }
}

impl IoRequest {
    pub(super) fn try_disk(&self, folder: &Path) {
        self.try_once_each([folder.to_owned()], &mut BTreeSet::new());
    }

    /// The `places`, the file systems that the command names, and those that the job has changed lately.
    pub(super) fn try_shared(&self, job_context: &JobContext, places: Vec<String>) {
        let (config, mut tried) = (&job_context.site.config, BTreeSet::new());
        let named = config.shared_folders.iter().map(|folder| config.working_folder.join(folder));
        let archive = config.archive.iter().map(|archive| archive.0.clone());
        let known = archive.chain(named).chain([config.working_folder.clone()]);
        self.try_once_each(places.into_iter().map(PathBuf::from).chain(known), &mut tried);
        self.try_once_each(job_context.file_manager.changed_file_systems().unwrap_or_default(), &mut tried);
    }

    fn try_once_each(&self, folders: impl IntoIterator<Item = PathBuf>, tried: &mut BTreeSet<u64>) {
        for folder in folders {
            self.lock().0.clone_from(&folder);
            let Ok(device) = folder.metadata().map(|it| it.dev()) else { continue };
            if tried.insert(device) {
                self.lock().1 = Some(device);
                // The first goes to a file server, and the second to a disk. Neither leaves a trace.
                let _ = rustix::fs::statfs(&folder);
                let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
                let _ = rustix::fs::open(&folder, flags, Mode::RUSR | Mode::WUSR).and_then(rustix::fs::fsync);
            }
        }
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, (PathBuf, Option<u64>)> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// Not the count of writes, which includes the empty flush that any `sync` sends to a frozen file system.
fn written_sectors(device: u64) -> Option<u64> {
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    std::fs::read_to_string(path).ok()?.split_whitespace().nth(6)?.parse().ok()
}
