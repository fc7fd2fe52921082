//! Hands a command over to the build that started its job. See [`cutline_agent::runtime`].
//!
//! This comes before anything is locked, written or removed. If it misses a job, the command is refused further on: no
//! build opens another's unfinished record, or talks to its nodes.

pub(crate) mod peers;
pub(crate) mod ssh;

use crate::arguments::Run;
use crate::refusal::Refusal;
use anyhow::{Context, anyhow};
use cutline_agent::runtime::{self, Label, Runtime, released, storage};
use cutline_agent::{Archive, Config, Layout, LedgerChoice, records, say};
use cutline_files::Unfinished;
use cutline_protocol::JobId;
use std::ffi::OsString;
use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

pub(crate) const VERSION: &str = env!("VERSION_AND_COMMIT");
/// The path of the installed command that has handed over. Builds tell each other this, so the name is frozen.
pub(crate) const HANDED_OVER_BY: &str = "CUTLINE_HANDED_OVER_BY";

static ORIGIN: OnceLock<Origin> = OnceLock::new();

struct Origin {
    installed_command: PathBuf,
    /// An earlier command has chosen this build for the job.
    is_chosen: bool,
}

/// # Safety
/// The process must have only one thread.
pub(crate) unsafe fn load_runtime(starts_ranks: bool) {
    let handed_over_by = std::env::var_os(HANDED_OVER_BY).map(PathBuf::from);
    // SAFETY: there is one thread.
    let is_inherited = unsafe {
        std::env::remove_var(HANDED_OVER_BY);
        runtime::load_own(VERSION, starts_ranks)
    };
    ORIGIN.get_or_init(|| Origin {
        is_chosen: is_inherited || handed_over_by.is_some(),
        installed_command: handed_over_by.or(std::env::current_exe().ok()).unwrap_or("cutline".into()),
    });
}

/// The command that the user ran, also where that has handed over to a job's own build. Other machines are to run this one.
pub(crate) fn installed_command() -> &'static Path {
    &origin().installed_command
}

fn origin() -> &'static Origin {
    ORIGIN.get().expect("the runtime is loaded first")
}

/// For a command about the job in `dir`, which may be an archive. Returns only if this build is to answer.
pub(crate) fn before_using(dir: &Path) -> anyhow::Result<()> {
    hand_over_if(dir, |label| label.job.exit_code.is_none())
}

/// For one that shows a finished job too. The release can read all of its own, where this build has only the label.
pub(crate) fn before_showing(dir: &Path) -> anyhow::Result<()> {
    hand_over_if(dir, |label| label.job.exit_code.is_none() || label.runtime == released::NAME)
}

fn hand_over_if(dir: &Path, needs_its_build: impl Fn(&Label) -> bool) -> anyhow::Result<()> {
    let Ok(dir) = std::path::absolute(dir) else { return Ok(()) };
    let (layout, archive) = (Layout(dir.clone()), Archive(dir.clone()));
    let build = match label_in(&layout, None, None).or_else(|| archive.label()) {
        Some(label) => needs_its_build(&label).then(|| label.into()),
        None => find_unrecorded(&layout),
    };
    build.map_or(Ok(()), |build| hand_over(&build, &[&dir], &[], true))
}

/// For a `cutline run` that may resume. Returns only if this build is to run the job.
pub(crate) fn before_running(run: &Run, dirs: &[PathBuf], archive: Option<&Path>) -> anyhow::Result<()> {
    let archive = archive.and_then(|it| std::path::absolute(it).ok()).map(Archive);
    let noted = archive.as_ref().and_then(Archive::label);
    let layouts = Vec::from_iter(dirs.iter().filter_map(|it| std::path::absolute(it).ok()).map(Layout));
    let unfinished = |label: Label| label.job.exit_code.is_none().then(|| label.into());
    let key_file = run.cluster.key.as_deref().filter(|_| run.etcd.is_empty());
    let here = layouts.iter().find_map(|layout| {
        let build =
            label_in(layout, noted.as_ref(), key_file).map_or_else(|| find_unrecorded(layout), unfinished);
        build.map(|build| (build, &*layout.0))
    });
    let archive = archive.as_ref().map(|it| &*it.0);
    // An earlier build may have stayed on this machine only because of those, and would not find its job without them.
    let variables =
        if here.is_some() { crate::run::slurm_queries::uncorrected_variables() } else { Vec::new() };
    let Some((build, place)) = here.or(noted.and_then(unfinished).zip(archive)) else { return Ok(()) };
    if is_to_answer(&build) {
        return Ok(());
    }
    build.job.map_or(Ok(()), |job| refuse_given_up(job, &run.files.shared))?;
    let places = [place].into_iter().chain(archive).chain(layouts.iter().map(|it| &*it.0));
    hand_over(&build, &Vec::from_iter(places), &variables, crate::run::may_swap_mpi(run))
        .map_err(|error| anyhow!("{error:#}; --fresh discards the job"))
}

