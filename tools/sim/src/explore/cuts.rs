//! Tries every order of events for three ranks on the production [`cutline_protocol::cut::Cut`] and audit.
//!
//! Around them stands the smallest coordinator that follows the same rules: cut once all have prepared,
//! seal once their last reports balance, commit once all have sealed. It may abort at any moment, the job
//! may crash and be restored at any moment, and ranks hear and report as late as they like.

use super::{RANKS, fingerprint};
use crate::oracle::{Violation, check_cut};
use crate::program::{Pattern, Program};
use crate::rank::{Frame, RankProcess, Saved};
use cutline_protocol::audit::Tally;
use cutline_protocol::{Epoch, Rank, Step};
use std::collections::HashSet;
use std::rc::Rc;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Chooses who sends how many words to whom.
    pub traffic: u64,
    pub steps: u32,
    pub snapshots: u64,
    pub crashes: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub words: u64,
    pub states: usize,
    pub commits: u64,
    /// Commits with messages in their records.
    pub recording_commits: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Move {
    SendWord(usize),
    Deliver((Rank, Rank)),
    Obey(usize),
    Report(usize),
    Open,
    Abort,
    Crash,
}

#[derive(Clone, Hash)]
struct State {
    ranks: [Rc<RankProcess>; RANKS],
    /// Sorted by channel, and oldest first within each.
    in_flight: Vec<((Rank, Rank), Frame)>,
    /// The orders that each rank last acted on.
    obeyed: [Option<(Epoch, Step)>; RANKS],
    last_snapshot: Epoch,
    open: Option<Open>,
    commit: Option<[Rc<Saved>; RANKS]>,
    crashes: u32,
}

#[derive(Clone, Hash)]
struct Open {
    step: Step,
    tallies: [Option<Tally>; RANKS],
    sealed: [Option<Rc<Saved>>; RANKS],
}

struct Search {
    bounds: Bounds,
    pattern: Pattern,
    answer: Vec<u64>,
    seen: HashSet<u64>,
    path: Vec<Move>,
    coverage: Coverage,
}

/// A failure comes with the moves that lead to it.
pub fn run(bounds: Bounds) -> Result<Coverage, (Violation, Vec<Move>)> {
    let pattern = Pattern { seed: bounds.traffic, ranks: RANKS as u32, steps: bounds.steps };
    let answer = pattern.plain_run().iter().filter_map(|lines| lines.last().copied()).collect();
    let coverage = Coverage { words: pattern.total_words(), ..Coverage::default() };
    let mut search = Search { bounds, pattern, answer, seen: HashSet::new(), path: Vec::new(), coverage };
    let start = search.restored(None, Epoch(0), 0);
    match start.and_then(|start| search.visit(&start)) {
        Ok(()) => Ok(Coverage { states: search.seen.len(), ..search.coverage }),
        Err(violation) => Err((violation, search.path)),
    }
}

impl Search {
    fn visit(&mut self, state: &State) -> Result<(), Violation> {
        if !self.seen.insert(fingerprint(state)) {
            return Ok(());
        }
        let each_rank =
            (0..RANKS).flat_map(|rank| [Move::SendWord, Move::Obey, Move::Report].map(|of| of(rank)));
        let deliveries = state.in_flight.chunk_by(|a, b| a.0 == b.0).map(|frames| Move::Deliver(frames[0].0));
        let mut is_at_rest = true;
        for next in each_rank.chain(deliveries).chain([Move::Open, Move::Abort, Move::Crash]) {
            self.path.push(next);
            if let Some(state) = self.try_move(state.clone(), next).transpose()? {
                is_at_rest &= matches!(next, Move::Open | Move::Abort | Move::Crash);
                self.visit(&state)?;
            }
            self.path.pop();
        }
        if is_at_rest { self.check_rest(state) } else { Ok(()) }
    }

    /// With nothing left to do but to begin or break something, all that was begun must be done, and right.
    fn check_rest(&self, state: &State) -> Result<(), Violation> {
        let programs = state.ranks.iter().map(|rank| &rank.memory.program);
        if state.open.is_some() || !programs.clone().all(Program::is_finished) {
            return Err(Violation::Stuck("a snapshot or a rank waits for ever"));
        }
        programs
            .map(Program::last_line)
            .eq(self.answer.iter().copied())
            .then_some(())
            .ok_or(Violation::WrongAnswer)
    }

