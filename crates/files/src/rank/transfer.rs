//! Reading and writing. A long transfer is made in pieces, so that a cut can come between them.

use super::calls::{Arguments, blocking, raw};
use super::contents::NO_BYTES;
use super::known::{self, Subject};
use super::state::State;
use super::turn::{self, Stall, Target};
use cutline_guest::Shield;
use rustix::fd::RawFd;
use rustix::fs::OFlags;
use std::ffi::{c_int, c_long};

const PIECE_BYTES: usize = 2 << 20;
const RWF_NOAPPEND: c_int = 0x20;

pub(super) fn is_file(fd: RawFd) -> bool {
    !known::is_other(fd) && {
        let _shield = Shield::raise();
        known::subject(fd).is_some()
    }
}

/// `read` or `pread64`.
pub(super) fn read(number: c_long, arguments: Arguments) -> isize {
    let [fd, buffer, len, offset, ..] = arguments;
    if !is_file(fd as RawFd) {
        return blocking(number, arguments);
    }
    in_pieces(len, |done, piece| {
        let arguments = [fd, buffer.wrapping_add(done), piece, offset.wrapping_add(done), 0, 0];
        turn::take(&[Target::Fd(fd as RawFd)], || Ok(raw(number, arguments)))
    })
}

/// `write` or `pwrite64`.
pub(super) fn write(number: c_long, arguments: Arguments) -> isize {
    let [fd, buffer, len, offset, ..] = arguments;
    write_all(fd, buffer, len, (number == libc::SYS_pwrite64).then_some(offset as u64), 0)
}

