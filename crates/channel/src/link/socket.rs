//! A link between nodes: one TCP connection after another.
//!
//! Each frame travels in a numbered *packet*, which is kept until the peer has acknowledged it. On a new
//! connection all that is kept is sent again, and the peer drops what it has seen. Acknowledgements ride on
//! packets going the other way, empty ones if need be.

use super::kept::{Kept, Packet};
use super::{FRAME_BYTES_MAX, Link, PAYLOAD_BYTES_MAX};
use crate::fault::Garbled;
use crate::frame::Header;
use cutline_guest::private::Fd;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::{self, Errno};
use rustix::net::{self, RecvFlags, Shutdown};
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

    fn read(&mut self) {
        let Some(socket) = self.socket.as_ref().filter(|_| self.input_len < self.input.len()) else { return };
        match net::recv(socket, &mut self.input[self.input_len..], RecvFlags::DONTWAIT) {
            Ok((len @ 1.., _)) => self.input_len += len,
            Err(Errno::AGAIN | Errno::INTR) => {}
            Ok(_) | Err(_) => self.hang_up(),
        }
        self.is_input_busy = true;
        if self.input_len == self.input.len() {
            self.input.resize((self.input.len() * 4).min(INPUT_BYTES_MAX), 0);
        }
    }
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

    fn drain(&mut self, take: &mut dyn FnMut(&[u8]) -> bool) -> Result<(), Garbled> {
        self.read();
        let mut rest = &self.input[..self.input_len];
        while let Ok((prefix, after)) = Prefix::read_from_prefix(rest) {
            if !prefix.is_sound()
                || prefix.number > self.taken
                || prefix.acknowledged > self.kept.next_number()
            {
                return Err(Garbled("a packet's length or number is wrong"));
            }
            let Some((frame, after)) = after.split_at_checked(prefix.frame_len as usize) else { break };
            let Ok((check, after)) = u32::read_from_prefix(after) else { break };
            if check != prefix.check {
                return Err(Garbled("a packet does not end where it should"));
            }
            self.kept.acknowledge(prefix.acknowledged);
            if prefix.number == self.taken {
                if !frame.is_empty() && !take(frame) {
                    break;
                }
                self.taken += 1;
                self.unacknowledged_bytes += frame.len();
            }
            rest = after;
        }
        let left = self.input_len - rest.len()..self.input_len;
        self.input_len = left.len();
        self.input.copy_within(left, 0);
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
            self.input_len = 0;
            self.kept.rewind();
        }
        Ok(())
    }
}
