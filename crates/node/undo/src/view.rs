//! Files as they were at a cut, read while the job goes on changing them.
//!
//! A record is there before its change is made. So the view first looks at the file and then for a record: if there
//! is none, what it saw was still as at the cut, and if there is one, the record is right.

use crate::attributes::Attributes;
use crate::bytes;
use crate::disk::{entries, read_or_zeros};
use crate::fresh::ask_about;
use crate::identity::{FileId, Inode, Status, magic_link};
use crate::journal::Journal;
use crate::notes::Note;
use crate::parallel::lock;
use crate::past::Past;
use crate::record::{Entry, Key, Name, Original};
use crate::recorder::pins::open_copy;
use crate::records::Records;
use crate::tree::Tree;
use cutline_protocol::{Epoch, Incarnation};
use rustix::fd::AsFd;
use rustix::fs::{FileType, Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

/// How long an agent searches for directories that are neither found nor noted as deleted, before it gives the snapshot up.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

pub struct View {
    journal: Journal,
    incarnation: Incarnation,
    epoch: Epoch,
    /// The only epoch from the cut on, if that is known.
    newest: Option<Records>,
    /// The directories of the last path that was looked up.
    directories: BTreeMap<PathBuf, Option<Node>>,
    /// Whether it is reading files for a snapshot, and when it first missed a directory then.
    is_saving: bool,
    first_miss: OnceLock<Instant>,
    numbers: OnceLock<crate::numbers::Table>,
    searched: Mutex<Searched>,
}

/// What the last search has shown. Each reads all records, so it serves for all that the job had moved or deleted by then.
#[derive(Default)]
struct Searched {
    found: BTreeMap<FileId, PathBuf>,
    missed: BTreeSet<FileId>,
    /// By the notes, which have been read apart from that.
    deleted: BTreeSet<FileId>,
}

/// What was at a path.
pub struct Contents {
    pub id: FileId,
    pub attributes: Attributes,
    /// The time of change, the inode number and the time of birth that the program was shown.
    pub shown: (u64, u64, Option<u64>),
    /// None if it is no regular file, or all its bytes are in the journal.
    file: Option<File>,
}

impl Contents {
    /// The file, or its copy in the journal, that has those of its bytes which have not been overwritten.
    pub fn file(&self) -> Option<&File> {
        self.file.as_ref()
    }
}

/// A file or directory of the cut, and the same one now, unless it is gone.
struct Node {
    id: FileId,
    now: Option<Inode>,
}

impl View {
    pub fn at(journal: Journal, incarnation: Incarnation, epoch: Epoch) -> Self {
        Self {
            journal,
            incarnation,
            epoch,
            newest: None,
            directories: BTreeMap::new(),
            is_saving: false,
            first_miss: OnceLock::new(),
            numbers: OnceLock::new(),
            searched: Mutex::default(),
        }
    }

    /// For the cut that `records` follow, while its snapshot is still open.
    pub fn of_newest(journal: Journal, records: Records) -> Self {
        let (incarnation, epoch) = (records.incarnation, records.epoch);
        Self { newest: Some(records), ..Self::at(journal, incarnation, epoch) }
    }

    /// The file that was at `path`.
    pub fn identify(&mut self, path: &Path) -> io::Result<Option<FileId>> {
        self.directories.retain(|directory, _| path.starts_with(directory));
        Ok(self.find(path, false)?.map(|node| node.id))
    }

    /// Fails once a commit may have removed records that this view needs.
    fn epochs(&self) -> io::Result<Vec<Records>> {
        if let Some(newest) = &self.newest {
            return Ok(vec![newest.clone()]);
        }
        let mut epochs = self.journal.epochs_from(self.epoch)?;
        epochs.retain(|records| records.incarnation == self.incarnation);
        match self.journal.floor()? {
            floor if floor > self.epoch => Err(io::Error::other(format!("snapshot {floor} has committed"))),
            _ => Ok(epochs),
        }
    }

    fn earliest<T>(&self, read: impl Fn(&Records) -> io::Result<Option<T>>) -> io::Result<Option<T>> {
        self.epochs()?.iter().find_map(|records| read(records).transpose()).transpose()
    }

    /// None if nothing was there, or only by way of a symbolic link.
    pub fn look_up(&mut self, path: &Path) -> io::Result<Option<Contents>> {
        self.is_saving = true;
        self.directories.retain(|directory, _| path.starts_with(directory));
        self.find(path, true)?.map(|node| self.describe(node)).transpose()
    }

    /// A file that had no name at the cut, and can be reached through the link `path`.
    pub fn open_nameless(&self, path: &Path) -> io::Result<Contents> {
        let inode = Inode::new(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)?;
        self.describe(Node { id: inode.id, now: Some(inode) })
    }

    /// Every name that the directory had, and some that it did not.
    pub fn list(&mut self, path: &Path) -> io::Result<BTreeSet<OsString>> {
        self.is_saving = true;
        let Some(directory) = self.find(path, true)? else { return Ok(BTreeSet::new()) };
        let listed = directory.now.map(|it| entries(&it.magic_link())).transpose()?.unwrap_or_default();
        let mut names =
            BTreeSet::from_iter(listed.iter().filter_map(|it| it.path.file_name()).map(OsString::from));
        if self.earliest(|records| records.original(directory.id))?.is_some() {
            let recorded = self.read_past()?.names.remove(&directory.id).unwrap_or_default();
            names.extend(recorded.keys().map(|name| name.as_os_str().into()));
        }
        Ok(names)
    }

    pub fn read(&self, contents: &Contents, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match &contents.file {
            Some(file) => read_or_zeros(file, buffer, offset)?,
            None => buffer.fill(0),
        }
        bytes::correct(&self.epochs()?, contents.id, offset, buffer)?;
        self.epochs().map(drop)
    }

    /// The parts in which the file may have had other bytes than zeros. They may overlap.
    pub fn data(&self, contents: &Contents) -> io::Result<Vec<std::ops::Range<u64>>> {
        /// Smaller holes are read as quickly as the records are.
        const HOLES_BYTES_MIN: u64 = 16 << 20;
        let all = 0..contents.attributes.size_bytes;
        let Some(file) = contents.file.as_ref().filter(|_| all.end >= HOLES_BYTES_MIN) else {
            return Ok(vec![all]);
        };
        // A network client may answer from a cache that lacks another machine's writes.
        if crate::identity::Medium::of(file)? != crate::identity::Medium::Attached {
            return Ok(vec![all]);
        }
        let mut data = crate::holes::data_in(file, all.clone())?;
        if all.end - data.iter().map(|it| it.end - it.start).sum::<u64>() < HOLES_BYTES_MIN {
            return Ok(vec![all]);
        }
        // What the job has punched out or cut off since has a record.
        let past = Past::read(&self.journal, self.epochs()?, &["bytes"])?;
        let saved = past.extents.get(&contents.id).into_iter().flatten().map(|(_, extent)| extent);
        data.extend(saved.filter(|it| it.data.is_some()).map(|it| it.range.clone()));
        self.epochs().map(|_| data)
    }

    /// All the names in the records. They are needed only where something has been moved or removed.
    fn read_past(&self) -> io::Result<Past> {
        Past::read(&self.journal, self.epochs()?, &["name", "location"])
    }

    /// What has been moved since is looked for only if it `is_needed`.
    fn find(&mut self, path: &Path, is_needed: bool) -> io::Result<Option<Node>> {
        // If the job renamed one of those, it would lose its journal.
        let is_above_journal = self.journal.directory.starts_with(path);
        let Some((above, name)) = path.parent().zip(path.file_name()).filter(|_| !is_above_journal) else {
            return Ok(Inode::open(path)?.map(|root| Node { id: root.id, now: Some(root) }));
        };
        if !self.directories.contains_key(above) {
            let directory = self.find(above, true)?;
            self.directories.insert(above.into(), directory);
        }
        let Some(directory) = &self.directories[above] else { return Ok(None) };
        let remote = directory.now.as_ref().filter(|it| it.file_system.is_remote());
        let is_remote = remote.inspect(|it| ask_about(it.file_system, &it.fd, name.as_ref())).is_some();
        let now =
            directory.now.as_ref().map(|it| Inode::open_in(&it.fd, name.as_ref())).transpose()?.flatten();
        let name = Name { directory: directory.id, name: name.into() };
        let refresh = |records: &Records| {
            if is_remote { records.refresh(&Key::of_name(&name, "name")) } else { Ok(()) }
        };
        match self.earliest(|records| refresh(records).and_then(|()| records.entry(&name)))? {
            None => Ok(now.map(|it| Node { id: it.id, now: Some(it) })),
            Some(Entry::Absent) => Ok(None),
            Some(Entry::File(id) | Entry::Directory(id)) => match now.filter(|it| it.id == id) {
                None if is_needed => Ok(Some(Node { id, now: self.follow(id)? })),
                now => Ok(Some(Node { id, now })),
            },
        }
    }

    /// Finds what has been moved since the cut. None if it has been deleted.
    fn follow(&self, id: FileId) -> io::Result<Option<Inode>> {
        loop {
            let found = self.search(id)?;
            if found.is_some() || !self.may_have_missed(id)? {
                return Ok(found);
            }
            lock(&self.searched).missed.remove(&id);
            // A rank notes a deletion only after its call. On a file server that note may stay in its cache, so a mere look does not wait.
            if !self.is_saving || self.first_miss.get_or_init(Instant::now).elapsed() > SEARCH_TIMEOUT {
                return Err(io::Error::other("a directory was moved while it was being saved"));
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn search(&self, id: FileId) -> io::Result<Option<Inode>> {
        /// The job may move it on while we search. What so many searches miss is taken to be gone.
        const SEARCHES: usize = 3;
        let open = |path: &Path| Ok::<_, io::Error>(Inode::open(path)?.filter(|it| it.id == id));
        let pinned =
            |records: &Records| records.pins(id).iter().find_map(|it| open(it).transpose()).transpose();
        let (searched, mut missed) = (&mut *lock(&self.searched), None::<BTreeSet<_>>);
        for searches in 0.. {
            let found = searched.found.get(&id).map(|path| open(path)).transpose()?.flatten();
            if let Some(found) = self.earliest(pinned)?.or(found) {
                return Ok(Some(found));
            } else if searches == SEARCHES || searched.missed.contains(&id) {
                break;
            }
            let past = self.read_past()?;
            let tree = Tree::find(&past, false)?;
            searched.found = tree.occupants.iter().map(|(name, it)| (it.id, tree.path_of(name))).collect();
            let former = past.all_names().filter_map(|(_, entry)| match entry {
                Entry::File(it) | Entry::Directory(it) => Some(it),
                Entry::Absent => None,
            });
            missed.get_or_insert_with(|| former.collect()).retain(|it| !searched.found.contains_key(it));
        }
        searched.missed.extend(missed.into_iter().flatten());
        Ok(None)
    }

    /// A directory that was only missed would pass for an empty one. A file is checked when it is opened.
    fn may_have_missed(&self, id: FileId) -> io::Result<bool> {
        let is_directory = self
            .earliest(|it| it.original(id))?
            .flatten()
            .is_some_and(|it| it.attributes.kind() == FileType::Directory);
        let deleted = &mut lock(&self.searched).deleted;
        if is_directory && !deleted.contains(&id) {
            for records in self.epochs()? {
                let notes = records.notes(None)?.into_iter().flat_map(|(_, notes)| notes);
                deleted.extend(
                    notes.filter_map(|note| if let Note::Deleted(it) = note { Some(it) } else { None }),
                );
            }
        }
        Ok(is_directory && !deleted.contains(&id))
    }

    /// [`Contents::shown`] for a file that the job has not changed since the cut. This reads no records.
    pub fn shown_now(&self, file: &Inode, now: Status) -> (u64, u64, Option<u64>) {
        let numbers = self.numbers.get_or_init(|| self.journal.number_table().unwrap_or_default());
        let born_ns = numbers.birth((now.inode().1, now.born_ns()));
        (self.journal.shown_changed_ns(file, now), numbers.shown(file.id, now.inode()), born_ns)
    }

    fn describe(&self, Node { id, now }: Node) -> io::Result<Contents> {
        let read = |file: &Inode| {
            let status = file.status()?;
            let changed_ns = self.journal.shown_changed_ns(file, status);
            io::Result::Ok((
                Attributes::read(file.fd.as_fd(), status)?,
                changed_ns,
                status.inode().1,
                status.born_ns(),
            ))
        };
        let present = now.as_ref().map(read).transpose()?;
        let recorded = self.earliest(|records| records.original(id))?.flatten();
        let then = recorded.map(|Original { attributes, changed_ns, number, born_ns, .. }| {
            (attributes, changed_ns, number, born_ns)
        });
        let (attributes, changed_ns, number, born_ns) =
            then.or(present).ok_or_else(|| crate::codec::damaged(format_args!("the record of file {id}")))?;
        let numbers = self.numbers.get_or_init(|| self.journal.number_table().unwrap_or_default());
        let shown = (
            changed_ns,
            numbers.shown(id, (now.as_ref().map_or(0, |it| it.glance.inode().0), number)),
            numbers.birth((number, born_ns)),
        );
        let file = match now {
            _ if attributes.kind() != FileType::RegularFile => None,
            Some(now) => Some(crate::disk::open_unseen(&magic_link(now.fd.as_fd())).map_err(|error| {
                let name = crate::identity::kernel_name(now.fd.as_fd()).unwrap_or_default();
                io::Error::new(error.kind(), format!("{}: {error}", name.display()))
            })?),
            None => self.open_gone(id, attributes.size_bytes)?,
        };
        Ok(Contents { id, attributes, shown, file })
    }

    /// The copy of a file that is nowhere to be found. None if the job has saved all its bytes before removing it.
    fn open_gone(&self, id: FileId, size_bytes: u64) -> io::Result<Option<File>> {
        if let Some((copy, _)) = self.earliest(|records| open_copy(records, id))? {
            return Ok(Some(copy));
        }
        let mut missing = bytes::ranges(0..size_bytes);
        for records in self.epochs()? {
            for block in 0..size_bytes.div_ceil(crate::record::BLOCK_BYTES) {
                records.extents(id, block, 0)?.into_iter().for_each(|extent| missing.remove(extent.range));
            }
        }
        if missing.is_empty() {
            Ok(None)
        } else {
            Err(io::Error::other("a file was removed from outside the job"))
        }
    }
}
