//! What a block has left on a machine's own disks outside the working folder, when this node has no journal to undo it by.
//!
//! The piece puts right all that it carries, and the trace tells which files came into being since. That leaves
//! files from before the job which it had only just begun to change. Nothing can bring those back.

use super::inventory::Inventory;
use super::tenancy::{has_hosted, knows};
use crate::identity::{Status, is_direct};
use crate::journal::mend::remove;
use crate::journal::record::{Change, Shape};
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

/// What was at a path before the first record about it.
#[derive(PartialEq)]
enum Before {
    Nothing,
    Something(Option<Shape>),
}

#[derive(Default)]
pub(super) struct Aftermath(BTreeMap<PathBuf, Before>);

impl Aftermath {
    /// `is_in_sight` says that files which the block made are here, whichever node it ran on then. None if they
    /// are, and nothing tells what it has done since `epoch`.
    pub(super) fn find(
        layout: &Layout,
        block: Block,
        epoch: Epoch,
        is_in_sight: bool,
    ) -> io::Result<Option<Self>> {
        if layout.journal(Domain::Local).is_some_and(|journal| knows(&journal, Some(block))) {
            return Ok(Some(Self::default()));
        }
        let neighbours = if is_in_sight { layout.neighbours() } else { Vec::new() };
        let own = layout.trace().map(|trace| (trace, Epoch(0)));
        let (mut records, mut is_vouched_for) = (Vec::new(), !is_in_sight);
        for (journal, first) in own.into_iter().chain(neighbours.into_iter().map(|it| (it, epoch))) {
            is_vouched_for |= has_hosted(&journal, block) || knows(&journal, Some(block));
            for (incarnation, life) in journal.lives()? {
                let ours = life.records_from(first)?.into_iter().filter(|record| record.block == block);
                records.extend(ours.map(|record| (incarnation, record)));
            }
        }
        records.sort_by_key(|(incarnation, _)| *incarnation);
        let mut aftermath = Self::default();
        records.iter().for_each(|(_, record)| aftermath.take_in(&record.change, layout));
        Ok(is_vouched_for.then_some(aftermath))
    }

    /// Comes before the piece is unpacked.
    pub(super) fn remove_new(
        &self,
        inventory: &Inventory,
        permit: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut new = self.0.iter().rev().filter(|(path, before)| {
            **before == Before::Nothing && !inventory.carries(path) && is_direct(path)
        });
        new.try_for_each(|(path, _)| permit().and_then(|()| remove(path)))
    }

    /// Comes after. Whether every path is as it was, or else `is_settled` in another way.
    pub(super) fn is_undone(&self, is_settled: impl Fn(&Path) -> bool) -> bool {
        let is_new = |path: &Path| self.0.get(path) == Some(&Before::Nothing);
        let is_as_before = |path: &Path, before: &Before| match Status::at(path) {
            Ok(status) => *before == Before::Something(Some(status.into())),
            Err(_) => path.ancestors().any(is_new),
        };
        self.0.iter().all(|(path, before)| is_settled(path) || is_as_before(path, before))
    }

    fn take_in(&mut self, change: &Change, layout: &Layout) {
        // A file may have been renamed into the working folder, or out. That folder went with its journal.
        let is_inside = |path: &Path| layout.own_working_folder().is_some_and(|it| path.starts_with(it));
        for path in change.paths().filter(|path| !is_inside(path) || change.paths().all(is_inside)) {
            self.0.entry(path.into()).or_insert(match change {
                Change::Created { .. } => Before::Nothing,
                Change::Renamed { to, .. } if **to == *path => Before::Nothing,
                Change::Reshaped { was, .. } | Change::Removed { was, .. } => Before::Something(Some(*was)),
                _ => Before::Something(None),
            });
        }
    }
}
