//! Trading cards with other tenders.
//!
//! In a settled group the members call each other, and every node calls one other at random each second, so
//! no node's load grows with the group. News of the council spreads as a rumour does.

use super::card::{Card, Health};
use super::scene::Scene;
use super::{ROUND, Shared};
use cutline_net::{Connection, Purpose, Refusal, receive, send};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio::time::timeout;

const CALL_PATIENCE: Duration = Duration::from_millis(2500);
const IDLE_CALLER: Duration = Duration::from_secs(10);
const SEED_PACE: Duration = Duration::from_millis(500);
const RUMOUR_PACE: Duration = Duration::from_secs(1);
const ACQUAINTANCES_TOLD: usize = 16;
/// How many nodes a member calls each round when it needs a recruit or witnesses, or would leave.
const CANVASSED: usize = 64;

#[derive(Serialize, Deserialize)]
struct Greeting {
    card: Card,
    acquaintances: Vec<String>,
}

#[derive(Default)]
struct Line {
    /// Kept open between members, to spare them the handshakes.
    connection: Option<Connection>,
    is_busy: bool,
    called: Option<Instant>,
}

pub(super) async fn run(shared: Arc<Shared>) {
    let mut news = shared.news.subscribe();
    let mut lines: HashMap<String, Line> = HashMap::new();
    let mut calls = JoinSet::new();
    let mut next_rumour = Instant::now();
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
        let (colleagues, mut plan) = plan_calls(&shared, now);
        if now >= next_rumour {
            next_rumour = now + RUMOUR_PACE;
            plan.extend(shared.learn(|known| known.sample_addresses(1)).into_iter().map(|it| (it, ROUND)));
        }
        plan.extend(colleagues.iter().map(|it| (it.clone(), if has_news { Duration::ZERO } else { ROUND })));
        for (address, pace) in plan {
            let line = lines.entry(address.clone()).or_default();
            if address == shared.settings.address
                || line.is_busy
                || line.called.is_some_and(|at| now < at + pace)
            {
                continue;
            }
            (line.is_busy, line.called) = (true, Some(now));
            let (shared, open, keep) =
                (shared.clone(), line.connection.take(), colleagues.contains(&address));
            calls.spawn(async move {
                let connection = call(&shared, &address, open).await;
                (address, connection.filter(|_| keep))
            });
        }
    }
}

/// This node's fellow members, and whom else to call how often.
fn plan_calls(shared: &Shared, now: Instant) -> (Vec<String>, Vec<(String, Duration)>) {
    let knowledge = shared.knowledge.lock().unwrap();
    let scene = knowledge.scene(now);
    let at = |pace, addresses: Vec<String>| addresses.into_iter().map(move |address| (address, pace));
    let (seeds, members) = (shared.settings.seeds.clone(), member_addresses(&scene));
    let crowd_pace = scene.group.crowd_pace();
    match &scene.own.council {
        None => {
            let backed = scene.others.iter().filter_map(|card| card.backs.clone()).min();
            (Vec::new(), at(crowd_pace, seeds.into_iter().chain(backed).collect()).collect())
        }
        Some(council) if scene.own.is_member() => {
            let is_whole =
                scene.own.health == Health::Serving && council.voters.len() >= scene.group.voters_wanted;
            let canvassed =
                if council.is_open() && (!is_whole || scene.own.is_leaving) { CANVASSED } else { 0 };
            let others = seeds.into_iter().chain(knowledge.sample_addresses(canvassed)).collect();
            (members, at(SEED_PACE, others).collect())
        }
        Some(council) if !council.is_open() => (Vec::new(), at(crowd_pace, members).take(1).collect()),
        Some(_) => {
            let is_unwell = |card: &&Card| card.is_member() && card.health != Health::Serving;
            let is_worried = scene.others.is_empty() || scene.others.iter().any(is_unwell);
            let called = if is_worried { [members, seeds].concat() } else { Vec::new() };
            (Vec::new(), at(SEED_PACE.max(crowd_pace), called).collect())
        }
    }
}

/// Where each member was last heard from, which after a restart need not be where it took its seat.
fn member_addresses(scene: &Scene) -> Vec<String> {
    let seats = scene.own.council.iter().flat_map(|council| council.seats());
    seats.map(|seat| scene.holder(seat.id).map_or(&seat.address, |card| &card.address).clone()).collect()
}

async fn call(shared: &Shared, address: &str, open: Option<Connection>) -> Option<Connection> {
    let attempt = async {
        if let Some(mut connection) = open
            && trade(shared, &mut connection).await.is_ok()
        {
            return Ok(connection);
        }
        let mut connection = shared.settings.network.dial(address, Purpose::Ledger).await?;
        trade(shared, &mut connection).await.map(|()| connection)
    };
    let outcome = timeout(CALL_PATIENCE, attempt).await.ok()?;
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

async fn trade(shared: &Shared, connection: &mut Connection) -> io::Result<()> {
    send(connection, &greeting(shared)).await?;
    take_in(shared, receive(connection).await?);
    Ok(())
}

pub(super) async fn answer(shared: Weak<Shared>, mut connection: Connection) -> Option<()> {
    loop {
        let theirs = timeout(IDLE_CALLER, receive(&mut connection)).await.ok()?.ok()?;
        let ours = shared.upgrade().map(|shared| {
            take_in(&shared, theirs);
            greeting(&shared)
        })?;
        timeout(CALL_PATIENCE, send(&mut connection, &ours)).await.ok()?.ok()?;
    }
}

fn greeting(shared: &Shared) -> Greeting {
    let knowledge = shared.knowledge.lock().unwrap();
    Greeting {
        card: knowledge.card(Instant::now()),
        acquaintances: knowledge.sample_addresses(ACQUAINTANCES_TOLD),
    }
}

fn take_in(shared: &Shared, greeting: Greeting) {
    shared.learn(|knowledge| knowledge.hear(greeting.card, greeting.acquaintances, Instant::now()));
}
