//! What a block had made and changed on a disk when it was last there, by its mark and the log since.

use super::inventory::{Inventory, List, Tenure};
use crate::journal::{Journal, numbered, unless_absent};
use crate::places::{Domain, Layout};
use crate::vantage::Vantage;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self};
use std::path::{Path, PathBuf};

/// What a block's mark on a disk holds.
pub(super) type Notice = (Option<Vantage>, List);

/// A block's last stay on a disk.
pub(super) struct Stay {
    pub block: Block,
    pub incarnation: Incarnation,
    pub vantage: Option<Vantage>,
    pub mark: PathBuf,
    pub paths: BTreeMap<PathBuf, Tenure>,
}

impl Stay {
    pub(super) fn all(layout: &Layout, domain: Domain) -> io::Result<Vec<Self>> {
        Self::of(layout, domain, |_| true)
    }

    pub(super) fn of(
        layout: &Layout,
        domain: Domain,
        is_wanted: impl Fn(Block) -> bool,
    ) -> io::Result<Vec<Self>> {
        let mut marks = Vec::new();
        for notes in notes_of(layout, domain) {
            marks.extend(numbered(&notes.folder, "hosts")?);
        }
        marks.sort_by_key(|(incarnation, _)| *incarnation);
        let wanted = |mark: (u64, PathBuf)| Some((block_in(&mark.1).filter(|it| is_wanted(*it))?, mark));
        let newest: BTreeMap<_, _> = marks.into_iter().filter_map(wanted).collect();
        let mut stays = Vec::new();
        for (block, (incarnation, mark)) in newest {
            let Some(bytes) = unless_absent(fs::read(&mark))? else { continue };
            let (vantage, list): Notice = postcard::from_bytes(&bytes).unwrap_or_default();
            let (incarnation, mut inventory) =
                (Incarnation(incarnation), Inventory::from_list(list, |it| it));
            inventory.catch_up(layout, incarnation, block, Epoch(u64::MAX))?;
            let list = inventory.list().into_iter().filter(|(it, ..)| *it == domain);
            stays.push(Self {
                block,
                incarnation,
                vantage,
                mark,
                paths: list.map(|(_, path, tenure)| (path.to_path_buf(), tenure)).collect(),
            });
        }
        Ok(stays)
    }

    /// What the blocks that have `left` made, and none that is `present` uses.
    pub(super) fn leftovers(left: &[Self], present: &[Self]) -> BTreeSet<PathBuf> {
        let is_needed = |path: &PathBuf| {
            present.iter().any(|it| it.paths.contains_key(path))
                || left.iter().any(|it| it.paths.get(path).is_some_and(|it| *it != Tenure::Own))
        };
        left.iter().flat_map(|it| it.paths.keys()).filter(|path| !is_needed(path)).cloned().collect()
    }
}

/// Where the lists of a domain's files are kept. A machine's other disks outlive either of two places.
pub(super) fn notes_of(layout: &Layout, domain: Domain) -> impl Iterator<Item = Journal> {
    layout.trace().filter(|_| domain == Domain::Local).into_iter().chain(layout.journal(domain))
}

pub(super) fn block_in(mark: &Path) -> Option<Block> {
    mark.file_name()?.to_str()?.split('.').nth(2)?.parse().ok().map(Block)
}
