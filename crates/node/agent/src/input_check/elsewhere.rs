//! The inputs on a machine's own disks outside the directories that travel, before there is a snapshot.
//!
//! Which directories those are shows only when the ranks read from them. So the first machine [`Survey`]s each as it is
//! used, and the ledger keeps the checksums. A block that begins again on another machine is held to [`FromFirst`].
//! That machine surveys its own copies likewise, so that what becomes of a true one afterwards is no difference.

use super::copies::{Looks, Opened, stale};
use super::fingerprint::{Fingerprint, is_made_since, now_ns};
use super::hashes::{self, Urgency};
use super::inventory::{Scope, is_software, list};
use super::machine::Machine;
use super::names::resolve;
use cutline_files::RawPath;
use cutline_protocol::{FileVersion, InputsElsewhere, Look, RunFailure};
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
    /// The version that each checksum is of.
    versions: BTreeMap<u32, FileVersion>,
    /// The keys of the files that the ranks have not used, which make way for those that they have. Each with its directory's.
    unused: BTreeMap<u32, u32>,
}

impl Survey {
    /// `known` is what the ledger has already.
    pub(super) fn new(known: Option<InputsElsewhere>, machine: &Machine, base: &Path, room: usize) -> Self {
        let places = base.ancestors().filter_map(|it| machine.place(it)).collect();
        let found = known.unwrap_or(InputsElsewhere { node: machine.node(), places, ..Default::default() });
        let (listed, unhashed, versions, unused) = Default::default();
        Self { is_of_copies: false, found, room, start_ns: now_ns(), listed, unhashed, versions, unused }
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
        let old = read.iter().filter(|(path, version)| !is_made_since(path, *version, self.start_ns));
        let inputs =
            Vec::from_iter(old.filter_map(|(spelled, _)| Some((locate(spelled, scope)?, goes_up(spelled)))));
        inputs.iter().for_each(|(path, is_relative)| self.add(path, (base, *is_relative), true));
        for (path, is_relative) in &inputs {
            let Some(directory) = path.parent().filter(|it| self.listed.insert(it.into())) else { continue };
            match list(directory, self.room, |_| true) {
                Ok(Some(beside)) => {
                    let beside = beside.iter().filter(|it| locate(it, scope).is_some());
                    beside.for_each(|it| self.add(it, (base, *is_relative), false));
                }
                Ok(None) | Err(_) => self.note_partial(keys(directory, base)[usize::from(*is_relative)]),
            }
        }
        self.unhashed.retain(|(key, file)| {
            let hash = hashes::complete(*file).hash;
            self.found.sums.extend(hash.map(|it| (*key, sum(it))));
            hash.is_none()
        });
    }

    fn add(&mut self, path: &Path, (base, is_relative): (&Path, bool), is_used: bool) {
        let [key, directory] =
            [path, path.parent().unwrap_or(path)].map(|it| keys(it, base)[usize::from(is_relative)]);
        is_used.then(|| self.unused.remove(&key));
        if self.found.sums.get(&key).is_some_and(|it| *it != NOT_HASHED) || !path.is_file() {
            return;
        }
        let Some(file) = Fingerprint::at(path).filter(|it| !is_made_since(path, it.version, self.start_ns))
        else {
            return;
        };
        if !self.found.sums.contains_key(&key) {
            if self.found.sums.len() >= self.room {
                let Some((unused, beside)) = is_used.then(|| self.unused.pop_last()).flatten() else {
                    return self.note_partial(directory);
                };
                self.found.sums.remove(&unused);
                self.unhashed.retain(|it| it.0 != unused);
                self.note_partial(beside);
            }
            self.unused.extend((!is_used).then_some((key, directory)));
        }
        self.found.sums.insert(key, NOT_HASHED);
        self.versions.insert(key, file.version);
        self.unhashed.retain(|it| it.0 != key);
        let urgency = if is_used { Urgency::InUse } else { Urgency::MayBeUsed };
        self.unhashed.push((key, hashes::complete_or_request(path, file, urgency)));
    }

    fn note_partial(&mut self, directory: u32) {
        if self.found.sums.len() < 2 * self.room {
            self.found.sums.insert(directory, NOT_HASHED);
        }
        self.found.is_partial |= !self.found.sums.contains_key(&directory);
    }
}

/// On any other machine.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FromFirst {
    first: InputsElsewhere,
    arrived_ns: i64,
    /// These directories are compared together with the ones that travel, since links lead there.
    linked: BTreeSet<RawPath>,
    /// The copies that have been found to be true, by their keys. A script may remove or edit those, as on any machine.
    settled: BTreeMap<u32, FileVersion>,
}

impl FromFirst {
    pub(super) fn new(first: InputsElsewhere, linked: BTreeSet<RawPath>) -> Self {
        Self { first, arrived_ns: now_ns(), linked, settled: BTreeMap::new() }
    }

    pub(super) fn settle(&mut self, here: &Survey) {
        let is_true = |(key, _): &(&u32, _)| {
            here.found
                .sums
                .get(key)
                .is_some_and(|it| *it != NOT_HASHED && self.first.sums.get(key) == Some(it))
        };
        let before = self.settled.len();
        self.settled.extend(here.versions.iter().filter(is_true));
        if self.settled.len() > before {
            tracing::info!("{} inputs that do not travel are true copies", self.settled.len());
        }
    }

