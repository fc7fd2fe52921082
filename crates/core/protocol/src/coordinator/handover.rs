//! Machines that are about to go: those that are shut down alone, and drained ones.
//!
//! Such a node still serves copies, but counts as no holder and no voter. It is let go only once the machines that
//! stay hold the newest commit, a copy of the older ones, and the ledger.

use super::Coordinator;
use super::phase::Phase;
use super::targets::Spread;
use crate::{AgentInstance, Leaving, Orders, Time};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// From the notice or the drain. systemd kills after 90 s.
const PATIENCE: Duration = Duration::from_secs(75);

pub(super) type Handovers = BTreeMap<AgentInstance, Handover>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Handover {
    since: Time,
    is_done: bool,
    /// The worst that a warning has named.
    named: Option<Risk>,
}

/// What would go with a node, from the least to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    OlderCommit,
    Copy,
    Vote,
    LastCopy,
}

impl Coordinator {
    /// Takes over the drains in the last orders that this node has heard. Machines that are shut down say so themselves.
    pub(crate) fn inherit_drains(&mut self, last: &Orders) {
        let drained = last.leaving.iter().filter(|it| !it.is_shut_down);
        let leaving = Vec::from_iter(drained.map(|it| Leaving { has_handed_over: false, ..*it }));
        leaving.iter().for_each(|it| self.members.drain(it.life));
        // For the next coordinator, should this one not live to its first decision.
        Arc::make_mut(&mut self.orders).leaving = leaving;
    }

    pub(super) fn tend_handovers(&mut self, now: Time) {
        let shut_down = self.lone_shutdowns(now).filter(|(life, _)| self.members.is_left_out(*life));
        let drained = self.members.lives().filter(|&it| self.members.is_drained(it) && !self.is_working(it));
        let since = |life| self.handovers.get(&life).map_or(now, |it| it.since);
        let leaving = BTreeMap::from_iter(drained.map(|life| (life, since(life))).chain(shut_down));
        self.members.set_leaving(leaving.keys().copied().collect());
        let risks = self.find_risks(now);
        // A restore may need their copies, unless it is waiting for more machines.
        let is_settled = matches!(self.phase, Phase::Running) || self.phase.refusal().is_some();
        let earlier = std::mem::take(&mut self.handovers);
        for (life, since) in leaving {
            let (risk, is_late) = (risks.get(&life).copied(), now - since >= PATIENCE);
            let mut named = earlier.get(&life).filter(|it| it.since == since).and_then(|it| it.named);
            if let Some(risk) = risk.filter(|&risk| is_late && Some(risk) > named) {
                named = Some(risk);
                self.warn_of_risk(life, risk);
            }
            let is_done = is_settled && risk.is_none_or(|risk| is_late && risk < Risk::LastCopy);
            self.handovers.insert(life, Handover { since, is_done, named });
        }
    }

    /// See [`Orders::leaving`].
    pub(super) fn leaving(&self) -> Vec<Leaving> {
        let describe = |(&life, handover): (&AgentInstance, &Handover)| Leaving {
            life,
            is_shut_down: self.shutdowns.contains_key(&life) && self.members.is_left_out(life),
            has_handed_over: handover.is_done,
        };
        self.handovers.iter().map(describe).collect()
    }

    /// Whether it has been told to exit, or is about to be.
    pub(super) fn has_let_go(&self, life: AgentInstance) -> bool {
        self.shutdowns.contains_key(&life)
            && self.members.is_left_out(life)
            && self.handovers.get(&life).is_some_and(|it| it.is_done)
    }

    fn find_risks(&self, now: Time) -> BTreeMap<AgentInstance, Risk> {
        let Some(lasting) = Spread::without_leaving(&self.settings, &self.members) else {
            return BTreeMap::new();
        };
        let is_leaving = |life| self.members.is_leaving(life);
        // The ledger never has fewer than two voters. The survivor of two has every write.
        let has_heirs = self.members.lives().filter(|&life| !is_leaving(life)).nth(1).is_some();
        let voters = self.members.all_facts().filter(|it| it.has_vote && has_heirs);
        let mut risks = BTreeMap::from_iter(voters.map(|it| (it.member.life, Risk::Vote)));
        if self.settings.stores_in_archive {
            return risks;
        }
        let holders = self.members.holders();
        for piece in self.record.shape.all_blocks().filter_map(|block| self.record.committed_piece(block)) {
            let (leaving, mut staying): (Vec<_>, Vec<_>) =
                holders.of(piece).iter().copied().partition(|holder| is_leaving(holder.life));
            staying.retain(|it| self.members.is_fresh(now, it.life) && !self.members.hangs(it.life));
            let risk = match staying.is_empty() && !self.record.is_archived() {
                true => {
                    // One that has been given up for a hang is no holder, but its copy counts again when that ends.
                    let all = self.members.all_facts().filter(|it| is_leaving(it.member.life));
                    let keepers = all.filter(|it| it.holdings.contains(&piece));
                    risks.extend(keepers.map(|it| (it.member.life, Risk::LastCopy)));
                    continue;
                }
                false if lasting.is_met_by(&staying) => continue,
                false => Risk::Copy,
            };
            for holder in leaving {
                risks.entry(holder.life).and_modify(|it| *it = risk.max(*it)).or_insert(risk);
            }
        }
        for holders in self.record.unarchived_older_pieces().map(|piece| holders.of(piece)) {
            if holders.iter().all(|holder| is_leaving(holder.life)) {
                holders.iter().for_each(|it| _ = risks.entry(it.life).or_insert(Risk::OlderCommit));
            }
        }
        risks
    }

    fn warn_of_risk(&mut self, life: AgentInstance, risk: Risk) {
        let name = self.members.any_facts_of(life).map_or("a node", |facts| &facts.member.name);
        let snapshot = self.record.restore_point();
        self.warn(match risk {
            Risk::OlderCommit => format!(
                "{name} could not hand over its part of the snapshots before {snapshot}; without it, the job cannot go \
                 back to all of them"
            ),
            Risk::Copy => format!(
                "{name} could not hand over its copies; without it, part of snapshot {snapshot} has too few"
            ),
            Risk::Vote => format!(
                "{name} could not hand over its vote; keep its disk, since the ledger may need it to go on"
            ),
            Risk::LastCopy => format!(
                "{name} holds part of snapshot {snapshot} that no machine that stays has taken yet, so it is still \
                 needed; if it must go, keep its disk"
            ),
        });
    }
}
