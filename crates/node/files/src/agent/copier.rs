//! The thread that copies large output files into the journal, so that `gzip` finds no second link to them and an
//! edit in place costs no snapshot its bytes.
//!
//! A file is copied when the job has closed it, unless the job is likely to open it again. Within an allowance it is
//! copied sooner, right after the cut, and then a script may take it in the very instant of the close.

use super::file_manager::FileManager;
use super::lease_timer::{self, Lease};
use super::roster::Roster;
use crate::page::Page;
use cutline_protocol::Incarnation;
use cutline_undo::Journal;
use cutline_undo::copies::{self, Copyable};
use cutline_undo::identity::{FileId, Inode};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(20);
/// How often a file that is waiting is looked at, to see whether a commit has made its copy needless.
const RECHECK: Duration = Duration::from_secs(10);
/// How long the pace at which a file is closed is remembered.
const MEMORY: Duration = Duration::from_secs(6 * 3600);
/// The most descriptors that are held for files that are waiting.
const HELD_MAX: usize = 64;

/// What a node may copy on the chance that it will be needed: so much at first, so much more each second, up to a limit.
const ALLOWANCE_FIRST_BYTES: u64 = 128 << 20;
const ALLOWANCE_BYTES_PER_S: f64 = (4 << 20) as f64;
const ALLOWANCE_BYTES_MAX: u64 = 4 << 30;

pub(super) fn start(roster: Weak<Mutex<Roster>>, journals: Vec<Journal>) {
    let mut copier = Copier {
        roster,
        journals,
        incarnation: Incarnation::default(),
        lease: Arc::default(),
        files: BTreeMap::new(),
        allowance_bytes: ALLOWANCE_FIRST_BYTES,
    };
    super::start_thread(move || {
        let mut last = Instant::now();
        while copier.take_requests().is_some() {
            let is_idle = copier.files.values().all(|it| it.due.is_none());
            let earned =
                std::mem::replace(&mut last, Instant::now()).elapsed().as_secs_f64() * ALLOWANCE_BYTES_PER_S;
            copier.allowance_bytes = (copier.allowance_bytes + earned as u64).min(ALLOWANCE_BYTES_MAX);
            copier.serve();
            match is_idle {
                true => {
                    super::waiting::for_files(&copier.roster, |it| [&it.open_outputs, &it.closed_outputs])
                }
                false => std::thread::sleep(POLL),
            }
        }
    });
}

impl FileManager {
    /// For the last commands of `after-commit`, if no commit has come to remove the pins of their files.
    pub fn replace_pins(&self, incarnation: Incarnation) -> io::Result<()> {
        let permit = || self.permit(incarnation);
        let replace = |journal: &Journal, file: FileId| {
            let Some(inode) = copies::find(journal, file)? else { return Ok(()) };
            let Some(copyable) = Copyable::of(journal, &inode)? else { return Ok(()) };
            copyable.copy_even_if_unwritten(incarnation, &permit).and_then(|()| copyable.unpin(&permit))
        };
        self.layout.journals().filter(|(_, it)| it.directory.exists()).try_for_each(|(_, journal)| {
            let replace_all =
                || copies::pinned(&journal)?.into_iter().try_for_each(|it| replace(&journal, it));
            self.through_lapses(incarnation, &journal, replace_all)
        })
    }
}

struct Copier {
    roster: Weak<Mutex<Roster>>,
    journals: Vec<Journal>,
    incarnation: Incarnation,
    lease: Arc<Lease>,
    files: BTreeMap<FileId, Output>,
    allowance_bytes: u64,
}

#[derive(Default)]
struct Output {
    /// When it is next looked at. None if nothing is to be done.
    due: Option<Instant>,
    last_close: Option<Instant>,
    /// From when it counts as finished. None while it is open.
    finished: Option<Instant>,
    /// Its copy is more than the allowance.
    is_waiting: bool,
    /// The rank has once left its copy to this thread.
    was_large: bool,
    /// With its journal's index. A file on another file system has no pin, and only this keeps it from being deleted.
    held: Option<(usize, Inode)>,
}

