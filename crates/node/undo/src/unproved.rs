//! The copies of bytes that a rollback has destroyed without proof that they were the job's.
//!
//! The copies outlive the job. The journal's `doubtful/` has an entry for each, `HASH.new` until the user has been told
//! and `HASH.told` afterwards, by which a copy is removed once the job has written the same bytes to the same place again.

use crate::RollbackError;
use crate::codec::{decode, encode};
use crate::disk::{
    self, entries, make_directory, open_or_create, read_or_zeros, unless_absent, write_all_at,
};
use crate::identity::{Inode, RawPath, Status, hash_path};
use crate::journal::Journal;
use crate::parallel::lock;
use crate::receipts::{Account, Bytes, log};
use cutline_private::Anchor;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;
use xxhash_rust::xxh3::Xxh3;

const STEP_BYTES: u64 = 256 << 10;
/// The name for a thread that nothing waits for, so that its hanging is no failure of the node.
pub const UNWATCHED_THREAD: &str = "aside";

/// Where a journal's rollbacks put such copies.
#[derive(Clone, Debug, Default)]
pub enum Keeping {
    /// In its own `doubtful/`, so they go with it.
    #[default]
    Inside,
    In(PathBuf),
    /// Likewise, but a step there that takes this long fails like one that finds no room.
    UnlessItHangs(PathBuf, Duration),
    /// Its files are the job's private, temporary ones.
    Nowhere,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    copy: RawPath,
    /// The copy has these parts of that file, one after the other.
    source: RawPath,
    parts: Vec<Range<u64>>,
    is_log: bool,
}

pub(crate) struct Copier {
    journal: Journal,
    directory: PathBuf,
    pub made: Mutex<BTreeSet<PathBuf>>,
    unsynced: Mutex<BTreeSet<PathBuf>>,
    has_hung: AtomicBool,
}

impl Copier {
    pub(crate) fn of(journal: &Journal) -> Option<Self> {
        let directory = match &journal.keeping {
            Keeping::Inside => journal.doubtful_directory(),
            Keeping::In(directory) | Keeping::UnlessItHangs(directory, _) => directory.clone(),
            Keeping::Nowhere => return None,
        };
        Some(Self {
            journal: journal.clone(),
            directory,
            made: Mutex::default(),
            unsynced: Mutex::default(),
            has_hung: false.into(),
        })
    }

    /// Copies `parts` of the file at `path` into one file. It is named after its bytes, so another attempt makes no second.
    pub(crate) fn copy(
        &self,
        (path, read): (&Path, &impl Fn(&mut [u8], u64) -> io::Result<()>),
        parts: &[Range<u64>],
        is_log: bool,
    ) -> io::Result<()> {
        let Some(first) = parts.first() else { return Ok(()) };
        let stem = String::from_iter(path.file_name().unwrap_or_default().to_string_lossy().chars().take(50));
        let stem = if is_log { stem } else { format!("{stem}.at-{}", first.start) };
        let draft = self.directory.join(format!("{:016x}.draft", crate::records::random()?));
        let [created, renamed] = [draft.clone(), draft.clone()];
        let write = || {
            let target = Arc::new(self.there(move || cutline_private::create_file(&created))?);
            let mut hash = Xxh3::with_seed(hash_path(path) ^ first.start);
            for step in steps(parts) {
                let (mut bytes, mut target) = (vec![0; (step.end - step.start) as usize], target.clone());
                read(&mut bytes, step.start)?;
                hash.update(&bytes);
                self.there(move || io::Write::write_all(&mut target, &bytes))?;
            }
            let name = format!("{stem}.{:016x}", hash.digest());
            self.there(move || {
                let draft = Anchor::private(&renamed)?;
                // An earlier rollback's copy must not give way to one that a power cut would empty.
                if draft.with_file_name(&name).exists() {
                    target.sync_all()?;
                }
                fs::rename(&*draft, draft.with_file_name(&name)).map(|()| renamed.with_file_name(name))
            })
        };
        let copy = write().inspect_err(|_| drop(self.there(move || fs::remove_file(draft))))?;
        if !matches!(self.journal.keeping, Keeping::Inside) {
            let entry = Entry { copy: (&copy).into(), source: path.into(), parts: parts.to_vec(), is_log };
            let at = self.entry_path(&copy);
            // Only the rollback may make room there. Without its entry, a needless copy stays.
            let _ = make_directory(disk::parent(&at)).and_then(|()| {
                write_all_at(open_or_create(&at)?, &encode(&self.journal.key, "doubtful", &entry), 0)
            });
        }
        lock(&self.unsynced).extend(copy.ancestors().take(4).map(PathBuf::from));
        lock(&self.made).insert(copy);
        Ok(())
    }

