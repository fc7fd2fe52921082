//! Leads etcd's calls to where its peers are now.
//!
//! etcd knows a peer by the address of its seat, and changes that only with a quorum. If the job has moved to another
//! network, the old one may be down. So etcd is given a proxy on loopback. It takes `CONNECT` from etcd alone, and to
//! the members alone.

use super::Shared;
use super::membership::host_of;
use base64::prelude::{BASE64_STANDARD, Engine};
use std::collections::VecDeque;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

const REQUEST_BYTES_MAX: u64 = 4096;
/// Beyond so many callers that have yet to make their request, the oldest is hung up on.
const UNPROVEN_MAX: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);

/// Stops when it is dropped.
pub(super) struct Proxy {
    /// For `HTTPS_PROXY`. It holds the password.
    pub(super) url: String,
    _serving: JoinSet<()>,
}

impl Proxy {
    pub(super) async fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let user = format!("etcd:{:016x}{:016x}", crate::nonce(), crate::nonce());
        let url = format!("http://{user}@{}", listener.local_addr()?);
        let route = move |target: &str| {
            let known = shared.knowledge.lock().unwrap();
            let mut seats = known.own.membership.as_ref()?.seats();
            let seat = known.locate(seats.find(|it| it.peer_url().strip_prefix("https://") == Some(target))?);
            Some((host_of(&seat.address).to_owned(), seat.peer_port))
        };
        Ok(Self { url, _serving: JoinSet::from_iter([serve(listener, user, route)]) })
    }
}

/// `route` gives the host and the port for what has been asked for.
async fn serve(listener: TcpListener, user: String, route: impl Fn(&str) -> Option<(String, u16)>) {
    let proof = format!("Proxy-Authorization: Basic {}", BASE64_STANDARD.encode(user));
    let (mut requests, mut unproven, mut tunnels) =
        (JoinSet::new(), VecDeque::<AbortHandle>::new(), JoinSet::new());
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((caller, _)) => {
                    unproven.retain(|it| !it.is_finished());
                    unproven.push_back(requests.spawn(read_request(caller, proof.clone())));
                    unproven.drain(..unproven.len().saturating_sub(UNPROVEN_MAX)).for_each(|it| it.abort());
                }
                Err(_) => tokio::time::sleep(super::ROUND).await,
            },
            Some(request) = requests.join_next() => {
                if let Ok(Some((caller, target))) = request && let Some(peer) = route(&target) {
                    tunnels.spawn(tunnel(caller, peer));
                }
            }
            Some(_) = tunnels.join_next() => {}
        }
    }
}

async fn read_request(mut caller: TcpStream, proof: String) -> Option<(TcpStream, String)> {
    let (mut head, mut limited) = (Vec::new(), (&mut caller).take(REQUEST_BYTES_MAX));
    while !head.ends_with(b"\r\n\r\n") {
        limited.read_buf(&mut head).await.ok().filter(|&count| count > 0)?;
    }
    let mut lines = str::from_utf8(&head).ok()?.lines();
    let target = lines.next()?.strip_prefix("CONNECT ")?.split(' ').next()?;
    lines.any(|line| line == proof).then(|| (caller, target.to_owned()))
}

/// etcd hangs up on a peer that falls silent, and that ends both directions.
async fn tunnel(mut caller: TcpStream, peer: (String, u16)) -> io::Result<u64> {
    let mut peer = timeout(PATIENCE, TcpStream::connect(peer)).await??;
    peer.set_nodelay(true).and(caller.set_nodelay(true))?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let ((mut from_caller, mut to_caller), (mut from_peer, mut to_peer)) = (caller.split(), peer.split());
    tokio::select! {
        sent = tokio::io::copy(&mut from_caller, &mut to_peer) => sent,
        received = tokio::io::copy(&mut from_peer, &mut to_caller) => received,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_etcd_gets_through_and_only_to_a_member_however_many_others_call() {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let bind = async || TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
            let (listener, member) = (bind().await, bind().await);
            let (proxy, port) = (listener.local_addr().unwrap(), member.local_addr().unwrap().port());
            let route = move |target: &str| (target == "old:1").then(|| ("127.0.0.1".into(), port));
            tokio::spawn(serve(listener, "etcd:right".into(), route));
            let mut idle = Vec::new();
            for _ in 0..=UNPROVEN_MAX {
                idle.push(TcpStream::connect(proxy).await.unwrap());
            }
            assert_eq!(idle[0].read(&mut [0]).await.unwrap(), 0);
            let gets_through = async |target: &str, user: &str| {
                let (mut caller, user) =
                    (TcpStream::connect(proxy).await.unwrap(), BASE64_STANDARD.encode(user));
                let request =
                    format!("CONNECT {target} HTTP/1.1\r\nProxy-Authorization: Basic {user}\r\n\r\n");
                caller.write_all(request.as_bytes()).await.unwrap();
                caller.read_u8().await.is_ok()
            };
            assert!(gets_through("old:1", "etcd:right").await);
            assert!(!gets_through("old:1", "etcd:wrong").await);
            assert!(!gets_through(&format!("127.0.0.1:{port}"), "etcd:right").await);
        });
    }
}
