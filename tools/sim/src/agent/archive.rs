//! The archive on shared storage, and a later allocation that has nothing else to go on.

use crate::disk::{Content, Disk};
use crate::group::Pid;
use crate::ledger::Ledger;
use crate::{Group, Machine, millis, secs};
use cutline_protocol::{
    ArchiveFault, Archived, Digest, Epoch, Incarnation, PieceName, Record, Report, RunFailure, Stamp,
};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Archive {
    /// The one with the highest term and sequence.
    pub(crate) note: Option<Arc<Record>>,
    pub(super) pieces: BTreeMap<PieceName, Rc<Content>>,
    hidden_from: Vec<Machine>,
    /// Their mounts hang, since then, or are read-only. These two only with `--store archive`.
    pub(super) hung_on: BTreeMap<Machine, std::time::Duration>,
    pub(super) read_only_on: Vec<Machine>,
    /// The newest commit that has been marked among the job's files.
    pub(crate) marked: Epoch,
    are_marks_refused: bool,
    /// These two only with `--store archive`.
    pub(super) hung_since: Option<std::time::Duration>,
    pub(super) room: super::Room,
}

impl Group {
    /// The snapshot that a later allocation would resume from.
    pub fn archived(&self) -> Epoch {
        self.archive.note.as_deref().map_or(Epoch(0), archived_in)
    }

    /// The machine can no longer write pieces there.
    pub fn unmount_archive(&mut self, machine: Machine) {
        self.archive.hidden_from.push(machine);
    }

    pub fn refuse_marks(&mut self, are_refused: bool) {
        self.archive.are_marks_refused = are_refused;
    }

    pub(crate) fn write_mark(&mut self, pid: Pid, snapshot: Epoch) {
        let writing = self.some_ms(1..300);
        self.later_with(super::Needs::SharedFiles, pid, writing, move |group| {
            let mark = if group.archive.are_marks_refused {
                group.later(pid, secs(2), move |group| group.write_mark(pid, snapshot));
                Err(full_disk())
            } else {
                group.archive.marked = group.archive.marked.max(snapshot);
                Ok(snapshot)
            };
            group.drive(pid, |node, now| node.handle_mark(now, mark));
        });
    }

    /// Ends the allocation without warning, and runs the command on new machines with a new ledger.
    pub fn move_to_new_allocation(&mut self) {
        note!(self, "FAULT   the allocation ends; the archive has snapshot {}", self.archived());
        self.cut_all_power();
        self.hardware.iter_mut().for_each(|hardware| hardware.disk = Disk::default());
        self.ledger = Ledger { generation: self.ledger.generation + 1, ..Ledger::default() };
        self.oracle.see_retreat(self.archived());
        self.start_all();
    }

    pub(crate) fn write_note(&mut self, pid: Pid, record: Arc<Record>) {
        match self.setup.stores_in_archive {
            true => self.write_newest_note(pid, Some(record)),
            false => self.later(pid, millis(30), move |group| group.finish_note(pid, record)),
        }
    }

    pub(super) fn finish_note(&mut self, pid: Pid, record: Arc<Record>) {
        let (archived, order) = (archived_in(&record), |note: &Record| (note.term, note.sequence));
        let signal = record.signals.newest_id();
        if self.archive.note.as_deref().map(order) < Some(order(&record)) {
            self.archive.note = Some(record);
        }
        signal.into_iter().for_each(|id| self.report(pid, Report::NotedSignal(id)));
        self.report(pid, Report::Noted(Ok(archived)));
    }

    pub(super) fn put_in_archive(
        &mut self,
        pid: Pid,
        id: Stamp,
        pieces: &[(PieceName, Digest)],
        record: &Record,
    ) {
        let outcome = self.write_to_archive(pid, pieces, &record.archive.clone().unwrap_or_default());
        self.report(pid, Report::Archived(id, outcome));
    }

    fn write_to_archive(
        &mut self,
        pid: Pid,
        pieces: &[(PieceName, Digest)],
        recorded: &Archived,
    ) -> Result<(), ArchiveFault> {
        if self.archive.hidden_from.contains(&self.machine_of(pid)) {
            return Err(ArchiveFault::other("the coordinator's note is not there".into()));
        }
        let is_lost = |&snapshot: &Epoch| {
            pieces.iter().any(|&(name, _)| !self.archive.pieces.contains_key(&PieceName { snapshot, ..name }))
        };
        let lost = Vec::from_iter(recorded.commits().map(|commit| commit.snapshot).filter(is_lost));
        if !lost.is_empty() {
            return Err(ArchiveFault { lost, ..ArchiveFault::other("files are missing".into()) });
        }
        let noted = self.archive.note.as_ref().and_then(|note| note.archive.clone()).unwrap_or_default();
        for &(name, _) in pieces {
            let content = match self.archive.pieces.get(&name).filter(|_| recorded.holds(name.snapshot)) {
                Some(content) => content.clone(),
                None => self
                    .read_piece(pid, name)
                    .ok_or(ArchiveFault::other("the piece cannot be read".into()))?,
            };
            let is_obsolete = |other: &PieceName| other.block == name.block && other.snapshot < name.snapshot;
            let is_offered = |snapshot| noted.holds(snapshot) || recorded.holds(snapshot);
            self.archive.pieces.retain(|other, _| is_offered(other.snapshot) || !is_obsolete(other));
            self.archive.pieces.insert(name, content);
        }
        Ok(())
    }

    pub(super) fn read_archive(
        &mut self,
        pid: Pid,
        (name, digest): (PieceName, Digest),
    ) -> Result<(), String> {
        let content = self.archive.pieces.get(&name).filter(|content| content.digest == digest).cloned();
        self.store_piece(pid, content.ok_or("it is not there")?)
    }

    pub(super) fn get_from_archive(
        &mut self,
        pid: Pid,
        incarnation: Incarnation,
        (name, digest): (PieceName, Digest),
    ) {
        if self.hardware[self.machine_of(pid).0].is_disk_full {
            return self
                .later(pid, secs(10), move |group| group.get_from_archive(pid, incarnation, (name, digest)));
        }
        if let Err(reason) = self.read_archive(pid, (name, digest)) {
            self.report(
                pid,
                Report::NotUnarchived(
                    incarnation,
                    RunFailure::InDoubt(format!("cannot get {name}: {reason}")),
                ),
            );
        }
    }
}

pub(super) fn full_disk() -> ArchiveFault {
    ArchiveFault { is_full: true, ..ArchiveFault::other("the disk is full".into()) }
}

fn archived_in(note: &Record) -> Epoch {
    note.archive.as_ref().map_or(Epoch(0), Archived::snapshot)
}
