//! What the kernel says of a rank's processes. All ids are the kernel's.
//!
//! Each process *enrols* by locking the byte of its id in the file behind `JOURNAL_FD`. Such a lock lasts through `exec`,
//! is not inherited, and ends with its process.

use cutline_files::tree_state;
use cutline_guest::detour::syscall;
use cutline_guest::{AGENT_FD, JOURNAL_FD};
use cutline_protocol::processes::Footprint;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::collections::BTreeSet;
use std::io::Read;
use std::ops::Range;
use std::{fs, io};

/// No id is higher. A process that runs without our library also locks the byte that much further on.
const IDS: i32 = 1 << 22;
const COMMAND_CHARS_MAX: usize = 80;

fn lock(command: i32, kind: i32, ids: Range<i32>) -> libc::flock {
    let (l_start, l_len) = (ids.start.into(), ids.len() as i64);
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: the kernel reads the lock, and may fill it in. Nobody takes one exclusively, so each is granted.
    unsafe { syscall(libc::SYS_fcntl, [JOURNAL_FD as usize, command as usize, &raw mut lock as usize]) };
    lock
}

fn holder(ids: Range<i32>) -> Option<i32> {
    Some(lock(libc::F_GETLK, libc::F_WRLCK, ids))
        .filter(|it| it.l_type == libc::F_RDLCK as i16)
        .map(|it| it.l_pid)
}

/// Comes before this process sends `SIGKILL`, so that the victims' deaths do not count as the rank's failure.
pub(super) fn note_kill(target: i32) {
    // SAFETY: the call only reads a number.
    let group_of = |pid: i32| unsafe { syscall(libc::SYS_getpgid, [pid as usize]) } as i32;
    let killed = &tree_state().killed;
    killed.insert(target.wrapping_abs());
    if target <= 0 {
        let group = if target == 0 { group_of(0) } else { target.wrapping_neg() };
        let all = enrolled().into_iter().chain([super::own_pid()]);
        all.filter(|&pid| target == -1 || group_of(pid) == group).for_each(|pid| killed.insert(pid));
    }
    // Another rank's process, or the leader of a group there. Its own tree looks for the mark.
    let first = target.wrapping_abs();
    if first > 1 && !is_enrolled(first) {
        cutline_files::with_tree_of(first, |tree| {
            let group = (target < 0).then(|| tree.unaccounted.iter().filter(|&pid| group_of(pid) == first));
            group.into_iter().flatten().chain([first]).for_each(|pid| tree.killed.insert(pid));
        });
    }
}

pub(super) fn enrol() {
    tree_state().unaccounted.insert(super::own_pid());
    tree_state().ever_enrolled.insert(super::own_pid());
    lock(libc::F_SETLK, libc::F_RDLCK, super::own_pid()..super::own_pid() + 1);
}

pub(super) fn is_enrolled(pid: i32) -> bool {
    holder(pid..pid + 1).is_some()
}

/// All but the caller.
pub(super) fn enrolled() -> BTreeSet<i32> {
    let (mut found, mut unsearched) = (BTreeSet::new(), Vec::from_iter(Some(1..IDS)));
    while let Some(ids) = unsearched.pop() {
        if let Some(pid) = holder(ids.clone()).filter(|pid| ids.contains(pid)) {
            found.insert(pid);
            unsearched.extend([ids.start..pid, pid + 1..ids.end].into_iter().filter(|it| !it.is_empty()));
        }
    }
    found
}

pub(super) fn set_unguarded(is_unguarded: bool) {
    let byte = IDS + super::own_pid();
    lock(libc::F_SETLK, if is_unguarded { libc::F_RDLCK } else { libc::F_UNLCK }, byte..byte + 1);
}

pub(super) fn is_unguarded(pid: i32) -> bool {
    holder(IDS + pid..IDS + pid + 1).is_some()
}

/// Whether it belongs to this rank. It has the rank's socket from the instant of its birth, before it can enrol.
pub(super) fn is_kin(pid: i32) -> bool {
    let socket_of = |process: &str| fs::read_link(format!("/proc/{process}/fd/{AGENT_FD}")).ok();
    socket_of(&pid.to_string()).is_some_and(|it| Some(it) == socket_of("thread-self")) || is_enrolled(pid)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Status {
    pub(super) has_ended: bool,
    pub(super) is_stopped: bool,
    /// It is the clone that writes an image.
    pub(super) is_ours: bool,
    pub(super) exit_signal: i32,
    pub(super) group: i32,
    pub(super) session: i32,
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => Ok(None),
        result => result.map(Some),
    }
}

