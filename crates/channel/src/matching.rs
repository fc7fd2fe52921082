//! MPI's matching rules: a message takes the oldest receive that fits it, and a receive the oldest message.
//!
//! A receive may ignore the sender and any bits of the tag, but a program uses only a handful of such
//! *shapes*. So both sides are sorted by pattern, and a search is one lookup for each shape in use.

use cutline_protocol::Rank;
use std::collections::{BTreeMap, BTreeSet};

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
    fn of(self, from: Rank, tag: u64) -> Pattern {
        Pattern { tag: tag & !self.ignore, from: if self.any_sender { Rank(0) } else { from }, shape: self }
    }
}

impl Pattern {
    pub(crate) fn new(from: Option<Rank>, tag: u64, ignore: u64) -> Self {
        Shape { ignore, any_sender: from.is_none() }.of(from.unwrap_or_default(), tag)
    }

    fn fits(self, from: Rank, tag: u64) -> bool {
        self.shape.of(from, tag) == self
    }
}

/// Receives that no message has come for.
pub(crate) struct Posted<T> {
    /// Kept apart because it is usually the only one, or the next to be matched.
    oldest: Option<(Pattern, T)>,
    others: BTreeMap<(Pattern, u64), T>,
    shapes: Vec<Shape>,
    count: u64,
}

impl<T> Posted<T> {
    pub(crate) fn new() -> Self {
        Self { oldest: None, others: BTreeMap::new(), shapes: Vec::new(), count: 0 }
    }

    pub(crate) fn push(&mut self, pattern: Pattern, receive: T) {
        if self.oldest.is_none() && self.others.is_empty() {
            self.shapes.clear();
            self.oldest = Some((pattern, receive));
            return;
        }
        if !self.shapes.contains(&pattern.shape) {
            self.shapes.push(pattern.shape);
        }
        self.count += 1;
        self.others.insert((pattern, self.count), receive);
    }

    pub(crate) fn take(&mut self, from: Rank, tag: u64) -> Option<T> {
        if let Some((_, receive)) = self.oldest.take_if(|(pattern, _)| pattern.fits(from, tag)) {
            return Some(receive);
        }
        let first_of_shape = |shape: &Shape| {
            let pattern = shape.of(from, tag);
            self.others.range((pattern, 0)..).next().map(|(&key, _)| key).filter(|key| key.0 == pattern)
        };
        let key = self.shapes.iter().filter_map(first_of_shape).min_by_key(|&(_, number)| number)?;
        self.others.remove(&key)
    }

    pub(crate) fn withdraw(&mut self, wanted: impl Fn(&T) -> bool) -> Option<T> {
        if let Some((_, receive)) = self.oldest.take_if(|(_, receive)| wanted(receive)) {
            return Some(receive);
        }
        let (&key, _) = self.others.iter().find(|(_, receive)| wanted(receive))?;
        self.others.remove(&key)
    }
}

/// Messages that no receive has come for.
pub(crate) struct Unexpected<T> {
    messages: BTreeMap<u64, (Rank, u64, T)>,
    /// Every message under each of `shapes`: those that have needed more than the oldest message.
    index: BTreeSet<(Pattern, u64)>,
    shapes: Vec<Shape>,
    count: u64,
}

impl<T> Unexpected<T> {
    pub(crate) fn new() -> Self {
        Self { messages: BTreeMap::new(), index: BTreeSet::new(), shapes: Vec::new(), count: 0 }
    }

    pub(crate) fn push(&mut self, from: Rank, tag: u64, message: T) {
        self.count += 1;
        self.index.extend(self.shapes.iter().map(|shape| (shape.of(from, tag), self.count)));
        self.messages.insert(self.count, (from, tag, message));
    }

    pub(crate) fn peek(&mut self, pattern: Pattern) -> Option<&T> {
        let number = self.find(pattern)?;
        Some(&self.messages[&number].2)
    }

    pub(crate) fn take(&mut self, pattern: Pattern) -> Option<T> {
        let number = self.find(pattern)?;
        let (from, tag, message) = self.messages.remove(&number)?;
        for shape in &self.shapes {
            self.index.remove(&(shape.of(from, tag), number));
        }
        if self.messages.is_empty() {
            self.shapes.clear();
        }
        Some(message)
    }

    fn find(&mut self, pattern: Pattern) -> Option<u64> {
        let (&oldest, &(from, tag, _)) = self.messages.first_key_value()?;
        if pattern.fits(from, tag) {
            return Some(oldest);
        }
        let shape = pattern.shape;
        if !self.shapes.contains(&shape) {
            self.shapes.push(shape);
            let entries =
                self.messages.iter().map(|(&number, &(from, tag, _))| (shape.of(from, tag), number));
            self.index.extend(entries);
        }
        self.index.range((pattern, 0)..).next().filter(|key| key.0 == pattern).map(|key| key.1)
    }
}