impl Output {
    /// One that is closed again and again counts as finished when it has stayed closed for twice as long as before.
    fn handle_close(&mut self, now: Instant) {
        let pause = self.last_close.replace(now).map_or(Duration::ZERO, |last| now - last);
        let finished = now + 2 * pause;
        self.finished = Some(finished);
        self.due = Some(self.due.filter(|_| self.is_waiting).map_or(now, |due| due.min(finished)));
    }
}

impl Copier {
    /// None once the node has no more use for this thread.
    fn take_requests(&mut self) -> Option<()> {
        let roster = self.roster.upgrade()?;
        let (roster, now) = (roster.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        if std::mem::replace(&mut self.incarnation, roster.incarnation) != roster.incarnation {
            self.files.clear();
        }
        self.lease = roster.lease.clone();
        for page in roster.ranks.values().map(|rank| Page::within(&rank.page)) {
            for file in page.open_outputs.take() {
                let output = self.files.entry(file).or_default();
                (output.due, output.finished) = (Some(now), None);
            }
            page.closed_outputs.take().for_each(|file| self.files.entry(file).or_default().handle_close(now));
        }
        Some(())
    }

    fn serve(&mut self) {
        let mut files = std::mem::take(&mut self.files);
        let mut held = files.values().filter(|it| it.held.is_some()).count();
        files.retain(|file, output| {
            if output.due.is_some_and(|due| due <= Instant::now()) {
                held -= usize::from(output.held.is_some());
                // After an error the file keeps its pins, with which every rollback is still right.
                output.due = self.handle(*file, output).unwrap_or(None);
                // A network client would put a name of its own in the place of a held file that the job deletes.
                output.held.take_if(|(_, it)| {
                    output.due.is_none() || held >= HELD_MAX || it.file_system.is_remote()
                });
                held += usize::from(output.held.is_some());
            }
            let is_remembered = output.last_close.is_some_and(|it| it.elapsed() < MEMORY);
            output.due.is_some() || (output.was_large && is_remembered)
        });
        self.files = files;
    }

    /// Returns when to look at the file again.
    fn handle(&mut self, file: FileId, output: &mut Output) -> io::Result<Option<Instant>> {
        output.is_waiting = false;
        for (index, journal) in self.journals.iter().enumerate() {
            if output.finished.is_some() {
                copies::sync(journal, file)?;
            }
            if output.held.is_none() {
                output.held = copies::find(journal, file)?.map(|inode| (index, inode));
            }
        }
        let Some((index, inode)) = &output.held else { return Ok(None) };
        let Some(copyable) = Copyable::of(&self.journals[*index], inode)? else { return Ok(None) };
        let (now, permit) =
            (Instant::now(), || lease_timer::check(|| await_lease(&self.roster, self.incarnation)));
        if let Some(bytes) = copyable.lacking_bytes() {
            output.was_large = true;
            if output.finished.is_none_or(|finished| finished > now) {
                let Some(left_bytes) = self.allowance_bytes.checked_sub(bytes) else {
                    output.is_waiting = true;
                    return Ok(Some(output.finished.map_or(now + RECHECK, |it| it.min(now + RECHECK))));
                };
                self.allowance_bytes = left_bytes;
            }
            lease_timer::run(&self.lease, || copyable.copy(self.incarnation, &permit))??;
        }
        if output.finished.is_some() {
            lease_timer::run(&self.lease, || copyable.unpin(&permit))??;
        }
        Ok(None)
    }
}

/// Fails once the incarnation is over.
fn await_lease(roster: &Weak<Mutex<Roster>>, incarnation: Incarnation) -> io::Result<()> {
    while let Some(roster) = roster.upgrade() {
        match roster.lock().unwrap_or_else(PoisonError::into_inner) {
            it if it.incarnation != incarnation || it.ranks.is_empty() => break,
            it if it.lease.is_valid() => return Ok(()),
            _ => {}
        }
        std::thread::sleep(POLL);
    }
    Err(io::ErrorKind::Interrupted.into())
}
