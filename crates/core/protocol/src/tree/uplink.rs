//! The link above a node, and the search for a better one.
//!
//! A link is judged by whether the coordinator's heartbeat comes through it, not by whether it is open. While
//! none does, fresh connections are tried in turn: after a short cut, a new one gets through seconds before
//! an old one's retransmission would.
//!
//! When the heartbeat stops at the root of a large group, a thousand such searches would keep it from coming back.
//! So below the first level a node stays for a while with a parent that still answers, and once it is too late
//! for haste it searches slowly.

use super::abridged::Crossed;
use super::{Down, LinkId, ReportPriority, Up};
use crate::time::{LOYALTY, SILENCE, STALE_AFTER};
use crate::{Action, DesiredState, Member, Stamp, Status, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const SEARCH_EVERY: Duration = Duration::from_millis(300);
const MOVE_EVERY: Duration = Duration::from_secs(3);
/// How long a new connection has to bring a heartbeat.
const TRIAL: Duration = Duration::from_secs(3);
/// A longer way down the tree may deliver a heartbeat this much later and still count as working.
const HEARTBEATS_BEHIND_MAX: u64 = 2;
/// So many dials try each of the likely ways once. After that, every other one goes to one of the [`Others`].
const NEAR_SEARCHES: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Uplink {
    links: BTreeMap<LinkId, Link>,
    chosen: Option<LinkId>,
    /// The newest heartbeat, and when it came.
    heartbeat: Stamp,
    heard_at: Option<Time>,
    /// When the parent last sent any heartbeat, new or not.
    answered_at: Time,
    /// Added to every wait that is not urgent. Zero in a small group, and on the first level of a large one.
    leisure: Duration,
    dialled_at: Option<Time>,
    dials: u64,
    /// Dials since the heartbeat was last heard.
    searches: usize,
    /// Dialled while the heartbeat comes by another way.
    home: Option<String>,
    /// Dialled in turn while none comes.
    anywhere: Vec<String>,
    /// Where a node with too many children has sent this one.
    tip: Option<String>,
    pub(crate) others: Others,
    /// The last of the likeliest addresses that has left a call unanswered, until the parent answers.
    unanswered: Option<String>,
}

/// All nodes that this one knows of. Under a partial cut, any of them may be its only way into the tree.
#[derive(Clone, Debug, Default)]
pub(crate) struct Others {
    pub(super) roster: Arc<Vec<Member>>,
    /// This node's own. Its search begins after that, so that a whole group's does not fall on the same few.
    pub(super) place: Option<usize>,
    /// See [`crate::Node::set_acquaintances`].
    pub(crate) acquaintances: Vec<String>,
}

impl Others {
    fn address(&self, turn: usize) -> Option<&String> {
        let members = self.roster.len() - usize::from(self.place.is_some());
        let turn = turn.checked_rem(members + self.acquaintances.len())?;
        Some(match turn.checked_sub(members) {
            Some(turn) => &self.acquaintances[turn],
            None => &self.roster[(self.place.map_or(0, |it| it + 1) + turn) % self.roster.len()].address,
        })
    }
}

#[derive(Clone, Debug)]
struct Link {
    address: String,
    dialled_at: Time,
    last: Option<DesiredState>,
    crossed: Crossed,
}

impl Uplink {
    pub(crate) fn chosen(&self) -> Option<LinkId> {
        self.chosen
    }

    pub(crate) fn chosen_address(&self) -> Option<&str> {
        Some(&self.links.get(&self.chosen?)?.address)
    }

    pub(crate) fn heartbeat(&self) -> Stamp {
        self.heartbeat
    }

    pub(crate) fn heard_at(&self) -> Option<Time> {
        self.heard_at
    }

    /// See [`crate::NodeReport::is_on_detour`].
    pub(crate) fn is_on_detour(&self) -> bool {
        self.unanswered.as_deref().is_some_and(|it| self.chosen_address() != Some(it))
    }

    pub(super) fn aim(&mut self, home: Option<String>, anywhere: Vec<String>, leisure: Duration) {
        if self.home != home || self.anywhere.first() != anywhere.first() {
            self.search_anew();
        }
        (self.home, self.anywhere, self.leisure) = (home, anywhere, leisure);
    }

    pub(super) fn search_anew(&mut self) {
        (self.dialled_at, self.searches) = (None, 0);
    }

    /// Returns the link that was dialled, if it is time to try another.
    pub(super) fn search(&mut self, now: Time, actions: &mut VecDeque<Action>) -> Option<LinkId> {
        let (chosen, trial) = (self.chosen, TRIAL + self.leisure);
        let has_failed = |id, link: &Link| Some(id) != chosen && now - link.dialled_at > trial;
        let likeliest = self.home.as_ref().or(self.anywhere.first());
        if self.links.iter().any(|(&id, link)| has_failed(id, link) && Some(&link.address) == likeliest) {
            self.unanswered = likeliest.cloned();
        }
        self.close_if(actions, has_failed);
        let address = self.tip.take().or_else(|| self.next_address(now).cloned())?;
        (self.dialled_at, self.dials, self.searches) = (Some(now), self.dials + 1, self.searches + 1);
        let id = LinkId::Up(self.dials);
        actions.push_back(Action::Dial(id, address.clone()));
        self.links.insert(id, Link { address, dialled_at: now, last: None, crossed: Crossed::default() });
        Some(id)
    }

    fn next_address(&self, now: Time) -> Option<&String> {
        let is_due = |every| self.dialled_at.is_none_or(|dialled_at| now - dialled_at >= every);
        let silence = self.heard_at.map_or(Duration::MAX, |heard_at| now - heard_at);
        let is_loyal = !self.leisure.is_zero() && silence < LOYALTY && now - self.answered_at < STALE_AFTER;
        if let Some(working) = self.chosen.filter(|_| silence < STALE_AFTER || is_loyal) {
            return self
                .home
                .as_ref()
                .filter(|_| is_due(MOVE_EVERY + self.leisure) && !self.is_home(working));
        }
        let later = self.searches.saturating_sub(NEAR_SEARCHES);
        let near = self.anywhere.get((self.searches - later / 2).checked_rem(self.anywhere.len())?)?;
        let next = self.others.address(later / 2).filter(|_| later % 2 == 1).unwrap_or(near);
        // A call that is given up has cost the other end as much as one that is answered.
        let rest = match self.heard_at {
            None => self.leisure * 2,
            Some(_) if silence >= SILENCE => self.leisure / 2,
            Some(_) => Duration::ZERO,
        };
        is_due(SEARCH_EVERY + rest).then_some(next)
    }

    fn is_home(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(|link| self.home.as_ref() == Some(&link.address))
    }

    pub(super) fn compose(
        &mut self,
        now: Time,
        id: LinkId,
        report_priority: ReportPriority,
        settled: Option<Stamp>,
        statuses: Vec<Status>,
    ) -> Option<Up> {
        let crossed = &mut self.links.get_mut(&id)?.crossed;
        let statuses = statuses.into_iter().map(|status| crossed.abridge(status)).collect();
        Some(Up { sent_at: now, report_priority, is_home: self.is_home(id), settled, statuses })
    }

    pub(crate) fn handle_redirect(&mut self, id: LinkId, address: String, actions: &mut VecDeque<Action>) {
        if self.links.contains_key(&id) {
            self.handle_closed(id);
            actions.push_back(Action::Close(id));
            self.tip = Some(address);
        }
    }

    /// Makes a whole desired state of one that left out its unchanged parts.
    pub(crate) fn complete(&mut self, id: LinkId, down: Down) -> Option<DesiredState> {
        let Down::DesiredState { stamp, follows, record, roster, orders } = down else { return None };
        let last = &mut self.links.get_mut(&id)?.last;
        // New orders beside an old record would have the commit collected. With no desired state, the link's heartbeats
        // do not count, and another is sought.
        last.take_if(|last| Some(last.stamp) != follows);
        let record = record.or_else(|| Some(last.as_ref()?.record.clone()))?;
        let roster = roster.or_else(|| Some(last.as_ref()?.roster.clone()))?;
        let orders = orders.or_else(|| Some(last.as_ref()?.orders.clone()))?;
        Some(last.insert(DesiredState { stamp, record, roster, orders }).clone())
    }

    pub(crate) fn desired_state_on(&self, id: LinkId) -> Option<&DesiredState> {
        self.links.get(&id)?.last.as_ref()
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        now: Time,
        id: LinkId,
        heartbeat: Stamp,
        actions: &mut VecDeque<Action>,
    ) {
        let is_new = heartbeat > self.heartbeat;
        let keeps_up = heartbeat.term == self.heartbeat.term
            && heartbeat.number + HEARTBEATS_BEHIND_MAX >= self.heartbeat.number;
        let is_better = self.chosen != Some(id) && (is_new || (self.is_home(id) && keeps_up));
        if is_better {
            self.chosen = Some(id);
            self.close_if(actions, |other, _| other != id);
        }
        if self.chosen == Some(id) && self.is_home(id) {
            (self.answered_at, self.unanswered) = (now, None);
        }
        if is_new {
            (self.heartbeat, self.heard_at, self.searches) = (heartbeat, Some(now), 0);
        }
    }

    pub(crate) fn handle_closed(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.chosen.take_if(|chosen| *chosen == id);
    }

    /// The root has no link above it, and hears its own heartbeat.
    pub(crate) fn handle_own_heartbeat(
        &mut self,
        now: Time,
        heartbeat: Stamp,
        actions: &mut VecDeque<Action>,
    ) {
        self.close_if(actions, |_, _| true);
        (self.chosen, self.heartbeat, self.heard_at) = (None, heartbeat, Some(now));
    }

    fn close_if(&mut self, actions: &mut VecDeque<Action>, unwanted: impl Fn(LinkId, &Link) -> bool) {
        actions.extend(
            self.links.extract_if(.., |&id, link| unwanted(id, link)).map(|(id, _)| Action::Close(id)),
        );
    }
}
