//! Who holds which piece. It is built for every decision, so it is three flat lists and not a map.

use crate::{AgentInstance, Digest, Member, NodeReport, PieceName};
use std::ops::Range;

pub(super) struct Holders<'a> {
    /// Sorted by block. Equal ones are in the order of the roster.
    pieces: Vec<&'a (PieceName, Digest)>,
    /// The holder of each.
    members: Vec<&'a Member>,
    /// Where each block's are, if it is among the first. The others are searched for.
    blocks: Vec<Range<usize>>,
}

impl<'a> Holders<'a> {
    pub(super) fn among(nodes: impl Iterator<Item = &'a NodeReport>) -> Self {
        let held = |facts: &'a NodeReport| {
            facts.holdings.iter().map(|piece| (piece.0.block.0, piece, &facts.member))
        };
        let mut held = Vec::from_iter(nodes.flat_map(held));
        held.sort_by(|a, b| (a.0, a.1).cmp(&(b.0, b.1)));
        let mut blocks = vec![0..0; held.last().map_or(0, |last| last.0 as usize + 1).min(held.len())];
        let mut start = 0;
        for run in held.chunk_by(|a, b| a.0 == b.0) {
            blocks.get_mut(run[0].0 as usize).into_iter().for_each(|block| *block = start..start + run.len());
            start += run.len();
        }
        let (pieces, members) = held.into_iter().map(|(_, piece, member)| (piece, member)).unzip();
        Self { pieces, members, blocks }
    }

    pub(super) fn of(&self, piece: (PieceName, Digest)) -> &[&'a Member] {
        let near = self.blocks.get(piece.0.block.0 as usize).cloned().unwrap_or(0..self.pieces.len());
        let (pieces, members) = (&self.pieces[near.clone()], &self.members[near]);
        let order = |other: &(PieceName, Digest)| (other.0.block, other).cmp(&(piece.0.block, &piece));
        &members
            [pieces.partition_point(|it| order(it).is_lt())..pieces.partition_point(|it| order(it).is_le())]
    }

    pub(super) fn include(&self, piece: (PieceName, Digest), life: AgentInstance) -> bool {
        self.of(piece).iter().any(|member| member.life == life)
    }
}
