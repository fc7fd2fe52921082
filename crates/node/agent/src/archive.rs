//! The archive: a folder on shared storage, from which a later allocation resumes the job.
//!
//! ```text
//! note-TERM-SEQUENCE   a record of the ledger; the highest says what the archive holds
//! note-TERM-SEQUENCE-… the same, renamed for an end that a full disk had no room for; see [`End`]
//! unnoted*             empty files, whose names say what a full disk had no room for
//! claim-N/OWNER        which run may write here; see [`crate::claim`]
//! logs/JOB/            the ranks' whole output, which stays after the job's end
//! cutline-runtime/JOB/ the build that the job runs with; see [`crate::runtime`]
//! block-N/             an ordinary store, with that block's pieces
//! block-N.2/           another, for as long as a node that hangs keeps the lock of the first
//! block-N.INCARNATION/ with `--store archive`, that of the block's host; see [`OwnStores`]
//! cutline.key          under Slurm, the user's key, if the nodes are not to take it from a home directory
//! ```
//!
//! A node that was given up may still write here. Its note sorts below its successor's, and it never
//! deletes a piece that the highest note names or that is newer than its own.

mod names;
mod own_stores;
mod pieces;
pub(crate) mod signal_names;

pub(crate) use names::{Kind, number_in};
pub(crate) use own_stores::OwnStores;

use crate::clock;
use crate::fence::Fence;
use crate::records::{self, Unreadable};
use crate::runtime::{self, Label, storage};
use cutline_private::{Untrusted, with_retries};
use cutline_protocol::{
    Block, Claim, Classified, EndedJob, Ending, Epoch, ErrorClass, JobId, LeftFiles, Record, Term, Time,
};
use cutline_store::StoreError;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::Semaphore;

/// A coordinator renews its note every two seconds, and a lost one is replaced in five.
pub(crate) const RENEWAL_PATIENCE: Duration = Duration::from_secs(10);
const KEY: &str = "cutline.key";
const UNNOTED: &str = Kind::Unnoted.prefix();
const ENDED: &str = Kind::Ended.prefix();

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Archive(pub PathBuf);

/// The times of the newest note and of the newest claim, one of which a coordinator keeps changing.
pub(crate) type SignsOfLife = Vec<(PathBuf, Option<SystemTime>)>;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{}: {}", .0.display(), .1.0)]
    Note(PathBuf, Unreadable),
    #[error("the job in {} is running on other machines; stop it there first", .0.display())]
    InUse(PathBuf),
    #[error("the coordinator's note is not in {}; mount the same archive there on every machine", .0.display())]
    NotShared(PathBuf),
    /// These snapshots.
    #[error("files are missing from the archive")]
    Lost(Vec<Epoch>),
}

impl Classified for ArchiveError {
    fn class(&self) -> ErrorClass {
        match self {
            Self::Io(error) if Untrusted::behind(error).is_some() => ErrorClass::Unsupported,
            Self::Io(_) | Self::NotShared(_) => ErrorClass::Transient,
            Self::Store(error) if error.is_disk_trouble() => ErrorClass::Transient,
            Self::Store(StoreError::Connection(_) | StoreError::Cancelled { .. }) => ErrorClass::Transient,
            Self::Store(_) | Self::InUse(_) | Self::Lost(_) => ErrorClass::Corrupt,
            Self::Note(_, unreadable) => unreadable.class(),
        }
    }
}

impl ArchiveError {
    pub(crate) fn is_full(&self) -> bool {
        match self {
            Self::Io(error) => {
                matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            }
            other => matches!(other, Self::Store(StoreError::Full { .. })),
        }
    }

    /// The note is not damaged, so a good copy of it would not help.
    pub fn is_of_other_version(&self) -> bool {
        matches!(self, Self::Note(_, unreadable) if unreadable.class() == ErrorClass::Unsupported)
    }
}

impl Archive {
    /// Every name that cutline uses at the top. The job's listings leave these out, so a new one belongs here too.
    pub(crate) const NAMES: &[&str] = &[
        Kind::Store.prefix(),
        Kind::Claim.prefix(),
        crate::kept_files::NAME,
        "logs",
        Kind::Note.prefix(),
        Kind::Signal.prefix(),
        "printed",
        storage::DIRECTORY,
        KEY,
        ENDED,
        UNNOTED,
    ];

