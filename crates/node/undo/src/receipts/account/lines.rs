//! What the receipts say of a log: what the rollback has left and the job's lines stay where they are, except for the very
//! bytes that the job overwrites or erases.

use super::{Account, Bytes, CELL_BYTES, Cell, Piece, overlapping};
use rangemap::RangeSet;
use std::io;

impl Piece {
    fn is_line(&self) -> bool {
        self.how.is_baseline || self.how.is_append
    }

    fn may_collide(&self, first_collision: Option<u64>) -> bool {
        first_collision.is_some_and(|it| self.range.end > it)
    }
}

impl Account {
    fn has_several_writers(&self) -> bool {
        let mut writers = self.pieces.iter().filter(|it| !it.how.is_baseline).map(|it| it.by.writer);
        writers.next().is_some_and(|first| writers.any(|it| it != first))
    }

    /// Appends from several clients of a file server may overwrite one another. But then one of them has expected a size that
    /// was out of date, so its receipt lies on another's, or has been taken back.
    /// This is the offset of the first such race. The lines before it are where their receipts say.
    fn first_collision(&self, is_remote: bool) -> Option<u64> {
        if !is_remote || !self.has_several_writers() {
            return None;
        }
        let mut groups = self.cells().flat_map(|it| overlapping(it.iter()));
        let raced = groups.find(|it| it.len() > 1).map(|it| it[0].range.start);
        let erased = (!self.erased.is_empty()).then_some(0);
        [raced, self.unknown.first().map(|it| it.start), erased].into_iter().flatten().min()
    }

    /// Whether the piece is known to have been at its place. An append counts on a file server even before it has returned,
    /// since that receipt may still be in the client's cache.
    fn is_placed(&self, piece: &Piece, (is_remote, collision): (bool, Option<u64>)) -> bool {
        !piece.is_erasure
            && (!piece.how.is_append
                || (!piece.may_collide(collision) && (is_remote || self.has_returned(piece))))
    }

    /// How much of a log of `size_bytes` only an edit can change.
    pub(crate) fn lasting_bytes(&self, size_bytes: u64, is_remote: bool) -> u64 {
        let collision = self.first_collision(is_remote);
        if self.origins != 1 {
            return 0;
        } else if self.erased.is_empty() && collision.is_none() {
            return size_bytes;
        }
        let placed = self.pieces.iter().filter(|it| self.is_placed(it, (is_remote, collision)));
        let ends = placed.flat_map(|it| self.erased.gaps(&it.range)).map(|it| it.end);
        ends.max().map_or(0, |it| it.min(size_bytes))
    }

    pub(super) fn lacks_lines(&self, bytes: &mut Bytes, is_remote: bool) -> io::Result<bool> {
        let (collision, is_shared) =
            (self.first_collision(is_remote), is_remote && self.has_several_writers());
        for pieces in self.cells().filter(|_| self.origins == 1) {
            let now = bytes.cell(pieces[0].range.start)?;
            let mut groups = overlapping(pieces.iter().filter(|it| !it.is_erasure));
            // A client may send a whole page, with zeros where it has not heard of another's line.
            let may_be_lost = |it: &&Piece| {
                it.how.is_append
                    && (it.may_collide(collision) || (is_shared && now.bytes(&it.range).contains(&0)))
            };
            groups.retain(|group| !group.iter().any(may_be_lost));
            let is_placed = |it: &Piece| self.is_placed(it, (is_remote, collision));
            if groups.iter().any(|group| self.lacks_bytes_of(group, now, is_placed)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a log on a file server has `data` that no receipt tells of, before its first race.
    pub(super) fn has_other_lines(&self, bytes: &mut Bytes, data: &RangeSet<u64>) -> io::Result<bool> {
        let unraced = data & &crate::bytes::ranges(0..self.first_collision(true).unwrap_or(u64::MAX));
        Ok(self.origins == 1
            && !self.unwritten_news(unraced, (bytes, &mut Bytes::new(0, |_, _| Ok(()))))?.is_empty())
    }

    /// For pieces that overlap, in the order of their starts.
    fn lacks_bytes_of(&self, group: &[&Piece], now: Cell, is_placed: impl Fn(&Piece) -> bool) -> bool {
        let is_open = |at: u64| self.erased.contains_key(&at) || self.unknown.contains(&at);
        let placed = || group.iter().filter(|it| is_placed(it));
        // A line lands on another only if the log has been cut.
        let lines = || placed().filter(|it| it.is_line()).map(|it| &it.range);
        if lines().zip(lines().skip(1)).any(|(one, next)| next.start < one.end && !is_open(next.start)) {
            return true;
        }
        let mut changed = placed().filter(|it| !now.holds(it));
        let Some(found) = self.found.get(&(group[0].range.start / CELL_BYTES * CELL_BYTES)) else {
            // The job has replaced the whole cell, or has changed it before the file was watched as a log.
            let is_overwritten = group.iter().any(|it| !it.is_line() && now.holds(it));
            let is_touched =
                |it: &&Piece| self.erased.overlaps(&it.range) || self.unknown.overlaps(&it.range);
            return changed.next().is_some() && !is_overwritten && !group.iter().any(is_touched);
        };
        // The offsets at which the cell has a piece's bytes. Any state of the cell in which the piece is whole tells those.
        let intact = |piece: &Piece| {
            let whole =
                std::iter::once(now).chain(found.iter().map(|it| Cell(it))).find(|it| it.holds(piece));
            let bytes = piece.range.clone().map(|at| at..at + 1);
            RangeSet::from_iter(bytes.filter(|at| whole.is_some_and(|it| it.bytes(at) == now.bytes(at))))
        };
        // The writes that are whole come first, so a header that has been rewritten many times costs no search.
        let overwrites = || group.iter().filter(|it| !it.is_line());
        let mut overwritten =
            RangeSet::from_iter(overwrites().filter(|it| now.holds(it)).map(|it| it.range.clone()));
        for piece in overwrites() {
            if overwritten.gaps(&piece.range).next().is_some() {
                overwritten.extend(intact(piece));
            }
        }
        changed.any(|piece| {
            let intact = std::cell::LazyCell::new(|| intact(piece));
            overwritten.gaps(&piece.range).flatten().any(|at| !is_open(at) && !intact.contains(&at))
        })
    }
}
