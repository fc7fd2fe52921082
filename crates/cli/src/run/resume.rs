//! Decides what a run starts from: the beginning, the state in `--dir`, or the archive.

use super::folder::{self, Claim};
use super::{cleanup, programs, rerun};
use crate::arguments::{Origin, Run};
use anstream::eprintln;
use anyhow::{Context, bail, ensure};
use cutline_node::{Archive, Config, Layout, LedgerChoice, records};
use cutline_protocol::{Epoch, Record};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub(super) enum Start {
    Go(Box<Claim>),
    /// With its exit code, and the commit that `--retry` would resume it from.
    HasFinished(i32, Option<Epoch>),
}

pub(super) fn prepare(config: &mut Config, run: &Run) -> anyhow::Result<Start> {
    let note = config.archive.as_ref().map(|archive| read_note(archive, run)).transpose()?.flatten();
    let lock = folder::occupy(config, run.fresh)?;
    let mut note = rerun::make_room(config, note, run.once)?;
    if run.fresh && run.cluster.nodes.is_some() {
        note = rerun::discard_archived_job(config, note)?;
    }
    let here = records::newest_on_disk(&config.layout).ok().flatten();
    config.settings.working_directory =
        config.working_folder.to_str().filter(|_| !config.has_own_working_directory()).map(String::from);
    here.iter().chain(&note).try_for_each(|held| check_working_directory(config, held))?;
    here.as_ref().or(note.as_ref()).map_or(Ok(()), |held| check_programs(config, held))?;
    if let Some((note, archive)) = note.as_ref().zip(config.archive.clone()) {
        ensure!(
            note.shape.command == config.settings.shape.command,
            "{} is the archive of another job, `{}`; run that command, or choose another --archive",
            archive.0.display(),
            note.shape.command
        );
        adopt_shape(config, note)?;
    }
    let mut claim = folder::claim(config, lock)?;
    let note = match (&config.archive, note, &claim.record) {
        (Some(archive), ..) if run.fresh && run.cluster.nodes.is_none() => {
            archive.discard().map(|()| None)?
        }
        (Some(archive), Some(note), Some(here)) if note.job != here.job => {
            bail!(
                "{} is the archive of another job than the one in --dir; choose another --archive",
                archive.0.display()
            )
        }
        (_, note, _) => note,
    };
    if note.as_ref().zip(claim.record.as_ref()).is_some_and(|(note, here)| is_superseded(here, note, config))
    {
        forget_ledger(&config.layout)
            .with_context(|| format!("cannot write in {}", config.layout.0.display()))?;
        claim.record = None;
    }
    let Some(known) = claim.record.as_ref().or(note.as_ref()) else {
        ensure!(
            !matches!(run.from, Some(Origin::Snapshot(_))) || run.cluster.nodes.is_some(),
            "there is no snapshot to go back to; leave --from out"
        );
        return Ok(Start::Go(Box::new(claim)));
    };
    let has_missed_end = !run.once && !config.settings.rerun.has_seen_end(known.job);
    if known.is_over() && run.cluster.nodes.is_some() && has_missed_end {
        // Its node finds out whether the others are running the job again.
        return Ok(Start::Go(Box::new(claim)));
    }
    if let Some(code) =
        known.exit_code.filter(|_| (known.is_over() || !run.retry) && !is_going_back(run, known))
    {
        let kept = Some(known.restore_point()).filter(|_| !known.is_over());
        return Ok(Start::HasFinished(cleanup::finish(config, Some(known.job), code)?, kept));
    }
    if let Some(Origin::Snapshot(snapshot)) = run.from.filter(|_| is_going_back(run, known)) {
        let kept: Vec<_> = known.all_kept().map(|commit| commit.snapshot.to_string()).collect();
        ensure!(
            known.kept(snapshot).is_some(),
            "snapshot {snapshot} was not kept; --from can be one of: {}",
            kept.join(", ")
        );
        config.settings.from = Some(snapshot);
    } else if let Some(Origin::Snapshot(snapshot)) =
        run.from.filter(|_| known.retreats.last != known.restore_point())
    {
        eprintln!(
            "cutline: the job has gone back to snapshot {snapshot} before, and does so only once, to keep the \
             work done since; it resumes from its newest commit"
        );
    }
    let unnoted = config.archive.as_ref().map(Archive::unnoted_commit).transpose()?.flatten();
    let may_be_running = claim.record.is_none() && note.as_ref().is_some_and(rerun::may_be_running);
    config.settings.heritage = match &config.archive {
        // No harm if this machine is joining that very run: it then finds a ledger, and founds none.
        Some(archive) if may_be_running && archive.is_in_use() => {
            Some(Err(rerun::running_elsewhere(archive)))
        }
        _ => note.map(|note| inherit(note, unnoted, run.from)),
    };
    Ok(Start::Go(Box::new(claim)))
}

/// A snapshot names its files by their whole paths. In a copy of the run's directory, it would change the original's.
fn check_working_directory(config: &Config, held: &Record) -> anyhow::Result<()> {
    let Some(theirs) = held.working_directory.as_deref().map(Path::new) else { return Ok(()) };
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    let ours = &config.working_folder;
    ensure!(
        theirs == ours || identity(theirs).is_some_and(|it| Some(it) == identity(ours)),
        "the job that is saved here ran in {}, and this command is in {}; a job can be resumed only at the path where \
         it ran, so run the command there, or start anew here with --fresh or another --dir and --archive",
        theirs.display(),
        ours.display()
    );
    Ok(())
}

