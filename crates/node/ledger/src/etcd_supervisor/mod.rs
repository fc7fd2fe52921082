//! The part of every agent that finds, founds and tends the group's own etcd.
//!
//! etcd does the agreeing. The etcd supervisors only decide where it runs: they trade [`peer_state`]s, each judges the
//! [`cluster_view`] that it sees, and the judgements are pure functions, in [`founding`], [`reconfiguration`] and
//! [`rejoin`]. Three loops act on them: [`gossip`] talks to other etcd supervisors, [`health_monitor`] to the local
//! etcd, and [`member_reconciler`] minds the disk and the process. None of them waits for another.

mod cluster_view;
mod data;
mod etcd_log;
mod founding;
#[cfg(test)]
mod fuzz;
mod giving_up;
mod gossip;
mod health_monitor;
mod idle_callers;
mod knowledge;
mod member_reconciler;
mod membership;
mod memory;
mod peer_sample;
mod peer_state;
mod process;
mod proxy;
mod reconfiguration;
mod rejoin;
mod release;
mod rival;
mod roll_call;

pub use giving_up::{Outlook, give_up_ledger};
pub use peer_state::Tenure;
pub use process::{find_bundled_etcd, find_etcd};
pub use release::{Release, UnusableEtcd};
pub use rival::Rival;

use crate::endpoints::Endpoints;
use crate::etcd::Etcd;
use crate::{Backend, Ledger};
use cluster_view::{ClusterView, Group};
use cutline_net::{Connection, Key, Network, Ports};
use cutline_protocol::EndedJob;
use etcd_client::{Certificate, Identity, TlsOptions};
use knowledge::Knowledge;
use peer_state::{Health, PeerState};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// How often each loop looks again when there is no news.
const ROUND: Duration = Duration::from_millis(250);
const FAREWELL: Duration = Duration::from_secs(4);
const LAST_WRITE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Settings {
    pub network: Network,
    pub key: Key,
    /// What the user calls this node.
    pub name: String,
    /// The `host:port` at which other nodes reach it.
    pub address: String,
    /// Nodes of one domain are expected to fail together.
    pub domain: String,
    pub seeds: Vec<String>,
    pub working_nodes: usize,
    pub spares: usize,
    /// Copies that a commit needs. The ledger is made to survive as many losses as they do, up to two.
    pub replicas: usize,
    /// The etcd supervisor's alone. It is lost with the node's disk, and outlives everything else.
    pub folder: PathBuf,
    pub ports: Ports,
    pub bind_ip: IpAddr,
    /// The ledgers of earlier jobs under this key, each with how its job ended. This node never joins one of them,
    /// and tells any node that still holds one.
    pub ended_ledgers: BTreeMap<u64, EndedJob>,
    /// The last few jobs that this node has seen end, oldest first. They are told to every other.
    pub ended_jobs: Vec<EndedJob>,
    pub tie_break: TieBreak,
}

/// Takes a question and a candidate, both fit to be a file's name. Of the nodes that could change the same files, it lets
/// only one candidate have each question, and tells any other why it has to wait. It may wait for a disk.
pub type TieBreak = Arc<dyn Fn(&str, &str) -> Result<(), String> + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("etcd is not on the PATH; install it (Debian's etcd-server), or name a running one with --etcd")]
    NoEtcd,
    #[error(transparent)]
    Unusable(#[from] UnusableEtcd),
    #[error("cannot keep the ledger's files in {}: {cause}", .folder.display())]
    Folder { folder: PathBuf, cause: std::io::Error },
}

/// Tends until it is stopped, or its last clone is dropped.
#[derive(Clone)]
pub struct EtcdSupervisor {
    shared: Arc<Shared>,
    loops: Arc<Mutex<JoinSet<()>>>,
}

struct Shared {
    settings: Settings,
    tls: TlsOptions,
    etcd: Arc<Etcd>,
    knowledge: Mutex<Knowledge>,
    /// Rung when this node's own card changes.
    news: watch::Sender<()>,
    /// Held by the thread that is changing the folder, which outlives a loop that is stopped.
    disk: Arc<tokio::sync::Mutex<()>>,
}

impl EtcdSupervisor {
    /// How long the founders give their etcd to start, before they try anew.
    pub const START_PATIENCE: Duration = founding::ETCD_NOT_SERVING;

