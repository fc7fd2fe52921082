//! The calls of `cutline after-commit`.
//!
//! A block keeps its calls in its pieces, so a rollback takes back exactly those of the lost work. The coordinator has one
//! run at a time, in the order of their ids, and the ledger remembers the last that has run. No rollback takes that back.

use crate::{Epoch, Rank};
use serde::{Deserialize, Serialize};

/// Puts the calls of the whole job in order. Those that a snapshot holds come before all that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId {
    /// The newest snapshot that lacks the call.
    pub after: Epoch,
    pub unix_us: u64,
    pub rank: Rank,
}

/// What is to be run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub words: Vec<Vec<u8>>,
    pub environment: Vec<(Vec<u8>, Vec<u8>)>,
    pub directory: Vec<u8>,
    pub umask: u32,
}

/// How far a node has got with the last call that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallState {
    Running,
    /// With whatever exit code.
    Done,
    /// Likewise, but it has changed files on its machine's own disks. It counts once a snapshot after this one has them.
    Unsaved(Epoch),
    /// It has been cut short, or its block has gone on elsewhere without its changes. It is to run again.
    Interrupted,
}

/// A signal by which a machine has been told to stop the job. It limits how long that waits for a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Notice {
    /// SIGUSR1, which a batch system sends some minutes before the time limit.
    Warning,
    /// SIGTERM, which SIGKILL soon follows.
    Termination,
}

impl CallId {
    /// This id, or if a clock has put it too early, one just after `earlier`.
    #[must_use]
    pub fn following(self, earlier: Option<Self>) -> Self {
        match earlier.filter(|earlier| self <= *earlier) {
            Some(earlier) => Self { unix_us: earlier.unix_us + 1, rank: self.rank, ..earlier },
            None => self,
        }
    }
}
