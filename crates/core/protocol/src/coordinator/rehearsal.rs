//! Finds out whether an older commit could be restored, while the newest is still untouched.
//!
//! Every objection that the restore could raise belongs here. A copy of every piece is read to its last byte, the rollback
//! is tried without changing anything, the inputs are compared, and the user is told of a signal that would be undone.

use super::Coordinator;
use super::phase::Phase;
use super::placement::{self, Shortage};
use super::trouble::AVOIDANCE;
use crate::{
    AgentInstance, Block, CopyPlace, Digest, Host, Member, PieceName, Record, RehearsalFault, RehearsalOrder,
    Stamp, Time,
};
use std::collections::{BTreeMap, BTreeSet};

type Reader = (AgentInstance, CopyPlace);

#[derive(Clone, Debug, Default)]
pub(super) struct Rehearsals {
    pub(super) order: Option<RehearsalOrder>,
    /// The pieces that are being brought to their hosts before that order is given.
    pub(super) awaited: Vec<((PieceName, Digest), AgentInstance)>,
    /// Since when one of those has failed to come.
    stuck_since: Option<Time>,
    orders_given: u64,
    /// The copies of that order's snapshot that have failed, and why.
    bad_copies: BTreeMap<(Block, Reader), String>,
}

impl Rehearsals {
    pub(super) fn end(&mut self) {
        (self.order, self.awaited, self.stuck_since, self.bad_copies) = Default::default();
    }
}

pub(super) enum Verdict {
    Pending,
    Passed,
    Failed(String),
    /// Nothing else is in the way, and the same command will go back.
    UndoesSignal(String),
    Lacks(Shortage),
}

impl Coordinator {
    /// `trial` is the record as it would be after going back. Call this at every decision until there is a verdict.
    pub(super) fn rehearse(
        &mut self,
        now: Time,
        since: Time,
        trial: &Record,
        dead: &BTreeSet<AgentInstance>,
    ) -> Verdict {
        let verdict = match placement::plan(now, &self.settings, trial, &self.members, None) {
            Ok(_) if trial.restore_point() == self.record.restore_point() => Verdict::Passed,
            // The journal must be at rest.
            Ok(_) if self.suspects(now, dead).next().is_some() => Verdict::Pending,
            Ok(hosts) => self.follow_rehearsal(now, trial, &hosts),
            Err(shortage) => Verdict::Lacks(shortage),
        };
        let verdict = match (verdict, self.untold_objection_to(trial.restore_point())) {
            (Verdict::Passed, Some(reason)) => Verdict::UndoesSignal(reason),
            (verdict, _) => verdict,
        };
        match verdict {
            Verdict::Pending => self.phase = Phase::Halted { since, refusal: None },
            _ => self.rehearsals.end(),
        }
        verdict
    }

