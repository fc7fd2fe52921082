//! The tree's links, as tasks that pass messages between a connection and the driver.

use crate::inputs::{Input, Inputs};
use cutline_net::{Connection, Network, Purpose};
use cutline_protocol::{Down, LinkId, Up};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::io;
use tokio::sync::mpsc;

/// A link that is this far behind is dropped. Its successor starts from the present state.
const BACKLOG_MAX: usize = 256;

pub(crate) struct Links {
    network: Network,
    inputs: Inputs,
    up: BTreeMap<LinkId, Link<Up>>,
    down: BTreeMap<LinkId, Link<Down>>,
    accepted: u64,
}

struct Link<T> {
    outbox: mpsc::Sender<T>,
    task: tokio::task::AbortHandle,
}

impl Links {
    pub(crate) fn new(network: Network, inputs: Inputs) -> Self {
        Self { network, inputs, up: BTreeMap::new(), down: BTreeMap::new(), accepted: 0 }
    }

    pub(crate) fn dial(&mut self, id: LinkId, address: String) {
        let network = self.network.clone();
        let connecting = async move { network.dial(&address, Purpose::Control).await };
        self.up.insert(id, Link::spawn(id, connecting, self.inputs.clone(), Input::Down));
    }

    pub(crate) fn accept(&mut self, connection: Connection) {
        self.accepted += 1;
        let id = LinkId::Down(self.accepted);
        self.down.insert(id, Link::spawn(id, async { Ok(connection) }, self.inputs.clone(), Input::Up));
    }

    pub(crate) fn send_up(&mut self, id: LinkId, up: Up) {
        if self.up.get(&id).is_some_and(|link| link.outbox.try_send(up).is_err()) {
            self.give_up(id);
        }
    }

    pub(crate) fn send_down(&mut self, id: LinkId, down: Down) {
        if self.down.get(&id).is_some_and(|link| link.outbox.try_send(down).is_err()) {
            self.give_up(id);
        }
    }

    pub(crate) fn is_open(&self, id: LinkId) -> bool {
        self.up.contains_key(&id) || self.down.contains_key(&id)
    }

    pub(crate) fn close(&mut self, id: LinkId) {
        self.up.remove(&id);
        self.down.remove(&id);
    }

    fn give_up(&mut self, id: LinkId) {
        self.close(id);
        self.inputs.send(Input::Closed(id));
    }
}

impl<T: Serialize + Send + Sync + 'static> Link<T> {
    fn spawn<Incoming: DeserializeOwned + Send + 'static>(
        id: LinkId,
        connecting: impl Future<Output = io::Result<Connection>> + Send + 'static,
        inputs: Inputs,
        wrap: fn(LinkId, Incoming) -> Input,
    ) -> Self {
        let (outbox, mut outgoing) = mpsc::channel(BACKLOG_MAX);
        let task = tokio::spawn(async move {
            let carrying = async {
                let (mut reader, mut writer) = tokio::io::split(connecting.await?);
                let sending = async {
                    while let Some(message) = outgoing.recv().await {
                        cutline_net::send(&mut writer, &message).await?;
                    }
                    io::Result::Ok(())
                };
                let receiving = async {
                    loop {
                        inputs.send(wrap(id, cutline_net::receive(&mut reader).await?));
                    }
                };
                tokio::select! { ended = sending => ended, ended = receiving => ended }
            };
            if let Err(error) = carrying.await {
                tracing::debug!("{id:?} closed: {error}");
            }
            inputs.send(Input::Closed(id));
        });
        Self { outbox, task: task.abort_handle() }
    }
}

impl<T> Drop for Link<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}
