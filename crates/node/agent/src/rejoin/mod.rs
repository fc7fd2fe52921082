//! How a machine of a cluster learns what happened while it was away, when the tree can no longer tell it.
//!
//! The job may have ended ([`end_notice`]), have been started again ([`successor`]), or have stopped because its
//! ledger lost writes ([`stale_ledger_report`]), or its ledger may have to be given up ([`archive_watch`]).
//! Each is believed only on evidence. Silence proves nothing: a power cut of
//! all the others looks just the same, and then this machine's disk is needed.

mod archive_watch;
mod end_notice;
mod home;
mod liveness_probe;
mod local_view;
mod reviewer;
mod stale_ledger_report;
mod successor;

pub use home::EarlierEnd;
pub(crate) use successor::Successor;

use crate::inputs::{Input, Inputs};
use crate::records::LedgerClient;
use crate::{Config, clock};
use archive_watch::ArchiveWatch;
use cutline_ledger::EtcdSupervisor;
use cutline_net::{DatagramSocket, Key};
use cutline_protocol::time::SILENCE;
use cutline_protocol::{DesiredState, EndedJob, Ending, Member, Node, Record, Time};
use end_notice::EndNotice;
use home::Home;
use local_view::LocalView;
use reviewer::{Reviewer, into_input};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use successor::Verdict;
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Every machine that is waiting asks the same file server.
const ARCHIVE_LOOK_EVERY: Duration = Duration::from_secs(2);
/// How many nodes, from the top of the roster, spread the word of the end.
const MESSENGERS: usize = 3;
/// How many others a node tells that stops before it has heard of any roster.
const ACQUAINTANCES_TOLD: usize = 64;
/// A machine that is out of reach is waited for until it has been gone this long. The longer it has been away,
/// the less likely it is to be back in the next few seconds, and the allocation is paid for meanwhile.
const LINGERING: Duration = Duration::from_secs(20);
/// Once a stalled ledger answers again, this is time for it to admit another voter, and for a slow disk to be named.
const LEDGER_FIRST_FOR: Duration = Duration::from_secs(20);

pub(crate) struct Rejoin {
    config: Arc<Config>,
    me: Member,
    inputs: Inputs,
    ledger_client: Arc<LedgerClient>,
    etcd_supervisor: Option<EtcdSupervisor>,
    home: Option<Home>,
    datagram_socket: Option<Arc<DatagramSocket>>,
    /// The newest record that this machine has seen, in this life or an earlier one.
    known: Option<Arc<Record>>,
    roster: Arc<Vec<Member>>,
    /// The addresses of those that have dropped out of the roster, and when.
    missing: BTreeMap<String, Time>,
    look: Option<JoinHandle<()>>,
    looked_at: Time,
    archive_watch: Option<Arc<Mutex<ArchiveWatch>>>,
    look_at_archive_at: Time,
    liveness_prober: Arc<liveness_probe::LivenessProber>,
    behind_since: Arc<std::sync::OnceLock<Time>>,
    datagrams: tokio::sync::watch::Receiver<Option<(EndNotice, bool)>>,
}

impl Rejoin {
    pub(crate) async fn new(
        config: Arc<Config>,
        me: Member,
        (key, address): (&Key, SocketAddr),
        known: Option<Arc<Record>>,
        (ledger_client, etcd_supervisor): (Arc<LedgerClient>, Option<EtcdSupervisor>),
        inputs: Inputs,
    ) -> Self {
        let datagram_socket = DatagramSocket::open(key, address).await;
        let datagram_socket =
            datagram_socket.inspect_err(|error| tracing::warn!("no postcards: {error}")).ok().map(Arc::new);
        let (newest, datagrams) = tokio::sync::watch::channel(None);
        if let Some(datagram_socket) = datagram_socket.clone() {
            tokio::spawn(async move { while newest.send(Some(datagram_socket.receive().await)).is_ok() {} });
        }
        Self {
            archive_watch: ArchiveWatch::new(&config, known.as_deref(), etcd_supervisor.clone())
                .map(|watch| Arc::new(Mutex::new(watch))),
            look_at_archive_at: clock::now(),
            config,
            me,
            inputs,
            ledger_client,
            etcd_supervisor,
            home: Home::find(key),
            datagram_socket,
            known,
            roster: Arc::default(),
            missing: BTreeMap::new(),
            look: None,
            liveness_prober: Arc::default(),
            behind_since: Arc::default(),
            looked_at: clock::now(),
            datagrams,
        }
    }

