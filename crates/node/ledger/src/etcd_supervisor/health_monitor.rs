//! Watches the etcd on this node and, while that one leads, changes the membership.
//!
//! etcd's own list of members is the truth. The membership only follows it, so a health monitor that dies between a
//! change and its announcement leaves nothing that the next does not put right. If there can be no next, because
//! it was one of the two voters that its change had left, the other's card tells of the change. Or, if that
//! was the promotion of a lone voter's partner, the partner's log does.

use super::cluster_view::Patience;
use super::membership::{Membership, Seat, SeatId};
use super::peer_state::Health;
use super::reconfiguration::{self, Change};
use super::{Shared, data, etcd_log, founding, next_round, roll_call};
use crate::etcd::FOUNDED;
use cutline_net::Certificates;
use etcd_client::{Client, ConnectOptions, Error, GetOptions, Member, MemberAddOptions};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::timeout;

const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const CHANGE_PATIENCE: Duration = Duration::from_secs(5);

struct Heartbeat {
    is_serving: bool,
    is_leader: bool,
    is_founded: bool,
    applied_index: u64,
}

pub(super) async fn run(shared: Arc<Shared>, pems: Certificates) {
    let mut news = shared.news.subscribe();
    let mut patience = Patience::new();
    let mut kept = None;
    let is_running = |health| health >= Health::Running;
    loop {
        next_round(&mut news).await;
        let seat = shared.judge(|cluster_view| {
            cluster_view.own.seat.clone().filter(|_| is_running(cluster_view.own.health))
        });
        let Some(seat) = seat else { continue };
        let probed =
            timeout(PROBE_PATIENCE, probe(&shared, &seat, kept.take())).await.ok().and_then(Result::ok);
        let heartbeat = probed.as_ref().map(|(_, heartbeat)| heartbeat);
        shared.learn(|known| {
            if known.own.seat_id() == Some(seat.id) && is_running(known.own.health) {
                let is_serving = heartbeat.is_some_and(|heartbeat| heartbeat.is_serving);
                known.own.health = if is_serving { Health::Serving } else { Health::Running };
                known.own.progress =
                    heartbeat.map_or(known.own.progress, |heartbeat| heartbeat.applied_index);
            }
        });
        let removed = match heartbeat.is_some_and(|heartbeat| heartbeat.is_serving) {
            true => None,
            false => {
                find_promotion(&shared, &seat).await;
                find_removed(&shared, &pems, &seat).await
            }
        };
        shared.learn(|known| known.own.has_removed = removed.unwrap_or_default());
        let Some((mut client, heartbeat)) = probed else {
            patience = Patience::new();
            continue;
        };
        if heartbeat.is_serving && !heartbeat.is_founded && shared.judge(founding::is_written_down) {
            let _ = timeout(PROBE_PATIENCE, client.put(FOUNDED, "", None)).await;
        }
        if !heartbeat.is_leader || shared.judge(|cluster_view| cluster_view.own.is_leaving) {
            patience = Patience::new();
        } else if let Ok(Err(error)) =
            timeout(CHANGE_PATIENCE, lead(&shared, &mut client, &heartbeat, &mut patience)).await
        {
            tracing::debug!("etcd has put off a change of members: {error}");
        }
        kept = Some((seat, client));
    }
}

async fn probe(
    shared: &Shared,
    seat: &Seat,
    kept: Option<(Seat, Client)>,
) -> Result<(Client, Heartbeat), Error> {
    let mut client = match kept {
        Some((kept_for, client)) if kept_for == *seat => client,
        _ => {
            let url = shared.learn(|known| known.locate(seat)).client_url();
            Client::connect([url], Some(ConnectOptions::new().with_tls(shared.tls.clone()))).await?
        }
    };
    let read = client.get(FOUNDED, Some(GetOptions::new().with_count_only())).await;
    let (is_serving, is_founded) = (read.is_ok(), read.is_ok_and(|it| it.count() > 0));
    let status = client.status().await?;
    let is_leader = is_serving && status.header().is_some_and(|header| header.member_id() == status.leader());
    Ok((client, Heartbeat { is_serving, is_leader, is_founded, applied_index: status.raft_applied_index() }))
}

/// A lone voter's learner that has got its vote is one of two, though the voter may not have lived to say so.
async fn find_promotion(shared: &Shared, seat: &Seat) -> Option<()> {
    let membership = shared.judge(|cluster_view| {
        let membership = cluster_view.open_membership().filter(|it| it.learner.as_ref() == Some(seat))?;
        matches!(&membership.voters[..], [voter] if !cluster_view.is_serving(voter))
            .then(|| membership.clone())
    })?;
    let data = data::path(&shared.settings.folder, &membership, seat);
    let reading = tokio::task::spawn_blocking(move || etcd_log::last_vote_given(&data));
    // Votes that were given before the membership's last change were somebody else's.
    reading.await.ok()?.filter(|index| *index > membership.version.revision)?;
    let mut pair = Membership { voters: membership.seats().cloned().collect(), learner: None, ..membership };
    pair.version.revision += 1;
    shared.learn(|known| {
        if known.own.membership == Some(membership) {
            known.own.membership = Some(pair);
        }
    });
    Some(())
}

