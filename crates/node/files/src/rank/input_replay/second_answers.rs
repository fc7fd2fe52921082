//! Under `--if-taken stop`, stops a rank that may be about to take a second answer to a request that it has repeated.
//!
//! A script that leaves the request where it is gives itself away only by its answers. If another program's file has come
//! to a name for which the lost work was waiting, unconfirmed since the rank last put a file in place, that may have
//! been a request. The same holds for bytes that come to the end of an open file. The script then meets it twice, and no file call tells which request a further file there answers.
//!
//! The rank need not have waited, or have made the request. So between two commits in which any rank has put a file of lost
//! work in place again, another program's file must not come to a name that has just been emptied. That is checked when
//! a rank finds the file, and at each snapshot.

use super::super::process::{hooks, page, settings};
use super::answers::is_steering;
use super::{domain_of_input, is_due};
use crate::agent::{has_handled, is_name_of_output};
use crate::places::Domain;
use crate::read_counts::{LOOKS, name_in_key};
use cutline_guest::stack::with_room;
use cutline_protocol::Epoch;
use cutline_undo::identity::{Inode, kernel_name};
use cutline_undo::reads::{Entry, Kept, Lost, Read, name_at};
use cutline_undo::{Journal, Name, TakenFiles, disk};
use rustix::fd::AsFd;
use rustix::fs::FileType;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

// The keys of counters, which are part of the rank's image.
/// The [`moment`] at which the rank last put a file in place.
const PUT_AT: &str = "\0put at";
/// Likewise, when that may have been a file of the lost work.
const EARLY_PUT_AT: &str = "\0early put at";
const LOST_OUTPUT: &str = "\0lost output";
/// For a name: that moment, as it was when the rank repeated a wait there.
const ASKED_AT: &str = "\0asked at";
/// The same moment if that was only a first wait, in a job whose scripts ask. Otherwise 0. Such a watch ends when one of
/// them has heard of a commit that has that moment.
const UNTIL_TOLD: &str = "\0until told";
/// How often it has looked there in vain since. A single look is no wait.
const VAIN_LOOKS: &str = "\0vain looks";
/// When a request that was lost may have been answered there, and the last file that has come. No commit ends the doubt
/// about an answer that the lost work has received.
const STAGE: &str = "\0answered";
const LAST_FILE: &str = "\0last answer";

/// None if the table is full, since a shared counter numbers the opens of other paths.
pub(super) fn counter(key: &Path) -> Option<&'static AtomicU64> {
    Some(&page().reads.counter(key).count).filter(|_| page().reads.has_counter(key))
}

pub(super) fn value(key: &Path) -> u64 {
    if page().reads.has_counter(key) { page().reads.count(key) } else { 0 }
}

/// The incarnation and the epoch.
fn moment() -> u64 {
    settings().incarnation.0 << 32 | u64::from(page().epoch().0 as u32)
}

fn is_since_restore(then: u64) -> bool {
    then >> 32 == moment() >> 32
}

/// The last commit since the restore that the rank has heard of, or 0.
fn last_commit() -> Epoch {
    let committed = page().reads.newest_committed.load(SeqCst);
    Epoch(if committed > page().reads.restored_epoch.load(SeqCst) { committed } else { 0 })
}

/// A script may hear of a commit before the rank does. So this waits until each snapshot that the rank has done its part
/// for has been committed or aborted.
///
/// It must not wait for any other. It sleeps behind a shield, where a member cannot tell its leader that its image is whole.
fn true_last_commit() -> Epoch {
    let sealed = page().newest_sealed.load(SeqCst);
    while sealed > page().reads.newest_decided.load(SeqCst) && page().has_job_ended.load(SeqCst) == 0 {
        super::super::kernel::nap_ns(1_000_000);
    }
    last_commit()
}

/// Whether a commit has what the rank had done by that [`moment`].
fn is_committed(then: u64) -> bool {
    let has_it = |commit: Epoch| u64::from(then as u32) < commit.0;
    has_it(last_commit()) || has_it(true_last_commit())
}

/// By `cutline confirm` or `cutline files --settled`. Otherwise an answer that follows a commit is only slow.
fn has_any_script_asked() -> io::Result<bool> {
    settings().layout.journal(Domain::Shared).map_or(Ok(true), |it| it.was_asked())
}

/// Whether one has heard of a commit that has what the rank had done by that [`moment`].
fn has_any_script_heard(then: u64) -> io::Result<bool> {
    let journal = settings().layout.journal(Domain::Shared);
    journal.map_or(Ok(true), |it| Ok(u64::from(then as u32) < it.newest_told()?.0))
}

