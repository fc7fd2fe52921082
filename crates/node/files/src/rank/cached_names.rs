//! Keeps what cutline has done from misleading a file server's client about the program's paths.
//!
//! A client notices that another machine has replaced a file because the old one has gone, but a pin keeps that alive. And
//! it remembers what a rollback has left at a name, which the program may never have used. Either has moved a time of change, that of the
//! file or of its directory. So where that time is later than the journal's beginning, the server is asked before the call is made.

use super::kernel::{Arguments, as_path, borrow};
use super::process::{page, settings};
use super::{former_temporary, inputs, recorders};
use crate::places::Domain;
use cutline_guest::{CriticalSection, stack};
use cutline_undo::disk::parent;
use cutline_undo::fresh::{ask_about, forget_name, steps};
use cutline_undo::identity::{FileSystem, Inode, Status, identify};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::{AtFlags, FileType};
use std::ffi::{CStr, c_long};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};

/// As many as the kernel follows.
const LINKS_MAX: u32 = 40;

/// The file system of the shared journal.
#[derive(Clone, Copy)]
struct Server {
    file_system: FileSystem,
    device: u64,
    /// When the journal was created, by the server's clock.
    created_ns: u64,
}

/// With the incarnation in which this process has found it out. It is never freed, so that no lock is needed.
static SERVER: AtomicPtr<(u64, Option<Server>)> = AtomicPtr::new(std::ptr::null_mut());

/// What a call does with the last part of its path.
#[derive(Clone, Copy)]
struct Use {
    follows: bool,
    /// The client then asks whether the file is still there, however new its cache is.
    opens: bool,
}

/// Comes before one of the program's calls. `path` gives the path at an address.
#[inline(never)] // Its frame would lie on the program's stack during the call itself too.
pub(super) fn before_call<'a>(number: c_long, arguments: Arguments, path: fn(usize) -> Option<&'a CStr>) {
    let positions = former_temporary::path_positions(number).iter().copied();
    // A link's target is only text.
    for position in positions.filter(|it| (number, *it) != (libc::SYS_symlinkat, 0)) {
        let from = if position == 0 { libc::AT_FDCWD } else { arguments[position - 1] as RawFd };
        let follows = former_temporary::follows_last(number, arguments, position);
        if let Some(path) = path(arguments[position]) {
            check(from, path, Use { follows, opens: number == libc::SYS_openat });
        }
    }
}

/// Comes before a program is started.
pub(super) fn before_starting(from: RawFd, path: &CStr) {
    const LOADED: Use = Use { follows: true, opens: true };
    check(from, path, LOADED);
    with_server(|server| {
        let libraries = recorders::journal(Domain::Shared).and_then(|it| it.replaced_libraries());
        for library in libraries.iter().flatten() {
            server.walk(rustix::fs::CWD, library, LOADED, &mut (0..LINKS_MAX));
        }
    });
}

fn check(from: RawFd, path: &CStr, last: Use) {
    if !inputs::is_system_file(path.to_bytes()) {
        with_server(|server| _ = server.walk(borrow(from), as_path(path), last, &mut (0..LINKS_MAX)));
    }
}

fn with_server(work: impl FnOnce(Server)) {
    if matches!(known_server(), Some(None)) {
        return;
    }
    let _shield = CriticalSection::raise();
    stack::with_room(|| {
        // A journal that cannot be reached fails the job's next change.
        if let Some(server) = known_server().or_else(|| find_server().ok()).flatten() {
            work(server);
        }
    });
}

/// For a file that the program has just opened for reading and writing. See [`cutline_undo::Records::note_opened`].
pub(super) fn note_opened(fd: BorrowedFd) -> io::Result<()> {
    let Some(server) = known_server().flatten().filter(|it| it.file_system.kind().makes_placeholders) else {
        return Ok(());
    };
    let status = Status::cached(fd)?;
    if status.is_regular() && status.inode().0 == server.device && status.changed_ns() >= server.created_ns {
        let records = recorders::journal(Domain::Shared)?.records(settings().incarnation, page().epoch());
        records.note_opened(identify(fd)?)?;
    }
    Ok(())
}

fn known_server() -> Option<Option<Server>> {
    // SAFETY: it is null or comes from `Box::leak`.
    let (incarnation, server) = unsafe { SERVER.load(SeqCst).as_ref() }?;
    (*incarnation == settings().incarnation.0).then_some(*server)
}

fn find_server() -> io::Result<Option<Server>> {
    let mut server = None;
    if let Some(journal) = settings().layout.journal(Domain::Shared) {
        let Inode { file_system, glance, .. } =
            Inode::open(&journal.directory)?.ok_or(io::ErrorKind::NotFound)?;
        if file_system.may_keep_old_names() {
            server =
                Some(Server { file_system, device: glance.inode().0, created_ns: journal.created_ns()? });
        }
    }
    SERVER.store(Box::leak(Box::new((settings().incarnation.0, server))), SeqCst);
    Ok(server)
}

impl Server {
    /// Goes along `path` as the kernel is about to. None where that is going to fail.
    fn walk(self, from: BorrowedFd, path: &Path, last: Use, links: &mut std::ops::Range<u32>) -> Option<()> {
        for step in steps(path) {
            let this = if step == path { last } else { Use { follows: true, opens: false } };
            if self.check_step(from, step, this.opens)?.kind() == FileType::Symlink && this.follows {
                links.next()?;
                let target = rustix::fs::readlinkat(from, step, Vec::new()).ok()?;
                if !inputs::is_system_file(step.as_os_str().as_encoded_bytes()) {
                    self.walk(from, &step.with_file_name(as_path(&target)), this, links)?;
                }
            }
        }
        Some(())
    }

    /// What is at `path`, once the client has no wrong idea of cutline's making about its last part.
    fn check_step(self, from: BorrowedFd, path: &Path, opens: bool) -> Option<Status> {
        let look =
            |path, flags| Status::ask(from, path, flags | AtFlags::EMPTY_PATH | AtFlags::NO_AUTOMOUNT).ok();
        let cached = || look(path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC);
        let has_changed = |it: &Status| it.changed_ns() >= self.created_ns;
        let is_here = |it: &Status| it.inode().0 == self.device;
        if settings().incarnation.0 > 1 {
            match look(parent(path), AtFlags::STATX_DONT_SYNC).filter(has_changed) {
                Some(directory) if is_here(&directory) => ask_about(self.file_system, from, path),
                // It may be another server's.
                Some(_) => _ = look(parent(path), AtFlags::STATX_FORCE_SYNC),
                None => {}
            }
        }
        let found = cached()?;
        if found.is_directory() || !is_here(&found) {
            return Some(found);
        }
        let sync = if opens && found.is_regular() { AtFlags::STATX_FORCE_SYNC } else { AtFlags::empty() };
        look(path, AtFlags::SYMLINK_NOFOLLOW | sync).filter(has_changed).inspect(|_| forget_name(from, path));
        cached()
    }
}
