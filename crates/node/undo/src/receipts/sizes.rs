//! Tells from a file's receipts whether another program has lengthened it.
//!
//! Each receipt has the size that its call has found. A size that none of the job's calls can have left is somebody else's
//! doing, even if the job has since overwritten those bytes or cut them off. That holds only while no receipt is missing.

use super::timeline::Timeline;
use super::{Change, log};
use crate::identity::FileId;
use crate::past::Successors;
use crate::records::Records;
use cutline_protocol::Epoch;
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

/// In place of the size at which the receipts begin, if that is not known.
pub(crate) const UNKNOWN: u64 = u64::MAX;

/// A process's last call, until a later receipt shows that it has returned.
#[derive(Debug)]
enum Call {
    Write { range: Range<u64>, found_bytes: Option<u64>, is_append: bool },
    Erase { start: u64 },
}

/// What one process has done to the file.
#[derive(Debug, Default)]
struct Writer {
    /// The size that it has found at its first change, and each later one that was above `bound`.
    first: Option<u64>,
    surprises: BTreeSet<u64>,
    /// An earlier call of its own, such as a `splice`, has not looked at the size and can have left that one.
    is_first_own: bool,
    /// The file is no longer than this, unless somebody else has lengthened it.
    bound: u64,
    /// The sizes that its calls can have left, and more that they can have if another process has just shortened the file.
    left: RangeSet<u64>,
    left_in_race: RangeSet<u64>,
    has_erased: bool,
    /// While another of its threads may have been about to write.
    has_erased_in_race: bool,
    has_overwritten: bool,
    last: Option<Call>,
    /// Other machines may not have sent the receipts that explain what it finds from here on.
    is_blind: bool,
}

impl Writer {
    fn find(&mut self, size_bytes: u64) {
        match self.first {
            _ if self.is_blind => {}
            None => (self.first, self.is_first_own) = (Some(size_bytes), size_bytes <= self.bound),
            Some(_) => self.surprises.extend((size_bytes > self.bound).then_some(size_bytes)),
        }
        self.bound = self.bound.max(size_bytes);
    }

    /// A write shows each size on the way to its end.
    fn sizes_of(range: &Range<u64>, found_bytes: Option<u64>) -> Range<u64> {
        found_bytes.map_or(range.start, |it| range.start.max(it.saturating_add(1)))
            ..range.end.saturating_add(1)
    }

    fn lengthen(&mut self, range: &Range<u64>, found_bytes: Option<u64>) {
        self.left.extend(Some(Self::sizes_of(range, found_bytes)).filter(|it| !it.is_empty()));
        self.left_in_race.extend(Some(Self::sizes_of(range, None)).filter(|it| !it.is_empty()));
        self.bound = self.bound.max(range.end);
    }

    fn apply(&mut self, call: &Call) {
        match call {
            Call::Write { range, found_bytes, .. } => self.lengthen(range, *found_bytes),
            Call::Erase { .. } => self.lengthen(&(0..u64::MAX), None),
        }
    }