/// A snapshot holds the program's code, so a resumed job would go on running the old one.
fn check_programs(config: &mut Config, held: &Record) -> anyhow::Result<()> {
    let command = &mut config.settings.shape.command;
    let Some(changed) = programs::find_changed(&held.shape.command, command).filter(|_| !held.is_over())
    else {
        return Ok(());
    };
    let changed = changed.join(" and ");
    ensure!(
        config.accepts_changed_inputs,
        "the job is not resumed, because the program {changed} has been changed since it started; \
         --resume goes on with the old program, and --fresh starts anew"
    );
    eprintln!("cutline: warning: {changed} has been changed; a snapshot goes on with the old program");
    command.clone_from(&held.shape.command);
    Ok(())
}

/// True if this machine's share of the last ledger must give way to a new one, founded on the archive.
fn is_superseded(here: &Record, note: &Record, config: &Config) -> bool {
    // The group's etcd needs most of its old machines, and the next allocation may have only some of them.
    let has_own_etcd = matches!(&config.ledger, LedgerChoice::Tended { seeds } if !seeds.is_empty());
    let is_all_archived =
        note.is_suspended && note.is_archived() && (note.term, note.sequence) >= (here.term, here.sequence);
    note.allocation > here.allocation
        || (note.allocation == here.allocation && has_own_etcd && is_all_archived)
}

/// Pieces stay: they are still the job's, and may save reading the archive.
fn forget_ledger(layout: &Layout) -> io::Result<()> {
    let of_nodes =
        layout.node_names().into_iter().flat_map(|node| [layout.etcd(&node), layout.memory(&node)]);
    of_nodes.chain([layout.embedded_ledger()]).try_for_each(|path| folder::remove(&path))
}

fn is_going_back(run: &Run, known: &Record) -> bool {
    matches!(run.from, Some(Origin::Snapshot(snapshot)) if snapshot != known.retreats.last)
        && known.exit_code != Some(0)
}

pub(super) fn read_note(archive: &Archive, run: &Run) -> anyhow::Result<Option<Record>> {
    let folder = archive.0.display();
    Layout::create_private(&archive.0)
        .and_then(|()| Ok(rustix::fs::access(&archive.0, rustix::fs::Access::WRITE_OK)?))
        .with_context(|| format!("cannot write in {folder}; choose another --archive"))?;
    let note = archive.newest_note();
    if run.fresh {
        let note = note.ok().flatten().filter(|_| run.cluster.nodes.is_some());
        // Slurm repeats the script's options, and nobody is there who means them.
        let is_requeued = std::env::var("SLURM_RESTART_COUNT").is_ok_and(|count| count != "0");
        ensure!(
            !(is_requeued && note.as_ref().is_some_and(|note| note.commit.is_some() && !note.is_over())),
            "this Slurm job has been requeued, and --fresh would discard the work that is saved in {folder}; \
             leave --fresh out to resume it, or submit a new job to start anew"
        );
        return Ok(note);
    }
    note.with_context(|| {
        format!("cannot resume from {folder}; put back a good copy of it, or use another --archive")
    })
}

/// Where a job's undo records lie is fixed, and so are a snapshot's blocks. More machines than blocks are
/// spares, and fewer take several each.
fn adopt_shape(config: &mut Config, note: &Record) -> anyhow::Result<()> {
    let settings = &mut config.settings;
    ensure!(
        settings.shape.shares_all_files || !note.shape.shares_all_files || note.exit_code == Some(0),
        "this job began on one machine, so its snapshots do not carry its files to others; resume it on one machine"
    );
    settings.shape.shares_all_files = note.shape.shares_all_files;
    if note.archive.as_ref().is_none_or(|archive| archive.commit.is_none()) {
        return Ok(());
    }
    settings.pack |= settings.shape.blocks < note.shape.blocks;
    settings.surplus = settings.shape.blocks.saturating_sub(note.shape.blocks);
    settings.spares += settings.surplus;
    config.working_nodes = settings.shape.blocks.min(note.shape.blocks);
    settings.shape.blocks = note.shape.blocks;
    Ok(())
}

/// What an empty ledger is to be founded on. If a ledger turns out to be there, this is not used.
fn inherit(mut note: Record, unnoted: Option<Epoch>, from: Option<Origin>) -> Result<Record, String> {
    let newest = note.restore_point().max(unnoted.unwrap_or_default());
    note.last_snapshot = note.last_snapshot.max(newest);
    // The job has run since, and could not say so.
    note.is_suspended &= unnoted.is_none();
    let archived = note.archive.as_ref().map_or(Epoch(0), |archive| archive.snapshot());
    if archived == newest || from == Some(Origin::Archive) || from == Some(Origin::Snapshot(archived)) {
        return Ok(note);
    }
    let held = if archived == Epoch(0) { "no snapshot".into() } else { format!("snapshot {archived}") };
    Err(format!(
        "the archive holds {held}, but snapshot {newest} was committed on the job's last machines; \
         run there with their --dir, or give up the work in between with --from archive"
    ))
}
