//! Writes one process's notes of one epoch (see [`crate::notes`]).

use super::allowance::{Allowance, time_of_day};
use super::output::Output;
use crate::disk::write_all_at;
use crate::identity::{FileId, Status};
use crate::notes::{Note, Run, Session, Stamp};
use cutline_protocol::Block;
use rustix::fd::{AsFd, BorrowedFd};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

/// A note that can be taken back, within its epoch.
pub struct NoteId {
    writer: u64,
    bytes: Range<u64>,
}

pub(super) struct Sessions {
    block: Block,
    file: Option<Box<dyn AsFd + Send>>,
    len_bytes: u64,
    /// The last of each file, with its offset in the notes.
    sessions: BTreeMap<FileId, (Session, u64)>,
    runs: BTreeMap<FileId, (Run, u64)>,
    /// What the last append has still to put into the notes, the last first: each run, and its offset if it has one.
    unwritten: Vec<(Run, Option<u64>)>,
    /// The files that the process has created without being able to note that.
    unnoted_creations: BTreeSet<FileId>,
    /// The files whose runs the file server may have as final.
    finals: BTreeSet<FileId>,
    /// For making runs final after appends that are no lines.
    allowance: Allowance,
}

impl Sessions {
    pub(super) fn new(block: Block) -> Self {
        let (sessions, runs, unwritten, unnoted_creations, finals, allowance) = Default::default();
        Self {
            block,
            file: None,
            len_bytes: 0,
            sessions,
            runs,
            unwritten,
            unnoted_creations,
            finals,
            allowance,
        }
    }

    pub(super) fn next_epoch(&self) -> Self {
        Self::new(self.block)
    }

    /// Returns the note's offset, at which it can be rewritten.
    fn write(&mut self, output: &mut Output, note: &Note, at: Option<u64>) -> io::Result<u64> {
        let frame = output.records.frame(note);
        match at {
            Some(offset) => self.write_at(output, &frame, offset).map(|()| offset),
            None => self.append(output, &frame),
        }
    }

    /// Returns the frame's offset. The keys of the latest records go before it, in the same system call. They are
    /// only ever appended, so on a file system that keeps names and sizes in order they never outlast their records.
    fn append(&mut self, output: &mut Output, frame: &[u8]) -> io::Result<u64> {
        let mut bytes = Vec::new();
        if !output.unnoted.is_empty() {
            output.file_system.answers_early().then(|| output.settle()).transpose()?;
            bytes = output.records.frame(&Note::Recorded(output.unnoted.clone()));
        }
        bytes.extend(frame);
        self.write_at(output, &bytes, self.len_bytes)?;
        output.unnoted.clear();
        self.len_bytes += bytes.len() as u64;
        Ok(self.len_bytes - frame.len() as u64)
    }

