//! Decides whether a Slurm step goes on from the commit that an earlier step has left on its nodes.
//!
//! The job may have been on other nodes since. The archive can be away or old, so the undo journal has to agree: it lies
//! among the job's files, and every run notes its incarnation there before it changes one.

use crate::arguments::Origin;
use crate::refusal::Refusal;
use anyhow::Context;
use cutline_agent::{Config, has_gone_on};
use cutline_protocol::{EndedJob, Epoch, Incarnation, Record};

pub(super) enum Verdict {
    /// The archive alone says what the step starts from.
    Ignore,
    /// From this record, in the place of the archive's note.
    Resume(Box<Record>),
    Refuse(Refusal),
}

pub(super) fn judge(config: &Config, note: Option<&Record>, from: Option<Origin>) -> anyhow::Result<Verdict> {
    let Some((earlier, archive)) = config.earlier_record.as_ref().zip(config.archive.as_ref()) else {
        return Ok(Verdict::Ignore);
    };
    let places = config.places_with_key(earlier.job, &earlier.secret, "");
    let own_note = note.filter(|note| note.job == earlier.job);
    // A step that found no note, and was refused for this job's files, has left one without a commit.
    let is_vacant = note.is_none_or(|note| {
        note.commit.is_none()
            && note.exit_code.is_none()
            && (&note.shape.command, &note.working_directory)
                == (&earlier.shape.command, &earlier.working_directory)
    });
    // Whoever has removed the job's files, or has said `--fresh`, wants a new job.
    if own_note.is_none() && !(is_vacant && config.fence().is_claimed_by(earlier.job)) {
        return Ok(Verdict::Ignore);
    }
    let journaled = places.newest_incarnation().context("cannot read the undo journal")?;
    let mut last = find_last(earlier, own_note, journaled).filter(|it| it.shape == config.settings.shape);
    if let Some(record) = last
        && super::evidence::find_unnoted_commit(config, record)? > Some(record.restore_point())
    {
        last = None;
    }
    // A full disk takes no note, but names. A mount point looks like a purged archive, and a job that went on there
    // would leave the real one behind.
    let is_its_archive = own_note.is_some()
        || archive.newest_claim()? == earlier.claim
        || (note.is_none() && archive.unnoted_commit()?.is_some());
    let refuse = |cure: &str| {
        Verdict::Refuse(Refusal::not_intact(
            format!("the archive {} has nothing of this unfinished job", archive.0.display()),
            format!("mount its archive there, or put it back; if that is gone, {cure}"),
        ))
    };
    Ok(match last {
        Some(last) if is_its_archive || from == Some(Origin::Snapshot(last.restore_point())) => {
            let mut last = last.clone();
            if let Some(refused) = note.filter(|note| note.job != last.job) {
                // Only the highest note counts, and one of an unknown job would pass for a takeover.
                last.term = last.term.max(refused.term);
                last.history.earlier_jobs.push(EndedJob::discarded(refused.job));
            }
            Verdict::Resume(Box::new(last))
        }
        Some(last) => refuse(&format!("go on from these nodes' copies with --from {}", last.restore_point())),
        None if is_its_archive => Verdict::Ignore,
        None => refuse("ask for the nodes on which the job ran last"),
    })
}

/// The job's last record, if its commit is that of `earlier`, fits the job's files, and is not in the archive.
fn find_last<'a>(
    earlier: &'a Record,
    note: Option<&'a Record>,
    journaled: Option<Incarnation>,
) -> Option<&'a Record> {
    // An end that is noted by name has the position of an older note.
    let is_later =
        |note: &&Record| note.position() > earlier.position() || has_gone_on(note, earlier) || note.is_over();
    let last = note.filter(is_later).unwrap_or(earlier);
    let has_run_since = |record: &Record| journaled > Some(record.incarnation);
    // The files have come back from a backup together with the archive.
    let is_undone = note.is_some_and(|note| {
        note.claim != last.claim && note.restore_point() != last.restore_point() && !has_run_since(note)
    });
    let archived = note.and_then(|note| note.archive.as_ref()).map_or(Epoch(0), |it| it.snapshot());
    let fits = !last.is_over() && !has_run_since(last) && !is_undone;
    (fits && last.restore_point() == earlier.restore_point() && last.restore_point() > archived)
        .then_some(last)
}
