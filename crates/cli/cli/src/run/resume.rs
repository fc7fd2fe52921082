//! Decides what a run starts from: the beginning, the state in `--dir`, or the archive.

use super::earlier_step::{self, Verdict};
use super::folder::{self, Claim};
use super::{cleanup, programs, rerun};
use crate::arguments::{Origin, Output, Run};
use crate::exit::NotIntact;
use crate::verify;
use anyhow::{Context, bail, ensure};
use cutline_agent::say;
use cutline_agent::{Archive, ArchiveError, Config, Layout, LedgerChoice, records};
use cutline_protocol::{Epoch, PieceName, Record};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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
    config.archive_location = config.archive.as_ref().and_then(|it| it.location().ok());
    let is_being_claimed = look_at_claims(config, run, note.as_ref())?;
    let (note, objection) = match earlier_step::judge(config, note.as_ref(), run.from)? {
        Verdict::Ignore => (note, None),
        Verdict::Resume(record) => {
            config.settings.resumes_from_disks = true;
            config.settings.falls_back_on_archive = run.from == Some(Origin::Archive);
            (Some(*record), None)
        }
        Verdict::Refuse(reason) if config.is_local() => return Err(NotIntact(reason).into()),
        // This may be the only machine that lacks the mount. It can still join the others.
        Verdict::Refuse(reason) => (note, Some(reason)),
    };
    let start = choose_start(config, run, note)?;
    let rival = config.archive.as_ref().filter(|_| is_being_claimed).map(rerun::running_elsewhere);
    if let Some(reason) = rival.or(objection) {
        config.settings.heritage = Some(Err(reason));
    }
    Ok(start)
}

