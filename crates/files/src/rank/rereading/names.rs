//! Hides from redone work the files that others have put in place since the lost work looked, and shows it those that
//! they have taken away.
//!
//! Every look for a path is numbered, by `stat`, `access` or `open`, and those among the inputs are noted. So is each
//! listing of a directory. The job's own files are left as they are, since its ranks need not be in the same order as they
//! were. So is everything if a new command begins the work anew, since its user may have added a file that was missing.
//!
//! Away from the inputs a look may be for a script's signal, which is meant for whichever work is running. So there the looks
//! are noted and replayed only in directories in which the rank does not keep looking for anything.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::operation::{self, Stall};
use super::super::process::{page, settings};
use super::{
    Answer, Place, Rereading, Stamp, ask, c_path, domain_of_input, is_due, monotonic_ns, name_of, stamp,
    stop, with,
};
use crate::places::{Domain, medium_at};
use crate::read_counts::{CREATIONS, LISTINGS, LOOKS, POLLED, READ_FROM};
use cutline_guest::Shield;
use cutline_undo::disk;
use cutline_undo::identity::{Inode, Medium, RawPath, Status, hash_path, kernel_name};
use cutline_undo::reads::{self, Kept, Lost, Own, Read};
use rustix::fd::RawFd;
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr};
use std::io;
use std::mem::offset_of;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

const ABSENT: isize = -libc::ENOENT as isize;
/// For one listing, and for all that a rank has noted since its cut.
const LISTING_BYTES_MAX: [u64; 2] = [4 << 20, 64 << 20];
/// Looks that find something are noted while the log is smaller than this, which leaves room for the copies.
const PRESENCE_BYTES_MAX: u64 = 8 << 20;
/// A rank that looks for a path more often than this is waiting for it. One decision may take a few looks.
const LOOKS_MAX: u64 = 4;
/// In the place of a context, for a look away from the inputs.
const AWAY: u64 = 1;
/// Programs search these for what is installed.
const SOFTWARE: [&str; 3] = ["/usr", "/bin", "/sbin"];

/// `stat` or `access`, which must show the file that the next open is going to find. `call` makes it for a path.
pub(in super::super) fn look(
    from: RawFd,
    path: &CStr,
    follows: bool,
    call: impl Fn(&CStr) -> isize,
) -> isize {
    let Some(name) = name_of(from, path) else { return call(path) };
    counted(&name, Some(&call), || {
        loop {
            return match if follows { ask(&name).map(|it| it.1) } else { Ok(None) } {
                Ok(Some(Answer::Instead(kept))) => match call(&c_path(&kept)) {
                    // A commit has cleared it away.
                    ABSENT => continue,
                    result => result,
                },
                Ok(Some(Answer::Stop(why))) => stop(&name, why),
                Ok(_) => call(path),
                Err(error) => error,
            };
        }
    })
}

/// Makes a call that looks for `name`, unless this is one of the looks that have found nothing there. If it only looks,
/// `call_for` makes it for another path, which stands in for what the lost work has found and is gone.
pub(super) fn counted(
    name: &Path,
    call_for: Option<impl Fn(&CStr) -> isize>,
    call: impl Fn() -> isize,
) -> isize {
    let key = name.join(LOOKS);
    loop {
        let (mut is_hidden, incarnation) = (false, shielded(|| settings().incarnation));
        if is_due(&key) {
            let work = || {
                is_hidden = with(|it| it.is_hidden(name, &key))?;
                Ok::<_, Stall>(0)
            };
            if let error @ ..0 = operation::change(&[], work) {
                return error;
            }
        }
        let (mut result, mut stand_in) = (if is_hidden { ABSENT } else { call() }, None);
        if let Some(call_for) = call_for.as_ref().filter(|_| result == ABSENT && !is_hidden && is_due(&key)) {
            let work = || {
                stand_in = with(|it| it.stand_in(name, &key))?;
                Ok::<_, Stall>(0)
            };
            if let error @ ..0 = operation::change(&[], work) {
                return error;
            }
            if let Some(path) = &stand_in {
                result = call_for(&c_path(path));
                // A commit has cleared it away.
                if result == ABSENT && shielded(|| Status::at(path).is_err()) {
                    continue;
                }
            }
        }
        let _shield = Shield::raise();
        // It has been restored in between, and the lost work may have found a file at this very look.
        if (result == ABSENT || stand_in.is_some()) && incarnation != settings().incarnation {
            continue;
        }
        if !is_hidden && is_due(&key) {
            with(|it| it.skip_if_astray(&key, result == ABSENT));
        }
        super::answers::handle_look(name, result == ABSENT);
        let is_input = may_be_input(name);
        if is_input && page().reads.count(&key) == 0 {
            page().reads.names.fetch_add(hash_path(name), SeqCst);
        }
        super::super::own_disk::note_look(name, result, call_for.is_some());
        let is_noted = is_input || may_be_flag(name, &key);
        with(|it| {
            let noted = match result {
                ABSENT if is_noted && !is_hidden => it.note_absence(name, &key),
                0.. if is_noted && stand_in.is_none() => it.note_presence(name, &key, call_for.is_some()),
                _ => return it.count_redone(&key),
            };
            it.warn_unless_noted(name, noted);
        });
        return result;
    }
}

