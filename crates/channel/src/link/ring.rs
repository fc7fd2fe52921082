//! A link within a node: one ring of shared memory each way.
//!
//! A frame starts on a cache line with a *stamp*, written last, that holds its position and its length. The
//! reader polls for the stamp itself, so a short message costs the transfer of a single line. A frame never
//! wraps: it runs on into slack behind the ring.

use super::{Bell, Link};
use crate::fault::Garbled;
use crate::frame::{HEADER_BYTES, Header};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

const LINE_BYTES: usize = 64;
const STAMP_BYTES: usize = 8;
const LENGTH_BITS: u32 = 20;

/// So many of the longest frames fill a ring: enough for writer and reader to copy at the same time.
const FRAMES_PER_RING: usize = 8;

#[repr(C, align(128))]
struct Control {
    /// The reader is done with everything before this position.
    freed: AtomicU64,
    writer_waits: AtomicBool,
}

/// Positions count bytes since the link was made.
pub(super) struct Ring {
    start: *mut u8,
    bytes: usize,
}

// SAFETY: the memory belongs to no thread, and the stamps and `Control` order all access to it.
unsafe impl Send for Ring {}

impl Ring {
    pub(super) fn footprint_bytes(bytes: usize) -> usize {
        size_of::<Control>() + bytes + bytes / FRAMES_PER_RING + 2 * LINE_BYTES
    }

    /// # Safety
    /// `start` is aligned to 128 and begins a footprint that outlives the value. `bytes` is a power of two.
    pub(super) unsafe fn at(start: *mut u8, bytes: usize) -> Self {
        Self { start, bytes }
    }

    fn payload_bytes_max(&self) -> usize {
        self.bytes / FRAMES_PER_RING
    }

    fn control(&self) -> &Control {
        // SAFETY: it is first in the footprint, and holds only atomics.
        unsafe { &*self.start.cast() }
    }

    /// The footprint has room for a stamp and the longest frame at the address that this returns.
    fn address(&self, position: u64) -> *mut u8 {
        self.start.wrapping_add(size_of::<Control>() + (position as usize & (self.bytes - 1)))
    }

    fn stamp(&self, position: u64) -> &AtomicU64 {
        // SAFETY: inside the footprint, and aligned, since positions are multiples of a line.
        unsafe { AtomicU64::from_ptr(self.address(position).cast()) }
    }

    /// The length of the frame at `position`, if the word there is a stamp for that position.
    fn frame_len(&self, position: u64) -> Option<usize> {
        let len = self.stamp(position).load(Acquire) ^ blank_stamp(position);
        (len >> LENGTH_BITS == 0).then_some(len as usize)
    }
}

fn blank_stamp(position: u64) -> u64 {
    (position / LINE_BYTES as u64) << LENGTH_BITS | 1 << 63
}

fn stride(frame_len: usize) -> u64 {
    (STAMP_BYTES + frame_len).next_multiple_of(LINE_BYTES) as u64
}

pub(crate) struct RingLink {
    /// The peer's. It also keeps the segment mapped.
    bell: Bell,
    own_slot: usize,
    outgoing: Ring,
    written: u64,
    /// What the peer had freed when we last looked.
    seen_freed: u64,
    rung_for: u64,
    incoming: Ring,
    read: u64,
    freed: u64,
}

impl RingLink {
    pub(crate) fn new(own_slot: usize, bell: Bell) -> Self {
        let (segment, slot) = bell.place();
        // SAFETY: the rings live beside the bell, which owns a share of the segment.
        let (outgoing, incoming) = unsafe { (segment.ring(own_slot, slot), segment.ring(slot, own_slot)) };
        Self { bell, own_slot, outgoing, written: 0, seen_freed: 0, rung_for: 0, incoming, read: 0, freed: 0 }
    }

    /// Done in batches, since the writer's looking at `freed` costs us a cache line.
    fn free(&mut self) {
        if self.read - self.freed >= self.incoming.payload_bytes_max() as u64 {
            self.freed = self.read;
            let control = self.incoming.control();
            control.freed.store(self.read, SeqCst);
            if control.writer_waits.load(SeqCst) && control.writer_waits.swap(false, SeqCst) {
                self.bell.ring(self.own_slot);
            }
        }
    }
}

impl Link for RingLink {
    fn payload_bytes_max(&self) -> usize {
        self.outgoing.payload_bytes_max()
    }

    fn has_room(&mut self, payload_len: usize) -> bool {
        // The line after the frame has to be free as well: see `push`.
        let end = self.written + stride(HEADER_BYTES + payload_len) + LINE_BYTES as u64;
        let must_be_freed = end.saturating_sub(self.outgoing.bytes as u64);
        let control = self.outgoing.control();
        if self.seen_freed < must_be_freed {
            self.seen_freed = control.freed.load(Acquire);
        }
        if self.seen_freed < must_be_freed && !control.writer_waits.load(SeqCst) {
            control.writer_waits.store(true, SeqCst);
            self.seen_freed = control.freed.load(SeqCst);
        }
        self.seen_freed >= must_be_freed
    }

    fn push(&mut self, header: &Header, payload: &[u8]) {
        let (ring, len) = (&self.outgoing, HEADER_BYTES + payload.len());
        let next = self.written + stride(len);
        assert!(payload.len() <= ring.payload_bytes_max() && next - self.seen_freed < ring.bytes as u64);
        // An old payload may happen to look like the next stamp.
        if ring.frame_len(next).is_some() {
            ring.stamp(next).store(0, Relaxed);
        }
        // SAFETY: the frame fits at that address, and the reader has freed the space, as just asserted.
        unsafe {
            let frame = ring.address(self.written).add(STAMP_BYTES);
            frame.add(HEADER_BYTES).copy_from_nonoverlapping(payload.as_ptr(), payload.len());
            frame.cast::<Header>().write(*header);
        }
        ring.stamp(self.written).store(blank_stamp(self.written) | len as u64, Release);
        self.written = next;
    }

    fn flush(&mut self) {
        if self.rung_for != self.written {
            self.rung_for = self.written;
            self.bell.ring(self.own_slot);
        }
    }

    fn drain(&mut self, take: &mut dyn FnMut(&[u8]) -> bool) -> Result<(), Garbled> {
        let lap_end = self.read + self.incoming.bytes as u64;
        while let Some(len) = self.incoming.frame_len(self.read).filter(|_| self.read < lap_end) {
            if len > HEADER_BYTES + self.incoming.payload_bytes_max() {
                return Err(Garbled("a frame is longer than its ring allows"));
            }
            // SAFETY: the frame fits at that address, and the writer leaves it alone until we free it.
            let frame =
                unsafe { std::slice::from_raw_parts(self.incoming.address(self.read).add(STAMP_BYTES), len) };
            if !take(frame) {
                break;
            }
            self.read += stride(len);
            self.free();
        }
        Ok(())
    }
}
