//! What the keeper does for files before a cut and after it, so that the program need not wait for a disk.

use super::contents::NO_BYTES;
use super::saved::{Reach, Saved};
use super::state::{State, journal_fd, page};
use super::{foreign, known, turn};
use crate::journal::segment::Segment;
use crate::page::Note;
use cutline_guest::{Shield, private};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd};
use rustix::fs::{Mode, OFlags};
use std::io;
use std::sync::atomic::Ordering::SeqCst;

/// The snapshot would not match the files, and must not commit. The next one may.
#[derive(Debug, thiserror::Error)]
#[error("it {0}")]
pub struct Spoiled(String);

/// From now on other ranks may cut for `epoch`, so this one looks before it touches a file.
pub fn prepare(epoch: Epoch) {
    let _shield = Shield::raise();
    page().prepared.store(epoch.0, SeqCst);
    let lives: Vec<_> = State::lock()
        .scribes
        .iter()
        .flatten()
        .filter(|it| it.has_written())
        .map(|it| it.life.clone())
        .collect();
    let begin_segments = || lives.iter().try_for_each(|life| Segment::create(life, epoch).map(drop));
    if let Err(error) =
        known::flush_cached_writes().and_then(|()| sync_records()).and_then(|()| begin_segments())
    {
        turn::spoil(epoch, &format!("could not write to its files' disk: {error}"));
    }
}

/// The snapshot is sealed or abandoned, perhaps before this rank has cut for it.
pub fn close(epoch: Epoch) -> Result<(), Spoiled> {
    let _shield = Shield::raise();
    if page().epoch() == epoch && page().prepared.load(SeqCst) == epoch.0 {
        record_ahead();
    }
    let _ = page().prepared.fetch_update(SeqCst, SeqCst, |prepared| (prepared <= epoch.0).then_some(0));
    foreign::KEEPER_WAITS.store(false, SeqCst);
    sync_records().map_err(|error| Spoiled(format!("could not sync its undo records: {error}")))?;
    if page().spoiled.load(SeqCst) != epoch.0 {
        return Ok(());
    }
    Err(Spoiled(Note::Spoiled.read(journal_fd()).unwrap_or_else(|_| "touched a file too late".into())))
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
