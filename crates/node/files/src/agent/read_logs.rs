//! The agent's part in making the ranks' logs of reads durable. See [`crate::read_syncs`].
//!
//! An error here only leaves a mark standing, which makes redone work more wary.

use super::file_manager::FileManager;
use crate::page::Page;
use crate::places::{Domain, Layout};
use cutline_guest::private::Mapping;
use cutline_protocol::{Block, Incarnation, Rank};
use cutline_undo::Journal;
use cutline_undo::reads::RankLogs;
use cutline_undo::seals::resting;
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const ROUND: Duration = Duration::from_millis(50);
const SEALING_MAX: Duration = Duration::from_secs(1);

/// Unlike the roster, it outlasts the end of the ranks' lease.
pub(super) struct ReadLogs(Mutex<Vec<(Incarnation, Rank, Block, Mapping)>>);

impl ReadLogs {
    pub(super) fn start(layout: &Layout) -> Arc<Self> {
        let this = Arc::new(Self(Mutex::default()));
        let (watched, journals) = (Arc::downgrade(&this), Vec::from_iter(layout.journals()));
        super::start_thread(move || {
            while watched.upgrade().map(|it| it.catch_up(&journals)).is_some() {
                std::thread::sleep(cutline_guest::background::until_look(ROUND));
            }
        });
        this
    }

    pub(super) fn add(&self, incarnation: Incarnation, rank: Rank, block: Block, page: Mapping) {
        let mut ranks = self.ranks();
        ranks.retain(|it| it.0 >= incarnation);
        ranks.push((incarnation, rank, block, page));
    }

    fn ranks(&self) -> MutexGuard<'_, Vec<(Incarnation, Rank, Block, Mapping)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn catch_up(&self, journals: &[(Domain, Journal)]) {
        for &(incarnation, rank, _, ref page) in self.ranks().iter() {
            for (domain, journal) in journals {
                let (page, logs) =
                    (Page::within(page), || RankLogs { journal: journal.clone(), incarnation, rank });
                let _ = page.reads.syncs(*domain).catch_up(logs, || page.epoch(), page.is_saving());
            }
        }
    }
}

impl FileManager {
    /// For when this node's ranks from before incarnation `next` have stopped. None if it is leaving. Otherwise only a file
    /// server needs this, since a rollback on this machine reads the same cache.
    pub fn seal_read_logs(&self, next: Option<Incarnation>) {
        let stopped =
            Vec::from_iter(self.read_logs.ranks().extract_if(.., |it| next.is_none_or(|next| it.0 < next)));
        for (domain, journal) in self.layout.journals().filter(|_| !stopped.is_empty()) {
            if next.is_some() && !journal.is_remote().unwrap_or(false) {
                continue;
            }
            for &(incarnation, rank, _, ref page) in &stopped {
                let (page, logs) =
                    (Page::within(page), RankLogs { journal: journal.clone(), incarnation, rank });
                let _ = page.reads.syncs(domain).seal(&logs, page.epoch());
            }
        }
        if let Some(journal) = self
            .layout
            .journal(Domain::Shared)
            .filter(|it| !stopped.is_empty() && it.is_remote().unwrap_or(false))
        {
            for (incarnation, block) in BTreeSet::from_iter(stopped.iter().map(|it| (it.0, it.2))) {
                let _ = journal.seal_notes(incarnation, block);
            }
            // All their files are at rest now. The restore waits for this, but not for long.
            let began = Instant::now();
            let permit =
                || if began.elapsed() < SEALING_MAX { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) };
            for &(incarnation, _, block, ref page) in stopped.iter().filter(|_| next.is_some()) {
                let (page, at) = (Page::within(page), (&journal, incarnation, block));
                let _ = resting::seal(at, (&page.rests, page.epoch()), &page.rests.quiet(), &permit);
            }
        }
    }
}
