//! What ties a rank to things outside the snapshot: sockets, devices and shared memory.
//!
//! Where the first use shows that something could not be restored, it is refused then. The cut finds the rest.

use super::kernel::{Arguments, blocking, borrow, raw};
use super::process::{hooks, is_rank, owns_memory};
use cutline_descriptors::{describe_socket, note_socket_pair};
use cutline_guest::CriticalSection;
use cutline_undo::identity::{Status, kernel_name};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::FileType;
use rustix::net::{SocketType, sockopt};
use std::ffi::CStr;
use std::net::SocketAddr;

/// The rank's other processes may use anything. Snapshots wait while they do.
fn refuse(what: impl FnOnce() -> String) {
    let _shield = CriticalSection::raise();
    if is_rank() {
        (hooks().refuse)(&format!("{}, which no snapshot could restore", what()));
    }
}

/// A local socket's name is a file, which stays when the socket has been closed.
pub(super) fn bind(arguments: Arguments) -> isize {
    let (call, [_, address, len, ..]) = (|| raw(libc::SYS_bind, arguments), arguments);
    let len = (len as u32 as usize).min(size_of::<libc::sockaddr_un>());
    if address == 0 {
        return call();
    }
    // SAFETY: the program passes an address of that length.
    let address = unsafe { std::slice::from_raw_parts(address as *const u8, len) };
    let Some(name @ [1..=255, ..]) = address.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes()) else {
        return call();
    };
    let mut path = [0; size_of::<libc::sockaddr_un>()];
    path[..name.len()].copy_from_slice(name);
    let path = CStr::from_bytes_until_nul(&path).expect("the buffer is longer than the name");
    match super::names::create((libc::AT_FDCWD, path), call, |_, _| call()) {
        error if error == -libc::EEXIST as isize => -libc::EADDRINUSE as isize,
        result => result,
    }
}

pub(super) fn listen(arguments: Arguments) -> isize {
    let result = raw(libc::SYS_listen, arguments);
    if result == 0 {
        refuse(|| format!("listens on {}", describe_socket(borrow(arguments[0] as RawFd))));
    }
    result
}

/// The C library's own brief connections, to name servers and local daemons, are let through.
pub(super) fn connect(arguments: Arguments) -> isize {
    const NAME_SERVICE_PORTS: [u16; 4] = [53, 111, 389, 636];
    let (result, fd) = (blocking(libc::SYS_connect, arguments), borrow(arguments[0] as RawFd));
    if result == 0
        && sockopt::socket_type(fd) == Ok(SocketType::STREAM)
        && let Ok(Some(Ok(peer))) = rustix::net::getpeername(fd).map(|peer| peer.map(SocketAddr::try_from))
        && !NAME_SERVICE_PORTS.contains(&peer.port())
    {
        refuse(|| format!("has {}", describe_socket(fd)));
    }
    result
}

/// Only here can it be learnt which two sockets belong together.
pub(super) fn socketpair(arguments: Arguments) -> isize {
    let _shield = CriticalSection::raise();
    let result = raw(libc::SYS_socketpair, arguments);
    if result == 0 && owns_memory() {
        // SAFETY: the kernel has just stored two descriptors there.
        let ends = unsafe { *(arguments[3] as *const [RawFd; 2]) }.map(borrow);
        // A pair that is not noted is refused at the next snapshot, if it is still open.
        let _ = note_socket_pair(ends);
    }
    result
}

/// `/dev/null`, `/dev/zero`, `/dev/full` and the two random ones have no state.
pub(super) fn is_stateless_device(status: Status) -> bool {
    status.kind() == FileType::CharacterDevice && matches!(status.device(), (1, 3 | 5 | 7 | 8 | 9))
}

pub(super) fn check_mapped_device(fd: BorrowedFd, status: Status) {
    if matches!(status.kind(), FileType::CharacterDevice | FileType::BlockDevice)
        && !is_stateless_device(status)
    {
        refuse(|| format!("maps the device {}", kernel_name(fd).unwrap_or_default().display()));
    }
}
