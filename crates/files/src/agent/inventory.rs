//! The paths that one block has touched, as learnt from the log.

use crate::identity::moved;
use crate::journal::record::Change;
use crate::journal::segment::Segment;
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Default)]
pub(super) struct Inventory {
    /// Since the job began, in the domains that travel. Paths where nothing is left stay, because on another
    /// machine something may be there still.
    travelling: [BTreeSet<PathBuf>; 3],
    unsynced: [BTreeSet<PathBuf>; 3],
    /// Records of earlier epochs are accounted for.
    next_epoch: Epoch,
}

impl Inventory {
    pub(super) fn add_travelling(&mut self, domain: Domain, path: &Path) {
        self.travelling[domain as usize].insert(path.into());
    }

    /// In order, so a folder comes before what is in it.
    pub(super) fn travelling(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.travelling[domain as usize].iter().map(|path| &**path)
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
        let mut touched: Vec<PathBuf> = change.paths().filter(|_| is_ours).map(Path::to_path_buf).collect();
        if let Change::Renamed { from, to, .. } = change {
            for known in [&*travelling, &*unsynced] {
                touched.extend(known.range(from.to_path_buf()..).map_while(|path| moved(path, from, to)));
            }
            // A folder that was there before the job brings along files that no record names.
            if is_ours && domain.travels() {
                let inside = descendants(to);
                touched.extend(inside.iter().filter_map(|path| moved(path, to, from)));
                touched.extend(inside);
            }
        }
        if domain.travels() {
            travelling.extend(touched.iter().cloned());
        }
        unsynced.extend(touched);
    }
}

fn descendants(folder: &Path) -> Vec<PathBuf> {
    if folder.is_symlink() {
        return Vec::new();
    }
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.flat_map(|entry| descendants(&entry.path()).into_iter().chain([entry.path()])).collect()
}
