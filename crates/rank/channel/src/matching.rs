//! MPI's matching rules: a message takes the oldest receive that fits it, and a receive the oldest message.
//!
//! The match is usually near the front of a plain queue. Entries that a search has had to pass over in
//! numbers are sorted by pattern. A receive may ignore the sender and any bits of the tag, but a program uses
//! only a handful of such *shapes*, so a search of those is one lookup for each shape in use.

use cutline_protocol::Rank;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    ignore: u64,
    any_sender: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pattern {
    tag: u64,
    from: Rank,
    shape: Shape,
}

impl Shape {
    /// The one pattern of this shape that such a message fits.
    #[inline]
    fn of(self, from: Rank, tag: u64) -> Pattern {
        Pattern { tag: tag & !self.ignore, from: if self.any_sender { Rank(0) } else { from }, shape: self }
    }
}

impl Pattern {
    #[inline]
    pub(crate) fn new(from: Option<Rank>, tag: u64, ignore: u64) -> Self {
        Shape { ignore, any_sender: from.is_none() }.of(from.unwrap_or_default(), tag)
    }

    #[inline]
    fn fits(self, from: Rank, tag: u64) -> bool {
        self.shape.of(from, tag) == self
    }
}

/// So many of the entries that are not yet sorted are searched one by one.
const SEARCH_MAX: usize = 16;

/// Receives that no message has come for.
pub(crate) struct Posted<T> {
    /// All older than those in `unsorted`, and numbered by age.
    sorted: BTreeMap<(Pattern, u64), T>,
    shapes: Vec<Shape>,
    count: u64,
    unsorted: VecDeque<(Pattern, T)>,
}

impl<T> Posted<T> {
    pub(crate) fn new() -> Self {
        Self { sorted: BTreeMap::new(), shapes: Vec::new(), count: 0, unsorted: VecDeque::new() }
    }

    #[inline]
    pub(crate) fn push(&mut self, pattern: Pattern, receive: T) {
        self.unsorted.push_back((pattern, receive));
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.unsorted.is_empty() && self.sorted.is_empty()
    }

    #[inline]
    pub(crate) fn has_only_one(&self) -> bool {
        self.unsorted.len() == 1 && self.sorted.is_empty()
    }

    /// Whom the newest receive is for, if it names a rank and is easily found.
    #[inline]
    pub(crate) fn last_sender(&self) -> Option<Rank> {
        self.unsorted.back().filter(|(pattern, _)| !pattern.shape.any_sender).map(|(pattern, _)| pattern.from)
    }

    #[inline(always)]
    pub(crate) fn take(&mut self, from: Rank, tag: u64) -> Option<T> {
        if self.sorted.is_empty()
            && let Some((_, receive)) = self.unsorted.pop_front_if(|(pattern, _)| pattern.fits(from, tag))
        {
            return Some(receive);
        }
        self.search(from, tag)
    }

    #[inline(never)]
    fn search(&mut self, from: Rank, tag: u64) -> Option<T> {
        loop {
            if let Some(key) = self.find_sorted(from, tag) {
                return self.sorted.remove(&key);
            }
            match self.unsorted.iter().take(SEARCH_MAX).position(|(pattern, _)| pattern.fits(from, tag)) {
                Some(at) => return self.unsorted.remove(at).map(|(_, receive)| receive),
                None if self.unsorted.len() <= SEARCH_MAX => return None,
                None => self.sort(),
            }
        }
    }

    /// Whom each receive is for. `None` is anybody.
    pub(crate) fn senders(&self) -> impl Iterator<Item = Option<Rank>> {
        let patterns = self.sorted.keys().map(|key| key.0).chain(self.unsorted.iter().map(|entry| entry.0));
        patterns.map(|pattern| (!pattern.shape.any_sender).then_some(pattern.from))
    }

    pub(crate) fn withdraw(&mut self, wanted: impl Fn(&T) -> bool) -> Option<T> {
        match self.unsorted.iter().position(|(_, receive)| wanted(receive)) {
            Some(at) => self.unsorted.remove(at).map(|(_, receive)| receive),
            None => {
                self.sorted.extract_if(.., |_, receive| wanted(receive)).next().map(|(_, receive)| receive)
            }
        }
    }

