//! The job's output on shared storage, with its undo journal. Each rank appends to a part of its own.

use crate::program::Pattern;
use cutline_protocol::{Epoch, Rank};
use std::cell::Cell;
use std::hash::{Hash, Hasher};

#[derive(Clone)]
pub(crate) struct SharedFile {
    /// Each line with the epoch that it was written in.
    parts: Vec<Vec<(Epoch, u64)>>,
    /// The undo records of earlier epochs have been dropped.
    undoable_from: Epoch,
    /// It has been found right, and not changed since. Every node that exits asks, and there may be thousands.
    is_known_right: Cell<bool>,
}

impl Hash for SharedFile {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.parts, self.undoable_from).hash(hasher);
    }
}

impl SharedFile {
    pub(crate) fn new(ranks: u32) -> Self {
        Self {
            parts: vec![Vec::new(); ranks as usize],
            undoable_from: Epoch(0),
            is_known_right: Cell::new(false),
        }
    }

    /// Returns how many lines came before.
    pub(crate) fn append(&mut self, rank: Rank, epoch: Epoch, line: u64) -> usize {
        self.is_known_right.set(false);
        let part = &mut self.parts[rank.0 as usize];
        part.push((epoch, line));
        part.len() - 1
    }

    pub(crate) fn forget_before(&mut self, committed: Epoch) {
        self.undoable_from = self.undoable_from.max(committed);
    }

    pub(crate) fn rewind(&mut self, snapshot: Epoch) {
        self.is_known_right.set(false);
        let undone_from = snapshot.max(self.undoable_from);
        self.parts.iter_mut().for_each(|part| part.retain(|(epoch, _)| *epoch < undone_from));
    }

    pub(crate) fn is_plain_run_of(&self, pattern: Pattern) -> bool {
        self.is_known_right.set(self.is_known_right.get() || self.lines() == pattern.plain_run());
        self.is_known_right.get()
    }

    pub(crate) fn lines(&self) -> Vec<Vec<u64>> {
        self.parts.iter().map(|part| part.iter().map(|(_, line)| *line).collect()).collect()
    }
}
