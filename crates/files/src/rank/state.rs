//! What this process knows about its files. All of it is touched only behind a shield.

use super::aliases::Aliases;
use super::disguise::Disguises;
use super::glimpses::Glimpse;
use super::listings::Listings;
use super::own_disk::OwnDisk;
use super::scribe::Scribe;
use crate::identity::{FileId, Medium, magic_link};
use crate::page::{Note, Page, Settings};
use crate::places::Domain;
use cutline_guest::JOURNAL_FD;
use cutline_guest::private::{Fd, Mapping};
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

static STATE: Mutex<Option<State>> = Mutex::new(None);
static PAGE: AtomicPtr<Page> = AtomicPtr::new(std::ptr::null_mut());
static PROCESS: AtomicI32 = AtomicI32::new(0);
static IS_RANK: AtomicBool = AtomicBool::new(false);

/// The reference must not be kept across lowering the shield: a restore may come in between.
pub(super) fn page() -> &'static Page {
    // SAFETY: it points into the mapping that `State` holds, from before the first detour is installed.
    unsafe { &*PAGE.load(SeqCst) }
}

/// True in a child that has outlived a job which ended with 0. It may be called before the library is installed.
pub fn has_job_ended() -> bool {
    // Only a rank can be restored, so only there would the page need a shield.
    if IS_RANK.load(SeqCst) {
        return false;
    }
    if !PAGE.load(SeqCst).is_null() {
        return page().has_job_ended.load(SeqCst) != 0;
    }
    let (mut flag, offset) = ([0; 8], std::mem::offset_of!(Page, has_job_ended));
    rustix::io::pread(journal_fd(), &mut flag[..], offset as u64).is_ok() && flag != [0; 8]
}

pub(super) fn journal_fd() -> BorrowedFd<'static> {
    // SAFETY: the agent provides it in every life, and the program is kept from closing it.
    unsafe { BorrowedFd::borrow_raw(JOURNAL_FD) }
}

/// False in a child that still runs in its parent's memory, as between `vfork` and `exec`.
pub(super) fn owns_memory() -> bool {
    PROCESS.load(SeqCst) == rustix::process::getpid().as_raw_pid()
}

pub(super) fn is_rank() -> bool {
    IS_RANK.load(SeqCst) && owns_memory()
}

pub(super) struct State {
    pub settings: Settings,
    pub scribes: Vec<Option<Scribe>>,
    /// Readable descriptors for files that are mapped, or locked: closing one would drop the program's locks.
    pub handles: BTreeMap<FileId, Fd>,
    /// The files that the program has locked at some time.
    pub locked: BTreeSet<FileId>,
    /// The files that the program may have mapped; with its addresses, where a file is known to have one private mapping.
    pub mapped: BTreeMap<FileId, Option<Range<usize>>>,
    /// Those of them that it could make writable, whatever their modes are by now.
    pub mapped_for_writing: BTreeSet<FileId>,
    /// The last cut at which another rank had the same bytes mapped.
    pub shared_at: Option<Epoch>,
    pub glimpses: Vec<Glimpse>,
    pub listings: Listings,
    pub aliases: Aliases,
    pub own_disk: OwnDisk,
    pub disguises: Disguises,
    /// Where each log ended when the last snapshot was prepared.
    pub marks: Vec<super::snapshot::Mark>,
    /// What the last cut found.
    pub captured: super::capture::Captured,
    page: Mapping,
}