    /// Call this inside the runtime, on a thread that lives as long as the process, because etcd dies with
    /// that thread. Call it before taking other ports from the range: a returning member needs its old ones.
    pub fn start(settings: Settings) -> Result<Self, StartError> {
        let release = Release::of(&process::find_etcd().ok_or(StartError::NoEtcd)?)?;
        let in_folder = |cause| StartError::Folder { folder: settings.folder.clone(), cause };
        let memory = memory::Memory::load(&settings.folder).map_err(in_folder)?;
        // A member is called at the address of its seat, also when the job has moved to another network.
        let addresses = memory.seat.iter().map(|seat| &*seat.address).chain([&*settings.address]);
        let pems = settings.key.certificates(addresses.map(membership::host_of)).map_err(in_folder)?;
        let tls = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(&pems.authority_pem))
            .identity(Identity::from_pem(&pems.certificate_pem, &pems.key_pem));
        let gave_up = giving_up::recall(&settings.folder).map_err(in_folder)?;
        let voters_min = settings.group().nodes.min(2);
        let shared = Arc::new(Shared {
            etcd: Arc::new(Etcd::new(Endpoints::new(Some(tls.clone())), "cutline", true, Some(voters_min))),
            knowledge: Mutex::new(Knowledge::new(&settings, &memory, gave_up)),
            news: watch::Sender::new(()),
            disk: Arc::default(),
            settings,
            tls,
        });
        shared.announce();
        let mut loops = JoinSet::new();
        loops.spawn(
            member_reconciler::MemberReconciler::new(shared.clone(), release, pems.clone(), memory).run(),
        );
        loops.spawn(gossip::run(shared.clone()));
        loops.spawn(health_monitor::run(shared.clone(), pems));
        Ok(Self { shared, loops: Arc::new(Mutex::new(loops)) })
    }

    /// Unavailable until the group's etcd has been found or founded.
    pub fn ledger(&self) -> Ledger {
        Ledger(Backend::Etcd(self.shared.etcd.clone()))
    }

    /// Takes over a connection that was made for `Purpose::Ledger`.
    pub fn answer(&self, connection: Connection) {
        tokio::spawn(gossip::answer(Arc::downgrade(&self.shared), connection));
    }

    /// A sentence for the user on how the ledger is, or what it is waiting for.
    pub fn state(&self) -> String {
        let has_inquired = self.shared.learn(|known| known.has_inquired(Instant::now()));
        let state = self.shared.judge(|cluster_view| match cluster_view.open_membership() {
            Some(membership) if !has_inquired => {
                format!("etcd is on {}", membership::list_nodes(&membership.voters))
            }
            Some(membership) => rejoin::explain(cluster_view, membership),
            None => founding::explain(cluster_view),
        });
        match self.shared.learn(|known| known.trouble.clone()) {
            Some(trouble) => format!("{state} ({trouble})"),
            None => state,
        }
    }

    /// Enough machines have met to found the ledger, and nothing has gone wrong here with the start of its etcd.
    pub fn is_starting(&self) -> bool {
        let known = self.shared.knowledge.lock().unwrap();
        known.trouble.is_none() && known.own.membership.as_ref().is_some_and(|it| !it.is_open())
    }

    /// Some of the addresses at which nodes of the group have been.
    pub fn acquaintances(&self, count: usize) -> Vec<String> {
        self.shared.learn(|known| known.sample_addresses(count))
    }

    /// How the job in this node's ledger ended, if a node that has gone on to the next job has told of it.
    pub fn reported_end(&self) -> Option<EndedJob> {
        self.shared.learn(|known| known.reported_end)
    }

    /// The jobs that another node has seen end, if it has seen more since the last that this node has.
    pub fn later_ended_jobs(&self) -> Vec<EndedJob> {
        self.shared.learn(|known| known.later_ended_jobs.clone())
    }

    pub fn hears_anybody(&self) -> bool {
        self.shared.judge(|cluster_view| !cluster_view.others.is_empty())
    }

    /// What to bring back, if a ledger that once worked lacks the machines for a quorum.
    pub fn shortage(&self) -> Option<String> {
        let has_inquired = self.shared.learn(|known| known.has_inquired(Instant::now()));
        self.shared.judge(|cluster_view| {
            rejoin::shortage(cluster_view, cluster_view.open_membership().filter(|_| has_inquired)?)
        })
    }

    /// Whether the ledger does not answer although enough of its voters are running, and this node's is among them.
    pub fn may_hold_up_ledger(&self) -> bool {
        let known = self.shared.knowledge.lock().unwrap();
        known.own.health == Health::Running && {
            let cluster_view = known.cluster_view(Instant::now());
            cluster_view.open_membership().is_some_and(|membership| {
                let healths = || membership.voters.iter().filter_map(|seat| cluster_view.health(seat));
                healths().all(|it| it != Health::Serving)
                    && healths().filter(|it| *it == Health::Running).count() >= membership.majority()
            })
        }
    }

    /// The names of the nodes whose etcd members vote, as far as this node knows.
    pub fn voters(&self) -> Vec<String> {
        self.shared.judge(|cluster_view| {
            cluster_view
                .open_membership()
                .iter()
                .flat_map(|membership| &membership.voters)
                .map(|seat| seat.node.clone())
                .collect()
        })
    }

    /// A node that does not stay hands its vote to one that does. A shutdown cannot be taken back.
    pub fn set_tenure(&self, tenure: Tenure) {
        if self.shared.knowledge.lock().unwrap().own.tenure != tenure {
            self.shared.learn(|known| {
                if known.own.tenure != Tenure::ShuttingDown {
                    known.own.tenure = tenure;
                }
            });
        }
    }

    /// Such a node hands its vote to a quicker one, unless that would crowd a failure domain.
    pub fn set_disk_slow(&self, is_slow: bool) {
        if self.shared.knowledge.lock().unwrap().own.is_disk_slow != is_slow {
            self.shared.learn(|known| known.own.is_disk_slow = is_slow);
        }
    }

    /// Whether this node has a member that the ledger is not yet ready to lose. `fit_nodes` are those of the job that
    /// could vote. They are known before their offers are.
    pub fn has_vote(&self, fit_nodes: impl Fn() -> usize) -> bool {
        let knowledge = self.shared.knowledge.lock().unwrap();
        let can_go = || {
            let cluster_view = knowledge.cluster_view(Instant::now());
            cluster_view
                .open_membership()
                .is_some_and(|it| reconfiguration::is_handover_done(&cluster_view, it, fit_nodes()))
        };
        knowledge.own.is_member() && !(knowledge.own.tenure == Tenure::Drained && can_go())
    }

    /// This node knows how the job has ended. From now on it recruits nobody: a blank node may already belong
    /// to the next job.
    pub fn close(&self) {
        self.shared.learn(|known| known.own.is_leaving = true);
    }

    /// Stops, but a member first waits a while for the other nodes, which may yet have to read the ending.
    pub async fn leave(&self) {
        self.close();
        let deadline = Instant::now() + FAREWELL;
        let is_needed = |cluster_view: &ClusterView| {
            let needs_it = |peer_state: &&PeerState| {
                peer_state.ledger() == cluster_view.own.ledger() && !peer_state.is_leaving
            };
            cluster_view.own.is_member() && cluster_view.others.iter().any(needs_it)
        };
        while self.shared.judge(is_needed) && Instant::now() < deadline {
            tokio::time::sleep(ROUND / 10).await;
        }
        self.stop().await;
    }

    /// Ends this node's etcd member, if it has one. Its data stays for the next start, and nothing more is
    /// written to the folder, unless its disk hangs.
    pub async fn stop(&self) {
        let mut loops = std::mem::take(&mut *self.loops.lock().unwrap());
        loops.shutdown().await;
        let _ = tokio::time::timeout(LAST_WRITE_PATIENCE, self.shared.disk.lock()).await;
    }
}

