//! Files in mappings.
//!
//! Nothing tells when a store to a shared one happens, so all that is writable is protected beforehand: when it is
//! mapped, and again after each cut, from behind a fence. The image leaves these ranges out, and a restore
//! maps the files anew. A private one is in the image, but goes on showing what is written to its file, so that
//! is followed all the same.

use super::calls::{Arguments, raw};
use super::contents::NO_BYTES;
use super::glimpses::Glimpse;
use super::hooks;
use super::known::{self, Subject};
use super::memory_map::{self, Line};
use super::saved::Reach;
use super::scribe::Urgency;
use super::state::{State, owns_memory, page};
use super::turn::{self, Stall, Target};
use crate::identity::{FileId, Status, kernel_name};
use crate::journal::record::Change;
use cutline_guest::{Shield, fence, is_system_file};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{FileType, OFlags};
use rustix::mm::{MprotectFlags, ProtFlags};
use std::ffi::c_long;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// Spares programs that never map a file the reading of their memory map.
static EVER_MAPPED: AtomicBool = AtomicBool::new(false);
static EVER_SHARED: AtomicBool = AtomicBool::new(false);

/// The memory map is read in pieces, and may miss a view that another thread moves meanwhile.
static CALLS_BEGUN: AtomicU64 = AtomicU64::new(0);
static CALLS_ENDED: AtomicU64 = AtomicU64::new(0);
static EVER_WRITABLE: AtomicBool = AtomicBool::new(false);

/// By `CLOCK_BOOTTIME`. A signal handler may ask.
pub fn lease_end_ns() -> u64 {
    page().lease_end_ns.load(SeqCst)
}

#[derive(Clone, Debug)]
pub(super) struct View {
    pub addresses: Range<usize>,
    pub access: ProtFlags,
    pub is_shared: bool,
    pub offset: u64,
    pub file: FileId,
    /// It is not writable now, perhaps, but the program may make it so.
    pub may_write: bool,
}

impl View {
    /// Whether a store would reach the file.
    pub(super) fn is_writable(&self) -> bool {
        self.is_shared && self.access.contains(ProtFlags::WRITE)
    }

    pub(super) fn bytes(&self) -> Range<u64> {
        self.offset..self.offset + self.addresses.len() as u64
    }

    pub(super) fn overlaps(&self, file: FileId, bytes: &Range<u64>) -> bool {
        file == self.file && bytes.start < self.bytes().end && self.offset < bytes.end
    }
}

/// A view whose old bytes are still to be copied to the log.
struct Fenced(View, Subject);

impl fence::Saver for Fenced {
    fn save(&self, addresses: Range<usize>) -> bool {
        let (Self(view, subject), mut state) = (self, State::lock());
        let Some(fd) = state.handles.get(&view.file).map(|it| known::borrow(it.as_raw_fd())) else {
            return true;
        };
        let start = view.offset + (addresses.start - view.addresses.start) as u64;
        state.try_now(|state| state.protect_mapped(fd, *subject, start..start + addresses.len() as u64))
    }

    fn is_only_copy(&self) -> bool {
        false
    }
}

pub(super) fn mmap(arguments: Arguments) -> isize {
    let [start, len, access, flags, fd, offset] = arguments;
    let (fd, call) = (fd as RawFd, || raw(libc::SYS_mmap, arguments));
    if flags as i32 & libc::MAP_ANONYMOUS != 0 {
        return call();
    }
    let bytes = offset as u64..(offset as u64).saturating_add(len as u64);
    let is_shared = flags as i32 & libc::MAP_SHARED != 0;
    let result = turn::take(&[Target::Fd(fd)], || {
        if flags as i32 & libc::MAP_FIXED != 0 {
            fence::lift(start..start.saturating_add(len));
        }
        let (subject, fd) = (known::subject(fd), known::borrow(fd));
        let Ok(status) = Status::glance(fd) else { return Ok(call()) };
        let may_write = rustix::fs::fcntl_getfl(fd)?.contains(OFlags::RDWR);
        // The system's own tables are safer in the image: the next machine may have others.
        if status.kind() != FileType::RegularFile
            || (!may_write && is_system_file(kernel_name(fd)?.as_os_str().as_bytes()))
        {
            is_shared.then(|| super::foreign::check_mapped_device(fd, status));
            return Ok(call());
        }
        let mut state = State::lock();
        let (file, is_first) = state.keep_mapped(fd)?;
        EVER_SHARED.fetch_or(is_shared, SeqCst);
        state.mapped_for_writing.extend((is_shared && may_write).then_some(file));
        if let Some(subject) = subject {
            Glimpse::note(&mut state.glimpses, fd, subject.file, bytes.clone())?;
        }
        let is_writable = is_shared && may_write && access as i32 & libc::PROT_WRITE != 0;
        if let Some(subject) = subject.filter(|_| is_writable) {
            state.protect_mapped(fd, subject, bytes.clone())?;
        }
        let result = call();
        if is_first && !is_shared && result > 0 {
            state.mapped.insert(file, Some(result as usize..result as usize + len));
        }
        Ok(result)
    });
    announce_stores();
    result
}

