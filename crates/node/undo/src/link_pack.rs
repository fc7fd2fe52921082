//! A copy of all the symbolic links of a journal whose job has stopped, from which they are made again (B984).
//!
//! A job script may clear its links to inputs with `find . -type l -delete`, which takes the journal's too. The copy is the file
//! `links.INCARNATION`. It counts only while no later incarnation has begun, and needs no signature, since the records have theirs.

use crate::disk::{self, entries, is_first, unless_absent};
use crate::identity::{RawPath, Status};
use crate::journal::Journal;
use crate::link::WITNESS;
use cutline_protocol::Secret;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps};
use std::path::{Component, Path};
use std::{fs, io};

/// Each link's path in the journal, its target, and its time of modification.
type Pack = Vec<(RawPath, RawPath, u64)>;

impl Journal {
    /// For when all of the job's processes and nodes have done with the journal.
    pub fn pack_links(&self) -> io::Result<()> {
        let Some(incarnation) = self.newest_incarnation()? else { return Ok(()) };
        let (mut pack, mut pending) = (Pack::new(), vec![self.directory.clone()]);
        while let Some(directory) = pending.pop() {
            // Other clients of a file server have added to it.
            unless_absent(Status::fresh(&directory))?;
            for entry in entries(&directory)? {
                match unless_absent(Status::at(&entry.path))? {
                    Some(status) if status.is_directory() => pending.push(entry.path),
                    Some(status) if status.kind().is_symlink() => {
                        let inside = entry.path.strip_prefix(&self.directory).map_err(io::Error::other)?;
                        let target = unless_absent(fs::read_link(&entry.path))?;
                        pack.extend(target.map(|it| (inside.into(), (&it).into(), status.modified_ns())));
                    }
                    _ => {}
                }
            }
        }
        // The witness comes back last. If it has gone already, so may others have.
        pack.sort_by_key(|it| *it.0 == *Path::new(WITNESS));
        if !self.directory.join(WITNESS).is_symlink() {
            return Ok(());
        }
        let draft = self.directory.join(format!("links.{incarnation}.{}", crate::records::random()?));
        let file = disk::open_or_create(&draft)?;
        disk::write_all_at(&file, &postcard::to_stdvec(&pack).map_err(io::Error::other)?, 0)
            .and_then(|()| Ok(rustix::fs::fsync(&file)?))
            .and_then(|()| fs::rename(&draft, self.directory.join(format!("links.{incarnation}"))))
            .inspect_err(|_| drop(fs::remove_file(&draft)))?;
        let older = self.numbered("links")?.into_iter().filter(|([it, _], _)| *it < incarnation.0);
        older.for_each(|(_, path)| drop(fs::remove_file(path)));
        disk::sync(&self.directory)
    }
}

/// Comes before anything reads the journal at `directory`. Returns whether links had gone, and are back. Others may be doing the same.
pub fn unpack_links(directory: &Path) -> io::Result<bool> {
    let lacks_witness = || !directory.join(WITNESS).is_symlink();
    if !lacks_witness() || cutline_private::check_directory(directory).is_err() {
        return Ok(false);
    }
    let Some(incarnation) = Journal::at(directory, Secret::default()).newest_incarnation()? else {
        return Ok(false);
    };
    let pack = unless_absent(cutline_private::read_file(&directory.join(format!("links.{incarnation}"))))?;
    let Some(pack) = pack.and_then(|it| postcard::from_bytes::<Pack>(&it).ok()) else { return Ok(false) };
    let mut changed = std::collections::BTreeSet::new();
    for (inside, target, modified_ns) in pack.iter().take_while(|_| lacks_witness()) {
        if inside.components().any(|it| !matches!(it, Component::Normal(_))) {
            return Err(io::ErrorKind::InvalidData.into());
        } else if **inside == *Path::new(WITNESS) {
            disk::sync_all(&changed, &mut Default::default())?;
        }
        let path = directory.join(&**inside);
        let link = cutline_private::Anchor::private(&path)?;
        if is_first(rustix::fs::symlink(&**target, &*link))? {
            let time = Timespec {
                tv_sec: (modified_ns / 1_000_000_000) as _,
                tv_nsec: (modified_ns % 1_000_000_000) as _,
            };
            let times = Timestamps { last_access: time, last_modification: time };
            rustix::fs::utimensat(CWD, &*link, &times, AtFlags::SYMLINK_NOFOLLOW)?;
            changed.insert(disk::parent(&path).to_path_buf());
        }
    }
    disk::sync(directory).map(|()| true)
}

#[test]
fn deleted_links_come_back_with_their_times_unless_the_job_has_gone_on_since() {
    use cutline_protocol::{Epoch, Incarnation};
    let top = cutline_fuzz::scratch_folder();
    let journal = Journal::at(&top.path().join(".cutline-1"), Secret([1; 32]));
    let run = |line: &str| {
        std::process::Command::new("sh").args(["-c", line]).current_dir(&top).output().unwrap().stdout
    };
    let list = || run("find . -type l -printf '%p %l %T@\n' | sort");
    journal.begin(Incarnation(1)).and_then(|()| journal.forget_before(Epoch(3))).unwrap();
    journal.note_told(Epoch(3)).and_then(|()| journal.pack_links()).unwrap();
    let before = list();
    run("find . -type l -delete");
    assert!(
        unpack_links(&journal.directory).unwrap() && list() == before && journal.floor().unwrap() == Epoch(3)
    );
    journal.begin(Incarnation(2)).unwrap();
    run("find . -type l -delete");
    assert!(!unpack_links(&journal.directory).unwrap() && list().is_empty());
}
