//! The side that lives in a rank, and in the programs that it starts.
//!
//! `calls` sorts the program's system calls. Each that concerns a file runs as one `turn`, which keeps it on
//! the right side of every cut; `contents` and `names` write its undo records first, through `scribe`.
//! `capture` and `reopen` carry the descriptors through a snapshot.

mod aliases;
mod calls;
mod capture;
mod contents;
mod disguise;
mod emptying;
mod foreign;
mod glimpses;
mod inputs;
mod known;
mod listings;
mod locks;
mod mappings;
mod memory_map;
mod names;
mod open_files;
mod opening;
mod own_disk;
mod place;
mod reopen;
mod saved;
mod scribe;
mod snapshot;
mod sockets;
mod state;
mod survey;
mod transfer;
mod turn;
mod twins;

pub use calls::dispatch as file_call;
pub use capture::{Busy, CaptureError, Hold, hold};
pub use foreign::vet_program;
pub use inputs::version_of;
pub use mappings::lease_end_ns;
pub use reopen::{ReopenError, reopen};
pub use snapshot::{Spoiled, close, prepare};
pub use state::has_job_ended;

use crate::identity::Status;
use cutline_guest::{Shield, private};
use cutline_protocol::Epoch;
use rustix::fd::{AsRawFd, BorrowedFd};
use state::{State, page};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

/// All are called behind a shield, on any thread.
#[derive(Clone, Copy)]
pub struct Hooks {
    /// Wakes the keeper: the calling thread is waiting for this cut.
    pub cut_wanted: fn(Epoch),
    /// The process is about to change files by stores, which check no lease: see [`lease_end_ns`].
    pub storing_begun: fn(),
    /// The program does something that could not be restored. The text goes on from the rank's name.
    pub refuse: fn(&str),
    /// The program must not go on here, but its last snapshot is sound. The text goes on likewise.
    pub doubt: fn(&str),
    /// A transient error, such as a failed `fsync` of the journal: the job is restored from its last commit.
    pub fail: fn(&str),
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

fn hooks() -> Hooks {
    *HOOKS.get().expect("nothing is detoured before the hooks are set")
}

#[derive(Debug, thiserror::Error)]
pub enum InstallError {
    #[error("cannot reach the file journal: {0}")]
    Journal(#[from] io::Error),
}

/// Starts to journal this process's changes. Call it once, while there is only one thread.
///
/// `standard` are the agent's pipes for input, output and errors, or None in a child of a rank.
pub fn install(standard: Option<[BorrowedFd; 3]>, hooks: Hooks) -> Result<(), InstallError> {
    let _shield = Shield::raise();
    let _ = HOOKS.set(hooks);
    State::begin(standard.is_some())?;
    disguise::note_executable();
    match standard {
        Some(standard) => note_standard(standard)?,
        None => foreign::announce_descendant(),
    }
    Ok(())
}

/// Only the first call for a page counts.
fn note_standard(standard: [BorrowedFd; 3]) -> io::Result<()> {
    for (known, fd) in page().standard.iter().zip(standard) {
        let _ = known.compare_exchange(0, survey::stream_key(Status::glance(fd)?), SeqCst, SeqCst);
    }
    Ok(())
}

/// Runs `fork` while no other thread is in the middle of our bookkeeping.
pub fn around_fork(fork: impl FnOnce() -> libc::pid_t) -> libc::pid_t {
    let _shield = Shield::raise();
    let Some(mut state) = State::lock_if_begun() else { return fork() };
    let child = fork();
    if child == 0 {
        state.become_child();
        foreign::announce_descendant();
    }
    child
}

/// Closes the files of a rank that has ended but stays to be saved, as its exit would have.
pub fn retire() {
    turn::stop_asking_for_cuts();
    let open = {
        let _shield = Shield::raise();
        known::open_descriptors().unwrap_or_default()
    };
    for fd in open.iter().map(AsRawFd::as_raw_fd).filter(|fd| *fd > 2 && !private::is_ours(*fd)) {
        locks::close(fd);
    }
}