/// Before the program gets its first writable view. The state is not locked: the hook may have to make a thread.
fn announce_stores() {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    let _shield = Shield::raise();
    if EVER_WRITABLE.load(SeqCst) && !IS_DONE.load(SeqCst) && owns_memory() {
        (hooks().storing_begun)();
        IS_DONE.store(true, SeqCst);
    }
}

/// Many programs read file after file through a private mapping. Our handles should neither pile up until the next
/// snapshot, nor keep a network client from deleting a file.
pub(super) fn munmap(arguments @ [start, len, ..]: Arguments) -> isize {
    let shield = Shield::raise();
    // The caller may be `free`, with a lock that a thread in `fork` is waiting for.
    let state = EVER_MAPPED.load(SeqCst).then(State::try_lock).flatten();
    let is_this = |only: &Option<Range<usize>>| *only == Some(start..start.saturating_add(len));
    let found = state.and_then(|state| Some((*state.mapped.iter().find(|(_, it)| is_this(it))?.0, state)));
    let Some((file, mut state)) = found else {
        drop(shield);
        return raw(libc::SYS_munmap, arguments);
    };
    state.mapped.remove(&file);
    if !state.locked.contains(&file) {
        state.handles.remove(&file);
    }
    raw(libc::SYS_munmap, arguments)
}

/// `mremap` or `mprotect`, either of which can make more of a file writable.
pub(super) fn widen(number: c_long, arguments: Arguments) -> isize {
    if number == libc::SYS_mremap && EVER_MAPPED.load(SeqCst) {
        let _shield = Shield::raise();
        let moves = |only: &mut Range<usize>| {
            only.start <= arguments[0].saturating_add(arguments[1]) && arguments[0] <= only.end
        };
        State::lock().mapped.values_mut().for_each(|only| _ = only.take_if(moves));
    }
    CALLS_BEGUN.fetch_add(1, SeqCst);
    let result = raw(number, arguments);
    CALLS_ENDED.fetch_add(1, SeqCst);
    let is_needed = || {
        let _shield = Shield::raise();
        let shows_more = number == libc::SYS_mremap && page().armed().is_some();
        (shows_more || EVER_SHARED.load(SeqCst)) && !State::lock().mapped.is_empty()
    };
    if result >= 0 && EVER_MAPPED.load(SeqCst) && is_needed() {
        turn::take(&[], || {
            let mut state = State::lock();
            state.glimpse_views()?;
            state.protect_views().map(|()| 0)
        });
        announce_stores();
    }
    result
}

impl State {
    /// Keeps a handle, because the program may close its own descriptor. True if the file was not mapped before.
    pub(super) fn keep_mapped(&mut self, fd: BorrowedFd) -> io::Result<(FileId, bool)> {
        EVER_MAPPED.store(true, SeqCst);
        let file = crate::identity::identify(fd)?;
        let is_first = self.mapped.insert(file, None).is_none();
        let kept = self.with_reader(fd, file, |_, _| Ok((file, is_first)));
        kept.inspect_err(|_| _ = self.mapped.remove(&file))
    }

    pub(super) fn protect_views(&mut self) -> Result<(), Stall> {
        let views = self.writable_views()?;
        views.into_iter().try_for_each(|(view, fd, subject)| self.protect_mapped(fd, subject, view.bytes()))
    }

    /// At a cut, where only a little can be copied. The rest is fenced, and copied while the program runs.
    pub(super) fn fence_views(&mut self) -> Result<(), Stall> {
        let mut budget_bytes = fence::UNFENCED_BYTES_MAX;
        for (view, fd, subject) in self.writable_views()? {
            if let Some(left_bytes) = budget_bytes.checked_sub(view.addresses.len()) {
                budget_bytes = left_bytes;
                self.protect_mapped(fd, subject, view.bytes())?;
            } else {
                self.protect_mapped(fd, subject, NO_BYTES)?;
                let access = MprotectFlags::from_bits_retain(view.access.bits());
                fence::raise(view.addresses.clone(), access, Arc::new(Fenced(view, subject)))?;
            }
        }
        Ok(())
    }

    /// What is behind a fence is not among them.
    fn writable_views(&mut self) -> io::Result<Vec<(View, BorrowedFd<'static>, Subject)>> {
        let mut found = Vec::new();
        for view in self.shared_views()?.into_iter().filter(View::is_writable) {
            let fd = known::borrow(self.handles[&view.file].as_raw_fd());
            found.extend(known::classify(self, fd)?.map(|subject| (view, fd, subject)));
        }
        Ok(found)
    }

    fn protect_mapped(&mut self, fd: BorrowedFd, subject: Subject, range: Range<u64>) -> Result<(), Stall> {
        EVER_WRITABLE.store(true, SeqCst);
        self.scribe(subject.domain)?.stamp(subject.file.0).give_up();
        self.protect_with(Reach::Exact, fd, subject, range)
    }

