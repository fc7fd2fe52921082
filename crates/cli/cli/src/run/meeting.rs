//! Where the machines of a cluster meet: the job's port, and this machine's address.

use crate::arguments::Run;
use anyhow::Context;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

/// Where we pick a job's port: below those that the kernel hands out by itself.
const PORTS: std::ops::Range<u16> = 10_000..16_000;

pub(super) fn port_for(hash: u64) -> u16 {
    PORTS.start + (hash % PORTS.len() as u64) as u16
}

/// Where this machine is, as the others see it.
pub(super) struct Place {
    /// The address that it has without `--interface`.
    pub(super) name: String,
    pub(super) address: String,
    pub(super) socket: SocketAddr,
    pub(super) domain: Option<String>,
}

impl Place {
    pub(super) fn find(run: &Run) -> anyhow::Result<Self> {
        let cluster = &run.cluster;
        cutline_net::Key::load(cluster.key.as_ref().expect("--join requires it"))?;
        for address in cluster.join.iter().chain(&cluster.listen) {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            port.with_context(|| format!("{address} has no port; write HOST:PORT"))?;
        }
        // A seed that has died may have lost its name too, so one that resolves is enough.
        let seeds = Vec::from_iter(cluster.join.iter().filter_map(|seed| Some((seed, resolve(seed).ok()?))));
        let mut distant_seeds = seeds.iter().map(|&(_, seed)| seed).filter(|seed| !seed.ip().is_loopback());
        let outward_ip = distant_seeds.find_map(source_ip);

        let (address, mut socket) = if let Some(address) = &cluster.listen {
            let socket = resolve(address).with_context(|| format!("cannot resolve --listen {address}"))?;
            (address.clone(), socket)
        } else if let Some(&(seed, socket)) = seeds.iter().find(|&&(_, seed)| is_ours_and_free(seed)) {
            (seed.clone(), socket)
        } else {
            let (_, first) = seeds.first().context("none of the --join hosts can be resolved")?;
            let socket = SocketAddr::new(outward_ip.unwrap_or(first.ip()), first.port());
            (socket.to_string(), socket)
        };
        // Debian resolves a machine's own name to loopback, which is of no use to the others.
        let is_wildcard = socket.ip().is_unspecified();
        if let Some(ip) = outward_ip.filter(|_| is_wildcard || socket.ip().is_loopback()) {
            socket.set_ip(ip);
        } else if is_wildcard {
            socket.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let name = if is_wildcard { socket.to_string() } else { address };
        let mut address = name.clone();
        // The seeds are still called by their names, at which they listen too.
        if !run.interface.is_empty() {
            let ip = super::network::own_address(&run.interface, Some(socket.ip()))?;
            anyhow::ensure!(
                ip.is_loopback() == socket.ip().is_loopback(),
                "either --interface or the machines' names lead to loopback, and not both; choose another"
            );
            if ip != socket.ip() {
                socket.set_ip(ip);
                address = socket.to_string();
            }
        }
        Ok(Self { name, address, socket, domain: run.domain.first().cloned() })
    }
}

/// Several seeds may be on this machine; each command takes the first that is free.
fn is_ours_and_free(seed: SocketAddr) -> bool {
    source_ip(seed).is_some_and(|ip| ip == seed.ip() || ip.is_loopback()) && TcpListener::bind(seed).is_ok()
}

fn resolve(address: &str) -> std::io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(std::io::ErrorKind::NotFound.into())
}

/// The address that this machine would send from. Connecting a datagram socket sends nothing.
fn source_ip(peer: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
