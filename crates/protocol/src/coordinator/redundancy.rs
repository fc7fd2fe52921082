//! Gets every piece that matters onto enough nodes: the open snapshot's, and the newest commit's.

use super::Coordinator;
use super::planner::{Draft, Planner};
use super::targets::Spread;
use crate::{Block, Event, NodeName, PieceName, Saving, Stage, Step, Time};

impl Coordinator {
    pub(super) fn tend_redundancy(&mut self, now: Time) {
        if self.ending.is_some() {
            return self.copies.retain(|_| false);
        }
        let drafts = self.drafts();
        let spread = Spread::new(&self.settings, &self.members);
        let mut planner = Planner::new(now, &self.record, &self.members, spread, &mut self.copies);
        planner.drop_finished(&drafts);
        if self.phase.stage() == Stage::Fetch {
            planner.bring_pieces_to_hosts();
        }
        // Until everybody has reported, a missing copy may only be a late report.
        let has_everybody = self.members.have_all_reported() && !self.members.is_new();
        let whereabouts = has_everybody.then(|| planner.repair_commit());
        let is_settled = has_everybody && self.phase.stage() == Stage::Run && self.archivist.order.is_none();
        self.surplus = if is_settled { planner.surplus() } else { Vec::new() };
        let homeless = self.snapshot.as_mut().and_then(|open| {
            let patience = open.copy_patience(now, planner.are_half_copied(&drafts), &self.record);
            drafts.iter().find(|draft| !planner.copy_draft(draft, patience))
        });
        planner.warnings.into_iter().for_each(|warning| self.warn(warning));

        if let Some((is_whole, whereabouts)) = whereabouts {
            self.note_whereabouts(is_whole, whereabouts);
        }
        if let Some(&Draft { name, .. }) = homeless {
            self.abort_snapshot(now, format!("no other node can take a copy of block {}", name.block));
            self.copies.retain(|order| order.piece.snapshot != name.snapshot);
        }
    }

    /// Copies follow the pieces while these are written, so they are ordered together with the cut.
    fn drafts(&self) -> Vec<Draft> {
        let Some(open) = self.snapshot.as_ref().filter(|open| open.step >= Step::Cut) else {
            return Vec::new();
        };
        (self.record.shape.all_blocks().zip(self.blocks()).zip(self.savings(open.epoch)))
            .map(|((block, (host, facts)), (_, saving))| Draft {
                name: PieceName { snapshot: open.epoch, block },
                host: host.life,
                digest: if let Some(Saving::Saved(digest, _)) = saving { Some(*digest) } else { None },
                is_relayed: facts.is_some_and(|facts| facts.relayed == Some(open.epoch)),
            })
            .collect()
    }

    /// A new copy goes into the record at once, so that it can be asked for if its node is lost.
    fn note_whereabouts(&mut self, is_whole: bool, moves: Vec<(Block, Vec<NodeName>)>) {
        let Some(commit) = &mut self.record.commit else { return };
        for (block, holders) in moves {
            commit.pieces[block.0 as usize].move_to(holders);
        }
        if std::mem::replace(&mut self.is_degraded, !is_whole) && is_whole {
            self.events.push(Event::RedundancyRestored { snapshot: commit.snapshot });
        }
    }
}
