//! The paths that one block has touched, as learnt from the log.

use super::kin::Kin;
use super::receipts::Receipts;
use crate::identity::{FileId, Medium, RawPath, Status, moved};
use crate::journal::record::Change;
use crate::places::{Domain, Layout};
use crate::vantage::Vantage;
use cutline_protocol::{Block, Epoch, Incarnation};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// What of an inventory is stored.
pub(super) type List = Vec<(Domain, RawPath, Tenure)>;

/// What the job has done with a path.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Tenure {
    /// It has changed the file that was there before, which may have names that the job knows nothing of.
    Original,
    /// Something from before the job has been taken from here, or brought here.
    Replaced,
    /// All that was ever here is its own work.
    Own,
    /// It has changed the file that was there before, and then taken it away. Its other names keep the change.
    Forsaken,
}

#[derive(Clone, Default)]
pub(super) struct Inventory {
    /// None until the block is first saved, when all have found their machines.
    pub vantage: Option<Vantage>,
    /// Files of its have been brought from another disk.
    pub has_moved: bool,
    pub receipts: Receipts,
    pub kin: Kin,
    /// Since the job began, in the domains that travel.
    travelling: [BTreeMap<PathBuf, Entry>; 3],
    unsynced: [BTreeSet<PathBuf>; 3],
    /// Names that were removed from files which have others. What was written through them is somewhere near.
    strays: [BTreeSet<PathBuf>; 3],
    /// The files that it has begun to change since the last snapshot, and when they had been written before.
    pub taken_up: Vec<(Domain, PathBuf, u64)>,
    /// The inputs with several names that were in its piece. Using one by another name is not taking it up.
    linked_inputs: BTreeSet<FileId>,
    /// Records of earlier epochs are accounted for.
    pub next_epoch: Epoch,
}

#[derive(Clone, Copy)]
struct Entry {
    tenure: Tenure,
    /// The first snapshot that found nothing there, if nothing has happened to it since.
    vacant_since: Option<Epoch>,
}

impl Inventory {
    pub(super) fn from_list(list: List, here: impl Fn(Domain) -> Domain) -> Self {
        let mut inventory = Self::default();
        for (domain, path, tenure) in list {
            inventory.travelling[here(domain) as usize]
                .insert(path.to_path_buf(), Entry { tenure, vacant_since: None });
        }
        inventory
    }

    pub(super) fn list(&self) -> List {
        let of = |domain| {
            self.travelling[domain as usize].iter().map(move |(path, it)| (domain, path.into(), it.tenure))
        };
        Domain::ALL.into_iter().flat_map(of).collect()
    }

    pub(super) fn home(&self) -> Option<Block> {
        self.vantage.as_ref()?.home
    }

    /// In order, so a folder comes before what is in it.
    pub(super) fn travelling(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.travelling[domain as usize].keys().map(|path| &**path)
    }

    /// Originals first, since a file's later names are made as links to its first.
    pub(super) fn in_packing_order(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        let those = move |are: bool| self.travelling(domain).filter(move |it| self.is_original(it) == are);
        those(true).chain(those(false))
    }

    /// Whether the file at `path` was there before the job, under this name or one that can be traced.
    pub(super) fn is_original(&self, path: &Path) -> bool {
        let is_in_place = |entry: &Entry| entry.tenure == Tenure::Original;
        self.kin.has(path) || self.travelling.iter().any(|paths| paths.get(path).is_some_and(is_in_place))
    }

    /// A forsaken file that this disk still has, with names that the block's files would not put right.
    pub(super) fn parted(&self, domain: Domain) -> Option<&Path> {
        let names_of = |file: Status| {
            self.travelling(domain)
                .filter(|it| Status::at(it).is_ok_and(|it| it.inode() == file.inode()))
                .count()
        };
        let has_others = |file: Status| file.has_twins() && file.links() as usize > names_of(file);
        let forsaken =
            self.travelling[domain as usize].iter().filter(|(_, it)| it.tenure == Tenure::Forsaken);
        forsaken.map(|(path, _)| &**path).find(|path| Status::at(path).is_ok_and(has_others))
    }

    /// Once the piece is on this disk.
    pub(super) fn find_linked_inputs(&mut self) {
        let paths =
            Domain::ALL.into_iter().flat_map(|it| self.travelling(it)).filter(|it| self.is_original(it));
        let linked = |path| Some(Status::at(path).ok().filter(Status::has_twins)?.id(Medium::Attached, path));
        self.linked_inputs = paths.filter_map(linked).collect();
    }

    pub(super) fn has_files_in(&self, domains: &[Domain]) -> bool {
        domains.iter().flat_map(|domain| self.travelling(*domain)).any(|path| path.symlink_metadata().is_ok())
    }

    pub(super) fn carries(&self, path: &Path) -> bool {
        self.travelling.iter().any(|paths| paths.contains_key(path))
    }

    /// In order, so a folder comes before what is in it.
    pub(super) fn carried_under(&self, top: &Path) -> impl DoubleEndedIterator<Item = &Path> {
        let paths = self.travelling.iter().flat_map(move |paths| {
            paths
                .range(top.to_path_buf()..)
                .map(|(path, _)| &**path)
                .take_while(move |path| path.starts_with(top))
        });
        paths.collect::<BTreeSet<_>>().into_iter()
    }

    /// A file that both blocks take for their own. Sharing a folder does no harm.
    pub(super) fn collision(&self, other: &Self) -> Option<&Path> {
        let domains =
            Domain::ALL.into_iter().filter(|it| *it != Domain::Working || self.home() != other.home());
        domains.flat_map(|domain| self.travelling(domain)).find(|path| other.carries(path) && !path.is_dir())
    }

