//! A pair of stream sockets from `socketpair`, with default options. Event loops such as Python's `asyncio` keep
//! one to wake themselves. Every other socket is unsupported, except the C library's connection to `sssd`.

use crate::error::{CaptureError, Unsupported};
use crate::kernel::{call, fdinfo, field, poll_now};
use rustix::event::PollFlags;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, Shutdown, SocketAddrAny, SocketAddrUnix};
use rustix::net::{SocketFlags, SocketType, sockopt};
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The inode of the other end, by the inode of each end. The kernel does not say which two sockets form a pair.
static PEERS: Mutex<BTreeMap<u64, u64>> = Mutex::new(BTreeMap::new());

const USER_DAEMON: &str = "/sss/pipes/nss";
const DNS_PORT: u16 = 53;
/// The highest `SOL_SOCKET` option that Linux 6.17 has.
const OPTION_MAX: c_int = 84;
/// These are no settings: they tell about the socket or its peer, or reading them has an effect.
const NOT_SETTINGS: [c_int; 11] = [
    libc::SO_ERROR,
    libc::SO_PEERCRED,
    libc::SO_PEERNAME,
    libc::SO_PEERSEC,
    libc::SO_INCOMING_CPU,
    libc::SO_MEMINFO,
    libc::SO_COOKIE,
    libc::SO_PEERGROUPS,
    libc::SO_NETNS_COOKIE,
    libc::SO_BUF_LOCK,
    libc::SO_PEERPIDFD,
];

fn peers() -> MutexGuard<'static, BTreeMap<u64, u64>> {
    PEERS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn inode(fd: BorrowedFd) -> io::Result<u64> {
    Ok(rustix::fs::fstat(fd)?.st_ino)
}

/// Call it after each `socketpair` of the rank, behind a shield.
pub fn note_socket_pair([one, other]: [BorrowedFd; 2]) -> io::Result<()> {
    let (one, other) = (inode(one)?, inode(other)?);
    peers().extend([(one, other), (other, one)]);
    Ok(())
}

/// The inodes of the pairs that this process has made, for the one that saves them.
pub fn socket_pairs() -> Vec<(u64, u64)> {
    peers().clone().into_iter().collect()
}

pub fn note_socket_pairs(pairs: &[(u64, u64)]) {
    peers().extend(pairs.iter().copied());
}

/// Runs `work` while no other thread holds a lock of this crate's, as `fork` needs.
pub fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    let _peers = peers();
    work()
}

/// Inode numbers from before a restore mean nothing after it.
pub fn forget_socket_pairs() {
    peers().clear();
}

#[derive(Debug)]
pub(crate) struct SocketPair([End; 2]);

#[derive(Debug, Default)]
struct End {
    /// None if the program has closed it.
    number: Option<RawFd>,
    unread: Vec<u8>,
    /// No more can arrive here.
    is_shut_down: bool,
}

impl SocketPair {
    /// What one end shows by itself.
    pub(crate) fn vet(fd: BorrowedFd) -> Result<(), CaptureError> {
        let is_nameless = |peer: SocketAddrAny| peer.addr_len() as usize == size_of::<libc::sa_family_t>();
        match rustix::net::getpeername(fd) {
            Ok(Some(peer)) if is_nameless(peer.clone()) => End::capture(fd).map(drop),
            _ if is_connected_to(fd, USER_DAEMON) => Ok(()),
            _ => Err(refusal_of_unpaired(fd)),
        }
    }

    /// `sockets` are all that the program has, by inode.
    pub(crate) fn capture_all(mut sockets: BTreeMap<u64, BorrowedFd>) -> Result<Vec<Self>, CaptureError> {
        let mut peers = peers();
        peers.retain(|inode, _| sockets.contains_key(inode));
        let mut pairs = Vec::new();
        while let Some((inode, one)) = sockets.pop_first() {
            // Most clusters look users up through this daemon. Its client stays connected after one `getpwuid`, and
            // connects again if it finds that the daemon has hung up. So that is what a restore shows it.
            if is_connected_to(one, USER_DAEMON) {
                pairs.push(Self([End { number: Some(one.as_raw_fd()), ..End::default() }, End::default()]));
                continue;
            }
            let Some(peer) = peers.get(&inode) else { return Err(refusal_of_unpaired(one)) };
            let first = End::capture(one)?;
            let second = match sockets.remove(peer) {
                Some(other) => End::capture(other)?,
                None if poll_now(one, PollFlags::empty())?.contains(PollFlags::HUP) => End::default(),
                None => return Err(refusal_of_unpaired(one)),
            };
            pairs.push(Self([first, second]));
        }
        Ok(pairs)
    }

