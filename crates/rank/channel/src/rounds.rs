//! When the checkpointer looks in on the channels.
//!
//! Messages never wake the checkpointer. It makes *rounds* instead: rarely when all is done, often when work is
//! unfinished or a snapshot is open, and back to back while it is the one that is moving the bytes.

use crate::exchange::Exchange;
use crate::peers::Peers;
use cutline_guest::private::Fd;
use cutline_protocol::Epoch;
use std::sync::Arc;
use std::time::{Duration, Instant};

const GAP_WORKING: Duration = Duration::from_micros(20);
const GAP_ALERT: Duration = Duration::from_millis(10);
/// While the program keeps finishing its work itself. Each round takes a core from some rank for a moment.
pub(crate) const GAP_TRUSTING: Duration = Duration::from_millis(50);
/// Also how long a broken connection can go unnoticed by a rank that computes.
const GAP_RESTING: Duration = Duration::from_millis(500);
/// A program that has left work lying will do so again, and should not have to wake the checkpointer each time.
const ALERT_FOR: Duration = Duration::from_millis(250);
/// A program that has not polled for this long may be waiting for a starved sender by other means, such as a file.
const AWAY_AFTER: Duration = Duration::from_secs(5);

/// When the checkpointer comes next.
pub(crate) struct Rounds {
    gap: Duration,
    alert_until: Option<Instant>,
    tidied: Instant,
    program_seen: Instant,
    is_summoned: bool,
    /// What the checkpointer already knows.
    told: (Option<Epoch>, bool),
    pub program_has_polled: bool,
}

impl Rounds {
    pub(crate) fn new() -> Self {
        let (gap, tidied, told) = (GAP_WORKING, Instant::now(), (None, false));
        Self {
            gap,
            alert_until: None,
            tidied,
            program_seen: tidied,
            is_summoned: false,
            told,
            program_has_polled: false,
        }
    }

    /// True, once, if something cannot wait for the next round.
    #[inline]
    pub(crate) fn should_summon(&mut self, peers: &Peers) -> bool {
        let is_urgent = (peers.left_unfinished && self.alert_until.is_none())
            || peers.common.tally_is_stale
            || peers.common.recorder.has_batch()
            || self.told != (peers.cut_wanted, peers.fault.is_some());
        is_urgent && !std::mem::replace(&mut self.is_summoned, true)
    }

    /// For work that the checkpointer has just made for itself.
    pub(crate) fn hasten(&mut self) {
        self.gap = Duration::ZERO;
    }

    pub(crate) fn make(&mut self, exchange: &mut Exchange) {
        let now = Instant::now();
        exchange.transport.send_dials();
        exchange.transport.expect_news();
        exchange.progress();
        let peers = &mut exchange.peers;
        if now.duration_since(self.tidied) >= GAP_RESTING * 9 / 10 {
            self.tidied = now;
            peers.tidy();
        }
        if self.program_has_polled {
            self.program_seen = now;
        } else if now.duration_since(self.program_seen) >= AWAY_AFTER {
            peers.stretch_credit_unasked(now);
        }
        let cut = &peers.common.cut;
        let is_unfinished = cut.is_recording()
            || exchange.transport.has_unsent_dials()
            || peers.list.iter().any(|peer| peer.is_unfinished(cut) || peer.inbox.awaits_bulk());
        if std::mem::take(&mut peers.left_unfinished) || is_unfinished {
            self.alert_until = Some(now + ALERT_FOR);
        }
        self.alert_until.take_if(|until| *until <= now);
        // After a long gap, a poll says little about where the program is now.
        let has_polled = std::mem::take(&mut self.program_has_polled);
        let program_drives = has_polled && self.gap < GAP_ALERT;
        self.gap = match self.alert_until {
            None => GAP_RESTING,
            Some(_) if program_drives => GAP_ALERT,
            Some(_) if has_polled && !is_unfinished => (self.gap * 2).min(GAP_TRUSTING),
            Some(_) if peers.has_agenda() => GAP_WORKING,
            Some(_) if is_unfinished && (peers.common.news || self.gap == GAP_RESTING) => GAP_WORKING,
            Some(_) => (self.gap * 2).clamp(GAP_WORKING, GAP_ALERT),
        };
        (self.is_summoned, self.told) = (false, (peers.cut_wanted, peers.fault.is_some()));
    }
}

/// What the checkpointer sleeps on, as of its last stay inside the lock.
#[derive(Clone)]
pub(crate) struct Vigil {
    pub gap: Duration,
    pub alarm: Arc<Fd>,
    pub link_broker: Option<Arc<Fd>>,
}

impl Vigil {
    pub(crate) fn over(exchange: &Exchange, rounds: &Rounds) -> Self {
        let link_broker = exchange.transport.link_broker.clone().filter(|_| exchange.peers.fault.is_none());
        Self { gap: rounds.gap, alarm: exchange.transport.alarm.clone(), link_broker }
    }
}
