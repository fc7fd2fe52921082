//! A link between nodes: one TCP connection after another.
//!
//! Each frame travels in a numbered *packet*, which is kept until the peer has acknowledged it. On a new
//! connection all that is kept is sent again, and the peer drops what it has seen. Acknowledgements ride on
//! packets going the other way, empty ones if need be.

use super::kept::{Kept, Packet};
use super::{FRAME_BYTES_MAX, Link, PAYLOAD_BYTES_MAX, Taker};
use crate::fault::Garbled;
use crate::frame::{Frame, HEADER_BYTES, Header};
use cutline_guest::private::Fd;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::{self, Errno, IoSliceMut};
use rustix::net::{self, RecvAncillaryBuffer, RecvFlags, Shutdown};
use std::sync::Arc;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Enough to fill 100 Gbit/s over a round trip of 300 microseconds.
const KEPT_BYTES_MAX: usize = 4 << 20;
/// One write takes about this much, and no more is taken while the socket is full.
const UNSENT_BYTES_MAX: usize = 256 << 10;
const UNACKNOWLEDGED_BYTES_MAX: usize = 256 << 10;
/// The buffer for reading starts small, since most peers say little.
const INPUT_BYTES_MIN: usize = 4 << 10;
const INPUT_BYTES_MAX: usize = 256 << 10;

/// All of a packet that comes before its payload.
const HEAD_BYTES: usize = size_of::<Prefix>() + HEADER_BYTES;
const READS_PER_DRAIN: usize = 16;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Prefix {
    frame_len: u32,
    /// Repeated behind the frame, so that one that has lost or gained bytes is never delivered.
    check: u32,
    number: u64,
    /// How many packets the sender has taken from the other direction.
    acknowledged: u64,
}

impl Prefix {
    fn new(frame_len: u32, number: u64, acknowledged: u64) -> Self {
        let mix = |hash: u64, word: u64| (hash.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let check = ([frame_len.into(), number, acknowledged].into_iter().fold(1, mix) >> 32) as u32;
        Self { frame_len, check, number, acknowledged }
    }

    fn is_sound(&self) -> bool {
        self.check == Self::new(self.frame_len, self.number, self.acknowledged).check
            && self.frame_len as usize <= FRAME_BYTES_MAX
    }
}

pub(crate) struct SocketLink {
    epoll: Arc<Fd>,
    token: u64,
    socket: Option<Fd>,
    connection_number: u64,
    has_broken: bool,
    /// The socket took no more, and epoll has been asked to say when it will.
    is_full: bool,
    kept: Kept,
    input: Vec<u8>,
    input_len: usize,
    /// So much of the first packet's payload is in its final place instead.
    placed_len: usize,
    is_input_busy: bool,
    taken: u64,
    unacknowledged_bytes: usize,
}

impl SocketLink {
    /// The link's sockets will appear in `epoll` as `token`.
    pub(crate) fn new(epoll: Arc<Fd>, token: u64) -> Self {
        Self {
            epoll,
            token,
            socket: None,
            connection_number: 0,
            has_broken: false,
            is_full: false,
            kept: Kept::default(),
            input: vec![0; INPUT_BYTES_MIN],
            input_len: 0,
            placed_len: 0,
            is_input_busy: false,
            taken: 0,
            unacknowledged_bytes: 0,
        }
    }

    fn next_prefix(&mut self, frame_len: usize) -> Prefix {
        self.unacknowledged_bytes = 0;
        Prefix::new(frame_len as u32, self.kept.next_number(), self.taken)
    }

    fn enqueue(&mut self, header: &[u8], payload: &[u8]) {
        let prefix = self.next_prefix(header.len() + payload.len());
        self.kept.push(Packet::Owned([prefix.as_bytes(), header, payload, prefix.check.as_bytes()].concat()));
    }

    fn hang_up(&mut self) {
        // Closing is not enough: a child of the program may hold the socket too.
        if let Some(socket) = self.socket.take() {
            let _ = epoll::delete(&self.epoll, &socket);
            let _ = net::shutdown(&socket, Shutdown::Both);
        }
        (self.has_broken, self.is_full) = (true, false);
    }

