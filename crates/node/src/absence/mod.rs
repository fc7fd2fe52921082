//! How a machine of a cluster learns what happened while it was away, when the tree can no longer tell it.
//!
//! The job may have ended ([`farewell`]), have been started again ([`successor`]), or have stopped because its
//! ledger lost writes ([`testimony`]), or its ledger may have to be given up ([`archive_watch`]).
//! Each is believed only on evidence. Silence proves nothing: a power cut of
//! all the others looks just the same, and then this machine's disk is needed.

mod archive_watch;
mod farewell;
mod home;
mod knock;
mod reviewer;
mod standpoint;
mod successor;
mod testimony;

pub use home::EarlierEnd;
pub(crate) use successor::Successor;

use crate::inputs::{Input, Inputs};
use crate::records::Clerk;
use crate::{Config, clock};
use archive_watch::ArchiveWatch;
use cutline_ledger::Tender;
use cutline_net::{Key, Letterbox};
use cutline_protocol::time::SILENCE;
use cutline_protocol::{Bulletin, EndedJob, Ending, Member, Node, Record, Time};
use farewell::Farewell;
use home::Home;
use reviewer::{Reviewer, into_input};
use standpoint::Standpoint;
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

pub(crate) struct Absence {
    config: Arc<Config>,
    me: Member,
    inputs: Inputs,
    clerk: Arc<Clerk>,
    tender: Option<Tender>,
    home: Option<Home>,
    letterbox: Option<Arc<Letterbox>>,
    /// The newest record that this machine has seen, in this life or an earlier one.
    known: Option<Arc<Record>>,
    roster: Arc<Vec<Member>>,
    /// The addresses of those that have dropped out of the roster, and when.
    missing: BTreeMap<String, Time>,
    look: Option<JoinHandle<()>>,
    looked_at: Time,
    archive_watch: Option<Arc<Mutex<ArchiveWatch>>>,
    look_at_archive_at: Time,
    knocker: Arc<knock::Knocker>,
    behind_since: Arc<std::sync::OnceLock<Time>>,
    postcards: tokio::sync::watch::Receiver<Option<(Farewell, bool)>>,
}

impl Absence {
    pub(crate) async fn new(
        config: Arc<Config>,
        me: Member,
        (key, address): (&Key, SocketAddr),
        known: Option<Arc<Record>>,
        (clerk, tender): (Arc<Clerk>, Option<Tender>),
        inputs: Inputs,
    ) -> Self {
        let letterbox = Letterbox::open(key, address).await;
        let letterbox =
            letterbox.inspect_err(|error| tracing::warn!("no postcards: {error}")).ok().map(Arc::new);
        let (newest, postcards) = tokio::sync::watch::channel(None);
        if let Some(letterbox) = letterbox.clone() {
            tokio::spawn(async move { while newest.send(Some(letterbox.receive().await)).is_ok() {} });
        }
        Self {
            archive_watch: ArchiveWatch::new(&config, known.as_deref(), tender.clone())
                .map(|watch| Arc::new(Mutex::new(watch))),
            look_at_archive_at: clock::now(),
            config,
            me,
            inputs,
            clerk,
            tender,
            home: Home::find(key),
            letterbox,
            known,
            roster: Arc::default(),
            missing: BTreeMap::new(),
            look: None,
            knocker: Arc::default(),
            behind_since: Arc::default(),
            looked_at: clock::now(),
            postcards,
        }
    }

    pub(crate) fn handle_bulletin(&mut self, now: Time, bulletin: &Bulletin) {
        self.known = Some(bulletin.record.clone());
        if Arc::ptr_eq(&self.roster, &bulletin.roster) {
            return;
        }
        self.tender.iter().for_each(Tender::rely_on_ledger);
        let before = std::mem::replace(&mut self.roster, bulletin.roster.clone());
        if let Some(home) =
            self.home.clone().filter(|_| before.is_empty() && bulletin.orders.ending.is_none())
        {
            spawn_blocking(move || home.forget());
        }
        self.missing.extend(before.iter().map(|member| (member.address.clone(), now)));
        self.roster.iter().for_each(|member| _ = self.missing.remove(&member.address));
    }