/// Comes before a call that may make `name`, or that `replaces` what is there. After a power cut, a file that is found where the job has removed an input
/// is taken for the next delivery, unless this says that it may be the job's.
pub(super) fn note_creation(name: &Path, replaces: bool) {
    // Any rank may have read the input, and by any path, so this goes by what the name has held.
    let was_taken = || {
        let Some((domain, real)) = resolve(name) else { return false };
        let (journal, epoch) = (settings().layout.nearest(domain).1, page().epoch());
        // The name may have been emptied just before the cut.
        let epochs = (epoch.0.saturating_sub(1)..=epoch.0).map(cutline_protocol::Epoch);
        epochs
            .map(|it| journal.records(settings().incarnation, it))
            .any(|it| it.was_taken(&real).unwrap_or(true))
    };
    let is_due = || match name.symlink_metadata() {
        Ok(_) => replaces,
        Err(_) => {
            super::answers::handle_new_file();
            page().reads.may_have_been_foreign(name) || was_taken()
        }
    };
    let note = |it: &mut Rereading| {
        it.follow_cut();
        let key = name.join(CREATIONS);
        let Some((domain, real)) = resolve(name) else { return };
        // The path may lead to another directory by the time of the rollback, or of the next such call.
        let Ok(Some(directory)) = Inode::open(disk::parent(&real)) else { return };
        let stamp = ((directory.id.0, 0), 0, 0, 0);
        if it.noted.get(&key).is_none_or(|it| it.0 != stamp) {
            let read = Read { file: directory.id, ..Read::without_file(&key, &real, 0, Kept::Creation, &[]) };
            let noted = it.append(domain, &read, (0, true), &[]).and_then(|_| it.sync(domain));
            it.warn_unless_noted(name, noted);
            it.noted.insert(key, (stamp, None));
        }
    };
    if shielded(is_due) {
        operation::change(&[], || {
            with(note);
            Ok(0)
        });
    }
}

/// Takes all entries of a directory as the kernel gives them, and returns those that the program is to get.
pub(in super::super) fn listing(fd: RawFd, subject: Subject, entries: Vec<u8>) -> io::Result<Vec<u8>> {
    let directory = kernel_name(borrow(fd))?;
    let medium = if subject.is_remote { Medium::of(borrow(fd))? } else { Medium::Attached };
    let key = directory.join(LISTINGS);
    let is_input = !is_software(&directory) && super::is_input(&key);
    let Some(domain) = domain_of_input(&directory, medium).filter(|_| is_input) else { return Ok(entries) };
    with(|it| {
        if let Some(lost) = is_due(&key).then(|| it.covering(&key)).transpose()?.flatten() {
            it.count_redone(&key);
            return it.list_as_before(&directory, &lost, entries);
        }
        let [bytes, used] = [entries.len() as u64, page().reads.log_bytes(domain).load(SeqCst)];
        if bytes > LISTING_BYTES_MAX[0] || bytes + used > LISTING_BYTES_MAX[1] {
            it.count_redone(&key);
            return Ok(entries);
        }
        let hash = xxhash_rust::xxh3::xxh3_128(&entries);
        let version = ((hash as u64, (hash >> 64) as u64), bytes, 0, 0);
        let read = Read::without_file(&key, &directory, 0, Kept::Listing, &entries);
        let noted = it.note_name(&key, version, &entries, || Some((domain, read)));
        it.warn_unless_noted(&directory, noted);
        Ok(entries)
    })
}

fn shielded<T>(work: impl FnOnce() -> T) -> T {
    let _shield = Shield::raise();
    super::with_room(work)
}

fn is_software(path: &Path) -> bool {
    SOFTWARE.iter().any(|it| path.starts_with(it))
}

