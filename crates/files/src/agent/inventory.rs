//! The paths that one block has touched, as learnt from the log.

use crate::identity::{RawPath, moved};
use crate::journal::record::Change;
use crate::journal::segment::Segment;
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// What of an inventory is stored.
pub(super) type List = Vec<(Domain, RawPath, bool)>;

#[derive(Clone, Default)]
pub(super) struct Inventory {
    /// Since the job began, in the domains that travel. Paths where nothing is left stay, because on another
    /// machine something may be there still. With each, whether all that was ever there is the job's own.
    travelling: [BTreeMap<PathBuf, bool>; 3],
    unsynced: [BTreeSet<PathBuf>; 3],
    /// Records of earlier epochs are accounted for.
    next_epoch: Epoch,
}

impl Inventory {
    pub(super) fn from_list(list: List, here: impl Fn(Domain) -> Domain) -> Self {
        let mut inventory = Self::default();
        for (domain, path, is_own) in list {
            inventory.travelling[here(domain) as usize].insert(path.to_path_buf(), is_own);
        }
        inventory
    }

    pub(super) fn list(&self) -> List {
        let of = |domain| {
            self.travelling[domain as usize].iter().map(move |(path, is_own)| (domain, path.into(), *is_own))
        };
        Domain::ALL.into_iter().flat_map(of).collect()
    }

    /// In order, so a folder comes before what is in it.
    pub(super) fn travelling(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.travelling[domain as usize].keys().map(|path| &**path)
    }

    pub(super) fn unsynced(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.unsynced[domain as usize].iter().map(|path| &**path)
    }

    pub(super) fn of_interest(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.travelling(domain).chain(self.unsynced(domain))
    }

    pub(super) fn synced(self) -> Self {
        Self { unsynced: Default::default(), ..self }
    }

    /// Takes in what the block did before `epoch`.
    pub(super) fn catch_up(
        &mut self,
        layout: &Layout,
        incarnation: Incarnation,
        block: Block,
        epoch: Epoch,
    ) -> io::Result<()> {
        let news = self.next_epoch..epoch;
        for (domain, journal) in layout.journals() {
            let life = journal.life(incarnation);
            for segment in life.segments_from(news.start)? {
                let Some(segment) = Segment::open(&life, segment)? else { continue };
                let records = segment.entries(0)?.into_iter().map(|entry| entry.record);
                for record in records.filter(|record| news.contains(&record.epoch)) {
                    self.take_in(domain, &record.change, record.block == block);
                }
            }
        }
        self.next_epoch = epoch;
        Ok(())
    }

    fn take_in(&mut self, domain: Domain, change: &Change, is_ours: bool) {
        let (travelling, unsynced) =
            (&mut self.travelling[domain as usize], &mut self.unsynced[domain as usize]);
        let is_own = |path: &Path| match change {
            Change::Renamed { from, to, .. } => **to == *path && travelling.get(&**from) == Some(&true),
            _ => matches!(change, Change::Created { .. }),
        };
        let mut touched: Vec<_> =
            change.paths().filter(|_| is_ours).map(|path| (path.to_path_buf(), is_own(path))).collect();
        if let Change::Renamed { from, to, .. } = change {
            let known = travelling.range(from.to_path_buf()..);
            touched.extend(known.map_while(|(path, is_own)| Some((moved(path, from, to)?, *is_own))));
            touched.extend(
                unsynced.range(from.to_path_buf()..).map_while(|path| Some((moved(path, from, to)?, false))),
            );
            // A folder that was there before the job brings along files that no record names.
            for path in if is_ours && domain.travels() { descendants(to) } else { Vec::new() } {
                touched.extend(moved(&path, to, from).into_iter().chain([path]).map(|path| (path, false)));
            }
        }
        for (path, is_own) in touched {
            if domain.travels() {
                travelling.entry(path.clone()).or_insert(is_own);
            }
            unsynced.insert(path);
        }
    }
}

fn descendants(folder: &Path) -> Vec<PathBuf> {
    if folder.is_symlink() {
        return Vec::new();
    }
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.flat_map(|entry| descendants(&entry.path()).into_iter().chain([entry.path()])).collect()
}
