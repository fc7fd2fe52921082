//! Gives a `--dir` to one command at a time, also where several machines see it.
//!
//! The file lock does that on a machine's own disk, and on a file server that shares its locks. But on FUSE, under
//! Lustre's `localflock` and under NFS's `nolock`, each machine has locks of its own. So on every file system that is not a
//! machine's own, the holder also keeps changing the length of a file that is one hole, `holders/SCOPE.PID`. `SCOPE` is the same for two commands
//! only if each sees the other's lock.
//!
//! A command that finds a file of another scope watches it. If it stands still, its machine has died or rebooted.

use crate::mounts::Mount;
use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_agent::{Layout, file_lock, say};
use cutline_private::{OFlags, with_retries};
use cutline_undo::identity::Medium;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

const HEARTBEAT: Duration = Duration::from_secs(2);
/// As long as an archive's job is watched before it is taken for dead.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// The directory is this command's for as long as this lives.
pub(crate) struct DirLock {
    // It goes before the lock, so that the next command has nothing to watch.
    _heartbeat: Option<Heartbeat>,
    pub(crate) file: File,
}

impl DirLock {
    pub(crate) fn take(layout: &Layout) -> anyhow::Result<Self> {
        let dir = layout.0.display();
        let unwritable = || format!("cannot write in {dir}; choose another --dir");
        let in_use = |place| {
            let cause = format!("another `cutline run` is using {dir}{place}");
            Refusal::usage(cause, "wait for it to end, or choose another --dir")
        };
        let file = cutline_private::append_to_file(&layout.lock()).with_context(unwritable)?;
        if !insist(|| Ok(file_lock::try_lock(&file)?))? {
            bail!(in_use(""));
        }
        let Some(scope) = with_retries(|| name_scope(layout, &file)).with_context(unwritable)? else {
            return Ok(Self { _heartbeat: None, file });
        };
        // Each of two commands that start together makes its file before it looks, so at least one sees the other.
        let heartbeat = match Heartbeat::start(layout, &scope) {
            // A full disk must not keep a job from resuming.
            Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => None,
            started => Some(started.with_context(unwritable)?),
        };
        let own = heartbeat.as_ref().map(|it| &*it.path);
        if is_held_elsewhere(layout, &scope, own).with_context(|| format!("cannot read {dir}"))? {
            bail!(in_use(" on another machine"));
        }
        Ok(Self { _heartbeat: heartbeat, file })
    }
}

/// Other commands hold a lock for an instant, to see whether the job is running. False if it stays taken.
pub(crate) fn insist(try_lock: impl Fn() -> io::Result<()>) -> io::Result<bool> {
    for _ in 0..10 {
        match with_retries(&try_lock) {
            Err(held) if held.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(Duration::from_millis(20))
            }
            taken => return taken.map(|()| true),
        }
    }
    Ok(false)
}

/// `None` on a machine's own disk.
fn name_scope(layout: &Layout, lock: &File) -> io::Result<Option<String>> {
    if Medium::of(lock)? == Medium::Attached {
        return Ok(None);
    }
    if Mount::of(&layout.0.canonicalize()?)
        .is_some_and(|it| it.kind.starts_with("nfs") && !it.has_only_local_locks())
    {
        return Ok(Some("server".into()));
    }
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(Some(format!("{}-{}", boot.trim(), lock.metadata()?.dev())))
}

/// Removes the files of holders that are gone. Those of `scope` are, since this command has their lock.
fn is_held_elsewhere(layout: &Layout, scope: &str, own: Option<&Path>) -> io::Result<bool> {
    let is_of_scope = |path: &Path| path.file_stem().is_some_and(|it| it == scope);
    let (first, began) = (other_holders(layout, own)?, Instant::now());
    let mut now = first.clone();
    while began.elapsed() < SILENCE_MAX && !now.keys().all(|it| is_of_scope(it)) {
        std::thread::sleep(HEARTBEAT / 8);
        now = other_holders(layout, own)?;
        if now.iter().any(|(path, length)| first.get(path) != Some(length)) {
            return Ok(true);
        }
    }
    // One that stays only makes the next command wait.
    now.keys().for_each(|path| _ = cutline_private::remove_all(path));
    Ok(false)
}

/// Each with the length of its file. Opening a file makes a client ask its server for that.
fn other_holders(layout: &Layout, own: Option<&Path>) -> io::Result<BTreeMap<PathBuf, u64>> {
    let list =
        || fs::read_dir(layout.lock_holders())?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
    let paths = unless_gone(with_retries(list))?.unwrap_or_default();
    let mut holders = BTreeMap::new();
    // A file server gives hidden names to files that have been removed while they were open.
    let is_hidden =
        |path: &PathBuf| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
    for path in paths.into_iter().filter(|it| Some(&**it) != own && !is_hidden(it)) {
        let status = with_retries(|| cutline_private::file(&path, OFlags::RDONLY)?.metadata());
        holders.extend(unless_gone(status)?.map(|it| (path, it.len())));
    }
    Ok(holders)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

struct Heartbeat {
    path: PathBuf,
    /// The thread ends when this is dropped.
    stop: Option<mpsc::Sender<()>>,
}

impl Heartbeat {
    fn start(layout: &Layout, scope: &str) -> io::Result<Self> {
        let path = layout.lock_holders().join(format!("{scope}.{}", std::process::id()));
        cutline_private::create_file(&path)?;
        let (stop, stopped) = mpsc::channel();
        let heartbeat = Self { path: path.clone(), stop: Some(stop) };
        let layout = layout.clone();
        std::thread::Builder::new().name(cutline_agent::UNWATCHED_THREAD.into()).spawn(move || {
            // Not its time, which some FUSE servers do not set when they are asked to.
            for length in (1..=4096).cycle() {
                if stopped.recv_timeout(HEARTBEAT) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                let touch = || cutline_private::file(&path, OFlags::WRONLY)?.set_len(length);
                if matches!(unless_gone(touch()), Ok(None))
                    && other_holders(&layout, Some(&path)).is_ok_and(|others| !others.is_empty())
                    && stopped.try_recv() == Err(mpsc::TryRecvError::Empty)
                {
                    give_way(&layout);
                }
            }
        })?;
        Ok(heartbeat)
    }
}

impl Drop for Heartbeat {
    fn drop(&mut self) {
        self.stop = None;
        let _ = cutline_private::remove_all(&self.path);
    }
}

/// This command was frozen, and has been taken for dead. It must clear nothing up. Its nodes end with it.
fn give_way(layout: &Layout) -> ! {
    say!(
        "cutline: this command stops, because a `cutline run` on another machine has taken over {} while this one did \
         not answer",
        layout.0.display()
    );
    std::process::exit(cutline_protocol::ErrorClass::Transient.ending(String::new()).exit_code())
}
