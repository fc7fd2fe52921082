//! A draft for a node whose disk is full: its chunks pass through memory, to the one peer that fetches it.

use crate::hash::Hash;
use crate::index::Contents;
use crate::{Result, StoreError, lock};
use cutline_protocol::{Digest, PieceName};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex};

/// The writers wait when they are this many chunks ahead of the peer.
pub(crate) const RELAY_CHUNKS_MAX: usize = 8;

pub(crate) enum Parcel {
    Chunk(Hash, Vec<u8>),
    /// With the means to say that it has been picked up.
    End(Arc<Contents>, Sender<()>),
}

pub(crate) struct Relay {
    name: PieceName,
    inlet: SyncSender<Parcel>,
    /// Once this has been taken and dropped, every writer is cancelled, also one that is waiting.
    outlet: Mutex<Option<Receiver<Parcel>>>,
}

impl Relay {
    pub(crate) fn new(name: PieceName) -> Relay {
        let (inlet, outlet) = mpsc::sync_channel(RELAY_CHUNKS_MAX);
        Relay { name, inlet, outlet: Mutex::new(Some(outlet)) }
    }

    pub(crate) fn take_outlet(&self) -> Option<Receiver<Parcel>> {
        lock(&self.outlet).take()
    }

    pub(crate) fn pass(&self, parcel: Parcel) -> Result<()> {
        self.inlet.send(parcel).map_err(|_| StoreError::Cancelled { name: self.name })
    }

    /// Returns once everything has been picked up. Whether it is durable, only the peer can say.
    pub(crate) fn finish(&self, contents: Arc<Contents>) -> Result<Digest> {
        let (digest, (receipt, picked_up)) = (contents.digest(), mpsc::channel());
        self.pass(Parcel::End(contents, receipt))?;
        picked_up.recv().map(|()| digest).map_err(|_| StoreError::Cancelled { name: self.name })
    }
}
