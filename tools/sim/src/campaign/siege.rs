//! Liveness: some machines stay faulty, but the ledger answers and enough healthy ones reach each other. The job must
//! then keep committing, with few restores and nobody's help.

use super::storm::PARTS;
use crate::{Group, Machine, Part, Violation, secs};
use cutline_protocol::Then;
use std::time::Duration;

/// For each commit. A slow host may take five minutes to be moved, and there may be two.
const COMMIT_WITHIN: Duration = secs(600);
const LASTS_AT_LEAST: Duration = secs(40);
const RESTORES_MAX: u64 = 8;
/// A part that takes so many times as long cannot move a piece within [`COMMIT_WITHIN`].
const TOO_SLOW_TO_SEND: u32 = 1000;

const WALLED_IN: &str = "ranks stay on a host that reaches too few disks for their copies";

impl Group {
    /// Returns the number of faults.
    pub(super) fn siege(&mut self) -> Result<u64, Violation> {
        let mut machines = self.roster();
        self.dice.shuffle(&mut machines);
        let faulty = Vec::from_iter(machines.iter().copied().take(self.dice.usize(..=2)));
        // One for each of those, and one for the machine that goes.
        let added = Vec::from_iter((0..=faulty.len()).map(|_| self.add_machine()));
        self.insist("a new machine does not join", |group| {
            added.iter().all(|it| group.roster().contains(it))
        })?;
        note!(self, "the siege of {faulty:?} begins");
        let (began, rollbacks) = (self.now, self.rollbacks());
        self.step_limit = self.setup.steps - 1;
        if self.dice.u8(..4) == 0 {
            let rest = Vec::from_iter(self.machines().filter(|it| !faulty.contains(it)));
            faulty.iter().for_each(|&machine| self.cut_off(machine, &rest));
        } else {
            faulty.iter().for_each(|&machine| self.cripple(machine));
        }
        let wait = self.some_ms(0..15_000);
        self.try_until(wait, |_| false)?;
        if let Some(&healthy) = machines.get(faulty.len()) {
            self.take_away(healthy)?;
        }
        loop {
            let before = self.record().expect("the job has committed").last_snapshot;
            let restores = |group: &Self| group.rollbacks() - rollbacks;
            let is_in_time = self.try_until(COMMIT_WITHIN, |group| {
                group.committed() > before || restores(group) > RESTORES_MAX
            })?;
            if restores(self) > RESTORES_MAX {
                return Err(Violation::NotLive("it is restored again and again"));
            } else if !is_in_time && !self.waits_for_piece_out_of_reach(&faulty) {
                return Err(Violation::NotLive(if self.is_a_host_walled_in() {
                    WALLED_IN
                } else {
                    "nothing commits"
                }));
            } else if self.now - began > LASTS_AT_LEAST {
                return Ok(faulty.len() as u64 + 1);
            }
        }
    }

    pub(super) fn require(
        &mut self,
        within: Duration,
        complaint: &'static str,
        holds: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        self.try_until(within, holds)?.then_some(()).ok_or(Violation::NotLive(complaint))
    }

    /// The one excuse: the ranks need a restore, or could commit only after one, and no healthy machine could get some piece
    /// in time from anywhere.
    fn waits_for_piece_out_of_reach(&self, faulty: &[Machine]) -> bool {
        let record = self.record().expect("the job has committed");
        let is_healthy = |it: &Machine| !faulty.contains(it) && self.hardware[it.0].running.is_some();
        let can_send = |&holder: &Machine| {
            let hardware = &self.hardware[holder.0];
            hardware.disk_hung_since.is_none()
                && [Part::Disk, Part::Link].iter().all(|&it| self.times(holder, it) < TOO_SLOW_TO_SEND)
                && self
                    .machines()
                    .filter(is_healthy)
                    .any(|it| it == holder || self.network.connects(holder, it))
        };
        (record.halted || record.is_restoring || self.is_a_host_walled_in())
            && !record.is_archived()
            && self.shape.all_blocks().any(|block| !self.holders(block).iter().any(can_send))
    }

    fn is_a_host_walled_in(&self) -> bool {
        let can_store = |machine: &Machine| {
            let hardware = &self.hardware[machine.0];
            hardware.running.is_some() && !hardware.is_disk_full && hardware.disk_hung_since.is_none()
        };
        self.hosts().into_iter().any(|host| {
            let disks = self.machines().filter(can_store).filter(|&it| self.network.connects(host, it));
            disks.count() < self.setup.replicas as usize
        })
    }

    fn cripple(&mut self, machine: Machine) {
        match self.dice.u8(..4) {
            0 => self.set_disk_full(machine, true),
            1 => self.hang_disk(machine),
            2 => {
                let part = PARTS[self.dice.usize(..PARTS.len())];
                let times = if part == Part::Processor {
                    self.dice.u32(2..10)
                } else {
                    10u32.pow(self.dice.u32(1..5))
                };
                self.slow_down(machine, part, times);
            }
            _ => {
                let some = Vec::from_iter(self.machines().filter(|it| *it != machine && self.dice.bool()));
                self.cut_off(machine, &some);
            }
        }
    }

    fn cut_off(&mut self, machine: Machine, others: &[Machine]) {
        for &other in others {
            self.block(machine, other);
            self.block(other, machine);
        }
    }

    fn take_away(&mut self, machine: Machine) -> Result<(), Violation> {
        match self.dice.u8(..3) {
            // Its copies may be the only ones in reach, so it comes back.
            0 => {
                self.cut_power(machine);
                self.try_until(secs(10), |_| false)?;
                self.start(machine);
            }
            1 => self.user_request(machine, Then::ShutDown),
            _ => {
                self.user_request(machine, Then::Drain(machine.to_string()));
                // It may be refused.
                if self.try_until(secs(20), |group| group.may_be_switched_off(machine))? {
                    self.check_departure(machine);
                }
            }
        }
        Ok(())
    }

    fn may_be_switched_off(&self, machine: Machine) -> bool {
        let pid = self.hardware[machine.0].running.map(|pid| pid.0 as u32);
        let mut leaving = self.desired_state_on(machine).into_iter().flat_map(|it| &it.orders.leaving);
        leaving.any(|it| Some(it.life.pid) == pid && it.has_handed_over)
    }
}
