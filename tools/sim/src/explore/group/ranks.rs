//! What the ranks do once they are loaded: compute, send and receive.

use super::wiring::{Input, Memo};
use super::works::Supervisor;
use super::world::World;
use crate::rank::{Frame, RankProcess};
use crate::{Machine, Violation};
use cutline_protocol::{Incarnation, Rank, Report, RunFailure, Time};
use std::rc::Rc;

impl World {
    pub(super) fn kill_rank(&mut self, machine: Machine) {
        let works = self.works(machine);
        let supervisor = works.supervisor.as_mut().expect("it has ranks");
        let (incarnation, (rank, _)) =
            (supervisor.incarnation, supervisor.ranks.pop_last().expect("it has ranks"));
        supervisor.has_lost_a_rank = true;
        works.report(Report::RunFailure(incarnation, RunFailure::Signalled(rank, 9)));
    }

    pub(super) fn send_word(&mut self, machine: Machine, rank: Rank) {
        // A new channel begins with a marker.
        while let Some(sent @ (_, frame)) = self.works(machine).rank(rank).and_then(RankProcess::poll_data) {
            self.send_frame(machine, rank, sent);
            if let Frame::Data(_) = frame {
                return;
            }
        }
    }

    fn send_frame(&mut self, machine: Machine, from: Rank, (to, frame): (Rank, Frame)) {
        let incarnation =
            self.computers[machine.0].works.supervisor.as_ref().expect("it has ranks").incarnation;
        let place =
            self.frames.partition_point(|(channel, of, _)| (*channel, *of) <= ((from, to), incarnation));
        self.frames.insert(place, ((from, to), incarnation, frame));
    }

    fn home_of(&self, rank: Rank, incarnation: Incarnation) -> Option<Machine> {
        let hosts = |supervisor: &Supervisor| {
            supervisor.incarnation == incarnation && supervisor.ranks.contains_key(&rank)
        };
        self.machines().find(|machine| self.computers[machine.0].works.supervisor.as_ref().is_some_and(hosts))
    }

    pub(super) fn deliver(
        &mut self,
        from: Rank,
        to: Rank,
        incarnation: Incarnation,
    ) -> Result<(), Violation> {
        let place =
            self.frames.partition_point(|(channel, of, _)| (*channel, *of) < ((from, to), incarnation));
        let (.., frame) = self.frames.remove(place);
        let machine = self.home_of(to, incarnation).expect("the receiver is there");
        self.works(machine).rank(to).expect("the receiver is there").handle_frame(from, frame)
    }

    /// Frames for ranks that are gone would only tell equal states apart.
    pub(super) fn drop_dead_frames(&mut self) {
        let mut frames = std::mem::take(&mut self.frames);
        frames.retain(|&((_, to), of, _)| self.home_of(to, of).is_some());
        self.frames = frames;
    }

    /// All that need not be a move of its own. Computing touches nothing that the cut sees, and a marker or a report
    /// that is sent late is one that is long on its way.
    pub(super) fn tend_ranks(&mut self, machine: Machine, memo: &mut Option<Memo>) -> Result<(), Violation> {
        while self.computers[machine.0].is_awake() {
            self.compute(machine)?;
            let act = self.act;
            self.works(machine).report_progress(act);
            let reports = std::mem::take(&mut self.works(machine).reports);
            if reports.is_empty() {
                break;
            }
            reports.into_iter().try_for_each(|report| self.drive(machine, Input::Report(report), memo))?;
        }
        Ok(())
    }

    fn compute(&mut self, machine: Machine) -> Result<(), Violation> {
        let works = &self.computers[machine.0].works;
        let Some(supervisor) = works.supervisor.as_ref().filter(|supervisor| supervisor.is_running) else {
            return Ok(());
        };
        let (incarnation, may_write) =
            (supervisor.incarnation, works.holds_lease(supervisor.incarnation, Time(self.now)));
        let is_busy = |process: &RankProcess| {
            process.owes_marker() || (may_write && process.memory.program.can_compute())
        };
        let busy =
            Vec::from_iter(supervisor.ranks.iter().filter(|(_, it)| is_busy(it)).map(|(&rank, _)| rank));
        if may_write {
            self.oracle().see_file_change(incarnation)?;
        }
        for rank in busy {
            while let Some(marker) = self.works(machine).rank(rank).and_then(RankProcess::poll_marker) {
                self.send_frame(machine, rank, marker);
            }
            while let Some(process) = self.works(machine).rank(rank)
                && may_write
                && process.memory.program.can_compute()
            {
                let (step, epoch) = (process.memory.program.step, process.epoch());
                let line = process.memory.program.compute();
                let lines_before = Rc::make_mut(&mut self.file).append(rank, epoch, line);
                self.oracle.see_append(rank, step, lines_before)?;
            }
        }
        Ok(())
    }
}
