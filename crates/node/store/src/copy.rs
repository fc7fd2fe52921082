//! Copying a piece from one store to another, even while it is still being written.
//!
//! The source offers hashes, round by round; the fetcher says which of them it lacks, and gets those chunks.
//! What the source has only just written comes unasked.
//! Last come the contents, which the fetcher accepts only if it holds every chunk that they name.

use crate::batch::Batcher;
use crate::deduplicator::Deduplicator;
use crate::hash::{Hash, hash_of};
use crate::index::Contents;
use crate::open_piece::{Age, OpenPiece, Origin};
use crate::relay::{Parcel, RELAY_CHUNKS_MAX, Relay};
use crate::sender::Sender;
use crate::wire::{BEAT, Wire};
use crate::{CHUNK_BYTES_MAX, Result, Store, StoreError};
use cutline_protocol::{Digest, JobId, PieceName};
use serde::{Deserialize, Serialize};
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A copy is one stream, and must get its share of a disk that all of the node's ranks are writing to.
const WRITES_MAX: usize = 4;
/// The order to fetch may reach a peer before the order to write reaches us.
const DRAFT_PATIENCE: Duration = Duration::from_secs(5);
const DRAFT_POLL: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
struct Request {
    job: JobId,
    name: PieceName,
    expected: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// Is answered by a `Vec<bool>`: which of these are wanted. With each, whether one that the fetcher has
    /// may be taken on trust.
    Offer(Vec<(Hash, bool)>),
    /// The next frame is this chunk.
    Chunk(Hash),
    End(Arc<Contents>),
    Lacking,
    Damaged(String),
    /// The disk has failed, which says nothing about the piece.
    Failed(String),
}

impl Store {
    /// Answers one [`Store::fetch`]. An error is for the log: the peer has been told, if it could be.
    ///
    /// A damaged piece is served too, since the chunks that are wanted may be among its good ones.
    pub fn serve(&self, peer: impl Read + Write + Send) -> Result<()> {
        Wire::hold(peer, |wire| {
            let served = self.send_chunks(wire, wire.receive(|| Ok(()))?);
            wire.send(&match &served {
                Ok(contents) => Reply::End(contents.clone()),
                Err(StoreError::Connection(_)) => return served.map(drop),
                Err(StoreError::Absent { .. } | StoreError::Cancelled { .. }) => Reply::Lacking,
                Err(error @ StoreError::Disk { .. }) => Reply::Failed(error.to_string()),
                Err(damage) => Reply::Damaged(damage.to_string()),
            })?;
            // Closing with beats unread would reset the connection, and could take our last word with it.
            let _goodbye = wire.receive::<bool>(|| Ok(()));
            served.map(drop)
        })
    }

    fn send_chunks(&self, wire: &Wire<impl Read + Write + Send>, request: Request) -> Result<Arc<Contents>> {
        let Request { job, name, expected } = request;
        let (mut sender, asked) = (Sender::new(self, wire), Instant::now());
        while job == self.folder().job {
            // In this order, so that a draft cannot slip through by being sealed in between.
            let draft = self.followable_draft(name);
            if let Ok(piece) = self.piece(name, expected) {
                sender.offer(&piece.index.chunks(), |_| false)?;
                return Ok(piece.index.contents.clone());
            } else if let Some(draft) = draft {
                return match &draft.origin {
                    Origin::Relayed(relay) => pass_on(wire, &draft, relay),
                    _ => sender.follow(&draft),
                };
            } else if expected.is_some() || asked.elapsed() > DRAFT_PATIENCE {
                break;
            }
            std::thread::sleep(DRAFT_POLL);
        }
        Err(StoreError::Absent { name })
    }

    /// Never a fetch: two stores that lack a piece could wait for each other for ever.
    fn followable_draft(&self, name: PieceName) -> Option<Arc<OpenPiece>> {
        let mut drafts = self.drafts().into_iter().filter(|draft| draft.require_wanted().is_ok());
        drafts.rfind(|draft| draft.name == name && !matches!(draft.origin, Origin::Fetched { .. }))
    }

    /// Makes any [`Store::fetch`] of this piece that is under way fail.
    pub fn call_off(&self, name: PieceName) {
        let fetches = self
            .drafts()
            .into_iter()
            .filter(|it| matches!(it.origin, Origin::Fetched { may_be_called_off: true }));
        fetches.filter(|fetch| fetch.name == name).for_each(|fetch| fetch.abandon_unless_complete());
    }

    /// Copies a piece from a peer that calls [`Store::serve`], and returns once it is durable here.
    ///
    /// With no digest to expect, the source may still be a draft, or about to become one. Only chunks that
    /// are not on this disk travel, so this is also how a damaged piece is repaired.
    pub fn fetch(
        &self,
        name: PieceName,
        expected: Option<Digest>,
        peer: impl Read + Write + Send,
    ) -> Result<Digest> {
        self.fetch_as(Origin::Fetched { may_be_called_off: true }, name, expected, peer)
    }

