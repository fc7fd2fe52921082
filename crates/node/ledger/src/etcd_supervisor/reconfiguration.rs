//! How the etcd supervisor beside etcd's leader keeps the membership whole: the lost go out, and learners come in.
//!
//! A lost member is removed even when nobody is there to replace it. Two voters are no less available than
//! three of which one is gone, and each of two is known to hold every write: see [`super::rejoin`].

use super::cluster_view::{ClusterView, Verdict};
use super::membership::{Membership, Seat};
use super::peer_state::{Health, PeerState, Tenure};
use std::time::Duration;

/// On top of the silence that it takes to drop out of the scene.
const GONE: Duration = Duration::from_millis(200);
/// Its node answers, so this is a stalled disk or an etcd that keeps crashing, unless it is mere load.
const AILING: Duration = Duration::from_secs(10);
const NEVER_CATCHING_UP: Duration = Duration::from_secs(30);
/// A rack comes back machine by machine, and may go again.
const BACK_FOR_GOOD: Duration = Duration::from_secs(5);

/// How long the members canvass before a vote is given up with nobody to take it.
const NO_OFFER: Duration = Duration::from_secs(2);
/// What one disk alone holds is not saved.
const VOTERS_MIN: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Change {
    Remove(Seat),
    Admit(Seat),
    Promote(Seat),
    /// Makes that voter etcd's leader.
    Lead(Seat),
}

pub(super) fn removal(cluster_view: &ClusterView, membership: &Membership) -> Verdict<Change> {
    let unfit = membership.seats().filter_map(|seat| {
        let wait = match cluster_view.holder(seat.id) {
            None | Some(PeerState { health: Health::Aside, .. }) => GONE,
            Some(peer_state)
                if peer_state.health == Health::Serving && peer_state.has_recorded(membership) =>
            {
                return None;
            }
            Some(_) if membership.has_voter(seat.id) => AILING,
            Some(_) => NEVER_CATCHING_UP,
        };
        // A new member votes at once, but may take seconds to serve. Waiting for that would delay a removal.
        let enough = if wait == GONE { Health::Running } else { Health::Serving };
        can_spare(cluster_view, membership, seat, enough).then(|| (Change::Remove(seat.clone()), wait))
    });
    unfit.min_by_key(|(_, wait)| *wait)
}

fn can_spare(cluster_view: &ClusterView, membership: &Membership, seat: &Seat, enough: Health) -> bool {
    let rest: Vec<&Seat> = membership.voters.iter().filter(|voter| voter.id != seat.id).collect();
    let fit = rest.iter().filter(|voter| cluster_view.health(voter) >= Some(enough)).count();
    !membership.has_voter(seat.id) || (rest.len() >= VOTERS_MIN && fit > rest.len() / 2)
}

pub(super) fn growth(cluster_view: &ClusterView, membership: &Membership) -> Option<Change> {
    let is_ready = |seat: &Seat| {
        cluster_view.holder(seat.id).is_some_and(|peer_state| {
            peer_state.has_recorded(membership) && peer_state.health >= Health::Running
        })
    };
    // Nobody gets a vote before every member's disk knows of it, so no disk overlooks a voter.
    if !membership.seats().all(is_ready) {
        return None;
    }
    let wanted = cluster_view.group.voters_wanted;
    match &membership.learner {
        Some(learner) => Some(Change::Promote(learner.clone())),
        None if membership.voters.len() <= wanted
            && cluster_view.staying_voters(membership).len() < wanted =>
        {
            best_offer(cluster_view, membership).cloned().map(Change::Admit)
        }
        None => None,
    }
}

/// Takes the votes from nodes that do not stay, one at a time. Each is replaced before it goes, if anybody offers a seat.
pub(super) fn retirement(cluster_view: &ClusterView, membership: &Membership) -> Verdict<Change> {
    let (voters, staying) = (&membership.voters, cluster_view.staying_voters(membership));
    if let Some(learner) = &membership.learner {
        let is_of_use = cluster_view.tenure(learner) == Tenure::Staying || voters.len() < VOTERS_MIN;
        return (!is_of_use).then(|| (Change::Remove(learner.clone()), Duration::ZERO));
    }
    let is_own = |seat: &Seat| Some(seat.id) == cluster_view.own.seat_id();
    let next = voters.iter().max_by_key(|seat| (cluster_view.tenure(seat), !is_own(seat)))?;
    let tenure = Some(cluster_view.tenure(next)).filter(|it| *it != Tenure::Staying)?;
    let is_one_too_many = voters.len() > cluster_view.group.voters_wanted;
    if !is_one_too_many && best_offer(cluster_view, membership).is_some() {
        return None;
    }
    let must_go =
        tenure == Tenure::ShuttingDown || is_one_too_many || !outlasts_leavers(cluster_view, membership);
    if !(must_go && can_spare(cluster_view, membership, next, Health::Serving)) {
        return None;
    }
    // A leader that removed itself would leave the others an election to wait for.
    let others = voters.iter().filter(|seat| !is_own(seat));
    let change = match is_own(next) {
        true => Change::Lead(staying.iter().chain(others).find(|it| cluster_view.is_serving(it))?.clone()),
        false => Change::Remove(next.clone()),
    };
    Some((change, if is_one_too_many { Duration::ZERO } else { NO_OFFER }))
}

