//! Hands this node's lines to any agent that keeps [views](super::views) of the job's output, and fetches the others' for them.

use super::streams::Streams;
use crate::output::{Stream, Stretch};
use cutline_net::{Connection, Network, Purpose, receive, send};
use cutline_protocol::{Incarnation, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

/// An answer that has so much takes no more.
const ANSWER_BYTES_MAX: usize = 4 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A connection that has been silent for so long is made anew.
const PATIENCE: Duration = Duration::from_secs(10);

/// Which lines a view has, and how much of each stream it has got.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Wanted {
    /// Standard output, and standard error.
    pub(super) streams: [bool; 2],
    pub(super) only_rank: Option<Rank>,
    pub(super) offsets: BTreeMap<(Rank, Stream), u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Answer {
    pub(super) stretches: Vec<((Rank, Stream), Stretch)>,
    pub(super) has_more: bool,
}

/// The streams of this node's ranks.
#[derive(Clone, Default)]
pub(crate) struct LineService(Arc<Mutex<Vec<Served>>>);

type Served = (Incarnation, Rank, Weak<Streams>);

impl LineService {
    pub(super) fn add(&self, incarnation: Incarnation, rank: Rank, streams: &Arc<Streams>) {
        let mut all = self.0.lock().unwrap();
        all.retain(|it| it.0 >= incarnation);
        all.push((incarnation, rank, Arc::downgrade(streams)));
    }

    pub(crate) async fn serve(self, mut connection: Connection) -> io::Result<()> {
        loop {
            let ((incarnation, wanted), this) = (receive(&mut connection).await?, self.clone());
            let answer = tokio::task::spawn_blocking(move || this.answer(incarnation, &wanted)).await??;
            send(&mut connection, &answer).await?;
        }
    }

    /// It fails unless this node has the ranks of that `incarnation`.
    fn answer(&self, incarnation: Incarnation, wanted: &Wanted) -> io::Result<Answer> {
        let (all, mut answer, mut bytes) = (self.0.lock().unwrap().clone(), Answer::default(), 0);
        all.first().ok_or(io::ErrorKind::NotFound)?;
        for (of, rank, streams) in
            all.into_iter().filter(|it| wanted.only_rank.is_none_or(|only| only == it.1))
        {
            let streams = streams.upgrade().filter(|_| of == incarnation).ok_or(io::ErrorKind::NotFound)?;
            streams.drain();
            for log in streams.logs().iter().filter(|it| wanted.streams[it.stream() as usize]) {
                let key = (rank, log.stream());
                let offset = wanted.offsets.get(&key).copied().unwrap_or(0);
                let (stretches, has_more) =
                    log.stretches_from(offset, ANSWER_BYTES_MAX.saturating_sub(bytes))?;
                bytes += stretches.iter().map(|it| it.bytes.len()).sum::<usize>();
                answer.stretches.extend(stretches.into_iter().map(|it| (key, it)));
                answer.has_more |= has_more;
            }
        }
        Ok(answer)
    }
}

/// One node with ranks, as another asks it.
pub(super) struct Source {
    network: Network,
    address: String,
    connection: Option<Connection>,
}

impl Source {
    pub(super) fn new(network: Network, address: String) -> Self {
        Self { network, address, connection: None }
    }

    /// Tries until it has an answer, since a view must lack no line. If the node is lost, a restore ends that.
    pub(super) async fn ask(mut self, incarnation: Incarnation, wanted: Arc<Wanted>) -> (Self, Answer) {
        loop {
            let asking = async {
                let mut connection = match self.connection.take() {
                    Some(connection) => connection,
                    None => self.network.dial(&self.address, Purpose::Lines).await?,
                };
                send(&mut connection, &(incarnation, &*wanted)).await?;
                io::Result::Ok((receive(&mut connection).await?, connection))
            };
            match tokio::time::timeout(PATIENCE, asking).await {
                Ok(Ok((answer, connection))) => {
                    return (Self { connection: Some(connection), ..self }, answer);
                }
                _ => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }
}
