//! The files that a block has read, each in the version that it read.
//!
//! A file that the job has written is no input. Nor is one that is meant to change while the job runs: the ranks have
//! read it in several versions, or it has appeared during the run and changed again.

use super::fingerprint::{Fingerprint, SMALL_BYTES, now_ns};
use super::hashes::{self, Urgency};
use cutline_files::RawPath;
use cutline_protocol::{Access, Epoch, FileVersion, InputChange};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Each costs a `stat` and some 100 bytes in every snapshot. A job that has read more is resumed only with `--resume`.
const FILES_MAX: usize = if cfg!(test) { 100 } else { 1_000_000 };
/// A snapshot waits for the hash of a file of up to this size.
const AWAITED_BYTES_MAX: u64 = 256 << 20;
/// Each costs a note in the journal at every snapshot. If the job touches any further one, a new command needs `--resume`.
const UNHASHED_NOTES_MAX: usize = 1024;
/// A file server is asked about this many files at a time, if there are more than `FILES_PER_THREAD_MIN`.
const THREADS_MAX: usize = 16;
const FILES_PER_THREAD_MIN: usize = 256;
const WRITTEN_MAX: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Files {
    /// By the path's bytes, which need not be UTF-8.
    inputs: BTreeMap<Vec<u8>, Input>,
    /// Holds at least the ids of `inputs`, so that opening an output file costs no search through them.
    #[serde(skip)]
    ids: HashSet<u64>,
    /// Oldest first.
    written: VecDeque<(u64, Access)>,
    /// The first input for which there was no room.
    first_unrecorded: Option<RawPath>,
    /// Of large files, of small ones, and of young ones.
    hashed_bytes: [u64; 3],
    /// When the block first started, and when this incarnation did.
    first_start_ns: i64,
    start_ns: i64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Input {
    file: Fingerprint,
    /// The newest cut that came before the first read.
    #[serde(skip)]
    read_after: Epoch,
    /// The id of what was at its path when a snapshot found it changed.
    changed_to: Option<u64>,
    /// It has no hash, and the job had touched it by the last snapshot. So that snapshot's commit may have done so again.
    was_touched: bool,
    /// It has appeared while the job ran.
    is_young: bool,
    /// It is meant to change, and is listed only so that it does not become an input again.
    is_volatile: bool,
}

impl Input {
    /// The job may have moved or changed the file before it could be hashed, and it may be back by now.
    fn is_owed_a_hash(&self) -> bool {
        self.file.hash.is_none() && !self.is_volatile && self.file.version.bytes <= SMALL_BYTES
    }
}

/// What became of a file that was read.
#[derive(Debug, PartialEq)]
pub(super) enum Noted {
    Done,
    /// It is a new input.
    Added,
    /// It is not recorded, and neither are those that follow it.
    FirstBeyondLimit,
}

pub(super) fn limit_warning(path: &Path) -> String {
    format!(
        "one node's ranks have read more than {FILES_MAX} input files, so {} and those that follow it cannot be checked, \
         and a new command will need --resume; --exclude leaves a directory of read-only data out of the count",
        path.display()
    )
}

impl Files {
    pub(super) fn begin() -> Self {
        Self { first_start_ns: now_ns(), start_ns: now_ns(), ..Self::default() }
    }

    pub(super) fn paths(&self) -> Vec<PathBuf> {
        self.inputs.keys().map(|key| as_path(key).to_owned()).collect()
    }

    pub(super) fn written(&self) -> Vec<(u64, Access)> {
        self.written.iter().copied().collect()
    }

    pub(super) fn handle_written(&mut self, id: u64, access: Access) {
        if access == Access::Write && self.ids.remove(&id) {
            self.inputs.retain(|_, input| input.file.version.id != id);
        }
        if !self.written.contains(&(id, access)) {
            self.written.push_back((id, access));
            self.written.drain(..self.written.len().saturating_sub(WRITTEN_MAX));
        }
    }

    pub(super) fn handle_read(
        &mut self,
        path: &Path,
        version: FileVersion,
        is_in_working_directory: bool,
        last_cut: Epoch,
    ) -> Noted {
        if let Some(known) = self.inputs.get_mut(key(path)) {
            known.read_after = known.read_after.min(last_cut);
            // The job has seen the change for itself.
            known.is_volatile |= known.file.version != version;
            return Noted::Done;
        }
        let is_young = (self.start_ns..=now_ns()).contains(&version.modified_ns);
        let is_cache = path.iter().any(|part| part == "__pycache__");
        if is_cache
            || (is_young && !is_in_working_directory && is_scratch(path))
            || self.written.contains(&(version.id, Access::Write))
        {
            return Noted::Done;
        }
        if self.inputs.len() >= FILES_MAX {
            let is_first = self.first_unrecorded.is_none();
            self.first_unrecorded.get_or_insert_with(|| path.into());
            return if is_first { Noted::FirstBeyondLimit } else { Noted::Done };
        }
        self.ids.insert(version.id);
        self.inputs.insert(
            key(path).to_vec(),
            Input {
                file: version.into(),
                read_after: last_cut,
                changed_to: None,
                was_touched: false,
                is_young,
                is_volatile: false,
            },
        );
        Noted::Added
    }

    /// Has a new input hashed, unless the block's inputs would then come to more than `bytes_max`. Young ones, which are
    /// mostly another block's output, have an allowance of their own. So have small ones, which beyond it only come last.
    pub(super) fn request_hash(&mut self, path: &Path, version: FileVersion, bytes_max: u64) {
        let is_small = version.bytes <= SMALL_BYTES;
        let is_young = self.inputs.get(key(path)).is_some_and(|it| it.is_young);
        let total = &mut self.hashed_bytes[if is_young { 2 } else { usize::from(is_small) }];
        if *total + version.bytes <= bytes_max {
            *total += version.bytes;
            let urgency = match version.bytes {
                _ if is_small => Urgency::InUse,
                ..=AWAITED_BYTES_MAX => Urgency::MayBeUsed,
                _ => Urgency::WasUsed,
            };
            hashes::request(path, version, urgency);
        } else if is_small {
            hashes::request(path, version, Urgency::WasUsed);
        }
    }

    /// Asks once more for each hash that is owed. Without it, even a pin would make the file count as changed.
    pub(super) fn request_owed_hashes(&mut self) {
        self.take_in_hashes();
        for (key, input) in
            self.inputs.iter().filter(|(_, it)| it.is_owed_a_hash() && !hashes::is_queued(it.file.version))
        {
            hashes::request(as_path(key), input.file.version, Urgency::InUse);
        }
    }

    /// The large inputs that have no hash yet, and that were there before the job.
    pub(super) fn unhashed(&self) -> Vec<(PathBuf, FileVersion)> {
        let is_wanted = |it: &Input| {
            it.file.hash.is_none() && it.file.version.bytes > SMALL_BYTES && !it.is_young && !it.is_volatile
        };
        let wanted = self.inputs.iter().filter(|(_, it)| is_wanted(it));
        wanted.map(|(key, it)| (as_path(key).to_owned(), it.file.version)).collect()
    }

    pub(super) fn take_in_hashes(&mut self) {
        for input in self.inputs.values_mut().filter(|it| it.file.hash.is_none()) {
            // One that is queued has been touched since an earlier hash, or has none.
            if !hashes::is_queued(input.file.version) {
                input.file = hashes::latest(input.file.version).unwrap_or(input.file);
            }
        }
    }

    /// The inputs that only their times of change can prove the same, the largest first.
    pub(super) fn without_hashes(&self) -> Vec<PathBuf> {
        let mut all =
            Vec::from_iter(self.inputs.iter().filter(|(_, it)| it.file.hash.is_none() && !it.is_volatile));
        all.sort_by_key(|(_, it)| std::cmp::Reverse(it.file.version.bytes));
        all.into_iter().take(UNHASHED_NOTES_MAX).map(|(key, _)| as_path(key).to_owned()).collect()
    }

    /// The large inputs whose time of change has moved, though they have their size and their time of modification.
    pub(super) fn touched(
        &self,
        paths: &[PathBuf],
        found: &[Option<Fingerprint>],
    ) -> Vec<(PathBuf, Fingerprint)> {
        let touched = paths.iter().zip(found).filter_map(|(path, found)| {
            let (then, found) = (self.inputs.get(key(path))?.file, found.as_ref()?);
            let is_touched = then.version == found.version && !then.is_untouched(found);
            (is_touched && then.version.bytes > SMALL_BYTES).then(|| (path.clone(), then))
        });
        touched.collect()
    }

    /// The input at `path` is known to have the bytes that `now` describes.
    pub(super) fn follow(&mut self, path: &Path, now: Fingerprint) {
        self.inputs.entry(key(path).into()).and_modify(|it| it.file = now.with_hash(it.file.hash));
    }

    /// Soon after the ranks have opened an input. Their word has no time of change.
    pub(super) fn handle_first_look(&mut self, path: &Path, found: Fingerprint) {
        if self.inputs.get(key(path)).is_some_and(|it| it.file.is_untouched(&found)) {
            self.follow(path, found);
        }
    }

    /// What a snapshot has `found` at an input's path. If it `is_touched`, the job has moved its time of change.
    pub(super) fn handle_look(&mut self, path: &Path, found: Option<Fingerprint>, is_touched: bool) {
        let Some(input) = self.inputs.get_mut(key(path)) else { return };
        let is_explained = std::mem::replace(&mut input.was_touched, is_touched) || is_touched;
        if let Some(found) = found.filter(|it| it.version == input.file.version && input.file.hash.is_none())
            && (is_explained || input.file.is_untouched(&found))
        {
            input.file = found;
        }
        // Fortran opens even a namelist for reading and writing, so that proves nothing.
        let is_own = |id| self.written.contains(&(id, Access::Write));
        match found.map(|it| it.version) {
            Some(found) if found == input.file.version => input.changed_to = None,
            Some(_) if input.is_young || input.is_volatile => input.is_volatile = true,
            Some(found) if !is_own(found.id) => input.changed_to = Some(found.id),
            // Programs remove and rename what they have read, and only their opening of files is watched.
            _ => drop(self.inputs.remove(key(path))),
        }
    }

    /// Those at whose paths the last snapshot has found another file, each with the newest cut before its first read.
    pub(super) fn displaced(&self) -> Vec<(PathBuf, Epoch)> {
        let displaced =
            self.inputs.iter().filter(|(_, it)| it.changed_to.is_some_and(|id| id != it.file.version.id));
        displaced.map(|(key, it)| (as_path(key).to_owned(), it.read_after)).collect()
    }

    /// Those that are not as they were read, whoever has changed them. Each comes as it was read, and with whether a snapshot
    /// had found the change.
    pub(super) fn changed(&self) -> Vec<(PathBuf, Fingerprint, bool)> {
        let inputs = self.inputs.iter().zip(fingerprints_at(&self.paths()));
        let changed =
            inputs.filter(|((_, input), found)| !found.is_some_and(|it| input.file.is_untouched(&it)));
        changed
            .map(|((key, input), _)| (as_path(key).to_owned(), input.file, input.changed_to.is_some()))
            .collect()
    }

    /// A job that is restored to this cut has not read them yet, and the rollback may put other files in their place.
    pub(super) fn forget_reads_after(&mut self, cut: Epoch) {
        self.inputs.retain(|_, input| input.read_after < cut);
    }

    pub(super) fn is_volatile(&self, path: &Path) -> bool {
        self.inputs.get(key(path)).is_some_and(|it| it.is_volatile)
    }

    /// The job has written this file, so it is no input.
    pub(super) fn forget(&mut self, path: &Path) {
        self.inputs.remove(key(path));
    }

    /// The first file below `now` that is not known to have the bytes of the input with the same name below `then`.
    pub(super) fn first_that_differs(&self, then: &Path, now: &Path) -> Option<PathBuf> {
        let given = self.inputs.iter().filter(|(_, it)| !it.is_young && !it.is_volatile);
        given.filter(|(key, _)| !is_python(as_path(key))).find_map(|(key, input)| {
            let path = now.join(as_path(key).strip_prefix(then).ok()?);
            let is_same = |found| hashes::is_same(&input.file, &path, found).unwrap_or(false);
            (!Fingerprint::at(&path).is_some_and(is_same)).then_some(path)
        })
    }

    /// For a directory whose paths now lead the ranks to another.
    pub(super) fn move_directory(&mut self, former: &Path, now: &Path) {
        let moved = Vec::from_iter(self.inputs.extract_if(.., |key, _| as_path(key).starts_with(former)));
        self.inputs.extend(moved.into_iter().filter_map(|(key, input)| {
            Some((now.join(as_path(&key).strip_prefix(former).ok()?).as_os_str().as_bytes().to_vec(), input))
        }));
    }

    /// Likewise if the files have been moved or copied along.
    pub(super) fn follow_move(&mut self, former: &Path, now: &Path) {
        for (key, input) in &mut self.inputs {
            if let Ok(rest) = as_path(key).strip_prefix(former) {
                input.file = input.file.after_move(&now.join(rest));
            }
        }
        self.move_directory(former, now);
    }

    /// With `accepts`, what has changed is reported this once. Only a new command is worth reading large files for.
    pub(super) fn compare(&mut self, is_new_command: bool, accepts: bool) -> Vec<InputChange> {
        self.start_ns = now_ns();
        let mut changes = Vec::new();
        let mut all_found = fingerprints_at(&self.paths()).into_iter();
        self.inputs.retain(|key, input| {
            let (path, found, then) = (as_path(key), all_found.next().flatten(), input.file);
            let what = match found {
                _ if input.is_volatile => return true,
                Some(_) if !is_new_command && then.version.bytes > SMALL_BYTES => return true,
                Some(found)
                    if then.hash.is_none() && then.version == found.version && !then.is_untouched(&found) =>
                {
                    "may have been written and given its old time, and has no hash to compare"
                }
                // One that cannot be read counts as changed.
                Some(found) if hashes::is_same(&then, path, found).unwrap_or(false) => {
                    (input.file, input.changed_to) = (found.with_hash(then.hash), None);
                    return true;
                }
                Some(found) if then.hash.is_none() && found.version.bytes == then.version.bytes => {
                    "has been written or replaced, and has no hash to compare"
                }
                Some(_) => "has been changed",
                // Finished output may be moved away, and another machine has other scratch directories.
                None if then.version.modified_ns >= self.first_start_ns => return false,
                None if path.parent().is_some_and(|parent| !parent.exists()) => return false,
                None => "has been removed",
            };
            let ids = input.changed_to.into_iter().chain([then.version.id]);
            let unless_written = ids.map(|id| (id, Access::Write)).collect();
            changes.push(InputChange { description: format!("{} {what}", path.display()), unless_written });
            if let Some(found) = found.filter(|_| accepts) {
                let file =
                    then.hash.map_or(found, |_| hashes::complete_or_request(path, found, Urgency::InUse));
                *input = Input { file, read_after: Epoch(0), changed_to: None, ..*input };
            }
            found.is_some()
        });
        if let Some(path) = &self.first_unrecorded {
            let description = format!(
                "{} and the inputs after it are beyond the {FILES_MAX} that can be checked",
                path.display()
            );
            changes.insert(0, InputChange { description, unless_written: Vec::new() });
        }
        self.ids = self.inputs.values().map(|input| input.file.version.id).collect();
        self.request_owed_hashes();
        changes
    }
}

/// Where other programs keep their caches and temporary files.
fn is_scratch(path: &Path) -> bool {
    ["/dev", "/tmp", "/var"].iter().any(|it| path.starts_with(it))
        || path.iter().any(|part| part.as_bytes().starts_with(b".") && part != "..")
}

pub(super) fn is_python(path: &Path) -> bool {
    cutline_files::is_in_python_library(path) || path.iter().any(|part| part == "__pycache__")
}

/// Unlike the directory that holds the packages, that of one is the same wherever that version is installed.
pub(super) fn is_in_python_package(path: &Path) -> bool {
    let is_top = |it: &Path| it.ends_with("site-packages") || it.ends_with("dist-packages");
    path.ancestors().skip(2).any(is_top) && path.extension().is_some_and(|it| it == "py" || it == "so")
}

/// Those of `paths` of which a part may have got its name after `since_ns`. That moves the time of change both of the
/// file or directory and of the directory that it lies in, so most paths are ruled out by one `stat` for each directory.
pub(super) fn perhaps_renamed(paths: &[PathBuf], since_ns: i64) -> Vec<PathBuf> {
    /// For coarse times, and for a file server's clock.
    const SLACK_SECONDS: i64 = 2;
    let (since, mut known) = (since_ns / 1_000_000_000 - SLACK_SECONDS, HashMap::new());
    let mut has_changed = |path| {
        let look = || Path::symlink_metadata(path).ok().is_none_or(|it| it.ctime() >= since);
        *known.entry(path).or_insert_with(look)
    };
    let mut renamed = Vec::new();
    for path in paths {
        if path.ancestors().any(|it| it.parent().is_some_and(&mut has_changed) && has_changed(it)) {
            renamed.push(path.clone());
        }
    }
    renamed
}

/// What is at each of `paths`, in order, without hashes.
pub(super) fn fingerprints_at(paths: &[PathBuf]) -> Vec<Option<Fingerprint>> {
    let look = |paths: &[PathBuf]| Vec::from_iter(paths.iter().map(|path| Fingerprint::at(path)));
    if paths.len() <= FILES_PER_THREAD_MIN {
        return look(paths);
    }
    std::thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(THREADS_MAX).max(FILES_PER_THREAD_MIN));
        let start = |share| (share, std::thread::Builder::new().spawn_scoped(scope, move || look(share)));
        let threads = Vec::from_iter(shares.map(start));
        let finish =
            |(share, thread): (_, std::io::Result<std::thread::ScopedJoinHandle<'_, _>>)| match thread {
                Ok(thread) => thread.join().expect("a panic ends the process"),
                Err(_no_thread) => look(share),
            };
        threads.into_iter().flat_map(finish).collect()
    })
}

