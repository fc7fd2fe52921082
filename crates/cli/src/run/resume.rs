//! Decides what a run starts from: the beginning, the state in `--dir`, or the archive.

use super::folder::{self, Claim};
use crate::arguments::{From, Run};
use anyhow::{Context, bail, ensure};
use cutline_node::{Archive, Config, Layout};
use cutline_protocol::{Epoch, Record};

pub(super) enum Start {
    Go(Box<Claim>),
    HasFinished(i32),
}

pub(super) fn prepare(config: &mut Config, run: &Run) -> anyhow::Result<Start> {
    let note = config.archive.as_ref().map(|archive| read_note(archive, config, run)).transpose()?.flatten();
    if let Some(note) = note.as_ref().filter(|note| !run.fresh && note.restore_point() > Epoch(0)) {
        adopt_blocks(config, note);
    }
    let mut claim = folder::claim(config, run.fresh)?;
    let note = match (&config.archive, note, &claim.record) {
        (Some(archive), ..) if run.fresh => archive.discard().map(|()| None)?,
        (Some(archive), Some(note), Some(here)) if note.job != here.job => {
            bail!(
                "{} is the archive of another job than the one in --dir; choose another --archive",
                archive.0.display()
            )
        }
        (_, note, _) => note,
    };
    // The job has gone on elsewhere since this folder was last used, and its files with it.
    if note.as_ref().zip(claim.record.as_ref()).is_some_and(|(note, here)| note.allocation > here.allocation)
    {
        drop(claim);
        claim = folder::claim(config, true)?;
    }
    let Some(known) = claim.record.as_ref().or(note.as_ref()) else {
        ensure!(
            !matches!(run.from, Some(From::Snapshot(_))) || run.cluster.nodes.is_some(),
            "there is no snapshot to go back to; leave --from out"
        );
        return Ok(Start::Go(Box::new(claim)));
    };
    if let Some(code) =
        known.exit_code.filter(|&code| (code == 0 || !run.retry) && !is_going_back(run, known))
    {
        return Ok(Start::HasFinished(code));
    }
    if let Some(From::Snapshot(snapshot)) = run.from.filter(|_| is_going_back(run, known)) {
        let kept: Vec<_> = known.all_kept().map(|commit| commit.snapshot.to_string()).collect();
        ensure!(
            known.kept(snapshot).is_some(),
            "snapshot {snapshot} was not kept; --from can be one of: {}",
            kept.join(", ")
        );
        config.settings.from = Some(snapshot);
    }
    config.settings.heritage = note.map(|note| inherit(note, run.from));
    Ok(Start::Go(Box::new(claim)))
}

fn is_going_back(run: &Run, known: &Record) -> bool {
    matches!(run.from, Some(From::Snapshot(snapshot)) if snapshot != known.retreats.last)
        && known.exit_code != Some(0)
}

fn read_note(archive: &Archive, config: &Config, run: &Run) -> anyhow::Result<Option<Record>> {
    let folder = archive.0.display();
    Layout::create_private(&archive.0)
        .and_then(|()| Ok(rustix::fs::access(&archive.0, rustix::fs::Access::WRITE_OK)?))
        .with_context(|| format!("cannot write in {folder}; choose another --archive"))?;
    let note = archive.newest_note();
    if run.fresh {
        let is_used = !matches!(note, Ok(None));
        // Every machine runs this command, and one that joins later would wipe a live archive.
        ensure!(
            !(is_used && run.cluster.nodes.is_some()),
            "--fresh does not empty an archive on a cluster; delete {folder}, and leave --fresh out"
        );
        return Ok(None);
    }
    let note = note.with_context(|| {
        format!("cannot resume from {folder}; put back a good copy of it, or use another --archive")
    })?;
    if let Some(held) =
        note.as_ref().map(|note| &note.shape).filter(|held| held.command != config.settings.shape.command)
    {
        bail!(
            "{folder} is the archive of another job, `{}`; run that command, or choose another --archive",
            held.command
        );
    }
    Ok(note)
}

/// A snapshot's blocks are fixed. More machines than blocks are spares, and fewer take several each.
fn adopt_blocks(config: &mut Config, note: &Record) {
    let settings = &mut config.settings;
    settings.pack |= settings.shape.blocks < note.shape.blocks;
    settings.spares += settings.shape.blocks.saturating_sub(note.shape.blocks);
    config.working_nodes = settings.shape.blocks.min(note.shape.blocks);
    settings.shape.blocks = note.shape.blocks;
}

/// What an empty ledger is to be founded on. If a ledger turns out to be there, this is not used.
fn inherit(note: Record, from: Option<From>) -> Result<Record, String> {
    let (archived, newest) =
        (note.archive.as_ref().map_or(Epoch(0), |archive| archive.snapshot()), note.restore_point());
    if archived == newest || from == Some(From::Archive) || from == Some(From::Snapshot(archived)) {
        return Ok(note);
    }
    let held = if archived == Epoch(0) { "no snapshot".into() } else { format!("snapshot {archived}") };
    Err(format!(
        "the archive holds {held}, but snapshot {newest} was committed on the job's last machines; \
         run there with their --dir, or give up the work in between with --from archive"
    ))
}
