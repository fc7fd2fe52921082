//! Asks the kernel what each of the program's descriptors is.
//!
//! A rank that has cut already may have renamed or deleted a file that this one has open. The snapshot needs
//! the name that the file will have once that is undone, so names are traced back through the log.

use super::capture::{Busy, CaptureError, Captured, Descriptor, Object, Whereabouts};
use super::plumbing::{Conduit, Gadget, is_widowed};
use super::socket_options::oddity;
use super::state::{State, page};
use super::{foreign, known, locks, turn, twins};
use crate::identity::{FileId, Medium, Status, identify, kernel_name, magic_link, moved};
use crate::journal::head::Head;
use crate::journal::record::Change;
use crate::page::now_ns;
use crate::places::Domain;
use cutline_guest::private::{self, Fd};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use rustix::fs::{FileType, Mode, OFlags, SealFlags};
use rustix::io::FdFlags;
use rustix::time::ClockId;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// A socket that lasts no longer is taken for the C library's, asking a name server.
const SOCKET_PATIENCE_NS: u64 = 30_000_000;

#[derive(Clone, Copy)]
struct Open {
    fd: BorrowedFd<'static>,
    status: Status,
    flags: OFlags,
}

struct Survey<'a> {
    state: &'a mut State,
    open: Vec<Open>,
    found: Captured,
}

