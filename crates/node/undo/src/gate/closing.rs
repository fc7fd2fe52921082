//! Closes the gates of earlier incarnations, and gives back the tickets that can be proved to be spent.
//!
//! Nothing here waits. Each function takes one step and says what is left, so the caller decides how long to go on.

use super::machine::{Caller, Machine, Role, Thread};
use super::ticket::{Kind, Ticket};
use super::{CLOSING, Closed, Gate, KEEPER, LOCK_HOLDERS, control_lock, is_gate, open};
use crate::disk::{entries, unless_absent};
use crate::identity::{Status, magic_link};
use crate::journal::Journal;
use cutline_private::Anchor;
use cutline_protocol::Incarnation;
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

const AFTER_ALL: Incarnation = Incarnation(u64::MAX);
/// How a file system says that it has no locks on directories.
const NO_LOCKS: [i32; 5] = [libc::ENOSYS, libc::EOPNOTSUPP, libc::ENOLCK, libc::EINVAL, libc::EISDIR];

/// Who keeps a gate from closing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    /// Another machine, by its name.
    Machine(String),
    /// A process that was killed in a call, by the name of its machine. Its request may have outlived it.
    Killed(String),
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
            Self::Killed(name) => format!(
                "a process on {name} was killed in the middle of renaming, deleting or rolling back files, and the file \
                 server may still carry out its request; reboot {name} and let it join the job again, or make sure \
                 that the server has answered all its requests and say so with `cutline node off {name} --dir {journal}`"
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
    /// processes on this machine that are in the middle of a change, or may hold file locks.
    pub fn close_gates_before(&self, incarnation: Incarnation, here: &Machine) -> io::Result<Closing> {
        let mut closing = Closing::default();
        // A child may outlive a job that has ended.
        let goes_on = incarnation < AFTER_ALL;
        self.each_gate_before(incarnation, |_, path, gate| gate.close(path, here, goes_on, &mut closing))?;
        Ok(closing)
    }

    /// For an agent that is about to end its ranks, of which one at least was in a call. Each that has a ticket is
    /// stopped, and ended once its call has returned. True if none is left.
    pub fn finish_calls(&self, here: &Machine) -> io::Result<bool> {
        let mut is_done = true;
        self.each_gate_before(AFTER_ALL, |_, _, gate| {
            is_done &= gate.end_callers(here, |ticket| ticket.machine == *here)?.is_empty();
            for ticket in gate.tickets()?.into_iter().filter(|_| is_done) {
                if (&ticket.machine, ticket.role, ticket.kind) == (here, Role::Job, Kind::Destructive)
                    && ticket.has_ended(here)?
                {
                    gate.mark_unvouched(ticket)?;
                }
            }
            Ok(())
        })?;
        Ok(is_done)
    }

    /// Gives back the tickets of this machine's threads that have ended with no call in flight, or with an earlier boot.
    /// `is_all_answered` says that every call which this agent's ranks have begun has returned.
    pub fn return_spent_tickets(&self, here: &Machine, is_all_answered: impl Fn() -> bool) -> io::Result<()> {
        self.each_gate_before(AFTER_ALL, |_, _, gate| {
            let is_vouched = |it: &Ticket| {
                (&it.machine, it.role) == (here, Role::Job) && it.kind != Kind::Unvouched && is_all_answered()
            };
            // The count comes second, since the holder may die at any moment.
            gate.return_tickets(|it| Ok(gate.is_spent(it, here)? || (it.has_ended(here)? && is_vouched(it))))
                .map(drop)
        })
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

    fn has_ended(&self, here: &Machine) -> io::Result<bool> {
        Ok(here.sees(&self.machine) && self.holder(here)?.is_none())
    }

    /// Whether it is one of this very process's. Such a thread has ended by itself, since a kill takes them all.
    fn is_of_this_agent(&self, here: &Machine) -> io::Result<bool> {
        let pid = here.agent_pid as i32;
        Ok((self.role, self.machine.agent_pid) == (Role::Agent, here.agent_pid)
            && Thread::find(pid, pid)?.is_some_and(|it| it.started <= self.started))
    }
}

impl Gate {
    /// A holder's end alone does not show that, since an NFS client goes on with the request of a killed process.
    fn is_spent(&self, ticket: &Ticket, here: &Machine) -> io::Result<bool> {
        let is_answered = self.file_system.kind().holds_killed_callers
            || ticket.kind == Kind::Probe
            || ticket.is_of_this_agent(here)?;
        Ok(here.is_reboot_of(&ticket.machine) || (is_answered && ticket.has_ended(here)?))
    }

    /// Stops the job's threads that hold such tickets, and returns those that are still in a call. Once there is none, it
    /// kills them all and gives their tickets back. Killing one sooner might hit another thread of its process in a call.
    fn end_callers(&self, here: &Machine, is_meant: impl Fn(&Ticket) -> bool) -> io::Result<Vec<Holder>> {
        let (mut stopped, mut busy) = (Vec::new(), Vec::new());
        for ticket in self.tickets()?.into_iter().filter(|it| it.role == Role::Job && is_meant(it)) {
            match ticket.holder(here)? {
                Some(thread) if thread.stop()? => stopped.push((thread, ticket)),
                Some(_) => busy.push(Holder::Thread(ticket.thread)),
                None => {}
            }
        }
        if busy.is_empty() {
            stopped.iter().try_for_each(|(thread, _)| thread.signal(Signal::KILL))?;
            stopped.into_iter().try_for_each(|(_, ticket)| self.return_ticket(ticket))?;
        }
        Ok(busy)
    }

    fn close(&self, path: &Path, here: &Machine, goes_on: bool, closing: &mut Closing) -> io::Result<()> {
        match rustix::fs::fchmod(&self.fd, Mode::RWXU | CLOSING) {
            // Some file servers have no modes. The removal is what counts there.
            Err(_) if self.file_system.is_remote() => {}
            result => result?,
        }
        let busy = self.end_callers(here, |it| it.kind.is_awaited())?;
        if !busy.is_empty() {
            closing.holders.extend(busy);
            return Ok(());
        }
        let mut holders = self.halt_lock_holders(here)?;
        for ticket in self.tickets()? {
            // A thread whose lock does not show uses another client, which may be cut off like any other machine's.
            let is_awaited = ticket.kind.is_awaited() || holders.contains(&Holder::Thread(ticket.thread));
            let holder = match ticket.holder(here)?.filter(|_| is_awaited) {
                _ if ticket.kind == Kind::Probe => None,
                // It has come just now, and the next attempt ends it.
                Some(_) if ticket.role == Role::Job && ticket.kind.is_awaited() => {
                    Some(Holder::Thread(ticket.thread))
                }
                Some(thread) => (!thread.halt(ticket.role)?).then_some(Holder::Thread(ticket.thread)),
                None if self.is_spent(&ticket, here)? => None,
                None if ticket.kind == Kind::Creation => {
                    let name =
                        unless_gone(crate::link::read_at(self.fd.as_fd(), ticket.to_string().as_ref()))?;
                    closing.late_creations.extend(name.map(|it| (ticket.machine.name.clone(), it)));
                    None
                }
                None if ticket.has_ended(here)? => Some(Holder::Killed(ticket.machine.name.clone())),
                None => Some(Holder::Machine(ticket.machine.name.clone())),
            };
            match holder {
                Some(holder) => holders.push(holder),
                None => self.return_ticket(ticket)?,
            }
        }
        if holders.is_empty() {
            if goes_on {
                self.kill_holders_of_file_locks(here)?;
            }
            unless_gone(
                rustix::fs::unlinkat(&self.fd, KEEPER, rustix::fs::AtFlags::empty()).map_err(Into::into),
            )?;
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
        let mut holders = Vec::new();
        for (Caller { role, namespaces, thread: id }, process) in self.marks(0..LOCK_HOLDERS)? {
            if namespaces != here.namespaces {
                holders.push(Holder::Contained(id));
            } else if let Some(thread) = Thread::find(if role == Role::Job { process } else { id }, id)? {
                holders.extend((!thread.halt(role)?).then_some(Holder::Thread(id)));
            }
        }
        Ok(holders)
    }

    /// Once no call is in flight. Nothing waits for their end: whoever wants one of their locks will.
    fn kill_holders_of_file_locks(&self, here: &Machine) -> io::Result<()> {
        for (caller, process) in self.marks(LOCK_HOLDERS..i64::MAX)? {
            if let Some(process) =
                Pid::from_raw(process.max(0)).filter(|_| caller.namespaces == here.namespaces)
            {
                // It may have ended just now.
                let _ = kill_process(process, Signal::KILL);
            }
        }
        Ok(())
    }

    /// Who has locked one of these bytes, and in which process.
    fn marks(&self, bytes: Range<i64>) -> io::Result<Vec<(Caller, i32)>> {
        let (first, mut marks, mut unsearched) = (bytes.start, Vec::new(), vec![bytes]);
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
            marks.push((Caller::of_byte(lock.l_start - first), lock.l_pid));
        }
        Ok(marks)
    }
}
