//! Gives one regular file its old bytes back: in place, or in a new inode. Either can be repeated.

use super::seen::STEP_BYTES;
use super::tails::{Rest, Tails, count_lines, set_lease};
use crate::attributes::{Attributes, Rights, create_private, grant_to_owner};
use crate::bytes::{ranges, take_from};
use crate::disk::{self, read_or_zeros, unless_absent};
use crate::identity::{FileId, Inode};
use crate::past::Past;
use crate::record::Extent;
use cutline_private::Anchor;
use rangemap::RangeMap;
use rustix::fd::AsFd;
use rustix::fs::{FileType, FlockOperation, OFlags};
use rustix::process::{Flock, FlockType};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Whether the saved bytes are all that is needed beside the first `kept_bytes` of the file.
pub(super) fn is_restorable(past: &Past, file: FileId, size_bytes: u64, kept_bytes: u64) -> bool {
    let mut missing = ranges(kept_bytes..size_bytes);
    past.extents
        .get(&file)
        .into_iter()
        .flatten()
        .for_each(|(_, extent)| missing.remove(extent.range.clone()));
    missing.is_empty()
}

/// Reads all the saved bytes that a rollback of the file needs, and hands them to `put`.
pub(super) fn each_saved(
    past: &Past,
    file: FileId,
    size_bytes: u64,
    mut put: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut missing = ranges(0..size_bytes);
    let mut extents = past.extents.get(&file).into_iter().flatten();
    extents.try_for_each(|(index, extent)| take_from((&past.epochs[*index], extent), &mut missing, &mut put))
}

/// The saved bytes of a file, for reading in any order.
pub(super) struct Saved<'a> {
    past: &'a Past,
    extents: &'a [(usize, Extent)],
    /// For each byte, the earliest of `extents` that has it.
    earliest: RangeMap<u64, usize>,
    last_read: Option<(usize, Vec<u8>)>,
}

impl<'a> Saved<'a> {
    pub(super) fn of(past: &'a Past, file: FileId) -> Self {
        let extents = past.extents.get(&file).map_or(&[][..], |it| it);
        let numbered = extents.iter().enumerate().rev().map(|(number, (_, it))| (it.range.clone(), number));
        Self { past, extents, earliest: numbered.collect(), last_read: None }
    }

    /// Corrects `buffer`, which has been read from the file at `offset`.
    pub(super) fn lay_over(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        for (range, &number) in self.earliest.overlapping(offset..end) {
            let (epoch, extent) = &self.extents[number];
            let bytes = match self.last_read.take().filter(|(it, _)| *it == number) {
                Some((_, bytes)) => bytes,
                None => self.past.epochs[*epoch].old_bytes(extent)?,
            };
            let (from, to) = (range.start.max(offset), range.end.min(end));
            let part = &bytes[(from - extent.range.start) as usize..][..(to - from) as usize];
            buffer[(from - offset) as usize..][..part.len()].copy_from_slice(part);
            self.last_read = Some((number, bytes));
        }
        Ok(())
    }
}

/// Restores the bytes and the size of `inode`. `permit` is asked before each write.
pub(super) fn restore(
    (past, tails): (&Past, Option<&Tails>),
    (file, size_bytes): (FileId, u64),
    inode: &Inode,
    permit: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    if !past.extents.contains_key(&file) && inode.status()?.size_bytes() == size_bytes {
        return Ok(());
    }
    let (target, mut present) = match open_to_write(inode, OFlags::empty()) {
        Err(error)
            if error.kind() == io::ErrorKind::PermissionDenied
                && needs_no_repair(past, (file, size_bytes), inode)? =>
        {
            return Ok(());
        }
        opened => (opened?, Vec::new()),
    };
    let mut rest = Rest::open(tails, (inode.id, &inode.magic_link()))?;
    // Also if the size is right, since the call waits for a frozen rank's write, which can outlast the lease.
    if !inode.file_system.is_remote() || target.metadata()?.len() != size_bytes {
        rest.as_mut().map_or_else(|| target.set_len(size_bytes), |it| it.shorten(&target, size_bytes))?;
    }
    each_saved(past, file, size_bytes, |offset, bytes| {
        present.resize(bytes.len(), 0);
        read_or_zeros(&target, &mut present, offset)?;
        // Writing only what differs keeps holes holes.
        if present == bytes {
            return Ok(());
        }
        for (at, part) in (offset..).step_by(STEP_BYTES as usize).zip(bytes.chunks(STEP_BYTES as usize)) {
            permit()?;
            rest.iter().try_for_each(|it| it.keep_edits(&(at..at + part.len() as u64), true))?;
            target.write_all_at(part, at)?;
        }
        Ok(())
    })?;
    crate::holes::punch(past, file, &target, permit)
}

/// For another user's file. No pin can be made of it, so its bytes are saved before its removal, also if that then fails.
fn needs_no_repair(past: &Past, (file, size_bytes): (FileId, u64), inode: &Inode) -> io::Result<bool> {
    let is_written = past.epochs.iter().any(|it| it.has_record_of_write(file));
    if inode.id == file && !inode.file_system.is_remote() && !is_written {
        return Ok(true);
    }
    let source = File::open(inode.magic_link())?;
    let mut is_same = source.metadata()?.len() == size_bytes;
    each_saved(past, file, size_bytes, |offset, bytes| {
        let mut present = vec![0; bytes.len()];
        read_or_zeros(&source, &mut present, offset).map(|()| is_same &= present == bytes)
    })?;
    Ok(is_same)
}

