//! Short messages for a machine that cannot take a call.
//!
//! A handshake needs both ends awake. A datagram waits in the kernel of a machine that is frozen, however long
//! after its sender has gone. It is encrypted and authenticated under the job's key. It can be replayed, so it
//! must say something that stays true, or be believed only if it was sent after its datagram socket was opened.

use crate::Key;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};
use tokio::net::{TcpStream, UdpSocket, lookup_host};

const BYTES_MAX: usize = 1 << 16;
/// Any one of them may be lost.
const COPIES: usize = 3;
const KNOCK_PATIENCE: Duration = Duration::from_secs(1);

pub struct DatagramSocket {
    socket: UdpSocket,
    key: LessSafeKey,
    opened: SystemTime,
}

impl DatagramSocket {
    /// At the address of the node's listener, which is where others will post to.
    pub async fn open(key: &Key, address: SocketAddr) -> io::Result<Self> {
        let key =
            UnboundKey::new(&CHACHA20_POLY1305, &key.derive("dated postcards")).expect("it has 32 bytes");
        Ok(Self {
            socket: UdpSocket::bind(address).await?,
            key: LessSafeKey::new(key),
            opened: SystemTime::now(),
        })
    }

    /// The next postcard from a holder of the key, and whether it was sent since [`open`](Self::open), as far as the two
    /// machines' clocks tell.
    pub async fn receive<T: DeserializeOwned>(&self) -> (T, bool) {
        let mut buffer = vec![0; BYTES_MAX];
        loop {
            let length = self.socket.recv(&mut buffer).await.unwrap_or(0);
            if let Some((sent, message)) = self.unseal(&mut buffer[..length]) {
                return (message, sent >= self.opened);
            }
        }
    }

    /// Returns false if the machine is out of reach, so that another try may be worth while. Its kernel answers
    /// a knock even for a process that is frozen or dead.
    pub async fn post(&self, address: &str, message: &impl Serialize) -> bool {
        let attempt = async {
            let is_our_kind =
                |it: &SocketAddr| self.socket.local_addr().is_ok_and(|own| own.is_ipv4() == it.is_ipv4());
            let address = lookup_host(address).await?.find(is_our_kind).ok_or(ErrorKind::NotFound)?;
            let knock = TcpStream::connect(address).await;
            let sealed = self.seal(message);
            for _ in 0..COPIES {
                let _ = self.socket.send_to(&sealed, address).await;
            }
            knock.map(drop)
        };
        let outcome = tokio::time::timeout(KNOCK_PATIENCE, attempt).await;
        outcome
            .is_ok_and(|knock| knock.err().is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused))
    }

    fn seal(&self, message: &impl Serialize) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = *Key::generate().derive("nonce").first_chunk().expect("it has 32 bytes");
        let mut body = postcard::to_stdvec(&(SystemTime::now(), message)).expect("messages are plain data");
        self.key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut body)
            .expect("it is short");
        [&nonce[..], &body].concat()
    }

    fn unseal<T: DeserializeOwned>(&self, sealed: &mut [u8]) -> Option<(SystemTime, T)> {
        let (nonce, body) = sealed.split_first_chunk_mut()?;
        let body = self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), body).ok()?;
        postcard::from_bytes(body).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_holder_of_the_key_is_heard() {
        let (key, anywhere) = (Key::generate(), "127.0.0.1:0".parse().unwrap());
        let ours = DatagramSocket::open(&key, anywhere).await.unwrap();
        let address = ours.socket.local_addr().unwrap().to_string();
        let stranger = DatagramSocket::open(&Key::generate(), anywhere).await.unwrap();
        stranger.post(&address, &1u8).await;
        for garbage in [&b""[..], &[2; 12], &[2; 5000]] {
            stranger.socket.send_to(garbage, &address).await.unwrap();
        }
        assert!(DatagramSocket::open(&key, anywhere).await.unwrap().post(&address, &3u8).await);
        assert_eq!(ours.receive::<u8>().await, (3, true));
    }

    #[tokio::test]
    async fn a_postcard_that_is_replayed_to_a_later_run_is_known_to_be_old() {
        let (key, anywhere) = (Key::generate(), "127.0.0.1:0".parse().unwrap());
        let earlier = DatagramSocket::open(&key, anywhere).await.unwrap();
        let caught = earlier.seal(&1u8);
        let later = DatagramSocket::open(&key, anywhere).await.unwrap();
        earlier.socket.send_to(&caught, later.socket.local_addr().unwrap()).await.unwrap();
        assert_eq!(later.receive::<u8>().await, (1, false));
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn net_datagrams() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let (key, anywhere) = (Key::generate(), "127.0.0.1:0".parse().unwrap());
        let ours = runtime.block_on(DatagramSocket::open(&key, anywhere)).unwrap();
        cutline_fuzz::check("net_postcards", &[ours.seal(&"the end")], |bytes| {
            let heard = ours.unseal::<String>(&mut bytes.to_vec());
            heard.inspect(|(_, words)| assert_eq!(words, "the end")).is_some()
        });
    }
}
