//! The program's own account of what it sent and received, in all its lives.
//!
//! An entry is `step STAMP PARENT ITEM... .`, in hexadecimal. The stamp is the time in nanoseconds, and the parent
//! is the stamp of the entry before it *in the rank's memory*. A rank that is restored continues from an older
//! entry without knowing it, so the entries form a tree, and each fork is a rollback.
//!
//! An item is `>PEER:COUNT:DIGEST:0` for a burst of messages about to be sent, or `<PEER:COUNT:DIGEST:STAMP` for one
//! received. Count and digest cover every byte that has passed on the channel, and a message carries the stamp of
//! the entry that announced it. So two lives never send the same bytes. The entry `end` has every channel's totals.

use super::{Machine, entries, name_of, text};
use anyhow::Context;
use std::collections::BTreeMap;

pub(crate) type Rank = u32;
/// Unix nanoseconds. The parent of a rank's first entry is 0.
pub(crate) type Stamp = u64;

#[derive(Default)]
pub(crate) struct Diaries(pub BTreeMap<Rank, BTreeMap<Stamp, Entry>>);

pub(crate) struct Entry {
    pub is_end: bool,
    pub parent: Stamp,
    pub items: Vec<Item>,
}

pub(crate) struct Item {
    pub is_sent: bool,
    pub peer: Rank,
    pub count: u64,
    pub digest: u64,
    pub sent_at: Stamp,
}

impl Diaries {
    pub(super) fn read(machines: &[Machine]) -> anyhow::Result<Self> {
        let mut diaries = Self::default();
        for file in machines.iter().flat_map(|machine| entries(&machine.folder)) {
            let Some(Ok(rank)) = name_of(&file).strip_prefix("diary.").map(str::parse) else { continue };
            for line in text(&file).lines().filter_map(|line| line.strip_suffix(" .")) {
                let (stamp, entry) = parse(line).with_context(|| format!("{}: {line:?}", file.display()))?;
                // A snapshot between the stamp and the write has the same entry written in each life.
                diaries.0.entry(rank).or_default().insert(stamp, entry);
            }
        }
        Ok(diaries)
    }

    pub(crate) fn entry(&self, rank: Rank, stamp: Stamp) -> Option<&Entry> {
        self.0.get(&rank)?.get(&stamp)
    }

    /// That of the rank's last life.
    pub(crate) fn end(&self, rank: Rank) -> Option<&Entry> {
        self.0.get(&rank)?.values().rfind(|entry| entry.is_end)
    }
}

impl Entry {
    pub(crate) fn received(&self) -> impl Iterator<Item = &Item> {
        self.items.iter().filter(|item| !item.is_sent)
    }

    pub(crate) fn sent_to(&self, peer: Rank) -> impl Iterator<Item = &Item> {
        self.items.iter().filter(move |item| item.is_sent && item.peer == peer)
    }
}

pub(crate) fn seconds(stamp: Stamp) -> f64 {
    stamp as f64 / 1e9
}

fn parse(line: &str) -> Option<(Stamp, Entry)> {
    let [kind, stamp, parent, items @ ..] = &line.split(' ').collect::<Vec<_>>()[..] else { return None };
    let items = items.iter().map(|item| parse_item(item)).collect::<Option<_>>()?;
    Some((number(stamp)?, Entry { is_end: *kind == "end", parent: number(parent)?, items }))
}

fn parse_item(item: &str) -> Option<Item> {
    let numbers: Vec<u64> = item.get(1..)?.split(':').map(number).collect::<Option<_>>()?;
    let [peer, count, digest, sent_at] = numbers[..] else { return None };
    Some(Item { is_sent: item.starts_with('>'), peer: peer.try_into().ok()?, count, digest, sent_at })
}

fn number(hexadecimal: &str) -> Option<u64> {
    u64::from_str_radix(hexadecimal, 16).ok()
}
