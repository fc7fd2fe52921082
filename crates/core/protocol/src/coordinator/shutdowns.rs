//! Machines that have had SIGTERM. A batch system sends that to all of them, and a reboot to one.
//!
//! Either way a snapshot is taken at once. If most machines have had it, the job is suspended. Otherwise those that have
//! give their ranks to spares, [hand over](super::handover) the rest, and leave.

use super::Coordinator;
use super::phase::Phase;
use crate::{AgentInstance, NodeReport, Then, Time, UserRequest};
use std::time::Duration;

/// How long a batch system may take to get round to most machines.
const SPREAD: Duration = Duration::from_secs(5);
/// How long the ranks of such a machine stay for the sake of a snapshot. systemd kills after 90 s.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(60);

fn shutdown_of(facts: &NodeReport) -> Option<&UserRequest> {
    facts.user_requests.iter().find(|user_request| user_request.then == Then::ShutDown)
}

impl Coordinator {
    pub(super) fn are_most_shutting_down(&self) -> bool {
        self.shutdowns.len() * 2 > self.members.roster().len()
    }

    pub(super) fn tend_shutdowns(&mut self, now: Time) {
        let lives = self.members.all_facts().filter(|it| shutdown_of(it).is_some()).map(|it| it.member.life);
        self.shutdowns = lives.map(|life| (life, *self.shutdowns.get(&life).unwrap_or(&now))).collect();
        for (life, since) in Vec::from_iter(self.lone_shutdowns(now)) {
            let Some(facts) = self.members.any_facts_of(life) else { continue };
            let is_saved = shutdown_of(facts).is_some_and(|user_request| self.has_commit_for(user_request))
                || self.is_beyond_saving();
            let is_host = self.is_working(life);
            let is_running = matches!(self.phase, Phase::Running | Phase::Inheriting { .. });
            if is_host && is_running && !is_saved && now - since < SNAPSHOT_PATIENCE {
                continue;
            }
            let reason = format!("{} is being shut down", facts.member.name);
            if !self.members.is_left_out(life) {
                self.members.leave_out(life);
                self.warn(format!("{reason}; the job goes on without it"));
            }
            if is_host {
                self.fence(now, reason);
            }
        }
    }

    pub(super) fn lone_shutdowns(&self, now: Time) -> impl Iterator<Item = (AgentInstance, Time)> {
        let is_alone = !self.shutdowns.is_empty() && !self.is_suspension_wished();
        let all = self.shutdowns.iter().map(|(&life, &since)| (life, since));
        all.filter(move |(_, since)| is_alone && now - *since > SPREAD + self.settings.timeouts.slack())
    }

    pub(super) fn is_working(&self, life: AgentInstance) -> bool {
        !self.record.halted && self.record.hosts.iter().any(|host| host.life == life)
    }
}
