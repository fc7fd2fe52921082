//! The files that a block has read, each in the version that it read.
//!
//! Only a file that was there before the ranks started is an input. A later one is the job's own output, or is meant
//! to change while the job runs.

use cutline_protocol::{Access, Epoch, FileVersion, InputChange};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};
use std::time::{SystemTime, UNIX_EPOCH};

/// Inside the working directory, and as many outside it. Each costs a `stat` and some 100 bytes in every snapshot.
const FILES_MAX: u32 = 100_000;
/// A file server is asked about this many files at a time, if there are more than `FILES_PER_THREAD_MIN`.
const THREADS_MAX: usize = 16;
const FILES_PER_THREAD_MIN: usize = 256;
/// A larger file is known by its size and time alone.
const HASHED_FILE_BYTES_MAX: u64 = 16 << 20;
const HASHED_BYTES_MAX: u64 = 256 << 20;
const WRITTEN_MAX: usize = 1024;
/// Installed software would crowd the inputs out.
const SOFTWARE: [&str; 4] = ["/site-packages/", "/dist-packages/", "/__pycache__/", "/lib/python"];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Files {
    /// By the path's bytes, which need not be UTF-8.
    inputs: BTreeMap<Vec<u8>, Input>,
    /// Holds at least the ids of `inputs`, so that opening an output file costs no search through them.
    #[serde(skip)]
    ids: HashSet<u64>,
    /// Oldest first.
    written: VecDeque<(u64, Access)>,
    /// How many inputs there have been outside the working directory, and inside it.
    counts: [u32; 2],
    hashed_bytes: u64,
    /// When the block first started, and when this incarnation did.
    first_start_ns: i64,
    start_ns: i64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Input {
    version: FileVersion,
    hash: Option<u128>,
    /// The newest cut that came before the first read.
    #[serde(skip)]
    read_after: Epoch,
    /// The id of what was at its path when a snapshot found it changed.
    changed_to: Option<u64>,
}

/// What became of a file that was read.
#[derive(Debug, PartialEq)]
pub(super) enum Noted {
    Done,
    NeedsHash,
    /// It is not recorded, and neither are those that follow it.
    FirstBeyondLimit,
}

pub(super) fn limit_warning(path: &Path) -> String {
    format!(
        "one node's ranks have read more than {FILES_MAX} input files, so a resume will not notice a change to {} \
         or to those that follow it; --exclude leaves a directory of read-only data out of the count",
        path.display()
    )
}

impl Files {
    pub(super) fn begin() -> Self {
        Self { first_start_ns: now_ns(), start_ns: now_ns(), ..Self::default() }
    }

    pub(super) fn first_start_ns(&self) -> i64 {
        self.first_start_ns
    }

    pub(super) fn paths(&self) -> Vec<PathBuf> {
        self.inputs.keys().map(|key| as_path(key).to_owned()).collect()
    }

    pub(super) fn written(&self) -> Vec<(u64, Access)> {
        self.written.iter().copied().collect()
    }

    pub(super) fn handle_written(&mut self, id: u64, access: Access) {
        if access == Access::Write && self.ids.remove(&id) {
            self.inputs.retain(|_, input| input.version.id != id);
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
            if known.version != version {
                self.inputs.remove(key(path));
            }
            return Noted::Done;
        }
        let is_new = (self.start_ns..=now_ns()).contains(&version.modified_ns);
        let is_software = SOFTWARE.iter().any(|part| path.to_string_lossy().contains(part));
        let count = &mut self.counts[usize::from(is_in_working_directory)];
        if is_new || is_software || *count > FILES_MAX || self.written.contains(&(version.id, Access::Write))
        {
            return Noted::Done;
        }
        *count += 1;
        if *count > FILES_MAX {
            return Noted::FirstBeyondLimit;
        }
        self.ids.insert(version.id);
        self.inputs.insert(
            key(path).to_vec(),
            Input { version, hash: None, read_after: last_cut, changed_to: None },
        );
        let is_hashed = version.bytes <= HASHED_FILE_BYTES_MAX && self.hashed_bytes < HASHED_BYTES_MAX;
        self.hashed_bytes += if is_hashed { version.bytes } else { 0 };
        if is_hashed { Noted::NeedsHash } else { Noted::Done }
    }

    pub(super) fn handle_hash(&mut self, path: &Path, hash: u128) {
        self.inputs.get_mut(key(path)).into_iter().for_each(|input| input.hash = Some(hash));
    }

    /// What a snapshot has `found` at an input's path.
    pub(super) fn handle_look(&mut self, path: &Path, found: Option<FileVersion>) {
        let Some(input) = self.inputs.get_mut(key(path)) else { return };
        // Fortran opens even a namelist for reading and writing, so that proves nothing.
        let is_own = |id| self.written.contains(&(id, Access::Write));
        match found {
            Some(found) if found == input.version => input.changed_to = None,
            Some(found) if !is_own(found.id) => input.changed_to = Some(found.id),
            // Programs remove and rename what they have read, and only their opening of files is watched.
            _ => _ = self.inputs.remove(key(path)),
        }
    }

    /// Those that are not as they were read, whoever has changed them. Each comes with whether a snapshot had found that.
    pub(super) fn changed_paths(&self) -> Vec<(PathBuf, bool)> {
        let inputs = self.inputs.iter().zip(versions_at(&self.paths()));
        let changed = inputs.filter(|((_, input), found)| *found != Some(input.version));
        changed.map(|((key, input), _)| (as_path(key).to_owned(), input.changed_to.is_some())).collect()
    }

    /// A job that is restored to this cut has not read them yet, and the rollback may put other files in their place.
    pub(super) fn forget_reads_after(&mut self, cut: Epoch) {
        self.inputs.retain(|_, input| input.read_after < cut);
    }

    /// The job has written this file, so it is no input.
    pub(super) fn forget(&mut self, path: &Path) {
        self.inputs.remove(key(path));
    }

    /// With `accepts`, what has changed is reported this once.
    pub(super) fn compare(&mut self, has_moved: bool, accepts: bool) -> Vec<InputChange> {
        self.start_ns = now_ns();
        let mut changes = Vec::new();
        let mut versions = versions_at(&self.paths()).into_iter();
        self.inputs.retain(|key, input| {
            let (path, found) = (as_path(key), versions.next().flatten());
            let what = match found {
                Some(found) if input.is_same_as(path, found) => {
                    (input.version, input.changed_to) = (found, None);
                    return true;
                }
                Some(found) if input.hash.is_none() && found.bytes == input.version.bytes => {
                    "has a new modification time, and is too large to compare"
                }
                Some(_) => "has been changed",
                // Finished output may be moved away, and another machine has other scratch directories.
                None if input.version.modified_ns >= self.first_start_ns => return false,
                None if path.parent().is_some_and(|parent| !parent.exists()) => return false,
                None => "has been removed",
            };
            let ids = input.changed_to.into_iter().chain([input.version.id]);
            let unless_written = ids.map(|id| (id, Access::Write)).collect();
            changes.push(InputChange { description: format!("{} {what}", path.display()), unless_written });
            // If the ranks do run again, a large file on another machine is taken for that machine's copy.
            let is_copy = |found: &FileVersion| {
                has_moved
                    && input.hash.is_none()
                    && found.bytes == input.version.bytes
                    && found.id != input.version.id
            };
            if let Some(found) = found.filter(|found| accepts || is_copy(found)) {
                *input = Input {
                    version: found,
                    hash: input.hash.and_then(|_| hash(path, found)),
                    read_after: Epoch(0),
                    changed_to: None,
                };
            }
            found.is_some()
        });
        self.ids = self.inputs.values().map(|input| input.version.id).collect();
        changes
    }
}

impl Input {
    fn is_same_as(&self, path: &Path, found: FileVersion) -> bool {
        match self.hash {
            _ if found == self.version => true,
            _ if found.bytes != self.version.bytes => false,
            Some(known) => hash(path, found) == Some(known),
            None => found.modified_ns == self.version.modified_ns,
        }
    }
}

/// `None` if there is no regular file to be seen.
pub(super) fn version_at(path: &Path) -> Option<FileVersion> {
    // Opening it makes a network file system ask its server. It may have become a named pipe.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    cutline_files::version_of(rustix::fs::open(path, flags, Mode::empty()).ok()?)
}

/// [`version_at`] each of `paths`, in order.
pub(super) fn versions_at(paths: &[PathBuf]) -> Vec<Option<FileVersion>> {
    let look = |paths: &[PathBuf]| Vec::from_iter(paths.iter().map(|path| version_at(path)));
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

/// On the one thread that does this for the whole node. `done` is not called if the file has changed meanwhile.
pub(super) fn hash_later(path: PathBuf, version: FileVersion, done: impl Fn(&Path, u128) + Send + 'static) {
    type Work = Box<dyn FnOnce() + Send>;
    static QUEUE: LazyLock<mpsc::Sender<Work>> = LazyLock::new(|| {
        let (queue, works) = mpsc::channel::<Work>();
        let thread = std::thread::Builder::new().name("hash inputs".into());
        if let Err(error) = thread.spawn(move || works.into_iter().for_each(|work| work())) {
            tracing::warn!("inputs are compared by size and time alone: {error}");
        }
        queue
    });
    // If there is no such thread, that has been logged.
    let _ = QUEUE.send(Box::new(move || hash(&path, version).into_iter().for_each(|hash| done(&path, hash))));
}

fn hash(path: &Path, version: FileVersion) -> Option<u128> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let (file, mut bytes) = (File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?), Vec::new());
    (version.bytes <= HASHED_FILE_BYTES_MAX)
        .then(|| (&file).take(version.bytes).read_to_end(&mut bytes))?
        .ok()?;
    (cutline_files::version_of(&file)? == version).then(|| xxhash_rust::xxh3::xxh3_128(&bytes))
}

fn key(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

fn as_path(key: &[u8]) -> &Path {
    std::ffi::OsStr::from_bytes(key).as_ref()
}

fn now_ns() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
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
    fn the_first_input_beyond_the_limit_is_reported_and_no_other() {
        let mut files = Files::begin();
        let is_reported = |number: &u32| {
            let version = FileVersion { id: (*number).into(), bytes: 1, modified_ns: 0 };
            files.handle_read(format!("/run/{number}").as_ref(), version, true, Epoch(0))
                == Noted::FirstBeyondLimit
        };
        assert_eq!(Vec::from_iter((0..FILES_MAX + 9).filter(is_reported)), [FILES_MAX]);
        assert_eq!(files.paths().len(), FILES_MAX as usize);
    }
}
