//! Why a command does not start or resume a job, and what the user can do about it.

use cutline_protocol::ErrorClass;
use std::fmt::{self, Display};

#[derive(Debug, PartialEq)]
pub(crate) struct Refusal {
    pub(crate) cause: String,
    pub(crate) hint: String,
    /// Decides the exit code.
    pub(crate) class: ErrorClass,
}

impl Refusal {
    /// The command asks for something that cannot be done. It ends with 2.
    pub(crate) fn usage(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { cause: cause.into(), hint: hint.into(), class: ErrorClass::Unsupported }
    }

    /// The job's snapshots or files are not in a state from which it can go on. The command ends with 65.
    pub(crate) fn not_intact(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { class: ErrorClass::Corrupt, ..Self::usage(cause, hint) }
    }
}

impl From<cutline_files::Objection> for Refusal {
    fn from(objection: cutline_files::Objection) -> Self {
        Self::not_intact(objection.cause, objection.hint)
    }
}

/// On one line, like the reasons that come from the nodes, so that a search of a batch job's log finds all of it.
impl Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; {}", self.cause, self.hint)
    }
}

impl std::error::Error for Refusal {}
