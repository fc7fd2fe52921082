//! On a cluster, the command itself is this machine's node.

use super::Voice;
use crate::arguments::Run;
use anyhow::Context;
use cutline_node::output::Printer;
use cutline_node::{Config, Console, Departure, Identity};
use cutline_protocol::Ending;
use std::net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::os::unix::process::CommandExt;
use std::process::Command;
use tokio::signal::unix::{SignalKind, signal};

/// Where this machine is, as the others see it.
pub(super) struct Place {
    address: String,
    socket: SocketAddr,
    domain: Option<String>,
}

impl Place {
    pub(super) fn find(run: &Run) -> anyhow::Result<Self> {
        cutline_net::Key::load(run.cluster.key.as_ref().expect("--nodes requires it"))?;
        let seeds = &run.cluster.join;
        for address in seeds.iter().chain(&run.cluster.listen) {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            port.with_context(|| format!("{address} has no port; write HOST:PORT"))?;
        }
        // A seed that has died may have lost its name too, so one that resolves is enough.
        let resolved: Vec<_> = seeds.iter().filter_map(|seed| Some((seed, resolve(seed).ok()?))).collect();
        let outward_ip = resolved
            .iter()
            .map(|(_, seed)| seed)
            .filter(|seed| !seed.ip().is_loopback())
            .find_map(|&seed| source_ip(seed));
        let (address, mut socket) = match &run.cluster.listen {
            Some(address) => (
                address.clone(),
                resolve(address).with_context(|| format!("cannot resolve --listen {address}"))?,
            ),
            None => {
                // Several seeds may be on this machine; each command takes the first that is free.
                let own_seed = resolved.iter().find(|(_, seed)| {
                    source_ip(*seed).is_some_and(|ip| ip == seed.ip() || ip.is_loopback())
                        && TcpListener::bind(seed).is_ok()
                });
                let (_, first) = resolved.first().context("none of the --join hosts can be resolved")?;
                let socket = SocketAddr::new(outward_ip.unwrap_or(first.ip()), first.port());
                own_seed.map_or((socket.to_string(), socket), |(seed, socket)| ((*seed).clone(), *socket))
            }
        };
        // Debian resolves a machine's own name to loopback, which is of no use to the others.
        let is_wildcard = socket.ip().is_unspecified();
        if let Some(ip) = outward_ip.filter(|_| is_wildcard || socket.ip().is_loopback()) {
            socket.set_ip(ip);
        } else if is_wildcard {
            socket.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
        }
        Ok(Self {
            address: if is_wildcard { socket.to_string() } else { address },
            socket,
            domain: run.domain.first().cloned(),
        })
    }
}

pub(super) async fn run(
    config: Config,
    place: Place,
    printer: Printer,
    mut voice: Voice,
) -> anyhow::Result<i32> {
    voice.prints_only_as_coordinator();
    let layout = config.layout.clone();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let console = Console { announce: &mut |event| voice.announce(&event), printer: Some(printer) };
    tokio::select! {
        departure = be_node(config, place, console) => match departure? {
            Departure { has_made_way: true, ending, .. } => start_over(&ending),
            Departure { ending, .. } => Ok(crate::conclude(&layout, &ending)),
        },
        _ = interrupt.recv() => Ok(super::local::INTERRUPTED),
    }
}

/// Becomes the same command anew, so that nothing of the discarded job is left in any thread.
fn start_over(reason: &Ending) -> anyhow::Result<i32> {
    eprintln!("cutline: {reason}; it has discarded the old one, and joins the new");
    let _ = rustix::fs::seek(std::io::stdin(), rustix::fs::SeekFrom::Start(0));
    Err(Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec().into())
}

pub(super) async fn be_node(config: Config, place: Place, console: Console<'_>) -> anyhow::Result<Departure> {
    let config = Config { ip: place.socket.ip(), ..config };
    let listener = TcpListener::bind((config.bind_ip(), place.socket.port())).with_context(|| {
        format!("cannot listen on {}; choose another address with --listen", place.address)
    })?;
    // Nodes that share loopback are somebody's rehearsal of separate machines.
    let host = if config.ip.is_loopback() { place.address.clone() } else { config.ip.to_string() };
    let identity = Identity {
        name: place.address.clone(),
        domain: place.domain.unwrap_or(host),
        address: place.address,
        listener,
    };
    config.layout.write_config(&config)?;
    super::keep_log(&config.layout, &identity.name);
    lead_process_group();
    Ok(cutline_node::run(config, identity, console).await?)
}

/// A node is a process group. On a terminal it stays in the group that it has, so that Ctrl-C reaches it.
fn lead_process_group() {
    if std::fs::File::open("/dev/tty").is_err() {
        let _ = rustix::process::setpgid(None, None);
    }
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
