//! What the journal records. Each record says how one thing was when the job first came to change it in an epoch.
//!
//! A record is made before its change, so the change may never have happened. Files and directories are named by
//! identity and not by path, so a record stays true whatever is renamed later.

use crate::attributes::{Attributes, Rights};
use crate::identity::{FileId, RawPath};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// Old bytes are numbered separately within each block of this size, and no extent crosses a block's end.
pub(crate) const BLOCK_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Name(Name, Entry),
    /// Where a directory is that other records speak of. Its parent has such a record too. The rights are for
    /// making it again, should somebody take it away.
    Location(FileId, Location, Rights),
    /// None for a file that the job has created in this epoch.
    Inode(FileId, Option<Original>),
    /// For each byte, the extent with the lowest number was read before anybody had written there.
    Bytes {
        file: FileId,
        number: u64,
        extent: Extent,
    },
}

/// A process is about to change the bytes or the attributes of a file that it has not made itself. The file's other record
/// does not tell that from a rename or a link. The notes do, but a power cut may take them and leave the logs of reads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Write {
    pub file: FileId,
    /// Its time of modification until then.
    pub found_ns: u64,
}

impl Write {
    pub(crate) const KIND: &str = "write";

    pub(crate) fn key(&self) -> Key {
        Key::of_file(self.file, Self::KIND)
    }

    /// A process had the file open and unwritten at its cut, on a disk where no change of it can outlast its [`Write`].
    pub(crate) fn none_yet_key(file: FileId) -> Key {
        Key::of_file(file, "unwritten")
    }
}

/// A name in a directory, whether or not anything is there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub directory: FileId,
    pub name: RawPath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Absent,
    /// Anything but a directory.
    File(FileId),
    Directory(FileId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Location {
    /// A mount point, or the directory that holds the journal.
    Root(RawPath),
    In(Name),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Original {
    pub attributes: Attributes,
    /// The time of change that the job was shown.
    pub changed_ns: u64,
    /// Its real inode number.
    pub number: u64,
    /// Its real time of birth, if its file system keeps one.
    pub born_ns: Option<u64>,
    /// How many names it had, not counting the journal's pins.
    pub name_count: u32,
    /// One of them, if any was found. A directory has a [`Location`] instead.
    pub home: Option<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub range: Range<u64>,
    /// None if the bytes were all zero.
    pub data: Option<Data>,
}

/// A place in a process's file of old bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Data {
    pub writer: u64,
    pub offset: u64,
    pub checksum: u64,
}

/// What a record, a pin or a claim is stored under, within its epoch.
#[derive(Clone, Debug)]
pub(crate) struct Key {
    /// Spreads the records over directories, so that ranks seldom wait for one directory's lock.
    pub shard: u8,
    pub name: String,
}

/// Stands for a [`Key`] in the notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyHash([u8; 8]);

impl KeyHash {
    pub(crate) fn of(key_name: &str) -> Self {
        Self(xxh3_64(key_name.as_bytes()).to_le_bytes())
    }
}

impl Key {
    const SHARDS: u64 = 32;

    pub(crate) fn of_file(file: FileId, kind: impl std::fmt::Display) -> Self {
        Self { shard: (file.0 % Self::SHARDS) as u8, name: format!("{file}.{kind}") }
    }

    pub(crate) fn of_name(name: &Name, kind: &str) -> Self {
        let hash = xxh3_128_with_seed(name.name.as_os_str().as_bytes(), name.directory.0);
        Self { shard: (hash as u64 % Self::SHARDS) as u8, name: format!("{hash:032x}.{kind}") }
    }

    pub(crate) fn of_bytes(file: FileId, block: u64, number: u64) -> Self {
        Self::of_file(file, format_args!("bytes.{block}.{number}"))
    }
}

impl Record {
    pub(crate) const KINDS: [&str; 4] = ["name", "location", "inode", "bytes"];

    pub(crate) fn key(&self) -> Key {
        match self {
            Self::Name(name, _) => Key::of_name(name, "name"),
            Self::Location(directory, ..) => Key::of_file(*directory, "location"),
            Self::Inode(file, _) => Key::of_file(*file, "inode"),
            Self::Bytes { file, number, extent } => {
                Key::of_bytes(*file, extent.range.start / BLOCK_BYTES, *number)
            }
        }
    }
}
