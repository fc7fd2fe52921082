//! Finds the processes that ranks have started, so that the user can be told which one holds the job up.

use crate::proc_stat;
use cutline_files::ChildPolls;
use cutline_guest::AGENT_FD;
use cutline_protocol::Rank;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// How long a child may hold up a snapshot, or the job's end, before the user is told.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
const COMMAND_CHARS_MAX: usize = 80;

/// What a rank's descendants are recognised by.
#[derive(Clone)]
pub(super) struct RankProcess {
    pub(super) rank: Rank,
    pub(super) pid: u32,
    pub(super) inodes: Inodes,
}

/// Open files, by the names that `/proc/PID/fd` gives them.
#[derive(Clone)]
pub(super) struct Inodes {
    /// The rank's socket to the agent. Every descendant inherits it, also one whose parent has ended.
    socket: PathBuf,
    outputs: [PathBuf; 2],
}

/// A descendant of a rank.
pub(super) struct Child {
    rank: Rank,
    pub(super) pid: u32,
    start_ticks: u64,
    command: String,
    /// It is running, or waiting for a disk.
    is_at_work: bool,
    can_print: bool,
}

impl RankProcess {
    pub(super) fn inodes(socket: &OwnedFd, [out, err]: [&OwnedFd; 2]) -> io::Result<Inodes> {
        let name = |kind: &str, fd: &OwnedFd| {
            io::Result::Ok(PathBuf::from(format!("{kind}:[{}]", rustix::fs::fstat(fd)?.st_ino)))
        };
        Ok(Inodes { socket: name("socket", socket)?, outputs: [name("pipe", out)?, name("pipe", err)?] })
    }
}

/// Ordered by rank, and then oldest first. A process that ends meanwhile may be left out.
pub(super) async fn find(ranks: Vec<RankProcess>) -> Vec<Child> {
    let search = move || Vec::from_iter(candidates().into_iter().filter_map(|pid| inspect(pid, &ranks)));
    let mut children = tokio::task::spawn_blocking(search).await.expect("a panic ends the process");
    children.sort_by_key(|child| (child.rank, child.start_ticks, child.pid));
    children
}

/// Those that would be in their rank's own process group under `mpirun`, oldest first. Here that group is the node's.
pub(super) fn in_groups_of(ranks: &[RankProcess]) -> Vec<(Rank, u32)> {
    // SAFETY: the call only reads a number. It is zero for a group that began outside our container.
    let group_of = |pid: u32| unsafe { libc::getpgid(pid as i32) };
    let all = candidates().into_iter().filter_map(|pid| inspect(pid, ranks));
    let is_member = |child: &Child| {
        ranks.iter().any(|it| it.rank == child.rank && group_of(it.pid) == group_of(child.pid))
    };
    let mut members = Vec::from_iter(all.filter(is_member));
    members.sort_by_key(|child| (child.start_ticks, child.pid));
    members.into_iter().map(|child| (child.rank, child.pid)).collect()
}

/// The agent's descendants, or all processes where the kernel does not list children.
fn candidates() -> BTreeSet<u32> {
    let entries = |path: &str| fs::read_dir(path).into_iter().flatten().flatten();
    if !Path::new("/proc/thread-self/children").exists() {
        return entries("/proc").filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    }
    // The agent comes twice, because a process whose parent ends during the search becomes its child.
    let (mut found, mut parents) = (BTreeSet::new(), vec![std::process::id(); 2]);
    while let Some(parent) = parents.pop() {
        for thread in entries(&format!("/proc/{parent}/task")) {
            let list = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            let pids = list.split_whitespace().filter_map(|pid| pid.parse().ok());
            parents.extend(pids.filter(|&pid| found.insert(pid)));
        }
    }
    found
}

fn inspect(pid: u32, ranks: &[RankProcess]) -> Option<Child> {
    let directory = Path::new("/proc").join(pid.to_string());
    let stat = proc_stat::at(&directory)?;
    if proc_stat::is_writer(&stat) || ranks.iter().any(|rank| rank.pid == pid) {
        return None;
    }
    let socket = fs::read_link(directory.join(format!("fd/{AGENT_FD}"))).ok();
    let rank =
        ranks.iter().find(|it| it.pid == stat.ppid as u32 || Some(&it.inodes.socket) == socket.as_ref())?;
    let descriptors = fs::read_dir(directory.join("fd")).into_iter().flatten().flatten();
    let mut open = descriptors.filter(is_the_programs).filter_map(|entry| fs::read_link(entry.path()).ok());
    let words =
        String::from_utf8_lossy(&fs::read(directory.join("cmdline")).unwrap_or_default()).into_owned();
    let words = words.replace(char::is_control, " ");
    let command = if words.trim().is_empty() { &stat.comm } else { words.trim() };
    Some(Child {
        rank: rank.rank,
        pid,
        start_ticks: stat.starttime,
        command: command.chars().take(COMMAND_CHARS_MAX).collect(),
        is_at_work: matches!(stat.state, 'R' | 'D'),
        can_print: open.any(|file| rank.inodes.outputs.contains(&file)),
    })
}

