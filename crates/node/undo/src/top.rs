//! One listing of a journal's own directory, and what its names say (see `journal`).

use crate::disk::{Entry, entries};
use crate::journal::Journal;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation};
use std::io;
use std::path::PathBuf;

pub(crate) struct Top<'a> {
    journal: &'a Journal,
    entries: Vec<Entry>,
}

impl<'a> Top<'a> {
    pub(crate) fn of(journal: &'a Journal) -> io::Result<Self> {
        Ok(Self { journal, entries: entries(&journal.entrance())? })
    }

    pub(crate) fn floor(&self) -> Epoch {
        Epoch(self.numbered("floor").last().map_or(0, |([floor, _], _)| *floor))
    }

    /// The entries called `kind.A` or `kind.A.B`, in the order of those numbers.
    pub(crate) fn numbered(&self, kind: &str) -> Vec<([u64; 2], PathBuf)> {
        let numbers = |name: &str| {
            let mut parts = name.strip_prefix(kind)?.strip_prefix('.')?.split('.');
            Some([parts.next()?.parse().ok()?, parts.next().map_or(Ok(0), str::parse).ok()?])
        };
        let mut found =
            Vec::from_iter(self.entries.iter().filter_map(|it| Some((numbers(it.name())?, it.path.clone()))));
        found.sort_by_key(|(numbers, _)| *numbers);
        found
    }

    /// Each epoch that has an entry of this `kind`, oldest first.
    pub(crate) fn listed(&self, kind: &str) -> Vec<Records> {
        let records = |([epoch, incarnation], _): ([u64; 2], PathBuf)| {
            self.journal.records(Incarnation(incarnation), Epoch(epoch))
        };
        self.numbered(kind).into_iter().map(records).collect()
    }

    /// Splits them into those that count and those that have been undone. A rank that was frozen may add to the
    /// latter at any time.
    pub(crate) fn partition(&self, kind: &str) -> (Vec<Records>, Vec<Records>) {
        let undone = self.numbered("undone");
        let voids = |[by, from]: [u64; 2], it: &Records| it.incarnation.0 < by && it.epoch.0 >= from;
        self.listed(kind).into_iter().partition(|it| !undone.iter().any(|(numbers, _)| voids(*numbers, it)))
    }
}
