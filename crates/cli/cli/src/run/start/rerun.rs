//! Decides whether the job in `--dir`, and the one in the archive, are over and make room for a new one.

use super::identity::{check_own_working_directory, require_directory};
use crate::refusal::Refusal;
use crate::run::folder;
use anyhow::Context;
use cutline_agent::{Archive, Config, LedgerChoice, ended, records};
use cutline_protocol::{EndedJob, LastHosts, Record, Rerun};

/// A command that starts later than this after the last one returned is not taken for the next line of the same script,
/// unless it is known to be.
const SCRIPT_STEP_MAX: std::time::Duration = std::time::Duration::from_secs(120);

/// Empties `--dir` of a job that is over, and tells `config` what came before. The directory must be locked.
///
/// Returns the archive's `note`, unless that job is over too.
pub(crate) fn make_room(
    config: &mut Config,
    note: Option<Record>,
    once: bool,
) -> anyhow::Result<Option<Record>> {
    let (dir, script) = (config.layout.0.display().to_string(), ended::script());
    let unwritable = || format!("cannot start a new job in {dir}; remove it, or choose another --dir");
    let mut here =
        records::newest_on_disk(&config.layout).with_context(|| format!("cannot resume the job in {dir}"))?;
    if cutline_private::exists(&config.layout.exit_code_returned()).with_context(unwritable)? {
        note_returned_end(config, here.as_mut(), once).with_context(unwritable)?;
    }
    here.iter().filter(|_| !once).try_for_each(|here| check_not_late_spare(config, here, note.as_ref()))?;
    if let Some(record) = &mut here
        && let Some(over) = find_end(config, record, note.as_ref(), once).with_context(unwritable)?
    {
        ended::add(&config.layout, over).with_context(unwritable)?;
        folder::empty(config).with_context(unwritable)?;
        here = None;
    }
    forget_streams_of_refused_job(config, here.as_ref(), note.as_ref()).with_context(unwritable)?;
    if here.is_none() && note.as_ref().is_none_or(Record::is_over) {
        forget_input_of_other_command(config).with_context(unwritable)?;
    }
    let last_hosts = last_hosts(config, note.as_ref()).with_context(unwritable)?;
    config.settings.rerun.earlier_runs =
        config.earlier_runs().context("cannot read where the last run's files are")?;
    if once {
        config.settings.rerun.last_hosts = last_hosts;
        return Ok(note);
    }
    config.ended = ended::read(&config.layout).with_context(unwritable)?;
    let seen = config.ended.iter().map(|entry| entry.ended).collect();
    let is_same_script = script.is_some() && config.ended.last().is_some_and(|last| last.script == script);
    let is_next_in_script =
        is_same_script || ended::age(&config.layout).is_some_and(|age| age < SCRIPT_STEP_MAX);
    let rest = std::mem::take(&mut config.settings.rerun);
    config.settings.rerun = Rerun { is_allowed: true, seen, is_next_in_script, last_hosts, ..rest };
    let Some((note, archive)) = note.zip(config.archive.as_ref()) else { return Ok(None) };
    // The last job's coordinator may still be writing its last note.
    let over = (config.settings.rerun.seen.iter().copied().find(|ended| ended.job == note.job))
        .or(note.ended().filter(|_| note.gives_way_to(&config.settings.shape)));
    let Some(over) = over.filter(|over| here.as_ref().is_none_or(|here| here.job != over.job)) else {
        return Ok(Some(note));
    };
    // Its note stays until the new job writes one: this machine may be a late one, which founds nothing.
    config.settings.rerun.archived = Some((over, note.term));
    if here.is_none() {
        config.give_up(over.job);
        archive
            .remove_pieces(over.job)
            .with_context(|| format!("cannot write in {}", archive.0.display()))?;
    }
    Ok(None)
}