    /// Returns what to report if the ranks have used a file that the first machine has or may have had otherwise.
    pub(super) fn check(
        &self,
        (looks, opened): (&Looks, &[Opened]),
        (machine, base): (&Machine, &Path),
        scope: &Scope,
    ) -> Option<RunFailure> {
        let expected = |path: &Path| keys(path, base).iter().find_map(|it| self.first.sums.get(it).copied());
        let is_same_disk = |spelled: &Path| {
            machine.place(&start_of(spelled)).is_some_and(|it| self.first.places.contains(&it))
        };
        let differs = |(spelled, version): (&PathBuf, &FileVersion)| {
            let path = locate(spelled, scope).filter(|it| !self.vouches_for(it, base, *version))?;
            let hash =
                || hashes::take_now(&path, Fingerprint::at(&path).filter(|it| it.version == *version)?)?.hash;
            let what = match expected(&path) {
                None | Some(NOT_HASHED) if is_same_disk(spelled) => return None,
                None if path.parent().is_some_and(|it| self.linked.contains(it)) => return None,
                None => {
                    "lies in a directory that was not listed whole on that machine, or was not there (see --local)"
                }
                Some(NOT_HASHED) => "had not been hashed yet on that machine",
                Some(then) if hash().map(sum) == Some(then) => return None,
                Some(_) => "is not the same on this one",
            };
            Some(stale(&path, what))
        };
        let is_missing = |spelled: &Path| {
            let path = locate(spelled, scope)?;
            let is_partial = self.first.is_partial || path.parent().and_then(expected).is_some();
            let was_removed =
                keys(&path, base).iter().any(|it| self.settled.contains_key(it)) && !path.exists();
            match expected(&path) {
                Some(_) if !was_removed => Some(stale(&path, "is missing on this one")),
                None if is_partial && !is_same_disk(spelled) => Some(stale(
                    &path,
                    "is missing on this one, in a directory that was not listed whole on that machine (see --local)",
                )),
                _ => None,
            }
        };
        let mut opened = opened.iter().filter_map(|(path, version)| Some((path.as_ref()?, version)));
        opened.find_map(differs).or_else(|| {
            looks.iter().find_map(|(path, look)| match look {
                Look::File(version) => differs((path, version)),
                Look::Absent => is_missing(path),
                Look::Present | Look::Listed => None,
            })
        })
    }

    /// Whether `version` is a true copy, or has come after the block. A true one that has taken its place says nothing about it.
    fn vouches_for(&self, path: &Path, base: &Path, version: FileVersion) -> bool {
        let is_edit_of = |it: &FileVersion| {
            it.id == version.id && (self.arrived_ns..=now_ns()).contains(&version.modified_ns)
        };
        let mut settled = keys(path, base).into_iter().filter_map(|it| self.settled.get(&it));
        settled.any(|it| *it == version || is_edit_of(it)) || is_made_since(path, version, self.arrived_ns)
    }
}

/// `path` with no link before its last part, unless it travels, is shared, or is software.
fn locate(path: &Path, scope: &Scope) -> Option<PathBuf> {
    let is_wanted = |it: &Path| !is_software(it) && !scope.skips(it);
    let real = resolve(Some(path).filter(|it| is_wanted(it) && (goes_up(it) || !scope.travels(it)))?)?;
    (is_wanted(&real) && !scope.travels(&real) && scope.file_manager.is_on_own_disk(&real)).then_some(real)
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
        let (base, [path, next]) = (place.path(), ["sst", "next"].map(|it| place.path().join(it)));
        let [stale, right] = [(&path, "stale"), (&next, "right")].map(|(path, text)| {
            std::fs::write(path, text).unwrap();
            hashes::take_now(path, Fingerprint::at(path).unwrap()).unwrap()
        });
        let sums = BTreeMap::from([(keys(&path, base)[0], sum(right.hash.unwrap()))]);
        let mut from_first =
            FromFirst::new(InputsElsewhere { sums: sums.clone(), ..Default::default() }, [].into());
        // The survey comes upon it before the rank's word of the stale one has arrived.
        let mut survey = Survey::of_copies(&Machine::default(), base, 10);
        std::fs::rename(&next, &path).unwrap();
        survey.add(&path, (base, false), false);
        survey.found.sums = sums;
        from_first.settle(&survey);
        assert!(from_first.vouches_for(&path, base, right.version));
        assert!(!from_first.vouches_for(&path, base, stale.version));
    }

    /// B39.
    #[test]
    fn a_file_that_is_used_takes_the_place_of_one_that_is_not_and_their_directory_is_known_to_be_partial() {
        let place = cutline_fuzz::scratch_folder();
        let (base, paths) = (place.path(), ["used", "beside", "later"].map(|it| place.path().join(it)));
        paths.iter().for_each(|it| std::fs::write(it, "").unwrap());
        let mut survey = Survey::new(None, &Machine::default(), base, 2);
        paths
            .iter()
            .zip([true, false, true])
            .for_each(|(it, is_used)| survey.add(it, (base, false), is_used));
        let expected = [&paths[0], &paths[2], base].map(|it| keys(it, base)[0]);
        assert_eq!(BTreeSet::from_iter(survey.found.sums.into_keys()), expected.into());
    }
}
