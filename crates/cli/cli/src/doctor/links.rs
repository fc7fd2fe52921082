//! The way from this machine to the other nodes of a running job.

use super::Finding;
use crate::run::ssh;
use cutline_agent::Layout;
use cutline_net::{Key, Network, Purpose};
use cutline_protocol::Member;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const AT_ONCE: usize = 32;

/// `None` unless a job is running in `dir`.
pub(super) fn check(dir: &Path) -> Option<Finding> {
    let layout = Layout(dir.to_owned());
    let desired_state = crate::nodes::Nodes::Here(layout.clone()).visit().ok()?.desired_state;
    let config = layout.read_config().ok()?;
    let is_by_ssh = !config.is_local() && config.key_file == layout.local_key();
    let key = Key::load(config.key_file).ok()?;
    let network = Network::new(&if is_by_ssh { Key::from(ssh::hosts_key(&key)) } else { key });
    let reaching = async {
        let mut outcomes = Vec::new();
        for members in desired_state.roster.chunks(AT_ONCE) {
            outcomes.extend(
                JoinSet::from_iter(members.iter().map(|member| reach(network.clone(), member.clone())))
                    .join_all()
                    .await,
            );
        }
        outcomes
    };
    let outcomes = crate::runtime::block_on(reaching).ok()?;
    let failures = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.clone().err()));
    let slowest = outcomes.iter().flatten().max().copied().unwrap_or_default();
    let found = format!(
        "{} of {} nodes answer, the slowest in {}",
        outcomes.len() - failures.len(),
        outcomes.len(),
        crate::units::span(slowest)
    );
    let cure = format!("let TCP through to the ports of --listen and --ports: {}", failures.join("; "));
    // The command needs no more than ssh to its hosts, so a closed port may be closed to it alone.
    let judge = if is_by_ssh { Finding::warns_if } else { Finding::fails_if };
    Some(judge(Finding::new("links", found), !failures.is_empty(), cure))
}

/// Both of a node's doors: the agents', and the ranks'.
async fn reach(network: Network, member: Member) -> Result<Duration, String> {
    let started = Instant::now();
    let failure = |error: std::io::Error| format!("{}: {error}", member.name);
    network.dial(&member.address, Purpose::Control).await.map_err(failure)?;
    let channel =
        tokio::time::timeout(Duration::from_secs(5), tokio::net::TcpStream::connect(&member.channel_address));
    channel.await.map_err(|elapsed| failure(elapsed.into()))?.map_err(failure)?;
    Ok(started.elapsed())
}
