//! The thread that syncs the files that the job writes, so that no rank waits for that: see [`synced`].

use super::roster::Roster;
use cutline_protocol::RunFailure;
use cutline_undo::{Journal, synced};
use std::io;
use std::sync::{Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

/// It decides nothing. It gathers the writes into groups, and most scratch files are gone by then.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// The disk is the job's for nine parts in ten of the time, but the kernel would write the files by then anyway.
const PAUSE_MAX: Duration = Duration::from_secs(30);

pub(super) fn start(roster: Weak<Mutex<Roster>>, journals: Vec<Journal>) {
    super::start_thread(move || {
        let with_roster = |work: &mut dyn FnMut(&mut Roster) -> bool| {
            roster.upgrade().map(|it| work(&mut it.lock().unwrap_or_else(PoisonError::into_inner)))
        };
        let (mut pause, mut incarnation) = (PAUSE_MIN, Default::default());
        loop {
            std::thread::sleep(pause - PAUSE_MIN + cutline_guest::background::until_look(PAUSE_MIN));
            let began = Instant::now();
            let mut look = |it: &mut Roster| {
                incarnation = it.incarnation;
                !it.ranks.is_empty()
            };
            let Some(has_ranks) = with_roster(&mut look) else { return };
            let permit = || {
                let is_leased = with_roster(&mut |it| {
                    it.incarnation == incarnation && !it.ranks.is_empty() && it.lease.is_valid()
                });
                if is_leased == Some(true) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
            };
            for journal in journals.iter().filter(|_| has_ranks) {
                // After any error but that of a sync, the next round tries again.
                if let Err(error) = synced::note_written(journal, incarnation, &permit)
                    && synced::has_failed(journal, incarnation).is_ok_and(|it| it)
                {
                    let error = format!("an output could not be written to its disk: {error}");
                    with_roster(&mut |it| {
                        let is_current = it.incarnation == incarnation;
                        is_current
                            .then(|| it.objection = Some(RunFailure::Interrupted(error.clone())))
                            .is_some()
                    });
                }
            }
            pause = (began.elapsed() * 10).clamp(PAUSE_MIN, PAUSE_MAX);
        }
    });
}
