//! Decides whether a block's next piece is written to this node's disk, or relayed to a peer's.
//!
//! The disk comes first, since a survivor restores from it. Nobody knows beforehand how much a piece will
//! add, so it takes one failed snapshot to give the disk up.

use cutline_protocol::{Block, Epoch, PieceName};
use cutline_store::StoreError;
use std::collections::BTreeMap;
use std::sync::Mutex;

#[derive(Default)]
pub(crate) struct Overflow {
    /// How the last piece of each block ended, unless it ended up on the disk.
    last: Mutex<BTreeMap<Block, Outcome>>,
    committed: Mutex<Epoch>,
}

enum Outcome {
    DiskFailed,
    Relayed { snapshot: Epoch, bytes: u64 },
}

impl Overflow {
    pub(crate) fn should_relay(&self, block: Block, room_bytes: impl FnOnce() -> u64) -> bool {
        match self.last.lock().unwrap().remove(&block) {
            None => false,
            Some(Outcome::DiskFailed) => true,
            // A relay that led to no commit is no better than the disk, so the two then take turns.
            Some(Outcome::Relayed { snapshot, bytes }) => {
                snapshot == *self.committed.lock().unwrap() && room_bytes() < bytes
            }
        }
    }

    /// Returns whether it is news that the disk fails.
    pub(crate) fn handle_error(&self, block: Block, error: &StoreError) -> bool {
        error.is_disk_trouble()
            && !matches!(
                self.last.lock().unwrap().insert(block, Outcome::DiskFailed),
                Some(Outcome::DiskFailed)
            )
    }

    pub(crate) fn handle_relayed(&self, PieceName { snapshot, block }: PieceName, bytes: u64) {
        self.last.lock().unwrap().insert(block, Outcome::Relayed { snapshot, bytes });
    }

    pub(crate) fn handle_commit(&self, snapshot: Epoch) {
        *self.committed.lock().unwrap() = snapshot;
    }
}
