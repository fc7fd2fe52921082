//! The inputs on a machine's own disks, of which another machine has to have copies.
//!
//! A block that has moved may open next month's forcing for the first time, and the spare's copy may be out of
//! date, or missing. So each piece has an [`Inventory`] of what the ranks would find in a plain run. Where the
//! machine that they come to has something else, that is a *doubt*. It does no harm until the ranks use the path.
//! Then it has to be settled before anything more is committed, and before the job ends.

mod looks;

use super::elsewhere::FromFirst;
use super::fingerprint::{Fingerprint, SMALL_BYTES, id_at, is_made_since, now_ns};
use super::hashes;
use super::inventory::{Entry, Inventory, Scope, is_software};
use super::left_behind::{LeftBehind, version_at};
use super::machine::Machine;
use super::names::{Names, resolve};
use super::summary::{self, Differences};
use cutline_files::{Doubts, RawPath, Use};
use cutline_protocol::{FileVersion, FirstInputs, Look, RunFailure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

/// Each machine has logs of its own, and a program that lists a directory, as Python does, has no interest in them.
const LOG_EXTENSIONS: [&str; 4] = ["log", "out", "err", "jsonl"];
const GONE_MAX: usize = 10_000;
/// How far above a directory that travels links are looked for, and among how many names in each place.
const LINK_LEVELS: usize = 2;
const LINK_NAMES_MAX: usize = 1000;
const DIFFERS: &str = "is not the same on this one";
const NOT_LISTED: &str = "lies in a directory that was not listed on that machine (see --local)";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Copies {
    expected: Inventory,
    /// What this machine has at each path where that is not known to be what is expected.
    doubts: BTreeMap<RawPath, Option<Entry>>,
    /// If the block had lost its first machine before the first commit, and so `expected` is another's.
    from_first: Differences,
    elsewhere: Option<FromFirst>,
    /// What an earlier run would have had here, had it not moved. Outside the directories that travel, the job's temporary
    /// files that a new command has found gone or changed.
    left_behind: LeftBehind,
    names: Names,
    /// The directories for which some machine's inventory had no room, and of which the block has only copies.
    unvouched: BTreeSet<RawPath>,
    /// What the job had made or changed in those when the block came, and when that was.
    brought: (BTreeSet<RawPath>, i64),
    /// Where the block began, and where it was saved.
    home: Machine,
    machine: Machine,
    /// The directories that travel, as they were called at `home`.
    home_directories: Vec<RawPath>,
    /// Where the links beside those led, at the last snapshot there.
    home_links: BTreeMap<RawPath, RawPath>,
    /// The files outside them that have gone since the block left, as with a node whose whole tree is removed.
    gone: BTreeMap<RawPath, Fingerprint>,
    /// When it came to this machine, unless it has never moved.
    arrived_ns: Option<i64>,
}

/// A file that the ranks have opened, with its path unless that was only to write or to start it.
pub(super) type Opened = (Option<PathBuf>, FileVersion);

/// What the ranks have seen outside their working directory, without opening it.
pub(super) type Looks = HashSet<(PathBuf, Look)>;

/// None is followed, since it may lead to a mount that does not answer.
fn links_beside(directories: &[RawPath]) -> BTreeMap<RawPath, RawPath> {
    let places = directories.iter().flat_map(|it| it.ancestors().skip(1).take(LINK_LEVELS));
    let entries =
        places.flat_map(|it| std::fs::read_dir(it).into_iter().flatten().flatten().take(LINK_NAMES_MAX));
    let links = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_symlink())).map(|it| it.path());
    let lead = |link: PathBuf| {
        let mut target = link.parent()?.to_owned();
        for part in std::fs::read_link(&link).ok()?.components() {
            // The directory above a real path is known without a look.
            if part == Component::ParentDir && link.starts_with(&target) {
                target.pop();
            } else {
                target.push(part);
            }
        }
        Some(((&link).into(), (&target).into()))
    };
    links.filter_map(lead).collect()
}

impl Copies {
    pub(super) fn begin(machine: Machine, scope: &Scope) -> Self {
        let mut expected = scope.inventory([]);
        // Before the ranks can link, rename or change a file. A rollback would undo that, but not give it a hash.
        if expected.entries.values().filter_map(Entry::file).any(|it| it.hash.is_none()) {
            hashes::wait(hashes::Urgency::MayBeUsed, super::HASH_TIMEOUT);
            expected.take_in_hashes();
        }
        Self { expected, home: machine.clone(), machine, ..Self::default() }
    }

