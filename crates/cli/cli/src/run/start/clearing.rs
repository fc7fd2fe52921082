//! Locks `--dir`, and removes from it and from the archive a job that is over or that the user has discarded.

use super::{identity, rerun};
use crate::arguments::{Origin, Run};
use crate::refusal::Refusal;
use crate::run::folder::{self, Claim};
use anyhow::{Context, bail};
use cutline_agent::{Config, LedgerChoice, records};
use cutline_protocol::Record;

pub(super) enum Cleared {
    /// `--once` has found the exit code of a job that has no record here.
    HasFinished(i32),
    /// With the archive's note. That and the claim's record are both of this command's job.
    Claimed(Box<Claim>, Option<Box<Record>>),
}

pub(super) fn clear(config: &mut Config, run: &Run, note: Option<Record>) -> anyhow::Result<Cleared> {
    let (is_cluster, asks_for_end) = (run.cluster.nodes.is_some(), run.once && !run.fresh);
    config.settings.rerun.discarded = run.fresh.then(|| rerun::find_discarded(config)).flatten();
    let lock = folder::occupy(config, run.fresh)?;
    crate::handover::convert_finished_job(config)?;
    if let Some(exit_code) = rerun::find_earlier_segment(config, note.as_ref().filter(|_| asks_for_end))? {
        return Ok(Cleared::HasFinished(exit_code));
    }
    let mut note = rerun::make_room(config, note, run.once)?;
    if run.fresh && is_cluster {
        note = rerun::discard_archived_job(config, note)?;
    }
    let here = records::newest_on_disk(&config.layout)?;
    config.settings.working_directory =
        config.working_folder.to_str().filter(|_| !config.has_own_working_directory()).map(String::from);
    if asks_for_end
        && here.is_none()
        && let Some(exit_code) = find_unnoted_end(config)?
    {
        return Ok(Cleared::HasFinished(exit_code));
    }
    identity::check(config, run, here.as_ref(), note.as_mut())?;
    note.iter().try_for_each(|note| adopt_shape(config, note))?;
    let mut claim = folder::claim(config, lock)?;
    if let Some(archive) = config.archive.as_ref().filter(|_| run.fresh && !is_cluster) {
        archive.discard()?;
        note = None;
    }
    if let (Some(archive), Some(note), Some(here)) = (&config.archive, &note, &claim.record) {
        if note.job != here.job {
            bail!(Refusal::usage(
                format!("{} is the archive of another job than the one in --dir", archive.0.display()),
                "choose another --archive",
            ));
        }
        if is_superseded(here, note, config) {
            records::forget_ledger(&config.layout)
                .with_context(|| format!("cannot write in {}", config.layout.0.display()))?;
            // The later run has got nowhere, and the pieces of its commit are still here.
            if !note.is_archived() && here.commit.is_some() && here.restore_point() == note.restore_point() {
                config.settings.resumes_from_disks = true;
                config.settings.falls_back_on_archive = run.from == Some(Origin::Archive);
            }
            claim.record = None;
        }
    }
    Ok(Cleared::Claimed(Box::new(claim), note.map(Box::new)))
}

/// The exit code of a job whose archive was too full to take a note of its end.
fn find_unnoted_end(config: &Config) -> anyhow::Result<Option<i32>> {
    let Some(archive) = &config.archive else { return Ok(None) };
    let ended = archive.unnoted_end()?;
    if ended.is_some_and(|it| it.command_hash != config.settings.command_hash()) {
        bail!(Refusal::usage(
            format!("{} is the archive of another job, which has ended", archive.0.display()),
            "leave --once out, or choose another --archive",
        ));
    }
    Ok(ended.map(|it| it.exit_code))
}

/// Where a job's undo records lie is fixed, and so are a snapshot's blocks. More machines than blocks are
/// spares, and fewer take several each.
fn adopt_shape(config: &mut Config, note: &Record) -> anyhow::Result<()> {
    let settings = &mut config.settings;
    if note.shape.shares_all_files && !settings.shape.shares_all_files && note.exit_code != Some(0) {
        bail!(Refusal::usage(
            "this job began on one machine, so its snapshots do not carry its files to others",
            "resume it on one machine",
        ));
    }
    settings.shape.shares_all_files = note.shape.shares_all_files;
    if note.archive.as_ref().is_none_or(|archive| archive.commit.is_none()) {
        return Ok(());
    }
    settings.pack |= settings.shape.blocks < note.shape.blocks;
    settings.surplus = settings.shape.blocks.saturating_sub(note.shape.blocks);
    settings.spares += settings.surplus;
    config.working_nodes = settings.shape.blocks.min(note.shape.blocks);
    (settings.shape.blocks, settings.shape.layout) = (note.shape.blocks, note.shape.layout.clone());
    Ok(())
}

/// True if this machine's share of the last ledger must give way to a new one, founded on the archive.
fn is_superseded(here: &Record, note: &Record, config: &Config) -> bool {
    // The group's etcd needs most of its old machines, and the next allocation may have only some of them.
    let has_own_etcd = matches!(&config.ledger, LedgerChoice::Tended { seeds } if !seeds.is_empty());
    let is_all_archived =
        note.is_suspended && note.is_archived() && (note.term, note.sequence) >= (here.term, here.sequence);
    note.allocation > here.allocation
        || cutline_agent::has_gone_on(note, here)
        || (note.allocation == here.allocation && has_own_etcd && is_all_archived)
}
