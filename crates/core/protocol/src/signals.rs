//! Signals for the ranks. Each is in the ledger, and in the archive, before any rank gets it, so no restore can
//! undo one unnoticed.

use crate::{Epoch, Incarnation, NodeName};
use serde::{Deserialize, Serialize};

/// Beyond this many, old notes are dropped, and the oldest that is left stands for them.
const NOTES_KEPT: usize = 64;
const OBJECTION: &str = "the ranks would go on from before signal";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signal {
    /// Drawn at random, so that a request can be repeated.
    pub id: u64,
    pub number: i32,
    pub to: Recipients,
    /// The ranks that it was meant for. `None` if no node has said which those are.
    pub incarnation: Option<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Recipients {
    All,
    On(NodeName),
    /// A batch system has sent it to the ranks itself.
    Nobody,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    pub signal: Signal,
    /// This snapshot and all earlier ones may lack it.
    pub after: Epoch,
    pub unix_ms: u64,
    /// The hosts may pass it on. No snapshot is opened until then.
    pub is_released: bool,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notes(pub Vec<Note>);

impl Notes {
    /// `after` is the ledger's last snapshot at some moment since the signal came.
    pub fn include(&self, signal: &Signal, after: Epoch) -> bool {
        // Every node reports a batch system's signal, and one note does for all.
        let is_alike = |note: &Note| {
            signal.to == Recipients::Nobody
                && note.after >= after
                && note.signal == Signal { id: note.signal.id, ..signal.clone() }
        };
        self.0.iter().any(|note| note.signal.id == signal.id || is_alike(note))
    }

    pub fn newest_id(&self) -> Option<u64> {
        self.0.last().map(|note| note.signal.id)
    }

    pub fn are_released(&self) -> bool {
        self.0.iter().all(|note| note.is_released)
    }

    /// The newest snapshot that may lack a signal.
    pub(crate) fn last_without(&self) -> Option<Epoch> {
        self.0.iter().map(|note| note.after).max()
    }

    /// Whether a request that was first made after this snapshot may have had a note that has been dropped.
    pub(crate) fn may_have_dropped(&self, after: Epoch) -> bool {
        self.0.len() >= NOTES_KEPT && after <= self.0[0].after
    }

    pub(crate) fn add(&mut self, note: Note, committed: Epoch) {
        self.0.push(note);
        let saved = self.0.iter().take_while(|note| note.after < committed).count();
        self.0.drain(..self.0.len().saturating_sub(NOTES_KEPT).min(saved.saturating_sub(1)));
    }

    /// Why ranks must not start from this snapshot.
    pub(crate) fn objection_to(&self, snapshot: Epoch) -> Option<String> {
        let note = self.0.iter().rfind(|note| note.after >= snapshot)?;
        let (minutes, ms) = (note.unix_ms / 60_000, note.unix_ms % 60_000);
        let time = format!("{:02}:{:02}:{:02}.{:03}", minutes / 60 % 24, minutes % 60, ms / 1000, ms % 1000);
        let origin = match snapshot {
            Epoch(0) => "nothing has been committed".into(),
            _ => format!("snapshot {snapshot} is intact"),
        };
        Some(format!(
            "{OBJECTION} {}, of {time} UTC; {origin}; run the same command, and send the signal again if they \
             need it",
            note.signal.number
        ))
    }

    /// The user knows that the job goes on from this snapshot without the signals that came after it.
    pub(crate) fn give_up_after(&mut self, snapshot: Epoch) {
        let Some(before) = snapshot.0.checked_sub(1) else { return self.0.clear() };
        for note in self.0.iter_mut().filter(|note| note.after >= snapshot) {
            (note.after, note.signal.incarnation, note.is_released) = (Epoch(before), None, true);
        }
    }
}

/// If a run has stopped for a signal's sake: what its command leaves behind once it has told the user.
/// See [`crate::Rerun::told`].
pub fn receipt_for(reason: &str) -> Option<u64> {
    reason.starts_with(OBJECTION).then(|| xxhash_rust::xxh3::xxh3_64(reason.as_bytes()))
}
