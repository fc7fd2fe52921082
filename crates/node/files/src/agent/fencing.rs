//! The agent's part in the fence: it closes earlier incarnations' gates, and answers for its own machine's tickets.
//!
//! See [`cutline_undo::gate`].

use super::file_manager::{AFTER_THE_END, FileManager};
use super::lease_timer;
use super::roster::Roster;
use super::undo_log::Journal;
use crate::RollbackError;
use crate::page::now_ns;
use crate::places::{Layout, Places};
use cutline_protocol::{Incarnation, RunFailure, Secret};
use cutline_undo::Notice;
use cutline_undo::gate::{Closed, Closing, Machine, Role};
use rustix::time::ClockId;
use std::io;
use std::path::Path;
use std::sync::{Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

/// Machines that are well give their tickets back much sooner. After this, the caller is told whom it waits for.
const QUIET_WAIT: Duration = Duration::from_secs(1);
const POLL_MIN: Duration = Duration::from_millis(1);
const POLL_MAX: Duration = Duration::from_millis(200);

impl FileManager {
    /// Comes before `journal` is rolled back. [`RollbackError::Awaits`] means that it should be called again.
    pub(super) fn fence(&self, journal: &Journal, incarnation: Incarnation) -> Result<(), RollbackError> {
        let failed = RollbackError::at::<io::Error>(&journal.directory);
        self.await_lease(incarnation)?;
        // Held, or a colleague who gave it another name for a moment could hide its gates.
        let held = journal.begin(incarnation).and_then(|()| journal.hold()).map_err(&failed)?;
        if held.is_past(incarnation).map_err(&failed)? {
            return self
                .await_lease(incarnation)
                .and(Err(RollbackError::Overtaken(journal.directory.clone())));
        }
        close_gates(&held, || {
            self.await_lease(incarnation)?;
            let closing = held.close_gates_before(incarnation, &self.machine).map_err(&failed)?;
            let late = closing.late_creations.iter().cloned();
            self.add_notices(late.map(|(machine, path)| Notice::LateCreation(path, machine)).collect());
            Ok(closing)
        })
    }

    /// As [`under_lease`](Self::under_lease), for work that can begin again wherever it has stopped. A lapse of the lease
    /// is then only a wait. A sync that has really failed is not repeated, since it would succeed without the data.
    pub(super) fn through_lapses(
        &self,
        incarnation: Incarnation,
        journal: &Journal,
        work: impl Fn() -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        loop {
            let mut outcome = Ok(());
            match self.under_lease(incarnation, [journal.clone()], || outcome = work()) {
                Err(_) if outcome.as_ref().is_err_and(lease_timer::is_real_failure) => return outcome,
                Err(error) if lease_timer::is_fencing(&error) => self.permit(incarnation)?,
                ran => return ran.and(outcome),
            }
        }
    }

    /// Like [`fence`](Self::fence), before the journals of a job that is being given up are removed, and another job takes its files.
    pub(super) fn fence_for_good(layout: &Layout, node: Option<&str>) -> Result<(), RollbackError> {
        let here = Machine::this(node);
        layout.journals().try_for_each(|(_, journal)| {
            let failed = RollbackError::at::<io::Error>(&journal.directory);
            close_gates(&journal, || journal.close_gates_before(AFTER_THE_END, &here).map_err(&failed))
        })
    }

    /// Comes between the end of the ranks' lease and their own. It returns once the file server has answered all their
    /// calls that have a ticket, however long that takes: after a caller's death nothing would tell when it has.
    pub fn finish_ticketed_calls(&self) {
        let mut poll = POLL_MIN;
        while self.has_ticketed_calls() {
            let finish = |is_done, it: Journal| io::Result::Ok(it.finish_calls(&self.machine)? && is_done);
            match self.remote_journals().try_fold(true, finish) {
                Ok(true) => return self.roster().forget_ticketed_calls(),
                Ok(false) => {}
                // There is nothing better to do than to end them. Their tickets stay, and the restore names them.
                Err(_) => return,
            }
            std::thread::sleep(poll);
            poll = POLL_MAX.min(poll * 2);
        }
    }

    /// For a node that is leaving. Its ranks begin no more changes, while its own lease goes on.
    pub fn end_ranks_leases(&self) {
        self.roster().end_ranks_leases();
    }

    /// Whether [`finish_ticketed_calls`](Self::finish_ticketed_calls) has anything to do. It waits for no disk.
    pub fn has_ticketed_calls(&self) -> bool {
        self.roster().has_ticketed_calls
    }

    /// Gives back the tickets that this machine's processes have died with, unless one may have died in its call.
    pub fn return_spent_tickets(&self) -> io::Result<()> {
        let is_all_answered = || !self.roster().has_unanswered_calls();
        self.remote_journals().try_for_each(|it| it.return_spent_tickets(&self.machine, is_all_answered))
    }

    /// The user says that the machine `name` is off. Returns how many tickets it had in the job's journals.
    pub fn declare_off(places: &Places, name: &str) -> io::Result<usize> {
        Layout::find(places).journals().map(|(_, journal)| journal.return_tickets_of(name)).sum()
    }

    /// Likewise for one journal.
    pub fn declare_off_in(journal: &Path, name: &str) -> io::Result<usize> {
        Journal::at(journal, Secret::default()).return_tickets_of(name)
    }

    fn remote_journals(&self) -> impl Iterator<Item = Journal> {
        self.layout.journals().map(|(_, it)| it).filter(|it| it.is_remote().unwrap_or(true))
    }
}

fn close_gates(
    journal: &Journal,
    attempt: impl Fn() -> Result<Closing, RollbackError>,
) -> Result<(), RollbackError> {
    let (began, mut poll) = (Instant::now(), POLL_MIN);
    while let Some(holder) = attempt()?.holders.pop_first() {
        // Both, since this thread may have been held up itself.
        if poll == POLL_MAX && began.elapsed() > QUIET_WAIT {
            return Err(RollbackError::Awaits(holder.describe(&journal.directory)));
        }
        std::thread::sleep(poll);
        poll = POLL_MAX.min(poll * 2);
    }
    Ok(())
}

/// Renews a lease that has run out, once the file server has confirmed that the incarnation's gates are still open.
///
/// A whole run may have been frozen, ledger and all, while another took its files over. Its own ledger then grants it
/// leases again, and neither a write to an open file nor a store to a mapping would ask the file server.
pub(super) fn renew_after_lapse(
    roster: &mut Roster,
    shared: Weak<Mutex<Roster>>,
    machine: Machine,
    end_ns: u64,
) {
    if let Some(withheld_ns) = &mut roster.withheld_lease_ns {
        return *withheld_ns = prolong(*withheld_ns, end_ns);
    }
    roster.withheld_lease_ns = Some(end_ns);
    let (incarnation, journals) = (roster.incarnation, Vec::from_iter(roster.gated.values().cloned()));
    let confirm = move || {
        let failure = journals.iter().find_map(|journal| {
            let confirmed = journal.gate(incarnation).and_then(|it| it.confirm_open(&machine, Role::Agent));
            Some((journal.directory.display(), confirmed.err()?))
        });
        let Some(shared) = shared.upgrade() else { return };
        let mut roster = shared.lock().unwrap_or_else(PoisonError::into_inner);
        if roster.incarnation != incarnation {
            return;
        }
        match (roster.withheld_lease_ns.take(), failure) {
            (Some(withheld_ns), None) => roster.set_lease(withheld_ns),
            (_, Some((journal, error))) if Closed::is_behind(&error) => {
                let reason =
                    format!("the undo journal {journal} has been removed, or taken over by another run");
                roster.objection.get_or_insert(RunFailure::Interrupted(reason));
            }
            // The next renewal tries again.
            _ => {}
        }
    };
    if std::thread::Builder::new().name("gate-check".into()).spawn(confirm).is_err() {
        roster.withheld_lease_ns = None;
    }
}

/// The server may be slower to answer than a lease is long. Renewals that follow without a gap show that the run has not
/// been frozen since the question. After a gap the answer is too old, and the next renewal asks again.
fn prolong(withheld_ns: u64, end_ns: u64) -> u64 {
    if withheld_ns > now_ns(ClockId::Boottime) { end_ns } else { withheld_ns }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::Epoch;
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    fn leased_node(place: &Path) -> FileManager {
        let places = Places { working_folder: place.into(), shared: vec![".".into()], ..Places::default() };
        let file_manager = FileManager::new(places);
        file_manager.extend_lease(Incarnation(1), Duration::MAX);
        file_manager.rewind_shared(Epoch(0), Incarnation(1)).unwrap();
        file_manager
    }

    #[test]
    fn a_slow_answer_grants_the_newest_renewal_unless_there_was_a_gap_before_it() {
        let place = tempfile::tempdir().unwrap();
        let (node, hour_ns) = (leased_node(place.path()), now_ns(ClockId::Boottime) + 3_600_000_000_000);
        for (first_ns, granted_ns) in [(hour_ns, hour_ns + 1), (1, 1)] {
            // The answer cannot be acted on while the roster is held.
            let (shared, mut roster) = (node.weak_roster(), node.roster());
            for end_ns in [first_ns, hour_ns + 1] {
                renew_after_lapse(&mut roster, shared.clone(), node.machine.clone(), end_ns);
            }
            drop(roster);
            while node.roster().withheld_lease_ns.is_some() {
                std::thread::yield_now();
            }
            assert_eq!(node.roster().lease.end_ns.load(SeqCst), granted_ns);
        }
    }

    #[test]
    fn further_threads_are_fenced_and_fail_the_work_even_if_they_hide_that() {
        let place = tempfile::tempdir().unwrap();
        let (node, late) = (leased_node(place.path()), place.path().join("late"));
        let journal = node.layout.journal(crate::places::Domain::Shared).unwrap();
        let (lease, inside) = (node.roster().lease.clone(), std::sync::Barrier::new(3));
        let work = || {
            inside.wait();
            inside.wait();
            lease_timer::check(|| io::Result::Ok(())).unwrap();
            while std::fs::metadata(".").is_ok() {}
            let _ = std::fs::create_dir(&late);
        };
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| {
                inside.wait();
                lease.end_ns.store(1, SeqCst);
                inside.wait();
            });
            node.under_lease(Incarnation(1), [journal.clone()], || {
                node.permit(Incarnation(1))?;
                node.on_fenced_threads((Incarnation(1), &journal), 2, &work)
            })
        });
        assert!(lease_timer::is_fencing(&outcome.and_then(|it| it).unwrap_err()) && !late.exists());
    }

    #[test]
    fn work_that_a_lapse_has_fenced_is_done_again_unless_a_disk_has_failed() {
        for fails in [false, true] {
            let place = tempfile::tempdir().unwrap();
            let (node, attempts) = (leased_node(place.path()), AtomicU32::new(0));
            let journal = node.layout.journal(crate::places::Domain::Shared).unwrap();
            let lease = node.roster().lease.clone();
            let outcome = node.through_lapses(Incarnation(1), &journal, || {
                if attempts.fetch_add(1, SeqCst) == 0 {
                    lease.end_ns.store(1, SeqCst);
                    lease_timer::check(|| io::Result::Ok(()))?;
                    while std::fs::metadata(".").is_ok() {}
                    lease.end_ns.store(u64::MAX, SeqCst);
                    if fails {
                        return Err(io::Error::from_raw_os_error(libc::EIO));
                    }
                }
                std::fs::create_dir(place.path().join("done"))
            });
            assert_eq!((outcome.is_err(), place.path().join("done").exists()), (fails, !fails));
        }
    }

    #[test]
    fn a_lease_that_has_run_out_is_renewed_only_while_the_gate_is_open() {
        let (place, first) = (tempfile::tempdir().unwrap(), Incarnation(1));
        let places =
            Places { working_folder: place.path().into(), shared: vec![".".into()], ..Places::default() };
        let file_manager = FileManager::new(places.clone());
        file_manager.extend_lease(first, Duration::MAX);
        file_manager.rewind_shared(Epoch(0), first).unwrap();
        let is_renewed = || {
            [Duration::ZERO, Duration::MAX].into_iter().for_each(|it| file_manager.extend_lease(first, it));
            while file_manager.roster().withheld_lease_ns.is_some() {
                std::thread::yield_now();
            }
            file_manager.roster().lease.is_valid()
        };
        assert!(is_renewed() && file_manager.objection().is_none());
        FileManager::discard(&places, None).unwrap();
        assert!(!is_renewed() && file_manager.objection().is_some());
    }
}