/// The watch on a file that the rank keeps open, and to which answers may be appended.
#[derive(Clone, Copy)]
pub(super) enum Appended {
    /// The redone work has waited at its end, and had last put a file in place at this [`moment`].
    Awaited(u64),
    /// A lost request may have been answered, and any bytes beyond so many may be a second answer.
    Answered(u64),
}

impl Appended {
    /// The redone work repeats a wait at `end_bytes`. The file had `found_bytes` when the rank got it.
    pub(super) fn at_wait(end_bytes: u64, found_bytes: u64) -> Option<Self> {
        let put_at = Some(value(PUT_AT.as_ref())).filter(|it| is_active() && is_since_restore(*it))?;
        Some(if found_bytes > end_bytes { Self::Answered(found_bytes) } else { Self::Awaited(put_at) })
    }

    /// A read has got new bytes up to `reached_bytes`, of the file that `read` describes.
    pub(super) fn follow(self, domain: Domain, read: &Read, reached_bytes: u64) -> io::Result<Option<Self>> {
        let journal = settings().layout.nearest(domain).1;
        Ok(match self {
            _ if !is_active() || has_any_script_asked()? => None,
            Self::Awaited(at) if !is_since_restore(at) => None,
            Self::Awaited(_) => Some(Self::Answered(read.size_bytes)),
            Self::Answered(size_bytes) if reached_bytes <= size_bytes => Some(self),
            Self::Answered(_) if super::owners::may_ever_have_written(&journal, read.file)? => None,
            Self::Answered(_) => stop((journal, read.real.to_path_buf())).map(|()| None)?,
        })
    }
}

pub(super) fn is_active() -> bool {
    settings().stops_if_taken && settings().incarnation.0 > 1
}

/// The rank is about to make, write, rename or link a file, which may be a request.
pub(super) fn handle_putting(name: &Path) {
    let _shield = cutline_guest::CriticalSection::raise();
    if is_active() && !settings().layout.excludes(name) {
        counter(PUT_AT.as_ref()).inspect(|it| it.store(moment(), SeqCst));
        counter(super::waits::PUTS.as_ref()).map(|it| it.fetch_add(1, SeqCst));
        if has_lost_output() {
            counter(EARLY_PUT_AT.as_ref()).inspect(|it| it.store(moment(), SeqCst));
        }
    }
}

/// The redone work repeats a look for `name` that had found nothing. What is there now is hidden from it.
pub(super) fn handle_waiting(name: &Path) {
    if begin_watching(name) {
        note_file(name, false, false);
    }
}

/// An open has found at `name` what the lost work had read. A quick script has answered before the first look.
pub(super) fn handle_redone(name: &Path, lost: &Lost) {
    if is_active() && lost.own.has_moved(&lost.entry.read.real) && begin_watching(name) {
        note_file(name, true, false);
    }
}

/// A look or an open has found `name`.
pub(super) fn handle_found(name: &Path) {
    if is_watched(name) {
        let is_redone = is_due(&name.join(LOOKS));
        note_file(name, is_redone, !is_redone);
    }
}

/// A look or an open has found nothing at `name`.
pub(super) fn handle_absent(name: &Path) {
    if is_first_wait(name) {
        if with_room(has_any_script_asked).unwrap_or(false) {
            watch_until_told(name);
        } else {
            begin_watching(name);
        }
    }
    if is_watched(name) {
        counter(&name.join(VAIN_LOOKS)).map(|it| it.fetch_add(1, SeqCst));
    }
}

/// Whether the last file that the rank has put in place may be one of the lost work's.
pub(super) fn may_have_repeated_a_request() -> bool {
    let put_at = if is_active() { value(PUT_AT.as_ref()) } else { return false };
    is_since_restore(put_at) && put_at == value(EARLY_PUT_AT.as_ref())
}

/// Whether the rank has begun to wait at `name` for the answer to a request that was lost before any look for that.
fn is_first_wait(name: &Path) -> bool {
    may_have_repeated_a_request()
        && value(&name.join(LOOKS)) > 2
        && !is_since_restore(value(&name.join(ASKED_AT)))
        && !super::names::is_software(name)
        && !settings().layout.excludes(name)
}

/// It does not weaken the watch of an earlier loss.
fn watch_until_told(name: &Path) {
    let (put_at, key) = (value(PUT_AT.as_ref()), name.join(UNTIL_TOLD));
    if (!is_watched(name) || value(&key) > 0)
        && let Some(until_told) = counter(&key)
        && begin_watching(name)
    {
        until_told.store(put_at, SeqCst);
    }
}

/// Whether any has yet to be made again. That is looked up once in each epoch, until none has.
fn has_lost_output() -> bool {
    let (known, no) = (value(LOST_OUTPUT.as_ref()), settings().incarnation.0 << 32 | u64::from(u32::MAX));
    if [no, moment()].contains(&known) {
        return known != no;
    }
    let has_any = with_room(|| settings().layout.journals().any(|it| it.1.has_lost_output().unwrap_or(true)));
    counter(LOST_OUTPUT.as_ref()).inspect(|it| it.store(if has_any { moment() } else { no }, SeqCst));
    has_any
}

