//! A chunk of which only some pages have changed is kept in *layers*: the old ones, and those pages on top.
//!
//! A layer is a chunk like any other, so copies, checks and collection know nothing of this. It has the chunk's
//! *head*, which is what whole pages leave over at the start, and then some of the pages. When there are too many,
//! the newest takes over what is still in use of the oldest. That is little by then, and its pack dies as a whole.

use crate::hash::Hash;
use cutline_chunk::Kin;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::slice::Chunks;

const PAGE_BYTES: usize = 4096;
const PAGES: std::ops::RangeInclusive<usize> = 8..=u64::BITS as usize;
/// Each is one more read, at every snapshot and at a restore. With fewer, more pages are written again.
pub(crate) const LAYERS_MAX: usize = 14;
/// A program that comes back to the same pages does so within this many snapshots.
const YOUNG_LAYERS: usize = 4;
/// All layers together may be this many quarters of the chunk.
const QUARTERS_MAX: u32 = 10;

/// One step of a part.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Item {
    pub(crate) makeup: Makeup,
    pub(crate) kin: Option<Kin>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Makeup {
    Whole(Hash),
    /// The hash of the text that they are to give, and the layers, oldest first.
    Layered(Hash, Box<[Layer]>),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub(crate) hash: Hash,
    /// One bit for each page that it has.
    pub(crate) pages: u64,
}

impl Item {
    pub(crate) fn whole(hash: Hash, kin: Option<Kin>) -> Item {
        Item { makeup: Makeup::Whole(hash), kin }
    }

    pub(crate) fn layered(whole: Hash, layers: Vec<Layer>, kin: Option<Kin>) -> Item {
        match layers[..] {
            [only] if only.hash == whole => Item::whole(whole, kin),
            _ => Item { makeup: Makeup::Layered(whole, layers.into()), kin },
        }
    }

    pub(crate) fn as_whole(&self) -> Option<Hash> {
        if let Makeup::Whole(hash) = self.makeup { Some(hash) } else { None }
    }

    pub(crate) fn hashes(&self) -> impl Iterator<Item = Hash> {
        let layers = if let Makeup::Layered(_, layers) = &self.makeup { &layers[..] } else { &[] };
        self.as_whole().into_iter().chain(layers.iter().map(|layer| layer.hash))
    }

    /// Taking it for an earlier version of `chunk`.
    pub(crate) fn layers(&self, chunk: &[u8]) -> Vec<Layer> {
        match &self.makeup {
            &Makeup::Whole(hash) => vec![Layer { hash, pages: all_pages(chunk) }],
            Makeup::Layered(_, layers) => layers.to_vec(),
        }
    }

    pub(crate) fn length(&self, length_of: impl Fn(Hash) -> usize) -> usize {
        let any_length = self.hashes().next().map_or(0, length_of);
        let Makeup::Layered(_, layers) = &self.makeup else { return any_length };
        let pages = layers.iter().fold(0, |pages, layer| pages | layer.pages);
        any_length % PAGE_BYTES + pages.count_ones() as usize * PAGE_BYTES
    }
}

/// `None` for a chunk that cannot be patched.
pub(crate) fn kin_for(text_bytes: usize, kin: Kin) -> Option<Kin> {
    PAGES.contains(&(text_bytes / PAGE_BYTES)).then_some(kin)
}

/// Finds where a chunk differs from its earlier version, whose layers are shown from the newest down.
pub(crate) struct Comparison<'a> {
    chunk: &'a [u8],
    seen: u64,
    /// Newest first, each with its pages that are both on top and unchanged.
    layers: Vec<(Layer, u64)>,
}

impl<'a> Comparison<'a> {
    pub(crate) fn new(chunk: &'a [u8]) -> Self {
        Comparison { chunk, seen: 0, layers: Vec::new() }
    }

    /// `None` if it is not a layer of such a chunk.
    pub(crate) fn see(&mut self, layer: Layer, bytes: &[u8]) -> Option<()> {
        let (head, pages) = split(layer, bytes, self.chunk.len())?;
        self.chunk.starts_with(head).then_some(())?;
        let in_use = numbers(layer.pages).zip(pages).filter(|(page, old)| {
            self.seen >> page & 1 == 0 && self.chunk[span(*page, self.chunk.len())] == **old
        });
        let in_use = in_use.map(|(page, _)| 1 << page).sum();
        self.seen |= layer.pages;
        self.layers.push((layer, in_use));
        Some(())
    }

    /// The layers to keep, oldest first, and the pages for a new one; or `None` if the whole chunk is better.
    pub(crate) fn conclude(mut self) -> Option<(Vec<Layer>, u64)> {
        let all = all_pages(self.chunk);
        let mut new = self.layers.iter().fold(all, |new, (_, in_use)| new & !in_use);
        (new.count_ones() <= all.count_ones() / 2).then_some(())?;
        // An old layer that dies by chance stays until its turn, so that neighbours leave their packs together.
        let young = self.layers.len().min(YOUNG_LAYERS);
        self.layers.extract_if(..young, |(_, in_use)| *in_use == 0).for_each(drop);
        let is_heavy = |layers: &[(Layer, u64)], new: u64| {
            let pages = layers.iter().map(|(layer, _)| layer.pages).chain([new]).map(u64::count_ones);
            layers.len() >= LAYERS_MAX || pages.sum::<u32>() * 4 > all.count_ones() * QUARTERS_MAX
        };
        while new != 0 && is_heavy(&self.layers, new) {
            new |= self.layers.pop()?.1;
        }
        Some((self.layers.into_iter().rev().map(|(layer, _)| layer).collect(), new))
    }
}

/// Turns the start of `chunk` into the layer of these pages, and returns its length.
pub(crate) fn gather(chunk: &mut [u8], pages: u64) -> usize {
    let mut length = chunk.len() % PAGE_BYTES;
    for page in numbers(pages) {
        chunk.copy_within(span(page, chunk.len()), length);
        length += PAGE_BYTES;
    }
    length
}

/// `None` if it is not a layer of such a chunk.
pub(crate) fn apply(chunk: &mut [u8], layer: Layer, bytes: &[u8]) -> Option<()> {
    let length = chunk.len();
    let (head, pages) = split(layer, bytes, length)?;
    chunk[..head.len()].copy_from_slice(head);
    numbers(layer.pages).zip(pages).for_each(|(page, new)| chunk[span(page, length)].copy_from_slice(new));
    Some(())
}

/// A layer's head, and its pages.
fn split(layer: Layer, bytes: &[u8], chunk_bytes: usize) -> Option<(&[u8], Chunks<'_, u8>)> {
    let (head, pages) = bytes.split_at_checked(chunk_bytes % PAGE_BYTES)?;
    let fits = pages.len() == layer.pages.count_ones() as usize * PAGE_BYTES
        && numbers(layer.pages).all(|page| page < chunk_bytes / PAGE_BYTES);
    fits.then(|| (head, pages.chunks(PAGE_BYTES)))
}

fn all_pages(chunk: &[u8]) -> u64 {
    u64::MAX >> (u64::BITS as usize - chunk.len() / PAGE_BYTES)
}

fn numbers(pages: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS as usize).filter(move |page| pages >> page & 1 == 1)
}

fn span(page: usize, chunk_bytes: usize) -> Range<usize> {
    let start = chunk_bytes % PAGE_BYTES + page * PAGE_BYTES;
    start..start + PAGE_BYTES
}