    /// After [`begin`](Self::begin).
    pub(super) fn summarize(&self, scope: &Scope, blocks: u32) -> (u8, BTreeMap<u32, u32>) {
        summary::summarize(&self.expected, scope, blocks)
    }

    /// Likewise, for a block that has begun elsewhere before.
    pub(super) fn compare_with_first(&mut self, first: &FirstInputs, scope: &Scope) {
        self.from_first = Differences::between(first, &self.expected, scope);
        (self.unvouched, self.brought) = (self.expected.left_out.clone(), (BTreeSet::new(), now_ns()));
    }

    pub(super) fn expect_elsewhere(&mut self, first: &FirstInputs) {
        self.elsewhere = Some(FromFirst::new(first.elsewhere.clone(), self.expected.listed.clone()));
    }

    pub(super) fn elsewhere(&mut self) -> Option<&mut FromFirst> {
        self.elsewhere.as_mut()
    }

    /// Returns what to report if the ranks have used a path that the first machine may have had otherwise. `base` is the
    /// working directory.
    pub(super) fn check_first(
        &mut self,
        (looked, opened, looks): (&[Use], &[Opened], &Looks),
        base: &Path,
        scope: &Scope,
    ) -> Option<RunFailure> {
        let check = |it: &FromFirst| it.check((looks, opened), (&self.machine, base), scope);
        if let Some(run_failure) = self.elsewhere.as_ref().and_then(check) {
            return Some(run_failure);
        }
        let opened = opened.iter().map(|(_, version)| version.id).collect();
        let path = self.from_first.check(looked, &opened, scope)?;
        Some(stale(&path, "is not known to be the same on this one"))
    }

    pub(super) fn inherit(&mut self, left_behind: LeftBehind) {
        self.left_behind = left_behind;
    }

    /// For a restore. If the user `accepts` the temporary files as they are, all doubts about them end.
    pub(super) fn doubt_temporary_files(
        &mut self,
        disturbed: Vec<RawPath>,
        accepts: bool,
        scope: &Scope,
        locate: impl Fn(&Path) -> PathBuf,
    ) {
        let earlier = self.left_behind.extract_if(.., |path, _| !scope.travels(&locate(path)));
        let all = Vec::from_iter(earlier.map(|(path, _)| RawPath::from(&locate(&path))).chain(disturbed));
        for path in all.into_iter().filter(|it| !accepts && !scope.file_manager.is_no_input(it)) {
            self.left_behind.insert(path.clone(), version_at(&path));
        }
    }

    /// The doubted temporary files that have been made or written since. Once the block's uses until now have been checked,
    /// that was another block's work or a script's, and they are to be [trusted](Self::trust).
    pub(super) fn renewed_temporary_files(&self, scope: &Scope) -> Vec<RawPath> {
        let renewed =
            self.left_behind.iter().filter(|(path, then)| !scope.travels(path) && version_at(path) != **then);
        renewed.map(|(path, _)| path.clone()).collect()
    }

    pub(super) fn trust(&mut self, paths: &[RawPath]) {
        paths.iter().for_each(|it| _ = self.left_behind.remove(it));
    }

    /// What the first machine had, and this one has otherwise or not at all.
    pub(super) fn left_behind(&self) -> impl Iterator<Item = &RawPath> {
        let doubts = self.doubts.keys().filter(|it| self.expected.entries.contains_key(*it) && !is_log(it));
        // One that has merely not been compared is most likely a true copy.
        let differs = |path: &&RawPath| match (
            self.expected.entries[*path].file(),
            self.doubts[*path].as_ref().and_then(Entry::file),
        ) {
            (Some(then), Some(now)) if then.version.bytes == now.version.bytes => {
                then.hash.is_some() && !hashes::is_same(&then, path, now).unwrap_or(false)
            }
            _ => true,
        };
        doubts.filter(differs).chain(self.left_behind.keys())
    }

