//! What the job's last call has left at a name, however often and by whichever processes that was emptied and filled.
//!
//! The calls on one name take turns under a lock. Each has a record `changing` while it is under way, and then replaces
//! the record `left`. So without `changing`, the name leads to what `left` says, unless another program has been there.
//! A call that meets another's `changing` waits for it to go, since locks may not reach from one machine to another. If
//! both calls use one kernel's locks, the other has died. Its record is then kept as `interrupted`, and replaced.

use super::events::{Event, PLACED};
use super::name_locks::{NameLock, NameLocks};
use crate::disk;
use crate::identity::{FileId, Inode};
use crate::past::Past;
use crate::record::{Key, Name};
use crate::recorder::output::Output;
use crate::records::Records;
use crate::sheets::{NameRecords, Stem};
use cutline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

pub(crate) const LEFT: &str = "left";
pub(crate) const CHANGING: &str = "changing";
pub(super) const INTERRUPTED: &str = "interrupted";
/// In the order in which they are read while the job runs.
const KINDS: [&str; 2] = [CHANGING, LEFT];

/// What a call is about to do with a name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    Empty,
    Fill,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum State {
    /// With what the call has found there.
    Changing(Intent, Option<FileId>),
    /// The job has no file there, or that is not known.
    Unclaimed,
    /// None if it is not known which file that is.
    Filled(Option<FileId>),
}

/// One name's story in one epoch, up to the latest call.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    /// The two names of a rename have the same.
    pub call: u64,
    /// The caller's. One that lags records in the newest epoch, so that the epochs have the calls in their order.
    pub epoch: Epoch,
    /// What the first of the calls has found.
    pub first_found: Option<FileId>,
    /// The first epoch whose file a later call has not found.
    pub missed: Option<Epoch>,
    pub state: State,
    /// The caller's [reach](NameLock::reach). None without a lock.
    pub reach: Option<u32>,
    /// Then a name that is being replaced is never empty. A file server's client first moves an open file out of the way.
    pub is_local: bool,
}

/// What a process keeps from one turn to the next, within an incarnation.
#[derive(Default)]
pub(crate) struct Caller {
    /// The call on another machine that it is waiting for, and since when.
    awaited: Option<(u64, Instant)>,
    pub locks: NameLocks,
    /// The number of its last call. The first is drawn at random.
    last_call: Option<u64>,
}

impl Caller {
    /// A rank's death ends the wait with a restore. That of a child does not, so after this time the waiter asks for one.
    const TIMEOUT: Duration = Duration::from_secs(60);

    pub(crate) fn take_call(&mut self) -> io::Result<u64> {
        // The lowest bit is for the intent.
        let call = self.last_call.map_or_else(crate::records::random, |it| Ok(it.wrapping_add(2)))?;
        Ok(*self.last_call.insert(call))
    }

    fn wait_for(&mut self, call: u64) -> io::Result<()> {
        self.awaited.take_if(|it| it.0 != call);
        match self.awaited.get_or_insert_with(|| (call, Instant::now())).1.elapsed() < Self::TIMEOUT {
            true => Ok(()),
            false => {
                Err(io::Error::other("a process on another machine has not ended its call on that name"))
            }
        }
    }
}

/// A call that has not recorded its end, and what the next call on its name has found there.
pub(super) type Interrupted = (Name, Step, Option<FileId>);

impl Step {
    fn lacks_its_file(self, found: Option<FileId>) -> bool {
        matches!(self.state, State::Filled(file) if found.is_none() || (file.is_some() && file != found))
            || (self.is_local
                && matches!(self.state, State::Changing(Intent::Fill, Some(_)))
                && found.is_none())
    }
}

/// The right to make one call on a name. If it is dropped, the call has not been made.
pub struct Turn {
    /// Those of the newest epoch.
    newest: NameRecords,
    /// Those of the caller's, if that is another.
    lagging: Option<NameRecords>,
    name: Name,
    step: Step,
    /// Whether `changing` is this turn's to remove.
    has_record: bool,
    /// Whether an earlier call has made a record `left`.
    has_predecessor: bool,
    /// What the call has left, once that is known.
    left: Option<State>,
    /// The records may be another call's by now.
    has_ended: bool,
    is_ordered: bool,
    /// An event that was recorded for this call alone.
    pub(crate) excuse: Option<Event>,
    _lock: Option<NameLock>,
}

