//! A file server that fails over may answer with errors for minutes, and a job has only so many restores in a row.

use crate::inputs::Input;
use crate::worker::JobContext;
use cutline_protocol::is_io_failure;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Holds a restore back while a file system of the job is down. The wait is bounded, since the fault may be this
/// machine's alone, and then only the restore's failure moves its ranks.
pub(crate) fn wait_out(job_context: &JobContext) {
    let (site, started) = (&job_context.site, Instant::now());
    let config = &site.config;
    let find_outage = || {
        let named = config.shared_folders.iter().map(|folder| config.working_folder.join(folder));
        named.chain([config.working_folder.clone()]).find_map(|folder| {
            let error = std::io::Error::from(rustix::fs::statfs(&folder).err()?);
            is_io_failure(&error).then(|| format!("{}: {error}", folder.display()))
        })
    };
    let Some(outage) = find_outage() else { return };
    site.inputs.send(Input::Warning(format!("the restore is waiting for the file system of {outage}")));
    while started.elapsed() < config.settings.rank_timeout
        && !job_context.is_stopping.load(SeqCst)
        && find_outage().is_some()
    {
        std::thread::sleep(LOOK_EVERY);
    }
}
