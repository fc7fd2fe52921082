//! How blank nodes come to have one ledger, and never two.
//!
//! Blank nodes back the lowest address among them. A node that a quorum backs proposes a membership, whose
//! members start etcd. The founder opens it once they all serve and a quorum holds the proposal. Until then
//! nothing is written and nothing has been used, so after any death the proposal just lapses. A node that
//! holds an open membership is not blank, and converts every blank node that it meets.

use super::cluster_view::{ClusterView, Verdict};
use super::membership::{Membership, Seat, Version, list_nodes};
use super::peer_state::PeerState;
use super::reconfiguration::most_apart;
use std::time::Duration;

/// A quorum waits this long for the rest of the group.
const STRAGGLERS: Duration = Duration::from_secs(3);
/// Time for a living group, which calls its seeds twice a second, to get a word in.
const OBJECTIONS: Duration = Duration::from_secs(1);
const FOLLOWERS_MISSING: Duration = Duration::from_secs(3);
pub(super) const ETCD_NOT_SERVING: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Propose,
    Open,
    Lapse,
}

pub(super) fn favourite<'a>(cluster_view: &ClusterView<'a>) -> Option<&'a str> {
    let able = cluster_view
        .everyone()
        .filter(|peer_state| peer_state.membership.is_none() && peer_state.seat.is_some());
    able.map(|peer_state| &*peer_state.address).min().filter(|_| cluster_view.own.membership.is_none())
}

pub(super) fn next_step(cluster_view: &ClusterView) -> Verdict<Step> {
    match &cluster_view.own.membership {
        None => {
            let backers = backers(cluster_view).count();
            let wait = if backers < cluster_view.group.nodes { STRAGGLERS } else { OBJECTIONS };
            let is_favourite = favourite(cluster_view) == Some(&cluster_view.own.address);
            (is_favourite && backers >= cluster_view.group.quorum).then_some((Step::Propose, wait))
        }
        Some(membership) if membership.is_open() => None,
        Some(proposal) if cluster_view.own.is_founder() => Some(lead(cluster_view, proposal)),
        Some(proposal) => {
            let founder = proposal.voters.first().and_then(|founder| cluster_view.holder(founder.id));
            (founder.and_then(PeerState::ledger) != Some(proposal.ledger))
                .then_some((Step::Lapse, Duration::ZERO))
        }
    }
}

fn lead(cluster_view: &ClusterView, proposal: &Membership) -> (Step, Duration) {
    let follows = |peer_state: &&PeerState| peer_state.ledger() == Some(proposal.ledger);
    let members_follow = proposal.seats().all(|seat| cluster_view.holder(seat.id).filter(follows).is_some());
    if !members_follow || cluster_view.everyone().filter(follows).count() < cluster_view.group.quorum {
        (Step::Lapse, FOLLOWERS_MISSING + 2 * cluster_view.group.crowd_pace())
    } else if proposal.seats().all(|seat| cluster_view.is_serving(seat)) {
        (Step::Open, Duration::ZERO)
    } else {
        (Step::Lapse, ETCD_NOT_SERVING)
    }
}

/// Until then the ledger could be forgotten with one disk, and the blank machines would found another.
pub(super) fn is_written_down(cluster_view: &ClusterView) -> bool {
    cluster_view.open_membership().is_some_and(|membership| {
        let knows = |peer_state: &&PeerState| {
            peer_state.ledger() == Some(membership.ledger) && peer_state.recorded.generation > 0
        };
        let heard = Vec::from_iter(membership.voters.iter().filter_map(|seat| cluster_view.holder(seat.id)));
        heard.len() >= membership.majority() && heard.iter().all(knows)
    })
}

