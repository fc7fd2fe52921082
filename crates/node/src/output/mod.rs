//! The ranks' standard streams.
//!
//! What a rank writes goes into its `log`, which is part of every snapshot. The node's `forwarder` sends
//! whole lines from there to the one `printer` of the job, each with its place in the stream. After a
//! restore the rank writes some lines again, and the printer knows them by their place and leaves them out.

mod forwarder;
pub(crate) mod input;
mod log;
mod marks;
mod printer;
mod relay;

pub(crate) use forwarder::Forwarder;
pub use input::{SpoolWriter, read as read_input, spool_input};
pub(crate) use log::Log;
pub use printer::{Batch, Printer};
pub(crate) use relay::relay;

use cutline_protocol::Rank;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stream {
    Out,
    Err,
}

/// Counted in lines, not bytes: a line that shows a time may be longer when it is written again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    line: u64,
    column: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct Text {
    rank: Rank,
    stream: Stream,
    place: Place,
    bytes: Vec<u8>,
    /// The stream ends with these bytes.
    is_last: bool,
}

impl Stream {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Out => "out",
            Self::Err => "err",
        }
    }
}

impl Place {
    fn after(self, bytes: &[u8]) -> Self {
        match bytes.iter().rposition(|&byte| byte == b'\n') {
            None => Self { column: self.column.saturating_add(bytes.len() as u64), ..self },
            Some(last) => Self {
                line: self.line.saturating_add(bytes.iter().filter(|&&byte| byte == b'\n').count() as u64),
                column: (bytes.len() - last - 1) as u64,
            },
        }
    }
}
