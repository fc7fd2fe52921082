//! What the journal knows about one change: how things were before it.
//!
//! A record is durable before its change is made, so the change may never have happened.

use crate::identity::{FileId, RawPath, Status};
use cutline_protocol::{Block, Epoch, Rank};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::Path;

/// The most old bytes in one record, which are copied without giving a cut its chance.
pub(crate) const COPY_BYTES_MAX: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The writer's epoch. A restore of snapshot `e` undoes the records of `e` and later.
    pub epoch: Epoch,
    pub block: Block,
    pub change: Change,
}

/// Paths are those of the moment, so they are right again once all later records have been undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// A process's first change to a file in an epoch. It covers any amount of appending.
    Reshaped {
        file: FileId,
        path: Option<RawPath>,
        was: Shape,
    },
    /// The old bytes follow the record, unless they were all zero.
    Overwritten {
        file: FileId,
        path: Option<RawPath>,
        offset: u64,
        len_bytes: u64,
    },
    Created {
        path: RawPath,
    },
    Removed {
        file: FileId,
        path: RawPath,
        was: Shape,
        remains: Remains,
        /// The file lives on under other names.
        has_twins: bool,
    },
    /// Nothing was at `to`, or it has a `Removed` record just before this one.
    Renamed {
        file: FileId,
        from: RawPath,
        to: RawPath,
        has_twins: bool,
    },
    /// An extended attribute, which may not have been there.
    Labelled {
        file: FileId,
        path: Option<RawPath>,
        name: Vec<u8>,
        was: Option<Vec<u8>>,
    },
    /// A lock was taken or dropped. There is nothing to undo, but another rank can tell that it happened.
    Locked {
        file: FileId,
    },
    /// At its cut a rank had these bytes in its memory. There is nothing to undo.
    Mapped {
        file: FileId,
        rank: Rank,
        bytes: Range<u64>,
        is_writable: bool,
    },
    /// A name in this folder is about to change, and with it the folder's time. That concerns no other rank.
    Dated {
        file: FileId,
        folder: RawPath,
        modified_ns: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub mode: u32,
    pub size_bytes: u64,
    pub modified_ns: u64,
}

impl From<Status> for Shape {
    fn from(status: Status) -> Self {
        Self { mode: status.mode(), size_bytes: status.size_bytes(), modified_ns: status.modified_ns() }
    }
}

/// What a removed name can be made again from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Remains {
    /// A hard link in the journal.
    Kept,
    /// Its shape. Any bytes that matter are in earlier records.
    Shape,
    /// The target of a symbolic link.
    Target(RawPath),
    /// As `Shape`, but the file has this other name.
    Twin(RawPath),
}

impl Change {
    pub(crate) fn file(&self) -> Option<FileId> {
        match *self {
            Self::Reshaped { file, .. }
            | Self::Overwritten { file, .. }
            | Self::Removed { file, .. }
            | Self::Renamed { file, .. }
            | Self::Labelled { file, .. }
            | Self::Locked { file }
            | Self::Mapped { file, .. } => Some(file),
            Self::Created { .. } | Self::Dated { .. } => None,
        }
    }

    pub(crate) fn paths(&self) -> impl Iterator<Item = &Path> {
        let paths = match self {
            Self::Reshaped { path, .. } | Self::Overwritten { path, .. } | Self::Labelled { path, .. } => {
                [path.as_deref(), None]
            }
            Self::Created { path } | Self::Removed { path, .. } => [Some(&**path), None],
            Self::Renamed { from, to, .. } => [Some(&**from), Some(&**to)],
            Self::Locked { .. } | Self::Mapped { .. } | Self::Dated { .. } => [None, None],
        };
        paths.into_iter().flatten()
    }
}
