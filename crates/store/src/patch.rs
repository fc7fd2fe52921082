//! A chunk of which only some pages have changed is kept as the old chunk, and those pages on top.
//!
//! A *patch* is a chunk like any other, so copies, checks and collection know nothing of this. Pages are counted
//! so that the last ends with the chunk, which leaves room for a header before the first.

use crate::hash::{Hash, hash_of};
use cutline_protocol::JobId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const PAGE_BYTES: usize = 4096;
/// Enough for the header that tells which stretch of memory a chunk is.
const KIN_BYTES: usize = 32;
const PAGES: std::ops::RangeInclusive<usize> = 8..=u64::BITS as usize;
/// Each is one more read at a restore.
const PATCHES_MAX: usize = 10;

/// One step of a part.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Item {
    pub(crate) base: Hash,
    /// Oldest first.
    pub(crate) patches: Box<[Patch]>,
    /// Shared with its earlier and later versions, most likely. Never more than a hint.
    pub(crate) kin: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Patch {
    pub(crate) hash: Hash,
    /// One bit for each page that it replaces.
    pub(crate) pages: u64,
}

impl Item {
    pub(crate) fn whole(base: Hash, kin: Option<u32>) -> Item {
        Item { base, patches: Box::default(), kin }
    }

    pub(crate) fn hashes(&self) -> impl Iterator<Item = Hash> {
        [self.base].into_iter().chain(self.patches.iter().map(|patch| patch.hash))
    }
}

/// `None` for a chunk that cannot be patched.
pub(crate) fn kin_of(job: JobId, chunk: &[u8]) -> Option<u32> {
    let word = |Hash([a, b, c, d, ..])| u32::from_le_bytes([a, b, c, d]);
    let can_be_patched = PAGES.contains(&(chunk.len() / PAGE_BYTES));
    can_be_patched.then(|| word(hash_of(job, &chunk[..KIN_BYTES])) ^ chunk.len() as u32)
}

/// Finds where a chunk differs from its earlier version, whose patches are shown first, from the newest down.
pub(crate) struct Comparison<'a> {
    chunk: &'a [u8],
    seen: u64,
    changed: u64,
    /// The patches that have pages still in use, newest first.
    kept: Vec<Patch>,
}

impl<'a> Comparison<'a> {
    pub(crate) fn new(chunk: &'a [u8]) -> Self {
        Comparison { chunk, seen: 0, changed: 0, kept: Vec::new() }
    }

    pub(crate) fn see_patch(&mut self, patch: Patch, bytes: &[u8]) -> Option<()> {
        fits(patch, bytes, self.chunk.len()).then_some(())?;
        let is_in_use = self.see(patch.pages, bytes);
        self.kept.extend(is_in_use.then_some(patch));
        Some(())
    }

    /// The patches to keep, oldest first, and the pages for a new one; or `None` if the whole chunk is better.
    pub(crate) fn conclude(mut self, base: &[u8]) -> Option<(Vec<Patch>, u64)> {
        let (head_bytes, pages) = (self.chunk.len() % PAGE_BYTES, (self.chunk.len() / PAGE_BYTES) as u32);
        (base.len() == self.chunk.len() && base[..head_bytes] == self.chunk[..head_bytes]).then_some(())?;
        self.see(u64::MAX >> (u64::BITS - pages), &base[head_bytes..]);
        self.kept.reverse();
        let old_pages: u32 = self.kept.iter().map(|patch| patch.pages.count_ones()).sum();
        let new_pages = self.changed.count_ones();
        let is_light =
            new_pages <= pages / 2 && old_pages + new_pages <= pages && self.kept.len() < PATCHES_MAX;
        (new_pages == 0 || is_light).then_some((self.kept, self.changed))
    }

    /// Returns whether any of these pages is both on top and unchanged.
    fn see(&mut self, pages: u64, bytes: &[u8]) -> bool {
        let on_top = pages & !self.seen;
        for (page, old) in numbers(pages).zip(bytes.chunks(PAGE_BYTES)) {
            if on_top >> page & 1 == 1 && self.chunk[span(page, self.chunk.len())] != *old {
                self.changed |= 1 << page;
            }
        }
        self.seen |= pages;
        on_top & !self.changed != 0
    }
}

/// Turns the start of `chunk` into the patch of these pages, and returns its length.
pub(crate) fn gather(chunk: &mut [u8], pages: u64) -> usize {
    for (index, page) in numbers(pages).enumerate() {
        chunk.copy_within(span(page, chunk.len()), index * PAGE_BYTES);
    }
    pages.count_ones() as usize * PAGE_BYTES
}

/// `None` if the patch is not one of such a chunk.
pub(crate) fn apply(chunk: &mut [u8], patch: Patch, bytes: &[u8]) -> Option<()> {
    let length = chunk.len();
    let pages = numbers(patch.pages).zip(bytes.chunks(PAGE_BYTES));
    fits(patch, bytes, length)
        .then(|| pages.for_each(|(page, new)| chunk[span(page, length)].copy_from_slice(new)))
}

fn fits(patch: Patch, bytes: &[u8], chunk_bytes: usize) -> bool {
    bytes.len() == patch.pages.count_ones() as usize * PAGE_BYTES
        && numbers(patch.pages).all(|page| page < chunk_bytes / PAGE_BYTES)
}

fn numbers(pages: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS as usize).filter(move |page| pages >> page & 1 == 1)
}

fn span(page: usize, chunk_bytes: usize) -> Range<usize> {
    let start = chunk_bytes % PAGE_BYTES + page * PAGE_BYTES;
    start..start + PAGE_BYTES
}