    /// A long message is read straight into its place, one packet at a time. True if there may be more of it.
    fn read(&mut self, place: Option<(Header, *mut [u8])>) -> bool {
        if let Some((header, place)) = place {
            if self.input_len < HEAD_BYTES {
                return self.receive(&mut [], HEAD_BYTES) == Ok(true);
            }
            if let Some(unfilled) = self.unfilled(&header, place) {
                // SAFETY: the taker's place is ours to write to.
                let unfilled = unsafe { &mut *unfilled };
                // This fails if a snapshot has write-protected the place, which a store of our own will undo.
                if let Ok(is_flowing) = self.receive(unfilled, 2 * HEAD_BYTES + size_of::<u32>()) {
                    return is_flowing;
                }
            }
        }
        if self.receive(&mut [], self.input.len()) == Ok(true) {
            self.input.resize((self.input.len() * 4).min(INPUT_BYTES_MAX), 0);
        }
        false
    }

    /// If the first packet's payload belongs in `place` and has not all come: moves what has, and returns the rest.
    fn unfilled(&mut self, wanted: &Header, place: *mut [u8]) -> Option<*mut [u8]> {
        let (prefix, frame) = Prefix::read_from_prefix(&self.input[..self.input_len]).ok()?;
        let (header, arrived) = Frame::split(frame).ok()?;
        if header != wanted || !prefix.is_sound() || prefix.number != self.taken {
            return None;
        }
        // SAFETY: the taker's place is ours to write to.
        let payload =
            unsafe { &mut *place }.get_mut(..(prefix.frame_len as usize).checked_sub(HEADER_BYTES)?)?;
        let (filled, unfilled) = payload[self.placed_len..].split_at_mut_checked(arrived.len())?;
        filled.copy_from_slice(arrived);
        (self.placed_len, self.input_len) = (self.placed_len + arrived.len(), HEAD_BYTES);
        Some(unfilled)
    }

    /// Fills `place`, and then the input up to `input_end`. True if that much was there. Fails only for a bad place.
    fn receive(&mut self, place: &mut [u8], input_end: usize) -> io::Result<bool> {
        let Some(socket) = self.socket.as_ref().filter(|_| self.input_len < input_end) else {
            return Ok(false);
        };
        let (place_len, input) = (place.len(), &mut self.input[self.input_len..input_end]);
        let received = if place.is_empty() {
            net::recv(socket, input, RecvFlags::DONTWAIT).map(|(len, _)| len)
        } else {
            let mut slices = [IoSliceMut::new(place), IoSliceMut::new(input)];
            net::recvmsg(socket, &mut slices, &mut RecvAncillaryBuffer::default(), RecvFlags::DONTWAIT)
                .map(|it| it.bytes)
        };
        match received {
            Ok(len @ 1..) => {
                self.placed_len += len.min(place_len);
                self.input_len += len.saturating_sub(place_len);
                self.is_input_busy = true;
            }
            Err(Errno::AGAIN | Errno::INTR) => {}
            Err(Errno::FAULT) if place_len > 0 => return Err(Errno::FAULT),
            Ok(_) | Err(_) => self.hang_up(),
        }
        Ok(self.input_len == input_end)
    }