    /// The user is not warned of the copies that `work` makes. The job's last message names the place of any that stay.
    pub(crate) fn quietly(&self, work: impl FnOnce(&Self) -> io::Result<()>) -> io::Result<()> {
        let quiet = Self::of(&self.journal).expect("this one was made so");
        quiet.has_hung.store(self.has_hung.load(SeqCst), SeqCst);
        let result = work(&quiet);
        self.has_hung.fetch_or(quiet.has_hung.load(SeqCst), SeqCst);
        lock(&self.unsynced).append(&mut lock(&quiet.unsynced));
        lock(&quiet.made).iter().for_each(|copy| mark_as_told(&self.entry_path(copy)));
        result
    }

    pub(crate) fn remove_all_but(&self, staying: BTreeSet<PathBuf>) -> io::Result<()> {
        let made = std::mem::replace(&mut *lock(&self.made), staying.clone());
        made.difference(&staying).cloned().try_for_each(|copy| {
            let entry = self.entry_path(&copy);
            // After a hang, a needless copy stays.
            self.there(move || remove(&[&copy, &entry]))
                .or_else(|it| if self.has_hung.load(SeqCst) { Ok(()) } else { Err(it) })
        })
    }

    fn entry_path(&self, copy: &Path) -> PathBuf {
        self.journal.doubtful_directory().join(format!("{:016x}.new", hash_path(copy)))
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        // Held meanwhile, since another thread must not take its own copy for synced.
        let mut unsynced = lock(&self.unsynced);
        if unsynced.is_empty() {
            return Ok(());
        }
        let paths = unsynced.clone();
        self.there(move || disk::sync_all(&paths, &mut Default::default())).map(|()| unsynced.clear())
    }

    /// Does one step in the directory of the copies.
    fn there<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let outcome = match self.journal.keeping {
            _ if self.has_hung.load(SeqCst) => None,
            Keeping::UnlessItHangs(_, patience) => within(patience, step),
            _ => Some(step()),
        };
        self.has_hung.fetch_or(outcome.is_none(), SeqCst);
        let is_full =
            |it: &io::Error| matches!(it.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT | libc::EFBIG));
        let no_room = || Err(io::Error::other(RollbackError::NoRoom(self.directory.clone())));
        outcome.filter(|it| !it.as_ref().is_err_and(is_full)).unwrap_or_else(no_room)
    }
}

/// `None` if `work` has been left behind, so it must do no harm later.
pub fn within<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Option<io::Result<T>> {
    let (done, outcome) = mpsc::channel();
    match std::thread::Builder::new().name(UNWATCHED_THREAD.into()).spawn(move || _ = done.send(work())) {
        Ok(thread) => {
            let outcome = outcome.recv_timeout(patience).ok();
            left_behind().extend(outcome.is_none().then_some(thread));
            outcome
        }
        Err(error) => Some(Err(error)),
    }
}

/// Whether work that [`within`] has left behind is still not done.
pub fn is_stuck() -> bool {
    !left_behind().is_empty()
}

fn left_behind() -> MutexGuard<'static, Vec<JoinHandle<()>>> {
    static THREADS: Mutex<Vec<JoinHandle<()>>> = Mutex::new(Vec::new());
    let mut threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
    threads.retain(|it| !it.is_finished());
    threads
}

fn remove(paths: &[&Path]) -> io::Result<()> {
    paths
        .iter()
        .try_for_each(|it| unless_absent(Anchor::private(it).and_then(|it| fs::remove_file(&*it))).map(drop))
}

