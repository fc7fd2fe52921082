//! One pass over the pieces, which orders the copies that are missing.

use super::copies::{Copies, Purpose};
use super::holders::Holders;
use super::members::Members;
use super::outliers::THROUGHPUT_FACTOR;
use super::placement::natural_order;
use super::targets::{Need, Spread, Targets};
use crate::{
    AgentInstance, Block, CopyOrder, Digest, Host, Member, NodeName, PieceName, Record, Settings, Time,
};
use std::collections::BTreeSet;
use std::time::Duration;

/// A copy from a host that is known to be slow gets so many times the usual patience. It is most likely late for that reason, and
/// a second one would halve its rate.
const SLOW_HOST_PATIENCE: u32 = 4;

/// A piece of the open snapshot.
pub(super) struct Draft {
    pub(super) name: PieceName,
    pub(super) host: AgentInstance,
    /// Known once its host has sealed it.
    pub(super) digest: Option<Digest>,
    pub(super) is_relayed: bool,
    /// Known with the digest: what a node has to fetch that holds the block's last piece, and one that does not.
    pub(super) bytes: [u64; 2],
}

pub(super) struct Planner<'a> {
    now: Time,
    record: &'a Record,
    members: &'a Members,
    holders: Holders<'a>,
    replicas: usize,
    spread: Spread,
    /// See [`Spread::for_commit`].
    for_commit: Spread,
    /// See [`Spread::without_leaving`].
    lasting: Option<Spread>,
    copies: &'a mut Copies,
    /// Costly in a large group, and most passes order nothing.
    targets: Option<Targets<'a>>,
    pub(super) warnings: Vec<String>,
}

impl<'a> Planner<'a> {
    pub(super) fn new(
        now: Time,
        record: &'a Record,
        members: &'a Members,
        settings: &Settings,
        copies: &'a mut Copies,
    ) -> Self {
        Self {
            now,
            record,
            members,
            holders: members.holders(),
            replicas: settings.replicas as usize,
            spread: Spread::new(settings, members),
            for_commit: Spread::for_commit(settings, members, copies),
            lasting: Spread::without_leaving(settings, members),
            copies,
            targets: None,
            warnings: Vec::new(),
        }
    }

    /// Orders for the open snapshot stand until it closes, so that the desired state does not change with each.
    pub(super) fn drop_finished(
        &mut self,
        drafts: &[Draft],
        awaited: &[((PieceName, Digest), AgentInstance)],
    ) {
        let open = drafts.first().map(|draft| draft.name.snapshot);
        let needlessly_slow = self.copies.orders().filter(|it| self.has_better_source(it));
        let needlessly_slow = BTreeSet::from_iter(needlessly_slow.map(|it| it.id));
        self.copies.retain(|order| match self.record.committed_piece(order.piece.block) {
            Some(piece) if piece.0 == order.piece => {
                order.digest.is_some()
                    && !self.holders.include(piece, order.to)
                    && !needlessly_slow.contains(&order.id)
            }
            _ if self.record.older.iter().any(|it| it.snapshot == order.piece.snapshot) => {
                let is_awaited = awaited.iter().any(|(piece, to)| (piece.0, *to) == (order.piece, order.to));
                (is_awaited || self.members.is_leaving(order.from))
                    && order.digest.is_some_and(|it| !self.holders.include((order.piece, it), order.to))
            }
            _ => Some(order.piece.snapshot) == open,
        });
    }

    /// A healthy holder, or a far less slow one, may have come back since a copy was ordered from a slow one.
    fn has_better_source(&self, order: &CopyOrder) -> bool {
        let is_better = |holder: &&Member| {
            let limit = |life| self.members.sending_limit(life) as f64;
            (!self.members.is_impaired(holder.life)
                || limit(holder.life) > limit(order.from) * THROUGHPUT_FACTOR)
                && self.members.is_fresh(self.now, holder.life)
                && self.copies.failed_at(holder.life, order.to).is_none()
        };
        self.members.is_impaired(order.from)
            && order.digest.is_some_and(|digest| self.holders.of((order.piece, digest)).iter().any(is_better))
    }

