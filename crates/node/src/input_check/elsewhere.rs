//! The inputs on a machine's own disks outside the directories that travel, before there is a snapshot.
//!
//! Which directories those are shows only when the ranks read from them. So the first machine [`Survey`]s each as it is
//! used, and the ledger keeps the checksums. A block that begins again on another machine is held to [`FromFirst`].
//! That machine surveys its own copies likewise, so that what becomes of a true one afterwards is no difference.

use super::copies::{Opened, is_search, stale};
use super::fingerprint::{Fingerprint, now_ns};
use super::hashes::{self, Urgency};
use super::inventory::{Scope, list};
use super::machine::Machine;
use cutline_files::Use;
use cutline_protocol::{FileVersion, InputsElsewhere, Mishap};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

const NOT_HASHED: u32 = InputsElsewhere::NOT_HASHED;

pub(super) struct Survey {
    /// The block has first begun on another machine, and so the ledger has no use for this.
    pub(super) is_of_copies: bool,
    found: InputsElsewhere,
    room: usize,
    start_ns: i64,
    listed: BTreeSet<PathBuf>,
    unhashed: Vec<(u32, Fingerprint)>,
    /// Of the copies. A true one that has taken the place of what the ranks have read says nothing about that.
    first_read: BTreeMap<PathBuf, FileVersion>,
}

impl Survey {
    /// `known` is what the ledger has already.
    pub(super) fn new(known: Option<InputsElsewhere>, machine: &Machine, base: &Path, room: usize) -> Self {
        let places = base.ancestors().filter_map(|it| machine.place(it)).collect();
        let found = known.unwrap_or(InputsElsewhere { node: machine.node(), places, ..Default::default() });
        let (listed, unhashed, first_read) = Default::default();
        Self { is_of_copies: false, found, room, start_ns: now_ns(), listed, unhashed, first_read }
    }

    pub(super) fn of_copies(machine: &Machine, base: &Path, room: usize) -> Self {
        Self { is_of_copies: true, ..Self::new(None, machine, base, room) }
    }

    pub(super) fn found(&self) -> &InputsElsewhere {
        &self.found
    }

    pub(super) fn awaits_hashes(&self) -> bool {
        !self.unhashed.is_empty()
    }

    /// Takes in the files that the ranks have `read`, and then those beside them.
    pub(super) fn extend(&mut self, read: &[(PathBuf, FileVersion)], base: &Path, scope: &Scope) {
        let old = read.iter().filter(|(_, version)| version.modified_ns < self.start_ns);
        let inputs = Vec::from_iter(old.filter_map(|(spelled, version)| {
            let path = locate(spelled, scope)?;
            self.is_of_copies.then(|| self.first_read.entry(path.clone()).or_insert(*version));
            Some((path, goes_up(spelled)))
        }));
        inputs.iter().for_each(|(path, is_relative)| self.add(path, base, *is_relative));
        for (path, is_relative) in &inputs {
            let Some(directory) = path.parent().filter(|it| self.listed.insert(it.into())) else { continue };
            let beside = list(directory, self.room);
            self.found.is_partial |= beside.is_none();
            let beside = beside.into_iter().flatten().filter(|it| locate(it, scope).is_some());
            beside.for_each(|it| self.add(&it, base, *is_relative));
        }
        self.unhashed.retain(|(key, file)| {
            let hash = hashes::complete(*file).hash;
            self.found.sums.extend(hash.map(|it| (*key, sum(it))));
            hash.is_none()
        });
    }

    fn add(&mut self, path: &Path, base: &Path, is_relative: bool) {
        let key = keys(path, base)[usize::from(is_relative)];
        if self.found.sums.get(&key).is_some_and(|it| *it != NOT_HASHED) || !path.is_file() {
            return;
        }
        let Some(file) = Fingerprint::at(path).filter(|it| it.version.modified_ns < self.start_ns) else {
            return;
        };
        if self.first_read.get(path).is_some_and(|it| *it != file.version) {
            return;
        }
        if self.found.sums.len() >= self.room && !self.found.sums.contains_key(&key) {
            self.found.is_partial = true;
            return;
        }
        self.found.sums.insert(key, NOT_HASHED);
        self.unhashed.push((key, hashes::complete_or_request(path, file, Urgency::MayBeUsed)));
    }
}

/// On any other machine.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FromFirst {
    first: InputsElsewhere,
    arrived_ns: i64,
    /// The keys of the copies that have been found to be true. A script may remove or replace those, as on any machine.
    settled: BTreeSet<u32>,
}

impl FromFirst {
    pub(super) fn new(first: InputsElsewhere) -> Self {
        Self { first, arrived_ns: now_ns(), settled: BTreeSet::new() }
    }