/// A commit that the archive has taken no note of since `note`.
pub(super) fn find_unnoted_commit(config: &Config, note: &Record) -> std::io::Result<Option<Epoch>> {
    let named = config.archive.as_ref().map(Archive::unnoted_commit).transpose()?.flatten();
    Ok(named.max(config.fence().commit_after(note)))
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

fn choose_start(config: &mut Config, run: &Run, note: Option<Record>) -> anyhow::Result<Start> {
    config.settings.rerun.discarded = run.fresh.then(|| rerun::find_discarded(config)).flatten();
    let lock = folder::occupy(config, run.fresh)?;
    crate::handover::convert_finished_job(config)?;
    if let Some(code) = rerun::find_earlier_segment(config, note.as_ref().filter(|_| run.once && !run.fresh))?
    {
        return Ok(Start::HasFinished(code, None));
    }
    let mut note = rerun::make_room(config, note, run.once)?;
    if run.fresh && run.cluster.nodes.is_some() {
        note = rerun::discard_archived_job(config, note)?;
    }
    let here = records::newest_on_disk(&config.layout)?;
    config.settings.working_directory =
        config.working_folder.to_str().filter(|_| !config.has_own_working_directory()).map(String::from);
    if let Some(archive) = config.archive.as_ref().filter(|_| run.once && !run.fresh && here.is_none())
        && let Some(ended) = archive.unnoted_end()?
    {
        ensure!(
            ended.command_hash == config.settings.command_hash(),
            "{} is the archive of another job, which has ended; leave --once out, or choose another --archive",
            archive.0.display()
        );
        return Ok(Start::HasFinished(ended.exit_code, None));
    }
    here.iter().chain(&note).try_for_each(|held| check_working_directory(config, held))?;
    if here.as_ref().is_some_and(|here| here.working_directory.is_none() && !has_come_back(config, here)) {
        check_own_working_directory(config)?;
    }
    here.as_ref().or(note.as_ref()).map_or(Ok(()), |held| check_programs(config, held))?;
    if here.is_some() {
        check_program_folders(config)?;
    } else if run.start_anywhere {
        note.iter_mut().for_each(|note| note.directories = None);
    } else {
        // An empty `--dir` does not say where the job ran, so only the job's record can.
        config.settings.directories = config.directories();
        let theirs = note.as_ref().and_then(|note| note.directories.as_ref());
        if let Some(reason) = theirs.and_then(|theirs| theirs.objection(&config.settings.directories)) {
            bail!(reason);
        }
    }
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
        records::forget_ledger(&config.layout)
            .with_context(|| format!("cannot write in {}", config.layout.0.display()))?;
        claim.record = None;
    }
    let Some(known) = claim.record.as_ref().or(note.as_ref()) else {
        ensure!(
            !matches!(run.from, Some(Origin::Snapshot(_))) || run.cluster.nodes.is_some(),
            "there is no snapshot to go back to; leave --from out"
        );
        if let Some(archive) = config.archive.as_ref().filter(|_| run.once) {
            archive.check_takes_names().with_context(|| {
                format!(
                    "cannot write in {}, where --once has to find that the job has run; make room there",
                    archive.0.display()
                )
            })?;
        }
        if run.cluster.nodes.is_none() {
            check_new_local_job(config)?;
            if config.archive.is_none() {
                claim.exclude_copies(config)?;
            }
        }
        // This machine knows nothing of the job, but may come to coordinate it.
        if let Some(Origin::Snapshot(snapshot)) = run.from {
            config.settings.from = Some(snapshot);
        }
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
        cleanup::catch_up(config, known);
        if let Some(archive) = &config.archive
            && note.as_ref().is_some_and(|note| note.job == known.job && note.exit_code.is_none())
            && known.exit_code == Some(0)
        {
            // It was out of reach at the end. If it still takes nothing, the warning about its snapshots stands.
            let _ = archive.note_end_by_name(known);
        }
        return Ok(Start::HasFinished(cleanup::finish(config, Some(known.job), code)?, kept));
    }
    if let Some(mark) = config.find_given_up(known.job).context("cannot read the undo journal")? {
        let place = config.layout.0.display();
        let archive = config.archive.as_ref().map_or(String::new(), |it| format!(" and {}", it.0.display()));
        return Err(NotIntact(format!(
            "the job that is saved here has been given up by a --fresh of the same command elsewhere, and its files \
             are now that run's; to go on with that run, remove {place}{archive}, and resume it where it ran; to \
             resume this one after all, remove {}",
            mark.display()
        ))
        .into());
    }
    if let Some(archive) = config.archive.as_ref().filter(|_| run.step_back || is_going_back(run, known)) {
        config.settings.vouched = (known.job, crate::vouching::vouched_in(archive, known.job)?);
    }
    if let Some(Origin::Snapshot(snapshot)) = run.from.filter(|_| is_going_back(run, known)) {
        let vouched = known.stalls.vouched.max(config.settings.vouched.1);
        // One that has been dropped for a script's sake gets that reason too.
        let is_vouched_away = known.kept(snapshot).is_some() || config.archive.is_some();
        if let Some(reason) =
            cutline_protocol::wait::objection_to_retreat(snapshot, vouched).filter(|_| is_vouched_away)
        {
            return Err(NotIntact(reason).into());
        }
        let offered = known.all_kept().map(|commit| commit.snapshot).filter(|&it| it >= vouched);
        ensure!(
            known.kept(snapshot).is_some(),
            "snapshot {snapshot} was not kept; --from can be one of: {}",
            Vec::from_iter(offered.map(|it| it.to_string())).join(", ")
        );
        if snapshot != known.restore_point() {
            ensure!(
                run.output != Output::Committed,
                "--from {snapshot} undoes commits, whose lines --output committed has printed as final; leave one of \
                 the two out"
            );
            check_copies(config, known, snapshot, run.cluster.nodes.is_none())?;
            let places = config.places_with_key(known.job, &known.secret, "");
            // The rollback's own advice is for a job that has no other snapshot.
            places.check_undo_records(snapshot, known.incarnation).map_err(|error| {
                let error = error.to_string();
                cannot_go_back(snapshot, error.split("; ").next().unwrap_or_default())
            })?;
        }
        config.settings.from = Some(snapshot);
    } else if let Some(Origin::Snapshot(snapshot)) =
        run.from.filter(|it| *it != Origin::Snapshot(known.restore_point()))
    {
        say!(
            "cutline: the job has gone back to snapshot {snapshot} before, and does so only once, to keep the \
             work done since; it resumes from its newest commit"
        );
    }
    if let Some(journal) =
        config.find_stale_shared_journal(known.job).context("cannot read the undo journal")?
    {
        return Err(NotIntact(format!(
            "the undo journal {} is older than the job's files; if it or the archive has come from a backup, put back \
             the newest, and otherwise start again with --fresh",
            journal.display()
        ))
        .into());
    }
    let journaled = config.places_with_key(known.job, &known.secret, "").newest_incarnation();
    config.settings.rerun.journaled =
        journaled.context("cannot read the undo journal")?.map(|it| (known.job, it));
    if run.cluster.nodes.is_none() && config.archive.is_none() {
        claim.exclude_copies(config)?;
    }
    config.awaited_job = note.as_ref().filter(|note| note.ended().is_none()).map(|note| note.job);
    let unnoted = note.as_ref().map(|note| find_unnoted_commit(config, note)).transpose()?.flatten();
    let may_be_running = claim.record.is_none() && note.as_ref().is_some_and(Record::may_be_running);
    config.settings.heritage = match &config.archive {
        // No harm if this machine is joining that very run: it then finds a ledger, and founds none.
        Some(archive) if may_be_running && archive.is_in_use(&config.fence())? => {
            Some(Err(rerun::running_elsewhere(archive)))
        }
        _ => note.map(|note| inherit(note, unnoted, run.from, config.settings.resumes_from_disks)),
    };
    Ok(Start::Go(Box::new(claim)))
}

