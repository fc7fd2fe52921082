//! The agent's end of its connection to one rank.

use cutline_protocol::rank::{FromRank, PACKET_BYTES_MAX, ToRank};
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use std::io::{self, IoSlice};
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
    pub(super) async fn receive(&self) -> Option<FromRank> {
        let mut packet = [0; PACKET_BYTES_MAX];
        let receiving = |socket: &OwnedFd| Ok(rustix::net::recv(socket, &mut packet, RecvFlags::DONTWAIT)?.0);
        let len = self.0.async_io(Interest::READABLE, receiving).await.ok()?;
        postcard::from_bytes(&packet[..len]).ok()
    }
}

/// Makes a descriptor non-blocking, and hands it to the event loop.
pub(super) fn watch(fd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    rustix::io::ioctl_fionbio(&fd, true)?;
    // SAFETY: an `OwnedFd` stays open, under the same number, for as long as the `AsyncFd` holds it.
    Ok(unsafe { AsyncFd::register(fd) }?)
}
