//! One machine's disk. A piece is here only once it is synced, so a crash loses whatever is being written.

use crate::rank::Saved;
use cutline_protocol::{Digest, Knowledge, PieceName};
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) pieces: BTreeMap<PieceName, Stored>,
    pub(crate) remembered: Option<Knowledge>,
}

#[derive(Clone)]
pub(crate) struct Stored {
    pub(crate) content: Rc<Content>,
    /// Nobody but the oracle knows this until the piece is read.
    pub(crate) is_rotten: bool,
}

#[derive(Hash)]
pub(crate) struct Content {
    pub(crate) name: PieceName,
    pub(crate) digest: Digest,
    pub(crate) ranks: Vec<Saved>,
}

impl Disk {
    pub(crate) fn holdings(&self) -> Vec<(PieceName, Digest)> {
        self.pieces.iter().map(|(&name, stored)| (name, stored.content.digest)).collect()
    }

    pub(crate) fn has_intact(&self, name: PieceName) -> bool {
        self.pieces.get(&name).is_some_and(|stored| !stored.is_rotten)
    }
}
