//! Decides what an image's records may do. Whatever they say, they cannot overwrite the restorer or each other.

use crate::{
    HOME, Header, NumaPolicy, PAGE_BYTES, PATH_BYTES_MAX, Record, USER_SPACE_END, VDSO_HOME, WINDOW_BYTES,
    traits,
};
use core::ops::Range;

/// What a record asks for. `traits` are those of the region.
pub enum Step {
    Map { range: Range<usize>, traits: u64 },
    Fill { window: Range<usize>, present: u64, traits: u64 },
    Open { path_bytes: usize, shift: usize, end: usize },
    FillFromFile { window: Range<usize>, present: u64, traits: u64 },
    Forbid { range: Range<usize>, traits: u64 },
    Place { range: Range<usize>, policy: NumaPolicy },
    End,
}

/// Sees every record of one image, in order.
pub struct Survey<'a> {
    header: Header,
    /// The first `count` are those seen so far, in order of address.
    regions: &'a mut [Record],
    count: usize,
    has_entry: bool,
    has_stack: bool,
}

impl<'a> Survey<'a> {
    /// `regions` is room to note them in.
    pub fn new(header: Header, regions: &'a mut [Record]) -> Self {
        Self { header, regions, count: 0, has_entry: false, has_stack: false }
    }

    /// An error completes the sentence "the image is damaged: it has".
    pub fn judge(&mut self, record: Record) -> Result<Step, &'static str> {
        let seen = &self.regions[..self.count];
        match record.kind {
            Record::REGION => {
                let range = within(&record, seen.last().map_or(0, |last| last.end)..USER_SPACE_END)?;
                let stack = self.header.stack_top.wrapping_sub(1);
                self.has_entry |= record.detail & traits::EXECUTE != 0 && range.contains(&self.header.entry);
                self.has_stack |= record.detail & traits::WRITE != 0 && range.contains(&stack);
                *self.regions.get_mut(self.count).ok_or("too many regions")? = record;
                self.count += 1;
                Ok(Step::Map { range, traits: record.detail })
            }
            Record::PAGES | Record::FILE_PAGES | Record::UNREADABLE => {
                let index = seen.partition_point(|region| region.end <= record.start);
                let region = seen.get(index).copied().unwrap_or_default();
                let window = within(&record, region.start..region.end)?;
                let pages_spanned = (u64::BITS - record.detail.leading_zeros()) as usize;
                if pages_spanned > window.len() / PAGE_BYTES {
                    return Err("pages outside their record");
                }
                let (present, traits) = (record.detail, region.detail);
                match record.kind {
                    Record::PAGES => Ok(Step::Fill { window, present, traits }),
                    Record::UNREADABLE => Ok(Step::Forbid { range: window, traits }),
                    _ if window.len() > WINDOW_BYTES => Err("too many pages in a record"),
                    _ => Ok(Step::FillFromFile { window, present, traits }),
                }
            }
            Record::FILE if record.end > PATH_BYTES_MAX => Err("a path that is too long"),
            Record::FILE => {
                Ok(Step::Open { path_bytes: record.end, shift: record.detail as usize, end: record.start })
            }
            Record::NUMA_POLICY => {
                let region = seen.last().ok_or("a NUMA policy for no region")?;
                let policy = NumaPolicy { mode: record.start as u64, nodes: record.detail };
                Ok(Step::Place { range: region.start..region.end, policy })
            }
            Record::END if self.has_entry && self.has_stack => Ok(Step::End),
            Record::END => Err("no entry point"),
            _ => Err("a record of an unknown kind"),
        }
    }
}

fn within(record: &Record, bounds: Range<usize>) -> Result<Range<usize>, &'static str> {
    let Record { start, end, .. } = *record;
    let whole_pages = start < end && (start | end).is_multiple_of(PAGE_BYTES);
    let clear_of_home = end <= HOME.start || VDSO_HOME.end <= start;
    let is_in_place = whole_pages && clear_of_home && bounds.start <= start && end <= bounds.end;
    is_in_place.then_some(start..end).ok_or("a record that is out of place")
}

#[cfg(test)]
mod fuzz {
    extern crate std;
    use super::*;
    use crate::{Plain, runs};
    use std::{io::Read, vec::Vec};

    fn next<T: Plain>(bytes: &mut &[u8]) -> Option<T> {
        let mut value = T::default();
        bytes.read_exact(value.bytes()).ok().map(|()| value)
    }

    /// The pages' own bytes are left out, since nothing looks at them.
    #[test]
    fn image_records() {
        let page = |number| number * PAGE_BYTES;
        let mut seed = Header { entry: page(16), stack_top: page(40), ..Header::default() }.bytes().to_vec();
        for (kind, first, last, detail) in [
            (Record::REGION, 16, 20, 5),
            (Record::REGION, 30, 40, 3),
            (Record::PAGES, 16, 20, 0b1001),
            (Record::FILE, 0, 1, 0),
            (Record::FILE_PAGES, 30, 34, 0b10),
            (Record::UNREADABLE, 34, 36, 0),
            (Record::END, 0, 0, 0),
        ] {
            seed.extend_from_slice(Record { kind, start: page(first), end: page(last), detail }.bytes());
        }
        cutline_fuzz::check("image_records", &[seed], |mut bytes| {
            let mut regions = [Record::default(); 8];
            let mut survey = Survey::new(next(&mut bytes).unwrap_or_default(), &mut regions);
            let mut taken = Vec::from([HOME, VDSO_HOME, USER_SPACE_END..usize::MAX, 0..0]);
            loop {
                match next(&mut bytes).map(|record| survey.judge(record)) {
                    Some(Ok(Step::Map { range, .. })) => {
                        assert!(
                            taken.iter().all(|other| other.end <= range.start || range.end <= other.start)
                        );
                        taken.push(range);
                    }
                    Some(Ok(Step::Fill { window, present, .. })) => {
                        let end = window.start + page(runs(present).last().map_or(0, |run| run.end));
                        assert!(
                            taken[4..].iter().any(|region| region.start <= window.start && end <= region.end)
                        );
                    }
                    Some(Ok(Step::FillFromFile { window, present, .. })) => {
                        // The restorer reads these pages into a buffer of one window.
                        assert!(window.len() <= WINDOW_BYTES);
                        assert!(crate::runs(present).all(|pages| pages.end * PAGE_BYTES <= window.len()));
                        assert!(taken[4..].iter().any(|it| it.start <= window.start && window.end <= it.end));
                    }
                    Some(Ok(Step::Forbid { range, .. })) => {
                        assert!(taken[4..].iter().any(|it| it.start <= range.start && range.end <= it.end));
                    }
                    Some(Ok(Step::Open { path_bytes, .. })) => assert!(path_bytes <= PATH_BYTES_MAX),
                    Some(Ok(Step::Place { range, .. })) => assert_eq!(taken.last(), Some(&range)),
                    last => return matches!(last, Some(Ok(Step::End))),
                }
            }
        });
    }
}
