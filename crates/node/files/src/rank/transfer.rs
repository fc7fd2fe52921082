//! Reading and writing. A long transfer is made in pieces, so that a cut can come between them.
//!
//! The kernel lets no other write into the middle of an append, or of any write to a local disk. So those are made whole.
//! Nor does it let another call use a descriptor's offset meanwhile, so a long transfer takes its whole range first.

use super::conflicts::Target;
use super::input_replay::{Reading, read_within};
use super::kernel::{Arguments, blocking, borrow, raw};
use super::known::{self, may_be_file};
use super::recorders::RECORDERS;
use super::writing::Write;
use super::{operation, unseen};
use cutline_guest::CriticalSection;
use cutline_guest::detour::{TRANSFER_BYTES_MAX, until_done};
use cutline_undo::identity::Medium;
use rustix::fd::RawFd;
use rustix::fs::{FileType, OFlags, SeekFrom, major, minor};
use std::cell::Cell;
use std::ffi::{c_int, c_long};

const PIECE_BYTES: usize = 2 << 20;
const RWF_NOAPPEND: c_int = 0x20;

/// Makes a call that reads from a file. `moves_offset` says whether it reads where the descriptor stands.
fn read_file(fd: RawFd, moves_offset: bool, call: impl Fn() -> isize) -> isize {
    let start = Cell::new(None);
    let take_back = |count: isize| {
        // If another thread has read on, a seek would go back over its bytes.
        let seek_back = || {
            let (_recorders, fd) = (RECORDERS.lock(), borrow(fd));
            start.get().is_some_and(|start: u64| {
                rustix::fs::tell(fd) == Ok(start + count as u64)
                    && rustix::fs::seek(fd, SeekFrom::Start(start)).is_ok()
            })
        };
        count <= 0 || !moves_offset || operation::with_others_at_rest(seek_back) == Some(true)
    };
    // The descriptor is classified so that an excluded file is known for one at the next call.
    operation::look(&[Target::Fd(fd)], take_back, || {
        start.set(moves_offset.then(|| rustix::fs::tell(borrow(fd)).ok()).flatten());
        let (subject, count) = (known::subject(fd)?, call());
        subject.map_or(Ok(()), |it| super::input_replay::check_read(fd, it))?;
        Ok(count)
    })
}

/// `read` or `pread64`.
pub(super) fn read(number: c_long, arguments: Arguments) -> isize {
    let [fd, buffer, len, offset, ..] = arguments;
    if !may_be_file(fd as RawFd) {
        let first = blocking(number, arguments);
        if !was_cut_short(fd as RawFd, first, len) {
            return first;
        }
        let len = len.min(TRANSFER_BYTES_MAX);
        return until_done(len, |done| match done {
            0 => first,
            _ => blocking(number, [fd, buffer + done, len - done, offset, 0, 0]),
        });
    }
    let offset = (number == libc::SYS_pread64).then_some(offset as u64);
    read_within((fd as RawFd, offset, len), Reading::IntoMemory, |len| read_all(fd, buffer, len, offset))
}

/// Whether a read has stopped in a device that never runs dry. The kernel does that for any signal, ours included.
fn was_cut_short(fd: RawFd, result: isize, len: usize) -> bool {
    /// `/dev/zero`, `/dev/full`, `/dev/random` and `/dev/urandom`.
    const ENDLESS: [(u32, u32); 4] = [(1, 5), (1, 7), (1, 8), (1, 9)];
    (1..len.min(TRANSFER_BYTES_MAX) as isize).contains(&result)
        && rustix::fs::fstat(borrow(fd)).is_ok_and(|it| {
            FileType::from_raw_mode(it.st_mode) == FileType::CharacterDevice
                && ENDLESS.contains(&(major(it.st_rdev), minor(it.st_rdev)))
        })
}

