//! The end notice as a note in the user's home folder, which the machines of most sites share.
//!
//! The working folder would do too, but it must end as a plain run leaves it. There is one note for each key, and
//! the next run under that key sets it aside.

use super::end_notice::EndNotice;
use super::local_view::LocalView;
use crate::inputs::Input;
use cutline_net::Key;
use cutline_protocol::envelope::Format;
use cutline_protocol::{Digest, EndedJob, Ending, JobId, Member, NodeName, Record, Shape};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

const FORMAT: Format = Format { magic: *b"cutlendd", version: 3 };
const KEPT_FOR: Duration = Duration::from_secs(30 * 86_400);
/// A machine that never knew the job may be early for the next run, not late for this one. If so, a seed turns
/// up meanwhile, and removes the note.
const STRANGERS_WAIT: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub(super) struct Home(PathBuf);

/// Which job the note told of when a command was started. One that it tells of later has ended while that command ran.
#[derive(Clone, Copy, Debug, Default)]
pub enum EarlierEnd {
    #[default]
    Unknown,
    Of(Option<JobId>),
}

#[derive(Serialize, Deserialize)]
struct Note {
    end_notice: EndNotice,
    shape: Shape,
    working_folder: PathBuf,
    /// Those that were there at the end.
    present: Vec<NodeName>,
    earlier_jobs: Vec<EndedJob>,
}

impl Home {
    pub(super) fn find(key: &Key) -> Option<Self> {
        let folder = std::env::home_dir()?.join(".local/state/cutline/ended");
        Some(Self(folder.join(Digest(key.derive("note of the end")).to_string())))
    }

    pub(super) fn note(&self, me: &LocalView, end_notice: &EndNotice, roster: &[Member]) -> io::Result<()> {
        let note = Note {
            end_notice: end_notice.clone(),
            shape: me.config.settings.shape.clone(),
            working_folder: me.config.working_folder.clone(),
            present: roster.iter().map(|member| member.name.clone()).collect(),
            earlier_jobs: me.known.iter().flat_map(|known| known.history.earlier_jobs.clone()).collect(),
        };
        let (folder, draft) = (self.0.with_file_name(""), self.0.with_extension(&me.name));
        let sealed = FORMAT.seal(&postcard::to_stdvec(&note).map_err(io::Error::other)?);
        cutline_private::create_file(&draft)?.write_all(&sealed)?;
        fs::rename(draft, &self.0)?;
        let is_old = |entry: &fs::DirEntry| {
            entry
                .metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|at| at.elapsed().is_ok_and(|age| age > KEPT_FOR))
        };
        fs::read_dir(folder)?.flatten().filter(is_old).try_for_each(|old| fs::remove_file(old.path()))
    }

    pub(super) fn forget(&self) {
        let _ = fs::rename(&self.0, self.set_aside().0).or_else(|_| fs::remove_file(&self.0));
    }

    /// The note before this one. It answers only [`Self::has_ever_succeeded`].
    fn set_aside(&self) -> Self {
        Self(self.0.with_extension("set-aside"))
    }

    /// Like [`Self::tells_of_success`], also once later runs have begun.
    pub(super) fn has_ever_succeeded(&self, job: JobId) -> bool {
        [self.read(), self.set_aside().read()].into_iter().flatten().any(|note| {
            (note.end_notice.job == job && note.end_notice.is_success())
                || note.earlier_jobs.iter().any(|it| (it.job, it.exit_code) == (job, 0))
        })
    }

    pub(super) fn earlier_end(&self) -> EarlierEnd {
        match cutline_private::exists(&self.0) {
            Ok(false) => EarlierEnd::Of(None),
            _ => self.read().map_or(EarlierEnd::Unknown, |note| EarlierEnd::Of(Some(note.end_notice.job))),
        }
    }

    pub(super) fn tells_of_success(&self, job: JobId) -> bool {
        self.read().is_some_and(|note| note.end_notice.job == job && note.end_notice.is_success())
    }

    pub(super) fn news_for(&self, me: &LocalView) -> Option<Input> {
        let note = self.read()?;
        if let Some(missed) = me.missed_job(&note.earlier_jobs).filter(|_| me.unled_for > STRANGERS_WAIT) {
            return Some(Input::LeftOut(missed));
        }
        self.interpret(&note, me).map(|ending| Input::Missed(note.end_notice.job, ending))
    }

    fn read(&self) -> Option<Note> {
        postcard::from_bytes(FORMAT.open(&cutline_private::read_file(&self.0).ok()?).ok()?.0).ok()
    }

    fn interpret(&self, note: &Note, me: &LocalView) -> Option<Ending> {
        if me
            .known
            .as_ref()
            .is_some_and(|known| known.history.founded_unix_ms >= note.end_notice.founded_unix_ms)
        {
            return note.end_notice.ending_for(me);
        }
        // It saw the end, and has been started again since: the user wants another run.
        if note.present.contains(&me.name) || me.config.settings.rerun.has_seen_end(note.end_notice.job) {
            self.forget();
            return None;
        }
        let is_same_command =
            note.shape == me.config.settings.shape && note.working_folder == me.config.working_folder;
        // No wait makes an earlier run's 0 this command's, unless `--once` asks for it.
        let is_this_run = me.config.is_started_together
            || !me.config.settings.rerun.is_allowed
            || matches!(me.config.earlier_end, EarlierEnd::Of(job) if job != Some(note.end_notice.job));
        // On machines' own disks the note may be a sibling's, and this machine's job would be deleted for it.
        // On shared ones, a job that still claims the files is the later, whatever the clocks said.
        let is_replaced =
            |known: &Record| known.working_directory.is_some() && me.claims_files(known.job) == Some(false);
        let is_free = !me.has_taken_part
            && me.known.as_deref().is_none_or(|known| known.is_over() || is_replaced(known));
        let is_late = is_same_command
            && is_free
            && !me.config.is_fresh
            && me.unled_for > STRANGERS_WAIT
            && (is_this_run || !note.end_notice.is_success());
        note.end_notice.ending_for_good(me).filter(|_| is_late)
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    /// A note begins with an end notice, which is also what a postcard says.
    #[test]
    fn note_of_the_end() {
        let end_notice = (7u64, 1u64, 1u64, Ending::InDoubt("why".into()));
        let shape = Shape { command: "ocean".into(), ranks: 1, blocks: 1, ..Shape::default() };
        let seed =
            postcard::to_stdvec(&(end_notice, shape, "/run42", vec!["n"], Vec::<EndedJob>::new())).unwrap();
        cutline_fuzz::check("note_of_the_end", &[seed], |bytes| postcard::from_bytes::<Note>(bytes).is_ok());
    }
}
