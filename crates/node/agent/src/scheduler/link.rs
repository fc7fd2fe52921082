//! Has the kernel spread a snapshot's copies out in time, at the [rate](super::rate) that leaves the link to the ranks.

use super::rate::{Look, Rate};
use super::{cores, lock};
use cutline_protocol::CopyOrder;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const LOOK_PERIOD: Duration = Duration::from_millis(64);
/// A peer that answers sooner is on this machine or on a fast network, and is left alone.
const ROUND_TRIP_MIN: Duration = Duration::from_micros(100);
/// Ranks that have sent no message for so long do not need the link.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A connection that has delivered less since the last look, and has nothing waiting, needs no share of the rate.
const BUSY_BYTES_MIN: u64 = 32 << 10;
const NO_LIMIT: u32 = u32::MAX;

pub(crate) struct Link {
    messages_sent: Box<dyn Fn() -> u64 + Send + Sync>,
    replicas: usize,
    is_copy_urgent: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A thread looks at them for as long as there are any.
    senders: Vec<Sender>,
    rate: Rate,
    are_ranks_idle: bool,
}

struct Sender {
    socket: Weak<TcpStream>,
    counts: Counts,
    is_busy: bool,
    bytes_per_second_max: u32,
}

/// Since the connection was made.
#[derive(Clone, Copy)]
struct Counts {
    arrived_bytes: u64,
    packets: u32,
    lost_packets: u32,
    has_backlog: bool,
}

impl Link {
    pub(crate) fn new(replicas: usize, messages_sent: impl Fn() -> u64 + Send + Sync + 'static) -> Arc<Self> {
        let messages_sent = Box::new(messages_sent);
        Arc::new(Self { messages_sent, replicas, is_copy_urgent: false.into(), state: Mutex::default() })
    }

    /// Takes all copies that peers are to fetch from this node.
    pub(crate) fn handle_orders<'a>(&self, orders: impl Iterator<Item = &'a CopyOrder>) {
        self.is_copy_urgent
            .store(is_any_urgent(orders.map(|it| it.digest.is_some()), self.replicas), Relaxed);
    }

    /// For a connection on which a piece is to be sent. If anything here fails, it only goes at full speed.
    pub(crate) fn watch(self: &Arc<Self>, socket: Weak<TcpStream>) {
        let Some(sender) = Sender::new(socket) else { return };
        let mut state = lock(&self.state);
        if state.senders.is_empty() {
            let link = self.clone();
            let thread = std::thread::Builder::new().name("copy-rate".into());
            if thread.spawn(move || link.look_while_any_is_left()).is_err() {
                return;
            }
        }
        state.senders.push(sender);
        self.deal_out(&mut state);
    }

    fn look_while_any_is_left(&self) {
        let (mut looked_at, mut messages) = (Instant::now(), ((self.messages_sent)(), Instant::now()));
        loop {
            std::thread::sleep(crate::clock::until_look(LOOK_PERIOD));
            let (sent, now) = ((self.messages_sent)(), Instant::now());
            if sent != messages.0 {
                messages = (sent, now);
            }
            let mut look = Look { span: now - std::mem::replace(&mut looked_at, now), ..Look::default() };
            let mut state = lock(&self.state);
            state.senders.retain_mut(|sender| sender.add_to(&mut look));
            state.are_ranks_idle = now - messages.1 > IDLE_AFTER && !state.senders.is_empty();
            if state.senders.is_empty() {
                return;
            }
            if self.gives_way(&state) && state.senders.iter().any(|it| it.is_busy) {
                let was_held = state.rate.limit().is_some();
                state.rate.handle_look(look);
                if let Some(limit) = state.rate.limit().filter(|_| !was_held) {
                    tracing::info!("copies lose packets, so they slow down to {:.0} MB/s", limit / 1e6);
                }
            }
            self.deal_out(&mut state);
        }
    }

    fn gives_way(&self, state: &State) -> bool {
        cores::may_copies_take_time() && !state.are_ranks_idle && !self.is_copy_urgent.load(Relaxed)
    }

    fn deal_out(&self, state: &mut State) {
        let limit = state.rate.limit().filter(|_| self.gives_way(state));
        deal_out(limit, &mut state.senders);
    }
}

/// A copy of a commit makes up for a loss, and one more than a snapshot needs replaces one that is late.
fn is_any_urgent(are_of_commits: impl Iterator<Item = bool>, replicas: usize) -> bool {
    (1..).zip(are_of_commits).any(|(count, is_of_commit)| is_of_commit || count >= replicas)
}