    fn write_at(&mut self, output: &mut Output, bytes: &[u8], offset: u64) -> io::Result<()> {
        output.mark()?;
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                none.insert(output.writer.keep(output.records.create_notes(self.block, output.writer_id)?)?)
            }
        };
        write_all_at(file.as_fd(), bytes, offset)
    }

    pub(super) fn note_records(&mut self, output: &mut Output) -> io::Result<()> {
        if output.unnoted.is_empty() { Ok(()) } else { self.append(output, &[]).map(drop) }
    }

    pub(super) fn add(&mut self, output: &mut Output, note: &Note) -> io::Result<()> {
        self.write(output, note, None).map(drop)
    }

    pub(super) fn add_revocable(&mut self, output: &mut Output, note: &Note) -> io::Result<NoteId> {
        let start = self.write(output, note, None)?;
        Ok(NoteId { writer: output.writer_id, bytes: start..self.len_bytes })
    }

    pub(super) fn take_back(&mut self, output: &Output, NoteId { writer, bytes }: NoteId) -> io::Result<()> {
        let file = self.file.as_ref().filter(|_| writer == output.writer_id);
        file.map_or(Ok(()), |file| {
            write_all_at(file.as_fd(), &vec![0; (bytes.end - bytes.start) as usize], bytes.start)
        })
    }

    /// A network client's cache dies with its machine, and the rollback runs on another.
    pub(super) fn send(&self, output: &Output) -> io::Result<()> {
        let file = self.file.as_ref().filter(|_| output.file_system.is_remote());
        file.map_or(Ok(()), |file| Ok(rustix::fs::fdatasync(file.as_fd())?))
    }

    fn put(&mut self, output: &mut Output, session: Session, at: Option<u64>) -> io::Result<()> {
        let offset = self.write(output, &Note::Session(session), at)?;
        self.send(output)?;
        self.sessions.insert(session.file, (session, offset));
        self.unnoted_creations.remove(&session.file);
        Ok(())
    }

    /// Comes before each change to the file.
    pub(super) fn open(
        &mut self,
        output: &mut Output,
        (file, fd): (FileId, BorrowedFd),
        only_appends: bool,
        (is_creation, is_unwritten): (bool, bool),
    ) -> io::Result<()> {
        let last = self.sessions.get(&file).copied();
        let is_true = |it: Session| (only_appends || !it.only_appends) && (is_unwritten || !it.is_unwritten);
        if last.is_some_and(|(it, _)| it.left.is_none() && is_true(it)) {
            return Ok(());
        }
        // A creation cannot be made again if its note fails, so the first change notes it instead.
        self.unnoted_creations.extend(is_creation.then_some(file));
        let is_creation = self.unnoted_creations.contains(&file);
        let (found, found_mode) = Status::of(fd).map(|it| (Stamp::from(it), it.mode() as u16))?;
        // A rollback has to know how much was left of such a file at the first write. A log's runs tell how it has grown.
        let is_stale =
            |then: Stamp| found.size_bytes < then.size_bytes || !(only_appends || found.matches(then));
        let last = last.filter(|(it, _)| !(it.is_unwritten && is_stale(it.found)));
        // One note serves for as long as nobody else writes in between.
        match last.filter(|(it, _)| it.left.is_none_or(|left| left.matches(found))) {
            Some((last, at)) => self.put(
                output,
                Session {
                    left: None,
                    only_appends: only_appends && last.only_appends,
                    is_unwritten: is_unwritten && last.is_unwritten,
                    ..last
                },
                Some(at),
            ),
            None => self.put(
                output,
                Session {
                    file,
                    found,
                    found_mode,
                    left: None,
                    is_creation,
                    only_appends,
                    is_unwritten,
                    closes: 0,
                },
                None,
            ),
        }
    }

    pub(super) fn is_log(&self, file: FileId) -> bool {
        self.sessions.get(&file).is_some_and(|(it, _)| it.only_appends)
    }

    /// The file's next change or close gets a note of its own.
    pub(super) fn detach(&mut self, file: FileId) {
        self.sessions.remove(&file);
    }

    pub(super) fn close(&mut self, output: &mut Output, (file, fd): (FileId, BorrowedFd)) -> io::Result<()> {
        let Some((session, at)) = self.sessions.get(&file).copied() else { return Ok(()) };
        let (left, closes) = (Some(Status::of(fd)?.into()), session.closes.saturating_add(1));
        self.put(output, Session { left, closes, ..session }, Some(at))
    }

    /// Comes before a write with `O_APPEND`. If the process dies in the write, the bytes are still accounted for.
    ///
    /// A log may never come to rest, and others add their lines between the job's. So a file server is told of each line before it
    /// gets it, and of other appends as far as that is cheap. Whatever else it has is somebody else's, even if this machine is lost.
    pub(super) fn expect_append(
        &mut self,
        output: &mut Output,
        file: FileId,
        (len_bytes, is_line): (u64, bool),
    ) -> io::Result<()> {
        // Until this is done, the last append counts as under way, and only one can.
        self.write_runs(output)?;
        let Some((session, _)) = self.sessions.get(&file).filter(|(it, _)| it.only_appends) else {
            return Ok(());
        };
        let start = session.found.size_bytes;
        let (mut run, at) = match self.runs.get(&file) {
            Some((run, at)) => (run.clone(), Some(*at)),
            None => (Run::empty(file, start), None),
        };
        // While a snapshot is being taken, the waits would be part of its pause.
        let is_final = output.file_system.is_remote()
            && !output.writer.state().may_defer_sync
            && (self.allowance.is_left() || (is_line && !output.writer.is_saving()));
        (run.pending_bytes, run.is_final) = (len_bytes, is_final);
        self.put_run(output, run, at)?;
        if is_final || self.finals.contains(&file) {
            self.finals.insert(file);
            self.charged(|this| this.send(output))?;
            (!is_final).then(|| self.finals.remove(&file));
        }
        Ok(())
    }

    /// Comes between that write and its note. If the run is final, it has `send_log` bring the bytes to the server.
    pub(super) fn send_append(
        &mut self,
        file: FileId,
        send_log: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let is_due = self.runs.get(&file).is_some_and(|(it, _)| it.is_final && it.pending_bytes > 0);
        if is_due { self.charged(|_| send_log()) } else { Ok(()) }
    }

    /// Makes the run final of a log that the process has held open across its cut, which has brought its lines to the server. The
    /// note goes there in its own time.
    pub(super) fn begin_final(&mut self, output: &mut Output, file: FileId) -> io::Result<()> {
        let log =
            self.sessions.get(&file).filter(|(it, _)| it.only_appends && output.file_system.is_remote());
        let Some(&(session, _)) = log.filter(|_| !self.runs.contains_key(&file)) else { return Ok(()) };
        self.finals.insert(file);
        self.put_run(output, Run { is_final: true, ..Run::empty(file, session.found.size_bytes) }, None)
    }

    fn charged(&mut self, wait: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        let (began, result) = (time_of_day(), wait(self));
        self.allowance.charge(began);
        result
    }

    /// The write has put the first `len_bytes` of `bytes` before `end`.
    pub(super) fn note_append<'a>(
        &mut self,
        output: &mut Output,
        file: FileId,
        (end, len_bytes): (u64, u64),
        bytes: impl Iterator<Item = &'a u8>,
    ) -> io::Result<()> {
        let Some((run, at)) = self.runs.get(&file).filter(|(it, _)| it.pending_bytes > 0).cloned() else {
            return Ok(());
        };
        let (done, start) = (Run { pending_bytes: 0, ..run }, end.saturating_sub(len_bytes));
        if len_bytes == 0 || start == done.range.end {
            // Until the server has this, it takes the log for one with cached lines.
            let is_worth_sending = done.is_final && self.allowance.is_left();
            self.unwritten = vec![(done.extended(len_bytes, bytes), Some(at))];
            self.write_runs(output)?;
            return if is_worth_sending { self.charged(|this| this.send(output)) } else { Ok(()) };
        }
        let next = Run { is_final: done.is_final, ..Run::empty(file, start) }.extended(len_bytes, bytes);
        self.unwritten = vec![(Run { is_final: false, ..done }, Some(at)), (next, None)];
        self.write_runs(output).and_then(|()| self.send(output))
    }

    /// It may fail for want of room or of a lease, and then goes on where it was.
    fn write_runs(&mut self, output: &mut Output) -> io::Result<()> {
        while let Some((run, at)) = self.unwritten.last().cloned() {
            match self.runs.get(&run.file).is_some_and(|(_, last)| at.is_some_and(|at| at != *last)) {
                true => drop(self.write(output, &Note::Run(run), at)?),
                false => self.put_run(output, run, at)?,
            }
            self.unwritten.pop();
        }
        Ok(())
    }

    fn put_run(&mut self, output: &mut Output, run: Run, at: Option<u64>) -> io::Result<()> {
        let offset = self.write(output, &Note::Run(run.clone()), at)?;
        self.runs.insert(run.file, (run, offset));
        Ok(())
    }
}
