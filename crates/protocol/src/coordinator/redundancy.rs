//! Gets every piece that matters onto enough nodes: the open snapshot's, and the newest commit's.

use super::Coordinator;
use super::copies::{Copies, Spread};
use super::members::{Holders, Members};
use super::placement::natural_order;
use crate::{Block, Digest, Event, Life, Member, PieceName, Record, Saving, Stage, Step, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A copy is a straggler once it has taken this many times as long as the first half of its snapshot's.
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_MIN: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(super) fn tend_redundancy(&mut self, now: Time) {
        if self.ending.is_some() {
            return self.copies.retain(|_| false);
        }
        let open = self.snapshot.as_ref().filter(|open| open.step >= Step::Cut).map(|open| open.epoch);
        let drafts: Vec<_> = (open.into_iter())
            .flat_map(|snapshot| {
                self.record.shape.all_blocks().zip(self.savings(snapshot)).map(
                    move |(block, (host, saving))| {
                        let digest =
                            if let Some(Saving::Saved(digest, _)) = saving { Some(*digest) } else { None };
                        Draft { name: PieceName { snapshot, block }, host: host.life, digest }
                    },
                )
            })
            .collect();
        let mut planner = Planner::new(
            now,
            &self.record,
            &self.members,
            Spread::new(&self.settings, &self.members),
            &mut self.copies,
        );
        planner.drop_finished(&drafts);
        if self.phase.stage() == Stage::Fetch {
            planner.bring_pieces_to_hosts();
        }
        // Until everybody has reported, a missing copy may only be a late report.
        let has_everybody = self.members.all(|_| true) && !self.members.is_new();
        let whereabouts = has_everybody.then(|| planner.repair_commit());
        let homeless = planner.copy_drafts(
            &drafts,
            self.snapshot.as_mut().map(|open| (open.started_at, &mut open.half_copied_after)),
        );

        match (whereabouts, &mut self.record.commit) {
            (Some(Some(whereabouts)), Some(commit)) => {
                for (piece, holders) in commit.pieces.iter_mut().zip(whereabouts) {
                    if holders.iter().any(|name| !piece.holders.contains(name)) {
                        piece.holders = holders;
                    }
                }
                if std::mem::take(&mut self.is_degraded) {
                    self.events.push(Event::RedundancyRestored { snapshot: commit.snapshot });
                }
            }
            (Some(None), Some(_)) => self.is_degraded = true,
            _ => {}
        }
        if let Some(piece) = homeless {
            self.abort_snapshot(now, format!("no other node can take a copy of block {}", piece.block));
            self.copies.retain(|order| order.piece.snapshot != piece.snapshot);
        }
    }
}

/// A piece of the open snapshot.
struct Draft {
    name: PieceName,
    host: Life,
    /// Known once its host has sealed it.
    digest: Option<Digest>,
}

struct Planner<'a> {
    now: Time,
    record: &'a Record,
    members: &'a Members,
    holders: Holders<'a>,
    spread: Spread,
    copies: &'a mut Copies,
    /// All nodes in an order that stays put, so that neighbours become partners and copysets stay few.
    ring: Vec<&'a Member>,
    /// How many pieces of other nodes' blocks each node holds or has been given, by snapshot.
    burden: BTreeMap<(crate::Epoch, Life), usize>,
}

impl<'a> Planner<'a> {
    fn new(
        now: Time,
        record: &'a Record,
        members: &'a Members,
        spread: Spread,
        copies: &'a mut Copies,
    ) -> Self {
        let mut ring: Vec<_> = members.facts().map(|facts| &facts.member).collect();
        ring.sort_by_key(|member| natural_order(&member.name));
        let held = members
            .facts()
            .flat_map(|facts| facts.holdings.iter().map(|(piece, _)| (*piece, facts.member.life)));
        let mut burden = BTreeMap::new();
        for (piece, life) in held.chain(copies.orders().iter().map(|order| (order.piece, order.to))) {
            if record.hosts.get(piece.block.0 as usize).is_none_or(|host| host.life != life) {
                *burden.entry((piece.snapshot, life)).or_default() += 1;
            }
        }
        Self { now, record, members, holders: members.holders(), spread, copies, ring, burden }
    }

    /// Orders for the open snapshot stand until it closes, so that the bulletin does not change with each.
    fn drop_finished(&mut self, drafts: &[Draft]) {
        let open = drafts.first().map(|draft| draft.name.snapshot);
        self.copies.retain(|order| match self.record.committed_piece(order.piece.block) {
            Some(piece) if piece.0 == order.piece => {
                order.digest.is_some() && !self.holders.include(piece, order.to)
            }
            _ => Some(order.piece.snapshot) == open,
        });
    }

    fn bring_pieces_to_hosts(&mut self) {
        for (block, host) in self.record.placement() {
            let Some(piece @ (name, digest)) = self.record.committed_piece(block) else { return };
            let is_coming = self.copies.of(name).iter().any(|transfer| transfer.order.to == host.life);
            if !is_coming && !self.holders.include(piece, host.life) {
                let from = self.copies.source(self.now, self.holders.of(piece), host.life);
                from.into_iter().for_each(|from| {
                    self.copies.order(self.now, (name, Some(digest)), (from, host.life), true)
                });
            }
        }
    }