    /// Returns what to report if the ranks have used a path whose right version an earlier run has left elsewhere.
    pub(super) fn check_left_behind(
        &mut self,
        looked: &[Use],
        opened: &[Opened],
        scope: &Scope,
    ) -> Option<RunFailure> {
        let left = Some(&mut self.left_behind).filter(|it| !it.is_empty())?;
        let by_name = looked.iter().find_map(|used| match used {
            Use::Path(path) => path.ancestors().find(|it| left.contains_key(*it)).map(PathBuf::from),
            Use::Overwritten(path) => left.remove(path).and(None),
            Use::Listing(directory) => {
                let mut missing = left.iter().filter(|(_, here)| here.is_none()).map(|(path, _)| path);
                missing.find(|path| path.parent() == Some(directory)).map(|path| path.to_path_buf())
            }
        });
        let is_opened = |it: &Option<FileVersion>| opened.iter().any(|(_, version)| Some(*version) == *it);
        let path = by_name.or_else(|| Some(left.iter().find(|it| is_opened(it.1))?.0.to_path_buf()))?;
        (!scope.file_manager.is_no_input(&path)).then(|| {
            if !scope.travels(&path) {
                return RunFailure::InDoubt(format!(
                    "the ranks use {}, a temporary file of theirs that was removed or changed between two commands; add \
                     --resume if that was meant; an empty $TMPDIR gets such files back from the snapshot, unless that \
                     directory is shared, but not their hard links out of it; otherwise start anew with --fresh",
                    path.display()
                ));
            }
            RunFailure::InDoubt(format!(
                "the ranks use {}, which was different on the machine that they lost in an earlier run; copy it from there, \
                 or add --start-anywhere to go on with what is here, and start anew with --fresh",
                path.display()
            ))
        })
    }

    fn known_versions(&self) -> HashSet<FileVersion> {
        self.expected.entries.values().filter_map(|it| Some(it.file()?.version)).collect()
    }

    pub(super) fn has_moved(&self) -> bool {
        self.arrived_ns.is_some()
            || !self.left_behind.is_empty()
            || !self.from_first.is_empty()
            || self.elsewhere.is_some()
            || !self.unvouched.is_empty()
    }

    pub(super) fn was_on(&self, machine: &Machine) -> bool {
        self.machine.is_same_node(machine)
    }

    pub(super) fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    pub(super) fn doubted(&self) -> BTreeSet<RawPath> {
        self.doubts.keys().cloned().collect()
    }

    /// Those that the job has changed come with their own numbers.
    pub(super) fn shown_directories(&self, scope: &Scope) -> cutline_files::ShownDirectories {
        self.expected.shown.clone().into_iter().filter(|it| !scope.is_changed(&it.0)).collect()
    }

    pub(super) fn expected_file(&self, path: &Path) -> Option<Fingerprint> {
        self.expected.entries.get(path)?.file()
    }

    pub(super) fn expected_paths(&self) -> impl Iterator<Item = &RawPath> {
        self.expected.entries.keys()
    }

    /// In the terms of the ranks' logs of reads.
    pub(super) fn doubts(&self) -> Doubts {
        let mut doubts = Doubts::default();
        for (path, found) in &self.doubts {
            match found {
                Some(Entry::File(copy)) => {
                    doubts.files.extend(id_at(path).map(|it| (it, copy.version.modified_ns as u64)));
                }
                Some(_) => _ = doubts.trees.insert(path.clone()),
                None => _ = doubts.missing.insert(path.clone()),
            }
            doubts.listings.extend(path.parent().filter(|_| self.shows_in_listing(path)).map(RawPath::from));
        }
        doubts
    }

    /// For a path that is in doubt.
    fn shows_in_listing(&self, path: &Path) -> bool {
        self.doubts.get(path).is_some_and(|it| self.expected.entries.contains_key(path) != it.is_some())
            && !is_log(path)
    }

    /// Whether it matters which paths the ranks look up, and not only which files they open.
    pub(super) fn has_doubts_about_names(&self) -> bool {
        !self.from_first.is_empty()
            || !self.unvouched.is_empty()
            || !self.left_behind.is_empty()
            || self.doubts.keys().any(|path| self.visible_difference(path).is_some())
    }

