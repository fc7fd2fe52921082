//! What a member does when it comes back with a disk, and what can be done when a quorum is lost.
//!
//! A disk may be an old copy, and nothing on it says so. Its member therefore runs again only if the ledger
//! needs it. Otherwise it stands aside and is replaced, keeping its data until its removal has committed.

use super::cluster_view::{ClusterView, Verdict};
use super::membership::{Membership, Seat, list_nodes};
use super::peer_state::{Health, PeerState};
use crate::LAST_RESORT;
use std::time::Duration;

/// How long a bare majority waits for the other members, and a disk that looks old for better ones.
const BETTER_DISKS: Duration = Duration::from_secs(5);
const PARTNER_MISSING: Duration = Duration::from_secs(2);
/// Several elections. If the learner had been promoted, it and the survivor would have won one by now.
const NO_ELECTION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Return {
    StandAside,
    Resume,
}

pub(super) fn on_return(cluster_view: &ClusterView, membership: &Membership) -> Verdict<Return> {
    if membership.voters.iter().any(|seat| cluster_view.is_serving(seat)) {
        return Some((Return::StandAside, Duration::ZERO));
    }
    let present: Vec<&PeerState> =
        membership.seats().filter_map(|seat| cluster_view.holder(seat.id)).collect();
    if present.len() < membership.majority() {
        return None;
    }
    let is_accounted_for =
        |seat: &Seat| cluster_view.holder(seat.id).is_some() || is_wiped(cluster_view, seat);
    let rank = |peer_state: &PeerState| (peer_state.progress, peer_state.seat_id());
    let ahead = present.iter().filter(|peer_state| rank(peer_state) > rank(cluster_view.own)).count();
    let looks_old =
        ahead >= membership.majority() && present.iter().any(|it| it.progress > cluster_view.own.progress);
    let is_certain = membership.voters.iter().all(is_accounted_for) && !looks_old;
    Some((Return::Resume, if is_certain { Duration::ZERO } else { BETTER_DISKS }))
}

/// Whether the survivor of two voters may carry on alone.
///
/// It loses nothing, because every write took both. And its partner cannot be doing the same, because a
/// quorum of the group is here, and none of it hears the partner.
pub(super) fn may_go_alone(cluster_view: &ClusterView, membership: &Membership) -> Verdict<()> {
    // One that has learned that the run is over may have a ledger from long before that.
    let own = cluster_view.own.seat.as_ref().filter(|_| !cluster_view.own.is_leaving)?;
    // The word of any other member would not show that this disk has every write from before the removal.
    let voters = Vec::from_iter(
        membership.voters.iter().filter(|seat| !cluster_view.own.has_removed.contains(&seat.id)),
    );
    let partner = match voters[..] {
        [first, partner] | [partner, first] if first == own => partner,
        // Its learner may have got a vote that the etcd supervisors never heard of. Either way this disk has every write.
        [only] if only == own && membership.voters.len() == 1 => membership.learner.as_ref()?,
        _ => return None,
    };
    let witnesses =
        || cluster_view.everyone().filter(|peer_state| peer_state.membership.as_ref() == Some(membership));
    let is_heard = cluster_view.holder(partner.id).is_some()
        || witnesses().any(|peer_state| peer_state.hears.contains(&partner.id));
    if is_heard || cluster_view.is_serving(own) || witnesses().count() < cluster_view.group.quorum {
        return None;
    }
    match &membership.learner {
        None if voters.len() == membership.voters.len() => Some(((), PARTNER_MISSING)),
        // A member that has just started goes through its old lists of members.
        None => Some(((), NO_ELECTION)),
        Some(learner) if learner == partner => Some(((), NO_ELECTION)),
        Some(learner) => {
            let both_try =
                [own, learner].iter().all(|seat| cluster_view.health(seat) == Some(Health::Running));
            both_try.then_some(((), NO_ELECTION))
        }
    }
}

fn is_wiped(cluster_view: &ClusterView, seat: &Seat) -> bool {
    let mut offered = cluster_view.everyone().flat_map(|peer_state| &peer_state.seat);
    offered.any(|other| other.id != seat.id && (other.address == seat.address || other.node == seat.node))
}

pub(super) fn explain(cluster_view: &ClusterView, membership: &Membership) -> String {
    let voters = list_nodes(&membership.voters);
    if membership.voters.iter().any(|seat| cluster_view.is_serving(seat)) {
        return format!("etcd runs on {voters}");
    }
    shortage(cluster_view, membership)
        .unwrap_or_else(|| format!("waiting for etcd on {voters} to elect a leader"))
}

