//! What the protocol costs a group of a given size: to start, to idle, for each snapshot and for a restore.

use crate::{Group, Machine, Setup, secs};
use cutline_protocol::{Action, Down, Event, Interval, LedgerRequest, Then};
use std::time::{Duration, Instant};

const RANKS_PER_NODE: u32 = 8;

/// What one machine has spent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Meter {
    /// Not counting pulses.
    messages_sent: u64,
    pulses_received: u64,
    bytes_sent: u64,
    ledger_writes: u64,
    /// Real time inside the protocol: the only figure that does not follow from the seed.
    busy: Duration,
}

/// What some stretch of a run cost.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub virtual_time: Duration,
    /// Of the node that sent most, beyond the pulses and their answers.
    pub messages_max: u64,
    pub bytes_max: u64,
    pub bytes_total: u64,
    pub ledger_writes: u64,
    /// Of the busiest node, which is the coordinator.
    pub busy_max: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub start: Cost,
    pub idle_second: Cost,
    pub snapshot: Cost,
    pub host_loss: Cost,
    pub coordinator_loss: Cost,
    pub record_bytes: u64,
}

pub fn measure(nodes: u32) -> Costs {
    let setup = Setup {
        is_traced: false,
        ranks: nodes * RANKS_PER_NODE,
        interval: Interval::Off,
        pace: secs(1),
        ..Setup::of(nodes, 2)
    };
    let mut group = setup.start();
    let snapshot = |group: &mut Group| {
        group.wish(group.coordinator(), Then::Continue);
        group.next_commit();
    };
    let loss_of = |victim: Machine| {
        move |group: &mut Group| {
            group.destroy(victim);
            group.next_restore();
        }
    };
    let start =
        group.cost(|group| group.next(|event| matches!(event, Event::RankStarted { .. }).then_some(())));
    group.cost(snapshot);
    Costs {
        start,
        idle_second: group.cost(|group| drop(group.pass(secs(1)))),
        snapshot: group.cost(|group| {
            snapshot(group);
            group.pass(secs(1) / 10);
        }),
        host_loss: group.cost(loss_of(group.worker())),
        coordinator_loss: group.cost(loss_of(group.coordinator())),
        record_bytes: encoded_bytes(&group.record()),
    }
}

impl Group {
    /// Measures `stretch`, and then lets the group come to rest.
    fn cost(&mut self, stretch: impl FnOnce(&mut Self)) -> Cost {
        let began_at = self.now;
        self.meters = vec![Meter::default(); self.hardware.len()];
        stretch(self);
        let meters = std::mem::take(&mut self.meters);
        let each = |figure: fn(&Meter) -> u64| meters.iter().map(figure);
        let cost = Cost {
            virtual_time: self.now - began_at,
            messages_max: each(|meter| meter.messages_sent.saturating_sub(meter.pulses_received))
                .max()
                .unwrap_or(0),
            bytes_max: each(|meter| meter.bytes_sent).max().unwrap_or(0),
            bytes_total: each(|meter| meter.bytes_sent).sum(),
            ledger_writes: each(|meter| meter.ledger_writes).sum(),
            busy_max: meters.iter().map(|meter| meter.busy).max().unwrap_or_default(),
        };
        self.pass(secs(4));
        cost
    }
}

impl Meter {
    pub(crate) fn time(&mut self, work: impl FnOnce()) {
        let began_at = Instant::now();
        work();
        self.busy += began_at.elapsed();
    }

    pub(crate) fn count(&mut self, action: &Action) {
        let (messages, bytes) = match action {
            Action::SendUp(_, up) => (1, encoded_bytes(up)),
            Action::SendDown(_, down) => (u64::from(!matches!(down, Down::Pulse(..))), encoded_bytes(down)),
            Action::Ask(_, LedgerRequest::Swap(_)) => return self.ledger_writes += 1,
            _ => return,
        };
        self.messages_sent += messages;
        self.bytes_sent += bytes;
    }

    pub(crate) fn count_received(&mut self, down: &Down) {
        self.pulses_received += u64::from(matches!(down, Down::Pulse(..)));
    }
}

/// As on the real wire.
fn encoded_bytes(value: &impl serde::Serialize) -> u64 {
    postcard::experimental::serialized_size(value).expect("every message can be encoded") as u64
}
