//! Tickets: the names by which a file server knows that one of its clients is in the middle of a change.
//!
//! The server removes a directory only if it is empty, and adds nothing to one that it has removed. So either the
//! ticket comes first and the rollback waits for it, or the rollback does and the change is never asked for.

use super::machine::{Caller, Machine, Role, Thread};
use super::{Closed, Gate};
use crate::identity::Inode;
use crate::journal::Journal;
use cutline_protocol::Incarnation;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, FileType, Mode, mknodat};
use rustix::io::{Errno, retry_on_intr};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fmt, io};

/// A link with a longer text would take a block even in its bare form, and the disk may be full.
const TARGET_BYTES_MAX: usize = 59;

/// What a ticket is for, by the harm that it would do if it came after a rollback.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// A rename or a removal, for example. The rollback waits for it.
    Destructive,
    /// Likewise, where the agent cannot tell whether the caller has died before the server's answer.
    Unvouched,
    /// It fails if this name is taken. The rollback only warns of it.
    Creation(&'a Path),
    /// The ticket only shows that the gate is open.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Destructive,
    Unvouched,
    Creation,
    Probe,
}

impl Kind {
    pub(super) fn is_awaited(self) -> bool {
        matches!(self, Self::Destructive | Self::Unvouched)
    }
}

const KINDS: [(Kind, &str); 4] = [
    (Kind::Destructive, "change"),
    (Kind::Unvouched, "doubt"),
    (Kind::Creation, "create"),
    (Kind::Probe, "probe"),
];
const ROLES: [(Role, &str); 2] = [(Role::Job, "job"), (Role::Agent, "agent")];

/// All of it is in the link's name, so that one listing tells whom a rollback waits for.
#[derive(Debug, PartialEq)]
#[must_use]
pub struct Ticket {
    pub(super) kind: Kind,
    pub(super) role: Role,
    pub(super) thread: i32,
    pub(super) started: u64,
    /// No name is used twice, so that no client can answer from its cache.
    nonce: u32,
    pub(super) machine: Machine,
}

impl<F: AsFd> Gate<F> {
    /// Comes before the calling thread makes `change`. None if the gate is not on a file server.
    pub fn take_ticket(&self, machine: &Machine, role: Role, change: Change) -> io::Result<Option<Ticket>> {
        if !self.file_system.is_remote() {
            return Ok(None);
        }
        self.put_ticket(machine, role, change).map(Some)
    }

    pub(super) fn put_ticket(&self, machine: &Machine, role: Role, change: Change) -> io::Result<Ticket> {
        let (kind, target) = match change {
            Change::Destructive => (Kind::Destructive, &b""[..]),
            Change::Unvouched => (Kind::Unvouched, &b""[..]),
            Change::Creation(path) => (Kind::Creation, path.as_os_str().as_bytes()),
            Change::Nothing => (Kind::Probe, &b""[..]),
        };
        let thread = Caller::this_thread(machine, role).thread;
        let started =
            Thread::find(thread, thread)?.ok_or(io::Error::other("/proc lacks this thread"))?.started;
        let nonce = crate::records::random()? as u32;
        let ticket = Ticket { kind, role, thread, started, nonce, machine: machine.clone() };
        let target = &target[target.len().saturating_sub(TARGET_BYTES_MAX)..];
        let name = ticket.to_string();
        let symbolic =
            || crate::link::make_symbolic(OsStr::from_bytes(target), self.fd.as_fd(), name.as_ref());
        // A named pipe takes one request too, and `find -type l -delete` leaves it.
        let pipe = || match mknodat(&self.fd, &name, FileType::Fifo, Mode::empty(), 0) {
            Err(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => symbolic(),
            made => made,
        };
        match retry_on_intr(|| if kind.is_awaited() { pipe() } else { symbolic() }) {
            // A request that had to be repeated finds its own work done.
            Ok(()) | Err(Errno::EXIST) => Ok(ticket),
            Err(errno) => Err(Closed::if_gone(errno)),
        }
    }

    /// For a holder that has died, perhaps in its call. Its agent will then not give the ticket back.
    pub(super) fn mark_unvouched(&self, ticket: Ticket) -> io::Result<()> {
        let (old, new) = (ticket.to_string(), Ticket { kind: Kind::Unvouched, ..ticket }.to_string());
        match retry_on_intr(|| rustix::fs::renameat(&self.fd, &old, &self.fd, &new)) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Comes once the server has answered the change.
    pub fn return_ticket(&self, ticket: Ticket) -> io::Result<()> {
        match retry_on_intr(|| rustix::fs::unlinkat(&self.fd, ticket.to_string(), AtFlags::empty())) {
            Ok(()) | Err(Errno::NOENT | Errno::STALE) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }
}

impl Journal {
    /// For a change that cutline itself makes among the job's files, in a process of the job that runs on `machine`.
    /// That is None in the agent, which has a ticket for all of its work.
    pub(crate) fn with_ticket<T>(
        &self,
        (incarnation, machine): (Incarnation, Option<&Machine>),
        change: Change,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(machine) = machine else { return work() };
        // With `O_PATH`, so that closing it leaves the process's locks alone.
        let open = |link: &Path| Ok(Inode::open(&link.join("."))?.ok_or(io::ErrorKind::NotFound)?);
        let Inode { fd, file_system, .. } = self.through_gate_link(incarnation, open)?;
        let gate = Gate { fd, file_system };
        // The agent does not count these calls.
        let change = if matches!(change, Change::Destructive) { Change::Unvouched } else { change };
        let (ticket, result) = (gate.take_ticket(machine, Role::Job, change)?, work());
        // If this fails, the next restore names the ticket.
        let _ = ticket.map(|it| gate.return_ticket(it));
        result
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            thread, started, nonce, machine: Machine { name, host, boot, namespaces, agent_pid }, ..
        } = self;
        let (kind, role) = (KINDS[self.kind as usize].1, ROLES[self.role as usize].1);
        write!(
            f,
            "{kind}.{role}.{thread:x}.{started:x}.{nonce:x}.{agent_pid:x}.{namespaces:x}.{boot:x}.{host:x}.{name}"
        )
    }
}

impl Ticket {
    pub(super) fn parse(name: &str) -> Option<Self> {
        let mut words = name.splitn(10, '.');
        let kind = words.next().and_then(|word| KINDS.iter().find(|(_, it)| *it == word))?.0;
        let role = words.next().and_then(|word| ROLES.iter().find(|(_, it)| *it == word))?.0;
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let (thread, started, nonce) = (number()? as i32, number()?, number()? as u32);
        let (agent_pid, namespaces, boot, host) = (number()? as u32, number()? as u32, number()?, number()?);
        let machine = Machine { name: words.next()?.into(), host, boot, namespaces, agent_pid };
        Some(Self { kind, role, thread, started, nonce, machine })
    }
}
