//! Makes durable whatever a command has written, on any file system of this machine.
//!
//! Nothing tells where it has written, and `sync(2)` would wait for ever for a mount that hangs. So each file system is
//! synced by a child process of its own, which unlike a thread can be left behind. One is given up only when it has shown
//! no sign of life for a while, so a slow disk is waited for however long it takes.

use cutline_files::WholeDisks;
use cutline_private::kinds::{Home, Kind};
use procfs::process::{MountInfo, Process};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, OsStr};
use std::fs::File;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

/// These keep nothing through a power cut. Opening an `autofs` would mount something.
const NOT_STORED: &str = "autofs binfmt_misc bpf cgroup cgroup2 configfs debugfs devpts devtmpfs efivarfs fusectl hugetlbfs \
    mqueue nfsd nsfs proc pstore ramfs rpc_pipefs securityfs selinuxfs sysfs tmpfs tracefs";
const POLL_DELAY: Duration = Duration::from_millis(5);

/// The children that have been given up, each with its file system. That is passed over until they have all ended.
static STUCK: Mutex<Vec<(String, Pid)>> = Mutex::new(Vec::new());

/// For a command that `began` then. Returns the places that could not be synced, each with the reason. A mount that still hangs
/// is named only once.
///
/// Some servers ignore the sync of a whole file system. On those, each file that has changed in the `directories` is synced, and
/// each that has changed at or next to one of the `named` paths.
pub(super) fn sync_all(
    (directories, named): (&[&Path], &BTreeSet<PathBuf>),
    began: SystemTime,
    patience: Duration,
) -> Vec<(PathBuf, String)> {
    let (mut troubles, mounts) = match Process::myself().and_then(|it| it.mountinfo()) {
        Ok(mounts) => (sync_mounts(mounts.0.clone(), patience), mounts.0),
        Err(error) => {
            (vec![("/proc/self/mountinfo".into(), format!("cannot be read ({error})"))], Vec::new())
        }
    };
    let is_inside_another = |it: &Path| directories.iter().any(|top| it != *top && it.starts_with(top));
    for top in BTreeSet::from_iter(directories).into_iter().filter(|it| !is_inside_another(it)) {
        let needs_it = || File::open(top).is_ok_and(|it| Kind::behind(it).is_ok_and(|it| !it.syncs_whole));
        if !troubles.iter().any(|it| top.starts_with(&it.0))
            && needs_it()
            && let Err(error) = WholeDisks::default().sync_below(top, began)
        {
            troubles.push((top.into(), format!("cannot be synced ({error})")));
        }
    }
    // A path's spelling tells only roughly where it leads. But one mount that hangs then seldom keeps another's files unsynced.
    let mut by_mount = BTreeMap::<_, Vec<_>>::new();
    for path in named {
        let above = mounts.iter().filter(|it| path.starts_with(&it.mount_point));
        let Some(mount) = above.max_by_key(|it| it.mount_point.as_os_str().len()) else { continue };
        if !STUCK.lock().unwrap().iter().any(|(device, _)| *device == mount.majmin) {
            by_mount.entry(&mount.mount_point).or_default().push(&**path);
        }
    }
    for (point, paths) in by_mount {
        let outcome =
            in_child(|| sync_near(&paths, directories, began)).and_then(|it| await_child(it, patience));
        let trouble = |error| format!("has a path among the command's words that cannot be synced ({error})");
        troubles.extend(outcome.err().map(|it| (point.clone(), trouble(it))));
    }
    troubles
}

/// For a child, since any look at such a path may hang. The `done` directories are left out.
fn sync_near(paths: &[&Path], done: &[&Path], began: SystemTime) -> rustix::io::Result<()> {
    // The shell may have made the name, as from `$month.tar`, or the command may have taken it away.
    let places = BTreeSet::from_iter(paths.iter().filter_map(|it| it.ancestors().find(|it| it.is_dir())));
    let needs_it = |place: &&Path| {
        let kind = File::open(place).ok().and_then(|it| Kind::behind(it).ok());
        !done.contains(place) && kind.is_some_and(|it| !it.syncs_whole && it.home != Home::Kernel)
    };
    let synced = places.into_iter().filter(needs_it).map(|it| WholeDisks::default().sync_near(it, began));
    synced.fold(Ok(()), Result::and).map_err(|it| Errno::from_io_error(&it).unwrap_or(Errno::IO))
}

