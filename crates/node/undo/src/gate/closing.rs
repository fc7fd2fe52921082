//! Closes the gates of earlier incarnations, and gives back the tickets that can be proved to be spent.
//!
//! Nothing here waits. Each function takes one step and says what is left, so the caller decides how long to go on.

use super::machine::{Caller, Machine, Role, Thread};
use super::ticket::{Kind, Ticket};
use super::{CLOSING, Closed, Gate, LINK, control_lock, open};
use crate::disk::{entries, unless_absent};
use crate::identity::{Status, magic_link, read_link};
use crate::journal::Journal;
use cutline_private::Anchor;
use cutline_protocol::Incarnation;
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::Mode;
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

const AFTER_ALL: Incarnation = Incarnation(u64::MAX);
/// How a file system says that it has no locks on directories.
const NO_LOCKS: [i32; 5] = [libc::ENOSYS, libc::EOPNOTSUPP, libc::ENOLCK, libc::EINVAL, libc::EISDIR];

/// Who keeps a gate from closing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    /// Another machine, by its name.
    Machine(String),
    /// A thread on this machine, by its id, that has not returned from a call.
    Thread(i32),
    /// Likewise in another PID namespace, where it can be neither inspected nor ended.
    Contained(i32),
    /// Something in the gate that is no ticket.
    Unknown,
}

impl Holder {
    /// With the cure, if a person can do anything about it.
    pub fn describe(&self, journal: &Path) -> String {
        let journal = journal.display();
        match self {
            Self::Machine(name) => format!(
                "{name} was in the middle of renaming, deleting or rolling back files, and its request may still reach \
                 the file server; let it join the job again, after a reboot if need be, or make sure that it is \
                 powered off and say so with `cutline node off {name} --dir {journal}`"
            ),
            Self::Thread(id) => {
                format!(
                    "thread {id} on this machine has not returned from a call that changes the job's files"
                )
            }
            Self::Contained(id) => format!(
                "thread {id} of another container on this machine is in the middle of changing the job's files; thaw \
                 that container, or end it"
            ),
            Self::Unknown => {
                format!("{journal}/incarnation.*/gate holds a file that is not cutline's; remove that")
            }
        }
    }
}

/// How far the closing of gates has come.
#[derive(Debug, Default)]
pub struct Closing {
    /// They are all closed if there is none.
    pub holders: BTreeSet<Holder>,
    /// Each lost machine that may yet create a name, with the end of that name's path. It is told only once.
    pub late_creations: Vec<(String, PathBuf)>,
}

impl Journal {
    /// For a node that has the lease of `incarnation`, so that all earlier leases have ended. It ends the job's
    /// processes on this machine that are in the middle of a change.
    pub fn close_gates_before(&self, incarnation: Incarnation, here: &Machine) -> io::Result<Closing> {
        let mut closing = Closing::default();
        self.each_gate_before(incarnation, |_, path, gate| gate.close(path, here, &mut closing))?;
        Ok(closing)
    }

    /// For an agent that is about to end its ranks. Each that has a ticket is stopped, and ended once its call has
    /// returned. True if none is left.
    pub fn finish_calls(&self, here: &Machine) -> io::Result<bool> {
        let mut is_done = true;
        self.return_tickets(|ticket| {
            if let Some(thread) =
                ticket.holder(here)?.filter(|_| ticket.machine == *here && ticket.role == Role::Job)
            {
                is_done &= thread.halt(Role::Job)?;
            }
            Ok(false)
        })?;
        Ok(is_done)
    }

    /// Gives back the tickets of this machine's threads that have ended, in this boot or with an earlier one.
    pub fn return_spent_tickets(&self, here: &Machine) -> io::Result<()> {
        self.return_tickets(|ticket| ticket.is_spent(here))
    }

    /// The user says that the machine of this name is off. Returns how many tickets it had. Those that nobody waits for
    /// stay, since the machine may well be at work.
    pub fn return_tickets_of(&self, name: &str) -> io::Result<usize> {
        let (name, mut count) = (Machine::plain_name(name), 0);
        self.each_gate_before(AFTER_ALL, |incarnation, _, gate| {
            if self.is_past(incarnation)? || Gate::<OwnedFd>::check(Status::of(&gate.fd)).is_err() {
                count += gate.return_tickets(|ticket| Ok(ticket.machine.name == name))?;
            }
            Ok(())
        })?;
        Ok(count)
    }

    fn return_tickets(&self, mut is_due: impl FnMut(&Ticket) -> io::Result<bool>) -> io::Result<()> {
        self.each_gate_before(AFTER_ALL, |_, _, gate| gate.return_tickets(&mut is_due).map(drop))
    }

