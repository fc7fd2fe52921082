//! Has a peer echo a little, and counts all that this machine's interfaces move meanwhile.
//!
//! A slow echo may be the peer's fault, so two others are then tried. Only a node that is slow with all is slow itself.

use super::{ROUND, Readings, Shared, identify, lock, numbers, read};
use cutline_net::{Connection, Network, Purpose};
use cutline_protocol::Member;
use std::cell::Cell;
use std::io;
use std::sync::Weak;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Enough to saturate a link that has fallen back to 100 Mbit/s.
const PROBE_BYTES: usize = 256 << 10;
/// A probe that takes longer has met the limit of the link. A shorter one shows little but latency.
const SATURATED_AFTER: Duration = Duration::from_millis(20);
/// A link that loses packets is often quick once, so after a slow probe it takes this many quick ones to show it well.
/// One timeout of TCP's among them, of 200 ms, keeps their mean above [`SATURATED_AFTER`].
const PROBES_IN_DOUBT: u32 = 8;
/// A call takes three round trips, and a node whose round trip is longer than this silence is lost.
const FAR_PATIENCE: Duration = cutline_protocol::time::SILENCE.saturating_mul(3);
/// Whoever has had no probe for so long has lost its caller.
const ECHO_PATIENCE: Duration = Duration::from_secs(60);
/// The coordinator has long since judged a link that has been slow for this long. Its probes would fill most of it, so from
/// then on the rest is so many times as long as they take, up to a limit. See journal/nfs-in-guests.md.
const JUDGED_AFTER: Duration = Duration::from_secs(60);
const REST_FACTOR: u32 = 10;
const REST_MAX: Duration = Duration::from_secs(20);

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

/// What the last probes give reason to look into.
#[derive(Clone, Copy, Default)]
struct Doubts {
    may_be_lossy: bool,
    /// The round trip may be longer than a round.
    may_be_far: bool,
}

impl Doubts {
    fn after(last: Option<Passage>, readings: &Readings) -> Self {
        Self {
            may_be_lossy: readings.has_slow_probe(),
            may_be_far: last.is_none_or(|(_, time)| time >= ROUND),
        }
    }
}

pub(super) fn probe_for_ever(shared: &Weak<Shared>, network: &Network) {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        Err(error) => return tracing::warn!("this node cannot measure its link: {error}"),
    };
    let device = identify(std::fs::read_link("/proc/self/ns/net").ok());
    let (mut known, mut peers, mut rest) = (Vec::new(), <[Peer; 3]>::default(), ROUND);
    let (mut doubts, mut slow_since) = (Doubts::default(), None);
    loop {
        std::thread::sleep(rest);
        let Some(shared) = shared.upgrade() else { return };
        let Some(addresses) = lock(&shared.peers).clone() else { continue };
        if addresses != known {
            let peer =
                |index| Peer { address: addresses.get(index).cloned().unwrap_or_default(), connection: None };
            (peers, known) = (std::array::from_fn(peer), addresses);
        }
        let began = Instant::now();
        let passage = runtime.block_on(probe_best(network, &mut peers, doubts));
        let mut readings = lock(&shared.link);
        match passage {
            Some((bytes, time)) => readings.add(device, bytes, time, time > SATURATED_AFTER),
            // A link that carries nothing is cut, and not slow.
            None => *readings = Default::default(),
        }
        doubts = Doubts::after(passage, &readings);
        slow_since = slow_since.or(Some(began)).filter(|_| passage.is_none_or(|it| it.1 > SATURATED_AFTER));
        rest = rest_after(&readings, began.elapsed(), slow_since.unwrap_or(began).elapsed());
    }
}

/// How long to wait after probes that took `spent`. None has been quick for the time `slow_for`.
fn rest_after(readings: &Readings, spent: Duration, slow_for: Duration) -> Duration {
    let is_judged = slow_for > JUDGED_AFTER && readings.are_all_slow();
    readings.rest().max(if is_judged { REST_MAX.min(spent * REST_FACTOR) } else { Duration::ZERO })
}

/// Leaves the best peer first.
async fn probe_best(network: &Network, peers: &mut [Peer; 3], doubts: Doubts) -> Option<Passage> {
    let [first, second, third] = peers;
    let usual = first.measure(network, doubts).await;
    if usual.is_some_and(|(_, time)| time <= SATURATED_AFTER) {
        return usual;
    }
    let doubts = Doubts { may_be_lossy: true, ..doubts };
    let others = tokio::join!(second.measure(network, doubts), third.measure(network, doubts));
    let passages =
        [usual, others.0, others.1].into_iter().enumerate().filter_map(|(index, it)| Some((index, it?)));
    let (best, passage) = passages.min_by_key(|(_, (_, time))| *time)?;
    peers.swap(0, best);
    Some(passage)
}