/// Whether an etcd supervisor's folder holds a member's data. The ledger may not come back without it.
/// One that cannot be listed is taken to.
pub fn holds_member(folder: &Path) -> bool {
    match std::fs::read_dir(folder.join("data")) {
        Ok(mut entries) => entries.next().is_some(),
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    }
}

/// The ledger that the etcd supervisor in this directory belongs to.
pub fn ledger_id(folder: &Path) -> std::io::Result<Option<u64>> {
    if !cutline_private::exists(folder)? {
        return Ok(None);
    }
    Ok(memory::Memory::load(folder)?.membership.map(|membership| membership.ledger))
}

impl Shared {
    fn judge<T>(&self, judgement: impl FnOnce(&ClusterView) -> T) -> T {
        judgement(&self.knowledge.lock().unwrap().cluster_view(Instant::now()))
    }

    fn learn<T>(&self, change: impl FnOnce(&mut Knowledge) -> T) -> T {
        let mut knowledge = self.knowledge.lock().unwrap();
        let before = (knowledge.own.clone(), knowledge.moved.clone());
        let outcome = change(&mut knowledge);
        let changed = knowledge.own != before.0 || knowledge.moved != before.1;
        drop(knowledge);
        if changed {
            self.announce();
        }
        outcome
    }

    fn announce(&self) {
        // What one disk alone holds is not saved, so a lone voter gets no clients unless it is the group.
        let urls: Vec<String> = {
            let known = self.knowledge.lock().unwrap();
            let cluster_view = known.cluster_view(Instant::now());
            let membership = cluster_view
                .open_membership()
                .filter(|it| it.voters.len() > 1 || cluster_view.group.nodes == 1);
            membership
                .iter()
                .flat_map(|membership| &membership.voters)
                .map(|seat| known.locate(seat).client_url())
                .collect()
        };
        self.etcd.endpoints.set(&urls);
        self.news.send_replace(());
    }
}

impl Settings {
    fn group(&self) -> Group {
        Group::new(self.working_nodes, self.spares, self.replicas)
    }
}

async fn next_round(news: &mut watch::Receiver<()>) {
    let _ = tokio::time::timeout(ROUND, news.changed()).await;
}
