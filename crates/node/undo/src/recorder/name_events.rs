//! Records the [`Event`]s by which a rollback tells the job's own removals from other programs'.
//!
//! At every instant, a name with `Placed` and with neither `Emptied` nor `EmptiedAgain` leads to a file, unless another
//! program has taken that. So an excuse is recorded before its call, and a claim after it.

use super::Recorder;
use super::output::Due;
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, Status, kernel_name};
use crate::record::{Entry, Key, Name, Record};
use crate::taken::events::{EMPTIED, Event, PLACED, RefillLock};
use crate::taken::turns::{Intent, State, Turn};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, BorrowedFd};
use std::io;
use std::path::Path;

impl Recorder {
    /// Records what `name` has led to, bundled with the records that its call is likely to make next.
    pub(super) fn put_name(
        &mut self,
        directory: &Inode<impl AsFd>,
        name: &Name,
        entry: Entry,
    ) -> io::Result<()> {
        let found = match entry {
            Entry::Absent => None,
            Entry::File(it) | Entry::Directory(it) => Some(it),
        };
        let (output, record) = (&mut self.output, Record::Name(name.clone(), entry));
        let next = match output.bundles(directory) {
            true => self.caller.foresee_call(&output.records, name, found)?,
            false => Vec::new(),
        };
        output.check_lease()?;
        let key = record.key();
        self.caller.foreseen.create_holder(&output.records, (&key, "name"), &record, &next)?;
        // Also if another process was first: it may not have synced yet.
        output.rely_on(&key, output.due_for(directory));
        Ok(())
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
        let lock = Turn::lock(&self.output.journal, &self.output.records, &name)?;
        let records = self.output.later()?.pop().unwrap_or_else(|| self.output.records.clone());
        if self.output.file_system.is_remote() {
            records.refresh(&Key::of_name(&name, PLACED))?;
        }
        let look = || {
            let found = occupant(directory, &name)?.map(|it| it.id);
            self.output.check_lease().map(|()| found)
        };
        let call = first.map_or_else(|| self.caller.take_call(), |it| Ok(it.call()))?;
        let likely_end = match intent {
            Intent::Empty => Some(State::Unclaimed),
            Intent::Fill => first.map(|it| State::Filled(it.found())),
        };
        let likely_end = likely_end.filter(|_| self.output.bundles(directory));
        let is_ordered = self.is_ordered_with(directory);
        Turn::begin(
            (lock, records),
            (directory, name.clone(), &look),
            (call, self.output.records.epoch, intent, likely_end),
            (is_ordered, &mut self.caller),
        )
    }

    /// Comes after that call, whose excuses are taken back if it has not succeeded. It can be repeated if it fails.
    pub fn end_turn(&mut self, directory: &Inode, turn: &mut Turn, has_succeeded: bool) -> io::Result<()> {
        let name = turn.name().clone();
        let look = || Ok(occupant(directory, &name)?.map(|it| it.id));
        if has_succeeded && turn.intent() == Some(Intent::Fill) {
            // Without a lease, the look may have met a rollback's work.
            let is_leased = || self.output.writer.is_leased();
            return turn.end((directory, &mut self.caller), || {
                look().map(|file| State::Filled(file.filter(|_| is_leased())))
            });
        }
        // A file server that gets a request twice reports a failure for what it has done.
        let may_have_changed =
            || directory.file_system.is_remote() && !look().is_ok_and(|it: Option<_>| it == turn.found());
        if has_succeeded || may_have_changed() {
            return turn.end((directory, &mut self.caller), || Ok(State::Unclaimed));
        }
        // Another call that relies on it has left a record of its own.
        if let Some((records, key)) = &turn.excuse {
            records.remove(key)?;
            self.name_events.remove(&key.name);
        }
        Ok(())
    }

    /// Comes before a call that removes the name, or renames it to another.
    pub fn before_emptying(&mut self, directory: &Inode, turn: &mut Turn) -> io::Result<()> {
        self.excuse(directory, turn, [Event::Emptied, Event::EmptiedAgain])
    }

    /// Comes before `file` is renamed to the name.
    pub fn before_arrival(&mut self, directory: &Inode, turn: &mut Turn, file: FileId) -> io::Result<()> {
        self.excuse(directory, turn, [Event::Arriving(file), Event::ArrivingAgain])
    }

    fn excuse(&mut self, directory: &Inode, turn: &mut Turn, [first, again]: [Event; 2]) -> io::Result<()> {
        if self.add_excuse(directory, turn.name(), first)? {
            turn.excuse = Some((self.output.records.clone(), first.key(turn.name())));
            return Ok(());
        }
        self.add_excuse(directory, turn.name(), again).map(drop)
    }

