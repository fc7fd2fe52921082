//! The job's output on shared storage, with its undo journal. Each rank appends to a part of its own.

use cutline_protocol::{Epoch, Rank};

#[derive(Clone, Hash)]
pub(crate) struct SharedFile {
    /// Each line with the epoch that it was written in.
    parts: Vec<Vec<(Epoch, u64)>>,
    /// The undo records of earlier epochs have been dropped.
    undoable_from: Epoch,
}

impl SharedFile {
    pub(crate) fn new(ranks: u32) -> Self {
        Self { parts: vec![Vec::new(); ranks as usize], undoable_from: Epoch(0) }
    }

    /// Returns how many lines came before.
    pub(crate) fn append(&mut self, rank: Rank, epoch: Epoch, line: u64) -> usize {
        let part = &mut self.parts[rank.0 as usize];
        part.push((epoch, line));
        part.len() - 1
    }

    pub(crate) fn forget_before(&mut self, committed: Epoch) {
        self.undoable_from = self.undoable_from.max(committed);
    }

    pub(crate) fn rewind(&mut self, snapshot: Epoch) {
        let undone_from = snapshot.max(self.undoable_from);
        self.parts.iter_mut().for_each(|part| part.retain(|(epoch, _)| *epoch < undone_from));
    }

    pub(crate) fn lines(&self) -> Vec<Vec<u64>> {
        self.parts.iter().map(|part| part.iter().map(|(_, line)| *line).collect()).collect()
    }
}
