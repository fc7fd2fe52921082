//! Gives redone work the listings of directories that the lost work has had, apart from the job's own names.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::process::{page, settings};
use super::authors::Authors;
use super::names::is_software;
use super::{InputReplay, check_replay, domain_of_input, is_due, is_input, with};
use crate::places::Domain;
use crate::read_counts::LISTINGS;
use cutline_undo::Journal;
use cutline_undo::identity::{FileId, Medium, hash_path, kernel_name};
use cutline_undo::reads::{Kept, Lost, Read};
use rustix::fd::RawFd;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::mem::offset_of;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use xxhash_rust::xxh3::xxh3_128;

/// Once a rank has copied so much since its cut, a listing to which only the job has added counts as a repeat of the last.
const COPIED_BYTES_MAX: u64 = 64 << 20;
const OFFSET: Range<usize> = offset_of!(libc::dirent64, d_off)..offset_of!(libc::dirent64, d_reclen);
const REFILLED: u64 = 0;

/// Takes all entries of a directory as the kernel gives them, and returns those that the program is to get.
pub(in super::super) fn listing(fd: RawFd, subject: Subject, entries: Vec<u8>) -> io::Result<Vec<u8>> {
    let directory = kernel_name(borrow(fd))?;
    let medium = if subject.is_remote { Medium::of(borrow(fd))? } else { Medium::Attached };
    let key = directory.join(LISTINGS);
    let is_input = !is_software(&directory) && is_input(&key);
    let Some(domain) = domain_of_input(&directory, medium).filter(|_| is_input) else { return Ok(entries) };
    with(|it| {
        if let Some(lost) = is_due(&key).then(|| it.covering(&key)).transpose()?.flatten() {
            return as_before((&directory, subject.file), &lost, entries).inspect(|_| it.count_redone(&key));
        }
        it.note_listing(&key, (domain, &directory, subject.file), &entries).map(|()| entries)
    })
}

impl InputReplay {
    fn note_listing(
        &mut self,
        key: &Path,
        (domain, directory, file): (Domain, &Path, FileId),
        entries: &[u8],
    ) -> io::Result<()> {
        self.follow_cut();
        let copy = with_marks(domain, (directory, file), entries)?;
        let (hash, last) = (xxh3_128(&copy), self.noted.get(key).map(|it| it.0));
        let mut version = ((hash as u64, (hash >> 64) as u64), file.0, 0, 0);
        if let Some(last) = last.filter(|it| *it != version && it.1 == file.0)
            && page().reads.listed_bytes.load(SeqCst) > COPIED_BYTES_MAX
            && let added = names_in(entries).filter(|it| !self.has_listed(directory, it))
            && are_own(&settings().layout.nearest(domain).1, directory, added)?
        {
            version = last;
        }
        let read = || Read { file, ..Read::without_file(key, directory, 0, Kept::Listing, &copy) };
        let describe = || Ok(Some((domain, read())));
        self.note_name(key, version, &copy, describe)?;
        if last != Some(version) {
            page().reads.listed_bytes.fetch_add(entries.len() as u64, SeqCst);
        }
        // Most directories are listed only once.
        if last.is_some() {
            self.listed.insert(directory.into(), names_in(entries).map(hash_path).collect());
        }
        Ok(())
    }

    /// Whether this process is known to have found `name` in its last listing of `directory`.
    pub(super) fn has_listed(&self, directory: &Path, name: &Path) -> bool {
        self.listed.get(directory).is_some_and(|it| it.contains(&hash_path(name)))
    }
}

/// A copy of the `entries` that has [`REFILLED`] for the offset of each that somebody else has put under a name of the job's.
fn with_marks(domain: Domain, directory: (&Path, FileId), entries: &[u8]) -> io::Result<Vec<u8>> {
    let (journal, names) = (settings().layout.nearest(domain).1, Vec::from_iter(names_in(entries)));
    let refilled = journal.refilled(settings().incarnation, directory, &names)?;
    let offset = |entry| if refilled.contains(Path::new(name_in(entry))) { REFILLED } else { !REFILLED };
    Ok(join(split(entries).map(|it| (offset(it), it))))
}

/// Each entry gets the offset that comes with it.
fn join<'a>(entries: impl Iterator<Item = (u64, &'a [u8])>) -> Vec<u8> {
    let mut all = Vec::new();
    for (offset, entry) in entries {
        let at = all.len();
        all.extend(entry);
        all[at..][OFFSET].copy_from_slice(&offset.to_ne_bytes());
    }
    all
}

/// Whether the job has made all of those `names` in this epoch.
pub(super) fn are_own<'a>(
    journal: &Journal,
    directory: &Path,
    names: impl Iterator<Item = &'a Path>,
) -> io::Result<bool> {
    let records = journal.records(settings().incarnation, page().epoch());
    for path in names.map(|it| directory.join(it)).filter(|it| !settings().layout.excludes(it)) {
        if !records.has_changed(FileId(0), &path)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Leaves out the files that others have added, and puts back those that they have removed.
fn as_before((directory, id): (&Path, FileId), lost: &Lost, now: Vec<u8>) -> io::Result<Vec<u8>> {
    let Some(then) = (!settings().is_begun_anew).then(|| lost.copy()).transpose()?.flatten() else {
        return Ok(now);
    };
    let [names_then, names_now] = [&then, &now].map(|it| BTreeSet::from_iter(split(it).map(name_in)));
    if names_then == names_now {
        return Ok(now);
    }
    let (authors, former) = (Authors::read(lost)?, lost.entry.read.file);
    let mut foreign = BTreeMap::new();
    for name in names_now.difference(&names_then) {
        if !authors.has_job_filled(&directory.join(name))? {
            foreign.insert(*name, "come");
        }
    }
    for entry in split(&then).filter(|it| !names_now.contains(name_in(it))) {
        let name = name_in(entry);
        let is_own = (former != id && authors.handled.has_name_in(former, name)?)
            || authors.has_job_emptied(&directory.join(name))?;
        if !is_own || entry[OFFSET] == REFILLED.to_ne_bytes() {
            foreign.insert(name, "gone");
        }
    }
    if let Some(name) = foreign.keys().next().filter(|_| former != id) {
        authors.check_way(&directory.join(name))?;
    }
    foreign.iter().try_for_each(|(name, change)| check_replay(lost, &directory.join(name), change))?;
    let is_foreign = |entry: &[u8]| foreign.contains_key(name_in(entry));
    let stays = split(&then).filter(|it| names_now.contains(name_in(it)) || is_foreign(it));
    let added = split(&now).filter(|it| !names_then.contains(name_in(it)) && !is_foreign(it));
    // The listing is handed out from memory, so any offsets will do as long as they differ.
    Ok(join((1..).zip(stays.chain(added))))
}

/// Without `.` and `..`.
pub(super) fn names_in(entries: &[u8]) -> impl Iterator<Item = &Path> {
    split(entries).map(name_in).filter(|it| *it != "." && *it != "..").map(Path::new)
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
