//! The job's secret, from which the keys for its chunk names and its undo records are derived.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Derived from the job's key and number when the job is founded, and then kept in its [`crate::Record`].
///
/// The key may be another in each allocation. The record goes wherever the job goes, the archive included, so
/// whoever can resume the job has the secret that its snapshots and undo records were made with.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// A key for one purpose, which tells nothing about this secret or about any other purpose's key.
    #[must_use]
    pub fn derive(&self, purpose: &str) -> Secret {
        Secret(blake3::keyed_hash(&self.0, purpose.as_bytes()).into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
