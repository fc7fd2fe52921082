//! Waiting for guests, which are tens of times slower than their host.

use std::thread;
use std::time::{Duration, Instant};

/// Only a hang takes this long, even with four guests on two cores.
const PATIENCE: Duration = Duration::from_secs(420);

/// Polls until `probe` has an answer, and fails the test if it never does.
#[track_caller]
pub(super) fn patiently<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(answer) = probe() {
            // Shown if the test fails later, or with `--nocapture`.
            if began.elapsed() > PATIENCE / 100 {
                eprintln!("waited {:.0?} for {what}", began.elapsed());
            }
            return answer;
        }
        assert!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain for {what}");
        thread::sleep(Duration::from_millis(50));
    }
}
