//! One message on a local socket, with descriptors riding along.

use cutline_guest::private::Fd;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::io::{self, Errno, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;

/// The kernel's limit.
pub(crate) const DESCRIPTORS_MAX: usize = 253;

pub(crate) fn send(
    socket: impl AsFd,
    message: &impl Serialize,
    descriptors: &[BorrowedFd],
) -> io::Result<()> {
    let packet = postcard::to_stdvec(message).expect("messages are plain data");
    let mut space = vec![MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(descriptors.len()))];
    let mut extras = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        extras.push(SendAncillaryMessage::ScmRights(descriptors));
    }
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(&packet)], &mut extras, SendFlags::NOSIGNAL)).map(drop)
}

/// Fails with `EPIPE` once the other end has hung up. Descriptors for which there is no room are missing.
pub(crate) fn receive<T: DeserializeOwned>(socket: impl AsFd, flags: RecvFlags) -> io::Result<(T, Vec<Fd>)> {
    let (_, len) = recv(&socket, &mut [0_u8; 0], flags | RecvFlags::PEEK | RecvFlags::TRUNC)?;
    if len == 0 {
        return Err(Errno::PIPE);
    }
    let mut packet = vec![0; len];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(&mut packet)], &mut extras, flags | RecvFlags::CMSG_CLOEXEC)?;
    let mut descriptors = Vec::new();
    for extra in extras.drain() {
        if let RecvAncillaryMessage::ScmRights(passed) = extra {
            descriptors.extend(passed.filter_map(|fd| Fd::adopt(fd).ok()));
        }
    }
    Ok((postcard::from_bytes(&packet).map_err(|_| Errno::PROTO)?, descriptors))
}
