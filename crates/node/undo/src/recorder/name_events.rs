//! Records the [`Event`]s by which a rollback tells the job's own removals from other programs'.
//!
//! At every instant, a name with `Placed` and with neither `Emptied` nor `EmptiedAgain` leads to a file, unless another
//! program has taken that. So an excuse is recorded before its call, and a claim after it.

use super::Recorder;
use super::output::Due;
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::record::{Key, Name};
use crate::taken::events::{EMPTIED, Event, PLACED, RefillLock};
use cutline_protocol::Epoch;
use std::io;
use std::path::Path;

impl Recorder {
    /// Comes before a call that removes `name`, or renames it to another.
    pub fn before_emptying(&mut self, directory: &Inode, name: &Path) -> io::Result<()> {
        let name = Name { directory: directory.id, name: name.into() };
        if !self.add_excuse(directory, &name, Event::Emptied)? {
            self.add_excuse(directory, &name, Event::EmptiedAgain)?;
        }
        Ok(())
    }

    /// Comes before `file` is renamed to `name`.
    pub fn before_arrival(&mut self, directory: &Inode, name: &Path, file: FileId) -> io::Result<()> {
        let name = Name { directory: directory.id, name: name.into() };
        if !self.add_excuse(directory, &name, Event::Arriving(file))? {
            self.add_excuse(directory, &name, Event::ArrivingAgain)?;
        }
        Ok(())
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
        lock: Option<RefillLock>,
    ) -> io::Result<()> {
        let name = Name { directory: directory.id, name: name.into() };
        if !self.name_events.contains(&Key::of_name(&name, PLACED).name) {
            let file = Inode::open_in(&directory.fd, &name.name)?.map(|it| it.id);
            if !self.is_ordered_with(directory) && !directory.file_system.is_remote() {
                disk::sync(&directory.magic_link())?;
            }
            self.note_placed(&name, file)?;
        }
        lock.map_or(Ok(()), RefillLock::remove_emptied)
    }

    /// For a recorded file that the process is writing. An input that is merely open for writing is not the job's.
    pub(super) fn claim_home(&mut self, file: FileId) -> io::Result<()> {
        let state = self.files.get(&file).filter(|_| !self.unwritten.contains(&file));
        if let Some(home) = state.and_then(|it| it.unclaimed_home.clone()) {
            self.note_placed(&home, Some(file))?;
            self.files.entry(file).and_modify(|it| it.unclaimed_home = None);
        }
        Ok(())
    }

    fn note_placed(&mut self, name: &Name, file: Option<FileId>) -> io::Result<()> {
        let key = Event::Placed(file).key(name);
        self.output.records.create(&key, &(name, Event::Placed(file)))?;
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
        let is_first = self.output.records.create(&key, &(name, event))?;
        if self.name_events.insert(key.name.clone()) {
            self.output.sync_entry(&key, self.output.due_for(directory));
        }
        self.output.settle().map(|()| is_first)
    }

    /// Whether records and changes in `directory` become durable in the order in which they are made.
    fn is_ordered_with(&self, directory: &Inode) -> bool {
        self.output.due_for(directory) == Due::Never
            || (self.output.file_system.is_remote() && directory.file_system.is_remote())
    }
}

fn occupant(directory: &Inode, name: &Name) -> io::Result<Option<Inode>> {
    if directory.file_system.is_remote() {
        directory.status()?;
    }
    Inode::open_in(&directory.fd, &name.name)
}