    /// It outlives the job, like the logs.
    pub fn key_file(&self) -> PathBuf {
        self.0.join(KEY)
    }

    /// A directory with a copy of what has been printed, in any allocation.
    pub fn printed_marks(&self) -> PathBuf {
        self.0.join("printed")
    }

    /// A directory that stays after the job's end.
    pub fn logs_of(&self, job: JobId) -> PathBuf {
        self.0.join("logs").join(job.to_string())
    }

    /// Never falls back on a lower note: the job's files may have moved on from it.
    pub fn newest_note(&self) -> Result<Option<Record>, ArchiveError> {
        let Some((path, bytes)) = self.read_newest_note()? else { return Ok(None) };
        let end = End::in_name_of(&path);
        let finished = || label_of(&path, &bytes).filter(|it| !it.is_own())?.job.finished_record();
        let note = records::decode(&bytes).or_else(|error| finished().ok_or(error));
        let note = note.map_err(|error| ArchiveError::Note(path, error))?;
        Ok(Some(if let Some(end) = end { end.add_to(note) } else { note }))
    }

    /// Of the newest note, whichever build has written it. An error is left to [`Self::newest_note`].
    pub fn label(&self) -> Option<Label> {
        let (path, bytes) = self.read_newest_note().ok()??;
        label_of(&path, &bytes)
    }

    fn read_newest_note(&self) -> io::Result<Option<(PathBuf, Vec<u8>)>> {
        while let Some(path) = self.notes()?.pop() {
            match cutline_private::read_file(&path) {
                Err(replaced) if replaced.kind() == io::ErrorKind::NotFound => {}
                bytes => return Ok(Some((path, bytes?))),
            }
        }
        Ok(None)
    }

    /// It has a subdirectory for each job.
    fn runtimes(&self) -> PathBuf {
        self.0.join(storage::DIRECTORY)
    }

    /// The directory of the build that the job runs with.
    pub fn runtime_of(&self, job: JobId) -> PathBuf {
        self.runtimes().join(job.to_string())
    }

    /// Reads the copy that is there, and replaces it unless it is intact.
    pub(crate) fn store_runtime(&self, job: JobId) -> io::Result<()> {
        runtime::own()?.store(&self.runtime_of(job))
    }

    /// The end of a job that has never been able to write a note here, and is later than any that has. Its id is not kept.
    pub fn unnoted_end(&self) -> io::Result<Option<EndedJob>> {
        let parse = |path: PathBuf| {
            let (hash, code) = path.file_name()?.to_str()?.strip_prefix(ENDED)?.split_once('-')?;
            Some(EndedJob {
                job: JobId::default(),
                exit_code: code.parse().ok()?,
                command_hash: hash.parse().ok()?,
            })
        };
        Ok(self.entries(Kind::Ended)?.pop().and_then(parse))
    }

    /// The term of the highest note, also if that cannot be read.
    pub fn newest_term(&self) -> io::Result<Option<Term>> {
        let term = |path: PathBuf| path.file_name()?.to_str()?.split('-').nth(1)?.parse().ok().map(Term);
        Ok(self.notes()?.pop().and_then(term))
    }

    /// A commit that no note could be written for.
    pub fn unnoted_commit(&self) -> io::Result<Option<Epoch>> {
        let number =
            |path: PathBuf| path.file_name()?.to_str()?.strip_prefix(UNNOTED)?.parse().ok().map(Epoch);
        Ok(self.entries(Kind::Unnoted)?.pop().and_then(number))
    }

    pub(crate) fn signs_of_life(&self) -> io::Result<SignsOfLife> {
        // Opening a file makes a network file system ask its server.
        let stamp = |path: PathBuf| match with_retries(|| File::open(&path)?.metadata()?.modified()) {
            Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok((path, None)),
            modified => modified.map(|modified| (path, Some(modified))),
        };
        self.notes()?.pop().into_iter().chain([self.claim_file(self.newest_claim()?)]).map(stamp).collect()
    }

