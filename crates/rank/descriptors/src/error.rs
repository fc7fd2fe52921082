//! Why a descriptor cannot be saved.

use rustix::fd::{AsRawFd, BorrowedFd};
use std::fmt::Display;
use std::io;

/// Something that the program holds and that no restore could bring back.
#[derive(Debug, thiserror::Error)]
#[error("it has {resource}, which no snapshot could restore; {cure}")]
pub struct Unsupported {
    resource: String,
    cure: &'static str,
    /// A connection to a server, which a program often holds only until it has its answer.
    pub is_connection: bool,
}

impl Unsupported {
    /// `resource` goes on from "it has".
    pub fn new(resource: impl Display, cure: &'static str) -> Self {
        Self { resource: resource.to_string(), cure, is_connection: false }
    }

    pub fn descriptor(fd: BorrowedFd, resource: impl Display, cure: &'static str) -> Self {
        Self::new(format_args!("{resource} (descriptor {})", fd.as_raw_fd()), cure)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    /// The C library closes this socket by itself, but may first wait many seconds for an answer.
    #[error("it is waiting for a name server")]
    NameLookup,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<rustix::io::Errno> for CaptureError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
