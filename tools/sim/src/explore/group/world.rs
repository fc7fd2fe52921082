//! One state of the search, and the moves that lead on from it.

use super::known::Known;
use super::wiring::{End, Input, Memo, Request};
use super::works::Works;
use super::{Crash, LULL, Move};
use crate::oracle::Oracle;
use crate::program::Pattern;
use crate::rank::Frame;
use crate::shared_file::SharedFile;
use crate::{Machine, Setup, Violation};
use cutline_protocol::time::TICK;
use cutline_protocol::{
    Action, AgentInstance, Epoch, Features, Incarnation, LinkId, Member, Node, Rank, Record, Report, Then,
    Time, UserRequest,
};
use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Hash)]
pub(super) struct World {
    pub(super) job: Rc<Job>,
    pub(super) now: Duration,
    pub(super) computers: Vec<Rc<Computer>>,
    pub(super) record: Known<Option<Arc<Record>>>,
    /// Writes that nobody waits for any more, and that could still land.
    pub(super) strays: Vec<Known<Action>>,
    /// Between ranks: sorted by channel, and oldest first within each.
    pub(super) frames: Vec<((Rank, Rank), Incarnation, Frame)>,
    pub(super) file: Rc<SharedFile>,
    pub(super) oracle: Rc<Oracle>,
    pub(super) act: Act,
    pub(super) restored_from: Option<Epoch>,
    pub(super) has_replayed: bool,
}

pub(super) struct Job {
    pub(super) setup: Setup,
    pub(super) pattern: Pattern,
}

/// It is the same in every state.
impl Hash for Job {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// Ranks keep their words for the search, and do not exit before the finale.
#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Act {
    Prelude,
    Search,
    Finale,
}

#[derive(Clone, Default, Hash)]
pub(super) struct Computer {
    pub(super) node: Option<Known<Node>>,
    pub(super) is_frozen: bool,
    lives: u32,
    pub(super) links: BTreeMap<LinkId, End>,
    pub(super) links_accepted: u64,
    pub(super) requests: VecDeque<Request>,
    pub(super) works: Works,
}

impl Computer {
    pub(super) fn is_awake(&self) -> bool {
        self.node.is_some() && !self.is_frozen
    }

    pub(super) fn is_writing(&self) -> bool {
        self.requests.front().is_some_and(Request::is_write)
    }
}

impl World {
    pub(super) fn after_first_commit(setup: Setup) -> Result<Self, Violation> {
        let pattern = Pattern { seed: setup.seed, ranks: setup.ranks, steps: setup.steps };
        let mut world = Self {
            now: Duration::ZERO,
            computers: vec![Rc::default(); (setup.nodes + setup.spares) as usize],
            record: Known::new(None),
            strays: Vec::new(),
            frames: Vec::new(),
            file: Rc::new(SharedFile::new(setup.ranks)),
            oracle: Rc::new(Oracle::new(&setup, pattern)),
            job: Rc::new(Job { setup, pattern }),
            act: Act::Prelude,
            restored_from: None,
            has_replayed: false,
        };
        world.machines().for_each(|machine| world.come_back(machine));
        world.commit_in_order()?;
        world.run_until("the first commit leaves no peace", |world| world.moves().is_empty())?;
        world.act = Act::Search;
        world.user_request().map(|()| world)
    }

    pub(super) fn run_to_the_end(mut self) -> Result<(), Violation> {
        Vec::from_iter(self.absentees()).into_iter().for_each(|machine| self.come_back(machine));
        self.commit_in_order()?;
        // One that is still finding its way back could not learn of the end.
        self.run_until("a machine stays out", |world| {
            let is_led = |node: &Known<Node>| node.is_led(Time(world.now));
            world.computers.iter().all(|computer| computer.node.as_ref().is_some_and(is_led))
        })?;
        self.act = Act::Finale;
        self.run_until("the job does not end everywhere", |world| {
            world.computers.iter().all(|computer| computer.node.is_none())
        })
    }

    fn commit_in_order(&mut self) -> Result<(), Violation> {
        let before = self.oracle.newest_commit();
        self.user_request()?;
        self.run_until("nothing commits", |world| world.oracle.newest_commit() > before)
    }

    /// Every machine asks, so that the wish outlives any one of them.
    fn user_request(&mut self) -> Result<(), Violation> {
        let user_request =
            Report::UserRequest(UserRequest { after: self.oracle.newest_commit(), then: Then::Continue });
        let user_request = Input::Report(Known::new(user_request));
        self.machines().try_for_each(|machine| self.drive(machine, user_request.clone(), &mut None))
    }

    fn run_until(&mut self, complaint: &'static str, holds: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.now + LULL * 2;
        while !holds(self) {
            match self.moves().first() {
                _ if self.now > deadline => return Err(Violation::Stuck(complaint)),
                Some(&next) => _ = self.make(next, &mut None)?,
                None => self.tick()?,
            }
        }
        Ok(())
    }

