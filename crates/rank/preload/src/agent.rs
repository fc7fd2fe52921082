//! The rank's end of its connection to the agent.

use crate::streams::Streams;
use cutline_guest::AGENT_FD;
use cutline_guest::private::Fd;
use cutline_protocol::rank::{FromRank, PACKET_BYTES_MAX, ToRank, Welcome};
use rustix::fd::BorrowedFd;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, recvmsg, send};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;

const DESCRIPTORS_MAX: usize = 6;

pub(crate) enum Relation {
    Rank,
    Descendant,
    Stranger,
}

/// What comes with a welcome.
pub(crate) struct Parcel {
    pub(crate) link_broker: Fd,
    pub(crate) streams: Streams,
    /// Only after a restore.
    pub(crate) record: Option<Fd>,
}

pub(crate) fn socket() -> BorrowedFd<'static> {
    // SAFETY: the agent opens it for every rank, and the program is kept from closing it.
    unsafe { BorrowedFd::borrow_raw(AGENT_FD) }
}

/// The agent makes the rank the socket's owner, which lasts through `exec` and is not passed to children.
pub(crate) fn relation() -> Relation {
    let arguments = [AGENT_FD as usize, libc::F_GETOWN as usize];
    // SAFETY: this `fcntl` takes no pointer and changes nothing.
    match unsafe { cutline_guest::detour::syscall(libc::SYS_fcntl, arguments) } {
        owner if owner == rustix::process::getpid().as_raw_pid() as isize => Relation::Rank,
        0.. => Relation::Descendant,
        _ => Relation::Stranger,
    }
}

pub(crate) fn tell(message: &FromRank) {
    let packet = postcard::to_stdvec(message).expect("messages are plain data");
    // An agent that is gone is noticed by whoever listens to it next.
    let _ = retry_on_intr(|| send(socket(), &packet, SendFlags::NOSIGNAL));
}

/// Shortens a reason so that its message fits a packet.
pub(crate) fn brief(reason: impl ToString) -> String {
    let reason = reason.to_string();
    reason[..reason.floor_char_boundary(PACKET_BYTES_MAX / 2)].to_owned()
}

pub(crate) fn greet() -> io::Result<(Welcome, Parcel)> {
    tell(&FromRank::Hello);
    // Anything before the welcome was meant for the program that called `exec`.
    loop {
        let Some((ToRank::Welcome(welcome), descriptors)) = receive(RecvFlags::empty()) else { continue };
        let mut descriptors = descriptors.into_iter();
        let mut next =
            || descriptors.next().ok_or(io::Error::other("too few descriptors; raise `ulimit -n`"));
        let link_broker = next()?;
        let streams = Streams::new(next()?, [next()?, next()?, next()?])?;
        return Ok((welcome, Parcel { link_broker, streams, record: descriptors.next() }));
    }
}

/// Says that this rank is ready, and returns when all are.
pub(crate) fn await_run() {
    tell(&FromRank::Loaded);
    while !matches!(receive(RecvFlags::empty()), Some((ToRank::Run, _))) {}
}

pub(crate) fn poll() -> Option<(ToRank, Vec<Fd>)> {
    receive(RecvFlags::DONTWAIT)
}

fn receive(flags: RecvFlags) -> Option<(ToRank, Vec<Fd>)> {
    let mut packet = [0; PACKET_BYTES_MAX];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    let received =
        recvmsg(socket(), &mut [IoSliceMut::new(&mut packet)], &mut extras, flags | RecvFlags::CMSG_CLOEXEC);
    let len = match received {
        Ok(received) if received.bytes > 0 => received.bytes,
        Err(Errno::AGAIN | Errno::INTR) => return None,
        // A rank without an agent is nobody's, and must not go on changing files.
        _ => crate::ending::exit_now(128 + libc::SIGKILL),
    };
    let mut descriptors = Vec::new();
    for extra in extras.drain() {
        if let RecvAncillaryMessage::ScmRights(passed) = extra {
            descriptors.extend(passed.filter_map(|fd| Fd::adopt(fd).ok()));
        }
    }
    Some((postcard::from_bytes(&packet[..len]).expect("the agent is of this version"), descriptors))
}
