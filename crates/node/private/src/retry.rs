//! Gives a disk or a file server a second chance.

use cutline_protocol::is_io_failure;
use std::io;
use std::time::Duration;

/// Short, because the callers have their own, slower ways of trying again.
const DELAYS: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_millis(500)];

/// Runs `work` up to three more times while it fails with an error such as `EIO` or `ESTALE`.
///
/// `work` must do everything from its start: open its files, since a stale descriptor stays stale, and write all that
/// it syncs, since a second `fsync` succeeds although the data that the first one lost is gone.
pub fn with_retries<T>(mut work: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for delay in DELAYS {
        match work() {
            Err(error) if is_io_failure(&error) => std::thread::sleep(delay),
            outcome => return outcome,
        }
    }
    work()
}
