//! A process's part in the [seals](crate::seals): it takes a file in hand for each call, and first withdraws any seal that would
//! outlast a failure.

use super::Recorder;
use crate::identity::{FileId, Medium, Status};
use crate::notes::Note;
use crate::seals::rests::{Call, Change, Turn};
use crate::seals::{self, Act, InHand, resting};
use cutline_protocol::Epoch;
use rustix::fd::BorrowedFd;
use rustix::thread::{Timespec, nanosleep};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::SeqCst;

const FLUSH_PATIENCE_MS: u32 = 1000;
const MILLISECOND: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// Keep it until the call has returned.
#[derive(Default)]
pub struct Taken<'a> {
    /// None on a file server, which keeps no witnesses.
    pub in_hand: Option<InHand<'a>>,
    /// It comes last, so that the seal is set before the agent can make it lasting.
    _call: Option<Call<'static>>,
}

#[derive(Default)]
pub(super) struct Sealing {
    /// The last call on each file in this epoch, and whether the file has only been held open.
    pub turns: BTreeMap<FileId, (Turn, bool)>,
    /// The files that can change without a call of which this journal hears.
    restless: BTreeSet<FileId>,
}

impl Recorder {
    /// It fails with `Interrupted` if another process has the file in hand.
    pub fn take_in_hand<'a>(
        &mut self,
        (file, fd): (FileId, BorrowedFd<'a>),
        act: Act,
    ) -> io::Result<Taken<'a>> {
        if self.output.file_system.is_remote() {
            return Ok(Taken { in_hand: None, _call: self.post_call((file, fd), act)? });
        }
        self.output.check_lease()?;
        let call = if self.needs_lasting_seal(fd)? { self.post_call((file, fd), act)? } else { None };
        let lifted_before = Epoch(self.output.writer.rests().map_or(0, |it| it.lifted_before.load(SeqCst)));
        let how = (act, self.open_outputs.contains_key(&file), lifted_before);
        Ok(Taken { in_hand: self.witnesses.take(&self.output, (file, fd), how)?, _call: call })
    }

    /// Whether a power cut can leave the file later than its seal.
    fn needs_lasting_seal(&self, fd: BorrowedFd) -> io::Result<bool> {
        let (journal, glance) = (self.output.file_system, Status::glance(fd)?);
        if journal.is_in_memory() || (journal.orders_metadata() && glance.inode().0 == self.output.device) {
            return Ok(false);
        }
        let own = crate::identity::FileSystem::behind(fd)?;
        Ok(own.medium() == Medium::Attached && !own.is_in_memory())
    }

    fn post_call(&mut self, (file, fd): (FileId, BorrowedFd), act: Act) -> io::Result<Option<Call<'static>>> {
        let Some(rests) = self.output.writer.rests() else { return Ok(None) };
        let last = self.sealing.turns.get(&file).copied();
        match act {
            Act::Hold if last.is_some() || self.unwritten.contains(&file) => return Ok(None),
            Act::Remove | Act::Guard | Act::Watch => return Ok(None),
            Act::Leave if !self.open_outputs.contains_key(&file) => return Ok(None),
            Act::Map | Act::Punch | Act::Leave => _ = self.sealing.restless.insert(file),
            Act::Hold | Act::Write | Act::Append | Act::Relabel => {}
        }
        let may_rest = self.open_outputs.contains_key(&file) && !self.sealing.restless.contains(&file);
        let is_held =
            act == Act::Hold && self.files.get(&file).is_some_and(|it| !it.is_new && !it.is_written);
        if let Some((turn, call)) = last.filter(|it| may_rest && !it.1).and_then(|it| rests.go_on(it.0)) {
            self.sealing.turns.insert(file, (turn, false));
            return Ok(Some(call));
        }
        self.wake((file, fd), true)?;
        let Self { output, sealing, .. } = self;
        let (journal, epoch) = (resting::journal_number(&output.journal), output.records.epoch);
        let change = Change { journal, epoch, writer: output.writer_id, file };
        let Some((turn, call)) = may_rest.then(|| rests.begin(change, (!is_held).then_some(fd))).flatten()
        else {
            return Ok(None);
        };
        rests.has_local.fetch_or(!output.file_system.is_remote(), SeqCst);
        sealing.turns.insert(file, (turn, is_held));
        Ok(Some(call))
    }

    /// Gives up the file's slot, and withdraws the seal that a file server may have. A witness's goes when the file is taken in hand.
    fn wake(&mut self, (file, fd): (FileId, BorrowedFd), sends: bool) -> io::Result<()> {
        let known = self.sealing.turns.get(&file).zip(self.output.writer.rests());
        let Some((&(turn, _), rests)) = known else { return Ok(()) };
        if !rests.end(turn) && self.output.file_system.is_remote() {
            let found = (!rests.is_last(turn)).then(|| Status::of(fd)).transpose()?.map(Into::into);
            self.sessions.add(&mut self.output, &Note::Woken { file, turn: turn.number, found })?;
            sends.then(|| self.sessions.send(&self.output)).transpose()?;
        }
        self.sealing.turns.remove(&file);
        Ok(())
    }

    /// Comes before the note of a close, which a file server is sent.
    pub(super) fn seal_at_close(&mut self, (file, fd): (FileId, BorrowedFd)) -> io::Result<()> {
        self.sealing.restless.remove(&file);
        if self.sealing.turns.contains_key(&file) && !self.output.file_system.is_remote() {
            let Self { output, .. } = self;
            // Opening the file once more would drop the process's locks on it.
            let make = || {
                seals::lasting::make(&output.journal, &output.records, file, || {
                    Err(io::ErrorKind::WouldBlock.into())
                })
            };
            // Otherwise the agent does that.
            if output.writer.is_saving() || !output.writer.is_leased() || !make().unwrap_or(false) {
                self.sealing.turns.remove(&file);
                return Ok(());
            }
        }
        self.wake((file, fd), false)?;
        // The close is about to wait for the same bytes, and the program may go on to delete the file and its directory.
        let is_flushed = |_: &u32| self.output.writer.rests().is_some_and(|it| it.is_being_flushed(file));
        (0..FLUSH_PATIENCE_MS).take_while(is_flushed).for_each(|_| _ = nanosleep(&MILLISECOND));
        Ok(())
    }
}