impl Turn {
    /// `look` tells what the name leads to. It fails with `Interrupted` while a call on another machine has its turn.
    pub(crate) fn begin(
        (lock, mut newest, lagging): (Option<NameLock>, NameRecords, Option<NameRecords>),
        (directory, name): (&Inode, Name),
        look: impl FnOnce(&Output) -> io::Result<Option<FileId>>,
        (call, intent, is_ordered): (u64, Intent, bool),
        (output, caller): (&mut Output, &mut Caller),
    ) -> io::Result<Self> {
        let (epoch, reach) = (output.records.epoch, lock.as_ref().map(|it| it.reach));
        let (last, found) = (newest.step(LEFT)?, look(output)?);
        let missed = last.and_then(|it| it.missed.or(it.lacks_its_file(found).then_some(it.epoch)));
        let first_found = last.map_or(found, |it| it.first_found);
        let (state, is_local) = (State::Changing(intent, found), !directory.file_system.is_remote());
        let step = Step { call, epoch, first_found, missed, state, reach, is_local };
        if !newest.create(CHANGING, &(&name, step))? {
            match newest.step(CHANGING)? {
                Some(dead) if reach.is_some() && dead.reach == reach => {
                    (!is_ordered && !directory.file_system.commits_at_once())
                        .then(|| disk::sync(&directory.magic_link()))
                        .transpose()?;
                    newest.end_for_the_dead(&name, dead, (last, found))?;
                    newest.store(Some(output))?
                }
                Some(other) => caller.wait_for(other.call)?,
                None => {}
            }
            return Err(io::ErrorKind::Interrupted.into());
        }
        let turn = Self {
            newest,
            lagging,
            name,
            step,
            has_record: true,
            has_predecessor: last.is_some(),
            left: None,
            has_ended: false,
            is_ordered,
            excuse: None,
            _lock: lock,
        };
        // Without a lock that works, a whole call may have come between the look and the record.
        if !turn.newest.is_sheet() && turn.newest.step(LEFT)? != last {
            return Err(io::ErrorKind::Interrupted.into());
        }
        found.map_or(Ok(()), |_| turn.sync()).map(|()| turn)
    }

    /// The name's records in the caller's epoch, which has its events.
    pub(crate) fn own(&mut self) -> &mut NameRecords {
        self.lagging.as_mut().unwrap_or(&mut self.newest)
    }

    /// Comes before the call, and before whatever else relies on the records so far.
    pub(crate) fn store(&mut self, output: &mut Output) -> io::Result<()> {
        self.lagging.iter_mut().chain([&mut self.newest]).try_for_each(|it| it.store(Some(output)))
    }

    pub(crate) fn name(&self) -> &Name {
        &self.name
    }

    pub(crate) fn call(&self) -> u64 {
        self.step.call
    }

    pub(crate) fn intent(&self) -> Option<Intent> {
        if let State::Changing(intent, _) = self.step.state { Some(intent) } else { None }
    }

    pub(crate) fn found(&self) -> Option<FileId> {
        if let State::Changing(_, found) = self.step.state { found } else { None }
    }

    /// If this fails, `changing` stays, and it can be called again. `state` counts only the first time that it is known.
    pub(crate) fn end(
        &mut self,
        (directory, output): (&Inode, &mut Output),
        state: impl FnOnce() -> io::Result<State>,
    ) -> io::Result<()> {
        self.has_record = false;
        let state = self.left.map_or_else(state, Ok)?;
        self.left = Some(state);
        if state != State::Unclaimed && !self.is_ordered && !directory.file_system.commits_at_once() {
            disk::sync(&directory.magic_link())?;
        }
        if !self.has_ended {
            self.record_end(Step { state, ..self.step })?;
            self.has_ended = true;
        }
        self.store(output)?;
        if state == State::Unclaimed { Ok(()) } else { self.sync() }
    }

    fn record_end(&mut self, step: Step) -> io::Result<()> {
        if self.has_predecessor || !self.newest.create(LEFT, &(&self.name, step))? {
            self.newest.replace_step(&self.name, step)?;
        }
        self.found().map_or(Ok(()), |_| self.sync())?;
        self.newest.remove(CHANGING).map(drop)
    }

    /// The record of the name, which comes first, has had the directories above synced.
    fn sync(&self) -> io::Result<()> {
        if self.is_ordered || self.newest.is_sheet() {
            Ok(())
        } else {
            disk::sync(&self.newest.records.shard(&Key::of_name(&self.name, LEFT)))
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.has_record {
            // If it stays, the next call takes it for that of a dead process.
            let _ = self.newest.remove(CHANGING);
            self.lagging.iter_mut().chain([&mut self.newest]).for_each(|it| _ = it.store(None));
        }
    }
}

impl NameRecords {
    fn step(&self, kind: &str) -> io::Result<Option<Step>> {
        let read = || Ok(self.read::<(Name, Step)>(kind)?.map(|it| it.1));
        // Another client of the file server may just have replaced it.
        read().or_else(|_: io::Error| self.refresh().and_then(|()| read()))
    }

    fn replace_step(&mut self, name: &Name, step: Step) -> io::Result<()> {
        self.remove(LEFT).and_then(|_| self.create(LEFT, &(name, step))).map(drop)
    }

