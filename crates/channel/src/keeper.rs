//! What the keeper thread does for the channels: the cut, and whatever the program leaves lying.
//!
//! Messages never wake the keeper. It makes *rounds* instead: rarely when all is done, often when work is
//! unfinished or a snapshot is open, and back to back while it is the one that is moving the bytes.

use crate::endpoint::{Endpoint, State};
use crate::exchange::{Exchange, Peers};
use crate::fault::Fault;
use crate::plug::Plug;
use crate::record::{self, Recorder, ResumeError};
use cutline_guest::Shield;
use cutline_guest::private::Fd;
use cutline_protocol::Epoch;
use cutline_protocol::audit::Tally;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const GAP_WORKING: Duration = Duration::from_micros(20);
const GAP_ALERT: Duration = Duration::from_millis(10);
/// While the program keeps finishing its work itself. Each round takes a core from some rank for a moment.
const GAP_TRUSTING: Duration = Duration::from_millis(50);
/// Also how long a broken connection can go unnoticed by a rank that computes.
const GAP_RESTING: Duration = Duration::from_millis(500);
/// A program that has left work lying will do so again, and should not have to wake the keeper each time.
const ALERT_FOR: Duration = Duration::from_millis(250);
/// A program that has not polled for this long may be waiting for a starved sender by other means, such as a file.
const AWAY_AFTER: Duration = Duration::from_secs(5);

/// What the keeper has to act on.
#[derive(Debug, Default)]
pub struct Tended {
    /// A channel is held until this rank has cut for that epoch, or closed it. Repeated until then.
    pub cut_wanted: Option<Epoch>,
    /// This rank's share of the audit, when it is new. It counts nothing that has not been handed over.
    pub tally: Option<Tally>,
    /// The next bytes of the record.
    pub recorded: Vec<u8>,
    /// The record is incomplete, and the snapshot must be abandoned. Repeated until it is closed.
    pub record_overflow: bool,
    /// Bytes were lost, doubled or damaged, or a link cannot be had. Repeated for ever.
    pub fault: Option<Fault>,
}

/// When the keeper comes next.
pub(crate) struct Rounds {
    gap: Duration,
    alert_until: Option<Instant>,
    tidied: Instant,
    program_seen: Instant,
    is_summoned: bool,
    /// What the keeper already knows.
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

    fn make(&mut self, exchange: &mut Exchange) {
        let now = Instant::now();
        exchange.plug.send_dials();
        exchange.plug.expect_news();
        exchange.progress();
        let peers = &mut exchange.peers;
        if now.duration_since(self.tidied) >= GAP_RESTING {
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
            || exchange.plug.has_unsent_dials()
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

/// What the keeper sleeps on, as of its last stay inside the lock.
#[derive(Clone)]
pub(crate) struct Vigil {
    gap: Duration,
    alarm: Arc<Fd>,
    switchboard: Option<Arc<Fd>>,
}

impl Vigil {
    pub(crate) fn over(State { exchange, rounds }: &State) -> Self {
        let switchboard = exchange.plug.switchboard.clone().filter(|_| exchange.peers.fault.is_none());
        Self { gap: rounds.gap, alarm: exchange.plug.alarm.clone(), switchboard }
    }
}

impl Endpoint {
    /// Ends the keeper's present or next [`keeper_wait`](Self::keeper_wait). Safe in a signal handler.
    pub fn wake_keeper(&self) {
        let _shield = Shield::raise();
        let _ = rustix::io::write(self.keeper_event(), &1u64.to_ne_bytes());
    }

    /// Sleeps until `also` is readable, or [`tend`](Self::tend) is due, or for `timeout` at most.
    pub fn keeper_wait(&self, also: BorrowedFd, timeout: Duration) {
        let _shield = Shield::raise();
        let Vigil { gap, alarm, switchboard } = self.vigil.lock().unwrap().clone();
        let mut fds = [self.keeper_event(), also, also, alarm.as_fd()]
            .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        if let Some(switchboard) = &switchboard {
            fds[2] = PollFd::new(switchboard, PollFlags::IN);
        }
        let _ = poll(&mut fds, Timespec::try_from(gap.min(timeout)).ok().as_ref());
        if !fds[0].revents().is_empty() {
            let _ = rustix::io::read(self.keeper_event(), &mut [0; 8]);
        }
    }

    /// Makes a round. Call it after every [`keeper_wait`](Self::keeper_wait).
    pub fn tend(&self) -> Tended {
        self.as_keeper(|State { exchange, rounds }| {
            rounds.make(exchange);
            let Peers { common, cut_wanted, fault, .. } = &mut exchange.peers;
            let record_overflow = common.recorder.has_overflowed();
            let has_tally = std::mem::take(&mut common.tally_is_stale) && !record_overflow && fault.is_none();
            Tended {
                cut_wanted: *cut_wanted,
                tally: has_tally.then(|| common.cut.poll_tally()).flatten(),
                recorded: common.recorder.collect(),
                record_overflow,
                fault: *fault,
            }
        })
    }

    /// The cut. Every other thread is parked, and the image is captured before the next call.
    pub fn cut(&self, epoch: Epoch) {
        self.as_keeper(|State { exchange, rounds }| {
            let common = &mut exchange.peers.common;
            common.cut.take(epoch);
            (common.recorder, common.tally_is_stale) = (Recorder::begin(exchange.rank, epoch), true);
            exchange.peers.handle_new_epoch();
            rounds.gap = Duration::ZERO;
        });
    }

    /// Snapshot `epoch` is sealed or abandoned, perhaps before this rank's cut. Returns the rest of its record.
    pub fn close(&self, epoch: Epoch) -> Vec<u8> {
        self.as_keeper(|State { exchange: Exchange { peers, .. }, rounds }| {
            let before = peers.common.cut.epoch();
            if epoch < before {
                return Vec::new();
            }
            let is_its_record = epoch == before && peers.common.cut.is_recording();
            let recorder = std::mem::take(&mut peers.common.recorder);
            peers.common.cut.close(epoch);
            if epoch > before {
                peers.handle_new_epoch();
                rounds.gap = Duration::ZERO;
            }
            if is_its_record { recorder.finish() } else { Vec::new() }
        })
    }

    /// In a restored image, before any other thread runs: takes a new switchboard and replays the record.
    pub fn resume(&self, epoch: Epoch, switchboard: Fd, record: impl Read) -> Result<(), ResumeError> {
        self.as_keeper(|State { exchange, rounds }| {
            exchange.plug = Plug::new(switchboard).map_err(ResumeError::Switchboard)?;
            self.keeper_event.store(exchange.plug.keeper_event.as_raw_fd(), Relaxed);
            *rounds = Rounds::new();
            if exchange.is_open {
                exchange.open();
            }
            let peers = &mut exchange.peers;
            let snapshot = peers.common.cut.epoch();
            assert!(epoch >= snapshot, "epochs only grow");
            peers.forget_links();
            peers.common.cut.resume(epoch);
            (peers.common.recorder, peers.common.tally_is_stale) = (Recorder::default(), false);
            record::read(record, exchange.rank, snapshot, |from, frame| peers.replay(from, frame))?;
            peers.handle_new_epoch();
            Ok(())
        })
    }

    fn keeper_event(&self) -> BorrowedFd<'_> {
        // SAFETY: the plug keeps it open. Callers are shielded, so no restore comes between this and its use.
        unsafe { BorrowedFd::borrow_raw(self.keeper_event.load(Relaxed)) }
    }
}
