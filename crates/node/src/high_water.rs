//! How far a job on one machine has got, written down beside its files.
//!
//! Its ledger, pieces and undo records all lie in `--dir`. If that is put back from a backup they agree with each other,
//! and nothing in them shows that the job's files are newer. This mark shows it, and goes back only with the files.

use crate::{Config, LedgerChoice};
use cutline_private::{OFlags, with_retries};
use cutline_protocol::{JobId, Record};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Named like a journal, so that the job's listings leave it out.
fn path(config: &Config, job: JobId) -> PathBuf {
    config.working_folder.join(format!(".cutline-{job}.mark"))
}

/// With an archive or on a cluster, the undo records lie outside `--dir`, and object by themselves.
pub fn is_needed(config: &Config) -> bool {
    config.archive.is_none() && matches!(config.ledger, LedgerChoice::Embedded)
}

/// Others may be able to write in the working directory, so only a file of this user's own counts.
fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let file = cutline_private::file_in(rustix::fs::CWD, path, flags | OFlags::NONBLOCK)?;
    let is_ours =
        file.metadata().map(|it| it.is_file() && it.uid() == rustix::process::geteuid().as_raw())?;
    if is_ours { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// `record` must be durable in the ledger. The mark's length is the record's number, so raising it takes no
/// room, and does not change the directory.
pub(crate) fn raise(config: &Config, record: &Record) -> io::Result<()> {
    let path = path(config, record.job);
    let file = match open(&path, OFlags::WRONLY) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => {
            let file = open(&path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            File::open(&config.working_folder)?.sync_all().map(|()| file)?
        }
        file => file?,
    };
    file.set_len(record.sequence)?;
    file.sync_all()
}

/// The mark, if it shows that the job has gone on since `record`.
pub fn find_ahead_of(config: &Config, record: &Record) -> io::Result<Option<PathBuf>> {
    let path = path(config, record.job);
    match with_retries(|| open(&path, OFlags::RDONLY)?.metadata()) {
        Ok(mark) => Ok((mark.len() > record.sequence).then_some(path)),
        Err(failure) if cutline_protocol::is_io_failure(&failure) => Err(failure),
        Err(_) => Ok(None),
    }
}

/// For a job that has ended or has been discarded. A mark that stays is in nobody's way.
pub fn remove(config: &Config, job: JobId) {
    if with_retries(|| fs::remove_file(path(config, job))).is_ok() {
        let _ = File::open(&config.working_folder).and_then(|directory| directory.sync_all());
    }
}
