//! What an agent's store keeps, and what it takes to the archive or from it.

use super::Agent;
use crate::{Bulletin, Keep, PieceName, Task};

impl Agent {
    pub(super) fn collect(&mut self, bulletin: &Bulletin, work: &mut impl FnMut(Task)) {
        let (record, committed) = (&bulletin.record, bulletin.record.restore_point());
        let undecided_from = bulletin.orders.snapshot.map_or(record.last_snapshot.next(), |(open, _)| open);
        let older = Vec::from_iter(record.older.iter().map(|commit| commit.snapshot));
        let undo_from = record.oldest_kept();
        let own_surplus = bulletin.orders.surplus.iter().filter(|(_, life)| *life == self.facts.member.life);
        let surplus = own_surplus.map(|(piece, _)| *piece).collect();
        let keep = Keep { committed, older, undo_from, undecided_from, surplus };
        if self.keep.replace(keep.clone()).as_ref() != Some(&keep) {
            work(Task::Collect(keep));
        }
    }

    pub(super) fn archive(&mut self, bulletin: &Bulletin, work: &mut impl FnMut(Task)) {
        let Some(order) = &bulletin.orders.archive else { return };
        let is_new = self.archiving.replace(order.id) != Some(order.id);
        let Some(commit) = bulletin.record.kept(order.snapshot).filter(|_| is_new) else { return };
        let errands = bulletin.record.shape.all_blocks().zip(&commit.pieces).zip(&order.couriers);
        let pieces: Vec<_> = errands
            .filter(|(_, courier)| **courier == self.facts.member.life)
            .map(|((block, piece), _)| (PieceName { snapshot: order.snapshot, block }, piece.digest))
            .collect();
        if !pieces.is_empty() {
            work(Task::Archive(order.id, pieces));
        }
    }

    /// Gets the pieces of this node's blocks that no node holds.
    pub(super) fn unarchive(&self, bulletin: &Bulletin, work: &mut impl FnMut(Task)) {
        let Some(commit) = &bulletin.record.commit else { return };
        for block in self.blocks(bulletin) {
            let piece = &commit.pieces[block.0 as usize];
            if piece.holders.is_empty() {
                let name = PieceName { snapshot: commit.snapshot, block };
                work(Task::Unarchive(self.facts.incarnation, (name, piece.digest)));
            }
        }
    }
}
