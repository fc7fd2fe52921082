//! The thread that seals the files which have come to rest: see [`resting`].

use super::roster::Roster;
use crate::page::Page;
use cutline_protocol::{Rank, RunFailure};
use cutline_undo::Journal;
use cutline_undo::seals::resting;
use cutline_undo::seals::rests::Quiet;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, PoisonError, Weak};
use std::time::Duration;

/// A file that has had no call for so long is at rest. It also bounds how often a process waits to withdraw one file's seal.
const ROUND: Duration = Duration::from_secs(1);

pub(super) fn start(roster: Weak<Mutex<Roster>>, journals: Vec<Journal>) {
    super::start_thread(move || {
        let mut earlier = BTreeMap::<Rank, Vec<Quiet>>::new();
        loop {
            std::thread::sleep(cutline_guest::background::until_look(ROUND));
            let look = |it: &mut Roster| {
                let quiet = it.ranks.iter().map(|(rank, it)| (*rank, Page::within(&it.page).rests.quiet()));
                BTreeMap::from_iter(quiet.filter(|it| !it.1.is_empty()))
            };
            let Some(now) = with(&roster, look) else { return };
            for (rank, quiet) in &now {
                let then = earlier.get(rank).map_or(&[][..], |it| it);
                seal(
                    &roster,
                    &journals,
                    *rank,
                    &Vec::from_iter(quiet.iter().copied().filter(|it| then.contains(it))),
                );
            }
            earlier = now;
        }
    });
}

fn with<T>(roster: &Weak<Mutex<Roster>>, work: impl FnOnce(&mut Roster) -> T) -> Option<T> {
    roster.upgrade().map(|it| work(&mut it.lock().unwrap_or_else(PoisonError::into_inner)))
}

fn seal(roster: &Weak<Mutex<Roster>>, journals: &[Journal], rank: Rank, resting: &[Quiet]) -> Option<()> {
    let attach = |it: &mut Roster| {
        let attached = it.ranks.get(&rank).filter(|_| !resting.is_empty())?;
        Some((it.incarnation, attached.block, Page::map(&attached.fd).ok()?))
    };
    let (incarnation, block, page) = with(roster, attach)??;
    let page = Page::within(&page);
    let epoch = page.epoch();
    // During a snapshot the disks are busy, and other ranks may be in another epoch.
    let permit = || match page.is_leased() && !page.is_saving() && page.epoch() == epoch {
        true => Ok(()),
        false => Err(io::ErrorKind::Interrupted.into()),
    };
    for journal in journals {
        if let Err(error) =
            resting::seal((journal, incarnation, block), (&page.rests, epoch), resting, &permit)
            && resting::may_have_lost_writes(&error)
        {
            let failure =
                RunFailure::Interrupted(format!("an output could not be written to its disk: {error}"));
            with(roster, |it| (it.incarnation == incarnation).then(|| it.objection = Some(failure)));
        }
    }
    Some(())
}
