//! A journal on disk: how to undo every change to one domain's files since the last commit.
//!
//! ```text
//! floor.7            nothing before snapshot 7 can be undone any more
//! disk/              which blocks have used this directory, and what it held before: see `agent`
//! serves.HASH        the command and working folder of the job
//! wrote.7.3          life.3/log.7 has been begun, so its absence or emptiness is a loss
//! as-is.7            made by the user: snapshot 7 may be restored although records are missing
//! own.NODE/          another journal, for that node's files without a name
//! stamps             when the job last changed each file
//! life.3/            one folder for each incarnation, so that the locks of a frozen process stop nobody
//!     head           the newest epoch in which something was changed; also carries the locks
//!     log.7          the records that were written while the head said 7, in the one order of all ranks
//!     kept.7.ID      a hard link to a file that was deleted then
//!     orphan.ID      a file without a name, as restored for this incarnation
//! ```

pub(crate) mod bookmark;
pub(crate) mod head;
pub(crate) mod mend;
pub(crate) mod record;
pub(crate) mod segment;
pub(crate) mod stamps;
pub(crate) mod undo;

use crate::RewindError;
use crate::identity::{FileId, Status};
use cutline_protocol::{Epoch, Incarnation};
use record::Record;
use rustix::fd::AsFd;
use rustix::fs::{Mode, OFlags};
use segment::Segment;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug)]
pub(crate) struct Journal {
    pub folder: PathBuf,
}

impl Journal {
    pub(crate) fn at(folder: &Path) -> Self {
        Self { folder: folder.into() }
    }

    pub(crate) fn life(&self, incarnation: Incarnation) -> Life {
        Life { folder: self.folder.join(format!("life.{incarnation}")) }
    }

    /// Oldest first.
    pub(crate) fn lives(&self) -> io::Result<Vec<(Incarnation, Life)>> {
        let lives = numbered(&self.folder, "life")?.into_iter();
        Ok(lives.map(|(number, folder)| (Incarnation(number), Life { folder })).collect())
    }

    pub(crate) fn floor(&self) -> io::Result<Epoch> {
        Ok(Epoch(numbered(&self.folder, "floor")?.last().map_or(0, |(number, _)| *number)))
    }

    /// For when records that a restore of `epoch` needs are missing. Only the user can let it go ahead.
    pub(crate) fn excuse_loss(&self, epoch: Epoch) -> Result<(), RewindError> {
        self.excuse(epoch, |waiver| RewindError::Lost { journal: self.folder.clone(), waiver })
    }

    /// Likewise, for when it would leave the other names of the file that was at `path` as they are.
    pub(crate) fn excuse_parting(&self, epoch: Epoch, path: &Path) -> Result<(), RewindError> {
        self.excuse(epoch, |waiver| RewindError::Parted { path: path.into(), waiver })
    }

    fn excuse(&self, epoch: Epoch, error: impl FnOnce(PathBuf) -> RewindError) -> Result<(), RewindError> {
        let waiver = self.folder.join(format!("as-is.{epoch}"));
        if waiver.exists() { Ok(()) } else { Err(error(waiver)) }
    }

    /// Gives up the ability to go back beyond `epoch`. Any number of nodes may do this at once.
    pub(crate) fn forget_before(&self, epoch: Epoch) -> io::Result<()> {
        create_private(&self.folder.join(format!("floor.{epoch}")))?;
        let is_old = |number| number < epoch.0;
        remove_numbered(&self.folder, &["floor", "wrote"], is_old)?;
        self.lives()?.iter().try_for_each(|(_, life)| remove_numbered(&life.folder, &["log", "kept"], is_old))
    }
}

/// The part of a journal that one incarnation writes.
#[derive(Clone, Debug)]
pub(crate) struct Life {
    pub folder: PathBuf,
}

impl Life {
    /// Any number of nodes may do this at once.
    pub(crate) fn begin(&self) -> io::Result<()> {
        if self.head_path().exists() {
            return Ok(());
        }
        create_private_folder(&self.folder)?;
        self.folder.ancestors().skip(1).take(3).for_each(|folder| drop(sync(folder)));
        create_private(&self.head_path()).map(drop)
    }

    #[cfg(test)]
    fn begun_in(folder: &Path) -> Self {
        let life = Journal::at(folder).life(Incarnation(1));
        life.begin().map(|()| life).unwrap()
    }

    /// Notes, outside this folder, that the segment exists and is not empty.
    pub(crate) fn witness(&self, segment: Epoch) -> io::Result<()> {
        let incarnation = self.folder.extension().unwrap_or_default().display();
        create_private(&self.folder.with_file_name(format!("wrote.{segment}.{incarnation}"))).map(drop)
    }

    pub(crate) fn head_path(&self) -> PathBuf {
        self.folder.join("head")
    }

    pub(crate) fn segment_path(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(format!("log.{epoch}"))
    }

