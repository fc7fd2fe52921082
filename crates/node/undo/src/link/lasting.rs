//! The few links that last for as long as an incarnation or the job does, and that never change.
//!
//! A purge takes old regular files and a job script takes symbolic links, so each of these is both. The symbolic link is what is
//! read. Its *spare*, a [file](super::file) beside it, is made first, and so has the last word on what the link is made again with.

use super::file::errno;
use super::{WITNESS, exists, make, make_symbolic, read};
use crate::disk::{self, entries, is_first, unless_absent};
use crate::identity::Status;
use cutline_private::Anchor;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

pub(crate) const SPARE: &str = "spare-of-";

pub(crate) fn spare_of(link: &Path) -> PathBuf {
    link.with_file_name(format!("{SPARE}{}", link.file_name().unwrap_or_default().display()))
}

/// Like [`make`]. If the text is the name of something beside the link, the link leads there.
pub fn make_lasting(text: impl AsRef<OsStr>, path: impl AsRef<Path>) -> rustix::io::Result<()> {
    let (text, path) = (text.as_ref(), path.as_ref());
    if exists(path) {
        return Err(Errno::EXIST);
    }
    match make(text, spare_of(path)) {
        Err(Errno::EXIST) => make_from_spare(path).map_err(errno),
        made => made.and_then(|()| put(text, path)),
    }
}

/// The spare goes first, or the link could come back.
pub fn remove_lasting(path: &Path) -> io::Result<()> {
    unless_absent(std::fs::remove_file(spare_of(path))).and_then(|_| std::fs::remove_file(path))
}

pub fn rename_lasting(from: &Path, to: &Path) -> io::Result<()> {
    unless_absent(std::fs::rename(spare_of(from), spare_of(to))).and_then(|_| std::fs::rename(from, to))
}

fn put(text: &OsStr, path: &Path) -> rustix::io::Result<()> {
    match crate::gate::is_gate(&text.to_string_lossy()) {
        true => rustix::fs::symlink(text, path),
        false => make_symbolic(text, CWD, path),
    }
}

fn make_from_spare(path: &Path) -> io::Result<()> {
    let spare = spare_of(path);
    // A network client is to forget that it has missed the spare.
    Status::fresh(&path.with_file_name("."))?;
    let (text, made_ns) = (read(&spare)?, Status::at(&spare)?.modified_ns());
    put(text.as_os_str(), path)?;
    // The times of some say when the journal or an incarnation began.
    let time = Timespec { tv_sec: (made_ns / 1_000_000_000) as _, tv_nsec: (made_ns % 1_000_000_000) as _ };
    let times = Timestamps { last_access: time, last_modification: time };
    Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// Makes those again that have gone from the top of the journal at `directory`, from `disk`, or from an incarnation's directory.
/// Anybody may do so at any time.
pub(crate) fn bring_back(directory: &Path) -> io::Result<()> {
    unless_absent(Status::fresh(&directory.join(".")))?;
    let mut all = entries(directory)?;
    let inner = all.iter().filter(|it| it.name() == "disk" || it.name().starts_with("incarnation."));
    all.extend(inner.map(|it| entries(&it.path)).collect::<io::Result<Vec<_>>>()?.into_iter().flatten());
    let links = all.iter().filter_map(|it| Some(it.path.with_file_name(it.name().strip_prefix(SPARE)?)));
    let mut gone = Vec::from_iter(links.filter(|it| !exists(it)));
    // It says that the others are there.
    gone.sort_by_key(|it| it.ends_with(WITNESS));
    for link in gone {
        // A commit may be removing it with its spare.
        match Anchor::private(&link).and_then(|it| make_from_spare(&it)).map_err(errno) {
            Err(Errno::NOENT | Errno::STALE) => {}
            made => is_first(made).and_then(|_| disk::sync(disk::parent(&link)))?,
        }
    }
    Ok(())
}

/// Likewise, but it takes only one look unless somebody has deleted the journal's symbolic links.
pub fn bring_back_if_tidied(directory: &Path) -> io::Result<()> {
    let is_tidied = !exists(&directory.join(WITNESS)) && cutline_private::check_directory(directory).is_ok();
    if is_tidied { bring_back(directory) } else { Ok(()) }
}

#[test]
fn lasting_links_come_back_and_the_others_have_never_gone() {
    use cutline_protocol::{Epoch, Incarnation, Secret};
    let top = cutline_fuzz::scratch_folder();
    let journal = crate::Journal::at(&top.path().join(".cutline-1"), Secret([1; 32]));
    let run = |line: &str| {
        std::process::Command::new("sh").args(["-c", line]).current_dir(&top).output().unwrap().stdout
    };
    let list = || String::from_utf8(run("find . -printf '%p %y %l\n' | sort")).unwrap();
    journal.begin(Incarnation(1)).unwrap();
    [2, 3].into_iter().for_each(|it| journal.forget_before(Epoch(it)).unwrap());
    journal.note_told(Epoch(3)).and_then(|()| journal.note_damage()).unwrap();
    let [old, new, gone] = ["old", "disk/new", "gone"].map(|it| journal.directory.join(it));
    disk::make_directory(disk::parent(&new)).unwrap();
    [&old, &gone].iter().for_each(|it| make_lasting("text", it).unwrap());
    rename_lasting(&old, &new).and_then(|()| remove_lasting(&gone)).unwrap();
    let (before, created_ns) = (list(), journal.created_ns().unwrap());
    run("find . -type l -delete");
    assert_ne!(list(), before);
    bring_back_if_tidied(&journal.directory).unwrap();
    assert_eq!(list(), before);
    assert!(journal.created_ns().unwrap() <= created_ns);
    run("find . -type l -delete");
    assert!(journal.gate(Incarnation(1)).is_ok());
}