    fn find_sorted(&mut self, from: Rank, tag: u64) -> Option<(Pattern, u64)> {
        if self.sorted.is_empty() {
            self.shapes.clear();
        }
        let first_of_shape = |shape: &Shape| {
            let pattern = shape.of(from, tag);
            self.sorted.range((pattern, 0)..).next().map(|(&key, _)| key).filter(|key| key.0 == pattern)
        };
        self.shapes.iter().filter_map(first_of_shape).min_by_key(|&(_, number)| number)
    }

    fn sort(&mut self) {
        for (pattern, receive) in self.unsorted.drain(..SEARCH_MAX) {
            if !self.shapes.contains(&pattern.shape) {
                self.shapes.push(pattern.shape);
            }
            self.count += 1;
            self.sorted.insert((pattern, self.count), receive);
        }
    }
}

/// Messages that no receive has come for, each with its sender and tag.
pub(crate) struct Unexpected<T> {
    /// All older than those in `unsorted`, and numbered by age.
    sorted: BTreeMap<u64, (Rank, u64, T)>,
    /// Every sorted message, under each of `shapes`.
    index: BTreeSet<(Pattern, u64)>,
    shapes: Vec<Shape>,
    count: u64,
    unsorted: VecDeque<(Rank, u64, T)>,
}

enum Place {
    Sorted(u64),
    Unsorted(usize),
}

impl<T> Unexpected<T> {
    pub(crate) fn new() -> Self {
        let (sorted, index, shapes, unsorted) = Default::default();
        Self { sorted, index, shapes, count: 0, unsorted }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.unsorted.is_empty() && self.sorted.is_empty()
    }

    pub(crate) fn push(&mut self, from: Rank, tag: u64, message: T) {
        self.unsorted.push_back((from, tag, message));
    }

    pub(crate) fn peek(&mut self, pattern: Pattern) -> Option<&T> {
        Some(match self.find(pattern)? {
            Place::Sorted(number) => &self.sorted[&number].2,
            Place::Unsorted(at) => &self.unsorted[at].2,
        })
    }

    #[inline]
    pub(crate) fn take(&mut self, pattern: Pattern) -> Option<T> {
        let number = match self.find(pattern)? {
            Place::Sorted(number) => number,
            Place::Unsorted(at) => return self.unsorted.remove(at).map(|(.., message)| message),
        };
        let (from, tag, message) = self.sorted.remove(&number)?;
        for shape in &self.shapes {
            self.index.remove(&(shape.of(from, tag), number));
        }
        if self.sorted.is_empty() {
            self.shapes.clear();
        }
        Some(message)
    }

    #[inline]
    fn find(&mut self, pattern: Pattern) -> Option<Place> {
        loop {
            if let Some(number) = (!self.sorted.is_empty()).then(|| self.find_sorted(pattern)).flatten() {
                return Some(Place::Sorted(number));
            }
            match self.unsorted.iter().take(SEARCH_MAX).position(|&(from, tag, _)| pattern.fits(from, tag)) {
                Some(at) => return Some(Place::Unsorted(at)),
                None if self.unsorted.len() <= SEARCH_MAX => return None,
                None => self.sort(),
            }
        }
    }

    fn find_sorted(&mut self, pattern: Pattern) -> Option<u64> {
        let shape = pattern.shape;
        if !self.shapes.contains(&shape) {
            self.shapes.push(shape);
            self.index
                .extend(self.sorted.iter().map(|(&number, &(from, tag, _))| (shape.of(from, tag), number)));
        }
        self.index.range((pattern, 0)..).next().filter(|key| key.0 == pattern).map(|key| key.1)
    }

    fn sort(&mut self) {
        for (from, tag, message) in self.unsorted.drain(..SEARCH_MAX) {
            self.count += 1;
            self.index.extend(self.shapes.iter().map(|shape| (shape.of(from, tag), self.count)));
            self.sorted.insert(self.count, (from, tag, message));
        }
    }
}