fn key(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

fn as_path(key: &[u8]) -> &Path {
    std::ffi::OsStr::from_bytes(key).as_ref()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_has_the_files_that_some_rank_had_read_before_its_cut() {
        let (mut files, version) = (Files::begin(), FileVersion { id: 1, bytes: 1, modified_ns: 0 });
        for (path, last_cut) in [("/before", 4), ("/after", 5), ("/both", 5), ("/both", 4)] {
            files.handle_read(path.as_ref(), version, true, Epoch(last_cut));
        }
        files.forget_reads_after(Epoch(5));
        assert_eq!(files.paths(), ["/before", "/both"].map(PathBuf::from));
    }

    #[test]
    fn the_first_input_beyond_the_limit_is_reported_and_counts_as_changed() {
        let mut files = Files::begin();
        let is_reported = |number: &usize| {
            let version = FileVersion { id: *number as u64, bytes: 1, modified_ns: 0 };
            files.handle_read(format!("/run/{number}").as_ref(), version, true, Epoch(0))
                == Noted::FirstBeyondLimit
        };
        assert_eq!(Vec::from_iter((0..FILES_MAX + 9).filter(is_reported)), [FILES_MAX]);
        assert_eq!(files.paths().len(), FILES_MAX);
        let changes = files.compare(true, false);
        assert!(changes[0].description.starts_with(&format!("/run/{FILES_MAX} and the inputs after it")));
    }
}
