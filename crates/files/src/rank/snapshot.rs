//! What the keeper does for files before a cut and after it, so that the program need not wait for a disk.

use super::contents::NO_BYTES;
use super::disguise::Disguises;
use super::saved::{Reach, Saved};
use super::state::{State, journal_fd, page};
use super::{foreign, glimpses, known, turn};
use crate::identity::FileId;
use crate::journal::Life;
use crate::journal::head::Head;
use crate::journal::record::Change;
use crate::journal::segment::Segment;
use crate::page::Note;
use cutline_guest::{Shield, private};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd};
use rustix::fs::{Mode, OFlags};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

/// The snapshot would not match the files, and must not commit. The next one may.
#[derive(Debug, thiserror::Error)]
#[error("it {0}")]
pub struct Spoiled(String);

/// From now on other ranks may cut for `epoch`, so this one looks before it touches a file.
pub fn prepare(epoch: Epoch) {
    let _shield = Shield::raise();
    Disguises::tidy();
    State::lock().glimpses.clear();
    glimpses::forget_children();
    page().prepared.store(epoch.0, SeqCst);
    let lives: Vec<_> = State::lock()
        .scribes
        .iter()
        .flatten()
        .filter(|it| it.has_written())
        .map(|it| it.life.clone())
        .collect();
    let mark_logs = || -> io::Result<()> {
        let marks = turn::lives().into_iter().map(Mark::at_end).collect::<io::Result<_>>()?;
        State::lock().marks = marks;
        Ok(())
    };
    let begin_segments = || lives.iter().try_for_each(|life| Segment::create(life, epoch).map(drop));
    if let Err(error) = known::flush_cached_writes()
        .and_then(|()| sync_records())
        .and_then(|()| begin_segments())
        .and_then(|()| mark_logs())
        .and_then(|()| State::lock().glimpse_views())
    {
        turn::spoil(epoch, &format!("could not write to its files' disk: {error}"));
    }
}

/// The snapshot is sealed or abandoned, perhaps before this rank has cut for it.
pub fn close(epoch: Epoch) -> Result<(), Spoiled> {
    let _shield = Shield::raise();
    if page().epoch() == epoch && page().prepared.load(SeqCst) == epoch.0 {
        record_ahead();
        match find_name_moved_late(epoch) {
            Ok(None) => {}
            Ok(Some(path)) => {
                turn::spoil(epoch, &format!("had {} open, which a rank that cut later moved", path.display()))
            }
            Err(error) => turn::spoil(epoch, &format!("could not read the file journal: {error}")),
        }
    }
    let _ = page().prepared.fetch_update(SeqCst, SeqCst, |prepared| (prepared <= epoch.0).then_some(0));
    foreign::KEEPER_WAITS.store(false, SeqCst);
    sync_records().map_err(|error| {
        // The next snapshot's sync would succeed without the records.
        let reason = format!("could not sync its undo records: {error}");
        (super::hooks().fail)(&reason);
        Spoiled(reason)
    })?;
    if page().spoiled.load(SeqCst) != epoch.0 {
        return Ok(());
    }
    Err(Spoiled(Note::Spoiled.read(journal_fd()).unwrap_or_else(|_| "touched a file too late".into())))
}

/// A place in a log.
#[derive(Clone)]
pub(super) struct Mark {
    life: Life,
    segment: Epoch,
    offset: u64,
}

impl Mark {
    fn at_end(life: Life) -> io::Result<Self> {
        let head = Head::in_order(&life)?;
        let segment = head.published()?;
        let offset = Segment::open(&life, segment)?.map_or(Ok(0), |it| it.len_bytes())?;
        Ok(Self { life, segment, offset })
    }
}

/// The image has the names that this rank's files had at its cut. A rank that cut later may have renamed or
/// deleted one first, and no restore would undo that.
fn find_name_moved_late(epoch: Epoch) -> io::Result<Option<PathBuf>> {
    let (marks, names, since) = {
        let state = State::lock();
        (state.marks.clone(), state.captured.names.clone(), state.captured.previous_epoch)
    };
    for Mark { life, segment: first, offset } in marks {
        for segment in (first.0..=epoch.0).map(Epoch).filter(|it| *it == first || *it >= since) {
            let start = if segment == first { offset } else { 0 };
            let entries = Segment::open(&life, segment)?.map(|it| it.entries(start)).transpose()?;
            for record in entries.into_iter().flatten().map(|it| it.record).filter(|it| it.epoch < epoch) {
                let (Change::Removed { file, path, .. } | Change::Renamed { file, from: path, .. }) =
                    record.change
                else {
                    continue;
                };
                let loses_name = |(open, name): &&(FileId, PathBuf)| {
                    name.starts_with(&*path) && (*open == file || *name != *path)
                };
                if let Some((_, name)) = names.iter().find(loses_name) {
                    return Ok(Some(name.clone()));
                }
            }
        }
    }
    Ok(None)
}

/// For the files that the program is in the habit of writing to. If this fails, its next write does it.
fn record_ahead() {
    for fd in known::open_descriptors().unwrap_or_default() {
        let is_writable = rustix::fs::fcntl_getfl(fd).is_ok_and(|flags| flags.intersects(OFlags::RWMODE));
        if private::is_ours(fd.as_raw_fd()) || !is_writable {
            continue;
        }
        // The program may close its descriptor at any moment. Closing this kind leaves its locks alone.
        let link = crate::identity::magic_link(fd);
        let Ok(file) = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            continue;
        };
        let mut state = State::lock();
        if let Ok(Some(subject)) = known::classify(&state, file.as_fd())
            && let Ok(scribe) = state.scribe(subject.domain)
            && let Some(ranges) = scribe.recent(subject.file).map(Saved::habitual)
        {
            for range in [NO_BYTES].into_iter().chain(ranges) {
                let _ = state.protect_with(Reach::Exact, file.as_fd(), subject, range);
            }
        }
    }
}

/// Only the keeper calls this, while no snapshot is open: no record is put off in the meantime.
fn sync_records() -> io::Result<()> {
    let unsynced: Vec<_> = State::lock().scribes.iter().flatten().flat_map(|it| it.unsynced()).collect();
    unsynced.iter().try_for_each(|(life, epoch)| Segment::sync_at(life, *epoch))?;
    State::lock().scribes.iter_mut().flatten().for_each(|scribe| scribe.forget_unsynced());
    Ok(())
}
