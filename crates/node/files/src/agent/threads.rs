//! Starts the threads that a node cannot do without. `std::thread::spawn` would abort it at the limit on processes.

use cutline_protocol::Ending;
use std::io::Write;
use std::sync::{Arc, Mutex};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_EVERY: Duration = Duration::from_millis(100);

/// Waits out a short shortage. After a longer one it calls [`leave_for_want_of_threads`].
pub fn start_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    // A try that fails drops its closure.
    let (work, began) = (Arc::new(Mutex::new(Some(work))), Instant::now());
    loop {
        let work = work.clone();
        let take = move || work.lock().unwrap().take().expect("only one try succeeds");
        match Builder::new().spawn(move || take()()) {
            Ok(thread) => return thread,
            Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(RETRY_EVERY),
            Err(_) => leave_for_want_of_threads(),
        }
    }
}

/// For the rest of the job this is the loss of a machine.
pub fn leave_for_want_of_threads() -> ! {
    let ending = Ending::TooFewMachines(
        "this machine refuses cutline a thread; raise `ulimit -u` or the control group's pids.max, or end other \
         processes, and run the same command again"
            .into(),
    );
    let _ = std::io::stderr().write_all(format!("cutline: {ending}\n").as_bytes());
    std::process::exit(ending.exit_code())
}
