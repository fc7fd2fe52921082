//! Saves and restores the descriptors of a rank that are not files.
//!
//! Only what real programs hold is supported, and only if it lies wholly inside the rank: pipes, stream socket
//! pairs, `eventfd`, `timerfd`, `signalfd` and `epoll`. Everything else is [`Unsupported`] when it is saved, so that
//! no restore finds a descriptor that it cannot make again.
//!
//! [`Saved::capture`] runs at the cut, with the program's threads stopped. Its result is plain memory, so the image
//! carries it. After a restore, [`Saved::recreate`] makes the objects, the caller moves each to its old number, and
//! [`Saved::finish`] does what needs those numbers.

mod epoll;
mod error;
mod event;
mod kernel;
mod pipe;
mod proc_path;
mod saved;
mod socket;
mod timer;

pub use error::{CaptureError, Unsupported};
pub use proc_path::path_after_restore;
pub use saved::{Saved, Share};
pub use socket::{
    describe_socket, forget_socket_pairs, note_socket_pair, note_socket_pairs, socket_pairs, while_locked,
};
