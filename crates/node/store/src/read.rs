//! Reading pieces back, for a restore or only to see that they could be.

use crate::catalog::Piece;
use crate::patch::{self, Item, Makeup};
use crate::reader::PackReader;
use crate::{Result, Store, StoreError};
use cutline_protocol::{Digest, PieceName};
use std::collections::VecDeque;
use std::io::{self, BufRead, Read};
use std::sync::Arc;
use std::time::Duration;

/// The other ranks are being read too, and together they keep the disk busy.
const READS_AHEAD: usize = 2;

impl Store {
    /// Opens one part of the piece with this digest. No [`Store::retain`] takes it from under the reader.
    pub fn read(&self, name: PieceName, digest: Digest, part: &str) -> Result<PartReader> {
        let piece = self.piece(name, Some(digest))?;
        let items = piece.index.contents.parts.get(part).ok_or(StoreError::Absent { name })?.clone();
        let mut reader = PackReader::new(self.folder());
        reader
            .expect(items.iter().flat_map(Item::hashes).map(|hash| piece.index.own(hash).place), READS_AHEAD);
        Ok(PartReader {
            store: self.clone(),
            piece,
            items: items.into(),
            reader,
            patched: Vec::new(),
            consumed_bytes: None,
        })
    }

    /// Checks a piece's index and every chunk on the disk, and returns how many bytes that was.
    ///
    /// A piece that fails is no longer claimed; one that passes is claimed again.
    pub fn verify(&self, name: PieceName) -> Result<u64> {
        self.verify_paced(name, u64::MAX)
    }

    /// The same in the background: at most so fast, and only for as long as the piece is kept.
    pub fn verify_paced(&self, name: PieceName, bytes_per_second: u64) -> Result<u64> {
        let piece = self.piece(name, None)?;
        let require_kept = || match self.piece(name, None) {
            Ok(kept) if Arc::ptr_eq(&kept, &piece) => Ok(()),
            _ => Err(StoreError::Cancelled { name }),
        };
        let index_check = self.verify_index(&piece);
        require_kept()?;
        match &index_check {
            Ok(()) => drop(self.catalog().bad_indexes.remove(&name)),
            Err(damage @ StoreError::Damaged { .. }) => self.distrust_index(name, damage),
            Err(_) => {}
        }
        index_check?;

        let (mut reader, mut bytes) = (PackReader::new(self.folder()), 0);
        for chunk in piece.index.chunks() {
            require_kept()?;
            let length = self.witness(chunk, reader.read(chunk))?.len() as u64;
            std::thread::sleep(Duration::from_micros(length * 1_000_000 / bytes_per_second.max(1)));
            bytes += length;
        }
        self.folder().require_files(&piece.index).or_else(|damage| require_kept().and(Err(damage)))?;
        Ok(bytes)
    }

    pub(crate) fn verify_index(&self, piece: &Piece) -> Result<()> {
        let name = piece.index.contents.name;
        if self.folder().load(name)? != piece.index {
            return Err(StoreError::damaged(&self.folder().index_path(name), "it has been replaced"));
        }
        Ok(())
    }
}

/// The bytes of one part. None is handed out before its whole chunk has been checked.
///
/// Its errors wrap a [`StoreError`].
pub struct PartReader {
    store: Store,
    piece: Arc<Piece>,
    items: VecDeque<Item>,
    reader: PackReader,
    /// The first item, if it has layers.
    patched: Vec<u8>,
    /// Of the first item, once that has been checked.
    consumed_bytes: Option<usize>,
}

impl PartReader {
    fn check(&mut self, item: &Item) -> Result<()> {
        let (store, index) = (&self.store, &self.piece.index);
        let layers = match &item.makeup {
            &Makeup::Whole(hash) => {
                return store.witness(index.own(hash), self.reader.read(index.own(hash))).map(drop);
            }
            Makeup::Layered(layers) => layers,
        };
        self.patched.resize(index.length_of(item), 0);
        layers.iter().try_for_each(|&layer| {
            let bytes = store.witness(index.own(layer.hash), self.reader.read(index.own(layer.hash)))?;
            patch::apply(&mut self.patched, layer, bytes).ok_or_else(|| {
                StoreError::damaged(&store.folder().index_path(index.contents.name), "a layer does not fit")
            })
        })
    }

    /// The first item, which has been checked.
    fn first(&self) -> &[u8] {
        match self.items[0].as_whole() {
            Some(hash) => self.reader.buffered(self.piece.index.own(hash).place).expect("it was read last"),
            None => &self.patched,
        }
    }
}

impl BufRead for PartReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed_bytes.is_none()
            && let Some(item) = self.items.front().cloned()
        {
            self.check(&item).map_err(io::Error::other)?;
            self.consumed_bytes = Some(0);
        }
        Ok(self.consumed_bytes.map_or(&[], |consumed| &self.first()[consumed..]))
    }

    fn consume(&mut self, count: usize) {
        let Some(consumed) = self.consumed_bytes.map(|consumed| consumed + count) else { return };
        self.consumed_bytes = Some(consumed).filter(|&consumed| consumed < self.first().len());
        if self.consumed_bytes.is_none() {
            self.items.pop_front();
        }
    }
}

impl Read for PartReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(into)?;
        self.consume(count);
        Ok(count)
    }
}
