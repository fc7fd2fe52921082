//! The files that a block had on a machine which it has lost, and that the one where it ended has otherwise or not at all.
//!
//! Only what a run changes travels. The next segment of a chain starts where this one ended, and may want a restart file
//! of an earlier one. So the doubts that are left at the end are kept in a hidden file, until somebody changes those paths.

use super::fingerprint::Fingerprint;
use super::inventory::Scope;
use cutline_files::RawPath;
use cutline_protocol::{Block, FileVersion};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// With the file that this machine has at each path, if any.
pub(super) type LeftBehind = BTreeMap<RawPath, Option<FileVersion>>;

fn path_for(scope: &Scope, block: Block) -> Option<PathBuf> {
    let name = format!(".cutline.left-behind.{block}.user-{}", rustix::process::geteuid().as_raw());
    Some(scope.file_manager.own_directories().first()?.join(name))
}

pub(super) fn version_at(path: &Path) -> Option<FileVersion> {
    Some(Fingerprint::at(path)?.version)
}

/// Those that are still as they were. With `forgets`, the user has said that what is here will do.
pub(super) fn read(scope: &Scope, block: Block, forgets: bool) -> io::Result<LeftBehind> {
    let is_ours = |it: fs::Metadata| it.is_file() && it.uid() == rustix::process::geteuid().as_raw();
    let Some(path) = path_for(scope, block) else { return Ok(LeftBehind::new()) };
    match path.symlink_metadata().map(is_ours) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        Ok(true) => {}
        _ => return Ok(LeftBehind::new()),
    }
    let mut all: LeftBehind = postcard::from_bytes(&fs::read(&path)?).map_err(io::Error::other)?;
    all.retain(|path, then| !forgets && version_at(path) == *then && !path.is_dir());
    if all.is_empty() {
        fs::remove_file(path)?;
    }
    Ok(all)
}

/// Durably. What the job has written itself is right.
pub(super) fn write<'a>(
    scope: &Scope,
    block: Block,
    paths: impl Iterator<Item = &'a RawPath>,
) -> io::Result<()> {
    let paths = paths.filter(|path| scope.travels(path) && !scope.skips(path));
    let all = LeftBehind::from_iter(paths.map(|path| (path.clone(), version_at(path))));
    let Some(path) = path_for(scope, block).filter(|_| !all.is_empty()) else { return Ok(()) };
    let draft = path.with_added_extension(super::fingerprint::now_ns().to_string());
    let mut file = File::create_new(&draft)?;
    file.write_all(&postcard::to_stdvec(&all).expect("it is plain data")).and_then(|()| file.sync_data())?;
    fs::rename(&draft, &path)?;
    path.parent().map_or(Ok(()), cutline_private::sync_directory)
}