/// Whether the drained nodes may go: the ledger outlasts them, and none of their votes is still to be replaced or removed.
pub(super) fn is_handover_done(
    cluster_view: &ClusterView,
    membership: &Membership,
    fit_nodes: usize,
) -> bool {
    outlasts_leavers(cluster_view, membership)
        && membership.voters.len() <= cluster_view.group.voters_wanted
        && cluster_view.staying_voters(membership).len() >= fit_nodes
}

/// Whether the ledger would keep every write, and could go on, if all the nodes that do not stay went at once.
fn outlasts_leavers(cluster_view: &ClusterView, membership: &Membership) -> bool {
    let staying = cluster_view.staying_voters(membership);
    let present = staying.iter().filter(|seat| cluster_view.health(seat) >= Some(Health::Running)).count();
    present >= membership.majority() || (present == 1 && membership.seats().count() == VOTERS_MIN)
}

/// Moves one member from a crowded failure domain to an emptier one, or from a slow disk to a quick one, while all are
/// well. The new one comes before the old one goes, so that as many losses are survived throughout.
pub(super) fn spreading(cluster_view: &ClusterView, membership: &Membership) -> Verdict<Change> {
    let voters = &membership.voters;
    let is_well = |seat: &Seat| {
        cluster_view.holder(seat.id).is_some_and(|it| {
            it.health == Health::Serving && it.has_recorded(membership) && it.tenure == Tenure::Staying
        })
    };
    if membership.learner.is_some() || !voters.iter().all(is_well) {
        return None;
    }
    // The leader stays, which spares an election.
    let others = voters.iter().filter(|seat| Some(seat.id) != cluster_view.own.seat_id());
    let is_slow = |seat: &Seat| cluster_view.is_disk_slow(seat);
    let crowded = others.clone().max_by_key(|seat| (neighbours(voters, seat), is_slow(seat), seat.id))?;
    if voters.len() > cluster_view.group.voters_wanted {
        return Some((Change::Remove(crowded.clone()), Duration::ZERO));
    }
    let spreads = |offer: &&Seat| neighbours(voters, offer) + 1 < neighbours(voters, crowded);
    if let Some(offer) = best_offer(cluster_view, membership).filter(spreads) {
        return Some((Change::Admit(offer.clone()), BACK_FOR_GOOD));
    }
    voters.iter().filter(|it| is_slow(it)).find_map(|slow| {
        let rest = Vec::from_iter(voters.iter().filter(|it| *it != slow).cloned());
        let quick = offers(cluster_view, membership, Tenure::Staying).filter(|it| !is_slow(it));
        let offer = most_apart(&rest, quick).filter(|it| neighbours(&rest, it) <= neighbours(&rest, slow))?;
        let change = match Some(slow.id) == cluster_view.own.seat_id() {
            true => Change::Lead(others.clone().find(|it| !is_slow(it))?.clone()),
            false => Change::Admit(offer.clone()),
        };
        Some((change, BACK_FOR_GOOD))
    })
}

fn offers<'a>(
    cluster_view: &ClusterView<'a>,
    membership: &Membership,
    worst: Tenure,
) -> impl Iterator<Item = &'a Seat> {
    let informed =
        cluster_view.everyone().filter(move |it| it.has_recorded(membership) && it.tenure <= worst);
    informed.flat_map(|it| &it.seat).filter(|seat| !membership.has(seat.id))
}

fn best_offer<'a>(cluster_view: &ClusterView<'a>, membership: &Membership) -> Option<&'a Seat> {
    let best = |worst: Tenure| {
        let staying = cluster_view.staying_voters(membership);
        offers(cluster_view, membership, worst)
            .min_by_key(|it| (neighbours(&staying, it), cluster_view.is_disk_slow(it), it.id))
    };
    best(Tenure::Staying)
        .or_else(|| best(Tenure::ShuttingDown).filter(|_| membership.voters.len() < VOTERS_MIN))
}

