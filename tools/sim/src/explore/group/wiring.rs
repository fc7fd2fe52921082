//! Drives each machine's node, and holds what is on its way between them and to the ledger.

use super::Move;
use super::known::Known;
use super::world::World;
use crate::explore::fingerprint;
use crate::{Machine, Violation};
use cutline_protocol::{
    Action, Down, Event, LedgerAnswer, LedgerRequest, LinkId, Node, Record, Report, Time,
};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

/// What a node became, and did, on an input. A few states of each node make up very many of the group.
pub(super) type Memo = HashMap<u64, (Known<Node>, Vec<Known<Action>>)>;
const MEMO_ENTRIES_MAX: usize = 100_000;

#[derive(Clone, Hash)]
pub(super) enum Input {
    Tick,
    /// What the far end of this link has sent, or that it has closed.
    Heard(LinkId, Known<Action>),
    Answer(Known<Action>, Known<LedgerAnswer>),
    Report(Known<Report>),
}

#[derive(Clone, Hash)]
pub(super) struct End {
    /// `None` once nothing gets there.
    far: Option<(Machine, LinkId)>,
    inbox: VecDeque<Known<Action>>,
}

#[derive(Clone, Hash)]
pub(super) struct Request {
    ask: Known<Action>,
    answer: Option<Known<LedgerAnswer>>,
}

impl Request {
    pub(super) fn is_write(&self) -> bool {
        written(&self.ask).is_some()
    }
}

fn written(ask: &Action) -> Option<&Arc<Record>> {
    if let Action::Ask(_, LedgerRequest::Swap(record)) = ask { Some(record) } else { None }
}

fn feed(node: &mut Node, now: Time, input: &Input) -> Vec<Known<Action>> {
    match input {
        Input::Tick => node.handle_tick(now),
        Input::Heard(link, sent) => match &**sent {
            Action::SendUp(_, up) => node.handle_up(now, *link, up.clone()),
            Action::SendDown(_, down) => node.handle_down(now, *link, down.clone()),
            _ => node.handle_closed(now, *link),
        },
        Input::Answer(ask, answer) => {
            let Action::Ask(ticket, _) = **ask else { unreachable!("only a request is answered") };
            node.handle_answer(now, ticket, (**answer).clone());
        }
        Input::Report(report) => node.handle_report(now, (**report).clone()),
    }
    std::iter::from_fn(|| node.poll_action()).map(Known::new).collect()
}

impl World {
    pub(super) fn drive(
        &mut self,
        machine: Machine,
        input: Input,
        memo: &mut Option<Memo>,
    ) -> Result<(), Violation> {
        let now = Time(self.now);
        let Some(node) = &mut self.computer(machine).node else { return Ok(()) };
        let actions = match memo {
            None => feed(node.change(), now, &input),
            Some(memo) => {
                if memo.len() >= MEMO_ENTRIES_MAX {
                    memo.clear();
                }
                let (after, actions) = memo.entry(fingerprint(&(&*node, now, &input))).or_insert_with(|| {
                    let actions = feed(node.change(), now, &input);
                    (node.clone(), actions)
                });
                *node = after.clone();
                actions.clone()
            }
        };
        actions.into_iter().try_for_each(|action| self.carry_out(machine, action))
    }

    fn carry_out(&mut self, machine: Machine, action: Known<Action>) -> Result<(), Violation> {
        match &*action {
            Action::Dial(link, address) => self.dial(machine, *link, Machine::at(address)),
            Action::SendUp(link, _) | Action::SendDown(link, _) => self.send(machine, *link, action.clone()),
            Action::Close(link) => {
                self.send(machine, *link, action.clone());
                self.computer(machine).links.remove(link);
            }
            Action::Ask(..) => {
                self.computer(machine).requests.push_back(Request { ask: action, answer: None })
            }
            Action::Remember(record) => self.computer(machine).works.remembered = Some(record.knowledge()),
            Action::Announce(event) => {
                if let Event::RestoreFinished { snapshot } = event {
                    self.restored_from = *snapshot;
                }
                let file = self.file.clone();
                self.oracle().see_event(event, &file)?;
            }
            Action::Work(task) => self.work(machine, task)?,
            Action::Exit(ending) => {
                self.oracle.see_exit(ending, &self.file)?;
                self.leave(machine);
            }
        }
        Ok(())
    }

    /// A dial to a dead or frozen machine hangs.
    fn dial(&mut self, machine: Machine, link: LinkId, target: Machine) {
        let far = self.computers[target.0].is_awake().then(|| {
            let computer = self.computer(target);
            computer.links_accepted += 1;
            let accepted = LinkId::Down(computer.links_accepted);
            computer.links.insert(accepted, End { far: Some((machine, link)), inbox: VecDeque::new() });
            (target, accepted)
        });
        self.computer(machine).links.insert(link, End { far, inbox: VecDeque::new() });
    }

