//! The agent's end of its connection to one rank.

use cutline_protocol::processes::PROCESSES_MAX;
use cutline_protocol::rank::{FromRank, PACKET_BYTES_MAX, ToRank};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[derive(Clone)]
pub(super) struct Socket(Arc<AsyncFd<OwnedFd>>);

impl Socket {
    /// Returns the rank's end too.
    pub(super) fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(Arc::new(watch(ours)?)), theirs))
    }

    /// Never waits: a rank whose queue is full has been stopped for hundreds of messages.
    pub(super) fn send(&self, message: &ToRank, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let packet = postcard::to_stdvec(message).expect("messages are plain data");
        let mut space = vec![MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(descriptors.len()))];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            extras.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        rustix::net::sendmsg(
            &*self.0,
            &[IoSlice::new(&packet)],
            &mut extras,
            SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
        )?;
        Ok(())
    }

    /// `None` once the rank is gone.
    pub(super) async fn receive(&self) -> Option<(FromRank, Vec<OwnedFd>)> {
        let (mut packet, mut descriptors) = ([0; PACKET_BYTES_MAX], Vec::new());
        let receiving = |socket: &OwnedFd| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(PROCESSES_MAX))];
            let mut extras = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let received =
                rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut packet)], &mut extras, flags)?;
            for extra in extras.drain() {
                if let RecvAncillaryMessage::ScmRights(passed) = extra {
                    descriptors.extend(passed);
                }
            }
            Ok(received.bytes)
        };
        let len = self.0.async_io(Interest::READABLE, receiving).await.ok()?;
        Some((postcard::from_bytes(&packet[..len]).ok()?, descriptors))
    }
}

/// For [`TREE_FD`](cutline_guest::TREE_FD). It is connected to itself, so only those who have it can send to it.
pub(super) fn tree_socket() -> io::Result<OwnedFd> {
    let socket =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    // The kernel picks a name, which is no file.
    rustix::net::bind(&socket, &rustix::net::SocketAddrUnix::new_unnamed())?;
    rustix::net::connect(&socket, &rustix::net::getsockname(&socket)?)?;
    // Anybody could have sent something in between.
    while rustix::net::recv(&socket, &mut [0_u8; 0], RecvFlags::DONTWAIT).is_ok() {}
    Ok(socket)
}

/// Makes a descriptor non-blocking, and hands it to the event loop.
pub(super) fn watch(fd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    rustix::io::ioctl_fionbio(&fd, true)?;
    // SAFETY: an `OwnedFd` stays open, under the same number, for as long as the `AsyncFd` holds it.
    Ok(unsafe { AsyncFd::register(fd) }?)
}