    /// Waits to see whether a coordinator, somewhere, is still renewing its note or its claim. No clocks are compared.
    pub fn is_in_use(&self, fence: &Fence) -> io::Result<bool> {
        // One that cannot reach the archive still shows among the job's files.
        let job = self.newest_note().ok().flatten().map(|note| note.job);
        let among_files = || job.map(|job| fence.signs_of_life(job)).unwrap_or_default();
        let seen = among_files();
        let (first, started) = (self.signs_of_life()?, Instant::now());
        while started.elapsed() < RENEWAL_PATIENCE {
            std::thread::sleep(RENEWAL_PATIENCE / 100);
            if self.signs_of_life()? != first || among_files().iter().any(|sign| !seen.contains(sign)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For people only: it trusts the clocks enough not to wait beside an archive that has long been still.
    pub fn is_being_renewed(&self) -> bool {
        let Ok(first) = self.signs_of_life() else { return false };
        let is_recent = |time: SystemTime| !time.elapsed().is_ok_and(|age| age > RENEWAL_PATIENCE);
        let (has_recent, started) =
            (first.iter().any(|(_, time)| time.is_none_or(is_recent)), Instant::now());
        while has_recent && started.elapsed() < records::RENEW_EVERY * 3 / 2 {
            std::thread::sleep(RENEWAL_PATIENCE / 100);
            if self.signs_of_life().is_ok_and(|now| now != first) {
                return true;
            }
        }
        false
    }

    /// Refuses if a run is at work here. `own` is the claim of one that is known to have stopped.
    pub fn require_unused(&self, own: Option<Claim>, fence: &Fence) -> Result<(), ArchiveError> {
        let claim = self.newest_claim()?;
        let has_stopped = match self.newest_note() {
            _ if claim == Claim::default() || Some(claim) == own => true,
            Ok(Some(note)) => {
                note.claim == claim && !note.may_be_running() && self.unnoted_commit()?.is_none()
            }
            _ => false,
        };
        if has_stopped || !self.is_in_use(fence)? { Ok(()) } else { Err(ArchiveError::InUse(self.0.clone())) }
    }

    pub fn note(&self, record: &Record) -> io::Result<()> {
        let path = self.0.join(name_of_note(record));
        if self.notes()?.last() > Some(&path) {
            return Ok(());
        }
        let mut written = records::write_durably(&path, record);
        if written.is_err() && record.exit_code == Some(0) {
            // Its undo records go now in any case, and without them its pieces only take the room.
            written = self.remove_pieces(record.job).and_then(|()| records::write_durably(&path, record));
        }
        let mut outdated = self.entries(Kind::Unnoted)?;
        if written.is_ok() {
            outdated.extend(
                self.notes()?.into_iter().filter(|older| *older < path).chain(self.entries(Kind::Ended)?),
            );
            outdated.extend(self.entries(Kind::Signal)?);
        } else {
            let _ = fs::remove_file(path.with_extension("new"));
            let unnoted = self.leave_name(record)?;
            outdated.retain(|older| *older < unnoted);
        }
        // Only the highest note counts, and the next one tries again to remove these.
        outdated.iter().for_each(|older| _ = fs::remove_file(older));
        written
    }

    /// A full disk still takes a name, and that is enough to tell whoever reads the note that it is behind.
    pub(crate) fn leave_name(&self, record: &Record) -> io::Result<PathBuf> {
        let unnoted = self.0.join(format!("{UNNOTED}{:012}", record.saved_point().0));
        cutline_private::create_file(&unnoted)?.sync_all().map(|()| unnoted)
    }

    /// For a note of a job that has ended: whether a later job has begun, has had no room for a note, and has not succeeded.
    pub fn has_unnoted_successor(&self) -> io::Result<bool> {
        if self.unnoted_commit()?.is_none() || self.unnoted_end()?.is_some_and(|it| it.exit_code == 0) {
            return Ok(false);
        }
        // A job whose own end has had no room has left such a name itself.
        let has_ended_by_name = self.notes()?.pop().is_some_and(|note| End::in_name_of(&note).is_some());
        Ok(!has_ended_by_name || self.is_being_renewed())
    }

    /// Adds to a `note` that is to be resumed the signal that there was no room or no time to note.
    pub fn add_unnoted_signal(&self, fence: &Fence, note: &mut Record) -> io::Result<()> {
        let journals = fence.journal_paths(note.job);
        journals.iter().chain([&self.0]).try_for_each(|directory| signal_names::add_to(directory, note))
    }

    /// Fails if not even an empty file can be made here.
    pub fn check_takes_names(&self) -> io::Result<()> {
        let probe = self.0.join("note-0.new");
        // Every machine tries the same name.
        cutline_private::create_file(&probe).map(|_| _ = fs::remove_file(&probe))
    }

    /// For a record that no note could be written for: makes the names here say whether the job has ended.
    pub fn note_end_by_name(&self, record: &Record) -> io::Result<()> {
        let note = self.newest_note().map_err(io::Error::other)?.filter(|note| note.job == record.job);
        let (old, new) = if let Some((note, old)) = note.zip(self.notes()?.pop()) {
            if note.position() >= record.position() {
                return Ok(());
            }
            // With `--retry`, a job that had ended runs again.
            let end = End::of(
                record,
                &records::decode(&cutline_private::read_file(&old)?).map_err(io::Error::other)?,
            );
            let new = self.0.join(name_of_note(&note) + &end.map_or(String::new(), |end| end.suffix()));
            (Some(old), Some(new))
        } else {
            let end = record.ended().filter(|_| record.is_over());
            let name = |end: EndedJob| format!("{ENDED}{}-{}", end.command_hash, end.exit_code);
            (self.entries(Kind::Ended)?.pop(), end.map(|end| self.0.join(name(end))))
        };
        match (old, new) {
            (old, new) if old == new => return Ok(()),
            (Some(old), Some(new)) => fs::rename(old, new)?,
            (Some(old), None) => fs::remove_file(old)?,
            (None, new) => new.iter().try_for_each(|new| cutline_private::create_file(new).map(drop))?,
        }
        cutline_private::sync_directory(&self.0)
    }

    pub(crate) fn remove_pieces_if_ended(&self, job: JobId) -> io::Result<()> {
        self.find_obsolete(job)?.iter().try_for_each(|parent| remove_subdirectory(parent, job))
    }

    /// The directories with a subdirectory for the job. None while the note offers it: it would then be resumed from.
    pub(crate) fn find_obsolete(&self, job: JobId) -> io::Result<Vec<PathBuf>> {
        let note = self.newest_note().map_err(io::Error::other)?;
        let is_offered = note.is_some_and(|note| note.job == job && !note.is_over());
        Ok(if is_offered {
            Vec::new()
        } else {
            [self.entries(Kind::Store)?, vec![self.printed_marks(), self.runtimes()]].concat()
        })
    }

    /// Durably. Several machines may do this at once, while the next job is already archiving.
    pub fn remove_pieces(&self, job: JobId) -> io::Result<()> {
        // The stores, the runtimes and the copy of what was printed each have a subdirectory for the job.
        self.entries(Kind::Store)?.iter().try_for_each(|store| remove_subdirectory(store, job))?;
        remove_subdirectory(&self.runtimes(), job)?;
        self.remove_printed(job)
    }

    pub fn remove_printed(&self, job: JobId) -> io::Result<()> {
        remove_subdirectory(&self.printed_marks(), job)
    }
}

fn label_of(note: &Path, bytes: &[u8]) -> Option<Label> {
    let mut label = Label::find(bytes)?;
    if End::in_name_of(note).is_some_and(|end| end.exit_code == 0) {
        label.job.exit_code = Some(0);
    }
    Some(label)
}

fn name_of_note(record: &Record) -> String {
    format!("note-{:012}-{:012}", record.term.0, record.sequence)
}

/// How a job has ended since its last note, in so few numbers that they fit into that note's name. A rename takes
/// neither a block nor an inode, so no quota refuses it.
struct End {
    exit_code: i32,
    /// See [`LeftFiles::run`].
    run: u64,
    /// One block that has left files on its host's own disk. That makes the next run wait for a machine of this one,
    /// and each of those knows all such blocks.
    block_with_files: Option<Block>,
    /// The note's hosts are still those of the end.
    has_same_hosts: bool,
}

impl End {
    /// None also if `note` would then mislead about whether the next job may take this one's place.
    fn of(record: &Record, note: &Record) -> Option<Self> {
        let exit_code =
            record.exit_code.filter(|code| *code == 0 || note.commit.is_some() == record.commit.is_some())?;
        let (LeftFiles { run, blocks }, has_same_hosts) =
            (&record.left_files, note.last_hosts().hosts == record.last_hosts().hosts);
        Some(Self { exit_code, run: *run, block_with_files: blocks.first().copied(), has_same_hosts })
    }

    fn suffix(&self) -> String {
        let block = self.block_with_files.map_or(String::new(), |block| format!("-{block}"));
        format!("-{}-{}-{}{block}", self.exit_code.cast_unsigned(), self.run, u8::from(self.has_same_hosts))
    }

    fn in_name_of(note: &Path) -> Option<Self> {
        let mut numbers =
            note.file_name()?.to_str()?.split('-').skip(3).map_while(|it| it.parse::<u64>().ok());
        Some(Self {
            exit_code: numbers.next()? as i32,
            run: numbers.next()?,
            has_same_hosts: numbers.next()? == 1,
            block_with_files: numbers.next().map(|block| Block(block as u32)),
        })
    }

    fn add_to(self, mut note: Record) -> Record {
        if !self.has_same_hosts {
            note.hosts.clear();
        }
        // The job may have ended in a later incarnation than the note's.
        note.halted = true;
        let left_files = LeftFiles { run: self.run, blocks: self.block_with_files.into_iter().collect() };
        Record { exit_code: Some(self.exit_code), is_suspended: false, left_files, ..note }
    }
}

pub(crate) fn remove_subdirectory(parent: &Path, job: JobId) -> io::Result<()> {
    match cutline_private::remove_all(&parent.join(job.to_string())) {
        // Another machine is at it too, and the last one finds the directory empty.
        Err(error) if is_removed_by_another(&error) => Ok(()),
        // A file of the user's has the parent's name.
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(()),
        removed => removed.and_then(|()| cutline_private::sync_directory(parent)),
    }
}

fn is_removed_by_another(error: &io::Error) -> bool {
    use io::ErrorKind::{DirectoryNotEmpty, NotFound, StaleNetworkFileHandle};
    matches!(error.kind(), NotFound | DirectoryNotEmpty | StaleNetworkFileHandle)
}

/// Notices that a later allocation, or another job, has taken the archive over.
///
/// A group that was frozen for long still has a ledger that vouches for it, and would go on writing the files
/// that its successor has rolled back. So the ledger is not asked without a recent look at the archive.
pub(crate) struct TakeoverWatch {
    archive: Archive,
    fence: Arc<Fence>,
    looked_at: tokio::sync::Mutex<Time>,
    /// For looks at the archive, and among the job's files.
    threads: [Arc<Semaphore>; 2],
}

impl TakeoverWatch {
    const LOOK_EVERY: Duration = Duration::from_secs(3);
    /// An archive that hangs must not cost the job its lease.
    const PATIENCE: Duration = Duration::from_secs(1);

    /// Nor all of the node's threads, since a look that is stuck keeps its own.
    const THREADS_MAX: usize = 16;

    /// After this long, a run that has been ousted has no lease left. It allows for clocks that run apart.
    pub(crate) const STOPS_WITHIN: Duration = Self::LOOK_EVERY
        .saturating_add(Self::PATIENCE)
        .saturating_add(cutline_protocol::time::LEASE)
        .saturating_add(Duration::from_millis(500));

    pub(crate) fn new(archive: Archive, fence: Fence) -> Self {
        let threads = [(); 2].map(|()| Arc::new(Semaphore::new(Self::THREADS_MAX)));
        Self { archive, fence: Arc::new(fence), looked_at: Default::default(), threads }
    }

    /// Starts `look` at once, unless so many are stuck already. The answer is `None` then, and if it takes too long.
    fn start<T: Send + 'static>(
        threads: &Arc<Semaphore>,
        look: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> {
        let thread = threads.clone().try_acquire_owned().ok();
        let looking = thread.map(|thread| tokio::task::spawn_blocking(move || (look(), drop(thread)).0));
        let looking = looking.map(|it| tokio::time::timeout(Self::PATIENCE, it));
        async { looking?.await.ok()?.ok() }
    }

    /// Why the job of this record must stop here, if it must.
    pub(crate) async fn check(&self, record: &Record) -> Option<Ending> {
        let (mut looked_at, now) = (self.looked_at.lock().await, clock::now());
        if now - *looked_at < Self::LOOK_EVERY {
            return None;
        }
        let ending = self.look(record).await;
        if ending.is_none() {
            *looked_at = now;
        }
        ending
    }

    pub(crate) async fn look(&self, record: &Record) -> Option<Ending> {
        let (fence, job, own, is_running) =
            (self.fence.clone(), record.job, record.claim, record.may_be_running());
        let among_files = Self::start(&self.threads[1], move || {
            let is_ousted = fence.is_ousted(job, own);
            if is_running && !is_ousted {
                fence.give_sign_of_life(job);
            }
            is_ousted
        });
        let archive = self.archive.clone();
        let reading = Self::start(&self.threads[0], move || {
            (archive.newest_claim().ok(), archive.newest_note().ok().flatten())
        });
        let (claim, note) = reading.await.unwrap_or_default();
        if let Some(ended) = note.as_ref().and_then(|note| note.earlier_job(record.job)) {
            return record.exit_code.is_none().then_some(Ending::Finished(ended.exit_code));
        }
        let has_taken_over = |note: &Record| match note.job == record.job {
            true => note.allocation > record.allocation,
            false => record.earlier_job(note.job).is_none(),
        };
        // The next job of a loop claims the archive while the last nodes of this one are leaving.
        let is_ousted = record.may_be_running()
            && (claim.is_some_and(|claim| record.claim.is_ousted_by(claim))
                || among_files.await == Some(true));
        (is_ousted || note.as_ref().is_some_and(has_taken_over)).then(|| self.archive.taken_over())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_one_job_does_not_stand_for_a_later_one_without_a_note() {
        let (top, first) = (cutline_fuzz::scratch_folder(), Record::clone(&crate::fuzz::some_records()[0]));
        let (archive, second) = (Archive(top.path().into()), Record { job: JobId(99), ..first.clone() });
        archive.note(&Record { exit_code: Some(0), ..first }).unwrap();
        assert!(!archive.has_unnoted_successor().unwrap());
        archive.leave_name(&second).unwrap();
        assert!(archive.has_unnoted_successor().unwrap());
        archive.note_end_by_name(&Record { exit_code: Some(0), ..second }).unwrap();
        assert!(!archive.has_unnoted_successor().unwrap());
    }

    #[test]
    fn looks_at_an_archive_that_hangs_leave_the_node_its_threads() {
        const THREADS: usize = 3 * TakeoverWatch::THREADS_MAX;
        let (top, record) = (cutline_fuzz::scratch_folder(), crate::fuzz::some_records()[0].clone());
        // Opening it waits for a writer.
        rustix::fs::mkfifoat(rustix::fs::CWD, top.path().join(name_of_note(&record)), rustix::fs::Mode::RUSR)
            .unwrap();
        let fence = crate::fence::tests::fence_in(top.path(), record.job);
        let watch = Arc::new(TakeoverWatch::new(Archive(top.path().into()), fence));
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().max_blocking_threads(THREADS).build().unwrap();
        let other_work = runtime.block_on(async {
            let looks = (0..2 * THREADS).map(|_| (watch.clone(), record.clone()));
            let looks = looks.map(|(watch, record)| async move { watch.look(&record).await });
            tokio::task::JoinSet::from_iter(looks).join_all().await;
            tokio::time::timeout(Duration::from_secs(60), tokio::task::spawn_blocking(|| ())).await
        });
        runtime.shutdown_background();
        assert!(other_work.is_ok());
    }
}