    /// Returns who holds each piece, once all of them are held widely enough.
    fn repair_commit(&mut self) -> Option<Vec<Vec<String>>> {
        let mut is_whole = true;
        let mut whereabouts = Vec::new();
        for piece @ (name, digest) in
            self.record.shape.all_blocks().filter_map(|block| self.record.committed_piece(block))
        {
            let holders = self.holders.of(piece).to_vec();
            whereabouts.push(holders.iter().map(|member| member.name.clone()).collect());
            is_whole &= self.spread.is_met_by(&holders);
            let mut expected = holders.clone();
            expected
                .extend(self.copies.of(name).iter().filter_map(|transfer| self.member(transfer.order.to)));
            while !holders.is_empty() && !self.spread.is_met_by(&expected) {
                let Some(target) = self.choose(name, holders[0], &expected, &[]) else { break };
                let Some(from) = self.copies.source(self.now, &holders, target.life) else { break };
                self.order((name, Some(digest)), from, target, &mut expected);
            }
        }
        is_whole.then_some(whereabouts)
    }

    /// Returns a piece that has nowhere to go, if there is one.
    fn copy_drafts(
        &mut self,
        drafts: &[Draft],
        pace: Option<(Time, &mut Option<Duration>)>,
    ) -> Option<PieceName> {
        let (started_at, half_copied_after) = pace?;
        let holders = |draft: &Draft| {
            draft.digest.map_or(Vec::new(), |digest| self.holders.of((draft.name, digest)).to_vec())
        };
        let holders: Vec<_> = drafts.iter().map(holders).collect();
        if !drafts.is_empty()
            && holders.iter().filter(|holders| self.spread.is_met_by(holders)).count() * 2 >= drafts.len()
        {
            half_copied_after.get_or_insert(self.now - started_at);
        }
        let patience =
            half_copied_after.map_or(Duration::MAX, |half| STRAGGLER_MIN.max(half * STRAGGLER_FACTOR));
        for (draft, mut expected) in drafts.iter().zip(holders) {
            let host = self.member(draft.host)?;
            if draft.digest.is_none() {
                expected.push(host);
            } else if !expected.contains(&host) {
                // The host has lost what it sealed.
                return Some(draft.name);
            }
            // A straggler keeps going, but another copy is started beside it.
            let mut stragglers = Vec::new();
            for transfer in self.copies.of(draft.name) {
                let target = self.member(transfer.order.to).filter(|target| !expected.contains(target));
                let is_late = draft.digest.is_some() && self.now - transfer.ordered_at > patience;
                if is_late { &mut stragglers } else { &mut expected }.extend(target);
            }
            while !self.spread.is_met_by(&expected) {
                match self.choose(draft.name, host, &expected, &stragglers) {
                    Some(target) => self.order((draft.name, None), host.life, target, &mut expected),
                    None if stragglers.is_empty() => return Some(draft.name),
                    None => break,
                }
            }
        }
        None
    }

    fn member(&self, life: Life) -> Option<&'a Member> {
        self.members.facts_of(life).map(|facts| &facts.member)
    }

    fn order(
        &mut self,
        piece: (PieceName, Option<Digest>),
        from: Life,
        target: &'a Member,
        expected: &mut Vec<&'a Member>,
    ) {
        self.copies.order(self.now, piece, (from, target.life), false);
        *self.burden.entry((piece.0.snapshot, target.life)).or_default() += 1;
        expected.push(target);
    }

    /// Where the next copy of a piece goes: by choice to a node that has this block's last piece, since
    /// unchanged chunks need not travel there, and otherwise to the next one round the ring with least to do.
    fn choose(
        &self,
        piece: PieceName,
        source: &Member,
        expected: &[&Member],
        tried: &[&Member],
    ) -> Option<&'a Member> {
        let wants_domain = self.spread.wants_another_domain(expected);
        let is_possible = |target: &&Member| {
            expected.iter().chain(tried).all(|other| other.life != target.life)
                && !(wants_domain && expected.iter().any(|other| other.domain == target.domain))
                && self.copies.may_try(self.now, source.life, target.life)
        };
        let drawbacks = |target: &Member| {
            let burden = self.burden.get(&(piece.snapshot, target.life)).copied().unwrap_or(0);
            let trouble = (
                self.copies.failed_at(source.life, target.life),
                self.members.is_avoided(self.now, target.life),
            );
            (trouble, burden / (self.spread.copies_elsewhere()))
        };
        let place =
            self.ring.partition_point(|member| natural_order(&member.name) <= natural_order(&source.name));
        let (before, after) = self.ring.split_at(place);
        let mut best: Option<&Member> = None;
        for target in
            self.last_holders(piece.block).iter().chain(after).chain(before).copied().filter(is_possible)
        {
            if drawbacks(target) == ((None, false), 0) {
                return Some(target);
            }
            best = best.filter(|best| drawbacks(best) <= drawbacks(target)).or(Some(target));
        }
        best
    }

    fn last_holders(&self, block: Block) -> &[&'a Member] {
        self.record.committed_piece(block).map_or(&[], |piece| self.holders.of(piece))
    }
}