    /// Looks for news. What it finds comes as an [`Input`].
    pub(crate) fn handle_tick(&mut self, now: Time, node: &Node, unled_for: Duration) {
        if now >= self.look_at_archive_at && (node.bulletin().is_none() || unled_for > SILENCE) {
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
            let clerk = self.clerk.clone();
            tokio::spawn(async move { knock::answer(&clerk, job).await });
        }
        if !is_running(now, node) {
            self.look = Some(self.look_around(node, unled_for));
        } else if let Some(record) = self.known.clone().filter(|_| node.is_coordinator()) {
            // A witness may turn up after the others have resumed from an old ledger.
            let (clerk, inputs) = (self.clerk.clone(), self.inputs.clone());
            self.look = Some(tokio::spawn(async move {
                if let Ok(Some(ending)) = testimony::hear(&clerk, &record).await {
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
        let (me, inputs) = (self.standpoint(node, unled_for), self.inputs.clone());
        spawn_blocking(move || watch.lock().unwrap().look(&me).map(|input| inputs.send(input)));
    }

    fn look_around(&self, node: &Node, unled_for: Duration) -> JoinHandle<()> {
        let standpoint = self.standpoint(node, unled_for);
        let (postcard, home) = (self.postcards.borrow().clone(), self.home.clone());
        let (rival, inputs) = (self.tender.as_ref().and_then(Tender::rival), self.inputs.clone());
        let is_ours = |ended: &EndedJob| self.known.as_ref().is_none_or(|known| known.job == ended.job);
        let reported_end = self.tender.as_ref().and_then(Tender::reported_end).filter(is_ours);
        tokio::spawn(async move {
            let verdict = match (reported_end, rival) {
                (Some(ended), _) => Verdict::after_end(ended, &standpoint),
                (None, Some(rival)) => Verdict::in_rival(rival, &standpoint).await,
                (None, None) => None,
            };
            if let Some(verdict) = verdict {
                inputs.send(into_input(verdict));
            } else if unled_for > SILENCE {
                let own = standpoint.known.as_deref().filter(|known| known.is_over()).and_then(Record::ended);
                let ending = own.map(|own| (own.job, Ending::Finished(own.exit_code))).or_else(|| {
                    postcard.and_then(|(card, is_new)| {
                        Some((card.job, card.ending_by_post(is_new, &standpoint)?))
                    })
                });
                let mut news = ending.map(|(job, ending)| Input::Missed(job, ending));
                if let Some(home) = home.filter(|_| news.is_none()) {
                    news = spawn_blocking(move || home.news_for(&standpoint)).await.ok().flatten();
                }
                news.into_iter().for_each(|news| inputs.send(news));
            }
        })
    }

    /// Call this before the ledger is asked.
    pub(crate) fn reviewer(&self, node: &Node, unled_for: Duration) -> Reviewer {
        let (me, clerk) = (self.standpoint(node, unled_for), self.clerk.clone());
        Reviewer {
            hears_testimony: !is_running(clock::now(), node) && !me.would_replace(),
            me,
            clerk,
            tender: self.tender.clone(),
            knocker: self.knocker.clone(),
            behind_since: self.behind_since.clone(),
        }
    }

    /// Tells those who may not have heard how the job has ended.
    pub(crate) async fn bid_farewell(&self, node: &Node, ending: &Ending) {
        let Some(bulletin) = node.bulletin() else { return self.spread_doubt(ending).await };
        if bulletin.orders.ending.is_none() {
            // Machines that have yet to reach the roster would wait for a ledger that is about to go.
            self.spread_doubt(ending).await;
        }
        let is_messenger = bulletin.roster.iter().take(MESSENGERS).any(|member| member.life == self.me.life);
        if !is_messenger && bulletin.orders.ending.is_some() {
            return;
        }
        let (farewell, now) = (Arc::new(Farewell::new(&bulletin.record, ending)), clock::now());
        let mut errands = JoinSet::new();
        let machines = (self.config.working_nodes + self.config.settings.spares) as usize;
        let are_all_here = self.config.is_started_together && bulletin.roster.len() >= machines;
        if let Some(home) = self.home.clone().filter(|_| !are_all_here) {
            let (me, farewell) = (self.standpoint(node, Duration::ZERO), farewell.clone());
            let roster = bulletin.roster.clone();
            let writing = spawn_blocking(move || home.note(&me, &farewell, &roster));
            errands.spawn(async { _ = tokio::time::timeout(SILENCE, writing).await });
        }
        // Those in the roster have almost all left by now, but one may have been cut off at the last moment.
        let present = bulletin.roster.iter().map(|member| (&member.address, &now));
        for (address, &missed_at) in present.chain(&self.missing).filter(|(it, _)| **it != self.me.address) {
            let Some(letterbox) = self.letterbox.clone() else { break };
            let (address, farewell) = (address.clone(), farewell.clone());
            errands.spawn(async move {
                while !letterbox.post(&address, &*farewell).await && clock::now() - missed_at < LINGERING {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            });
        }
        errands.join_all().await;
    }

    async fn spread_doubt(&self, ending: &Ending) {
        let known = self.known.as_deref().filter(|_| matches!(ending, Ending::InDoubt(_)));
        let Some((known, letterbox)) = known.zip(self.letterbox.as_ref()) else { return };
        let others = self.tender.iter().flat_map(|tender| tender.acquaintances(ACQUAINTANCES_TOLD));
        let errands = others.map(|address| {
            let (letterbox, farewell) = (letterbox.clone(), Farewell::new(known, ending));
            async move { letterbox.post(&address, &farewell).await }
        });
        JoinSet::from_iter(errands).join_all().await;
    }

    fn standpoint(&self, node: &Node, unled_for: Duration) -> Standpoint {
        Standpoint {
            config: self.config.clone(),
            name: self.me.name.clone(),
            known: self.known.clone(),
            has_taken_part: node.bulletin().is_some(),
            unled_for,
        }
    }
}

/// Whether the other machines have left word that this job ended with 0.
pub fn has_finished_elsewhere(config: &Config, record: &Record) -> bool {
    let home = Key::load(&config.key_file).ok().and_then(|key| Home::find(&key));
    home.is_some_and(|home| home.tells_of_success(record.job))
}

/// Call it as soon as the command has started.
pub fn find_earlier_end(config: &Config) -> EarlierEnd {
    let home = Key::load(&config.key_file).ok().and_then(|key| Home::find(&key));
    home.map_or(EarlierEnd::Unknown, |home| home.earlier_end())
}

fn is_running(now: Time, node: &Node) -> bool {
    node.is_led(now) && node.bulletin().is_some_and(|bulletin| !bulletin.record.halted)
}
