//! On a cluster, output goes up the tree as statuses do, so it gets round a cut link wherever they do.

use cutline_net::{Connection, Network, Purpose};
use tokio::sync::watch;

/// Passes a child's connection on, for as long as `parent` stays the same. The child then calls again.
pub(crate) fn relay(network: Network, mut parent: watch::Receiver<String>, mut below: Connection) {
    let address = parent.borrow_and_update().clone();
    let passing = async move {
        let mut above = network.dial(&address, Purpose::Output).await?;
        tokio::io::copy_bidirectional(&mut below, &mut above).await
    };
    tokio::spawn(async move {
        tokio::select! {
            _ = passing => {}
            _ = parent.changed() => {}
        }
    });
}
