//! Hashes whole files in the background, on one thread for the whole node, and remembers the hashes.

use super::fingerprint::{Fingerprint, Hashing, SMALL_BYTES, open};
use cutline_files::FileManager;
use cutline_protocol::FileVersion;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, LazyLock, Mutex};
use std::time::{Duration, Instant};

/// Unless somebody waits for it, the thread rests so many times as long as it has worked.
const REST_FACTOR: u32 = 4;
const KNOWN_MAX: usize = 1 << 19;

/// Files are hashed in this order, and within each kind the smallest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    InUse,
    MayBeUsed,
    /// A very large file that the ranks have read. Only a new command will ask for it, so no snapshot waits.
    WasUsed,
}

#[derive(Default)]
struct State {
    /// By the file's size and id. A file stays here until it is done.
    queue: BTreeMap<(Urgency, u64, u64), (PathBuf, FileVersion)>,
    /// By the file's id.
    known: HashMap<u64, Fingerprint>,
    /// Those that other nodes have taken, at a time of change that is not known.
    told: HashMap<u64, Fingerprint>,
    waiters: u32,
}

type Listener = Arc<dyn Fn(&File, FileVersion, u128) + Send + Sync>;

static LISTENER: Mutex<Option<Listener>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();
static STATE: LazyLock<Mutex<State>> = LazyLock::new(|| {
    if let Err(error) = std::thread::Builder::new().name("hash inputs".into()).spawn(work) {
        tracing::warn!("inputs are not hashed, so no copy of one will be accepted: {error}");
    }
    Mutex::default()
});

/// Has `listener` told the hash of each large file.
pub(super) fn tell_of_large(listener: impl Fn(&File, FileVersion, u128) + Send + Sync + 'static) {
    *LISTENER.lock().unwrap() = Some(Arc::new(listener));
}

/// Asks for the hash of a file that a rank has opened. This touches no disk.
pub(super) fn request(path: &Path, version: FileVersion, urgency: Urgency) {
    STATE.lock().unwrap().queue.insert((urgency, version.bytes, version.id), (path.into(), version));
    CHANGED.notify_all();
}

pub(super) fn is_queued(version: FileVersion) -> bool {
    let queue = &STATE.lock().unwrap().queue;
    let all = [Urgency::InUse, Urgency::MayBeUsed, Urgency::WasUsed];
    all.into_iter().any(|it| queue.contains_key(&(it, version.bytes, version.id)))
}

/// For a large file that too many blocks may be reading for each to hash it: takes over the hash that another node has
/// left, or has it taken here if no other node is doing that. Without a hash a file only counts as changed sooner.
pub(super) fn share(file_manager: &FileManager, path: &Path, version: FileVersion) -> Option<()> {
    if is_queued(version) {
        return None;
    }
    let file = open(path).ok()?;
    let now = Fingerprint::of(&file).filter(|it| it.version == version && latest(version).is_none())?;
    if let Some(hash) = file_manager.noted_hash(&file, version).ok()? {
        STATE.lock().unwrap().told.insert(version.id, now.with_hash(Some(hash)));
    } else if file_manager.claim_hash(&file, version).ok()? {
        request(path, version, Urgency::WasUsed);
    }
    Some(())
}

/// `file` with its hash, if that has been taken.
pub(super) fn complete(file: Fingerprint) -> Fingerprint {
    let known = STATE.lock().unwrap().known.get(&file.version.id).copied();
    known.filter(|known| file.hash.is_none() && file.is_untouched(known)).unwrap_or(file)
}

/// The last hash that was taken of `version`, though the file may have been touched since. It says what is expected of a
/// file, and never what one holds.
pub(super) fn latest(version: FileVersion) -> Option<Fingerprint> {
    let state = STATE.lock().unwrap();
    [&state.known, &state.told]
        .iter()
        .find_map(|all| all.get(&version.id).copied().filter(|it| it.version == version))
}

/// Spares the file at `path` a second reading if only the job's pin has touched it since the first.
pub(super) fn follow_pin(file_manager: &FileManager, path: &Path, now: Fingerprint) {
    let known = STATE.lock().unwrap().known.get(&now.version.id).copied();
    let touched = known.filter(|it| it.version == now.version && !it.is_untouched(&now));
    if let Some(pinned) =
        touched.map(|it| it.after_pin(file_manager, path)).filter(|it| it.is_untouched(&now))
    {
        STATE.lock().unwrap().known.insert(now.version.id, pinned);
    }
}

/// For a file that the job has written. A store through a mapping need not move any of its times.
pub(super) fn forget(version: FileVersion) {
    let state = &mut *STATE.lock().unwrap();
    [&mut state.known, &mut state.told].into_iter().for_each(|all| _ = all.remove(&version.id));
}

/// For a file that another machine may have written. A hash of stale pages would stop the restore.
pub(super) fn evict_pages(path: &Path) {
    let evict = |file: File| cutline_files::page_cache::evict(&file, 0..file.metadata()?.len());
    if let Err(error) = open(path).and_then(evict) {
        tracing::debug!("{} is hashed as it is cached: {error}", path.display());
    }
}

/// Like [`complete`], and asks for the hash if it has not been taken.
pub(super) fn complete_or_request(path: &Path, file: Fingerprint, urgency: Urgency) -> Fingerprint {
    let file = complete(file);
    if file.hash.is_none() {
        request(path, file.version, urgency);
    }
    file
}

