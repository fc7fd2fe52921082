//! The benchmark's folders. If it is interrupted they go too, and so do its jobs, which may be stopped just then.

use super::Process;
use anyhow::{Context, Result};
use rustix::process::{Signal, getpid};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, process, thread};
use tempfile::TempDir;

const PREFIX: &str = "cutline-bench-";

pub(super) struct Scratch {
    pub(super) on_disk: TempDir,
    pub(super) in_memory: TempDir,
    /// What is run lies where no colleague can exchange it, which `--dir` need not be.
    pub(super) programs: TempDir,
}

impl Scratch {
    pub(super) fn new(dir: &Path) -> Result<Self> {
        let on_disk = fs::create_dir_all(dir)
            .and_then(|()| make_private(&dir.canonicalize()?))
            .with_context(|| format!("cannot write in {}; choose another --dir", dir.display()))?;
        let in_memory = make_private("/dev/shm".as_ref())?;
        let programs = make_private(&cutline_private::place_for_programs(dir).canonicalize()?)?;
        let folders = [&on_disk, &in_memory, &programs].map(|folder| folder.path().to_owned());
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        thread::spawn(move || {
            let signal = signals.forever().next().unwrap_or(SIGINT);
            // Holding this keeps the main thread from ending the process with a complaint about those jobs.
            let _silence = std::io::stderr().lock();
            Process(getpid()).family()[1..].iter().for_each(|process| process.signal(Signal::KILL));
            folders.iter().for_each(|folder| _ = fs::remove_dir_all(folder));
            process::exit(128 + signal);
        });
        Ok(Self { on_disk, in_memory, programs })
    }
}

/// Whatever the umask is: programs are built and run in there.
fn make_private(parent: &Path) -> std::io::Result<TempDir> {
    tempfile::Builder::new().prefix(PREFIX).permissions(fs::Permissions::from_mode(0o700)).tempdir_in(parent)
}