    /// A [`Store::fetch`] that goes on when another of the same piece is called off.
    pub fn fetch_to_the_end(
        &self,
        name: PieceName,
        expected: Digest,
        peer: impl Read + Write + Send,
    ) -> Result<Digest> {
        self.fetch_as(Origin::Fetched { may_be_called_off: false }, name, Some(expected), peer)
    }

    fn fetch_as(
        &self,
        origin: Origin,
        name: PieceName,
        expected: Option<Digest>,
        peer: impl Read + Write + Send,
    ) -> Result<Digest> {
        let request = Request { job: self.folder().job, name, expected };
        let open_piece = OpenPiece::begin(self, name, origin);
        let mut batcher = Batcher::new(open_piece.clone(), Age::Fresh, WRITES_MAX);
        let contents = Wire::hold(peer, |wire| {
            wire.send(&request)?;
            let contents = receive_chunks(wire, &open_piece, &mut batcher)?;
            let _goodbye = wire.send(&true);
            Ok(contents)
        })?;

        let is_expected = expected.is_none_or(|digest| digest == contents.digest());
        if !is_expected || (contents.job, contents.name) != (request.job, name) {
            return Err(peer_damaged(name, "it is not the piece that was asked for"));
        }
        batcher.flush()?;
        open_piece.seal(contents).map_err(|error| match error {
            StoreError::Incomplete { .. } => peer_damaged(name, "some of its chunks are missing"),
            error => error,
        })
    }
}

/// Returns those of `chunks` that the fetcher wants, which must be sent next.
pub(crate) fn offer<'a, T>(
    wire: &Wire<impl Read + Write + Send>,
    chunks: &'a [T],
    describe: impl Fn(&T) -> (Hash, bool),
) -> Result<impl Iterator<Item = &'a T>> {
    wire.send(&Reply::Offer(chunks.iter().map(describe).collect()))?;
    let wanted: Vec<bool> = wire.receive(|| Ok(()))?;
    Ok(chunks.iter().zip(wanted).filter_map(|(chunk, is_wanted)| is_wanted.then_some(chunk)))
}

pub(crate) fn send_chunk(wire: &Wire<impl Read + Write + Send>, hash: Hash, bytes: &[u8]) -> Result<()> {
    wire.send_with(&Reply::Chunk(hash), bytes)
}

/// Offers a relay's chunks as they come. They can be had only once.
fn pass_on(wire: &Wire<impl Read + Write + Send>, draft: &OpenPiece, relay: &Relay) -> Result<Arc<Contents>> {
    let outlet = relay.take_outlet().ok_or(StoreError::Absent { name: draft.name })?;
    loop {
        draft.require_wanted()?;
        let (mut round, mut end) = (Vec::new(), None);
        for parcel in outlet.recv_timeout(BEAT).into_iter().chain(outlet.try_iter()).take(RELAY_CHUNKS_MAX) {
            match parcel {
                Parcel::Chunk(hash, bytes) => round.push((hash, bytes)),
                Parcel::End(contents, receipt) => end = Some((contents, receipt)),
            }
        }
        offer(wire, &round, |(hash, _)| (*hash, false))?
            .try_for_each(|(hash, bytes)| send_chunk(wire, *hash, bytes))?;
        if let Some((contents, receipt)) = end {
            let _ = receipt.send(());
            return Ok(contents);
        }
    }
}

fn receive_chunks(
    wire: &Wire<impl Read + Write + Send>,
    open_piece: &Arc<OpenPiece>,
    batcher: &mut Batcher,
) -> Result<Arc<Contents>> {
    let (name, go_on) = (open_piece.name, || open_piece.require_wanted());
    let mut deduplicator = Deduplicator::new(open_piece.clone());
    loop {
        match wire.receive(go_on)? {
            Reply::Offer(hashes) => wire.send(&deduplicator.lend_all(&hashes)?)?,
            Reply::Chunk(hash) => {
                let length = wire.await_frame(go_on)?;
                let bad_chunk = || peer_damaged(name, "a chunk arrived that does not match its hash");
                let room =
                    batcher.room(Some(length).filter(|&it| it <= CHUNK_BYTES_MAX).ok_or_else(bad_chunk)?)?;
                wire.fill(room)?;
                if hash_of(open_piece.store.folder().key, room) != hash {
                    return Err(bad_chunk());
                }
                batcher.keep(hash, length);
            }
            Reply::End(contents) => return Ok(contents),
            Reply::Lacking => return Err(StoreError::PeerLacks { name }),
            Reply::Failed(how) => return Err(StoreError::Connection(std::io::Error::other(how))),
            Reply::Damaged(how) => return Err(StoreError::PeerDamaged { name, how }),
        }
    }
}

fn peer_damaged(name: PieceName, how: &str) -> StoreError {
    StoreError::PeerDamaged { name, how: how.to_owned() }
}
