//! The one rule by which space comes back: a new piece moves out of the packs that it makes poor use of.
//!
//! Once the older pieces are dropped, those packs go with them. Nothing on the disk is ever modified.

use crate::Result;
use crate::batch::Batcher;
use crate::index::{Chunk, PackId};
use crate::open_piece::{Age, OpenPiece};
use crate::reader::PackReader;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Above this many packs, those that lend less than `SMALL_LOAN_BYTES` are merged.
const PACKS_MANY: usize = 64;
const SMALL_LOAN_BYTES: u64 = 16 << 20;
const MOVES_AT_ONCE: usize = 3;

/// What a piece has borrowed from one pack.
pub(crate) struct Loan {
    pub(crate) pack_bytes: u64,
    pub(crate) chunks: Vec<Chunk>,
}

/// Takes out the loans that are less than half of their pack, and a crowd of small ones.
pub(crate) fn take_wasteful(loans: &mut BTreeMap<PackId, Loan>) -> Vec<Loan> {
    let bytes_min = if loans.len() > PACKS_MANY { SMALL_LOAN_BYTES } else { 0 };
    let is_wasteful = |loan: &Loan| {
        let bytes: u64 = loan.chunks.iter().map(|chunk| chunk.place.sealed_bytes() as u64).sum();
        bytes < bytes_min.max(loan.pack_bytes / 2)
    };
    loans.extract_if(.., |_, loan| is_wasteful(loan)).map(|(_, loan)| loan).collect()
}

/// Writes borrowed chunks again, into a pack of the piece's own.
pub(crate) fn move_in(open_piece: &Arc<OpenPiece>, loans: Vec<Loan>) -> Result<()> {
    let mut chunks = Vec::from_iter(loans.into_iter().flat_map(|loan| loan.chunks));
    chunks.sort_unstable_by_key(|chunk| chunk.place);
    let mut reader = PackReader::new(open_piece.store.folder());
    reader.expect(chunks.iter().map(|chunk| chunk.place), MOVES_AT_ONCE);
    let mut batcher = Batcher::new(open_piece.clone(), Age::Lasting, MOVES_AT_ONCE);
    for chunk in chunks {
        open_piece.require_wanted()?;
        batcher.push(chunk.hash, open_piece.store.witness(chunk, reader.read_sealed(chunk))?)?;
    }
    batcher.flush()
}