    /// Comes before any call that makes `name` or renames something to it.
    pub fn before_filling(&mut self, directory: &Inode, name: &Path) -> io::Result<Option<RefillLock>> {
        let (name, records) =
            (Name { directory: directory.id, name: name.into() }, self.output.records.clone());
        let (key, is_remote) = (Event::Emptied.key(&name), self.output.file_system.is_remote());
        let is_emptied = || {
            is_remote.then(|| unless_absent(Status::fresh(&records.shard(&key)))).transpose()?;
            records.has_event(&name, EMPTIED)
        };
        let was_emptied = is_emptied()?;
        let placed_in = if was_emptied { None } else { self.placed_in(&name)? };
        if !was_emptied && (placed_in.is_none() || occupant(directory, &name)?.is_some()) {
            return Ok(None);
        }
        self.output.mark()?;
        let lock = RefillLock::take(&records, &name)?;
        // In this order: an empty name shows that the call behind `Emptied` is over, and the lock keeps that record.
        let lock = if occupant(directory, &name)?.is_none() { lock } else { None };
        if was_emptied || is_emptied()? {
            self.add_excuse(
                directory,
                &name,
                Event::Refilled { is_ordered: self.is_ordered_with(directory) },
            )?;
            // Ranks in two epochs have two locks.
            let is_newest = self.output.writer.state().newest_prepared <= records.epoch;
            return Ok(if is_newest && is_emptied()? { lock } else { None });
        }
        if let Some(epoch) = placed_in.filter(|_| lock.is_some()) {
            self.add_excuse(directory, &name, Event::Missed(epoch))?;
        }
        Ok(None)
    }

    /// Comes after that call, if it has succeeded.
    pub fn after_filling(
        &mut self,
        directory: &Inode,
        name: &Path,
        lock: &mut Option<RefillLock>,
    ) -> io::Result<()> {
        let name = Name { directory: directory.id, name: name.into() };
        if !self.name_events.contains(&Key::of_name(&name, PLACED).name) {
            let file = Inode::open_in(&directory.fd, &name.name)?.map(|it| it.id);
            if !self.is_ordered_with(directory) && !directory.file_system.commits_at_once() {
                disk::sync(&directory.magic_link())?;
            }
            let end = self.caller.foresee_end(&self.output.records, &name, file);
            self.note_placed(&name, file, end.filter(|_| self.output.bundles(directory)).as_slice())?;
        }
        lock.take().map_or(Ok(()), RefillLock::remove_emptied)
    }

    /// For a recorded file that the process is writing. An input that is merely open for writing is not the job's.
    pub(super) fn claim_home(&mut self, file: FileId, fd: BorrowedFd) -> io::Result<()> {
        let state = self.files.get(&file).filter(|_| !self.unwritten.contains(&file));
        if let Some(home) = state.and_then(|it| it.unclaimed_home.clone()) {
            self.note_placed(&home, Some(file), &[])?;
            self.claim_delivery(&home, file, fd)?;
            self.files.entry(file).and_modify(|it| it.unclaimed_home = None);
        }
        Ok(())
    }

    /// The job may have emptied the name before another program brought this file there, and that excuse is spent.
    fn claim_delivery(&mut self, home: &Name, file: FileId, fd: BorrowedFd) -> io::Result<()> {
        let own = &self.output.records;
        let previous =
            self.output.journal.records(own.incarnation, self.output.writer.state().previous_epoch);
        if !own.has_event(home, EMPTIED)? && !previous.has_event(home, EMPTIED)? {
            return Ok(());
        }
        let directory = Inode::open(disk::parent(&kernel_name(fd)?))?;
        let Some(directory) = directory.filter(|it| it.id == home.directory) else { return Ok(()) };
        match self.begin_turn((&directory, &home.name), Intent::Fill, None) {
            Ok(mut turn) if turn.found() == Some(file) => {
                turn.end((&directory, &mut self.caller), || Ok(State::Filled(Some(file))))
            }
            // The call that has the turn records what it leaves.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => self.output.check_lease(),
            turn => turn.map(drop),
        }
    }

    fn note_placed(&mut self, name: &Name, file: Option<FileId>, next: &[Vec<u8>]) -> io::Result<()> {
        let (key, record) = (Event::Placed(file).key(name), (name, Event::Placed(file)));
        self.caller.foreseen.create_holder(&self.output.records, (&key, PLACED), &record, next)?;
        self.name_events.insert(key.name);
        Ok(())
    }

    /// The latest epoch, of this one and the one before, in which the job has left a file at `name`.
    fn placed_in(&self, name: &Name) -> io::Result<Option<Epoch>> {
        let own = &self.output.records;
        if own.has_event(name, PLACED)? {
            return Ok(Some(own.epoch));
        }
        let previous =
            self.output.journal.records(own.incarnation, self.output.writer.state().previous_epoch);
        let is_left = previous.has_event(name, PLACED)? && !previous.has_event(name, EMPTIED)?;
        Ok(is_left.then_some(previous.epoch))
    }

    /// True if it was the first of its kind. Only the process's first is synced, since `Refilled` stands for later ones.
    fn add_excuse(&mut self, directory: &Inode, name: &Name, event: Event) -> io::Result<bool> {
        let key = event.key(name);
        self.output.mark()?;
        let is_first = self.caller.foreseen.create(&self.output.records, &key, &(name, event))?;
        if self.name_events.insert(key.name.clone()) {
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

fn occupant(directory: &Inode, name: &Name) -> io::Result<Option<Inode>> {
    if directory.file_system.is_remote() {
        directory.status()?;
    }
    Inode::open_in(&directory.fd, &name.name)
}
