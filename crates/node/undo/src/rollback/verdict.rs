//! Whose the present bytes of a file are.

use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    /// The job's own writes explain the file.
    #[default]
    Own,
    /// Somebody else has made it, or written to it.
    Foreign,
    /// The job has only appended, and so has somebody else.
    Shared {
        theirs: Vec<Range<u64>>,
        /// Bytes that may be either's: a process died before it could note where its last write went.
        doubtful: Vec<Range<u64>>,
        /// From where the log may differ from the snapshot's, to its end.
        judged: Range<u64>,
    },
}
