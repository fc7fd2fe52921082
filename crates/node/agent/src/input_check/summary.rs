//! Compares a spare's inputs with the first machine's before there is a snapshot.
//!
//! Until then only the ledger survives a machine, and it has no room for an [`Inventory`]. So each path's description
//! is hashed into a bucket, and a path is in doubt if its bucket has another sum on the spare. A path has a bucket to
//! itself unless there are too many.

use super::copies::is_log;
use super::inventory::{Entry, Inventory, Scope};
use cutline_files::{RawPath, Use};
use cutline_protocol::{FileVersion, FirstInputs};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// For all blocks together. The record travels to every node, and is written at each step of a snapshot.
const BUCKETS_MAX: usize = 8192;
const BLOCK_BUCKETS_MIN: usize = 4;

/// The buckets in which this machine differs from the one on which the block first began.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Differences {
    shift: u8,
    buckets: BTreeSet<u32>,
    /// The files in those buckets, for the opens that come without a path.
    files: Vec<(RawPath, FileVersion)>,
    /// What the ranks have emptied or made anew without looking at it.
    overwritten: BTreeSet<RawPath>,
}

pub(super) fn room(blocks: u32) -> usize {
    BLOCK_BUCKETS_MIN.max(BUCKETS_MAX / blocks as usize)
}

/// Returns the shift and the sums for one of `blocks` blocks.
pub(super) fn summarize(inventory: &Inventory, scope: &Scope, blocks: u32) -> (u8, BTreeMap<u32, u32>) {
    let room = room(blocks);
    let fits = inventory.entries.len() + inventory.listed.len() <= room;
    let shift = if fits { 0 } else { (u32::BITS - room.ilog2()) as u8 };
    (shift, sums(inventory, scope, shift))
}

fn sums(inventory: &Inventory, scope: &Scope, shift: u8) -> BTreeMap<u32, u32> {
    let (roots, mut sums) = (scope.file_manager.own_directories(), BTreeMap::<u32, u32>::new());
    let mut add = |key: u32, value: u64| {
        let sum = sums.entry(bucket(key, shift)).or_default();
        *sum = sum.wrapping_add(value as u32);
    };
    // Each machine has other logs, which would spoil the buckets that they share.
    for (path, entry) in inventory.entries.iter().filter(|(path, _)| shift == 0 || !is_log(path)) {
        let what = match entry {
            // A link may lead to a shared file, which is the very same everywhere, and need not have been hashed.
            Entry::File(file) if path.is_symlink() && !scope.file_manager.is_on_own_disk(path) => {
                "shared".into()
            }
            Entry::File(file) => file.hash.map_or_else(|| format!("{:?}", file.version), |it| it.to_string()),
            Entry::Link(target) => format!("link {}", key(&roots, target, false)),
            Entry::Other => "other".into(),
        };
        let name = key(&roots, path, false);
        add(name, xxh3_64_with_seed(what.as_bytes(), name.into()));
        if let Some(directory) = path.parent().filter(|_| !is_log(path)) {
            add(key(&roots, directory, true), name.into());
        }
    }
    sums
}

/// The same on a machine where the directories that travel have other paths.
fn key(roots: &[PathBuf], path: &Path, is_listing: bool) -> u32 {
    let within = (1u64..).zip(roots).find_map(|(number, root)| Some((number, path.strip_prefix(root).ok()?)));
    let (root, rest) = within.unwrap_or((0, path));
    xxh3_64_with_seed(rest.as_os_str().as_bytes(), 2 * root + u64::from(is_listing)) as u32
}

fn bucket(key: u32, shift: u8) -> u32 {
    key.checked_shr(shift.into()).unwrap_or(0)
}

impl Differences {
    pub(super) fn between(first: &FirstInputs, here: &Inventory, scope: &Scope) -> Self {
        let (shift, roots) = (first.shift, scope.file_manager.own_directories());
        let found = sums(here, scope, shift);
        let all = first.sums.keys().chain(found.keys());
        let buckets = BTreeSet::from_iter(all.filter(|it| first.sums.get(it) != found.get(it)).copied());
        let files = here.entries.iter().filter_map(|(path, it)| Some((path.clone(), it.file()?.version)));
        let files = files.filter(|(path, _)| buckets.contains(&bucket(key(&roots, path, false), shift)));
        Self { shift, files: files.collect(), buckets, overwritten: BTreeSet::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    /// A path that the ranks have used, and that may not be here as it was on the first machine.
    pub(super) fn check(&mut self, looked: &[Use], opened: &BTreeSet<u64>, scope: &Scope) -> Option<PathBuf> {
        let roots = Some(scope.file_manager.own_directories()).filter(|_| !self.is_empty())?;
        let differs = |path: &Path, is_listing| {
            // Any other path is in a shared bucket only by chance.
            (self.shift == 0 || scope.travels(path))
                && self.buckets.contains(&bucket(key(&roots, path, is_listing), self.shift))
                && !scope.file_manager.is_no_input(path)
        };
        for used in looked {
            let wrong = match used {
                Use::Path(path) => {
                    path.ancestors().find(|it| !self.overwritten.contains(*it) && differs(it, false))
                }
                Use::Listing(directory) => Some(&**directory).filter(|it| differs(it, true)),
                Use::Overwritten(path) => {
                    self.overwritten.extend(differs(path, false).then(|| path.clone()));
                    None
                }
            };
            if let Some(path) = wrong {
                return Some(path.into());
            }
        }
        let is_used = |(path, version): &&(RawPath, FileVersion)| {
            opened.contains(&version.id) && !self.overwritten.contains(path) && !scope.skips(path)
        };
        self.files.iter().find(is_used).map(|(path, _)| path.to_path_buf())
    }
}
