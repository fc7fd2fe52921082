//! What a node says while there is no coordinator, or no ledger for a coordinator to speak through.

use cutline_ledger::{EtcdSupervisor, LAST_RESORT};
use cutline_protocol::time::SILENCE;
use cutline_protocol::{Ending, Event, Hang, LedgerAnswer, LedgerRequest, Node, NodeName, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const NAG_EVERY: Duration = Duration::from_secs(10);
/// A large group takes a while to gather, and a thousand nodes should not each say so.
const GATHERING_EACH: Duration = Duration::from_millis(25);
const RESUME_FROM_ARCHIVE: &str =
    "resume from the archive: stop the job on every machine, and run it again with an empty --dir";

pub(crate) struct WaitReporter {
    name: NodeName,
    etcd_supervisor: Option<EtcdSupervisor>,
    /// When this node last had a coordinator, and last complained of having none.
    led_at: Time,
    nagged_at: Time,
    polled_at: Time,
    /// For how long since `led_at` this node has stood still, as in a suspension by the batch system.
    frozen: Duration,
    ledger_failing_since: Option<Time>,
    short_since: Option<Time>,
    /// Those of this outage, each of which is told once.
    refusals: BTreeSet<String>,
    has_archive: bool,
    /// What hangs on this node. Only a coordinator warns of that, and it may be the reason why there is none.
    pub(crate) hang: Option<Hang>,
    /// The sequence number that this node last tried to write, since when, and when to complain of that.
    write: Option<(u64, Time, Time)>,
}

impl WaitReporter {
    pub(crate) fn new(
        now: Time,
        name: NodeName,
        etcd_supervisor: Option<EtcdSupervisor>,
        has_archive: bool,
        nodes: u32,
    ) -> Self {
        Self {
            name,
            etcd_supervisor,
            led_at: now,
            polled_at: now,
            frozen: Duration::ZERO,
            nagged_at: now + GATHERING_EACH * nodes,
            ledger_failing_since: None,
            short_since: None,
            refusals: BTreeSet::new(),
            has_archive,
            hang: None,
            write: None,
        }
    }

    pub(crate) fn handle_answer(&mut self, now: Time, answer: &LedgerAnswer) {
        let since = self.ledger_failing_since.unwrap_or(now);
        self.ledger_failing_since = (*answer == LedgerAnswer::Unsure).then_some(since);
    }

    /// A ledger that can be read but not written keeps the ranks running, and stops all else without a word.
    pub(crate) fn handle_request(&mut self, now: Time, request: &LedgerRequest) -> Option<Event> {
        let LedgerRequest::Swap(record) = request else { return None };
        self.write.take_if(|(sequence, ..)| *sequence != record.sequence);
        let (_, since, nag_at) = self.write.get_or_insert((record.sequence, now, now + SILENCE));
        (now > *nag_at).then(|| {
            *nag_at = now + (now - *since);
            let seconds = (now - *since).as_secs();
            let message = format!(
                "the ledger has taken no write for {seconds} s, so nothing can commit; is its disk full?"
            );
            Event::Warning { message }
        })
    }

    pub(crate) fn poll_event(&mut self, now: Time, node: &Node) -> Option<Event> {
        self.count_round(now);
        if node.is_led(now) {
            (self.led_at, self.nagged_at, self.frozen) = (now, now, Duration::ZERO);
            self.ledger_failing_since.take_if(|_| !node.is_coordinator());
        }
        // Nothing is missing while etcd starts, however slowly. A start that is tried again and again is told.
        if now - self.led_at < EtcdSupervisor::START_PATIENCE
            && self.hang.is_none()
            && self.etcd_supervisor.as_ref().is_some_and(EtcdSupervisor::is_starting)
        {
            self.nagged_at = self.nagged_at.max(now);
        }
        let has_failed = self.ledger_failing_since.is_some_and(|since| now - since > SILENCE);
        // A ledger that has just been founded is short of members for a moment.
        let shortage =
            self.etcd_supervisor.as_ref().filter(|_| has_failed).and_then(EtcdSupervisor::shortage);
        self.short_since = shortage.as_ref().map(|_| self.short_since.unwrap_or(now));
        let shortage = shortage.filter(|_| self.short_since.is_some_and(|since| now - since > SILENCE / 2));
        if !has_failed {
            self.refusals.clear();
        }
        if let Some(shortage) = shortage.filter(|shortage| self.refusals.insert(shortage.clone())) {
            return Some(Event::RestoreRefused { reason: self.advise(shortage) });
        }
        (now - self.nagged_at > NAG_EVERY).then(|| {
            self.nagged_at = now + (now - self.led_at);
            Event::Warning { message: format!("{} is waiting: {}", self.name, self.state()) }
        })
    }

    fn count_round(&mut self, now: Time) {
        self.frozen += (now - std::mem::replace(&mut self.polled_at, now)).saturating_sub(SILENCE);
    }

    pub(crate) fn unled_for(&self, now: Time) -> Duration {
        now - self.led_at
    }

    /// An election takes none of the user's patience, and nor does the time in which this node has stood still.
    pub(crate) fn gives_up(&self, now: Time, settings: &cutline_protocol::Settings) -> Option<Ending> {
        (self.waited(now) > settings.wait? + settings.timeouts.election())
            .then(|| Ending::TooFewMachines(self.state()))
    }

    fn waited(&self, now: Time) -> Duration {
        self.unled_for(now).saturating_sub(self.frozen)
    }

    fn state(&self) -> String {
        let state = self.state_of_ledger();
        self.hang.as_ref().map_or(state.clone(), |hang| format!("{}; {state}", hang.reason))
    }

    fn state_of_ledger(&self) -> String {
        let Some(etcd_supervisor) = &self.etcd_supervisor else {
            return "the ledger or the coordinator does not answer".into();
        };
        let state = self.advise(etcd_supervisor.state());
        match etcd_supervisor.hears_anybody() {
            true => state,
            false => format!(
                "{state}; no other machine answers, so the job may also have ended without this machine"
            ),
        }
    }

    /// Nobody with an archive should be told to throw the job away.
    fn advise(&self, trouble: String) -> String {
        if self.has_archive { trouble.replace(LAST_RESORT, RESUME_FROM_ARCHIVE) } else { trouble }
    }
}

#[test]
fn a_node_that_stands_still_does_not_wait() {
    let at = |seconds| Time(Duration::from_secs(seconds));
    let mut reporter = WaitReporter::new(at(0), "n".into(), None, false, 1);
    (1..=10).chain(1000..=1010).for_each(|second| reporter.count_round(at(second)));
    assert_eq!(reporter.waited(at(1010)), Duration::from_secs(20) + SILENCE);
}
