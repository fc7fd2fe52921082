//! Decides whether a Slurm step that was killed under its job is followed by another in the same allocation.
//!
//! `srun` kills every task when it loses the connection to one node, as when that node is back from a quick reboot.

use crate::arguments::Run;
use cutline_agent::Archive;
use cutline_protocol::{Epoch, Record};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// In a row, with no commit in between.
const NEW_STEPS_MAX: u32 = 3;

pub(super) struct Steps {
    began: Instant,
    timeout: Option<Duration>,
    /// The archive's note when the first step was started.
    first_note: Option<Record>,
    last_commit: Option<Epoch>,
    new_steps: u32,
    /// The command's standard input and where it begins, if it can be given again.
    input: Option<(File, u64)>,
}

impl Steps {
    pub(super) fn begin(run: &Run) -> io::Result<Self> {
        Ok(Self {
            began: Instant::now(),
            timeout: run.timeout,
            first_note: read_note(run),
            last_commit: None,
            new_steps: 0,
            input: repeatable_input()?,
        })
    }

    /// The next step's standard input, from its beginning. `None` stands for the command's own.
    pub(super) fn input(&self) -> io::Result<Option<File>> {
        let Some((file, start)) = &self.input else { return Ok(None) };
        seek(file, SeekFrom::Start(*start))?;
        file.try_clone().map(Some)
    }

    /// The command for a step that goes on with the job, or why there is none.
    pub(super) fn next(&mut self, run: &Run) -> Result<Run, &'static str> {
        // An older note may be that of the last segment, which `--once` would take for this one.
        let claim = |note: &Record| (note.job, note.claim);
        let is_ours = |note: &Record| self.first_note.as_ref().map(claim) != Some(claim(note));
        let note = read_note(run).filter(|note| is_ours(note) && note.may_be_running());
        let commit = Some(note.ok_or("the archive does not show the job as running")?.restore_point());
        self.input.as_ref().ok_or("its standard input cannot be read again, as a file's can")?;
        self.new_steps =
            if std::mem::replace(&mut self.last_commit, commit) == commit { self.new_steps + 1 } else { 1 };
        if self.new_steps > NEW_STEPS_MAX {
            return Err("the last ones were killed too, before anything had committed");
        }
        Ok(going_on(run, self.timeout.map(|it| it.saturating_sub(self.began.elapsed()))))
    }
}

/// `run` without the options that were meant for its first step alone. `--resume` accepts the inputs that the user knew to
/// be changed, and not one that is changed hours later.
fn going_on(run: &Run, time_left: Option<Duration>) -> Run {
    let given = [
        ("--fresh", run.fresh),
        ("--retry", run.retry),
        ("--resume", run.resume),
        ("--once", run.once),
        ("--timeout", run.timeout.is_some()),
    ];
    let spent = given.into_iter().filter_map(|(name, is_given)| is_given.then_some(name));
    let timeout = time_left.map(|left| format!("--timeout={}s", left.as_secs().max(1)));
    // The job may have ended in the step's last moment.
    let options = ["--once".into()].into_iter().chain(timeout);
    spent.fold(Run::from_words(&run.words), Run::without_option).with_options(options)
}

fn read_note(run: &Run) -> Option<Record> {
    Archive(run.archive.clone()?).newest_note().ok()?
}

/// `srun` reads ahead, and what it has read dies with it. A pipe whose writer has ended, as a shell's `<<`, is kept whole.
fn repeatable_input() -> io::Result<Option<(File, u64)>> {
    let Ok(mut input) = io::stdin().as_fd().try_clone_to_owned().map(File::from) else { return Ok(None) };
    if let Ok(start) = seek(&input, SeekFrom::Current(0)) {
        return Ok(Some((input, start)));
    }
    let mut watched = [PollFd::new(&input, PollFlags::IN)];
    poll(&mut watched, Some(&Timespec::default()))?;
    if !watched[0].revents().contains(PollFlags::HUP) || io::IsTerminal::is_terminal(&input) {
        return Ok(None);
    }
    let mut copy = File::from(memfd_create("standard input", MemfdFlags::CLOEXEC)?);
    io::copy(&mut input, &mut copy)?;
    Ok(Some((copy, 0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_step_gets_no_option_that_was_meant_for_the_first() {
        for spent in ["--fresh", "--retry", "--resume", "--once", "--timeout=1h"] {
            let kept = ["--spares=1", "--ntasks=2", "--", "./model"];
            let run = Run::from_words(&Vec::from_iter([spent].into_iter().chain(kept).map(Into::into)));
            let next = going_on(&run, run.timeout.map(|it| it / 60));
            let timeout = run.timeout.map(|_| "--timeout=60s");
            let expected = ["--once"].into_iter().chain(timeout).chain(kept);
            assert_eq!(next.words, Vec::from_iter(expected), "{spent}");
        }
    }
}
