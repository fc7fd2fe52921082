//! Which machine has the files that earlier runs have left on machines' own disks.
//!
//! When a model is run in segments, the next one reads its restart files there, and a model that finds none may
//! silently start from its initial state. So a block that starts without a snapshot must start where it last left
//! files. At the end of a run each machine stores an [`EarlierRun`] with its directories, and the next run's coordinator
//! compares them.

use crate::{Block, JobId, NodeName, Record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The blocks of one run that have left files on their hosts' own disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeftFiles {
    /// Orders the runs: the Unix time of the start in milliseconds, but above the number in any [`EarlierRun`].
    pub run: u64,
    /// Empty until the job has ended with 0.
    pub blocks: BTreeSet<Block>,
}

/// What a directory on a machine's own disk says of an earlier run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierRun {
    pub job: JobId,
    pub left: LeftFiles,
    /// The blocks that ended in this directory. A spare has none, but knows of the run.
    pub here: BTreeSet<Block>,
}

/// The same knowledge by machines' names, from `--dir` or the archive. It serves when no machine of that run is here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastHosts {
    pub left: LeftFiles,
    /// Of every block. Those without files merely prefer theirs.
    pub hosts: Vec<NodeName>,
}

impl LastHosts {
    pub fn of(&self, block: Block) -> Option<&NodeName> {
        self.hosts.get(block.0 as usize)
    }
}

impl Record {
    pub fn last_hosts(&self) -> LastHosts {
        LastHosts {
            left: self.left_files.clone(),
            hosts: self.hosts.iter().map(|host| host.name.clone()).collect(),
        }
    }
}
