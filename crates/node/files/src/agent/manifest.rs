//! How files are stored in a block's piece: those without a name, and those in a machine's own directories.
//!
//! The part begins with `version: u32 | length: u64 | Manifest`. The bytes of the files without a name follow, and
//! then those of each [`Item::File`], all in the manifest's order and without their holes. A machine that has the
//! named files stops early.

use super::adopted::Adopted;
use super::holes::Holes;
use super::undo_log::{Entry, Labels, Shape};
use crate::places::{Domain, Role};
use cutline_protocol::Block;
use cutline_undo::attributes::Rights;
use cutline_undo::identity::{FileId, RawPath, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::path::{Component, Path};

const VERSION: u32 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Files of the block have been brought from another disk at some time.
    pub has_moved: bool,
    /// The block relied on this journal of shared files.
    pub shared_journal: Option<RawPath>,
    /// The named files that its ranks had open.
    pub open: BTreeSet<RawPath>,
    /// Where it has had its temporary files before they came to where they are listed.
    pub former_temporaries: BTreeSet<RawPath>,
    pub nameless: Vec<(Domain, FileId, Shape, Labels, Holes)>,
    pub directories: Vec<Listing>,
}

/// What a block has made, changed or removed in one directory.
#[derive(Serialize, Deserialize)]
pub(super) struct Listing {
    pub role: Role,
    /// Where the directory was on the machine that saved it.
    pub root: RawPath,
    /// The blocks that saw the same directory when the job began, this one included.
    pub peers: BTreeSet<Block>,
    pub items: Items,
    /// Those of the paths at which there was something before the job.
    pub inputs: BTreeSet<RawPath>,
    /// Those of them whose file the block has only removed or replaced, so that its other names are as they were.
    pub unlinked: BTreeSet<RawPath>,
    /// Those of the items that the job itself has never changed.
    pub adopted: BTreeMap<RawPath, Adopted>,
    /// The directories on the way to the items that the block has not made. The next machine may lack them.
    pub parents: Parents,
    /// Likewise of the directory itself.
    pub root_rights: Rights,
    /// Of the items and their parents.
    pub shown: BTreeMap<RawPath, Shown>,
    /// Of the sparse files among the items.
    pub holes: BTreeMap<RawPath, Holes>,
    /// The files in the real `$TMPDIR` that have a name outside it too, which a copy from the piece would lack.
    pub linked_out: BTreeSet<RawPath>,
}

impl Listing {
    pub(super) fn holes_of(&self, name: &Path) -> &Holes {
        self.holes.get(name).unwrap_or(Holes::NONE)
    }
}

/// What `stat` told the program of a file, and what no call can give to the one that is made from the piece.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Shown {
    pub changed_ns: u64,
    pub number: u64,
    pub born_ns: Option<u64>,
}

pub(super) type Parents = BTreeMap<RawPath, (Shape, Labels)>;

/// By their paths inside the directory, so each comes after the directory that it lies in.
pub(super) type Items = BTreeMap<RawPath, Item>;

/// What is to be at a path.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Item {
    Absent,
    /// A directory, or something else without contents.
    Other(Shape, Labels),
    File(Shape, Labels),
    /// With its own time of modification.
    Symlink(RawPath, Time),
    /// Another name of a file that comes earlier.
    HardLink(RawPath),
}

impl From<&Entry> for Item {
    fn from(entry: &Entry) -> Self {
        match entry {
            Entry::Absent => Self::Absent,
            Entry::Symlink(target, modified) => Self::Symlink(target.clone(), *modified),
            Entry::Other(shape, labels) => Self::Other(*shape, labels.clone()),
            Entry::File(contents) => Self::File(contents.shape, contents.labels.clone()),
        }
    }
}

impl Manifest {
    pub(super) fn encode(&self) -> io::Result<Vec<u8>> {
        let body = postcard::to_stdvec(self).map_err(io::Error::other)?;
        Ok([&VERSION.to_le_bytes()[..], &(body.len() as u64).to_le_bytes(), &body].concat())
    }

    pub(super) fn read(source: &mut impl Read) -> io::Result<Self> {
        let (mut version, mut length, mut body) = ([0; 4], [0; 8], Vec::new());
        source.read_exact(&mut version).and_then(|()| source.read_exact(&mut length))?;
        // Memory follows the bytes that come, not the number that announced them.
        source.take(u64::from_le_bytes(length)).read_to_end(&mut body)?;
        let manifest = postcard::from_bytes::<Self>(&body).ok().filter(|_| version == VERSION.to_le_bytes());
        let is_sound =
            |it: &Self| it.directories.iter().flat_map(|it| it.items.keys()).all(|it| stays_inside(it));
        let unreadable =
            || io::Error::new(io::ErrorKind::InvalidData, "the list of its files cannot be read");
        manifest.filter(is_sound).ok_or_else(unreadable)
    }
}

/// Whether `path`, joined to a directory, names something below it.
pub(super) fn stays_inside(path: &Path) -> bool {
    path.file_name().is_some() && path.components().all(|part| matches!(part, Component::Normal(_)))
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn files_manifest() {
        let shape = Shape { mode: 0o100600, owner: 1, group: 1, size_bytes: 3, modified: Time::from_ns(9) };
        let items = [("a/b".into(), Item::File(shape, Labels::new()))].into();
        let listing = Listing {
            role: Role::Working,
            root: "/run".into(),
            peers: [Block(0)].into(),
            items,
            inputs: BTreeSet::new(),
            unlinked: BTreeSet::new(),
            adopted: BTreeMap::new(),
            parents: Parents::new(),
            linked_out: BTreeSet::new(),
            holes: [("a/b".into(), Holes::around(Vec::new(), 3))].into(),
            shown: [("a/b".into(), Shown { changed_ns: 9, number: 2, born_ns: Some(1) })].into(),
            root_rights: Rights { mode: 0o40700, owner: 1, group: 1 },
        };
        let nameless = vec![(Domain::Local, FileId(1), shape, Labels::new(), Holes::default())];
        let seed = Manifest { nameless, directories: vec![listing], ..Manifest::default() };
        cutline_fuzz::check("files_manifest", &[seed.encode().unwrap()], |mut bytes| {
            Manifest::read(&mut bytes).is_ok()
        });
    }
}