pub(super) struct Locked(MutexGuard<'static, Option<State>>);

impl Deref for Locked {
    type Target = State;

    fn deref(&self) -> &State {
        self.0.as_ref().expect("checked when it was locked")
    }
}

impl DerefMut for Locked {
    fn deref_mut(&mut self) -> &mut State {
        self.0.as_mut().expect("checked when it was locked")
    }
}

impl State {
    pub(super) fn begin(is_rank: bool) -> io::Result<()> {
        let settings = Note::Settings.read(journal_fd())?;
        let mut state = Self {
            settings,
            scribes: Default::default(),
            handles: BTreeMap::new(),
            locked: BTreeSet::new(),
            mapped: BTreeMap::new(),
            mapped_for_writing: BTreeSet::new(),
            shared_at: None,
            glimpses: Vec::new(),
            listings: Listings::default(),
            aliases: Aliases::default(),
            own_disk: OwnDisk::default(),
            disguises: Disguises::default(),
            marks: Vec::new(),
            captured: Default::default(),
            page: Page::map(journal_fd())?,
        };
        state.begin_life()?;
        IS_RANK.store(is_rank, SeqCst);
        *STATE.lock().unwrap_or_else(PoisonError::into_inner) = Some(state);
        Ok(())
    }

    /// Forgets all that belonged to another machine or incarnation.
    pub(super) fn begin_life(&mut self) -> io::Result<()> {
        rustix::io::fcntl_setfd(journal_fd(), rustix::io::FdFlags::empty())?;
        self.settings = Note::Settings.read(journal_fd())?;
        self.page = Page::map(journal_fd())?;
        PAGE.store(self.page.as_ptr().cast(), SeqCst);
        PROCESS.store(rustix::process::getpid().as_raw_pid(), SeqCst);
        self.scribes.clear();
        self.scribes.resize_with(self.settings.layout.directories.len() + 2, || None);
        for (domain, journal) in self.settings.layout.journals() {
            self.scribes[domain.index()] = Some(Scribe::new(&journal, &self.settings)?);
        }
        self.handles.clear();
        self.locked.clear();
        self.mapped.clear();
        self.listings.handle_restore();
        self.aliases = Aliases::default();
        self.own_disk = OwnDisk::default();
        super::known::forget_all();
        Ok(())
    }

    pub(super) fn become_child(&mut self) {
        PROCESS.store(rustix::process::getpid().as_raw_pid(), SeqCst);
        IS_RANK.store(false, SeqCst);
        super::turn::forget_other_threads();
        self.mapped.keys().copied().for_each(super::glimpses::show_to_child);
    }

    pub(super) fn lock_if_begun() -> Option<Locked> {
        Some(STATE.lock().unwrap_or_else(PoisonError::into_inner)).filter(|it| it.is_some()).map(Locked)
    }

    pub(super) fn try_lock() -> Option<Locked> {
        STATE.try_lock().ok().filter(|it| it.is_some()).map(Locked)
    }

    pub(super) fn lock() -> Locked {
        Self::lock_if_begun().expect("nothing is detoured before the state exists")
    }

    pub(super) fn scribe(&mut self, domain: Domain) -> io::Result<&mut Scribe> {
        let advice = "it is on a network file system, and no folder there is known for the journal; name one \
                      with --shared";
        self.scribes[domain.index()].as_mut().ok_or_else(|| io::Error::other(advice))
    }

    pub(super) fn name_of(&self, fd: BorrowedFd, file: FileId) -> io::Result<Option<PathBuf>> {
        self.aliases.name_of(&self.settings.layout, fd, file)
    }

    /// Lends a descriptor that reads the same file as `fd`, however that was opened.
    pub(super) fn with_reader<T>(
        &mut self,
        fd: BorrowedFd,
        file: FileId,
        work: impl FnOnce(&mut Self, BorrowedFd) -> io::Result<T>,
    ) -> io::Result<T> {
        let reader = match self.handles.remove(&file) {
            Some(handle) => handle,
            None => {
                Fd::adopt(rustix::fs::open(magic_link(fd), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)?
            }
        };
        let result = work(self, reader.as_fd());
        if self.locked.contains(&file) || self.mapped.contains_key(&file) {
            self.handles.insert(file, reader);
        }
        result
    }

    /// None for what is not the job's to roll back.
    pub(super) fn domain_of(&self, path: &Path, medium: Medium) -> Option<Domain> {
        let layout = &self.settings.layout;
        (medium != Medium::Synthetic && !layout.excludes(path)).then(|| layout.domain(path, medium))
    }
}
