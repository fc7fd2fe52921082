//! `--store archive`: hosts write, read and remove pieces in the archive itself, which may hang or be full.

use super::Needs;
use crate::disk::Content;
use crate::group::Pid;
use crate::{Group, Machine, Violation, secs};
use cutline_protocol::{ArchiveFault, Archived, Block, Epoch, Keep, PieceName, Record, Report, SaveFault};
use std::rc::Rc;
use std::sync::Arc;

/// Stands for the archive where the oracle counts copies.
const FILE_SERVER: Machine = Machine(usize::MAX);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Room {
    #[default]
    Ample,
    /// For so many pieces in all, and for notes.
    For(usize),
    NotEvenForNotes,
}

impl Group {
    pub fn set_archive_hung(&mut self, is_hung: bool) {
        note!(self, "FAULT   the archive {}", if is_hung { "hangs" } else { "answers again" });
        self.archive.hung_since = is_hung.then_some(self.now);
    }

    pub fn hang_mount(&mut self, machine: Machine) {
        note!(self, "FAULT   the archive's mount hangs on {machine}");
        self.archive.hung_on.entry(machine).or_insert(self.now);
    }

    pub fn make_mount_read_only(&mut self, machine: Machine) {
        self.archive.read_only_on.push(machine);
        self.spoil_pieces(machine, Some(SaveFault::Machine));
    }

    pub fn mend_mount(&mut self, machine: Machine) {
        self.archive.hung_on.remove(&machine);
        self.archive.read_only_on.retain(|it| *it != machine);
        self.hardware[machine.0].save_fault = None;
    }

    pub fn set_room_in_archive(&mut self, room: Room) {
        note!(self, "FAULT   the archive's room is {room:?}");
        self.archive.room = room;
    }

    /// The snapshots of which the archive has any piece.
    pub fn in_archive(&self) -> Vec<Epoch> {
        let mut snapshots = Vec::from_iter(self.archive.pieces.keys().map(|name| name.snapshot));
        snapshots.dedup();
        snapshots
    }

    /// What reading or writing a piece has to wait for.
    pub(super) fn store_needs(&self) -> Needs {
        if self.setup.stores_in_archive { Needs::Archive } else { Needs::Disk }
    }

    pub(super) fn store_in_archive(&mut self, pid: Pid, content: Rc<Content>) -> Result<(), String> {
        let has_room = match self.archive.room {
            Room::Ample => true,
            Room::For(pieces) => self.archive.pieces.len() < pieces,
            Room::NotEvenForNotes => false,
        };
        if !has_room {
            self.report(pid, Report::ArchiveFull(content.name.snapshot));
            return Err("the disk is full".into());
        }
        self.oracle.see_stored(FILE_SERVER, &content);
        self.archive.pieces.insert(content.name, content);
        Ok(())
    }

    /// Like the real writer, it skips the records that it has had no time for, and tries again after an error.
    pub(super) fn write_newest_note(&mut self, pid: Pid, record: Option<Arc<Record>>) {
        let unwritten = &mut self.process(pid).agent.unwritten_note;
        *unwritten = record.or(unwritten.take());
        let writing = self.some_ms(1..300);
        self.later_with(Needs::Archive, pid, writing, move |group| {
            let is_read_only = group.archive.read_only_on.contains(&group.machine_of(pid));
            if group.archive.room != Room::NotEvenForNotes && !is_read_only {
                let record = group.process(pid).agent.unwritten_note.take();
                record.into_iter().for_each(|record| group.finish_note(pid, record));
            } else if group.process(pid).agent.unwritten_note.is_some() {
                let fault = match is_read_only {
                    true => ArchiveFault::other("the mount is read-only".into()),
                    false => super::archive::full_disk(),
                };
                group.report(pid, Report::Noted(Err(fault)));
                group.later(pid, secs(2), move |group| group.write_newest_note(pid, None));
            }
        });
    }

    /// It looks at the note, and removes pieces a while later, by when the host may long have been given up.
    pub(super) fn tidy_archive(&mut self, pid: Pid, keep: Keep) {
        let [looking, removing] = [0..50, 0..400].map(|range| self.some_ms(range));
        self.later_with(Needs::Archive, pid, looking, move |group| {
            let noted = group.archive.note.as_ref().and_then(|note| note.archive.clone()).unwrap_or_default();
            group.later_with(Needs::Archive, pid, removing, move |group| {
                group.remove_unwanted(pid, &keep, &noted);
                let is_kept = |snapshot| keep.includes(PieceName { snapshot, block: Block(0) });
                if group.process(pid).agent.keep.as_ref() == Some(&keep)
                    && !noted.commits().all(|it| is_kept(it.snapshot))
                {
                    group.later(pid, secs(1), move |group| group.tidy_archive(pid, keep));
                }
            });
        });
    }

    fn remove_unwanted(&mut self, pid: Pid, keep: &Keep, noted: &Archived) {
        let blocks = self.process(pid).agent.loaded_blocks.clone();
        let is_unwanted = |name: &PieceName| {
            blocks.contains(&name.block) && !keep.includes(*name) && !noted.holds(name.snapshot)
        };
        for (name, _) in Vec::from_iter(self.archive.pieces.extract_if(.., |name, _| is_unwanted(name))) {
            let offers = |record: &Arc<Record>| record.kept(name.snapshot).is_some();
            if self.record().is_some_and(offers) || self.archived() == name.snapshot {
                self.judge(Err(Violation::CommitCollected { machine: self.machine_of(pid), name }));
            }
        }
    }

    /// A commit that is announced must outlive every machine, and the ledger.
    pub(crate) fn check_announced(&mut self, snapshot: Epoch) {
        let has_piece =
            |block| self.archive.pieces.contains_key(&PieceName { snapshot: self.archived(), block });
        if self.archived() < snapshot || !self.shape.all_blocks().all(has_piece) {
            self.judge(Err(Violation::AnnouncedTooEarly { snapshot }));
        }
    }
}