fn read(path: String) -> io::Result<String> {
    let mut bytes = Vec::new();
    let count = unless_gone(open(path).and_then(|mut file| file.read_to_end(&mut bytes)))?;
    Ok(String::from_utf8_lossy(&bytes[..count.unwrap_or(0)]).into())
}

fn open(path: String) -> io::Result<fs::File> {
    Ok(cutline_guest::fd_owner::open_briefly(path)?.into())
}

/// `None` if it is gone.
pub(super) fn status(pid: i32) -> io::Result<Option<Status>> {
    let stat = read(format!("/proc/{pid}/stat"))?;
    let Some((name, fields)) = stat.rsplit_once(") ") else { return Ok(None) };
    let fields = Vec::from_iter(fields.split(' '));
    // They are numbered as in proc(5).
    let field = |number: usize| {
        fields.get(number - 3).and_then(|it| it.parse().ok()).ok_or(io::ErrorKind::InvalidData)
    };
    let status = Status {
        // A process whose main thread has left shows the same state.
        has_ended: fields[0] == "Z" && field(20)? == 1,
        is_stopped: matches!(fields[0], "T" | "t"),
        is_ours: name.ends_with("(cutline-writer") && field(38)? == 0,
        exit_signal: field(38)?,
        group: field(5)?,
        session: field(6)?,
    };
    // One that is being reaped has no threads, and no group.
    Ok(Some(status).filter(|_| fields[0] != "X" && field(20) != Ok(0)))
}

/// Whether `pid` is a clone that is still at work, whoever its parent is by now.
pub(super) fn is_writing(pid: i32) -> io::Result<bool> {
    Ok(read(format!("/proc/{pid}/comm"))? == "cutline-writer\n"
        && status(pid)?.is_some_and(|it| !it.has_ended))
}

pub(super) fn footprint(pids: impl Iterator<Item = i32>) -> Footprint {
    Footprint::of(pids.map(|pid| read(format!("/proc/{pid}/statm"))))
}

pub(super) fn children_of_thread(pid: i32, thread: impl std::fmt::Display) -> io::Result<Vec<i32>> {
    let list = read(format!("/proc/{pid}/task/{thread}/children"))?;
    Ok(list.split_whitespace().filter_map(|pid| pid.parse().ok()).collect())
}

/// The list is only sure to be whole while the process is frozen.
pub(super) fn children(pid: i32) -> io::Result<Vec<i32>> {
    // The C library's listing would take the program's `malloc`.
    let Some(threads) = unless_gone(open(format!("/proc/{pid}/task")))? else {
        return Ok(Vec::new());
    };
    let mut all = Vec::new();
    for thread in rustix::fs::Dir::new(threads)? {
        if let Ok(thread) = thread?.file_name().to_string_lossy().parse::<i32>() {
            all.extend(children_of_thread(pid, thread)?);
        }
    }
    Ok(all)
}

/// What `wait` is going to say of a child of the caller's that has ended.
pub(super) fn exit_status(child: i32) -> io::Result<i32> {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let status = Pid::from_raw(child).map(|pid| waitid(WaitId::Pid(pid), options)).transpose()?.flatten();
    let status = status.filter(|it| !it.dumped());
    status.and_then(|it| it.exit_status().map(|code| code << 8).or(it.terminating_signal())).ok_or_else(
        || io::Error::other(format!("its child, pid {child}, has dumped core, and has not been waited for")),
    )
}

/// For the user.
pub(super) fn describe(pid: i32) -> String {
    let words = ["cmdline", "comm"].map(|file| read(format!("/proc/{pid}/{file}")).unwrap_or_default());
    let words =
        words.into_iter().find(|it| !it.is_empty()).unwrap_or_default().replace(char::is_control, " ");
    format!("pid {pid} (`{}`)", String::from_iter(words.trim().chars().take(COMMAND_CHARS_MAX)))
}
