//! Letting time pass and looking at the group, for tests that read as a story.
//!
//! Whatever waits here panics if it waits in vain, or if the oracle sees a promise broken meanwhile.

use crate::{Group, Machine, Violation, millis, secs};
use cutline_protocol::{Block, DesiredState, Ending, Epoch, Event, Orders, PieceName, Record, Stage, Step};
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = secs(300);

impl Group {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Runs until `is_done`, which is asked after every single thing that happens. False if time ran out.
    pub fn try_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now + limit;
        loop {
            if let Some(violation) = &self.violation {
                return Err(violation.clone());
            } else if is_done(self) {
                return Ok(true);
            } else if !self.step(deadline) {
                return Ok(false);
            }
        }
    }

    #[track_caller]
    pub fn until(&mut self, is_done: impl FnMut(&Self) -> bool) {
        assert_eq!(self.try_until(PATIENCE, is_done), Ok(true), "waited in vain");
    }

    /// Lets time pass, and returns what was announced meanwhile.
    #[track_caller]
    pub fn pass(&mut self, time: Duration) -> Vec<Event> {
        let before = self.events.len();
        assert_eq!(self.try_until(time, |_| false), Ok(false));
        self.events[before..].iter().map(|(_, event)| event.clone()).collect()
    }

    /// Waits for an event that `pick` accepts, later than the last one that was waited for.
    #[track_caller]
    pub fn next<T>(&mut self, pick: impl Fn(&Event) -> Option<T>) -> T {
        let (mut seen, mut picked) = (self.events_seen, None);
        self.until(|group| {
            while picked.is_none() && seen < group.events.len() {
                (picked, seen) = (pick(&group.events[seen].1), seen + 1);
            }
            picked.is_some()
        });
        self.events_seen = seen;
        picked.expect("the wait has ended")
    }

    /// Waits for a commit that has not been announced yet.
    #[track_caller]
    pub fn next_commit(&mut self) -> Epoch {
        self.events_seen = self.events.len();
        self.next(
            |event| {
                if let Event::SnapshotCommitted { snapshot, .. } = event { Some(*snapshot) } else { None }
            },
        )
    }

    /// Waits for a restore to finish, and returns the snapshot that it used.
    #[track_caller]
    pub fn next_restore(&mut self) -> Option<Epoch> {
        self.next(
            |event| if let Event::RestoreFinished { snapshot } = event { Some(*snapshot) } else { None },
        )
    }

    /// Waits for the next announcement that a restore cannot go ahead, and returns its reason.
    #[track_caller]
    pub fn next_refusal(&mut self) -> String {
        self.next(
            |event| if let Event::RestoreRefused { reason } = event { Some(reason.clone()) } else { None },
        )
    }

    /// Waits for a warning that has these words in it.
    #[track_caller]
    pub fn next_warning(&mut self, words: &str) {
        self.next(|event| {
            matches!(event, Event::Warning { message } if message.contains(words)).then_some(())
        });
    }

    /// Waits until this machine is announced as lost, and returns how long that took.
    #[track_caller]
    pub fn until_lost(&mut self, machine: Machine) -> Duration {
        let since = self.now;
        self.next(|event| (*event == Event::NodeLost { node: machine.to_string() }).then_some(()));
        self.now - since
    }

    /// How often the ranks were set back, by the ledger's count of incarnations.
    pub fn rollbacks(&self) -> u64 {
        self.record().map_or(0, |record| record.incarnation.0 - 1)
    }

    /// Everything announced so far, with its time.
    pub fn events(&self) -> &[(Duration, Event)] {
        &self.events
    }

    /// What the ledger holds, whether or not anybody knows yet.
    pub fn record(&self) -> Option<&Arc<Record>> {
        self.ledger.record.as_ref()
    }

    pub fn committed(&self) -> Epoch {
        self.oracle.newest_commit()
    }

    pub fn desired_state_on(&self, machine: Machine) -> Option<&DesiredState> {
        self.process_on(machine)?.node.desired_state()
    }

    pub fn coordinator(&self) -> Machine {
        Machine::at(&self.record().expect("the job has been founded").coordinator.name)
    }

    /// By block.
    pub fn hosts(&self) -> Vec<Machine> {
        self.record().iter().flat_map(|record| &record.hosts).map(|host| Machine::at(&host.name)).collect()
    }

    /// Some machine that is in the coordinator's roster and hosts nothing.
    pub fn spare(&self) -> Machine {
        self.roster().into_iter().find(|machine| !self.hosts().contains(machine)).expect("there is a spare")
    }

    /// Some host that is not the coordinator.
    pub fn worker(&self) -> Machine {
        self.hosts().into_iter().find(|host| *host != self.coordinator()).expect("there is another host")
    }

    pub fn roster(&self) -> Vec<Machine> {
        let members = self
            .desired_state_on(self.coordinator())
            .into_iter()
            .flat_map(|desired_state| desired_state.roster.iter());
        members.map(|member| Machine::at(&member.name)).collect()
    }

    /// What the coordinator has last published.
    pub fn orders(&self) -> Option<&Orders> {
        self.record()?;
        Some(&self.desired_state_on(self.coordinator())?.orders)
    }

    /// Runs up to the moment at which the coordinator orders this step of a snapshot.
    #[track_caller]
    pub fn until_step(&mut self, step: Step) -> Epoch {
        let open = |group: &Self| group.orders()?.snapshot.filter(|open| open.1 == step);
        self.until(|group| open(group).is_some());
        open(self).expect("the wait has ended").0
    }

    #[track_caller]
    pub fn until_stage(&mut self, stage: Stage) {
        self.until(|group| group.orders().is_some_and(|orders| orders.stage == stage));
    }

    /// The machines whose disks really hold this block of the newest commit, intact.
    pub fn holders(&self, block: Block) -> Vec<Machine> {
        let name = PieceName { snapshot: self.committed(), block };
        self.machines().filter(|&machine| self.stores(machine, name)).collect()
    }

    pub fn stores(&self, machine: Machine, name: PieceName) -> bool {
        self.hardware[machine.0].disk.has_intact(name)
    }

    pub fn has_ranks_on(&self, machine: Machine) -> bool {
        self.process_on(machine).is_some_and(|process| process.agent.has_ranks())
    }

    pub fn ranks_have_exited_on(&self, machine: Machine) -> bool {
        self.process_on(machine).is_some_and(|process| process.agent.ranks_have_exited())
    }

    pub fn ending_on(&self, machine: Machine) -> Option<&Ending> {
        self.hardware[machine.0].ending.as_ref()
    }

    /// Waits until the command has returned on every machine, and says how, for those where it was not killed.
    #[track_caller]
    pub fn endings(&mut self) -> Vec<Ending> {
        self.until(|group| group.hardware.iter().all(|hardware| hardware.running.is_none()));
        self.hardware.iter().filter_map(|hardware| hardware.ending.clone()).collect()
    }

    /// Hurries the program to its end. Every running node must return 0, which the oracle allows only with
    /// the output of a plain run.
    #[track_caller]
    pub fn finish(&mut self) {
        self.hurry();
        let running = self.hardware.iter().filter(|hardware| hardware.running.is_some()).count();
        self.hardware.iter_mut().for_each(|hardware| hardware.ending = None);
        assert_eq!(self.endings(), vec![Ending::Finished(0); running]);
    }

    /// Makes the program's steps short.
    pub fn hurry(&mut self) {
        self.setup.pace = millis(4);
    }
}