/// The membership that this node holds after `step`.
pub(super) fn take(step: Step, cluster_view: &ClusterView, fresh_ledger: u64) -> Option<Membership> {
    match step {
        Step::Propose => {
            let mut voters = vec![cluster_view.own.seat.clone()?];
            let offered: Vec<&Seat> =
                backers(cluster_view).filter_map(|peer_state| peer_state.seat.as_ref()).collect();
            while voters.len() < cluster_view.group.voters_wanted
                && let Some(seat) = most_apart(&voters, offered.iter().copied())
            {
                voters.push(seat.clone());
            }
            Some(Membership { ledger: fresh_ledger, version: Version::default(), voters, learner: None })
        }
        Step::Open => cluster_view.own.membership.as_ref().map(|it| it.next_generation(it.voters.clone())),
        Step::Lapse => None,
    }
}

fn backers<'a>(cluster_view: &ClusterView<'a>) -> impl Iterator<Item = &'a PeerState> {
    let own = cluster_view.own;
    cluster_view.everyone().filter(move |peer_state| {
        peer_state.address == own.address || peer_state.backs.as_ref() == Some(&own.address)
    })
}

pub(super) fn explain(cluster_view: &ClusterView) -> String {
    match (&cluster_view.own.membership, favourite(cluster_view)) {
        (Some(proposal), _) => format!("starting etcd on {}", list_nodes(proposal.seats())),
        (None, Some(founder)) if founder != cluster_view.own.address => {
            format!("waiting for {} machines to gather at {founder}", cluster_view.group.quorum)
        }
        (None, _) => format!(
            "no running group has answered, and founding one takes {} machines, of which {} are here",
            cluster_view.group.quorum,
            backers(cluster_view).count()
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd_supervisor::cluster_view::fixtures::*;

    fn backing_the_first(count: u64) -> Vec<PeerState> {
        (1..=count).map(|n| PeerState { backs: Some(seat(1).address), ..blank(n) }).collect()
    }

    #[test]
    fn founding_takes_every_working_node_and_a_majority_of_all() {
        assert_eq!(next_step(&cluster_view(4, 1, &backing_the_first(3))), None);
        assert_eq!(next_step(&cluster_view(2, 4, &backing_the_first(3))), None);
        assert_eq!(next_step(&cluster_view(4, 1, &backing_the_first(4))), Some((Step::Propose, STRAGGLERS)));
        assert_eq!(next_step(&cluster_view(4, 1, &backing_the_first(5))), Some((Step::Propose, OBJECTIONS)));
    }

    #[test]
    fn a_node_that_backs_another_founder_does_not_count() {
        let mut peer_states = backing_the_first(3);
        peer_states[2].backs = Some(seat(0).address);
        assert_eq!(next_step(&cluster_view(3, 0, &peer_states)), None);
    }

    #[test]
    fn the_first_members_are_in_different_domains() {
        let mut peer_states = backing_the_first(6);
        for (peer_state, rack) in peer_states.iter_mut().zip(["a", "a", "a", "b", "b", "c"]) {
            peer_state.seat.as_mut().unwrap().domain = rack.into();
        }
        let proposal = take(Step::Propose, &cluster_view(6, 0, &peer_states), 7).unwrap();
        assert_eq!(proposal.voters.iter().map(|seat| &*seat.domain).collect::<String>(), "abc");
    }

    #[test]
    fn a_proposal_opens_only_when_a_quorum_holds_it() {
        let proposal = proposal(&[1, 2, 3]);
        let mut peer_states = [member(1, &proposal), member(2, &proposal), member(3, &proposal), blank(4)];
        assert_eq!(next_step(&cluster_view(4, 0, &peer_states)).unwrap().0, Step::Lapse);
        peer_states[3] = idle(4, &proposal);
        assert_eq!(next_step(&cluster_view(4, 0, &peer_states)), Some((Step::Open, Duration::ZERO)));
    }

    #[test]
    fn a_proposal_lapses_with_its_founder() {
        let proposal = proposal(&[1, 2, 3]);
        assert_eq!(next_step(&cluster_view(3, 0, &[member(2, &proposal), member(1, &proposal)])), None);
        assert_eq!(next_step(&cluster_view(3, 0, &[member(2, &proposal), blank(1)])).unwrap().0, Step::Lapse);
        assert_eq!(next_step(&cluster_view(3, 0, &[member(2, &proposal)])).unwrap().0, Step::Lapse);
    }
}
