//! The packets that the other end of a socket may not have yet.
//!
//! A long payload is only *borrowed* at first. It is written from where it lies, and with luck acknowledged before
//! its owner wants it back, so that it is never copied.

use cutline_guest::private::Fd;
use rustix::io::{self, IoSlice};
use rustix::net::{self, SendAncillaryBuffer, SendFlags};
use std::collections::VecDeque;

const SLICES_PER_WRITE: usize = 64;

pub(super) enum Packet {
    Owned(Vec<u8>),
    Borrowed { head: Vec<u8>, payload: *const [u8], tail: [u8; 4] },
}

// SAFETY: the payload is lent to the link, not to one thread.
unsafe impl Send for Packet {}

impl Packet {
    fn parts(&self) -> [&[u8]; 3] {
        match self {
            Self::Owned(bytes) => [bytes, &[], &[]],
            // SAFETY: `Link::lend` vouches for the payload until it is given back, and it has not been.
            Self::Borrowed { head, payload, tail } => [head, unsafe { &**payload }, tail],
        }
    }

    fn len(&self) -> usize {
        self.parts().iter().map(|part| part.len()).sum()
    }
}

#[derive(Default)]
pub(super) struct Kept {
    packets: VecDeque<Packet>,
    first_number: u64,
    /// The numbers of those that are borrowed, oldest first.
    borrowed: VecDeque<u64>,
    pub bytes: usize,
    /// The present connection has been given so many whole packets, and so much of the next.
    written: (usize, usize),
    pub unsent_bytes: usize,
}

impl Kept {
    pub(super) fn next_number(&self) -> u64 {
        self.first_number + self.packets.len() as u64
    }

    pub(super) fn push(&mut self, packet: Packet) {
        if matches!(packet, Packet::Borrowed { .. }) {
            self.borrowed.push_back(self.next_number());
        }
        self.bytes += packet.len();
        self.unsent_bytes += packet.len();
        self.packets.push_back(packet);
    }

    pub(super) fn borrowed_count(&self) -> usize {
        self.borrowed.len()
    }

    /// Copies the oldest borrowed payload. False if there is none.
    pub(super) fn give_back(&mut self) -> bool {
        let Some(number) = self.borrowed.pop_front() else { return false };
        let packet = &mut self.packets[(number - self.first_number) as usize];
        *packet = Packet::Owned(packet.parts().concat());
        true
    }

    pub(super) fn write(&mut self, socket: &Fd) -> io::Result<()> {
        let (whole, part) = self.written;
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        let len = match &self.packets[whole] {
            Packet::Owned(only) if whole + 1 == self.packets.len() => {
                net::send(socket, &only[part..], flags)?
            }
            _ => {
                let parts =
                    self.packets.range(whole..).flat_map(Packet::parts).filter(|part| !part.is_empty());
                let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
                let count =
                    slices.iter_mut().zip(parts).map(|(slice, part)| *slice = IoSlice::new(part)).count();
                let mut slices = &mut slices[..count];
                IoSlice::advance_slices(&mut slices, part);
                net::sendmsg(socket, slices, &mut SendAncillaryBuffer::default(), flags)?
            }
        };
        self.unsent_bytes -= len;
        self.written.1 += len;
        while let Some(packet) = self.packets.get(self.written.0).filter(|next| next.len() <= self.written.1)
        {
            self.written = (self.written.0 + 1, self.written.1 - packet.len());
        }
        Ok(())
    }

    pub(super) fn acknowledge(&mut self, count: u64) {
        // A packet that is half written has to be finished, even if an earlier connection delivered it.
        while self.first_number < count && (self.written.0 > 0 || self.written.1 == 0) {
            let len = self.packets.pop_front().map_or(0, |packet| packet.len());
            self.borrowed.pop_front_if(|number| *number == self.first_number);
            self.first_number += 1;
            self.bytes -= len;
            match self.written.0 {
                0 => self.unsent_bytes -= len,
                _ => self.written.0 -= 1,
            }
        }
    }

    pub(super) fn rewind(&mut self) {
        (self.written, self.unsent_bytes) = ((0, 0), self.bytes);
    }
}
