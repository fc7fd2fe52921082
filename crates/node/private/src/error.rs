//! Why a directory cannot be trusted.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Untrusted {
    #[error("{path} belongs to another user (uid {owner})")]
    OtherOwner { path: PathBuf, owner: u32 },
    #[error(
        "{path} is a symbolic link that belongs to another user (uid {owner}); if you trust it, name its target instead"
    )]
    OtherUsersLink { path: PathBuf, owner: u32 },
    #[error("{path} is a symbolic link in a directory where another user may have given it that name")]
    MovableLink { path: PathBuf },
    #[error("{path} was exchanged for another file while it was being opened")]
    Exchanged { path: PathBuf },
    #[error("another job's directory has been given the name {path}; give each its own name back")]
    OtherJob { path: PathBuf },
    #[error(
        "other users can write to {path} (mode {mode:o}); name a new directory inside it, or if it is cutline's own, take that right away with `chmod -R go-w`"
    )]
    WritableByOthers { path: PathBuf, mode: u32 },
    #[error("other users can write to the directory of {path}, and one of them may have put it there")]
    PlantedEntry { path: PathBuf },
}

impl Untrusted {
    /// The reason for an error of this crate, unless the operating system gave it.
    pub fn behind(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<Untrusted> for io::Error {
    fn from(reason: Untrusted) -> Self {
        Self::new(io::ErrorKind::PermissionDenied, reason)
    }
}
