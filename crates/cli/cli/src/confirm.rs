//! `cutline confirm`: runs a command that only looks at the job's files, and gives its answer once no rollback can undo
//! what it saw.
//!
//! That is so when every snapshot that can still be restored was cut after the look, and no restore has begun since
//! before the look. Otherwise the answer is thrown away, and the command is run again.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::{self, Job};
use crate::nodes::Nodes;
use crate::progress::Progress;
use crate::{handover, slurm_jobs, vouching};
use anyhow::{Context, bail};
use cutline_agent::control_socket::Request;
use cutline_agent::{Archive, say};
use cutline_protocol::{Ending, Epoch, Incarnation, JobId, Stage, Then, UserRequest};
use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};
use std::time::Duration;

/// A large job's record is long, so a long wait asks for it less often.
const POLL_DELAYS: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(2);

/// What matters of a job at one moment.
#[derive(Clone, Copy)]
struct State {
    /// Each restore, and each new job, changes this before it touches a file.
    run: (JobId, Incarnation),
    phase: Phase,
    settled_point: Epoch,
    oldest_restore_point: Epoch,
    newest_commit: Epoch,
    /// The oldest that the archive holds settling back for. `None` if the job has no archive.
    archived: Option<Epoch>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Starting or restoring, so the files may be in the middle of a rollback.
    Unsettled,
    Running,
    /// With exit code 0.
    Finished,
    /// Suspended, interrupted or failed.
    Stopped,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Confirmed,
    LookAgain,
}

/// `last_snapshot` is the last that had begun when the look was over. It is `None` if the job had stopped by then.
fn judge(before: State, last_snapshot: Option<Epoch>, now: State) -> Option<Verdict> {
    let is_saved = last_snapshot.is_some_and(|last| now.settled_point > last);
    match now.phase {
        _ if now.run != before.run => Some(Verdict::LookAgain),
        Phase::Finished => Some(Verdict::Confirmed),
        _ if is_saved => Some(Verdict::Confirmed),
        Phase::Stopped => Some(Verdict::LookAgain),
        Phase::Running | Phase::Unsettled => None,
    }
}

/// `asked` has yet to be resolved, and may stand for a chain of runs.
pub(crate) fn confirm(asked: &About, is_urgent: bool, words: &[OsString]) -> anyhow::Result<i32> {
    let mut current = slurm_jobs::resolved(asked)?;
    if let Some(obstacle) = Job::find(&current).ok().and_then(|job| job.find_obstacle()) {
        bail!(obstacle);
    }
    let progress = Progress::start("waiting until no rollback can undo the answer".into());
    loop {
        let about = &current;
        let (before, job) =
            wait_for(about, |state, job| (state.phase != Phase::Unsettled).then_some((state, job)))?;
        if before.phase == Phase::Stopped {
            drop(progress);
            say!("cutline: nothing can be confirmed until the job in {} is resumed", about.dir.display());
            return Ok(Ending::Suspended.exit_code());
        }
        if before.phase == Phase::Running {
            // This machine's client of a file server may still show what a rollback on another has undone.
            job.places()?
                .forget_cached(before.run.1)
                .context("cannot refresh this machine's view of the job's files")?;
        }
        let seen = Command::new(&words[0]).args(&words[1..]).output();
        let seen = seen.with_context(|| format!("cannot run {}", words[0].display()))?;
        if let Some(next) = find_next_run(asked, about)? {
            handover::before_using(&next.dir)?;
            current = next;
            continue;
        }
        let last_snapshot = (before.phase == Phase::Running).then(|| last_snapshot(about)).flatten();
        let (verdict, phase, job) = wait_for(about, |now, job| {
            let verdict = judge(before, last_snapshot, now);
            // A request dies with the node that holds it, so it is made again each time.
            let awaited = last_snapshot.filter(|_| verdict.is_none());
            if let Some(last) = awaited.filter(|&last| now.oldest_restore_point > last) {
                job.nodes.ask(&vouching::request(last));
            } else if let Some(last) = awaited.filter(|_| is_urgent) {
                // Further snapshots push out those of `--keep`, but do not hurry the archive.
                let awaits_archive = now.archived.is_some_and(|archived| archived <= last);
                let after = if awaits_archive { last } else { last.max(now.newest_commit) };
                job.nodes.ask(&Request::UserRequest(UserRequest { after, then: Then::Continue }));
            }
            Some((verdict?, now.phase, job))
        })?;
        if verdict == Verdict::Confirmed {
            // Without this, as on a full disk that the script is about to clear, a loss may stop the run needlessly.
            let _ = job.places().map(|places| places.note_told(job.record.restore_point()));
            if let Some(last) = last_snapshot.filter(|_| phase != Phase::Finished) {
                vouching::vouch_in_archive(job.archive()?, before.run.0, Epoch(last.0 + 1))?;
            }
            drop(progress);
            return give(about, &seen);
        }
    }
}