/// Whether `child` is still there after so long, in which its rank has gone its own way. That takes two of three signs:
/// the child sleeps, as a logger or a monitor does; the rank is at work; and the rank never asks after its children, of
/// which `polls` gives the count. One alone is also true of a preprocessor and of a rank that waits for it.
pub(super) async fn stays(
    child: &Child,
    mut ranks: Vec<RankProcess>,
    polls: impl Fn() -> ChildPolls,
    patience: Duration,
) -> bool {
    const LOOK_EVERY: Duration = Duration::from_secs(1);
    ranks.retain(|it| it.rank == child.rank);
    let (mut child_at_work, mut rank_at_work, polls_before) = (0, 0, polls());
    for _ in 0..patience.as_secs() {
        tokio::time::sleep(LOOK_EVERY).await;
        let children = find(ranks.clone()).await;
        let is_awaited =
            |rank: &RankProcess| is_waiting_for_a_child(rank.pid) || is_listening_to(rank.pid, child.pid);
        if !children.iter().any(|it| it.is(child)) || ranks.iter().any(is_awaited) {
            return false;
        }
        child_at_work += u64::from(children.iter().any(|it| it.is_at_work));
        rank_at_work += u64::from(ranks.iter().any(|rank| is_running(rank.pid)));
    }
    let is_usual = |looks: u64| looks * 2 > patience.as_secs();
    let polls = polls();
    // Many a model looks for a stop file at each step. But it is at work in between, or feeds its child with lines.
    let feeds =
        |rank: &RankProcess| !pipes(rank.pid, libc::S_IWUSR).is_disjoint(&pipes(child.pid, libc::S_IRUSR));
    let awaits_file =
        polls.for_files != polls_before.for_files && !is_usual(rank_at_work) && !ranks.iter().any(feeds);
    let signs = [!is_usual(child_at_work), is_usual(rank_at_work), polls.all == polls_before.all];
    // A thread that keeps asking is there to wait for the child, whatever the first one does.
    polls.by_threads == polls_before.by_threads
        && !awaits_file
        && signs.into_iter().filter(|sign| *sign).count() >= 2
}

/// Of the process's main thread.
fn is_running(pid: u32) -> bool {
    proc_stat::of(pid).is_some_and(|it| it.state == 'R')
}

/// Whether the process sleeps until a child ends or speaks, as in `system`, with `popen`, or in `dash`'s `wait`.
fn is_waiting_for_a_child(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut places = threads.filter_map(|thread| fs::read_to_string(thread.path().join("wchan")).ok());
    places.any(|it| {
        it == "do_wait" || it.ends_with("pipe_read") || it == "pipe_wait" || it.contains("sigsuspend")
    })
}

/// Whether the process polls while it has a pipe from `child`, as Python does to capture a command's output.
fn is_listening_to(pid: u32, child: u32) -> bool {
    let place = fs::read_to_string(format!("/proc/{pid}/wchan")).unwrap_or_default();
    let from_child = &pipes(pid, libc::S_IRUSR) & &pipes(child, libc::S_IWUSR);
    let is_from_child =
        |fd| fs::read_link(format!("/proc/{pid}/fd/{fd}")).is_ok_and(|it| from_child.contains(&it));
    // Our own thread and the MPI's poll too, so for the others it matters what they poll.
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut polled = threads.filter_map(|thread| polled_by(&thread.path())).flatten();
    !from_child.is_empty()
        && (place.contains("poll") || place.contains("select") || polled.any(is_from_child))
}

/// The descriptors for which the thread with this directory in `/proc` sleeps in `poll`, `select` or `epoll_wait`.
fn polled_by(thread: &Path) -> Option<Vec<i32>> {
    const COUNT_MAX: u64 = 1024;
    let call = fs::read_to_string(thread.join("syscall")).ok()?;
    let mut words = call.split(' ');
    let number: libc::c_long = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    let (first, second) = (argument()?, argument()?);
    let read = |address: u64, len_bytes: u64| {
        let mut bytes = vec![0; len_bytes as usize];
        fs::File::open(thread.join("mem")).ok()?.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    };
    match number {
        libc::SYS_poll | libc::SYS_ppoll => {
            let entries = read(first, second.min(COUNT_MAX) * size_of::<libc::pollfd>() as u64)?;
            Some(entries.as_chunks().0.iter().step_by(2).copied().map(i32::from_ne_bytes).collect())
        }
        libc::SYS_select | libc::SYS_pselect6 => {
            let (count, bits) = (first.min(COUNT_MAX), read(second, first.min(COUNT_MAX).div_ceil(8))?);
            Some((0..count as i32).filter(|fd| bits[*fd as usize / 8] >> (fd % 8) & 1 != 0).collect())
        }
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => {
            let about = fs::read_to_string(thread.join(format!("fdinfo/{first}"))).ok()?;
            Some(
                about
                    .lines()
                    .filter_map(|it| it.strip_prefix("tfd:")?.split_whitespace().next()?.parse().ok())
                    .collect(),
            )
        }
        _ => None,
    }
}

/// The program's pipes that are open with this `access`, which the mode of a link in `/proc` shows.
fn pipes(pid: u32, access: u32) -> BTreeSet<PathBuf> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors
        .filter(|entry| is_the_programs(entry) && entry.metadata().is_ok_and(|it| it.mode() & access != 0))
        .filter_map(|entry| fs::read_link(entry.path()).ok())
        .filter(|name| name.to_str().is_some_and(|name| name.starts_with("pipe:")))
        .collect()
}

/// A forked child also has the copies that our library keeps at high numbers, and never writes to them.
fn is_the_programs(descriptor: &fs::DirEntry) -> bool {
    descriptor.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(|fd: i32| fd < AGENT_FD)
}

impl Child {
    fn is(&self, other: &Self) -> bool {
        (self.pid, self.start_ticks) == (other.pid, other.start_ticks)
    }

    pub(super) fn can_print(&self) -> bool {
        self.can_print
    }

    pub(super) fn why_no_end(&self) -> String {
        let Self { rank, pid, command, .. } = self;
        format!(
            "rank {rank} has exited, and the job waits for its child, pid {pid} (`{command}`), which still has the \
             job's output open; start it with `>/dev/null 2>&1` if it is to run on after the job"
        )
    }
}