    /// Looks at the directories again, and at those of the files that the block has lately `read`.
    pub(super) fn look(&self, scope: &Scope, read: &[PathBuf]) -> Inventory {
        let targets = Vec::from_iter(read.iter().filter_map(|path| path.canonicalize().ok()));
        let parents = BTreeSet::from_iter(read.iter().chain(&targets).filter_map(|path| path.parent()));
        // Only the first machine can tell what a directory should hold.
        let new =
            parents.into_iter().filter_map(|it| it.canonicalize().ok()).filter(|it| self.is_at_home(it));
        scope.inventory(self.expected.listed.iter().map(|it| it.to_path_buf()).chain(new))
    }

    /// For a snapshot: takes over what has changed, since the ranks would see that in a plain run too. `scope` must be
    /// newer than `found`, so that it has all that the job itself has changed, perhaps only after the cut.
    pub(super) fn renew(&mut self, mut found: Inventory, scope: &Scope) {
        if self.arrived_ns.is_none() {
            self.home_directories = scope.file_manager.own_directories().iter().map(RawPath::from).collect();
            self.home_links = links_beside(&self.home_directories);
        }
        // One that the job has removed since the cut is still in the snapshot.
        self.expected.shown.retain(|path, _| scope.is_changed(path));
        self.expected
            .shown
            .extend(std::mem::take(&mut found.shown).into_iter().filter(|it| !scope.is_changed(&it.0)));
        self.expected.listed.append(&mut found.listed);
        self.expected.left_out = std::mem::take(&mut found.left_out);
        let version = |entry: &Option<Entry>| Some(entry.as_ref()?.file()?.version);
        self.compare(found, scope, |_, doubt, now| {
            doubt.is_some_and(|then| then == now || (version(now).is_some() && version(then) == version(now)))
        });
    }

