//! Decides whether a job is started, resumed, taken back or left alone. It reads no disk and changes nothing.

use super::evidence::{Evidence, Options};
use crate::arguments::Origin;
use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_protocol::{Epoch, Incarnation, JobId, Record};
use std::path::Path;

#[derive(Debug, PartialEq)]
pub(super) enum Decision {
    /// This machine knows of no job. On a cluster it may join one, and come to coordinate it with this `--from`.
    New {
        from: Option<Epoch>,
    },
    /// The job is over, and this machine has missed that. Its node finds out whether the others are running it again.
    AskTheOthers,
    /// Nothing runs. `kept` is the commit that `--retry` would resume the job from.
    Finished {
        exit_code: i32,
        kept: Option<Epoch>,
    },
    Resume(Box<Resume>),
}

#[derive(Debug, PartialEq)]
pub(super) struct Resume {
    pub(super) from: ResumeFrom,
    /// See [`Evidence::vouched`].
    pub(super) vouched: Epoch,
    /// See [`Evidence::journaled`].
    pub(super) journaled: Option<Incarnation>,
    /// The archive's unfinished job, whose end is this command's.
    pub(super) awaited_job: Option<JobId>,
    /// Only the archive knows the job, and does not say that it has stopped. Finding that out takes some seconds.
    pub(super) may_run_elsewhere: bool,
    /// What an empty ledger is to be founded on, or why none may be. If a ledger turns out to be there, this is not used.
    pub(super) heritage: Option<Result<Record, Refusal>>,
    /// The newest commit that the archive, or the journal, has heard of.
    pub(super) newest: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ResumeFrom {
    Newest,
    /// Likewise, although `--from` names this snapshot. That has been obeyed before, and stays on a script's line.
    NewestDespite(Epoch),
    /// `--from` names the newest commit.
    Named(Epoch),
    /// `--from` gives up the commits after this one, once its copies and undo records have been checked.
    Older(Epoch),
}

/// An error is a [`Refusal`], or a failed read from the evidence.
pub(super) fn decide(evidence: Evidence) -> anyhow::Result<Decision> {
    const UNREADABLE: &str = "cannot read the undo journal";
    let Evidence { options, here, note, .. } = evidence;
    let named = match options.from {
        Some(Origin::Snapshot(snapshot)) => Some(snapshot),
        Some(Origin::Archive) | None => None,
    };
    let Some(known) = here.or(note) else {
        if named.is_some() && !options.is_cluster {
            bail!(Refusal::usage("there is no snapshot to go back to", "leave --from out"));
        }
        return Ok(Decision::New { from: named });
    };
    if known.is_over() && options.is_cluster && !options.once && !evidence.has_seen_end {
        return Ok(Decision::AskTheOthers);
    }
    let target = named.filter(|it| !known.has_gone_back_to(*it) && known.exit_code != Some(0));
    if let Some(exit_code) = known.exit_code
        && (known.is_over() || !options.retry)
        && target.is_none()
    {
        return Ok(Decision::Finished { exit_code, kept: (!known.is_over()).then(|| known.restore_point()) });
    }
    if let Some(mark) = evidence.given_up.context(UNREADABLE)? {
        bail!(given_up(&mark, evidence.dir, evidence.archive));
    }
    let vouched = if options.step_back || target.is_some() { evidence.vouched? } else { Epoch(0) };
    let from = match (target, named) {
        (Some(target), _) => go_back(known, target, vouched, options, evidence.archive.is_some())?,
        (None, Some(named)) if named != known.restore_point() => ResumeFrom::NewestDespite(named),
        (None, _) => ResumeFrom::Newest,
    };
    if let Some(journal) = evidence.stale_journal.context(UNREADABLE)? {
        bail!(Refusal::not_intact(
            format!("the undo journal {} is older than the job's files", journal.display()),
            "if it or the archive has come from a backup, put back the newest, and otherwise start again with --fresh",
        ));
    }
    let (journaled, unnoted) = (evidence.journaled.context(UNREADABLE)?, evidence.unnoted?);
    Ok(Decision::Resume(Box::new(Resume {
        from,
        vouched,
        journaled,
        awaited_job: note.filter(|note| note.ended().is_none()).map(|note| note.job),
        may_run_elsewhere: here.is_none() && note.is_some_and(Record::may_be_running),
        newest: note.map_or(Epoch(0), Record::restore_point).max(unnoted.unwrap_or_default()),
        heritage: note.map(|note| inherit(note.clone(), unnoted, options.from, evidence.is_on_disks)),
    })))
}

fn given_up(mark: &Path, dir: &Path, archive: Option<&Path>) -> Refusal {
    let archive = archive.map_or(String::new(), |it| format!(" and {}", it.display()));
    let hint = format!(
        "to continue the newer run, remove {}{archive}, and resume that run where it was started; to resume this job \
         anyway, remove {}",
        dir.display(),
        mark.display()
    );
    Refusal::not_intact(cutline_files::Unfinished::objection_to_resume(mark).cause, hint)
}

fn go_back(
    known: &Record,
    target: Epoch,
    vouched_in_archive: Epoch,
    options: Options,
    has_archive: bool,
) -> Result<ResumeFrom, Refusal> {
    let (vouched, is_kept) = (known.stalls.vouched.max(vouched_in_archive), known.kept(target).is_some());
    // A snapshot that the archive has dropped for a script's sake gets this reason too.
    if target < vouched && (is_kept || has_archive) {
        let cause = "`cutline confirm` or `files --settled` has vouched for later work, and a script may have acted on it";
        return Err(cannot_go_back(target, cause, None));
    }
    if !is_kept {
        let offered = known.all_kept().map(|commit| commit.snapshot).filter(|it| *it >= vouched);
        let hint = match Vec::from_iter(offered.map(|it| it.to_string())).join(", ") {
            none if none.is_empty() => "leave --from out".into(),
            offered => format!("--from can be one of: {offered}"),
        };
        return Err(Refusal::usage(format!("snapshot {target} was not kept"), hint));
    }
    if target == known.restore_point() {
        return Ok(ResumeFrom::Named(target));
    }
    if options.prints_only_committed {
        return Err(Refusal::usage(
            format!("--from {target} undoes commits, whose lines --output committed has printed as final"),
            "leave one of the two out",
        ));
    }
    Ok(ResumeFrom::Older(target))
}

/// `cure` is what might still make it possible.
pub(super) fn cannot_go_back(snapshot: Epoch, cause: &str, cure: Option<String>) -> Refusal {
    let cure = cure.map_or(String::new(), |it| it + "; ");
    Refusal::not_intact(
        format!("cannot go back to snapshot {snapshot}: {cause}"),
        format!("{cure}without --from the job resumes as it is, and --fresh starts anew"),
    )
}

/// See [`Resume::heritage`].
fn inherit(
    mut note: Record,
    unnoted: Option<Epoch>,
    from: Option<Origin>,
    is_on_disks: bool,
) -> Result<Record, Refusal> {
    let newest = note.restore_point().max(unnoted.unwrap_or_default());
    note.last_snapshot = note.last_snapshot.max(newest);
    // The job has run since, and could not say so.
    note.is_suspended &= unnoted.is_none();
    let archived = note.archive.as_ref().map_or(Epoch(0), |archive| archive.snapshot());
    // A `--from` that has been obeyed stays on the command line, and accepts no further loss.
    let is_archived = |it| {
        it == archived || (!note.has_gone_back_to(it) && note.archive.iter().any(|archive| archive.holds(it)))
    };
    if archived == newest
        || is_on_disks
        || from == Some(Origin::Archive)
        || matches!(from, Some(Origin::Snapshot(it)) if is_archived(it))
    {
        return Ok(note);
    }
    let held = if archived == Epoch(0) { "no snapshot".into() } else { format!("snapshot {archived}") };
    Err(Refusal::not_intact(
        format!("the archive holds {held}, but snapshot {newest} was committed on the job's last machines"),
        "run there with their --dir (under Slurm, ask for the same nodes), or give up the work in between with --from \
         archive",
    ))
}

#[cfg(test)]
mod tests;
