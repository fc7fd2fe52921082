//! Deletes a file by way of a hidden name. The rename takes the name away and shows who has done so, in one call. It
//! also keeps the bytes for a last look, which the next attempt makes if this one is interrupted.

use super::names::{Names, Permit, is_temporary};
use super::ownership::Ownership;
use super::tails::{self, Tails};
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, Status, hash_path};
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Key, Name, Record};
use crate::records::Records;
use crate::taken::claims::Claims;
use crate::tree::{Occupant, Tree};
use cutline_private::Anchor;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

const MOVING: &str = "moving";

/// Where the file at `name` goes: into the journal, or else beside its name. Other jobs may share that directory.
fn hidden(past: &Past, name: &Name) -> (PathBuf, Name) {
    let records = &past.epochs[0];
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&records.key.0, hash_path(&name.name) ^ name.directory.0);
    let hidden = format!(".cutline.deleted.{hash:x}");
    (records.directory.join(&hidden), Name { directory: name.directory, name: (&hidden).into() })
}

/// Whether an attempt has come so far that it may have changed something.
fn has_begun(epochs: &[Records]) -> io::Result<bool> {
    epochs.iter().try_fold(false, |found, it| {
        Ok(found || unless_absent(Status::at(&it.path(&super::verdicts_key())))?.is_some())
    })
}

/// Finds the directories, and the files that an interrupted attempt was deleting.
pub(super) fn find(past: &Past) -> io::Result<Tree> {
    let mut tree = Tree::find(past, true)?;
    if has_begun(&past.epochs)? {
        Status::fresh(&past.epochs[0].directory)?;
        let homes = past.originals.values().flatten().filter_map(|it| it.home.clone());
        for name in BTreeSet::from_iter(past.all_names().map(|it| it.0).chain(homes)) {
            let (inside, beside) = hidden(past, &name);
            for path in [inside].into_iter().chain(tree.has(name.directory).then(|| tree.path_of(&beside))) {
                match Occupant::at(&path) {
                    // No rollback has opened that directory up.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                    found => tree.hidden.extend(found?.map(|it| (name.clone(), (path, it.id)))),
                }
            }
        }
        for (from, to, file) in past.epochs[0].all::<(Name, Name, FileId)>(&[MOVING])? {
            let path = tree.has(to.directory).then(|| tree.path_of(&to));
            if let Some(path) = path
                && Occupant::at(&path)?.is_some_and(|it| it.id == file)
            {
                tree.hidden.insert(from, (path, file));
            }
        }
    }
    Ok(tree)
}

/// A record says where to look for the file for as long as its old name is claimed.
pub(super) fn rename(names: &Names, from: &Name, to: &Name) -> io::Result<()> {
    let (source, target) = (names.tree.anchor(from)?, names.tree.anchor(to)?);
    if !names.claims.has(from) {
        return fs::rename(&*source, &*target);
    }
    let (records, key) = (&names.past.epochs[0], Key::of_name(from, MOVING));
    let inode = Inode::open(&source)?.ok_or(io::ErrorKind::NotFound)?;
    let file = inode.id;
    records.remove(&key).and_then(|_| records.create(&key, &(from, to, file)))?;
    if names.claims.needs_sync(from) {
        disk::sync(&records.shard(&key)).and_then(|()| disk::sync(&records.directory))?;
    }
    let permit = || (names.permit)().map_err(io::Error::other);
    permit().and_then(|()| fs::rename(&*source, &*target)).and_then(|()| permit())?;
    note_if_cut(names, from, &inode)?;
    withdraw(&names.claims, from, &names.tree.path_of(to))?;
    records.remove(&key).map(drop)
}

/// Comes when the file has lost `name`, so that no script finds it any more.
fn note_if_cut(names: &Names, name: &Name, inode: &Inode) -> io::Result<()> {
    let surveyed = names.tree.occupants.get(name).filter(|it| it.id == inode.id && it.status.is_regular());
    let Some(surveyed_bytes) = surveyed.map(|it| it.status.size_bytes()) else { return Ok(()) };
    let least_bytes = names.claims.least_bytes(inode.id).unwrap_or(surveyed_bytes);
    if inode.status()?.size_bytes() < least_bytes.min(surveyed_bytes)
        || names.tails.as_ref().is_some_and(|it| it.has_other_lines(inode.id))
    {
        names.claims.note_taken(name, &names.tree.path_of(name))?;
    }
    Ok(())
}