impl Peer {
    /// The mean of the probes up to the first slow one.
    async fn measure(&mut self, network: &Network, doubts: Doubts) -> Option<Passage> {
        let (mut count, mut all_bytes, mut all_time) = (0, 0, Duration::ZERO);
        loop {
            let (bytes, time) = self.probe(network, doubts.may_be_far).await?;
            (count, all_bytes, all_time) = (count + 1, all_bytes + bytes, all_time + time);
            if !doubts.may_be_lossy || time > SATURATED_AFTER || count == PROBES_IN_DOUBT {
                return Some((all_bytes / u64::from(count), all_time / count));
            }
        }
    }

    /// `None` if nothing came back. A probe is given up after a round, and has then shown enough.
    async fn probe(&mut self, network: &Network, may_be_far: bool) -> Option<Passage> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None if self.address.is_empty() => return None,
            None if may_be_far => {
                network.dial_within(&self.address, Purpose::Echo, FAR_PATIENCE).await.ok()?
            }
            None => network.dial(&self.address, Purpose::Echo).await.ok()?,
        };
        let (before, began, echoed) = (traffic(), Instant::now(), Cell::new(0));
        let giving_up = async {
            tokio::time::sleep(ROUND).await;
            while may_be_far && echoed.get() == 0 && began.elapsed() < FAR_PATIENCE {
                tokio::time::sleep(ROUND).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = exchange(&mut connection, &echoed) => Some(outcome),
            () = giving_up => None,
        };
        let (time, after, echoed) = (began.elapsed(), traffic(), echoed.get());
        self.connection = matches!(outcome, Some(Ok(()))).then_some(connection);
        let moved = after[0].saturating_sub(before[0]).max(after[1].saturating_sub(before[1]));
        (echoed > 0 && !matches!(outcome, Some(Err(_)))).then_some((moved.max(echoed as u64), time))
    }
}

async fn exchange(connection: &mut Connection, echoed: &Cell<usize>) -> io::Result<()> {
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
        while echoed.get() < PROBE_BYTES {
            match from.read(&mut bytes).await? {
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
                count => echoed.set(echoed.get() + count),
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    /// Has the link measured with one peer, which waits before it echoes each probe, by that probe's number.
    async fn measure_with(delay: fn(u32) -> Duration) -> Arc<Shared> {
        let network = Network::new(&cutline_net::Key::generate());
        let mut listener = network.listen(std::net::TcpListener::bind("127.0.0.1:0").unwrap()).unwrap();
        let shared = Arc::new(Shared::default());
        *lock(&shared.peers) = Some(vec![listener.address().to_string()]);
        tokio::spawn(async move {
            let (mut probes, mut bytes) = (0, vec![0; PROBE_BYTES]);
            loop {
                let (_, mut connection) = listener.accept().await;
                while connection.read_exact(&mut bytes).await.is_ok() {
                    tokio::time::sleep(delay(probes)).await;
                    probes += 1;
                    // The prober may have given up.
                    let _ = (connection.write_all(&bytes).await, connection.flush().await);
                }
            }
        });
        let weak = Arc::downgrade(&shared);
        std::thread::spawn(move || probe_for_ever(&weak, &network));
        shared
    }

    async fn until_saturated(shared: Arc<Shared>) {
        let waiting = async {
            while !lock(&shared.link).rate().is_some_and(|it| it.is_saturated) {
                tokio::time::sleep(ROUND / 10).await;
            }
        };
        tokio::time::timeout(ROUND * 40, waiting).await.expect("the link passes for well");
    }

    #[test]
    fn only_a_link_that_has_long_been_slow_is_probed_more_seldom() {
        let (mut readings, long) = (Readings::default(), JUDGED_AFTER * 2);
        for _ in 0..Readings::KEPT {
            assert!(rest_after(&readings, ROUND, long) < ROUND * 4);
            readings.add(0, 1000, ROUND, true);
        }
        assert_eq!(rest_after(&readings, ROUND, long), ROUND * REST_FACTOR);
        assert_eq!(rest_after(&readings, FAR_PATIENCE * 9, long), REST_MAX);
        assert!(rest_after(&readings, ROUND, JUDGED_AFTER / 2) < ROUND * 4);
        readings.add(0, 1000, SATURATED_AFTER, false);
        assert!(rest_after(&readings, ROUND, long) < ROUND * 4);
    }

    #[tokio::test]
    async fn a_link_whose_round_trip_is_longer_than_a_round_is_slow() {
        until_saturated(measure_with(|_| ROUND * 3 / 2).await).await;
    }

    #[tokio::test]
    async fn a_link_that_stalls_in_every_third_probe_is_slow() {
        until_saturated(measure_with(|probe| if probe % 3 == 0 { ROUND / 4 } else { Duration::ZERO }).await)
            .await;
    }
}