fn read_all(fd: usize, buffer: usize, len: usize, offset: Option<u64>) -> isize {
    in_own_range(fd, offset, len, |offset| {
        let (number, start) = offset.map_or((libc::SYS_read, 0), |it| (libc::SYS_pread64, it as usize));
        in_pieces(len, |done, piece| {
            let arguments = [fd, buffer.wrapping_add(done), piece, start.wrapping_add(done), 0, 0];
            read_file(fd as RawFd, offset.is_none(), || raw(number, arguments))
        })
    })
}

/// `write` or `pwrite64`.
pub(super) fn write(number: c_long, arguments: Arguments) -> isize {
    let [fd, buffer, len, offset, ..] = arguments;
    let offset = (number == libc::SYS_pwrite64).then_some(offset as u64);
    let transfer = |offset| write_all(fd, buffer, len, offset, 0);
    if has_own_range(fd as RawFd, len, 0) {
        in_own_range(fd, offset, len, transfer)
    } else {
        transfer(offset)
    }
}

/// Whether a write with the `flags` of `pwritev2` is made in pieces.
fn is_split(fd: RawFd, len: usize, flags: c_int) -> bool {
    has_own_range(fd, len, flags) && {
        let _shield = CriticalSection::raise();
        !Medium::of(borrow(fd)).is_ok_and(|it| it == Medium::Attached)
    }
}

/// Whether it is long, and does not append. A cut may come while its old bytes are being saved.
fn has_own_range(fd: RawFd, len: usize, flags: c_int) -> bool {
    len > PIECE_BYTES
        && may_be_file(fd)
        && flags & libc::RWF_APPEND == 0
        && !rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|it| it.contains(OFlags::APPEND))
}

/// Gives a long `transfer` without an `offset` the next `len` bytes of the file `fd`, by moving that past them in one
/// step. Threads and children that share the descriptor then go on behind it.
fn in_own_range(
    fd: usize,
    offset: Option<u64>,
    len: usize,
    transfer: impl FnOnce(Option<u64>) -> isize,
) -> isize {
    if offset.is_some() || len <= PIECE_BYTES {
        return transfer(offset);
    }
    let skip = |count: i64| {
        // Not between another thread's saving of the bytes at the offset and its write.
        let _shield = CriticalSection::raise();
        let _recorders = RECORDERS.lock();
        unseen::note_seek();
        rustix::fs::seek(borrow(fd as RawFd), SeekFrom::Current(count)).ok()
    };
    let start = i64::try_from(len).ok().and_then(skip).and_then(|end| end.checked_sub(len as u64));
    let result = transfer(start);
    if let unused @ 1.. = start.map_or(0, |_| len as i64 - result.max(0) as i64) {
        skip(-unused);
    }
    result
}

/// At `offset`, or else where `fd` stands. `flags` are those of `pwritev2`.
fn write_all(fd: usize, buffer: usize, len: usize, offset: Option<u64>, flags: c_int) -> isize {
    let (is_file, is_split) = (may_be_file(fd as RawFd), is_split(fd as RawFd, len, flags));
    // Even a pipe is written to the end: the signal that parks a thread cuts a blocked write short.
    until_done(len, |done| {
        let (start, len) =
            (buffer.wrapping_add(done), if is_split { (len - done).min(PIECE_BYTES) } else { len - done });
        let (piece, offset) = (
            libc::iovec { iov_base: start as *mut libc::c_void, iov_len: len },
            offset.map(|it| it.wrapping_add(done as u64)),
        );
        let position = offset.unwrap_or(u64::MAX) as usize;
        let (number, arguments) = match (flags, offset) {
            (0, None) => (libc::SYS_write, [fd, start, len, 0, 0, 0]),
            (0, Some(_)) => (libc::SYS_pwrite64, [fd, start, len, position, 0, 0]),
            _ => (libc::SYS_pwritev2, [fd, &raw const piece as usize, 1, position, 0, flags as usize]),
        };
        let write = Write { fd: fd as RawFd, offset, len, memory: std::slice::from_ref(&piece) };
        match is_file {
            true => write.repeatable(
                flags,
                || raw(number, arguments),
                |at, count| write_all(fd, start, count, Some(at), flags),
            ),
            false => blocking(number, arguments),
        }
    })
}

