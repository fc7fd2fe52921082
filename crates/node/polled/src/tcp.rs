//! What the kernel does for a connection while its reader sleeps between doses.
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

fn set(stream: &TcpStream, level: i32, option: i32, value: u32) {
    let value = value.min(i32::MAX as u32);
    // SAFETY: the kernel reads four bytes, and the socket is open.
    unsafe { libc::setsockopt(stream.as_raw_fd(), level, option, (&raw const value).cast(), 4) };
}
