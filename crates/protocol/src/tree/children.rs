//! The links below a node.

use super::{Down, Grant, LinkId, Up};
use crate::time::SILENCE;
use crate::{Action, Bulletin, Incarnation, Stamp, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default)]
pub(crate) struct Children(BTreeMap<LinkId, Child>);

#[derive(Clone, Debug)]
struct Child {
    /// Its newest message: when it was sent, on its clock, and received, on ours.
    sent_at: Time,
    received_at: Time,
    settled: Option<Stamp>,
    told: Option<Bulletin>,
    pulsed: Stamp,
    /// It gets a pulse only after answering the last. So the pulse proves to it that it is heard, and a
    /// parent that has gone deaf falls silent too.
    owes_answer: bool,
}

impl Children {
    pub(crate) fn handle_up(&mut self, now: Time, link: LinkId, up: &Up) {
        let newcomer = Child {
            sent_at: up.sent_at,
            received_at: now,
            settled: None,
            told: None,
            pulsed: Stamp::default(),
            owes_answer: false,
        };
        let child = self.0.entry(link).or_insert(newcomer);
        (child.sent_at, child.received_at, child.settled) = (up.sent_at, now, up.settled);
        child.owes_answer = false;
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub(crate) fn have_settled(&self, stamp: Stamp) -> bool {
        self.0.values().all(|child| child.settled == Some(stamp))
    }

    /// Brings every child up to date, and lets go of those that have fallen silent.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        bulletin: &Bulletin,
        pulse: Stamp,
        lease: Option<(Incarnation, Time)>,
        actions: &mut VecDeque<Action>,
    ) {
        for (link, _) in self.0.extract_if(.., |_, child| now - child.received_at > SILENCE * 2) {
            actions.push_back(Action::Close(link));
        }
        for (&link, child) in &mut self.0 {
            if child.told.as_ref().is_none_or(|told| told.stamp != bulletin.stamp) {
                let told = child.told.replace(bulletin.clone());
                let news = Down::Bulletin {
                    stamp: bulletin.stamp,
                    record: if_changed(&bulletin.record, told.as_ref().map(|told| &told.record)),
                    roster: if_changed(&bulletin.roster, told.as_ref().map(|told| &told.roster)),
                    orders: bulletin.orders.clone(),
                };
                actions.push_back(Action::SendDown(link, news));
            }
            if child.pulsed < pulse && !child.owes_answer {
                (child.pulsed, child.owes_answer) = (pulse, true);
                let grant = lease.map(|(incarnation, until)| Grant {
                    incarnation,
                    from: child.sent_at,
                    lasts: until - child.received_at,
                });
                actions.push_back(Action::SendDown(link, Down::Pulse(pulse, grant)));
            }
        }
    }
}

fn if_changed<T>(part: &Arc<T>, told: Option<&Arc<T>>) -> Option<Arc<T>> {
    told.is_none_or(|told| !Arc::ptr_eq(told, part)).then(|| part.clone())
}