/// The caller sets the mode afterwards.
fn open_to_write(inode: &Inode, flags: OFlags) -> io::Result<File> {
    let open =
        || File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(inode.magic_link());
    match open() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            grant_to_owner(inode).and_then(|()| open())
        }
        opened => opened,
    }
}

/// Fills the empty file `inode` with the start of `base`.
pub(super) fn copy_from(base: &File, len_bytes: u64, inode: &Inode) -> io::Result<()> {
    disk::copy_keeping_holes(base, &open_to_write(inode, OFlags::empty())?, len_bytes)
}

/// Whether other processes have a file.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    None,
    /// No process has a lock, but the file is on a server, and other machines may have it open or in their caches.
    Unknown,
    Seen,
}

impl From<bool> for Use {
    fn from(is_seen: bool) -> Self {
        if is_seen { Self::Seen } else { Self::None }
    }
}

/// Whether another process has a lock on the file, or, if that counts, has it open on this machine.
pub(super) fn find_use(path: &Path, counts_readers: bool) -> io::Result<Use> {
    let file = match File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path) {
        Ok(file) => file,
        // Somebody has a lease on it, or is running it.
        Err(error) if matches!(error.raw_os_error(), Some(libc::EWOULDBLOCK | libc::ETXTBSY)) => {
            return Ok(Use::Seen);
        }
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            return Ok((counts_readers && is_being_read(path)).into());
        }
        Err(error) => return Err(error),
    };
    // Any other error means that the file system has no such locks, so nobody holds one.
    let has_record_lock =
        || matches!(rustix::process::fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)), Ok(Some(_)));
    let is_locked = has_record_lock()
        || rustix::fs::flock(&file, FlockOperation::NonBlockingLockExclusive)
            == Err(rustix::io::Errno::AGAIN);
    if is_locked || (counts_readers && is_refused(&file, libc::F_WRLCK)) {
        return Ok(Use::Seen);
    }
    // NFS and SMB have made a record lock of our own `flock`.
    Ok(if has_record_lock() { Use::Unknown } else { Use::None })
}

/// Whether other processes of this machine have the file open, and all of them only for reading.
pub(super) fn is_being_read(path: &Path) -> bool {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path);
    file.is_ok_and(|file| is_refused(&file, libc::F_WRLCK) && !is_refused(&file, libc::F_RDLCK))
}

/// The kernel refuses a write lease if another process has the file open, and a read lease if one has it open to write.
fn is_refused(file: &File, lease: i32) -> bool {
    set_lease(file, lease).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
}

pub(super) fn read_ranges(
    tails: Option<&Tails>,
    inode: &Inode,
    ranges: &[Range<u64>],
) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(inode.magic_link())?, Vec::new());
    for range in ranges {
        let start = bytes.len();
        bytes.resize(start + (range.end - range.start) as usize, 0);
        Tails::read(tails, (inode.id, &file), &mut bytes[start..], range.start)?;
    }
    Ok(bytes)
}

/// Writes a file whole or not at all, unless an earlier attempt has. `at` stands for `path`. The bytes are from `log`,
/// and the file is as private as that.
pub(super) fn write_once(
    (at, path): (&Anchor, &Path),
    log: &Inode,
    bytes: impl FnOnce() -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    if unless_absent(fs::symlink_metadata(&**at))?.is_some() {
        return Ok(());
    }
    let mut draft = at.with_added_extension("new");
    // In a sticky directory, another user's cannot be removed.
    if unless_absent(fs::remove_file(&draft)).is_err() {
        draft.set_extension(format!("{:x}", crate::records::random()?));
    }
    let inode = create_private(&draft, FileType::RegularFile)?;
    let mut file = open_to_write(&inode, OFlags::empty())?;
    file.write_all(&bytes()?)?;
    let like = Attributes::read(log.fd.as_fd(), log.status()?)?;
    Rights { mode: like.mode & !0o7111 | 0o600, ..like.rights() }.give_to(&inode, like.xattrs.as_ref())?;
    file.sync_all().map_err(cutline_protocol::SyncFailed)?;
    fs::rename(&draft, &**at).and_then(|()| disk::sync(disk::parent(path)))
}

/// Takes the job's bytes out of a log that it shares, which keeps its inode. `saved` holds the others' bytes meanwhile.
/// They may be appending still, so what has come after the `judged` bytes is kept too.
pub(super) fn keep_theirs(
    inode: &Inode,
    judged: &Range<u64>,
    theirs: &[Range<u64>],
    (saved, tails): (&Path, Option<&Tails>),
) -> io::Result<()> {
    let done = saved.with_added_extension("done");
    if unless_absent(fs::metadata(&done))?.is_some() {
        return Ok(());
    }
    let at = Anchor::private(saved)?;
    write_once((&at, saved), inode, || read_ranges(tails, inode, theirs))?;
    let (mut bytes, log) = (fs::read(&*at)?, open_to_write(inode, OFlags::APPEND)?);
    // The latest lines are nowhere else between the two calls.
    Tails::keep_rest_during(tails, (inode.id, &inode.magic_link()), &log, || {
        (&log).seek(io::SeekFrom::Start(judged.end))?;
        let late_bytes = (&log).read_to_end(&mut bytes)?;
        log.set_len(judged.start)?;
        (&log).write_all(&bytes)?;
        let writes = 1 + usize::from(!bytes.is_empty()) + count_lines(&bytes[bytes.len() - late_bytes..]);
        Ok((judged.start + bytes.len() as u64, writes))
    })?;
    write_once((&Anchor::private(&done)?, &done), inode, || Ok(Vec::new()))
}