/// Gives the child up once it has not run at all for that long.
fn await_child(child: Pid, patience: Duration) -> io::Result<()> {
    let switches = || {
        let status = Process::new(child.as_raw_pid()).and_then(|it| it.status()).ok()?;
        status.voluntary_ctxt_switches.zip(status.nonvoluntary_ctxt_switches)
    };
    let mut alive = (switches(), Instant::now());
    while alive.1.elapsed() < patience {
        if let Some(outcome) = outcome_of(child) {
            return outcome;
        }
        std::thread::sleep(POLL_DELAY);
        alive = Some((switches(), Instant::now())).filter(|now| now.0 != alive.0).unwrap_or(alive);
    }
    let _ = kill_process(child, Signal::KILL);
    STUCK.lock().unwrap().push((String::new(), child));
    Err(io::Error::other("it does not answer"))
}

/// Whatever may be a path in the words of a command that runs in `directory`, also inside a line for a shell.
pub(super) fn paths_in(words: &[Vec<u8>], directory: &Path) -> BTreeSet<PathBuf> {
    let parts =
        words.iter().flat_map(|word| word.split(|it| b" \t\n'\"=<>|;&()".contains(it)).chain([&word[..]]));
    parts.filter(|it| !it.is_empty()).map(|it| directory.join(OsStr::from_bytes(it))).collect()
}

/// Whether nobody should wait for this child of the agent.
pub(super) fn is_stuck_child(pid: u32) -> bool {
    STUCK.lock().unwrap().iter().any(|(_, it)| it.as_raw_pid() as u32 == pid)
}

fn sync_mounts(mounts: Vec<MountInfo>, patience: Duration) -> Vec<(PathBuf, String)> {
    let mut points_by_device = BTreeMap::<String, Vec<CString>>::new();
    for mount in mounts.into_iter().filter(may_store) {
        points_by_device.entry(mount.majmin).or_default().extend(unescape(mount.mount_point));
    }
    STUCK.lock().unwrap().retain(|(device, child)| {
        outcome_of(*child).is_none().then(|| points_by_device.remove(device)).is_some()
    });
    let (mut troubles, mut pending) = (Vec::new(), Vec::new());
    for (device, points) in points_by_device.into_iter().filter(|(_, points)| !points.is_empty()) {
        match in_child(|| sync_any(&points)) {
            Ok(child) => pending.push(Syncing::new(device, points, child)),
            Err(error) => troubles.push((as_path(&points[0]), format!("cannot be synced ({error})"))),
        }
    }
    while !pending.is_empty() {
        std::thread::sleep(POLL_DELAY);
        pending.retain_mut(|syncing| {
            let trouble = match outcome_of(syncing.child) {
                None if syncing.is_alive(patience) => return true,
                None => Some("does not answer".into()),
                Some(outcome) => outcome.err().map(|error| format!("cannot be synced ({error})")),
            };
            troubles.extend(trouble.map(|it| (as_path(&syncing.points[0]), it)));
            syncing.give_up_children();
            false
        });
    }
    troubles
}

/// One file system, while its child is at work.
struct Syncing {
    device: String,
    points: Vec<CString>,
    child: Pid,
    alive_at: Instant,
    writes: Option<u64>,
    /// A second child, which asks a file server for a sign of life.
    probe: Option<Pid>,
}

impl Syncing {
    fn new(device: String, points: Vec<CString>, child: Pid) -> Self {
        Self {
            writes: completed_writes(&device),
            device,
            points,
            child,
            alive_at: Instant::now(),
            probe: None,
        }
    }