/// Says whether the directory is gone. One that holds somebody's files stays.
pub(super) fn remove_directory(names: &Names, name: &Name, id: Option<FileId>) -> io::Result<bool> {
    let at = names.tree.anchor(name)?;
    disk::remove_unless_used_by(&at, || match id.filter(|_| names.claims.has(name)) {
        Some(id) => Ok(disk::entries(&at)?.is_empty() && delete(names, name, id)?),
        None => disk::remove_if_empty(&at),
    })
}

/// False for a directory into which somebody has just put a file.
pub(super) fn delete(names: &Names, name: &Name, file: FileId) -> io::Result<bool> {
    let (from, path) = (names.tree.anchor(name)?, names.tree.path_of(name));
    if names.tails.is_none() && !names.claims.has(name) {
        return fs::remove_file(&*from).map(|()| true);
    }
    let permit = || (names.permit)().map_err(io::Error::other);
    let (inside, beside) = hidden(&names.past, name);
    let (inode, surveyed) =
        (Inode::expect(&from, file)?, names.tree.occupants.get(name).filter(|it| it.id == file));
    let hide = || {
        permit()?;
        let mut to = (Anchor::private(&inside)?, inside);
        if fs::rename(&*from, &*to.0).is_err() {
            to = (names.tree.anchor(&beside)?, names.tree.path_of(&beside));
            match fs::rename(&*from, &*to.0) {
                // This may be what makes room. If the attempt ends before the claim is withdrawn, the next one stops.
                Err(error) if disk::is_full(&error) && !inode.glance.is_directory() => {
                    return Inode::expect(&from, file).and_then(|_| fs::remove_file(&*from)).map(|()| None);
                }
                result => result?,
            }
        }
        if Inode::open(&to.0)?.is_none_or(|it| it.id != file) {
            if unless_absent(Status::at(&from))?.is_none() {
                fs::rename(&*to.0, &*from)?;
            }
            return Err(io::Error::other("another program has just replaced it"));
        }
        // A network client may have older bytes in its cache.
        Status::fresh(&to.1).and_then(|_| permit()).map(|()| Some(to))
    };
    let hidden = Tails::keep_edits_around(names.tails.as_ref(), (file, &path), hide)?;
    match surveyed {
        // Another program has put it there since the rollback began.
        None if !is_temporary(name) => {
            names.tails.iter().try_for_each(|it| it.keep_unexamined(&inode, &path))?
        }
        Some(then) if then.status.is_regular() => {
            note_if_cut(names, name, &inode)?;
        }
        _ => {}
    }
    // A network client would give a file that is still open yet another name.
    drop(inode);
    let Some((at, hidden)) = hidden else { return withdraw(&names.claims, name, &path).map(|()| true) };
    withdraw(&names.claims, name, &hidden).and_then(|()| unlink(&at, || names.tree.anchor(name)))
}

/// The file that had `name` is at `now`.
fn withdraw(claims: &Claims, name: &Name, now: &Path) -> io::Result<()> {
    if claims.needs_sync(name) {
        disk::sync(disk::parent(now))?;
    }
    claims.withdraw(name)
}

/// A directory that is no longer empty goes `back`.
fn unlink(at: &Anchor, back: impl FnOnce() -> io::Result<Anchor>) -> io::Result<bool> {
    if !disk::is_directory(at) {
        return fs::remove_file(&**at).map(|()| true);
    }
    Ok(disk::remove_if_empty(at)? || back().and_then(|it| fs::rename(&**at, &*it)).map(|()| false)?)
}

/// Ends the deletions that an earlier attempt has left. It comes after the search for taken files.
pub(super) fn finish(journal: &Journal, epochs: &[Records], permit: Permit) -> io::Result<()> {
    if !has_begun(epochs)? {
        return Ok(());
    }
    let past = Past::read(journal, epochs.to_vec(), &Record::KINDS)?;
    let tree = find(&past)?;
    for (name, (hidden, file)) in &tree.hidden {
        permit().map_err(io::Error::other)?;
        let path = if tree.has(name.directory) { tree.path_of(name) } else { name.name.to_path_buf() };
        let (inside, beside) = self::hidden(&past, name);
        withdraw(&Claims::read(&past, &tree)?, name, hidden)?;
        if hidden.file_name() != inside.file_name() {
            past.epochs[0].remove(&Key::of_name(name, MOVING))?;
            continue;
        }
        let at = if *hidden == inside { Anchor::private(hidden)? } else { tree.anchor(&beside)? };
        let ownership = Ownership::read(journal, &past)?;
        tails::keep_from_hidden(journal, (&past, &tree, &ownership), Inode::expect(&at, *file)?, path)?;
        permit().map_err(io::Error::other)?;
        unlink(&at, || {
            tree.has(name.directory).then(|| tree.anchor(name)).ok_or(io::ErrorKind::NotFound)?
        })?;
    }
    Ok(())
}