    fn add(&mut self, change: Change) {
        match (self.last.take(), &change) {
            (Some(Call::Write { is_append: true, .. }), Change::Withdrawn) => return,
            (Some(last @ Call::Erase { .. }), Change::Unknown(_)) => return self.last = Some(last),
            (Some(Call::Erase { start }), &Change::Resized { size_bytes, is_only_thread }) => {
                // Only a truncation tells what it has left, if another process has come before the look at the size.
                let (bound, left) =
                    (self.bound, if size_bytes == start { start..start } else { 0..u64::MAX });
                self.lengthen(&left, None);
                self.has_erased_in_race |= !is_only_thread;
                return self.bound = if is_only_thread { size_bytes } else { bound.max(size_bytes) };
            }
            (last, _) => last.iter().for_each(|it| self.apply(it)),
        }
        match change {
            Change::Write { range, how, .. } => {
                how.found_bytes.inspect(|it| self.find(*it));
                self.has_overwritten |= !how.is_append;
                self.last =
                    Some(Call::Write { range, found_bytes: how.found_bytes, is_append: how.is_append });
            }
            Change::Erase { range, found_bytes, .. } => {
                self.find(found_bytes);
                (self.has_erased, self.last) = (true, Some(Call::Erase { start: range.start }));
            }
            Change::Unknown(range) => {
                self.has_overwritten = true;
                self.lengthen(&range, None);
            }
            Change::Mapped(_) => self.has_overwritten = true,
            Change::Baseline { .. } => self.lengthen(&(0..u64::MAX), None),
            Change::Created => self.find(0),
            Change::Resized { .. }
            | Change::Made(..)
            | Change::Closed
            | Change::Sent
            | Change::Withdrawn
            | Change::Found { .. } => {}
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sizes {
    /// By whether the receipts are of the time in question, and by process. Those from before only explain sizes, since a
    /// rank that has not cut yet may write after one that has.
    writers: BTreeMap<(bool, u64), Writer>,
    is_new: bool,
    timeline: Timeline,
    /// How far a write may have lengthened the file that has landed elsewhere than its receipt says, and has no new one yet.
    astray_bytes: u64,
    /// Of the receipts.
    pub count: u64,
}

impl Sizes {
    /// The time in question begins with the epoch `first`. Sizes that were found from `end` on do not count. Each of `files`
    /// comes with whether it may lie on a file server, where processes take no turns to append.
    pub(crate) fn read(
        files: &BTreeMap<FileId, bool>,
        (epochs, Range { start: first, end }): (&[Records], Range<Epoch>),
        successors: &Successors,
    ) -> io::Result<BTreeMap<FileId, Self>> {
        let mut all = BTreeMap::from_iter(files.keys().map(|it| (*it, Self::default())));
        log::for_each(
            if files.is_empty() { &[] } else { epochs },
            successors,
            |records, (writer, at), file, change| {
                if let Some(sizes) = all.get_mut(&file) {
                    sizes.add((records.epoch >= first, writer), (at, change), records.epoch < end);
                }
            },
        )?;
        all.iter_mut().for_each(|(file, it)| it.finish(files[file]));
        Ok(all)
    }

    fn add(&mut self, writer: (bool, u64), (at, change): (log::At, Change), may_look: bool) {
        self.timeline.add(writer, at, &change, may_look);
        self.count += 1;
        self.is_new |= writer.0 && matches!(change, Change::Created);
        let writer = self.writers.entry(writer).or_default();
        writer.is_blind = !may_look;
        writer.add(change);
    }

    fn finish(&mut self, is_remote: bool) {
        let processes = BTreeSet::from_iter(self.writers.keys().map(|it| it.1));
        let take_turns = !is_remote && self.writers.values().all(|it| !it.has_erased && !it.has_overwritten);
        for writer in self.writers.values_mut() {
            let Some(last) = writer.last.take() else { continue };
            if let Call::Write { range, .. } = &last
                && processes.len() > 1
                && !take_turns
            {
                self.astray_bytes = self.astray_bytes.saturating_add(range.end - range.start);
            }
            writer.apply(&last);
        }
    }

    fn current(&self) -> impl Iterator<Item = (u64, &Writer)> {
        self.writers.iter().filter(|it| it.0.0).map(|(key, it)| (key.1, it))
    }

    pub(crate) fn is_written(&self) -> bool {
        self.current().next().is_some()
    }

    /// Whether the calls of a writer that passes `test` can have left that size.
    fn is_left_by(&self, size_bytes: u64, test: impl Fn((bool, u64)) -> bool) -> bool {
        let near = size_bytes.saturating_sub(self.astray_bytes)..size_bytes.saturating_add(1);
        let erasers =
            Vec::from_iter(self.writers.iter().filter(|it| it.1.has_erased).map(|it| it.0.1).take(3));
        self.writers.iter().filter(|it| test(*it.0)).any(|(key, it)| {
            let may_race = it.has_erased_in_race || erasers.iter().any(|other| *other != key.1);
            if may_race { &it.left_in_race } else { &it.left }.overlaps(&near)
        })
    }

    pub(crate) fn may_have_left(&self, size_bytes: u64) -> bool {
        self.is_left_by(size_bytes, |(is_current, _)| is_current)
    }

    fn is_within(&self, size_bytes: u64, start_bytes: u64) -> bool {
        size_bytes <= if self.is_new { 0 } else { start_bytes }.saturating_add(self.astray_bytes)
    }

    /// The sizes that the job's calls have found, and that another program must have made of `start_bytes`.
    pub(crate) fn foreign(&self, start_bytes: u64) -> BTreeSet<u64> {
        let mut all = self.excess(start_bytes).0;
        for (id, writer) in self.current() {
            let first = writer.first.filter(|it| !writer.is_first_own && !self.is_within(*it, start_bytes));
            all.extend(first.filter(|it| !self.is_left_by(*it, |key| key != (true, id))));
            all.extend(writer.surprises.iter().filter(|it| !self.is_left_by(**it, |key| key.1 != id)));
        }
        all
    }

    pub(crate) fn was_cut_short(&self) -> bool {
        self.timeline.was_cut_short()
    }

    /// See [`Timeline::excess`].
    pub(crate) fn excess(&self, start_bytes: u64) -> (BTreeSet<u64>, u64) {
        self.timeline.excess(if self.is_new { 0 } else { start_bytes }, self.astray_bytes)
    }

    /// Whether the file can have this size after all the calls.
    pub(crate) fn explains_last(&self, size_bytes: u64, start_bytes: u64) -> bool {
        if size_bytes > self.excess(start_bytes).1 {
            return false;
        }
        // A process that has only mapped the file, for one, has not looked at its size.
        let has_looked = |id| self.writers.get(&(true, id)).is_some_and(|it| it.first.is_some());
        self.current().any(|(_, it)| size_bytes <= it.bound.saturating_add(self.astray_bytes))
            || self.is_left_by(size_bytes, |(is_current, id)| !is_current && !has_looked(id))
            || (!self.current().any(|(id, _)| has_looked(id)) && self.is_within(size_bytes, start_bytes))
    }

    /// Whether it can have had this size at any time.
    pub(crate) fn explains_any(&self, size_bytes: u64, start_bytes: u64) -> bool {
        let left = self.writers.values().filter_map(|it| it.left_in_race.last()).map(|it| it.end - 1);
        size_bytes <= left.fold(self.greatest_found(), u64::max).saturating_add(self.astray_bytes)
            || self.is_within(size_bytes, start_bytes)
    }

    /// Leaves the grounds for a stop in the directory of `records`, for whoever doubts it. The stop does not depend on that.
    pub(crate) fn explain(&self, records: &Records, file: FileId, grounds: std::fmt::Arguments) {
        let _ = std::fs::write(
            records.directory.join(format!("lengthened.{file}")),
            format!("{grounds}\n{self:?}\n"),
        );
    }

    pub(crate) fn greatest_found(&self) -> u64 {
        self.writers.values().flat_map(|it| it.surprises.last().copied().max(it.first)).max().unwrap_or(0)
    }

    pub(crate) fn has_erasure(&self) -> bool {
        self.writers.values().any(|it| it.has_erased)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::receipts::How;
    use crate::receipts::clock::Offset;

    /// Of a file that begins with 10 bytes. `a FOUND END` appends, `w FOUND START END` overwrites, and `t FOUND SIZE`
    /// truncates. `m START END` maps. A process dies in a call whose letter is a capital.
    fn after(calls: &[(u64, &str)]) -> Sizes {
        after_on(None, calls)
    }

    /// On a file server, each process has a machine whose clock is `ahead_ns` of the last one's, give or take `doubt_ns`.
    fn after_on(server: Option<(u64, u64)>, calls: &[(u64, &str)]) -> Sizes {
        let (ahead_ns, doubt_ns) = server.unwrap_or_default();
        let mut sizes = Sizes::default();
        for (writer, call) in calls {
            let numbers = Vec::from_iter(call.split(' ').filter_map(|it| it.parse::<u64>().ok()));
            let (found_bytes, end, kind) = (numbers[0], numbers[numbers.len() - 1], call.as_bytes()[0]);
            let how = How { found_bytes: Some(found_bytes), is_append: numbers.len() == 2, ..How::default() };
            let range = numbers[numbers.len() - 2]..end;
            let changes = match kind.to_ascii_lowercase() {
                b't' => [
                    Change::Erase { range: end..u64::MAX, found_bytes, is_summed: true, is_alone: true },
                    Change::Resized { size_bytes: end, is_only_thread: true },
                ],
                b'm' => [Change::Mapped(range), Change::Closed],
                b'u' => [Change::Unknown(range), Change::Closed],
                _ => [
                    Change::Write { range: range.clone(), cells: Vec::new(), how },
                    server.map_or(Change::Made(range, Default::default()), |_| Change::Sent),
                ],
            };
            let made = changes.into_iter().take(if kind.is_ascii_uppercase() { 1 } else { 2 });
            made.for_each(|it| {
                let machine = server.map_or(0, |_| *writer as u32);
                let offset = Offset { machine, least_ns: -((writer * ahead_ns) as i64), doubt_ns };
                let at = log::At { at_ns: sizes.count * 4 + 4 + writer * ahead_ns, lead_ns: 1, offset };
                sizes.add((true, *writer), (at, it), true)
            });
        }
        sizes.finish(server.is_some());
        sizes
    }

    #[test]
    fn a_truncation_shows_even_if_the_job_has_filled_the_file_again() {
        assert!(after(&[(1, "w 10 10 20"), (1, "w 20 0 5"), (1, "w 0 0 20")]).was_cut_short());
        assert!(after(&[(1, "a 10 20"), (1, "t 0 0")]).was_cut_short());
        assert!(!after(&[(1, "a 10 20"), (2, "t 20 0"), (1, "a 0 20")]).was_cut_short());
    }

    /// B982.
    #[test]
    fn calls_on_a_file_server_have_their_order_however_the_clocks_differ() {
        for server in [0, 1000, 60_000_000_000].map(|ahead_ns| Some((ahead_ns, 2))) {
            for (one, other) in [(1, 2), (2, 1)] {
                let is_own = |calls: &[_]| after_on(server, calls).foreign(10).is_empty();
                assert!(is_own(&[(one, "w 10 10 12"), (other, "w 12 12 20")]));
                assert!(!is_own(&[(other, "w 12 12 20"), (one, "w 10 10 12")]));
                assert!(!is_own(&[(one, "w 10 10 12"), (one, "t 12 10"), (other, "w 12 10 20")]));
                let was_cut = |calls: &[_]| after_on(server, calls).was_cut_short();
                assert!(!was_cut(&[(one, "a 10 20"), (other, "t 20 0"), (one, "a 0 20")]));
                assert!(was_cut(&[(other, "t 10 0"), (one, "a 0 20"), (one, "a 0 20")]));
            }
        }
        // Calls that are closer than the clocks can tell may have come in either order.
        assert!(after_on(Some((0, 20)), &[(2, "w 12 12 20"), (1, "w 10 10 12")]).foreign(10).is_empty());
    }

    fn has_foreign_bytes(calls: &[(u64, &str)], size_bytes: u64) -> bool {
        let sizes = after(calls);
        !sizes.foreign(10).is_empty() || !sizes.explains_last(size_bytes, 10)
    }

    #[test]
    fn the_jobs_own_calls_explain_their_sizes_in_any_order() {
        for (calls, size_bytes) in [
            (&[(1, "a 10 12"), (2, "a 12 14"), (1, "a 14 16")][..], 16),
            (&[(1, "u 0 15"), (1, "a 10 20")], 20),
            (&[(1, "u 10 15"), (1, "a 15 20")], 20),
            (&[(1, "t 10 50"), (2, "a 50 52"), (1, "t 52 0"), (2, "w 0 4 8")], 8),
            (&[(1, "W 10 10 9000"), (2, "a 4096 4100")], 4100),
            (&[(1, "A 10 12"), (2, "w 10 10 30")], 32),
            (&[(1, "T 10 4")], 4106),
        ] {
            assert!(!has_foreign_bytes(calls, size_bytes), "{calls:?}");
        }
    }

    #[test]
    fn an_append_shows_even_if_the_job_has_overwritten_it_or_cut_it_off() {
        for (calls, size_bytes) in [
            (&[][..], 12),
            (&[(1, "m 0 4096")], 12),
            (&[(1, "m 0 4096"), (2, "t 12 10")], 10),
            (&[(1, "a 10 12")], 14),
            (&[(1, "a 10 12"), (2, "a 14 16"), (1, "a 16 18")], 18),
            (&[(1, "A 10 90"), (2, "a 10 12"), (2, "a 92 94")], 94),
            (&[(1, "w 12 10 20")], 20),
            (&[(1, "a 10 12"), (2, "t 12 10"), (1, "t 12 10")], 10),
            (&[(1, "a 10 12"), (2, "t 12 10")], 12),
            (&[(1, "a 10 12"), (1, "t 12 10"), (2, "w 12 10 20")], 20),
            (&[(1, "t 10 0"), (1, "t 2 0")], 0),
        ] {
            assert!(has_foreign_bytes(calls, size_bytes), "{calls:?}");
        }
    }
}
