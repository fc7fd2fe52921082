//! On a cluster, output goes up the tree as statuses do, so it gets round a cut link wherever they do.

use cutline_net::{Connection, Network, Purpose};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

/// The connections that a node passes on for its children.
#[derive(Default)]
pub(crate) struct Relay {
    has_answered: Arc<AtomicBool>,
}

impl Relay {
    /// Passes one on, for as long as `parent` stays the same. The child then calls again.
    pub(crate) fn pass_on(&self, network: Network, mut parent: watch::Receiver<String>, below: Connection) {
        let (address, has_answered) = (parent.borrow_and_update().clone(), self.has_answered.clone());
        let passing = async move {
            let (mut from_above, mut up) = tokio::io::split(network.dial(&address, Purpose::Output).await?);
            let (mut from_below, mut down) = tokio::io::split(below);
            let answering = async {
                let mut bytes = [0; 4096];
                while let len @ 1.. = from_above.read(&mut bytes).await? {
                    has_answered.store(true, Relaxed);
                    down.write_all(&bytes[..len]).await?;
                    down.flush().await?;
                }
                Ok(0)
            };
            tokio::select! {
                sent = tokio::io::copy(&mut from_below, &mut up) => sent,
                answered = answering => answered,
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = passing => {}
                _ = parent.changed() => {}
            }
        });
    }

    /// Whether the printer has answered a child since the last call. It keeps doing so while a batch waits for the reader.
    pub(crate) fn take_activity(&self) -> bool {
        self.has_answered.swap(false, Relaxed)
    }
}
