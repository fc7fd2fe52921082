//! How the tender beside etcd's leader keeps the council whole: the lost go out, and learners come in.
//!
//! A lost member is removed even when nobody is there to replace it. Two voters are no less available than
//! three of which one is gone, and each of two is known to hold every write: see [`super::homecoming`].

use super::card::{Card, Health};
use super::council::{Council, Seat};
use super::scene::{Scene, Verdict};
use std::time::Duration;

/// On top of the silence that it takes to drop out of the scene.
const GONE: Duration = Duration::from_millis(200);
/// Its node answers, so this is a stalled disk or an etcd that keeps crashing, unless it is mere load.
const AILING: Duration = Duration::from_secs(10);
const NEVER_CATCHING_UP: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Change {
    Remove(Seat),
    Admit(Seat),
    Promote(Seat),
}

pub(super) fn removal(scene: &Scene, council: &Council) -> Verdict<Change> {
    let unfit = council.seats().filter_map(|seat| {
        let wait = match scene.holder(seat.id) {
            None | Some(Card { health: Health::Aside, .. }) => GONE,
            Some(card) if card.health == Health::Serving && card.has_recorded(council) => return None,
            Some(_) if council.has_voter(seat.id) => AILING,
            Some(_) => NEVER_CATCHING_UP,
        };
        // A new member votes at once, but may take seconds to serve. Waiting for that would delay a removal.
        let enough = if wait == GONE { Health::Running } else { Health::Serving };
        can_spare(scene, council, seat, enough).then(|| (Change::Remove(seat.clone()), wait))
    });
    unfit.min_by_key(|(_, wait)| *wait)
}

fn can_spare(scene: &Scene, council: &Council, seat: &Seat, enough: Health) -> bool {
    let rest: Vec<&Seat> = council.voters.iter().filter(|voter| voter.id != seat.id).collect();
    let fit = rest.iter().filter(|voter| scene.health(voter) >= Some(enough)).count();
    !council.has_voter(seat.id) || (rest.len() >= 2 && fit > rest.len() / 2)
}

pub(super) fn growth(scene: &Scene, council: &Council) -> Option<Change> {
    let is_ready = |seat: &Seat| {
        scene.holder(seat.id).is_some_and(|card| card.has_recorded(council) && card.health >= Health::Running)
    };
    // Nobody gets a vote before every member's disk knows of it, so no disk overlooks a voter.
    if !council.seats().all(is_ready) {
        return None;
    }
    match &council.learner {
        Some(learner) => Some(Change::Promote(learner.clone())),
        None if council.voters.len() < scene.group.voters_wanted => {
            let offered =
                scene.everyone().filter(|card| card.has_recorded(council)).flat_map(|card| &card.seat);
            most_apart(&council.voters, offered).cloned().map(Change::Admit)
        }
        None => None,
    }
}

/// The offered seat that shares its failure domain with the fewest of those `taken`.
pub(super) fn most_apart<'a>(taken: &[Seat], offered: impl Iterator<Item = &'a Seat>) -> Option<&'a Seat> {
    let neighbours = |seat: &Seat| taken.iter().filter(|other| other.domain == seat.domain).count();
    offered.filter(|seat| !taken.contains(seat)).min_by_key(|seat| (neighbours(seat), seat.id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tender::scene::fixtures::*;

    #[test]
    fn a_whole_council_is_left_alone() {
        let three = council(&[1, 2, 3]);
        let cards = [member(1, &three), member(2, &three), member(3, &three), idle(4, &three)];
        assert_eq!(removal(&scene(4, 0, &cards), &three), None);
        assert_eq!(growth(&scene(4, 0, &cards), &three), None);
    }

    #[test]
    fn the_silent_go_at_once_and_the_slow_are_given_time() {
        let three = council(&[1, 2, 3]);
        let cards =
            [member(1, &three), member(2, &three), Card { health: Health::Running, ..idle(3, &three) }];
        assert_eq!(removal(&scene(3, 0, &cards[..2]), &three), Some((Change::Remove(seat(3)), GONE)));
        assert_eq!(removal(&scene(3, 0, &cards), &three), Some((Change::Remove(seat(3)), AILING)));
    }

    #[test]
    fn a_leader_that_hears_nobody_removes_nobody() {
        for council in [council(&[1, 2, 3]), council(&[1, 2])] {
            assert_eq!(removal(&scene(3, 0, &[member(1, &council)]), &council), None);
        }
    }

    #[test]
    fn a_learner_is_promoted_only_once_every_disk_knows_of_it() {
        let pair = council(&[1, 2]);
        let cards = [member(1, &pair), member(2, &pair), idle(3, &pair)];
        assert_eq!(growth(&scene(3, 0, &cards), &pair), Some(Change::Admit(seat(3))));

        let mut growing = Council { learner: Some(seat(3)), ..pair.clone() };
        growing.version.revision += 1;
        let learner = Card { health: Health::Running, ..idle(3, &growing) };
        let mut cards = [member(1, &growing), member(2, &pair), learner];
        assert_eq!(growth(&scene(3, 0, &cards), &growing), None);
        cards[1] = member(2, &growing);
        assert_eq!(growth(&scene(3, 0, &cards), &growing), Some(Change::Promote(seat(3))));
    }
}
