//! The parent of a command of `--beside`.
//!
//! The agent starts `sh -c COMMAND`, which forks before `main`. The child goes on to be that shell. The parent leads the
//! tree, waits, and then exits with 0 whatever has become of the command, so it can be saved until the job ends.
//!
//! At the job's end the shell gets SIGTERM. Debian's stays as the parent of even a lone `./pack.sh`, and would die of the
//! signal that was meant for that script's `trap`. So the parent then passes it on to the shell's children, and waits for them.
//!
//! A process of the command that starts MPI is alone in its `MPI_COMM_WORLD`, as it is without a launcher.

use crate::{agent, ending};
use cutline_channel::Endpoint;
use cutline_channel::wiring::{Notice, segment_bytes};
use cutline_guest::private::Fd;
use cutline_guest::{CriticalSection, detour, identity, unsavable};
use cutline_mpi::World;
use cutline_protocol::beside::is_to_be_signalled;
use cutline_protocol::rank::FromRank;
use cutline_protocol::{Epoch, JobId, Rank};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fd::AsFd;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};

/// The command may send these to its whole process group, as `trap 'kill 0'` does.
const BLOCKED: [i32; 7] =
    [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGUSR1, libc::SIGUSR2, libc::SIGALRM, libc::SIGTERM];

/// The id by which the parent knows the command's first process, while that runs.
static FIRST: AtomicI32 = AtomicI32::new(0);
/// This is part of every image, so the command has its SIGTERM once, whichever snapshot it comes back from.
static WAS_TOLD_TO_END: AtomicBool = AtomicBool::new(false);
/// If the shell dies of that signal, its children become ours.
static ADOPTS: AtomicBool = AtomicBool::new(false);

/// Whether this process belongs to a command of `--beside`.
pub(crate) fn is_beside() -> bool {
    let _shield = CriticalSection::raise();
    cutline_files::tree_state().is_beside.load(SeqCst)
}

/// Returns only in the child. It acts as a program would, so no shield may be up.
pub(crate) fn fork_command() {
    // SAFETY: the sets are written before they are read, and the only other thread is ours.
    let first = unsafe {
        let [mut blocked, mut before] = std::mem::zeroed::<[libc::sigset_t; 2]>();
        BLOCKED.iter().for_each(|&signal| _ = libc::sigaddset(&mut blocked, signal));
        libc::sigprocmask(libc::SIG_BLOCK, &blocked, &mut before);
        let first = libc::fork();
        if first == 0 {
            libc::sigprocmask(libc::SIG_SETMASK, &before, std::ptr::null_mut());
            return;
        }
        first
    };
    if first < 0 {
        ending::fail(format!("cannot fork: {}", io::Error::last_os_error()));
    }
    FIRST.store(first, SeqCst);
    let mut status = wait_for(first);
    FIRST.store(0, SeqCst);
    if libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGTERM && ADOPTS.load(SeqCst) {
        status = end_adopted().unwrap_or(status);
    }
    if let Some(failure) = describe_failure(status, WAS_TOLD_TO_END.load(SeqCst)) {
        let _shield = CriticalSection::raise();
        agent::tell(&FromRank::BesideFailed(failure));
    }
    ending::exit(0)
}

fn wait_for(child: i32) -> i32 {
    let mut status = 0;
    // SAFETY: the call stores one number.
    while unsafe { libc::waitpid(child, &mut status, 0) } < 0
        && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
    {}
    status
}

/// The shell has died of a SIGTERM that may have been meant for what it was running. Returns the worst status among that.
fn end_adopted() -> Option<i32> {
    let (mut others, mut statuses) = (Vec::new(), Vec::new());
    // The children of a subshell come to us in their turn.
    while let subshells @ [_, ..] = &*signal_adopted(&mut others) {
        statuses.extend(subshells.iter().map(|pid| wait_for(*pid)));
    }
    // The heads of pipelines come first. What such a program has left running may feed the rest for ever.
    others.sort_by_cached_key(|pid| is_fed(*pid));
    statuses.extend(others.iter().filter(|pid| !is_fed(**pid)).map(|pid| wait_for(*pid)));
    let is_failure = |status: i32| describe_failure(status, true).is_some();
    statuses.into_iter().reduce(|worst, status| if is_failure(worst) { worst } else { status })
}

/// Deals with the children that are not among `others` yet. Returns the subshells that it has signalled, and adds the rest.
fn signal_adopted(others: &mut Vec<i32>) -> Vec<i32> {
    let _shield = CriticalSection::raise();
    let (ours, mut subshells) = (words_of("self"), Vec::new());
    let line = ours.split('\0').nth(2).unwrap_or_default();
    // All are looked at before any is signalled, which would end its feeding.
    for (pid, is_fed) in
        Vec::from_iter(children().into_iter().map(|pid| (pid, is_fed(identity::known_pid_of(pid)))))
    {
        let (known, process) = (identity::known_pid_of(pid), pid.to_string());
        if others.contains(&known) {
            continue;
        }
        let words = words_of(&process);
        let is_subshell = !is_fed && words == ours;
        if is_subshell || (!is_fed && is_to_be_signalled(line, &Vec::from_iter(words.split_terminator('\0'))))
        {
            terminate(pid);
        }
        if is_subshell { &mut subshells } else { &mut *others }.push(known);
    }
    if subshells.is_empty() {
        let _ = rustix::process::set_child_subreaper(None);
    }
    subshells
}

