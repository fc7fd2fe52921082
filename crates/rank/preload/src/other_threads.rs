//! Whether a thread outside MPI could still bring a waiting rank on, by the kernel's account in `/proc`.

use rustix::fs::Dir;
use std::os::fd::OwnedFd;

#[derive(PartialEq)]
enum Sleep {
    /// On the futex at this address, with no time limit, after so many context switches.
    Futex { address: usize, is_private: bool, switches: u64 },
    /// In an event loop, as the MPI's own threads are.
    Descriptors,
}

pub(crate) fn count() -> Option<usize> {
    // A task directory has a link for each thread, so this takes no descriptor from the program.
    (rustix::fs::stat(c"/proc/self/task").ok()?.st_nlink as usize).checked_sub(2)
}

/// For the checkpointer. True if every thread but `pollers` is the MPI's own, or sleeps until another thread wakes it.
pub(crate) fn are_all_asleep(pollers: &[i32]) -> bool {
    let Some(first) = scan(pollers) else { return false };
    let is_woken_only_from_here = |(_, sleep): &(i32, Sleep)| match *sleep {
        Sleep::Futex { address, is_private, .. } => is_private || is_private_memory(address),
        Sleep::Descriptors => true,
    };
    first.iter().filter(|(_, sleep)| *sleep == Sleep::Descriptors).count() <= cutline_mpi::own_threads()
        && first.iter().all(is_woken_only_from_here)
        // Threads that wake each other may each be found asleep. If none has run since, they all were at one moment.
        && scan(pollers) == Some(first)
}

fn scan(pollers: &[i32]) -> Option<Vec<(i32, Sleep)>> {
    let checkpointer = rustix::thread::gettid().as_raw_pid();
    let entries = Dir::new(open("/proc/self/task")?).ok()?.collect::<Result<Vec<_>, _>>().ok()?;
    let threads = entries.iter().filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok());
    threads
        .filter(|id| *id != checkpointer && !pollers.contains(id))
        .map(|id| Some((id, sleep_of(id)?)))
        .collect()
}

/// `None` if the thread runs, or may wake by itself.
fn sleep_of(thread: i32) -> Option<Sleep> {
    let call = read(&format!("/proc/self/task/{thread}/syscall"))?;
    let mut words = call.split_ascii_whitespace();
    let number = words.next()?.parse().ok()?;
    let mut argument = || usize::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    match number {
        libc::SYS_poll
        | libc::SYS_ppoll
        | libc::SYS_epoll_wait
        | libc::SYS_epoll_pwait
        | libc::SYS_epoll_pwait2 => Some(Sleep::Descriptors),
        // A `poll` goes on under this number after a stop, or a signal that has no handler. So does a timed sleep.
        libc::SYS_restart_syscall => {
            read(&format!("/proc/self/task/{thread}/wchan"))?.contains("poll").then_some(Sleep::Descriptors)
        }
        libc::SYS_futex => {
            let (address, operation, _value, timeout) =
                (argument()?, argument()? as i32, argument()?, argument()?);
            let waits =
                matches!(operation & libc::FUTEX_CMD_MASK, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET);
            (waits && timeout == 0).then_some(())?;
            let status = read(&format!("/proc/self/task/{thread}/status"))?;
            let switches = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
            let is_private = operation & libc::FUTEX_PRIVATE_FLAG != 0;
            Some(Sleep::Futex { address, is_private, switches: switches.trim().parse().ok()? })
        }
        _ => None,
    }
}

/// `pthread_join` does not call its futex private, although no other process can reach it.
fn is_private_memory(address: usize) -> bool {
    let of_line = |line: &str| {
        let (range, permissions) = line.split_once(' ')?;
        let (start, end) = range.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        range.contains(&address).then(|| permissions.as_bytes().get(3) == Some(&b'p'))
    };
    read("/proc/thread-self/maps").and_then(|maps| maps.lines().find_map(of_line)) == Some(true)
}

fn open(path: &str) -> Option<OwnedFd> {
    cutline_guest::fd_owner::open_briefly(path).ok()
}

pub(crate) fn read(path: &str) -> Option<String> {
    let (file, mut bytes, mut chunk) = (open(path)?, Vec::new(), [0; 4096]);
    while let len @ 1.. = rustix::io::read(&file, &mut chunk).ok()? {
        bytes.extend_from_slice(&chunk[..len]);
    }
    Some(String::from_utf8_lossy(&bytes).into())
}