pub(super) fn take(state: &mut State, epoch: Epoch) -> Result<Captured, CaptureError> {
    let mut open = Vec::new();
    for fd in known::open_descriptors()?.into_iter().filter(|fd| !private::is_ours(fd.as_raw_fd())) {
        open.push(Open { fd, status: Status::glance(fd)?, flags: rustix::fs::fcntl_getfl(fd)? });
    }
    // Names are read first and the log afterwards, so that the log has every change that shows in them.
    let views = state.views()?;
    for scribe in state.scribes.iter().flatten().filter(|scribe| scribe.is_remote()) {
        state.aliases.follow(&scribe.life, &Head::in_order(&scribe.life)?, page().epoch())?;
    }
    let working = rustix::fs::open(c".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let handles = views.iter().map(|view| known::borrow(state.handles[&view.file].as_raw_fd()));
    let files = open.iter().filter(|it| has_path(it.status)).map(|it| it.fd).chain(handles);
    let mut names = Names::new();
    for fd in files.chain([known::borrow(working.as_raw_fd())]) {
        let file = identify(fd)?;
        let name = state.name_of(fd, file)?;
        name.iter()
            .filter(|_| Medium::of(fd).is_ok_and(|it| it != Medium::Attached))
            .for_each(|name| state.aliases.note(file, name.clone()));
        names.insert(fd.as_raw_fd(), (file, name));
    }
    let lives: Vec<_> = state.scribes.iter().flatten().map(|scribe| scribe.life.clone()).collect();
    let changes = turn::changes_since_cuts(&lives, epoch)?;
    for (fd, (file, name)) in &mut names {
        *name = name_at_cut(&changes, *file, name.take());
        let (layout, fd) = (&state.settings.layout, known::borrow(*fd));
        if name.is_some() || !twins::has_name(layout, fd)? {
            continue;
        }
        if let Some(twin) = state.aliases.search(layout, fd, *file)? {
            *name = name_at_cut(&turn::changes_since_cuts(&lives, epoch)?, *file, Some(twin));
        } else {
            // It would come back as a copy. An earlier snapshot still has it under its old name.
            let former = kernel_name(fd)?;
            turn::spoil(epoch, &format!("had {} open, whose other names cannot be found", former.display()));
        }
    }
    state.check_glimpses(&changes, epoch);

    let mut survey = Survey { state, open, found: Captured::default() };
    for index in 0..survey.open.len() {
        let Open { fd, flags, .. } = survey.open[index];
        let closes_on_exec = rustix::io::fcntl_getfd(fd)?.contains(FdFlags::CLOEXEC);
        let object = survey.object(index, &names)?;
        survey.found.descriptors.push(Descriptor { number: fd.as_raw_fd(), flags, closes_on_exec, object });
    }
    for view in views {
        let handle = known::borrow(survey.state.handles[&view.file].as_raw_fd());
        let whereabouts = survey.whereabouts(handle, &names)?;
        survey.found.views.push((view, whereabouts));
    }
    let is_open = |inode: &u64| survey.open.iter().any(|it| it.status.inode().1 == *inode);
    survey.state.socket_peers.retain(|inode, _| is_open(inode));
    survey.state.aliases.retain(|file| names.values().any(|(open, _)| *open == file));
    let umask = rustix::process::umask(Mode::empty());
    rustix::process::umask(umask);
    let working_folder = Some(survey.whereabouts(working.as_fd(), &names)?);
    let names = names.into_values().filter_map(|(file, name)| Some((file, name?))).collect();
    Ok(Captured {
        working_folder,
        umask: umask.bits(),
        names,
        previous_epoch: page().epoch(),
        ..survey.found
    })
}

type Names = std::collections::BTreeMap<i32, (FileId, Option<PathBuf>)>;

fn has_path(status: Status) -> bool {
    matches!(status.kind(), FileType::RegularFile | FileType::Directory | FileType::Symlink)
}

/// A `memfd` comes back as a plain file, which takes no seals. Any file in memory may have the seals left out here.
fn is_sealed(fd: BorrowedFd) -> bool {
    let binding = SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE | SealFlags::FUTURE_WRITE;
    rustix::fs::fcntl_get_seals(fd).is_ok_and(|seals| seals.intersects(binding))
}

fn name_at_cut(changes: &[Change], id: FileId, mut name: Option<PathBuf>) -> Option<PathBuf> {
    for change in changes.iter().rev() {
        name = match (change, name) {
            (Change::Removed { file, path, .. }, None) if *file == id => Some(path.to_path_buf()),
            (Change::Renamed { file, from, to, .. }, name)
                if *file == id && name.as_deref().is_none_or(|it| it == &**to) =>
            {
                Some(from.to_path_buf())
            }
            (Change::Renamed { from, to, .. }, Some(name)) if name != **to => {
                moved(&name, to, from).or(Some(name))
            }
            (_, name) => name,
        };
    }
    name
}

impl Survey<'_> {
    fn object(&mut self, index: usize, names: &Names) -> Result<Object, CaptureError> {
        let this @ Open { fd, status, flags } = self.open[index];
        let mut earlier = self.open[..index].iter().filter(|it| it.status.inode() == status.inode());
        if let Some(original) = earlier.find(|it| it.flags == flags && share_description(it.fd, this)) {
            return Ok(Object::Duplicate(original.fd.as_raw_fd()));
        }
        let name = kernel_name(fd)?;
        let fdinfo = || std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", fd.as_raw_fd()));
        let unsupported = |what| CaptureError::Unsupported(format!("{what} {} open", name.display()));
        let odd = |what| CaptureError::Unsupported(format!("{what} (descriptor {})", fd.as_raw_fd()));
        let file = |whereabouts, shown, locks| Object::File {
            whereabouts,
            offset: rustix::fs::tell(fd).unwrap_or(0),
            shown,
            locks,
        };
        let shown = self.state.disguises.shown(status.inode());
        if flags.contains(OFlags::ASYNC) && !has_path(status) {
            Err(odd("asked for a signal when a descriptor is ready"))
        } else if let Some(stream) = self.standard_stream(this) {
            Ok(Object::Standard(stream))
        } else if name.to_string_lossy().starts_with("anon_inode:") {
            Gadget::of(fd, &name.to_string_lossy(), &fdinfo()?)
                .map(Object::Gadget)
                .ok_or_else(|| unsupported("the kernel object"))
        } else if is_sealed(fd) {
            Err(unsupported("the sealed file"))
        } else if has_path(status) {
            if self.was_written_unseen(this)? {
                return Err(CaptureError::Unsupported(format!(
                    "written to {} without the C library",
                    name.display()
                )));
            }
            let locks = if locks::ever_locked() { locks::listed_in(&fdinfo()?) } else { Vec::new() };
            Ok(file(self.whereabouts(fd, names)?, shown, locks))
        } else if foreign::is_stateless_device(status) {
            Ok(file(Whereabouts::Named(name), shown, Vec::new()))
        } else {
            match status.kind() {
                FileType::Fifo if name.is_absolute() => Err(unsupported("the named pipe")),
                FileType::Fifo if flags.contains(OFlags::DIRECT) => Err(odd("a pipe of packets")),
                FileType::Fifo => self.pipe_end(this),
                FileType::Socket => {
                    let end = self.socket_end(this)?;
                    oddity(fd, &fdinfo()?).map_or(Ok(end), |what| Err(odd(what)))
                }
                _ => Err(unsupported("the device")),
            }
        }
    }

    /// The safety net for system calls that a program makes by itself: a descriptor that can only write has
    /// moved on to the end of its file, and the journal knows of no write.
    fn was_written_unseen(&mut self, Open { fd, flags, .. }: Open) -> io::Result<bool> {
        let subject = if flags.contains(OFlags::WRONLY) { known::classify(self.state, fd)? } else { None };
        let Some(subject) = subject.filter(|it| !it.is_remote) else { return Ok(false) };
        let (status, offset) = (Status::of(fd)?, rustix::fs::tell(fd).unwrap_or(0));
        let stood_there =
            |it: &Descriptor| matches!(it.object, Object::File { offset: then, .. } if then == offset);
        Ok(offset == status.size_bytes()
            && offset > 0
            && self.state.scribe(subject.domain).is_ok_and(|it| !it.accounts_for(subject.file, status))
            && !self.state.saved(subject).is_some_and(|saved| saved.was_written)
            && !self.state.captured.descriptors.iter().any(stood_there))
    }

    /// If two streams are one pipe or device, a descriptor is taken for the one with its own number.
    fn standard_stream(&self, open: Open) -> Option<usize> {
        let is_stream = |stream: &usize| page().standard[*stream].load(SeqCst) == stream_key(open.status);
        let own = Some(open.fd.as_raw_fd() as usize).filter(|number| *number < 3);
        let others = (0..3).filter(|_| !foreign::is_stateless_device(open.status));
        own.into_iter().chain(others).find(is_stream)
    }

    fn whereabouts(&mut self, fd: BorrowedFd, names: &Names) -> Result<Whereabouts, CaptureError> {
        let (file, name) = names[&fd.as_raw_fd()].clone();
        if Medium::of(fd)? == Medium::Synthetic {
            let (path, own) = (
                kernel_name(fd)?,
                PathBuf::from(format!("/proc/{}", rustix::process::getpid().as_raw_pid())),
            );
            return Ok(Whereabouts::Named(moved(&path, &own, Path::new("/proc/self")).unwrap_or(path)));
        }
        if let Some(name) = name {
            return Ok(Whereabouts::Named(name));
        }
        let (name, status) = (kernel_name(fd)?, Status::of(fd)?);
        let domain = self.state.domain_of(&name, Medium::of(fd)?, status.inode().0).unwrap_or(Domain::Local);
        if status.kind() != FileType::RegularFile {
            return Ok(Whereabouts::Ruin(domain, file, status.mode()));
        }
        // Once a draft has had a name, it can get no other.
        let is_draft =
            name.ends_with(format!("#{} (deleted)", status.inode().1)) && !self.state.aliases.has_named(file);
        if let Some(folder) = name.parent().filter(|_| is_draft) {
            self.found.drafts.insert(file, (folder.into(), status.mode()));
        }
        // Closing a descriptor of this kind leaves the program's locks alone.
        let handle = rustix::fs::open(magic_link(fd), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        self.found.orphans.insert(file, (domain, Fd::adopt(handle)?));
        Ok(Whereabouts::Orphan(domain, file))
    }

    fn pipe_end(&mut self, this: Open) -> Result<Object, CaptureError> {
        let is_writer = |open: &Open| open.flags.intersects(OFlags::RWMODE);
        let ends = || self.open.iter().filter(|it| it.status.inode() == this.status.inode());
        if ends().all(|end| is_writer(end) == is_writer(&this)) && !is_widowed(this.fd) {
            let what = format!("a pipe to another process (descriptor {})", this.fd.as_raw_fd());
            return Err(CaptureError::Unsupported(what));
        }
        let (number, reader) = (this.status.inode().1, ends().find(|end| !is_writer(end)).map(|end| end.fd));
        self.found.conduits.insert(number, Conduit::of_pipe(this.fd, reader)?);
        Ok(Object::End(number, is_writer(&this).into()))
    }

    fn socket_end(&mut self, this: Open) -> Result<Object, CaptureError> {
        let number = this.status.inode().1;
        let peer = self.state.socket_peers.get(&number).copied();
        let is_peer =
            |open: &&Open| open.status.kind() == FileType::Socket && Some(open.status.inode().1) == peer;
        match (peer, self.open.iter().find(is_peer)) {
            (Some(peer), _) if self.found.conduits.contains_key(&peer) => Ok(Object::End(peer, 1)),
            (Some(_), other) if other.is_some() || is_widowed(this.fd) => {
                self.found.conduits.insert(number, Conduit::of_sockets(this.fd, other.map(|it| it.fd))?);
                Ok(Object::End(number, 0))
            }
            _ => {
                let now_ns = now_ns(ClockId::Monotonic);
                let seen_ns = *self.state.captured.sockets_seen_ns.entry(number).or_insert(now_ns);
                if now_ns < seen_ns + SOCKET_PATIENCE_NS {
                    return Err(Busy::Socket.into());
                }
                Err(CaptureError::Unsupported(foreign::describe_socket(this.fd.as_fd())))
            }
        }
    }
}

/// How the page remembers a standard stream.
pub(super) fn stream_key(status: Status) -> u64 {
    status.id(Medium::Attached, Path::new("")).0
}

/// A flag that is changed through one descriptor shows through its duplicates. `kcmp` is often forbidden.
fn share_description(other: BorrowedFd, this: Open) -> bool {
    let flip = || {
        io::Result::Ok(
            rustix::fs::fcntl_setfl(this.fd, this.flags ^ OFlags::NONBLOCK)
                .and_then(|()| rustix::fs::fcntl_getfl(other))?,
        )
    };
    let shows = flip().is_ok_and(|flags| flags != this.flags);
    let _ = rustix::fs::fcntl_setfl(this.fd, this.flags);
    shows
}
