//! Copies commits to shared storage, behind the job's back, so that another allocation can resume it.
//!
//! One commit at a time: a holder of each piece writes it there, the ledger then names the commit as
//! archived, and the coordinator's node *notes* that record in the archive itself. Only the note makes it
//! visible to a later allocation, so the commit before it stays usable until then.
//!
//! Files may be purged there. So each courier first looks for its block's pieces of the snapshots that the ledger has
//! for archived. A new coordinator has that done even if there is nothing to write.

use super::Coordinator;
use crate::{AgentInstance, ArchiveOrder, Commit, Epoch, Event, Stamp, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Shared storage is everybody's, so it is left alone this many times as long as it was used.
const REST_FACTOR: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_secs(10);
const URGENT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// A suspension does not wait for an archive that has failed this often since it was asked for.
const FAILURES_MAX: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct ArchiveScheduler {
    pub(super) order: Option<ArchiveOrder>,
    ordered_at: Time,
    orders_given: u64,
    rest_until: Time,
    urgent_failures: u32,
    /// Its pieces are there, and its note is awaited.
    unannounced: Option<Epoch>,
    has_warned_of_room: bool,
    /// A snapshot has been given up for its room. No courier may delete it until the note has been written.
    freeing_until: Time,
    /// What was last warned of.
    trouble: Option<String>,
    /// The couriers have found in the archive all that the record has there.
    is_checked: bool,
    /// Older snapshots have been dropped since the last order, so its couriers have not removed their pieces.
    is_pruned: bool,
    /// Those that have failed as couriers, the latest last.
    failed: Vec<AgentInstance>,
    ripening: Option<Ripening>,
}

/// A snapshot up to which output settles once it is old enough, even if the archive has not kept it.
#[derive(Clone, Copy, Debug)]
struct Ripening {
    snapshot: Epoch,
    work_ms: u64,
    retreats: u32,
}

impl Coordinator {
    pub(super) fn tend_archive(&mut self, now: Time) {
        let Some(archive) = self.record.archive.as_ref().filter(|_| self.ending.is_none()) else { return };
        let archived = archive.snapshot();
        match self.own_note() {
            Some(Ok(noted)) if noted == archived => {}
            Some(Err(fault)) if now >= self.archivist.rest_until => {
                return self.archive_failed(now, fault.reason);
            }
            _ => return,
        }
        if self.record.is_commit_unnoted() {
            self.announce_commit();
            (self.archivist.unannounced, self.archivist.trouble) = (Some(archived), None);
        }
        if let Some(archive) = self.record.archive.as_mut().filter(|archive| archive.noted != archived) {
            archive.oldest_noted = archive.commits().map(|commit| commit.snapshot).min();
            archive.noted = archived;
        }
        let resumable = self.archivist.unannounced.take().filter(|snapshot| *snapshot == archived);
        self.events.extend(resumable.map(|snapshot| Event::SnapshotArchived { snapshot }));
        // The commit that the job is about to go back to may be the one that this would replace.
        let is_due = (now >= self.archivist.rest_until && self.wanted_retreat().is_none())
            || (self.is_suspension_wished() && now >= self.archivist.freeing_until);
        match self.archivist.order.clone() {
            Some(order) => self.follow_archiving(now, &order),
            None if is_due && archived < self.record.restore_point() => self.order_archiving(now),
            None if is_due && self.can_check_archive() => self.order_archiving(now),
            None => {}
        }
    }

    /// A snapshot that no node holds is the job's last hope, and is not struck from the record.
    fn can_check_archive(&self) -> bool {
        (!self.archivist.is_checked || self.archivist.is_pruned)
            && self.record.is_archived()
            && self.choose_couriers().is_some()
    }

    /// True when stopping now would leave nothing out of the archive that waiting could get into it.
    pub(super) fn is_archive_settled(&self) -> bool {
        self.archivist.urgent_failures >= FAILURES_MAX
            || (self.record.archive.as_ref().is_none_or(|it| it.noted == self.record.restore_point())
                && !self.can_check_archive())
    }

    /// Something has hung for too long on a node that is writing to the archive.
    pub(super) fn is_archiving_hung(&self) -> bool {
        let couriers = self.archivist.order.iter().flat_map(|order| &order.couriers);
        let mut writers = couriers.chain([&self.record.coordinator.life]);
        writers.any(|&life| self.members.facts_of(life).is_some_and(|facts| facts.is_hang_overdue()))
    }

    /// An older commit is kept while it is on its way to the archive, which may be for ever.
    pub(super) fn give_up_hung_order(&mut self, now: Time) {
        let is_older =
            self.archivist.order.as_ref().is_some_and(|it| it.snapshot < self.record.restore_point());
        if is_older && self.is_archiving_hung() {
            self.archive_failed(now, "it hangs".into());
        }
    }

    /// Files are about to be undone past a commit that the archive, or an earlier allocation's disks, still
    /// offer. The archive must have heard of that first, as it must of a commit that is nowhere else.
    pub(super) fn awaits_note(&self) -> bool {
        // A job that has committed since has been restored once, and so has had its note.
        let retreats = self.record.retreats;
        let is_going_back = (retreats.count > 0 && retreats.last == self.record.restore_point())
            || (self.record.allocation > 0 && self.members.is_new());
        let Some(archive) = &self.record.archive else { return false };
        self.record.is_commit_unnoted() || (is_going_back && self.own_note() != Some(Ok(archive.snapshot())))
    }

    /// A node reports on its note only once its run owns the archive, and the last owner's ranks have stopped.
    pub(super) fn awaits_claim(&self) -> bool {
        self.record.archive.is_some() && self.members.is_new() && self.own_note().is_none()
    }

    pub(super) fn own_note(&self) -> Option<Result<Epoch, crate::ArchiveFault>> {
        self.members.any_facts_of(self.record.coordinator.life)?.noted.clone()
    }

    /// If the coordinator alone would write after others have failed, it may be the one that lacks the mount.
    fn choose_couriers(&self) -> Option<Vec<AgentInstance>> {
        let has_another = |all: &Vec<_>| all.iter().any(|&life| life != self.record.coordinator.life);
        self.choose_couriers_avoiding(&self.archivist.failed)
            .filter(has_another)
            .or_else(|| self.choose_couriers_avoiding(&[]))
    }

    fn choose_couriers_avoiding(&self, failed: &[AgentInstance]) -> Option<Vec<AgentInstance>> {
        let holders = self.members.holders();
        let courier = |block| {
            let (holders, host) =
                (holders.of(self.record.committed_piece(block)?), self.record.hosts.get(block.0 as usize));
            // The host, so that every node has one piece to write, unless it has failed at that.
            holders.iter().map(|holder| holder.life).max_by_key(|&life| {
                let failure = failed.iter().position(|&it| it == life);
                (std::cmp::Reverse(failure), host.is_some_and(|host| host.life == life))
            })
        };
        self.record.shape.all_blocks().map(courier).collect()
    }

    fn order_archiving(&mut self, now: Time) {
        let Some(couriers) = self.choose_couriers() else {
            if self.members.have_all_reported() && !self.members.is_new() {
                self.archive_failed(now, "a piece has no live copy".into());
            }
            return;
        };
        self.archivist.orders_given += 1;
        let id = Stamp { term: self.record.term, number: self.archivist.orders_given };
        self.archivist.order = Some(ArchiveOrder { id, snapshot: self.record.restore_point(), couriers });
        (self.archivist.ordered_at, self.archivist.is_pruned) = (now, false);
    }

    fn follow_archiving(&mut self, now: Time, order: &ArchiveOrder) {
        let (mut is_done, mut faults) = (true, Vec::new());
        for &courier in &order.couriers {
            let Some(facts) = self.members.facts_of(courier) else {
                return self.archive_failed(now, "a node was lost while it wrote".into());
            };
            match facts.archived.clone().filter(|(id, _)| *id == order.id) {
                Some((_, Err(fault))) => faults.push((courier, fault)),
                outcome => is_done &= outcome.is_some(),
            }
        }
        let lost = BTreeSet::from_iter(faults.iter().flat_map(|(_, fault)| fault.lost.iter().copied()));
        if !lost.is_empty() {
            return self.forget_archived(&lost);
        }
        for (courier, _) in faults.iter().filter(|(_, fault)| !fault.is_full) {
            self.archivist
                .failed
                .retain(|failed| failed != courier && self.members.facts_of(*failed).is_some());
            self.archivist.failed.push(*courier);
        }
        if let Some((_, fault)) = faults.into_iter().next() {
            if fault.is_full {
                self.give_up_oldest_archived(now);
            }
            return self.archive_failed(now, fault.reason);
        }
        if is_done && self.record.archive.as_ref().is_some_and(|archive| archive.holds(order.snapshot)) {
            (self.archivist.order, self.archivist.is_checked) = (None, true);
            self.drop_old_commits(self.settings.keep);
        } else if is_done {
            self.add_to_archive(order.snapshot);
            let rest_until = now + (now - self.archivist.ordered_at) * REST_FACTOR;
            let (orders_given, unannounced) = (self.archivist.orders_given, Some(order.snapshot));
            self.archivist = ArchiveScheduler {
                rest_until,
                orders_given,
                unannounced,
                has_warned_of_room: self.archivist.has_warned_of_room,
                is_checked: true,
                is_pruned: self.archivist.is_pruned,
                ripening: self.archivist.ripening,
                failed: std::mem::take(&mut self.archivist.failed),
                ..ArchiveScheduler::default()
            };
            self.drop_old_commits(self.settings.keep);
        }
    }

    /// The next order, which is given at once, writes the newest commit if need be.
    fn forget_archived(&mut self, lost: &BTreeSet<Epoch>) {
        (self.archivist.order, self.archivist.is_checked) = (None, false);
        let Some(archive) = &mut self.record.archive else { return };
        archive.older.retain(|commit| !lost.contains(&commit.snapshot));
        if lost.contains(&archive.snapshot()) {
            // The one that becomes its newest may be resumed from with no questions asked.
            archive.older.retain(|commit| commit.snapshot >= self.record.stalls.vouched);
            archive.commit = archive.older.pop();
            archive.noted = archive.noted.min(archive.snapshot());
        }
        let lost = Vec::from_iter(lost.iter().map(Epoch::to_string)).join(", ");
        self.warn(format!(
            "files of snapshot {lost} have gone from the archive, which no longer offers that; exempt it from any purge"
        ));
    }

    /// Makes this commit the archive's newest, and thins the others.
    pub(super) fn add_to_archive(&mut self, snapshot: Epoch) {
        let (commit, stalls) = (self.record.kept(snapshot).cloned(), &self.record.stalls);
        let Some(archive) = &mut self.record.archive else { return };
        archive.older.extend(std::mem::replace(&mut archive.commit, commit));
        archive.older.retain(|commit| commit.snapshot >= stalls.vouched);
        let (mut kept, held) = self.settings.retention.select(&Vec::from_iter(archive.commits()));
        let last_good = stalls.fallback.map(|(good, _)| good).filter(|&good| good < snapshot);
        kept.extend(archive.older.iter().map(|it| it.snapshot).rfind(|&it| Some(it) <= last_good));
        archive.older.retain(|commit| kept.contains(&commit.snapshot));
        let (work_ms, retreats) =
            (archive.commit.as_ref().map_or(0, |it| it.work_ms), self.record.retreats.count);
        let ripening = &mut self.archivist.ripening;
        ripening.take_if(|it| it.retreats != retreats);
        let settle_after = self.settings.retention.settle_after;
        let ripe =
            ripening.take_if(|it| Duration::from_millis(work_ms.saturating_sub(it.work_ms)) >= settle_after);
        ripening.get_or_insert(Ripening { snapshot, work_ms, retreats });
        archive.held = match held {
            // The snapshots that are old enough may have been pruned, or given up for their room.
            Some(Epoch(0)) => held.max(archive.held).max(ripe.map(|it| it.snapshot)),
            held => held,
        };
        // They would only make the record longer.
        archive.older.iter_mut().for_each(Commit::forget_holders);
    }

    /// The user wants the room now.
    pub(super) fn prune_archive(&mut self, now: Time) {
        if let Some(archive) = self.record.archive.as_mut().filter(|archive| !archive.older.is_empty()) {
            archive.older.clear();
            (self.archivist.is_pruned, self.archivist.rest_until) = (true, now);
        }
    }

    /// The newest commit matters more than any history. The room is freed by the next try, once the note has changed.
    pub(super) fn give_up_oldest_archived(&mut self, now: Time) {
        let Some(archive) = self.record.archive.as_mut().filter(|archive| !archive.older.is_empty()) else {
            return;
        };
        let snapshot = archive.older.remove(0).snapshot;
        // A suspension tries on for as long as that helps.
        (self.archivist.urgent_failures, self.archivist.freeing_until) = (0, now + URGENT_RETRY_AFTER);
        if !std::mem::replace(&mut self.archivist.has_warned_of_room, true) {
            self.warn(format!("the archive is full, so it gives up older snapshots, beginning with {snapshot}; see --archive-keep"));
        }
    }

    fn archive_failed(&mut self, now: Time, reason: String) {
        let is_urgent = self.is_suspension_wished();
        self.archivist.order = None;
        self.archivist.urgent_failures += u32::from(is_urgent);
        self.archivist.rest_until = now + if is_urgent { URGENT_RETRY_AFTER } else { RETRY_AFTER };
        self.warn_of_archive(format!("the archive is not being brought up to date: {reason}"));
    }

    /// Only once, while the trouble lasts.
    pub(super) fn warn_of_archive(&mut self, message: String) {
        if self.archivist.trouble.replace(message.clone()).as_ref() != Some(&message) {
            self.warn(message);
        }
    }
}
