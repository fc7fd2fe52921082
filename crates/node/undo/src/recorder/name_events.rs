//! Records the [`Event`]s by which a rollback tells the job's own removals from other programs'.
//!
//! At every instant, a name with `Placed` and with neither `Emptied` nor `EmptiedAgain` leads to a file, unless another
//! program has taken that. So an excuse is recorded before its call, and a claim after it.

use super::Recorder;
use super::output::{Due, Output};
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, Status, identify_in, kernel_name};
use crate::record::{Entry, Key, KeyHash, Name, Record};
use crate::sheets::{Form, NAME, NameRecords, Stem};
use crate::taken::events::{EMPTIED, Event, PLACED, RefillLock};
use crate::taken::turns::{Intent, State, Turn};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, BorrowedFd};
use serde::Serialize;
use std::io;
use std::path::Path;

impl Recorder {
    /// Records what `name` has led to.
    pub(super) fn put_name(
        &mut self,
        directory: &Inode<impl AsFd>,
        name: &Name,
        entry: Entry,
    ) -> io::Result<()> {
        self.output.check_lease()?;
        self.add_record((name, self.output.form_for(directory)), NAME, &Record::Name(name.clone(), entry))?;
        // Also if another process was first: it may not have synced yet.
        self.output.rely_on(&Key::of_name(name, NAME), self.output.due_for(directory));
        Ok(())
    }

