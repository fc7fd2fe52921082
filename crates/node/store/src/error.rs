//! What can go wrong, sorted by whose fault it is: the caller's cure depends on that.

use cutline_protocol::PieceName;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk that holds {path} is full; free some space there, or choose another --dir")]
    Full { path: PathBuf },
    #[error("the disk fails at {path}: {cause}")]
    Disk {
        path: PathBuf,
        #[source]
        cause: io::Error,
    },
    #[error("{name} is not in this store")]
    Absent { name: PieceName },
    #[error("{path} is damaged: {how}")]
    Damaged {
        path: PathBuf,
        how: String,
        /// The disk has refused a read, and may yet allow one.
        may_pass: bool,
    },
    #[error("the peer does not have {name}")]
    PeerLacks { name: PieceName },
    #[error("the peer's copy of {name} is bad: {how}")]
    PeerDamaged { name: PieceName, how: String },
    #[error("the connection for a copy failed: {0}")]
    Connection(io::Error),
    #[error("{name} is no longer wanted")]
    Cancelled { name: PieceName },
    #[error("the stream of chunks broke off: {0}")]
    Source(io::Error),
    #[error("a part of {name} was left unfinished, or written twice")]
    Incomplete { name: PieceName },
}

impl StoreError {
    /// Whether this node's disk cannot take what it is given, so that another node's should.
    pub fn is_disk_trouble(&self) -> bool {
        matches!(self, StoreError::Full { .. } | StoreError::Disk { .. })
    }

    pub(crate) fn writing(path: &Path, cause: io::Error) -> StoreError {
        let path = path.to_owned();
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::Full { path },
            _ => StoreError::Disk { path, cause },
        }
    }

    /// A file that cannot be read is damaged, unless this process is short of something, or a file server is away.
    pub(crate) fn reading(path: &Path, cause: io::Error) -> StoreError {
        use rustix::io::Errno;
        match Errno::from_io_error(&cause) {
            Some(
                Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::STALE | Errno::TIMEDOUT | Errno::SHUTDOWN,
            ) => StoreError::writing(path, cause),
            _ => {
                let may_pass = cutline_protocol::is_io_failure(&cause);
                StoreError::Damaged { path: path.to_owned(), how: cause.to_string(), may_pass }
            }
        }
    }

    pub(crate) fn damaged(path: &Path, how: impl ToString) -> StoreError {
        StoreError::Damaged { path: path.to_owned(), how: how.to_string(), may_pass: false }
    }
}