    /// The program's next store may come at once, so there is no going on until `work` is done.
    pub(super) fn patiently(&mut self, mut work: impl FnMut(&mut Self) -> Result<(), Stall>) {
        while !self.try_now(&mut work) {
            turn::nap_ns(10_000_000);
        }
    }

    /// False if `work` has to wait, for a lease or for room.
    fn try_now(&mut self, mut work: impl FnMut(&mut Self) -> Result<(), Stall>) -> bool {
        loop {
            match work(self) {
                Ok(()) => return true,
                Err(Stall::Again) => {}
                Err(Stall::Failed(error)) if page().is_leased() && !turn::is_full(&error) => {
                    (hooks().refuse)(&format!("has mapped a file that cannot be journalled: {error}"));
                    return true;
                }
                Err(Stall::Failed(_) | Stall::Unleased) => return false,
            }
        }
    }

    /// Says in the log what this rank has mapped at its cut, and looks who else has. Of two ranks that share
    /// memory, at least the later one finds out. A brief overlap only costs a snapshot.
    pub(super) fn check_views_unshared(&mut self, epoch: Epoch) -> Result<(), Stall> {
        let (own_rank, mut shared) = (self.settings.rank, None);
        for view in self.shared_views()? {
            let fd = known::borrow(self.handles[&view.file].as_raw_fd());
            let Some(Ok(scribe)) = known::classify(self, fd)?.map(|it| self.scribe(it.domain)) else {
                continue;
            };
            let mut pen = scribe.pen()?;
            pen.write(
                Change::Mapped {
                    file: view.file,
                    rank: own_rank,
                    bytes: view.bytes(),
                    is_writable: view.is_writable(),
                },
                &[],
            )?;
            pen.finish(Urgency::Never)?;
            for change in turn::changes_since_cuts(std::slice::from_ref(&scribe.life), epoch)? {
                if let Change::Mapped { file, rank, bytes, is_writable } = change
                    && (rank != own_rank
                        && view.overlaps(file, &bytes)
                        && (is_writable || view.is_writable()))
                {
                    shared = Some((rank, kernel_name(fd)?));
                }
            }
        }
        if let Some((rank, name)) = shared {
            let what = format!("shares memory with rank {rank} through {}", name.display());
            turn::spoil(epoch, &what);
            let is_again = self.shared_at.replace(epoch).is_some_and(|last| epoch.0 - last.0 <= 2);
            if is_again || name.starts_with("/dev/shm") {
                (hooks().refuse)(&format!("{what}, which no snapshot could restore"));
            }
        }
        Ok(())
    }

    fn shared_views(&mut self) -> io::Result<Vec<View>> {
        let views = if EVER_SHARED.load(SeqCst) { self.views()? } else { Vec::new() };
        Ok(views.into_iter().filter(|view| view.is_shared).collect())
    }

    /// The mappings that there are now. Files that no longer have one are let go.
    pub(super) fn views(&mut self) -> io::Result<Vec<View>> {
        if self.mapped.is_empty() {
            return Ok(Vec::new());
        }
        let mut candidates = Vec::new();
        for file in self.mapped.keys() {
            let handle = self.handles[file].as_fd();
            candidates.push((Status::glance(handle)?.inode(), kernel_name(handle)?, *file));
        }
        // The device in the map is not always the one that `stat` gives, but an inode's kind of name is.
        let is_deleted = |name: &[u8]| name.ends_with(b" (deleted)");
        // Another file system may have an inode of the same number, and the map shows our own tables too.
        let is_namesake = |name: &[u8], (device, inode)| {
            let named = Status::at(std::ffi::OsStr::from_bytes(name).as_ref()).map(|status| status.inode());
            named.is_ok_and(|named| named.1 == inode && named.0 != device)
        };
        let identify = |device, inode, name: &[u8]| {
            let mut same_inode = candidates.iter().filter(|it| it.0.1 == inode);
            let exact = same_inode.clone().find(|it| it.0.0 == device || it.1.as_os_str().as_bytes() == name);
            exact
                .or_else(|| same_inode.find(|it| !is_deleted(name) && !is_namesake(name, it.0)))
                .map(|it| it.2)
        };
        let calls_before = CALLS_ENDED.load(SeqCst);
        let map = memory_map::read()?;
        let may_have_missed_one = CALLS_BEGUN.load(SeqCst) != calls_before;
        let view = |Line { addresses, access, is_shared, offset, device, inode, name }| {
            let file = identify(device, inode, name)?;
            Some(View {
                addresses,
                access,
                is_shared,
                offset,
                file,
                may_write: self.mapped_for_writing.contains(&file),
            })
        };
        let mut views: Vec<View> = Line::all(&map).filter(|line| line.inode != 0).filter_map(view).collect();
        self.mapped.retain(|file, _| may_have_missed_one || views.iter().any(|view| view.file == *file));
        self.mapped_for_writing.retain(|file| self.mapped.contains_key(file));
        let asides = fence::asides();
        views.retain(|view| !asides.iter().any(|aside| aside.contains(&view.addresses.start)));
        self.handles.retain(|file, _| self.mapped.contains_key(file) || self.locked.contains(file));
        Ok(views)
    }
}
