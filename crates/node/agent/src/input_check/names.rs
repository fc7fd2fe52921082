//! Which names a block's first machine had, in those of its own directories that the inventory does not list.
//!
//! A program looks for optional files, flags and settings in many places. Those are not worth hashing, but a spare has to give the
//! same answers. So a snapshot keeps the names and sizes in each directory where the ranks have looked, and in those where programs
//! usually search. After a move, an answer that these do not vouch for stops the run.

use super::copies::is_log;
use cutline_files::RawPath;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirEntry;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// What there is no room for is not vouched for.
const NAMES_MAX: usize = 50_000;
const ABSENT_MAX: usize = 10_000;
/// Every shell looks at the last two as it starts.
const SEARCH_PATHS: [&str; 5] = ["PATH", "LD_LIBRARY_PATH", "PYTHONPATH", "PWD", "OLDPWD"];
const SEARCHED_AT_HOME: [&str; 5] = [".", ".cache", ".config", ".local/lib", ".local/share"];
const SEARCHED: [&str; 6] = ["/home", "/tmp", "/var/tmp", "/var/cache", "/var/lib", "/dev/shm"];

/// Each path is absolute, with no link before its last part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Names {
    /// What the ranks have looked for in vain. It may be in a listing all the same, as a scratch file of the job's.
    absent: BTreeSet<RawPath>,
    by_directory: BTreeMap<RawPath, Listing>,
    /// What was delivered to a later machine, and the ranks have seen there. The next one has to have it too.
    delivered: BTreeSet<RawPath>,
}

/// With the size of each regular file.
type Listing = BTreeMap<NameKey, Option<u64>>;

/// The hash of a name, and whether a listing is held to it.
type NameKey = (u64, bool);

fn key(path: &Path) -> NameKey {
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    (xxh3_64(name), !is_log(path) && name != b"__pycache__" && !name.starts_with(b".cutline"))
}

impl Names {
    /// For a snapshot on the first machine. `absent_at_cut` picks the paths at which only later work has made a file.
    pub(super) fn note_absent(
        &mut self,
        paths: Vec<PathBuf>,
        absent_at_cut: impl FnOnce(Vec<PathBuf>) -> Vec<PathBuf>,
    ) {
        let room = ABSENT_MAX.saturating_sub(self.absent.len());
        self.absent.extend(paths.iter().take(room).map(RawPath::from));
        let present = Vec::from_iter(self.absent.extract_if(.., |it| it.exists()).map(|it| it.to_path_buf()));
        self.absent.extend(absent_at_cut(present).iter().map(RawPath::from));
    }

    /// Likewise: lists the known directories again, those in which the ranks have `looked`, and the usual ones, as far as they
    /// are `wanted`.
    pub(super) fn renew(&mut self, looked: impl Iterator<Item = PathBuf>, wanted: impl Fn(&Path) -> bool) {
        let known = std::mem::take(&mut self.by_directory).into_keys().map(|it| it.to_path_buf());
        let all = BTreeSet::from_iter(known.chain(looked).chain(usually_searched()));
        let mut room = NAMES_MAX;
        for directory in
            BTreeSet::from_iter(all.iter().flat_map(|it| it.ancestors())).into_iter().filter(|it| wanted(it))
        {
            // A crowded one must leave room for the others.
            if let Some(listing) = read_listing(directory, room / 4) {
                room = room.saturating_sub(listing.len() + 1);
                self.by_directory.insert(directory.into(), listing);
            }
        }
    }

    /// For a snapshot on a later machine, with what the ranks have found there. `absent_at_cut` picks the paths that have gone.
    pub(super) fn note_found(
        &mut self,
        paths: impl Iterator<Item = PathBuf>,
        absent_at_cut: impl FnOnce(Vec<PathBuf>) -> Vec<PathBuf>,
    ) {
        let new = Vec::from_iter(paths.filter(|it| self.had(it) != Some(true)));
        self.delivered.extend(new.iter().map(RawPath::from));
        for path in absent_at_cut(self.delivered.iter().map(|it| it.to_path_buf()).collect()) {
            self.delivered.remove(&*path);
        }
    }

    /// When the block comes to another machine.
    pub(super) fn expect_delivered(&mut self) {
        for path in std::mem::take(&mut self.delivered).iter().flat_map(|it| it.ancestors()) {
            self.absent.remove(path);
            let listing = path.parent().and_then(|it| self.by_directory.get_mut(it));
            listing.into_iter().for_each(|it| _ = it.entry(key(path)).or_default());
        }
    }

    /// Whether something was at `path`. None if that is not known.
    pub(super) fn had(&self, path: &Path) -> Option<bool> {
        match self.absent.contains(path) {
            true => Some(false),
            false => Some(self.by_directory.get(path.parent()?)?.contains_key(&key(path))),
        }
    }

    /// None unless a regular file is known to have been at `path`.
    pub(super) fn size_bytes(&self, path: &Path) -> Option<u64> {
        *self.by_directory.get(path.parent()?)?.get(&key(path))?
    }

    /// Whether `directory` has the names that the first machine had in `original`.
    pub(super) fn lists_alike(&self, original: &Path, directory: &Path) -> bool {
        let names = |listing: &Listing| Vec::from_iter(listing.keys().filter(|(_, counts)| *counts).copied());
        let both = self.by_directory.get(original).zip(read_listing(directory, NAMES_MAX));
        both.is_some_and(|(then, now)| names(then) == names(&now))
    }
}

/// None unless it can be listed whole.
fn read_listing(directory: &Path, names_max: usize) -> Option<Listing> {
    let describe = |entry: DirEntry| {
        // Anything else may be, or lead to, a mount that does not answer.
        let status = entry.file_type().is_ok_and(|it| it.is_file()).then(|| entry.metadata().ok()).flatten();
        (key(&entry.path()), status.map(|it| it.len()))
    };
    let entries = Vec::from_iter(directory.read_dir().ok()?.take(names_max + 1));
    Some(entries).filter(|it| it.len() <= names_max)?.into_iter().map(|it| it.ok().map(describe)).collect()
}

/// A program that the ranks first start after a move may search these. They only spare stops, and decide nothing.
fn usually_searched() -> impl Iterator<Item = PathBuf> {
    let lists = SEARCH_PATHS.iter().filter_map(std::env::var_os);
    let along_paths =
        lists.flat_map(|it| Vec::from_iter(std::env::split_paths(&it))).filter(|it| it.is_absolute());
    let at_home = std::env::home_dir().into_iter().flat_map(|home| SEARCHED_AT_HOME.map(|it| home.join(it)));
    let all = along_paths.chain(at_home).chain(SEARCHED.map(PathBuf::from)).chain([std::env::temp_dir()]);
    all.filter_map(|path| path.ancestors().find_map(|it| it.canonicalize().ok()))
}

/// `path` with no link before its last part, as far as its directories exist.
pub(super) fn resolve(path: &Path) -> Option<PathBuf> {
    let tops = path.ancestors().skip(usize::from(path.file_name().is_some()));
    let (top, real) = tops.into_iter().find_map(|it| Some((it, it.canonicalize().ok()?)))?;
    Some(real.components().chain(path.strip_prefix(top).ok()?.components()).collect())
}
