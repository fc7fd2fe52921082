//! Has a peer echo a little, and counts all that this machine's interfaces move meanwhile.
//!
//! A slow echo may be the peer's fault, so two others are then tried. Only a node that is slow with all is slow itself.

use super::{ROUND, Shared, identify, lock, numbers, read};
use cutline_net::{Connection, Network, Purpose};
use cutline_protocol::Member;
use std::io;
use std::sync::Weak;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Enough to saturate a link that has fallen back to 100 Mbit/s.
const PROBE_BYTES: usize = 256 << 10;
/// A probe that takes longer has met the limit of the link. A shorter one shows little but latency.
const SATURATED_AFTER: Duration = Duration::from_millis(20);
/// Whoever has had no probe for so long has lost its caller.
const ECHO_PATIENCE: Duration = Duration::from_secs(60);

/// One from far away, and the two neighbours, which a full switch between racks does not hold up.
pub(super) fn choose_peers(roster: &[Member], me: &Member) -> Vec<String> {
    let place = roster.iter().position(|it| it.life == me.life).unwrap_or(0);
    let mut peers = Vec::new();
    for step in [roster.len() / 2, 1, roster.len().saturating_sub(1)] {
        let peer = roster.iter().cycle().nth(place + step).filter(|it| it.life != me.life);
        peers.extend(peer.map(|it| it.address.clone()).filter(|it| !peers.contains(it)));
    }
    peers
}

pub(crate) async fn echo(mut connection: Connection) {
    let mut bytes = vec![0; 32 << 10];
    let mut pass = async || {
        let count = connection.read(&mut bytes).await?;
        connection.write_all(&bytes[..count]).await?;
        connection.flush().await.map(|()| count)
    };
    while let Ok(Ok(1..)) = tokio::time::timeout(ECHO_PATIENCE, pass()).await {}
}

#[derive(Default)]
struct Peer {
    address: String,
    connection: Option<Connection>,
}

/// How many bytes the link has moved in each direction at most, and in what time.
type Passage = (u64, Duration);

pub(super) fn probe_for_ever(shared: &Weak<Shared>, network: &Network) {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        Err(error) => return tracing::warn!("this node cannot measure its link: {error}"),
    };
    let device = identify(std::fs::read_link("/proc/self/ns/net").ok());
    let (mut known, mut peers, mut rest) = (Vec::new(), <[Peer; 3]>::default(), ROUND);
    loop {
        std::thread::sleep(rest);
        let Some(shared) = shared.upgrade() else { return };
        let Some(addresses) = lock(&shared.peers).clone() else { continue };
        if addresses != known {
            let peer =
                |index| Peer { address: addresses.get(index).cloned().unwrap_or_default(), connection: None };
            (peers, known) = (std::array::from_fn(peer), addresses);
        }
        let passage = runtime.block_on(probe_best(network, &mut peers));
        let mut readings = lock(&shared.link);
        match passage {
            Some((bytes, time)) => readings.add(device, bytes, time, time > SATURATED_AFTER),
            // A link that carries nothing is cut, and not slow.
            None => *readings = Default::default(),
        }
        rest = readings.rest();
    }
}

/// Leaves the best peer first.
async fn probe_best(network: &Network, peers: &mut [Peer; 3]) -> Option<Passage> {
    let [first, second, third] = peers;
    let usual = first.probe(network).await;
    if usual.is_some_and(|(_, time)| time <= SATURATED_AFTER) {
        return usual;
    }
    let others = tokio::join!(second.probe(network), third.probe(network));
    let passages =
        [usual, others.0, others.1].into_iter().enumerate().filter_map(|(index, it)| Some((index, it?)));
    let (best, passage) = passages.min_by_key(|(_, (_, time))| *time)?;
    peers.swap(0, best);
    Some(passage)
}

impl Peer {
    /// `None` if nothing came back. A probe is given up after a round, and has then shown enough.
    async fn probe(&mut self, network: &Network) -> Option<Passage> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None if self.address.is_empty() => return None,
            None => network.dial(&self.address, Purpose::Echo).await.ok()?,
        };
        let (before, began, mut echoed) = (traffic(), Instant::now(), 0);
        let outcome = tokio::time::timeout(ROUND, exchange(&mut connection, &mut echoed)).await;
        let (time, after) = (began.elapsed(), traffic());
        self.connection = matches!(outcome, Ok(Ok(()))).then_some(connection);
        let moved = after[0].saturating_sub(before[0]).max(after[1].saturating_sub(before[1]));
        (echoed > 0 && !matches!(outcome, Ok(Err(_)))).then_some((moved.max(echoed as u64), time))
    }
}

async fn exchange(connection: &mut Connection, echoed: &mut usize) -> io::Result<()> {
    let (mut from, mut to) = tokio::io::split(connection);
    let sending = async {
        // A small record first, so that even a very slow link echoes something in time.
        for count in [1, PROBE_BYTES - 1] {
            to.write_all(&vec![0; count]).await?;
            to.flush().await?;
        }
        Ok(())
    };
    let receiving = async {
        let mut bytes = vec![0; 32 << 10];
        while *echoed < PROBE_BYTES {
            match from.read(&mut bytes).await? {
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
                count => *echoed += count,
            }
        }
        Ok(())
    };
    tokio::try_join!(sending, receiving).map(drop)
}

/// The bytes received and sent so far.
fn traffic() -> [u64; 2] {
    let table = read("/proc/self/net/dev");
    let rows = table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    let rows = Vec::from_iter(rows.map(|(_, fields)| numbers(fields)));
    [0, 8].map(|column| rows.iter().filter_map(|row| row.get(column)).sum())
}
