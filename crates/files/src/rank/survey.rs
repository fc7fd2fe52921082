//! Asks the kernel what each of the program's descriptors is.
//!
//! A rank that has cut already may have renamed or deleted a file that this one has open. The snapshot needs
//! the name that the file will have once that is undone, so names are traced back through the log.

use super::capture::{CaptureError, Captured, Descriptor, Draft, Object, Whereabouts};
use super::state::{State, page};
use super::{foreign, known, locks, turn, twins};
use crate::identity::{FileId, Medium, Status, identify, kernel_name, magic_link, moved};
use crate::journal::head::Head;
use crate::journal::record::Change;
use crate::places::Domain;
use cutline_descriptors::{self as descriptors, Unsupported, path_after_restore};
use cutline_guest::private::{self, Fd};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use rustix::fs::{FileType, Mode, OFlags, SealFlags};
use rustix::io::{Errno, FdFlags};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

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
    let files = open.iter().filter(|it| is_file(it)).map(|it| it.fd).chain(handles);
    let mut names = Names::new();
    for fd in files.chain([known::borrow(working.as_raw_fd())]) {
        path_after_restore(kernel_name(fd)?)?;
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
    let non_files = survey.found.descriptors.iter().filter(|it| matches!(it.object, Object::NonFile));
    survey.found.non_files =
        descriptors::Saved::capture(&Vec::from_iter(non_files.map(|it| known::borrow(it.number))))?;
    survey.state.aliases.retain(|file| names.values().any(|(open, _)| *open == file));
    let umask = rustix::process::umask(Mode::empty());
    rustix::process::umask(umask);
    // A program may well delete the scratch directory that it is in, so this is supported.
    let is_deleted = names[&working.as_raw_fd()].1.is_none() && Medium::of(&working)? != Medium::Synthetic;
    let working_folder = (!is_deleted).then(|| survey.whereabouts(working.as_fd(), &names)).transpose()?;
    let former = kernel_name(working.as_fd())?.to_string_lossy().trim_end_matches(" (deleted)").into();
    survey.found.deleted_working_directory = is_deleted.then_some(former);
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

fn is_file(open: &Open) -> bool {
    // Some kernels show `eventfd` and its like as regular files.
    let is_anonymous =
        || kernel_name(open.fd).is_ok_and(|name| name.to_string_lossy().starts_with("anon_inode:"));
    matches!(open.status.kind(), FileType::RegularFile | FileType::Directory | FileType::Symlink)
        && !is_anonymous()
}

/// The seals of a `memfd`. Those that would keep its bytes from being restored are refused.
fn restorable_seals(fd: BorrowedFd, name: &Path) -> Result<SealFlags, CaptureError> {
    let binding = SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE | SealFlags::FUTURE_WRITE;
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let seals = match rustix::fs::fcntl_get_seals(fd) {
        // It was opened with `O_PATH`.
        Err(Errno::BADF) => {
            rustix::fs::fcntl_get_seals(rustix::fs::open(magic_link(fd), flags, Mode::empty())?)
        }
        seals => seals,
    }?;
    if seals.intersects(binding) {
        let resource = format_args!("the sealed file {} open", name.display());
        return Err(Unsupported::new(resource, "do not seal it").into());
    }
    Ok(seals)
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
        let file = |whereabouts, shown, locks| Object::File {
            whereabouts,
            offset: rustix::fs::tell(fd).unwrap_or(0),
            shown,
            locks,
        };
        let shown = self.state.disguises.shown(status.inode());
        if let Some(stream) = self.standard_stream(this).filter(|_| !flags.contains(OFlags::ASYNC)) {
            Ok(Object::Standard(stream))
        } else if is_file(&this) {
            if self.was_written_unseen(this)? {
                let resource = format_args!("written to {} without the C library", name.display());
                return Err(Unsupported::new(resource, "write through the C library").into());
            }
            let locks = if locks::ever_locked() { locks::listed_in(&fdinfo()?) } else { Vec::new() };
            Ok(file(self.whereabouts(fd, names)?, shown, locks))
        } else if foreign::is_stateless_device(status) {
            Ok(file(Whereabouts::Named(name), shown, Vec::new()))
        } else {
            Ok(Object::NonFile)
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
            return Ok(Whereabouts::Named(path_after_restore(kernel_name(fd)?)?));
        }
        if let Some(name) = name {
            return Ok(Whereabouts::Named(name));
        }
        let (name, status) = (kernel_name(fd)?, Status::of(fd)?);
        let domain = self.state.domain_of(&name, Medium::of(fd)?).unwrap_or(Domain::Local);
        if status.kind() != FileType::RegularFile {
            let resource = format_args!("the directory or link {} open", name.display());
            return Err(Unsupported::new(resource, "close it before deleting it").into());
        }
        // Once a draft has had a name, it can get no other.
        let is_draft =
            name.ends_with(format!("#{} (deleted)", status.inode().1)) && !self.state.aliases.has_named(file);
        if let Some(folder) = name.parent().filter(|_| is_draft) {
            self.found.drafts.insert(file, (Draft::Tmpfile(folder.into()), status.mode()));
        }
        if let Some(label) =
            name.to_str().and_then(|it| it.strip_prefix("/memfd:")?.strip_suffix(" (deleted)"))
        {
            let draft = Draft::Memfd { name: label.into(), seals: restorable_seals(fd, &name)? };
            self.found.drafts.insert(file, (draft, status.mode()));
        }
        // Closing a descriptor of this kind leaves the program's locks alone.
        let handle = rustix::fs::open(magic_link(fd), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        self.found.orphans.insert(file, (domain, Fd::adopt(handle)?));
        Ok(Whereabouts::Orphan(domain, file))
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
