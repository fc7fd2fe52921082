//! How blank nodes come to have one ledger, and never two.
//!
//! Blank nodes back the lowest address among them. A node that a quorum backs proposes a council, whose
//! members start etcd. The founder opens it once they all serve and a quorum holds the proposal. Until then
//! nothing is written and nothing has been used, so after any death the proposal just lapses. A node that
//! holds an open council is not blank, and converts every blank node that it meets.

use super::card::Card;
use super::council::{Council, Seat, Version, list_nodes};
use super::scene::{Scene, Verdict};
use super::succession::most_apart;
use std::time::Duration;

/// A quorum waits this long for the rest of the group.
const STRAGGLERS: Duration = Duration::from_secs(3);
/// Time for a living group, which calls its seeds twice a second, to get a word in.
const OBJECTIONS: Duration = Duration::from_secs(1);
const FOLLOWERS_MISSING: Duration = Duration::from_secs(3);
const ETCD_NOT_SERVING: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Propose,
    Open,
    Lapse,
}

pub(super) fn favourite<'a>(scene: &Scene<'a>) -> Option<&'a str> {
    let able = scene.everyone().filter(|card| card.council.is_none() && card.seat.is_some());
    able.map(|card| &*card.address).min().filter(|_| scene.own.council.is_none())
}

pub(super) fn next_step(scene: &Scene) -> Verdict<Step> {
    match &scene.own.council {
        None => {
            let backers = backers(scene).count();
            let wait = if backers < scene.group.nodes { STRAGGLERS } else { OBJECTIONS };
            let is_favourite = favourite(scene) == Some(&scene.own.address);
            (is_favourite && backers >= scene.group.quorum).then_some((Step::Propose, wait))
        }
        Some(council) if council.is_open() => None,
        Some(proposal) if scene.own.is_founder() => Some(lead(scene, proposal)),
        Some(proposal) => {
            let founder = proposal.voters.first().and_then(|founder| scene.holder(founder.id));
            (founder.and_then(Card::ledger) != Some(proposal.ledger)).then_some((Step::Lapse, Duration::ZERO))
        }
    }
}

fn lead(scene: &Scene, proposal: &Council) -> (Step, Duration) {
    let follows = |card: &&Card| card.ledger() == Some(proposal.ledger);
    let members_follow = proposal.seats().all(|seat| scene.holder(seat.id).filter(follows).is_some());
    if !members_follow || scene.everyone().filter(follows).count() < scene.group.quorum {
        (Step::Lapse, FOLLOWERS_MISSING + 2 * scene.group.crowd_pace())
    } else if proposal.seats().all(|seat| scene.is_serving(seat)) {
        (Step::Open, Duration::ZERO)
    } else {
        (Step::Lapse, ETCD_NOT_SERVING)
    }
}

/// Until then the ledger could be forgotten with one disk, and the blank machines would found another.
pub(super) fn is_written_down(scene: &Scene) -> bool {
    scene.open_council().is_some_and(|council| {
        let knows = |card: &&Card| card.ledger() == Some(council.ledger) && card.recorded.generation > 0;
        let voters = council.voters.iter().filter_map(|seat| scene.holder(seat.id));
        voters.filter(knows).count() >= council.majority()
    })
}

/// The council that this node holds after `step`.
pub(super) fn take(step: Step, scene: &Scene, fresh_ledger: u64) -> Option<Council> {
    match step {
        Step::Propose => {
            let mut voters = vec![scene.own.seat.clone()?];
            let offered: Vec<&Seat> = backers(scene).filter_map(|card| card.seat.as_ref()).collect();
            while voters.len() < scene.group.voters_wanted
                && let Some(seat) = most_apart(&voters, offered.iter().copied())
            {
                voters.push(seat.clone());
            }
            Some(Council { ledger: fresh_ledger, version: Version::default(), voters, learner: None })
        }
        Step::Open => scene.own.council.as_ref().map(|it| it.next_generation(it.voters.clone())),
        Step::Lapse => None,
    }
}

fn backers<'a>(scene: &Scene<'a>) -> impl Iterator<Item = &'a Card> {
    let own = scene.own;
    scene
        .everyone()
        .filter(move |card| card.address == own.address || card.backs.as_ref() == Some(&own.address))
}

pub(super) fn explain(scene: &Scene) -> String {
    match (&scene.own.council, favourite(scene)) {
        (Some(proposal), _) => format!("starting etcd on {}", list_nodes(proposal.seats())),
        (None, Some(founder)) if founder != scene.own.address => {
            format!("waiting for {} machines to gather at {founder}", scene.group.quorum)
        }
        (None, _) => format!(
            "no running group has answered, and founding one takes {} machines, of which {} are here",
            scene.group.quorum,
            backers(scene).count()
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tender::scene::fixtures::*;

    fn backing_the_first(count: u64) -> Vec<Card> {
        (1..=count).map(|n| Card { backs: Some(seat(1).address), ..blank(n) }).collect()
    }

    #[test]
    fn founding_takes_every_working_node_and_a_majority_of_all() {
        assert_eq!(next_step(&scene(4, 1, &backing_the_first(3))), None);
        assert_eq!(next_step(&scene(2, 4, &backing_the_first(3))), None);
        assert_eq!(next_step(&scene(4, 1, &backing_the_first(4))), Some((Step::Propose, STRAGGLERS)));
        assert_eq!(next_step(&scene(4, 1, &backing_the_first(5))), Some((Step::Propose, OBJECTIONS)));
    }

    #[test]
    fn a_node_that_backs_another_founder_does_not_count() {
        let mut cards = backing_the_first(3);
        cards[2].backs = Some(seat(0).address);
        assert_eq!(next_step(&scene(3, 0, &cards)), None);
    }

    #[test]
    fn the_first_members_are_in_different_domains() {
        let mut cards = backing_the_first(6);
        for (card, rack) in cards.iter_mut().zip(["a", "a", "a", "b", "b", "c"]) {
            card.seat.as_mut().unwrap().domain = rack.into();
        }
        let proposal = take(Step::Propose, &scene(6, 0, &cards), 7).unwrap();
        assert_eq!(proposal.voters.iter().map(|seat| &*seat.domain).collect::<String>(), "abc");
    }

    #[test]
    fn a_proposal_opens_only_when_a_quorum_holds_it() {
        let proposal = proposal(&[1, 2, 3]);
        let mut cards = [member(1, &proposal), member(2, &proposal), member(3, &proposal), blank(4)];
        assert_eq!(next_step(&scene(4, 0, &cards)).unwrap().0, Step::Lapse);
        cards[3] = idle(4, &proposal);
        assert_eq!(next_step(&scene(4, 0, &cards)), Some((Step::Open, Duration::ZERO)));
    }

    #[test]
    fn a_proposal_lapses_with_its_founder() {
        let proposal = proposal(&[1, 2, 3]);
        assert_eq!(next_step(&scene(3, 0, &[member(2, &proposal), member(1, &proposal)])), None);
        assert_eq!(next_step(&scene(3, 0, &[member(2, &proposal), blank(1)])).unwrap().0, Step::Lapse);
        assert_eq!(next_step(&scene(3, 0, &[member(2, &proposal)])).unwrap().0, Step::Lapse);
    }
}
