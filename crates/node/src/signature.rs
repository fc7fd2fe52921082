//! Says, beside the files of an unfinished job on one machine with no archive, which command it serves.
//!
//! Any other job has a signed journal there, by which [`Unfinished`] recognises it. This one's journal lies in `--dir`.
//! If that is not there, as after a requeue on another node, the same command would start anew and append to its files.
//!
//! `.cutline-JOB.serves.mark` is a symbolic link to a hash of the command, since that takes no room. The job's other mark
//! is locked while it runs. Jobs on one machine often share a directory, so only one that has been suspended or has stopped
//! against the user's will stops the very same command.

use crate::high_water::{self, is_needed, is_own, open, open_or_create};
use crate::{Config, records};
use cutline_files::Unfinished;
use cutline_private::OFlags;
use cutline_protocol::JobId;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const SUFFIX: &str = ".serves.mark";
/// Follows the hash if the job has failed after a commit. Only `--retry` means to resume such a job.
const FAILED: &str = "-failed";

pub(crate) fn path(config: &Config, job: JobId) -> PathBuf {
    config.working_folder.join(format!(".cutline-{job}{SUFFIX}"))
}

/// The members of an ensemble may differ in nothing but a variable, their standard input or their place in a job array.
fn hash_command(config: &Config) -> String {
    let (variables, task) =
        (crate::input_check::hash_environment(config), std::env::var_os("SLURM_ARRAY_TASK_ID"));
    let command =
        (&config.working_folder, &config.settings.shape.command, &config.input_file, variables, task);
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(format!("{command:?}").as_bytes()))
}

/// Before ranks start or are restored. A working directory that cannot be written has no signature.
pub(crate) fn sign(config: &Config, job: JobId) {
    static LOCKED: Mutex<Option<File>> = Mutex::new(None);
    let sign = || -> io::Result<()> {
        let mark = open_or_create(&high_water::path(config, job))?;
        // One node is enough. If it is lost, the others come here again.
        if mark.try_lock().is_ok() {
            *LOCKED.lock().expect("a panic ends the process") = Some(mark);
        }
        write(&path(config, job), &hash_command(config))
    };
    if let Some(Err(error)) = is_needed(config).then(sign) {
        tracing::debug!("cannot sign the job's files: {error}");
    }
}

fn write(path: &Path, text: &str) -> io::Result<()> {
    match fs::read_link(path) {
        Ok(old) if old == Path::new(text) => return Ok(()),
        // Another node may be doing the same.
        Ok(_) => drop(fs::remove_file(path)),
        Err(_) => {}
    }
    std::os::unix::fs::symlink(text, path)?;
    File::open(path.with_file_name(""))?.sync_all()
}

struct Signature {
    path: PathBuf,
    text: String,
    is_running: bool,
}

fn of_others(config: &Config, job: JobId) -> impl Iterator<Item = Signature> {
    let own = path(config, job);
    let is_signature = |name: &str| name.starts_with(".cutline-") && name.ends_with(SUFFIX);
    let entries = fs::read_dir(&config.working_folder).into_iter().flatten().flatten();
    let paths =
        entries.filter(move |it| it.file_name().to_str().is_some_and(is_signature)).map(|it| it.path());
    paths.filter(move |path| *path != own).filter_map(|path| {
        path.symlink_metadata().ok().filter(is_own)?;
        let text = fs::read_link(&path).ok()?.to_str()?.to_owned();
        let mark = open(&path.with_extension("").with_extension("mark"), OFlags::RDONLY);
        let is_running =
            mark.is_ok_and(|it| matches!(it.try_lock_shared(), Err(fs::TryLockError::WouldBlock)));
        // The job may have ended between the two looks.
        (is_running || path.is_symlink()).then_some(Signature { path, text, is_running })
    })
}

/// The other job that matters most to one that starts from the beginning.
pub(crate) fn find_unfinished(config: &Config, job: JobId) -> Option<Unfinished> {
    let (hash, mut found) = (hash_command(config), None);
    for Signature { path, text, is_running } in of_others(config, job) {
        let is_same = text == hash || (config.settings.retry && text == format!("{hash}{FAILED}"));
        match (is_same, is_running) {
            (true, false) => return Some(Unfinished::SameCommand(path)),
            (false, true) => {}
            _ if text.ends_with(FAILED) => {}
            _ => found = Some(Unfinished::Neighbour(path)),
        }
    }
    found
}

/// For when the user has said to start anew.
pub(crate) fn disown_all(config: &Config) {
    let hash = hash_command(config);
    let given_up =
        of_others(config, JobId::default()).filter(|it| it.text.starts_with(&hash) && !it.is_running);
    given_up.for_each(|it| drop(fs::remove_file(it.path)));
}

/// Before the node leaves, since the job then no longer shows as running.
pub(crate) fn handle_end(config: &Config, job: JobId, can_be_retried: bool) {
    let path = path(config, job);
    let _ = is_needed(config).then(|| match can_be_retried {
        true => write(&path, &format!("{}{FAILED}", hash_command(config))),
        false => fs::remove_file(&path),
    });
}

/// When the command's nodes have stopped. Whoever has seen the job fail or be refused, or has interrupted it, may well
/// remove `--dir` and begin again. That earns only a warning, and only if the job could have gone on from a commit.
pub fn handle_stop(config: &Config, is_attended: bool) {
    let record = is_needed(config).then(|| records::newest_on_disk(&config.layout).ok()?).flatten();
    let Some(record) = record else { return };
    let path = path(config, record.job);
    if record.ended().is_some() {
        handle_end(config, record.job, !record.is_over() && !record.is_refused);
    } else if is_attended && record.commit.is_none() {
        let _ = fs::remove_file(path);
    } else if is_attended {
        let _ = write(&path, &format!("{}-stopped", hash_command(config)));
    }
}