async fn find_removed(shared: &Shared, pems: &Certificates, seat: &Seat) -> Option<Vec<SeatId>> {
    let (membership, progress) = shared
        .judge(|cluster_view| Some((cluster_view.open_membership()?.clone(), cluster_view.own.progress)))?;
    // A member that is behind the membership lacks voters that it has yet to admit.
    if progress < membership.version.revision {
        // That is written down only now and then, so after a power cut the member may be further than its etcd supervisor knows.
        let data = data::path(&shared.settings.folder, &membership, seat);
        let reading = tokio::task::spawn_blocking(move || etcd_log::committed_index(&data));
        let committed = reading.await.ok()?.filter(|index| *index >= membership.version.revision)?;
        shared.learn(|known| {
            if known.own.seat_id() == Some(seat.id) {
                known.own.progress = committed;
            }
        });
    }
    let here = shared.learn(|known| known.locate(seat));
    let listed = timeout(PROBE_PATIENCE, roll_call::call(pems, &here)).await.ok()?.ok()?;
    Some(membership.voters.iter().filter(|it| !listed.contains(&it.peer_url())).map(|it| it.id).collect())
}

async fn lead(
    shared: &Shared,
    client: &mut Client,
    heartbeat: &Heartbeat,
    patience: &mut Patience<Change>,
) -> Result<(), Error> {
    let Some(membership) = shared.judge(|cluster_view| cluster_view.open_membership().cloned()) else {
        return Ok(());
    };
    let members = client.member_list().await?.members().to_vec();
    // An earlier health monitor admitted it, and did not live to say whose it was.
    if let Some(stranger) = members.iter().find(|member| !membership.seats().any(|seat| holds(member, seat)))
    {
        return client.member_remove(stranger.id()).await.map(drop);
    }
    let mut new = as_listed(&membership, &members, None);
    if new == membership {
        let change = shared.judge(|cluster_view| {
            let removal = reconfiguration::removal(cluster_view, &membership);
            let verdict = removal
                .or_else(|| reconfiguration::retirement(cluster_view, &membership))
                .or_else(|| reconfiguration::spreading(cluster_view, &membership));
            patience
                .ripen(verdict, Instant::now())
                .or_else(|| reconfiguration::growth(cluster_view, &membership))
        });
        let Some(change) = change else { return Ok(()) };
        new = apply(client, &change, &membership, &members).await?;
        if matches!(change, Change::Lead(_)) {
            return Ok(());
        }
    }
    // Only the next write tells the members' disks that the change was committed. Without it, a power cut
    // could leave etcd with the old members and the etcd supervisors with the new.
    client.put("cutline/settled", "", None).await?;
    new.version.revision = heartbeat.applied_index.max(membership.version.revision + 1);
    shared.learn(|known| {
        if known.own.membership == Some(membership) {
            known.own.membership = Some(new);
        }
    });
    Ok(())
}

async fn apply(
    client: &mut Client,
    change: &Change,
    old: &Membership,
    members: &[Member],
) -> Result<Membership, Error> {
    let id = |seat| members.iter().find(|member| holds(member, seat)).map_or(0, Member::id);
    Ok(match change {
        Change::Remove(seat) => as_listed(old, client.member_remove(id(seat)).await?.members(), None),
        Change::Promote(seat) => as_listed(old, client.member_promote(id(seat)).await?.members(), None),
        Change::Lead(seat) => client.move_leader(id(seat)).await.map(|_| old.clone())?,
        Change::Admit(seat) => {
            let as_learner = MemberAddOptions::new().with_is_learner();
            as_listed(
                old,
                client.member_add([seat.peer_url()], Some(as_learner)).await?.member_list(),
                Some(seat),
            )
        }
    })
}

/// The membership that etcd's `members` make, at the old one's version.
fn as_listed(old: &Membership, members: &[Member], admitted: Option<&Seat>) -> Membership {
    let listed = |as_learner| {
        let is_listed =
            move |seat: &&Seat| members.iter().any(|it| holds(it, seat) && it.is_learner() == as_learner);
        old.seats().chain(admitted).filter(is_listed).cloned()
    };
    Membership { voters: listed(false).collect(), learner: listed(true).next(), ..*old }
}

fn holds(member: &Member, seat: &Seat) -> bool {
    member.peer_urls() == [seat.peer_url()]
}