/// `readv`, `writev` and their kin. `offset` is None for those that use the descriptor's own.
pub(super) fn vectored(number: c_long, arguments: Arguments, offset: Option<u64>, is_write: bool) -> isize {
    let [fd, vectors, count, ..] = arguments;
    if vectors == 0 || count as u32 > 1024 {
        return blocking(number, arguments);
    }
    let flags = if number == libc::SYS_pwritev2 { arguments[5] as c_int } else { 0 };
    // It would overwrite through a descriptor that is taken to append. Older kernels lack it too.
    if flags & RWF_NOAPPEND != 0 {
        return -libc::EOPNOTSUPP as isize;
    }
    // SAFETY: the caller passes that many vectors, for the kernel to read.
    let vectors = unsafe { std::slice::from_raw_parts(vectors as *const libc::iovec, count as u32 as usize) };
    let len = vectors.iter().fold(0, |sum: usize, vector| sum.saturating_add(vector.iov_len));
    let write = Write { fd: fd as RawFd, offset, len, memory: vectors };
    let rest = |done, offset| one_by_one(fd, vectors, (done, offset), is_write.then_some(flags));
    let first = match (may_be_file(fd as RawFd), is_write) {
        (false, false) => match blocking(number, arguments) {
            first if was_cut_short(fd as RawFd, first, len) => first,
            result => return result,
        },
        (false, true) => blocking(number, arguments),
        (true, _) if len > PIECE_BYTES && (!is_write || is_split(fd as RawFd, len, flags)) => {
            return in_own_range(fd, offset, len, |offset| rest(0, offset));
        }
        (true, true) if offset.is_none() && has_own_range(fd as RawFd, len, flags) => {
            let at = |start: u64| {
                let arguments = [fd, arguments[1], count, start as usize, 0, flags as usize];
                vectored(libc::SYS_pwritev2, arguments, Some(start), true)
            };
            return in_own_range(fd, None, len, |offset| offset.map_or_else(|| rest(0, None), at));
        }
        (true, false) => {
            let read = |_| read_file(fd as RawFd, offset.is_none(), || raw(number, arguments));
            return read_within((fd as RawFd, offset, len), Reading::Fixed, read);
        }
        (true, true) => write.repeatable(
            flags,
            || raw(number, arguments),
            |at, count| write_vectors(fd, vectors, at, count),
        ),
    };
    usize::try_from(first).map_or(first, |done| rest(done, offset))
}

/// Transfers all but the first `done` bytes of `vectors`. It reads them unless it has flags to write with.
fn one_by_one(
    fd: usize,
    vectors: &[libc::iovec],
    (mut done, offset): (usize, Option<u64>),
    write_flags: Option<c_int>,
) -> isize {
    let mut start = 0;
    for vector in vectors {
        let end = start + vector.iov_len;
        if done < end {
            let (buffer, len) = (vector.iov_base as usize + (done - start), end - done);
            let result = match (write_flags, offset.map(|it| it + done as u64)) {
                (Some(flags), offset) => write_all(fd, buffer, len, offset, flags),
                (None, None) => read(libc::SYS_read, [fd, buffer, len, 0, 0, 0]),
                (None, Some(offset)) => read(libc::SYS_pread64, [fd, buffer, len, offset as usize, 0, 0]),
            };
            match usize::try_from(result) {
                Ok(count) if done + count == end => done = end,
                Ok(count) => return (done + count) as isize,
                Err(_) => return if done == 0 { result } else { done as isize },
            }
        }
        start = end;
    }
    done as isize
}

/// Writes the first `count` bytes of `vectors` at `offset`.
fn write_vectors(fd: usize, vectors: &[libc::iovec], offset: u64, count: usize) -> isize {
    let mut done = 0;
    for vector in vectors {
        let len = vector.iov_len.min(count - done);
        match write_all(fd, vector.iov_base as usize, len, Some(offset + done as u64), 0) {
            error @ ..0 => return error,
            written => done += written as usize,
        }
    }
    done as isize
}