    pub(super) fn machines(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.computers.len()).map(Machine)
    }

    pub(super) fn absentees(&self) -> impl Iterator<Item = Machine> {
        self.machines().filter(|machine| !self.computers[machine.0].is_awake())
    }

    pub(super) fn computer(&mut self, machine: Machine) -> &mut Computer {
        Rc::make_mut(&mut self.computers[machine.0])
    }

    pub(super) fn oracle(&mut self) -> &mut Oracle {
        Rc::make_mut(&mut self.oracle)
    }

    pub(super) fn is_restored(&self) -> bool {
        self.restored_from.is_some()
    }

    /// The snapshot has committed, and nothing is amiss.
    pub(super) fn is_done(&self) -> bool {
        let hosts = self.record.iter().flat_map(|record| &record.hosts);
        let is_alive = |life: AgentInstance| self.computers[life.nonce as usize].lives == life.pid;
        let coordinator = self.record.iter().map(|record| &record.coordinator);
        self.oracle.newest_commit() > Epoch(1)
            && self.absentees().next().is_none()
            && self.record.iter().all(|record| !record.halted && !record.is_restoring)
            && hosts.chain(coordinator).all(|host| is_alive(host.life))
            && self.computers.iter().all(|computer| !computer.works.has_lost_a_rank())
    }

    /// All that can happen by itself, without time passing.
    pub(super) fn moves(&self) -> Vec<Move> {
        let mut moves = Vec::new();
        for machine in self.machines() {
            self.list_news(machine, &mut moves);
            if self.computers[machine.0].is_awake() {
                self.list_work(machine, &mut moves);
            }
        }
        moves
    }

    /// False if waiting has led to nothing.
    pub(super) fn make(&mut self, next: Move, memo: &mut Option<Memo>) -> Result<bool, Violation> {
        match next {
            Move::Hear(machine, link) => self.hear(machine, link, memo)?,
            Move::Serve(machine) => self.serve(machine)?,
            Move::Answer(machine) => self.answer(machine, memo)?,
            Move::Chore(machine, index) => self.do_chore(machine, index)?,
            Move::SendWord(machine, rank) => self.send_word(machine, rank),
            Move::Deliver(from, to, incarnation) => self.deliver(from, to, incarnation)?,
            Move::TimeOut(machine) => self.time_out(machine, memo)?,
            Move::LandLate(index) => self.land_late(index)?,
            Move::Crash(kind, machine) => self.crash(kind, machine),
            Move::ComeBack(machine) => self.come_back(machine),
            Move::Wait => return self.wait(),
        }
        self.machines().try_for_each(|machine| self.tend_ranks(machine, memo))?;
        self.drop_dead_frames();
        Ok(true)
    }

    fn wait(&mut self) -> Result<bool, Violation> {
        let deadline = self.now + LULL;
        while self.now < deadline {
            self.tick()?;
            while let Some(next) = self.moves().into_iter().find(|&next| self.is_routine(next)) {
                self.make(next, &mut None)?;
            }
            if !self.moves().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn tick(&mut self) -> Result<(), Violation> {
        self.now += TICK * 2;
        for machine in self.machines() {
            if self.computers[machine.0].is_awake() {
                self.drive(machine, Input::Tick, &mut None)?;
                self.tend_ranks(machine, &mut None)?;
            }
        }
        Ok(())
    }

    fn crash(&mut self, kind: Crash, machine: Machine) {
        (self.restored_from, self.has_replayed) = (None, false);
        match kind {
            Crash::KillRank => self.kill_rank(machine),
            Crash::Freeze => self.computer(machine).is_frozen = true,
            Crash::CutPower => self.cut_power(machine),
            Crash::Destroy => {
                self.cut_power(machine);
                self.computer(machine).works = Works::default();
            }
        }
    }

    pub(super) fn cut_power(&mut self, machine: Machine) {
        self.unplug(machine);
        let computer = self.computer(machine);
        let (lives, works) = (computer.lives, computer.works.after_power_cut());
        *computer = Computer { lives, works, ..Computer::default() };
    }

    fn come_back(&mut self, machine: Machine) {
        let (now, settings) = (Time(self.now), self.job.setup.settings(Duration::ZERO, None));
        let computer = self.computer(machine);
        if std::mem::take(&mut computer.is_frozen) {
            return;
        }
        computer.lives += 1;
        let me = Member {
            host_name: String::new(),
            is_store_in_memory: false,
            is_domain_inferred: false,
            directories: Default::default(),
            paths: Default::default(),
            name: machine.to_string(),
            life: AgentInstance { pid: computer.lives, nonce: machine.0 as u64 },
            address: machine.to_string(),
            channel_address: machine.to_string(),
            domain: machine.to_string(),
            store: String::new(),
            memory_bytes: 0,
            features: Features::default(),
        };
        computer.node = Some(Known::new(Node::new(now, settings, me, computer.works.remembered)));
    }
}