/// Earlier releases do not know the marks that `--fresh` leaves on another `--dir`'s job.
fn refuse_given_up(job: JobId, shared: &[PathBuf]) -> anyhow::Result<()> {
    let usual = [std::env::current_dir().ok(), std::env::var_os("HOME").map(PathBuf::from)];
    for folder in usual.iter().flatten().chain(shared) {
        match cutline_private::with_retries(|| Unfinished::find_mark_in(folder, job)) {
            Ok(Some(mark)) => return Err(Refusal::from(Unfinished::objection_to_resume(&mark)).into()),
            Err(error) if cutline_protocol::is_io_failure(&error) => {
                return Err(error).context("cannot read the undo journal");
            }
            _ => {}
        }
    }
    Ok(())
}

struct Build {
    job: Option<JobId>,
    digest: String,
    version: String,
}

impl From<Label> for Build {
    fn from(label: Label) -> Self {
        Self { job: Some(label.job.id()), digest: label.runtime, version: label.version }
    }
}

/// With the job's exit code also if this machine has missed the end, or could not write it down. The archive's
/// label, `noted`, may tell of that end. So may the note that the machines of a cluster leave under its `key_file`.
fn label_in(layout: &Layout, noted: Option<&Label>, key_file: Option<&Path>) -> Option<Label> {
    let mut label = Label::in_directory(layout)?;
    let missed = noted.and_then(|it| it.job.exit_code_of(&label.job)).or_else(|| {
        let key_file = key_file.filter(|_| label.job.exit_code.is_none() && !label.is_own())?;
        cutline_agent::has_succeeded_by_note(key_file, label.job.id()).then_some(0)
    });
    label.job.exit_code =
        label.job.exit_code.or(missed).or(layout.exit_code_returned().exists().then_some(0));
    Some(label)
}

/// A `--dir` has no record while its command waits for other nodes, nor while its job runs on hosts that ssh reaches.
fn find_unrecorded(layout: &Layout) -> Option<Build> {
    let is_by_ssh = layout.hosts_name().exists() && layout.local_key().exists();
    if layout.exit_code_returned().exists() || !(is_by_ssh || layout.is_in_use()) {
        return None;
    }
    if let Ok(Runtime { manifest, .. }) = Runtime::open(&layout.runtime()) {
        return Some(Build { job: None, digest: manifest.digest(), version: manifest.version().into() });
    }
    // No later build writes this key.
    read_config(layout)?.get("library_folder")?;
    Some(Build { job: None, digest: released::NAME.into(), version: released::NAME.into() })
}

fn read_config(layout: &Layout) -> Option<serde_json::Value> {
    serde_json::from_slice(&cutline_private::read_file(&layout.config()).ok()?).ok()
}

fn is_to_answer(build: &Build) -> bool {
    origin().is_chosen || runtime::own().is_ok_and(|own| own.manifest.digest() == build.digest)
}

/// The job is in the first of `places`, and its runtime in any.
fn hand_over(
    build: &Build,
    places: &[&Path],
    variables: &[(String, OsString)],
    may_swap_mpi: bool,
) -> anyhow::Result<()> {
    if is_to_answer(build) {
        return Ok(());
    }
    let failure = find_command(build, places)
        .map_or_else(|error| error, |command| exec(&command, variables, may_swap_mpi));
    let (place, version) = (places[0].display(), &build.version);
    Err(failure
        .context(format!("the job in {place} needs the version of cutline that started it, {version}")))
}

fn find_command(build: &Build, places: &[&Path]) -> anyhow::Result<PathBuf> {
    if build.digest == released::NAME {
        return Ok(released::command()?);
    }
    let mut failure = "the job has no copy of it".to_owned();
    for directory in places.iter().flat_map(|place| storage::directories_in(place)) {
        let runnable =
            |it: Runtime| (it.manifest.digest() == build.digest).then(|| it.make_runnable()).transpose();
        match Runtime::open(&directory).and_then(runnable) {
            Ok(Some(command)) => return Ok(command),
            Ok(None) => {}
            Err(error) => failure = format!("the copy in {} cannot be used ({error})", directory.display()),
        }
    }
    Err(anyhow!("{failure}; run the command from an install of that version"))
}

