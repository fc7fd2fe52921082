//! Tells the node's log which stages a rollback has gone through, and in which it has stopped.

use crate::RollbackError;
use cutline_protocol::{Epoch, Incarnation};
use std::path::Path;
use std::time::Instant;
use tracing::span::EnteredSpan;

/// Runs one rollback of the journal in `directory`, inside a span that names it.
pub(super) fn traced<T>(
    directory: &Path,
    (target, incarnation): (Epoch, Incarnation),
    work: impl FnOnce() -> Result<T, RollbackError>,
) -> Result<T, RollbackError> {
    let _span =
        tracing::info_span!("rollback", journal = %directory.display(), %target, %incarnation).entered();
    work().inspect(|_| tracing::info!("done")).inspect_err(|error| tracing::warn!("stopped: {error}"))
}

/// One span after another. Each has a line at its beginning, which is the last if the stage hangs, and one at its end.
#[derive(Default)]
pub(super) struct Stages(Option<(EnteredSpan, Instant)>);

impl Stages {
    pub(super) fn enter(&mut self, name: &'static str) {
        self.leave();
        self.0 = Some((tracing::info_span!("stage", name).entered(), Instant::now()));
        tracing::info!("begun");
    }

    fn leave(&mut self) {
        if let Some((_span, since)) = self.0.take() {
            tracing::info!("left after {} ms", since.elapsed().as_millis());
        }
    }
}

impl Drop for Stages {
    fn drop(&mut self) {
        self.leave();
    }
}
