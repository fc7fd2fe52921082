//! Keeps a thread inside the gate of each journal whose files it is changing, so that no rollback overtakes its call.
//!
//! See [`cutline_undo::gate`]. A call that needs no journal, as one on an excluded path, enters no gate.

use super::kernel::borrow;
use super::known::Subject;
use super::operation::{Stall, leased};
use super::process::{Part, life, owns_memory, page, settings};
use super::{lease, recorders};
use crate::places::Domain;
use cutline_guest::private::Fd;
use cutline_protocol::Incarnation;
use cutline_undo::gate::{Caller, Change, Gate, Role};
use cutline_undo::identity::{FileSystem, Status};
use rustix::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// More journals than any one call has to do with.
const ENTERED_MAX: usize = 6;

/// A restored process finds those of its earlier life here.
pub(super) static GATES: Part<BTreeMap<Domain, (Incarnation, Gate<Fd>)>> = Part::new(BTreeMap::new());

#[derive(Clone, Copy)]
struct Entry {
    domain: Domain,
    gate: Gate<BorrowedFd<'static>>,
    /// None if it holds no lock.
    caller: Option<Caller>,
    /// The descriptor is not one of [`GATES`].
    is_owned: bool,
}

struct Entered {
    count: Cell<usize>,
    /// This thread, and the [`life`] in which it has asked who it is. That is zero at first.
    caller: Cell<(MaybeUninit<Caller>, u64)>,
    entries: [Cell<MaybeUninit<Entry>>; ENTERED_MAX],
}

cutline_guest::per_thread!(unsafe fn entered() -> &Entered = "cutline_entered_gates");

fn entries() -> impl Iterator<Item = Entry> {
    // SAFETY: `enter` sets each entry before it counts it.
    entered().entries[..entered().count.get()].iter().map(|it| unsafe { it.get().assume_init() })
}

/// Within a [`lease::Scope`]. The thread stays inside, and the result valid, until the outermost one ends.
pub(super) fn enter(domain: Domain) -> io::Result<Gate<BorrowedFd<'static>>> {
    if let Some(entry) = entries().find(|it| it.domain == domain) {
        return Ok(entry.gate);
    }
    let slot = entered().entries.get(entered().count.get());
    let slot = slot.ok_or_else(|| io::Error::other("one call has to do with too many journals"))?;
    let is_owned = !owns_memory();
    let gate = if is_owned { open_apart(domain)? } else { open(domain)? };
    let entry = Entry { domain, gate, caller: gate.has_local_locks().then(this_thread), is_owned };
    entry.gate.enter(entry.caller).inspect_err(|_| leave(entry))?;
    slot.set(MaybeUninit::new(entry));
    entered().count.update(|count| count + 1);
    Ok(entry.gate)
}

/// Likewise before a file on this machine's own disk is changed, which nothing but a lock would fence.
pub(super) fn enter_with_lock(domain: Domain) -> io::Result<()> {
    enter(domain)?;
    for (slot, entry) in entered().entries.iter().zip(entries()) {
        if entry.domain == domain && entry.caller.is_none() {
            let caller = Some(this_thread());
            entry.gate.enter(caller)?;
            slot.set(MaybeUninit::new(Entry { caller, ..entry }));
        }
    }
    Ok(())
}

/// Comes before the program takes a file lock, so that a later restore on this machine can end the process.
pub(super) fn mark_lock_holder() -> io::Result<()> {
    /// The incarnation and the process that have done so.
    static MARKED: AtomicU64 = AtomicU64::new(0);
    let this = settings().incarnation.0 << 32 | rustix::process::getpid().as_raw_pid() as u64;
    if MARKED.load(SeqCst) != this && owns_memory() {
        open(settings().layout.nearest(Domain::Shared).0)?.mark_lock_holder(&settings().machine)?;
        MARKED.store(this, SeqCst);
    }
    Ok(())
}

fn this_thread() -> Caller {
    let (known, now) = (entered().caller.get(), owns_memory().then(life));
    if now == Some(known.1) {
        // SAFETY: it has been set together with that number, which is not zero.
        return unsafe { known.0.assume_init() };
    }
    let caller = Caller::this_thread(&settings().machine, Role::Job);
    now.inspect(|it| entered().caller.set((MaybeUninit::new(caller), *it)));
    caller
}

fn open(domain: Domain) -> io::Result<Gate<BorrowedFd<'static>>> {
    let (mut gates, now) = (GATES.lock(), settings().incarnation);
    if gates.get(&domain).is_none_or(|(then, _)| *then != now) {
        let Gate { fd, file_system } = recorders::journal(domain)?.gate(now)?;
        let fd = Fd::adopt(fd)?;
        // Without this, each look at a file only takes more calls.
        let _ = FileSystem::note_held(borrow(fd.as_raw_fd()));
        gates.insert(domain, (now, Gate { fd, file_system }));
    }
    let (_, Gate { fd, file_system }) = &gates[&domain];
    Ok(Gate { fd: borrow(fd.as_raw_fd()), file_system: *file_system })
}

/// For a child in its parent's memory, which has descriptors of its own, and may count on getting the lowest.
fn open_apart(domain: Domain) -> io::Result<Gate<BorrowedFd<'static>>> {
    let Gate { fd, file_system } = recorders::journal(domain)?.gate(settings().incarnation)?;
    let fd = rustix::io::fcntl_dupfd_cloexec(&fd, cutline_guest::JOURNAL_FD).unwrap_or(fd);
    Ok(Gate { fd: borrow(fd.into_raw_fd()), file_system })
}

pub(super) fn leave_all() {
    entries().for_each(leave);
    entered().count.set(0);
}

fn leave(Entry { gate, caller, is_owned, .. }: Entry) {
    gate.leave(caller);
    if is_owned {
        // SAFETY: `open_apart` has given it up to this entry alone.
        unsafe { rustix::io::close(gate.fd.as_raw_fd()) };
    }
}

/// Comes after a note that a rollback must not miss has reached the file server.
pub(super) fn confirm_open(domain: Domain) -> io::Result<()> {
    let _scope = lease::Scope::enter();
    enter(domain)?.confirm_open(&settings().machine, Role::Job)
}

/// As [`leased`], for a call that changes the attributes or the bytes of `fd`. A rollback gives a new inode only to a
/// regular file.
pub(super) fn change_inode(
    fd: BorrowedFd,
    subject: Subject,
    call: impl FnOnce() -> isize,
) -> Result<isize, Stall> {
    match subject.is_remote && !Status::glance(fd)?.is_regular() {
        true => ticketed(subject.domain, Change::Destructive, call),
        false => leased(call),
    }
}

/// As [`leased`], for a call that a new inode would not fence: one that changes a name, or a directory.
pub(super) fn ticketed(domain: Domain, change: Change, call: impl FnOnce() -> isize) -> Result<isize, Stall> {
    let _scope = lease::Scope::enter();
    let gate = enter(domain)?;
    if !lease::hold() {
        return Err(Stall::Unleased);
    }
    let Some(ticket) = gate.take_ticket(&settings().machine, Role::Job, change)? else { return leased(call) };
    // The agent ends the lease and then reads this. So it waits for the call, or the call is not made.
    page().ticketed_calls.fetch_add(1, SeqCst);
    let result = leased(call);
    page().ticketed_calls.fetch_sub(1, SeqCst);
    // The call has been made. If this fails, the agent returns the ticket once the process has ended.
    let _ = gate.return_ticket(ticket);
    result
}