pub(super) fn shortage(cluster_view: &ClusterView, membership: &Membership) -> Option<String> {
    let is_removed =
        |seat: &Seat| cluster_view.everyone().any(|peer_state| peer_state.has_removed.contains(&seat.id));
    let voters = Vec::from_iter(membership.voters.iter().filter(|seat| !is_removed(seat)));
    let missing: Vec<&Seat> =
        voters.iter().copied().filter(|seat| cluster_view.holder(seat.id).is_none()).collect();
    let (wiped, silent): (Vec<&Seat>, Vec<&Seat>) =
        missing.iter().partition(|seat| is_wiped(cluster_view, seat));
    let lacking = match (voters.len(), missing.len()) {
        (2, 1) => {
            let (missing, quorum) = (list_nodes(missing), cluster_view.group.quorum);
            return Some(format!(
                "etcd has lost its member on {missing}; bring that back, or make the group {quorum} machines again"
            ));
        }
        (2, 2) => 1,
        (voters, missing) => (voters / 2 + 1).checked_sub(voters - missing).filter(|&it| it > 0)?,
    };
    Some(if silent.len() >= lacking {
        format!(
            "etcd has too few machines; bring back {lacking} of these, with their disks: {}",
            list_nodes(silent)
        )
    } else {
        format!(
            "etcd has lost the disks of {}, which may have held the newest commit; put one back, or {LAST_RESORT}",
            list_nodes(wiped)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd_supervisor::cluster_view::fixtures::*;
    use crate::etcd_supervisor::membership::SeatId;

    fn wiped(n: u64, membership: &Membership) -> PeerState {
        PeerState { seat: Some(Seat { id: SeatId(100 + n), ..seat(n) }), ..idle(n, membership) }
    }

    #[test]
    fn a_member_resumes_only_if_the_ledger_is_down_and_a_majority_is_back() {
        let three = membership(&[1, 2, 3]);
        let verdict = |peer_states: &[PeerState]| on_return(&cluster_view(3, 0, peer_states), &three);
        assert_eq!(verdict(&[idle(1, &three), member(2, &three)]).unwrap().0, Return::StandAside);
        assert_eq!(verdict(&[idle(1, &three), wiped(2, &three)]), None);
        assert_eq!(verdict(&[idle(1, &three), idle(2, &three)]), Some((Return::Resume, BETTER_DISKS)));
        let one_wiped = [idle(1, &three), idle(2, &three), wiped(3, &three)];
        assert_eq!(verdict(&one_wiped), Some((Return::Resume, Duration::ZERO)));
    }

    #[test]
    fn the_oldest_disk_lets_the_others_go_first() {
        let three = membership(&[1, 2, 3]);
        let mut peer_states =
            [(1, 10), (2, 10), (3, 30)].map(|(n, progress)| PeerState { progress, ..idle(n, &three) });
        assert_eq!(
            on_return(&cluster_view(3, 0, &peer_states), &three),
            Some((Return::Resume, BETTER_DISKS))
        );
        peer_states.swap(0, 1);
        assert_eq!(
            on_return(&cluster_view(3, 0, &peer_states), &three),
            Some((Return::Resume, Duration::ZERO))
        );
    }

    #[test]
    fn one_of_two_goes_alone_only_with_a_quorum_that_hears_nothing_of_the_other() {
        let pair = membership(&[1, 2]);
        let verdict = |peer_states: &[PeerState]| may_go_alone(&cluster_view(2, 1, peer_states), &pair);
        assert_eq!(verdict(&[idle(1, &pair)]), None);
        assert_eq!(verdict(&[idle(1, &pair), PeerState { hears: vec![SeatId(2)], ..idle(3, &pair) }]), None);
        assert_eq!(verdict(&[idle(1, &pair), idle(3, &pair)]), Some(((), PARTNER_MISSING)));
        assert_eq!(verdict(&[idle(1, &pair), wiped(2, &pair)]), Some(((), PARTNER_MISSING)));
    }

    #[test]
    fn nobody_goes_alone_while_a_learner_that_may_have_been_promoted_is_missing() {
        let growing = Membership { learner: Some(seat(3)), ..membership(&[1, 2]) };
        let running = |n| PeerState { health: Health::Running, ..idle(n, &growing) };
        assert_eq!(may_go_alone(&cluster_view(2, 0, &[running(1), idle(4, &growing)]), &growing), None);
        assert_eq!(
            may_go_alone(&cluster_view(2, 0, &[running(1), running(3)]), &growing),
            Some(((), NO_ELECTION))
        );
    }

    #[test]
    fn one_of_three_goes_alone_only_if_its_own_member_has_removed_the_third() {
        let three = membership(&[1, 2, 3]);
        let knowing = |n| PeerState { has_removed: vec![SeatId(3)], ..idle(n, &three) };
        let verdict = |peer_states: &[PeerState]| may_go_alone(&cluster_view(2, 1, peer_states), &three);
        assert_eq!(verdict(&[knowing(1), idle(3, &three)]), Some(((), NO_ELECTION)));
        assert_eq!(verdict(&[idle(1, &three), knowing(3)]), None);
        assert_eq!(verdict(&[knowing(1), idle(2, &three)]), None);
        assert_eq!(verdict(&[knowing(1)]), None);
        assert!(
            explain(&cluster_view(3, 0, &[idle(3, &three), knowing(1)]), &three)
                .contains("lost its member on n2")
        );
    }

    #[test]
    fn one_of_three_never_goes_alone_and_says_what_is_missing() {
        let three = membership(&[1, 2, 3]);
        let peer_states = [idle(1, &three), wiped(2, &three), wiped(3, &three)];
        assert_eq!(may_go_alone(&cluster_view(3, 0, &peer_states), &three), None);
        assert!(explain(&cluster_view(3, 0, &peer_states), &three).contains("lost the disks of n2, n3"));
        assert!(
            explain(&cluster_view(3, 0, &peer_states[..2]), &three)
                .ends_with("1 of these, with their disks: n3")
        );
    }
}
