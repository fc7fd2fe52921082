//! Keeps with each of a machine's own directories which blocks of earlier runs ended there. See [`EarlierRun`].
//!
//! These notes must share the fate of the files, and the directory should end as a plain run leaves it. So they are
//! an extended attribute of the directory itself, and a hidden file only where the file system takes none. In a directory
//! for everybody, such as `/tmp`, that is how each user keeps notes of their own.

use crate::places::{Layout, Places};
use cutline_protocol::EarlierRun;
use cutline_undo::disk::{sync, unless_absent};
use rustix::fs::{Mode, XattrFlags};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const ATTRIBUTE: &str = "user.cutline.last-run";
const FILE: &str = ".cutline.last-run";
/// Linux allows no larger attribute.
const ATTRIBUTE_BYTES_MAX: usize = 1 << 16;

/// What this machine's own directories say. A block counts as here only if all that know of its run agree.
pub fn read_earlier_runs(places: &Places) -> io::Result<Vec<EarlierRun>> {
    let mut by_run = BTreeMap::<u64, EarlierRun>::new();
    for directory in Layout::find(places).directories.iter().filter(|it| !it.role.is_temporary()) {
        for earlier in read(&directory.path)? {
            let known = by_run.entry(earlier.left.run).or_insert_with(|| earlier.clone());
            known.here = &known.here & &earlier.here;
        }
    }
    Ok(by_run.into_values().collect())
}

/// Durably. A node that shares the directory may have been first, and may have seen only a part of the journal.
pub(super) fn add(directory: &Path, mut new: EarlierRun) -> io::Result<()> {
    let mut earlier_runs = read(directory)?;
    if let Some(old) = earlier_runs.iter().find(|old| old.left.run >= new.left.run) {
        if old.left != new.left || new.here.is_subset(&old.here) {
            return Ok(());
        }
        new.here.extend(&old.here);
    }
    // A plot between two segments may have fewer blocks than they.
    earlier_runs.retain(|old| !old.left.blocks.is_subset(&new.left.blocks));
    earlier_runs.push(new);
    let bytes = postcard::to_stdvec(&earlier_runs).map_err(io::Error::other)?;
    let Notes { path, has_file, may_use_attribute } = Notes::of(directory)?;
    let set_attribute = || rustix::fs::setxattr(directory, ATTRIBUTE, &bytes, XattrFlags::empty());
    if has_file || !may_use_attribute || set_attribute().is_err() {
        let draft = path.with_added_extension(format!("{:016x}", super::temporary::random()));
        let mut file = File::create_new(&draft)?;
        let written = file.write_all(&bytes).and_then(|()| file.sync_data());
        written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    }
    sync(directory)
}

/// Where this user's notes on a directory are.
struct Notes {
    path: PathBuf,
    has_file: bool,
    may_use_attribute: bool,
}

impl Notes {
    fn of(directory: &Path) -> io::Result<Self> {
        let (status, user) = (directory.metadata()?, geteuid().as_raw());
        // There, nobody can replace another user's file, and only the directory's owner can set an attribute.
        let is_sticky = status.mode() & Mode::SVTX.bits() != 0;
        let name = if is_sticky { format!("{FILE}.user-{user}") } else { FILE.into() };
        let is_own = |it: &fs::Metadata| it.is_file() && (!is_sticky || it.uid() == user);
        let mut path = directory.join(&name);
        let found = unless_absent(path.symlink_metadata())?;
        let mut has_file = found.as_ref().is_some_and(is_own);
        if is_sticky && !has_file {
            // Another user can take that name first, and give it up again, but not one that is drawn.
            let is_drawn = |it: &fs::DirEntry| {
                let rest = it.file_name().to_str().and_then(|it| Some(it.strip_prefix(&name)?.to_owned()));
                rest.is_some_and(|it| it.starts_with('-') && !it.contains('.'))
                    && it.metadata().is_ok_and(|it| is_own(&it))
            };
            let drawn = fs::read_dir(directory).into_iter().flatten().flatten().filter(is_drawn);
            match drawn.map(|it| it.path()).min() {
                Some(drawn) => (path, has_file) = (drawn, true),
                None if found.is_some() => {
                    path.set_file_name(format!("{name}-{:016x}", super::temporary::random()))
                }
                None => {}
            }
        }
        Ok(Self { path, has_file, may_use_attribute: !is_sticky || status.uid() == user })
    }
}

