//! The Ethernet switch between guests. QEMU wraps each frame in a UDP datagram on the host's loopback.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

/// Where a frame has the last byte of its destination and of its source, which is the guest's number.
const DESTINATION: usize = 5;
const SOURCE: usize = 11;

pub(super) struct Switch {
    pub(super) address: SocketAddr,
    unplugged: Arc<Mutex<BTreeSet<usize>>>,
}

impl Switch {
    pub(super) fn start() -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 8 << 20).unwrap();
        let switch = Self { address: socket.local_addr().unwrap(), unplugged: Arc::default() };
        let unplugged = Arc::downgrade(&switch.unplugged);
        thread::spawn(move || forward(&socket, &unplugged));
        switch
    }

    /// Where on the loopback a guest binds. QEMU binds with `SO_REUSEADDR`, and Linux may then give two guests one
    /// port. On one address the later would get the frames of both. No other switch has this one's port.
    pub(super) fn address_of(&self, guest: usize) -> Ipv4Addr {
        let [high, low] = self.address.port().to_be_bytes();
        Ipv4Addr::new(127, high, low, u8::try_from(guest + 1).unwrap())
    }

    pub(super) fn unplug(&self, guest: usize) {
        self.unplugged.lock().unwrap().insert(guest);
    }

    pub(super) fn plug_in(&self, guest: usize) {
        self.unplugged.lock().unwrap().remove(&guest);
    }
}

/// Until the switch is dropped.
fn forward(socket: &UdpSocket, unplugged: &Weak<Mutex<BTreeSet<usize>>>) {
    let (mut buffer, mut ports) = (vec![0; 1 << 16], BTreeMap::new());
    while let Some(unplugged) = unplugged.upgrade() {
        let Ok((length @ 14.., sender)) = socket.recv_from(&mut buffer) else { continue };
        let (frame, unplugged) = (&buffer[..length], unplugged.lock().unwrap());
        let (source, is_broadcast) = (usize::from(frame[SOURCE]), frame[0] & 1 == 1);
        ports.insert(source, sender);
        for (&guest, port) in &ports {
            let is_addressed =
                if is_broadcast { guest != source } else { guest == usize::from(frame[DESTINATION]) };
            if is_addressed && !unplugged.contains(&guest) && !unplugged.contains(&source) {
                // A frame that cannot be sent is lost, as on any network.
                _ = socket.send_to(frame, port);
            }
        }
    }
}
