//! Shows that a long operation is alive: one line that is redrawn on a terminal, and plain lines in a log.

use std::io::{IsTerminal, Write, stderr};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const REDRAW_EVERY: Duration = Duration::from_secs(1);
/// A log gets its first line after this long, and each further one after twice the time so far.
const LOG_AFTER: Duration = Duration::from_secs(5);
const ERASE: &str = "\x1b[K";

/// Says nothing of an operation that is quick, and stops when it is dropped.
pub(crate) struct Progress(Option<(mpsc::Sender<String>, JoinHandle<()>)>);

impl Progress {
    pub(crate) fn start(doing: String) -> Self {
        let (sender, changes) = mpsc::channel();
        // Without a thread to spare, the operation goes unshown.
        Self(thread::Builder::new().spawn(move || show(doing, &changes)).ok().map(|thread| (sender, thread)))
    }

    pub(crate) fn set(&self, doing: String) {
        let _ = self.0.as_ref().map(|(sender, _)| sender.send(doing));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn show(mut doing: String, changes: &mpsc::Receiver<String>) {
    let (began, is_terminal) = (Instant::now(), stderr().is_terminal());
    let mut due = if is_terminal { REDRAW_EVERY } else { LOG_AFTER };
    let say = |text: String| _ = stderr().write_all(text.as_bytes());
    loop {
        match changes.recv_timeout(due.saturating_sub(began.elapsed())) {
            Ok(news) => doing = news,
            Err(RecvTimeoutError::Timeout) => {
                let line = format!("cutline: {doing} ({} s so far)", due.as_secs());
                say(if is_terminal { format!("{line}{ERASE}\r") } else { line + "\n" });
                due += if is_terminal { REDRAW_EVERY } else { due };
            }
            Err(RecvTimeoutError::Disconnected) if is_terminal => return say(ERASE.into()),
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
