//! The lock around a rank's channels, and what the program's threads may ask of them.

use crate::activity;
use crate::exchange::Exchange;
use crate::frame::Label;
use crate::idle::Idlers;
use crate::inbox::Receive;
use crate::last_poll::LastPoll;
use crate::lock::{Guard, Lock};
use crate::matching::Pattern;
use crate::message::{Arrival, Claim, Completion, Full, INJECT_BYTES_MAX, LANES, Lane, Outcome, Patience};
use crate::outbox::Parcel;
use crate::rounds::{Rounds, Vigil};
use crate::transport::Transport;
use cutline_guest::CriticalSection;
use cutline_guest::private::Fd;
use cutline_guest::signal_stack::may_lack_room;
use cutline_guest::stack::with_room;
use cutline_protocol::{Epoch, Rank};
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::sync::atomic::AtomicI32;

/// One rank's end of all its channels. Messages to one peer on one lane are matched in the order of sending.
///
/// Any thread may call at any time. Every method raises a [`CriticalSection`], so no cut finds a thread inside.
pub struct Endpoint {
    state: Lock<State>,
    pub(crate) idlers: Idlers,
    last_polls: [LastPoll; LANES],
    /// The number of the plug's, for threads that must not take the lock.
    pub(crate) checkpointer_event: AtomicI32,
    pub(crate) vigil: Mutex<Vigil>,
}

pub(crate) struct State {
    pub exchange: Exchange,
    pub rounds: Rounds,
}

impl Endpoint {
    /// `link_broker` is what `LinkBroker::connect` returned for this rank.
    pub fn new(rank: Rank, size: u32, epoch: Epoch, link_broker: Fd) -> io::Result<Self> {
        let _shield = CriticalSection::raise();
        let transport = Transport::new(link_broker)?;
        let checkpointer_event = transport.checkpointer_event.as_raw_fd().into();
        let state = State { exchange: Exchange::new(rank, size, epoch, transport), rounds: Rounds::new() };
        let vigil = Mutex::new(Vigil::over(&state.exchange, &state.rounds));
        Ok(Self {
            state: Lock::new(state),
            idlers: Idlers::default(),
            last_polls: Default::default(),
            checkpointer_event,
            vigil,
        })
    }

    /// Completes with `context` when the buffer is free again. Without a context it is free on return.
    ///
    /// # Safety
    /// `len` bytes at `buffer` stay readable and unchanged until then.
    #[expect(clippy::too_many_arguments, reason = "libfabric's own list")]
    #[inline]
    pub unsafe fn send(
        &self,
        lane: Lane,
        to: Rank,
        tag: u64,
        data: u64,
        buffer: *const u8,
        len: usize,
        context: Option<usize>,
    ) {
        self.with_shortcut(
            #[inline(always)]
            |State { exchange, .. }| {
                // SAFETY: the caller's promise. An empty buffer may be null.
                let bytes = if len == 0 { &[] } else { unsafe { std::slice::from_raw_parts(buffer, len) } };
                exchange.send_to_neighbour(to, (lane, tag, data), bytes, context)
            },
            // SAFETY: the caller's promise, or else the bytes are copied before we return.
            move |state| unsafe { post(&mut state.exchange, to, (lane, tag, data), buffer, len, context) },
        );
    }

    /// Sends a message, with no completion, if it can go straight into the ring of a rank on this node.
    pub fn send_if_near(&self, lane: Lane, to: Rank, tag: u64, data: u64, bytes: &[u8]) -> bool {
        let _shield = CriticalSection::raise();
        !may_lack_room() && {
            let mut guard = self.state.take();
            let exchange = &mut guard.value().exchange;
            let is_sent = exchange.send_to_neighbour(to, (lane, tag, data), bytes, None).is_some();
            self.idlers.take_note_of_news(exchange);
            is_sent
        }
    }

    /// Sends a short message, with no completion.
    #[inline]
    pub fn inject(&self, lane: Lane, to: Rank, tag: u64, data: u64, bytes: &[u8]) -> Result<(), Full> {
        assert!(bytes.len() <= INJECT_BYTES_MAX, "too long to inject");
        if self.send_if_near(lane, to, tag, data, bytes) {
            return Ok(());
        }
        self.enter(|exchange| {
            let peer = exchange.peers.number(to);
            if exchange.peers.list[peer].outbox.is_crowded() {
                return Err(Full);
            }
            // SAFETY: without a context the bytes are not needed after the call.
            unsafe { post(exchange, to, (lane, tag, data), bytes.as_ptr(), bytes.len(), None) };
            Ok(())
        })
    }

