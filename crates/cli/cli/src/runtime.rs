//! What a long-running command sets up for itself: its event loop, and a node's log.

use cutline_agent::Layout;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

/// Does not wait for threads that are stuck on a disk or a full pipe.
pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> anyhow::Result<T> {
    let runtime = cutline_agent::event_loop()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    Ok(outcome)
}

/// A node's own log, which goes on from run to run.
pub(crate) fn keep_log(layout: &Layout, node: &str) {
    // `debug` says more, at the price of a longer log: turn it on to trace a fault. Neither gain nor cost was
    // measured. No journal entry.
    let level = std::env::var("CUTLINE_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(tracing::Level::INFO);
    if let Ok(file) = cutline_private::append_to_file(&layout.node_log(node)) {
        tracing_subscriber::fmt()
            .with_ansi(false)
            .with_writer(file)
            .with_max_level(level)
            .log_internal_errors(false)
            .finish()
            // At `debug` the libraries would log every frame that goes to etcd, and bury cutline's own lines.
            .with(Targets::new().with_default(level.min(tracing::Level::INFO)).with_target("cutline", level))
            .init();
    }
}