    pub(crate) fn recreate(&self) -> io::Result<Vec<(RawFd, OwnedFd)>> {
        let fds = new_pair()?;
        note_socket_pair([fds[0].as_fd(), fds[1].as_fd()])?;
        for (end, sender) in self.0.iter().zip(fds.iter().rev()).filter(|(end, _)| !end.unread.is_empty()) {
            // How much fits depends on how it was split into writes. The kernel doubles the size that it is given.
            let default_bytes = sockopt::socket_send_buffer_size(sender)?;
            sockopt::set_socket_send_buffer_size(sender, default_bytes.max(end.unread.len()))?;
            if rustix::net::send(sender, &end.unread, SendFlags::empty())? < end.unread.len() {
                return Err(io::ErrorKind::WriteZero.into());
            }
            sockopt::set_socket_send_buffer_size(sender, default_bytes / 2)?;
        }
        for (_, fd) in self.0.iter().zip(&fds).filter(|(end, _)| end.is_shut_down) {
            rustix::net::shutdown(fd, Shutdown::Read)?;
        }
        Ok(self.0.iter().zip(fds).filter_map(|(end, fd)| Some((end.number?, fd))).collect())
    }
}

impl End {
    fn capture(fd: BorrowedFd) -> Result<Self, CaptureError> {
        let refuse = |resource: &str, cure| Err(Unsupported::descriptor(fd, resource, cure).into());
        if sockopt::socket_type(fd)? != SocketType::STREAM {
            return refuse("a socket pair for datagrams", "use SOCK_STREAM or a pipe");
        }
        if let Some(option) = changed_option(fd)? {
            return refuse(&format!("a socket pair with option {option} set"), "leave its options alone");
        }
        if rustix::net::getsockname(fd)?.addr_len() as usize > size_of::<libc::sa_family_t>() {
            return refuse("a socket pair that is bound to a name", "do not bind it");
        }
        // Kernels before 5.6 lack this field. There, the peek below stops short at most such messages.
        if field(&fdinfo(fd)?, "scm_fds:", 10).is_ok_and(|count| count > 0) {
            return refuse("descriptors waiting in a socket", "receive them at once");
        }
        let events = poll_now(fd, PollFlags::RDHUP | PollFlags::PRI)?;
        let mut unread = vec![0; rustix::io::ioctl_fionread(fd)? as usize];
        if events.intersects(PollFlags::PRI | PollFlags::ERR)
            || (!unread.is_empty()
                && rustix::net::recv(fd, &mut unread[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0
                    < unread.len())
        {
            return refuse("more than plain bytes waiting in a socket", "receive them at once, or close it");
        }
        Ok(Self { number: Some(fd.as_raw_fd()), unread, is_shut_down: events.contains(PollFlags::RDHUP) })
    }
}

fn new_pair() -> io::Result<[OwnedFd; 2]> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(rustix::net::socketpair(AddressFamily::UNIX, SocketType::STREAM, flags, None)?.into())
}

/// The first option in which `fd` differs from a new socket.
fn changed_option(fd: BorrowedFd) -> io::Result<Option<c_int>> {
    let read = |fd: BorrowedFd, option: c_int| {
        // A packet filter's length is counted in instructions of eight bytes.
        let (mut value, mut len) = ([0_u64; 16], 16 as libc::socklen_t);
        let (fd, level) = (fd.as_raw_fd() as usize, libc::SOL_SOCKET as usize);
        let arguments = [fd, level, option as usize, value.as_mut_ptr() as usize, &raw mut len as usize];
        // SAFETY: the kernel writes at most `len` bytes or instructions, and the new length.
        unsafe { call(libc::SYS_getsockopt, arguments) }.ok().map(|_| (value, len))
    };
    let [new, _peer] = new_pair()?;
    let mut settings = (1..=OPTION_MAX).filter(|option| !NOT_SETTINGS.contains(option));
    Ok(settings.find(|&option| read(fd, option) != read(new.as_fd(), option)))
}

fn is_connected_to(fd: BorrowedFd, end_of_path: &str) -> bool {
    let peer =
        rustix::net::getpeername(fd).ok().flatten().and_then(|peer| SocketAddrUnix::try_from(peer).ok());
    peer.is_some_and(|peer| peer.path_bytes().is_some_and(|path| path.ends_with(end_of_path.as_bytes())))
}

fn refusal_of_unpaired(fd: BorrowedFd) -> CaptureError {
    let peer = rustix::net::getpeername(fd).ok().flatten().and_then(|peer| SocketAddr::try_from(peer).ok());
    if peer.is_some_and(|peer| peer.port() == DNS_PORT) || is_connected_to(fd, "/nscd/socket") {
        return CaptureError::NameLookup;
    }
    let mut refusal =
        Unsupported::descriptor(fd, describe_socket(fd), "communicate through MPI or files instead");
    // A stream may be about to be connected, or have been reset. One that listens has been refused at that call.
    refusal.is_connection =
        sockopt::socket_type(fd) == Ok(SocketType::STREAM) || rustix::net::getpeername(fd).is_ok();
    refusal.into()
}

/// Names a socket in a message to the user.
pub fn describe_socket(fd: BorrowedFd) -> String {
    let show = |address: SocketAddrAny| match SocketAddr::try_from(address.clone()) {
        Ok(address) => address.to_string(),
        Err(_) => format!("{address:?}"),
    };
    match (rustix::net::getpeername(fd), rustix::net::getsockname(fd)) {
        (Ok(Some(peer)), _) => format!("a socket of its own, connected to {}", show(peer)),
        (_, Ok(own)) => format!("a socket of its own, at {}", show(own)),
        _ => "a socket of its own".into(),
    }
}
