//! What an agent and the keeper thread of one of its ranks say to each other.
//!
//! Each message is one packet on the rank's socket. Descriptors ride along where noted.

use crate::audit::Tally;
use crate::{Epoch, JobId, Rank};
use serde::{Deserialize, Serialize};

/// No packet is longer.
pub const PACKET_BYTES_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRank {
    /// Answers [`FromRank::Hello`]. With it: the switchboard, the page of stream counters, and the rank's
    /// ends of its standard input, output and error.
    Welcome(Welcome),
    /// After a restore, to every rank at once: all files are back, so go on.
    Run,
    /// With it: a pipe for the image, and one for the recorded messages.
    Prepare(Epoch),
    Cut(Epoch),
    Seal(Epoch),
    Abandon(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub job: JobId,
    pub rank: Rank,
    pub size: u32,
    /// Which of the command's programs this rank runs.
    pub program_index: u32,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromRank {
    /// From a new process, from one that has called `exec`, and from a restored one. After a restore the
    /// welcome brings a sixth descriptor: a pipe with the recorded messages.
    Hello,
    /// A restored rank has its files and channels back.
    Loaded,
    Prepared(Epoch),
    Cut(Epoch, CutFacts),
    Counted(Epoch, Tally),
    /// The image and the record are written in full.
    Sealed(Epoch),
    Failed(Epoch, String),
    /// The program has exited with 0. The process lingers, so that it can still be saved.
    Finished,
    Aborted(i32),
    Unsupported(String),
    InDoubt(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutFacts {
    pub pause_us: u64,
    /// How many bytes the program had read from standard input and written to standard output and error,
    /// in this incarnation.
    pub stream_bytes: [u64; 3],
}
