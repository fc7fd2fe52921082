//! Reading pieces back, for a restore or only to see that they could be.

use crate::index::Place;
use crate::pack::PackReader;
use crate::shelf::Piece;
use crate::{Result, Store, StoreError};
use cutline_protocol::{Digest, PieceName};
use std::io::{self, BufRead, Read};
use std::sync::Arc;
use std::time::Duration;

impl Store {
    /// Opens one part of the piece with this digest. No [`Store::retain`] takes it from under the reader.
    pub fn read(&self, name: PieceName, digest: Digest, part: &str) -> Result<PartReader> {
        let piece = self.piece(name, Some(digest))?;
        let hashes = piece.index.contents.parts.get(part).ok_or(StoreError::Absent { name })?.clone();
        let reader = PackReader::new(self.folder());
        Ok(PartReader { store: self.clone(), piece, hashes: hashes.into_iter(), reader, unread: None })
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
            Ok(()) => drop(self.shelf().bad_indexes.remove(&name)),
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
    hashes: std::vec::IntoIter<Digest>,
    reader: PackReader,
    /// What is left of the chunk that was checked last.
    unread: Option<Place>,
}

impl BufRead for PartReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.is_none()
            && let Some(&hash) = self.hashes.as_slice().first()
        {
            let chunk = self.piece.index.chunk(hash).expect("indexes are complete");
            self.store.witness(chunk, self.reader.read(chunk)).map_err(io::Error::other)?;
            self.hashes.next();
            self.unread = Some(chunk.place);
        }
        Ok(self.unread.map_or(&[], |unread| self.reader.buffered(unread).expect("it was read last")))
    }

    fn consume(&mut self, count: usize) {
        self.unread = self.unread.filter(|unread| unread.length as usize > count).map(|unread| Place {
            offset: unread.offset + count as u64,
            length: unread.length - count as u32,
            ..unread
        });
    }
}

impl Read for PartReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(into)?;
        self.consume(count);
        Ok(count)
    }
}