    pub(super) fn bring_pieces_to_hosts(&mut self) {
        for (block, host) in self.record.placement() {
            let Some(piece) = self.record.committed_piece(block) else { return };
            self.bring(piece, host.life, Purpose::Restore(piece.1));
        }
    }

    /// Begins the copies that the loss of `late` would call for. The blocks would then go to `heirs`, if enough.
    pub(super) fn forestall(&mut self, late: AgentInstance, heirs: &[Host]) {
        for (block, host) in self.record.placement() {
            let Some(piece) = self.record.committed_piece(block) else { return };
            let purpose = Purpose::Precaution { digest: piece.1, late };
            if let Some(heir) = heirs.get(block.0 as usize).filter(|_| host.life == late) {
                self.bring(piece, heir.life, purpose);
            }
            if self.holders.include(piece, late) {
                self.repair(piece, purpose);
            }
        }
    }

    pub(super) fn bring(&mut self, piece: (PieceName, Digest), to: AgentInstance, purpose: Purpose) {
        let is_coming = self.copies.of(piece.0).iter().any(|transfer| transfer.order.to == to);
        if !is_coming
            && !self.holders.include(piece, to)
            && let Some(from) = self.copies.source(self.now, self.members, &self.sources(piece, purpose), to)
            && let Some(target) = self.member(to)
        {
            self.order(piece.0, purpose, from, target);
        }
    }