    pub(super) fn settle(&mut self, here: &InputsElsewhere) {
        let is_true =
            |(key, sum): &(&u32, &u32)| **sum != NOT_HASHED && self.first.sums.get(key) == Some(sum);
        let before = self.settled.len();
        self.settled.extend(here.sums.iter().filter(is_true).map(|(key, _)| key));
        if self.settled.len() > before {
            tracing::info!("{} inputs that do not travel are true copies", self.settled.len());
        }
    }

    pub(super) fn has_names(&self) -> bool {
        !self.first.sums.is_empty()
    }

    /// Returns what to report if the ranks have used a file that the first machine has or may have had otherwise. The
    /// directories that `is_listed` are compared in another way.
    pub(super) fn check(
        &self,
        (looked, opened): (&[Use], &[Opened]),
        (machine, base): (&Machine, &Path),
        scope: &Scope,
        is_listed: impl Fn(&Path) -> bool,
    ) -> Option<Mishap> {
        let expected = |path: &Path| keys(path, base).iter().find_map(|it| self.first.sums.get(it).copied());
        let is_in_doubt = |path: &Path| !keys(path, base).iter().any(|it| self.settled.contains(it));
        let differs = |(spelled, version): &Opened| {
            let spelled = spelled.as_ref().filter(|_| version.modified_ns < self.arrived_ns)?;
            let path = locate(spelled, scope).filter(|it| is_in_doubt(it))?;
            let hash =
                || hashes::take_now(&path, Fingerprint::at(&path).filter(|it| it.version == *version)?)?.hash;
            let is_same_disk =
                || machine.place(&start_of(spelled)).is_some_and(|it| self.first.places.contains(&it));
            let what = match expected(&path) {
                None | Some(NOT_HASHED) if is_same_disk() => return None,
                // The ledger's lack of room is no reason to stop.
                None if self.first.is_partial || path.parent().is_some_and(&is_listed) => return None,
                None => {
                    "lies in a directory that was not listed on that machine, or was not there (see --local)"
                }
                Some(NOT_HASHED) => "had not been hashed yet on that machine",
                Some(then) if hash().map(sum) == Some(then) => return None,
                Some(_) => "is not the same on this one",
            };
            Some(stale(&path, what))
        };
        let is_missing = |used: &Use| match used {
            Use::Path(path)
                if expected(path).is_some() && is_in_doubt(path) && !path.exists() && !scope.skips(path) =>
            {
                Some(stale(path, "is missing on this one"))
            }
            _ => None,
        };
        opened.iter().find_map(differs).or_else(|| looked.iter().find_map(is_missing))
    }
}

/// `path` with no link before its last part, unless it travels, is shared, or is software or its settings.
fn locate(path: &Path, scope: &Scope) -> Option<PathBuf> {
    let is_wanted = |it: &Path| !is_search(it) && !super::files::is_python(it) && !scope.skips(it);
    let name = path.file_name().filter(|_| is_wanted(path) && (goes_up(path) || !scope.travels(path)))?;
    let real = path.parent()?.canonicalize().ok()?.join(name);
    (is_wanted(&real) && !scope.travels(&real) && scope.custodian.is_on_own_disk(&real)).then_some(real)
}

fn goes_up(path: &Path) -> bool {
    path.components().any(|it| it == Component::ParentDir)
}

/// The directory from which `path` only goes down.
fn start_of(path: &Path) -> PathBuf {
    path.ancestors().find(|it| it.ends_with("..")).unwrap_or("/".as_ref()).into()
}

/// Of `path`, and of the way to it from the working directory, which may have another path on each machine.
fn keys(path: &Path, base: &Path) -> [u32; 2] {
    let way = (1..).zip(base.ancestors()).find_map(|(steps, it)| Some((steps, path.strip_prefix(it).ok()?)));
    [(0, path), way.unwrap_or((0, path))]
        .map(|(seed, it)| xxhash_rust::xxh3::xxh3_64_with_seed(it.as_os_str().as_bytes(), seed) as u32)
}

fn sum(hash: u128) -> u32 {
    (hash as u32).max(NOT_HASHED + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B806.
    #[test]
    fn a_file_that_has_replaced_the_copy_which_was_read_does_not_vouch_for_it() {
        let place = cutline_fuzz::scratch_folder();
        let (base, paths) = (place.path(), ["terrain", "sst", "next"].map(|it| place.path().join(it)));
        for path in &paths {
            std::fs::File::create(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        std::fs::write(&paths[1], "stale").unwrap();
        let mut survey = Survey::of_copies(&Machine::default(), base, 10);
        let read = |path: &PathBuf| (path.clone(), Fingerprint::at(path).unwrap().version);
        survey.first_read.extend(paths[..2].iter().map(read));
        std::fs::rename(&paths[2], &paths[1]).unwrap();
        paths.iter().for_each(|path| survey.add(path, base, false));
        assert_eq!(Vec::from_iter(survey.found.sums.into_keys()), [keys(&paths[0], base)[0]]);
    }
}