    /// A disk is alive while it completes writes, and a file server while it answers.
    fn is_alive(&mut self, patience: Duration) -> bool {
        if self.alive_at.elapsed() < patience / 2 {
            return true;
        }
        let has_moved = match (self.writes, self.probe) {
            (Some(before), _) => {
                self.writes = completed_writes(&self.device);
                self.writes != Some(before)
            }
            (None, Some(probe)) => {
                let answer = outcome_of(probe);
                self.probe.take_if(|_| answer.is_some());
                answer.is_some_and(|it| it.is_ok())
            }
            (None, None) => {
                self.probe = in_child(|| rustix::fs::statfs(&*self.points[0]).map(drop)).ok();
                false
            }
        };
        if has_moved {
            self.alive_at = Instant::now();
        }
        self.alive_at.elapsed() < patience
    }

    /// A child that has been waited for is nobody's any more, and gets no signal.
    fn give_up_children(&self) {
        for child in self.probe.into_iter().chain([self.child]).filter(|it| outcome_of(*it).is_none()) {
            // One that dies of this could not show that the mount still hangs, so only the probe gets it.
            (child != self.child).then(|| kill_process(child, Signal::KILL));
            STUCK.lock().unwrap().push((self.device.clone(), child));
        }
    }
}

fn may_store(mount: &MountInfo) -> bool {
    !mount.mount_options.contains_key("ro") && !NOT_STORED.split_whitespace().any(|it| it == mount.fs_type)
}

/// The kernel writes a space, a tab, a line break and a backslash in octal.
fn unescape(point: PathBuf) -> Option<CString> {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let text = escapes.iter().fold(point.to_str()?.to_owned(), |text, (from, to)| text.replace(from, to));
    CString::new(text).ok()
}

fn as_path(point: &CStr) -> PathBuf {
    std::ffi::OsString::from_vec(point.to_bytes().into()).into()
}

/// None if the file system has no block device.
fn completed_writes(device: &str) -> Option<u64> {
    std::fs::read_to_string(format!("/sys/dev/block/{device}/stat"))
        .ok()?
        .split_whitespace()
        .nth(4)?
        .parse()
        .ok()
}

/// Syncs the file system that is mounted at `points`. It makes only system calls.
fn sync_any(points: &[CString]) -> rustix::io::Result<()> {
    use rustix::fs::{Access, Mode, OFlags};
    let open = |point: &CString| rustix::fs::open(&**point, OFlags::NONBLOCK | OFlags::NOCTTY, Mode::empty());
    match points.iter().find_map(|point| open(point).ok()) {
        Some(top) => cutline_private::sync_file_system(top).map(drop),
        // The user may write below a top that only its owner can read.
        None if points.iter().any(|it| rustix::fs::access(&**it, Access::EXEC_OK).is_ok()) => {
            rustix::fs::sync();
            Ok(())
        }
        None => Ok(()),
    }
}

/// `work` must take no lock but the allocator's, which `fork` frees. The child keeps none of the agent's sockets, pipes and locks.
fn in_child(work: impl FnOnce() -> rustix::io::Result<()>) -> io::Result<Pid> {
    let descriptors_max = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(0);
    // SAFETY: the child needs nothing that another thread may hold, and never returns.
    unsafe {
        match libc::fork() {
            0 => {
                if libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) != 0 {
                    (0..descriptors_max as i32).for_each(|fd| _ = libc::close(fd));
                }
                libc::_exit(work().map_or_else(rustix::io::Errno::raw_os_error, |()| 0))
            }
            pid => Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error),
        }
    }
}

/// None while it runs.
fn outcome_of(child: Pid) -> Option<io::Result<()>> {
    match waitpid(Some(child), WaitOptions::NOHANG) {
        Ok(ended) => ended.map(|(_, status)| match status.exit_status() {
            Some(0) => Ok(()),
            code => Err(io::Error::from_raw_os_error(code.unwrap_or(libc::EINTR))),
        }),
        Err(errno) => Some(Err(errno.into())),
    }
}