    /// Others may be removing them meanwhile.
    fn each_gate_before(
        &self,
        incarnation: Incarnation,
        mut visit: impl FnMut(Incarnation, &Path, Gate) -> io::Result<()>,
    ) -> io::Result<()> {
        // Each look makes a network client forget an old listing.
        unless_absent(Status::fresh(&self.entrance().join(".")))?;
        for ([number, _], directory) in
            self.numbered("incarnation")?.iter().filter(|([it, _], _)| *it < incarnation.0)
        {
            let listing = unless_gone(Status::fresh(directory).and_then(|_| entries(directory)))?;
            let is_gate = |name: &str| name.strip_prefix(LINK).is_some_and(|rest| rest.starts_with('.'));
            for entry in listing.iter().flatten().filter(|it| is_gate(it.name())) {
                let gate = unless_gone(Anchor::private(&entry.path).and_then(|it| open(&it)))?;
                match gate.map(|gate| visit(Incarnation(*number), &entry.path, gate)) {
                    Some(Err(error)) if unless_gone(Status::fresh(&entry.path))?.is_some() => {
                        return Err(error);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result.map_err(Closed::if_gone) {
        Err(error) if Closed::is_behind(&error) => Ok(None),
        result => result.map(Some),
    }
}

impl Ticket {
    /// None if the thread has ended, or cannot be seen from `here`.
    fn holder(&self, here: &Machine) -> io::Result<Option<Thread>> {
        let found = if here.sees(&self.machine) { Thread::find(self.thread, self.thread)? } else { None };
        Ok(found.filter(|it| it.started == self.started))
    }

    fn is_spent(&self, here: &Machine) -> io::Result<bool> {
        Ok(here.is_reboot_of(&self.machine) || (here.sees(&self.machine) && self.holder(here)?.is_none()))
    }
}

impl Gate {
    fn close(&self, path: &Path, here: &Machine, closing: &mut Closing) -> io::Result<()> {
        match rustix::fs::fchmod(&self.fd, Mode::RWXU | CLOSING) {
            // Some file servers have no modes. The removal is what counts there.
            Err(_) if self.file_system.is_remote() => {}
            result => result?,
        }
        let mut holders = self.halt_lock_holders(here)?;
        for ticket in self.tickets()? {
            // A thread whose lock does not show uses another client, which may be cut off like any other machine's.
            let is_awaited =
                ticket.kind == Kind::Destructive || holders.contains(&Holder::Thread(ticket.thread));
            let holder = match ticket.holder(here)?.filter(|_| is_awaited) {
                _ if ticket.kind == Kind::Probe => None,
                Some(thread) => (!thread.halt(ticket.role)?).then_some(Holder::Thread(ticket.thread)),
                None if ticket.is_spent(here)? => None,
                None if ticket.kind == Kind::Creation => {
                    let name = unless_gone(read_link(self.fd.as_fd(), ticket.to_string().as_ref()))?;
                    closing.late_creations.extend(name.map(|it| (ticket.machine.name.clone(), it)));
                    None
                }
                None => Some(Holder::Machine(ticket.machine.name.clone())),
            };
            match holder {
                Some(holder) => holders.push(holder),
                None => self.return_ticket(ticket)?,
            }
        }
        if holders.is_empty() {
            match rustix::fs::rmdir(&*Anchor::private(path)?) {
                // A ticket may have come just now, and then the next attempt says whose it is.
                Err(Errno::NOTEMPTY | Errno::EXIST) => holders.push(Holder::Unknown),
                Ok(()) | Err(Errno::NOENT) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        closing.holders.extend(holders);
        Ok(())
    }

    fn return_tickets(&self, mut is_due: impl FnMut(&Ticket) -> io::Result<bool>) -> io::Result<usize> {
        let mut count = 0;
        for ticket in self.tickets()? {
            if is_due(&ticket)? {
                self.return_ticket(ticket)?;
                count += 1;
            }
        }
        Ok(count)
    }

    fn tickets(&self) -> io::Result<Vec<Ticket>> {
        Status::of(&self.fd)?;
        Ok(entries(&magic_link(self.fd.as_fd()))?.iter().filter_map(|it| Ticket::parse(it.name())).collect())
    }

    /// Returns those that may still have a call in flight. A lock can outlast its thread, if another thread of the
    /// process is stuck in a call that has nothing to do with this gate.
    fn halt_lock_holders(&self, here: &Machine) -> io::Result<Vec<Holder>> {
        let (mut holders, mut unsearched) = (Vec::new(), Vec::new());
        unsearched.push(0..i64::MAX);
        while let Some(bytes) = unsearched.pop() {
            // The kernel names one lock at a time, and not the lowest first.
            let lock = match control_lock(self.fd.as_fd(), libc::F_GETLK, libc::F_WRLCK, bytes.clone()) {
                // Nobody has been given one, then.
                Err(error) if error.raw_os_error().is_some_and(|it| NO_LOCKS.contains(&it)) => break,
                lock => lock?,
            };
            if i32::from(lock.l_type) == libc::F_UNLCK {
                continue;
            } else if lock.l_len != 1 {
                return Err(io::Error::other(format!("process {} has locked a directory in it", lock.l_pid)));
            }
            let rest = [bytes.start..lock.l_start, lock.l_start + 1..bytes.end];
            unsearched.extend(rest.into_iter().filter(|it| !it.is_empty()));
            let Caller { role, namespaces, thread: id } = Caller::of_byte(lock.l_start);
            if namespaces != here.namespaces {
                holders.push(Holder::Contained(id));
            } else if let Some(thread) = Thread::find(if role == Role::Job { lock.l_pid } else { id }, id)? {
                holders.extend((!thread.halt(role)?).then_some(Holder::Thread(id)));
            }
        }
        Ok(holders)
    }
}
