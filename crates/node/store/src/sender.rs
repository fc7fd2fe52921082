//! The sending side of a copy: which chunks go when, and whether from memory or from the disk.

use crate::copy::{Reply, offer, send_chunk};
use crate::hash::Hash;
use crate::index::{Chunk, Contents};
use crate::open_piece::{Fate, OpenPiece, Seen};
use crate::reader::PackReader;
use crate::wire::{BEAT, Wire};
use crate::{Result, Store};
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

const ROUND_CHUNKS_MAX: usize = 256;
/// So much is sent from the disk before memory is looked at again.
const BACKLOG_CHUNKS_MAX: usize = 56;
const READS_AHEAD: usize = 3;

pub(crate) struct Sender<'a, S> {
    store: &'a Store,
    wire: &'a Wire<S>,
    reader: PackReader,
}

impl<'a, S: Read + Write + Send> Sender<'a, S> {
    pub(crate) fn new(store: &'a Store, wire: &'a Wire<S>) -> Self {
        Sender { store, wire, reader: PackReader::new(store.folder()) }
    }

    /// Sends those that the peer lacks.
    pub(crate) fn offer(&mut self, chunks: &[Chunk], is_trusted: impl Fn(Hash) -> bool) -> Result<()> {
        chunks.chunks(ROUND_CHUNKS_MAX).try_for_each(|round| {
            let wanted: Vec<_> =
                offer(self.wire, round, |chunk| (chunk.hash, is_trusted(chunk.hash)))?.copied().collect();
            self.send_from_disk(&wanted)
        })
    }

    /// Sends a draft's chunks as they come. What it had to write is new, and goes unasked.
    ///
    /// The writers never wait for this. What has left memory before its turn is read back when there is time.
    pub(crate) fn follow(&mut self, draft: &OpenPiece) -> Result<Arc<Contents>> {
        let (mut seen, mut backlog) = (Seen::default(), VecDeque::new());
        loop {
            let news = draft.news(&mut seen, if backlog.is_empty() { BEAT } else { Duration::ZERO });
            draft.require_wanted()?;
            self.offer(&news.borrowed, |hash| draft.trusts(hash))?;
            let is_idle = news.borrowed.is_empty() && news.written.is_empty();
            for run in news.written {
                let Some(buffer) = run.buffer.upgrade() else {
                    backlog.extend(run.chunks);
                    continue;
                };
                for Chunk { hash, place } in &run.chunks {
                    let start = (place.offset - run.chunks[0].place.offset) as usize;
                    send_chunk(self.wire, *hash, &buffer[start..][..place.length as usize])?;
                }
            }
            match news.fate {
                _ if !is_idle => {}
                Fate::Complete(contents) => {
                    return self.send_from_disk(backlog.make_contiguous()).map(|()| contents);
                }
                // Shows whether the fetcher still lives.
                _ if backlog.is_empty() => {
                    self.wire.send(&Reply::Offer(Vec::new()))?;
                    self.wire.receive::<Vec<bool>>(|| Ok(()))?;
                }
                _ => self.send_from_disk(&Vec::from_iter(
                    backlog.drain(..backlog.len().min(BACKLOG_CHUNKS_MAX)),
                ))?,
            }
        }
    }

    fn send_from_disk(&mut self, chunks: &[Chunk]) -> Result<()> {
        self.reader.expect(chunks.iter().map(|chunk| chunk.place), READS_AHEAD);
        chunks.iter().try_for_each(|&chunk| {
            send_chunk(self.wire, chunk.hash, self.store.witness(chunk, self.reader.read(chunk))?)
        })
    }
}
