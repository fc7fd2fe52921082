//! Carries the start decision out. The checks that are slow, or that take a lock, are made here.

use super::decision::{Decision, Resume, ResumeFrom, cannot_go_back};
use super::{Start, rerun};
use crate::arguments::Run;
use crate::refusal::Refusal;
use crate::run::folder::Claim;
use crate::run::{cleanup, lagging_times, volatile};
use crate::verify;
use anyhow::{Context, bail};
use cutline_agent::{Config, say};
use cutline_protocol::{Epoch, PieceName, Record};
use std::path::Path;

pub(super) fn apply(
    decision: Decision,
    config: &mut Config,
    run: &Run,
    mut claim: Box<Claim>,
    note: Option<&Record>,
) -> anyhow::Result<Start> {
    let known = || claim.record.as_ref().or(note).expect("only a new job has no record");
    match decision {
        Decision::AskTheOthers => return Ok(Start::Go(claim)),
        Decision::Finished { exit_code, kept } => {
            return Ok(Start::HasFinished(finish(config, known(), note, exit_code)?, kept));
        }
        Decision::New { from } => {
            check_new_job(config, run)?;
            config.settings.from = from;
        }
        Decision::Resume(how) => {
            crate::run::archive_store::check_resume(run, claim.record.as_ref(), note)?;
            resume(config, run, known(), *how)?
        }
    }
    if run.cluster.nodes.is_none() && config.archive.is_none() {
        claim.exclude_copies(config)?;
    }
    Ok(Start::Go(claim))
}

/// Does what the job's last command may not have got to. Returns the exit code.
fn finish(config: &Config, known: &Record, note: Option<&Record>, exit_code: i32) -> anyhow::Result<i32> {
    cleanup::catch_up(config, known);
    if let Some(archive) = &config.archive
        && note.is_some_and(|note| note.job == known.job && note.exit_code.is_none())
        && exit_code == 0
    {
        // It was out of reach at the end. If it still takes nothing, the warning about its snapshots stands.
        let _ = archive.note_end_by_name(known);
    }
    cleanup::finish(config, Some(known.job), exit_code)
}

fn check_new_job(config: &Config, run: &Run) -> anyhow::Result<()> {
    if let Some(archive) = config.archive.as_ref().filter(|_| run.once) {
        archive.check_takes_names().with_context(|| {
            format!(
                "cannot write in {}, where --once has to find that the job has run; make room there",
                archive.0.display()
            )
        })?;
    }
    lagging_times::check(config)?;
    if run.cluster.nodes.is_some() {
        return Ok(());
    }
    // The journal is what shows that a `--dir` or an archive is missing or older than the job's files, so it lies in neither.
    let Some(journal) = config.find_shared_journal(Default::default()) else {
        bail!(Refusal::usage(
            format!("the undo journal has no place in {} or in $HOME", config.working_folder.display()),
            "name the directory of the job's output with --shared",
        ));
    };
    volatile::check_journal(journal.parent().unwrap_or(&journal), run.allow_memory_store)?;
    // The nodes would find this too, but only after they have made a journal of their own.
    config.objection_to_new_job().map_or(Ok(()), |objection| Err(Refusal::from(objection).into()))
}

fn resume(config: &mut Config, run: &Run, known: &Record, how: Resume) -> anyhow::Result<()> {
    config.settings.from = match how.from {
        ResumeFrom::Newest => None,
        ResumeFrom::NewestDespite(snapshot) => {
            say!(
                "cutline: the job has gone back to snapshot {snapshot} before, and does so only once, to keep the \
                 work done since; it resumes from its newest commit"
            );
            None
        }
        ResumeFrom::Named(snapshot) => Some(snapshot),
        ResumeFrom::Older(snapshot) => {
            check_copies(config, known, snapshot, run.cluster.nodes.is_none())?;
            (config.places_with_key(known.job, &known.secret, ""))
                .check_undo_records(snapshot, known.incarnation)
                .map_err(|error| cannot_go_back(snapshot, &error.cause(), None))?;
            Some(snapshot)
        }
    };
    let shared = config.places_with_key(known.job, &known.secret, "").claim_temporary();
    if let Some(directory) = shared.context("cannot write in $TMPDIR")? {
        bail!(Refusal::usage(
            format!(
                "another copy of this job uses {} as its $TMPDIR, with the same process ids",
                directory.display()
            ),
            "set TMPDIR to a directory of this copy's own",
        ));
    }
    config.settings.vouched = (known.job, how.vouched);
    config.settings.rerun.journaled = how.journaled.map(|it| (known.job, it));
    config.awaited_job = how.awaited_job;
    config.settings.newest_known = how.newest;
    config.settings.heritage = match &config.archive {
        // No harm if this machine is joining that very run: it then finds a ledger, and founds none.
        Some(archive) if how.may_run_elsewhere && archive.is_in_use(&config.fence())? => {
            Some(Err(rerun::running_elsewhere(archive)))
        }
        _ => how.heritage.map(|it| it.map_err(|refusal| refusal.to_string())),
    };
    Ok(())
}

/// Going back gives up the newer commits, and the nodes find out only later whether a piece that they list is intact.
fn check_copies(config: &Config, known: &Record, snapshot: Epoch, are_all_here: bool) -> anyhow::Result<()> {
    let (layout, commit) = (&config.layout, known.kept(snapshot).expect("the caller has checked"));
    let is_archived = known.archive.as_ref().is_some_and(|archive| archive.holds(snapshot));
    let names = layout.node_names()?;
    for (block, piece) in known.shape.all_blocks().zip(&commit.pieces) {
        let name = PieceName { snapshot, block };
        let check =
            |store: &Path| Some((store.to_owned(), verify::check_copy(known, store, (name, piece.digest))?));
        let mut copies = Vec::from_iter(names.iter().filter_map(|node| check(&layout.pieces(node))));
        // On a cluster, what only the archive has is read by those who would give up the block's newest piece for it.
        let holds_newest = (known.commit.iter().flat_map(|newest| &newest.pieces[block.0 as usize].holders))
            .any(|holder| names.contains(holder));
        let needs_archive =
            are_all_here || (holds_newest && known.older.iter().all(|older| older.snapshot != snapshot));
        if is_archived && needs_archive && copies.iter().all(|(_, verdict)| verdict.is_err()) {
            copies.extend(
                config.archive.as_ref().and_then(|archive| check(&archive.store_of(known.job, name))),
            );
        }
        if copies.iter().any(|(_, verdict)| verdict.is_ok()) {
            continue;
        }
        if let Some((store, Err(reason))) = copies.first() {
            let cure = format!(
                "to try another machine's copy, remove {snapshot}-{block}.piece under {}",
                store.display()
            );
            bail!(cannot_go_back(snapshot, reason, (!needs_archive).then_some(cure)));
        }
        if needs_archive {
            bail!(cannot_go_back(snapshot, &format!("no copy of {name} is left"), None));
        }
    }
    Ok(())
}
