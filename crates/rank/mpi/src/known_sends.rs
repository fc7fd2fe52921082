//! Lets a short send of Open MPI's go straight to the channels, if one just like it has gone before.
//!
//! Between its table of calls and our provider, Open MPI spends more on a short send than the channels do. All that it
//! works out there is an address and two words, which follow from the communicator, the rank and the tag. So we remember
//! what it made of those, and need to know nothing of how. See journal/channel-shortcut.md.
//!
//! This is only for a program that calls MPI from one thread at a time.

use crate::calls::Word;
use crate::{TAGGED_LANE, this_rank};
use cutline_protocol::Rank;
use std::cell::Cell;
use std::ffi::c_int;

/// Sends that fall on the same entry displace each other.
const ENTRIES: usize = 256;

/// A standard send, as the program names it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Asked {
    pub communicator: Word,
    pub to: c_int,
    pub tag: c_int,
}

/// The same, as it reaches the provider.
#[derive(Clone, Copy)]
pub(crate) struct Made {
    pub to: Rank,
    pub tag: u64,
    pub data: u64,
}

struct Memory {
    entries: [Cell<(Asked, Made)>; ENTRIES],
    /// While a send is being learnt: how many have reached the provider, and the last of them.
    seen: Cell<Option<(u32, Made)>>,
}

// SAFETY: `send` and `learn` are called by one thread at a time, and only under them is anything written.
unsafe impl Sync for Memory {}

/// No communicator lies at address 0.
const UNUSED: (Asked, Made) =
    (Asked { communicator: 0, to: 0, tag: 0 }, Made { to: Rank(0), tag: 0, data: 0 });

static MEMORY: Memory = Memory { entries: [const { Cell::new(UNUSED) }; ENTRIES], seen: Cell::new(None) };

#[inline]
fn entry(Asked { communicator, to, tag }: Asked) -> &'static Cell<(Asked, Made)> {
    let mixed = (communicator as u32 ^ (tag as u32) << 16).wrapping_add(to as u32).wrapping_mul(0x9e37_79b9);
    &MEMORY.entries[(mixed >> (u32::BITS - ENTRIES.ilog2())) as usize]
}

/// False if the MPI has to send it.
///
/// # Safety
/// No other thread is in the MPI.
#[inline]
pub(crate) unsafe fn send(asked: Asked, bytes: &[u8]) -> bool {
    let (known, Made { to, tag, data }) = entry(asked).get();
    known == asked && this_rank().endpoint.send_if_near(TAGGED_LANE, to, tag, data, bytes)
}

/// Has the MPI make the send, and remembers how, unless it sent anything else meanwhile.
///
/// # Safety
/// As for [`send`].
pub(crate) unsafe fn learn(asked: Asked, send: impl FnOnce() -> c_int) -> c_int {
    if MEMORY.seen.get().is_some() {
        return send();
    }
    MEMORY.seen.set(Some((0, UNUSED.1)));
    let result = send();
    if let (0, Some((1, made))) = (result, MEMORY.seen.take()) {
        entry(asked).set((asked, made));
    }
    result
}

/// A tagged send has reached the provider.
#[inline]
pub(crate) fn observe(made: Made) {
    if let Some((count, _)) = MEMORY.seen.get() {
        MEMORY.seen.set(Some((count.saturating_add(1), made)));
    }
}

/// A communicator comes or goes, and another may have its address.
///
/// # Safety
/// As for [`send`].
pub(crate) unsafe fn forget_all() {
    MEMORY.entries.iter().for_each(|entry| entry.set(UNUSED));
}
