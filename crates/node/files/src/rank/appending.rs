//! Keeps an append in one piece, although a full disk cuts it short and the rest is written when there is room.
//!
//! Nothing keeps other appends out meanwhile, and cutting the first part off again could take one of them with it. So the
//! rank sees whether one has come in between, and if so fails, and the rollback takes the job's lines out.

use super::conflicts::{Target, describe};
use super::kernel::{borrow, raw};
use super::known;
use super::operation::{self, Stall};
use super::process::{hooks, page};
use super::writing::Write;
use crate::page::now_ns;
use cutline_undo::identity::Status;
use rustix::time::ClockId;
use std::cell::Cell;
use std::ffi::c_int;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

/// The kernel writes no more than this in one call, however much room there is.
pub(super) const CALL_BYTES_MAX: usize = 0x7fff_f000;
/// A full disk cuts an append short at a multiple of this.
const SECTOR_BYTES: u64 = 512;
/// Several times as long as a call sleeps while it waits for room.
const GIVE_WAY_NS: u64 = 2_000_000_000;

/// `call` appends all of `write`, with these `flags` of `pwritev2`.
pub(super) fn append(write: Write, flags: c_int, call: impl Fn() -> isize) -> isize {
    let (targets, end) = ([Target::Fd(write.fd)], Cell::new(None));
    let first = begin(write, &|| {
        let count = call();
        if count > 0 && (count as usize) < write.len.min(CALL_BYTES_MAX) {
            end.set(end_of(write).ok());
        }
        count
    });
    if end.get().is_none() {
        return first;
    }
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
            // This needs no room, so the rank fails before further snapshots can hold the mixed lines.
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

/// The restored ranks are let go together, so they all give way at the same time.
pub(super) fn handle_letting_go() {
    page().gives_way_until_ns.store(now_ns(ClockId::Boottime) + GIVE_WAY_NS, SeqCst);
}

/// A snapshot may hold an append that has been cut short, and no other rank knows of it. So after a restore they all let
/// it go ahead, or they might get into it after every rollback.
fn begin(write: Write, call: &impl Fn() -> isize) -> isize {
    operation::change(&[Target::Fd(write.fd)], || {
        if has_to_give_way() && size_now(write).map(|it| it > 0 && it.is_multiple_of(SECTOR_BYTES))? {
            return Err(Stall::GivesWay);
        }
        write.attempt_append(call)
    })
}

fn has_to_give_way() -> bool {
    let until_ns = &page().gives_way_until_ns;
    // Later appends are spared the clock.
    if until_ns.load(SeqCst) > 0 && until_ns.load(SeqCst) <= now_ns(ClockId::Boottime) {
        until_ns.store(0, SeqCst);
    }
    until_ns.load(SeqCst) > 0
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
            "could not finish an append to {name} that a full disk had cut short, because another has come in between; \
             if that happens after every restore, add --exclude {name} to go on with the lines mixed"
        ));
    }
}