/// A machine that has only seen the job suspended may have been given the next segment, or be a spare that comes late to
/// the run that has finished it. Where the spares alone could run a job, either guess can give a wrong result.
fn check_not_late_spare(config: &Config, here: &Record, note: Option<&Record>) -> anyhow::Result<()> {
    let settings = &config.settings;
    let has_missed_end = here.is_suspended
        && here.exit_code.is_none()
        && here.shape == settings.shape
        && note.is_some_and(|note| note.job == here.job && note.exit_code == Some(0));
    // The group's own etcd needs a majority of the machines.
    let can_run_alone =
        matches!(config.ledger, LedgerChoice::Site { .. }) && settings.spares >= settings.shape.blocks;
    if has_missed_end && can_run_alone && !config.layout.exit_code_pending().try_exists()? {
        anyhow::bail!(Refusal::usage(
            "the job that was suspended here has finished on other machines, and cutline cannot tell whether this \
             command is meant for it or for a new run",
            "add --once to get its exit code, or --fresh to run it again",
        ));
    }
    Ok(())
}

/// The last command has returned 0, and could not write that down.
fn note_returned_end(config: &Config, here: Option<&mut Record>, once: bool) -> std::io::Result<()> {
    match here {
        Some(here) => {
            here.exit_code = Some(0);
            records::mark_finished(&config.layout, here.job)
        }
        // By ssh, the hosts know of the end for as long as the key stays.
        None if once => Ok(()),
        None => folder::empty(config),
    }
}

/// A command that is given no standard input goes on with the last one's, which is right only for the same job. One that
/// has found no machines leaves its input, and no record.
fn forget_input_of_other_command(config: &Config) -> std::io::Result<()> {
    let earlier = config.layout.find_config().ok().flatten();
    let is_same = earlier.is_some_and(|it| it.settings.shape.command == config.settings.shape.command);
    if is_same || std::env::var_os(cutline_agent::output::INPUT_GOES_ON).is_some() {
        return Ok(());
    }
    let spool = config.layout.input_spool();
    [spool.with_extension("end"), spool].iter().try_for_each(|path| folder::remove(path))
}

/// For `--once`: the exit code of the archive's job, if that is over and `--dir` has since been taken by an unfinished one
/// with another archive. A restarted script must get past this segment to resume that one, which is left as it is.
pub(crate) fn find_earlier_segment(config: &Config, note: Option<&Record>) -> anyhow::Result<Option<i32>> {
    let is_ours = |note: &&Record| note.is_over() && note.shape.command == config.settings.shape.command;
    let Some(note) = note.filter(is_ours) else { return Ok(None) };
    let is_taken = config.layout.find_config()?.is_some_and(|later| later.archive != config.archive)
        && records::newest_on_disk(&config.layout)?
            .is_none_or(|here| here.job != note.job && !here.is_over());
    let theirs = note.working_directory.as_deref().filter(|_| is_taken);
    theirs.map_or(Ok(()), |theirs| require_directory(&config.working_folder, theirs.as_ref()))?;
    Ok(note.exit_code.filter(|_| is_taken))
}

/// See [`Rerun::last_hosts`]. Under Slurm, only the archive knows them.
fn last_hosts(config: &Config, note: Option<&Record>) -> std::io::Result<LastHosts> {
    let hosts = match note.filter(|note| note.is_over()) {
        Some(note) => note.last_hosts(),
        None => ended::last_hosts(&config.layout)?,
    };
    Ok(hosts_to_keep(config, hosts))
}

/// The last job's `hosts`, if they matter to this one.
pub(crate) fn hosts_to_keep(config: &Config, hosts: LastHosts) -> LastHosts {
    let has_own_files = config.has_own_working_directory() || !config.local_folders.is_empty();
    if has_own_files { hosts } else { LastHosts::default() }
}

/// For `--fresh`: the job in `--dir`, if it ran where this one will. Machines that still hold it may then give it up.
pub(crate) fn find_discarded(config: &Config) -> Option<cutline_protocol::JobId> {
    // Without the name, they keep it and wait.
    let here = cutline_agent::runtime::Label::in_directory(&config.layout)?;
    check_own_working_directory(config).ok().map(|()| here.job.id())
}