    /// Takes the first message whose tag equals `tag` outside the bits of `ignore`.
    ///
    /// # Safety
    /// `capacity` bytes at `buffer` are the endpoint's to write until the completion has been polled.
    #[expect(clippy::too_many_arguments, reason = "libfabric's own list")]
    #[inline]
    pub unsafe fn receive(
        &self,
        lane: Lane,
        from: Option<Rank>,
        tag: u64,
        ignore: u64,
        buffer: *mut u8,
        capacity: usize,
        context: usize,
    ) {
        // SAFETY: the caller's promise; the value is dropped when the completion is queued.
        let receive = move || unsafe { Receive::new(buffer, capacity, context) };
        let pattern = move || Pattern::new(from, tag, ignore);
        let shortcut =
            |state: &mut State| state.exchange.post_receive_if_none_is_early(lane, pattern(), receive());
        self.with_shortcut(shortcut, move |State { exchange: Exchange { peers, .. }, .. }| {
            let (pattern, receive) = (pattern(), receive());
            peers.common.news = true;
            activity::note();
            let queues = peers.common.receive_queues.lane(lane);
            match queues.unexpected.take(pattern) {
                Some(early) => peers.deliver(early, receive),
                None => queues.posted.push(pattern, receive),
            }
        });
    }

    /// The message that such a receive would take now. Makes progress.
    pub fn peek(&self, lane: Lane, from: Option<Rank>, tag: u64, ignore: u64) -> Option<Arrival> {
        self.enter(|exchange| {
            exchange.progress();
            let unexpected = &mut exchange.peers.common.receive_queues.lane(lane).unexpected;
            let arrival = unexpected.peek(Pattern::new(from, tag, ignore)).map(|early| early.arrival());
            exchange.note_probe(from, arrival.is_some());
            exchange.peers.note_miss(arrival)
        })
    }

    /// Like [`peek`](Self::peek), but sets the message aside for [`receive_claimed`](Self::receive_claimed).
    pub fn claim(&self, lane: Lane, from: Option<Rank>, tag: u64, ignore: u64) -> Option<(Arrival, Claim)> {
        self.enter(|exchange| {
            exchange.progress();
            let unexpected = &mut exchange.peers.common.receive_queues.lane(lane).unexpected;
            let early = unexpected.take(Pattern::new(from, tag, ignore));
            exchange.note_probe(from, early.is_some());
            let early = exchange.peers.note_miss(early)?;
            let arrival = early.arrival();
            exchange.claims += 1;
            exchange.claimed.insert(exchange.claims, early);
            Some((arrival, Claim(exchange.claims)))
        })
    }

    /// Completes on the lane where the message was claimed.
    ///
    /// # Safety
    /// As for [`receive`](Self::receive).
    pub unsafe fn receive_claimed(&self, claim: Claim, buffer: *mut u8, capacity: usize, context: usize) {
        // SAFETY: as in `receive`.
        let receive = unsafe { Receive::new(buffer, capacity, context) };
        self.enter(|exchange| {
            let early = exchange.claimed.remove(&claim.0).expect("a claim is used once");
            exchange.peers.common.news = true;
            activity::note();
            exchange.peers.deliver(early, receive);
        });
    }

    /// Drops every message that such a receive from anybody could take: those that are here, and those that were sent
    /// before something that has arrived, however late they come. Whatever is sent after word of this call has reached its
    /// sender, by any chain of messages, is kept. Every call for one lane must give the same `ignore`.
    pub fn discard(&self, lane: Lane, tag: u64, ignore: u64) {
        let pattern = Pattern::new(None, tag, ignore);
        self.enter(|exchange| {
            exchange.peers.common.receive_queues.expire(lane, tag, ignore);
            while let Some(early) = exchange.peers.common.receive_queues.lane(lane).unexpected.take(pattern) {
                exchange.peers.discard(early);
            }
        });
    }

    /// Withdraws a receive, which then completes as cancelled. False if it has already been matched.
    pub fn cancel(&self, lane: Lane, context: usize) -> bool {
        self.enter(|exchange| {
            let common = &mut exchange.peers.common;
            let withdrawn =
                common.receive_queues.lane(lane).posted.withdraw(|receive| receive.context == context);
            if withdrawn.is_some() {
                common.receive_queues.complete(lane, context, Outcome::Cancelled);
                common.news = true;
            }
            withdrawn.is_some()
        })
    }

    /// The lane's next completion. Makes progress, on all lanes, if there is none yet; but not right after one,
    /// since callers poll until they find none, and only then get on with what they have found.
    pub fn poll(&self, lane: Lane) -> Option<Completion> {
        self.poll_with(lane, || Patience::None)
    }

