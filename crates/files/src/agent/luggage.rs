//! The files that travel in a piece: those without a name, and those on a machine's own disk.
//!
//! A row of labels, each `length: u32 | label` and followed by the bytes of its file, if it has any. Those
//! are emitted in chunks that start at whole mebibytes of the file, so what has not changed is stored once.

use super::inventory::{Inventory, List};
use super::origin::Origin;
use super::past::{Contents, Past, Thing};
use super::placing::Placer;
use super::receipts::{CHUNK_BYTES, Clerk, Receipts};
use crate::identity::{FileId, RawPath};
use crate::journal::create_private;
use crate::journal::mend::{Labels, unlocking};
use crate::journal::record::Shape;
use crate::places::{Domain, Layout};
use cutline_protocol::Incarnation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// In the order in which they come, so that a machine which has the named files can stop early.
#[derive(Serialize, Deserialize)]
enum Label {
    Orphan(Domain, FileId, Shape, Labels),
    Named(Domain, RawPath, Item),
    End,
}

/// What comes before the labels, with the domains as they are on this machine.
pub(super) fn read_preface(layout: &Layout, source: &mut impl Read) -> io::Result<(Origin, Inventory)> {
    let (origin, list): (Origin, List) = (read_label(source)?, read_label(source)?);
    let mut inventory = Inventory::from_list(list, |domain| layout.nearest(domain).0);
    inventory.vantage.clone_from(&origin.vantage);
    inventory.kin = read_label(source)?;
    Ok((origin, inventory))
}

#[derive(Serialize, Deserialize)]
pub(super) enum Item {
    Nothing,
    Bare(Shape, Labels),
    File(Shape, Labels),
    /// With its own time of modification.
    SymbolicLink(RawPath, u64),
    /// Another name of a file that came earlier.
    HardLink(RawPath),
}

pub(super) struct Packer<'a> {
    clerk: Clerk<'a>,
    packed: BTreeMap<FileId, RawPath>,
}

impl<'a> Packer<'a> {
    pub(super) fn begin(clerk: Clerk<'a>, origin: &Origin, inventory: &Inventory) -> io::Result<Self> {
        let mut packer = Self { clerk, packed: BTreeMap::new() };
        packer.label(origin)?;
        packer.label(&inventory.list())?;
        packer.label(&inventory.kin)?;
        Ok(packer)
    }

    pub(super) fn orphan(
        &mut self,
        past: &mut Past,
        domain: Domain,
        id: FileId,
        path: &Path,
    ) -> io::Result<()> {
        match past.look_at(path)? {
            Thing::File(contents) if contents.id == id => {
                self.label(&Label::Orphan(domain, id, contents.shape, contents.labels.clone()))?;
                self.bytes(past, &contents)
            }
            _ => Err(io::Error::other("a rank let go of a deleted file before it had been saved")),
        }
    }

    /// Returns those at which there was nothing.
    pub(super) fn paths<'p>(
        &mut self,
        past: &mut Past,
        domain: Domain,
        paths: impl Iterator<Item = &'p Path>,
    ) -> io::Result<BTreeSet<PathBuf>> {
        let mut vacant = BTreeSet::new();
        for path in paths {
            let (item, contents) = match past.look_up(path)? {
                Thing::Nothing => {
                    vacant.insert(path.into());
                    (Item::Nothing, None)
                }
                Thing::Link(target, modified_ns) => (Item::SymbolicLink(target, modified_ns), None),
                Thing::Bare(shape, labels) => (Item::Bare(shape, labels), None),
                Thing::File(contents) => match self.packed.insert(contents.id, path.into()) {
                    Some(earlier) => (Item::HardLink(earlier), None),
                    None => (Item::File(contents.shape, contents.labels.clone()), Some(contents)),
                },
            };
            self.label(&Label::Named(domain, path.into(), item))?;
            contents.map_or(Ok(()), |contents| self.bytes(past, &contents))?;
        }
        Ok(vacant)
    }

    pub(super) fn end(mut self) -> io::Result<Receipts> {
        self.label(&Label::End).map(|()| self.clerk.finish())
    }

    fn label(&mut self, label: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(label).map_err(io::Error::other)?;
        self.clerk.bytes(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())
    }

    fn bytes(&mut self, past: &mut Past, contents: &Contents) -> io::Result<()> {
        self.clerk.file(contents.id, contents.shape, |offset, chunk| past.read(contents, offset, chunk))
    }
}

