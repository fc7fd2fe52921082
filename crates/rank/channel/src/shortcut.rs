//! The way of most short messages within a node: into a neighbour's ring, and out of it into a receive that waits.
//!
//! Each function here does what the general way would do, through the same counts, credit and queues. It returns `None`
//! as soon as anything is out of the ordinary, such as a marker, a record or a backlog, and the general way then takes
//! over. So a shortcut never has anything to follow up. See journal/channel-shortcut.md for what that saves.

use crate::activity;
use crate::common::Common;
use crate::exchange::Exchange;
use crate::frame::{Frame, HEADER_BYTES, Label};
use crate::inbox::Receive;
use crate::link::{AnyLink, Link};
use crate::matching::Pattern;
use crate::message::{LANES, Lane, Outcome, Patience};
use crate::peer::Peer;
use crate::peers::Peers;
use crate::proxy_port::{PROXY, ProxyPort};
use crate::wire::Wire;
use cutline_protocol::Rank;
use cutline_protocol::cut::OnData;

/// After so many, the sockets and the agenda get their turn, however busy the neighbours are.
const SHORTCUTS_IN_A_ROW_MAX: u32 = 32;

/// So many messages are taken from one ring at a time.
const BATCH_MAX: usize = 64;

/// A brief wait is so many looks at a ring.
const LOOKS_MAX: usize = 64;

impl Exchange {
    #[inline(always)]
    pub(crate) fn send_to_neighbour(
        &mut self,
        to: Rank,
        (lane, tag, data): (Lane, u64, u64),
        bytes: &[u8],
        context: Option<usize>,
    ) -> Option<()> {
        (self.is_ordinary() && usize::from(lane.0) < LANES).then_some(())?;
        let number = self.peers.known_number(to)?;
        let Peers { list, common, burst, .. } = &mut self.peers;
        let Peer { link: Some(AnyLink::Ring(ring)), has_work: false, outbox, pair, .. } = &mut list[number]
        else {
            return None;
        };
        (!common.cut.owes_marker(*pair)).then_some(())?;
        let label = Label { lane, tag, data, len: bytes.len(), sent_at: common.receive_queues.clock };
        outbox.bypass(label, bytes, &mut Wire::new(&mut **ring, &mut common.cut, *pair))?;
        ring.flush();
        burst.count();
        self.transport.count_message();
        note_news(common);
        if let Some(context) = context {
            common.receive_queues.complete(lane, context, Outcome::Sent);
        }
        Some(())
    }

    #[inline(always)]
    pub(crate) fn post_receive_if_none_is_early(
        &mut self,
        lane: Lane,
        pattern: Pattern,
        receive: Receive,
    ) -> Option<()> {
        (self.is_open && !self.peers.burst.is_holding()).then_some(())?;
        let queues = self.peers.common.receive_queues.lane(lane);
        queues.unexpected.is_empty().then_some(())?;
        queues.posted.push(pattern, receive);
        note_news(&mut self.peers.common);
        Some(())
    }

    #[inline]
    pub(crate) fn is_ordinary(&self) -> bool {
        self.is_open && self.peers.fault.is_none() && !self.peers.burst.is_holding()
    }

    /// `Some` if a message has found its receive, on whichever lane.
    pub(crate) fn await_neighbours(
        &mut self,
        lane: Lane,
        patience: Patience,
        has_core_to_itself: bool,
    ) -> Option<()> {
        let is_expecting = !self.peers.common.receive_queues.lane(lane).posted.is_empty();
        let rings = self.transport.listener.watched_count();
        (is_expecting && rings > 0 && self.shortcuts < SHORTCUTS_IN_A_ROW_MAX).then_some(())?;
        self.shortcuts += 1;
        let awaited = self.awaited_neighbour(lane);
        let is_for_a_ring = awaited.is_some() || !self.transport.has_sockets;
        let may_wait =
            patience == Patience::Brief && has_core_to_itself && is_for_a_ring && !self.peers.has_agenda();
        let mut looks = if may_wait { LOOKS_MAX } else { 0 };
        let (listener, proxy) = (&mut self.transport.listener, &self.transport.proxy);
        // With one receive, as in a step of a reduction, the other rings can bring only messages that are early.
        let only = awaited.filter(|_| self.peers.common.receive_queues.lane(lane).posted.has_only_one());
        let mut look_at = |peer| match peer {
            PROXY => proxy.as_ref().is_some_and(ProxyPort::is_quiet).then_some(false),
            _ if self.peers.list[peer].has_quiet_ring() => Some(false),
            _ => self.peers.take_expected(peer, lane).then_some(true),
        };
        while !listener.glance(only, &mut look_at)? {
            looks = looks.checked_sub(if only.is_some() { 1 } else { rings })?;
            std::hint::spin_loop();
        }
        if has_core_to_itself {
            listener.spin();
        }
        Some(())
    }

    /// The number and the slot of the neighbour that the newest receive names, if it names one.
    #[inline]
    fn awaited_neighbour(&mut self, lane: Lane) -> Option<(usize, usize)> {
        let sender = self.peers.common.receive_queues.lane(lane).posted.last_sender()?;
        let number = self.peers.known_number(sender)?;
        let Some(AnyLink::Ring(ring)) = &self.peers.list[number].link else { return None };
        Some((number, ring.peer_slot()))
    }
}

impl Peers {
    /// Takes the messages at the front of a neighbour's ring for which receives are posted. The others stay there for
    /// now, since theirs may be about to come. False if this peer needs, or has had, a full turn.
    #[inline(always)]
    fn take_expected(&mut self, number: usize, lane: Lane) -> bool {
        let (peer, common) = (&mut self.list[number], &mut self.common);
        let Peer { link: Some(AnyLink::Ring(ring)), has_work: false, inbox, held, pair, .. } = peer else {
            return false;
        };
        if !held.is_empty() || !common.cut.expects_data(*pair) || common.cut.awaits_marker(*pair) {
            return false;
        }
        let mut count = 0;
        while count < BATCH_MAX && (count == 0 || !common.receive_queues.lane(lane).posted.is_empty()) {
            let taken = ring.take_one(|header, payload| {
                let Ok(Frame::Begin(label)) = Frame::decode(header) else { return false };
                let is_taken = !inbox.account.is_starved()
                    && inbox.take_expected(label, payload, &mut common.receive_queues);
                if is_taken {
                    let on_data = common.cut.handle_data(*pair, (HEADER_BYTES + payload.len()) as u64);
                    assert!(on_data == OnData::Deliver, "this channel is not being recorded");
                }
                is_taken
            });
            if taken != Ok(true) {
                break;
            }
            count += 1;
        }
        common.news |= count > 0;
        if !inbox.replies.is_empty() || inbox.account.is_starved() {
            self.serve(number);
            return false;
        }
        count > 0
    }
}

#[inline(always)]
fn note_news(common: &mut Common) {
    common.news = true;
    activity::note();
}
