//! The one rule by which space comes back: a new piece moves out of the packs that it makes poor use of.
//!
//! Once the older pieces are dropped, those packs go with them. Nothing on the disk is ever modified.

use crate::index::{Chunk, PackId};
use std::collections::BTreeMap;

/// Above this many packs, those that lend less than `SMALL_LOAN_BYTES` are merged.
const PACKS_MANY: usize = 64;
const SMALL_LOAN_BYTES: u64 = 16 << 20;

/// What a piece has borrowed from one pack.
pub(crate) struct Loan {
    pub(crate) pack_bytes: u64,
    pub(crate) chunks: Vec<Chunk>,
}

/// Takes out the loans that are less than half of their pack, and a crowd of small ones.
pub(crate) fn take_wasteful(loans: &mut BTreeMap<PackId, Loan>) -> Vec<Loan> {
    let bytes_min = if loans.len() > PACKS_MANY { SMALL_LOAN_BYTES } else { 0 };
    let is_wasteful = |loan: &Loan| {
        let bytes: u64 = loan.chunks.iter().map(|chunk| u64::from(chunk.place.length)).sum();
        bytes < bytes_min.max(loan.pack_bytes / 2)
    };
    loans.extract_if(.., |_, loan| is_wasteful(loan)).map(|(_, loan)| loan).collect()
}