    /// Outside a turn. It fails with `Interrupted` if a call on the name is under way, and is changing its sheet.
    fn add_record(
        &mut self,
        (name, form): (&Name, Form),
        kind: &str,
        record: &impl Serialize,
    ) -> io::Result<()> {
        let add = |mut all: NameRecords, output: &mut Output| {
            all.create(kind, record).and_then(|_| all.store(Some(output)))
        };
        match add(NameRecords::blank(&self.output.records, name, form), &mut self.output) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted && form == Form::Sheet => {}
            added => return added,
        }
        if NameRecords::open(&self.output.records, name, form)?.has(kind)? {
            return Ok(());
        }
        let _lock = self.caller.locks.lock(&self.output, name)?;
        add(NameRecords::open(&self.output.records, name, form)?, &mut self.output)
    }

    /// Comes first of all for a call that changes `name`. A rename passes its `first` turn when it takes the second.
    pub fn begin_turn(
        &mut self,
        (directory, name): (&Inode, &Path),
        intent: Intent,
        first: Option<&Turn>,
    ) -> io::Result<Turn> {
        let name = Name { directory: directory.id, name: name.into() };
        self.output.mark()?;
        let lock = self.caller.locks.lock(&self.output, &name)?;
        let (later, form) = (self.output.later()?.pop(), self.output.form_for(directory));
        let newest = later.as_ref().unwrap_or(&self.output.records);
        if self.output.file_system.is_remote() {
            newest.refresh(&Key::of_name(&name, PLACED))?;
        }
        let lagging =
            later.as_ref().map(|_| NameRecords::open(&self.output.records, &name, form)).transpose()?;
        let look = |output: &Output| {
            let found = occupant(directory, &name)?;
            output.check_lease().map(|()| found)
        };
        let call = first.map_or_else(|| self.caller.take_call(), |it| Ok(it.call()))?;
        Turn::begin(
            (lock, NameRecords::open(newest, &name, form)?, lagging),
            (directory, name.clone()),
            look,
            (call, intent, self.is_ordered_with(directory)),
            (&mut self.output, &mut self.caller),
        )
    }

    /// Comes after that call, whose excuses are taken back if it has not succeeded. It can be repeated if it fails.
    pub fn end_turn(&mut self, directory: &Inode, turn: &mut Turn, has_succeeded: bool) -> io::Result<()> {
        let name = turn.name().clone();
        let look = || occupant(directory, &name);
        if has_succeeded && turn.intent() == Some(Intent::Fill) {
            // Without a lease, the look may have met a rollback's work.
            let state = look().map(|file| State::Filled(file.filter(|_| self.output.writer.is_leased())));
            return turn.end((directory, &mut self.output), || state);
        }
        // A file server that gets a request twice reports a failure for what it has done.
        let may_have_changed =
            || directory.file_system.is_remote() && !look().is_ok_and(|it: Option<_>| it == turn.found());
        if has_succeeded || may_have_changed() {
            return turn.end((directory, &mut self.output), || Ok(State::Unclaimed));
        }
        // Another call that relies on it has left a record of its own.
        if let Some(excuse) = turn.excuse {
            turn.own().remove(excuse.kind())?;
            self.name_events.remove(&excuse.key(&name).name);
        }
        Ok(())
    }

    /// Comes last before a call that removes the name, or renames it to another.
    pub fn before_emptying(&mut self, directory: &Inode, turn: &mut Turn) -> io::Result<()> {
        self.excuse(directory, turn, [Event::Emptied, Event::EmptiedAgain])?;
        turn.store(&mut self.output)
    }

    /// Comes before `file` is renamed to the name.
    pub fn before_arrival(&mut self, directory: &Inode, turn: &mut Turn, file: FileId) -> io::Result<()> {
        self.excuse(directory, turn, [Event::Arriving(file), Event::ArrivingAgain])
    }

    fn excuse(&mut self, directory: &Inode, turn: &mut Turn, [first, again]: [Event; 2]) -> io::Result<()> {
        if self.add_excuse(directory, turn, first)? {
            turn.excuse = Some(first);
            return Ok(());
        }
        self.add_excuse(directory, turn, again).map(drop)
    }

    /// Comes last before any call that makes the name or renames something to it.
    pub fn before_filling(&mut self, directory: &Inode, turn: &mut Turn) -> io::Result<Option<RefillLock>> {
        let lock = self.excuse_refilling(directory, turn)?;
        turn.store(&mut self.output).map(|()| lock)
    }

    fn excuse_refilling(&mut self, directory: &Inode, turn: &mut Turn) -> io::Result<Option<RefillLock>> {
        let (name, records) = (turn.name().clone(), self.output.records.clone());
        let is_remote = self.output.file_system.is_remote();
        let is_emptied = |turn: &mut Turn| {
            let refresh = || unless_absent(Status::fresh(&records.shard(&Event::Emptied.key(&name))));
            is_remote.then(refresh).transpose()?;
            turn.own().has(EMPTIED)
        };
        let was_emptied = is_emptied(turn)?;
        let placed_in = if was_emptied { None } else { self.placed_in(directory, turn)? };
        if !was_emptied && (placed_in.is_none() || occupant(directory, &name)?.is_some()) {
            return Ok(None);
        }
        self.output.mark()?;
        let lock = RefillLock::take_by(&records, &name, |key| self.output.put_mark(key))?;
        // In this order: an empty name shows that the call behind `Emptied` is over, and the lock keeps that record.
        let lock = if occupant(directory, &name)?.is_none() { lock } else { None };
        if was_emptied || is_emptied(turn)? {
            self.add_excuse(
                directory,
                turn,
                Event::Refilled { is_ordered: self.is_ordered_with(directory) },
            )?;
            // Ranks in two epochs have two locks.
            let is_newest = self.output.writer.state().newest_prepared <= records.epoch;
            return Ok(if is_newest && is_emptied(turn)? { lock } else { None });
        }
        if let Some(epoch) = placed_in.filter(|_| lock.is_some()) {
            self.add_excuse(directory, turn, Event::Missed(epoch))?;
        }
        Ok(None)
    }

    /// Comes after that call, if it has succeeded.
    pub fn after_filling(
        &mut self,
        directory: &Inode,
        turn: &mut Turn,
        lock: &mut Option<RefillLock>,
    ) -> io::Result<()> {
        let (name, own) = (turn.name().clone(), turn.own());
        let key = Key::of_name(&name, PLACED).name;
        if !(if own.is_sheet() { own.has(PLACED)? } else { self.name_events.contains(&key) }) {
            let file = identify_in(&directory.fd, &name.name)?;
            if !self.is_ordered_with(directory) && !directory.file_system.commits_at_once() {
                disk::sync(&directory.magic_link())?;
            }
            own.create(PLACED, &(&name, Event::Placed(file)))?;
            self.name_events.extend((!own.is_sheet()).then_some(key));
        }
        let Some(_lock) = lock.take() else { return Ok(()) };
        own.remove(EMPTIED)?;
        // Without the lock the record has to stay, which only excuses more.
        own.store(Some(&mut self.output)).inspect_err(|_| _ = own.create(EMPTIED, &(&name, Event::Emptied)))
    }

    /// For a recorded file that the process is writing. An input that is merely open for writing is not the job's.
    pub(super) fn claim_home(&mut self, file: FileId, fd: BorrowedFd) -> io::Result<()> {
        let state = self.files.get(&file).filter(|_| !self.unwritten.contains(&file));
        if let Some(home) = state.and_then(|it| it.unclaimed_home.clone()) {
            let form = self.output.form_for(&Inode::new(fd)?);
            self.add_record((&home, form), PLACED, &(&home, Event::Placed(Some(file))))?;
            // A rollback removes that record, but never the sheet.
            self.output.unnoted.extend((form == Form::Sheet).then(|| KeyHash::of(&Stem::of(&home).text)));
            self.claim_delivery((&home, form), file, fd)?;
            self.files.entry(file).and_modify(|it| it.unclaimed_home = None);
        }
        Ok(())
    }

    /// The job may have emptied the name before another program brought this file there, and that excuse is spent.
    fn claim_delivery(
        &mut self,
        (home, form): (&Name, Form),
        file: FileId,
        fd: BorrowedFd,
    ) -> io::Result<()> {
        let own = &self.output.records;
        let previous =
            self.output.journal.records(own.incarnation, self.output.writer.state().previous_epoch);
        let was_emptied = |records| NameRecords::open(records, home, form)?.has(EMPTIED);
        if !was_emptied(own)? && !was_emptied(&previous)? {
            return Ok(());
        }
        let directory = Inode::open(disk::parent(&kernel_name(fd)?))?;
        let Some(directory) = directory.filter(|it| it.id == home.directory) else { return Ok(()) };
        match self.begin_turn((&directory, &home.name), Intent::Fill, None) {
            Ok(mut turn) if turn.found() == Some(file) => {
                turn.end((&directory, &mut self.output), || Ok(State::Filled(Some(file))))
            }
            // The call that has the turn records what it leaves.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => self.output.check_lease(),
            turn => turn.map(drop),
        }
    }

    /// The latest epoch, of this one and the one before, in which the job has left a file at the name.
    fn placed_in(&self, directory: &Inode, turn: &mut Turn) -> io::Result<Option<Epoch>> {
        let (own, previous) = (&self.output.records, self.output.writer.state().previous_epoch);
        if turn.own().has(PLACED)? {
            return Ok(Some(own.epoch));
        } else if previous == own.epoch {
            return Ok(None);
        }
        let previous = self.output.journal.records(own.incarnation, previous);
        let then = NameRecords::open(&previous, turn.name(), self.output.form_for(directory))?;
        let is_left = then.has(PLACED)? && !then.has(EMPTIED)?;
        Ok(is_left.then_some(previous.epoch))
    }

    /// True if it was the first of its kind. Only the process's first is synced, since `Refilled` stands for later ones.
    fn add_excuse(&mut self, directory: &Inode, turn: &mut Turn, event: Event) -> io::Result<bool> {
        let name = turn.name().clone();
        let key = event.key(&name);
        self.output.mark()?;
        let is_first = turn.own().create(event.kind(), &(&name, event))?;
        if !turn.own().is_sheet() && self.name_events.insert(key.name.clone()) {
            self.output.sync_entry(&key, self.output.due_for(directory));
        }
        self.output.settle().map(|()| is_first)
    }

    /// Whether records and changes in `directory` become durable in the order in which they are made.
    fn is_ordered_with(&self, directory: &Inode) -> bool {
        self.output.due_for(directory) == Due::Never
            || (self.output.file_system.commits_at_once() && directory.file_system.commits_at_once())
    }
}

fn occupant(directory: &Inode, name: &Name) -> io::Result<Option<FileId>> {
    crate::fresh::ask_about(directory.file_system, &directory.fd, &name.name);
    identify_in(&directory.fd, &name.name)
}
