//! The three classes of error. Each has one policy, wherever the error comes from.

use crate::{Ending, RunFailure};
use std::error::Error;
use std::io;

/// Ends the message of every stop that another program has caused. A job cannot be resumed with another `--beside`.
pub const OUTSIDER_CURE: &str = "to avoid this in a new run, start such a script with `cutline run --beside`";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// Another attempt or another machine may succeed: `EIO`, `ESTALE`, a full disk, a broken connection.
    ///
    /// Work that can be repeated from its start is tried again a few times. Then the job is restored from its last
    /// commit, and a node on which that happens again counts as failed. A failed `fsync` is never repeated by itself: the kernel reports a lost
    /// write only once, so the data has to be written again.
    Transient,
    /// The command or the program asks for something that cutline cannot do. The run ends with exit code 2.
    Unsupported,
    /// Saved state is damaged, missing or contradictory. The run ends with exit code 65.
    Corrupt,
}

/// An error that knows its class.
pub trait Classified: Error {
    fn class(&self) -> ErrorClass;

    /// What a node reports when this error has ended its part in an incarnation, while it was doing `what`.
    fn to_run_failure(&self, what: impl std::fmt::Display) -> RunFailure {
        self.class().run_failure(format!("{what}: {self}"))
    }
}

impl ErrorClass {
    pub fn run_failure(self, reason: String) -> RunFailure {
        match self {
            Self::Transient => RunFailure::NodeFailed(reason),
            Self::Unsupported => RunFailure::Unsupported(reason),
            Self::Corrupt => RunFailure::InDoubt(reason),
        }
    }

    /// How a command ends that has nobody left to hand the work to.
    pub fn ending(self, reason: String) -> Ending {
        match self {
            Self::Transient => Ending::TooFewMachines(reason),
            Self::Unsupported => Ending::Unsupported(reason),
            Self::Corrupt => Ending::InDoubt(reason),
        }
    }
}

/// An error of the operating system is transient unless it is known not to be. That is the safe guess, because
/// a transient error that keeps coming back ends the run too.
impl Classified for io::Error {
    fn class(&self) -> ErrorClass {
        match self.kind() {
            io::ErrorKind::Unsupported => ErrorClass::Unsupported,
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => ErrorClass::Corrupt,
            _ => ErrorClass::Transient,
        }
    }
}

/// An `fsync` of the job's files has failed, for whatever reason, so some of what was written may be gone.
#[derive(Debug, thiserror::Error)]
#[error("what was written could not be synced: {0}")]
pub struct SyncFailed(#[source] pub io::Error);

impl From<SyncFailed> for io::Error {
    fn from(error: SyncFailed) -> Self {
        Self::other(error)
    }
}

/// `error` and all that lies behind it, including what an [`io::Error`] wraps.
pub fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| match error.downcast_ref().and_then(io::Error::get_ref) {
        Some(wrapped) => Some(wrapped as _),
        None => error.source(),
    })
}

/// Whether our own work has failed for a reason that lies with the machine, and not with what was asked. A program may
/// rightly get some of these errors, so this is not for use inside a rank.
pub fn is_machine_trouble(error: &(dyn Error + 'static)) -> bool {
    use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull, WouldBlock};
    let mut kinds = causes(error).filter_map(|cause| cause.downcast_ref().map(io::Error::kind));
    is_io_failure(error)
        || kinds.any(|it| matches!(it, StorageFull | QuotaExceeded | ReadOnlyFilesystem | WouldBlock))
}

/// Whether a disk or a file server has failed, as opposed to having answered "no".
pub fn is_io_failure(error: &(dyn Error + 'static)) -> bool {
    /// Linux's `EIO`, `ENOTCONN` (FUSE), `ESHUTDOWN` (Lustre), `ETIMEDOUT`, `ESTALE` and `EREMOTEIO`.
    const FAILURES: [i32; 6] = [5, 107, 108, 110, 116, 121];
    causes(error).any(|cause| {
        let number = cause.downcast_ref().and_then(io::Error::raw_os_error);
        cause.is::<SyncFailed>() || number.is_some_and(|number| FAILURES.contains(&number))
    })
}
