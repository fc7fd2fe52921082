//! Finds a run by its Slurm job's number, or by the directory that it works in.
//!
//! Each `cutline run` in a Slurm job leaves a file `JOB.HASH` in `~/.config/cutline/jobs`, which says where its archive is.
//! Other builds read these, so fields are only ever added.

use crate::arguments::{About, DEFAULT_DIR, Run};
use crate::nodes::Contact;
use anyhow::{Context, bail};
use cutline_agent::runtime::Label;
use cutline_agent::{Archive, Layout, say};
use cutline_files::Unfinished;
use cutline_net::Key;
use cutline_protocol::{JobId, Secret};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Beyond this many, the oldest go.
const ENTRIES_MAX: usize = 1000;
/// So many of a step's nodes write the entry: the first may be dead, and a file server is not to be asked by thousands.
const WRITERS: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Entry {
    archive: Option<PathBuf>,
    dir: PathBuf,
    /// Only with no archive, which would otherwise tell.
    contact: Option<Contact>,
    /// How often the job had been requeued.
    #[serde(default)]
    restarts: u32,
    #[serde(default)]
    working_directory: Option<PathBuf>,
}

impl Entry {
    fn place(&self) -> &PathBuf {
        self.archive.as_ref().unwrap_or(&self.dir)
    }
}

/// Call it once the options are complete. The job runs whether or not this works.
pub(crate) fn register(run: &Run) {
    let variable = |name| std::env::var(name).ok();
    let task = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
    let numbers =
        variable("SLURM_JOB_ID").into_iter().chain(task.map(|(array, task)| format!("{array}_{task}")));
    let node = variable("SLURM_NODEID").and_then(|it| it.parse().ok()).unwrap_or(0u32);
    for number in numbers.filter(|number| parse_number(number).is_ok() && node < WRITERS) {
        if let Err(error) = write(&number, run)
            && node == 0
        {
            match run.archive.as_ref().filter(|_| !has_home()) {
                Some(archive) => say!(
                    "cutline: this node has no home directory, so give `cutline status` and the like --dir {}, and not --job",
                    archive.display()
                ),
                None => say!(
                    "cutline: warning: `cutline status --job {number}` will not find this run: {error:#}"
                ),
            }
        }
    }
}

/// The compute nodes of some sites have none that can be written. A file server's passing error does not count as that.
pub(crate) fn has_home() -> bool {
    use rustix::io::Errno;
    let access = |home: PathBuf| rustix::fs::access(home, rustix::fs::Access::WRITE_OK);
    std::env::home_dir().is_some_and(|home| {
        !matches!(access(home), Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::ROFS))
    })
}

fn write(number: &str, run: &Run) -> anyhow::Result<()> {
    let archive = run.archive.as_ref().map(std::path::absolute).transpose()?;
    // A key that comes through a pipe can be read only once.
    let key = run
        .cluster
        .key
        .as_ref()
        .filter(|key| archive.is_none() && key.is_file())
        .map(Key::load)
        .transpose()?;
    let contact = key.map(|key| Contact {
        operator_key: Secret(key.for_operators()),
        addresses: run.cluster.join.clone(),
    });
    let dir = std::path::absolute(run.dir.as_deref().unwrap_or(DEFAULT_DIR.as_ref()))?;
    let identity = match &contact {
        Some(contact) => &contact.operator_key.0,
        None => archive.as_ref().unwrap_or(&dir).as_os_str().as_encoded_bytes(),
    };
    let (folder, hash) = (folder()?, xxhash_rust::xxh3::xxh3_64(identity));
    Layout::create_private(&folder).with_context(|| format!("cannot write in {}", folder.display()))?;
    let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
    let working_directory = std::env::current_dir().ok().filter(|it| it.to_str().is_some());
    draft.write_all(&serde_json::to_vec(&Entry {
        archive,
        dir,
        contact,
        restarts: restarts(),
        working_directory,
    })?)?;
    draft.persist(folder.join(format!("{number}.{hash:016x}")))?;
    if std::fs::read_dir(&folder)?.count() > ENTRIES_MAX {
        // Other nodes remove the same, and the next run tries again.
        newest_first(&folder, "")?.iter().skip(ENTRIES_MAX / 2).for_each(|old| _ = std::fs::remove_file(old));
    }
    Ok(())
}

