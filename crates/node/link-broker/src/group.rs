//! One incarnation of one job, as this node sees it: which ranks are here, and how to link them up.

use crate::dialler::Dialler;
use crate::handshake::Call;
use crate::lock;
use crate::rank_socket::RankSocket;
use cutline_channel::wiring::{COUNT_STRIDE_BYTES, Dial, Notice, segment_bytes};
use cutline_protocol::{Incarnation, JobId, Rank};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::ioctl_fionbio;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair, sockopt};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tokio::net::{TcpStream, UnixStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// A connection whose bytes go unacknowledged for this long is broken, and is replaced. A peer that has only
/// stopped reading loses its connection too, but its link broker answers the new call at once.
const STUCK_MILLIS: u32 = 4000;

const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(400);

pub(crate) struct Group {
    job: JobId,
    incarnation: Incarnation,
    pub addresses: Vec<SocketAddr>,
    pub dialler: Dialler,
    /// Made when the first rank connects, which tells us which of the addresses is ours.
    node: OnceLock<Node>,
    connections: AtomicU64,
    runtime: Handle,
    /// `None` once the group is disbanded.
    tasks: Mutex<Option<JoinSet<()>>>,
}

struct Node {
    segment: OwnedFd,
    rank_sockets: BTreeMap<Rank, RankSocket>,
}

impl Node {
    fn new(ranks: impl Iterator<Item = Rank>) -> io::Result<Self> {
        let rank_sockets = ranks.enumerate().map(|(slot, rank)| Ok((rank, RankSocket::new(slot)?)));
        let rank_sockets: BTreeMap<_, _> = rank_sockets.collect::<io::Result<_>>()?;
        let segment = memfd_create("cutline-channels", MemfdFlags::CLOEXEC)?;
        ftruncate(&segment, segment_bytes(rank_sockets.len()) as u64)?;
        Ok(Self { segment, rank_sockets })
    }
}

impl Group {
    pub(crate) fn new(
        job: JobId,
        incarnation: Incarnation,
        addresses: Vec<SocketAddr>,
        secret: [u8; 32],
        runtime: Handle,
    ) -> Self {
        let (dialler, tasks) = (Dialler::new(secret), Mutex::new(Some(JoinSet::new())));
        Self {
            job,
            incarnation,
            addresses,
            dialler,
            node: OnceLock::new(),
            connections: 0.into(),
            runtime,
            tasks,
        }
    }

    pub(crate) fn is(&self, job: JobId, incarnation: Incarnation) -> bool {
        (self.job, self.incarnation) == (job, incarnation)
    }

    pub(crate) fn disband(&self) {
        drop(lock(&self.tasks).take());
    }

    pub(crate) fn connect(self: Arc<Self>, rank: Rank) -> io::Result<OwnedFd> {
        let refusal =
            |why: &str| io::Error::other(format!("rank {rank} {why} incarnation {}", self.incarnation));
        let own_address = self.address(rank).ok_or_else(|| refusal("is no part of"))?;
        let node = match self.node.get() {
            Some(node) => node,
            None => {
                let ranks =
                    (0..).map(Rank).zip(&self.addresses).filter(|&(_, &address)| address == own_address);
                let node = Node::new(ranks.map(|(rank, _)| rank))?;
                self.node.get_or_init(|| node)
            }
        };
        let rank_socket =
            node.rank_sockets.get(&rank).ok_or_else(|| refusal("belongs to another node in"))?;
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let welcome = Notice::Welcome { slot: rank_socket.slot, slots: node.rank_sockets.len() };
        welcome.send(&ours, &[node.segment.as_fd(), rank_socket.event.as_fd()])?;
        if !rank_socket.is_free() {
            return Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                refusal("has already used its channels in"),
            ));
        }
        ioctl_fionbio(&ours, true)?;
        let _inside = self.runtime.enter();
        let (group, ours) = (self.clone(), UnixStream::from_std(ours.into())?);
        self.spawn(async move {
            if let Some(rank_socket) = group.rank_socket(rank) {
                rank_socket.serve(ours, |dial| group.handle_dial(rank, dial)).await;
            }
        });
        Ok(theirs)
    }

    pub(crate) fn messages_sent(&self) -> Option<u64> {
        let node = self.node.get()?;
        let mut counts = vec![0; node.rank_sockets.len() * COUNT_STRIDE_BYTES];
        rustix::io::pread(&node.segment, &mut counts[..], 0).ok()?;
        let counts = counts.chunks(COUNT_STRIDE_BYTES).filter_map(|count| count.first_chunk().copied());
        Some(counts.map(u64::from_ne_bytes).fold(0, u64::wrapping_add))
    }

    /// The number for an incoming connection, if it is for one of our ranks.
    pub(crate) fn admit(&self, call: Call) -> Option<u64> {
        let is_ours = self.is(call.job, call.incarnation)
            && self.rank_socket(call.to).is_some_and(RankSocket::is_connected)
            && self.rank_socket(call.from).is_none();
        self.dialler.heard_from(self.address(call.from).filter(|_| is_ours)?);
        // Both ranks may call at once. The lower one's link broker numbers all their connections.
        Some(if call.from < call.to { call.number } else { self.next_number() })
    }

    pub(crate) fn hand_over(&self, rank: Rank, peer: Rank, number: u64, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        sockopt::set_tcp_user_timeout(&stream, STUCK_MILLIS)?;
        let socket = Arc::new(stream.into_std()?.into());
        if let Some(rank_socket) = self.rank_socket(rank) {
            rank_socket.offer(peer, number, Notice::Connection { peer, number }, socket);
        }
        Ok(())
    }

    fn handle_dial(self: &Arc<Self>, rank: Rank, dial: Dial) {
        if self.rank_socket(dial.peer).is_some() {
            self.spawn(self.clone().introduce(rank, dial.peer));
        } else if let Some(address) = self.address(dial.peer) {
            self.spawn(self.clone().keep_calling(rank, dial, address));
        }
    }

    async fn introduce(self: Arc<Self>, rank: Rank, peer: Rank) {
        let (Some(rank_socket), Some(neighbour)) = (self.rank_socket(rank), self.rank_socket(peer)) else {
            return;
        };
        neighbour.await_first_dial().await;
        for (rank_socket, peer, other) in [(rank_socket, peer, neighbour), (neighbour, rank, rank_socket)] {
            rank_socket.offer(peer, 1, Notice::Neighbour { peer, slot: other.slot }, other.event.clone());
        }
    }

    /// The peer may not have been started yet, or be cut off, or be dead. That is for others to decide.
    async fn keep_calling(self: Arc<Self>, from: Rank, dial: Dial, address: SocketAddr) {
        let (job, incarnation, to) = (self.job, self.incarnation, dial.peer);
        let mut pause = PAUSE_MIN;
        // A connection often breaks because the peer has moved to a newer one, which is about to reach us.
        if dial.newer_than > 0 {
            sleep(if from < to { pause } else { 4 * pause }).await;
        }
        // The last link may have died of a path that drops large packets. That shows as silence, and not as a quick failure.
        let mut is_padded = dial.newer_than > 0;
        while self.rank_socket(from).is_some_and(|rank_socket| rank_socket.still_wants(dial)) {
            let began = std::time::Instant::now();
            let call = Call { job, incarnation, from, to, number: self.next_number() };
            if let Some((stream, number)) = self.dialler.call(address, call, is_padded).await {
                let _ = self.hand_over(from, to, number, stream);
            }
            is_padded &= began.elapsed() > std::time::Duration::from_secs(1);
            sleep(pause).await;
            pause = (2 * pause).min(PAUSE_MAX);
        }
        // However the link came about, nobody is waiting for that node on its account any more.
        self.dialler.heard_from(address);
    }

    fn next_number(&self) -> u64 {
        self.connections.fetch_add(1, Relaxed) + 1
    }

    fn address(&self, rank: Rank) -> Option<SocketAddr> {
        self.addresses.get(rank.0 as usize).copied()
    }

    fn rank_socket(&self, rank: Rank) -> Option<&RankSocket> {
        self.node.get()?.rank_sockets.get(&rank)
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = lock(&self.tasks).as_mut() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, &self.runtime);
        }
    }
}
