//! How ranks wait, and what that proves about the job.
//!
//! Each waiting rank counts what it has sent and received on every channel, at a moment of its own. If every rank is blocked
//! and the counts agree, no rank can ever go on: the first to do so would need a message that was sent before its sender
//! counted, and received after its receiver had. This is Mattern's channel counting, which needs no common moment.

use crate::audit::Tally;
use crate::{Epoch, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;

/// How many ranks a message names for each MPI call, and how many peers for each rank.
pub const RANKS_NAMED_MAX: usize = 8;

/// From the surest to the least sure. Several ranks together wait as the least sure of them does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WaitKind {
    #[default]
    Exited,
    /// In a blocking call that only a message can end.
    Blocked,
    /// It seems to do nothing but test for a message, but may give that up by itself.
    Polling,
    /// It asks for a message in vain, but has another thread, a timer or file calls that may bring it on.
    Unclear,
}

/// Of one rank, one block or the whole job. Whoever is at work, or has something left to send, has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub kind: WaitKind,
    pub tally: Tally,
}

impl Sum for Wait {
    fn sum<I: Iterator<Item = Self>>(waits: I) -> Self {
        waits.fold(Self::default(), |total, wait| Self {
            kind: total.kind.max(wait.kind),
            tally: [total.tally, wait.tally].into_iter().sum(),
        })
    }
}

impl Wait {
    /// The whole job's, if every block waits, nothing is in flight, and some rank has yet to exit.
    pub(crate) fn of_job(blocks: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        blocks.sum::<Option<Self>>().filter(|job| job.kind != WaitKind::Exited && job.tally.balances())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankWait {
    pub wait: Wait,
    /// `None` outside the blocking calls.
    pub call: Option<String>,
    pub awaited: Awaited,
}

/// The peers of a rank's open requests. Each list ends one after [`RANKS_NAMED_MAX`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// `None` is `MPI_ANY_SOURCE`.
    pub senders: Vec<Option<Rank>>,
    pub receivers: Vec<Rank>,
}

/// What the ledger knows of stalls, so that it outlasts a coordinator and an allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stalls {
    pub count: u32,
    pub last: Option<Stall>,
    /// The one restore has been used, so the next deadlock stops the run.
    pub has_restored: bool,
    /// While the newest commit may hold a deadlock: the last one from before that wait, and the counts of the wait.
    pub fallback: Option<(Epoch, Tally)>,
    /// A script may have been told that what came before this snapshot is final, so no earlier one is restored.
    #[serde(default)]
    pub vouched: Epoch,
}

/// See [`Stalls::vouched`].
pub fn objection_to_retreat(snapshot: Epoch, vouched: Epoch) -> Option<String> {
    (snapshot < vouched).then(|| {
        format!(
            "cannot go back to snapshot {snapshot}: `cutline confirm` or `files --settled` has vouched for later work, and \
             a script may have acted on it; without --from the job resumes as it is, and --fresh starts anew"
        )
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stall {
    pub unix_ms: u64,
    pub is_proved: bool,
    /// Who waits for whom.
    pub waits: String,
}

/// Who waits for whom. The rarest call comes first, since the few ranks in it have usually caused the others' wait.
pub(crate) fn describe<'a>(ranks: impl Iterator<Item = (Rank, &'a RankWait)>) -> String {
    let mut by_call = BTreeMap::<_, Vec<_>>::new();
    for (rank, it) in ranks {
        by_call.entry((it.wait.kind == WaitKind::Exited, &it.call)).or_default().push((rank, it));
    }
    let mut groups = Vec::from_iter(by_call.into_values());
    groups.sort_by_key(|group| (group.len(), group[0].0));
    let mut parts = Vec::new();
    for group in groups {
        parts.extend(group.iter().take(RANKS_NAMED_MAX).map(|(rank, it)| format!("rank {rank} {it}")));
        if group.len() > RANKS_NAMED_MAX {
            parts.push(format!("likewise {} more", group.len() - RANKS_NAMED_MAX));
        }
    }
    parts.join("; ")
}

impl fmt::Display for RankWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.call {
            _ if self.wait.kind == WaitKind::Exited => return f.write_str("has exited"),
            Some(call) => write!(f, "waits in {call}")?,
            None => f.write_str("polls")?,
        }
        let Awaited { senders, receivers } = &self.awaited;
        if !senders.is_empty() {
            write!(f, " for {}", list(senders.iter().copied()))?;
        }
        if !receivers.is_empty() {
            let and = if senders.is_empty() { "" } else { " and" };
            write!(f, "{and} for {} to receive", list(receivers.iter().copied().map(Some)))?;
        }
        Ok(())
    }
}

fn list(peers: impl Iterator<Item = Option<Rank>>) -> String {
    let name = |(index, peer)| match peer {
        _ if index == RANKS_NAMED_MAX => "others".into(),
        Some(rank) => format!("rank {rank}"),
        None => "any rank".into(),
    };
    Vec::from_iter(peers.enumerate().map(name)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_one_rank_that_is_in_another_call_is_named_first_among_thousands() {
        let blocked = |call: &str| RankWait {
            wait: Wait { kind: WaitKind::Blocked, ..Wait::default() },
            call: Some(call.into()),
            awaited: Awaited { senders: vec![Some(Rank(7))], receivers: Vec::new() },
        };
        let (usual, odd) = (blocked("MPI_Allreduce"), blocked("MPI_Recv"));
        let text = describe((0..4000).map(|rank| (Rank(rank), if rank == 3210 { &odd } else { &usual })));
        assert!(
            text.starts_with("rank 3210 waits in MPI_Recv for rank 7; rank 0 waits in MPI_Allreduce"),
            "{text}"
        );
        assert!(text.ends_with("; likewise 3991 more"), "{text}");
    }
}
