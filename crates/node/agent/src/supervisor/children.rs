//! Finds the processes that ranks have started, so that the user can be told which one holds the job up.

use crate::proc_stat;
use cutline_guest::AGENT_FD;
use cutline_protocol::Rank;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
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

pub(super) async fn find_printing(ranks: &[RankProcess]) -> Option<Child> {
    find(ranks.to_vec()).await.into_iter().find(|child| child.can_print)
}

/// It is zero for a group that began outside our container.
pub(super) fn group_of(pid: u32) -> i32 {
    // SAFETY: the call only reads a number.
    unsafe { libc::getpgid(pid as i32) }
}

/// Those that would be in their rank's own process group under `mpirun`, oldest first. Here that group is the node's.
pub(super) fn in_groups_of(ranks: &[RankProcess]) -> Vec<(Rank, u32)> {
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
        can_print: stat.comm.as_bytes() != cutline_files::HEIR_NAME.to_bytes()
            && open.any(|file| rank.inodes.outputs.contains(&file)),
    })
}

/// A forked child also has the copies that our library keeps at high numbers, and never writes to them.
fn is_the_programs(descriptor: &fs::DirEntry) -> bool {
    descriptor.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(|fd: i32| fd < AGENT_FD)
}

impl Child {
    pub(super) fn why_no_end(&self) -> String {
        let Self { rank, pid, command, .. } = self;
        format!(
            "rank {rank} has exited, and the job waits for its child, pid {pid} (`{command}`), which still has the \
             job's output open; start it with `>/dev/null 2>&1` if it is to run on after the job"
        )
    }
}