    pub(crate) fn handle_desired_state(&mut self, now: Time, desired_state: &DesiredState) {
        self.known = Some(desired_state.record.clone());
        if Arc::ptr_eq(&self.roster, &desired_state.roster) {
            return;
        }
        self.etcd_supervisor.iter().for_each(EtcdSupervisor::rely_on_ledger);
        let before = std::mem::replace(&mut self.roster, desired_state.roster.clone());
        if let Some(home) =
            self.home.clone().filter(|_| before.is_empty() && desired_state.orders.ending.is_none())
        {
            spawn_blocking(move || home.forget());
        }
        self.missing.extend(before.iter().map(|member| (member.address.clone(), now)));
        self.roster.iter().for_each(|member| _ = self.missing.remove(&member.address));
    }

    /// See [`Node::set_acquaintances`]. On a cluster, a node also listens at its name.
    pub(crate) fn acquaintances(&self) -> Vec<String> {
        if let Some(etcd_supervisor) = &self.etcd_supervisor {
            return etcd_supervisor.acquaintances(ACQUAINTANCES_TOLD);
        }
        let hosts = self.known.iter().flat_map(|record| &record.hosts).map(|host| &host.name);
        self.missing.keys().chain(hosts).take(ACQUAINTANCES_TOLD).cloned().collect()
    }

    /// Looks for news. What it finds comes as an [`Input`].
    pub(crate) fn handle_tick(&mut self, now: Time, node: &Node, unled_for: Duration) {
        if self.known.is_some()
            && self.etcd_supervisor.as_ref().is_some_and(EtcdSupervisor::may_hold_up_ledger)
        {
            cutline_store::keep_queue_short(LEDGER_FIRST_FOR);
        }
        if now >= self.look_at_archive_at && (node.desired_state().is_none() || unled_for > SILENCE) {
            self.look_at_archive_at = now + ARCHIVE_LOOK_EVERY;
            self.look_at_archive(node, unled_for);
        }
        let is_looking = self.look.as_ref().is_some_and(|look| !look.is_finished());
        if is_looking || now - self.looked_at < LOOK_EVERY {
            return;
        }
        self.looked_at = now;
        let is_site = matches!(self.config.ledger, crate::LedgerChoice::Site { .. });
        if let Some(job) = node.job().filter(|_| is_site && node.is_coordinator()) {
            let ledger_client = self.ledger_client.clone();
            tokio::spawn(async move { liveness_probe::answer(&ledger_client, job).await });
        }
        if !is_running(now, node) {
            self.look = Some(self.look_around(node, unled_for));
        } else if let Some(record) = self.known.clone().filter(|_| node.is_coordinator()) {
            // A witness may turn up after the others have resumed from an old ledger.
            let (ledger_client, inputs) = (self.ledger_client.clone(), self.inputs.clone());
            self.look = Some(tokio::spawn(async move {
                if let Ok(Some(ending)) = stale_ledger_report::hear(&ledger_client, &record).await {
                    inputs.send(Input::Quit(ending));
                }
            }));
        }
    }

    fn look_at_archive(&self, node: &Node, unled_for: Duration) {
        // The last look holds it too, for as long as the archive hangs.
        let Some(watch) = self.archive_watch.as_ref().filter(|it| Arc::strong_count(it) == 1).cloned() else {
            return;
        };
        let (me, inputs) = (self.local_view(node, unled_for), self.inputs.clone());
        spawn_blocking(move || watch.lock().unwrap().look(&me).map(|input| inputs.send(input)));
    }

    fn look_around(&self, node: &Node, unled_for: Duration) -> JoinHandle<()> {
        let local_view = self.local_view(node, unled_for);
        let (postcard, home) = (self.datagrams.borrow().clone(), self.home.clone());
        let (rival, inputs) =
            (self.etcd_supervisor.as_ref().and_then(EtcdSupervisor::rival), self.inputs.clone());
        let is_ours = |ended: &EndedJob| self.known.as_ref().is_none_or(|known| known.job == ended.job);
        let reported_end =
            self.etcd_supervisor.as_ref().and_then(EtcdSupervisor::reported_end).filter(is_ours);
        tokio::spawn(async move {
            let verdict = match (reported_end, rival) {
                (Some(ended), _) => Verdict::after_end(ended, &local_view),
                (None, Some(rival)) => Verdict::in_rival(rival, &local_view).await,
                (None, None) => None,
            };
            if let Some(verdict) = verdict {
                inputs.send(into_input(verdict));
            } else if unled_for > SILENCE {
                let own = local_view.known.as_deref().filter(|known| known.is_over()).and_then(Record::ended);
                let ending = own.map(|own| (own.job, Ending::Finished(own.exit_code))).or_else(|| {
                    postcard.and_then(|(card, is_new)| {
                        Some((card.job, card.ending_by_post(is_new, &local_view)?))
                    })
                });
                let mut news = ending.map(|(job, ending)| Input::Missed(job, ending));
                if let Some(home) = home.filter(|_| news.is_none()) {
                    news = spawn_blocking(move || home.news_for(&local_view)).await.ok().flatten();
                }
                news.into_iter().for_each(|news| inputs.send(news));
            }
        })
    }