fn read(directory: &Path) -> io::Result<Vec<EarlierRun>> {
    let decode = |bytes: &[u8]| postcard::from_bytes(bytes).map_err(io::Error::other);
    match unless_absent(Notes::of(directory))? {
        Some(Notes { path, has_file: true, .. }) => return decode(&fs::read(path)?),
        Some(Notes { may_use_attribute: true, .. }) => {}
        _ => return Ok(Vec::new()),
    }
    let mut bytes = vec![0; ATTRIBUTE_BYTES_MAX];
    match rustix::fs::getxattr(directory, ATTRIBUTE, &mut bytes[..]) {
        Ok(length) => decode(&bytes[..length]),
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOENT) => Ok(Vec::new()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::LeftFiles;
    use std::os::unix::fs::{PermissionsExt, lchown};

    fn run(run: u64) -> EarlierRun {
        EarlierRun {
            job: Default::default(),
            left: LeftFiles { run, ..LeftFiles::default() },
            here: Default::default(),
        }
    }

    #[test]
    fn of_two_nodes_that_share_a_directory_the_one_that_saw_more_blocks_counts() {
        let whole = EarlierRun { here: [cutline_protocol::Block(1)].into(), ..run(1) };
        for order in [[run(1), whole.clone()], [whole.clone(), run(1)]] {
            let top = tempfile::tempdir().unwrap();
            order.into_iter().for_each(|note| add(top.path(), note).unwrap());
            assert_eq!(read(top.path()).unwrap(), std::slice::from_ref(&whole));
        }
    }

    #[test]
    fn in_a_directory_for_everybody_another_users_notes_do_not_count() {
        let top = tempfile::tempdir().unwrap();
        let (top, theirs) = (top.path(), postcard::to_stdvec(&[run(9)][..]).unwrap());
        fs::set_permissions(top, fs::Permissions::from_mode(0o1777)).unwrap();
        let _ = rustix::fs::setxattr(top, ATTRIBUTE, &theirs, XattrFlags::empty());
        let own_name = format!("{FILE}.user-0");
        [FILE, &own_name].into_iter().for_each(|name| fs::write(top.join(name), &theirs).unwrap());
        // Only root can give files away.
        if [".", FILE, &own_name].into_iter().all(|name| lchown(top.join(name), Some(54_321), None).is_ok()) {
            assert_eq!(read(top).unwrap(), []);
            add(top, run(1)).unwrap();
            assert_eq!(read(top).unwrap(), [run(1)]);
            assert_eq!(fs::read(top.join(FILE)).unwrap(), theirs);
        }
    }

    #[test]
    fn nor_can_another_user_keep_the_notes_from_being_written() {
        let top = tempfile::tempdir().unwrap();
        let (top, taken) = (top.path(), top.path().join(format!("{FILE}.user-0")));
        fs::set_permissions(top, fs::Permissions::from_mode(0o1777)).unwrap();
        // Root could replace a file.
        fs::create_dir(&taken).unwrap();
        if [top, &taken].into_iter().all(|path| lchown(path, Some(54_321), None).is_ok()) {
            add(top, run(1)).unwrap();
            fs::remove_dir(&taken).unwrap();
            assert_eq!(read(top).unwrap(), [run(1)]);
            add(top, run(2)).unwrap();
            assert_eq!((read(top).unwrap(), fs::read_dir(top).unwrap().count()), (vec![run(2)], 1));
        }
    }
}
