//! The user goes back to an older commit whose copies may be damaged. If that is refused, the newest must still resume.

use crate::{Group, Violation, secs};
use cutline_protocol::{Block, Ending, PieceName, Then};

impl Group {
    /// Returns the number of faults.
    pub(super) fn go_back_over_damage(&mut self) -> Result<u64, Violation> {
        self.outlast_storm()?;
        if self.dice.bool() {
            return Ok(0);
        }
        self.user_request(self.coordinator(), Then::Suspend);
        self.require(secs(90), "the job is not suspended", Self::have_all_returned)?;
        let record = self.record().expect("the job has committed").clone();
        let offered = record.all_offered().map(|it| it.snapshot);
        let older = Vec::from_iter(offered.filter(|it| *it < record.restore_point()));
        let Some(snapshot) = self.dice.choice(older) else { return self.recover().map(|()| 0) };

        let name = PieceName { snapshot, block: Block(self.dice.u32(..self.setup.nodes)) };
        let rotting = Vec::from_iter(self.machines().filter(|_| self.dice.bool()));
        rotting.into_iter().for_each(|machine| self.rot(machine, name));
        if self.dice.bool() {
            self.purge_from_archive(name);
        }
        self.ask_to_go_back(snapshot);
        if self.setup.has_archive && self.dice.bool() {
            self.move_to_new_allocation();
        }
        self.start_all();
        let is_refused = |group: &Self| {
            group.machines().any(|machine| matches!(group.ending_on(machine), Some(Ending::InDoubt(_))))
        };
        self.require(secs(90), "going back is neither done nor refused", |group| {
            group.oracle.wanted_retreat.is_none() || is_refused(group)
        })?;
        self.setup.from = None;
        if self.oracle.wanted_retreat.take().is_some() {
            self.machines().for_each(|machine| self.kill(machine));
        }
        self.recover().map(|()| 1)
    }

    /// Its faults end, and its requests are granted, up to 16 s later.
    fn outlast_storm(&mut self) -> Result<(), Violation> {
        let over_at = self.now + secs(16);
        self.insist("some machine does not join", |group| {
            let is_settled = |machine: crate::Machine| {
                group.hardware[machine.0].is_scrapped
                    || (group.roster().contains(&machine)
                        && group.process_on(machine).is_some_and(|it| !it.is_shut_down))
            };
            group.now > over_at && group.machines().all(is_settled)
        })?;
        self.recover()
    }

    fn have_all_returned(&self) -> bool {
        self.hardware.iter().all(|hardware| hardware.running.is_none())
    }
}