/// Whether `name` lies where the job has its inputs. Elsewhere a program searches for software, or waits for a signal.
fn may_be_input(name: &Path) -> bool {
    let is_read_from = |directory: &Path| page().reads.has_counter(&directory.join(READ_FROM));
    let is_below = |top: &Path| name.strip_prefix(top).is_ok_and(|it| !it.starts_with(".."));
    is_below(&settings().working_directory) || (!is_software(name) && name.parent().is_some_and(is_read_from))
}

/// For a look away from the inputs: whether it is neither a search for software or its settings, nor known to be for a signal.
fn may_be_flag(name: &Path, key: &Path) -> bool {
    let is_hidden = |part: &OsStr| part.as_bytes().starts_with(b".") && part != "..";
    if is_software(name) || name.iter().any(is_hidden) || is_polled(name) {
        return false;
    }
    // This look is still noted, so that the log shows it too.
    if page().reads.count(key) >= LOOKS_MAX {
        page().reads.counter(&name.with_file_name(POLLED));
    }
    true
}

fn is_polled(name: &Path) -> bool {
    page().reads.has_counter(&name.with_file_name(POLLED))
}

/// Resolves the links in as much of `name` as there is.
fn resolve(name: &Path) -> Option<(Domain, PathBuf)> {
    let (part, real) = name.ancestors().skip(1).find_map(|it| Some((it, it.canonicalize().ok()?)))?;
    let (medium, real) = (medium_at(&real).ok()?, real.join(name.strip_prefix(part).ok()?));
    Some((domain_of_input(&real, medium)?, real))
}

impl Rereading {
    fn note_absence(&mut self, name: &Path, key: &Path) -> io::Result<()> {
        let describe =
            |(domain, real): (_, PathBuf)| (domain, Read::without_file(key, &real, 0, Kept::Absence, &[]));
        self.note_name(key, Stamp::default(), &[], || resolve(name).map(describe))
    }

    /// An open has a note of its own. It only keeps the looks before and after it in one entry.
    fn note_presence(&mut self, name: &Path, key: &Path, is_look: bool) -> io::Result<()> {
        self.follow_cut();
        let last = self.noted.get(key).filter(|it| it.0 != Stamp::default()).map(|it| it.0);
        let look = || super::what_is_at(name).ok().flatten().map(|it| it.1);
        let status = is_look.then(look).flatten().filter(|it| it.is_regular() || it.is_directory());
        // A directory's time moves with every file in it.
        let version_of = |it: Status| if it.is_regular() { stamp(it) } else { (it.inode(), 0, 0, 1) };
        let Some(version) = status.map(version_of).or(last.filter(|_| !is_look)) else {
            self.count_redone(key);
            return Ok(());
        };
        let number = page().reads.count(key);
        let goes_on =
            |it: &(Stamp, Option<Place>)| it.0 == version && it.1.is_some_and(|it| it.end == number);
        let is_full = || {
            settings()
                .layout
                .journals()
                .any(|(it, _)| page().reads.log_bytes(it).load(SeqCst) > PRESENCE_BYTES_MAX)
        };
        if !self.noted.get(key).is_some_and(goes_on) && (status.is_none() || is_full()) {
            self.count_redone(key);
            return Ok(());
        }
        self.note_name(key, version, &[], || {
            let (status, (domain, real)) = (status?, resolve(name)?);
            let (mode, size_bytes, modified_ns) = (status.mode(), status.size_bytes(), status.modified_ns());
            Some((
                domain,
                Read {
                    mode,
                    size_bytes,
                    modified_ns,
                    ..Read::without_file(key, &real, 0, Kept::Presence, &[])
                },
            ))
        })
    }

    /// What the lost work has found at the next look for `name`, unless that is for a signal.
    fn covering_look(&mut self, name: &Path, key: &Path) -> io::Result<Option<std::sync::Arc<Lost>>> {
        let lost = self.covering(key)?;
        let Some(directory) =
            name.parent().filter(|_| lost.as_ref().is_some_and(|it| it.entry.read.context == AWAY))
        else {
            return Ok(lost);
        };
        let polled = self.polled.get_or_insert_with(|| {
            let all = self.lost.iter().flat_map(|it| it.values()).flatten().map(|it| &it.entry);
            let polls = all.filter(|it| it.read.context == AWAY && it.numbers.end > LOOKS_MAX);
            polls.filter_map(|it| Some(it.read.path.ancestors().nth(2)?.into())).collect()
        });
        Ok(lost.filter(|_| !polled.contains(directory) && !is_polled(name)))
    }