    /// `None` if the move is not possible here.
    fn try_move(&mut self, mut state: State, next: Move) -> Option<Result<State, Violation>> {
        match next {
            Move::SendWord(rank) => {
                state.ranks[rank].memory.program.next_addressee()?;
                let frame = state.rank(rank).poll_data()?;
                state.send(rank, frame);
            }
            Move::Deliver(channel @ (from, to)) => {
                let (_, frame) =
                    state.in_flight.remove(state.in_flight.partition_point(|(of, _)| *of < channel));
                if let Err(violation) = state.rank(to.0 as usize).handle_frame(from, frame) {
                    return Some(Err(violation));
                }
                compute(state.rank(to.0 as usize));
            }
            Move::Obey(rank) => state.obey(rank)?,
            Move::Report(rank) => state.report(rank)?,
            Move::Open if state.open.is_none() && state.last_snapshot.0 < self.bounds.snapshots => {
                state.last_snapshot = state.last_snapshot.next();
                state.open = Some(Open {
                    step: Step::Prepare,
                    tallies: Default::default(),
                    sealed: Default::default(),
                });
            }
            Move::Abort => _ = state.open.take()?,
            Move::Crash if state.crashes < self.bounds.crashes => {
                return Some(self.restored(state.commit, state.last_snapshot, state.crashes + 1));
            }
            Move::Open | Move::Crash => return None,
        }
        state.send_markers();
        Some(self.coordinate(&mut state).map(|()| state))
    }

    fn coordinate(&mut self, state: &mut State) -> Result<(), Violation> {
        let Some(open) = &mut state.open else { return Ok(()) };
        let have_all_heard =
            state.obeyed.iter().all(|obeyed| *obeyed == Some((state.last_snapshot, open.step)));
        if open.step == Step::Prepare && have_all_heard {
            open.step = Step::Cut;
        } else if open.step == Step::Cut
            && open.tallies.into_iter().sum::<Option<Tally>>().is_some_and(Tally::balances)
        {
            open.step = Step::Seal;
        } else if let [Some(a), Some(b), Some(c)] = open.sealed.clone() {
            check_cut(&[&a, &b, &c])?;
            self.coverage.commits += 1;
            self.coverage.recording_commits +=
                u64::from([&a, &b, &c].iter().any(|saved| !saved.record.is_empty()));
            (state.open, state.commit) =
                (None, Some([a, b, c]).filter(|_| state.crashes < self.bounds.crashes));
        }
        Ok(())
    }

    fn restored(
        &self,
        commit: Option<[Rc<Saved>; RANKS]>,
        epoch: Epoch,
        crashes: u32,
    ) -> Result<State, Violation> {
        let load = |rank: usize| {
            let mut process = match &commit {
                Some(saved) => RankProcess::restore(&saved[rank], epoch)?,
                None => RankProcess::launch(Program::new(self.pattern, Rank(rank as u32)), epoch),
            };
            compute(&mut process);
            Ok::<_, Violation>(Rc::new(process))
        };
        let (ranks, in_flight, obeyed) = ([load(0)?, load(1)?, load(2)?], Vec::new(), [None; RANKS]);
        // A commit that nothing can use any more would only tell equal states apart.
        let commit = commit.filter(|_| crashes < self.bounds.crashes);
        let mut state = State { ranks, in_flight, obeyed, last_snapshot: epoch, open: None, commit, crashes };
        state.send_markers();
        Ok(state)
    }
}

impl State {
    fn rank(&mut self, rank: usize) -> &mut RankProcess {
        Rc::make_mut(&mut self.ranks[rank])
    }

    fn send(&mut self, from: usize, (to, frame): (Rank, Frame)) {
        let channel = (Rank(from as u32), to);
        self.in_flight.insert(self.in_flight.partition_point(|(of, _)| *of <= channel), (channel, frame));
    }

    /// A marker that is sent late is one that is long on its way, so sending need not be a move of its own.
    fn send_markers(&mut self) {
        for rank in 0..RANKS {
            while self.ranks[rank].owes_marker()
                && let Some(marker) = self.rank(rank).poll_marker()
            {
                self.send(rank, marker);
            }
        }
    }

    /// The rank hears the newest orders, and misses any that came between.
    fn obey(&mut self, rank: usize) -> Option<()> {
        let orders = self.open.as_ref().map(|open| (self.last_snapshot, open.step));
        let before =
            Some(std::mem::replace(&mut self.obeyed[rank], orders)).filter(|before| *before != orders)?;
        if let Some((over, _)) = before.filter(|(epoch, _)| orders.is_none_or(|(open, _)| open != *epoch)) {
            self.rank(rank).close(over);
        }
        match orders {
            None => {}
            Some((epoch, Step::Prepare)) => self.rank(rank).prepare(epoch),
            Some((epoch, Step::Cut)) => self.rank(rank).cut(epoch),
            Some((epoch, Step::Seal)) => {
                self.open.as_mut()?.sealed[rank] = self.rank(rank).close(epoch).map(Rc::new)
            }
        }
        Some(())
    }

    fn report(&mut self, rank: usize) -> Option<()> {
        let reported = self.open.as_ref().filter(|open| open.step == Step::Cut)?.tallies[rank];
        self.open.as_mut()?.tallies[rank] =
            Some(self.rank(rank).tally().filter(|tally| Some(*tally) != reported)?);
        Some(())
    }
}

/// Computing touches nothing that the cut sees, so it need not be a move of its own.
fn compute(process: &mut RankProcess) {
    while process.memory.program.can_compute() {
        process.memory.program.compute();
    }
}
