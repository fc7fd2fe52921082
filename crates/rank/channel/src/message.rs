//! What the users of an endpoint hand in and get back.

use cutline_protocol::Rank;

pub const LANES: usize = 5;

/// The most that [`Endpoint::inject`](crate::Endpoint::inject) takes.
pub const INJECT_BYTES_MAX: usize = 4096;

/// A matching space with a completion queue of its own. Below [`LANES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lane(pub u8);

/// What is known about a message before its bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub from: Rank,
    pub tag: u64,
    pub data: u64,
    pub len: usize,
}

/// A message that no receive can match any more, kept for whoever claimed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim(pub(crate) usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completion {
    pub context: usize,
    pub outcome: Outcome,
}

// SAFETY: the only pointer in it is a name for the caller's buffer, and is never followed here.
unsafe impl Send for Completion {}
// SAFETY: likewise.
unsafe impl Sync for Completion {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The buffer is free again.
    Sent,
    /// `stored_len` is less than `arrival.len` if the buffer was too short.
    Received {
        arrival: Arrival,
        stored_len: usize,
        buffer: *mut u8,
    },
    Cancelled,
}

/// How long a poll may wait for a neighbour's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    None,
    /// A microsecond or two, during which no other thread can use the endpoint.
    Brief,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many messages are waiting to leave for that rank; poll, then try again")]
pub struct Full;
