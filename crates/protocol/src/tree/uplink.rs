//! The link above a node, and the search for a better one.
//!
//! A link is judged by whether the coordinator's pulse comes through it, not by whether it is open. While
//! none does, fresh connections are tried in turn: after a short cut, a new one gets through seconds before
//! an old one's retransmission would.

use super::{Down, LinkId};
use crate::{Action, Bulletin, Stamp, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const STALE_AFTER: Duration = Duration::from_millis(900);
const SEARCH_EVERY: Duration = Duration::from_millis(300);
const MOVE_EVERY: Duration = Duration::from_secs(3);
/// How long a new connection has to bring a pulse.
const TRIAL: Duration = Duration::from_secs(3);
/// A longer way down the tree may deliver a pulse this much later and still count as working.
const PULSES_BEHIND_MAX: u64 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Uplink {
    links: BTreeMap<LinkId, Link>,
    chosen: Option<LinkId>,
    /// The newest pulse, and when it came.
    pub(crate) pulse: Stamp,
    pub(crate) heard_at: Option<Time>,
    dialled_at: Option<Time>,
    dials: u64,
    /// Dials since the pulse was last heard.
    searches: usize,
    home: Option<String>,
}

#[derive(Clone, Debug)]
struct Link {
    address: String,
    dialled_at: Time,
    last: Option<Bulletin>,
}

impl Uplink {
    pub(crate) fn chosen(&self) -> Option<LinkId> {
        self.chosen
    }

    /// Dials `home` while the pulse comes by another way, and each of `anywhere` in turn while none comes.
    /// Returns the link that was dialled.
    pub(crate) fn search(
        &mut self,
        now: Time,
        home: &str,
        anywhere: &[&str],
        actions: &mut VecDeque<Action>,
    ) -> Option<LinkId> {
        let chosen = self.chosen;
        self.close_if(actions, |id, link| Some(id) != chosen && now - link.dialled_at > TRIAL);
        if self.home.as_deref() != Some(home) {
            (self.home, self.dialled_at, self.searches) = (Some(home.to_owned()), None, 0);
        }
        let working = chosen.filter(|_| self.heard_at.is_some_and(|heard_at| now - heard_at < STALE_AFTER));
        let (address, every) = match working {
            Some(link) if self.links[&link].address == home => return None,
            Some(_) => (home, MOVE_EVERY),
            None => (anywhere[self.searches % anywhere.len()], SEARCH_EVERY),
        };
        if self.dialled_at.is_some_and(|dialled_at| now - dialled_at < every) {
            return None;
        }
        (self.dialled_at, self.dials, self.searches) = (Some(now), self.dials + 1, self.searches + 1);
        let id = LinkId::Up(self.dials);
        self.links.insert(id, Link { address: address.to_owned(), dialled_at: now, last: None });
        actions.push_back(Action::Dial(id, address.to_owned()));
        Some(id)
    }

    /// Makes a whole bulletin of one that left out its unchanged parts.
    pub(crate) fn complete(&mut self, id: LinkId, down: Down) -> Option<Bulletin> {
        let Down::Bulletin { stamp, record, roster, orders } = down else { return None };
        let last = &mut self.links.get_mut(&id)?.last;
        let record = record.or_else(|| Some(last.as_ref()?.record.clone()))?;
        let roster = roster.or_else(|| Some(last.as_ref()?.roster.clone()))?;
        Some(last.insert(Bulletin { stamp, record, roster, orders }).clone())
    }

    pub(crate) fn bulletin_on(&self, id: LinkId) -> Option<&Bulletin> {
        self.links.get(&id)?.last.as_ref()
    }

    /// Returns true if the pulse is to be answered.
    pub(crate) fn handle_pulse(
        &mut self,
        now: Time,
        id: LinkId,
        pulse: Stamp,
        actions: &mut VecDeque<Action>,
    ) -> bool {
        let Some(link) = self.links.get(&id) else { return false };
        let is_new = pulse > self.pulse;
        let is_home = self.home.as_ref() == Some(&link.address);
        let keeps_up = pulse.term == self.pulse.term && pulse.number + PULSES_BEHIND_MAX >= self.pulse.number;
        let is_better = self.chosen != Some(id) && (is_new || (is_home && keeps_up));
        if is_better {
            self.chosen = Some(id);
            self.close_if(actions, |other, _| other != id);
        }
        if is_new {
            (self.pulse, self.heard_at, self.searches) = (pulse, Some(now), 0);
        }
        is_new || is_better
    }

    pub(crate) fn handle_closed(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.chosen.take_if(|chosen| *chosen == id);
    }

    /// The root has no link above it, and hears its own pulse.
    pub(crate) fn handle_own_pulse(&mut self, now: Time, pulse: Stamp, actions: &mut VecDeque<Action>) {
        self.close_if(actions, |_, _| true);
        (self.chosen, self.pulse, self.heard_at) = (None, pulse, Some(now));
    }

    fn close_if(&mut self, actions: &mut VecDeque<Action>, unwanted: impl Fn(LinkId, &Link) -> bool) {
        actions.extend(
            self.links.extract_if(.., |&id, link| unwanted(id, link)).map(|(id, _)| Action::Close(id)),
        );
    }
}
