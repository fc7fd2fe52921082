//! `--store archive`: the hosts write their pieces straight to the archive, and no node holds one.
//!
//! One write of the ledger makes a snapshot the newest commit and the archive's. The ledger may vanish with the nodes,
//! so the commit counts only once the archive's note names it. Until then ([`crate::Record::is_commit_unnoted`]) it is
//! not announced, grants no request and is not restored, and no other snapshot is opened.

use super::Coordinator;
use crate::{Epoch, Time};

pub(super) const FULL: &str = "the archive is full, so nothing commits until there is room";

impl Coordinator {
    /// For the commit that has just been made the newest.
    pub(super) fn commit_to_archive(&mut self, snapshot: Epoch) {
        self.add_to_archive(snapshot);
        self.forget_unarchived();
    }

    pub(super) fn archive_full_at(&self) -> Epoch {
        self.members.all_facts().map(|facts| facts.archive_full_at).max().unwrap_or_default()
    }

    /// Each snapshot that finds no room costs one older commit. The newest is never given up.
    pub(super) fn make_room_in_archive(&mut self, now: Time) {
        let full_at = self.archive_full_at();
        if full_at > self.room_made_for && self.ending.is_none() {
            self.room_made_for = full_at;
            self.give_up_oldest_archived(now);
            self.forget_unarchived();
            self.warn_of_archive(FULL.into());
        }
    }

    fn forget_unarchived(&mut self) {
        let archive = &self.record.archive;
        self.record.older.retain(|commit| archive.as_ref().is_some_and(|it| it.holds(commit.snapshot)));
    }
}