    /// Hands over the packets that are whole. False if one was refused.
    fn unpack(&mut self, taker: &mut dyn Taker) -> Result<bool, Garbled> {
        let (mut rest, mut is_welcome) = (&self.input[..self.input_len], true);
        while let Ok((prefix, after)) = Prefix::read_from_prefix(rest) {
            if !prefix.is_sound()
                || prefix.number > self.taken
                || prefix.acknowledged > self.kept.next_number()
            {
                return Err(Garbled("a packet's length or number is wrong"));
            }
            let Some((frame, after)) = after.split_at_checked(prefix.frame_len as usize - self.placed_len)
            else {
                break;
            };
            let Ok((check, after)) = u32::read_from_prefix(after) else { break };
            if check != prefix.check {
                return Err(Garbled("a packet does not end where it should"));
            }
            self.kept.acknowledge(prefix.acknowledged);
            if prefix.number == self.taken {
                is_welcome = frame.is_empty() || show(frame, self.placed_len, taker)?;
                if !is_welcome {
                    break;
                }
                (self.taken, self.placed_len) = (self.taken + 1, 0);
                self.unacknowledged_bytes += prefix.frame_len as usize;
            }
            rest = after;
        }
        let left = self.input_len - rest.len()..self.input_len;
        self.input_len = left.len();
        self.input.copy_within(left, 0);
        Ok(is_welcome)
    }
}

/// `frame` lacks the first `placed_len` bytes of its payload.
fn show(frame: &[u8], placed_len: usize, taker: &mut dyn Taker) -> Result<bool, Garbled> {
    let (header, arrived) = Frame::split(frame)?;
    if placed_len == 0 {
        return Ok(taker.take(header, arrived));
    }
    let (_, place) = taker.place().expect("a place stays until its frame is taken");
    // SAFETY: the taker's place is ours to write to.
    let payload = &mut unsafe { &mut *place }[..placed_len + arrived.len()];
    payload[placed_len..].copy_from_slice(arrived);
    Ok(taker.take(header, payload))
}

impl Link for SocketLink {
    fn payload_bytes_max(&self) -> usize {
        PAYLOAD_BYTES_MAX
    }

    fn has_room(&mut self, _: usize) -> bool {
        if self.kept.unsent_bytes >= UNSENT_BYTES_MAX {
            self.flush();
        }
        self.kept.unsent_bytes < UNSENT_BYTES_MAX && self.kept.bytes < KEPT_BYTES_MAX
    }

    fn push(&mut self, header: &Header, payload: &[u8]) {
        self.enqueue(header, payload);
    }

    unsafe fn lend(&mut self, header: &Header, payload: &[u8]) {
        let prefix = self.next_prefix(header.len() + payload.len());
        let (head, tail) = ([prefix.as_bytes(), header].concat(), prefix.check.to_ne_bytes());
        self.kept.push(Packet::Borrowed { head, payload, tail });
    }

    fn borrowed_count(&self) -> usize {
        self.kept.borrowed_count()
    }

    fn give_back(&mut self) {
        self.kept.give_back();
    }

    fn is_costly_to_flush(&self) -> bool {
        true
    }

    fn flush(&mut self) {
        if self.unacknowledged_bytes >= UNACKNOWLEDGED_BYTES_MAX {
            self.enqueue(&[], &[]);
        }
        let Some(socket) = &self.socket else { return };
        while self.kept.unsent_bytes > 0 {
            match self.kept.write(socket) {
                Ok(()) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => break,
                // A bad buffer is the program's crash, and no reason to dial again.
                Err(Errno::FAULT) if self.kept.give_back() => {}
                Err(_) => return self.hang_up(),
            }
        }
        if self.is_full != (self.kept.unsent_bytes > 0) {
            self.is_full = !self.is_full;
            let interest = if self.is_full { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            if epoll::modify(&self.epoll, socket, EventData::new_u64(self.token), interest).is_err() {
                self.hang_up();
            }
        }
    }

    fn drain(&mut self, taker: &mut dyn Taker) -> Result<(), Garbled> {
        for _ in 0..READS_PER_DRAIN {
            let is_flowing = self.read(taker.place());
            if !(self.unpack(taker)? && is_flowing) {
                break;
            }
        }
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        self.kept.unsent_bytes > 0
    }

    fn tidy(&mut self) {
        if self.unacknowledged_bytes >= INPUT_BYTES_MIN {
            self.enqueue(&[], &[]);
        }
        if !std::mem::take(&mut self.is_input_busy) && self.input_len == 0 {
            self.input.truncate(INPUT_BYTES_MIN);
            self.input.shrink_to_fit();
        }
    }

    fn poll_broken(&mut self) -> Option<u64> {
        std::mem::take(&mut self.has_broken).then_some(self.connection_number)
    }

    fn reconnect(&mut self, number: u64, connection: Fd) -> io::Result<()> {
        if number > self.connection_number {
            self.hang_up();
            epoll::add(&self.epoll, &connection, EventData::new_u64(self.token), EventFlags::IN)?;
            (self.socket, self.connection_number, self.has_broken) = (Some(connection), number, false);
            (self.input_len, self.placed_len) = (0, 0);
            self.kept.rewind();
        }
        Ok(())
    }
}
