//! Trading cards with other etcd supervisors.
//!
//! In a settled group the members call each other, and every node those of its own small circle, so
//! no node's load grows with the group. News of the membership spreads as a rumour does.

use super::cluster_view::ClusterView;
use super::knowledge::Knowledge;
use super::membership::SeatId;
use super::peer_sample::PeerSample;
use super::peer_state::{Health, PeerState};
use super::{ROUND, Shared};
use cutline_net::{Connection, Purpose, Refusal, receive, send};
use cutline_protocol::EndedJob;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio::time::timeout;

const CALL_PATIENCE: Duration = Duration::from_millis(2500);
const IDLE_CALLER: Duration = Duration::from_secs(10);
const SEED_PACE: Duration = Duration::from_millis(500);
/// For each confidant.
const RUMOUR_PACE: Duration = Duration::from_secs(3);
const ACQUAINTANCES_TOLD: usize = 16;
/// How many nodes a member calls each round when it needs a recruit or witnesses, or would leave.
const CANVASSED: usize = 64;

#[derive(Serialize, Deserialize)]
struct Greeting {
    peer_state: PeerState,
    seeds: Vec<String>,
    acquaintances: Vec<String>,
    moved: BTreeMap<SeatId, String>,
    /// Ledgers whose jobs have ended.
    endings: BTreeMap<u64, EndedJob>,
    ended_jobs: Vec<EndedJob>,
}

impl Greeting {
    /// A group calls every address that it has known, and a lost machine may have been given to another job under the
    /// same key. So a call recruits only a node that has no other seeds than the caller. Any other finds its group itself.
    fn is_meant_for(&self, called: &Self) -> bool {
        let has_ledger = |peer_state: &PeerState| {
            peer_state.membership.as_ref().is_some_and(|membership| membership.is_open())
        };
        !has_ledger(&self.peer_state)
            || has_ledger(&called.peer_state)
            || called.seeds.iter().all(|seed| self.seeds.contains(seed))
    }
}

#[derive(Default)]
struct Line {
    /// Kept open for as long as the calls go on, to spare both ends the handshakes.
    connection: Option<Connection>,
    is_busy: bool,
    called: Option<Instant>,
}

pub(super) async fn run(shared: Arc<Shared>) {
    let mut news = shared.news.subscribe();
    let mut lines: HashMap<String, Line> = HashMap::new();
    let mut calls = JoinSet::new();
    let mut peer_sample = PeerSample::new(shared.settings.group(), Instant::now());
    let mut rounds = tokio::time::interval(ROUND / 2);
    rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let has_news = tokio::select! {
            Some(Ok((address, connection))) = calls.join_next() => {
                let line = lines.entry(address).or_default();
                (line.connection, line.is_busy) = (connection, false);
                continue;
            }
            _ = news.changed() => true,
            _ = rounds.tick() => false,
        };
        let now = Instant::now();
        let plan = plan_calls(&shared, &mut peer_sample, has_news, now);
        lines.retain(|address, line| {
            let is_recent = line.called.is_some_and(|at| now < at + SEED_PACE);
            line.is_busy || is_recent || plan.iter().any(|(planned, _)| planned == address)
        });
        for (address, pace) in plan {
            let line = lines.entry(address.clone()).or_default();
            if address == shared.settings.address
                || line.is_busy
                || line.called.is_some_and(|at| now < at + pace)
            {
                continue;
            }
            (line.is_busy, line.called) = (true, Some(now));
            let (shared, open) = (shared.clone(), line.connection.take());
            calls.spawn(async move {
                let connection = call(&shared, &address, open, pace.max(CALL_PATIENCE)).await;
                (address, connection)
            });
        }
    }
}

/// Whom to call, and how often.
fn plan_calls(
    shared: &Shared,
    peer_sample: &mut PeerSample,
    has_news: bool,
    now: Instant,
) -> Vec<(String, Duration)> {
    let mut knowledge = shared.knowledge.lock().unwrap();
    peer_sample.renew(&knowledge, now);
    let is_worried = knowledge.poll_worry(now);
    let cluster_view = knowledge.cluster_view(now);
    let at = |pace, addresses: Vec<String>| addresses.into_iter().map(move |address| (address, pace));
    let (seeds, members) = (shared.settings.seeds.clone(), member_addresses(&knowledge, &cluster_view));
    let crowd_pace = cluster_view.group.crowd_pace();
    let mut plan: Vec<_> = match &cluster_view.own.membership {
        None => {
            let backed = cluster_view.others.iter().filter_map(|peer_state| peer_state.backs.clone()).min();
            at(crowd_pace, seeds.into_iter().chain(backed).collect()).collect()
        }
        Some(membership) if cluster_view.own.is_member() => {
            let is_whole = cluster_view.own.health == Health::Serving
                && !membership.voters.iter().any(|it| cluster_view.is_disk_slow(it))
                && cluster_view.staying_voters(membership).len() >= cluster_view.group.voters_wanted;
            let canvassed = match membership.is_open() && (!is_whole || cluster_view.own.is_leaving) {
                false => Vec::new(),
                // Only the survivor of two needs to hear everybody.
                true if cluster_view.group.crowd() > 0 && membership.voters.len() > 2 => {
                    peer_sample.candidates.clone()
                }
                true => knowledge.sample_addresses(CANVASSED),
            };
            let colleagues = at(if has_news { Duration::ZERO } else { ROUND }, members);
            colleagues.chain(at(SEED_PACE, [seeds, canvassed].concat())).collect()
        }
        Some(membership) if !membership.is_open() => at(crowd_pace, members).take(1).collect(),
        Some(_) if is_worried => at(SEED_PACE.max(crowd_pace), [members, seeds].concat()).collect(),
        Some(_) => Vec::new(),
    };
    plan.extend(at(RUMOUR_PACE, peer_sample.confidants.clone().into()));
    plan
}

