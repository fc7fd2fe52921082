//! Whether a job's inputs are still those that its snapshot was computed from.
//!
//! Each block compares what its own ranks had read. A file that one block read may have been rewritten by another,
//! which is no reason to stop, so the coordinator puts the blocks' findings together.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const CHANGES_NAMED: usize = 10;

/// One state of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileVersion {
    /// From the inode's number and birth, so it is the same on every machine that mounts the file.
    pub id: u64,
    pub bytes: u64,
    pub modified_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    Read,
    /// Says little: Fortran opens even a namelist this way, unless it is told otherwise.
    ReadWrite,
    /// For writing only, or with nothing in it to read.
    Write,
    /// As a program.
    Start,
}

/// What a rank has learnt about a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Look {
    Absent,
    File(FileVersion),
    /// Something else is there, such as a directory.
    Present,
    /// The names in that directory.
    Listed,
}

/// What one block has found when it was loaded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputCheck {
    pub changes: Vec<InputChange>,
    /// The files that its ranks had lately opened for writing, by [`FileVersion::id`].
    pub written: Vec<(u64, Access)>,
    /// An input that its ranks have open, and would go on reading in another version. This is a whole sentence.
    pub changed_open_input: Option<String>,
    /// Its node was started with `--resume`.
    pub is_accepted: bool,
    /// Of a block that has no snapshot, unless every machine would have the same. It may come again while the block runs.
    pub first: Option<FirstInputs>,
}

/// What a block found on the machine where it first began. The ledger keeps this until the first commit, since nothing
/// else would be left of a machine that is lost before then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FirstInputs {
    /// Identifies the journals in its own directories. While they are there, they say what the ranks have read.
    pub journals: u64,
    /// Checksums of what lies in those directories, by the hashes of the paths without their `shift` lowest bits.
    pub sums: BTreeMap<u32, u32>,
    pub shift: u8,
    /// One of them cannot show that the job has used it, once its journal is gone. So a new command keeps the checksums.
    pub is_unmarked: bool,
    pub standard_input: GivenInput,
    pub elsewhere: InputsElsewhere,
}

/// What lies on that machine's own disks outside those directories, where the ranks have read something. It grows while they run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InputsElsewhere {
    /// Hashes of the identities of the node, and of the directories above its working directory. Nodes on one computer
    /// may share those.
    pub node: u32,
    pub places: Vec<u32>,
    /// Checksums of the files, by the hashes of their paths. A directory is here, not hashed, if some of its files are not.
    pub sums: BTreeMap<u32, u32>,
    /// There was no room even for all of those directories.
    pub is_partial: bool,
}

impl InputsElsewhere {
    /// In the place of a checksum.
    pub const NOT_HASHED: u32 = 0;

    pub fn hashed(&self) -> usize {
        self.sums.values().filter(|it| **it != Self::NOT_HASHED).count()
    }
}

/// The standard input that a command had been given so far, whether or not rank 0 had read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GivenInput {
    pub bytes: u64,
    pub hash: u64,
    /// Nothing came after it.
    pub is_last: bool,
    /// It had not ended, so only the source with this identity knows what has followed.
    pub open_source: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputChange {
    /// Such as `/run/input.nml has been changed`.
    pub description: String,
    /// It is the job's own doing if any block had opened one of these in this way.
    pub unless_written: Vec<(u64, Access)>,
}

/// The changes that the job did not make itself, in one sentence.
pub fn describe_changed_inputs<'a>(checks: impl Iterator<Item = &'a InputCheck> + Clone) -> Option<String> {
    let written = BTreeSet::from_iter(checks.clone().flat_map(|check| &check.written));
    let changes = checks.flat_map(|check| &check.changes);
    let by_others = changes.filter(|change| !change.unless_written.iter().any(|file| written.contains(file)));
    let all = BTreeSet::from_iter(by_others.map(|change| change.description.as_str()));
    let named = Vec::from_iter(all.iter().copied().take(CHANGES_NAMED)).join(", ");
    let more = if all.len() > CHANGES_NAMED { ", and more" } else { "" };
    (!all.is_empty()).then(|| format!("{named}{more}"))
}