pub(crate) fn restarts() -> u32 {
    std::env::var("SLURM_RESTART_COUNT").ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// Whether this Slurm job's last run in `place`, its archive or else its `--dir`, was in an earlier allocation.
pub(crate) fn has_run_before_requeue(place: &Path) -> bool {
    let entries =
        std::env::var("SLURM_JOB_ID").ok().and_then(|number| read(&number).ok()).unwrap_or_default();
    let place = std::path::absolute(place).ok();
    let is_there = |it: &&Entry| Some(it.place()) == place.as_ref();
    entries.iter().find(is_there).is_some_and(|it| it.restarts < restarts())
}

pub(crate) fn parse_number(text: &str) -> Result<String, &'static str> {
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let is_valid = text.splitn(2, '_').all(is_number);
    is_valid.then(|| text.into()).ok_or("write the job's number as squeue shows it, such as 1234 or 1234_7")
}

/// Makes `about` name the run's archive or its `--dir`.
pub(crate) fn resolve(about: &mut About) -> anyhow::Result<()> {
    // Inside an allocation, a command with nothing else to go by is about that.
    let own = || {
        std::env::var("SLURM_JOB_ID")
            .ok()
            .filter(|_| about.dir == Path::new(DEFAULT_DIR) && !about.dir.exists())
    };
    let entries = match (&about.job, own()) {
        (Some(number), _) => read(number)?,
        (None, own) => own.and_then(|number| read(&number).ok()).unwrap_or_default(),
    };
    let (entry, others) = match &about.job {
        Some(number) if entries.is_empty() => bail!(
            "no `cutline run` of yours has started in Slurm job {number}, as far as {} tells; if the job is past the \
             queue, give its archive with --dir",
            folder()?.display()
        ),
        _ if !entries.is_empty() => {
            choose(&format!("Slurm job {}", about.job.clone().or_else(own).unwrap_or_default()), entries)?
        }
        // Runs that only share a directory are no chain.
        _ => match runs_in(&about.dir) {
            entries if entries.is_empty() => return Ok(()),
            entries => (choose("this directory", entries)?.0, Vec::new()),
        },
    };
    let place = entry.place().clone();
    let segments = place.parent().map(segments_of).unwrap_or_default();
    about.earlier = match segments.iter().position(|it| *it == place) {
        Some(own) => segments[..own].iter().rev().cloned().collect(),
        None => others.iter().map(|it| it.place().clone()).collect(),
    };
    (about.dir, about.contact) = (place, entry.contact);
    Ok(())
}

/// The runs that `--dir` may mean, newest first, unless it is a job's own place.
fn runs_in(dir: &Path) -> Vec<Entry> {
    let entry = |archive, dir| Entry { archive, dir, contact: None, restarts: 0, working_directory: None };
    let archived = |place: PathBuf| entry(Some(segments_of(&place).pop().unwrap_or(place)), PathBuf::new());
    if !segments_of(dir).is_empty() {
        return vec![archived(dir.into())];
    }
    let label = |dir: &Path| Label::in_directory(&Layout(dir.into())).or_else(|| Archive(dir.into()).label());
    let is_default = dir == Path::new(DEFAULT_DIR);
    // A trial that has ended does not hide the batch job that came after it.
    let is_meant = match label(dir) {
        Some(label) => !is_default || label.job.exit_code.is_none(),
        None => is_default && dir.exists(),
    };
    let directory = if is_default { ".".as_ref() } else { dir }.canonicalize();
    let Some(directory) = directory.ok().filter(|_| !is_meant && !Layout(dir.into()).is_in_use()) else {
        return Vec::new();
    };
    let registered = folder().ok().and_then(|it| newest_first(&it, "").ok()).unwrap_or_default();
    let registered = registered.iter().filter_map(|path| read_entry(path).ok());
    let mut entries =
        Vec::from_iter(registered.filter(|it| it.working_directory.as_ref() == Some(&directory)));
    for prefix in ["cutline-archive-", ".cutline.archive-"] {
        entries.extend(newest_first(&directory, prefix).unwrap_or_default().into_iter().map(archived));
    }
    if is_default && entries.is_empty() {
        return entries;
    }
    entries.push(entry(None, directory.join(DEFAULT_DIR)));
    let mut seen = std::collections::BTreeSet::new();
    entries.retain(|it| {
        let is_own = !it.place().is_symlink() && cutline_private::is_own_directory(it.place());
        (it.contact.is_some() || is_own && label(it.place()).is_some()) && seen.insert(it.place().clone())
    });
    entries.sort_by_cached_key(|it| Reverse(it.place().metadata().and_then(|it| it.modified()).ok()));
    entries
}

