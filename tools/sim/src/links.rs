//! The connections of the tree: dialled, refused, closed and reset.

use crate::group::Pid;
use crate::network::StreamId;
use crate::{Group, Machine, secs};
use cutline_protocol::{Down, LinkId, Up};
use std::time::Duration;

const DIAL_AGAIN: Duration = secs(1);
const DIAL_ATTEMPTS: u32 = 5;

pub(crate) enum Link {
    Dialling(Vec<Up>),
    Open(FarEnd),
}

#[derive(Clone, Copy)]
pub(crate) struct FarEnd {
    pub(crate) pid: Pid,
    pub(crate) link: LinkId,
    pub(crate) stream: StreamId,
}

impl Group {
    pub fn calls_to(&self, machine: Machine) -> u64 {
        self.hardware[machine.0].calls
    }

    pub(crate) fn dial(&mut self, pid: Pid, link: LinkId, address: &str) {
        self.process(pid).links.insert(link, Link::Dialling(Vec::new()));
        let target = Machine::at(address);
        let caller = self.machine_of(pid);
        let handshake = self.latency(caller, target) * 3 + self.wait_for_route(caller, target);
        let called = &mut self.hardware[target.0];
        (called.calls, called.busy_until) =
            (called.calls + 1, called.busy_until.max(self.now) + self.setup.call_cost);
        let handshake = handshake + (called.busy_until - self.now);
        self.later(pid, handshake, move |group| group.connect(pid, link, target, DIAL_ATTEMPTS));
    }

    fn wait_for_route(&mut self, a: Machine, b: Machine) -> Duration {
        if self.setup.first_call_lag.is_zero() {
            return Duration::ZERO;
        }
        let ready_at = self.now + self.some_ms(0..self.setup.first_call_lag.as_millis() as u64);
        self.network.routes.entry((a.min(b), a.max(b))).or_insert(ready_at).saturating_sub(self.now)
    }

    fn connect(&mut self, pid: Pid, link: LinkId, target: Machine, attempts: u32) {
        if !self.process(pid).links.contains_key(&link) {
            return;
        }
        let answers = self.network.connects(self.machine_of(pid), target) && self.answers(target);
        let peer = match self.hardware[target.0].running {
            Some(peer) if answers => peer,
            _ if answers || attempts == 1 => return self.lose_link(pid, link),
            _ => {
                return self
                    .later(pid, DIAL_AGAIN, move |group| group.connect(pid, link, target, attempts - 1));
            }
        };
        self.links_accepted += 1;
        let accepted = LinkId::Down(self.links_accepted);
        let (up, down) = (self.network.open(pid, peer), self.network.open(peer, pid));
        self.process(peer).links.insert(accepted, Link::Open(FarEnd { pid, link, stream: down }));
        let open = Link::Open(FarEnd { pid: peer, link: accepted, stream: up });
        if let Some(Link::Dialling(waiting)) = self.process(pid).links.insert(link, open) {
            waiting.into_iter().for_each(|up| self.send_up(pid, link, up));
        }
    }

    pub(crate) fn send_up(&mut self, pid: Pid, link: LinkId, up: Up) {
        match self.process(pid).links.get_mut(&link) {
            None => {}
            Some(Link::Dialling(waiting)) => waiting.push(up),
            Some(&mut Link::Open(far)) => self.send(pid, link, far, move |group| {
                group.drive(far.pid, |node, now| node.handle_up(now, far.link, up));
            }),
        }
    }

    pub(crate) fn send_down(&mut self, pid: Pid, link: LinkId, down: Down) {
        if let Some(&Link::Open(far)) = self.process(pid).links.get(&link) {
            self.send(pid, link, far, move |group| {
                let machine = group.machine_of(far.pid);
                group.meters.get_mut(machine.0).into_iter().for_each(|meter| meter.count_received(&down));
                group.drive(far.pid, |node, now| node.handle_down(now, far.link, down));
            });
        }
    }

    fn send(&mut self, pid: Pid, link: LinkId, far: FarEnd, receive: impl FnOnce(&mut Self) + 'static) {
        let (here, there) = (self.machine_of(pid), self.machine_of(far.pid));
        if self.processes[far.pid.0].is_some() {
            self.transmit(far.stream, Duration::ZERO, move |group| {
                if group.process(far.pid).links.contains_key(&far.link) {
                    receive(group);
                }
            });
        } else if self.answers(there) && self.network.connects(here, there) {
            // The far machine knows of no such connection, and says so.
            let round_trip = self.latency(here, there) * 2;
            self.later(pid, round_trip, move |group| group.lose_link(pid, link));
        }
    }

    /// The far end hears of it after everything that was sent.
    pub(crate) fn close(&mut self, pid: Pid, link: LinkId) {
        if let Some(Link::Open(far)) = self.process(pid).links.remove(&link) {
            self.transmit(far.stream, Duration::ZERO, move |group| group.lose_link(far.pid, far.link));
        }
    }

    pub(crate) fn lose_link(&mut self, pid: Pid, link: LinkId) {
        if self.process(pid).links.contains_key(&link) {
            self.close(pid, link);
            self.drive(pid, |node, now| node.handle_closed(now, link));
        }
    }
}