    /// For a look that finds nothing: what to look at instead, if the lost work has found somebody else's file there.
    fn stand_in(&mut self, name: &Path, key: &Path) -> io::Result<Option<PathBuf>> {
        let is_wanted =
            |it: &std::sync::Arc<Lost>| it.entry.read.kept == Kept::Presence && !settings().is_begun_anew;
        let Some(lost) = self.covering_look(name, key)?.filter(is_wanted) else { return Ok(None) };
        let (read, start) = (&lost.entry.read, lost.entry.numbers.start);
        match self.answers.get(key).filter(|it| (it.0, it.1) == (start, None)).map(|it| &it.2) {
            Some(Answer::Instead(path)) if Status::at(path).is_ok() => return Ok(Some(path.clone())),
            Some(Answer::AsItIs) => return Ok(None),
            _ => {}
        }
        let own = OwnNames::read(&lost)?;
        // A link of somebody else's may lead to a file that the job has yet to make again.
        let path =
            if own.include(&read.real) || own.include(name) || name.is_symlink() || lost.is_overtaken()? {
                None
            } else if FileType::from_raw_mode(read.mode) == FileType::Directory {
                Some(settings().working_directory.to_path_buf())
            } else {
                Some(lost.stand_in(settings().incarnation)?)
            };
        if path.is_some() {
            self.warn(name, || {
                format!(
                    "{} has gone since the lost work saw it; the repeated work still sees it",
                    name.display()
                )
            });
        }
        self.answers.insert(key.into(), (start, None, path.clone().map_or(Answer::AsItIs, Answer::Instead)));
        Ok(path)
    }

    /// One entry stands for all the uses of `key` that find the same `version`, one after another.
    fn note_name(
        &mut self,
        key: &Path,
        version: Stamp,
        copy: &[u8],
        describe: impl FnOnce() -> Option<(Domain, Read)>,
    ) -> io::Result<()> {
        self.follow_cut();
        let number = page().reads.counter(key).count.fetch_add(1, SeqCst);
        self.pass(key, number);
        match self.noted.get_mut(key) {
            Some((_, None)) => return Ok(()),
            Some((then, Some(place))) if *then == version && place.end == number => {
                place.end += 1;
                let Place { domain, offset, first, end, .. } = *place;
                self.write(domain, |log| reads::write_count(log, offset, end - first))?;
                return self.sync_look(domain, true);
            }
            _ => {}
        }
        let append = |(domain, read): (Domain, Read)| {
            let is_away = key.ends_with(LOOKS) && !key.parent().is_some_and(may_be_input);
            let read = Read { first: number, context: if is_away { AWAY } else { 0 }, ..read };
            let offset = self.append(domain, &read, (1, true), copy)?;
            io::Result::Ok(Place { domain, offset, first: number, end: number + 1, is_synced: false })
        };
        let place = describe().map(append).transpose()?;
        self.noted.insert(key.into(), (version, place));
        place.map_or(Ok(()), |it| self.sync_look(it.domain, false))
    }

    /// A script may change the name as soon as the program has shown that it is past its look, so the note has to outlast
    /// a power cut by then. What the rank cannot afford to wait for, the agent syncs a moment later. That includes all
    /// while a snapshot is being written, when one sync can take longer than the whole pause may.
    fn sync_look(&mut self, domain: Domain, is_repeat: bool) -> io::Result<()> {
        let start_ns = monotonic_ns();
        let is_saving = page().newest_prepared.load(SeqCst) > page().newest_ended.load(SeqCst);
        if is_saving || !page().reads.has_time_to_sync_look(start_ns, is_repeat) {
            return Ok(());
        }
        let synced = self.sync(domain);
        page().reads.note_look_sync(start_ns, monotonic_ns(), is_repeat);
        synced
    }

    /// After a look that has come out otherwise than in the lost work, the numbers of the next mean nothing. Going by
    /// them could hide a file from the very `open` that follows a successful `stat`.
    fn skip_if_astray(&mut self, key: &Path, is_absent: bool) {
        if self
            .covering(key)
            .is_ok_and(|it| it.is_some_and(|it| it.entry.read.kept == Kept::Absence) != is_absent)
            && let Some(end) =
                self.lost.iter().filter_map(|it| it.get(key)).flatten().map(|it| it.entry.numbers.end).max()
            && page().reads.counter(key).count.fetch_max(end, SeqCst) < end
        {
            page().reads.note_done(key);
        }
    }

