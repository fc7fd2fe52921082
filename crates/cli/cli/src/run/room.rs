//! A command that is started on a full disk waits for room, as a running job does.

use crate::arguments::Run;
use cutline_agent::{Layout, say};
use std::io::{self, ErrorKind, Write};
use std::time::{Duration, Instant};

/// About as many small files as the start makes.
const FILES: usize = 8;
const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) fn is_lacking(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// For `--wait` or a minute, and no longer than `--timeout`. The start may need less, so it is then tried.
/// Any error is left to the write that meets it.
pub(super) fn wait_for(layout: &Layout, run: &Run) {
    let make = |_| tempfile::tempfile_in(layout.logs()).and_then(|mut it| it.write_all(b" ").map(|()| it));
    let is_full = || (0..FILES).map(make).collect::<io::Result<Vec<_>>>().is_err_and(|it| is_lacking(&it));
    let patience = run.wait.unwrap_or(PATIENCE).min(run.timeout.unwrap_or(Duration::MAX));
    let (began, mut has_told) = (Instant::now(), false);
    while is_full() && began.elapsed() < patience {
        if !std::mem::replace(&mut has_told, true) {
            say!(
                "cutline: waiting for room in {}, for {} s at most (see --wait)",
                layout.0.display(),
                patience.as_secs()
            );
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
