//! On a cluster, a machine that holds no job takes the runtime of those that it is to join.

use super::exec;
use anyhow::Context;
use cutline_agent::runtime::{self, released, storage};
use cutline_agent::{Config, Layout, records};
use cutline_net::runtime::{Answer, Offer, Standing};
use cutline_net::{Key, Network};
use std::path::PathBuf;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const POLL_EVERY: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(300);
/// The release 4b149fb3 cannot say whether its job is over, so its nodes get this long to leave.
const RELEASED_LEAVES_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct Peers {
    layout: Layout,
    network: Network,
    seeds: Vec<String>,
    /// How many seeds come before this machine.
    earlier_seeds: usize,
}

impl Peers {
    /// From now on the other machines can fetch this one's runtime.
    pub(crate) fn new(config: &Config, seeds: &[String], own_address: &str) -> anyhow::Result<Self> {
        let layout = config.layout.clone();
        let pack = || runtime::own()?.pack();
        cutline_net::runtime::set_offer(Offer { standing: Box::new(move || standing(&layout)), pack });
        Ok(Self {
            layout: config.layout.clone(),
            network: Network::new(&Key::load(&config.key_file)?),
            seeds: seeds.iter().filter(|it| *it != own_address).cloned().collect(),
            earlier_seeds: seeds.iter().take_while(|it| *it != own_address).count(),
        })
    }

    /// Returns the command that this machine has to become, once its node has met another build.
    pub(crate) async fn watch(&self) -> anyhow::Result<PathBuf> {
        loop {
            sleep(POLL_EVERY).await;
            if cutline_net::runtime::has_met_other()
                && let Some(command) = self.find_other_runtime().await?
            {
                return Ok(command);
            }
        }
    }

    /// Before a job has started, the first seed's build counts, so that machines with different installs agree.
    pub(crate) async fn find_other_runtime(&self) -> anyhow::Result<Option<PathBuf>> {
        let layout = self.layout.clone();
        if spawn_blocking(move || standing(&layout)).await? != Standing::NotStarted {
            return Ok(None);
        }
        let mut may_follow = true;
        for (index, seed) in self.seeds.iter().enumerate() {
            let context = || format!("{seed} runs the job with another version of cutline");
            match self.network.ask_for_runtime(seed).await {
                Ok(Answer::Other(mut other))
                    if other.standing == Standing::Unfinished
                        || (other.standing == Standing::NotStarted
                            && may_follow
                            && index < self.earlier_seeds) =>
                {
                    let Ok(Ok(packed)) = timeout(FETCH_TIMEOUT, other.fetch()).await else { continue };
                    let command = spawn_blocking(move || storage::unpack(&packed[..], &other.digest)).await?;
                    return command.map(Some).with_context(context);
                }
                Ok(Answer::Released) => {
                    sleep(RELEASED_LEAVES_WITHIN).await;
                    if let Ok(Answer::Released) = self.network.ask_for_runtime(seed).await {
                        return released::command().map(Some).with_context(context);
                    }
                }
                Ok(Answer::Same) => may_follow = false,
                Ok(Answer::Other(_)) | Err(_) => {}
            }
        }
        Ok(None)
    }

    /// Call it once the node has stopped. `None` if that has come to know a job after all.
    pub(crate) fn hand_over(&self, command: PathBuf) -> Option<anyhow::Error> {
        if standing(&self.layout) != Standing::NotStarted {
            return None;
        }
        // They hold no job, and are in this build's formats.
        let nodes = self.layout.node_names().unwrap_or_default();
        for path in nodes.iter().map(|node| self.layout.etcd(node)).chain([self.layout.config()]) {
            let _ = cutline_private::remove_all(&path);
        }
        let _ = rustix::fs::seek(std::io::stdin(), rustix::fs::SeekFrom::Start(0));
        Some(exec(&command, &[(cutline_agent::output::INPUT_GOES_ON.into(), "1".into())], true))
    }
}

fn standing(layout: &Layout) -> Standing {
    // A machine that has lost its record may still hold a vote in the ledger.
    let has_member =
        || layout.node_names().map_or(true, |all| all.iter().any(|it| layout.has_etcd_member(it)));
    match records::newest_on_disk(layout) {
        Ok(Some(record)) if record.is_over() => Standing::Finished,
        Ok(None) if !has_member() => Standing::NotStarted,
        _ => Standing::Unfinished,
    }
}
