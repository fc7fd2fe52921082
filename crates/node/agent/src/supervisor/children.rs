//! Finds the processes that ranks have started: to pass a signal on, and to say which one holds up the job's end.

use cutline_guest::AGENT_FD;
use cutline_protocol::Rank;
use rustix::process::Pid;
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
    pid: u32,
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

    /// Under `mpirun` the rank would lead a process group, to which signals go. These are its members, parents first.
    pub(super) fn process_group(&self) -> Vec<Pid> {
        // SAFETY: the call only reads a number.
        let groups = [self.pid, unsafe { libc::getpgrp() } as u32];
        let (mut kin, mut members) = (BTreeSet::from([self.pid]), Vec::new());
        for pid in candidates() {
            let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
            let stat = String::from_utf8_lossy(&stat);
            // They are numbered as in proc(5).
            let field =
                |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<u32>().ok();
            // The clone that writes an image has no exit signal.
            let [Some(parent), Some(group), Some(1..)] = [4, 5, 38].map(field) else { continue };
            let has_socket = || {
                fs::read_link(format!("/proc/{pid}/fd/{AGENT_FD}")).is_ok_and(|it| it == self.inodes.socket)
            };
            if pid != self.pid && (kin.contains(&parent) || has_socket()) {
                kin.insert(pid);
                members.extend(groups.contains(&group).then_some(pid));
            }
        }
        [self.pid].into_iter().chain(members).filter_map(|pid| Pid::from_raw(pid as i32)).collect()
    }
}

/// Ordered by rank, and then oldest first. A process that ends meanwhile may be left out.
pub(super) async fn find(ranks: Vec<RankProcess>) -> Vec<Child> {
    let search = move || Vec::from_iter(candidates().into_iter().filter_map(|pid| inspect(pid, &ranks)));
    let mut children = tokio::task::spawn_blocking(search).await.expect("a panic ends the process");
    children.sort_by_key(|child| (child.rank, child.start_ticks, child.pid));
    children
}

/// The agent's descendants with parents first, or all processes where the kernel does not list children.
fn candidates() -> Vec<u32> {
    let entries = |path: &str| fs::read_dir(path).into_iter().flatten().flatten();
    if !Path::new("/proc/thread-self/children").exists() {
        return entries("/proc").filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    }
    // The agent comes twice, because a process whose parent ends during the search becomes its child.
    let (mut found, mut parents) = (BTreeSet::new(), vec![std::process::id(); 2]);
    let mut ordered = Vec::new();
    while let Some(parent) = parents.pop() {
        ordered.extend(found.get(&parent));
        for thread in entries(&format!("/proc/{parent}/task")) {
            let list = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            let pids = list.split_whitespace().filter_map(|pid| pid.parse().ok());
            parents.extend(pids.filter(|&pid| found.insert(pid)));
        }
    }
    ordered
}

fn inspect(pid: u32, ranks: &[RankProcess]) -> Option<Child> {
    let directory = Path::new("/proc").join(pid.to_string());
    let stat = String::from_utf8_lossy(&fs::read(directory.join("stat")).ok()?).into_owned();
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let fields = Vec::from_iter(fields.split(' '));
    let (parent, exit_signal) = (fields.get(1)?.parse::<u32>().ok()?, *fields.get(35)?);
    // The clone that writes a rank's image sends no signal when it ends, so that the program does not notice it.
    if exit_signal == "0" || ranks.iter().any(|rank| rank.pid == pid) {
        return None;
    }
    let socket = fs::read_link(directory.join(format!("fd/{AGENT_FD}"))).ok();
    let rank = ranks.iter().find(|it| it.pid == parent || Some(&it.inodes.socket) == socket.as_ref())?;
    let descriptors = fs::read_dir(directory.join("fd")).into_iter().flatten().flatten();
    let mut open = descriptors.filter(is_the_programs).filter_map(|entry| fs::read_link(entry.path()).ok());
    let words =
        String::from_utf8_lossy(&fs::read(directory.join("cmdline")).unwrap_or_default()).into_owned();
    let words = words.replace(char::is_control, " ");
    let command = if words.trim().is_empty() { name } else { words.trim() };
    Some(Child {
        rank: rank.rank,
        pid,
        start_ticks: fields.get(19)?.parse().ok()?,
        command: command.chars().take(COMMAND_CHARS_MAX).collect(),
        can_print: open.any(|file| rank.inodes.outputs.contains(&file)),
    })
}

/// A forked child also has the copies that our library keeps at high numbers, and never writes to them.
fn is_the_programs(descriptor: &fs::DirEntry) -> bool {
    descriptor.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(|fd: i32| fd < AGENT_FD)
}

impl Child {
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
