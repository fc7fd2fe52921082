//! The agent's side: looks after the files of the ranks on one node.
//!
//! Files on a shared file system are only synced and rolled back. Files in a machine's own directories also travel:
//! they are part of their block's snapshot, and a disk that a block has left is put back as it was before the job.
//!
//! - `file_manager` is the object that the node holds. `saving`, `restoring` and `ending` are what it does, and
//!   `queries` what it can tell.
//! - `undo_log` is all that the agent knows of the undo journal, and `tree` reads a directory through it.
//! - `carried` lists the paths that a block has changed, `manifest` and `chunks` store them, and `placing` writes
//!   them to a disk. `commanded` adds what its commands of `after-commit` have changed, and `adopted` keeps that from
//!   replacing a later delivery.
//! - `disk` notes which blocks a directory holds, and `originals` what it held before the job. `first_use` notices
//!   when those notes have been deleted.
//! - `sharing` stops blocks that would see each other's files differently than in a plain run.
//! - `temporary` gives each block a `$TMPDIR`, and `outputs` lists what it has written.
//! - `disturbed` finds what has happened to the files in the real `$TMPDIR` between two commands.
//! - `input_pins` keeps open inputs reachable when somebody replaces them, and `copier` copies large outputs
//!   so that they need no pins. `watch_poller` looks after the files that the job makes again after a rollback.
//! - `made_again` keeps a copy of each of those, and `taken` looks for files that scripts have taken too early.
//! - `output_syncer` syncs outputs in the background, so that a power cut hides no script that empties them.
//! - `sealer` seals the files that have come to rest, where that takes a sync.
//! - `lease_timer` stops a rollback, a poller or a copy whose lease has ended, and `gate_pass` makes later rollbacks wait
//!   for it. `fencing` does that waiting, for the agents and the ranks of earlier incarnations.

mod adopted;
mod backups;
mod carried;
mod chunks;
mod commanded;
mod copied_directory;
mod copier;
mod disk;
mod disturbed;
mod earlier_releases;
mod earlier_runs;
mod ending;
mod error;
mod fencing;
mod file_edits;
mod file_manager;
mod first_use;
mod gate_pass;
mod hidden_edits;
mod holes;
mod input_pins;
mod kept_place;
mod lease_timer;
mod made_again;
mod manifest;
mod mapped_edits;
mod moved_links;
mod moving;
mod originals;
mod output_syncer;
mod outputs;
mod own_numbers;
mod placing;
mod queries;
mod read_logs;
mod receipts;
mod rehearsal;
mod restoring;
mod room;
mod roster;
mod saving;
mod sealer;
mod sharing;
mod stale_journal;
mod taken;
mod temporary;
mod threads;
mod tidying;
mod tree;
mod unasked;
mod undo_log;
mod unfinished;
mod waiting;
mod watch_poller;

pub use adopted::Contested;
pub use chunks::{ChunkHash, Sink};
pub use earlier_runs::read_earlier_runs;
pub use error::DiskError;
pub use file_manager::FileManager;
pub use input_pins::InputPin;
pub(crate) use kept_place::SECOND_PLACE;
pub use kept_place::UNWATCHED_THREAD;
pub use moving::{Arrival, Flaw};
pub(crate) use outputs::written_by;
pub use outputs::{DELIVERED, settled_files};
pub(crate) use outputs::{
    all_in as outputs_in, handling_of, has_handled, is_any_output, is_as_written, is_name_of_output,
};
pub use own_numbers::ShownDirectories;
pub use queries::ChangedPaths;
pub use stale_journal::find_stale_shared_journal;
pub use threads::{leave_for_want_of_threads, start_thread};
pub use tidying::bring_back_links_in;
pub use unfinished::{Objection, Unfinished};
