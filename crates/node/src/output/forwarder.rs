//! Sends this node's new lines to the printer, and counts them as printed only when it says so.

use super::{Batch, Log, Text};
use crate::clock;
use cutline_net::{Connection, Network, Purpose};
use cutline_protocol::{Incarnation, Time};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Notify, watch};

const RETRY_AFTER: Duration = Duration::from_millis(100);
const BATCH_BYTES_MAX: usize = 8 << 20;

#[derive(Clone)]
pub(crate) struct Forwarder(Arc<Shared>);

#[derive(Default)]
struct Shared {
    logs: Mutex<Vec<Arc<Log>>>,
    /// Of the incarnation that the logs belong to. Without it, these ranks may have been given up, and what
    /// they say of files that have been rolled back under them is not the job's output.
    lease: Mutex<(Incarnation, Time)>,
    news: Notify,
}

impl Forwarder {
    pub(crate) fn start(network: Network, mut printer: watch::Receiver<String>) -> Self {
        let forwarder = Self(Arc::default());
        let running = forwarder.clone();
        tokio::spawn(async move {
            let mut is_unconfirmed = false;
            loop {
                let address = printer.borrow_and_update().clone();
                tokio::select! {
                    Err(error) = running.forward(&network, &address, &mut is_unconfirmed) => tracing::debug!("cannot print at {address}: {error}"),
                    Ok(()) = printer.changed() => continue,
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
        });
        forwarder
    }

    pub(crate) fn add(&self, log: Arc<Log>) {
        self.0.logs.lock().unwrap().push(log);
        self.wake();
    }

    pub(crate) fn wake(&self) {
        self.0.news.notify_one();
    }

    /// What was not printed is either in the snapshot or will be written again.
    pub(crate) fn begin_incarnation(&self, incarnation: Incarnation) {
        self.0.logs.lock().unwrap().clear();
        *self.0.lease.lock().unwrap() = (incarnation, Time::default());
    }

    pub(crate) fn extend_lease(&self, incarnation: Incarnation, until: Time) {
        let mut lease = self.0.lease.lock().unwrap();
        if lease.0 == incarnation && std::mem::replace(&mut lease.1, until) <= clock::now() {
            self.wake();
        }
    }

    /// Returns once these logs are printed to their very ends.
    pub(crate) async fn finish(&self, logs: &[Arc<Log>]) {
        logs.iter().for_each(|log| log.close());
        self.flush(logs).await;
    }

    pub(crate) async fn flush_all(&self, to_the_end: bool) {
        let logs = self.logs();
        if to_the_end { self.finish(&logs).await } else { self.flush(&logs).await }
    }

    async fn flush(&self, logs: &[Arc<Log>]) {
        self.wake();
        while !logs.iter().all(|log| log.is_printed()) {
            tokio::time::sleep(RETRY_AFTER / 20).await;
        }
    }

    fn logs(&self) -> Vec<Arc<Log>> {
        self.0.logs.lock().unwrap().clone()
    }

    async fn forward(
        &self,
        network: &Network,
        address: &str,
        is_unconfirmed: &mut bool,
    ) -> io::Result<std::convert::Infallible> {
        // Most nodes never print, and should not cost the printer a connection.
        let mut open: Option<Connection> = None;
        loop {
            let (logs, texts) = self.gather()?;
            // Looked at after the lines were read, so they were written while it held.
            if texts.is_empty() || self.0.lease.lock().unwrap().1 <= clock::now() {
                self.0.news.notified().await;
                continue;
            }
            let connection = match &mut open {
                Some(connection) => connection,
                None => open.insert(network.dial(address, Purpose::Output).await?),
            };
            let batch = Batch { texts, is_resent: std::mem::replace(is_unconfirmed, true) };
            cutline_net::send(connection, &batch).await?;
            cutline_net::receive::<bool>(connection).await?;
            *is_unconfirmed = false;
            logs.iter().zip(&batch.texts).for_each(|(log, text)| log.handle_printed(text));
        }
    }

    fn gather(&self) -> io::Result<(Vec<Arc<Log>>, Vec<Text>)> {
        let (mut logs, mut texts, mut bytes) = (Vec::new(), Vec::new(), 0);
        for log in self.logs() {
            if let Some(text) = log.next_text()?.filter(|_| bytes < BATCH_BYTES_MAX) {
                bytes += text.bytes.len();
                logs.push(log);
                texts.push(text);
            }
        }
        Ok((logs, texts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::Stream;
    use cutline_protocol::Rank;

    #[tokio::test]
    async fn lines_that_a_printer_took_and_never_confirmed_are_sent_again_as_such() {
        let network = Network::new(&cutline_net::Key::generate());
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (_printer, address) = watch::channel(socket.local_addr().unwrap().to_string());
        let mut listener = network.listen(socket).unwrap();
        let (forwarder, folder) = (Forwarder::start(network, address), cutline_fuzz::scratch_folder());
        let log = Arc::new(Log::create(&folder.path().join("log"), Rank(0), Stream::Out));
        forwarder.extend_lease(Incarnation(0), clock::now() + Duration::from_secs(600));
        log.append(b"day 1\n");
        forwarder.add(log.clone());

        let (_, mut dying) = listener.accept().await;
        assert!(!cutline_net::receive::<Batch>(&mut dying).await.unwrap().is_resent);
        drop(dying);
        let (_, mut next) = listener.accept().await;
        assert!(cutline_net::receive::<Batch>(&mut next).await.unwrap().is_resent);
        cutline_net::send(&mut next, &true).await.unwrap();
        log.append(b"day 2\n");
        forwarder.wake();
        assert!(!cutline_net::receive::<Batch>(&mut next).await.unwrap().is_resent);
    }
}
