//! Sorts the errors that the worker meets into their classes. The coordinator applies each class's policy.

use crate::input_check::WrongInput;
use cutline_files::{DiskError, RollbackError};
use cutline_private::Untrusted;
use cutline_protocol::{ErrorClass, RunFailure, causes};
use std::error::Error;
use std::fmt::Display;

/// An error is transient unless it is known not to be. That is the safe guess, because a transient error that keeps
/// coming back ends the run too.
pub(crate) fn class_of(error: &(dyn Error + 'static)) -> ErrorClass {
    let needs_a_person = |cause: &(dyn Error + 'static)| {
        cause.is::<Untrusted>() || cause.downcast_ref().is_some_and(RollbackError::needs_attention)
    };
    if causes(error).any(needs_a_person) { ErrorClass::Corrupt } else { ErrorClass::Transient }
}

/// What to report when `error` has ended this node's part in an incarnation. `what` says what could not be done.
pub(crate) fn run_failure(what: impl Display, error: &(dyn Error + 'static)) -> RunFailure {
    let of_own_disk = causes(error).find_map(|cause| cause.downcast_ref().map(DiskError::run_failure));
    let of_input = || causes(error).find_map(|cause| cause.downcast_ref().map(|WrongInput(it)| it.clone()));
    let is_lost =
        |cause: &(dyn Error + 'static)| matches!(cause.downcast_ref(), Some(RollbackError::Lost(_)));
    let of_journal = || causes(error).any(is_lost).then(|| RunFailure::NoJournal(format!("{what}: {error}")));
    of_own_disk
        .or_else(of_input)
        .or_else(of_journal)
        .unwrap_or_else(|| class_of(error).run_failure(format!("{what}: {error}")))
}
