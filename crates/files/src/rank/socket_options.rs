//! What a program has set on one of a pair of sockets. Plain settings come back, and the rest are refused.

use super::calls::raw;
use super::plumbing::checked;
use libc::*;
use rustix::fd::{AsRawFd, BorrowedFd};
use rustix::net::sockopt::{self, Timeout};
use std::io;
use std::time::Duration;

/// Each is one number.
const KEPT: [c_int; 9] = [
    SO_SNDBUF,
    SO_RCVBUF,
    SO_RCVLOWAT,
    SO_OOBINLINE,
    SO_KEEPALIVE,
    SO_REUSEADDR,
    SO_BROADCAST,
    SO_DONTROUTE,
    SO_PRIORITY,
];

/// Each makes a message tell who sent it, or when. After a restore that would be cutline, just now.
const STAMPS: [c_int; 6] =
    [SO_PASSCRED, SO_PASSSEC, SO_PASSPIDFD, SO_TIMESTAMP, SO_TIMESTAMPNS, SO_TIMESTAMPING];

#[derive(Debug, Default)]
pub(super) struct Options {
    numbers: Vec<(c_int, c_int)>,
    linger: Option<Duration>,
}

impl Options {
    pub(super) fn of(socket: BorrowedFd) -> Self {
        let numbers = KEPT.into_iter().filter_map(|name| Some((name, option(socket, name)?))).collect();
        Self { numbers, linger: sockopt::socket_linger(socket).ok().flatten() }
    }

    pub(super) fn give_to(&self, socket: BorrowedFd) -> io::Result<()> {
        for &(name, value) in
            self.numbers.iter().filter(|(name, value)| option(socket, *name) != Some(*value))
        {
            // The kernel doubles the size that it is given.
            set_option(socket, name, if matches!(name, SO_SNDBUF | SO_RCVBUF) { value / 2 } else { value })?;
        }
        Ok(sockopt::set_socket_linger(socket, self.linger)?)
    }
}

/// What a socket has that would not come back. A wait with a timeout would even show a cut, as `EINTR`.
pub(super) fn oddity(socket: BorrowedFd, fdinfo: &str) -> Option<&'static str> {
    let has_timeout = |which| sockopt::socket_timeout(socket, which).is_ok_and(|it| it.is_some());
    if fdinfo.lines().filter_map(|line| line.strip_prefix("scm_fds:")).any(|count| count.trim() != "0") {
        Some("descriptors waiting in a socket")
    } else if has_timeout(Timeout::Recv) || has_timeout(Timeout::Send) {
        Some("a socket with a timeout")
    } else if STAMPS.into_iter().any(|name| option(socket, name).is_some_and(|value| value != 0)) {
        Some("a socket that stamps messages with their sender or time")
    } else if peek_offset(socket).is_some() {
        Some("a socket with an offset for peeking")
    } else {
        None
    }
}

pub(super) fn peek_offset(socket: BorrowedFd) -> Option<c_int> {
    option(socket, SO_PEEK_OFF).filter(|offset| *offset >= 0)
}

/// None if this kernel has no such option.
fn option(socket: BorrowedFd, name: c_int) -> Option<c_int> {
    let (mut value, mut len): (c_int, socklen_t) = (0, 4);
    let (fd, level) = (socket.as_raw_fd() as usize, SOL_SOCKET as usize);
    let arguments = [fd, level, name as usize, &raw mut value as usize, &raw mut len as usize, 0];
    checked(raw(SYS_getsockopt, arguments)).ok().map(|_| value)
}

pub(super) fn set_option(socket: BorrowedFd, name: c_int, value: c_int) -> io::Result<()> {
    let (fd, level) = (socket.as_raw_fd() as usize, SOL_SOCKET as usize);
    checked(raw(SYS_setsockopt, [fd, level, name as usize, &raw const value as usize, 4, 0])).map(drop)
}