    pub(crate) fn kept_path(&self, segment: Epoch, file: FileId) -> PathBuf {
        self.folder.join(format!("kept.{segment}.{file}"))
    }

    pub(crate) fn kept_files(&self) -> io::Result<BTreeMap<FileId, PathBuf>> {
        let id = |path: &Path| u64::from_str_radix(path.extension()?.to_str()?, 16).ok().map(FileId);
        Ok(numbered(&self.folder, "kept")?
            .into_iter()
            .filter_map(|(_, path)| Some((id(&path)?, path)))
            .collect())
    }

    pub(crate) fn orphan_path(&self, file: FileId) -> PathBuf {
        self.folder.join(format!("orphan.{file}"))
    }

    /// All that the log has of epoch `first` or later, oldest first.
    pub(crate) fn records_from(&self, first: Epoch) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for epoch in self.segments_from(first)? {
            let Some(segment) = Segment::open(self, epoch)? else { continue };
            records
                .extend(segment.entries(0)?.into_iter().map(|it| it.record).filter(|it| it.epoch >= first));
        }
        Ok(records)
    }

    /// The segments that may hold records of epoch `first` or later, oldest first.
    pub(crate) fn segments_from(&self, first: Epoch) -> io::Result<Vec<Epoch>> {
        let epochs = numbered(&self.folder, "log")?.into_iter().map(|(number, _)| Epoch(number));
        Ok(epochs.filter(|epoch| *epoch >= first).collect())
    }
}

/// The entries of `folder` that are called `kind.NUMBER`, perhaps with more after that, by number.
pub(crate) fn numbered(folder: &Path, kind: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in unless_absent(crate::folder::entries(folder))?.into_iter().flatten() {
        let path = entry?.path;
        let name = path.file_name().unwrap_or_default();
        let mut parts = name.to_str().unwrap_or("").split('.');
        if parts.next() == Some(kind)
            && let Some(Ok(number)) = parts.next().map(str::parse)
        {
            found.push((number, path));
        }
    }
    found.sort_by(|a, b| (a.0, a.1.as_os_str()).cmp(&(b.0, b.1.as_os_str())));
    Ok(found)
}

pub(crate) fn remove_numbered(folder: &Path, kinds: &[&str], which: impl Fn(u64) -> bool) -> io::Result<()> {
    for kind in kinds {
        for (_, path) in numbered(folder, kind)?.into_iter().filter(|(number, _)| which(*number)) {
            unless_absent(fs::remove_file(path))?;
        }
    }
    Ok(())
}

pub(crate) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Opens a file of the journal as it is, or makes it. It may come to hold anything that the job wrote.
pub(crate) fn create_private(path: &Path) -> io::Result<File> {
    let open = || File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    // Of two network clients that create it at once, one may be told that it exists.
    open().or_else(|error| if error.kind() == io::ErrorKind::AlreadyExists { open() } else { Err(error) })
}

/// Whatever the umask is: in a rank that is the program's, and Fortran's runtime forbids searching for a moment.
fn create_private_folder(path: &Path) -> io::Result<()> {
    if let Some(parent) = path.parent().filter(|parent| !parent.exists()) {
        create_private_folder(parent)?;
    }
    match DirBuilder::new().mode(0o700).create(path) {
        Ok(()) => drop(fs::set_permissions(path, Permissions::from_mode(0o700))),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

/// Makes a file or a folder durable, if it is still there.
pub(crate) fn sync(path: &Path) -> io::Result<()> {
    match unless_absent(File::open(path)) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            WholeDisks::default().sync_around(path)
        }
        opened => opened?.map_or(Ok(()), |file| file.sync_all()),
    }
}

/// The file systems that have been synced whole, each of which need be only once.
#[derive(Default)]
pub(crate) struct WholeDisks(BTreeSet<u64>);

impl WholeDisks {
    /// For what is at `path` or near it, and cannot be synced by itself.
    pub(crate) fn sync_around(&mut self, path: &Path) -> io::Result<()> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = path.ancestors().skip(1).find_map(|it| rustix::fs::open(it, flags, Mode::empty()).ok());
        self.sync(folder.ok_or(io::ErrorKind::PermissionDenied)?)
    }

    pub(crate) fn sync(&mut self, file: impl AsFd) -> io::Result<()> {
        let is_due = self.0.insert(Status::glance(&file)?.inode().0);
        if is_due { Ok(rustix::fs::syncfs(file)?) } else { Ok(()) }
    }
}

/// Fills `buffer` from `offset`, with zeros for what lies beyond the end.
pub(crate) fn read_or_zeros(file: impl AsFd, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    while let count @ 1.. = rustix::io::retry_on_intr(|| rustix::io::pread(&file, &mut *buffer, offset))? {
        (buffer, offset) = (&mut buffer[count..], offset + count as u64);
    }
    buffer.fill(0);
    Ok(())
}
