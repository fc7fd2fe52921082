//! Hides from redone work the files that others have put in place since the lost work looked.
//!
//! Every look for a path is numbered, by `stat`, `access` or `open`, and those that find nothing among the inputs are
//! noted. So is each
//! listing of a directory. The job's own files are never hidden, since its ranks need not be in the same order as they
//! were, and neither are directories. Nor is anything hidden if a new command begins the work anew, since its user may
//! have added a file that was missing.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::operation::{self, Stall};
use super::super::process::{page, settings};
use super::{
    Answer, Place, Rereading, Stamp, ask, c_path, domain_of_input, is_due, name_of, stamp, stop, with,
};
use crate::places::{Domain, medium_at};
use crate::read_counts::{LISTINGS, LOOKS, READ_FROM};
use cutline_guest::Shield;
use cutline_undo::identity::{Medium, RawPath, Status, kernel_name};
use cutline_undo::reads::{self, Kept, Lost, Own, Read};
use rustix::fd::RawFd;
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
    counted(&name, || {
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

/// Makes a call that looks for `name`, unless this is one of the looks that have found nothing there.
pub(super) fn counted(name: &Path, call: impl Fn() -> isize) -> isize {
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
        let (result, _shield) = (if is_hidden { ABSENT } else { call() }, Shield::raise());
        // It has been restored in between, and the lost work may have found a file at this very look.
        if result == ABSENT && incarnation != settings().incarnation {
            continue;
        }
        if !is_hidden && is_due(&key) {
            with(|it| it.skip_if_astray(&key, result == ABSENT));
        }
        with(|it| match result == ABSENT && !is_hidden && may_be_input(name) {
            true => {
                let noted = it.note_absence(name, &key);
                it.warn_unless_noted(name, noted);
            }
            false => it.count_redone(&key),
        });
        return result;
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
        let [header, rest] = reads::hash_copy(&entries);
        let version = ((header, rest), bytes, 0, 0);
        let noted =
            it.note_name(&key, version, Kept::Listing, &entries, || Some((domain, directory.clone())));
        it.warn_unless_noted(&directory, noted);
        Ok(entries)
    })
}

fn shielded<T>(work: impl FnOnce() -> T) -> T {
    let _shield = Shield::raise();
    work()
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

/// Resolves the links in as much of `name` as there is.
fn resolve(name: &Path) -> Option<(Domain, PathBuf)> {
    let (part, real) = name.ancestors().skip(1).find_map(|it| Some((it, it.canonicalize().ok()?)))?;
    let (medium, real) = (medium_at(&real).ok()?, real.join(name.strip_prefix(part).ok()?));
    Some((domain_of_input(&real, medium)?, real))
}

impl Rereading {
    fn note_absence(&mut self, name: &Path, key: &Path) -> io::Result<()> {
        self.note_name(key, Stamp::default(), Kept::Absence, &[], || resolve(name))
    }

    /// One entry stands for all the uses of `key` that find the same `version`, one after another.
    fn note_name(
        &mut self,
        key: &Path,
        version: Stamp,
        kept: Kept,
        copy: &[u8],
        locate: impl FnOnce() -> Option<(Domain, PathBuf)>,
    ) -> io::Result<()> {
        self.follow_cut();
        let number = page().reads.counter(key).count.fetch_add(1, SeqCst);
        self.pass(key, number);
        match self.noted.get_mut(key) {
            Some((_, None)) => return Ok(()),
            Some((then, Some(place))) if *then == version && place.end == number => {
                place.end += 1;
                let Place { domain, offset, first, end } = *place;
                return self.write(domain, |log| reads::write_count(log, offset, end - first));
            }
            _ => {}
        }
        let append = |(domain, real): (Domain, PathBuf)| {
            let offset =
                self.append(domain, &Read::without_file(key, &real, number, kept, copy), (1, true), copy)?;
            io::Result::Ok(Place { domain, offset, first: number, end: number + 1 })
        };
        let place = locate().map(append).transpose()?;
        self.noted.insert(key.into(), (version, place));
        Ok(())
    }

    /// After a look that has come out otherwise than in the lost work, the numbers of the next mean nothing. Going by
    /// them could hide a file from the very `open` that follows a successful `stat`.
    fn skip_if_astray(&mut self, key: &Path, is_absent: bool) {
        if self.covering(key).is_ok_and(|it| it.is_some() != is_absent)
            && let Some(end) =
                self.lost.iter().filter_map(|it| it.get(key)).flatten().map(|it| it.entry.numbers.end).max()
            && page().reads.counter(key).count.fetch_max(end, SeqCst) < end
        {
            page().reads.note_done(key);
        }
    }

    fn is_hidden(&mut self, name: &Path, key: &Path) -> io::Result<bool> {
        let Some(lost) = self.covering(key)?.filter(|_| !settings().is_begun_anew) else { return Ok(false) };
        let Some(now) = name.canonicalize().and_then(|it| Status::at(&it)).ok().filter(Status::is_regular)
        else {
            // A delivery that the next open is to find has not come yet either.
            return Ok(self.covering(name)?.is_some_and(|it| it.was_delivered() || !is_moved(&it, name)));
        };
        let known = (lost.entry.numbers.start, Some(stamp(now)));
        if let Some((.., answer)) = self.answers.get(key).filter(|it| (it.0, it.1) == known) {
            return Ok(*answer == Answer::Hidden);
        }
        let is_delivery = self.covering(name)?.is_some_and(|it| it.was_delivered());
        let is_hidden = is_delivery || !OwnNames::read(&lost)?.include(&lost.entry.read.real);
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
        let due = BTreeSet::from_iter(due.map(|it| &*it.entry.read.real));
        let stays = |entry: &&[u8]| {
            let path = directory.join(name_in(entry));
            names_now.contains(name_in(entry)) || (due.contains(&*path) && !own.include(&path))
        };
        let is_added = |entry: &&[u8]| {
            let path = directory.join(name_in(entry));
            !names_then.contains(name_in(entry)) && (!path.is_file() || own.include(&path))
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