    fn send(&mut self, machine: Machine, link: LinkId, sent: Known<Action>) {
        let Some((peer, far)) = self.computers[machine.0].links.get(&link).and_then(|end| end.far) else {
            return;
        };
        if let Some(end) = self.computer(peer).links.get_mut(&far) {
            end.far.take_if(|_| matches!(*sent, Action::Close(_)));
            end.inbox.push_back(sent);
        }
    }

    /// What it had sent is lost: had that arrived, it might as well have done so before.
    pub(super) fn unplug(&mut self, machine: Machine) {
        let computer = self.computers[machine.0].clone();
        for (peer, far) in computer.links.values().filter_map(|end| end.far) {
            self.computer(peer).links.insert(far, End { far: None, inbox: VecDeque::new() });
        }
        computer.requests.iter().for_each(|request| self.abandon(request));
    }

    /// Unlike a power cut, this lets its last words arrive.
    fn leave(&mut self, machine: Machine) {
        for link in Vec::from_iter(std::mem::take(&mut self.computer(machine).links).into_values()) {
            let far = link.far.and_then(|(peer, far)| self.computer(peer).links.get_mut(&far));
            far.into_iter().for_each(|end| end.far = None);
        }
        self.cut_power(machine);
    }

    pub(super) fn list_news(&self, machine: Machine, moves: &mut Vec<Move>) {
        let computer = &self.computers[machine.0];
        match computer.requests.front().map(|request| &request.answer) {
            Some(None) => moves.push(Move::Serve(machine)),
            Some(Some(_)) if computer.is_awake() => moves.push(Move::Answer(machine)),
            _ => {}
        }
        let links = computer.links.iter().filter(|(_, end)| computer.is_awake() && !end.inbox.is_empty());
        moves.extend(links.map(|(&link, _)| Move::Hear(machine, link)));
    }

    /// What goes on all the time: heartbeats, their answers, and reads of the ledger.
    pub(super) fn is_routine(&self, next: Move) -> bool {
        match next {
            Move::Serve(machine) | Move::Answer(machine) => !self.computers[machine.0].requests[0].is_write(),
            Move::Hear(machine, link) => match &*self.computers[machine.0].links[&link].inbox[0] {
                Action::SendDown(_, down) => matches!(down, Down::Heartbeat(..)),
                _ => true,
            },
            _ => false,
        }
    }

    pub(super) fn hear(
        &mut self,
        machine: Machine,
        link: LinkId,
        memo: &mut Option<Memo>,
    ) -> Result<(), Violation> {
        let links = &mut self.computer(machine).links;
        let sent =
            links.get_mut(&link).and_then(|end| end.inbox.pop_front()).expect("something is on its way");
        if let Action::Close(_) = *sent {
            links.remove(&link);
        }
        self.drive(machine, Input::Heard(link, sent), memo)
    }

    pub(super) fn serve(&mut self, machine: Machine) -> Result<(), Violation> {
        let ask = self.computers[machine.0].requests[0].ask.clone();
        let answer = match written(&ask) {
            None => LedgerAnswer::Read((*self.record).clone()),
            Some(record) if self.would_land(record) => self.land(record).map(|()| LedgerAnswer::Applied)?,
            Some(_) => LedgerAnswer::Unsure,
        };
        self.computer(machine).requests[0].answer = Some(Known::new(answer));
        Ok(())
    }

    pub(super) fn answer(&mut self, machine: Machine, memo: &mut Option<Memo>) -> Result<(), Violation> {
        let Request { ask, answer } = self.computer(machine).requests.pop_front().expect("it has asked");
        self.drive(machine, Input::Answer(ask, answer.expect("it was served")), memo)
    }

    pub(super) fn time_out(&mut self, machine: Machine, memo: &mut Option<Memo>) -> Result<(), Violation> {
        let request = self.computers[machine.0].requests[0].clone();
        self.abandon(&request);
        self.computer(machine).requests[0].answer = Some(Known::new(LedgerAnswer::Unsure));
        self.answer(machine, memo)
    }

    fn abandon(&mut self, request: &Request) {
        if request.answer.is_none() && written(&request.ask).is_some_and(|record| self.would_land(record)) {
            self.strays.push(request.ask.clone());
        }
    }

    pub(super) fn land_late(&mut self, index: usize) -> Result<(), Violation> {
        let stray = self.strays[index].clone();
        self.land(written(&stray).expect("only writes stray"))
    }

    fn would_land(&self, record: &Record) -> bool {
        self.record.as_ref().map_or(0, |stored| stored.sequence) + 1 == record.sequence
    }

    fn land(&mut self, record: &Arc<Record>) -> Result<(), Violation> {
        (self.record, self.strays) = (Known::new(Some(record.clone())), Vec::new());
        self.oracle().see_write(record)
    }
}
