//! The descriptors of a rank that has several processes.
//!
//! At a cut each member lends all of its descriptors to the leader, which saves them beside its own. So a pipe, or an
//! offset, that two processes share is no more than one that two descriptors share. After a restore the leader opens
//! them all, and hands each member its own. A member saves only its mappings and its working directory by itself.

use super::capture::{Hold, find_names};
use super::captured::{self, CAPTURED, CaptureError, Captured, Whereabouts};
use super::kernel::borrow;
use super::process::{hooks, page};
use super::readers::{self, Reason};
use super::{aliases, inputs, known, locks, mapped_reads, open_files, snapshot, survey};
use crate::page::OpenFile;
use crate::places::Domain;
use cutline_descriptors::{Share, Unsupported, note_socket_pairs, socket_pairs};
use cutline_guest::private::Fd;
use cutline_undo::identity::{FileId, Inode, RawPath, identify};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// What the leader has to know of a member's files, apart from the descriptors themselves.
#[derive(Serialize, Deserialize)]
pub struct Holdings {
    /// One for each descriptor.
    lent: Vec<Option<FileId>>,
    files: Vec<(FileId, Domain, RawPath)>,
    open: Vec<OpenFile>,
    socket_pairs: Vec<(u64, u64)>,
}

/// What the leader has of all members, from [`Hold::borrow`] until the cut.
#[derive(Default)]
pub(super) struct Borrowed {
    pub descriptors: Vec<OwnedFd>,
    pub files: Vec<captured::OpenFile>,
    pub open: Vec<OpenFile>,
}

/// What a member has open, while its threads are frozen.
pub struct Lending(Captured);

/// For a member that is about to stop. It may have to wait for a file server.
pub fn before_lending() -> io::Result<()> {
    static SENT_FOR: AtomicU64 = AtomicU64::new(0);
    let epoch = page().prepared.load(SeqCst);
    if SENT_FOR.load(SeqCst) != epoch {
        snapshot::send_cached_writes()?;
        SENT_FOR.store(epoch, SeqCst);
    }
    find_names();
    Ok(())
}

/// For a member that has been cut. The leader does the same at the seal, which a member may not live to see.
pub fn after_lending() {
    if let Err(error) = super::input_replay::check_watched() {
        (hooks().fail)(&format!("could not check the files that it has open: {error}"));
    }
    snapshot::record_open_outputs();
}

impl Hold {
    /// For a member, with all its other threads frozen.
    pub fn lend(&self) -> Result<(Lending, Holdings), CaptureError> {
        let mut captured = survey::take(Share::Watches)?;
        let refuse = |resource, cure| Err(Unsupported::new(resource, cure).into());
        if !captured.deleted_directories().is_empty() {
            return refuse("a deleted directory in use".into(), "leave a directory before it is deleted");
        }
        for (view, whereabouts) in &captured.views {
            match whereabouts {
                Whereabouts::Named(path)
                    if view.is_shared && !inputs::is_system_file(path.as_os_str().as_bytes()) =>
                {
                    return refuse(format!("mapped {} as shared", path.display()), "read the file instead");
                }
                Whereabouts::Named(_) => {}
                _ => {
                    return refuse(
                        "mapped a file without a name".into(),
                        "keep the file until it is unmapped",
                    );
                }
            }
        }
        // The leader finds the same files without a name, and saves them.
        (captured.orphans, captured.drafts) = Default::default();
        let named = captured.files.iter().filter(|it| it.nameless.is_none());
        let holdings = Holdings {
            lent: captured.descriptors.iter().map(|it| identify(borrow(it.number)).ok()).collect(),
            files: named.map(|it| (it.id, it.domain, it.path.as_path().into())).collect(),
            open: open_files::list(&captured),
            socket_pairs: socket_pairs(),
        };
        Ok((Lending(captured), holdings))
    }

    /// For the leader, with its threads frozen. Returns the numbers that the descriptors have in [`Source::Agent`]'s
    /// `hand_out`. They are closed by [`Hold::capture`] or [`Hold::give_back`], one of which must come before the thaw.
    ///
    /// [`Source::Agent`]: super::Source::Agent
    pub fn borrow(&mut self, holdings: &Holdings, descriptors: Vec<Fd>) -> io::Result<Vec<RawFd>> {
        if descriptors.len() != holdings.lent.len() {
            return Err(io::Error::other("it has run out of descriptors; raise `ulimit -n`"));
        }
        let (borrowed, mut numbers) = (&mut self.borrowed, Vec::new());
        for fd in descriptors {
            let fd = rustix::io::fcntl_dupfd_cloexec(fd, 3)?;
            known::forget(fd.as_raw_fd());
            if known::may_be_file(fd.as_raw_fd()) {
                aliases::refresh(&Inode::new(fd.as_fd())?)?;
            }
            numbers.push(fd.as_raw_fd());
            borrowed.descriptors.push(fd);
        }
        let named = |&(id, domain, ref path): &(_, _, RawPath)| captured::OpenFile {
            id,
            domain,
            path: path.to_path_buf(),
            nameless: None,
        };
        borrowed.files.extend(holdings.files.iter().map(named));
        borrowed.open.extend_from_slice(&holdings.open);
        note_socket_pairs(&holdings.socket_pairs);
        Ok(numbers)
    }

    pub fn give_back(&mut self) {
        self.borrowed = Borrowed::default();
    }
}

impl Holdings {
    /// For the leader, with its threads frozen. Closing any descriptor of a file drops the `fcntl` locks on it.
    pub fn would_drop_a_lock(&self) -> bool {
        locks::ever_locked_by_fcntl()
            && self.lent.iter().flatten().any(|file| readers::is_kept(*file, Reason::Locked))
    }
}

impl Lending {
    pub fn descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.0.descriptors.iter().map(|it| borrow(it.number)).collect()
    }

    /// Comes once the leader has cut. Returns the mappings that the image must leave out.
    pub fn cut(self) -> Vec<Range<usize>> {
        let shared = self.0.views.iter().filter(|(view, _)| view.is_shared);
        let leave_out = shared.map(|(view, _)| view.addresses.clone()).collect();
        *CAPTURED.lock() = Some(self.0);
        known::forget_all();
        mapped_reads::note_all_in_child();
        leave_out
    }
}
