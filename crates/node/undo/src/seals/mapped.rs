//! Breaks the seal of a mapped file when another program writes to it.
//!
//! The job's stores move a file's time at any moment, so that proves nothing here. But the kernel announces each `write` to
//! `inotify`, and no store. To tell the job's own calls apart, the witness is watched in the same queue. Each call begins with a
//! change of the witness's attribute, and ends with a truncation of the witness. A write outside such a pair is another program's.

pub(crate) mod on_server;

use super::{Act, Broken, Found, InHand, Witness, attribute, path, read, take};
use crate::identity::{FileId, Inode, kernel_name};
use crate::journal::Journal;
use crate::judge::Changes;
use crate::records::Records;
use crate::{copies, disk};
use cutline_protocol::{Epoch, Incarnation};
use rustix::fd::{AsFd, BorrowedFd, OwnedFd};
use rustix::fs::XattrFlags;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Each takes two watches, and the user's other programs need some too.
const FILES_MAX: usize = 1024;
/// How long the first store waits for the watch.
const NAPS: (u32, Duration) = (200, Duration::from_millis(1));
/// How often a file on a server is looked for. After a restore, its record may come a little later.
const SEARCHES: u32 = 50;
/// On the witness of a new file, which has no record that would lead to it.
pub(super) const PATH_ATTRIBUTE: &str = "user.path";

/// The length is the one that it has.
pub(super) fn announce_sealed(witness: &Witness) -> io::Result<()> {
    Ok(rustix::fs::ftruncate(witness, 1)?)
}

impl InHand<'_> {
    /// Whether the agent has begun to watch the file, or has found that it cannot.
    pub fn is_watched(&self) -> bool {
        self.seal.is_watched
    }

    /// Tells the agent where a new file is.
    pub fn note_path(&self) -> io::Result<()> {
        let path = kernel_name(self.fd)?;
        attribute::set(self.witness.as_fd(), PATH_ATTRIBUTE, path.as_os_str().as_bytes(), XattrFlags::empty())
    }
}

/// Holds the first store back until the agent watches the file. An agent that is late is waited for only once.
pub(crate) fn await_watch(
    at @ (journal, records): (&Journal, &Records),
    file: (FileId, BorrowedFd),
) -> io::Result<()> {
    for _ in 0..NAPS.0 {
        if read(journal, records.incarnation, file.0)?.is_none_or(|it| it.is_watched) {
            return Ok(());
        }
        let _ = rustix::thread::nanosleep(&NAPS.1.try_into().expect("it is short"));
    }
    take(at, file, Act::Watch).map(drop)
}

/// What an agent watches in one incarnation.
pub struct Watcher {
    journal: Journal,
    incarnation: Incarnation,
    /// A user may have only so many, and few jobs need one.
    events: Option<OwnedFd>,
    /// By watch.
    files: BTreeMap<i32, FileId>,
    witnesses: BTreeMap<i32, FileId>,
    /// As far as the events have been read.
    sealed: BTreeSet<FileId>,
    /// The files that are still to be watched.
    wanted: BTreeSet<FileId>,
    /// None until a file is wanted.
    is_on_server: Option<bool>,
    searches: BTreeMap<FileId, u32>,
    /// On a server: the last epoch for which a write to each file has been dealt with.
    judged: BTreeMap<FileId, Epoch>,
    /// On a server: the files on which no call of the job's was under way when their events were last read.
    rests: BTreeMap<FileId, Rest>,
    /// The written files that the next reading of the events returns too.
    put_off: BTreeSet<FileId>,
    /// How often the events have been asked for.
    round: u64,
    /// Counting reads all receipts, so it gets only a tenth of the time.
    next_count: Instant,
}

struct Rest {
    round: u64,
    epoch: Epoch,
    calls: usize,
}

impl Watcher {
    pub fn new(journal: Journal, incarnation: Incarnation) -> Self {
        let (files, witnesses, sealed, wanted, searches, judged) = Default::default();
        Self {
            journal,
            incarnation,
            events: None,
            files,
            witnesses,
            sealed,
            wanted,
            is_on_server: None,
            searches,
            judged,
            rests: BTreeMap::new(),
            put_off: BTreeSet::new(),
            round: 0,
            next_count: Instant::now(),
        }
    }