pub(super) fn in_chunks(
    shape: Shape,
    mut work: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let len_from = |offset: u64| (shape.size_bytes - offset).min(CHUNK_BYTES) as usize;
    let mut buffer = vec![0; len_from(0)];
    (0..shape.size_bytes)
        .step_by(CHUNK_BYTES as usize)
        .try_for_each(|offset| work(offset, &mut buffer[..len_from(offset)]))
}

pub(super) struct Unpacker<'a> {
    pub layout: &'a Layout,
    pub incarnation: Incarnation,
    /// The domains whose named files this machine does not have.
    pub lacking: &'a [Domain],
    pub permit: &'a dyn Fn() -> io::Result<()>,
}

impl Unpacker<'_> {
    pub(super) fn unpack(&self, inventory: &Inventory, mut source: impl Read) -> io::Result<()> {
        let mut placer = Placer::new(inventory, self.permit);
        loop {
            match read_label(&mut source)? {
                // Blocks that had one orphan open between them all write it here, with the same bytes.
                Label::Orphan(domain, id, shape, labels) => {
                    let life = self.layout.nearest(domain).1.life(self.incarnation);
                    life.begin()?;
                    let path = life.orphan_path(id);
                    unlocking(&[&path], || create_private(&path))?;
                    placer.fill(&path, shape, &labels, &mut source)?;
                }
                Label::Named(..) if self.lacking.is_empty() => break,
                Label::Named(domain, path, item) if self.lacking.contains(&self.layout.nearest(domain).0) => {
                    placer.place(&path, item, &mut source)?
                }
                Label::Named(_, _, Item::File(shape, _)) => {
                    in_chunks(shape, |_, chunk| source.read_exact(chunk))?
                }
                Label::Named(..) => {}
                Label::End => break,
            }
        }
        placer.finish()
    }
}

fn read_label<T: DeserializeOwned>(source: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    source.read_exact(&mut length)?;
    // Memory follows the bytes that come, not the number that announced them.
    let mut body = Vec::new();
    source.take(u32::from_le_bytes(length).into()).read_to_end(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::Places;
    use crate::agent::inventory::Tenure;

    use crate::ChunkHash;

    impl crate::Sink for Vec<u8> {
        fn push(&mut self, chunk: &[u8]) -> io::Result<ChunkHash> {
            self.extend(chunk);
            Ok([0; 16])
        }

        fn repeat(&mut self, _: ChunkHash) -> bool {
            false
        }
    }

    /// No change is permitted, so that no path that a fuzzer dreams up is ever touched.
    #[test]
    fn files_luggage() {
        let folder = cutline_fuzz::scratch_folder();
        let (local_journal, working_folder) = (folder.path().join("journal"), folder.path().into());
        let layout = &Layout::find(&Places { local_journal, working_folder, ..Places::default() });
        let (lacking, permit) = (&[Domain::Shared], &|| Err(io::Error::other("not permitted")));

        let (mut seed, shape) = (Vec::new(), Shape { mode: 0o100600, size_bytes: 3, modified_ns: 9 });
        let inventory =
            Inventory::from_list(vec![(Domain::Local, "/a".into(), Tenure::Own)], |domain| domain);
        let mut packer =
            Packer::begin(Clerk::new(&mut seed, Receipts::default()), &Origin::default(), &inventory)
                .unwrap();
        packer
            .label(&Label::Orphan(Domain::Local, FileId(1), Shape { size_bytes: 0, ..shape }, Labels::new()))
            .unwrap();
        packer.label(&Label::Named(Domain::Local, "/a".into(), Item::File(shape, Labels::new()))).unwrap();
        packer.clerk.bytes(b"abc").and_then(|()| packer.end()).unwrap();

        cutline_fuzz::check("files_luggage", &[seed], |mut bytes| {
            let _ = std::fs::remove_dir_all(folder.path().join("journal"));
            let unpacker = Unpacker { layout, incarnation: Incarnation(1), lacking, permit };
            read_preface(layout, &mut bytes)
                .is_ok_and(|(_, inventory)| unpacker.unpack(&inventory, bytes).is_ok())
        });
    }
}
