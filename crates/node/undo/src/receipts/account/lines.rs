//! What the receipts say of a log: what the rollback has left and the job's lines stay where they are.

use super::{Account, Bytes, CELL_BYTES, Cell, Piece, overlapping};
use std::io;

impl Account {
    /// Appends from several clients of a file server overwrite one another.
    fn may_collide(&self, is_remote: bool) -> bool {
        let mut writers = self.pieces.iter().filter(|it| !it.how.is_baseline).map(|it| it.by.writer);
        is_remote && writers.next().is_some_and(|first| writers.any(|it| it != first))
    }

    /// The pieces whose places are known, and whose starts the job has not erased. It may do more to the log now than
    /// append, as the lost work had.
    fn own_lines(&self, is_remote: bool) -> impl Iterator<Item = &Piece> {
        let may_collide = self.may_collide(is_remote);
        let is_line = move |it: &&Piece| it.how.is_baseline || (it.how.is_append && !is_remote);
        let cells = self.cells().filter(|_| self.origins == 1);
        let groups = cells.flat_map(|it| overlapping(it.iter().filter(|it| !it.is_erasure)));
        // Local appends never overlap, unless one was not made or somebody has cut the log.
        groups.filter(move |group| group.len() == 1 || group.iter().all(is_line)).flatten().filter(
            move |it| {
                let is_placed =
                    !it.how.is_append || if is_remote { !may_collide } else { self.has_returned(it) };
                is_placed && !self.unknown.overlaps(&it.range) && !self.erased.contains_key(&it.range.start)
            },
        )
    }

    /// How much of a log of `size_bytes` only an edit can change.
    pub(crate) fn lasting_bytes(&self, size_bytes: u64, is_remote: bool) -> u64 {
        match self.origins == 1 && self.erased.is_empty() && !self.may_collide(is_remote) {
            true => size_bytes,
            false => self.own_lines(is_remote).last().map_or(0, |it| it.range.end.min(size_bytes)),
        }
    }

    pub(super) fn lacks_lines(&self, bytes: &mut Bytes, is_remote: bool) -> io::Result<bool> {
        for piece in self.own_lines(is_remote) {
            let was_whole = || {
                let found = self.found.get(&(piece.range.start / CELL_BYTES * CELL_BYTES));
                let is_line = piece.how.is_baseline || piece.how.is_append;
                found.filter(|_| is_line).is_none_or(|all| all.iter().any(|it| Cell(it).holds(piece)))
            };
            if !(bytes.cell(piece.range.start)?.holds(piece)
                || (self.erased.overlaps(&piece.range) && was_whole()))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