/// Whether a process reads a pipe to which another may still write, and so is to end when that does.
fn is_fed(known_pid: i32) -> bool {
    let _shield = CriticalSection::raise();
    let input = |process: &str| std::fs::read_link(format!("/proc/{process}/fd/0")).ok();
    let entries = |path: PathBuf| std::fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let pipe = input(&identity::real_pid(known_pid).to_string());
    let may_write = |link: PathBuf| link.symlink_metadata().is_ok_and(|it| !it.permissions().readonly());
    pipe.as_ref().is_some_and(|it| it.to_string_lossy().starts_with("pipe:"))
        && pipe != input("self")
        && entries("/proc".into())
            .flat_map(|it| entries(it.join("fd")))
            .any(|it| it.read_link().ok() == pipe && may_write(it))
}

/// By their real ids, and without the clones that write images, which send no signal when they end.
fn children() -> Vec<i32> {
    let me = rustix::process::getpid().as_raw_pid();
    let child = |entry: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        let fields = Vec::from_iter(stat.rsplit_once(')')?.1.split_whitespace());
        let number = |field: usize| fields.get(field - 3)?.parse::<i32>().ok();
        entry
            .file_name()
            .to_str()?
            .parse()
            .ok()
            .filter(|_| (number(4), number(38)) == (Some(me), Some(libc::SIGCHLD)))
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
}

fn terminate(real_pid: i32) {
    // SAFETY: the call touches no memory.
    unsafe { detour::syscall(libc::SYS_kill, [real_pid as usize, libc::SIGTERM as usize]) };
}

fn words_of(process: &str) -> String {
    String::from_utf8_lossy(&std::fs::read(format!("/proc/{process}/cmdline")).unwrap_or_default())
        .into_owned()
}

fn describe_failure(status: i32, was_told_to_end: bool) -> Option<String> {
    let signal = libc::WIFSIGNALED(status).then(|| libc::WTERMSIG(status));
    let code = signal.map_or(libc::WEXITSTATUS(status), |it| 128 + it);
    let failure = || {
        signal.map_or_else(|| format!("failed with exit code {code}"), |it| format!("died of signal {it}"))
    };
    (code != 0 && !(was_told_to_end && code == 128 + libc::SIGTERM)).then(failure)
}

/// Gives this process channels to itself. No checkpointer tends them, so snapshots wait until it has ended.
pub(crate) fn join_alone() -> (&'static Endpoint, World) {
    static ALONE: OnceLock<Endpoint> = OnceLock::new();
    let connect = || {
        let _shield = CriticalSection::raise();
        unsavable::note(|| {
            "has started MPI beside the job; start such a program only for a short task".into()
        });
        let segment = memfd_create("cutline-channels", MemfdFlags::CLOEXEC)?;
        ftruncate(&segment, segment_bytes(1) as u64)?;
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // All that a link broker would ever say to it.
        let (broker, ours) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Notice::Welcome { slot: 0, slots: 1 }.send(&broker, &[segment.as_fd(), event.as_fd()])?;
        Notice::Neighbour { peer: Rank(0), slot: 0 }.send(&broker, &[event.as_fd()])?;
        std::mem::forget(Fd::adopt(broker)?);
        Endpoint::new(Rank(0), 1, Epoch(0), Fd::adopt(ours)?)
    };
    let endpoint = ALONE.get_or_init(|| connect().unwrap_or_else(|error| refuse_mpi(&error.to_string())));
    (endpoint, World { job: JobId::default(), rank: Rank(0), size: 1, program_index: 0 })
}

/// Beside the job, an MPI that cannot be served ends only its own process.
pub(crate) fn refuse_mpi(reason: &str) -> ! {
    if !is_beside() {
        ending::refuse(reason);
    }
    cutline_guest::complain(format_args!("{reason}"));
    ending::exit(1)
}

/// For the parent's checkpointer. Returns false if the command has not started yet, or has ended.
pub(crate) fn tell_to_end() -> bool {
    let first = FIRST.load(SeqCst);
    if first != 0 && !WAS_TOLD_TO_END.swap(true, SeqCst) {
        let first = identity::real_pid(first);
        // It is still the shell, and has not made way for a program.
        if words_of(&first.to_string()) == words_of("self") {
            ADOPTS
                .store(rustix::process::set_child_subreaper(Some(rustix::process::getpid())).is_ok(), SeqCst);
        }
        terminate(first);
    }
    first != 0
}
