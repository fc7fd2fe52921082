//! The runtime of a thread that must outlive a shortage of threads.

use std::cell::Cell;
use std::io;
use std::sync::Once;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// When no thread can be started, `spawn_blocking` queues its work if the pool has a thread, and panics if it has none.
/// So the pool gets one at once, and never lets any go.
pub fn event_loop() -> io::Result<Runtime> {
    let runtime = Builder::new_current_thread().enable_all().thread_keep_alive(FOR_EVER).build()?;
    // Tokio has no way to try again, so this waits until a thread can be had.
    let _ = cutline_files::start_thread(|| ()).join();
    leaving_at_a_panic(|| drop(runtime.spawn_blocking(|| ())));
    Ok(runtime)
}

/// For `work` that panics only if it is refused a thread.
fn leaving_at_a_panic(work: impl FnOnce()) {
    thread_local!(static IS_STARTING: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| match IS_STARTING.get() {
            true => cutline_files::leave_for_want_of_threads(),
            false => usual(panic),
        }));
    });
    IS_STARTING.set(true);
    work();
    IS_STARTING.set(false);
}