/// `found` with its hash, also if the file is linked, renamed or appended to meanwhile. `None` if it cannot be read.
pub(super) fn take_now(path: &Path, found: Fingerprint) -> Option<Fingerprint> {
    let (opened, file) = (open(path).ok()?, complete(found));
    if file.hash.is_some() { Some(file) } else { hash_opened(opened, file) }
}

/// Likewise, whatever hash is known. A store through a mapping need not move any of a file's times.
pub(super) fn take_anew(path: &Path, file: Fingerprint) -> Option<Fingerprint> {
    hash_opened(open(path).ok()?, file)
}

fn hash_opened(opened: File, file: Fingerprint) -> Option<Fingerprint> {
    Fingerprint::of(&opened).filter(|it| it.version.id == file.version.id)?;
    let mut hashing = Hashing::new(opened, file.version.bytes);
    let hash = hashing.finish().ok()?;
    Some(remember(file, &hashing, hash).unwrap_or(file.with_hash(Some(hash))))
}

/// The hash of as much of the file at `path` as `then` had, if it is the very file and has grown. None if that takes
/// until after `deadline`.
pub(super) fn of_old_length(then: &Fingerprint, path: &Path, deadline: Instant) -> Option<u128> {
    let (file, then) = (open(path).ok()?, then.version);
    Fingerprint::of(&file).filter(|it| it.version.id == then.id && it.version.bytes > then.bytes)?;
    let mut hashing = Hashing::new(file, then.bytes);
    std::iter::from_fn(|| (Instant::now() < deadline).then(|| hashing.step().ok())?).flatten().next()
}

/// Has the thread work without rest until all that is as urgent as `least` is done, but no longer than `time_limit`.
pub(super) fn wait(least: Urgency, time_limit: Duration) {
    let is_due = |state: &mut State| state.queue.first_key_value().is_some_and(|(key, _)| key.0 <= least);
    let mut state = STATE.lock().unwrap();
    state.waiters += 1;
    CHANGED.notify_all();
    CHANGED.wait_timeout_while(state, time_limit, is_due).unwrap().0.waiters -= 1;
}

/// Whether `now`, which was found at `path`, is known to have the bytes of `then`. If only its hash can tell, it is
/// read here and now, however long that takes.
pub(super) fn is_same(then: &Fingerprint, path: &Path, now: Fingerprint) -> io::Result<bool> {
    if then.hash.is_none() || then.version.bytes != now.version.bytes {
        return Ok(then.is_untouched(&now));
    }
    if then.is_untouched(&now) {
        return Ok(true);
    }
    let known = STATE.lock().unwrap().known.get(&now.version.id).copied();
    if let Some(known) = known.filter(|it| it.is_untouched(&now)) {
        return Ok(known.hash == then.hash);
    }
    let mut hashing = Hashing::new(open(path)?, now.version.bytes);
    let hash = hashing.finish()?;
    remember(now, &hashing, hash);
    // It may be touched again meanwhile, which changes no byte.
    Ok(Some(hash) == then.hash)
}

/// Returns `before` with its hash, unless the file has been written while it was read.
fn remember(before: Fingerprint, hashing: &Hashing, hash: u128) -> Option<Fingerprint> {
    Fingerprint::of(hashing.file()).filter(|after| after.version == before.version)?;
    let hashed = before.with_hash(Some(hash));
    let listener = LISTENER.lock().unwrap().clone().filter(|_| before.version.bytes > SMALL_BYTES);
    listener.inspect(|it| it(hashing.file(), before.version, hash));
    let known = &mut STATE.lock().unwrap().known;
    // The records of the blocks have the hashes that still matter.
    if known.len() >= KNOWN_MAX {
        known.clear();
    }
    known.insert(before.version.id, hashed);
    Some(hashed)
}

fn work() {
    // A long file gives way to a more urgent one, and goes on afterwards.
    let mut begun = HashMap::new();
    let mut worked = Duration::ZERO;
    loop {
        let state = CHANGED.wait_while(STATE.lock().unwrap(), |state| state.queue.is_empty()).unwrap();
        let (key, (path, version)) =
            state.queue.first_key_value().map(|(key, it)| (*key, it.clone())).unwrap();
        drop(state);
        let began = Instant::now();
        let file = begun.remove(&version.id).filter(|(it, _): &(Fingerprint, _)| it.version == version);
        // A file that cannot be read gets no hash, so no other is taken for it.
        if let Some((before, mut hashing)) = file.or_else(|| begin(&path, version)) {
            match hashing.step() {
                Ok(Some(hash)) => _ = remember(before, &hashing, hash),
                Ok(None) => drop(begun.insert(version.id, (before, hashing))),
                Err(error) => tracing::warn!("{} cannot be hashed: {error}", path.display()),
            }
        }
        worked += began.elapsed();
        let mut state = STATE.lock().unwrap();
        if !begun.contains_key(&version.id) && state.queue.get(&key).is_some_and(|it| it.1 == version) {
            state.queue.remove(&key);
            CHANGED.notify_all();
        }
        if worked > Duration::from_millis(5) {
            let rest = std::mem::take(&mut worked) * REST_FACTOR;
            drop(CHANGED.wait_timeout_while(state, rest, |state| state.waiters == 0).unwrap());
        }
    }
}

/// `None` if the file is no longer in that version, or has its hash already.
fn begin(path: &Path, version: FileVersion) -> Option<(Fingerprint, Hashing)> {
    let file = open(path).ok()?;
    let before = Fingerprint::of(&file).filter(|it| it.version == version && complete(*it).hash.is_none())?;
    Some((before, Hashing::new(file, version.bytes)))
}