    /// Records the end of a call whose process has died. The name has been `found` so since, and `last` is its `left`.
    fn end_for_the_dead(
        &mut self,
        name: &Name,
        dead: Step,
        (last, found): (Option<Step>, Option<FileId>),
    ) -> io::Result<()> {
        if let State::Changing(intent, before) = dead.state
            && last.is_none_or(|it| it.call != dead.call)
        {
            let key = Key::of_file(FileId(dead.call ^ intent as u64), INTERRUPTED);
            self.records.create(&key, &(name, dead, found))?;
            let missed = dead.missed.or(dead.lacks_its_file(found).then_some(dead.epoch));
            let state = match (intent, found) {
                _ if found == before => last.map_or(State::Unclaimed, |it| it.state),
                (Intent::Fill, Some(_)) => {
                    self.create(PLACED, &(name, Event::Placed(found)))?;
                    State::Filled(found)
                }
                _ => State::Unclaimed,
            };
            self.replace_step(name, Step { missed, state, ..dead })?;
        }
        self.remove(CHANGING).map(drop)
    }
}

impl Records {
    fn step(&self, name: &Name, kind: &str) -> io::Result<Option<Step>> {
        NameRecords::find(self, Stem::of(name))?.step(kind)
    }

    /// Whether the job has put `file` at `name`, or has died in a call that was to put one there.
    pub(crate) fn shows_filling(&self, name: &Name, file: FileId) -> io::Result<bool> {
        let state = |kind| self.step(name, kind).map(|it| it.map(|it| it.state));
        Ok(matches!(state(CHANGING)?, Some(State::Changing(Intent::Fill, _)))
            || state(LEFT)? == Some(State::Filled(Some(file))))
    }

    /// Whether the job's last call on `path` in this epoch has put `file` there.
    pub fn has_put(&self, file: FileId, path: &std::path::Path) -> io::Result<bool> {
        let Some(name) = crate::reads::name_at(path) else { return Ok(false) };
        self.refresh(&Key::of_name(&name, LEFT))?;
        Ok(self.step(&name, LEFT)?.is_some_and(|it| it.state == State::Filled(Some(file))))
    }

    pub(super) fn replace_step(&self, name: &Name, step: Step) -> io::Result<()> {
        let mut all = NameRecords::find(self, Stem::of(name))?;
        all.replace_step(name, step).and_then(|()| all.store(None))
    }
}

/// One name's steps, oldest epoch first, each with the name as it was recorded.
#[derive(Default)]
pub(super) struct Story<'a>(pub Vec<(&'a Records, Name, Step)>);

impl<'a> Story<'a> {
    pub(super) fn all(past: &'a Past) -> io::Result<BTreeMap<Name, Self>> {
        let mut all = BTreeMap::<_, Self>::new();
        for records in &past.epochs {
            for (name, step) in records.all::<(Name, Step)>(&KINDS)? {
                let directory = past.successors.of(name.directory, records.incarnation);
                all.entry(Name { directory, ..name.clone() }).or_default().0.push((records, name, step));
            }
        }
        Ok(all)
    }

    /// While the job runs.
    pub(super) fn of(epochs: &'a [Records], name: &Name) -> io::Result<Self> {
        let mut steps = Vec::new();
        for records in epochs {
            records.refresh(&Key::of_name(name, LEFT))?;
            for kind in KINDS {
                steps.extend(records.step(name, kind)?.map(|it| (records, name.clone(), it)));
            }
        }
        Ok(Self(steps))
    }

    pub(super) fn is_same_as(&self, other: &Story) -> bool {
        self.0.iter().map(|it| it.2).eq(other.0.iter().map(|it| it.2))
    }

    /// The one that counts in each epoch.
    pub(super) fn latest(&self) -> impl Iterator<Item = &(&'a Records, Name, Step)> {
        let precedence = |it: &&(_, _, Step)| matches!(it.2.state, State::Changing(..));
        let epochs = self.0.chunk_by(|one, other| one.0.directory == other.0.directory);
        epochs.filter_map(move |it| it.iter().max_by_key(precedence))
    }

    /// The first epoch of `past` whose file another program has taken. `now` is what the name leads to, if that is known.
    pub(super) fn taken_from(&self, past: &Past, now: Option<Option<FileId>>) -> Option<Epoch> {
        let (mut taken, mut before) = (Vec::new(), None::<(&Records, Step)>);
        for &(records, _, step) in self.latest() {
            // An agent may have made the file anew from a snapshot.
            let is_missed = |(earlier, it): &(&Records, Step)| {
                it.lacks_its_file(step.first_found)
                    && (earlier.incarnation == records.incarnation || step.first_found.is_none())
            };
            taken.extend(before.filter(is_missed).map(|it| it.1.epoch).into_iter().chain(step.missed));
            before = Some((records, step));
        }
        if let (Some((records, step)), Some(now)) = (before, now) {
            let state = match step.state {
                State::Filled(file) => {
                    State::Filled(file.map(|it| past.successors.of(it, records.incarnation)))
                }
                other => other,
            };
            taken.extend(Step { state, ..step }.lacks_its_file(now).then_some(step.epoch));
        }
        taken.into_iter().filter(|epoch| past.epochs.first().is_some_and(|it| it.epoch <= *epoch)).min()
    }
}
