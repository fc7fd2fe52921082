//! Hangs up on those who call etcd and prove nothing.
//!
//! etcd waits for ever for a caller's handshake, and takes no call once it is out of descriptors. So when it has
//! many, its parent borrows them, and shuts down the connections on which etcd has said no more than anybody can make
//! it say. A node that is caught in the middle of its handshake calls again.

use rustix::fd::{AsRawFd, OwnedFd};
use rustix::net::{Shutdown, shutdown};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Resource, getrlimit, pidfd_getfd, pidfd_open};
use std::{fs, io};

/// No group has this many true callers at one member for long.
const DESCRIPTORS_MAX: u64 = 2048;
/// More than etcd's part of a handshake.
const HANDSHAKE_BYTES: u64 = 4096;
/// A true caller's next message is due sooner.
const SILENCE_MS: u32 = 100;

/// `etcd` is a child that has not been waited for. This needs Linux 5.6.
pub(super) fn hang_up(etcd: Pid) -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    hang_up_beyond(etcd, DESCRIPTORS_MAX.min(limit / 2) as usize)
}

fn hang_up_beyond(etcd: Pid, descriptors_max: usize) -> io::Result<()> {
    let names = fs::read_dir(format!("/proc/{}/fd", etcd.as_raw_pid()))?.flatten().map(|it| it.file_name());
    let numbers = Vec::from_iter(names.filter_map(|name| name.to_str()?.parse::<i32>().ok()));
    if numbers.len() <= descriptors_max {
        return Ok(());
    }
    let process = pidfd_open(etcd, PidfdFlags::empty())?;
    let borrow = |number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok();
    let mut idle = Vec::from_iter(numbers.iter().filter_map(|it| Some((unproven(&borrow(*it)?)?, *it))));
    idle.sort();
    // Those that have been told least go first. A number may have been given to a new caller meanwhile.
    let surplus = idle.into_iter().take(numbers.len() - descriptors_max / 2);
    for socket in surplus.filter_map(|(_, number)| borrow(number)).filter(|it| unproven(it).is_some()) {
        let _ = shutdown(socket, Shutdown::Both);
    }
    Ok(())
}

/// How much etcd has sent, if this is a TCP connection that has stopped short of the end of its handshake.
fn unproven(socket: &OwnedFd) -> Option<u64> {
    /// The start of Linux's `tcp_info`.
    #[repr(C)]
    #[derive(Default)]
    struct Info {
        state: u8,
        _flags: [u8; 7],
        _counts: [u32; 9],
        since_sent_ms: u32,
        _more: [u64; 9],
        acknowledged_bytes: u64,
    }
    const ESTABLISHED: u8 = 1;
    let (mut info, mut len) = (Info::default(), size_of::<Info>() as libc::socklen_t);
    let (fd, into) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the call writes at most `len` bytes, and any bits are numbers.
    let result = unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut len) };
    let is_stalled = result == 0 && info.state == ESTABLISHED && info.since_sent_ms >= SILENCE_MS;
    Some(info.acknowledged_bytes).filter(|sent| is_stalled && *sent < HANDSHAKE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::process::{Command, Stdio};

    #[test]
    fn an_idle_caller_is_hung_up_on_and_one_that_has_been_served_is_not() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let call =
            || (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        let ((mut served, mut answering), (mut idle, waiting)) = (call(), call());
        answering.write_all(&[0; 5000]).and_then(|()| served.read_exact(&mut [0; 5000])).unwrap();
        while unproven(&waiting.try_clone().unwrap().into()).is_none() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let mut holder = Command::new("cat");
        holder
            .stdin(Stdio::piped())
            .stdout(OwnedFd::from(answering.try_clone().unwrap()))
            .stderr(OwnedFd::from(waiting));
        let mut child = holder.spawn().unwrap();
        hang_up_beyond(Pid::from_child(&child), 0).unwrap();
        idle.set_read_timeout(Some(std::time::Duration::from_secs(20))).unwrap();
        assert_eq!(idle.read(&mut [0]).unwrap(), 0);
        answering.write_all(&[1]).and_then(|()| served.read_exact(&mut [0])).unwrap();
        child.wait().unwrap();
    }
}