fn steps(parts: &[Range<u64>]) -> impl Iterator<Item = Range<u64>> {
    parts.iter().flat_map(|it| {
        it.clone().step_by(STEP_BYTES as usize).map(|start| start..it.end.min(start + STEP_BYTES))
    })
}

fn read(file: &File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    read_or_zeros(file, &mut bytes, range.start).map(|()| bytes)
}

fn read_entries(journal: &Journal) -> io::Result<Vec<(PathBuf, Entry)>> {
    let read =
        |it: disk::Entry| Some((decode(&journal.key, "doubtful", &fs::read(&it.path).ok()?).ok()?, it.path));
    Ok(entries(&journal.doubtful_directory())?
        .into_iter()
        .filter_map(read)
        .map(|(it, path)| (path, it))
        .collect())
}

/// If this fails, the next rollback names the copy once more.
fn mark_as_told(entry: &Path) {
    let _ = fs::rename(entry, entry.with_extension("told"));
}

/// The copies of which the user has not been told, since the attempt that made them may have been interrupted.
pub(crate) fn take_new(journal: &Journal) -> io::Result<Vec<PathBuf>> {
    let mut new = read_entries(journal)?;
    new.retain(|(path, _)| path.extension().is_some_and(|it| it == "new"));
    new.iter().for_each(|(path, _)| mark_as_told(path));
    Ok(new.into_iter().map(|(_, it)| it.copy.to_path_buf()).collect())
}

/// Removes the copies whose bytes the job has made again, which shows that they were its own.
pub fn remove_redone(journal: &Journal, is_in_reach: impl Fn(&Path) -> bool) -> io::Result<()> {
    for (path, entry) in read_entries(journal)?.into_iter().filter(|(_, it)| is_in_reach(&it.copy)) {
        let copy = unless_absent(cutline_private::file(&entry.copy, rustix::fs::OFlags::RDONLY))?;
        if copy.is_none_or(|copy| entry.is_redone(journal, &copy).is_ok_and(|it| it)) {
            remove(&[&entry.copy, &path])?;
        }
    }
    Ok(())
}

impl Entry {
    fn is_redone(&self, journal: &Journal, copy: &File) -> io::Result<bool> {
        let Some(inode) = Inode::open(&self.source)?.filter(|it| it.glance.is_regular()) else {
            return Ok(false);
        };
        let (file, mut done) = (disk::open_unseen(&inode.magic_link())?, 0);
        let size_bytes = Status::of(&file)?.size_bytes();
        if self.parts.iter().any(|it| it.end > size_bytes) {
            return Ok(false);
        }
        for step in steps(&self.parts) {
            let copied = done..done + step.end - step.start;
            if read(&file, &step)? != read(copy, &copied)? {
                return Ok(false);
            }
            done = copied.end;
        }
        if !self.is_log {
            return Ok(true);
        }
        // A colleague's next line may be just like the last.
        let (mut accounts, parts) =
            (BTreeMap::from([(inode.id, Account::default())]), RangeSet::from_iter(self.parts.clone()));
        log::read_into(&mut accounts, &log::epochs(journal)?, &Default::default())?;
        let proved = accounts[&inode.id].proved(
            &parts,
            &mut Bytes::of(&file, size_bytes),
            &mut Bytes::of(&file, 0),
        )?;
        Ok(parts.iter().all(|it| proved.gaps(it).next().is_none()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_that_hangs_fails_like_a_full_disk_so_that_the_copy_goes_elsewhere() {
        let top = cutline_fuzz::scratch_folder();
        let keeping = Keeping::UnlessItHangs(top.path().into(), Duration::from_millis(50));
        let copier = Copier::of(&Journal::at(top.path(), Default::default()).keeping(keeping)).unwrap();
        // Opening it waits for a writer.
        let pipe = top.path().join("copy");
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
        lock(&copier.unsynced).insert(pipe);
        let error = RollbackError::at::<io::Error>(top.path())(copier.sync().unwrap_err());
        assert!(matches!(error, RollbackError::NoRoom(_)) && is_stuck());
    }
}
