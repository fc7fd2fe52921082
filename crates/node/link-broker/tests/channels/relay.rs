//! A bad network: TCP connections pass through here, and are reset, silenced or damaged on request.

use rustix::net::sockopt::set_socket_linger;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Relay {
    listeners: Mutex<Vec<TcpListener>>,
    streams: Mutex<Vec<TcpStream>>,
    pub connections: AtomicUsize,
    /// If not zero, a connection is reset when it has carried some number of bytes below this one way.
    pub lifetime_bytes_max: AtomicUsize,
    /// So many bytes vanish from the middle of whatever passes next.
    pub bytes_to_lose: AtomicUsize,
}

impl Relay {
    /// An address that leads to `target`.
    pub(crate) fn front(self: &Arc<Self>, target: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, relay) = (listener.local_addr().unwrap(), self.clone());
        self.listeners.lock().unwrap().push(listener.try_clone().unwrap());
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let Ok(callee) = TcpStream::connect(target) else { return };
                let number = relay.connections.fetch_add(1, Relaxed);
                for (from, to) in [(&caller, &callee), (&callee, &caller)] {
                    let (relay, from, to) =
                        (relay.clone(), from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || relay.carry(number as u64, from, to));
                }
            }
        });
        address
    }

    /// The present connections die without a word, for good. New ones fail too, until `heal`.
    pub(crate) fn cut(&self) {
        self.listeners.lock().unwrap().iter().for_each(|listener| let_through(listener, false));
        self.streams.lock().unwrap().iter().for_each(|stream| let_through(stream, false));
    }

    pub(crate) fn heal(&self) {
        self.listeners.lock().unwrap().iter().for_each(|listener| let_through(listener, true));
    }

    fn carry(&self, seed: u64, mut from: TcpStream, mut to: TcpStream) {
        let lifetime_bytes = match self.lifetime_bytes_max.load(Relaxed) {
            0 => {
                self.streams.lock().unwrap().push(from.try_clone().unwrap());
                usize::MAX
            }
            max => fastrand::Rng::with_seed(seed).usize(..max),
        };
        to.set_nodelay(true).unwrap();
        let (mut buffer, mut source) = (vec![0; 1 << 16], (&mut from).take(lifetime_bytes as u64));
        while let Ok(len @ 1..) = source.read(&mut buffer) {
            let lost = self.bytes_to_lose.swap(0, Relaxed).min(len / 2);
            if to.write_all(&[&buffer[..len / 2], &buffer[len / 2 + lost..len]].concat()).is_err() {
                break;
            }
        }
        for stream in [from, to] {
            let _ = set_socket_linger(&stream, Some(Duration::ZERO));
            let _ = stream.shutdown(Shutdown::Both);
        }
    }
}

/// A socket filter drops packets before TCP sees them, as a dead cable would, and needs no privilege.
fn let_through(socket: &impl AsRawFd, packets: bool) {
    let verdict = if packets { u32::MAX } else { 0 };
    let mut filter =
        libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: verdict };
    let program = libc::sock_fprog { len: 1, filter: &raw mut filter };
    let (fd, value, len) = (socket.as_raw_fd(), (&raw const program).cast(), size_of_val(&program) as u32);
    // SAFETY: the option's value is a program of one instruction, which the kernel copies.
    let result = unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, len) };
    assert_eq!(result, 0);
}
