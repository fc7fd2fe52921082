//! The ways in which a promise can be broken.

use crate::Machine;
use cutline_protocol::cut::Miscount;
use cutline_protocol::{Ending, Epoch, Incarnation, PieceName, Rank};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("P1: {name} was committed with {copies} durable copies")]
    TooFewCopies { name: PieceName, copies: usize },
    #[error("P1: snapshot {snapshot} was announced before a later allocation could have found it")]
    AnnouncedTooEarly { snapshot: Epoch },
    #[error("P2: rank {to} is saved with {held} words from rank {from}, which is saved having sent {sent}")]
    Orphan { from: Rank, to: Rank, sent: u64, held: u64 },
    #[error("P3: rank {from} is saved having sent {sent} words to rank {to}, which is saved with {held}")]
    Lost { from: Rank, to: Rank, sent: u64, held: u64 },
    #[error("P3: rank {to} got word {word} from rank {from} when word {due} was due")]
    OutOfTurn { from: Rank, to: Rank, word: u64, due: u64 },
    #[error("P3: on channels that lose nothing, {0}")]
    Miscount(#[from] Miscount),
    #[error("P4: a restore used snapshot {used} when the newest commit was {newest}")]
    WrongSnapshot { used: Epoch, newest: Epoch },
    #[error("P4: ranks were loaded for incarnation {incarnation}, which the ledger has not placed")]
    UnknownIncarnation { incarnation: Incarnation },
    #[error("P4: the ledger went back on commit {newest}")]
    CommitUndone { newest: Epoch },
    #[error("P5: {machine} deleted {name}, which belongs to the newest commit")]
    CommitCollected { machine: Machine, name: PieceName },
    #[error("P5: {machine} has left of its own accord with the last copy of {name}")]
    LeftWithLastCopy { machine: Machine, name: PieceName },
    #[error("P5: the newest commit was given up for an older one, although no intact copy of {name} is left")]
    WentBackToNothing { name: PieceName },
    #[error("P6: the job was placed on only {machines} machines")]
    TooFewMachines { machines: usize },
    #[error("P12: rank {rank} found {lines} of its lines in the file at step {step}")]
    FileOutOfStep { rank: Rank, step: u32, lines: usize },
    #[error("P13: the job ended with other output than a plain run's")]
    WrongAnswer,
    #[error("P14: the job gave up with no good reason: {0:?}")]
    GaveUp(Ending),
    #[error("P14: the faults have stopped, but {0}")]
    Stuck(&'static str),
    #[error("P14: the job has the ledger and enough healthy machines, but {0}")]
    NotLive(&'static str),
    #[error("P16: incarnation {incarnation} changed the shared file after incarnation {owner} had")]
    Zombie { incarnation: Incarnation, owner: Incarnation },
    #[error("P18: the job ended with code {code}, which is not its own or not in the ledger")]
    WrongCode { code: i32 },
    #[error("an assertion failed")]
    Panic,
    #[error("events: {event} breaks the rule that {rule}")]
    Event { event: String, rule: &'static str },
}
