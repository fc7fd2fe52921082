//! Finds the files that have come to rest, where a seal after each call would not outlast a failure.
//!
//! That is so on a file server, whose client takes its cache with it, and on a disk that does not write a file in order with
//! its witness. There a seal counts only once it has been synced, and is withdrawn, with another sync, before the next change.
//! A process cannot know that a write is its last for a while. So it posts each call in memory that it shares with its agent,
//! and the agent [seals](super::resting) what has had no call since its last look.
//!
//! The agent frees the slot of a file that it seals, unless a call has come meanwhile. So a process that has lost a slot knows
//! that there is a seal to withdraw. Neither ever waits for the other.

use crate::identity::FileId;
use cutline_protocol::Epoch;
use rustix::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// A file holds one only while it is being written, and for a second or two afterwards.
const SLOTS: usize = 2048;
const PROBES: usize = 32;
/// The lowest bits of a slot's state count the calls that are under way, and the others number the last call.
const CALL_BITS: u32 = 16;
const CALLS: u64 = (1 << CALL_BITS) - 1;

/// One rank's files that are not at rest. It begins as zeros.
#[repr(C)]
pub struct Rests {
    calls: AtomicU64,
    /// The rank has used a slot for a file on a local disk.
    pub(crate) has_local: AtomicBool,
    /// The seals of such files from before this epoch need not be withdrawn. See [`super::lasting`].
    pub(crate) lifted_before: AtomicU64,
    /// The file that the agent may have open, or 0. A client may keep a placeholder for one that is deleted just then.
    pub(crate) flushed: AtomicU64,
    slots: [Slot; SLOTS],
}

#[repr(C)]
struct Slot {
    /// 0 if it is free.
    state: AtomicU64,
    journal: AtomicU64,
    epoch: AtomicU64,
    writer: AtomicU64,
    file: AtomicU64,
    /// The process and its descriptor, or 0.
    opened_as: AtomicU64,
}

/// Who has changed what.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Change {
    /// See [`journal_number`](super::resting::journal_number).
    pub journal: u64,
    pub epoch: Epoch,
    pub writer: u64,
    pub file: FileId,
}

/// A process's claim to a slot, as of one call. Its number is never used again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Turn {
    slot: usize,
    pub number: u64,
}

/// The file cannot be sealed until this is dropped.
pub(crate) struct Call<'a>(&'a AtomicU64);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

/// A file on which no call was under way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quiet {
    pub(crate) turn: Turn,
    pub(crate) change: Change,
    /// None if the process has only held the file open in this epoch.
    pub(crate) opened_as: Option<(u32, u32)>,
}

impl Rests {
    fn next_state(&self) -> u64 {
        (self.calls.fetch_add(1, SeqCst) + 1) << CALL_BITS | 1
    }

    /// Takes a free slot, for a call with `fd` or else for holding the file open. Without one, the file is not sealed.
    pub(crate) fn begin(&self, change: Change, fd: Option<BorrowedFd>) -> Option<(Turn, Call<'_>)> {
        let (state, first) = (self.next_state(), (change.file.0 ^ change.writer) as usize % SLOTS);
        let is_taken = |at: &usize| self.slots[*at].state.compare_exchange(0, state, SeqCst, SeqCst).is_ok();
        let at = (first..first + PROBES).map(|it| it % SLOTS).find(is_taken)?;
        let slot = &self.slots[at];
        slot.journal.store(change.journal, SeqCst);
        slot.epoch.store(change.epoch.0, SeqCst);
        slot.writer.store(change.writer, SeqCst);
        slot.file.store(change.file.0, SeqCst);
        let pid = || rustix::process::getpid().as_raw_nonzero().get() as u64;
        slot.opened_as.store(fd.map_or(0, |it| pid() << 32 | it.as_raw_fd() as u64), SeqCst);
        Some((Turn { slot: at, number: state >> CALL_BITS }, Call(&slot.state)))
    }

    /// For the next call. None if the agent has sealed the file.
    pub(crate) fn go_on(&self, last: Turn) -> Option<(Turn, Call<'_>)> {
        let (state, next) = (&self.slots[last.slot].state, self.next_state());
        let add = |it: u64| (it >> CALL_BITS == last.number).then_some(next + (it & CALLS));
        state.fetch_update(SeqCst, SeqCst, add).ok()?;
        Some((Turn { number: next >> CALL_BITS, ..last }, Call(state)))
    }

    /// Frees the slot. False if another has done so, or a call has begun or is still under way.
    pub(crate) fn end(&self, last: Turn) -> bool {
        self.slots[last.slot].state.compare_exchange(last.number << CALL_BITS, 0, SeqCst, SeqCst).is_ok()
    }

    /// Whether no call has begun since, and the slot has not been freed.
    pub(crate) fn is_last(&self, turn: Turn) -> bool {
        self.slots[turn.slot].state.load(SeqCst) >> CALL_BITS == turn.number
    }

    pub fn is_being_flushed(&self, file: FileId) -> bool {
        self.flushed.load(SeqCst) == file.0
    }

    /// Those that are the same at two looks have been at rest in between. A call that comes during the look changes the turn.
    pub fn quiet(&self) -> Vec<Quiet> {
        let used = if self.calls.load(SeqCst) > 0 { &self.slots[..] } else { &[] };
        let quiet = used.iter().enumerate().filter_map(|(at, slot)| {
            let state = Some(slot.state.load(SeqCst)).filter(|it| *it != 0 && it & CALLS == 0)?;
            let [journal, epoch, writer, file, opened_as] =
                [&slot.journal, &slot.epoch, &slot.writer, &slot.file, &slot.opened_as]
                    .map(|it| it.load(SeqCst));
            Some(Quiet {
                turn: Turn { slot: at, number: state >> CALL_BITS },
                change: Change { journal, epoch: Epoch(epoch), writer, file: FileId(file) },
                opened_as: (opened_as != 0).then_some(((opened_as >> 32) as u32, opened_as as u32)),
            })
        });
        quiet.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANGE: Change = Change { journal: 1, epoch: Epoch(2), writer: 3, file: FileId(4) };

    fn rests() -> Box<Rests> {
        // SAFETY: it is made of atomics, for which zeros are valid.
        unsafe { Box::new_zeroed().assume_init() }
    }

    #[test]
    fn a_file_is_sealed_only_between_calls_and_its_process_then_learns_of_it() {
        let rests = rests();
        let (first, call) = rests.begin(CHANGE, None).unwrap();
        let (second, other_call) = rests.go_on(first).unwrap();
        drop(other_call);
        assert!(rests.quiet().is_empty() && !rests.end(second), "the first call is still under way");
        drop(call);
        let [seen] = rests.quiet()[..] else { panic!() };
        let (third, _) = rests.go_on(second).unwrap();
        assert!(seen.change == CHANGE && !rests.end(seen.turn), "a call has come since that look");
        assert!(rests.end(rests.quiet()[0].turn));
        let (next, _) = rests.begin(CHANGE, None).unwrap();
        assert!(next.slot == third.slot && rests.go_on(third).is_none(), "the slot is another's now");
    }
}