    /// Like [`poll`](Self::poll), for a caller that may have time to wait a little.
    #[inline(always)]
    pub fn poll_with(&self, lane: Lane, patience: impl FnOnce() -> Patience) -> Option<Completion> {
        let last_poll = &self.last_polls[usize::from(lane.0)];
        if last_poll.has_left_nothing() {
            last_poll.note_miss();
            return None;
        }
        self.with_shortcut(
            #[inline(always)]
            |State { exchange, rounds }| {
                rounds.program_has_polled = true;
                exchange.is_ordinary().then_some(())?;
                exchange.peers.burst.end();
                if exchange.peers.has_no_completion(lane) {
                    (!last_poll.has_found()).then_some(())?;
                    exchange.await_neighbours(lane, patience(), self.idlers.has_core_to_itself())?;
                }
                exchange.peers.take_completion(lane, last_poll).map(Some)
            },
            move |State { exchange, rounds }| {
                rounds.program_has_polled = true;
                exchange.peers.burst.end();
                if exchange.peers.has_no_completion(lane) && !last_poll.has_found() {
                    exchange.progress();
                }
                let completion = exchange.peers.take_completion(lane, last_poll);
                if completion.is_none() {
                    last_poll.note_miss();
                }
                exchange.peers.note_miss(completion)
            },
        )
    }

    pub(crate) fn enter<T>(&self, work: impl FnOnce(&mut Exchange) -> T) -> T {
        self.with_shortcut(|_| None, |state| work(&mut state.exchange))
    }

    /// The way in for the program's threads. The `shortcut` is tried first. It may answer only if it has left nothing
    /// to follow up, and nothing for the checkpointer.
    #[inline(always)]
    fn with_shortcut<T>(
        &self,
        shortcut: impl FnOnce(&mut State) -> Option<T>,
        work: impl FnOnce(&mut State) -> T,
    ) -> T {
        let _shield = CriticalSection::raise();
        if may_lack_room() {
            std::hint::cold_path();
            return with_room(move || self.work_and_settle(self.state.take(), work));
        }
        let mut guard = self.state.take();
        match shortcut(guard.value()) {
            Some(result) => {
                self.idlers.take_note_of_news(&mut guard.value().exchange);
                result
            }
            None => self.work_and_settle(guard, work),
        }
    }

    #[inline(never)]
    fn work_and_settle<T>(&self, mut guard: Guard<State>, work: impl FnOnce(&mut State) -> T) -> T {
        let state = guard.value();
        if !state.exchange.is_open {
            state.exchange.open();
        }
        let result = work(state);
        self.settle(&mut state.exchange);
        let needs_checkpointer = state.rounds.should_summon(&state.exchange.peers);
        drop(guard);
        if needs_checkpointer {
            self.wake_checkpointer();
        }
        result
    }

    pub(crate) fn as_checkpointer<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let _shield = CriticalSection::raise();
        let mut guard = self.state.take_ahead_of_others();
        let state = guard.value();
        let result = work(state);
        self.settle(&mut state.exchange);
        *self.vigil.lock().unwrap() = Vigil::over(&state.exchange, &state.rounds);
        result
    }

    /// Ends every stay inside the lock that was no shortcut.
    #[inline]
    fn settle(&self, exchange: &mut Exchange) {
        exchange.follow_up();
        self.idlers.take_note(exchange);
    }
}

/// # Safety
/// As for [`Endpoint::send`].
unsafe fn post(
    exchange: &mut Exchange,
    to: Rank,
    (lane, tag, data): (Lane, u64, u64),
    buffer: *const u8,
    len: usize,
    context: Option<usize>,
) {
    assert!(usize::from(lane.0) < LANES, "no such lane");
    activity::note();
    exchange.transport.count_message();
    let peers = &mut exchange.peers;
    let label = Label { lane, tag, data, len, sent_at: peers.common.receive_queues.clock };
    let peer = peers.number(to);
    // SAFETY: the caller's promise. Without a context, one of the two copies below is made in time.
    let mut parcel = unsafe { Parcel::new(label, buffer, context) };
    if peers.fault.is_none() && peers.list[peer].push_at_once(label, parcel.bytes(), &mut peers.common) {
        parcel.complete(&mut peers.common.receive_queues);
        return peers.post(peer, label.len);
    }
    if context.is_none() && !label.is_eager() {
        parcel.copy();
    }
    peers.list[peer].outbox.push(parcel);
    peers.post(peer, label.len);
    // Also with a context. Open MPI copies a short message before `MPI_Isend` returns, and programs have come to
    // depend on that: Fortran frees the temporary that it passes for a row of an array.
    if label.is_eager() {
        peers.list[peer].outbox.copy_last();
    }
}