/// Becomes `command`, with the same arguments.
fn exec(command: &Path, variables: &[(String, OsString)], may_swap_mpi: bool) -> anyhow::Error {
    let mut arguments = std::env::args_os().skip(1).peekable();
    // `run` tells from the size of a log whether the shell has emptied it, so nothing may be written there before.
    if arguments.peek().is_some_and(|it| it == "run") && std::io::stderr().is_terminal() {
        say!("cutline: the job goes on with the build that started it, {}", command.display());
    }
    let mut command = Command::new(command);
    command.envs(variables.iter().cloned());
    // The release would leave the variable in its ranks' environment.
    if !released::command().is_ok_and(|released| released == command.get_program()) {
        let version =
            || Command::new(command.get_program()).arg("--version").output().ok().map(|it| it.stdout);
        let installed = installed_command_for(version, installed_command(), may_swap_mpi);
        command.env(HANDED_OVER_BY, installed);
    }
    anyhow!(command.args(arguments).exec()).context(format!("cannot run {}", command.get_program().display()))
}

/// The release 882756b8 looks for the bundled MPIs beside that command, under a name that later installs do not use.
/// It also runs that command on other machines, which may lack the stand-in.
fn installed_command_for(
    version: impl Fn() -> Option<Vec<u8>>,
    installed: &Path,
    may_swap_mpi: bool,
) -> PathBuf {
    let lib = installed.ancestors().nth(2).unwrap_or("/".as_ref()).join("lib/cutline");
    let stand_in = lib.join("882756b8/bin/cutline");
    let is_needed = may_swap_mpi
        && !lib.join("mpi").exists()
        && stand_in.exists()
        && version().is_some_and(|it| String::from_utf8_lossy(&it).contains("882756b"));
    if is_needed { stand_in } else { installed.into() }
}

/// Rewrites what another build's finished job has left in the locked `--dir`, as far as the next job depends on it.
pub(crate) fn convert_finished_job(config: &Config) -> anyhow::Result<()> {
    let layout = &config.layout;
    let Some(stored) = Label::in_directory(layout).filter(|it| !it.is_own()) else { return Ok(()) };
    // Beside a site's etcd, a machine that has missed the end may be a late spare, which only its own build can tell.
    let may_ask = !matches!(config.ledger, LedgerChoice::Site { .. });
    let noted = config.archive.as_ref().filter(|_| may_ask).and_then(Archive::label);
    let label = label_in(layout, noted.as_ref(), may_ask.then_some(&config.key_file));
    let Some(label) = label.filter(|it| it.job.exit_code.is_some()) else { return Ok(()) };
    let unwritable = || format!("cannot write in {}", layout.0.display());
    // Without these, `--once` would take the finished job for one with another archive or directory.
    if let Some(old) = read_config(layout).filter(|_| matches!(layout.find_config(), Ok(None))) {
        let (mut earlier, path) = (config.clone(), |it: &serde_json::Value| it.as_str().map(PathBuf::from));
        earlier.archive = path(&old["archive"]).map(Archive);
        earlier.working_folder = path(&old["working_folder"]).unwrap_or_default();
        for (index, program) in earlier.programs.iter_mut().enumerate() {
            program.real_folder = path(&old["programs"][index]["real_folder"]);
        }
        layout.write_config(&earlier).with_context(unwritable)?;
    }
    if stored.job.exit_code.is_none() {
        records::replace_by_finished(layout, &label).with_context(unwritable)?;
    }
    Ok(())
}

/// Call it before a node starts in the locked `--dir`. A full disk stops no job, and this build needs no copy of itself.
pub(crate) fn store_runtime(layout: &Layout) {
    if let Err(error) = runtime::own().and_then(|own| own.store(&layout.runtime())) {
        say!(
            "cutline: warning: cannot keep a copy of cutline in {}: {error}; keep this install until the job has ended",
            layout.0.display()
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_882756b8_is_told_of_the_stand_in_and_only_if_its_own_mpis_are_not_there() {
        let prefix = tempfile::tempdir().unwrap();
        let [installed, stand_in, mpis] =
            ["bin/cutline", "lib/cutline/882756b8/bin/cutline", "lib/cutline/mpi"]
                .map(|it| prefix.path().join(it));
        std::fs::create_dir_all(&stand_in).unwrap();
        assert_eq!(installed_command_for(|| Some("0.1.0 (882756b8)".into()), &installed, true), stand_in);
        assert_eq!(installed_command_for(|| Some("0.1.0 (1cf96075)".into()), &installed, true), installed);
        assert_eq!(installed_command_for(|| Some("0.1.0 (882756b8)".into()), &installed, false), installed);
        std::fs::create_dir(mpis).unwrap();
        assert_eq!(installed_command_for(|| Some("0.1.0 (882756b8)".into()), &installed, true), installed);
    }
}
