//! The runtime of a thread that must outlive a shortage of threads.

use std::io;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// When no thread can be started, `spawn_blocking` queues its work if the pool has a thread, and panics if it has none.
/// So the pool gets one at once, and never lets any go.
pub fn event_loop() -> io::Result<Runtime> {
    let runtime = Builder::new_current_thread().enable_all().thread_keep_alive(FOR_EVER).build()?;
    drop(runtime.spawn_blocking(|| ()));
    Ok(runtime)
}