    fn is_hidden(&mut self, name: &Path, key: &Path) -> io::Result<bool> {
        let Some(lost) = self
            .covering_look(name, key)?
            .filter(|it| it.entry.read.kept == Kept::Absence && !settings().is_begun_anew)
        else {
            return Ok(false);
        };
        super::answers::handle_waiting(name, &lost);
        let Some(now) = name
            .canonicalize()
            .and_then(|it| Status::at(&it))
            .ok()
            .filter(|it| it.is_regular() || it.is_directory())
        else {
            // A delivery that the next open is to find has not come yet either.
            return Ok(self.covering(name)?.is_some_and(|it| it.was_delivered() || !is_moved(&it, name)));
        };
        let known = (lost.entry.numbers.start, Some(stamp(now)));
        if let Some((.., answer)) = self.answers.get(key).filter(|it| (it.0, it.1) == known) {
            return Ok(*answer == Answer::Hidden);
        }
        let is_delivery = self.covering(name)?.is_some_and(|it| it.was_delivered());
        let is_hidden =
            is_delivery || !(OwnNames::read(&lost)?.include(&lost.entry.read.real) || lost.is_overtaken()?);
        // A program that keeps looking will soon find it.
        if is_hidden && !is_delivery && lost.entry.numbers.end - lost.entry.numbers.start <= 2 {
            self.warn(name, || format!(
                "{} has come since the lost work looked for it; the repeated work does not find it either",
                name.display()
            ));
        }
        self.answers
            .insert(key.into(), (known.0, known.1, if is_hidden { Answer::Hidden } else { Answer::AsItIs }));
        Ok(is_hidden)
    }

    /// Leaves out the files that others have added, and puts back those that the redone work has yet to open.
    fn list_as_before(&mut self, directory: &Path, lost: &Lost, now: Vec<u8>) -> io::Result<Vec<u8>> {
        let Some(then) = lost.copy().ok().flatten().filter(|_| !settings().is_begun_anew) else {
            return Ok(now);
        };
        let [names_then, names_now] = [&then, &now].map(|it| BTreeSet::from_iter(split(it).map(name_in)));
        if names_then == names_now {
            return Ok(now);
        }
        let (own, due) = (OwnNames::read(lost)?, self.lost()?.values().flatten());
        let due = due.filter(|it| it.entry.read.is_file() && super::is_to_come(&it.entry));
        let due = due.filter(|it| {
            it.entry.read.real.parent() == Some(directory) && !it.is_overtaken().unwrap_or(false)
        });
        let due = BTreeSet::from_iter(due.map(|it| &*it.entry.read.real));
        let stays = |entry: &&[u8]| {
            let path = directory.join(name_in(entry));
            names_now.contains(name_in(entry)) || (due.contains(&*path) && !own.include(&path))
        };
        let is_added = |entry: &&[u8]| {
            let path = directory.join(name_in(entry));
            !names_then.contains(name_in(entry)) && (!(path.is_file() || path.is_dir()) || own.include(&path))
        };
        let mut entries = Vec::new();
        for (number, entry) in (1u64..).zip(split(&then).filter(stays).chain(split(&now).filter(is_added))) {
            // The listing is handed out from memory, so any offsets will do as long as they differ.
            let at = entries.len() + offset_of!(libc::dirent64, d_off);
            entries.extend(entry);
            entries[at..at + 8].copy_from_slice(&number.to_ne_bytes());
        }
        Ok(entries)
    }
}

fn is_moved(lost: &Lost, name: &Path) -> bool {
    lost.own.has_moved(name) || lost.own.has_moved(&lost.entry.read.real)
}

/// The names that the job has made, in the lost work or in any other.
struct OwnNames<'a> {
    lost: &'a Own,
    so_far: Own,
    outputs: BTreeSet<RawPath>,
}

impl<'a> OwnNames<'a> {
    fn read(lost: &'a Lost) -> io::Result<Self> {
        // In this order, since a commit drops records only once the lists have their paths.
        let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
        Ok(Self { lost: &lost.own, so_far, outputs: crate::agent::outputs_in(&lost.journal)? })
    }

    /// Also if it is a link that the job has made, or one to a file that it has made.
    fn include(&self, path: &Path) -> bool {
        let is_own = |it: &Path| {
            self.lost.has_moved(it)
                || self.so_far.has_moved(it)
                || self.outputs.contains(it)
                || settings().layout.excludes(it)
        };
        is_own(path) || path.canonicalize().is_ok_and(|it| is_own(&it))
    }
}

fn split(mut entries: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = u16::from_ne_bytes(*entries.get(offset_of!(libc::dirent64, d_reclen)..)?.first_chunk()?);
        entries.split_off(..usize::from(len)).filter(|it| it.len() > offset_of!(libc::dirent64, d_name))
    })
}

fn name_in(entry: &[u8]) -> &OsStr {
    let name = entry[offset_of!(libc::dirent64, d_name)..].split(|byte| *byte == 0).next();
    OsStr::from_bytes(name.unwrap_or_default())
}
