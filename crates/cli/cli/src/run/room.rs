//! A command that is started on a full disk waits for room, as a running job does.

use crate::arguments::Run;
use cutline_agent::{Layout, say};
use std::io::{self, ErrorKind, Write};
use std::time::{Duration, Instant};

/// About as many small files as the start makes.
const FILES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) fn is_lacking(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// For `--wait` at most. Any error is left to the write that meets it.
pub(super) fn wait_for(layout: &Layout, run: &Run) {
    let make = |_| tempfile::tempfile_in(layout.logs()).and_then(|mut it| it.write_all(b" ").map(|()| it));
    let is_full = || (0..FILES).map(make).collect::<io::Result<Vec<_>>>().is_err_and(|it| is_lacking(&it));
    let (began, mut has_told) = (Instant::now(), false);
    while is_full() && run.wait.is_none_or(|wait| began.elapsed() < wait) {
        if !std::mem::replace(&mut has_told, true) {
            say!("cutline: waiting for room in {}, for --wait at most", layout.0.display());
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
