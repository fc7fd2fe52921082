//! The check that comes before the job goes back to an older commit, and so gives up the newer ones.

use crate::{AgentInstance, Block, Digest, Epoch, Incarnation, PieceName, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RehearsalOrder {
    pub id: Stamp,
    pub snapshot: Epoch,
    /// Where each block would run. They check their files, and the first checks the shared ones too.
    pub hosts: Vec<AgentInstance>,
    /// Who reads every byte of each block's piece, and where.
    pub readers: Vec<(AgentInstance, CopyPlace)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyPlace {
    OwnStore,
    Archive,
}

/// One node's share of a [`RehearsalOrder`]. It changes nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Rehearsal {
    pub id: Stamp,
    pub snapshot: Epoch,
    /// The commit that would be given up.
    pub newest: Epoch,
    pub incarnation: Incarnation,
    pub pieces: Vec<((PieceName, Digest), CopyPlace)>,
    /// The blocks that would run here.
    pub hosted: Vec<Block>,
    pub checks_own_files: bool,
    pub checks_shared_files: bool,
    /// This node has not seen the job run. Only a new command is held to the inputs that the job had read.
    pub is_new_command: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RehearsalFault {
    /// Whose copy is bad, so that another may do. `None` if it is the files that cannot go back.
    pub block: Option<Block>,
    pub reason: String,
}