pub(super) fn is_watched(name: &Path) -> bool {
    is_active() && page().reads.has_counter(&name.join(ASKED_AT))
}

/// False unless the rank may have repeated a request.
fn begin_watching(name: &Path) -> bool {
    let put_at = value(PUT_AT.as_ref());
    if !is_active() || !is_since_restore(put_at) {
        return false;
    }
    if value(&name.join(UNTIL_TOLD)) > 0 {
        for key in [UNTIL_TOLD, VAIN_LOOKS] {
            counter(&name.join(key)).inspect(|it| it.store(0, SeqCst));
        }
    }
    counter(&name.join(ASKED_AT)).map(|it| it.store(put_at, SeqCst)).is_some()
}

fn note_file(name: &Path, is_redone: bool, may_stop: bool) {
    if let Err(error) = with_room(|| check(name, is_redone, may_stop)) {
        (hooks().fail)(&format!("could not tell who has made {}: {error}", name.display()));
    }
}

fn check(name: &Path, is_redone: bool, may_stop: bool) -> io::Result<()> {
    let open = || {
        let directory = Inode::open(&disk::parent(name).join(".")).ok()??;
        let file = Inode::open_in(&directory.fd, name.file_name()?.as_ref()).ok()??;
        Some((directory, file)).filter(|it| it.1.glance.is_regular())
    };
    let Some((directory, file)) = open() else { return Ok(()) };
    // What such a watch has seen must not count in a later one.
    let until_told = Some(value(&name.join(UNTIL_TOLD))).filter(|it| *it > 0);
    let watch = until_told.map_or(name.into(), |it| name.join(format!("{UNTIL_TOLD} {it}")));
    let (key, asked_at) = (watch.join(STAGE), value(&name.join(ASKED_AT)));
    // A script that waits for `cutline confirm` answers only after a commit, and so never a request that is lost.
    let is_awaited = is_due(&name.join(LOOKS)) || value(&name.join(VAIN_LOOKS)) > 1;
    let is_unconfirmed =
        || io::Result::Ok(!is_committed(asked_at) || (!is_steering(name) && !has_any_script_asked()?));
    if is_since_restore(asked_at) && (is_redone || (is_awaited && value(&key) == 0 && is_unconfirmed()?)) {
        counter(&key).inspect(|it| it.store(if is_redone { u64::MAX } else { moment() }, SeqCst));
    }
    // The job may have put another directory there, with the files in it.
    let last =
        (value(&key) > 0).then(|| counter(&watch.join(format!("{LAST_FILE} {}", directory.id)))).flatten();
    if last.is_none_or(|it| [0, file.id.0].contains(&it.swap(file.id.0, SeqCst))) || !may_stop {
        return Ok(());
    }
    if (is_steering(name) && is_committed(value(&key)))
        || until_told.map_or(Ok(false), has_any_script_heard)?
    {
        return Ok(());
    }
    stop_if_foreign(name, &file)
}

/// Comes before the note of a look or a source, which has found `read`.
pub(super) fn check_arrival(domain: Domain, read: &Read) -> io::Result<()> {
    let is_file = FileType::from_raw_mode(read.mode).is_file();
    if !is_active() || !is_file || !matches!(read.kept, Kept::Presence | Kept::Source) {
        return Ok(());
    }
    let (name, looks) = (name_in_key(&read.path), page().reads.counter(&read.path));
    let number = |epoch: Epoch| (settings().incarnation.0 << 20).wrapping_add(epoch.0) as u32;
    let (now, another_at) = (page().epoch(), looks.follows_another(read.file, number(page().epoch())));
    if is_due(&read.path) || is_due(name) || is_steering(name) {
        return Ok(());
    }
    let journal = settings().layout.nearest(domain).1;
    let find_since = |first: Epoch| {
        let range = first..Epoch(u64::MAX);
        let work = journal.work(settings().incarnation, range.clone())?;
        let is_another = another_at.is_some_and(|it| (number(first)..=number(now)).contains(&it));
        let has_been_empty = (is_another && looks.outcome().is_absence())
            || name_at(&read.real).map_or(Ok(false), |it| work.has_emptied(&it, read.file))?;
        if has_been_empty { find_delivery(&read.real, range) } else { Ok(None) }
    };
    if find_since(last_commit())?.is_some() {
        find_since(true_last_commit())?.map_or(Ok(()), stop)?;
    }
    Ok(())
}