    /// Call this before the ledger is asked.
    pub(crate) fn reviewer(&self, node: &Node, unled_for: Duration) -> Reviewer {
        let (me, ledger_client) = (self.local_view(node, unled_for), self.ledger_client.clone());
        Reviewer {
            hears_stale_ledger_report: !is_running(clock::now(), node) && !me.would_replace(),
            me,
            ledger_client,
            etcd_supervisor: self.etcd_supervisor.clone(),
            liveness_prober: self.liveness_prober.clone(),
            behind_since: self.behind_since.clone(),
        }
    }

    /// Tells those who may not have heard how the job has ended.
    pub(crate) async fn bid_end_notice(&self, node: &Node, ending: &Ending) {
        let Some(desired_state) = node.desired_state() else { return self.spread_doubt(ending).await };
        if desired_state.orders.ending.is_none() {
            // Machines that have yet to reach the roster would wait for a ledger that is about to go.
            self.spread_doubt(ending).await;
        }
        let is_messenger =
            desired_state.roster.iter().take(MESSENGERS).any(|member| member.life == self.me.life);
        if !is_messenger && desired_state.orders.ending.is_some() {
            return;
        }
        let (end_notice, now) = (Arc::new(EndNotice::new(&desired_state.record, ending)), clock::now());
        let mut errands = JoinSet::new();
        let machines = (self.config.working_nodes + self.config.settings.spares) as usize;
        let are_all_here = self.config.is_started_together && desired_state.roster.len() >= machines;
        if let Some(home) = self.home.clone().filter(|_| !are_all_here) {
            let (me, end_notice) = (self.local_view(node, Duration::ZERO), end_notice.clone());
            let roster = desired_state.roster.clone();
            let writing = spawn_blocking(move || home.note(&me, &end_notice, &roster));
            errands.spawn(async { _ = tokio::time::timeout(SILENCE, writing).await });
        }
        // Those in the roster have almost all left by now, but one may have been cut off at the last moment.
        let present = desired_state.roster.iter().map(|member| (&member.address, &now));
        for (address, &missed_at) in present.chain(&self.missing).filter(|(it, _)| **it != self.me.address) {
            let Some(datagram_socket) = self.datagram_socket.clone() else { break };
            let (address, end_notice) = (address.clone(), end_notice.clone());
            errands.spawn(async move {
                while !datagram_socket.post(&address, &*end_notice).await
                    && clock::now() - missed_at < LINGERING
                {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            });
        }
        errands.join_all().await;
    }

    async fn spread_doubt(&self, ending: &Ending) {
        let known = self.known.as_deref().filter(|_| matches!(ending, Ending::InDoubt(_)));
        let Some((known, datagram_socket)) = known.zip(self.datagram_socket.as_ref()) else { return };
        let others = self
            .etcd_supervisor
            .iter()
            .flat_map(|etcd_supervisor| etcd_supervisor.acquaintances(ACQUAINTANCES_TOLD));
        let errands = others.map(|address| {
            let (datagram_socket, end_notice) = (datagram_socket.clone(), EndNotice::new(known, ending));
            async move { datagram_socket.post(&address, &end_notice).await }
        });
        JoinSet::from_iter(errands).join_all().await;
    }

    fn local_view(&self, node: &Node, unled_for: Duration) -> LocalView {
        LocalView {
            config: self.config.clone(),
            name: self.me.name.clone(),
            known: self.known.clone(),
            has_taken_part: node.desired_state().is_some(),
            unled_for,
        }
    }
}

/// Whether the other machines have left word that this job ended with 0.
pub fn has_finished_elsewhere(config: &Config, record: &Record) -> bool {
    let home = Key::load(&config.key_file).ok().and_then(|key| Home::find(&key));
    home.is_some_and(|home| home.tells_of_success(record.job))
}

/// Whether the home folder says so of a job of another build, whose machines this one cannot ask.
pub fn has_succeeded_by_note(key_file: &std::path::Path, job: cutline_protocol::JobId) -> bool {
    Key::load(key_file).ok().and_then(|key| Home::find(&key)).is_some_and(|home| home.has_ever_succeeded(job))
}

/// Call it as soon as the command has started.
pub fn find_earlier_end(config: &Config) -> EarlierEnd {
    let home = Key::load(&config.key_file).ok().and_then(|key| Home::find(&key));
    home.map_or(EarlierEnd::Unknown, |home| home.earlier_end())
}

fn is_running(now: Time, node: &Node) -> bool {
    node.is_led(now) && node.desired_state().is_some_and(|desired_state| !desired_state.record.halted)
}