    fn sources(&self, piece: (PieceName, Digest), purpose: Purpose) -> Vec<&'a Member> {
        self.holders.of(piece).iter().copied().filter(|holder| Some(holder.life) != purpose.late()).collect()
    }

    /// Returns whether all pieces are held widely enough, and who holds those that have gained a holder or shed one.
    pub(super) fn repair_commit(&mut self) -> (bool, Vec<(Block, Vec<NodeName>)>) {
        let record = self.record;
        let pieces = || record.shape.all_blocks().filter_map(|block| record.committed_piece(block));
        let lacking =
            Vec::from_iter(pieces().filter(|&piece| !self.spread.is_met_by(self.holders.of(piece))));
        pieces().for_each(|piece| self.hand_over(piece));
        lacking.iter().for_each(|&piece| self.repair(piece, Purpose::Repair(piece.1)));
        if self.lasting.is_some() {
            for piece in record.unarchived_older_pieces() {
                if self.holders.of(piece).iter().all(|holder| self.members.is_leaving(holder.life)) {
                    self.hand_over(piece);
                }
            }
        }
        let recorded = record.commit.iter().flat_map(|commit| &commit.pieces);
        let moves = pieces().zip(recorded).filter_map(|(piece, recorded)| {
            let holders = self.holders.of(piece);
            let names = || holders.iter().map(|member| &member.name);
            let has_shed = holders.len() < recorded.holders.len() && self.spread.is_met_by(holders);
            (has_shed || names().any(|name| !recorded.holders.contains(name)))
                .then(|| (piece.0.block, names().cloned().collect()))
        });
        (lacking.is_empty(), moves.collect())
    }

    fn repair(&mut self, piece: (PieceName, Digest), purpose: Purpose) {
        let late = purpose.late().and_then(|late| self.member(late));
        self.add_copies(piece, purpose, self.spread, late.as_slice());
    }

    /// Replaces the copies on nodes that are leaving.
    fn hand_over(&mut self, piece: (PieceName, Digest)) {
        let Some(lasting) = self.lasting.filter(|_| !self.will_last(self.holders.of(piece))) else { return };
        let members = self.members;
        let leaving = members.facts().map(|facts| &facts.member).filter(|it| members.is_leaving(it.life));
        self.add_copies(piece, Purpose::Repair(piece.1), lasting, &Vec::from_iter(leaving));
    }

    fn will_last(&self, holders: &[&Member]) -> bool {
        let staying = holders.iter().copied().filter(|holder| !self.members.is_leaving(holder.life));
        self.lasting.is_none_or(|lasting| lasting.is_met_by(&Vec::from_iter(staying)))
    }

    /// Until `spread` is met without the nodes that are `unfit`.
    fn add_copies(
        &mut self,
        piece @ (name, _): (PieceName, Digest),
        purpose: Purpose,
        spread: Spread,
        unfit: &[&'a Member],
    ) {
        let holders = self.sources(piece, purpose);
        let coming = self.copies.of(name).iter().filter_map(|transfer| self.member(transfer.order.to));
        let mut expected = Vec::from_iter(holders.iter().copied().chain(coming));
        expected.retain(|member| unfit.iter().all(|other| other.life != member.life));
        while !spread.is_met_by(&expected)
            && let Some(&source) = holders.first()
            && let Some(target) = self.choose_for(spread, name, source, &expected, unfit)
            && let Some(from) = self.copies.source(self.now, self.members, &holders, target.life)
        {
            self.order(name, purpose, from, target);
            expected.push(target);
        }
    }

    /// The copies that are not needed, such as those of a node that was replaced and has come back. The choice
    /// depends on nothing but the host and the holders, so the next coordinator does not make another.
    pub(super) fn surplus(&self) -> Vec<(PieceName, AgentInstance)> {
        let mut surplus = Vec::new();
        for (block, host) in self.record.placement() {
            let Some(piece) = self.record.committed_piece(block) else { break };
            if self.spread.is_exceeded_by(self.holders.of(piece)) && self.copies.of(piece.0).is_empty() {
                let mut holders = self.holders.of(piece).to_vec();
                holders.sort_by_key(|it| {
                    (it.life != host.life, self.members.is_leaving(it.life), natural_order(&it.name))
                });
                let suffice = |holders| self.spread.is_met_by(holders) && self.will_last(holders);
                let needed = (0..holders.len()).find(|&count| suffice(&holders[..count]));
                let others = &holders[needed.unwrap_or(holders.len())..];
                surplus.extend(others.iter().map(|holder| (piece.0, holder.life)));
            }
        }
        surplus
    }

    /// Once half of the pieces have their copies: the most bytes that one of those has taken.
    pub(super) fn bytes_of_copied_half(&self, drafts: &[Draft]) -> Option<u64> {
        let copied =
            Vec::from_iter(drafts.iter().filter(|it| self.for_commit.is_met_by(self.holders_of(it))));
        let bytes = copied.iter().flat_map(|&draft| {
            let others = self.holders_of(draft).iter().filter(|holder| holder.life != draft.host);
            others.map(|holder| self.bytes_to_copy(draft, holder))
        });
        (!copied.is_empty() && copied.len() * 2 >= drafts.len()).then(|| bytes.max().unwrap_or(0))
    }

    fn bytes_to_copy(&self, draft: &Draft, to: &Member) -> u64 {
        let last = self.record.committed_piece(draft.name.block);
        draft.bytes[usize::from(!last.is_some_and(|piece| self.holders.include(piece, to.life)))]
    }

    /// Returns false if the piece cannot get its copies. One that takes longer than the `patience` for its bytes keeps
    /// going, but another is started beside it. All come over the host's one link, so that one is not replaced in its turn,
    /// unless its own target is known to be slow.
    pub(super) fn copy_draft(&mut self, draft: &Draft, patience: impl Fn(u64) -> Duration) -> bool {
        let mut expected = self.holders_of(draft).to_vec();
        let Some(host) = self.member(draft.host) else { return false };
        if draft.is_relayed {
            return self.copy_relayed(draft, host);
        } else if draft.digest.is_none() {
            expected.push(host);
        } else if expected.iter().all(|holder| holder.life != host.life) {
            // The host has lost what it sealed.
            return false;
        }
        let mut stragglers = Vec::new();
        for (index, transfer) in self.copies.of(draft.name).iter().enumerate() {
            let has_arrived = expected.iter().any(|holder| holder.life == transfer.order.to);
            let Some(target) = self.member(transfer.order.to).filter(|_| !has_arrived) else { continue };
            let is_hosts_fault =
                self.members.is_impaired(host.life) && !self.members.is_impaired(target.life);
            let times = if is_hosts_fault { SLOW_HOST_PATIENCE } else { 1 };
            let is_late = draft.digest.is_some()
                && self.now - transfer.ordered_at
                    > patience(self.bytes_to_copy(draft, target)).saturating_mul(times)
                && (index + 1 < self.replicas
                    || self.members.is_impaired(target.life)
                    || self.members.hangs(target.life));
            if is_late { &mut stragglers } else { &mut expected }.push(target);
        }
        while !self.for_commit.is_met_by(&expected) {
            let Some(target) = self.choose(draft.name, host, &expected, &stragglers) else {
                return !stragglers.is_empty();
            };
            self.order(draft.name, Purpose::Draft, host.life, target);
            expected.push(target);
            if let Some(slow) = stragglers.last()
                && self.copies.distrust(self.now, host.life, slow.life)
            {
                self.warnings
                    .push(format!("{} is slow to take a copy, so {} gets one", slow.name, target.name));
            }
        }
        true
    }

    /// The host hands the piece to one peer, once; the other copies are made from that one.
    fn copy_relayed(&mut self, draft: &Draft, host: &'a Member) -> bool {
        let mut expected = self.holders_of(draft).to_vec();
        let targets = self.copies.of(draft.name).iter().filter_map(|transfer| self.member(transfer.order.to));
        let coming = Vec::from_iter(targets.filter(|target| !expected.contains(target)));
        let Some(&source) = expected.first() else {
            if coming.is_empty() {
                let first = self.choose(draft.name, host, &[], &[host]).filter(|_| draft.digest.is_none());
                let Some(first) = first else { return false };
                self.order(draft.name, Purpose::Draft, host.life, first);
            }
            return true;
        };
        expected.extend(coming);
        while !self.for_commit.is_met_by(&expected) {
            let Some(target) = self.choose(draft.name, source, &expected, &[host]) else { return false };
            self.order(draft.name, Purpose::Draft, source.life, target);
            expected.push(target);
        }
        true
    }

    fn holders_of(&self, draft: &Draft) -> &[&'a Member] {
        draft.digest.map_or(&[], |digest| self.holders.of((draft.name, digest)))
    }

    fn member(&self, life: AgentInstance) -> Option<&'a Member> {
        self.members.facts_of(life).map(|facts| &facts.member)
    }

    fn choose(
        &mut self,
        piece: PieceName,
        source: &'a Member,
        expected: &[&'a Member],
        unfit: &[&'a Member],
    ) -> Option<&'a Member> {
        self.choose_for(self.for_commit, piece, source, expected, unfit)
    }

    fn choose_for(
        &mut self,
        spread: Spread,
        piece: PieceName,
        source: &'a Member,
        expected: &[&'a Member],
        unfit: &[&'a Member],
    ) -> Option<&'a Member> {
        let commit = self.record.commit.as_ref();
        let partners = commit.map_or(&[][..], |commit| &commit.pieces[piece.block.0 as usize].holders);
        let survey = || Targets::new(self.now, self.record, self.members, self.copies);
        let need = Need { piece, spread, source, expected, unfit, partners };
        self.targets.get_or_insert_with(survey).choose(&need, self.copies)
    }

    fn order(&mut self, piece: PieceName, purpose: Purpose, from: AgentInstance, target: &Member) {
        self.copies.order(self.now, piece, purpose, from, target.life);
        self.targets.iter_mut().for_each(|targets| targets.handle_order(piece, target));
    }
}
