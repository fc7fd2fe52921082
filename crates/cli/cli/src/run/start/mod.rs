//! Decides what a run starts from: the beginning, the state in `--dir`, or the archive.
//!
//! 1. `clearing` locks `--dir`, and removes a job that is over or discarded (`rerun`). It makes sure that what is left
//!    is this command's job (`identity`).
//! 2. `evidence` reads what else is known of that job.
//! 3. `decision` says what is to happen. It is a pure function, with a table for its test.
//! 4. `apply` makes the checks that are slow or take a lock, and tells the nodes through their [`Config`].

mod apply;
mod clearing;
mod decision;
mod earlier_step;
mod evidence;
pub(super) mod identity;
pub(super) mod rerun;

use super::folder::Claim;
use crate::arguments::{Origin, Run};
use anyhow::Context;
use clearing::Cleared;
use cutline_agent::{Archive, ArchiveError, Config, Layout, LedgerChoice, records};
use cutline_protocol::{Epoch, Record};
use earlier_step::Verdict;
use evidence::Evidence;

pub(super) enum Start {
    Go(Box<Claim>),
    /// With its exit code, and the commit that `--retry` would resume it from.
    HasFinished(i32, Option<Epoch>),
}

pub(super) fn prepare(config: &mut Config, run: &Run) -> anyhow::Result<Start> {
    if run.cluster.nodes.is_some() && !config.is_started_together {
        config.earlier_end = cutline_agent::find_earlier_end(config);
        config.settings.rerun.may_find_earlier_run = matches!(config.ledger, LedgerChoice::Site { .. });
    }
    let note = config.archive.as_ref().map(|archive| read_note(archive, run)).transpose()?.flatten();
    identity::adopt_moves(config, note.as_ref());
    config.archive_location = config.archive.as_ref().and_then(|it| it.location().ok());
    let is_being_claimed = look_at_claims(config, run, note.as_ref())?;
    let (mut note, objection) = match earlier_step::judge(config, note.as_ref(), run.from)? {
        Verdict::Ignore => (note, None),
        Verdict::Resume(record) => {
            config.settings.resumes_from_disks = true;
            config.settings.falls_back_on_archive = run.from == Some(Origin::Archive);
            (Some(*record), None)
        }
        Verdict::Refuse(reason) if config.is_local() => return Err(reason.into()),
        // This may be the only machine that lacks the mount. It can still join the others.
        Verdict::Refuse(reason) => (note, Some(reason.to_string())),
    };
    if let Some((note, archive)) = note.as_mut().zip(config.archive.as_ref()).filter(|it| !it.0.is_over()) {
        archive
            .add_unnoted_signal(&config.fence(), note)
            .context("cannot read the archive or the undo journal")?;
    }
    let start = choose_start(config, run, note)?;
    let rival = config.archive.as_ref().filter(|_| is_being_claimed).map(rerun::running_elsewhere);
    if let Some(reason) = rival.or(objection) {
        config.settings.heritage = Some(Err(reason));
    }
    Ok(start)
}

fn choose_start(config: &mut Config, run: &Run, note: Option<Record>) -> anyhow::Result<Start> {
    let (claim, note) = match clearing::clear(config, run, note)? {
        Cleared::HasFinished(exit_code) => return Ok(Start::HasFinished(exit_code, None)),
        Cleared::Claimed(claim, note) => (claim, note),
    };
    super::moving::check_none_is_stranded(config, run.fresh)?;
    let decision = decision::decide(Evidence::gather(config, run, claim.record.as_ref(), note.as_deref()))?;
    apply::apply(decision, config, run, claim, note.as_deref())
}

/// True if another run has claimed the archive, is alive, and has yet to write its first note.
fn look_at_claims(config: &mut Config, run: &Run, note: Option<&Record>) -> anyhow::Result<bool> {
    let Some(archive) = &config.archive else { return Ok(false) };
    if run.fresh && run.cluster.nodes.is_none() {
        return rerun::require_unused(config, archive).map(|()| false);
    }
    let claim = archive.newest_claim().with_context(|| format!("cannot read {}", archive.0.display()))?;
    config.settings.last_claim = claim;
    let here = records::newest_on_disk(&config.layout).ok().flatten();
    let is_known = claim == Default::default() || note.into_iter().chain(&here).any(|it| it.claim == claim);
    Ok(!is_known && archive.is_in_use(&config.fence())?)
}

pub(super) fn read_note(archive: &Archive, run: &Run) -> anyhow::Result<Option<Record>> {
    let folder = archive.0.display();
    Layout::create_private(&archive.0)
        .and_then(|()| Ok(rustix::fs::access(&archive.0, rustix::fs::Access::WRITE_OK)?))
        .with_context(|| format!("cannot write in {folder}; choose another --archive"))?;
    let note = archive.newest_note();
    if run.fresh {
        // A damaged note is discarded like any other. One that cannot be read just now may be a running job's.
        let note = match note {
            Err(ArchiveError::Note(..)) => None,
            note => note.with_context(|| format!("cannot read {folder}"))?,
        };
        return Ok(note.filter(|_| run.cluster.nodes.is_some()));
    }
    let note = match note {
        Err(ArchiveError::Io(error)) if cutline_protocol::is_io_failure(&error) => {
            return Err(error).with_context(|| format!("cannot read {folder}"));
        }
        note => note,
    };
    if note.as_ref().is_err_and(ArchiveError::is_of_other_version) {
        return Ok(note?);
    }
    note.with_context(|| {
        format!("cannot resume from {folder}; put back a good copy of it, or use another --archive")
    })
}
