//! Keeps a copy of `--dir` from running beside the original where no file lock tells of that, as on another machine.
//!
//! A command leaves an empty file `running.LOCKS.DIR` for as long as it runs, and then looks for others. A command that
//! resumes leaves it in the journal, which all copies share. The job's first has no journal yet, and leaves it in `--dir`,
//! so that every copy has it. A killed command's file stays. That is harmless if it has the same
//!
//! - `LOCKS`, the kernel and the mount: the locks, which have been asked before, would show that command; or the same
//! - `DIR`: the two have one ledger, which lets only one of them go on.

use crate::refusal::Refusal;
use anyhow::Context;
use cutline_agent::{Config, Layout};
use cutline_private::{Missing, with_retries};
use cutline_protocol::Record;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const PREFIX: &str = "running.";

pub(super) struct Presence(PathBuf);

impl Presence {
    pub(super) fn announce(config: &Config, resumed: Option<&Record>) -> anyhow::Result<Self> {
        let layout = &config.layout;
        let journal = resumed.and_then(|record| {
            let may_have_none = record.is_refused || record.hosts.is_empty();
            let missing = if may_have_none { Missing::Create } else { Missing::Fail };
            // If it is lost or is not to be trusted, the rollback stops the job.
            config
                .find_shared_journal(record.job)
                .filter(|it| cutline_private::directory(it, missing).is_ok())
        });
        let places = Vec::from_iter(journal.into_iter().chain([layout.nodes()]));
        let unsure =
            || format!("cannot note in {} that the job is running; make room there", places[0].display());
        let dir = with_retries(|| name_directory(layout)).with_context(unsure)?;
        let name_locks = |place: &Path| with_retries(|| name_locks(place, layout)).with_context(unsure);
        Layout::create_private(&layout.nodes()).with_context(unsure)?;
        let own = Self(places[0].join(format!("{PREFIX}{}.{dir}", name_locks(&places[0])?)));
        cutline_private::create_file(&own.0).with_context(unsure)?;
        for place in &places {
            let locks = name_locks(place)?;
            let list = || fs::read_dir(place)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
            for other in with_retries(list).with_context(unsure)?.into_iter().filter(|it| *it != own.0) {
                let name = other.file_name().unwrap_or_default().to_string_lossy();
                match name.strip_prefix(PREFIX).and_then(|it| it.split_once('.')) {
                    Some(theirs) if theirs.0 == locks || theirs.1 == dir => drop(Self(other)),
                    Some(_) => {
                        return Err(Refusal::not_intact(
                            format!(
                                "the job in {} may be running from another copy of that directory, on another machine",
                                layout.0.display()
                            ),
                            format!("wait for it to end, or if it has been killed, remove {}", other.display()),
                        )
                        .into());
                    }
                    None => {}
                }
            }
        }
        Ok(own)
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        // One that stays is like a killed command's.
        let _ = cutline_private::remove_all(&self.0);
    }
}

/// Equal for two commands only if each sees the other's locks.
fn name_locks(place: &Path, layout: &Layout) -> io::Result<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let directory = File::open(place)?;
    let has_locks = !matches!(directory.try_lock_shared(), Err(TryLockError::Error(_)));
    // The first command is known by the lock of its `--dir`, at the path that `config.json` names.
    let mounts = match place == layout.nodes() {
        true => fs::metadata("/proc/self/ns/mnt")?.ino(),
        false => directory.metadata()?.dev(),
    };
    let lone = (!has_locks).then(|| (std::process::id(), std::time::SystemTime::now()));
    Ok(hash(format!("{:?}", (boot, mounts, lone))))
}

/// No copy has the number and the time of birth of the original's seal.
fn name_directory(layout: &Layout) -> io::Result<String> {
    let seal = layout.0.join(cutline_agent::seal::NAME).metadata()?;
    let born = match seal.created() {
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            format!("{:?}", (seal.ctime(), seal.ctime_nsec()))
        }
        born => format!("{:?}", born?.duration_since(std::time::UNIX_EPOCH).ok()),
    };
    Ok(hash(format!("{} {born}", seal.ino())))
}

fn hash(text: String) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
}