/// Likewise, for a command that asks again with each look.
pub(crate) fn resolved(about: &About) -> anyhow::Result<About> {
    let mut about = about.clone();
    resolve(&mut about).map(|()| about)
}

/// The one that may be running, or else the newest. Another run's suspension is no small mistake, so it does not guess.
/// The others come with it.
fn choose(whose: &str, mut entries: Vec<Entry>) -> anyhow::Result<(Entry, Vec<Entry>)> {
    let may_be_running = |entry: &Entry| match (&entry.archive, &entry.contact) {
        (Some(archive), _) => Archive(archive.clone()).label().is_some_and(|it| {
            // A default archive lies in the job's working directory.
            let folders = entry.working_directory.as_deref().into_iter().chain(archive.parent());
            // The label has no exit code while `--retry` could resume the job.
            let has_failed = || {
                Archive(archive.clone()).newest_note().ok().flatten().is_some_and(|it| it.exit_code.is_some())
            };
            it.job.exit_code.is_none() && !has_failed() && !is_given_up(it.job.id(), folders)
        }),
        (None, Some(contact)) => crate::nodes::Nodes::Elsewhere(contact.clone()).visit().is_ok(),
        (None, None) => Layout(entry.dir.clone()).is_in_use(),
    };
    let running =
        Vec::from_iter((0..entries.len()).filter(|&it| entries.len() > 1 && may_be_running(&entries[it])));
    if running.len() > 1 {
        let name = |&it: &usize| entries[it].place().display().to_string();
        let names = Vec::from_iter(running.iter().map(name)).join(", ");
        bail!("{whose} has several unfinished runs; give one of these with --dir: {names}");
    }
    Ok((entries.remove(running.first().copied().unwrap_or(0)), entries))
}

/// Whether another run's `--fresh` has left its mark on the job, in one of these folders.
fn is_given_up<'a>(job: JobId, folders: impl Iterator<Item = &'a Path>) -> bool {
    let mut folders = folders.map(Path::to_owned).chain(std::env::current_dir()).chain(std::env::home_dir());
    folders.any(|folder| Unfinished::find_mark_in(&folder, job).is_ok_and(|mark| mark.is_some()))
}

fn read(number: &str) -> anyhow::Result<Vec<Entry>> {
    let folder = folder()?;
    let read_one = |path: &PathBuf| {
        read_entry(path)
            .with_context(|| format!("cannot read {}; give the job's archive with --dir", path.display()))
    };
    let paths = newest_first(&folder, &format!("{number}."));
    paths.with_context(|| format!("cannot read {}", folder.display()))?.iter().map(read_one).collect()
}

fn read_entry(path: &Path) -> io::Result<Entry> {
    Ok(serde_json::from_slice(&cutline_private::read_file(path)?)?)
}

fn newest_first(folder: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let mut entries = match std::fs::read_dir(folder) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        listing => listing?.collect::<io::Result<Vec<_>>>()?,
    };
    entries.retain(|entry| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    entries.sort_by_cached_key(|entry| Reverse(entry.metadata().and_then(|it| it.modified()).ok()));
    Ok(entries.iter().map(std::fs::DirEntry::path).collect())
}

/// For the directory in which job.sbatch keeps a chain's archives.
fn segments_of(dir: &Path) -> Vec<PathBuf> {
    let segments = (1..).map(|number| dir.join(format!("segment-{number}")));
    segments.take_while(|it| it.is_dir() && dir.join("submission").exists()).collect()
}

fn folder() -> anyhow::Result<PathBuf> {
    Ok(std::env::home_dir().context("HOME is not set")?.join(".config/cutline/jobs"))
}