    fn follow_rehearsal(&mut self, now: Time, trial: &Record, hosts: &[Host]) -> Verdict {
        let snapshot = trial.restore_point();
        if self.rehearsals.order.as_ref().is_some_and(|order| order.snapshot != snapshot) {
            self.rehearsals.end();
        }
        self.rehearsals.awaited = self.find_awaited(trial, hosts);
        let holders = self.members.holders();
        let stuck = self.rehearsals.awaited.iter().find(|it| !self.can_come(holders.of(it.0), it.1)).copied();
        self.rehearsals.stuck_since = stuck.map(|_| self.rehearsals.stuck_since.unwrap_or(now));
        if let Some((((name, _), host), since)) = stuck.zip(self.rehearsals.stuck_since)
            && now - since > self.settings.timeouts.unreachable()
            && let Some(facts) = self.members.facts_of(host).filter(|_| !self.members.is_avoided(now, host))
        {
            self.warn(format!(
                "{} cannot get block {} of snapshot {snapshot}, so going back needs room there, a way to it, or another spare",
                facts.member.name, name.block
            ));
            self.members.avoid(host, now + AVOIDANCE);
            self.rehearsals.stuck_since = None;
        }
        if !self.rehearsals.awaited.is_empty() {
            return Verdict::Pending;
        }
        let mut has_passed = false;
        if let Some(order) = &self.rehearsals.order {
            has_passed = true;
            for life in order.readers.iter().map(|(life, _)| life).chain(&order.hosts) {
                let facts = self.members.facts_of(*life);
                match facts.and_then(|it| {
                    Some((&it.member.name, it.rehearsed.as_ref().filter(|(id, _)| *id == order.id)?))
                }) {
                    Some((_, (_, Ok(())))) => continue,
                    Some((name, (_, Err(RehearsalFault { block, reason })))) => {
                        let reason = format!("on {name}, {reason}");
                        let Some(copy) = block.and_then(|it| Some((it, *order.readers.get(it.0 as usize)?)))
                        else {
                            return Verdict::Failed(reason);
                        };
                        self.rehearsals.bad_copies.insert(copy, reason);
                    }
                    None => {}
                }
                has_passed = false;
            }
        }
        let readers = match self.choose_readers(trial, hosts) {
            Ok(readers) => readers,
            Err(reason) => return Verdict::Failed(reason),
        };
        let (hosts, rehearsals) = (Vec::from_iter(hosts.iter().map(|host| host.life)), &mut self.rehearsals);
        if rehearsals.order.as_ref().is_some_and(|order| order.hosts == hosts && order.readers == readers) {
            return if has_passed { Verdict::Passed } else { Verdict::Pending };
        }
        rehearsals.orders_given += 1;
        let id = Stamp { term: self.record.term, number: rehearsals.orders_given };
        rehearsals.order = Some(RehearsalOrder { id, snapshot, hosts, readers });
        Verdict::Pending
    }

    /// Only a block's host can compare the inputs on its own disks, and it needs the piece for that. The newest piece
    /// tells it which inputs the work since has read. If that one cannot come, it is of no use there in any case.
    fn find_awaited(&self, trial: &Record, hosts: &[Host]) -> Vec<((PieceName, Digest), AgentInstance)> {
        let is_in_stores = self.record.older.iter().any(|it| it.snapshot == trial.restore_point());
        if trial.shape.shares_all_files {
            return Vec::new();
        }
        let holders = self.members.holders();
        let awaited = trial.shape.all_blocks().zip(hosts).flat_map(|(block, host)| {
            let was_bad = self.rehearsals.bad_copies.contains_key(&(block, (host.life, CopyPlace::OwnStore)));
            let older = trial.committed_piece(block).filter(|_| is_in_stores && !was_bad);
            let older = older.filter(|it| !trial.is_archived() || self.can_come(holders.of(*it), host.life));
            let newest =
                self.record.committed_piece(block).filter(|it| self.can_come(holders.of(*it), host.life));
            older.into_iter().chain(newest).map(|piece| (piece, host.life))
        });
        awaited.filter(|(piece, host)| !holders.include(*piece, *host)).collect()
    }

    fn can_come(&self, holders: &[&Member], host: AgentInstance) -> bool {
        !self.copies.has_disk_failed(host)
            && holders.iter().any(|from| !self.copies.has_route_failed(from.life, host))
    }

    /// In the order in which a restore would turn to the copies: the host's own, another node's, the archive's. With inputs on
    /// own disks, whatever the host can read comes first.
    fn choose_readers(&self, trial: &Record, hosts: &[Host]) -> Result<Vec<Reader>, String> {
        let (holders, bad_copies) = (self.members.holders(), &self.rehearsals.bad_copies);
        let choose = |(block, host): (Block, &Host)| {
            let piece = trial.committed_piece(block).expect("the job goes back to a commit");
            let stored = holders.of(piece).iter().map(|holder| (holder.life, CopyPlace::OwnStore));
            let archived = trial.is_archived().then_some((host.life, CopyPlace::Archive));
            let untried = stored.chain(archived).filter(|&reader| !bad_copies.contains_key(&(block, reader)));
            let is_blind = |life| life != host.life && !trial.shape.shares_all_files;
            untried.min_by_key(|&(life, place)| (is_blind(life), place, life != host.life, life)).ok_or_else(
                || {
                    let reasons =
                        bad_copies.iter().filter(|((of, _), _)| *of == block).map(|(_, reason)| &**reason);
                    Vec::from_iter(reasons).join(", and ")
                },
            )
        };
        trial.shape.all_blocks().zip(hosts).map(choose).collect()
    }
}