    /// What to wait on.
    pub fn events(&self) -> Option<BorrowedFd<'_>> {
        self.events.as_ref().map(AsFd::as_fd)
    }

    pub fn want(&mut self, files: impl IntoIterator<Item = FileId>) {
        self.wanted.extend(files);
    }

    /// Begins to watch the wanted files that are not in hand. After any other error, an edit of that file passes for the job's.
    pub fn watch_wanted(&mut self, epoch: Epoch) {
        let mut wanted = std::mem::take(&mut self.wanted);
        wanted
            .retain(|file| self.watch(*file, epoch).is_err_and(|it| it.kind() == io::ErrorKind::Interrupted));
        self.wanted = wanted;
    }

    fn watch(&mut self, file: FileId, epoch: Epoch) -> io::Result<()> {
        if *self.is_on_server.insert(self.is_on_server.map_or_else(|| self.journal.is_remote(), Ok)?) {
            return self.watch_on_server(file);
        } else if self.witnesses.values().any(|it| *it == file) {
            return Ok(());
        }
        let (witness, mut name) = (path(&self.journal, self.incarnation, file), [0; libc::PATH_MAX as usize]);
        let opened = Witness::find(&witness, file).ok().flatten();
        let len =
            opened.and_then(|it| attribute::get(it.as_fd(), PATH_ATTRIBUTE, &mut name).ok()).unwrap_or(0);
        let new = Inode::expect(OsStr::from_bytes(&name[..len]).as_ref(), file).ok();
        let Some(inode) = new.map_or_else(|| copies::find(&self.journal, file), |it| Ok(Some(it)))? else {
            return Ok(());
        };
        let records = self.journal.records(self.incarnation, epoch);
        // The file counts as in hand until the watch has seen it being sealed.
        let _in_hand = take((&self.journal, &records), (file, inode.fd.as_fd()), Act::Watch)?;
        if self.witnesses.len() == FILES_MAX {
            return Ok(());
        }
        let watch = self.add_watch(&witness, WatchFlags::ATTRIB | WatchFlags::MODIFY)?;
        self.witnesses.insert(watch, file);
        self.watch_writes(&inode)
    }

    /// There a file counts as sealed at all times, and [`Self::note_written`] asks whose each write was.
    fn watch_on_server(&mut self, file: FileId) -> io::Result<()> {
        if self.files.values().any(|it| *it == file) || self.files.len() == FILES_MAX {
            return Ok(());
        }
        let Some(inode) = copies::find_preferring(&self.journal, file, true)? else {
            let searches = self.searches.entry(file).or_default();
            *searches += 1;
            return if *searches < SEARCHES { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) };
        };
        self.sealed.insert(file);
        self.watch_writes(&inode)
            .and_then(|()| on_server::note_watched(&self.journal, self.incarnation, file))
    }

    fn watch_writes(&mut self, inode: &Inode) -> io::Result<()> {
        let watch = self.add_watch(&inode.magic_link(), WatchFlags::MODIFY)?;
        self.files.insert(watch, inode.id);
        Ok(())
    }

    fn add_watch(&mut self, path: &Path, flags: WatchFlags) -> io::Result<i32> {
        let events = match &mut self.events {
            Some(events) => events,
            none => none.insert(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?),
        };
        Ok(inotify::add_watch(&*events, path, flags)?)
    }

    /// Reads all events, and returns the files that were written while they were sealed.
    pub fn read_events(&mut self) -> BTreeSet<FileId> {
        self.round += 1;
        &self.drain() | &std::mem::take(&mut self.put_off)
    }

    fn drain(&mut self) -> BTreeSet<FileId> {
        let (mut buffer, mut written) = ([MaybeUninit::uninit(); 4096], BTreeSet::new());
        let Some(events) = self.events.take() else { return written };
        let mut reader = inotify::Reader::new(&events, &mut buffer);
        while let Ok(event) = reader.next() {
            let (watch, kind) = (event.wd(), event.events());
            if kind.contains(ReadFlags::QUEUE_OVERFLOW) {
                // Any of the later events may have lost its neighbours too.
                self.wanted.extend(std::mem::take(&mut self.witnesses).into_values());
                (self.files, self.sealed, self.rests) = Default::default();
                return written;
            } else if kind.contains(ReadFlags::IGNORED) {
                self.files.remove(&watch);
                // A commit has removed the witness, and the next store asks for a watch on its successor.
                if let Some(file) = self.witnesses.remove(&watch) {
                    self.files
                        .extract_if(.., |_, it| *it == file)
                        .for_each(|(it, _)| _ = inotify::remove_watch(&events, it));
                    self.wanted.extend(path(&self.journal, self.incarnation, file).exists().then_some(file));
                }
            } else if let Some(file) = self.witnesses.get(&watch) {
                _ = if kind.contains(ReadFlags::MODIFY) {
                    self.sealed.insert(*file)
                } else {
                    self.sealed.remove(file)
                };
            } else {
                written.extend(self.files.get(&watch).filter(|it| self.sealed.contains(it)));
            }
        }
        self.events = Some(events);
        written
    }

    /// On a server: whether the write has come while the job made no call on the file.
    fn has_come_in_rest(&mut self, file: FileId, epoch: Epoch) -> io::Result<bool> {
        let (rest, began) = (self.rests.remove(&file), Instant::now());
        // A write that was read in the round of a count may have come before it.
        let rest = rest.filter(|it| it.round < self.round && it.epoch == epoch);
        if rest.is_none() && began < self.next_count {
            self.put_off.insert(file);
            return Ok(false);
        }
        let calls = on_server::finished_calls(&self.journal, file, epoch)?;
        self.next_count = began + began.elapsed() * 10;
        let Some(calls) = calls else { return Ok(false) };
        // The events of the calls that have just been counted are in the queue by now.
        let written = self.drain();
        self.put_off.extend(written);
        if !self.put_off.contains(&file) {
            self.rests.insert(file, Rest { round: self.round, epoch, calls });
        }
        Ok(rest.is_some_and(|it| it.calls == calls))
    }

    /// Durably. The write has come after all ranks had cut for `epoch`.
    pub fn note_written(&mut self, file: FileId, epoch: Epoch) -> io::Result<()> {
        let records = self.journal.records(self.incarnation, epoch);
        let is_excused = match self.is_on_server == Some(true) {
            true if self.judged.insert(file, epoch) == Some(epoch) => !self.has_come_in_rest(file, epoch)?,
            true => {
                on_server::note_announced(&records, file)?;
                on_server::may_have_called(&self.journal, file, epoch)?
                    && !self.has_come_in_rest(file, epoch)?
            }
            false => read(&self.journal, self.incarnation, file)?.is_none_or(|it| it.is_punched),
        };
        if is_excused {
            return Ok(());
        }
        let found = Found { changes: Changes { bytes: true, ..Changes::default() }, is_written_over: true };
        disk::sync(&records.shard(&Broken { file, sealed_in: epoch, found }.note(&records)?))
    }
}
