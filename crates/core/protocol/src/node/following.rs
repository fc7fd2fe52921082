//! The node under another coordinator: it hangs in the tree, and turns to the ledger when the heartbeat stops.

use super::Node;
use super::election::{Finding, Outlook};
use crate::coordinator::{LeaseBound, ledger_is_behind};
use crate::crowd::Crowd;
use crate::time::STALL;
use crate::tree::Grant;
use crate::{Ending, LedgerAnswer, LedgerRequest, LinkId, Record, Stage, Stamp, Time};
use std::sync::Arc;
use std::time::Duration;

impl Node {
    pub(super) fn follow(&mut self, now: Time) {
        let may_stand = self.coordinator.is_none() && self.ending_since.is_none();
        if may_stand && self.election.poll_read(now, self.outlook(), self.knowledge()) {
            self.election_ticket = Some(self.ask(LedgerRequest::Read));
        }
        let heard_at = self.branch.uplink.heard_at();
        let patience = self.settings.timeouts.abandonment();
        if heard_at.is_some_and(|heard_at| now - heard_at.max(self.awake_since) > patience) {
            self.agent.handle_abandonment(&mut self.actions);
        }
        self.agent.set_on_detour(self.branch.uplink.is_on_detour());
        self.branch.report(now, self.agent.facts(), self.settled(), &mut self.actions);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        now: Time,
        link: LinkId,
        heartbeat: Stamp,
        grant: Option<Grant>,
        unix_ms: u64,
    ) {
        if !self
            .branch
            .uplink
            .desired_state_on(link)
            .is_some_and(|desired_state| self.believes(&desired_state.record))
        {
            return;
        }
        if heartbeat > self.branch.uplink.heartbeat() {
            if self.desired_state.as_ref().is_some_and(|it| it.orders.stage > Stage::Wait) {
                self.election.handle_company();
            }
            // What comes just after a stall may have waited through it.
            if now - self.awake_since > STALL || self.branch.uplink.heard_at().is_none() {
                Arc::make_mut(&mut self.settings).unix_origin =
                    Duration::from_millis(unix_ms).saturating_sub(now.0);
            }
            self.lease_bound = self
                .desired_state
                .as_ref()
                .and_then(|it| LeaseBound::new(now, heartbeat, &it.record, self.me().life));
        }
        self.branch.handle_heartbeat(now, link, heartbeat, &mut self.actions);
        if let Some(grant) = grant {
            self.extend_lease(grant.incarnation, grant.from + grant.lasts);
        }
    }

    pub(super) fn handle_lookup(&mut self, now: Time, answer: LedgerAnswer) {
        match self.election.handle_answer(now, answer) {
            Finding::Nothing => {}
            Finding::LedgerIsBehind(known) => self.exit(ledger_is_behind(&self.me().name, known)),
            Finding::NoJob => match &self.settings.heritage {
                Some(Err(reason)) => self.exit(Ending::InDoubt(reason.clone())),
                _ => self.stand(now, None),
            },
            Finding::Job(found) if self.would_replace(&found) => {
                // A machine that joins a running job has been given the same command, `--fresh` and all.
                if found.ended().is_some() || self.election.is_deserted(now, self.settings.timeouts) {
                    self.stand(now, Some(found));
                } else {
                    self.take_bearings();
                }
            }
            Finding::Job(found) => {
                self.take_bearings();
                if let Some(last) = self.desired_state.as_ref().filter(|it| it.orders.cannot_run)
                    && self.election.is_superseded(now, last.stamp.term)
                {
                    self.election.handle_lonely_term(last.stamp.term);
                }
                self.desired_state.iter().for_each(|last| self.election.look_for_rival(last));
                if let Some(ending) = self.objection(&found) {
                    self.exit(ending);
                } else if self.election.should_stand(now, self.me(), self.outlook()) {
                    self.succeed(now, found);
                }
            }
        }
    }

    /// A node without the job's archive may join a running job, but cannot resume one: the archive has to hear of that first.
    fn succeed(&mut self, now: Time, found: Arc<Record>) {
        if found.archive.is_some() && !self.settings.has_archive && self.desired_state.is_none() {
            return self.exit(Ending::Unsupported(format!(
                "this job has an archive, and {} was started without --archive; resume it with the options that it had",
                self.me().name
            )));
        }
        self.stand(now, Some(found));
    }

    pub(super) fn would_replace(&self, found: &Record) -> bool {
        let runs_again = self.settings.rerun.replaces(found, &self.settings, &self.me().name)
            // A command that has seen the job running was meant for that one.
            && !self.election.has_seen_unfinished(found.job);
        (self.settings.replace || runs_again) && self.knowledge().is_none()
    }

    /// Tells the tree where to look, after news of the coordinator or of the roster.
    pub(super) fn take_bearings(&mut self) {
        if let Some(record) = self.newest_record().cloned() {
            self.branch.aim(self.agent.facts().member.life, &record, self.desired_state.as_ref());
        }
    }

    /// The desired state that this node and all below it have carried out, if that is the current one.
    pub(super) fn settled(&self) -> Option<Stamp> {
        let desired_state = self.desired_state.as_ref()?;
        (self.agent.has_settled(desired_state)
            && self.branch.children_have_settled(self.called_at, desired_state.stamp))
        .then_some(desired_state.stamp)
    }

    pub(super) fn outlook(&self) -> Outlook {
        let coordinator = self.newest_record().map(|record| record.coordinator.life);
        // Nodes that have just started have no place, and must not all stand at once either.
        let drawn = (self.me().life.nonce % u64::from(self.settings.shape.blocks)) as usize;
        Outlook {
            heard: self
                .branch
                .uplink
                .heard_at()
                .map(|heard_at| (self.branch.uplink.heartbeat().term, heard_at)),
            coordinator_is_dead: coordinator.is_some_and(|life| self.dead.contains(&life)),
            place: self.branch.place().map_or(drawn, |place| place.saturating_sub(1)),
            crowd: Crowd::among(self.settings.shape.blocks as usize),
            timeouts: self.settings.timeouts,
        }
    }

    /// Why this node cannot take part in the job that the ledger holds.
    fn objection(&self, record: &Record) -> Option<Ending> {
        if record.shape != self.settings.shape {
            return Some(Ending::Unsupported(format!(
                "this job is {}, not {}; run the same command as before, or use --fresh or another --dir",
                record.shape, self.settings.shape
            )));
        }
        if let Some(reason) =
            record.directories.as_ref().and_then(|it| it.objection(&self.settings.directories))
        {
            return Some(Ending::Unsupported(reason));
        }
        if let Some(theirs) = record.working_directory.as_ref().filter(|_| !record.is_run_by(&self.settings))
        {
            return Some(Ending::Unsupported(format!(
                "this job runs in {theirs}; run the command there, or give another job a --key and a --dir of its own"
            )));
        }
        if record.moves.is_some() && record.moves != self.settings.moves && !record.is_over() {
            return Some(Ending::Unsupported(format!(
                "this job has been moved, and {} does not know from where; give it the job's --archive",
                self.me().name
            )));
        }
        if self.knowledge().is_some_and(|known| known.job != record.job) {
            return Some(Ending::Unsupported(format!(
                "{} holds the state of another job; use --fresh to discard that, or another --dir",
                self.me().name
            )));
        }
        // A node that took part hears of the end from a coordinator, which also announces it.
        let goes_back =
            !record.is_over() && (self.settings.retry || self.settings.wanted_retreat(record).is_some());
        record.exit_code.filter(|_| self.desired_state.is_none() && !goes_back).map(Ending::Finished)
    }
}