    /// For a restore: finds out where `machine` has something else than is expected. It reads no file. `has_arrived`
    /// says that the directories that travel are new to the block. If it has just run here, a file that was not among the
    /// `last_doubted` has been delivered since it came.
    pub(super) fn arrive<'a>(
        &mut self,
        machine: Machine,
        (has_arrived, last_doubted): (bool, Option<BTreeSet<RawPath>>),
        scope: impl Fn() -> io::Result<Scope<'a>>,
        locate: impl Fn(&Path) -> PathBuf,
    ) -> io::Result<()> {
        let is_new = has_arrived || !self.machine.is_same_node(&machine);
        if is_new || self.has_doubts() {
            let locate = |path: &RawPath| RawPath::from(&locate(path));
            self.expected.relocate(locate);
            self.doubts = self.doubts.keys().map(|path| (locate(path), None)).collect();
            let (last, found) = (self.machine.clone(), self.look(&scope()?, &[]));
            let left_out = &self.expected.left_out | &found.left_out;
            // Afterwards, since another node that has the same disk may be putting its own block's files there.
            let scope = &scope()?;
            self.compare(found, scope, |path, doubt, now| {
                let is_delivered = now.is_some()
                    && scope.travels(path)
                    && last_doubted.as_ref().is_some_and(|it| !it.contains(path));
                doubt.is_some() || (!is_delivered && is_copy(&last, &machine, has_arrived, scope, path))
            });
            self.doubts.retain(|path, _| !scope.skips(path));
            if is_new {
                self.names.expect_delivered();
                let left_out =
                    left_out.into_iter().filter(|it| is_copy(&last, &machine, has_arrived, scope, it));
                self.unvouched = self.unvouched.iter().map(locate).chain(left_out).collect();
                let is_unvouched = |path: &&PathBuf| path.ancestors().any(|it| self.unvouched.contains(it));
                self.brought =
                    (scope.changed.trees.iter().filter(is_unvouched).map(RawPath::from).collect(), now_ns());
            }
        }
        self.arrived_ns = is_new.then(now_ns).or(self.arrived_ns);
        self.machine = machine;
        Ok(())
    }

    /// After [`arrive`](Self::arrive), for a path that is known to have held something else.
    pub(super) fn doubt(&mut self, path: &Path, scope: &Scope) {
        if !scope.skips(path) && !path.is_dir() {
            self.expected.entries.insert(path.into(), Entry::Other);
            self.doubts.insert(path.into(), scope.describe(path));
        }
    }

    /// After [`arrive`](Self::arrive), and before the ranks can link, rename or change a copy, which would cost it its
    /// hash. Until `deadline` it reads the small ones that have none yet.
    pub(super) fn take_in_hashes(&mut self, deadline: Instant) {
        self.doubts.retain(|path, found| {
            let (Some(Entry::File(copy)), Some(Entry::File(expected))) =
                (found, self.expected.entries.get_mut(path))
            else {
                return true;
            };
            *copy = hashes::complete(*copy);
            let is_wanted = copy.version.bytes == expected.version.bytes && copy.version.bytes <= SMALL_BYTES;
            if copy.hash.is_none() && is_wanted && Instant::now() < deadline {
                *copy = hashes::take_now(path, *copy).unwrap_or(*copy);
            }
            let is_same = expected.hash.is_some() && expected.hash == copy.hash;
            if is_same {
                *expected = *copy;
            }
            !is_same
        });
    }

    /// Before [`arrive`](Self::arrive): whether the block finds another file at `path` than it had.
    pub(super) fn is_copy(&self, machine: &Machine, has_arrived: bool, scope: &Scope, path: &Path) -> bool {
        is_copy(&self.machine, machine, has_arrived, scope, path)
    }

    /// Where `found` differs, that is expected from now on, unless it `is_doubtful`. That is told the path, the doubt
    /// that there was about it, and what is there.
    fn compare(
        &mut self,
        mut found: Inventory,
        scope: &Scope,
        is_doubtful: impl Fn(&Path, Option<&Option<Entry>>, &Option<Entry>) -> bool,
    ) {
        found.take_in_hashes();
        self.expected.take_in_hashes();
        let directories = scope.file_manager.own_directories();
        let is_away = self.home_directories.iter().zip(&directories).any(|(then, now)| **then != **now);
        let all = self.expected.entries.keys().chain(found.entries.keys()).chain(self.doubts.keys());
        for path in BTreeSet::from_iter(all.filter(|path| !scope.skips(path)).cloned()) {
            let (expected, doubt) = (self.expected.entries.remove(&path), self.doubts.remove(&path));
            let now = found.entries.remove(&path);
            let kept = match (&expected, &now) {
                // The job's own directories travel, and it may remove them at any time. What was there before it stays
                // expected, since a rollback may undo the change, and then the directory does not travel.
                _ if scope.changed.directories.contains(&*path) => expected,
                (Some(Entry::File(then)), Some(Entry::File(file))) if then.is_same(file) => {
                    Some(Entry::File(file.with_hash(then.hash.or(file.hash))))
                }
                _ if expected != now && is_doubtful(&path, doubt.as_ref(), &now) => {
                    self.doubts.insert(path.clone(), now);
                    expected
                }
                // It has been touched. Until it has been read again, its last hash is what a copy is held to.
                (Some(Entry::File(then)), Some(Entry::File(file)))
                    if then.version == file.version && then.hash.is_some() && file.hash.is_none() =>
                {
                    expected
                }
                (Some(Entry::File(then)), None) if is_away && !scope.travels(&path) => {
                    self.gone.extend((self.gone.len() < GONE_MAX).then(|| (path.clone(), *then)));
                    None
                }
                _ => now,
            };
            self.expected.entries.extend(kept.map(|entry| (path, entry)));
        }
    }

    /// Returns what to report if a file that the ranks have `opened` may not have the bytes of the original. It reads
    /// the copies that have not been hashed yet.
    pub(super) fn check_opened(
        &mut self,
        opened: &[Opened],
        scope: &Scope,
    ) -> io::Result<Option<RunFailure>> {
        let copies = self.doubts.iter().filter_map(|(path, it)| Some((path.clone(), it.as_ref()?.file()?)));
        let copies = Vec::from_iter(copies);
        // One that has another version has been emptied or written since the block came.
        let mut versions = HashSet::<_>::from_iter(opened.iter().map(|(_, version)| *version));
        // A copy that the job has renamed travels from now on, whether it has been read or not.
        if copies.iter().any(|(path, _)| scope.is_changed(path) && !path.exists()) {
            let files = scope.changed.trees.iter().filter(|path| path.is_file());
            versions.extend(files.filter_map(|path| Some(Fingerprint::at(path)?.version)));
        }
        for (path, copy) in copies.into_iter().filter(|(_, copy)| versions.contains(&copy.version)) {
            if let Some(what) = self.difference_in_bytes(&path, copy)? {
                return Ok(Some(stale(&path, what)));
            }
            self.doubts.remove(&path);
            self.expected.entries.insert(path, Entry::File(hashes::complete(copy)));
        }
        let known = self.known_versions();
        for (path, version) in opened.iter().filter_map(|(path, version)| Some((path.as_ref()?, version))) {
            // This path still has its symbolic links, which may lead elsewhere on this machine.
            if let Some(run_failure) = path.parent().and_then(|directory| self.check_path(directory)) {
                return Ok(Some(run_failure));
            } else if !known.contains(version) && self.is_unknown(path, *version, scope) {
                return Ok(Some(stale(path, NOT_LISTED)));
            } else if let Some(what) = self.difference_from_home(path, *version, scope) {
                return Ok(Some(stale(path, what)));
            }
        }
        Ok(None)
    }

    /// Likewise for what they have `looked` up. They may make a missing file anew if it `may_be_missing`.
    pub(super) fn check_lookups(
        &mut self,
        looked: &[Use],
        may_be_missing: impl Fn(&Path) -> bool,
    ) -> Option<RunFailure> {
        self.doubts.retain(|path, found| found.is_some() || !may_be_missing(path));
        looked.iter().find_map(|used| match used {
            Use::Path(path) => self.check_path(path),
            Use::Listing(directory) => self.doubts.keys().find_map(|path| {
                self.check_path(
                    Some(path).filter(|it| it.parent() == Some(directory) && self.shows_in_listing(it))?,
                )
            }),
            Use::Overwritten(path) => self.doubts.remove(path).and(None),
        })
    }

    fn check_path(&self, path: &Path) -> Option<RunFailure> {
        path.ancestors().find_map(|it| Some(stale(it, self.visible_difference(it)?)))
    }

    /// What a program can tell without reading the file.
    fn visible_difference(&self, path: &Path) -> Option<&'static str> {
        match (self.expected.entries.get(path), self.doubts.get(path)?) {
            (Some(Entry::File(then)), Some(Entry::File(now))) if then.version.bytes == now.version.bytes => {
                None
            }
            (Some(_), Some(_)) => Some(DIFFERS),
            (Some(_), None) => Some("is missing on this one"),
            (None, _) => Some("was not there on that machine"),
        }
    }

    fn difference_in_bytes(&self, path: &Path, copy: Fingerprint) -> io::Result<Option<&'static str>> {
        let visible = self.visible_difference(path);
        let Some(expected) =
            self.expected.entries.get(path).and_then(Entry::file).filter(|_| visible.is_none())
        else {
            return Ok(visible);
        };
        let is_still_there = Fingerprint::at(path).is_some_and(|now| now.version == copy.version);
        Ok(if expected.hash.is_none() {
            Some("had not been hashed yet on that machine")
        } else if !is_still_there && hashes::complete(copy).hash.is_none() {
            Some("was changed on this one before it could be compared")
        } else {
            (!hashes::is_same(&expected, path, copy)?).then_some(DIFFERS)
        })
    }

    /// Whether the file was here before the block came, and nothing says what the first machine had in its place.
    fn is_unknown(&self, path: &Path, version: FileVersion, scope: &Scope) -> bool {
        if self.arrived_ns.is_none_or(|arrived_ns| is_made_since(path, version, arrived_ns)) {
            return false;
        }
        // The job may have removed it since.
        let path = path.canonicalize().ok().or_else(|| resolve(path)).unwrap_or_else(|| path.into());
        !path.parent().is_some_and(|it| self.expected.listed.contains(it))
            && (scope.travels(&path) || !(is_software(&path) || self.is_at_home(&path)))
            && !scope.skips(&path)
            && scope.file_manager.is_on_own_disk(&path)
    }

    /// Nodes of one host share their disks, but `..` may lead elsewhere from each one's directories. The file that the ranks
    /// would have `opened` at home is then within reach, or else the inventory may have had it.
    fn difference_from_home(&self, path: &Path, opened: FileVersion, scope: &Scope) -> Option<&'static str> {
        self.arrived_ns.filter(|it| !is_made_since(path, opened, *it))?;
        let (original, is_spelled) = self.way_from_home(path, scope)?;
        let real = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
        let is_input = !scope.travels(&real) && !scope.skips(&real) && !super::files::is_python(&real);
        if !is_input || !self.is_at_home(&real) || !scope.file_manager.is_on_own_disk(&real) {
            return None;
        }
        let there = Fingerprint::at(&original).filter(|_| self.is_at_home(&original));
        if there.is_some_and(|it| it.version.id == opened.id) {
            return None;
        }
        let hash = |path: &Path, file: Option<Fingerprint>| hashes::take_now(path, file?)?.hash;
        let then = hash(&original, there).or_else(|| self.gone.get(&*original)?.hash);
        match then.zip(hash(path, Fingerprint::at(path).filter(|it| it.version == opened))) {
            Some((then, now)) => (then != now).then_some(DIFFERS),
            None => (is_spelled || then.is_some()).then_some("is not known to be the same on this one"),
        }
    }

    /// What lies at the same way from home as `path` does from a directory that travels, if that is another place, and
    /// whether `path` spells that way out. If not, the program may have resolved the `..` itself, or may mean this very file.
    fn way_from_home(&self, path: &Path, scope: &Scope) -> Option<(PathBuf, bool)> {
        let pairs = scope.file_manager.own_directories().into_iter().zip(&self.home_directories);
        let ways = pairs.filter(|(now, then)| **now != ***then).filter_map(|(now, then)| {
            // Above the root there is only the root.
            let tops =
                || now.ancestors().zip(then.ancestors().chain(std::iter::repeat(Path::new("/")))).skip(1);
            let mut ways_up = path.ancestors().filter(|it| it.ends_with("..") && it.starts_with(&now));
            let spelled = ways_up.find_map(|way_up| {
                let top = way_up.canonicalize().ok()?;
                Some((tops().find(|it| it.0 == top)?, path.strip_prefix(way_up).ok()?))
            });
            let resolved = || tops().find_map(|it| Some((it, path.strip_prefix(it.0).ok()?)));
            let ((top, top_then), rest) = spelled.or_else(resolved)?;
            (top != top_then).then(|| (self.through_home_links(top_then.join(rest)), spelled.is_some()))
        });
        ways.min_by_key(|(_, is_spelled)| !is_spelled)
    }

    /// The first node's tree may have gone, and its links with it.
    fn through_home_links(&self, path: PathBuf) -> PathBuf {
        const HOPS_MAX: usize = 40;
        let follow = |path: &PathBuf| {
            let (rest, target) = self.home_links.iter().find_map(|(link, target)| {
                Some((path.strip_prefix(&**link).ok().filter(|_| !link.is_symlink())?, target))
            })?;
            Some(PathBuf::from_iter(target.components().chain(rest.components())))
        };
        std::iter::successors(Some(path), follow).take(HOPS_MAX).last().expect("there is a first")
    }

    fn is_at_home(&self, path: &Path) -> bool {
        self.arrived_ns.is_none() || self.home.shares(&self.machine, path)
    }
}