fn neighbours(taken: &[Seat], seat: &Seat) -> usize {
    taken.iter().filter(|other| other.domain == seat.domain).count()
}

/// The offered seat that shares its failure domain with the fewest of those `taken`.
pub(super) fn most_apart<'a>(taken: &[Seat], offered: impl Iterator<Item = &'a Seat>) -> Option<&'a Seat> {
    offered.filter(|seat| !taken.contains(seat)).min_by_key(|seat| (neighbours(taken, seat), seat.id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd_supervisor::cluster_view::fixtures::*;

    #[test]
    fn a_whole_membership_is_left_alone() {
        let three = membership(&[1, 2, 3]);
        let peer_states = [member(1, &three), member(2, &three), member(3, &three), idle(4, &three)];
        assert_eq!(removal(&cluster_view(4, 0, &peer_states), &three), None);
        assert_eq!(growth(&cluster_view(4, 0, &peer_states), &three), None);
    }

    #[test]
    fn a_rack_that_is_back_gets_a_member_before_the_fullest_loses_one() {
        let in_rack = |seat: Seat| Seat { domain: format!("rack {}", seat.id.0 / 10), ..seat };
        let next = |voters: &[u64], idlers: &[u64], unwell| {
            let mut now = membership(voters);
            now.voters = now.voters.into_iter().map(in_rack).collect();
            let voters = voters.iter().map(|&n| if n == unwell { idle(n, &now) } else { member(n, &now) });
            let all = voters.chain(idlers.iter().map(|&n| idle(n, &now)));
            let all = Vec::from_iter(all.map(|it| PeerState { seat: it.seat.clone().map(in_rack), ..it }));
            spreading(&cluster_view(6, 0, &all), &now).map(|(change, _)| change)
        };
        assert_eq!(next(&[12, 11, 21], &[22, 31], 0), Some(Change::Admit(in_rack(seat(31)))));
        assert_eq!(next(&[12, 11, 21, 31], &[22], 0), Some(Change::Remove(in_rack(seat(11)))));
        assert_eq!(next(&[12, 21, 31], &[11, 22], 0), None);
        assert_eq!(next(&[12, 11, 21], &[22], 0), None, "two racks can do no better");
        assert_eq!(next(&[12, 11, 21], &[31], 21), None);
        assert_eq!(next(&[12, 11, 21, 31], &[], 31), None);
    }

    /// B1205 and B1591. The tens are the rack, and the first voter leads.
    #[test]
    fn a_slow_disk_hands_its_vote_over_unless_that_crowds_a_rack() {
        let in_rack = |seat: Seat| Seat { domain: format!("rack {}", seat.id.0 / 10), ..seat };
        let settle = |voters: &[u64], idlers: &[u64], slow: &[u64]| {
            let (mut now, mut leader) = (membership(voters), voters[0]);
            now.voters = now.voters.into_iter().map(in_rack).collect();
            for _ in 0..20 {
                let state = |&n| PeerState {
                    seat: Some(in_rack(seat(n))),
                    is_disk_slow: slow.contains(&n),
                    ..member(n, &now)
                };
                let mut all = Vec::from_iter(voters.iter().chain(idlers).map(state));
                all.sort_by_key(|it| it.seat_id() != Some(seat(leader).id));
                let view = cluster_view(6, 0, &all);
                match spreading(&view, &now).map(|(change, _)| change).or_else(|| growth(&view, &now)) {
                    Some(Change::Remove(seat)) => now.voters.retain(|it| *it != seat),
                    Some(Change::Admit(seat)) => now.learner = Some(seat),
                    Some(Change::Promote(_)) => now.voters.extend(now.learner.take()),
                    Some(Change::Lead(seat)) => leader = seat.id.0,
                    None => return Vec::from_iter(now.voters.iter().map(|it| it.id.0)),
                }
                assert!(now.voters.len() >= 3);
            }
            panic!("the votes never come to rest");
        };
        assert_eq!(settle(&[11, 21, 31], &[12, 32], &[31]), [11, 21, 32]);
        assert_eq!(settle(&[11, 21, 31], &[12, 41], &[31]), [11, 21, 41]);
        assert_eq!(settle(&[11, 21, 31], &[12, 22], &[31]), [11, 21, 31]);
        assert_eq!(settle(&[11, 12, 21], &[13], &[21]), [11, 12, 21]);
        assert_eq!(settle(&[11, 12, 21], &[22], &[12]), [11, 21, 22]);
        assert_eq!(settle(&[11, 12, 13], &[14, 15], &[11, 14]), [12, 13, 15]);
        assert_eq!(settle(&[11, 12, 13], &[14], &[13, 14]), [11, 12, 13]);
    }

    /// The changes that follow in a group of four, in which node 1 leads and nodes 1 to 3 vote.
    fn changes_with(tenures: &[Tenure]) -> Vec<Change> {
        let (mut now, mut leader, mut changes) = (membership(&[1, 2, 3]), 1, Vec::new());
        loop {
            let state = |(n, &tenure)| PeerState { tenure, ..member(n, &now) };
            let mut all = Vec::from_iter((1..).zip(tenures).map(state));
            all.swap(0, leader - 1);
            let view = cluster_view(4, 0, &all);
            let next = retirement(&view, &now).or_else(|| spreading(&view, &now)).map(|(change, _)| change);
            let Some(change) = next.or_else(|| growth(&view, &now)) else { return changes };
            match change.clone() {
                Change::Remove(seat) => now.voters.retain(|it| *it != seat),
                Change::Admit(seat) => now.learner = Some(seat),
                Change::Promote(_) => now.voters.extend(now.learner.take()),
                Change::Lead(seat) => leader = seat.id.0 as usize,
            }
            changes.push(change);
            assert!(changes.len() < 20, "{changes:?}");
        }
    }

    #[test]
    fn nodes_that_do_not_stay_are_replaced_before_they_lose_their_votes() {
        use {Change::*, Tenure::*};
        let [one, two, three, four] = [1, 2, 3, 4].map(seat);
        let replaced = [Admit(four.clone()), Promote(four), Remove(two.clone()), Lead(three), Remove(one)];
        assert_eq!(changes_with(&[ShuttingDown, ShuttingDown, Staying, Staying]), replaced);
        assert_eq!(changes_with(&[Drained, Drained, Staying, Staying]), replaced[..3]);
        assert_eq!(changes_with(&[Staying, ShuttingDown, Staying, ShuttingDown]), [Remove(two)]);
        assert_eq!(changes_with(&[Staying, Drained, Staying]), []);
    }

    #[test]
    fn a_drained_voter_may_go_with_its_vote_only_if_no_node_is_left_to_take_it() {
        let is_done = |voters: &[u64], fit_nodes| {
            let now = membership(voters);
            let mut all = Vec::from_iter(voters.iter().map(|&n| member(n, &now)));
            all[0].tenure = Tenure::Drained;
            is_handover_done(&cluster_view(4, 0, &all), &now, fit_nodes)
        };
        assert!(is_done(&[1, 2, 3], 2));
        assert!(!is_done(&[1, 2, 3], 3), "its heir has yet to offer a seat");
        assert!(!is_done(&[1, 2, 3, 4], 3), "its seat has yet to be removed");
    }

    #[test]
    fn the_silent_go_at_once_and_the_slow_are_given_time() {
        let three = membership(&[1, 2, 3]);
        let peer_states =
            [member(1, &three), member(2, &three), PeerState { health: Health::Running, ..idle(3, &three) }];
        assert_eq!(
            removal(&cluster_view(3, 0, &peer_states[..2]), &three),
            Some((Change::Remove(seat(3)), GONE))
        );
        assert_eq!(
            removal(&cluster_view(3, 0, &peer_states), &three),
            Some((Change::Remove(seat(3)), AILING))
        );
    }

    #[test]
    fn a_leader_that_hears_nobody_removes_nobody() {
        for membership in [membership(&[1, 2, 3]), membership(&[1, 2])] {
            assert_eq!(removal(&cluster_view(3, 0, &[member(1, &membership)]), &membership), None);
        }
    }

    #[test]
    fn a_learner_is_promoted_only_once_every_disk_knows_of_it() {
        let pair = membership(&[1, 2]);
        let peer_states = [member(1, &pair), member(2, &pair), idle(3, &pair)];
        assert_eq!(growth(&cluster_view(3, 0, &peer_states), &pair), Some(Change::Admit(seat(3))));

        let mut growing = Membership { learner: Some(seat(3)), ..pair.clone() };
        growing.version.revision += 1;
        let learner = PeerState { health: Health::Running, ..idle(3, &growing) };
        let mut peer_states = [member(1, &growing), member(2, &pair), learner];
        assert_eq!(growth(&cluster_view(3, 0, &peer_states), &growing), None);
        peer_states[1] = member(2, &growing);
        assert_eq!(growth(&cluster_view(3, 0, &peer_states), &growing), Some(Change::Promote(seat(3))));
    }
}
