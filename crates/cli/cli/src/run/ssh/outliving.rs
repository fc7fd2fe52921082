//! What a host does when its command is no longer heard.
//!
//! A command that is interrupted or killed hangs up, and takes its hosts along, as `mpirun` does. One whose machine dies
//! falls silent. Its hosts then go on, until the next command calls.

use super::{HEARTBEAT_EVERY, ToHost};
use cutline_agent::Layout;
use cutline_agent::control_socket::Request;
use cutline_net::receive;
use cutline_protocol::Timeouts;
use std::io;
use std::path::PathBuf;
use std::time::Duration;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

/// sshd may take hours to notice a dead line, and the command has called again long before.
pub(super) const DESERTED_AFTER: Duration = HEARTBEAT_EVERY.saturating_mul(15);
/// A line that ends after such a silence was not hung up. No machine reboots faster, and then resets the line.
const SILENT_AFTER: Duration = HEARTBEAT_EVERY.saturating_mul(3);
/// Longer than any election. The others were stopped while this host could not be reached.
const ALONE_AFTER: Duration = Timeouts::FAILURE_MAX.saturating_mul(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The command's orders. They end when the node is to stop.
pub(super) fn hear(
    mut down: impl AsyncRead + Unpin + Send + 'static,
    layout: Layout,
    may_outlive: bool,
) -> mpsc::Receiver<ToHost> {
    let (sender, orders) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(order) = next_order(&mut down, &layout, may_outlive).await
            && sender.send(order).await.is_ok()
        {}
    });
    orders
}

async fn next_order(
    down: &mut (impl AsyncRead + Unpin),
    layout: &Layout,
    may_outlive: bool,
) -> Option<ToHost> {
    let mut receiving = std::pin::pin!(receive(down));
    match timeout(if may_outlive { SILENT_AFTER } else { DESERTED_AFTER }, &mut receiving).await {
        Ok(order) => order.ok(),
        Err(_silent) if may_outlive => tokio::select! {
            Ok(order) = receiving => Some(order),
            () = go_on_alone(layout) => None,
        },
        Err(_silent) => None,
    }
}

/// Returns when another call wants this directory, or the rest of the job has gone.
async fn go_on_alone(layout: &Layout) {
    tracing::warn!("the command is silent, and this node goes on without it");
    let (mut led_at, mut asked_at) = (Instant::now(), Instant::now());
    while !call_note(layout).exists() && led_at.elapsed() < ALONE_AFTER {
        sleep(LOOK_EVERY).await;
        // The answer holds the whole record.
        if asked_at.elapsed() > DESERTED_AFTER {
            asked_at = Instant::now();
            if super::tether::visit(layout, Request::Look).await.is_some_and(|view| view.is_current) {
                led_at = asked_at;
            }
        }
    }
}

/// For a new call. Asks the node of a silent line to stop, and returns whether the directory is free.
pub(super) async fn take_over(layout: &Layout) -> io::Result<bool> {
    let began = Instant::now();
    if layout.is_in_use() {
        cutline_private::append_to_file(&call_note(layout))?;
    }
    while layout.is_in_use() {
        if began.elapsed() > SILENT_AFTER * 2 {
            return Ok(false);
        }
        sleep(LOOK_EVERY).await;
    }
    if call_note(layout).exists() {
        layout.remove(&call_note(layout))?;
    }
    Ok(true)
}

fn call_note(layout: &Layout) -> PathBuf {
    layout.0.join("called-again")
}