/// At `offset`, or else where `fd` stands. `flags` are those of `pwritev2`.
fn write_all(fd: usize, buffer: usize, len: usize, offset: Option<u64>, flags: c_int) -> isize {
    let is_file = is_file(fd as RawFd);
    // Even a pipe is written to the end: the signal that parks a thread cuts a blocked write short.
    until_done(len, |done| {
        let (start, len) =
            (buffer.wrapping_add(done), if is_file { (len - done).min(PIECE_BYTES) } else { len - done });
        let (piece, offset) = ([start, len], offset.map(|it| it.wrapping_add(done as u64)));
        let position = offset.unwrap_or(u64::MAX) as usize;
        let (number, arguments) = match (flags, offset) {
            (0, None) => (libc::SYS_write, [fd, start, len, 0, 0, 0]),
            (0, Some(_)) => (libc::SYS_pwrite64, [fd, start, len, position, 0, 0]),
            _ => (libc::SYS_pwritev2, [fd, &raw const piece as usize, 1, position, 0, flags as usize]),
        };
        match is_file {
            true => overwrite(fd as RawFd, None, offset, len, || raw(number, arguments)),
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
    let first = match (is_file(fd as RawFd), is_write) {
        (false, false) => return blocking(number, arguments),
        (false, true) => blocking(number, arguments),
        (true, _) if len > PIECE_BYTES => 0,
        (true, false) => return turn::take(&[Target::Fd(fd as RawFd)], || Ok(raw(number, arguments))),
        (true, true) => overwrite(fd as RawFd, None, offset, len, || raw(number, arguments)),
    };
    if first < 0 {
        return first;
    }
    // The rest goes one vector at a time.
    let (mut done, mut start) = (first as usize, 0);
    for vector in vectors {
        let end = start + vector.iov_len;
        if done < end {
            let (buffer, len) = (vector.iov_base as usize + (done - start), end - done);
            let result = match (is_write, offset.map(|it| it + done as u64)) {
                (true, offset) => write_all(fd, buffer, len, offset, flags),
                (false, None) => read(libc::SYS_read, [fd, buffer, len, 0, 0, 0]),
                (false, Some(offset)) => read(libc::SYS_pread64, [fd, buffer, len, offset as usize, 0, 0]),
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

/// `copy_file_range`, `sendfile` or `splice`, given where in the arguments each part is.
pub(super) fn copy(
    number: c_long,
    mut arguments: Arguments,
    from: usize,
    to: usize,
    to_offset: usize,
    len: usize,
) -> isize {
    let (from, to, wanted) = (from as RawFd, to as RawFd, arguments[len]);
    let (reads_file, writes_file) = (is_file(from), is_file(to));
    if !reads_file && !writes_file {
        return blocking(number, arguments);
    }
    let may_wait = number == libc::SYS_sendfile
        || (number == libc::SYS_splice && arguments[5] as u32 & libc::SPLICE_F_NONBLOCK == 0);
    let from_offset = arguments[if number == libc::SYS_sendfile { 2 } else { 1 }];
    let mut transfer = |piece| {
        arguments[len] = piece;
        // SAFETY: the caller passes null or an offset, for the kernel to read and advance.
        let offset = unsafe { (to_offset as *const u64).as_ref() }.copied();
        overwrite(to, Some(from), offset, piece, || raw(number, arguments))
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
        may_wait && rustix::fs::fcntl_getfl(known::borrow(fd)).is_ok_and(|it| !it.contains(OFlags::NONBLOCK));
    while blocks
        && blocking(libc::SYS_poll, [&raw mut other_end as usize, 1, usize::MAX, 0, 0, 0])
            == -libc::EINTR as isize
    {}
    transfer(wanted.min(PIECE_BYTES))
}

/// From the offset that `offset` points to, or else from where `fd` stands.
fn bytes_left(fd: RawFd, offset: usize) -> Option<usize> {
    // SAFETY: the caller passes null or an offset, for the kernel to read and advance.
    let (fd, offset) = (known::borrow(fd), unsafe { (offset as *const u64).as_ref() }.copied());
    let start = offset.or_else(|| rustix::fs::tell(fd).ok())?;
    Some((rustix::fs::fstat(fd).ok()?.st_size as u64).saturating_sub(start) as usize)
}

/// Makes a call that writes up to `len` bytes at `offset`, or else where `fd` stands.
fn overwrite(
    fd: RawFd,
    source: Option<RawFd>,
    offset: Option<u64>,
    len: usize,
    call: impl Fn() -> isize,
) -> isize {
    let targets = [Target::Fd(fd), Target::Fd(source.unwrap_or(fd))];
    turn::take(&targets[..1 + usize::from(source.is_some())], || match known::subject(fd) {
        Some(subject) => overwrite_now(fd, subject, offset, len, &call),
        None => Ok(call()),
    })
}

fn overwrite_now(
    fd: RawFd,
    subject: Subject,
    offset: Option<u64>,
    len: usize,
    call: &impl Fn() -> isize,
) -> Result<isize, Stall> {
    let (mut state, fd) = (State::lock(), known::borrow(fd));
    let flags = || rustix::fs::fcntl_getfl(fd).unwrap_or(OFlags::RDONLY);
    if state.size_at_cut(subject).is_none() {
        if !flags().intersects(OFlags::RWMODE) {
            return Ok(call());
        }
        state.protect(fd, subject, NO_BYTES)?;
    }
    let stamp = state.scribe(subject.domain)?.stamp(subject.file.0);
    if let Some(size_bytes @ 1..) = state.size_at_cut(subject) {
        // A descriptor that has no offset cannot write either.
        let Ok(start) = offset.map_or_else(|| rustix::fs::tell(fd), Ok) else { return Ok(call()) };
        if start < size_bytes && !flags().contains(OFlags::APPEND) {
            state.protect(fd, subject, start..start + len as u64)?;
            // With the state still locked, so that no other thread moves the descriptor's offset.
            return stamp.on(call);
        }
    }
    drop(state);
    stamp.on(call)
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

/// An error is the result only if nothing was transferred before it.
pub(super) fn until_done(len: usize, mut transfer: impl FnMut(usize) -> isize) -> isize {
    let mut done = 0;
    loop {
        match transfer(done) {
            error @ ..0 if done == 0 => return error,
            ..=0 => return done as isize,
            count => done += count as usize,
        }
        if done >= len {
            return done as isize;
        }
    }
}