/// `copy_file_range`, `sendfile` or `splice`, given where in the arguments each part is.
pub(super) fn copy(
    number: c_long,
    arguments: Arguments,
    from: usize,
    to: usize,
    to_offset: usize,
    len: usize,
) -> isize {
    let (from, to) = (from as RawFd, to as RawFd);
    let copy = |wanted| copy_some(number, arguments, (from, to, to_offset), len, wanted);
    if !may_be_file(from) {
        return copy(arguments[len]);
    }
    // SAFETY: the caller passes null or an offset, for the kernel to read and advance.
    let offset = unsafe { (source_offset(number, arguments) as *const u64).as_ref() }.copied();
    read_within(
        (from, offset, arguments[len]),
        if may_be_file(to) { Reading::Plain } else { Reading::IntoPipe },
        copy,
    )
}

fn source_offset(number: c_long, arguments: Arguments) -> usize {
    arguments[if number == libc::SYS_sendfile { 2 } else { 1 }]
}

fn copy_some(
    number: c_long,
    mut arguments: Arguments,
    (from, to, to_offset): (RawFd, RawFd, usize),
    len: usize,
    wanted: usize,
) -> isize {
    let (reads_file, writes_file) = (may_be_file(from), may_be_file(to));
    if !reads_file && !writes_file {
        return blocking(number, arguments);
    }
    super::input_replay::handle_kernel_copy();
    let may_wait = number == libc::SYS_sendfile
        || (number == libc::SYS_splice && arguments[5] as u32 & libc::SPLICE_F_NONBLOCK == 0);
    let from_offset = source_offset(number, arguments);
    let mut transfer = |piece| {
        arguments[len] = piece;
        // SAFETY: the caller passes null or an offset, for the kernel to read and advance.
        let offset = unsafe { (to_offset as *const u64).as_ref() }.copied();
        // SAFETY: likewise.
        let source = (from, unsafe { (from_offset as *const u64).as_ref() }.copied());
        Write { fd: to, offset, len: piece, memory: &[] }.copy_from(source, || raw(number, arguments))
    };
    if reads_file && writes_file {
        // Only the source's end may cut the copy short. A disk that has filled up is waited for.
        let wanted =
            bytes_left(from, from_offset).filter(|left| *left > 0).map_or(wanted, |left| wanted.min(left));
        return until_done(wanted, |done| transfer((wanted - done).min(PIECE_BYTES)));
    }
    // The other end is a pipe or the like, which must not be waited for behind the shield.
    let (fd, events) = if reads_file { (to, libc::POLLOUT) } else { (from, libc::POLLIN) };
    let mut other_end = libc::pollfd { fd, events, revents: 0 };
    let blocks =
        may_wait && rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|it| !it.contains(OFlags::NONBLOCK));
    while blocks
        && blocking(libc::SYS_poll, [&raw mut other_end as usize, 1, usize::MAX, 0, 0, 0])
            == -libc::EINTR as isize
    {}
    transfer(wanted.min(PIECE_BYTES))
}

/// From the offset that `offset` points to, or else from where `fd` stands.
fn bytes_left(fd: RawFd, offset: usize) -> Option<usize> {
    // SAFETY: the caller passes null or an offset, for the kernel to read and advance.
    let (fd, offset) = (borrow(fd), unsafe { (offset as *const u64).as_ref() }.copied());
    let start = offset.or_else(|| rustix::fs::tell(fd).ok())?;
    Some((rustix::fs::fstat(fd).ok()?.st_size as u64).saturating_sub(start) as usize)
}

/// Stops at the first piece that comes out short.
fn in_pieces(len: usize, mut transfer: impl FnMut(usize, usize) -> isize) -> isize {
    let mut was_short = false;
    until_done(len, |done| {
        let piece = (len - done).min(PIECE_BYTES);
        let result = if was_short { 0 } else { transfer(done, piece) };
        was_short = result < piece as isize;
        result
    })
}