pub(super) fn is_log(path: &Path) -> bool {
    path.extension().is_some_and(|it| LOG_EXTENSIONS.iter().any(|log| it == *log))
}

fn is_copy(last: &Machine, machine: &Machine, has_arrived: bool, scope: &Scope, path: &Path) -> bool {
    let is_elsewhere = (has_arrived || !last.is_same_node(machine)) && !last.shares(machine, path);
    (is_elsewhere || (has_arrived && scope.travels(path))) && scope.file_manager.is_on_own_disk(path)
}

pub(super) fn stale(path: &Path, what: &str) -> RunFailure {
    RunFailure::StaleInput(format!(
        "the ranks have come from another machine and use {}, which {what}; make it as it was there and run the same \
         command again (if the job writes it, replace the whole directory that travels by a new one with the inputs), or add \
         --exclude {0} if it is right and the job only reads it, or start anew with --fresh",
        path.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B950. One that leads nowhere stands in for one that leads to a dead mount.
    #[test]
    fn the_links_beside_a_directory_are_read_and_not_followed() {
        let top = cutline_fuzz::scratch_folder();
        let path = |name: &str| RawPath::from(&top.path().join(name));
        std::fs::create_dir_all(&*path("node/run")).unwrap();
        std::os::unix::fs::symlink("../dead/project", &*path("node/data")).unwrap();
        assert!(links_beside(&[path("node/run")]).get(&path("node/data")) == Some(&path("dead/project")));
    }
}
