//! The second part of a run: the faults stop, and the job must commit again and finish, with nobody's help.

use crate::group::Hardware;
use crate::{Group, Mood, Violation, millis, secs};
use cutline_protocol::Ending;
use std::time::Duration;

const PATIENCE: Duration = secs(90);

impl Group {
    pub(super) fn calm(&mut self) -> Result<(), Violation> {
        // A job that ran to its end would hide a snapshot that hangs.
        self.step_limit = self.setup.steps - 1;
        self.recover()?;
        self.step_limit = u32::MAX;
        self.insist("the job does not end everywhere", |group| group.hardware.iter().all(is_done))
    }

    pub(super) fn recover(&mut self) -> Result<(), Violation> {
        note!(self, "the calm begins");
        self.heal();
        self.shared_hung_since = None;
        self.hardware.iter_mut().for_each(|hardware| hardware.drag = Default::default());
        self.ledger.mood = Mood::Prompt;
        self.machines().for_each(|machine| self.mend(machine));
        let before = self.record().map(|record| record.last_snapshot).unwrap_or_default();
        self.insist("nothing commits", |group| group.committed() > before || group.has_ended())
    }

    pub(super) fn has_ended(&self) -> bool {
        self.record().is_some_and(|record| record.exit_code.is_some())
    }

    pub(super) fn insist(
        &mut self,
        complaint: &'static str,
        holds: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.now + PATIENCE;
        while !holds(self) {
            if self.now > deadline {
                return Err(Violation::Stuck(complaint));
            }
            self.try_until(millis(500), |_| false)?;
            // A job that was suspended is resumed by its user.
            for machine in self.machines() {
                if !is_done(&self.hardware[machine.0]) {
                    self.start(machine);
                }
            }
        }
        Ok(())
    }
}

fn is_done(hardware: &Hardware) -> bool {
    hardware.is_scrapped || matches!(hardware.ending, Some(Ending::Finished(_)))
}
