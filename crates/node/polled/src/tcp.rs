//! What the kernel does for a connection while its threads sleep between doses.
//!
//! A kernel that refuses any of this only makes a copy slower, or less considerate. So no failure is reported.

use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

/// With eight connections, this takes all that 10 Gbit/s bring from one dose to the next.
const BUFFER_BYTES: u32 = 4 << 20;

/// What the kernel knows of one end of a connection. What it does not tell is zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    /// Since the connection was made, whether or not they have been read.
    pub arrived_bytes: u64,
    /// A running mean.
    pub round_trip: Duration,
    pub least_round_trip: Duration,
    pub packet_bytes: u32,
    /// The window that the other end has given this one.
    pub allowed_bytes: u32,
}

pub fn facts(stream: &TcpStream) -> Facts {
    // SAFETY: it has only numbers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut bytes) = (stream.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most so many bytes, and the socket is open.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes)
    };
    Facts {
        arrived_bytes: info.tcpi_bytes_received,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        packet_bytes: info.tcpi_advmss,
        allowed_bytes: info.tcpi_snd_wnd,
    }
}

/// The peer may have no more than this on its way. The kernel may forget that at any time.
pub fn bound_window(stream: &TcpStream, bytes: u32) {
    set(stream, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, bytes);
}

/// A high low-water mark makes the kernel grow the buffer, beyond what `SO_RCVBUF` may ask for.
pub fn grow_receive_buffer(stream: &TcpStream) {
    set(stream, libc::SOL_SOCKET, libc::SO_RCVLOWAT, BUFFER_BYTES);
    set(stream, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
}

/// False if the machine does not allow that. The buffer is then left for the kernel to size.
pub fn grow_send_buffer(stream: &TcpStream) -> bool {
    // The kernel doubles what it is asked for.
    let (bytes, allowed) = (BUFFER_BYTES / 2, std::fs::read_to_string("/proc/sys/net/core/wmem_max"));
    let is_allowed = allowed.is_ok_and(|it| it.trim().parse().is_ok_and(|most: u32| most >= bytes));
    is_allowed.then(|| set(stream, libc::SOL_SOCKET, libc::SO_SNDBUF, bytes)).is_some()
}

fn set(stream: &TcpStream, level: i32, option: i32, value: u32) {
    let value = value.min(i32::MAX as u32);
    // SAFETY: the kernel reads four bytes, and the socket is open.
    unsafe { libc::setsockopt(stream.as_raw_fd(), level, option, (&raw const value).cast(), 4) };
}
