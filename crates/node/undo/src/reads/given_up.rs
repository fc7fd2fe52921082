//! Marks the logs of work that the user gives up, after a failure of the program or with `--from`.
//!
//! What has changed since that work read it may be the user's cure, or a script's answer to that work. Nothing tells which, so
//! redone work stops there and asks.
//!
//! ```text
//! epoch.7.3/given-up   the program has failed; a rollback hands this on with the logs
//! lost/7.3/given-up    redone work has to ask, until the user has answered
//! lost/7.3/asked       it has done so
//! ```

use super::Lost;
use crate::disk::{self, is_first, unless_absent};
use crate::journal::Journal;
use crate::records::Records;
use std::io;

const GIVEN_UP: &str = "given-up";
const ASKED: &str = "asked";

impl Records {
    pub(super) fn has_mark(&self, mark: &str) -> bool {
        crate::link::exists(&self.directory.join(mark))
    }

    /// Durably, unless a commit has just removed the directory.
    pub(super) fn set_mark(&self, mark: &str, is_set: bool) -> io::Result<()> {
        let path = self.directory.join(mark);
        let change = || match is_set {
            true => is_first(crate::link::make(mark, &path)).map(drop),
            false => std::fs::remove_file(&path),
        };
        unless_absent(change().and_then(|()| disk::sync(&self.directory))).map(drop)
    }

    /// Comes before this epoch's logs are kept in `lost`.
    pub(super) fn hand_on_mark(&self, lost: &Records) -> io::Result<()> {
        if self.has_mark(GIVEN_UP) { lost.set_mark(GIVEN_UP, true) } else { Ok(()) }
    }
}

impl Journal {
    /// When the program has failed by itself, and has a commit.
    pub fn give_up_reads(&self) -> io::Result<()> {
        let Some(held) = unless_absent(self.hold())? else { return Ok(()) };
        held.all_epochs()?.iter().try_for_each(|it| it.set_mark(GIVEN_UP, true))?;
        held.give_up_lost_reads()
    }

    /// After the rollback of a command that goes back.
    pub fn give_up_lost_reads(&self) -> io::Result<()> {
        self.refresh_lost()?;
        self.all_lost()?.iter().try_for_each(|it| it.set_mark(ASKED, false).and(it.set_mark(GIVEN_UP, true)))
    }

    /// After the rollback of a command with `--resume`. That may only mean that a mended input is accepted, so it is the answer
    /// only once the question has been put.
    pub fn replay_given_up_reads(&self) -> io::Result<()> {
        self.refresh_lost()?;
        let all = self.all_lost()?;
        let is_answer = all.iter().any(|it| it.has_mark(ASKED));
        all.iter().filter(|_| is_answer).try_for_each(|it| it.set_mark(GIVEN_UP, false))
    }
}

impl Lost {
    pub fn is_given_up(&self) -> bool {
        self.records().has_mark(GIVEN_UP)
    }

    /// Without that directory, nothing of this journal's lost work is replayed.
    pub fn all_logs(&self) -> std::path::PathBuf {
        self.journal.directory.join("lost")
    }

    /// Whether redone work has to stop and ask before this note is replayed. If so, the question counts as put.
    pub fn has_to_ask(&self) -> io::Result<bool> {
        let lost = self.records();
        Ok(lost.has_mark(GIVEN_UP) && lost.set_mark(ASKED, true).map(|()| true)?)
    }
}