    /// Takes in which paths were `vacant` at `epoch`, and forgets those of the job's own that were so before
    /// `floor`: no rewinding of this disk can bring their files back, and another disk clears out its own. Any other
    /// path is remembered for good, because a new machine has something there.
    pub(super) fn forget(&mut self, domain: Domain, vacant: &BTreeSet<PathBuf>, epoch: Epoch, floor: Epoch) {
        self.travelling[domain as usize].retain(|path, entry| {
            entry.vacant_since = vacant.contains(path).then(|| entry.vacant_since.unwrap_or(epoch));
            entry.tenure != Tenure::Own || entry.vacant_since.is_none_or(|since| since >= floor)
        });
    }

    pub(super) fn unsynced(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.unsynced[domain as usize].iter().map(|path| &**path)
    }

    pub(super) fn of_interest(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.travelling(domain).chain(self.unsynced(domain))
    }

    pub(super) fn is_newer_than(&self, other: &Self) -> bool {
        self.next_epoch > other.next_epoch
    }

    pub(super) fn synced(self) -> Self {
        Self { unsynced: Default::default(), strays: Default::default(), taken_up: Vec::new(), ..self }
    }

    pub(super) fn strays(&self, domain: Domain) -> impl Iterator<Item = &Path> {
        self.strays[domain as usize].iter().map(|path| &**path)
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
        if news.is_empty() {
            return Ok(());
        }
        for (domain, journal) in layout.journals() {
            for record in journal.life(incarnation).records_from(news.start)? {
                if record.epoch < epoch {
                    self.receipts.take_in(&record.change);
                    self.take_in(domain, &record.change, record.block == block);
                }
            }
        }
        self.next_epoch = epoch;
        Ok(())
    }

    fn take_in(&mut self, domain: Domain, change: &Change, is_ours: bool) {
        if is_ours && domain.travels() {
            self.note_taking_up(domain, change);
        }
        if let Change::Removed { path, has_twins: true, .. } = change
            && self.unsynced[domain as usize].contains(&**path)
        {
            self.strays[domain as usize].insert(path.to_path_buf());
        }
        if domain.travels() {
            self.follow_inputs(domain, change, is_ours);
        }
        let (travelling, unsynced) =
            (&mut self.travelling[domain as usize], &mut self.unsynced[domain as usize]);
        let was_own = |path: &Path| travelling.get(path).is_some_and(|entry| entry.tenure == Tenure::Own);
        let is_own = |path: &Path| match change {
            Change::Renamed { from, to, .. } => **to == *path && was_own(from),
            _ => matches!(change, Change::Created { .. }),
        };
        let mut touched: Vec<_> =
            change.paths().filter(|_| is_ours).map(|path| (path.to_path_buf(), is_own(path))).collect();
        if let Change::Renamed { from, to, .. } = change {
            let known = travelling.range(from.to_path_buf()..);
            for (old, new, entry) in
                known.map_while(|(path, it)| Some((path.clone(), moved(path, from, to)?, it)))
            {
                touched.extend([old, new].map(|path| (path, entry.tenure == Tenure::Own)));
            }
            touched.extend(
                unsynced.range(from.to_path_buf()..).map_while(|path| Some((moved(path, from, to)?, false))),
            );
        }
        let moves_name = matches!(change, Change::Removed { .. } | Change::Renamed { .. });
        for (path, is_own) in touched {
            if domain.travels() {
                let tenure = match (is_own, moves_name) {
                    (true, _) => Tenure::Own,
                    (false, true) => Tenure::Replaced,
                    (false, false) => Tenure::Original,
                };
                let entry = travelling.entry(path.clone()).or_insert(Entry { tenure, vacant_since: None });
                entry.vacant_since = None;
                if moves_name && entry.tenure == Tenure::Original {
                    entry.tenure = Tenure::Forsaken;
                }
            }
            unsynced.insert(path);
        }
    }

    fn note_taking_up(&mut self, domain: Domain, change: &Change) {
        let found = match change {
            Change::Reshaped { path: Some(path), was, .. } | Change::Removed { path, was, .. } => {
                Some((path, *was))
            }
            Change::Renamed { from, to, .. } => Status::at(to).ok().map(|now| (from, now.into())),
            _ => None,
        };
        let found = found.filter(|_| !change.file().is_some_and(|file| self.linked_inputs.contains(&file)));
        let is_file = |mode| FileType::from_raw_mode(mode) == FileType::RegularFile;
        let found = found.filter(|(path, was)| is_file(was.mode) && !self.carries(path));
        self.taken_up.extend(found.map(|(path, was)| (domain, path.to_path_buf(), was.modified_ns)));
    }

    /// For those that the job renames before it has done anything else with them.
    fn follow_inputs(&mut self, domain: Domain, change: &Change, is_ours: bool) {
        let travelling = &mut self.travelling[domain as usize];
        if let Change::Renamed { from: path, has_twins, .. } | Change::Carried { path, has_twins } = change
            && is_ours
            && !travelling.contains_key(&**path)
        {
            travelling.insert(path.to_path_buf(), Entry { tenure: Tenure::Replaced, vacant_since: None });
            if *has_twins {
                self.kin.adopt(path.to_path_buf());
            }
        }
        for name in self.kin.take_in(change) {
            travelling.insert(name, Entry { tenure: Tenure::Forsaken, vacant_since: None });
        }
    }
}
