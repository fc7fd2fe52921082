//! P2 and P3, judged by the programs' own counts and never by those of the cut.

use super::{Violation, ensure};
use crate::program::{Program, Word};
use crate::rank::Saved;
use cutline_protocol::Rank;
use std::collections::BTreeMap;

/// Each word must be the next of its channel.
pub(crate) fn check_delivery(receiver: &Program, from: Rank, word: Word) -> Result<(), Violation> {
    let due = receiver.peers.get(&from).map_or(0, |peer| peer.received) + 1;
    ensure(word.number == due, || Violation::OutOfTurn { from, to: receiver.rank, word: word.number, due })
}

/// On every channel of a snapshot, sent = received + recorded.
pub(crate) fn check_cut(ranks: &[&Saved]) -> Result<(), Violation> {
    let mut channels = BTreeMap::<(Rank, Rank), (u64, u64)>::new();
    for saved in ranks {
        let program = &saved.image.program;
        for (&peer, mailbox) in &program.peers {
            channels.entry((program.rank, peer)).or_default().0 = mailbox.sent;
            channels.entry((peer, program.rank)).or_default().1 += mailbox.received;
        }
        for &(from, _) in &saved.record {
            channels.entry((from, program.rank)).or_default().1 += 1;
        }
    }
    channels.into_iter().try_for_each(|((from, to), (sent, held))| {
        ensure(held <= sent, || Violation::Orphan { from, to, sent, held })?;
        ensure(held == sent, || Violation::Lost { from, to, sent, held })
    })
}
