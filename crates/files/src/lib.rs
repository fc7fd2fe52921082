//! Makes a job's files part of its snapshots.
//!
//! Before a rank first changes something after its cut, it writes down how to undo that. A restore undoes
//! those changes, newest first, and gives each rank its descriptors back. `docs/files.md` has the reasons.
//!
//! - `rank` lives inside the program: it sees its file operations, and captures and reopens its descriptors.
//! - `agent` is the [`Custodian`], which syncs, rewinds, and carries files from one machine to another.
//! - `journal` is what both read and write on disk, and `page` is what they share in memory.

mod agent;
mod error;
mod folder;
mod identity;
mod journal;
mod page;
mod places;
mod rank;

pub use agent::{ChunkHash, Custodian, DiskError, Sink, Unfinished, settled_files};
pub use error::RewindError;
pub use page::{OpenFile, OpenFor};
pub use places::Places;
pub use rank::{
    Busy, CaptureError, Hold, Hooks, InstallError, ReopenError, Spoiled, around_fork, close, file_call,
    has_job_ended, hold, install, lease_end_ns, prepare, reopen, retire, version_of, vet_program,
};
