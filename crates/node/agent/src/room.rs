//! A restore that meets a full disk waits for room, since a full disk must not end the run.

use crate::inputs::Input;
use crate::worker::JobContext;
use cutline_files::RollbackError;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(500);
const TRIES_PER_WARNING: usize = 120;

/// Repeats `work` while it fails for want of space, and this node has not been told to stop.
pub(crate) fn wait_for<T, E>(
    job_context: &JobContext,
    cause: impl Fn(&E) -> &(dyn Error + 'static),
    mut work: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let mut tries = 0;
    let may_pass = |error: &(dyn Error + 'static)| match error.downcast_ref() {
        Some(RollbackError::NoRoom(_)) => true,
        _ => is_full(error),
    };
    loop {
        match work() {
            Err(error) if may_pass(cause(&error)) && !job_context.is_stopping.load(SeqCst) => {
                if tries % TRIES_PER_WARNING == 0 {
                    let warning =
                        format!("a disk is full, and the restore waits for room: {}", cause(&error));
                    job_context.site.inputs.send(Input::Warning(warning));
                }
            }
            outcome => return outcome,
        }
        tries += 1;
        std::thread::sleep(RETRY);
    }
}

pub(crate) fn is_full(error: &(dyn Error + 'static)) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || error.source().is_some_and(is_full)
}