/// Where each member was last heard from, which after a restart need not be where it took its seat.
fn member_addresses(knowledge: &Knowledge, cluster_view: &ClusterView) -> Vec<String> {
    let seats = cluster_view.own.membership.iter().flat_map(|membership| membership.seats());
    seats
        .map(|seat| {
            cluster_view
                .holder(seat.id)
                .map_or_else(|| knowledge.locate(seat).address, |it| it.address.clone())
        })
        .collect()
}

async fn call(
    shared: &Shared,
    address: &str,
    open: Option<Connection>,
    patience: Duration,
) -> Option<Connection> {
    let attempt = async {
        if let Some(mut connection) = open
            && trade(shared, &mut connection).await.is_ok()
        {
            return Ok(connection);
        }
        let mut connection = shared.settings.network.dial(address, Purpose::Ledger).await?;
        trade(shared, &mut connection).await.map(|()| connection)
    };
    let outcome = timeout(patience, attempt).await.ok()?;
    match &outcome {
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
            shared.learn(|it| it.hear_refusal(address))
        }
        Err(error)
            if Refusal::behind(error).is_some() && shared.settings.seeds.iter().any(|it| it == address) =>
        {
            shared.learn(|known| known.trouble = Some(format!("{address}: {error}")));
        }
        _ => {}
    }
    outcome.ok()
}

/// A founder waits to hear that it is backed and followed, so an answer that brings that about is answered at once.
async fn trade(shared: &Shared, connection: &mut Connection) -> io::Result<()> {
    let allegiance = |peer_state: &PeerState| (peer_state.backs.clone(), peer_state.ledger());
    let first = greeting(shared);
    send(connection, &first).await?;
    let theirs = receive(connection).await?;
    if !first.is_meant_for(&theirs) {
        return Ok(());
    }
    take_in(shared, theirs);
    let second = greeting(shared);
    if allegiance(&second.peer_state) != allegiance(&first.peer_state) {
        send(connection, &second).await?;
        take_in(shared, receive(connection).await?);
    }
    Ok(())
}

pub(super) async fn answer(shared: Weak<Shared>, mut connection: Connection) -> Option<()> {
    loop {
        let theirs: Greeting = timeout(IDLE_CALLER, receive(&mut connection)).await.ok()?.ok()?;
        let ours = shared.upgrade().map(|shared| {
            if theirs.is_meant_for(&greeting(&shared)) {
                take_in(&shared, theirs);
            }
            greeting(&shared)
        })?;
        timeout(CALL_PATIENCE, send(&mut connection, &ours)).await.ok()?.ok()?;
    }
}

fn greeting(shared: &Shared) -> Greeting {
    let knowledge = shared.knowledge.lock().unwrap();
    Greeting {
        peer_state: knowledge.peer_state(Instant::now()),
        seeds: shared.settings.seeds.clone(),
        acquaintances: knowledge.sample_addresses(ACQUAINTANCES_TOLD),
        moved: knowledge.moved.clone(),
        endings: knowledge.endings_to_tell.clone(),
        ended_jobs: shared.settings.ended_jobs.clone(),
    }
}

fn take_in(shared: &Shared, greeting: Greeting) {
    let is_further = (shared.settings.ended_jobs.last())
        .is_some_and(|last| greeting.ended_jobs.iter().rev().skip(1).any(|theirs| theirs.job == last.job));
    shared.learn(|knowledge| {
        if is_further {
            knowledge.later_ended_jobs = greeting.ended_jobs;
        }
        knowledge.hear_endings(&greeting.endings);
        knowledge.hear(greeting.peer_state, greeting.acquaintances, Instant::now());
        knowledge.hear_of_moves(greeting.moved);
    });
}
