//! One local rank's socket: its dials come in, and notices go out when it has room for them.
//!
//! A rank may begin as a script that ends in `exec`, which would lose whatever had been sent to it. So it
//! gets no link before its own first dial, and until then it may be plugged in any number of times.

use crate::lock;
use cutline_channel::wiring::{Dial, Notice};
use cutline_protocol::Rank;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::sync::{Notify, SetOnce};

/// The kernel limits how many descriptors one user may have in flight, and gives no sign when that eases.
const PAUSE_WHEN_TOO_MANY_FDS: Duration = Duration::from_millis(5);

pub(crate) struct RankSocket {
    pub slot: usize,
    /// Wakes the rank.
    pub event: Arc<OwnedFd>,
    state: Mutex<State>,
    has_notices: Notify,
    has_dialled: SetOnce<()>,
}

#[derive(Default)]
struct State {
    stage: Stage,
    /// The number of the newest link to each peer.
    links: BTreeMap<Rank, u64>,
    /// Only the newest for each peer, so a stopped rank does not pile them up.
    notices: BTreeMap<Rank, (Notice, Arc<OwnedFd>)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Awaited,
    Connected,
    Gone,
}

impl RankSocket {
    pub(crate) fn new(slot: usize) -> io::Result<Self> {
        let event = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        Ok(Self {
            slot,
            event,
            state: Mutex::default(),
            has_notices: Notify::new(),
            has_dialled: SetOnce::new(),
        })
    }

    pub(crate) fn is_free(&self) -> bool {
        !self.has_dialled.initialized()
    }

    pub(crate) async fn await_first_dial(&self) {
        self.has_dialled.wait().await;
    }

    pub(crate) fn is_connected(&self) -> bool {
        lock(&self.state).stage == Stage::Connected
    }

    pub(crate) fn still_wants(&self, dial: Dial) -> bool {
        let state = lock(&self.state);
        state.stage == Stage::Connected
            && state.links.get(&dial.peer).is_none_or(|&had| had <= dial.newer_than)
    }

    /// Passes a link on, unless the rank has been given one with that number or a higher.
    pub(crate) fn offer(&self, peer: Rank, number: u64, notice: Notice, fd: Arc<OwnedFd>) {
        let mut state = lock(&self.state);
        if state.stage != Stage::Gone && state.links.get(&peer).is_none_or(|&had| had < number) {
            state.links.insert(peer, number);
            state.notices.insert(peer, (notice, fd));
            self.has_notices.notify_one();
        }
    }

    /// Returns when the rank has gone.
    pub(crate) async fn serve(&self, socket: UnixStream, mut handle_dial: impl FnMut(Dial)) {
        let next_dial = || socket.async_io(Interest::READABLE, || Ok(Dial::receive(&socket)?));
        let Ok(first) = next_dial().await else { return };
        lock(&self.state).stage = Stage::Connected;
        let _ = self.has_dialled.set(());
        handle_dial(first);
        let listening = async {
            while let Ok(dial) = next_dial().await {
                handle_dial(dial);
            }
        };
        tokio::select! {
            () = listening => {}
            _ = self.send_notices(&socket) => {}
        }
        *lock(&self.state) = State { stage: Stage::Gone, ..State::default() };
    }

    async fn send_notices(&self, socket: &UnixStream) -> io::Result<()> {
        loop {
            let Some((_, (notice, fd))) = lock(&self.state).notices.pop_first() else {
                self.has_notices.notified().await;
                continue;
            };
            let send = || Ok(notice.send(socket, &[fd.as_fd()])?);
            while let Err(error) = socket.async_io(Interest::WRITABLE, send).await {
                match Errno::from_io_error(&error) {
                    Some(Errno::TOOMANYREFS | Errno::NOMEM | Errno::NOBUFS) => {
                        tokio::time::sleep(PAUSE_WHEN_TOO_MANY_FDS).await;
                    }
                    _ => return Err(error),
                }
            }
        }
    }
}