/// For `--fresh` on a cluster. Returns the archive's `note` if that job has succeeded, and so has nothing to discard.
///
/// Nothing is removed here, because every machine runs this command, also one that joins a running job later. A new
/// job's first note takes the place of the old one's, and only then do the old snapshots go.
pub(crate) fn discard_archived_job(
    config: &mut Config,
    note: Option<Record>,
) -> anyhow::Result<Option<Record>> {
    let has_succeeded = note.as_ref().is_some_and(|note| note.exit_code == Some(0));
    let is_settled = has_succeeded || config.settings.rerun.archived.is_some();
    let Some(archive) = config.archive.clone().filter(|_| !is_settled) else { return Ok(note) };
    let term = archive.newest_term().with_context(|| format!("cannot read {}", archive.0.display()))?;
    let Some(term) = term else { return Ok(None) };
    // A note that cannot be read names no job.
    let job = note.as_ref().map(|note| note.job).or_else(|| archive.label().map(|it| it.job.id()));
    config.settings.rerun.archived = Some((EndedJob::discarded(job.unwrap_or_default()), term));
    if note.as_ref().is_none_or(Record::may_be_running) && archive.is_in_use(&config.fence())? {
        // No harm if this machine is joining that very run: it then finds a ledger, and founds none.
        config.settings.heritage = Some(Err(running_elsewhere(&archive)));
    } else if let Some(job) = job {
        config.give_up(job);
    }
    Ok(None)
}

/// For a `--fresh` that discards the archive at once. Call it while `--dir` still holds its job.
pub(crate) fn require_unused(config: &Config, archive: &Archive) -> anyhow::Result<()> {
    // If that job's command were running, `--dir` would be locked. Any other run is watched for.
    let here = records::newest_on_disk(&config.layout).ok().flatten();
    Ok(archive.require_unused(here.map(|here| here.claim), &config.fence())?)
}

pub(crate) fn running_elsewhere(archive: &Archive) -> String {
    cutline_agent::ArchiveError::InUse(archive.0.clone()).to_string()
}

/// A job that was refused before any commit starts from the beginning, so it prints all its lines again and reads this
/// command's standard input.
fn forget_streams_of_refused_job(
    config: &Config,
    here: Option<&Record>,
    note: Option<&Record>,
) -> std::io::Result<()> {
    if here.is_some_and(|here| here.is_refused) {
        let spool = config.layout.input_spool();
        let paths = [spool.with_extension("end"), spool, config.layout.printed_marks()];
        paths.iter().try_for_each(|path| folder::remove(path))?;
    }
    let refused = config.archive.as_ref().zip(note.filter(|note| note.is_refused));
    refused.map_or(Ok(()), |(archive, note)| archive.remove_printed(note.job))
}

/// How the job in `--dir` ended, if it has and this command is not meant for it.
fn find_end(
    config: &Config,
    here: &mut Record,
    note: Option<&Record>,
    once: bool,
) -> std::io::Result<Option<EndedJob>> {
    let (layout, shape) = (&config.layout, &config.settings.shape);
    if let Some(ended) = note.and_then(|note| note.earlier_job(here.job)) {
        return Ok(Some(ended));
    }
    if here.is_refused && config.given_up_job() == Some(here.job) {
        return Ok(here.ended());
    }
    let finished_note = note.filter(|note| note.job == here.job && note.exit_code == Some(0));
    let is_other_command = here.shape.command != shape.command;
    if here.exit_code != Some(0)
        && (finished_note.is_some()
            || (is_other_command && cutline_agent::has_finished_elsewhere(config, here)))
    {
        records::mark_finished(layout, here.job)?;
        here.exit_code = Some(0);
    }
    let is_other_archive = config.archive.is_some()
        && layout.find_config()?.is_some_and(|earlier| earlier.archive != config.archive);
    // Otherwise the last command was killed at the very end, or was away. Its caller is still owed the exit code.
    let was_returned = !layout.exit_code_pending().try_exists()?
        || finished_note.is_some_and(|note| note.allocation > here.allocation);
    let is_for_new_job = is_other_archive || (!once && (was_returned || here.shape != *shape));
    Ok(here.ended().filter(|_| is_for_new_job && here.gives_way_to(shape)))
}