/// The look may have seen the work of a chain's next run. No rank of that runs before its archive has a note.
fn find_next_run(asked: &About, current: &About) -> anyhow::Result<Option<About>> {
    let next = slurm_jobs::resolved(asked)?;
    let has_begun = || Archive(next.dir.clone()).label().is_some() || Job::find(&next).is_ok();
    Ok((next.dir != current.dir && has_begun()).then_some(next))
}

/// The last that has begun, as the ledger has it. `None` if the job has stopped.
fn last_snapshot(about: &About) -> Option<Epoch> {
    let ask = |job: Job| match &job.nodes {
        Nodes::Here(layout) if !job.is_from_archive => Some(crate::user_requests::last_snapshot(layout).ok()),
        _ if job.live.is_none() => Some(None),
        nodes => nodes.visit().ok()?.ask(&Request::LookAtLedger)?.last_snapshot.map(Some),
    };
    wait_for(about, |_, job| ask(job)).ok().flatten()
}

fn wait_for<T>(about: &About, mut probe: impl FnMut(State, Job) -> Option<T>) -> anyhow::Result<T> {
    let mut delay = POLL_DELAYS.start;
    loop {
        if let Some(found) = read_state(about)?.and_then(|(state, job)| probe(state, job)) {
            return Ok(found);
        }
        std::thread::sleep(delay);
        delay = (delay + delay / 20).min(POLL_DELAYS.end);
    }
}

/// `None` while a `cutline run` is starting or ending, and its record may be the last job's or none.
fn read_state(about: &About) -> anyhow::Result<Option<(State, Job)>> {
    let layout = job::trusted_layout(about)?;
    let was_in_use = layout.is_in_use();
    let found = Job::find(about);
    let is_in_use = was_in_use || layout.is_in_use();
    if is_in_use && !found.as_ref().is_ok_and(|job| job.live.is_some()) {
        return Ok(None);
    }
    let job = found?;
    let Job { record, live, .. } = &job;
    if live.is_none() && record.exit_code.is_none() && (job.has_command() || job.find_obstacle().is_some()) {
        return Ok(None);
    }
    let phase = match live {
        _ if record.exit_code == Some(0) => Phase::Finished,
        Some(desired_state) if desired_state.orders.stage == Stage::Run && !record.halted => Phase::Running,
        Some(_) => Phase::Unsettled,
        None => Phase::Stopped,
    };
    let (run, oldest_restore_point) = ((record.job, record.incarnation), record.oldest_restore_point());
    let (newest_commit, archived) =
        (record.restore_point(), record.archive.as_ref().map(|it| it.held.unwrap_or(it.noted).min(it.noted)));
    let state = State {
        run,
        phase,
        settled_point: record.settled_point(),
        oldest_restore_point,
        newest_commit,
        archived,
    };
    Ok(Some((state, job)))
}

fn give(about: &About, seen: &Output) -> anyhow::Result<i32> {
    let exit_code = seen.status.code().unwrap_or(128 + seen.status.signal().unwrap_or(0));
    if about.json {
        let [stdout, stderr] = [&seen.stdout, &seen.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        answer!("{}", serde_json::json!({ "exit_code": exit_code, "stdout": stdout, "stderr": stderr }));
    } else {
        crate::answer::write_bytes(&seen.stdout);
        io::stderr().write_all(&seen.stderr)?;
    }
    Ok(exit_code)
}

#[cfg(test)]
mod tests {
    use super::Phase::*;
    use super::Verdict::*;
    use super::*;

    #[test]
    fn an_answer_stands_only_if_its_incarnation_has_made_it_final() {
        let state = |job, incarnation, phase, oldest| State {
            run: (JobId(job), Incarnation(incarnation)),
            phase,
            settled_point: Epoch(oldest),
            oldest_restore_point: Epoch(oldest),
            newest_commit: Epoch(oldest),
            archived: None,
        };
        let before = state(1, 3, Running, 4);
        // Snapshot 5 had begun by the end of the look.
        for (now, verdict) in [
            (state(1, 3, Running, 5), None),
            (state(1, 3, Running, 6), Some(Confirmed)),
            (state(1, 3, Finished, 4), Some(Confirmed)),
            (state(1, 3, Stopped, 6), Some(Confirmed)),
            (state(1, 3, Stopped, 5), Some(LookAgain)),
            (state(1, 4, Running, 6), Some(LookAgain)),
            (state(1, 4, Finished, 6), Some(LookAgain)),
            (state(2, 3, Finished, 6), Some(LookAgain)),
        ] {
            assert_eq!(judge(before, Some(Epoch(5)), now), verdict);
        }
        assert_eq!(judge(before, None, state(1, 3, Stopped, 6)), Some(LookAgain));
    }
}
