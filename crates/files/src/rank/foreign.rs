//! What ties a rank to things outside the snapshot: children, sockets, devices and shared memory.
//!
//! Where the first use shows that something could not be restored, it is refused then. The cut finds the rest.

use super::kernel::{Arguments, blocking, borrow, path_to, raw};
use super::process::{hooks, is_rank, settings, yield_to_keeper};
use cutline_descriptors::{describe_socket, note_socket_pair};
use cutline_guest::{AGENT_FD, JOURNAL_FD, Shield};
use cutline_undo::identity::{Status, kernel_name};
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::FdFlags;
use rustix::net::{SocketType, sockopt};
use std::ffi::CStr;
use std::net::SocketAddr;

/// `wait4`.
pub(super) fn wait_for_child(arguments: Arguments) -> isize {
    let result = blocking(libc::SYS_wait4, arguments);
    if result > 0 {
        yield_to_keeper();
    }
    result
}

/// What a rank's children use is no concern, since no snapshot holds them.
fn refuse(what: impl FnOnce() -> String) {
    let _shield = Shield::raise();
    if is_rank() {
        (hooks().refuse)(&format!("{}, which no snapshot could restore", what()));
    }
}

/// For `execveat`: refuses a program that would run without the journal.
pub fn vet_program(folder: RawFd, path: &CStr) {
    let _shield = Shield::raise();
    let pass_on = |fd| rustix::io::fcntl_setfd(borrow(fd), FdFlags::empty());
    if pass_on(JOURNAL_FD).and(pass_on(AGENT_FD)).is_err() {
        (hooks().refuse)("has closed cutline's descriptors without the C library, and starts a program");
    }
    let (folder, flags) = (borrow(folder), OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC);
    let path = if path.is_empty() { path_to(folder) } else { path.into() };
    let Ok(file) = rustix::fs::openat(folder, path, flags, Mode::empty()) else {
        return;
    };
    let (mut head, path) = (vec![0; 4096], kernel_name(file.as_fd()).unwrap_or_default());
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    // Python asks the first where libraries are, and `ldd` runs the second.
    let is_harmless = name.starts_with("ldconfig") || name.starts_with("ld-");
    if rustix::io::pread(&file, &mut head[..], 0).is_ok()
        && is_static(&head) == Some(true)
        && !is_harmless
        && !settings().layout.excludes(&path)
    {
        let path = path.display();
        (hooks().refuse)(&format!(
            "starts {path}, which is statically linked, so its changes to files could not be rolled back; \
             if it makes none that matter, pass --exclude {path}"
        ));
    }
}

/// Whether a program that begins with `head` names no loader. None if it is no 64-bit ELF file.
fn is_static(head: &[u8]) -> Option<bool> {
    const HEADER_BYTES: usize = 56;
    head.strip_prefix(b"\x7fELF\x02")?;
    let start = usize::from_le_bytes(*head[32..].first_chunk()?);
    let count = usize::from(u16::from_le_bytes(*head[56..].first_chunk()?));
    let headers = head.get(start..)?.get(..count * HEADER_BYTES)?;
    Some(!headers.chunks(HEADER_BYTES).any(|header| header.starts_with(&libc::PT_INTERP.to_le_bytes())))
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

/// The keeper notes one working folder and one table of descriptors, its own.
pub(super) fn unshare(arguments: Arguments) -> isize {
    let result = raw(libc::SYS_unshare, arguments);
    if result == 0 && arguments[0] as i32 != 0 {
        refuse(|| "gives a thread surroundings of its own with unshare".into());
    }
    result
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
    let _shield = Shield::raise();
    let result = raw(libc::SYS_socketpair, arguments);
    if result == 0 && is_rank() {
        // SAFETY: the kernel has just stored two descriptors there.
        let ends = unsafe { *(arguments[3] as *const [RawFd; 2]) }.map(borrow);
        // A pair that is not noted is refused at the next snapshot, if it is still open.
        let _ = note_socket_pair(ends);
    }
    result
}

/// For a call that gets hold of something which the kernel keeps for several processes.
pub(super) fn refuse_shared(deed: &str, call: impl FnOnce() -> isize) -> isize {
    refuse(|| deed.into());
    call()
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
