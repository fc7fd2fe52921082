//! Processes that the agent did not start but must answer for: whatever its ranks have started.

use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, kill_process, test_kill_process_group, waitid,
    waitpid,
};
use std::sync::OnceLock;

/// A shell may have started children in this process before it became the agent, as for `2> >(tee log)`.
static INHERITED: OnceLock<Vec<Pid>> = OnceLock::new();

/// Makes the agent the parent of every descendant whose own parent dies.
pub fn adopt() -> std::io::Result<()> {
    let present = job_processes();
    INHERITED.get_or_init(|| present);
    Ok(rustix::process::set_child_subreaper(Some(getpid()))?)
}

pub(crate) fn is_inherited(pid: u32) -> bool {
    INHERITED.get().into_iter().flatten().any(|inherited| inherited.as_raw_pid() as u32 == pid)
}

/// Collects the orphans that have ended, which would count against the user's limit on processes.
///
/// For the main thread. The kernel gives orphans to that one, while ranks stay the children of the worker's.
pub(crate) fn reap() {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | libc::__WALL | libc::__WNOTHREAD;
    loop {
        // SAFETY: all zeros are a valid `siginfo_t`, in which the kernel names a child or leaves the zero.
        let pid = unsafe {
            let mut ended: libc::siginfo_t = std::mem::zeroed();
            libc::waitid(libc::P_ALL, 0, &mut ended, options);
            ended.si_pid()
        };
        // The ledger waits for its own member.
        let is_etcd = |pid: &Pid| std::fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"etcd\n");
        let Some(orphan) = Pid::from_raw(pid).filter(|pid| !is_etcd(pid)) else { return };
        if waitpid(Some(orphan), WaitOptions::NOHANG | WaitOptions::from_bits_retain(libc::__WALL as u32))
            .is_err()
        {
            return;
        }
    }
}

/// Ends what dead ranks left behind, so that nothing of theirs changes a file after a rollback.
pub(crate) fn end_all() {
    // Each generation that dies hands its children to the agent.
    while let orphans @ [_, ..] = job_processes().as_slice() {
        orphans.iter().for_each(|&orphan| _ = kill_process(orphan, Signal::KILL));
        orphans.iter().for_each(|&orphan| _ = waitpid(Some(orphan), WaitOptions::empty()));
    }
}

/// The agent's children, but for the ledger's member and those that it inherited.
pub fn job_processes() -> Vec<Pid> {
    // Usually there are none, and a thousand local nodes must not each read the list of all processes.
    let any = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let of_any_kind = WaitIdOptions::from_bits_retain(libc::__WALL as u32);
    if matches!(waitid(WaitId::All, any | of_any_kind), Err(Errno::CHILD)) {
        return Vec::new();
    }
    let me = getpid().to_string();
    let child = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = std::fs::read(entry.path().join("stat")).ok()?;
        let (name, rest) = str::from_utf8(&stat).ok()?.rsplit_once(") ")?;
        let is_inherited = INHERITED.get().is_some_and(|inherited| inherited.contains(&pid));
        (rest.split(' ').nth(1)? == me && !name.ends_with("(etcd") && !is_inherited).then_some(pid)
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
}

/// True once nothing is left of a node that ran on this machine.
pub(crate) fn group_is_gone(leader: u32) -> bool {
    Pid::from_raw(leader as i32).is_some_and(|leader| test_kill_process_group(leader) == Err(Errno::SRCH))
}
