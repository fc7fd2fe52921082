//! Keeps an append in one piece, although a full disk cuts it short and the rest is written when there is room.
//!
//! Nothing keeps other appends out meanwhile, and cutting the first part off again could take one of them with it. So the
//! rank sees whether one has come in between, and if so fails, and the rollback takes the job's lines out. That needs a
//! commit from before the append, so the rank does not cut while one is half made.

use super::conflicts::{Target, describe};
use super::kernel::{borrow, raw};
use super::process::{hooks, owns_memory};
use super::writing::Write;
use super::{held_room, known, operation};
use cutline_undo::identity::Status;
use std::cell::Cell;
use std::ffi::c_int;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// The kernel writes no more than this in one call, however much room there is.
pub(super) const CALL_BYTES_MAX: usize = 0x7fff_f000;
/// In place of a result: the append has not been begun, since it would not fit. No system call returns this.
const LACKS_ROOM: isize = -513;

/// How many of this process's appends are waiting for room for their rest.
static HALF_MADE: AtomicU32 = AtomicU32::new(0);

/// To be asked while no thread is in a file operation.
pub(super) fn is_any_half_made() -> bool {
    HALF_MADE.load(SeqCst) > 0
}

/// In a child that has just been forked.
pub(super) fn forget_other_threads() {
    HALF_MADE.store(0, SeqCst);
}

/// `call` appends all of `write`, with these `flags` of `pwritev2`.
pub(super) fn append(write: Write, flags: c_int, call: impl Fn() -> isize) -> isize {
    let (targets, end, is_counted) = ([Target::Fd(write.fd)], Cell::new(None), Cell::new(false));
    let call = || {
        let count = call();
        if count > 0 && (count as usize) < write.len.min(CALL_BYTES_MAX) {
            end.set(end_of(write).ok());
            // Within the operation, so that no cut comes first. A child in its parent's memory holds cuts up anyway.
            if owns_memory() && !is_counted.replace(true) {
                HALF_MADE.fetch_add(1, SeqCst);
            }
        }
        count
    };
    let begin = |looks_for_room: bool| {
        operation::change(&targets, || match looks_for_room && lacks_room(write)? {
            true => Ok(LACKS_ROOM),
            false => write.attempt_append(&call),
        })
    };
    let mut first = begin(true);
    // A commit may make the room, and none could come once the append is half made.
    if first == LACKS_ROOM {
        held_room::make_room_for_append();
        first = begin(false);
    }
    let done = if end.get().is_some() { append_rest(write, flags, first, &end) } else { first };
    HALF_MADE.fetch_sub(is_counted.get().into(), SeqCst);
    done
}

/// A file server's client takes a whole append into its cache.
fn lacks_room(write: Write) -> io::Result<bool> {
    if known::subject(write.fd)?.is_none_or(|it| it.is_remote) || !held_room::may_make_room_for_append() {
        return Ok(false);
    }
    let disk = rustix::fs::fstatvfs(borrow(write.fd))?;
    let (free_bytes, len_bytes) = (disk.f_bavail.saturating_mul(disk.f_frsize), write.len as u64);
    if free_bytes >= len_bytes {
        return Ok(false);
    }
    let size_bytes = size_now(write)?;
    Ok(size_bytes + len_bytes > size_bytes.next_multiple_of(disk.f_frsize.max(1)) + free_bytes)
}

/// The `first` bytes have been written, and the file had this `end` then.
fn append_rest(write: Write, flags: c_int, first: isize, end: &Cell<Option<u64>>) -> isize {
    let targets = [Target::Fd(write.fd)];
    let mut done = first;
    while done > 0 && (done as usize) < write.len {
        // One vector at a time, so that nothing is allocated outside a shield.
        let piece = [piece_after(write.memory, done as usize)];
        let rest = Write { len: piece[0].iov_len, memory: &piece, ..write };
        let position = write.offset.unwrap_or(u64::MAX) as usize;
        let arguments = [write.fd as usize, piece.as_ptr() as usize, 1, position, 0, flags as usize];
        let count = operation::change(&targets, || {
            // No rollback would mend an excluded file.
            let expected = known::subject(write.fd)?.and(end.get()).unwrap_or(u64::MAX);
            fail_if(size_now(write)? > expected, &targets);
            rest.attempt_append(&|| {
                let count = raw(libc::SYS_pwritev2, arguments);
                if count > 0 {
                    end.set(end_of(write).ok());
                    fail_if(end.get().is_none_or(|it| it.saturating_sub(count as u64) > expected), &targets);
                }
                count
            })
        });
        if count <= 0 {
            break;
        }
        done += count;
    }
    done
}

fn size_now(write: Write) -> io::Result<u64> {
    Ok(Status::cached(borrow(write.fd))?.size_bytes())
}

/// Where the append that has just been made has ended. A call with an offset of its own does not move the descriptor's.
fn end_of(write: Write) -> io::Result<u64> {
    if write.offset.is_some() { size_now(write) } else { Ok(rustix::fs::tell(borrow(write.fd))?) }
}

/// What is left of the vector in which the first `done` bytes end.
fn piece_after(memory: &[libc::iovec], mut done: usize) -> libc::iovec {
    for vector in memory {
        if done < vector.iov_len {
            let iov_base = vector.iov_base.wrapping_byte_add(done);
            return libc::iovec { iov_base, iov_len: vector.iov_len - done };
        }
        done -= vector.iov_len;
    }
    libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 0 }
}

fn fail_if(is_mixed: bool, targets: &[Target]) {
    if is_mixed {
        let name = describe(targets);
        (hooks().fail)(&format!(
            "could not finish an append to {name} that a full disk had cut short, because another has come in between"
        ));
    }
}
