//! What the checkpointer thread does for the channels: the cut, and whatever the program leaves lying.

use crate::endpoint::{Endpoint, State};
use crate::exchange::Exchange;
use crate::fault::Fault;
use crate::peers::Peers;
use crate::record::{self, Recorder, ResumeError};
use crate::rounds::{Rounds, Vigil};
use crate::transport::Transport;
use cutline_guest::CriticalSection;
use cutline_guest::private::Fd;
use cutline_protocol::Epoch;
use cutline_protocol::audit::Tally;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use std::io::Read;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// What the checkpointer has to act on.
#[derive(Debug, Default)]
pub struct Tended {
    /// Since the last round.
    pub program_has_polled: bool,
    /// A channel is held until this rank has cut for that epoch, or closed it. Repeated until then.
    pub cut_wanted: Option<Epoch>,
    /// This rank's share of the audit, when it is new. It counts nothing that has not been handed over.
    pub tally: Option<Tally>,
    /// The next bytes of the record.
    pub recorded: Vec<u8>,
    /// The record is incomplete, and the snapshot must be abandoned. Repeated until it is closed.
    pub record_overflow: bool,
    /// The record has no room for more, so a peer that has yet to cut is kept from sending.
    pub is_throttling: bool,
    /// Bytes were lost, doubled or damaged, or a link cannot be had. Repeated for ever.
    pub fault: Option<Fault>,
}

impl Endpoint {
    /// Ends the checkpointer's present or next [`checkpointer_wait`](Self::keeper_wait). Safe in a signal handler.
    pub fn wake_checkpointer(&self) {
        let _shield = CriticalSection::raise();
        let _ = rustix::io::write(self.checkpointer_event(), &1u64.to_ne_bytes());
    }

    /// Sleeps until `also` is readable, or [`tend`](Self::tend) is due, or for `timeout` at most.
    pub fn checkpointer_wait(&self, also: BorrowedFd, timeout: Duration) {
        let _shield = CriticalSection::raise();
        let Vigil { gap, alarm, link_broker } = self.vigil.lock().unwrap().clone();
        let mut fds = [self.checkpointer_event(), also, also, alarm.as_fd()]
            .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        if let Some(link_broker) = &link_broker {
            fds[2] = PollFd::new(link_broker, PollFlags::IN);
        }
        let gap =
            if gap >= crate::rounds::GAP_TRUSTING { cutline_guest::background::until_look(gap) } else { gap };
        let _ = poll(&mut fds, Timespec::try_from(gap.min(timeout)).ok().as_ref());
        if !fds[0].revents().is_empty() {
            let _ = rustix::io::read(self.checkpointer_event(), &mut [0; 8]);
        }
    }

    /// Makes a round. Call it after every [`checkpointer_wait`](Self::keeper_wait).
    pub fn tend(&self) -> Tended {
        self.as_checkpointer(|State { exchange, rounds }| {
            let program_has_polled = rounds.program_has_polled;
            rounds.make(exchange);
            let Peers { list, common, cut_wanted, fault, .. } = &mut exchange.peers;
            let record_overflow = common.recorder.has_overflowed();
            let has_tally = std::mem::take(&mut common.tally_is_stale) && !record_overflow && fault.is_none();
            Tended {
                cut_wanted: *cut_wanted,
                tally: has_tally.then(|| common.cut.poll_tally()).flatten(),
                recorded: common.recorder.collect(),
                record_overflow,
                is_throttling: list.iter().any(|peer| peer.is_throttled(common)),
                fault: *fault,
                program_has_polled,
            }
        })
    }

    /// The cut. Every other thread is parked, and the image is captured before the next call.
    ///
    /// Returns for how long the program has waited while messages were held back for this cut.
    pub fn cut(&self, epoch: Epoch) -> Duration {
        self.as_checkpointer(|State { exchange, rounds }| {
            let common = &mut exchange.peers.common;
            common.cut.take(epoch);
            (common.recorder, common.tally_is_stale) = (Recorder::begin(exchange.rank, epoch), true);
            exchange.peers.handle_new_epoch();
            rounds.hasten();
            exchange.peers.common.holding.take_waited()
        })
    }

    /// Snapshot `epoch` is sealed or abandoned, perhaps before this rank's cut. Returns the rest of its record.
    pub fn close(&self, epoch: Epoch) -> Vec<u8> {
        self.as_checkpointer(|State { exchange: Exchange { peers, .. }, rounds }| {
            let before = peers.common.cut.epoch();
            if epoch < before {
                return Vec::new();
            }
            let is_its_record = epoch == before && peers.common.cut.is_recording();
            let recorder = std::mem::take(&mut peers.common.recorder);
            peers.common.cut.close(epoch);
            if epoch > before {
                peers.common.holding.take_waited();
            }
            if epoch > before || is_its_record {
                peers.handle_new_epoch();
                rounds.hasten();
            }
            if is_its_record { recorder.finish() } else { Vec::new() }
        })
    }

    /// In a restored image, before any other thread runs: takes a new link broker and replays the record.
    pub fn resume(&self, epoch: Epoch, link_broker: Fd, record: impl Read) -> Result<(), ResumeError> {
        self.as_checkpointer(|State { exchange, rounds }| {
            exchange.transport = Transport::new(link_broker).map_err(ResumeError::LinkBroker)?;
            self.checkpointer_event.store(exchange.transport.checkpointer_event.as_raw_fd(), Relaxed);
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

    fn checkpointer_event(&self) -> BorrowedFd<'_> {
        // SAFETY: the plug keeps it open. Callers are shielded, so no restore comes between this and its use.
        unsafe { BorrowedFd::borrow_raw(self.checkpointer_event.load(Relaxed)) }
    }
}