/// The journal is what shows that a `--dir` or an archive is missing or older than the job's files, so it lies in neither.
fn check_new_local_job(config: &Config) -> anyhow::Result<()> {
    ensure!(
        config.find_shared_journal(Default::default()).is_some(),
        "the undo journal has no place in {} or in $HOME; name the directory of the job's output with --shared",
        config.working_folder.display()
    );
    // The nodes would find this too, but only after they have made a journal of their own.
    config.objection_to_new_job().map_or(Ok(()), |objection| {
        Err(NotIntact(format!(
            "{objection}; to run another job beside it, tell the two apart with --env NAME=VALUE"
        ))
        .into())
    })
}

/// A snapshot names its files by their whole paths. In a copy of the run's directory, it would change the original's.
fn check_working_directory(config: &mut Config, held: &Record) -> anyhow::Result<()> {
    let Some(theirs) = &held.working_directory else { return Ok(()) };
    require_directory(&config.working_folder, theirs.as_ref())?;
    // One directory may be mounted at two paths. The job keeps its name for it.
    config.settings.working_directory.iter_mut().for_each(|ours| ours.clone_from(theirs));
    Ok(())
}

/// Whether the last command was refused for its directory, and this one is where the job has run.
fn has_come_back(config: &Config, here: &Record) -> bool {
    let is_known = |it: &Config| here.known_paths.include(&cutline_agent::known_paths(it));
    is_known(config) && config.layout.find_config().is_ok_and(|last| last.is_some_and(|it| !is_known(&it)))
}

/// For a `--dir` that holds a job. On machines' own disks each has its own path, which the record does not know.
pub(super) fn check_own_working_directory(config: &Config) -> anyhow::Result<()> {
    let earlier = config.layout.find_config()?;
    earlier.map_or(Ok(()), |earlier| require_directory(&config.working_folder, &earlier.working_folder))
}

/// Likewise. A `--wdir` of the same name may be a link that has been pointed at the next member of an ensemble.
pub(super) fn check_program_folders(config: &Config) -> anyhow::Result<()> {
    let Some(earlier) = config.layout.find_config()? else { return Ok(()) };
    let pairs = config.programs.iter().zip(&earlier.programs);
    pairs
        .filter_map(|(ours, theirs)| ours.real_folder.as_ref().zip(theirs.real_folder.as_ref()))
        .try_for_each(|(ours, theirs)| require_directory(ours, theirs))
}

pub(super) fn require_directory(ours: &Path, theirs: &Path) -> anyhow::Result<()> {
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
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
    say!("cutline: warning: {changed} has been changed; a snapshot goes on with the old program");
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
        || cutline_agent::has_gone_on(note, here)
        || (note.allocation == here.allocation && has_own_etcd && is_all_archived)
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
        let is_missing = needs_archive && copies.is_empty();
        let trouble = match copies.iter().find_map(|(store, verdict)| Some((store, verdict.as_ref().err()?)))
        {
            _ if copies.iter().any(|(_, verdict)| verdict.is_ok()) => continue,
            Some((store, reason)) if !needs_archive => format!(
                "{reason}; to try another machine's copy, remove {snapshot}-{block}.piece under {}",
                store.display()
            ),
            Some((_, reason)) => reason.clone(),
            None if is_missing => format!("no copy of {name} is left"),
            None => continue,
        };
        return Err(cannot_go_back(snapshot, &trouble).into());
    }
    Ok(())
}

fn cannot_go_back(snapshot: Epoch, trouble: &str) -> NotIntact {
    NotIntact(format!(
        "cannot go back to snapshot {snapshot}: {trouble}; without --from the job resumes as it is"
    ))
}

fn is_going_back(run: &Run, known: &Record) -> bool {
    matches!(run.from, Some(Origin::Snapshot(snapshot)) if !known.has_gone_back_to(snapshot))
        && known.exit_code != Some(0)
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
fn inherit(
    mut note: Record,
    unnoted: Option<Epoch>,
    from: Option<Origin>,
    is_on_disks: bool,
) -> Result<Record, String> {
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
    Err(format!(
        "the archive holds {held}, but snapshot {newest} was committed on the job's last machines; \
         run there with their --dir (under Slurm, ask for the same nodes), or give up the work in between with --from archive"
    ))
}
