//! A fabric that brings one node nothing from another. Only the receiver notices, and the fault may be at either end.
//!
//! Snapshots go on committing meanwhile, since nothing is in flight. So a commit does not show that a restore has helped.

use super::Coordinator;
use super::trouble::KILLS_MAX;
use crate::{AgentInstance, Ending, Host, Rank, Time};
use std::time::Duration;

/// A failure within this time of the last, and one `--rank-timeout`, shows that the restore between them has not helped.
const RECURRENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct LastSilence {
    at: Time,
    receiver: AgentInstance,
    sender: AgentInstance,
    in_a_row: u32,
}

impl Coordinator {
    /// The receiver is moved first. If the next one misses the same sender, that is moved instead.
    pub(super) fn handle_unheard(&mut self, now: Time, receiver: &Host, rank: Rank, reason: String) {
        let runs_it = |(block, _): &(_, &Host)| self.record.shape.rank_range(*block).contains(&rank.0);
        let sender = self.record.placement().find(runs_it).map_or(receiver, |(_, host)| host).clone();
        let last = self.last_silence.filter(|last| now - last.at < RECURRENCE + self.settings.rank_timeout);
        let in_a_row = last.map_or(1, |last| last.in_a_row + 1);
        self.last_silence =
            Some(LastSilence { at: now, receiver: receiver.life, sender: sender.life, in_a_row });
        if in_a_row.max(self.record.setbacks.kills + 1) >= KILLS_MAX {
            let reason = format!("{KILLS_MAX} restores in a row have failed; the last because {reason}");
            return self.stop(now, Ending::InDoubt(reason));
        }
        let was_involved = |life| last.is_some_and(|last| [last.receiver, last.sender].contains(&life));
        if was_involved(sender.life) && !was_involved(receiver.life) {
            // The receiver that was moved for it is well, and may be the only spare.
            self.members.pardon_peer_of(now, sender.life);
            self.members.note_failure(now, sender.life);
            return self.handle_transient_error(now, &sender, reason);
        }
        self.members.note_move(receiver.life, vec![sender.life]);
        self.handle_transient_error(now, receiver, reason);
    }
}
