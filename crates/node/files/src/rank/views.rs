//! Which files the program has mapped, and where. The kernel's map is read only if the program has mapped any.

use super::memory_map::{self, Line};
use super::process::Part;
use super::readers::{self, Reason};
use cutline_guest::fence;
use cutline_undo::identity::{FileId, Inode, Status, kernel_name};
use rustix::fd::BorrowedFd;
use rustix::mm::ProtFlags;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

#[derive(Default)]
pub(super) struct MappedFile {
    /// Its addresses, if it is known to have just one mapping, and that is private.
    pub only_view: Option<Range<usize>>,
    /// The program could make a shared mapping of it writable, whatever the file's mode is by now.
    pub may_write: bool,
    /// The locks of descriptors that the program has closed meanwhile, which a mapping may still hold.
    pub closed_with: BTreeSet<String>,
    /// For when its server no longer tells.
    inode: (u64, u64),
    /// Its mappings are then left to the image.
    is_gone: bool,
}

/// The files that the program may have mapped. Each has a reader.
pub(super) static MAPPED: Part<BTreeMap<FileId, MappedFile>> = Part::new(BTreeMap::new());

/// The memory map is read in pieces, and may miss a view that another thread moves meanwhile.
pub(super) static MOVES_BEGUN: AtomicU64 = AtomicU64::new(0);
pub(super) static MOVES_ENDED: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug)]
pub(super) struct View {
    pub addresses: Range<usize>,
    pub access: ProtFlags,
    pub is_shared: bool,
    pub offset: u64,
    pub file: FileId,
    /// It is not writable now, perhaps, but the program may make it so.
    pub may_write: bool,
}

impl View {
    /// Whether a store would reach the file.
    pub(super) fn is_writable(&self) -> bool {
        self.is_shared && self.access.contains(ProtFlags::WRITE)
    }

    pub(super) fn bytes(&self) -> Range<u64> {
        self.offset..self.offset + self.addresses.len() as u64
    }
}

/// Keeps a reader, because the program may close its own descriptor. True if the file was not mapped before.
pub(super) fn add(
    mapped: &mut BTreeMap<FileId, MappedFile>,
    fd: BorrowedFd,
    may_write: bool,
) -> io::Result<(FileId, bool)> {
    let Inode { id: file, glance, .. } = Inode::new(fd)?;
    readers::keep(file, fd, Reason::Mapped)?;
    let earlier = mapped.remove(&file);
    let may_write = may_write || earlier.as_ref().is_some_and(|it| it.may_write);
    let closed_with = earlier.as_ref().map(|it| it.closed_with.clone()).unwrap_or_default();
    mapped.insert(
        file,
        MappedFile { only_view: None, may_write, closed_with, inode: glance.inode(), is_gone: false },
    );
    Ok((file, earlier.is_none()))
}

/// Lets go of the files that are no longer mapped, if enough have come since the last time to be worth the search.
pub(super) fn prune(mapped: &mut BTreeMap<FileId, MappedFile>) -> io::Result<()> {
    const NEW_FILES_MIN: usize = 16;
    static FEWEST: AtomicUsize = AtomicUsize::new(0);
    let fewest = FEWEST.fetch_min(mapped.len(), SeqCst);
    if mapped.len() >= fewest + NEW_FILES_MIN.max(fewest / 8) {
        list_all(mapped)?;
        FEWEST.store(mapped.len(), SeqCst);
    }
    Ok(())
}

/// In the pause. From now on [`list`] leaves out the files of which `is_gone` holds, unless the program could store to one.
pub(super) fn give_up(
    mapped: &mut BTreeMap<FileId, MappedFile>,
    is_gone: impl Fn(BorrowedFd) -> bool,
) -> io::Result<()> {
    for (file, it) in mapped.iter_mut().filter(|(_, it)| !it.is_gone) {
        let Some(reader) = readers::kept(*file).filter(|it| is_gone(*it)) else { continue };
        if it.may_write {
            return Err(super::gone::still_writable(reader));
        }
        it.is_gone = true;
    }
    Ok(())
}

/// The mappings that there are now, each with a descriptor for its file. Files that no longer have one are let go.
pub(super) fn list(
    mapped: &mut BTreeMap<FileId, MappedFile>,
) -> io::Result<Vec<(View, BorrowedFd<'static>)>> {
    let mut views = list_all(mapped)?;
    views.retain(|(view, _)| !mapped[&view.file].is_gone);
    Ok(views)
}

fn list_all(mapped: &mut BTreeMap<FileId, MappedFile>) -> io::Result<Vec<(View, BorrowedFd<'static>)>> {
    if mapped.is_empty() {
        return Ok(Vec::new());
    }
    let mut candidates = Vec::new();
    for (file, reader) in mapped.keys().filter_map(|file| Some((*file, readers::kept(*file)?))) {
        let inode = match Status::glance(reader) {
            Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => mapped[&file].inode,
            status => status?.inode(),
        };
        candidates.push((inode, kernel_name(reader)?, file, reader));
    }
    // A server gives the number of a file that is gone to another, so the name counts first.
    candidates.sort_by_key(|it| (it.0.1, !mapped[&it.2].is_gone));
    // The device in the map is not always the one that `stat` gives, but an inode's kind of name is.
    let is_deleted = |name: &[u8]| name.ends_with(b" (deleted)");
    // Another file system may have an inode of the same number, and the map shows our own tables too.
    let is_another = |name: &[u8], (device, inode)| {
        let named = Status::at(std::ffi::OsStr::from_bytes(name).as_ref()).map(|status| status.inode());
        named.is_ok_and(|named| named.1 == inode && named.0 != device)
    };
    let view = |Line { addresses, access, is_shared, offset, device, inode, name }| {
        let later = &candidates[candidates.partition_point(|it| it.0.1 < inode)..];
        let mut same_inode = later.iter().take_while(|it| it.0.1 == inode);
        let named = same_inode.clone().find(|it| it.1.as_os_str().as_bytes() == name);
        let exact = named.or_else(|| same_inode.clone().find(|it| it.0.0 == device));
        let &(_, _, file, reader) =
            exact.or_else(|| same_inode.find(|it| !is_deleted(name) && !is_another(name, it.0)))?;
        Some((
            View { addresses, access, is_shared, offset, file, may_write: mapped[&file].may_write },
            reader,
        ))
    };
    let moves_before = MOVES_ENDED.load(SeqCst);
    let map = memory_map::read()?;
    let mut views = Vec::from_iter(Line::all(&map).filter(|line| line.inode != 0).filter_map(view));
    if MOVES_BEGUN.load(SeqCst) == moves_before {
        let in_view = BTreeSet::from_iter(views.iter().map(|(view, _)| view.file));
        for (file, _) in mapped.extract_if(.., |file, _| !in_view.contains(file)) {
            readers::release(file, Reason::Mapped);
        }
    }
    let asides = fence::asides();
    views.retain(|(view, _)| !asides.iter().any(|aside| aside.contains(&view.addresses.start)));
    Ok(views)
}
