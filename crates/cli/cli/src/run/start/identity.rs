//! Makes sure that a stored job is this command's: that it has the same programs, and ran in the same directories.

use crate::arguments::Run;
use crate::refusal::Refusal;
use crate::run::programs;
use anyhow::{Context, bail};
use cutline_agent::{Config, say};
use cutline_protocol::Record;
use cutline_protocol::moves::Moves;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// `here` is the record in `--dir`, and `note` that in the archive. `config` takes over the job's own names.
pub(super) fn check(
    config: &mut Config,
    run: &Run,
    here: Option<&Record>,
    mut note: Option<&mut Record>,
) -> anyhow::Result<()> {
    here.into_iter().chain(note.as_deref()).try_for_each(|held| check_working_directory(config, held))?;
    if here.is_some_and(|here| here.working_directory.is_none() && !has_come_back(config, here)) {
        check_own_working_directory(config)?;
    }
    if let Some(held) = here.or(note.as_deref()) {
        check_not_copied(config, held)?;
        check_programs(config, held)?;
    }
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
    match note.zip(config.archive.as_ref()) {
        Some((note, archive)) if note.shape.command != config.settings.shape.command => {
            bail!(Refusal::usage(
                format!("{} is the archive of another job, `{}`", archive.0.display(), note.shape.command),
                "run that command, or choose another --archive",
            ))
        }
        _ => Ok(()),
    }
}

/// Comes before anything looks for the journals of the job in `--dir` or the archive, even to discard them.
pub(crate) fn adopt_moves(config: &mut Config, note: Option<&Record>) {
    let here = cutline_agent::records::newest_on_disk(&config.layout).ok().flatten();
    let Some(held) = note.into_iter().chain(&here).find(|it| it.moves.is_some()) else { return };
    config.settings.moves.clone_from(&held.moves);
    // The command may name its own directory, as in `$PWD/model`.
    let command = &mut config.settings.shape.command;
    let is_same =
        |it: &Moves| it.as_at_first(command.as_bytes()) == it.as_at_first(held.shape.command.as_bytes());
    if held.moves.as_ref().is_some_and(is_same) && !held.is_over() && !config.is_fresh {
        command.clone_from(&held.shape.command);
    }
}

/// No option overrides this. The nodes refuse such a directory too, but only after the shared files have been rolled back.
fn check_not_copied(config: &Config, held: &Record) -> anyhow::Result<()> {
    let copied = config.places_with_key(held.job, &held.secret, "").find_copied_directory();
    match copied.context("cannot read the undo journal")?.and_then(|it| it.explain()) {
        Some((cause, hint)) => bail!(Refusal::usage(cause, hint)),
        None => Ok(()),
    }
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
pub(crate) fn check_own_working_directory(config: &Config) -> anyhow::Result<()> {
    let earlier = config.layout.find_config()?;
    earlier.map_or(Ok(()), |earlier| require_directory(&config.working_folder, &earlier.working_folder))
}

/// For a `--dir` that holds a job. A `--wdir` of the same name may be a link that has been pointed at the next member of an ensemble.
pub(crate) fn check_program_folders(config: &Config) -> anyhow::Result<()> {
    let Some(earlier) = config.layout.find_config()? else { return Ok(()) };
    let pairs = config.programs.iter().zip(&earlier.programs);
    pairs
        .filter_map(|(ours, theirs)| ours.real_folder.as_ref().zip(theirs.real_folder.as_ref()))
        .try_for_each(|(ours, theirs)| require_directory(ours, theirs))
}

pub(crate) fn require_directory(ours: &Path, theirs: &Path) -> anyhow::Result<()> {
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    if theirs == ours || identity(theirs).is_some_and(|it| Some(it) == identity(ours)) {
        return Ok(());
    }
    bail!(Refusal::usage(
        format!(
            "the job that is saved here ran in {}, and this command is in {}",
            theirs.display(),
            ours.display()
        ),
        "a job can be moved or copied only with its hidden .cutline-* directories, and after a suspension that had the \
         time to list its files; so run the command there, or start anew here with --fresh or another --dir and --archive",
    ))
}

/// A snapshot holds the program's code, so a resumed job would go on running the old one.
fn check_programs(config: &mut Config, held: &Record) -> anyhow::Result<()> {
    let command = &mut config.settings.shape.command;
    let Some(changed) = programs::find_changed(&held.shape.command, command).filter(|_| !held.is_over())
    else {
        return Ok(());
    };
    let changed = changed.join(" and ");
    if !config.accepts_changed_inputs {
        bail!(Refusal::usage(
            format!(
                "the job is not resumed, because the program {changed} has been changed since it started"
            ),
            "--resume goes on with the old program, and --fresh starts anew",
        ));
    }
    say!("cutline: warning: {changed} has been changed; a snapshot goes on with the old program");
    command.clone_from(&held.shape.command);
    Ok(())
}
