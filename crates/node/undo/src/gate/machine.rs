//! Who has marked a gate, and whether the kernel can prove that this thread has no call in flight.

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// No thread's id is longer.
const THREAD_BITS: u32 = 22;

/// Where an agent and its ranks run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// What the user knows it by.
    pub name: String,
    /// The same after a reboot, and not for a new machine that has taken its name.
    pub(super) host: u64,
    pub(super) boot: u64,
    /// Stands for the namespaces in which threads have their ids and their times of starting.
    pub(super) namespaces: u32,
    /// Several agents may share a kernel.
    pub(super) agent_pid: u32,
}

impl Machine {
    /// For the agent. Without a `name`, the machine is known by its host name.
    pub fn this(name: Option<&str>) -> Self {
        let read = |path: &str| std::fs::read_to_string(path).ok();
        let hash = |it: &dyn std::fmt::Debug| xxh3_64(format!("{it:?}").as_bytes());
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = Self::plain_name(name.unwrap_or(&host_name));
        let namespaces = ["pid", "time"].map(|it| std::fs::read_link(format!("/proc/self/ns/{it}")).ok());
        // What cannot be found out makes this look like no other machine, which is the safe side.
        let unique = (std::process::id(), std::time::SystemTime::now());
        let boot = read("/proc/sys/kernel/random/boot_id").ok_or(unique);
        Self {
            host: hash(&(&name, host_name, read("/etc/machine-id"), boot.as_ref().err())),
            boot: hash(&boot),
            namespaces: hash(&namespaces) as u32,
            agent_pid: std::process::id(),
            name,
        }
    }

    /// `name` as tickets have it. A node's name gives that of its machine.
    pub fn plain_name(name: &str) -> String {
        let is_port = |(_, port): &(&str, &str)| port.parse::<u16>().is_ok();
        let host = name.rsplit_once(':').filter(is_port).map_or(name, |(host, _)| host);
        host.chars().filter(|it| it.is_ascii_graphic() && *it != '/').take(100).collect()
    }

    pub(crate) fn boot(&self) -> u64 {
        self.boot
    }

    /// Whether this process can look at the threads of `other`.
    pub(super) fn sees(&self, other: &Self) -> bool {
        (self.boot, self.namespaces) == (other.boot, other.namespaces)
    }

    pub(super) fn is_reboot_of(&self, other: &Self) -> bool {
        self.host == other.host && self.boot != other.boot
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// A rank, or a process that one has started.
    Job,
    /// A thread of the agent, whose timer keeps it from making another call once its lease has ended.
    Agent,
}

/// One thread of a [`Machine`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub(super) role: Role,
    pub(super) namespaces: u32,
    pub(super) thread: i32,
}

impl Caller {
    pub fn this_thread(machine: &Machine, role: Role) -> Self {
        Self { role, namespaces: machine.namespaces, thread: rustix::thread::gettid().as_raw_pid() }
    }

    /// The byte of a gate that it locks. Every other one is left out, since the kernel merges locks that touch.
    pub(super) fn byte(self) -> i64 {
        let number = i64::from(self.namespaces) << THREAD_BITS | i64::from(self.thread);
        number << 2 | i64::from(self.role == Role::Agent) << 1
    }

    pub(super) fn of_byte(byte: i64) -> Self {
        Self {
            role: if byte & 2 == 0 { Role::Job } else { Role::Agent },
            namespaces: (byte >> (2 + THREAD_BITS)) as u32,
            thread: (byte >> 2) as i32 & ((1 << THREAD_BITS) - 1),
        }
    }
}

/// What `/proc` says of a thread that has not ended.
pub(super) struct Thread {
    id: i32,
    state: u8,
    /// In clock ticks since the boot. It tells the thread from a later one with the same id.
    pub started: u64,
}

impl Thread {
    /// `process` may be the id of any of its process's threads.
    pub(super) fn find(process: i32, id: i32) -> io::Result<Option<Self>> {
        let Some(line) = read_proc(&format!("{process}/task/{id}/stat"))? else { return Ok(None) };
        let parse = || {
            let mut fields = line.rsplit_once(") ")?.1.split(' ');
            Some(Self {
                id,
                state: *fields.next()?.as_bytes().first()?,
                started: fields.nth(18)?.parse().ok()?,
            })
        };
        let thread = parse().ok_or_else(|| io::Error::other(format!("cannot read /proc/{id}/stat")))?;
        Ok(Some(thread).filter(|it| !b"ZX".contains(&it.state)))
    }

    /// By a signal or by its control group. Either takes effect only between two calls, unlike a debugger's stop.
    fn is_frozen(&self) -> io::Result<bool> {
        let place = || read_proc(&format!("{}/wchan", self.id));
        Ok(self.state == b'T' || matches!(place()?.as_deref(), Some("do_freezer_trap" | "__refrigerator")))
    }

    /// Whether it has no call in flight. Otherwise it is told to stop once the call has returned.
    pub(super) fn stop(&self) -> io::Result<bool> {
        if self.state == b't' || self.is_frozen()? {
            return Ok(true);
        }
        self.signal(Signal::STOP).map(|()| false)
    }

    pub(super) fn signal(&self, signal: Signal) -> io::Result<()> {
        match Pid::from_raw(self.id).map(|id| kill_process(id, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(errno)) => Err(errno.into()),
        }
    }

    /// Takes one step towards freezing or ending it, and says whether the thread is sure to have no call in flight and to make no more.
    /// For the agent's threads this holds only once their lease has ended.
    pub(super) fn halt(&self, role: Role) -> io::Result<bool> {
        let is_frozen = self.is_frozen()?;
        let signal = match role {
            // A debugger holds it, perhaps on its way into a call. The kernel skips the call of a process that is dying.
            _ if self.state == b't' => Some(Signal::KILL),
            Role::Agent => None,
            Role::Job if is_frozen => Some(Signal::KILL),
            // If it were killed now, an NFS client would go on with its request, and nothing would show for how long.
            Role::Job => Some(Signal::STOP),
        };
        let Some(signal) = signal else { return Ok(is_frozen) };
        self.signal(signal)?;
        // The debugger may hold it once more, on its way out.
        Ok(signal == Signal::KILL && Self::find(self.id, self.id)?.is_none_or(|it| it.state == b't'))
    }
}

/// None if the thread has gone.
fn read_proc(name: &str) -> io::Result<Option<String>> {
    let mut bytes = [0; 512];
    let opened = rustix::fs::open(format!("/proc/{name}"), OFlags::CLOEXEC, Mode::empty());
    match opened.and_then(|fd| rustix::io::read(fd, &mut bytes)) {
        Ok(len) => Ok(Some(String::from_utf8_lossy(&bytes[..len]).into_owned())),
        Err(Errno::NOENT | Errno::SRCH) => Ok(None),
        Err(errno) => Err(errno.into()),
    }
}
