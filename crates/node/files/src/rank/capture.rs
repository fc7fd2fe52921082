//! The files' part in the pause: noting what the program has open, and moving on to the next epoch.
//!
//! Nothing here touches a journal, so no rank's pause depends on what other ranks do. What has to be checked against
//! the journal is checked at the seal, in `snapshot`.

use super::captured::{Busy, CAPTURED, CaptureError};
use super::kernel::open_descriptors;
use super::lending::Borrowed;
use super::operation::Standstill;
use super::process::{journal_fd, page};
use super::views::{self, MAPPED};
use super::{aliases, known, mapped_reads, mappings, survey, unseen};
use crate::page::{Note, Orphans};
use cutline_descriptors::Share;
use cutline_guest::{CriticalSection, fd_owner, private};
use cutline_protocol::Epoch;
use cutline_undo::identity::{Inode, magic_link};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const STANDSTILL_PATIENCE_NS: u64 = 200_000_000;
/// That takes a few milliseconds on a local disk, and tens on a file server.
const FILES_SEARCHED_AGAIN_MAX: usize = 100;

/// By the last [`find_names`].
static SEARCHED_FILES: AtomicUsize = AtomicUsize::new(0);

/// While this exists, no thread is in a file operation.
pub struct Hold {
    _standstill: Standstill,
    pub(super) borrowed: Borrowed,
}

pub fn hold() -> Result<Hold, Busy> {
    let _shield = CriticalSection::raise();
    Standstill::reach(STANDSTILL_PATIENCE_NS)
        .map(|_standstill| Hold { _standstill, borrowed: Borrowed::default() })
        .ok_or(Busy::Operation)
}

/// Comes before the pause, while the program still runs, because it may have to wait for a file server.
pub fn find_names() {
    let _shield = CriticalSection::raise();
    let programs =
        open_descriptors().unwrap_or_default().into_iter().filter(|fd| !private::is_ours(fd.as_raw_fd()));
    let programs = Vec::from_iter(programs);
    SEARCHED_FILES.store(programs.len() + MAPPED.lock().len(), SeqCst);
    aliases::forget_confirmed();
    super::gone::look(&programs);
    super::virtual_stat::check_directories();
    // A name that is not found now is missed at the seal, which gives the snapshot up.
    let _ = refresh_aliases(programs);
}

/// Comes just before the pause, when peers may be waiting for this rank already. So a long search is not made again, unless
/// the last snapshot has failed, perhaps for what had changed since the search.
pub fn find_names_again() {
    let _shield = CriticalSection::raise();
    let is_long = SEARCHED_FILES.load(SeqCst) > FILES_SEARCHED_AGAIN_MAX;
    if is_long && super::snapshot::was_last_sealed() {
        super::virtual_stat::check_directories()
    } else {
        find_names()
    }
}

fn refresh_aliases(programs: Vec<BorrowedFd>) -> io::Result<()> {
    let mapped = views::list(&mut MAPPED.lock())?.into_iter().map(|(_, fd)| fd);
    let links =
        programs.into_iter().chain(mapped).filter(|fd| known::may_be_file(fd.as_raw_fd())).map(magic_link);
    // The program may close its descriptor at any moment. Closing this kind leaves its locks alone.
    let open = |link: PathBuf| rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let links = links.inspect(|_| fd_owner::give_way(|| ()));
    let mut present =
        links.chain([".".into()]).filter_map(open).filter(|fd| !super::gone::is_gone(fd.as_fd()));
    let mut asked = BTreeSet::new();
    present.try_for_each(|fd| {
        let inode = Inode::new(fd)?;
        aliases::ask_about_way(&inode, &mut asked).and_then(|()| aliases::refresh(&inode))
    })
}

/// A restore holds the same descriptors as the cut, and a few more for a moment. It is bound by the machine's limit,
/// which is never below the numbers that we use.
fn check_spare_descriptors() -> io::Result<()> {
    const SPARE: usize = 16;
    if getrlimit(Resource::Nofile).current.is_some_and(|limit| limit <= 1024) {
        return Ok(());
    }
    // Not a copy of the journal's descriptor, since closing that would drop our locks on it.
    let spare: Result<Vec<_>, _> =
        (0..SPARE).map(|_| rustix::fs::open(c"/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())).collect();
    spare.map(drop).map_err(|_| io::Error::other("a restore would run out of descriptors; raise `ulimit -n`"))
}

impl Hold {
    /// Cuts, with all other threads frozen. Returns the mappings that the image must leave out.
    /// After an error, nothing has been cut.
    pub fn capture(&mut self, epoch: Epoch) -> Result<Vec<Range<usize>>, CaptureError> {
        let _shield = CriticalSection::raise();
        if super::appending::is_any_half_made() {
            return Err(Busy::Append.into());
        }
        let borrowed = std::mem::take(&mut self.borrowed);
        check_spare_descriptors()?;
        super::children::handle_cut();
        let numbers = borrowed.descriptors.iter().map(AsRawFd::as_raw_fd).collect();
        let mut captured = survey::take(Share::Objects { borrowed: &numbers })?;
        captured.borrowed = numbers;
        captured.files.extend(borrowed.files);
        captured.mapped_by_members = borrowed
            .open
            .iter()
            .filter(|it| it.is_mapped)
            .map(|it| (it.file, it.path.clone().into()))
            .collect();
        super::open_files::announce(&captured, borrowed.open, epoch)?;
        let files =
            captured.orphans.iter().map(|(file, (domain, fd))| (*domain, *file, fd.as_raw_fd())).collect();
        Note::Orphans.write(
            journal_fd(),
            &Orphans { epoch, process: rustix::process::getpid().as_raw_pid(), files },
        )?;
        let views = captured.views.iter().map(|(view, _)| view);
        mappings::fence_all(views.clone())?;
        let leave_out = views.filter(|view| view.is_shared).map(|view| view.addresses.clone()).collect();
        *CAPTURED.lock() = Some(captured);
        known::forget_all();
        mapped_reads::handle_cut();
        unseen::handle_cut();
        page().has_had_child.fetch_or(!borrowed.descriptors.is_empty(), SeqCst);
        super::former_temporary::handle_cut();
        super::input_replay::handle_cut();
        page().previous_epoch.store(page().epoch.swap(epoch.0, SeqCst), SeqCst);
        Ok(leave_out)
    }
}