/// Those that rest get enough to begin with, should all of them do so before the next look.
fn deal_out(limit: Option<f64>, senders: &mut [Sender]) {
    let (all, busy) = (senders.len(), senders.iter().filter(|it| it.is_busy).count());
    for sender in senders {
        let among = if sender.is_busy { busy } else { all };
        sender.hold_to(limit.map_or(NO_LIMIT, |limit| (limit / among as f64) as u32));
    }
}

impl Sender {
    fn new(socket: Weak<TcpStream>) -> Option<Self> {
        let counts = Counts::of(&tcp_info(&*socket.upgrade()?))?;
        Some(Self { socket, counts, is_busy: true, bytes_per_second_max: NO_LIMIT })
    }

    /// Returns false once the connection has closed, or has turned out to be one that is left alone.
    fn add_to(&mut self, look: &mut Look) -> bool {
        let Some(now) = self.socket.upgrade().and_then(|stream| Counts::of(&tcp_info(&stream))) else {
            self.hold_to(NO_LIMIT);
            return false;
        };
        let before = std::mem::replace(&mut self.counts, now);
        let arrived_bytes = now.arrived_bytes.saturating_sub(before.arrived_bytes);
        look.arrived_bytes += arrived_bytes;
        look.packets += u64::from(now.packets.wrapping_sub(before.packets));
        look.lost_packets += u64::from(now.lost_packets.saturating_sub(before.lost_packets));
        self.is_busy = now.has_backlog || arrived_bytes >= BUSY_BYTES_MIN;
        true
    }

    fn hold_to(&mut self, bytes_per_second: u32) {
        if std::mem::replace(&mut self.bytes_per_second_max, bytes_per_second) != bytes_per_second
            && let Some(stream) = self.socket.upgrade()
        {
            let (socket, value) = (stream.as_raw_fd(), (&raw const bytes_per_second).cast());
            // SAFETY: the kernel reads four bytes, and the socket is open.
            unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, value, 4) };
        }
    }
}

impl Counts {
    /// `None` for a connection that is left alone.
    fn of(info: &libc::tcp_info) -> Option<Self> {
        (Duration::from_micros(info.tcpi_min_rtt.into()) >= ROUND_TRIP_MIN).then_some(Self {
            arrived_bytes: info.tcpi_bytes_acked,
            packets: info.tcpi_data_segs_out,
            // A packet that arrived twice was only late.
            lost_packets: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
            has_backlog: info.tcpi_notsent_bytes > 0,
        })
    }
}

/// What this kernel does not tell is zero.
fn tcp_info(stream: &TcpStream) -> libc::tcp_info {
    // SAFETY: it has only numbers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut bytes) = (stream.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most so many bytes, and the socket is open.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes)
    };
    info
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn the_kernel_gets_each_connections_share_and_lets_go_again() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let streams = [(); 3].map(|()| Arc::new(TcpStream::connect(address).unwrap()));
        let counts = Counts { arrived_bytes: 0, packets: 0, lost_packets: 0, has_backlog: false };
        let mut senders = [0, 1, 2].map(|index| Sender {
            socket: Arc::downgrade(&streams[index]),
            counts,
            is_busy: index > 0,
            bytes_per_second_max: NO_LIMIT,
        });
        let limits = || streams.each_ref().map(|it| tcp_info(it).tcpi_max_pacing_rate);
        let at_first = limits();
        deal_out(Some(60e6), &mut senders);
        assert_eq!(limits(), [20_000_000, 30_000_000, 30_000_000]);
        deal_out(None, &mut senders);
        assert_eq!(limits(), at_first);
    }

    #[test]
    fn a_repair_and_a_late_copys_replacement_are_urgent() {
        let cases: [(&[bool], _, _); 6] = [
            (&[], 2, false),
            (&[false], 2, false),
            (&[false, false], 3, false),
            (&[false, false], 2, true),
            (&[true], 2, true),
            (&[false, true], 3, true),
        ];
        for (are_of_commits, replicas, is_urgent) in cases {
            assert_eq!(
                is_any_urgent(are_of_commits.iter().copied(), replicas),
                is_urgent,
                "{are_of_commits:?}"
            );
        }
    }

    #[test]
    fn a_near_peer_is_left_alone_and_a_late_packet_is_not_lost() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut info = tcp_info(&TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        (info.tcpi_total_retrans, info.tcpi_dsack_dups) = (9, 7);
        let lost = [0, 99, 100, 1000].map(|microseconds| {
            info.tcpi_min_rtt = microseconds;
            Counts::of(&info).map(|it| it.lost_packets)
        });
        assert_eq!(lost, [None, None, Some(2), Some(2)]);
    }
}
