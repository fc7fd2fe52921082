//! Directories whose names anybody can foresee, in places where anybody can write.

use crate::{Missing, Untrusted, check_owner, directory};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Between the usual name and the random part of a substitute.
const MARK: char = '+';

/// Makes the directory `usual`, or one beside it if another user was first, which later calls find again. Any other
/// error comes up again where the directory is used.
pub fn claim(usual: &Path) -> PathBuf {
    let is_free = |path: &PathBuf| !directory(path, Missing::Create).is_err_and(|error| is_taken(&error));
    let drawn = usual.with_file_name(format!("{}{:016x}", prefix(usual), RandomState::new().hash_one(())));
    substitutes(usual).into_iter().chain([usual.into(), drawn]).find(is_free).unwrap_or(usual.into())
}

/// The directories that [`claim`] has made in the place of `path`, which is the usual one or one of them.
pub fn substitutes(path: &Path) -> Vec<PathBuf> {
    let (entries, prefix) =
        (path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten(), prefix(path));
    let is_named = |entry: &fs::DirEntry| {
        entry.file_name().to_string_lossy().strip_prefix(&prefix).is_some_and(|rest| rest.len() == 16)
    };
    let named = entries.filter(is_named).map(|entry| entry.path());
    let mut found = Vec::from_iter(named.filter(|path| is_own_directory(path)));
    found.sort();
    found
}

/// For an error of [`directory`].
pub fn is_taken(error: &io::Error) -> bool {
    Untrusted::behind(error).is_some() || error.kind() == io::ErrorKind::NotADirectory
}

pub fn is_own_directory(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir() && check_owner(it.uid(), path).is_ok())
}

fn prefix(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    format!("{}{MARK}", name.split(MARK).next().unwrap_or_default())
}