/// Before the commit of `epoch`. A second answer may have come that the rank has not asked for yet.
pub(super) fn check_waiting(epoch: Epoch) -> io::Result<()> {
    if !is_active() {
        return Ok(());
    }
    let range = last_commit()..epoch;
    for (_, journal) in settings().layout.journals() {
        for path in journal.work(settings().incarnation, range.clone())?.emptied_by(settings().block)? {
            if page().reads.has_counter(&path.join(LOOKS)) && !is_due(&path) && !is_steering(&path) {
                find_delivery(&path, range.clone())?.map_or(Ok(()), stop)?;
            }
        }
    }
    Ok(())
}

/// For a name that has been emptied in the epochs of `range`.
fn find_delivery(name: &Path, range: Range<Epoch>) -> io::Result<Option<(Journal, PathBuf)>> {
    let Some(file) = Inode::open(name).ok().flatten().filter(|it| it.glance.is_regular()) else {
        return Ok(None);
    };
    let Some((journal, path)) = foreign_place(name, &file)? else { return Ok(None) };
    // A rollback or a replay has brought it back.
    let status = file.status()?;
    let is_old = |it: &Entry| {
        (&*it.read.real, it.read.size_bytes, it.read.modified_ns)
            == (&*path, status.size_bytes(), status.modified_ns())
    };
    if !journal.lost_reads(settings().rank, is_old)?.is_empty()
        || journal.waiting()?.has_come_before_redoing(file.id)
    {
        return Ok(None);
    }
    for (_, any) in settings().layout.journals() {
        if any.work(settings().incarnation, range.clone())?.may_have_repeated_a_request()? {
            // The job runs on, and may have moved that directory away again.
            let is_there = || Inode::open(&path).ok().flatten().is_some_and(|it| it.id == file.id);
            let work = journal.work(settings().incarnation, range.start..Epoch(u64::MAX))?;
            if work.has_brought(&path, file.id)? || !is_there() {
                break;
            }
            return unless_output(journal, path, &file);
        }
    }
    Ok(None)
}

/// For a second new version of a file that is always there. An input from before the job is no answer, and a script that
/// asks answers no request that can be lost.
pub(super) fn stop_unless_asked(name: &Path) -> io::Result<()> {
    let Some((file, status)) = super::what_is_at(name)? else { return Ok(()) };
    let real = kernel_name(file.fd.as_fd())?;
    match foreign_place(&real, &file)? {
        Some((journal, path))
            if (journal.created_ns()?..=status.changed_ns()).contains(&status.modified_ns())
                && !has_any_script_asked()?
                && !is_steering(name)
                && !super::owners::may_ever_have_written(&journal, file.id)?
                && !has_rerouted(&journal, name)? =>
        {
            unless_output(journal, path, &file)?.map_or(Ok(()), stop)
        }
        _ => Ok(()),
    }
}

/// Whether the job may itself have led `name` to another file, by a link or a directory on its way.
fn has_rerouted(journal: &Journal, name: &Path) -> io::Result<bool> {
    for step in cutline_undo::reads::steps_to(name) {
        if journal.has_record_of_name(&step)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn stop_if_foreign(name: &Path, file: &Inode) -> io::Result<()> {
    let Some((journal, path)) = foreign_place(name, file)? else { return Ok(()) };
    unless_output(journal, path, file)?.map_or(Ok(()), stop)
}

/// The journal and the real path of `name`, unless the job may have put `file` there since its last commit.
fn foreign_place(name: &Path, file: &Inode) -> io::Result<Option<(Journal, PathBuf)>> {
    let directory = Inode::open(&disk::parent(name).join(".")).ok().flatten();
    let Some((directory, last_part)) = directory.zip(name.file_name()) else { return Ok(None) };
    let path = kernel_name(directory.fd.as_fd())?.join(last_part);
    let Some(domain) = domain_of_input(&path, file.file_system.medium()) else { return Ok(None) };
    let (journal, name) =
        (settings().layout.nearest(domain).1, Name { directory: directory.id, name: last_part.into() });
    // The job may have put another directory there since the file was opened.
    let is_there =
        Inode::open_in(&directory.fd, last_part.as_ref()).ok().flatten().is_some_and(|it| it.id == file.id);
    Ok((is_there && !journal.may_have_filled(settings().incarnation, &name)?).then_some((journal, path)))
}

/// Comes after [`foreign_place`], since a name is listed before the commit that removes its records.
fn unless_output(journal: Journal, path: PathBuf, file: &Inode) -> io::Result<Option<(Journal, PathBuf)>> {
    let is_output = is_name_of_output(&journal, &path)? || has_handled(&journal, file.id)?;
    Ok((!is_output).then_some((journal, path)))
}

fn stop((journal, path): (Journal, PathBuf)) -> io::Result<()> {
    journal.note_taken(&path)?;
    (hooks().doubt)(&format!("finds what may be a second answer, so {}", TakenFiles([path].into())));
    Ok(())
}
